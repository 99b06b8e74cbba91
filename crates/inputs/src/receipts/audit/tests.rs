use std::{
    collections::BTreeSet,
    io,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use logstep_api::{Context, Emit, Pairs, Part, Plan, Receipt, Setting, TaskId};
use logstep_protocol::{
    message::record::SavedPhase,
    saved::{entry::Entry, intake::Intake},
};
use logstep_state::files;

use super::*;
use crate::receipts::selection::{self, MOST_READINGS, Selection};

struct Idle;

impl Job for Idle {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(0))
    }

    fn map(&self, _: TaskId, _: &mut dyn Emit, _: &Context) -> Result<()> {
        Ok(())
    }

    fn reduce(&self, _: &mut Pairs, _: &mut Part, _: &Context) -> Result<()> {
        Ok(())
    }
}

/// A log in which each task has read one file.
struct Bench {
    dir: tempfile::TempDir,
    log: CommitLog,
    tasks: u64,
}

impl Bench {
    /// Each file has its task's number for a name. The last task's has a second stamp, if they `are_mixed`.
    fn new(tasks: u64, are_mixed: bool) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let bench = Self { log: CommitLog::open(dir.path(), "leader"), dir, tasks };
        bench.save(0..tasks - 1, |task| task, 1);
        bench.save(tasks - 1..tasks, |task| if are_mixed { tasks / 2 } else { task }, 2);
        bench
    }

    fn save(&self, tasks: Range<u64>, file_of: impl Fn(u64) -> u64, inode: u64) {
        let receipt = Receipt::of_stamp(FileStamp { inode, ..FileStamp::default() });
        let reading =
            |task| Reading { file: file_of(task).to_string().into(), receipt, tasks: task.into() };
        let readings = tasks.clone().map(reading).collect();
        let intake = Intake { tasks: tasks.into(), readings, files: Vec::new() };
        let phase = Record::Phase(SavedPhase {
            entries: vec![Entry::Discarded(Default::default())],
            snapshot: None,
            launch: 0,
            receipts: store::save(intake, store::IN_A_RECORD, self.log.anchor()).unwrap(),
            use_census: None,
            usage: Default::default(),
            progress: Default::default(),
            unix_ms: 0,
        });
        assert!(self.log.append(self.log.count().unwrap(), &phase).unwrap());
    }

    /// That of a leader which is lost after so many steps.
    fn audit(&self, launch: u64, steps: usize) -> Result<Audit> {
        let (launch, end) = (&Launch { id: launch, ..Launch::default() }, self.log.count()?);
        let (tasks, work) = ((0..self.tasks).into(), self.dir.path());
        let scope = Scope { launch, log: &self.log, records: end..end, tasks, inputs: &[], work };
        let taken = AtomicUsize::new(0);
        Audit::new(scope, &|_| match taken.fetch_add(1, Relaxed) < steps {
            true => Ok(()),
            false => Err(io::ErrorKind::Interrupted.into()),
        })
    }

    fn sheets(&self) -> Vec<PathBuf> {
        files::leftovers(&self.dir.path().join(SCRATCH), |name| name != BOOKMARK)
    }
}

fn next_round(audit: &mut Audit) -> Vec<Reading> {
    audit.next_round(&Idle, 1, &|_| Ok(())).unwrap()
}

#[test]
fn leaders_too_short_lived_for_the_receipts_go_through_them_between_them() {
    for are_mixed in [false, true] {
        let bench = Bench::new(1_100_000, are_mixed);
        assert!(bench.audit(1, 45).is_err() && !bench.sheets().is_empty());
        let mut audit = (0..10).find_map(|_| bench.audit(1, 45).ok()).expect("each starts again");
        assert_eq!(next_round(&mut audit).is_empty(), !are_mixed);
        assert!(bench.sheets().is_empty());
    }
}

#[test]
fn a_damaged_sheet_hides_no_second_stamp() {
    let bench = Bench::new(600_000, true);
    assert!(
        (1..).step_by(8).any(|steps| bench.audit(1, steps).is_ok() || !bench.sheets().is_empty())
    );
    assert!(!bench.sheets().is_empty());
    for sheet in bench.sheets() {
        fs::write(&sheet, vec![0; fs::metadata(&sheet).unwrap().bytes as usize]).unwrap();
    }
    assert!(!next_round(&mut bench.audit(1, usize::MAX).unwrap()).is_empty());
}

