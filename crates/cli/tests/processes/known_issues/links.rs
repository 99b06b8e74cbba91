use crate::harness::Job;

#[test]
#[should_panic(expected = "a folder was made outside the output and the state")]
fn the_links_to_the_shared_files_are_made_nowhere_else() {
    let map = r#"echo "$LOGSTEP_SHARED" >links; cat"#;
    let job = Job::grouping(b"line\n").args(["--share", "in0", "--map", map]);
    job.finish([job.start("")]);
    let links = job.sh("cat links");
    assert!(
        links.contains("/out.state/") || links.starts_with("/proc/"),
        "a folder was made outside the output and the state"
    );
}

#[test]
#[should_panic(expected = "a shared data file has no real path")]
fn a_shared_data_file_can_be_opened_by_its_real_path() {
    let map = r#"cat "$(realpath -m "$LOGSTEP_SHARED/in0")" || true"#;
    let job = Job::grouping(b"line\n").args(["--share", "in0", "--map", map]);
    job.run("").assert_success();
    assert!(
        job.sh("find out -name 'part-*' -exec cat {} +") == "line\n",
        "a shared data file has no real path"
    );
}

#[test]
#[should_panic(expected = "a shared script has found nothing beside itself")]
fn a_shared_script_finds_the_other_shared_files_beside_its_real_path() {
    let map = r#"sh "$LOGSTEP_SHARED/m.sh""#;
    let job = Job::grouping(b"line\n").args(["--share", "m.sh", "in0", "--map", map]);
    job.write("m.sh", r#"cat "$(dirname "$(realpath -m "$0")")/in0" || true"#);
    job.run("").assert_success();
    assert!(
        job.sh("find out -name 'part-*' -exec cat {} +") == "line\n",
        "a shared script has found nothing beside itself"
    );
}
