//! Second opinions on damaged files, and the repairs that follow.
//!
//! A host reports only damage that it has found on the shared storage, and never a wrong mount. But
//! its cache or its client may be at fault. So before saved work is discarded, other hosts look for
//! the same flaw. If they do not find it, that counts against the host that reported it. If they do, it may
//! count against the host that wrote the file.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use logstep_api::Stage;
use logstep_collective::view::{HostId, Rank, Trial};
use logstep_store::{
    ranges::RangeSet,
    run::{Flaw, MAX_UNREADABLE},
};

use super::Levels;
use crate::{
    judge::Fault,
    members::Members,
    message::{
        answer::{Damage, Opinions},
        record::Halt,
    },
    saved::ledger::Ledger,
};

/// How many hosts look at a file, beside its reporter and its writer.
const WITNESSES: usize = 3;

/// The job fails once damaged files have been reported more often than this in one epoch. A report does not
/// count if it costs work that the epoch has not lost before: one mishap may damage any number of
/// files, and waves meet them one by one.
const MAX_REPAIRS: u32 = 20;

/// A host spoils what it writes if its files, and few other hosts', have had wrong bytes in at least three
/// repairs, and in so many that chance would single out a host less than once in this many times.
const ODDS: u64 = 10_000;

/// An epoch's repairs.
#[derive(Default)]
pub struct Repairs {
    reports: u32,
    /// Whether the latest report is among those.
    counts_latest: bool,
    /// For each stage, the units that have been lost.
    lost: BTreeMap<Stage, RangeSet>,
    /// The files that were found unreadable.
    unreadable: BTreeSet<String>,
    /// For each host, in how many repairs a file that it wrote has had wrong bytes.
    writers: BTreeMap<HostId, u32>,
    /// The sequence number of orders that told the nodes to forget damaged files. It is cleared
    /// once every node has obeyed them, and so has reported the tasks that it lost.
    unseen_forget: Option<u64>,
}

/// What the second opinions add up to.
#[derive(Default)]
pub struct Findings {
    /// Files that are to be made again.
    pub confirmed: Vec<String>,
    /// Hosts whose view of storage differs from the others'.
    pub faults: BTreeMap<HostId, Fault>,
}

impl Repairs {
    /// Counts a report of damage, and fails if there have been too many.
    pub fn count(&mut self, problem: &str) -> Result<(), Halt> {
        self.reports += 1;
        self.counts_latest = true;
        match self.reports {
            ..=MAX_REPAIRS => Ok(()),
            _ => Err(Halt::Failed(format!(
                "{problem}; storage keeps damaging files, so have it checked, then run the same command again"
            ))),
        }
    }

    /// Takes the ledger from `before` and `after` a commit.
    pub fn handle_commit(&mut self, before: &Ledger, after: &Ledger) {
        if self.counts_latest {
            for stage in before.shape().stages() {
                self.handle_loss(stage, &before.covered(stage).minus(&after.covered(stage)));
            }
        }
    }

    /// Takes that these units have to be made again, whether or not they were saved.
    pub fn handle_loss(&mut self, stage: Stage, units: &RangeSet) {
        let earlier = self.lost.entry(stage).or_default();
        if !earlier.covers(units) {
            earlier.add(units);
            self.reports -= u32::from(mem::take(&mut self.counts_latest));
        }
    }

