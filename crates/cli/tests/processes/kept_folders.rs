//! What a job has saved of an archived sample is kept whatever else is lost. No older evidence takes its place unasked.

use crate::{
    harness::Job,
    last_copy::{MEND_C, SPOIL_C, SWAP, call, project},
    pinning::{GONE, LOST, TWO_VERSIONS, pin, refusal_to_pin, set_was},
    superseded::{corrected, unfinished},
};

/// The refusal of a sample whose reads are gone, where a folder is kept.
const NAMES_KEPT: [&str; 3] = [GONE[0], GONE[1], "may be kept in"];

#[track_caller]
fn assert_is_refused(job: &Job, options: &str, words: &[&str]) {
    let said = call(job, &format!("{options} 2>&1 && exit 1 || true"));
    assert!(words.iter().all(|it| said.contains(it)), "{options}: {said}");
}

#[track_caller]
fn assert_a_is_right(job: &Job) {
    job.sh("cmp fresh/samples/A.cram out/samples/A.cram");
}

#[test]
fn a_sample_that_was_left_out_of_one_run_is_pinned_from_its_kept_folder() {
    let finished = corrected().args(["--reuse", "batch"]);
    finished.run("").assert_success();
    for job in [unfinished(""), finished] {
        job.sh("rm -r reads/A; sh sheet B");
        job.run("--overwrite").assert_success();
        job.sh("sh sheet A B");
        for options in ["--overwrite", "--overwrite --dry-run"] {
            job.run(options).assert_refused(&NAMES_KEPT);
        }
        let serial = "--cram --output out --overwrite --serial --reuse batch";
        assert_is_refused(&job, serial, &NAMES_KEPT);
        refusal_to_pin(&job, "--reuse batch --reuse out.replaced-*", &[TWO_VERSIONS]);
        pin(&job, "--reuse out.replaced-*");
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
    job.run("").assert_refused(&NAMES_KEPT);
    set_was(&job, "A", "X");
    pin(&job, "--reuse batch --reuse out.replaced-*");
    call(&job, "--output new --reuse out.replaced-*");
    assert_eq!(
        job.sh("grep ^A new/qc.tsv | cut -f 1-6"),
        job.sh("grep ^A fresh/qc.tsv | cut -f 1-6")
    );
}

#[test]
fn the_old_output_is_not_taken_unasked_if_an_unfinished_run_has_corrected_it() {
    let job = project().args(["--cram", "--keep-going", "--overwrite"]);
    job.run("").assert_success();
    job.sh(&format!("{SWAP}; {SPOIL_C}"));
    job.run("").assert_refused(&["truncated"]);
    job.sh("rm -r reads/A; sh sheet C");
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("{MEND_C}; sh sheet A C"));
    job.run("").assert_refused(&NAMES_KEPT);
    pin(&job, "--reuse out");
    job.run("").assert_success();
}

#[test]
fn a_sample_that_is_put_back_with_its_kept_folder_is_not_called_from_what_a_purge_has_left() {
    let job = project().args(["--overwrite"]);
    for chore in ["true", "sh sheet B"] {
        job.sh(chore);
        job.run("").assert_success();
    }
    job.sh("mkdir away; mv reads/A/00000* away; sh sheet A B");
    assert_is_refused(&job, "--output out --overwrite --reuse out.replaced-*", &LOST);
    job.sh("mv away/* reads/A");
    job.run("").assert_success();
}

#[test]
fn nor_is_it_without_that_folder() {
    let job = project().args(["--overwrite"]);
    for chore in ["true", "sh sheet B"] {
        job.sh(chore);
        job.run("").assert_success();
    }
    job.sh("rm reads/A/00000*; ln -s out latest");
    for sheet in ["A B", "X=A"] {
        job.sh(&format!("sh sheet {sheet}"));
        job.run("").assert_refused(&[LOST[0], "out.replaced-"]);
        for options in ["--output new --reuse out/", "--output new --reuse latest --serial"] {
            assert_is_refused(&job, options, &LOST);
        }
    }
    // That is the refusal's way on.
    job.sh("sh sheet A B; sed -i '2s/[*]/0*/g' sheet.csv");
    job.run("").assert_success();
}