#[test]
fn epochs_too_short_for_a_full_round_settle_every_reading_between_them() {
    let (bench, mut passed) = (Bench::new(50_000, true), BTreeSet::new());
    let is_over = (0..100).any(|_| {
        let (mut audit, mut time) = (bench.audit(1, usize::MAX).unwrap(), 3000_usize);
        loop {
            let round = next_round(&mut audit);
            let Some(left) = time.checked_sub(round.len()) else { return false };
            if round.is_empty() {
                return true;
            }
            time = left;
            passed.extend(round.iter().flat_map(|it| it.tasks.iter()));
        }
    });
    assert!(is_over && passed.len() == 50_000);
}

#[test]
fn a_bookmark_holds_neither_for_another_launch_nor_once_a_task_has_been_done_again() {
    let bench = Bench::new(10, true);
    let has_doubts = |launch| {
        let mut audit = bench.audit(launch, usize::MAX).unwrap();
        [(); 2].map(|()| next_round(&mut audit).len()) == [10, 0]
    };
    assert_eq!([1, 1, 2, 2].map(has_doubts), [true, false, true, false]);
    bench.save(3..4, |task| task, 1);
    assert!(has_doubts(2));
}

#[test]
fn a_later_leader_warns_of_the_files_that_an_earlier_one_found_gone() {
    let bench = Bench::new(2000, true);
    let mut audit = bench.audit(1, usize::MAX).unwrap();
    let gone = next_round(&mut audit).into_iter().map(|it| it.file).collect();
    audit.handle(Findings { changed: Vec::new(), gone });
    assert!(next_round(&mut audit).is_empty());
    let warning = bench.audit(1, usize::MAX).unwrap().verdict().unwrap().unwrap();
    assert!(warning.starts_with("0 is gone or offline, like at least 1000 other"), "{warning}");
}

#[test]
fn the_verdict_has_the_changes_of_all_rounds_and_leaders() {
    let bench = Bench::new(10_000, true);
    let find_changes = |audit: &mut Audit| {
        let changed = Vec::from_iter(next_round(audit).into_iter().map(|it| (it, String::new())));
        let goes_on = !changed.is_empty();
        audit.handle(Findings { changed, gone: Vec::new() });
        goes_on
    };
    let mut first = bench.audit(1, usize::MAX).unwrap();
    assert!(find_changes(&mut first) && find_changes(&mut first));
    let mut second = bench.audit(1, usize::MAX).unwrap();
    while find_changes(&mut second) {}
    assert!(
        matches!(second.verdict(), Err(Halt::BadTasks { tasks, .. }) if tasks.all.len() == 10_000)
    );
}

#[test]
fn planning_hosts_too_short_lived_for_the_receipts_go_through_them_between_them() {
    let bench = Bench::new(2_500_000, false);
    let scratch = &bench.dir.path().join(SCRATCH);
    fs::create_dir(scratch).unwrap();
    // Each host is lost once it has looked at so many readings.
    let plan = |key, most: usize| {
        let seen = AtomicUsize::new(0);
        let is_urgent = |it: &Reading| match seen.fetch_add(1, Relaxed) < most {
            true => it.tasks.first().is_some_and(|task| task % 100_000 == 0),
            false => std::panic::resume_unwind(Box::new(())),
        };
        let trail = &mut Trail::of_tasks(&bench.log, 2..2, (0..bench.tasks).into(), &[]).unwrap();
        let select =
            || Selection::of(trail, Some(&is_urgent), Some(selection::Bookmark { scratch, key }));
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(select)).ok().map(Result::unwrap)
    };
    assert!(plan(1, 2_400_000).is_none());
    assert!(plan(2, 1_000_000).is_none(), "it has gone on from another selection");
    let chosen = plan(1, 1_000_000).expect("each starts again");
    let urgent = chosen.readings.iter().filter(|it| chosen.urgent.contains(&it.file)).count();
    assert!(urgent == 25 && chosen.is_partial && chosen.readings.len() >= MOST_READINGS);
    assert!(bench.sheets().is_empty());
}
