//! The last stage, on three hosts. It is the second, unless a test says otherwise.

use logstep_store::run::{KeyRange, KeySet};
use logstep_timing::FALTERING;

use super::*;
use crate::{
    message::errand::{ErrandReport, Pairs, RangeErrand},
    saved::{files::SavedPart, ledger::fixtures},
};

/// An attempt at a range.
type Attempt = (u64, RangeErrand);

/// Its first stage is saved, in so many runs.
fn bench(runs: u32) -> Bench {
    let mut bench = Bench::with_hosts(2, 3);
    let waves = (0..runs).map(|run| fixtures::reduced(Stage::FIRST, 0..3, None, 100 + run));
    bench.coordinator.handle_commit(fixtures::ledger(shape(2), waves));
    bench
}

/// The keys from 0 to 119.
fn sketch(bytes_a_key: u64) -> Sketch {
    (0..120u8).map(|key| ([key], bytes_a_key)).collect()
}

/// Takes it through its shuffle, and gives each host's attempt.
fn shuffled() -> (Bench, Vec<Attempt>) {
    let mut bench = bench(1);
    bench.tick(Report::default());
    let survey = Survey { pieces: 1, sketch: sketch(1), room: 1000, ..Survey::default() };
    let sample = Answer::Sampled(sketch(1), Resolution { stride: 1, max_bytes: 1000 });
    let answers = [Answer::Surveyed(survey), sample, Answer::Shuffled(<_>::default())];
    let [.., orders] = answers.map(|sum| bench.answer_step(sum));
    (bench, ranges_in(orders))
}

fn ranges_in(orders: Orders) -> Vec<Attempt> {
    let range = |(_, Dealt { ticket, errand, .. })| match errand {
        Errand::Reduce(range) => (ticket, range),
        other => panic!("{other:?}"),
    };
    errands_in(orders).into_iter().map(range).collect()
}

fn part(keys: &KeyRange) -> SavedPart {
    let bodies = vec![crate::saved::files::Body::File(Content::default())];
    SavedPart { keys: Some(keys.clone()), bodies, ..SavedPart::default() }
}

fn keys(range: Range<u8>) -> KeyRange {
    KeyRange { from: vec![range.start], to: Some(vec![range.end]) }
}

fn answer(ticket: u64, parts: Vec<SavedPart>) -> (u64, Answer) {
    let (saved_runs, fragments, has_more) = Default::default();
    (ticket, Answer::Reduced { saved_runs, fragments, parts, has_more })
}

/// Has these attempts, and all that follow, answered. Gives the keys of the parts that the stage's record has.
fn finish(bench: &mut Bench, mut attempts: Vec<Attempt>) -> Vec<KeyRange> {
    while !attempts.is_empty() {
        let answers = attempts.iter().map(|(ticket, it)| answer(*ticket, vec![part(&it.keys)]));
        let errands = ErrandReport { answers: answers.collect(), ..ErrandReport::default() };
        attempts = ranges_in(bench.tick(Report { errands, ..Report::default() }));
    }
    let Some(Change::Reduced(result)) = bench.commit() else { panic!("the stage has not ended") };
    result.parts.into_iter().filter_map(|it| it.keys).collect()
}

#[track_caller]
fn assert_each_key_is_in_one(parts: &[KeyRange]) {
    for key in 0..120 {
        let count = parts.iter().filter(|it| it.contains(&[key])).count();
        assert!(count == 1, "key {key} is in {count} parts: {parts:?}");
    }
}

#[test]
fn a_silent_node_costs_only_what_it_has_not_reported_and_its_late_parts_do_not_count() {
    let (mut bench, mut attempts) = shuffled();
    assert!(attempts.iter().all(|(_, it)| it.pairs == Pairs::Held));
    let (silent, own) = attempts.remove(1);
    assert_eq!(own.keys, keys(40..80));
    let early = |range| vec![(silent, vec![part(&keys(range))])];
    let at_work = RangeSet::from(silent - 1..silent + 2);
    let errands = ErrandReport { at_work: at_work.clone(), parts: early(40..50), ..<_>::default() };
    bench.tick(Report { errands, ..Report::default() });

    for wait in [Duration::ZERO, FALTERING] {
        bench.now += wait;
        let errands = ErrandReport { at_work: at_work.minus(&silent.into()), ..<_>::default() };
        bench.tick(Report { errands, silent: 1.into(), ..Report::default() });
    }
    let late = vec![answer(silent, vec![part(&keys(50..80))])];
    let errands = ErrandReport {
        at_work: at_work.minus(&silent.into()),
        parts: early(50..60),
        answers: late,
        ..<_>::default()
    };
    let heirs = ranges_in(bench.tick(Report { errands, ..Report::default() }));
    assert!(matches!(&heirs[..], [(_, it)] if it.pairs == Pairs::Stored && it.keys.from == [50]));
    attempts.extend(heirs);
    assert_each_key_is_in_one(&finish(&mut bench, attempts));
}

