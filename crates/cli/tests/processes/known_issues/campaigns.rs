//! Saved samples whose reads are archived.

use crate::superseded::unfinished;

#[test]
#[should_panic(expected = "the superseded evidence is back")]
fn a_sample_that_was_left_out_of_one_run_is_held_against_its_kept_folder() {
    let job = unfinished("");
    job.sh("rm -r reads/A; sh sheet B");
    job.run("--overwrite").assert_success();
    job.sh("sh sheet A B");
    let is_refused = !job.run("--overwrite").status.success();
    let differences = "cmp fresh/samples/A.cram out/samples/A.cram 2>&1 || true";
    assert!(is_refused || job.sh(differences).is_empty(), "the superseded evidence is back");
}

#[test]
#[should_panic(expected = "nothing was kept")]
fn a_sample_outlives_the_loss_of_all_manifests() {
    let job = unfinished("");
    job.sh("rm -r reads/A out.state/manifests; sh sheet B");
    job.run("--overwrite").assert_success();
    assert!(!job.sh("echo out.replaced-*").contains('*'), "nothing was kept");
}
