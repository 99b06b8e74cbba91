//! The state folders, outputs and delivered folders of version 0.2.0.

use super::{AS_BEFORE, CALL, Project, STREAM};

pub(super) fn restore(folder: &'static str) -> Option<Project> {
    Project::unpack_with_todays_build("0.2.0", folder)
}

#[test]
fn a_finished_stream_job_is_still_finished_and_an_unfinished_one_resumes() {
    let Some(project) = restore("stream") else { return };
    project.assert_finished(&format!("{AS_BEFORE} {STREAM} --output done"));
    let said = project.sh(&format!("{AS_BEFORE} {STREAM} --output half --overwrite 2>&1"));
    assert_eq!(project.sh("cat half/part-*"), project.sh("cat done/part-*"));
    assert_eq!(project.tasks_run("half.state"), 4, "{said}");
}

#[test]
fn a_variable_that_it_did_not_keep_needs_the_users_word() {
    let Some(project) = restore("stream") else { return };
    let stream = format!("{AS_BEFORE} WINDOW=5 {STREAM} --output half --overwrite");
    for command in [&stream, &format!("cd ../python && {AS_BEFORE} WINDOW=5 python3 job.py half")] {
        let said = project.sh(&format!("! ({command}) 2>&1"));
        assert!(said.contains("$WINDOW") && said.contains("0.2.0"), "{said}");
    }
    project.sh(&format!("{stream} --host-var WINDOW"));
    assert_eq!(project.tasks_run("half.state"), 4);
}

#[test]
fn a_finished_python_job_is_still_finished_and_an_unfinished_one_resumes() {
    let Some(project) = restore("python") else { return };
    project.assert_finished(&format!("{AS_BEFORE} python3 job.py done | cmp - expected"));
    project.sh(&format!("{AS_BEFORE} python3 job.py half | cmp - expected"));
    assert_eq!(project.tasks_run("half.state/step-2.state"), 3);
}

#[test]
fn a_python_job_whose_tasks_name_files_resumes_unless_one_is_edited() {
    let Some(project) = restore("python-files") else { return };
    let said = project.sh(&format!("echo 7 >file1 && ! {AS_BEFORE} python3 job.py 2>&1"));
    assert!(said.contains("the job has changed") && said.contains("file1"), "{said}");
    assert_eq!(project.sh(&format!("echo 1 >file1 && {AS_BEFORE} python3 job.py")).trim(), "6");
    assert_eq!(project.tasks_run("half.state/step-1.state"), 1);
}

#[test]
fn a_finished_campaign_is_still_finished_with_its_delivered_folders() {
    let Some(project) = restore("call") else { return };
    project.assert_finished(&format!("{CALL} --cram --gvcf --output done"));
    project.sh(&format!(
        "cp -a all before && logstep verify all &&
         {CALL} --cram --gvcf --output delivered --deliver all && diff -r all before"
    ));
}

const GIVE_TO_BOB: &str = "rm -r reads/P0001; sed -i s/^P0001,/bob,/ samples.csv";

#[test]
fn another_patients_sample_of_the_same_name_takes_no_evidence_unasked() {
    let Some(project) = restore("call") else { return };
    let call = format!("{CALL} --mix-callers --reuse done --output new");
    let said = project.sh(&format!("{GIVE_TO_BOB}; ! {call} 2>&1"));
    assert!(said.contains("logstep pin"), "{said}");
    project.pin("--reuse done");
    project.sh(&format!("{call} && {call}"));
}

#[test]
fn nor_does_it_in_a_serial_run_or_during_a_top_up() {
    let Some(project) = restore("call") else { return };
    let own = "logstep call --reference ref.fa --samples samples.csv --cram --gvcf --mix-callers \
               --output done --overwrite";
    project.sh(&format!(
        "head -c 5000 reads/P0002/00000_R1.fq.gz >cut.fq.gz && echo Z,Z,1,cut.fq.gz, >>samples.csv &&
         ! {own} && sed -i /^Z/d samples.csv && {GIVE_TO_BOB}"
    ));
    for call in
        [format!("{own} --serial"), format!("{CALL} --mix-callers --reuse done --output new")]
    {
        let said = project.sh(&format!("! {call} 2>&1"));
        assert!(said.contains("logstep pin"), "{said}");
    }
}

