//! The state folders, outputs and delivered folders of d638dbd3 and 4d26361e, whose states have formats 11 and 12.

use super::{AS_BEFORE, CALL, Project, STREAM};

/// Runs each function as a test of each release.
macro_rules! of_each_release {
    ($($test:ident),* $(,)?) => {
        mod from_d638dbd3 {
            $(#[test] fn $test() { super::$test("d638dbd3") })*
        }
        mod from_4d26361e {
            $(#[test] fn $test() { super::$test("4d26361e") })*
        }
    };
}

of_each_release!(
    a_finished_stream_job_is_still_finished_and_an_unfinished_one_resumes,
    a_finished_python_job_is_still_finished_and_an_unfinished_one_resumes,
    a_finished_campaign_is_still_finished_with_its_delivered_folders,
    an_unfinished_campaign_keeps_its_finished_samples,
    an_output_and_delivered_folders_are_pinned_and_reused_without_their_reads,
    an_unfinished_campaign_resumes_without_the_reads_of_a_saved_sample,
    a_saved_sample_that_is_dropped_can_be_pinned_from_its_kept_folder,
    the_samples_that_an_unfinished_campaign_has_reused_count_as_reused,
);

fn a_finished_stream_job_is_still_finished_and_an_unfinished_one_resumes(release: &str) {
    let Some(project) = Project::unpack_with_todays_build(release, "stream") else { return };
    project.assert_finished(&format!("{AS_BEFORE} {STREAM} --output done"));
    let said = project.sh(&format!("{AS_BEFORE} {STREAM} --output half 2>&1"));
    assert_eq!(project.sh("cat half/part-*"), project.sh("cat done/part-*"));
    assert_eq!(project.tasks_run("half.state"), 4, "{said}");
}

fn a_finished_python_job_is_still_finished_and_an_unfinished_one_resumes(release: &str) {
    let Some(project) = Project::unpack_with_todays_build(release, "python") else { return };
    project.assert_finished(&format!("{AS_BEFORE} python3 job.py done | cmp - expected"));
    project.sh(&format!("{AS_BEFORE} python3 job.py half | cmp - expected"));
    assert_eq!(project.tasks_run("half.state/step-2.state"), 3);
}

fn a_finished_campaign_is_still_finished_with_its_delivered_folders(release: &str) {
    let Some(project) = Project::unpack_with_todays_build(release, "call") else { return };
    project.assert_finished(&format!("{CALL} --cram --gvcf --output done"));
    project.sh(&format!(
        "cp -a all before && logstep verify all &&
         {CALL} --cram --gvcf --output delivered --deliver all && diff -r all before"
    ));
}

fn an_unfinished_campaign_keeps_its_finished_samples(release: &str) {
    let Some(project) = Project::unpack_with_todays_build(release, "call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers");
    for (output, delivery) in [("half", ""), ("delivering", "--deliver some")] {
        let said = project.sh(&format!("{call} --output {output} {delivery} 2>&1"));
        assert!(project.tasks_run(&format!("{output}.state")) <= 2, "{said}");
        assert_eq!(project.genotypes(output), project.genotypes("done"));
    }
    project.sh("logstep verify half && cmp half/samples/P0001.cram done/samples/P0001.cram");
    project.sh("logstep verify some && cmp some/P0001/P0001.cram all/P0001/P0001.cram");
    project.sh("test -s some/P0003/P0003.cram");
}

fn an_output_and_delivered_folders_are_pinned_and_reused_without_their_reads(release: &str) {
    let Some(project) = Project::unpack_with_todays_build(release, "call") else { return };
    project.sh("rm -r reads; cp samples.csv reads.csv");
    for old in ["done", "all"] {
        project.sh("cp reads.csv samples.csv");
        project.pin(&format!("--reuse {old}"));
        project.assert_finished(&format!("{CALL} --cram --gvcf --output done"));
        project.sh(&format!("{CALL} --cram --gvcf --mix-callers --reuse {old} --output of-{old}"));
        assert_eq!(project.genotypes(&format!("of-{old}")), project.genotypes("done"));
        project.sh(&format!("cmp of-{old}/samples/P0003.cram done/samples/P0003.cram"));
    }
}

fn an_unfinished_campaign_resumes_without_the_reads_of_a_saved_sample(release: &str) {
    let Some(project) = Project::unpack_with_todays_build(release, "call") else { return };
    project.sh(&format!("rm -r reads/P0001 && {CALL} --cram --gvcf --mix-callers --output half"));
    assert_eq!(project.genotypes("half"), project.genotypes("done"));
}

fn a_saved_sample_that_is_dropped_can_be_pinned_from_its_kept_folder(release: &str) {
    let Some(project) = Project::unpack_with_todays_build(release, "call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers --output half --overwrite");
    project.sh(&format!(
        "rm -r reads/P0001 && cp samples.csv all.csv && sed -i /P0001/d samples.csv && {call} && mv all.csv samples.csv"
    ));
    project.pin("--reuse half --reuse half.replaced-*");
    project.sh(&format!("{call} --reuse half.replaced-*"));
    assert_eq!(project.genotypes("half"), project.genotypes("done"));
}

fn the_samples_that_an_unfinished_campaign_has_reused_count_as_reused(release: &str) {
    let Some(project) = Project::unpack_with_todays_build(release, "call") else { return };
    let call = CALL.replace("samples.", "four.");
    let said = project.sh(&format!(
        "cp reads/P0001/00000_R2.fq.gz fourth_R2.fq.gz &&
         {call} --cram --gvcf --reuse done --mix-callers --output reusing 2>&1"
    ));
    assert_eq!(project.tasks_run("reusing.state"), 1);
    assert!(said.contains("1 aligned, 3 reused"), "{said}");
}

#[test]
fn the_evidence_of_gvcfs_and_the_results_of_commands_that_4d26361e_has_stored_are_reused() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e", "call") else { return };
    let call = CALL.replace("samples.csv", "joined/samples.csv");
    project.sh(&format!("{call} --reuse joined --mix-callers --output again"));
    assert_eq!(project.genotypes("again"), project.genotypes("joined"));
    let each = "--each 'when=date +%N >{out}/nanoseconds'";
    project.sh(&format!(
        "{AS_BEFORE} {CALL} {each} --reuse tools --mix-callers --output more &&
         diff -r more/samples/P0001/when tools/samples/P0001/when"
    ));
}

#[test]
fn so_is_the_evidence_of_a_large_sample_with_its_outline() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e", "large") else { return };
    project.sh("logstep verify done && ls done/evidence/*/*.outline && logstep index ref.fa");
    let call = CALL.replace("samples.csv", "done/samples.csv");
    project.sh(&format!("{call} --reuse done --mix-callers --output again"));
    assert_eq!(project.genotypes("again"), project.genotypes("done"));
}

