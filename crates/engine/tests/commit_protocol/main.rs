//! An exhaustive check of the commit protocol: epochs, phases, snapshots, deletions, the seal and the
//! rename.
//!
//! One host leads a small job. Others try to take it over, at any moment, as if they had given the
//! rest up for dead. They run the engine's own leader, with its coordinator and committer, on a file
//! system in memory, and every interleaving of their file calls is explored. A pause is an
//! interleaving in which a host takes no step for a while, and a crash is one in which it takes no
//! more. So both are covered, at every call.
//!
//! Caches, power cuts and failing calls are not modelled here. The simulator has those.
#![allow(clippy::unwrap_used, reason = "this is a test")]

mod explorer;
mod host;
mod invariants;
mod isolation;
mod job;
mod machine;
mod members;
mod storage;

use explorer::explore;
use host::Rival::{self, Member, Overwrite, Relaunch};
use storage::Links;

/// What is explored.
#[derive(Clone, Copy)]
struct Scenario {
    /// The hosts that try to take the job from its first leader.
    rivals: &'static [Rival],
    /// A second stage has the leader delete the pairs of the first.
    stages: u8,
    /// Unless it is 0, a group has so many tasks, and the first epoch has two teams of so many nodes.
    team_size: u64,
    trouble: Trouble,
    timing: Timing,
    clean_up: CleanUp,
    links: Links,
}

impl Scenario {
    /// The smallest with these rivals.
    fn of(rivals: &'static [Rival]) -> Self {
        let (trouble, timing) = (Trouble::None, Timing::Prompt);
        Self {
            rivals,
            stages: 1,
            team_size: 0,
            trouble,
            timing,
            clean_up: CleanUp::AtOnce,
            links: Links::Exclusive,
        }
    }

    fn check(self) {
        match explore(self) {
            Ok(extent) => eprintln!("{:?}, {:?}: {extent}", self.rivals, self.timing),
            Err(violation) => panic!("violation: {violation}"),
        }
    }

    fn overwrites(self) -> bool {
        self.rivals.iter().any(|rival| matches!(rival, Overwrite))
    }
}

/// What befalls the first leader, besides its rivals.
#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    None,
    /// A node fails for good after the first task, so the leader saves that and halts.
    Failure,
    /// A part is damaged in the first staging folder, after the node has checked it.
    Damage,
    /// The node that is to link the part falls silent. It wakes once the leader has ended.
    Silence,
    /// Its fellow is replaced at this tick, and its own host revises the view. A commit that waits then ends first if the
    /// leader `hears_late`, and so meets that record unawares.
    Loss {
        tick: usize,
        hears_late: bool,
    },
}

/// How the first leader's commits and reports interleave.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Timing {
    /// Each commit ends before the next report.
    Prompt,
    /// A report comes during each, and the nodes obey the orders that answer it.
    SlowCommits,
    /// So too, and a save ends only with the wave that has the same tasks. One record then takes both.
    SlowSaves,
}

/// How the work is deleted once the output is in place.
#[derive(Clone, Copy, PartialEq)]
enum CleanUp {
    CallByCall,
    /// A leader that was replaced can meet a clean-up in thousands of ways, so the larger scenarios
    /// take it as one step.
    AtOnce,
}

fn check(rivals: &'static [Rival], stages: u8, trouble: Trouble, clean_up: CleanUp) {
    Scenario { stages, trouble, clean_up, ..Scenario::of(rivals) }.check();
}

#[test]
fn two_hosts_break_no_promise() {
    check(&[Member], 2, Trouble::None, CleanUp::CallByCall);
    check(&[Relaunch], 2, Trouble::None, CleanUp::CallByCall);
}

#[test]
fn reports_during_commits_break_no_promise() {
    Scenario { stages: 2, timing: Timing::SlowCommits, ..Scenario::of(&[Member]) }.check();
}

#[test]
fn two_entries_in_a_record_break_no_promise() {
    Scenario { stages: 2, timing: Timing::SlowSaves, ..Scenario::of(&[Member]) }.check();
}

#[test]
fn teams_that_work_during_each_others_commits_break_no_promise() {
    let timing = Timing::SlowCommits;
    Scenario { stages: 2, team_size: 1, timing, ..Scenario::of(&[Member]) }.check();
}

/// The job with teams takes no more.
const TICKS: usize = 28;

/// The same with teams of two.
const TICKS_IN_PAIRS: usize = 44;

fn check_a_loss(rivals: &'static [Rival], team_size: u64, tick: usize, hears_late: bool) {
    let (trouble, timing) = (Trouble::Loss { tick, hears_late }, Timing::SlowCommits);
    Scenario { stages: 2, team_size, trouble, timing, ..Scenario::of(rivals) }.check();
}

#[test]
fn a_revision_at_any_tick_breaks_no_promise() {
    for tick in 0..TICKS {
        [false, true].into_iter().for_each(|hears_late| check_a_loss(&[], 1, tick, hears_late));
    }
}

#[test]
fn nor_does_one_that_races_a_new_epoch() {
    [6, 9].into_iter().for_each(|tick| check_a_loss(&[Member], 1, tick, true));
}

/// One team loses a member, and the other has had one member's answer but not the other's.
#[test]
fn a_loss_among_teams_of_two_breaks_no_promise() {
    for tick in 0..TICKS_IN_PAIRS {
        [false, true].into_iter().for_each(|hears_late| check_a_loss(&[], 2, tick, hears_late));
    }
}

#[test]
fn three_hosts_break_no_promise() {
    check(&[Member, Relaunch], 1, Trouble::None, CleanUp::AtOnce);
}

#[test]
fn a_halt_breaks_no_promise() {
    check(&[Member, Relaunch], 1, Trouble::Failure, CleanUp::AtOnce);
}

#[test]
fn a_damaged_folder_breaks_no_promise() {
    check(&[Member], 1, Trouble::Damage, CleanUp::AtOnce);
}

#[test]
fn an_errand_that_wakes_late_breaks_no_promise() {
    check(&[Member], 1, Trouble::Silence, CleanUp::AtOnce);
}

#[test]
fn an_edited_job_with_overwrite_breaks_no_promise() {
    check(&[Overwrite], 1, Trouble::None, CleanUp::AtOnce);
}

#[test]
#[ignore = "it takes minutes; `make simulate` runs it"]
fn nor_does_a_damaged_folder_during_the_clean_up() {
    check(&[Member], 1, Trouble::Damage, CleanUp::CallByCall);
}

#[test]
#[ignore = "it takes minutes; `make simulate` runs it"]
fn nor_a_damaged_folder_among_three_hosts() {
    check(&[Member, Relaunch], 1, Trouble::Damage, CleanUp::AtOnce);
}

/// As if records were put in place by `rename`, which is the usual way to write a file atomically.
#[test]
fn a_log_whose_names_can_be_taken_twice_is_caught() {
    let scenario = Scenario { links: Links::Overwriting, ..Scenario::of(&[Member]) };
    let violation = explore(scenario).unwrap_err();
    assert!(violation.starts_with("a record has changed"), "{violation}");
}
