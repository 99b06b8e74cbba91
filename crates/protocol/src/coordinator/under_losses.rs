//! Tests that no wave of a stage before the last grows with the campaign, where a host is lost every five seconds.

use std::time::Duration;

use logstep_api::{Plan, Stage};
use logstep_store::{ranges::RangeSet, run::Sketch};

use super::{
    pacing::{Limit, Load, Pacing, Timings},
    wave::{Next, Wave},
};
use crate::{
    losses::Gaps,
    members::Members,
    message::{
        answer::{Answer, Survey},
        orders::Step,
    },
    saved::{
        entry::Entry,
        ledger::{Ledger, fixtures},
    },
    shape::Shape,
};

const GAP: Duration = Duration::from_secs(5);
const STAGE: Stage = Stage::FIRST;
const THREADS: u64 = 250;

/// How many of so many `keys`, of one byte each, are reduced within 100 losses.
fn keys_reduced(keys: u64, key_time: Duration, is_leader_lost: bool) -> u64 {
    let (mut ledger, mut times) = (Ledger::new(1, fixtures::shape(2)), Timings::default());
    let (mut left, mut futile) = (keys, 0);
    for _ in 0..100 {
        let gaps = Gaps { count: 3, since: 3 * GAP, a_team: 1 };
        let mut pacing = Pacing::new(Duration::from_secs(60).into(), Some(gaps), times);
        let mut now = Duration::ZERO;
        let cut_off = loop {
            let limit = pacing.limit(STAGE, &ledger, futile, now).unwrap();
            let bytes = limit.of(left).clamp(1, left);
            let load = Load { stage: STAGE, bytes, is_limited: true, threads: THREADS };
            let took = key_time.mul_f64(bytes.div_ceil(THREADS) as f64);
            pacing.handle_wave_start(STAGE, now);
            now += took;
            if now > GAP {
                break load;
            }
            pacing.handle_wave_end(load, Duration::ZERO, now);
            let Entry::Reduced(mut wave) = fixtures::reduced(STAGE, 0..1, Some("key"), 0) else {
                unreachable!()
            };
            (wave.measures.bytes, wave.measures.reducing) = (bytes, took);
            ledger.apply(Entry::Reduced(wave));
            (left, futile) = (left - bytes, 0);
        };
        futile += 1;
        pacing.handle_wave_cut_off(cut_off, GAP);
        times = if is_leader_lost { Timings::default() } else { pacing.retire(GAP) };
    }
    keys - left
}

/// Checks that a tenth of the cluster's time goes into work that is saved.
#[track_caller]
fn assert_gets_on(keys: u64, key_time: Duration) {
    let calm = (100 * GAP).div_duration_f64(key_time) as u64 * THREADS;
    for is_leader_lost in [false, true] {
        let done = keys_reduced(keys, key_time, is_leader_lost);
        assert!(done > calm / 10, "{done} of {calm} keys, losing leaders: {is_leader_lost}");
    }
}

#[test]
fn a_stage_of_hours_gets_on_though_each_loss_is_the_leaders() {
    assert_gets_on(250_000_000, Duration::from_millis(10));
}

#[test]
fn keys_that_take_half_of_the_gap_still_keep_all_threads_busy() {
    assert_gets_on(50_000, GAP / 2);
}

/// One of the README's known issues. The team of all outlives other losses, as the simulator's `SlowChain` shows.
#[test]
#[should_panic(expected = "0 of")]
fn keys_that_outlast_the_gap_are_reduced_on_the_hosts_that_stay() {
    assert_gets_on(50_000, 2 * GAP);
}

#[test]
fn a_survey_covers_only_a_few_more_groups_than_its_wave_can_take() {
    let plan = Plan { groups: (0..1000).collect(), stages: 2, ..Plan::new(1000) };
    let saves = (0..1000).map(|task| fixtures::mapped(task as u32, task..task + 1));
    let ledger = fixtures::ledger(Shape::of(&plan).unwrap(), saves);
    let surveyed = |limit: Limit| limit.groups_to_survey(STAGE, (100..1000).into(), &ledger);
    assert_eq!(surveyed(Limit::Bytes(3)), (100..108).into());
    assert_eq!(surveyed(Limit::OneIn(64)), (100..132).into());
    assert_eq!(surveyed(Limit::Bytes(800)), (100..1000).into());
}

/// Its limit is ten bytes, among a million keys of one byte.
#[test]
fn a_wave_may_be_far_smaller_than_one_sample_of_its_survey() {
    let plan = Plan { stages: 2, ..Plan::new(1) };
    let (ledger, members) =
        (Ledger::new(1, Shape::of(&plan).unwrap()), Members::for_test(1, [(0, 1)]));
    let (mut wave, _) = Wave::start(
        STAGE,
        0.into(),
        &ledger,
        (&RangeSet::default(), &[]),
        &members,
        Duration::ZERO,
    );
    wave.limit = Some(Limit::Bytes(10));
    let mut answer =
        |answer| match wave.advance(answer, &ledger, &members, &mut <_>::default(), Duration::ZERO)
        {
            Next::Step(Step::Sample(scope, resolution)) => Some((scope.keys.to?, resolution)),
            _ => None,
        };
    let every = |stride: u64| {
        Sketch::from_iter((0..1000u64).map(|at| ((at * stride).to_be_bytes(), stride)))
    };
    let survey = Survey { sketch: every(1000), room: 1 << 30, ..Survey::default() };
    let (end, resolution) = answer(Answer::Surveyed(survey)).unwrap();
    assert_eq!(end, 1000u64.to_be_bytes());
    let (end, _) = answer(Answer::Sampled(every(1), resolution)).expect("it is too large");
    assert_eq!(end, 10u64.to_be_bytes());
    let few = every(1).filter(|key| key < &end[..]);
    assert!(answer(Answer::Sampled(few, resolution)).is_none());
}