#[test]
fn a_release_that_4d26361e_has_begun_on_linked_evidence_counts_its_reads() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e", "large") else { return };
    let call = CALL.replace("samples.csv", "linking.csv");
    project.sh(&format!(
        "logstep index ref.fa && sed -i /^z,/d linking.csv && {call} --reuse done --mix-callers --output linking"
    ));
    assert_eq!(project.tasks_run("linking.state"), 0);
    assert_eq!(project.sh("cut -f2 linking/qc.tsv"), project.sh("cut -f2 done/qc.tsv"));
}

#[test]
fn gvcfs_that_4d26361e_has_read_are_of_its_caller_version() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e", "call") else { return };
    let call = format!("{} --pgen", CALL.replace("samples.csv", "gvcfs.csv"));
    let said = project.sh(&format!("! {call} --reuse joined --output again 2>&1"));
    assert!(said.contains("caller version 8") && said.contains("samples' gVCFs"), "{said}");

    project.sh(&format!("{call} --output joined --overwrite && {call} --output fresh"));
    project.sh("cmp joined/cohort.vcf.gz fresh/cohort.vcf.gz");
}

#[test]
fn mix_callers_is_no_leave_to_keep_its_reading_of_gvcfs_that_the_sheet_names() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e", "call") else { return };
    let call = format!("{} --pgen --mix-callers", CALL.replace("samples.csv", "gvcfs.csv"));
    project.sh(&format!(
        "set -e; {call} --output fresh; {call} --reuse joined --output again; {call} --output joined --overwrite
         for it in again joined; do cmp $it/cohort.vcf.gz fresh/cohort.vcf.gz; done"
    ));
}

