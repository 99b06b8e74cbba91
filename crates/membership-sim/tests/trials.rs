//! Random trials. `logstep-membership-sim seeds 10000` runs many more.

use logstep_membership_sim::trial;

#[test]
fn the_promises_hold_under_random_faults() {
    for seed in 0..300 {
        trial::run(seed, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// Each of these once broke a promise. They mean the same faults until the trial is changed.
#[test]
fn the_promises_hold_where_they_once_did_not() {
    for seed in [379, 447, 541, 1272] {
        trial::run(seed, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(trial::run(seed, false).unwrap(), trial::run(seed, false).unwrap());
    }
}
