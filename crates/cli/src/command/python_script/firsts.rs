//! The first content that a job has read of each input, over all its steps and its script.
//!
//! The engine holds only one step's tasks to one version. So the lead leaves these in the state folder,
//! and a step's leader holds that step's table against them before it finishes.

use std::{
    collections::HashMap,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use logstep_api::{Trust, Use, Version, parallel};
use logstep_engine::used::finished;
use logstep_io::fs::if_present;
use serde::{Deserialize, Serialize};

use super::records::{self, TermLines};

pub const FILE: &str = "first-reads";

/// As in Linux.
const LINKS_FOLLOWED: usize = 40;

#[derive(Default, Serialize, Deserialize)]
pub struct Firsts {
    /// By the names that were used, and by their paths without links.
    versions: HashMap<PathBuf, Read>,
    pub trusts_dates: bool,
    #[serde(skip)]
    is_stored: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Read {
    version: Version,
    by_tasks: bool,
    /// What else its name was, as each link on the way was followed.
    aliases: Vec<PathBuf>,
}

impl Firsts {
    /// Adds what has been read `by_tasks`, or else by the script. Only those files count that are still
    /// `inputs`. The script by itself is free to read one again for news.
    pub fn add(
        &mut self,
        reads: Vec<Use>,
        by_tasks: bool,
        is_input: impl Fn(&Path) -> bool,
    ) -> Result<()> {
        let counts =
            |path: &Path, read: &Read| is_input(path) && read.aliases.iter().all(|it| is_input(it));
        let before = self.versions.len();
        self.versions.retain(|path, read| counts(path, read));
        self.is_stored &= self.versions.len() == before;
        for (path, read) in comparable(reads, by_tasks, counts) {
            match self.versions.get(&path).map(|it| it.by_tasks) {
                Some(were_tasks) if were_tasks == by_tasks => {}
                Some(true) => self.check(&path, &read)?,
                _ => {
                    self.versions.insert(path, read);
                    self.is_stored = false;
                }
            }
        }
        Ok(())
    }

    pub fn store(&mut self, file: &Path) -> io::Result<()> {
        let stored = match (self.is_stored, self.versions.is_empty()) {
            (true, _) => Ok(()),
            (_, true) => if_present(fs::remove_file(file)).map(drop),
            _ => records::replace(file, self),
        };
        self.is_stored = stored.is_ok();
        stored.or_else(|error| if TermLines::is_closed(&error) { Ok(()) } else { Err(error) })
    }

    /// Fails if the tasks of the running step with this `state` folder have read other content.
    pub fn check_step(state: &Path) -> Result<()> {
        let Some(firsts) = records::read::<Self>(&state.with_file_name(FILE))? else {
            return Ok(());
        };
        let working = std::env::current_dir()?;
        let reads = finished::reads_so_far(state, &working)?;
        let own = finished::changed_by_tasks(state, &working)?;
        let is_own = |path: &Path| {
            path.ancestors().any(|it| own.binary_search_by(|own| own.as_path().cmp(it)).is_ok())
        };
        let counts =
            |path: &Path, read: &Read| !is_own(path) && !read.aliases.iter().any(|it| is_own(it));
        comparable(reads, true, counts).iter().try_for_each(|(path, read)| firsts.check(path, read))
    }

    fn check(&self, path: &Path, read: &Read) -> Result<()> {
        let Some(Read { version, .. }) = self.versions.get(path) else { return Ok(()) };
        let first = Use { path: path.to_owned(), version: version.clone() };
        let trust = Trust { dates: self.trusts_dates, ..Trust::default() };
        if let Some(how) = first.difference(&read.version, &trust, &mut |_| true) {
            bail!(
                "the job has read two versions of a file: {} {how}. Put the first back, or pass \
                 overwrite=True. If it is meant to change, name it in assume_unchanged=",
                path.display()
            );
        }
        Ok(())
    }
}

/// Each that `counts`, by both its names. Python reads its sources again for a traceback or a warning,
/// and JSON has only text.
fn comparable(
    mut reads: Vec<Use>,
    by_tasks: bool,
    counts: impl Fn(&Path, &Read) -> bool,
) -> Vec<(PathBuf, Read)> {
    reads.retain(|it| {
        matches!(it.version, Version::File { is_read: true, .. })
            && it.path.extension().is_none_or(|it| it != "py")
            && !Version::is_of_database_log(&it.path)
    });
    let (aliases, mut all) = (parallel::map(&reads, |it| aliases_of(&it.path)), Vec::new());
    for (Use { path, version }, aliases) in reads.into_iter().zip(aliases) {
        let read = Read { version, by_tasks, aliases };
        if counts(&path, &read)
            && read.aliases.iter().chain([&path]).all(|it| it.to_str().is_some())
        {
            all.extend(read.aliases.last().map(|real| (real.clone(), read.clone())));
            all.push((path, read));
        }
    }
    all
}

/// Each has the first link or `..` of the one before taken out.
fn aliases_of(path: &Path) -> Vec<PathBuf> {
    let next = |path: &Path| {
        Vec::from_iter(path.ancestors()).into_iter().rev().find_map(|start| {
            let place = match start.ends_with("..") {
                true => start.parent()?.parent().unwrap_or("/".as_ref()).to_owned(),
                false => start.parent()?.join(start.read_link().ok()?),
            };
            Some(PathBuf::from_iter(place.join(path.strip_prefix(start).ok()?).components()))
        })
    };
    std::iter::successors(next(path), |it| next(it)).take(LINKS_FOLLOWED).collect()
}
