//! Whether the inputs still hold what saved work has read of them.
//!
//! Each map task leaves receipts: checksums of the bytes that it has read, with their files' stamps.
//! They are saved with its phase ([`store`]), and a later reader follows their `trail` through the log.
//! One rule, [`Trust`], holds them against the files:
//!
//! - as a launch is planned, if that is quick, and when a finished job is run again ([`review`]). Hosts that do so
//!   at once share the reading
//! - on the nodes, before the output is made ([`audit`]). That settles what planning has left, and any
//!   file that was touched while tasks were reading it.
//!
//! So a `chmod` or a copy costs some reading, and neither stops a job nor costs saved work.

pub mod audit;
mod format_9;
mod long_reading;
mod mixed;
pub mod review;
mod selection;
mod shares;
pub mod store;
mod trail;

use std::{
    collections::{BTreeSet, HashSet},
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::Result;
use logstep_api::{Job, Progress, Receipt, Settled, Trust, parallel};
use logstep_protocol::saved::{
    intake::{Findings, Reading},
    ledger::Ledger,
};
use logstep_state::{commit_log::CommitLog, errors::outlast_trouble, plans::Dependencies};

/// Readings that are settled at once. Most only wait for a stamp, and the others hold a few megabytes.
const THREADS: usize = 8;

/// A message counts no more files than these.
const MOST_COUNTED: usize = 1001;

const MISREAD: &str =
    "gave two tasks different bytes under one stamp: compare its checksum on your hosts";

/// Saved work, and the log that tells of it.
#[derive(Clone, Copy)]
pub struct Work<'a> {
    pub commit_log: &'a CommitLog,
    pub records: u64,
    pub ledger: &'a Ledger,
    /// The plan that it is held against.
    pub planned: &'a Dependencies,
}

/// The readings that have been settled lately. Many records may have one alike, such as a shared file's.
#[derive(Default)]
struct Seen(HashSet<u64>);

impl Seen {
    /// It forgets them all once it has so many, which costs only time.
    const MOST: usize = 1 << 17;

    fn id_of(reading: &Reading) -> u64 {
        audit::hash_of(&(&reading.file, reading.receipt))
    }

    /// Says whether the reading is new.
    fn insert(&mut self, reading: &Reading) -> bool {
        self.0.insert(Self::id_of(reading))
    }

    fn make_room(&mut self) {
        if self.0.len() > Self::MOST {
            self.0.clear();
        }
    }
}

/// Holds each reading against its file, unless the answer is `known`. Also gives each one's receipts as they now are.
fn settle(
    job: &dyn Job,
    trust: &Trust,
    (readings, known): (&[Reading], &[Option<Settled>]),
    progress: Progress,
) -> Result<(Findings, Vec<Vec<Receipt>>)> {
    // So that an outage is waited for once, and not for each reading.
    let has_failed = AtomicBool::new(false);
    let settle_one = |&(at, Reading { file, receipt, .. }): &(usize, &Reading)| {
        if let Some(Some(settled)) = known.get(at) {
            return Some(Ok(settled.clone()));
        }
        let look = || trust.settle_with(&job.path_of(file), &[*receipt], progress);
        (!has_failed.load(Relaxed))
            .then(|| outlast_trouble(look).inspect_err(|_| has_failed.store(true, Relaxed)))
    };
    let numbered = Vec::from_iter(readings.iter().enumerate());
    let settled = parallel::map_on(THREADS, &numbered, settle_one).into_iter().flatten();
    let (mut findings, mut receipts) = (Findings::default(), Vec::new());
    let sums = BTreeSet::from_iter(readings.iter().filter_map(mixed::stretch_of));
    let is_disputed =
        |(stretch, _)| sums.range((stretch, 0)..=(stretch, u64::MAX)).nth(1).is_some();
    for (reading, settled) in readings.iter().zip(settled.collect::<Result<Vec<_>>>()?) {
        let settled = match mixed::stretch_of(reading).is_some_and(is_disputed) {
            true => Settled::Changed(MISREAD.into()),
            false => settled,
        };
        receipts.push(match settled {
            Settled::Stands(now) => now,
            Settled::Changed(how) => {
                findings.changed.push((reading.clone(), how));
                vec![reading.receipt]
            }
            Settled::Gone => {
                findings.gone.push(reading.file.clone());
                vec![reading.receipt]
            }
        });
    }
    Ok((findings, receipts))
}

/// Names each file that has changed, and says how.
pub fn differences(findings: &Findings) -> Vec<String> {
    let describe = |(reading, how): &(Reading, _)| format!("{} {how}", reading.file.display());
    BTreeSet::from_iter(findings.changed.iter().map(describe)).into_iter().collect()
}

/// The warning for files that could not be held against their receipts, if there are any.
pub fn warning_of(gone: &[PathBuf]) -> Option<String> {
    let gone = BTreeSet::from_iter(gone);
    let others = match gone.len() {
        ..2 => String::new(),
        MOST_COUNTED.. => format!(", like at least {} other inputs", MOST_COUNTED - 1),
        count => format!(", like {} other inputs", count - 1),
    };
    let first = gone.first()?.display();
    Some(format!("{first} is gone or offline{others}, so the work stands as it was read"))
}
