use super::*;

const STAGE: Stage = Stage::FIRST;

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn ledger() -> Ledger {
    let plan = logstep_api::Plan { stages: 2, ..logstep_api::Plan::new(1) };
    Ledger::new(1, crate::shape::Shape::of(&plan).unwrap())
}

fn gap_of(gap: u64) -> Option<Gaps> {
    Some(Gaps { count: 1, since: seconds(gap), a_team: 1 })
}

/// That of an epoch which follows a loss, half a minute after the one before.
fn after_two_losses(times: Timings) -> Pacing {
    Pacing::new(seconds(60).into(), gap_of(30), times)
}

#[test]
fn waves_and_saves_are_short_only_while_hosts_are_lost_often() {
    for (gaps, limit, slice) in [(None, None, 15), (gap_of(30), Some(Limit::OneIn(8)), 3)] {
        let pacing = Pacing::new(seconds(60).into(), gaps, Timings::default());
        assert_eq!(pacing.limit(STAGE, &ledger(), 0, Duration::ZERO), limit);
        assert_eq!(pacing.is_wave_due(Some(seconds(10)), 0, Duration::ZERO), limit.is_some());
        assert_eq!(pacing.slice_time(Duration::ZERO), seconds(slice));
    }
    let mut pacing = after_two_losses(Timings::default());
    pacing.handle_wave_start(STAGE, seconds(3600 - 14));
    assert!(!pacing.is_wave_due(None, 0, seconds(3600)));
}

#[test]
fn a_wave_that_outlasts_save_every_makes_way_for_smaller_ones() {
    let limits = SaveLimits { is_chain_quick: false, ..seconds(60).into() };
    let mut pacing = Pacing::new(limits, None, Timings::default());
    let ledger = ledger();
    let load = Load { stage: STAGE, bytes: 1000, is_limited: false, threads: 1 };
    assert_eq!([59, 75].map(|it| pacing.give_up_if_late(load, seconds(it))), [false, true]);
    assert_eq!(pacing.limit_for_saving(STAGE, 1, &ledger), Some(Limit::Bytes(100)));
    assert_eq!(pacing.limit_for_saving(STAGE.next(), 1, &ledger), None);
}

#[test]
fn a_new_leader_takes_ever_less_and_then_cuts_groups_while_no_wave_ends() {
    let pacing = after_two_losses(Timings::default());
    let limits =
        [3, 4, 8].map(|futile| pacing.limit(STAGE, &ledger(), futile, Duration::ZERO).unwrap());
    assert_eq!(limits, [8, 16, 32].map(Limit::OneIn));
    assert_eq!(limits.map(|it| it.cuts_a_group_of(1000)), [false, true, true]);
}

#[test]
fn waves_that_take_as_long_as_their_slowest_key_do_not_shrink_to_one_key() {
    let mut pacing = Pacing::new(seconds(60).into(), None, Timings::default());
    let ledger = ledger();
    let mut bytes = 1000;
    for took in [1, 30, 30, 30, 30, 30] {
        let load = Load { stage: STAGE, bytes, is_limited: true, threads: 1 };
        pacing.handle_wave_end(load, Duration::ZERO, seconds(took));
        bytes = pacing.limit_for_saving(STAGE, 1, &ledger).unwrap().of(10_000).min(1000);
    }
    assert_eq!(bytes, 1000);
}

#[test]
fn waves_shrink_to_fit_between_losses_that_come_every_second() {
    let pacing = Pacing::new(seconds(60).into(), gap_of(1), Timings::default());
    let time = pacing.wave_time(Duration::ZERO).unwrap();
    assert!(time < seconds(1), "no wave fits between two losses");
}

#[test]
fn slow_planning_does_not_make_a_wave_outlast_the_gap() {
    let load = Load { stage: STAGE, bytes: 1000, is_limited: false, threads: 1 };
    let mut pacing = after_two_losses(Timings::default());
    pacing.handle_wave_end(load, seconds(10), seconds(50));
    assert_eq!(pacing.limit(STAGE, &ledger(), 0, Duration::ZERO), Some(Limit::Bytes(500)));
}

#[test]
fn the_next_epoch_sizes_its_waves_by_those_that_ended_or_were_cut_off() {
    let load = Load { stage: STAGE, bytes: 1000, is_limited: false, threads: 1 };
    let mut pacing = after_two_losses(Timings::default());
    pacing.handle_wave_end(load, Duration::ZERO, seconds(2));
    let mut pacing = after_two_losses(pacing.retire(seconds(2)));
    assert_eq!(pacing.limit(STAGE, &ledger(), 0, Duration::ZERO), Some(Limit::Bytes(3750)));
    pacing.handle_wave_cut_off(load, seconds(15));
    let pacing = after_two_losses(pacing.retire(seconds(15)));
    assert_eq!(pacing.limit(STAGE, &ledger(), 0, Duration::ZERO), Some(Limit::Bytes(250)));
}

#[test]
fn pairs_are_saved_sooner_the_shorter_the_life_of_a_host() {
    let first_save = |losses, since_crash: Option<u64>| {
        let since_crash = since_crash.map(seconds);
        let limits = SaveLimits {
            groups: seconds(60),
            tasks: seconds(1800),
            since_crash,
            is_chain_quick: true,
        };
        let pacing = Pacing::new(limits, losses, Timings::default());
        (0..9999).find(|&waited| pacing.is_save_due(Some(seconds(waited)), 16, Duration::ZERO))
    };
    assert_eq!(first_save(None, None), Some(1800));
    let with_gap = |gap| first_save(gap_of(gap), None);
    assert_eq!([5, 20, 200, 3600].map(with_gap), [40, 60, 400, 1800].map(Some));
    assert_eq!([0, 600, 9000].map(|it| first_save(None, Some(it))), [60, 300, 1800].map(Some));
}

#[test]
fn waves_come_sooner_as_a_long_map_ends() {
    let mut pacing = Pacing::new(seconds(60).into(), None, Timings::default());
    for (last_wave, is_due) in [(2, false), (30, true)] {
        pacing.handle_wave_start(STAGE, seconds(last_wave));
        let with_left = |left| pacing.is_tapering(seconds(left), seconds(last_wave + 5));
        assert_eq!([6, 4].map(with_left), [false, is_due]);
    }
}

#[test]
fn the_next_epoch_sizes_its_slices_likewise() {
    let mut pacing = after_two_losses(Timings::default());
    assert_eq!(pacing.start_slice(false, 20_000, Duration::ZERO), 100);
    pacing.handle_slice_end(100, true, seconds(1));
    let mut pacing = after_two_losses(pacing.retire(seconds(1)));
    assert_eq!(pacing.start_slice(false, 20_000, Duration::ZERO), 300);
    let mut pacing = after_two_losses(pacing.retire(seconds(6)));
    assert_eq!(pacing.start_slice(false, 20_000, Duration::ZERO), 75);
}
