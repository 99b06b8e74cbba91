//! Whether a command would find the programs and modules that a finished job has found.
//!
//! An unfinished job goes on in its first environment. A finished one has forgotten that, since it may hold
//! secrets, but for the variables here.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    ffi::{OsStr, OsString},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Environment, Question, Receipt, Use, Version, Watching};

use super::{Comparer, variables::has_another_value};

/// These lead to files by their plain names, so the search can be repeated.
const PROGRAMS: &str = "PATH";
const LIBRARIES: &str = "LD_LIBRARY_PATH";

/// The others, after how the names of the programs start that obey them.
const OF_INTERPRETERS: &[(&str, &[&str])] = &[
    ("", &["BASH_ENV"]),
    ("python", &["PYTHONPATH", "PYTHONHOME", "PYTHONUSERBASE", "PYTHONNOUSERSITE"]),
    ("perl", &["PERL5LIB", "PERLLIB"]),
    ("R", &["R_LIBS", "R_LIBS_USER", "R_LIBS_SITE"]),
    ("ruby", &["RUBYLIB", "GEM_PATH", "GEM_HOME"]),
    ("node", &["NODE_PATH"]),
    ("gawk", &["AWKPATH"]),
    ("java", &["CLASSPATH", "JAVA_HOME"]),
    ("julia", &["JULIA_LOAD_PATH", "JULIA_PROJECT", "JULIA_DEPOT_PATH"]),
    ("lua", &["LUA_PATH"]),
];

/// The values of those variables.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct SearchPaths(BTreeMap<String, OsString>);

/// The names of the programs and libraries that a job's tasks have run or looked for.
#[derive(Default)]
pub struct Sought {
    programs: BTreeSet<OsString>,
    libraries: BTreeSet<OsString>,
}

impl Sought {
    /// Takes in any use.
    pub fn add(&mut self, Use { path, version }: &Use) {
        let Some(name) = path.file_name() else { return };
        if Version::is_of_library(path) {
            self.libraries.insert(name.to_owned());
        } else if matches!(*version.as_found(), Version::Answer(Question::MayRun, _)) {
            self.programs.insert(name.to_owned());
        }
    }
}

impl SearchPaths {
    pub fn of(environment: &Environment) -> Self {
        let names = OF_INTERPRETERS.iter().flat_map(|it| it.1).chain(&[PROGRAMS, LIBRARIES]);
        Self(names.filter_map(|&name| Some((name.into(), environment.get(name)?.into()))).collect())
    }

    /// Describes what this process would find elsewhere than a job that ran in `old_working`.
    pub fn differences(
        &self,
        sought: &Sought,
        watching: &Watching,
        comparer: &Comparer,
        old_working: &Path,
    ) -> Result<Vec<String>> {
        let own = watching.environment.as_ref().map(Self::of).unwrap_or_default();
        let has_moved = |(old, new): (&PathBuf, &PathBuf)| {
            old == new
                || old.strip_prefix(old_working).is_ok_and(|it| comparer.working.join(it) == *new)
        };
        let differs = |variable: &str| {
            let (old, new) = (self.folders(variable), own.folders(variable));
            !(old.len() == new.len() && old.iter().zip(&new).all(has_moved)
                || watching.variables.excused.iter().any(|it| it == variable))
        };
        let mut differences = Vec::new();
        for (variable, names) in [(PROGRAMS, &sought.programs), (LIBRARIES, &sought.libraries)] {
            for name in names.iter().filter(|_| differs(variable)) {
                let is_another = match (self.find(variable, name)?, own.find(variable, name)?) {
                    (Some(old), Some(new)) => {
                        old != new
                            && !comparer.trust.assumes(&new)
                            && Receipt::of_file(&old)?.sum != Receipt::of_file(&new)?.sum
                    }
                    // A program that is not on the path is run by its own, or not at all.
                    (old, new) => variable == LIBRARIES && old != new,
                };
                differences.extend(is_another.then(|| {
                    format!(
                        "${variable} now leads to another {} (if it may differ, give --host-var {variable})",
                        name.display()
                    )
                }));
            }
        }
        for (start, variables) in OF_INTERPRETERS {
            let mut programs = sought.programs.iter().map(|it| it.to_string_lossy());
            if start.is_empty() || programs.any(|it| it.starts_with(start)) {
                let changed = variables.iter().filter(|it| differs(it));
                differences.extend(changed.map(|it| has_another_value(it)));
            }
        }
        Ok(differences)
    }

    fn folders(&self, variable: &str) -> Vec<PathBuf> {
        self.0
            .get(variable)
            .filter(|it| !it.is_empty())
            .into_iter()
            .flat_map(env::split_paths)
            .collect()
    }

    fn find(&self, variable: &str, name: &OsStr) -> Result<Option<PathBuf>> {
        for path in self.folders(variable).iter().map(|folder| folder.join(name)) {
            if Version::of(&path)?.stamp().is_some() {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }
}
