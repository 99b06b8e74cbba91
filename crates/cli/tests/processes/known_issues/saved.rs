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
