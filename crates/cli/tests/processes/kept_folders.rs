//! What a job has saved of an archived sample is kept whatever else is lost, and is weighed from then on.

use crate::{
    harness::Job,
    last_copy::{MEND_C, SPOIL_C, SWAP, call, project},
    superseded::{corrected, unfinished},
};

const HAS_OTHER_EVIDENCE: &str = "has evidence of it from other files";

#[track_caller]
fn assert_a_is_right(job: &Job) {
    job.sh("cmp fresh/samples/A.cram out/samples/A.cram");
}

#[test]
fn a_sample_that_was_left_out_of_one_run_is_held_against_its_kept_folder() {
    let finished = corrected().args(["--reuse", "batch"]);
    finished.run("").assert_success();
    for job in [unfinished(""), finished] {
        job.sh("rm -r reads/A; sh sheet B");
        job.run("--overwrite").assert_success();
        job.sh("sh sheet A B");
        for options in ["--overwrite", "--overwrite --dry-run"] {
            job.run(options).assert_refused(&[HAS_OTHER_EVIDENCE, "add --reuse"]);
        }
        let serial = "--cram --output out --overwrite --serial --reuse batch";
        assert!(call(&job, &format!("{serial} 2>&1 || true")).contains(HAS_OTHER_EVIDENCE));
        call(&job, "--cram --output out --overwrite --reuse out.replaced-*");
        assert_a_is_right(&job);
    }
}

#[test]
fn so_is_one_that_had_another_name_there() {
    let job = corrected().args(["--reuse", "batch", "--overwrite"]);
    for chore in ["sh sheet X=A", "rm -r reads/A; sh sheet B"] {
        job.sh(chore);
        job.run("").assert_success();
    }
    job.sh("sh sheet A");
    job.run("").assert_refused(&[HAS_OTHER_EVIDENCE]);
}

#[test]
fn so_is_the_old_output_if_an_unfinished_run_has_corrected_it() {
    let job = project().args(["--cram", "--keep-going", "--overwrite"]);
    job.run("").assert_success();
    job.sh(&format!("{SWAP}; {SPOIL_C}"));
    job.run("").assert_refused(&["truncated"]);
    job.sh("rm -r reads/A; sh sheet C");
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("{MEND_C}; sh sheet A C"));
    job.run("").assert_refused(&[HAS_OTHER_EVIDENCE]);
    job.sh("mkdir aside; mv out.replaced-* aside");
    job.run("").assert_success();
}

#[test]
fn a_sample_that_is_put_back_is_not_called_from_what_a_purge_has_left() {
    let job = project().args(["--overwrite"]);
    for chore in ["true", "sh sheet B"] {
        job.sh(chore);
        job.run("").assert_success();
    }
    job.sh("mkdir away; mv reads/A/00000* away; sh sheet A B");
    job.run("").assert_refused(&["the files that are left", HAS_OTHER_EVIDENCE]);
    job.sh("mv away/* reads/A");
    job.run("").assert_success();
}

#[test]
fn what_a_correction_has_replaced_bars_no_later_run() {
    for before in ["true", SPOIL_C] {
        let job = project().args(["--cram", "--keep-going", "--overwrite"]);
        job.sh(&format!("sh sheet A C; {before}"));
        let _ = job.run("");
        job.sh(&format!("{SWAP}; sh sheet A"));
        job.run("").assert_success();
        job.sh("cp -r out fresh; test -d out.replaced-*; rm -r reads/A; sh sheet A B");
        job.run("").assert_success();
        assert_a_is_right(&job);
    }
}

#[test]
fn an_undone_correction_counts_until_an_output_is_made_after_it() {
    let job = project().args(["--keep-going", "--overwrite"]);
    job.run("").assert_success();
    job.sh(&format!("{SWAP}; {SPOIL_C}"));
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("logstep undo out.state && {SWAP} && mv reads away && sh sheet A B"));
    job.run("").assert_refused(&[HAS_OTHER_EVIDENCE]);
    for chore in ["mv away reads", "rm -r reads; sh sheet A"] {
        job.sh(chore);
        job.run("").assert_success();
    }
}

