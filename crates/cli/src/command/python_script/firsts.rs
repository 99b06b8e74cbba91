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

use super::{
    job::real,
    records::{self, TermLines},
};

pub const FILE: &str = "first-reads";

#[derive(Default, Serialize, Deserialize)]
pub struct Firsts {
    /// By their paths without links, each with whether a task has read it.
    versions: HashMap<PathBuf, (Version, bool)>,
    pub trusts_dates: bool,
    #[serde(skip)]
    is_stored: bool,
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
        let before = self.versions.len();
        self.versions.retain(|path, _| is_input(path));
        self.is_stored &= self.versions.len() == before;
        for read in comparable(reads).into_iter().filter(|it| is_input(&it.path)) {
            match self.versions.get(&read.path) {
                Some((_, true)) if by_tasks => {}
                Some((_, true)) => self.check(&read)?,
                Some((_, false)) if !by_tasks => {}
                _ => {
                    self.versions.insert(read.path, (read.version, by_tasks));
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
        let mut reads = comparable(finished::reads_so_far(state, &working)?);
        reads.retain(|it| firsts.check(it).is_err());
        if !reads.is_empty() {
            let own = finished::changed_by_tasks(state, &working)?;
            let is_own = |path: &Path| own.binary_search_by(|it| it.as_path().cmp(path)).is_ok();
            reads.retain(|it| !it.path.ancestors().any(is_own));
        }
        reads.iter().try_for_each(|it| firsts.check(it))
    }

    fn check(&self, read: &Use) -> Result<()> {
        let Some((version, _)) = self.versions.get(&read.path) else { return Ok(()) };
        let first = Use { path: read.path.clone(), version: version.clone() };
        let trust = Trust { dates: self.trusts_dates, ..Trust::default() };
        if let Some(how) = first.difference(&read.version, &trust, &mut |_| true) {
            bail!(
                "the job has read two versions of a file: {} {how}. Put the first back, or pass \
                 overwrite=True. If it is meant to change, name it in assume_unchanged=",
                read.path.display()
            );
        }
        Ok(())
    }
}

/// By their paths without links. Python reads its sources again for a traceback or a warning, and JSON
/// has only text.
fn comparable(mut reads: Vec<Use>) -> Vec<Use> {
    reads.retain(|it| {
        matches!(it.version, Version::File { is_read: true, .. })
            && it.path.extension().is_none_or(|it| it != "py")
            && !Version::is_of_database_log(&it.path)
    });
    let mut reads = parallel::map(&reads, |it| Use { path: real(&it.path), ..it.clone() });
    reads.retain(|it| it.path.to_str().is_some());
    reads
}
