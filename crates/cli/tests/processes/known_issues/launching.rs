//! Hosts that start long before the others, or long after.

use crate::{
    harness::{Job, machine},
    views::{ON_THE_COPY, copied},
};

#[test]
#[should_panic(expected = "it has announced a phase")]
fn a_host_that_is_alone_on_a_state_folder_that_the_others_have_left_announces_no_phase() {
    assert!(machine::have_root(), "it has announced a phase, but it takes root to show");
    let job = copied();
    job.sh("mv results old; mv copy results; mv old copy; touch go");
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(3));
    let exit = job.start_under(&ON_THE_COPY, &options).wait();
    assert!(!exit.stderr.contains("saved phase"), "it has announced a phase");
}