/// The two unfinished jobs of gVCFs. The first has read them, and the second has reused their evidence.
const OF_GVCFS: [(&str, &str); 2] = [("reading", ""), ("reusing", "--reuse batch --mix-callers")];

fn unfinished_jobs_read_their_gvcfs_again(options: &str) {
    let Some(project) = Project::unpack_with_todays_build("4d26361e-gvcfs", "gvcfs") else {
        return;
    };
    project.sh(&format!("{CALL} --output fresh"));
    for (output, own) in OF_GVCFS {
        project.sh(&format!(
            "{CALL} --output {output} {own} {options} && cmp {output}/cohort.vcf.gz fresh/cohort.vcf.gz"
        ));
    }
}

#[test]
fn nor_does_a_resume_keep_that_reading() {
    unfinished_jobs_read_their_gvcfs_again("");
}

#[test]
fn nor_does_an_overwrite_of_an_unfinished_job() {
    unfinished_jobs_read_their_gvcfs_again("--overwrite");
}

#[test]
fn but_a_saved_sample_whose_gvcf_is_gone_is_kept() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e-gvcfs", "gvcfs") else {
        return;
    };
    project.sh(&format!("{CALL} --output fresh && rm P0001.g.vcf.gz"));
    for (output, own) in [("reading", "--overwrite --mix-callers"), OF_GVCFS[1]] {
        let said = project.sh(&format!("{CALL} --output {output} {own} 2>&1"));
        assert!(said.contains("the evidence of P0001 is from caller version 8"), "{said}");
        assert_eq!(project.genotypes(output), project.genotypes("fresh"));
    }
}

#[test]
fn a_gvcf_that_has_moved_to_anothers_place_is_not_read_beside_its_saved_work() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e-gvcfs", "gvcfs") else {
        return;
    };
    project.sh("mv P0001.g.vcf.gz P0002.g.vcf.gz");
    for options in ["reading", "reusing --reuse batch"] {
        let said =
            project.sh(&format!("! {CALL} --mix-callers --overwrite --output {options} 2>&1"));
        assert!(said.contains("P0002.g.vcf.gz is new or has changed"), "{said}");
    }
}

#[test]
fn overwrite_says_why_it_leaves_a_campaign_of_another_caller_version() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e", "call") else { return };
    let call = format!("{CALL} --cram --gvcf --output done --overwrite");
    project.assert_finished(&format!("{call} 2>&1 | grep 'as it is.*version 8.*--mix-callers'"));
}

#[test]
fn no_task_lists_tmp_beside_those_of_d638dbd3_without_the_users_word() {
    let Some(project) = Project::unpack_with_todays_build("d638dbd3", "stream") else { return };
    project.sh("echo 'ls /tmp >/dev/null' >>map.sh");
    let stream = format!("{AS_BEFORE} {STREAM} --output half --assume-unchanged map.sh");
    // The first of these is an earlier launch for the second.
    for _ in 0..2 {
        let said = project.sh(&format!("! {stream} 2>&1"));
        assert!(said.contains("--assume-unchanged /tmp"), "{said}");
    }
    project.sh(&format!("{stream} --assume-unchanged /tmp"));
    assert_eq!(project.sh("cat half/part-*"), project.sh("cat done/part-*"));
}

#[test]
fn tasks_that_have_listed_tmp_under_4d26361e_get_no_others_beside_them_without_the_users_word() {
    let Some(project) = Project::unpack_with_todays_build("4d26361e", "stream") else { return };
    let stream = STREAM.replace("sh map.sh", "ls /tmp/*.staged >/dev/null 2>&1; sh map.sh");
    // That release left this sign if two attempts had met other names in /tmp.
    project.sh("cd listing.state/used/work-* && touch 253e659d360ee99e-present.met");
    for option in ["", "--overwrite"] {
        let said = project.sh(&format!("! {AS_BEFORE} {stream} --output listing {option} 2>&1"));
        assert!(said.contains("--assume-unchanged /tmp"), "{said}");
    }
    project.sh(&format!("{AS_BEFORE} {stream} --output listing --assume-unchanged /tmp"));
    assert_eq!(project.tasks_run("listing.state"), 4);
    assert_eq!(project.sh("cat listing/part-*"), project.sh("cat done/part-*"));
}
