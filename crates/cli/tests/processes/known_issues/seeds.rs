//! What fresh seeds of the simulator have found, in a form that does not depend on a seed.

use rustix::io::Errno;

use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
};

#[test]
#[should_panic(expected = "the finished job was refused")]
fn overwrite_finds_a_job_finished_though_its_input_was_hidden_at_the_first_look() {
    let job = Job::grouping(b"b\na\n");
    job.finish([job.start("")]);
    for last in 1..=4 {
        let calls = Calls { name: "statx", path: "*in0*", numbers: 1..=last };
        let exit = job.start_faulty(calls, Fault::Error(Errno::NOENT), "--overwrite").wait();
        assert!(!exit.stderr.contains("could not be checked"), "the finished job was refused");
    }
}