#[test]
fn a_kept_folder_that_cannot_be_read_bars_only_evidence_whose_reads_are_gone() {
    let job = unfinished("");
    job.sh("mv reads/A away; sh sheet B");
    job.run("--overwrite").assert_success();
    job.sh("sh sheet A B");
    for damage in ["rm out.replaced-*/evidence/*/*", "rm out.replaced-*/evidence/manifest.json"] {
        job.sh(damage);
        job.run("--overwrite").assert_refused(&["may have a later version"]);
    }
    job.sh("mv away reads/A");
    job.run("--overwrite").assert_success();
    assert_a_is_right(&job);
}

#[test]
fn a_sample_outlives_the_loss_of_all_manifests() {
    for (sheet, place) in [("A B C", "out"), ("B", "out.replaced-*")] {
        let job = unfinished("");
        job.sh(&format!("rm -r reads/A out.state/manifests; sh sheet {sheet}"));
        job.run("--overwrite").assert_success();
        job.sh(&format!("cmp fresh/samples/A.cram {place}/samples/A.cram"));
    }
}

#[test]
fn its_bytes_outlive_the_loss_of_their_spares_too() {
    for sheet in ["A B C", "B"] {
        let job = unfinished("");
        job.remove_spares();
        job.sh(&format!("rm -r reads/A out.state/manifests; sh sheet {sheet}"));
        let _ = job.run("--overwrite");
        job.sh("sh sheet B");
        let said = call(&job, "--cram --output out --reuse batch --overwrite");
        assert!(said.contains("files whose names are lost"), "{said}");
        let cram = std::fs::read(job.path("fresh/samples/A.cram")).unwrap();
        job.sh("cat out.replaced-*/unnamed/* >all");
        let kept = std::fs::read(job.path("all")).unwrap();
        assert!(kept.windows(cram.len()).any(|it| it == cram), "the CRAM is lost");
    }
}

#[test]
fn the_loss_of_all_listings_brings_no_superseded_evidence_back() {
    let job = unfinished("");
    job.sh("rm -r reads/A out.state/listings");
    job.run("--overwrite").assert_refused(&[HAS_OTHER_EVIDENCE]);
    call(&job, "--cram --output out --overwrite --reuse out.replaced-*");
    assert_a_is_right(&job);
}

#[test]
fn vouching_for_a_new_name_does_not_vouch_for_older_evidence() {
    let job = project().args(["--reuse", "batch", "--overwrite"]);
    for options in ["--output batch", "--output out --reuse batch"] {
        job.sh(&format!("{SWAP}; sh sheet A"));
        call(&job, options);
    }
    job.sh("rm -r reads/A; mv out shipped; sed -i s/^A,A/A,X/ sheet.csv");
    for folder in ["reads/A", "."] {
        job.run(&format!("--assume-unchanged {folder}"))
            .assert_refused(&["--assume-unchanged ./batch"]);
    }
    job.run("--assume-unchanged reads/A --assume-unchanged ./batch").assert_success();
}

#[test]
fn a_moved_output_counts_for_a_sample_that_it_had_from_its_predecessor() {
    let job = project().args(["--reuse", "batch", "--overwrite"]);
    job.sh("mkdir late; mv reads/A/00002* late; sh sheet A");
    call(&job, "--output batch");
    for chore in ["mv late/* reads/A", "rm -r reads/A; sh sheet A B"] {
        job.sh(chore);
        job.run("").assert_success();
    }
    job.sh("mv out shipped");
    job.run("").assert_refused(&["add that to --reuse"]);
    call(&job, "--output out --overwrite --reuse batch --reuse shipped");
    job.sh("cmp shipped/cohort.vcf.gz out/cohort.vcf.gz");
}
