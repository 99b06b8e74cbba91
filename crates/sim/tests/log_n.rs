//! What a node must handle grows no faster than the logarithm of the cluster. See `journal/log-n.md`.
#![allow(clippy::unwrap_used, reason = "this is a test")]

use std::{path::Path, process::Command};

use serde_json::Value;

/// The figures of the example `large_leader`. More nodes take more samples of the same size.
fn figures(nodes: u32) -> Value {
    let example =
        Path::new(env!("CARGO_BIN_EXE_logstep-sim")).with_file_name("examples/large_leader");
    let state = format!("{}/log-n-{}-{nodes}", env!("CARGO_TARGET_TMPDIR"), std::process::id());
    let size = format!("--hosts {nodes} --samples {} --lanes 32", 4 * nodes);
    let run = Command::new(example).arg(state).args(size.split(' ')).output().unwrap();
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
    serde_json::from_slice(&run.stdout).unwrap()
}

/// The top of the tree does not, and nor do the splitters of a stage without groups.
#[test]
fn the_median_nodes_task_sets_and_grouped_splitters_grow_no_faster_than_log_n() {
    let runs = [1 << 7, 1 << 10].map(figures);
    let both = |what: &str| runs.each_ref().map(|it| it[what].as_u64().unwrap());
    for what in ["median_task_set_bytes", "median_splitter_bytes"] {
        let [small, large] = both(what);
        assert!(small > 0 && 7 * large <= 10 * small, "{what}: {small}, then {large}");
    }
    let [small, large] = both("most_messages_a_tick");
    assert!(large <= 3 * small, "{small} messages a tick, then {large}");
}