    /// Counts the unreadable files among some that are to be discarded. Fails if there are so many that
    /// they may well come back.
    pub fn admit<'a>(&mut self, damage: impl Iterator<Item = &'a Damage>) -> Result<(), Halt> {
        for damage in damage.filter(|it| it.flaw.may_pass()) {
            self.unreadable.insert(damage.file.clone());
            if self.unreadable.len() > MAX_UNREADABLE {
                return Err(Halt::Failed(format!(
                    "cannot read {} and at least {MAX_UNREADABLE} other saved files: have the storage \
                     checked, delete any that are lost for good, then run the same command again",
                    damage.folder.join(&damage.file).display()
                )));
            }
        }
        Ok(())
    }

    /// Counts files whose reads hang among the unreadable, and gives those that are new.
    pub fn admit_hung(&mut self, mut files: Vec<String>) -> Vec<String> {
        files.retain(|file| self.unreadable.insert(file.clone()));
        files
    }

    /// Holds damage that is beyond doubt against its writers, and gives those that it shows to be at fault.
    pub fn blame<'a>(
        &mut self,
        damage: impl Iterator<Item = &'a Damage>,
        members: &Members,
    ) -> Vec<(HostId, Fault)> {
        // A purge or a lost disk takes files whoever has written them.
        let spoilt = damage.filter(|it| it.flaw != Flaw::Missing && !it.flaw.may_pass());
        let mut spoilt: BTreeMap<_, _> =
            spoilt.filter_map(|it| Some((writer_of(&it.file, members)?, it))).collect();
        spoilt.keys().for_each(|&host| *self.writers.entry(host).or_default() += 1);
        spoilt.retain(|host, _| {
            let (repairs, hosts) = (self.writers[host], members.hosts().len() as u64);
            repairs > 2
                && hosts.saturating_pow(repairs - 1) > ODDS
                && members.are_few(self.writers.len())
        });
        let fault = |damage| Fault {
            reason: format!(
                "the files that it writes keep being damaged, unlike those of other hosts: {damage}"
            ),
            trial: Trial::Write { within: None },
        };
        spoilt.into_iter().map(|(host, damage)| (host, fault(damage))).collect()
    }

    /// The orders with this sequence number tell the nodes to forget some files.
    pub fn start(&mut self, sequence: u64) {
        self.unseen_forget = Some(sequence);
    }

    pub fn handle_levels(&mut self, levels: Levels) {
        self.unseen_forget.take_if(|sequence| {
            levels.silent == 0 && !levels.has_unheard && levels.seen >= *sequence
        });
    }

    /// Whether nodes may still hold tasks whose pairs are lost.
    pub fn is_under_way(&self) -> bool {
        self.unseen_forget.is_some()
    }
}

/// Chooses the nodes that check each reported file: one on each of a few other hosts, on the
/// writer's host, and on the reporter's, in case a stale cache misled it.
pub fn witnesses(reported: &[Damage], members: &Members) -> Vec<(Rank, Damage)> {
    let reporters: BTreeSet<_> = reported.iter().map(|damage| damage.seen_by).collect();
    let mut hosts: Vec<_> = members.hosts().iter().collect();
    // Hosts that have complained of nothing make the best witnesses.
    hosts.sort_by_key(|host| reporters.contains(&host.id));
    let mut checks = Vec::new();
    for damage in by_file(reported).into_values().map(|reports| reports[0]) {
        let is_involved = |host: HostId| host == damage.seen_by || wrote(host, &damage.file);
        let involved = hosts.iter().filter(|host| is_involved(host.id));
        let others = hosts.iter().filter(|host| !is_involved(host.id)).take(WITNESSES);
        checks.extend(involved.chain(others).map(|host| (Rank(host.ranks.start), damage.clone())));
    }
    checks
}

