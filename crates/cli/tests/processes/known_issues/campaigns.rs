//! Saved samples whose reads are archived.

use crate::{
    last_copy::{SWAP, call, project},
    superseded::unfinished,
};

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

#[test]
#[should_panic(expected = "the superseded evidence is back")]
fn vouching_for_a_new_name_does_not_vouch_for_older_evidence() {
    let job = project();
    for options in ["--output batch", "--output out --reuse batch"] {
        job.sh(&format!("{SWAP}; sh sheet A"));
        call(&job, options);
    }
    job.sh("rm -r reads/A; mv out shipped; sed -i s/^A,A/A,X/ sheet.csv");
    let exit = job.run("--reuse batch --overwrite --assume-unchanged reads/A");
    let calls = |output| job.sh(&format!("gzip -dc {output}/cohort.vcf.gz | grep -v '^#'"));
    let is_right = !exit.status.success() || calls("out") == calls("shipped");
    assert!(is_right, "the superseded evidence is back");
}