#[test]
fn nor_does_it_once_the_state_folder_is_deleted() {
    let Some(project) = restore("call") else { return };
    let call = format!("{CALL} --mix-callers --reuse done --output new");
    let status =
        project.sh(&format!("{GIVE_TO_BOB}; rm -r done.state; {call} >&2 || echo refused"));
    assert!(!status.is_empty(), "the evidence is taken");
}

#[test]
fn a_host_without_the_mount_of_the_reads_passes_no_stale_output() {
    let Some(project) = restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --output done");
    project.sh(&format!(
        "mv reads/P0001 x && mv reads/P0002 reads/P0001 && mv x reads/P0002 && ! {call}"
    ));
    let blind = format!("mount -t tmpfs none reads; {call} >&2 || echo refused");
    let status = project.sh(&format!("unshare --mount sh -ec '{blind}'"));
    assert!(!status.is_empty(), "the stale output is passed");
}

#[test]
fn an_unfinished_campaign_keeps_its_finished_samples_under_overwrite_too() {
    let Some(project) = restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers --overwrite");
    for (output, delivery) in [("half", ""), ("delivering", "--deliver some")] {
        let said = project.sh(&format!("{call} --output {output} {delivery} 2>&1"));
        assert!(project.tasks_run(&format!("{output}.state")) <= 2, "{said}");
        assert_eq!(project.genotypes(output), project.genotypes("done"));
    }
    project.sh("logstep verify half && cmp half/samples/P0001.cram done/samples/P0001.cram");
    project.sh("logstep verify some && cmp some/P0001/P0001.cram all/P0001/P0001.cram");
    project.sh("test -s some/P0003/P0003.cram");
}

#[test]
fn an_output_and_delivered_folders_are_reused_without_their_reads() {
    let Some(project) = restore("call") else { return };
    project.sh("rm -r reads");
    for old in ["done", "all"] {
        project.pin(&format!("--reuse {old}"));
        project.sh(&format!("{CALL} --cram --gvcf --mix-callers --reuse {old} --output of-{old}"));
        assert_eq!(project.genotypes(&format!("of-{old}")), project.genotypes("done"));
        project.sh(&format!("cmp of-{old}/samples/P0003.cram done/samples/P0003.cram"));
    }
}

#[test]
fn a_campaign_whose_alt_contig_it_overlooked_is_refused_by_name_and_not_discarded() {
    let Some(project) = Project::unpack("0.2.0-alt", "alt") else { return };
    let log = project.sh("ls half.state/log");
    let said = project.sh(&format!("! {CALL} --mix-callers --overwrite --output half 2>&1"));
    assert!(said.contains("it ignored the reference's ALT contigs"), "{said}");
    assert_eq!(project.sh("ls half.state/log"), log);
    project.sh(&format!("{CALL} --output afresh"));
}

#[test]
fn a_gvcf_that_is_made_again_is_delivered_once_the_old_folder_is_moved() {
    let Some(project) = restore("call") else { return };
    project.sh("cp all/P0001/P0001.g.vcf.gz old.gz");
    let options = "--cram --gvcf --mix-callers --reuse delivered --deliver all --overwrite";
    let said = project.sh(&format!("{CALL} {options} --output again 2>&1"));
    assert!(said.contains("the delivered gVCFs of P0001, "), "{said}");
    project.sh("! cmp -s again/samples/P0001.g.vcf.gz old.gz");
    project.sh("cmp all/P0001/P0001.g.vcf.gz old.gz && mv all/P0001 moved");
    project.sh(&format!("{CALL} {options} --output again"));
    project.sh("cmp again/samples/P0001.g.vcf.gz all/P0001/P0001.g.vcf.gz && logstep verify all");
}
