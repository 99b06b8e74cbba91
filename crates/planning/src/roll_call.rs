//! Hearing every host of a command, before one that may lack a mount calls a finished job unchanged.
//!
//! Inputs may be archived once they have been read. A host that lacks their mount sees just the same, though
//! they may have changed. So each host leaves its word on the job in a file, and such a host awaits them all.
//!
//! Words do not say which run they are of. Only recent ones count, and none that was there when the host
//! last left. Dates are those of files, so only the file server's clock is used.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail};
use logstep_api::parallel;
use logstep_io::{fs, thread, time::Instant};
use logstep_launcher::{Share, options::ClusterOptions};
use logstep_state::files;
use logstep_store::storage::{refresh, replace};
use logstep_timing::POLL;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::rerun::Unchecked;

/// About so many of the waiting hosts read the words at each turn.
const READERS: u64 = 4;

/// The file in which one of those tells the rest that all agree. It has the date of the oldest word.
const ALL: &str = "all";

#[derive(Serialize, Deserialize)]
struct Word {
    /// How many of the command's processes the host stands for.
    share: u64,
    /// What it finds changed, if anything.
    objection: Option<String>,
}

/// One host's part.
pub struct RollCall<'a> {
    pub options: &'a ClusterOptions,
    pub folder: PathBuf,
    pub host: u64,
}

impl RollCall<'_> {
    /// Leaves this host's word.
    pub fn say(&self, objection: Option<&anyhow::Error>) -> Result<()> {
        let name = logstep_launcher::host_name(self.options);
        let objection = objection.map(|it| format!("host {name} says: {}", it.root_cause()));
        let word = Word { share: logstep_launcher::share(self.options).own, objection };
        fs::create_dir_all(&self.folder)?;
        write(&self.path("word"), &word)
    }

    /// Fails unless all hosts find the job unchanged. This one has said so, after a check that `took` so long.
    pub fn await_all(&self, took: Duration) -> Result<()> {
        let heard = self.listen(took);
        // Without it, a run within moments might take the same words again.
        let _ = write(&self.path("left"), &0);
        heard.context(Unchecked::InputsAreGone)
    }

    fn listen(&self, took: Duration) -> Result<()> {
        let Share { own, all } = logstep_launcher::share(self.options);
        let patience = self.options.start_wait + 3 * took;
        let said = fs::metadata(self.path("word"))?.modified;
        let left = fs::if_present(fs::metadata(self.path("left")))?.map(|it| it.modified);
        let since = left.max(said.checked_sub(patience)).unwrap_or(UNIX_EPOCH);
        let (began, mut agreed, mut objection) = (Instant::now(), HashMap::new(), None);
        loop {
            let is_last = began.elapsed() > patience;
            refresh(&self.folder);
            if read::<SystemTime>(&self.folder.join(ALL))?.is_some_and(|(it, _)| it > since) {
                return Ok(());
            }
            if fastrand::u64(..all) < READERS * own {
                objection = self.read_words(since, &mut agreed)?;
                if agreed.values().map(|&(share, _)| share).sum::<u64>() >= all {
                    let oldest = agreed.values().map(|&(_, date)| date).min().unwrap_or(since);
                    // Should this fail, the others read the words themselves.
                    let _ = write(&self.folder.join(ALL), &oldest);
                    return Ok(());
                }
            }
            if is_last {
                bail!(
                    objection.unwrap_or(format!("not all have been heard within {patience:.0?}"))
                );
            }
            thread::sleep(POLL.having_waited(began.elapsed()));
        }
    }

    /// Adds the share and the date of each word that has come `since`, and agrees. Gives any objection,
    /// which does not end the wait, since its host may yet come with a later word.
    fn read_words(
        &self,
        since: SystemTime,
        agreed: &mut HashMap<PathBuf, (u64, SystemTime)>,
    ) -> Result<Option<String>> {
        let mut found_objection = None;
        let mut paths = files::list(&self.folder, |name| name.ends_with(".word"))?;
        paths.retain(|path| !agreed.contains_key(path));
        for (found, path) in parallel::map(&paths, |it| read::<Word>(it)).into_iter().zip(paths) {
            match found?.filter(|&(_, date)| date > since || path == self.path("word")) {
                Some((Word { objection: Some(objection), .. }, _)) => {
                    found_objection = Some(objection);
                }
                Some((Word { share, .. }, date)) => _ = agreed.insert(path, (share, date)),
                None => {}
            }
        }
        Ok(found_objection)
    }

    fn path(&self, kind: &str) -> PathBuf {
        self.folder.join(format!("{}.{kind}", self.host))
    }
}

fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(replace(path, postcard::to_stdvec(value)?, |_| Ok(()))?)
}

/// A file's value and its date. One that is absent or damaged says nothing.
fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<(T, SystemTime)>> {
    let Some(file) = fs::if_present(fs::File::open(path))? else { return Ok(None) };
    let date = file.metadata()?.modified;
    Ok(postcard::from_bytes(&file.read_all()?).ok().map(|value| (value, date)))
}