#[test]
fn nor_is_it_once_only_the_state_folder_has_had_it() {
    let finished = project().args(["--overwrite"]);
    finished.run("").assert_success();
    let failed = project().args(["--overwrite"]);
    failed.sh(&format!("sh sheet C A; {SPOIL_C}"));
    failed.run("").assert_refused(&["truncated"]);
    for job in [finished, failed] {
        job.sh("sh sheet B");
        job.run("").assert_success();
        job.sh("rm -rf out.replaced-*; mkdir away; mv reads/A/00000* away; sh sheet A B");
        let others = ["--output out --overwrite --dry-run", "--output new --reuse out --serial"];
        for options in
            ["--output out --overwrite", "--output new --reuse out"].iter().chain(&others)
        {
            assert_is_refused(&job, options, &[LOST[0], "sample A", "out.state"]);
        }
        job.sh("mv away/* reads/A");
        job.run("").assert_success();
    }
}

#[test]
fn nor_is_it_once_only_an_earlier_release_has_had_it() {
    let job = project();
    call(&job, "--output one");
    job.sh("sh sheet B");
    call(&job, "--output two --reuse one");
    call(&job, "--output three --reuse=./two");
    job.sh("rm reads/A/00000*; sh sheet A B; mkdir away; mv three three.state away");
    let next = "--output four --reuse away/three";
    for (hidden, witness) in [("one.state", "/one shows"), ("one", "/one.state shows")] {
        job.sh(&format!("mv {hidden} hidden"));
        assert_is_refused(&job, next, &[LOST[0], witness]);
        job.sh(&format!("mv hidden {hidden}"));
    }
    job.sh("sed -i '2s/[*]/0*/g' sheet.csv");
    call(&job, next);
}

#[test]
fn a_lane_that_a_later_launch_has_done_without_bars_nobody() {
    let job = project().args(["--overwrite"]);
    job.sh(&format!("sh sheet C; {SPOIL_C}"));
    job.run("").assert_refused(&["truncated"]);
    for chore in ["rm reads/C/00000*", "sh sheet B", "sh sheet B C"] {
        job.sh(chore);
        job.run("").assert_success();
    }
}

#[test]
fn a_kept_folder_supplies_no_sample_and_bars_none_whose_files_were_all_replaced() {
    let job = project().args(["--overwrite"]);
    for chore in ["true", "sh sheet B", "sh sheet B C"] {
        job.sh(chore);
        let exit = job.run("");
        exit.assert_success();
        assert!(
            chore != "sh sheet B C" || exit.stderr.contains("1 aligned, 1 reused"),
            "{}",
            exit.stderr
        );
    }
    job.sh("rm reads/A/*; for it in 1 2; do mv reads/C/00000_R$it.fq.gz reads/A/right_R$it.fq.gz; done; sh sheet A B");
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
        pin(&job, "--reuse out");
        job.run("").assert_success();
        assert_a_is_right(&job);
    }
}

#[test]
fn an_undone_correction_is_named_and_bars_no_later_run() {
    let job = project().args(["--keep-going", "--overwrite"]);
    job.run("").assert_success();
    job.sh(&format!("{SWAP}; {SPOIL_C}"));
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("logstep undo out.state && {SWAP} && mv reads away && sh sheet A B"));
    job.run("").assert_refused(&NAMES_KEPT);
    for chore in ["mv away reads", "rm -r reads; grep -v ^B out/samples.csv >sheet.csv"] {
        job.sh(chore);
        job.run("").assert_success();
    }
}