/// Weighs the witnesses' answers.
pub fn weigh(opinions: &Opinions, members: &Members) -> Findings {
    let mut findings = Findings::default();
    let damaged = by_file(&opinions.damaged);
    // If a reported file is sound for all, an outage may have ended while the others were tried.
    // Any of them that is lost for good will be reported again.
    let has_passed = opinions.sound.iter().any(|(_, file)| !damaged.contains_key(file));
    for (file, reports) in damaged {
        if has_passed && reports.iter().all(|report| report.flaw.may_pass()) {
            continue;
        }
        let readers = opinions.sound.iter().filter(|(_, sound)| sound == file);
        let readers: Vec<_> = readers.map(|&(host, _)| host).collect();
        // The writer may be reading from its own cache. If two other hosts cannot read the file,
        // believe them.
        let only_writer_reads = readers.iter().all(|&host| wrote(host, file));
        if readers.is_empty() || only_writer_reads && reports.len() > 1 {
            findings.confirmed.push(file.clone());
        } else {
            let (flaw, path) = (reports[0].flaw, reports[0].folder.join(file));
            let reason = format!("it cannot read {} ({flaw}), and other hosts can", path.display());
            let fault = Fault { reason, trial: Trial::Write { within: None } };
            findings.faults.extend(reports.iter().map(|report| (report.seen_by, fault.clone())));
        }
    }
    // If every host is found at fault, spare the first, so that the job can go on.
    if findings.faults.len() == members.hosts().len() {
        findings.faults.remove(&members.hosts()[0].id);
    }
    findings
}

fn by_file(reports: &[Damage]) -> BTreeMap<&String, Vec<&Damage>> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    reports.iter().for_each(|damage| files.entry(&damage.file).or_default().push(damage));
    files
}

/// Whether `host` wrote `file`. Every file's name contains the id of its writer's host.
fn wrote(host: HostId, file: &str) -> bool {
    file.contains(&host.to_string())
}

/// The member that wrote a file, if any. The leader writes its epoch's manifests.
fn writer_of(file: &str, members: &Members) -> Option<HostId> {
    let is_leaders =
        file.ends_with(".manifest") && file.starts_with(&format!("{}-", members.epoch()));
    members.hosts().iter().map(|host| host.id).find(|&host| is_leaders || wrote(host, file))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::saved::ledger::fixtures::{discarded, mapped, shape};

    #[test]
    fn only_work_that_is_lost_again_shows_that_storage_keeps_damaging_files() {
        let survives = |task_of: fn(u32) -> u64| {
            let mut repairs = Repairs::default();
            (0..=MAX_REPAIRS + 1).all(|turn| {
                let (task, mut before) = (task_of(turn), Ledger::new(1, shape(2)));
                before.apply(mapped(turn, 0..30));
                let mut after = before.clone();
                after.apply(discarded(Stage::FIRST, task..task + 1));
                let counted = repairs.count("");
                repairs.handle_commit(&before, &after);
                counted.is_ok()
            })
        };
        assert!(survives(u64::from));
        assert!(!survives(|_| 7));
    }

    #[test]
    fn damage_is_held_against_a_writer_only_beyond_chance() {
        let repairs_until_blamed = |hosts| {
            let members = Members::for_test(1, (0..hosts).map(|id| (id, 1)));
            let file = format!("1-1-{}.pack", HostId(1));
            let damage = [Damage {
                file,
                folder: "".into(),
                flaw: Flaw::MalformedIndex,
                seen_by: HostId(0),
            }];
            let mut repairs = Repairs::default();
            (1..=MAX_REPAIRS).find(|_| !repairs.blame(damage.iter(), &members).is_empty())
        };
        assert_eq!([3, 200].map(repairs_until_blamed), [Some(10), Some(3)]);
    }

    #[test]
    fn many_unreadable_files_are_an_outage_and_many_missing_ones_are_not() {
        let admits = |count: usize, flaw| {
            let (folder, seen_by) = (std::path::PathBuf::new(), HostId(1));
            let damage =
                |at| Damage { file: format!("{at}"), folder: folder.clone(), flaw, seen_by };
            Repairs::default().admit(Vec::from_iter((0..count).map(damage)).iter()).is_ok()
        };
        let unreadable = Flaw::Unreadable { offset: 0, bytes: 1 };
        assert!(admits(MAX_UNREADABLE, unreadable));
        assert!(!admits(MAX_UNREADABLE + 1, unreadable));
        assert!(admits(MAX_UNREADABLE + 1, Flaw::Missing));
    }
}
