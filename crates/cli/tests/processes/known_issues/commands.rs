//! What the watcher cannot tell of a user's commands.

use crate::{
    two_versions::rerun_after_a_timeless_edit,
    used_files::{four_tasks, partly_saved},
};

#[test]
#[should_panic(expected = "a sound command has failed")]
fn text_that_eval_takes_from_a_variable_may_deal_with_a_last_stage() {
    let job = four_tasks(r#"text='echo | false || cat'; eval "$text""#, ":");
    assert!(job.run("").status.success(), "a sound command has failed");
}

#[test]
#[should_panic(expected = "the tasks were refused")]
fn tasks_may_each_fill_in_their_part_of_a_mapped_file() {
    let fill = r#"import mmap, sys; f = open("table", "r+b"); mmap.mmap(f.fileno(), 0)[int(sys.argv[1])] = 1"#;
    let job = four_tasks(&format!("python3 -c '{fill}' $LOGSTEP_TASK; cat"), "truncate -s 4 table");
    assert!(job.run("--threads 1").status.success(), "the tasks were refused");
}

#[test]
#[should_panic(expected = "the resume has mixed two dates")]
fn a_date_is_compared_though_nothing_shows_that_a_program_goes_by_it() {
    let job = partly_saved("perl -e 'print -M q(word) < 1'", "touch -d 2020-01-01 word", &[]);
    job.sh("touch word");
    assert!(!job.run("").status.success(), "the resume has mixed two dates");
}

#[test]
#[should_panic(expected = "the resume has mixed two listings")]
fn a_listing_of_a_folder_in_tmp_is_compared() {
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let folder = folder.path().display();
    let job = partly_saved(&format!("ls {folder}"), ":", &[]);
    job.sh(&format!("touch {folder}/new"));
    assert!(!job.run("").status.success(), "the resume has mixed two listings");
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

#[test]
#[should_panic(expected = "a failed stage has counted")]
fn a_last_stage_that_runs_in_the_shell_itself_is_judged() {
    let job = four_tasks("shopt -s lastpipe; cat | { gzip -d; } && echo; echo", ":");
    assert!(!job.run("").status.success(), "a failed stage has counted");
}

#[test]
#[should_panic(expected = "the resume has mixed two counts")]
fn a_count_of_the_working_folders_names_is_compared() {
    let job = partly_saved("ls | grep -c txt", ": >a.txt", &[]);
    job.sh(": >b.txt");
    assert!(!job.run("").status.success(), "the resume has mixed two counts");
}

#[test]
#[should_panic(expected = "the resume has mixed two values")]
fn a_number_in_a_variable_called_host_is_compared() {
    let job = partly_saved("echo $HOST", ":", &["env", "HOST=9606"]);
    let exit = job.start_under(&["env", "HOST=10090"], "").wait();
    assert!(!exit.status.success(), "the resume has mixed two values");
}
