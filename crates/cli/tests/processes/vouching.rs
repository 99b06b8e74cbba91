//! What `--assume-unchanged` accepts, and for how long.

use crate::{harness::Job, used_files::partly_saved};

#[test]
fn assume_unchanged_holds_for_a_compressed_input() {
    let job = Job::numbered(4, "[ $LOGSTEP_TASK != 3 ] || [ -e go ] || exit 1", "");
    job.sh("seq 4 | gzip -n >in0");
    job.run("--keep-going").assert_code(1);
    job.sh("touch go; seq 4 | tr 1 0 | gzip -n >in0");
    assert!(job.run("--assume-unchanged in0").status.success(), "the option was ignored");
}

#[test]
fn assume_unchanged_lasts_though_its_launch_saves_nothing() {
    let map = "cat table >/dev/null; [ $LOGSTEP_TASK = 0 ] || [ -e go ] || exit 1; cat";
    let job = Job::grouping(b"a\nb\n").comparing();
    let job = job.args(["--task-lines", "1", "--map", map, "--host-path", "go", "--keep-going"]);
    job.write("table", "old");
    job.run("").assert_refused(&["task 1"]);
    job.write("table", "new");
    job.run("--assume-unchanged table").assert_refused(&["task 1"]);
    job.write("go", "");
    assert!(job.run("").status.success(), "the option was needed again");
}

#[test]
fn an_edit_stays_accepted_though_that_launch_has_saved_nothing() {
    let job = partly_saved("cat word >&2; cat", ": >word", &[]);
    job.sh("touch fail-3; echo new >word");
    job.run("--assume-unchanged word").assert_refused(&["task 3"]);
    job.sh("rm fail-3");
    assert!(job.run("").status.success(), "the user's word has lapsed");
}

#[test]
fn a_compressed_input_stays_accepted_though_that_launch_has_saved_nothing() {
    let job = Job::numbered(4, "[ $LOGSTEP_TASK != 3 ] || [ -e go ] || exit 1", "");
    job.sh("seq 4 | gzip -n >in0");
    job.run("--keep-going").assert_refused(&["task 3"]);
    job.sh("seq 4 | tr 1 0 | gzip -n >in0");
    job.run("--assume-unchanged in0").assert_refused(&["task 3"]);
    job.run("").assert_refused(&["task 3"]);
    job.sh("cp in0 accepted; seq 4 | tr 1 9 | gzip -n >in0");
    job.run("").assert_refused(&["in0 was"]);
    job.sh("cp accepted in0; touch go");
    assert!(job.run("").status.success(), "the option was needed again");
}
