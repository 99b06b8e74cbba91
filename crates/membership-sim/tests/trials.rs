//! Random trials. `logstep-membership-sim seeds 10000` runs many more.

use logstep_membership_sim::{storage::Sabotage, trial};

#[test]
fn the_promises_hold_under_random_faults() {
    for seed in 0..300 {
        trial::run(seed, None, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// Each of these once broke a promise. They mean the same faults until the trial is changed.
#[test]
fn the_promises_hold_where_they_once_did_not() {
    for seed in [379, 447, 541, 1272] {
        trial::run(seed, None, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(trial::run(seed, None, false).unwrap(), trial::run(seed, None, false).unwrap());
    }
}

#[test]
fn a_missing_fsync_or_fence_is_caught() {
    for sabotage in [Sabotage::NoFsync, Sabotage::NoFence] {
        let is_caught = |seed| {
            trial::run(seed, Some(sabotage), false)
                .is_err_and(|error| error.to_string() == "safety")
        };
        assert!((0..100).any(is_caught), "{sabotage:?}");
    }
}
