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
