//! The last check of the inputs, before the output is made. The leader finds what is still in doubt, and
//! the nodes read it, a round at a time.
//!
//! A file is in doubt if its receipts differ in their stamps, since it may have been edited between two
//! tasks, or under one. So is any file whose receipts are an earlier launch's, unless planning has settled
//! those. If any file's stamp has moved as the job ran, all are looked at again, since an edit of many files
//! may have reached some before their tasks and others after.

use std::{
    collections::{HashSet, VecDeque},
    hash::{Hash, Hasher},
    ops::Range,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Result, ensure};
use logstep_api::{FileStamp, Input, Job, Progress, Trust};
use logstep_io::fs;
use logstep_protocol::{
    message::record::{BadTasks, Halt, Launch},
    saved::intake::{Findings, Reading},
};
use logstep_state::{JobSpec, commit_log::CommitLog, files::SCRATCH, refusal::listed};
use logstep_store::ranges::RangeSet;
use xxhash_rust::xxh3::Xxh3Default;

use super::{differences, settle, store, trail::Trail, warning_of};

/// A round takes a node some seconds, so that a failure costs little.
const BYTES_A_NODE: u64 = 1 << 30;
const READINGS_A_NODE: usize = 1 << 12;
/// The orders for a round are some megabytes at most.
const MOST_READINGS: usize = 1 << 17;

/// One epoch's audit.
pub struct Audit {
    job: Arc<dyn Job>,
    /// There is none if nothing is in doubt, which spares reading all receipts a second time.
    trail: Option<Trail>,
    /// Hashes of the names of the files whose receipts differ.
    mixed: HashSet<u64>,
    /// Hashes of the readings that have been queued. Many tasks may have one alike.
    seen: HashSet<u64>,
    queue: VecDeque<Reading>,
    /// How many readings have been given out, and how many of those earlier epochs had passed.
    given: u64,
    passed: u64,
    /// The file in which that is kept for later epochs.
    bookmark: PathBuf,
    gone: Vec<PathBuf>,
}

impl Audit {
    /// Of some saved `tasks`. The log ends with the `records` of this epoch.
    pub fn new(
        spec: &JobSpec,
        launch: &Launch,
        log: &CommitLog,
        records: Range<u64>,
        tasks: RangeSet,
        inputs: &[Input],
    ) -> Result<Self> {
        let trail = Trail::of_tasks(log, records, tasks, inputs)?;
        let (mut stamps, mut all, mut digest) = (Vec::new(), trail.clone(), launch.id);
        let mut are_all_current = true;
        while let Some(batch) = all.next_batch()? {
            are_all_current &= batch.is_current;
            let of = |it: &Reading| (hash_of(&it.file), hash_of(&it.receipt.stamp));
            let mut more = Vec::from_iter(batch.readings.iter().map(of));
            more.dedup();
            digest = hash_of(&(digest, &more));
            stamps.extend(more);
        }
        // Hosts load a shared file without receipts, and only while it has its planned size and date.
        for file in launch.files_with_receipts() {
            let now = FileStamp::of(&file.path).ok().filter(|now| now.is_like(file.stamp));
            stamps.extend(now.map(|now| (hash_of(&file.path), hash_of(&now))));
        }
        stamps.sort_unstable();
        stamps.dedup();
        let mixed = stamps.windows(2).filter(|it| it[0].0 == it[1].0).map(|it| it[0].0);
        let mixed = HashSet::from_iter(mixed);
        let digest = mixed.iter().fold(digest, |sum: u64, file| sum.wrapping_add(*file));
        let bookmark = spec.state.join(SCRATCH).join(format!("audit-{digest:016x}"));
        let trail = (!are_all_current || !mixed.is_empty()).then_some(trail);
        let (seen, queue, gone) = Default::default();
        Ok(Self {
            job: Arc::clone(&spec.job),
            trail,
            mixed,
            seen,
            queue,
            given: 0,
            passed: 0,
            bookmark,
            gone,
        })
    }

    /// The next readings for so many nodes to settle. There are none once all have passed.
    pub fn next_round(&mut self, nodes: usize) -> Result<Vec<Reading>> {
        let (mut round, mut bytes, passed) = (Vec::new(), 0, self.given);
        while round.len() < MOST_READINGS.min(nodes * READINGS_A_NODE)
            && bytes < nodes as u64 * BYTES_A_NODE
            && let Some(reading) = self.next_in_doubt()?
        {
            if self.given == 0 {
                // Without it the reading starts again, which costs only time.
                let kept = fs::read(&self.bookmark).ok().and_then(|it| it.try_into().ok());
                self.passed = kept.map_or(0, u64::from_le_bytes);
            }
            self.given += 1;
            if self.given > self.passed {
                bytes += reading.receipt.sum.map_or(0, |sum| sum.bytes);
                round.push(reading);
            }
        }
        if passed > 0 && !round.is_empty() {
            _ = self.bookmark.parent().map(fs::create_dir);
            _ = fs::write(&self.bookmark, passed.to_le_bytes());
        }
        Ok(round)
    }

    /// Takes what the nodes have found in a round. The error ends the launch, and has the next one look
    /// at the same tasks' input as it is planned.
    pub fn handle(&mut self, findings: Findings) -> Result<(), Halt> {
        if findings.changed.is_empty() {
            self.gone.extend(findings.gone);
            return Ok(());
        }
        let cause = format!(
            "an input has changed while the job ran, or since it last did:\n  {}\nRun the same command \
             again. It will do again what has read the old bytes",
            listed(differences(&findings)).join("\n  ")
        );
        let tasks = BadTasks { all: findings.changed_tasks(), ..BadTasks::default() };
        Err(Halt::BadTasks { cause, tasks })
    }

    /// What the user should know, once it has passed.
    pub fn warning(&self) -> Option<String> {
        warning_of(&self.gone)
    }

    fn next_in_doubt(&mut self) -> Result<Option<Reading>> {
        while self.queue.is_empty()
            && let Some(trail) = &mut self.trail
            && let Some(batch) = trail.next_batch()?
        {
            self.queue.extend(batch.readings.into_iter().filter(|it| {
                (!batch.is_current || !self.mixed.is_empty())
                    && self.seen.insert(hash_of(&(&it.file, it.receipt)))
            }));
        }
        Ok(self.queue.pop_front().map(|it| match self.mixed.contains(&hash_of(&it.file)) {
            true => with_recall(&*self.job, it),
            false => it,
        }))
    }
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
    Ok(settle(&*spec.job, &trust, readings, progress)?.0)
}

/// The whole audit of a serial run, whose tasks have made these `readings`.
pub fn at_once(job: &dyn Job, trust: &Trust, readings: Vec<Reading>) -> Result<()> {
    let readings = store::merged(readings);
    let is_mixed = |all: &&[Reading]| all.iter().any(|it| it.receipt.stamp != all[0].receipt.stamp);
    let mixed =
        Vec::from_iter(readings.chunk_by(|a, b| a.file == b.file).filter(is_mixed)).concat();
    let mixed = Vec::from_iter(mixed.into_iter().map(|it| with_recall(job, it)));
    let (findings, _) = settle(job, &trust.for_later_changes(), &mixed, &|_| Ok(()))?;
    let changes = listed(differences(&findings)).join("\n  ");
    ensure!(changes.is_empty(), "an input has changed while the job ran:\n  {changes}");
    Ok(())
}

pub(crate) fn hash_of(value: &impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish()
}
