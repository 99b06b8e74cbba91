use crate::harness::Job;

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
