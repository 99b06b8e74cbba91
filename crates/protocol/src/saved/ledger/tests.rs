use logstep_api::Plan;

use super::{fixtures::*, *};

const FIRST: Stage = Stage::FIRST;
const SECOND: Stage = Stage(1);

#[test]
fn a_reduced_group_is_saved_though_its_pairs_never_were() {
    let ledger = ledger(shape(2), [reduced(FIRST, 1..2, None, 1)]);
    assert_eq!(ledger.saved_tasks(), (10..20).into());
}

#[test]
fn a_manifest_is_released_with_the_last_group_that_needs_it() {
    let mut ledger = ledger(shape(2), [mapped(1, 5..15)]);
    assert!(ledger.apply(reduced(FIRST, 0..1, None, 2)).is_empty());
    assert!(ledger.apply(reduced(FIRST, 1..2, Some("k"), 3)).is_empty());
    let released = ledger.apply(reduced(FIRST, 1..2, None, 4));
    assert_eq!(released.iter().map(Manifest::file).collect::<Vec<_>>(), ["1-1.manifest"]);
}

#[test]
fn a_save_that_a_wave_has_overtaken_is_released_at_once() {
    let mut ledger = ledger(shape(2), [reduced(FIRST, 0..1, None, 1)]);
    assert_eq!(ledger.apply(mapped(2, 0..10)).len(), 1);
    assert!(ledger.manifests(FIRST).is_empty());
}

#[test]
fn damage_costs_only_the_work_that_lay_in_the_file() {
    let waves = [reduced(FIRST, 0..1, None, 1), reduced(FIRST, 1..2, None, 2)];
    let mut ledger = ledger(shape(2), waves);
    ledger.apply(mapped(3, 20..28));
    ledger.apply(discarded(SECOND, 0..1));
    assert_eq!(ledger.saved_tasks(), (10..28).into());
    ledger.apply(discarded(FIRST, 25..28));
    assert_eq!(ledger.saved_tasks(), (10..25).into());
    assert_eq!(ledger.manifests(FIRST)[0].units, (20..25).into());
}

#[test]
fn a_half_reduced_group_starts_again_when_either_side_of_it_is_damaged() {
    for (damage, saved) in [(discarded(FIRST, 0..5), 5..10), (discarded(SECOND, 0..1), 0..10)] {
        let half = reduced(FIRST, 0..1, Some("k"), 3);
        let ledger = ledger(shape(2), [mapped(1, 0..5), mapped(2, 5..10), half, damage]);
        assert_eq!((ledger.open(FIRST), ledger.saved_tasks()), (None, saved.into()));
        assert!(ledger.manifests(SECOND).is_empty());
    }
}

#[test]
fn a_damaged_part_is_reduced_again_from_the_pairs_that_were_kept() {
    let waves = [reduced(FIRST, 0..3, None, 1), reduced(SECOND, 0..1, None, 2)];
    let mut ledger = ledger(shape(2), waves);
    assert!(ledger.is_finished());
    ledger.apply(Entry::Discarded(Loss { parts: true, ..Loss::default() }));
    assert!(!ledger.is_finished() && ledger.parts().is_empty());
    assert_eq!(ledger.saved_tasks(), (0..30).into());
}

#[test]
fn work_lost_to_damage_does_not_come_back_under_another_numbering() {
    let lost = [mapped(1, 0..10), reduced(FIRST, 0..1, None, 2), discarded(SECOND, 0..1)];
    let ledger = ledger(shape(2), lost).resumed_by(2, shape(1));
    assert!(!ledger.has_work() && ledger.all_manifests().next().is_none());
}

/// Three named groups of three stages. The first has been through both of its own, and has appended to a
/// file in each. The second has been through one.
fn with_named_groups() -> Ledger {
    let group_names = ["a", "b", "c"].map(String::from).into();
    let plan = Plan { groups: vec![0, 10, 20], group_names, stages: 3, ..Plan::new(30) };
    let waves = [(FIRST, 0..1, 1), (SECOND, 0..1, 2), (FIRST, 1..2, 3)];
    let entries = waves.map(|(stage, groups, number)| {
        let Entry::Reduced(mut wave) = reduced(stage, groups, None, number) else { unreachable!() };
        wave.manifest.iter_mut().for_each(|manifest| manifest.has_appended = true);
        Entry::Reduced(wave)
    });
    ledger(Shape::of(&plan).unwrap(), entries)
}

#[test]
fn named_groups_keep_their_first_stage_when_the_later_ones_start_again() {
    let mut ledger = with_named_groups();
    assert_eq!(ledger.reduced(SECOND), 0.into());
    ledger.restart_from_kept_pairs();
    assert!(ledger.reduced(SECOND).is_empty());
    assert_eq!((ledger.saved_tasks(), ledger.all_manifests().count()), ((0..20).into(), 2));
}

#[test]
fn a_named_group_is_made_again_from_the_stage_whose_file_is_damaged() {
    for (stage, saved) in [(SECOND, 10..20), (Stage(2), 0..20)] {
        let mut ledger = with_named_groups();
        ledger.apply(discarded(stage, 0..1));
        assert!(ledger.reduced(SECOND).is_empty());
        assert_eq!(ledger.saved_tasks(), saved.into());
    }
}
