use super::{fixtures::*, *};

const SECOND: Stage = Stage(1);

fn ledger<const N: usize>(stages: u8, changes: [Change; N]) -> Ledger {
    let mut ledger = Ledger::new(shape(stages));
    changes.into_iter().for_each(|change| drop(ledger.apply(change)));
    ledger
}

#[test]
fn a_reduced_group_is_saved_though_its_pairs_never_were() {
    let ledger = ledger(2, [reduced(Stage::FIRST, 1..2, None, "wave")]);
    assert_eq!(ledger.saved_tasks(), (10..20).into());
}

#[test]
fn a_file_is_superseded_with_the_last_group_that_needs_it() {
    let mut ledger = ledger(2, [mapped("save", 5..15)]);
    assert!(ledger.apply(reduced(Stage::FIRST, 0..1, None, "first")).is_empty());
    assert!(ledger.apply(reduced(Stage::FIRST, 1..2, Some("k"), "half")).is_empty());
    assert_eq!(ledger.apply(reduced(Stage::FIRST, 1..2, None, "rest")), ["save"]);
}

#[test]
fn a_save_that_a_wave_has_overtaken_is_superseded_at_once() {
    let mut ledger = ledger(2, [reduced(Stage::FIRST, 0..1, None, "wave")]);
    assert_eq!(ledger.apply(mapped("late", 0..10)), ["late"]);
    assert!(ledger.saved_runs(Stage::FIRST).pieces.is_empty());
}

#[test]
fn damage_costs_only_the_work_that_lay_in_the_file() {
    let waves = [reduced(Stage::FIRST, 0..1, None, "a"), reduced(Stage::FIRST, 1..2, None, "b")];
    let mut ledger = ledger(2, waves);
    ledger.apply(mapped("c", 20..25));
    ledger.apply(discarded("a"));
    assert_eq!(ledger.saved_tasks(), (10..25).into());
    ledger.apply(discarded("c"));
    assert_eq!(ledger.saved_tasks(), (10..20).into());
}

#[test]
fn a_half_reduced_group_starts_again_when_either_side_of_it_is_damaged() {
    for (file, saved) in [("early", 5..10), ("half", 0..10)] {
        let half = reduced(Stage::FIRST, 0..1, Some("k"), "half");
        let ledger =
            ledger(2, [mapped("early", 0..5), mapped("late", 5..10), half, discarded(file)]);
        assert_eq!((ledger.open(Stage::FIRST), ledger.saved_tasks()), (None, saved.into()));
        assert!(ledger.saved_runs(SECOND).pieces.is_empty());
    }
}

#[test]
fn a_damaged_part_is_reduced_again_from_the_pairs_that_were_kept() {
    let waves = [reduced(Stage::FIRST, 0..3, None, "pairs"), reduced(SECOND, 0..1, None, "part")];
    let mut ledger = ledger(2, waves);
    assert!(ledger.is_finished());
    ledger.apply(discarded("part"));
    assert!(!ledger.is_finished() && ledger.parts().is_empty());
    assert_eq!(ledger.saved_tasks(), (0..30).into());
}