#[test]
fn a_range_that_is_stuck_races_a_second_attempt_and_only_the_first_to_end_counts() {
    for does_the_second_win in [true, false] {
        let (mut bench, mut attempts) = shuffled();
        bench.coordinator.allow_races();
        let (first, _) = attempts.remove(1);
        let answers = attempts.iter().map(|(ticket, it)| answer(*ticket, vec![part(&it.keys)]));
        let (at_work, stuck) = (RangeSet::from(first), RangeSet::from(first));
        let early = |range| vec![(first, vec![part(&keys(range))])];
        let errands =
            ErrandReport { at_work, stuck, answers: answers.collect(), parts: early(40..50) };
        let [(second, range)] = &ranges_in(bench.tick(Report { errands, ..Report::default() }))[..]
        else {
            panic!("it gets no second attempt")
        };
        assert_eq!(
            (range.pairs, range.reduced.gaps_in(&range.keys)),
            (Pairs::Stored, vec![keys(50..80)])
        );

        let at_work = RangeSet::from(first).plus(&(*second).into());
        let errands =
            ErrandReport { at_work: at_work.clone(), parts: early(50..60), ..<_>::default() };
        bench.tick(Report { errands, ..Report::default() });
        let mut answers = vec![
            answer(first, [40..50, 50..60, 60..80].map(|it| part(&keys(it))).into()),
            answer(*second, vec![part(&keys(50..80))]),
        ];
        answers.rotate_left(does_the_second_win.into());
        bench.tick(Report {
            errands: ErrandReport { answers, ..<_>::default() },
            ..Report::default()
        });
        assert_each_key_is_in_one(&finish(&mut bench, Vec::new()));
    }
}

#[test]
fn parts_count_once_whether_or_not_their_early_report_has_come() {
    let (mut bench, mut attempts) = shuffled();
    let (ticket, _) = attempts.remove(1);
    let at_work = RangeSet::from(ticket - 1..ticket + 2);
    let parts = vec![(ticket, vec![part(&keys(40..50))])];
    let answers = vec![answer(ticket, [40..50, 50..60, 60..80].map(|it| part(&keys(it))).into())];
    for errands in [
        ErrandReport { at_work: at_work.clone(), parts, ..<_>::default() },
        ErrandReport { at_work, answers, ..<_>::default() },
    ] {
        bench.tick(Report { errands, ..Report::default() });
    }
    assert_each_key_is_in_one(&finish(&mut bench, attempts));
}

#[test]
fn a_stage_without_pairs_has_its_reducer_called_once() {
    let (mut bench, attempts) = shuffled();
    let answers = attempts.iter().map(|(ticket, _)| answer(*ticket, Vec::new())).collect();
    let errands = ErrandReport { answers, ..ErrandReport::default() };
    let last = ranges_in(bench.tick(Report { errands, ..Report::default() }));
    assert!(matches!(&last[..], [(_, it)] if it.pairs == Pairs::None));
    assert_eq!(finish(&mut bench, last), [KeyRange::ALL]);
}

/// Has it surveyed by errands, and gives the first attempts at ranges.
fn surveyed_from_storage(bench: &mut Bench, bytes_a_key: u64, reduced: KeySet) -> Vec<Attempt> {
    bench.coordinator.ranges.has_lost_a_shuffle = true;
    let orders = bench.tick(Report::default());
    assert!(!orders.commands.iter().any(|it| matches!(it, Command::Teams(_))));
    let (mut sketch, mut reduced) = (sketch(bytes_a_key), reduced);
    let survey = |(_, Dealt { ticket, errand, .. })| {
        let Errand::Survey { scans, .. } = errand else { panic!("{errand:?}") };
        let pieces = scans.iter().map(|it| it.pieces.end - it.pieces.start).sum();
        let (sketch, reduced) = (mem::take(&mut sketch), mem::take(&mut reduced));
        (ticket, Answer::Surveyed(Survey { pieces, sketch, reduced, ..Survey::default() }))
    };
    let answers = errands_in(orders).into_iter().map(survey).collect();
    let errands = ErrandReport { answers, ..ErrandReport::default() };
    ranges_in(bench.tick(Report { errands, ..Report::default() }))
}

#[test]
fn many_small_runs_are_read_by_few_nodes_but_no_range_outgrows_a_node() {
    for (runs, bytes_a_key, ranges) in [(10, 1, 3..=3), (5000, 1, 1..=1), (5000, 30_000, 11..=14)] {
        let mut bench = bench(runs);
        let attempts = surveyed_from_storage(&mut bench, bytes_a_key, KeySet::default());
        let parts = finish(&mut bench, attempts);
        assert!(ranges.contains(&parts.len()), "{runs} runs in {} ranges", parts.len());
        assert_each_key_is_in_one(&parts);
    }
}

