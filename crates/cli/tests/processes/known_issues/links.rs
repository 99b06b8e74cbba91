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
