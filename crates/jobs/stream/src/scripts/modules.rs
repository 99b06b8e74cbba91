//! Finds the modules that a job may load from the folders that `$PYTHONPATH` and the like list.
//!
//! There is no end to the ways of loading one, but nearly all spell its name. So a module counts if some
//! word of a text spells its path, as `Own::Tool`, `own.tool` or `own/tool.rb` do, whatever the text does
//! with that. Some that count are never loaded, so the user can have a change in any of them overlooked.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ffi::OsStr,
    path::{Path, PathBuf},
};

use anyhow::Result;

use super::{
    environment, mentions,
    search::{is_file, is_of_package, leads_to_system, modules_of, text_of, unless_forbidden},
};
use crate::look;

/// A language whose interpreter looks for modules in the folders that a variable lists.
pub struct Language {
    pub variable: &'static str,
    interpreters: &'static [&'static str],
    endings: &'static [&'static str],
}

pub const LANGUAGES: [Language; 5] = [
    Language { variable: "PYTHONPATH", interpreters: &["python", "pypy"], endings: &["py", "so"] },
    Language { variable: "PERL5LIB", interpreters: &["perl"], endings: &["pm", "pl", "ph"] },
    Language { variable: "RUBYLIB", interpreters: &["ruby"], endings: &["rb"] },
    Language { variable: "NODE_PATH", interpreters: &["node"], endings: &["js", "cjs", "mjs"] },
    Language { variable: "AWKPATH", interpreters: &["awk"], endings: &["awk"] },
];

/// One that has been found.
pub struct Module {
    /// The folder of the variable's that it is in.
    pub library: PathBuf,
    pub within: PathBuf,
    pub text: String,
}

/// What some texts may mean by a module.
#[derive(Default)]
pub struct Words {
    /// Each as the steps of a path. An ending is one more step.
    all: BTreeSet<Vec<String>>,
    /// Those that Python imports.
    imported: BTreeSet<String>,
}

impl Words {
    pub fn add(&mut self, text: &str) {
        let first_line = text.lines().next().filter(|it| it.starts_with("#!"));
        for line in without_manuals(text).flat_map(mentions::code_lines).chain(first_line) {
            let line = line.replace("::", ".");
            for word in line.split(|c: char| !c.is_alphanumeric() && !"_-./".contains(c)) {
                // As in `-MName`, `Name->new` and `$here/name`.
                let glued = word.strip_prefix('-').and_then(|rest| rest.get(1..));
                let tails = word.match_indices('/').map(|(at, _)| &word[at..]);
                for path in tails.chain([word]).chain(glued) {
                    let steps =
                        path.trim_matches('-').split(['.', '/']).filter(|it| !it.is_empty());
                    self.all.insert(steps.map(str::to_owned).collect());
                }
            }
            self.imported.extend(mentions::imports(&line).into_iter().map(str::to_owned));
        }
    }
}

/// The lines of a text but for those of Perl's manuals, whose prose would lead to all of a library.
fn without_manuals(text: &str) -> impl Iterator<Item = &str> {
    let mut is_manual = false;
    text.lines().filter(move |line| {
        is_manual |= ["=pod", "=head", "=item", "=over"].iter().any(|it| line.starts_with(it));
        is_manual &= !line.starts_with("=cut");
        !is_manual
    })
}

impl Language {
    /// The modules that the `words` of a command and its scripts lead to, and those that these lead to.
    /// Installed ones are left out.
    pub fn modules(&self, words: &Words) -> Result<Vec<Module>> {
        let shows_it = |word: &String| {
            word == self.endings[0] || self.interpreters.iter().any(|it| word.contains(it))
        };
        if !words.all.iter().flatten().any(shows_it) {
            return Ok(Vec::new());
        }
        let libraries = environment::folders(self.variable)?;
        let mut walk = Walk { endings: self.endings, ..Walk::default() };
        for library in &libraries {
            walk.seen.extend(environment::installed_in(library)?);
        }
        libraries.iter().try_for_each(|it| walk.enter(it, it, words))?;
        let mut searched = 0;
        while let Some(Module { library, within, text }) = walk.found.get(searched) {
            let (mut words, library) = (Words::default(), library.clone());
            let own_folder = library.join(within.parent().unwrap_or(within));
            words.add(text);
            walk.enter(&library, &own_folder, &words)?;
            libraries.iter().try_for_each(|it| walk.enter(it, it, &words))?;
            searched += 1;
        }
        Ok(walk.found)
    }
}

