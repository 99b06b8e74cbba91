use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
};

#[test]
#[should_panic(expected = "the newer job was replaced")]
fn a_late_lone_host_does_not_replace_a_newer_job_that_has_finished() {
    let mut job = Job::grouping(b"a\n").args(["--overwrite", "--map", ""]);
    for word in ["old", "new", "old"] {
        job.set("--map", &format!("sed s/a/{word}/"));
        let _ = job.run("");
    }
    assert!(job.sh("cat out/part-*") == "new\n", "the newer job was replaced");
}

#[test]
#[should_panic(expected = "the saved work took --overwrite")]
fn a_job_that_was_killed_before_its_rename_takes_an_edit_as_an_unfinished_one_does() {
    let mut job = Job::numbered(4, "", "");
    let _killed = job.start_faulty(Calls::first("rename", "*.staging*"), Fault::Kill, "").wait();
    job.assert_no_output();
    job.set("--reduce", "cat");
    assert!(job.run("").status.success(), "the saved work took --overwrite");
}

#[test]
#[should_panic(expected = "the option was ignored")]
fn assume_unchanged_holds_for_a_compressed_input() {
    let job = Job::numbered(4, "[ $LOGSTEP_TASK != 3 ] || [ -e go ] || exit 1", "");
    job.sh("seq 4 | gzip -n >in0");
    job.run("--keep-going").assert_code(1);
    job.sh("touch go; seq 4 | tr 1 0 | gzip -n >in0");
    assert!(job.run("--assume-unchanged in0").status.success(), "the option was ignored");
}

#[test]
#[should_panic(expected = "the option was needed again")]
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
