//! What the watcher cannot tell of a user's commands.

use crate::{
    two_versions::rerun_after_a_timeless_edit,
    used_files::{four_tasks, partly_saved},
};

#[test]
#[should_panic(expected = "the tasks were refused")]
fn tasks_may_each_fill_in_their_part_of_a_mapped_file() {
    let fill = r#"import mmap, sys; f = open("table", "r+b"); mmap.mmap(f.fileno(), 0)[int(sys.argv[1])] = 1"#;
    let job = four_tasks(&format!("python3 -c '{fill}' $LOGSTEP_TASK; cat"), "truncate -s 4 table");
    assert!(job.run("--threads 1").status.success(), "the tasks were refused");
}

#[test]
#[should_panic(expected = "the edit was missed")]
fn an_edit_of_an_input_is_noticed_without_true_change_times() {
    let said = rerun_after_a_timeless_edit("--input $FILE");
    assert!(said.contains("cannot resume"), "the edit was missed");
}

#[test]
#[should_panic(expected = "the user's word has lapsed")]
fn an_edit_stays_accepted_though_that_launch_has_saved_nothing() {
    let job = partly_saved("cat word >&2; cat", ": >word", &[]);
    job.sh("touch fail-3; echo new >word");
    job.run("--assume-unchanged word").assert_refused(&["task 3"]);
    job.sh("rm fail-3");
    assert!(job.run("").status.success(), "the user's word has lapsed");
}
