//! Once a mix-up has been put right, nothing that befalls the reads or the state brings the wrong evidence back.

use rustix::io::Errno;

use crate::{
    delivery::{IN_THE_WAY, clear_the_way},
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
    last_copy::{MEND_C, SPOIL_C, SWAP, call, project},
    pinning::{GONE, LOST, TWO_VERSIONS, pin, refusal_to_pin, set_was},
};

/// Has a `batch` in which A and B are mixed up, and the right answer in `fresh`.
pub fn corrected() -> Job {
    let job = project().args(["--cram"]);
    for (output, names) in [("batch", "A B"), ("fresh", "A B C")] {
        job.sh(&format!("{SWAP}; sh sheet {names}"));
        call(&job, &format!("--cram --output {output}"));
    }
    job
}

/// The same with an unfinished job, which has saved A and B.
pub fn unfinished(options: &str) -> Job {
    let job = corrected().args(["--keep-going", "--reuse", "batch"]);
    job.sh(SPOIL_C);
    job.run(options).assert_refused(&["truncated"]);
    job.sh(MEND_C);
    job
}

#[track_caller]
fn assert_is_right(job: &Job) {
    job.sh("diff -r -x evidence -x checksums.tsv fresh out");
}

#[test]
fn a_correction_whose_rows_are_spelt_otherwise_is_a_second_version_too() {
    let job = corrected();
    job.sh("sed -i s,/A/,/A/0,g sheet.csv");
    call(&job, "--cram --output fix --deliver dir");
    job.sh("rm -r reads/A; sh sheet A");
    job.run("--reuse batch --reuse fix").assert_refused(&GONE);
    refusal_to_pin(&job, "--reuse batch --reuse fix", &[TWO_VERSIONS]);
    pin(&job, "--reuse batch");
    job.run("--reuse batch --deliver dir --overwrite").assert_refused(&["dir/A", IN_THE_WAY]);
    job.sh("sh sheet A");
    pin(&job, "--reuse fresh --reuse fix");
    job.run("--reuse fresh --reuse fix").assert_success();
}

#[test]
fn a_saved_sample_is_not_given_up_for_a_new_name() {
    let job = unfinished("");
    job.sh("rm -r reads/A; sh sheet D=A B C");
    job.run("--overwrite --assume-unchanged reads/A").assert_code(1);
    job.sh("sh sheet A B C");
    job.run("").assert_success();
    assert_is_right(&job);

    let job = project().args(["--keep-going", "--reuse", "batch"]);
    job.sh(SWAP);
    call(&job, "--output batch");
    job.sh(&format!("{SWAP}; {SPOIL_C}"));
    job.run("").assert_refused(&["truncated"]);
    job.sh("rm -r reads/A; sh sheet D=A B");
    job.run("--overwrite --assume-unchanged reads/A").assert_refused(&GONE);
}

#[test]
fn a_repair_keeps_what_is_left_of_a_sample_whose_reads_are_gone() {
    let job = unfinished("");
    job.sh("rm -r reads/A; find out.state/runs -name '*.pack' -exec sh -c 'printf damage 1<>$0' {} ';'");
    job.run("").assert_refused(&["What is left of it is now in"]);
    job.run("--overwrite").assert_refused(&[GONE[0], "may be kept in"]);
    job.sh(
        "for it in out.replaced-*; do cmp fresh/samples/A.cram $it/samples/A.cram && exit; done",
    );
}

#[test]
fn a_delivery_that_was_removed_does_not_count_as_a_copy() {
    let job = unfinished("--deliver dir");
    job.sh("rm -r reads/A dir/A; sh sheet B");
    job.run("--deliver dir --overwrite").assert_success();
    job.sh("cmp fresh/samples/A.cram out.replaced-*/samples/A.cram");
}

#[test]
fn a_saved_sample_that_is_partly_purged_is_taken_from_its_delivered_folder() {
    let job = unfinished("--deliver dir");
    job.sh("rm reads/A/00000*");
    job.run("--deliver dir --overwrite").assert_refused(&LOST);
    pin(&job, "--reuse dir/A");
    job.run("--deliver dir --overwrite --reuse dir/A").assert_success();
    assert_is_right(&job);
}

#[test]
fn an_output_that_was_moved_away_is_not_made_again_from_what_it_has_corrected() {
    let job = corrected().args(["--reuse", "batch", "--overwrite"]);
    job.run("").assert_success();
    job.sh("rm -r reads; mv out shipped");
    job.run("").assert_refused(&GONE);
    pin(&job, "--reuse shipped");
    call(&job, "--cram --output out --overwrite --reuse shipped");
    assert_is_right(&job);
}

#[test]
fn a_finished_job_does_not_pass_over_a_correction_that_is_not_there() {
    let job = project();
    call(&job, "--output batch");
    job.run("--reuse batch").assert_success();
    job.sh("rm -r reads batch");
    pin(&job, "--reuse out");
    for options in ["", "--overwrite"] {
        job.run(&format!("--reuse ./batch {options}")).assert_success();
    }
    job.sh(&format!("sed -i '2s/[0-9a-f]*,$/{:032x},/' sheet.csv", 1));
    for reuse in ["fix", "fix --overwrite", "batch --reuse fix/batch --overwrite"] {
        job.run(&format!("--reuse {reuse}")).assert_code(1);
    }
    assert_eq!(job.count("epoch"), 1);
}