#[test]
fn keys_that_an_earlier_leader_has_saved_are_left_out() {
    let saved = KeySet::from_iter([keys(10..20), keys(70..110)]);
    let attempts = surveyed_from_storage(&mut bench(1), 1, saved);
    let due = attempts.iter().flat_map(|(_, it)| it.reduced.gaps_in(&it.keys));
    let all = due.chain([keys(10..20), keys(70..110)]);
    assert_each_key_is_in_one(&Vec::from_iter(all));
}

/// Takes a job of one stage through its shuffle, while none of its tasks is saved. One node then reports a part.
fn reducing_unsaved_tasks() -> (Bench, Vec<Attempt>) {
    let mut bench = Bench::with_hosts(1, 3);
    bench.finish(0..30);
    let sample = Answer::Sampled(sketch(1), Resolution { stride: 1, max_bytes: 1000 });
    let answers = [surveyed(sketch(1)), sample, Answer::Shuffled(<_>::default())];
    let [.., orders] = answers.map(|sum| bench.answer_step(sum));
    let attempts = ranges_in(orders);
    let parts = vec![(attempts[1].0, vec![part(&keys(40..50))])];
    bench.tick(Report { errands: ErrandReport { parts, ..at_work(&attempts) }, ..<_>::default() });
    (bench, attempts)
}

fn at_work(attempts: &[Attempt]) -> ErrandReport {
    let at_work = attempts.iter().map(|&(ticket, _)| ticket..ticket + 1).collect();
    ErrandReport { at_work, ..ErrandReport::default() }
}

/// Has the save that is under way take all tasks, while these `attempts` go on. Gives the orders that follow its record.
fn save_all(bench: &mut Bench, attempts: &[Attempt]) -> Orders {
    let save = saved(bench.last_save, saved_runs("pack", 0..30), 0..30);
    let save = save.map(|it| SaveAnswers { nodes: bench.coordinator.members.nodes(), ..it });
    bench.tick(Report { save, errands: at_work(attempts), ..Report::default() });
    assert!(matches!(bench.commit(), Some(Change::Mapped { .. })), "a part precedes its tasks");
    bench.tick(Report { errands: at_work(attempts), ..Report::default() })
}

fn revise(bench: &mut Bench, hosts: u8) {
    let view = View { revisions: 1, is_revision: true, ..view_of(hosts) };
    let memory = &mut Memory::default();
    bench.coordinator.handle_revision((&view, None), (memory, bench.now), bench.now);
}

#[test]
fn a_range_of_the_only_stage_is_read_from_storage_only_once_its_tasks_are_saved() {
    let (mut bench, mut attempts) = reducing_unsaved_tasks();
    attempts.remove(1);
    let orders = bench.tick(Report { errands: at_work(&attempts), ..Report::default() });
    assert!(orders_a_save(&orders) && ranges_in(orders).is_empty(), "it would lack its pairs");
    let orders = save_all(&mut bench, &attempts);
    let has_pairs = |it: &Command| matches!(it, Command::Errands(it) if it.manifests.len() == 1);
    assert!(orders.commands.iter().any(has_pairs));
    attempts.extend(ranges_in(orders));
    assert_each_key_is_in_one(&finish(&mut bench, attempts));
}

#[test]
fn its_parts_outlive_a_newcomer_unless_another_attempt_at_a_task_turns_up() {
    for (doubled, is_late) in [(None, false), (Some(7), false), (Some(7), true)] {
        let (mut bench, attempts) = reducing_unsaved_tasks();
        revise(&mut bench, 4);
        let second = RangeSet::from_iter(doubled.map(|task| task..task + 1));
        let (now, later) =
            if is_late { (<_>::default(), second) } else { (second, <_>::default()) };
        let claims = Claims { finished: (0..30).into(), doubled: now, ..Claims::default() };
        bench.now += SAVE_EVERY;
        let report = |claims| Report { claims, errands: at_work(&attempts), ..Report::default() };
        bench.tick(Report { unheard: 2.into(), ..report(claims) });
        bench.tick(Report { saving: 4, ..report(Claims { finished: later, ..Claims::default() }) });
        bench.tick(Report { saving: 4, ..report(Claims { waited: SAVE_EVERY, ..<_>::default() }) });
        if doubled.is_some() {
            assert!(bench.coordinator.ranges.reducers().is_none(), "it may mix two attempts");
        } else {
            save_all(&mut bench, &attempts);
            assert!(matches!(bench.commit(), Some(Change::Parts { .. })));
        }
    }
}

#[test]
fn they_are_given_up_with_a_node_that_may_have_held_some_of_those_tasks() {
    let (mut bench, _) = reducing_unsaved_tasks();
    revise(&mut bench, 2);
    assert!(bench.coordinator.ranges.reducers().is_none(), "it may mix two attempts");
}
