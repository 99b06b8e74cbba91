//! The state folders, outputs and delivered folders of d638dbd3, whose state has format 11.

use super::{AS_BEFORE, CALL, Project, STREAM};

fn restore(folder: &'static str) -> Option<Project> {
    Project::unpack_with_todays_build("d638dbd3", folder)
}

#[test]
fn a_finished_stream_job_is_still_finished_and_an_unfinished_one_resumes() {
    let Some(project) = restore("stream") else { return };
    project.assert_finished(&format!("{AS_BEFORE} {STREAM} --output done"));
    let said = project.sh(&format!("{AS_BEFORE} {STREAM} --output half 2>&1"));
    assert_eq!(project.sh("cat half/part-*"), project.sh("cat done/part-*"));
    assert_eq!(project.tasks_run("half.state"), 4, "{said}");
}

#[test]
fn a_finished_python_job_is_still_finished_and_an_unfinished_one_resumes() {
    let Some(project) = restore("python") else { return };
    project.assert_finished(&format!("{AS_BEFORE} python3 job.py done | cmp - expected"));
    project.sh(&format!("{AS_BEFORE} python3 job.py half | cmp - expected"));
    assert_eq!(project.tasks_run("half.state/step-2.state"), 3);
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

#[test]
fn an_unfinished_campaign_keeps_its_finished_samples() {
    let Some(project) = restore("call") else { return };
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

#[test]
fn an_output_and_delivered_folders_are_pinned_and_reused_without_their_reads() {
    let Some(project) = restore("call") else { return };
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

#[test]
fn an_unfinished_campaign_resumes_without_the_reads_of_a_saved_sample() {
    let Some(project) = restore("call") else { return };
    project.sh(&format!("rm -r reads/P0001 && {CALL} --cram --gvcf --mix-callers --output half"));
    assert_eq!(project.genotypes("half"), project.genotypes("done"));
}

#[test]
fn a_saved_sample_that_is_dropped_can_be_pinned_from_its_kept_folder() {
    let Some(project) = restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers --output half --overwrite");
    project.sh(&format!(
        "rm -r reads/P0001 && cp samples.csv all.csv && sed -i /P0001/d samples.csv && {call} && mv all.csv samples.csv"
    ));
    project.pin("--reuse half --reuse half.replaced-*");
    project.sh(&format!("{call} --reuse half.replaced-*"));
    assert_eq!(project.genotypes("half"), project.genotypes("done"));
}

#[test]
fn the_samples_that_an_unfinished_campaign_has_reused_count_as_reused() {
    let Some(project) = restore("call") else { return };
    let call = CALL.replace("samples.", "four.");
    let said = project.sh(&format!(
        "cp reads/P0001/00000_R2.fq.gz fourth_R2.fq.gz &&
         {call} --cram --gvcf --reuse done --mix-callers --output reusing 2>&1"
    ));
    assert_eq!(project.tasks_run("reusing.state"), 1);
    assert!(said.contains("1 aligned, 3 reused"), "{said}");
}
