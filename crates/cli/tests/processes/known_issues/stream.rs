use crate::streaming::partly_saved;

#[test]
#[should_panic(expected = "the output mixes two versions of a data file")]
fn a_resume_never_mixes_two_versions_of_a_data_file() {
    let job = partly_saved(r#"sed "s/.*/$(cat word)/""#, "echo old >word", &[]);
    job.write("word", "new\n");
    if job.run("--threads 1").status.success() {
        let words = job.sh("cat out/part-* | uniq");
        assert!(words == "new\n", "the output mixes two versions of a data file");
    }
}

#[test]
#[should_panic(expected = "the output mixes two values of a variable")]
fn a_resume_never_mixes_two_values_of_a_variable_that_a_script_reads() {
    let job = partly_saved("sh m.sh", "echo 'echo $WORD' >m.sh", &["env", "WORD=old"]);
    if job.start_under(&["env", "WORD=new"], "--threads 1").wait().status.success() {
        let words = job.sh("cat out/part-* | uniq");
        assert!(words == "new\n", "the output mixes two values of a variable");
    }
}

#[test]
#[should_panic(expected = "a script that is never run has blocked the resume")]
fn a_new_script_that_is_never_run_does_not_keep_a_job_from_resuming() {
    let job = partly_saved("for x in m; do sh $x.sh; done", "echo cat >m.sh", &[]);
    job.write("plot.sh", "true\n");
    let has_resumed = job.run("--threads 1").status.success();
    let is_blamed = job.sh("cat host-*.log").contains("plot.sh");
    assert!(has_resumed || !is_blamed, "a script that is never run has blocked the resume");
}
