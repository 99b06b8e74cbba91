//! `logstep bench shuffle`, by its counts.

use serde_json::Value;

use crate::harness::Job;

fn results(printed: &str) -> Vec<Value> {
    printed.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_small_shuffle_is_one_message_a_link() {
    for (radix, rounds, peers) in [("2", 4, 4), ("4", 2, 6), ("direct", 1, 15)] {
        let command =
            format!("logstep bench shuffle --nodes 16 --radix {radix} --bytes-per-pair 16");
        let [line] = &results(&Job::new().sh(&command))[..] else { panic!("one size, one line") };
        assert!(line["rounds"] == rounds && line["max_peers"] == peers, "{line}");
        assert!(
            line["messages"] == 16 * peers && line["delivered_bytes"] == 16 * 16 * 16,
            "{line}"
        );
    }
}

#[test]
fn unequal_hosts_shuffle_a_skewed_load_and_leave_nothing_behind() {
    let (job, hosts) = (Job::new(), Job::loopback_hosts(3));
    let printed = job.sh(&format!(
        "mkdir here && cd here
         host() {{
             timeout 300 logstep bench shuffle --bytes-per-pair 100,200KiB --skew 5 --memory 32MiB \
                 {hosts} --host-index $1 --nodes $2
         }}
         host 1 4 & one=$!
         host 2 1 & two=$!
         host 0 3 && wait $one && wait $two && rmdir ../here"
    ));
    let delivered = results(&printed).into_iter().map(|line| line["delivered_bytes"].clone());
    assert!(delivered.eq([100, 200 << 10].map(|bytes| 8 * (7 + 5) * bytes)), "{printed}");
}
