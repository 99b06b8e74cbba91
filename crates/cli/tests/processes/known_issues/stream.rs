use crate::{harness::Job, streaming::partly_saved};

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
#[should_panic(expected = "a second attempt was started beside the first")]
fn a_slow_command_has_its_files_to_itself() {
    let slow = "[ $LOGSTEP_TASK != 0 ] || ! mkdir first 2>/dev/null ||
        for _ in $(seq 500); do [ $(grep -c '^0' ran) = 1 ] || break; sleep 0.1; done";
    let job = Job::numbered(10, slow, "");
    job.run("--threads 2").assert_success();
    assert!(job.sh("grep -c ^0 ran") == "1\n", "a second attempt was started beside the first");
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
