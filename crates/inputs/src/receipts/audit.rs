//! The last check of the inputs, before the output is made. The leader finds what is still in doubt, and
//! the nodes read it, a round at a time.
//!
//! A file is in doubt if its receipts differ in their stamps, since it may have been edited between two
//! tasks, or under one. So is any file whose receipts are an earlier launch's, unless planning has settled
//! those. If any file's stamp has moved as the job ran, all are looked at again, since an edit of many files
//! may have reached some before their tasks and others after.
//!
//! All that may take longer than an epoch lasts, so the leader leaves a bookmark, and later leaders of the launch go
//! on from it. A new launch starts again, since any file may have been edited in between.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    hash::{Hash, Hasher},
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use logstep_api::{FileStamp, Input, Job, Progress, Trust, parallel};
use logstep_io::fs;
use logstep_protocol::{
    message::record::{BadTasks, Halt, Launch, Record},
    saved::intake::{Findings, Reading},
};
use logstep_state::{JobSpec, commit_log::CommitLog, files::SCRATCH, refusal::listed};
use logstep_store::{
    note::{self, Pace},
    ranges::RangeSet,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::{
    MISREAD, MOST_COUNTED, Seen, THREADS, differences, long_reading,
    mixed::Stamps,
    settle, store,
    trail::{Place, Trail},
    warning_of,
};

/// A round takes a node some seconds at most.
const BYTES_A_NODE: u64 = 1 << 30;
/// Looking at a file's stamp counts for so many bytes.
const BYTES_A_LOOK: u64 = 256 << 10;
/// The orders for a round are a few megabytes at most.
const MOST_READINGS: usize = 1 << 14;

/// The bookmark's name in the scratch folder.
const BOOKMARK: &str = "audit";

/// One epoch's audit.
pub struct Audit {
    trail: Trail,
    /// As it will be once the readings that have been given out have passed.
    mark: Bookmark,
    /// What is left of the batch at the bookmark's place.
    queue: VecDeque<Reading>,
    seen: Seen,
    scratch: PathBuf,
    /// A folder that exists until the job has ended.
    work: PathBuf,
    pace: Pace,
}

/// How far an audit has come.
#[derive(Clone, Serialize, Deserialize)]
struct Bookmark {
    /// Stands for the launch and the tasks.
    key: u64,
    /// The receipts are those of the log's first so many records.
    records: u64,
    pass: Pass,
    /// That of the trail, before the batch at hand.
    place: Place,
    /// The [id](Seen::id_of) of the last reading of that batch that has passed.
    last: Option<u64>,
    stamps: Stamps,
    are_all_current: bool,
    /// The size of the next round: twice that of one that has ended, and a quarter of one that has not.
    round_bytes: u64,
    /// The tasks whose input has changed, and some of the changes, for the user.
    changed: RangeSet,
    differences: Vec<String>,
    gone: Vec<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Pass {
    /// The leader takes the stamps of all receipts.
    Gathering,
    /// It compares them.
    Comparing,
    /// The nodes settle what is in doubt.
    Settling,
    Over,
}

/// What an audit is of.
pub struct Scope<'a> {
    pub launch: &'a Launch,
    pub log: &'a CommitLog,
    /// The log ends with these records, which are this epoch's.
    pub records: Range<u64>,
    /// Some saved tasks.
    pub tasks: RangeSet,
    /// The plan's.
    pub inputs: &'a [Input],
    /// A folder that exists until the job has ended.
    pub work: &'a Path,
}

impl Audit {
    /// Finds out what is in doubt, as far as no earlier epoch has.
    pub fn new(scope: Scope, progress: Progress) -> Result<Self> {
        let Scope { launch, log, records, tasks, inputs, work } = scope;
        let (mut shared, mut touched) = (Vec::new(), Vec::new());
        // Hosts load a shared file without receipts, and only while it has its planned size and date.
        for file in launch.files_with_receipts() {
            let now = FileStamp::of(&file.path).ok().filter(|now| now.is_like(file.stamp));
            shared.extend(now.map(|now| (&*file.path, now)));
            touched.push(now.is_some_and(|now| now != file.stamp));
        }
        let (key, files) =
            (hash_of(&(launch.id, tasks.ranges(), touched)), tasks.len().max(inputs.len() as u64));
        let trail = Trail::of_tasks(log, records.clone(), tasks.clone(), inputs)?;
        let fresh = Bookmark {
            key,
            records: records.end,
            pass: Pass::Gathering,
            place: trail.place.clone(),
            last: None,
            stamps: Stamps::new(files),
            are_all_current: true,
            round_bytes: u64::MAX,
            changed: RangeSet::default(),
            differences: Vec::new(),
            gone: Vec::new(),
        };
        let scratch = log.anchor().home().join(SCRATCH);
        let go_on = |mark: Bookmark| {
            let mut audit = Self {
                trail: trail.clone(),
                mark: Bookmark { records: records.end, ..mark },
                queue: VecDeque::new(),
                seen: Seen::default(),
                scratch: scratch.clone(),
                work: work.to_owned(),
                pace: Pace::start(),
            };
            audit.find_doubts(&shared, &fresh.place, progress).map(|()| audit)
        };
        let is_of_no_bearing = |(_, record)| match record {
            Ok(Record::Phase(phase)) => !phase.receipts.tasks.meets(&tasks),
            other => matches!(other, Ok(Record::Epoch(_))),
        };
        let holds = |mark: &Bookmark| {
            let later = records.end.checked_sub(mark.records).filter(|_| mark.key == key);
            later.is_some_and(|it| {
                log.read_back(records.end, 8).take(it as usize).all(is_of_no_bearing)
            })
        };
        // Its sheets may be lost.
        match note::find(&scratch.join(BOOKMARK)).filter(holds).map(go_on) {
            Some(Ok(audit)) => Ok(audit),
            _ => go_on(fresh.clone()),
        }
    }

    /// Makes the leader's own passes. The `shared` files have these stamps now, and the trail has this `start`.
    fn find_doubts(
        &mut self,
        shared: &[(&Path, FileStamp)],
        start: &Place,
        progress: Progress,
    ) -> Result<()> {
        self.trail.place.clone_from(&self.mark.place);
        while self.mark.pass == Pass::Gathering {
            progress(0)?;
            let Bookmark { key, records, stamps, are_all_current, pass, .. } = &mut self.mark;
            if let Some(batch) = self.trail.next_batch()? {
                *are_all_current &= batch.is_current;
                batch.readings.iter().for_each(|it| stamps.add_reading(it));
            } else {
                shared.iter().for_each(|&(file, stamp)| stamps.add(file, stamp));
                *pass = Pass::Comparing;
            }
            let prefix = format!("{BOOKMARK}-{key:016x}-{records}");
            if stamps.is_full()
                || *pass == Pass::Comparing && stamps.has_sheets()
                || self.pace.is_due()
            {
                self.mark.stamps.write_out(&self.scratch, &prefix, &self.work)?;
                self.mark.place.clone_from(&self.trail.place);
                self.put(&self.mark, progress)?;
            }
        }
        while self.mark.pass == Pass::Comparing {
            progress(0)?;
            if self.mark.stamps.compare_some(&self.scratch)? {
                let has_doubts = !self.mark.are_all_current || self.mark.stamps.are_mixed();
                self.mark.pass = if has_doubts { Pass::Settling } else { Pass::Over };
                self.mark.place.clone_from(start);
                self.trail.place.clone_from(start);
                self.put(&self.mark, progress)?;
                self.mark.stamps.clear_up(&self.scratch);
                return Ok(());
            } else if self.pace.is_due() {
                self.put(&self.mark, progress)?;
            }
        }
        if let Some(last) = self.mark.last {
            self.queue_batch()?;
            if let Some(at) = self.queue.iter().position(|it| Seen::id_of(it) == last) {
                self.queue.drain(..=at);
                self.mark.last = Some(last);
            }
        }
        // So that the next leader has no more records to look through than this one had.
        self.put(&self.mark, progress)
    }

    /// The next readings for so many nodes to settle. There are none once all have passed.
    pub fn next_round(
        &mut self,
        job: &dyn Job,
        nodes: usize,
        progress: Progress,
    ) -> Result<Vec<Reading>> {
        while self.mark.pass == Pass::Settling && self.queue.is_empty() {
            progress(0)?;
            if !self.queue_batch()? {
                self.mark.pass = Pass::Over;
            }
            if self.mark.pass == Pass::Over || self.pace.is_due() {
                self.put(&self.mark, progress)?;
            }
        }
        if self.queue.is_empty() {
            return Ok(Vec::new());
        }
        let most_bytes = self.mark.round_bytes.clamp(1, nodes as u64 * BYTES_A_NODE);
        let (mut round, mut bytes, passed) = (Vec::new(), 0, self.mark.clone());
        while round.len() < MOST_READINGS
            && bytes < most_bytes
            && (!self.queue.is_empty() || self.queue_batch()?)
            && let Some(reading) = self.queue.pop_front()
        {
            bytes += reading.receipt.sum.map_or(0, |sum| sum.bytes) + BYTES_A_LOOK;
            self.mark.last = Some(Seen::id_of(&reading));
            round.push(reading);
        }
        self.mark.round_bytes = most_bytes.max(2 * bytes);
        self.put(&Bookmark { round_bytes: bytes / 4, ..passed }, progress)?;
        let disputed = round.iter().filter(|it| self.mark.stamps.dispute(it));
        let changed = disputed.map(|it| (it.clone(), MISREAD.into())).collect();
        self.handle(Findings { changed, ..Findings::default() });
        let stamps = &self.mark.stamps;
        let mixed = Vec::from_iter(round.extract_if(.., |it| stamps.are_mixed_for(&it.file)));
        round.extend(parallel::map(&mixed, |it| with_recall(job, it.clone())));
        Ok(round)
    }

    /// Takes what the nodes have found in a round.
    pub fn handle(&mut self, findings: Findings) {
        let Bookmark { changed, differences: all, gone, .. } = &mut self.mark;
        changed.add(&findings.changed_tasks());
        add_some(all, differences(&findings));
        add_some(gone, findings.gone);
    }

    /// What the user should know, after the last round. The error ends the launch, and has the next one look at
    /// the same tasks' input as it is planned. That would refuse any other change, so this waits for them all.
    pub fn verdict(&self) -> Result<Option<String>, Halt> {
        let Bookmark { changed, differences, gone, .. } = &self.mark;
        if changed.is_empty() {
            return Ok(warning_of(gone));
        }
        let cause = format!(
            "an input has changed while the job ran, or since it last did:\n  {}\nRun the same command \
             again. It will do again what has read the old bytes",
            listed(differences.clone()).join("\n  ")
        );
        Err(Halt::BadTasks {
            cause,
            tasks: BadTasks { all: changed.clone(), ..BadTasks::default() },
        })
    }

    /// Queues what is in doubt of the trail's next batch, and says whether there was one.
    fn queue_batch(&mut self) -> Result<bool> {
        (self.mark.place, self.mark.last) = (self.trail.place.clone(), None);
        let Some(batch) = self.trail.next_batch()? else { return Ok(false) };
        if !batch.is_current || self.mark.stamps.are_mixed() {
            self.seen.make_room();
            self.queue.extend(batch.readings.into_iter().filter(|it| self.seen.insert(it)));
        }
        Ok(true)
    }

    /// A leader that knows of a later epoch leaves that one's bookmark alone.
    fn put(&self, mark: &Bookmark, progress: Progress) -> Result<()> {
        progress(0)?;
        note::put(&self.scratch.join(BOOKMARK), mark, &self.work);
        Ok(())
    }
}

fn add_some<T: Ord>(all: &mut Vec<T>, more: Vec<T>) {
    all.extend(more);
    all.sort();
    all.dedup();
    all.truncate(MOST_COUNTED);
}

/// Tasks may have read two versions of a file, so it is no excuse that it seems to be on tape.
fn with_recall(job: &dyn Job, reading: Reading) -> Reading {
    match fs::metadata(job.path_of(&reading.file)) {
        Ok(found) if !found.is_offline => reading,
        _ => Reading { receipt: reading.receipt.with_recall(), ..reading },
    }
}

/// A node's share of a round.
pub fn check(spec: &JobSpec, readings: &[Reading], progress: Progress) -> Result<Findings> {
    let trust = spec.options.trust().for_later_changes();
    let shorten = |it: &Reading| {
        let file = (&*spec.job.path_of(&it.file), &trust);
        let rest =
            progress(0).map(|()| long_reading::shortened(it.receipt, file, &spec.state, progress));
        // The settling meets any error of storage again, and judges it.
        rest.map(|rest| Reading { receipt: rest.unwrap_or(it.receipt), ..it.clone() })
    };
    let readings =
        parallel::map_on(THREADS, readings, shorten).into_iter().collect::<Result<Vec<_>, _>>()?;
    progress(0)?;
    Ok(settle(&*spec.job, &trust, (&readings, &[]), progress)?.0)
}

/// The whole audit of a serial run, whose tasks have made these `readings`.
pub fn at_once(job: &dyn Job, trust: &Trust, readings: Vec<Reading>) -> Result<()> {
    let readings = store::merged(readings);
    let is_mixed = |all: &&[Reading]| {
        all.array_windows().any(|[a, b]| {
            a.receipt.stamp != b.receipt.stamp || a.receipt.range() == b.receipt.range()
        })
    };
    let mixed =
        Vec::from_iter(readings.chunk_by(|a, b| a.file == b.file).filter(is_mixed)).concat();
    let mixed = Vec::from_iter(mixed.into_iter().map(|it| with_recall(job, it)));
    let (findings, _) = settle(job, &trust.for_later_changes(), (&mixed, &[]), &|_| Ok(()))?;
    let changes = listed(differences(&findings)).join("\n  ");
    ensure!(changes.is_empty(), "an input has changed while the job ran:\n  {changes}");
    Ok(())
}

pub(crate) fn hash_of(value: &impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish()
}
