//! Nodes that hold more than `--memory` and its allowance.

use crate::{
    harness::{Job, MIB, data},
    memory::assert_fits,
};

#[test]
#[should_panic(expected = "a process held")]
fn the_receipts_of_very_many_unsaved_tasks() {
    let lines: String = (0..250_000).map(|number| format!("{number}\n")).collect();
    let job = Job::grouping(lines.as_bytes()).args(["--task-lines", "1"]);
    assert_fits(&job, "--nodes 1 --threads 2 --save-every 1h");
}

#[test]
#[should_panic(expected = "a process held")]
fn the_window_of_a_long_zstd_frame() {
    let job = Job::new().args(["logstep", "stream", "--input", "in.zst", "--task-size", "1GiB"]);
    job.sh("yes 'a line of a log, with some more text in it' | head -n 4000000 | zstd -q --long >in.zst
        echo 4000000 >expected");
    assert_fits(&job.args(["--map", "wc -l"]), "--nodes 1 --threads 1");
}

#[test]
#[should_panic(expected = "a process held")]
fn repeated_keys_of_twenty_kilobytes() {
    let input = data::lines(600 * MIB, |number, _, line| {
        let mut rng = fastrand::Rng::with_seed(number % 8000);
        line.extend((0..20_000).map(|_| rng.u8(b'A'..=b'Z')));
    });
    assert_fits(&Job::grouping(&input), "--nodes 2 --threads 8");
}