#[test]
fn a_kept_folder_that_cannot_be_read_lets_in_no_older_evidence_and_bars_no_reads() {
    let job = unfinished("");
    job.sh("mv reads/A away; sh sheet B");
    job.run("--overwrite").assert_success();
    job.sh("sh sheet A B");
    for damage in ["rm out.replaced-*/evidence/*/*", "rm out.replaced-*/evidence/manifest.json"] {
        job.sh(damage);
        job.run("--overwrite").assert_refused(&NAMES_KEPT);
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
    job.run("--overwrite").assert_refused(&GONE);
    job.sh("sh sheet B");
    job.run("--overwrite").assert_success();
    job.sh("sh sheet A B");
    pin(&job, "--reuse out.replaced-*");
    call(&job, "--cram --output out --overwrite --reuse out.replaced-*");
    assert_a_is_right(&job);
}

#[test]
fn no_option_vouches_for_older_evidence_under_a_new_name() {
    let job = project().args(["--reuse", "batch", "--overwrite"]);
    for options in ["--output batch", "--output out --reuse batch"] {
        job.sh(&format!("{SWAP}; sh sheet A"));
        call(&job, options);
    }
    job.sh("rm -r reads/A; mv out shipped; sed -i s/^A,A/A,X/ sheet.csv");
    for folder in ["reads/A", ".", "reads/A --assume-unchanged ./batch"] {
        job.run(&format!("--assume-unchanged {folder}")).assert_refused(&GONE);
    }
    set_was(&job, "X", "A");
    refusal_to_pin(&job, "--reuse batch --reuse shipped", &[TWO_VERSIONS]);
    pin(&job, "--reuse batch");
    job.run("").assert_success();
}

#[test]
fn a_moved_output_counts_for_a_sample_that_it_had_from_its_predecessor() {
    let job = project().args(["--reuse", "batch", "--overwrite"]);
    job.sh("mkdir late; mv reads/A/00002* late; sh sheet A");
    call(&job, "--output batch");
    for chore in [
        "mv late/* reads/A",
        "rm -r reads/A; sh sheet A B; logstep pin sheet.csv --reuse out >new; mv new sheet.csv",
    ] {
        job.sh(chore);
        job.run("").assert_success();
    }
    job.sh("mv out shipped");
    job.run("").assert_refused(&["no folder of --reuse has the evidence", "of sample A"]);
    call(&job, "--output out --overwrite --reuse batch --reuse shipped");
    job.sh("cmp shipped/cohort.vcf.gz out/cohort.vcf.gz");
}

#[test]
fn a_folder_that_is_kept_beside_a_reused_output_is_named_too() {
    let finished = corrected().args(["--reuse", "batch"]);
    finished.run("").assert_success();
    for job in [unfinished(""), finished] {
        job.sh("rm -r reads/A; sh sheet B");
        job.run("--overwrite").assert_success();
        job.sh("sh sheet A B; ln -s out latest");
        for reuse in ["out", "out/ --serial", "latest --dry-run"] {
            let options = format!("--cram --output new --reuse batch --reuse {reuse}");
            assert_is_refused(&job, &options, &NAMES_KEPT);
        }
        pin(&job, "--reuse out --reuse out.replaced-*");
        call(&job, "--cram --output new --reuse out --reuse out.replaced-*");
        job.sh("cmp fresh/samples/A.cram new/samples/A.cram");
    }
}

#[test]
fn what_a_correction_has_replaced_bars_no_reuse() {
    for before in ["true", SPOIL_C] {
        let job = project().args(["--cram", "--keep-going", "--overwrite"]);
        job.sh(&format!("sh sheet A C; {before}"));
        let _ = job.run("");
        job.sh(&format!("{SWAP}; sh sheet A"));
        job.run("").assert_success();
        job.sh("test -d out.replaced-*; rm -r reads/A; sh sheet A B");
        pin(&job, "--reuse out");
        call(&job, "--cram --output new --reuse ./out/");
        job.sh("cmp out/samples/A.cram new/samples/A.cram");
        job.sh("rm -r out.state reads/B; touch out.replaced-1.tgz");
        pin(&job, "--reuse out --reuse new");
        call(&job, "--cram --output newer --reuse out --reuse new");
    }
}

#[test]
fn a_moved_output_counts_for_a_sample_that_has_lost_some_lanes() {
    // The output had the sample from its lanes, from its predecessor, or from a batch.
    for runs in [&["out"][..], &["out", "out --overwrite"], &["batch", "out --reuse batch"]] {
        let job = project();
        job.sh("mkdir late; mv reads/A/00002* late; sh sheet A");
        call(&job, "--output less");
        job.sh("mv late/* reads/A");
        for (run, sheet) in runs.iter().zip(["A", "A B"]) {
            job.sh(&format!("sh sheet {sheet}"));
            call(&job, &format!("--output {run}"));
        }
        job.sh("mv out shipped; rm reads/A/00002*");
        for reuse in ["", "--reuse less"] {
            assert_is_refused(&job, &format!("--output out --overwrite {reuse}"), &LOST);
        }
        job.sh("cp sheet.csv reads.csv");
        pin(&job, "--reuse shipped");
        call(&job, "--output out --overwrite --reuse shipped");
        job.sh("cmp shipped/cohort.vcf.gz out/cohort.vcf.gz; mkdir aside; mv out out.state aside; mv reads.csv sheet.csv");
        call(&job, "--output out --overwrite");
    }
}

#[test]
fn a_removed_output_is_made_again_from_as_many_lanes_or_more() {
    let job = project().args(["--overwrite"]);
    job.sh("mkdir late; mv reads/A/00002* late");
    for chore in
        ["sh sheet A", "sh sheet A B", "rm -r out", "sh sheet A", "rm -r out; mv late/* reads/A"]
    {
        job.sh(chore);
        job.run("").assert_success();
    }
}

#[test]
fn a_new_lane_does_not_hide_a_lost_one_of_a_sample_that_a_moved_output_had_reused() {
    for runs in [["out", "out --overwrite"], ["batch", "out --reuse batch"]] {
        let job = project();
        job.sh("mkdir late lost; mv reads/A/00002* late");
        for (run, sheet) in runs.iter().zip(["A", "A B"]) {
            job.sh(&format!("sh sheet {sheet}"));
            call(&job, &format!("--output {run}"));
        }
        job.sh("mv out shipped; mv reads/A/00000* lost; mv late/* reads/A");
        call(&job, "--output other");
        for options in ["", "--serial", "--reuse other"] {
            assert_is_refused(&job, &format!("--output out --overwrite {options}"), &LOST);
            assert!(!job.path("out").exists(), "the lost lane goes unnoticed");
        }
        job.sh("cp lost/* reads/A");
        call(&job, "--output out --overwrite");
    }
}

/// Does what an earlier release did with a delivered folder that it replaced.
const SHELVE_A: &str = "[ ! -d dir/A ] || { mkdir -p dir/_replaced/1; mv dir/A dir/_replaced/1; }";

#[test]
fn evidence_that_a_destination_has_superseded_is_not_taken_unasked() {
    let job = project();
    job.sh("sh sheet A");
    call(&job, "--output batch");
    for chore in [SWAP, "sh sheet A=C"] {
        job.sh(&format!("{chore}; {SHELVE_A}"));
        call(&job, "--output out --deliver dir --overwrite");
    }
    job.sh("test -d dir/_replaced/*/A && rm -r reads/A && sh sheet X=A");
    for how in ["", "--serial"] {
        let options =
            format!("--output new --reuse batch --reuse dir/ --assume-unchanged reads {how}");
        assert_is_refused(&job, &options, &GONE);
        assert!(!job.path("new").exists(), "the superseded evidence is taken");
    }
    job.sh("rm dir/_replaced/*/A/evidence/manifest.json; sh sheet A");
    assert_is_refused(&job, "--output new --reuse batch --reuse dir", &GONE);
    refusal_to_pin(&job, "--reuse batch --reuse dir", &[TWO_VERSIONS]);
}

#[test]
fn what_a_correction_has_replaced_in_a_destination_bars_no_reuse() {
    let (job, own) = (project(), "--output out --deliver dir --reuse dir --overwrite");
    for chore in ["sh sheet A", &format!("{SWAP}; {SHELVE_A}")] {
        job.sh(chore);
        call(&job, own);
    }
    job.sh("rm -r reads/A && sh sheet A B");
    pin(&job, "--reuse dir");
    call(&job, own);
    job.sh("touch dir/_replaced/note; mkdir dir/_replaced/empty; sh sheet A B C");
    pin(&job, "--reuse dir");
    call(&job, own);
    call(&job, "--output new --reuse dir");
    job.sh("cmp out/cohort.vcf.gz new/cohort.vcf.gz");
}

#[test]
fn a_moved_output_counts_in_a_serial_run_too() {
    // The output had the sample from its lanes, or from its predecessor.
    for sheets in [&["A B"][..], &["A", "A B"]] {
        let job = project();
        for sheet in sheets {
            job.sh(&format!("sh sheet {sheet}"));
            job.run("--overwrite").assert_success();
        }
        job.sh("mv out shipped");
        call(&job, "--output out --serial");
        job.sh("cmp shipped/cohort.vcf.gz out/cohort.vcf.gz && rm -r out reads/A/00000*");
        for options in ["", "--overwrite"] {
            assert_is_refused(&job, &format!("--output out --serial {options}"), &LOST);
            assert!(!job.path("out").exists(), "the lost lane goes unnoticed");
        }
        pin(&job, "--reuse shipped");
        call(&job, "--output out --serial --reuse shipped");
        job.sh("cmp shipped/cohort.vcf.gz out/cohort.vcf.gz && rm -r out && mv out.state aside; sh sheet A B");
        call(&job, "--output out --serial");
    }
}

#[test]
fn an_output_from_an_older_backup_does_not_speak_for_a_later_one_that_is_kept() {
    let job = project().args(["--overwrite"]);
    let correct = format!("cp -a out backup; {SWAP}");
    for chore in ["sh sheet A C", &correct, "rm -r out.replaced-* reads/A; sh sheet C"] {
        job.sh(chore);
        job.run("").assert_success();
    }
    job.sh("sh sheet A C");
    for (restore, options) in [
        ("cp -r backup out", "--output new --reuse out"),
        ("cp -a backup out; rm -r out.state", "--output new --reuse out"),
        ("cp -a backup out", "--output out --overwrite"),
    ] {
        job.sh(&format!("rm -r out; {restore}"));
        assert_is_refused(&job, options, &NAMES_KEPT);
    }
    pin(&job, "--reuse out.replaced-*");
    call(&job, "--output new --reuse out.replaced-*");
}
