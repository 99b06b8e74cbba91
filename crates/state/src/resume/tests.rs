use logstep_api::Plan;
use logstep_protocol::{
    saved::{
        entry::Entry,
        ledger::fixtures::{discarded, ledger, mapped, reduced},
    },
    shape::Shape,
};

use super::*;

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
    Dependencies {
        deliveries: None,
        excerpts: <_>::default(),
        slots: <_>::default(),
        earlier_makers: Vec::new(),
        shape,
        settings: Vec::new(),
        inputs,
        stamps: BTreeMap::new(),
        repaired: RangeSet::default(),
        watched_tasks: None,
        outdates_later_stages: false,
        guesses: Vec::new(),
    }
}

/// The refusal, if any, of new inputs after a launch on `a` and `b` has saved some changes.
fn refusal(entries: &[Entry], inputs: &[(&str, &str, u64)]) -> Option<String> {
    let old = dependencies(&[("a", "1", 10), ("b", "1", 10)]);
    let ledger = ledger(old.shape.clone(), entries.iter().cloned());
    compare(ledger, &old, &dependencies(inputs)).err().map(|differences| differences.join("\n"))
}

#[test]
fn an_input_that_no_saved_task_has_read_may_be_mended_or_added() {
    let saved = [mapped(1, 0..5)];
    assert_eq!(refusal(&saved, &[("a", "1", 10), ("b", "2", 13), ("c", "1", 4)]), None);
}

#[test]
fn an_input_that_a_saved_task_has_read_may_not_change_or_move() {
    let saved = [mapped(1, 12..15)];
    let refusal = |inputs| refusal(&saved, inputs).unwrap();
    assert!(refusal(&[("a", "1", 10), ("b", "2", 10)]).contains("b was 1, and is now 2"));
    assert!(refusal(&[("a", "1", 10)]).contains("b is no longer an input"));
    assert!(refusal(&[("b", "1", 10), ("a", "1", 10)]).contains("another place"));
}

#[test]
fn saved_tasks_may_not_slide_within_their_input_when_an_earlier_one_is_mended() {
    let refusal = refusal(&[mapped(1, 12..15)], &[("a", "2", 8), ("b", "1", 10)]);
    assert!(refusal.unwrap().contains("b has another place"));
}

#[test]
fn nothing_may_be_added_once_the_last_stage_has_begun() {
    let saved = [reduced(Stage(0), 0..2, None, 1), reduced(Stage(1), 0..1, Some("k"), 2)];
    let more = [("a", "1", 10), ("b", "1", 10), ("c", "1", 4)];
    assert_eq!(refusal(&saved[..1], &more), None);
    assert!(refusal(&saved, &more).unwrap().contains("c is a new input"));
}

#[test]
fn the_inputs_of_work_that_was_lost_to_damage_may_change() {
    let lost = [mapped(1, 0..10), reduced(Stage(0), 0..1, None, 2), discarded(Stage(1), 0..1)];
    assert_eq!(refusal(&lost, &[("a", "2", 6), ("b", "1", 10)]), None);
}

#[test]
fn a_new_reducer_drops_the_parts_and_a_new_mapper_is_refused() {
    let with = |map: &str, reduce: &str| Dependencies {
        settings: vec![Setting::new("map", map), Setting::new("reduce", reduce).for_last_reduce()],
        ..dependencies(&[("a", "1", 10), ("b", "1", 10)])
    };
    let waves = [reduced(Stage(0), 0..2, None, 1), reduced(Stage(1), 0..1, Some("k"), 2)];
    let (old, saved) = (with("m", "r"), ledger(with("m", "r").shape, waves));
    assert_eq!(compare(saved.clone(), &old, &old), Ok(saved.clone()));
    let kept = compare(saved.clone(), &old, &with("m", "R")).unwrap();
    assert!(kept.parts().is_empty() && kept.saved_tasks() == saved.saved_tasks());
    assert!(compare(saved, &old, &with("M", "r")).is_err());
}

#[test]
fn a_repair_drops_the_work_of_the_repaired_input_and_excuses_no_other_change() {
    let with_b = |version| dependencies(&[("a", "1", 10), ("b", version, 10), ("c", "1", 10)]);
    let old = with_b("1");
    let saved =
        [reduced(Stage(0), 0..1, None, 1), mapped(2, 10..15), reduced(Stage(0), 2..3, None, 3)];
    let kept = |repaired: std::ops::Range<u64>| {
        let mut ledger = ledger(old.shape.clone(), saved.clone());
        ledger.redo(&repaired.into());
        let kept = compare(ledger, &old, &with_b("2")).ok()?;
        Some(kept.saved_tasks().iter().collect::<Vec<_>>())
    };
    assert_eq!(kept(10..20), Some((0..10).chain(20..30).collect()));
    assert_eq!(kept(10..30), Some((0..10).collect()));
    assert_eq!(kept(20..30), None);
}