#[test]
fn another_patients_sample_of_the_same_name_takes_no_evidence() {
    let job = project().args(["--reuse", "batch"]);
    call(&job, "--output batch");
    job.sh("rm -r reads/A; sed -i s/^A,A/bob,A/ sheet.csv");
    job.run("").assert_refused(&GONE);
    refusal_to_pin(&job, "--reuse batch", &["sample A of patient A", "of patient bob", "`was`"]);
    set_was(&job, "A", "A");
    pin(&job, "--reuse batch");
    job.run("").assert_success();
}

#[test]
fn a_sample_that_was_called_again_beats_its_evidence_of_an_older_caller() {
    let job = project();
    call(&job, "--output old");
    call(&job, "--output again");
    job.sh(r#"sed -i 's/"made_by": "/&x/' old/evidence/manifest.json && rm old/checksums.tsv"#);
    for chore in ["true", "rm -r reads; cp again/samples.csv sheet.csv"] {
        job.sh(chore);
        job.reset();
        job.run("--reuse old --reuse again --mix-callers").assert_success();
        job.sh("cmp again/cohort.vcf.gz out/cohort.vcf.gz");
    }
}

#[test]
fn reads_that_are_out_of_sight_as_they_are_listed_do_not_count_as_archived() {
    let one_by_one = "for it in A B; do for lane in 0 1 2; do
        echo $it,$it,1,reads/$it/0000${lane}_R1.fq.gz,reads/$it/0000${lane}_R2.fq.gz; done; done";
    let links =
        "cp -rs $PWD/reads links; sed -i s,reads/,links/,g sheet.csv; sed -i /^C/d sheet.csv";
    for sheet in ["sh sheet A B", &format!("sh sheet; {one_by_one} >>sheet.csv"), links] {
        let job = corrected().args(["--reuse", "batch"]);
        job.sh(&format!("{sheet}; touch hold"));
        let host = job.start_faulty(Calls::first("linkat", "*/log/*"), Fault::Hold, "");
        wait_until("it has planned", || job.matching_calls() > 0);
        job.sh("mv reads away; rm hold");
        host.wait().assert_refused(&["cannot read", "00000_R1.fq.gz"]);
        job.sh("mv away reads");
        job.run("").assert_success();
        job.sh("cmp fresh/samples/A.cram out/samples/A.cram");
    }
}

#[test]
fn a_job_is_not_complete_while_a_last_copy_lies_in_its_state_folder() {
    let job = project().args(["--cram", "--overwrite"]);
    job.run("").assert_success();
    job.sh("cp out/samples/A.cram .; rm -r reads/A; sh sheet B");
    let moves = Calls::all("rename", "*.replaced/*");
    // The second finds the job finished.
    for _ in 0..2 {
        let exit = job.start_faulty(moves.clone(), Fault::Error(Errno::ACCESS), "").wait();
        exit.assert_refused(&["must be kept, and is still in", "out.state"]);
    }
    assert!(job.path("out/samples/B.cram").exists() && !job.path("out/samples/A.cram").exists());
    assert_eq!(job.status()["state"], "stopped");
    job.run("").assert_success();
    assert_eq!(job.status()["state"], "complete");
    job.sh("cmp A.cram out.replaced-*/samples/A.cram");
}

#[test]
fn links_whose_files_are_archived_do_not_bar_a_resume() {
    let job = project().args(["--keep-going"]);
    job.sh(&format!(
        "mv reads/A sequencer; mkdir reads/A; ln -s $PWD/sequencer/* reads/A; {SPOIL_C}"
    ));
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("rm -r sequencer; {MEND_C}"));
    job.run("").assert_success();
}

#[test]
fn a_topped_up_release_stands_after_a_partial_purge_whatever_the_options() {
    let job = project().args(["--reuse", "batch"]);
    job.sh("mkdir late; mv reads/A/00002* late");
    call(&job, "--output batch");
    job.sh("mv late/* reads/A");
    job.run("").assert_success();
    job.sh("rm reads/A/00000*");
    job.run("").assert_refused(&LOST);
    pin(&job, "--reuse out");
    for options in ["", "--dry-run", "--overwrite", "--overwrite --dry-run"] {
        job.run(options).assert_success();
    }
}

#[test]
fn a_lane_whose_repair_makes_its_sample_reusable_resumes() {
    let job = project().args(["--keep-going", "--reuse", "fresh"]);
    call(&job, "--output fresh");
    job.sh(SPOIL_C);
    job.run("").assert_refused(&["truncated"]);
    job.sh(MEND_C);
    job.run("").assert_success();
    assert_is_right(&job);
}

