//! A campaign whose reads are archived goes on from whatever copy of its work is left.

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
    },
    last_copy::{CALL, MEND_C, SPOIL_C, call, project},
    pinning::{GONE, pin, refusal_to_pin, set_was},
};

const SAME_AS_BEFORE: &str = "diff -r -x evidence -x checksums.tsv before out";

/// Runs a command that has to fail, and gives what it says.
#[track_caller]
fn failure(job: &Job, options: &str) -> String {
    job.sh(&format!("! {CALL} {options} 2>&1"))
}

#[test]
fn a_backup_mends_a_cram_that_is_lost_or_damaged() {
    let job = project();
    call(&job, "--output out --cram");
    job.sh("cp -a out before; rm -r reads; cp out/samples.csv sheet.csv");
    for harm in ["rm A.cram", "printf x | dd of=A.cram bs=1 seek=2000 conv=notrunc; rm ../qc.tsv"] {
        job.sh(&format!("cd out/samples; cp A.cram own; mv own A.cram; {harm}"));
        call(&job, "--output other --cram --reuse out --reuse before");
        job.sh("cmp before/samples/A.cram other/samples/A.cram && rm -r other*");
        call(&job, "--output out --cram --overwrite --reuse before");
        job.sh(SAME_AS_BEFORE);
    }
}

#[test]
fn crams_that_have_been_archived_do_not_stop_a_withdrawal() {
    let job = project();
    call(&job, "--output out --cram");
    job.sh("rm -r reads out/samples/[BC].cram*; sh sheet A C");
    pin(&job, "--reuse out");
    assert!(call(&job, "--output out --overwrite").contains("the CRAM file of A,"));
    job.sh("test -s out.replaced-*/samples/A.cram");
    assert_eq!(job.sh("cut -f1 out/qc.tsv"), "sample\nA\nC\n");
}

#[test]
fn a_jobs_own_delivery_stands_for_saved_work_that_is_lost() {
    let (job, options) = (project(), "--output out --cram --deliver dir --reuse dir --keep-going");
    call(&job, "--output before --cram");
    job.sh(&format!("mkdir dir; {SPOIL_C}"));
    failure(&job, options);
    job.sh(&format!("{MEND_C}; rm -r reads/A out.state/out"));
    // The first launch finds the loss.
    assert!(failure(&job, options).contains("saved work is damaged"));
    assert!(failure(&job, options).contains(GONE[1]));
    pin(&job, "--reuse dir --only-gone");
    call(&job, &format!("{options} --overwrite"));
    job.sh(SAME_AS_BEFORE);
}

#[test]
fn an_overwrite_does_without_the_old_output_once_its_samples_are_saved() {
    let (job, options) = (project(), "--output out --cram --overwrite --keep-going");
    call(&job, "--output before --cram");
    job.sh("sh sheet A B");
    call(&job, options);
    job.sh(&format!("rm -r reads/[AB]; sh sheet A B C; {SPOIL_C}"));
    pin(&job, "--reuse out");
    failure(&job, options);
    job.sh(&format!("{MEND_C}; rm -r out"));
    call(&job, options);
    job.sh(SAME_AS_BEFORE);
}

#[test]
fn after_a_move_a_batch_whose_sheet_lay_elsewhere_is_pinned_on_the_users_word() {
    let job = project();
    job.sh("set -e; mkdir -p old/batch; mv reads sheet.csv old/batch
         logstep call --reference ref.fa --samples old/batch/sheet.csv --output before
         rm -r old/batch/reads; sed s,reads/,batch/reads/,g old/batch/sheet.csv >sheet.csv; mv old new");
    assert!(failure(&job, "--output out --reuse before").contains(GONE[1]));
    // Another site's sheet would look the same.
    refusal_to_pin(&job, "--reuse before", &["may be another site's", "give A in a column `was`"]);
    ["A", "B", "C"].into_iter().for_each(|sample| set_was(&job, sample, sample));
    pin(&job, "--reuse before");
    call(&job, "--output out --reuse before");
    job.sh("cmp before/cohort.vcf.gz out/cohort.vcf.gz");
}

#[test]
fn what_a_killed_serial_run_has_left_is_named_until_it_is_removed() {
    let job = project().args(["--cram"]);
    let kill =
        job.start_faulty(Calls::first("rename", "*.serial-*/output"), Fault::Kill, "--serial");
    assert!(!kill.wait().status.success());
    let said = ["", "--serial"].map(|it| call(&job, &format!("--output out --overwrite {it}")));
    assert!(said.iter().all(|it| it.matches("is left of a --serial run").count() == 1), "{said:?}");
    job.sh(said[0].split("remove it: ").nth(1).unwrap().lines().next().unwrap());
    assert_eq!(job.sh("find . -name '*.cram'"), "");
}

#[test]
fn a_delivered_folder_that_has_lost_its_manifest_is_not_passed_over() {
    let job = project();
    job.sh("mkdir late; mv reads/A/00002* late");
    call(&job, "--output batch");
    job.sh("mv late/* reads/A");
    call(&job, "--output top-up --deliver dir");
    job.sh("rm -r reads dir/A/evidence/manifest.json dir/B/*");
    let options = "--output out --reuse batch --reuse dir";
    assert!(failure(&job, options).contains("dir/A has lost evidence/manifest.json"));
    let said = job.sh("! logstep pin sheet.csv --reuse batch --reuse dir 2>&1");
    assert!(said.contains("dir/A has lost evidence/manifest.json"), "{said}");
    job.sh("mv dir/A elsewhere");
    pin(&job, "--reuse batch --reuse dir");
    call(&job, options);
}

#[test]
fn verify_names_a_delivered_folder_that_is_a_link_to_nowhere() {
    let job = project();
    call(&job, "--output out --deliver dir");
    job.sh("mv dir/A archive; ln -s ../archive dir/A; touch dir/notes; logstep verify dir");
    assert!(job.sh("rm -r archive; ! logstep verify dir 2>&1").contains("dir/A"));
}
