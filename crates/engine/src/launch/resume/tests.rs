use logstep_api::{Layout, Plan};
use logstep_collective::view::{Epoch, View};
use logstep_protocol::{
    ledger::fixtures::{discarded, mapped, reduced},
    message::{
        record::{EpochRecord, Launch, SavedPhase},
        saved::Change,
    },
    shape::Shape,
};

use super::*;
use crate::launch::plans::NodePlan;

/// A group for each input, given as its name, version and number of tasks.
fn dependencies(inputs: &[(&str, &str, u64)]) -> Dependencies {
    let mut end = 0;
    let input = |&(name, version, tasks): &(&str, &str, u64)| {
        end += tasks;
        Input { name: name.into(), version: version.into(), bytes: 0, tasks: end - tasks..end }
    };
    let inputs: Vec<_> = inputs.iter().map(input).collect();
    let groups = inputs.iter().map(|input| input.tasks.start).collect();
    let shape = Shape::of(&Plan { groups, stages: 2, ..Plan::new(end) }).unwrap();
    Dependencies { shape, settings: Vec::new(), inputs }
}

/// The refusal, if any, of new inputs after a launch on `a` and `b` has saved some changes.
fn refusal(changes: &[Change], inputs: &[(&str, &str, u64)]) -> Option<String> {
    let (dir, old) =
        (tempfile::tempdir().unwrap(), dependencies(&[("a", "1", 10), ("b", "1", 10)]));
    let (state, shape) = (dir.path(), old.shape.clone());
    let node_plan =
        NodePlan { shape, combine: false, layout: Layout::Parts, out: state.into(), task_bytes: 0 };
    plans::write(state, 7, &old, &node_plan, &[]).unwrap();
    let launch =
        Launch { id: 7, unix_ms: 0, reducer: 0, settings: vec![], tasks: 20, shared: vec![] };
    let view = View::new(Epoch(1), vec![]);
    let opening = Record::Epoch(EpochRecord {
        view,
        launch,
        missing: String::new(),
        excluded: Vec::new(),
        unix_ms: 0,
    });
    let phase = |change: &Change| {
        let (usage, progress, unix_ms) = Default::default();
        Record::Phase(SavedPhase { change: change.clone(), usage, progress, unix_ms })
    };
    let commit_log = CommitLog::open(state, "test").unwrap();
    for (record, position) in [opening].into_iter().chain(changes.iter().map(phase)).zip(0..) {
        assert!(commit_log.append(position, &record).unwrap());
    }
    let checked = check(state, &commit_log, commit_log.count().unwrap(), &dependencies(inputs));
    checked.err().map(|error| error.to_string())
}

#[test]
fn an_input_that_no_saved_task_has_read_may_be_mended_or_added() {
    let saved = [mapped("save", 0..5)];
    assert_eq!(refusal(&saved, &[("a", "1", 10), ("b", "2", 13), ("c", "1", 4)]), None);
}

#[test]
fn an_input_that_a_saved_task_has_read_may_not_change_or_move() {
    let saved = [mapped("save", 12..15)];
    let refusal = |inputs| refusal(&saved, inputs).unwrap();
    assert!(refusal(&[("a", "1", 10), ("b", "2", 10)]).contains("b was 1, and is now 2"));
    assert!(refusal(&[("a", "1", 10)]).contains("b is no longer an input"));
    assert!(refusal(&[("b", "1", 10), ("a", "1", 10)]).contains("another place"));
}

#[test]
fn saved_tasks_may_not_slide_within_their_input_when_an_earlier_one_is_mended() {
    let refusal = refusal(&[mapped("save", 12..15)], &[("a", "2", 8), ("b", "1", 10)]);
    assert!(refusal.unwrap().contains("b has another place"));
}

#[test]
fn nothing_may_be_added_once_the_last_stage_has_begun() {
    let saved =
        [reduced(Stage(0), 0..2, None, "pairs"), reduced(Stage(1), 0..1, Some("k"), "part")];
    let more = [("a", "1", 10), ("b", "1", 10), ("c", "1", 4)];
    assert_eq!(refusal(&saved[..1], &more), None);
    assert!(refusal(&saved, &more).unwrap().contains("c is a new input"));
}

/// The log is read under the new numbering, where the wave would not take away all of the save.
#[test]
fn work_lost_to_damage_does_not_come_back_under_another_numbering() {
    let lost = [mapped("save", 0..10), reduced(Stage(0), 0..1, None, "wave"), discarded("wave")];
    assert_eq!(refusal(&lost, &[("a", "2", 10), ("b", "1", 10)]), None);
    assert!(refusal(&lost, &[("a", "2", 6), ("b", "1", 10)]).unwrap().contains("other tasks"));
}
