//! What fresh seeds of the simulator have found, in a form that does not depend on a seed.

use rustix::io::Errno;

use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
};

#[test]
#[should_panic(expected = "the sound host has failed")]
fn an_input_that_is_hidden_from_most_hosts_as_they_plan_does_not_end_the_launch() {
    let job = Job::grouping(b"b\na\n");
    let list = format!("{} --threads 1 --start-wait 5m --suspect-after 5m", Job::loopback_hosts(3));
    let _blind = [1, 2].map(|index| {
        let (looks, hidden) = (Calls::all("statx", "*in0*"), Fault::Error(Errno::NOENT));
        job.start_faulty(looks, hidden, &format!("{list} --host-index {index}"))
    });
    let exit = job.start(&format!("{list} --host-index 0")).wait();
    if !exit.status.success() {
        exit.assert_refused(&["on host", "in0"]);
        panic!("the sound host has failed");
    }
}
