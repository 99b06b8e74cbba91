//! Whole jobs under random faults. `logstep-sim campaigns 10000` runs many more.

use std::num::NonZeroU64;

use logstep_sim::{
    World,
    campaign::{
        Campaign,
        scale::{self, Options},
    },
    nodes::{Nodes, Plant},
    on_all_cores,
    storage::Sabotage,
};

#[test]
fn every_pair_comes_out_once_whatever_fails() {
    let counts = on_all_cores(0..400, |seed| {
        Some(Campaign::new(seed, false).run().unwrap_or_else(|e| panic!("seed {seed}: {e:#}")))
    });
    // A storm that no longer reaches these proves little.
    for corner in [
        "claims rejected",
        "files deleted",
        "leaders fenced",
        "partial waves",
        "repairs",
        "spills",
        "stops",
        "unsaved tasks lost to damage",
    ] {
        assert!(counts.iter().any(|counts| counts.contains_key(corner)), "no {corner}");
    }
}

#[test]
fn with_nodes_left_out_no_saved_task_is_dealt_again_and_one_attempt_counts() {
    on_all_cores(0..200, |seed| {
        let outcome = Campaign::with_strays(seed, false).run();
        Some(outcome.unwrap_or_else(|e| panic!("seed {seed}: {e:#}")))
    });
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| {
        let mut campaign = Campaign::new(seed, false);
        (campaign.run().unwrap(), campaign.world.nodes.log().to_vec())
    };
    assert_eq!(on_all_cores(0..20, |seed| (run(seed) != run(seed)).then_some(seed)), [0; 0]);
}

#[test]
fn unsynced_pairs_are_caught() {
    expect_caught("which is not durable", |world| world.plant(Plant::NoFsync));
}

#[test]
fn an_unsynced_record_is_caught() {
    expect_caught("before it was durable", |world| {
        world.server.borrow_mut().sabotage = Some(Sabotage::NoFsync);
    });
}

#[test]
fn a_missing_fence_is_caught() {
    expect_caught("safety", |world| world.server.borrow_mut().sabotage = Some(Sabotage::NoFence));
}

#[test]
fn a_dropped_frame_is_caught() {
    expect_caught("does not finish", |world| world.plant(Plant::DroppedFrame));
}

#[test]
fn a_block_dropped_behind_the_engines_back_is_caught() {
    expect_caught("without all its pairs", |world| world.plant(Plant::DroppedBlock));
}

#[test]
fn a_task_accepted_twice_is_caught() {
    expect_caught("the engine's own alarm", |world| world.plant(Plant::AcceptedTwice));
}

#[test]
fn a_task_sent_twice_behind_the_engines_back_is_caught() {
    expect_caught("are not the reference's", |world| world.plant(Plant::SentTwice));
}

#[test]
fn a_sweep_of_live_spills_is_caught() {
    expect_caught(".spill", |world| world.plant(Plant::EagerSweep));
}

#[test]
fn eight_times_the_nodes_need_at_most_three_times_the_peers_and_messages() {
    let [small, large] = [8, 64].map(|hosts| scale::run(hosts, Options::default()).unwrap());
    for ((what, small), (_, large)) in small.into_iter().zip(large) {
        if ["Peers", "Control messages a tick"].contains(&what.as_str()) {
            assert!(large <= 3 * small, "{what}: {small}, then {large}");
        }
    }
}

/// The top of the tree does not, and nor do the cuts of a stage without groups.
#[test]
fn the_median_nodes_task_sets_and_grouped_splitters_grow_no_faster_than_log_n() {
    let options = Options { group_tasks: NonZeroU64::new(32), ..Options::default() };
    let [small, large] = [16, 128].map(|hosts| scale::run(hosts, options.clone()).unwrap());
    for what in ["Control memory without cuts, median", "Cuts of the first stage, median"] {
        let [small, large] =
            [&small, &large].map(|all| all.iter().find(|(name, _)| name == what).unwrap().1);
        // 2^7 nodes, and 2^10.
        assert!(7 * large <= 10 * small, "{what}: {small}, then {large}");
    }
}

fn expect_caught(complaint: &str, plant: impl Fn(&mut World<Nodes>)) {
    let is_caught = |seed| {
        let mut campaign = Campaign::new(seed, false);
        plant(&mut campaign.world);
        campaign.run().is_err_and(|error| format!("{error:#}").contains(complaint))
    };
    assert!((0..400).any(is_caught), "no seed complained of \"{complaint}\"");
}