#[derive(Default)]
struct Walk {
    endings: &'static [&'static str],
    found: Vec<Module>,
    /// The files and packages that have been dealt with, or are not to be.
    seen: BTreeSet<PathBuf>,
    /// The entries of each folder that may be modules or folders, by their names without endings.
    listings: BTreeMap<PathBuf, BTreeMap<String, Vec<PathBuf>>>,
    /// The canonical paths of the modules, so that links make no loops.
    real: BTreeSet<PathBuf>,
}

impl Walk {
    /// Adds the modules that `words` lead to from a folder of the `library`.
    fn enter(&mut self, library: &Path, start: &Path, words: &Words) -> Result<()> {
        words.all.iter().try_for_each(|steps| self.follow(library, start, steps, words))
    }

    fn follow(
        &mut self,
        library: &Path,
        folder: &Path,
        steps: &[String],
        words: &Words,
    ) -> Result<()> {
        let Some((step, rest)) = steps.split_first() else { return Ok(()) };
        for path in self.listing(folder)?.get(step).cloned().unwrap_or_default() {
            match path.extension() {
                _ if self.seen.contains(&path) => {}
                // In Python, the rest may be a name in it.
                Some(ending) if self.is_python() || rest.iter().all(|it| ending == it.as_str()) => {
                    self.add(library, path)?
                }
                Some(_) => {}
                None if self.is_package(&path, words)? => {
                    modules_of(&path)?.into_iter().try_for_each(|it| self.add(library, it))?;
                    self.seen.insert(path);
                }
                None => self.follow(library, &path, rest, words)?,
            }
        }
        Ok(())
    }

    fn is_python(&self) -> bool {
        self.endings.contains(&"py")
    }

    /// A Python package counts whole.
    fn is_package(&self, path: &Path, words: &Words) -> Result<bool> {
        let is_imported =
            path.file_name().is_some_and(|it| words.imported.contains(&*it.to_string_lossy()));
        Ok(self.is_python() && (is_imported || is_file(&path.join("__init__.py"))?))
    }

    fn add(&mut self, library: &Path, path: PathBuf) -> Result<()> {
        if self.seen.insert(path.clone())
            && is_file(&path)?
            && !is_of_package(&path)
            && !leads_to_system(&path)?
            && self.real.insert(look::canonical(&path)?.unwrap_or_default())
            && let Some(text) = unless_forbidden(text_of(&path))?
        {
            let within = path.strip_prefix(library)?.to_owned();
            self.found.push(Module { library: library.to_owned(), within, text });
        }
        Ok(())
    }

    fn listing(&mut self, folder: &Path) -> Result<&BTreeMap<String, Vec<PathBuf>>> {
        let unlisted = match self.listings.entry(folder.to_owned()) {
            Entry::Occupied(listed) => return Ok(listed.into_mut()),
            Entry::Vacant(unlisted) => unlisted,
        };
        let mut listing = BTreeMap::<_, Vec<_>>::new();
        if !leads_to_system(&Path::new(".").join(folder))? {
            let has_ending = |it: &OsStr| self.endings.iter().any(|own| it == *own);
            for path in unless_forbidden(look::entries(folder))?.unwrap_or_default() {
                let name = path.file_name().unwrap_or_default().to_string_lossy();
                let stem = name.split('.').next().unwrap_or_default().to_owned();
                if path.extension().is_none_or(has_ending) {
                    listing.entry(stem).or_default().push(path);
                }
            }
        }
        Ok(unlisted.insert(listing))
    }
}
