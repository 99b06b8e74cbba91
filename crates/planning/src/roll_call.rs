//! Hearing every host of a command, before one that may lack a mount calls a finished job unchanged.
//!
//! Inputs may be archived once they have been read. A host that lacks their mount sees just the same, though
//! they may have changed. So each host leaves its word on the job in a file, and such a host awaits them all.
//!
//! A host cannot tell which run another's word is of. It takes any that has come since it began. An earlier one
//! must be recent, and of a host that has lately spoken as often as this one. Dates are those of files, so only
//! the file server's clock is used.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Result, bail};
use logstep_api::parallel;
use logstep_io::{fs, thread, time::Instant};
use logstep_launcher::{Share, options::ClusterOptions};
use logstep_state::files;
use logstep_store::storage::{refresh, replace};
use logstep_timing::POLL;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// About so many of the waiting hosts read the words at each turn.
const READERS: u64 = 4;

/// The file in which one of those tells the rest that all agree. It has the [`Age`] of their oldest words,
/// and their highest [`Age::run`].
const ALL: &str = "all";

#[derive(Serialize, Deserialize)]
struct Word {
    /// How many of the command's processes the host stands for.
    share: u64,
    /// See [`Age::run`].
    run: u64,
    /// What it finds changed, if anything.
    objection: Option<String>,
}

/// When a word was given.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Age {
    date: SystemTime,
    /// Counts its host's words that have followed each other closely.
    run: u64,
}

/// One host's part.
pub struct RollCall<'a> {
    pub options: &'a ClusterOptions,
    pub folder: PathBuf,
    pub host: u64,
    /// How long its check has taken.
    pub took: Duration,
}

impl RollCall<'_> {
    /// Leaves this host's word. Gives its age, and the date of the host's word before.
    pub fn say(&self, objection: Option<&anyhow::Error>) -> Result<(Age, SystemTime)> {
        let name = logstep_launcher::host_name(self.options);
        let objection = objection.map(|it| format!("host {name} says: {}", it.root_cause()));
        let mut word = Word { share: logstep_launcher::share(self.options).own, run: 1, objection };
        let path = self.own_file();
        let (last_run, last_date) =
            read::<Word>(&path)?.map_or((0, UNIX_EPOCH), |(it, date)| (it.run, date));
        fs::create_dir_all(&self.folder)?;
        write(&path, &word)?;
        let date = fs::metadata(&path)?.modified;
        if date < last_date + 2 * self.patience() {
            word.run = last_run + 1;
            write(&path, &word)?;
        }
        Ok((Age { date, run: word.run }, last_date))
    }

    /// Fails unless all hosts find the job unchanged, as this one has [said](Self::say).
    pub fn await_all(&self, (said, said_before): (Age, SystemTime)) -> Result<()> {
        let (Share { own, all }, patience) =
            (logstep_launcher::share(self.options), self.patience());
        let counts = |Age { date, run }| {
            date > said_before && date + self.took >= said.date
                || date >= said_before && date + patience >= said.date && run == said.run
        };
        let (began, mut agreed, mut objection) = (Instant::now(), HashMap::new(), None);
        loop {
            let is_last = began.elapsed() > patience;
            refresh(&self.folder);
            if let Some(((oldest, highest), _)) = read(&self.folder.join(ALL))?
                && counts(oldest)
            {
                self.catch_up(said, highest);
                return Ok(());
            }
            if fastrand::u64(..all) < READERS * own {
                objection = self.read_words(counts, &mut agreed)?;
                if agreed.values().map(|&(share, _)| share).sum::<u64>() >= all {
                    let oldest = agreed.values().fold(said, |a, (_, b)| Age {
                        date: a.date.min(b.date),
                        run: a.run.min(b.run),
                    });
                    let highest = agreed.values().fold(said.run, |run, (_, it)| run.max(it.run));
                    self.catch_up(said, highest);
                    // Should this fail, the others read the words themselves.
                    let _ = write(&self.folder.join(ALL), &(oldest, highest));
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

    /// Repeats this host's word with the highest count of all. A host that was once started alone is ahead,
    /// and would otherwise take no word that came before its own, in this run or the next.
    fn catch_up(&self, said: Age, run: u64) {
        if run > said.run {
            let share = logstep_launcher::share(self.options).own;
            // Should this fail, that host refuses.
            let _ = write(&self.own_file(), &Word { share, run, objection: None });
        }
    }

    fn own_file(&self) -> PathBuf {
        self.folder.join(format!("{}.word", self.host))
    }

    fn patience(&self) -> Duration {
        self.options.start_wait + 3 * self.took
    }

    /// Adds the share and the age of each word that `counts`, and agrees. Gives any objection, which does
    /// not end the wait, since its host may yet come with a later word.
    fn read_words(
        &self,
        counts: impl Fn(Age) -> bool,
        agreed: &mut HashMap<PathBuf, (u64, Age)>,
    ) -> Result<Option<String>> {
        let mut found_objection = None;
        let mut paths = files::list(&self.folder, |name| name.ends_with(".word"))?;
        paths.retain(|path| !agreed.contains_key(path));
        for (found, path) in parallel::map(&paths, |it| read::<Word>(it)).into_iter().zip(paths) {
            let Some((Word { share, run, objection }, date)) = found? else { continue };
            match objection {
                _ if !counts(Age { date, run }) => {}
                None => _ = agreed.insert(path, (share, Age { date, run })),
                objection => found_objection = objection,
            }
        }
        Ok(found_objection)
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
