//! What a job cannot tell of its inputs.

use crate::used_files::{assert_resumes, partly_saved};

#[test]
#[should_panic(expected = "the chmod took an option")]
fn a_chmod_of_a_large_file_that_one_task_has_read_needs_no_option() {
    let map = "[ $LOGSTEP_TASK != 1 ] || head -c 1 large >/dev/null; cat";
    let job = partly_saved(map, "truncate -s 100M large", &[]);
    job.sh("chmod g+w large");
    if !job.run("--threads 1").status.success() {
        assert_resumes(&job, &[], "--trust-dates");
        panic!("the chmod took an option");
    }
}
