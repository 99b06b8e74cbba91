//! What a job cannot tell of a node that is lost.

use crate::{bad_tasks::CRASH, harness::Job};

#[test]
#[should_panic(expected = "the sound task was blamed")]
fn any_number_of_kills_counts_against_no_task() {
    let job = Job::numbered(1, &format!("[ $(wc -l <ran) -gt 6 ] || {{ {CRASH}; }}"), "");
    let exit = job.start("--nodes 1 --threads 1").wait();
    if !exit.status.success() {
        exit.assert_refused(&["task 0", "signal 9"]);
        panic!("the sound task was blamed");
    }
}
