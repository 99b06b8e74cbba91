//! Nodes that hold more than `--memory` and its allowance.

use crate::{harness::Job, memory::assert_fits};

#[test]
#[should_panic(expected = "a process held")]
fn the_window_of_a_long_zstd_frame() {
    let job = Job::new().args(["logstep", "stream", "--input", "in.zst", "--task-size", "1GiB"]);
    job.sh("yes 'a line of a log, with some more text in it' | head -n 4000000 | zstd -q --long >in.zst
        echo 4000000 >expected");
    assert_fits(&job.args(["--map", "wc -l"]), "--nodes 1 --threads 1");
}
