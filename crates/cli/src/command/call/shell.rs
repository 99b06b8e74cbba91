//! Has the commands of `--each` run as those of `logstep stream` do.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_engine::job::{Context, Place, VariableNames};
use logstep_genomics::{Outcome, Shell};
use logstep_stream::{Commands, Failed};

/// Bash's statuses for a program that it cannot run or find. Another host may have it.
const NO_PROGRAM: [Option<i32>; 2] = [Some(126), Some(127)];

pub struct StreamShell(pub Commands);

impl Shell for StreamShell {
    fn is_watched(&self) -> bool {
        self.0.are_watched()
    }

    fn variable_names(&self) -> VariableNames {
        self.0.variable_names()
    }

    fn place_of(&self, path: &Path) -> Place {
        self.0.place_of(path)
    }

    fn with_its_variables(&self, script: &str) -> String {
        self.0.with_its_variables(script)
    }

    fn fill(&self, script: &str, placeholders: &[(&str, &str)]) -> Result<String> {
        logstep_stream::fill_placeholders(script, placeholders)
    }

    fn programs_of(&self, script: &str) -> Result<Vec<PathBuf>> {
        self.0.programs_of(script)
    }

    fn run(
        &self,
        script: &str,
        variables: &[(&str, OsString)],
        provided: &[PathBuf],
        most_bytes: Option<u64>,
        cx: &Context,
    ) -> Result<Outcome> {
        let is_its_own = |it: &Failed| !NO_PROGRAM.contains(&it.code);
        match self.0.run(("--each", script), variables, provided, most_bytes, cx) {
            Err(error) if error.downcast_ref().is_some_and(is_its_own) => {
                Ok(Outcome::Failed(format!("{error:#}")))
            }
            ran => ran.map(Outcome::Done),
        }
    }
}