#[test]
fn verify_names_delivered_folders_whose_names_are_swapped() {
    let job = project();
    job.run("--deliver dir").assert_success();
    job.sh("cp -a dir/A dir/A.copy && logstep verify dir && mv dir/A x && mv dir/B dir/A && mv x dir/B");
    assert!(job.sh("! logstep verify dir 2>&1").contains("dir/A holds sample B"));
}

#[test]
fn a_saved_sample_does_not_go_to_another_patient() {
    let job = unfinished("");
    job.sh("rm -r reads/A; sed -i s/^A,A/bob,A/ sheet.csv");
    job.run("").assert_refused(&["as patient A's", GONE[0], GONE[1]]);
    job.sh("sh sheet A B C");
    job.run("").assert_success();
    job.sh("sed s/^A,/bob,/ out/samples.csv >sheet.csv");
    job.run("--overwrite").assert_refused(&["of patient A", "`was`"]);
    job.sh("sed -i '/^bob/s/$/A/' sheet.csv");
    job.run("--overwrite").assert_success();
}

#[test]
fn a_folder_that_was_corrected_from_another_path_is_not_delivered_again_from_old_evidence() {
    let job = project().args(["--cram", "--deliver", "dir", "--overwrite"]);
    job.sh("sh sheet A");
    job.run("").assert_success();
    job.sh("sh sheet A=B");
    clear_the_way(&job, "", &["A"]);
    call(&job, "--cram --deliver dir --overwrite --output fix");
    job.sh("rm -r reads; sh sheet A");
    pin(&job, "--reuse out");
    job.run("").assert_refused(&["dir/A", IN_THE_WAY]);
    job.sh("cmp fix/samples/A.cram dir/A/A.cram");
}

#[test]
fn two_new_patients_do_not_pass_for_a_swap_of_names() {
    let job = project().args(["--reuse", "batch"]);
    call(&job, "--output batch");
    job.sh("rm -r reads; sh sheet A=B B=A; sed -i s/^[AB]/new-\\&/ sheet.csv");
    job.run("").assert_refused(&GONE);
    refusal_to_pin(&job, "--reuse batch", &["of patient new-A"]);
}

#[test]
fn a_correction_under_another_name_or_patient_is_not_passed_over() {
    for edit in ["s/^A,A/A,X/", "s/^A,A/bob,A/", "s/^A,A/bob,X/"] {
        let job = project().args(["--reuse", "batch", "--reuse", "fix"]);
        call(&job, "--output batch");
        job.sh(&format!("{SWAP}; sh sheet A; sed -i {edit} sheet.csv"));
        call(&job, "--output fix");
        job.sh("rm -r reads; sh sheet A");
        job.run("").assert_refused(&GONE);
        if edit.contains('X') {
            refusal_to_pin(&job, "--reuse batch --reuse fix", &["X in fix had the same rows"]);
            crate::pinning::set_was(&job, "A", "A");
            assert!(pin(&job, "--reuse batch --reuse fix").contains("in batch"));
        } else {
            refusal_to_pin(&job, "--reuse batch --reuse fix", &[TWO_VERSIONS]);
        }
    }
}

#[test]
fn a_corrected_patient_reaches_the_delivered_folder() {
    let job = project().args(["--deliver", "dir", "--overwrite"]);
    job.sh("sed -i s/^A,A/typo,A/ sheet.csv");
    job.run("").assert_success();
    job.sh("sh sheet A B C");
    clear_the_way(&job, "", &["A"]);
    job.run("").assert_success();
    job.sh("rm -r reads");
    pin(&job, "--reuse dir");
    call(&job, "--output release --reuse dir");
}

#[test]
fn the_reads_of_a_saved_sample_may_be_archived_as_a_resume_starts() {
    let job = project().args(["--keep-going", "--deliver", "dir"]);
    job.sh(SPOIL_C);
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("test -d dir/A && {MEND_C} && touch hold"));
    let host = job.start_faulty(Calls::first("linkat", "*/log/*"), Fault::Hold, "");
    wait_until("it has planned", || job.matching_calls() > 0);
    job.sh("mv reads/A away; rm hold");
    host.wait().assert_success();
    job.sh("mv away reads/A");
    call(&job, "--output serial --serial");
    job.sh("cmp serial/cohort.vcf.gz out/cohort.vcf.gz");
}

#[test]
fn a_lane_that_has_come_since_is_not_passed_over_with_them() {
    let job = project().args(["--keep-going", "--deliver", "dir"]);
    job.write("ref.fa.alt", "");
    job.sh(SPOIL_C);
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("test -d dir/A && {MEND_C} && touch hold"));
    job.sh("for mate in 1 2; do cp reads/B/00000_R$mate.fq.gz reads/A/late_R$mate.fq.gz; done");
    // Its names have been found by then, and it has yet to look at a file.
    let host = job.start_faulty(Calls::first("open64", "*ref.fa.alt"), Fault::Hold, "");
    wait_until("it plans", || job.matching_calls() > 0);
    job.sh("mv reads/A away; rm hold");
    host.wait().assert_refused(&["reads/A"]);
    assert!(!job.path("out").exists());
}
