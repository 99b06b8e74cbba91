//! The state folders, outputs and delivered folders of version 0.2.0.

use super::{CALL, Project, STREAM};

/// The variables that the release was recorded with. Today's build is installed where that was.
const AS_BEFORE: &str = "env -i LC_ALL=C PYTHONDONTWRITEBYTECODE=1 \
                         PATH=/mnt/release:/usr/bin:/bin PYTHONPATH=/mnt/release/python";

pub(super) fn restore(folder: &'static str) -> Option<Project> {
    let project = Project::unpack("0.2.0", folder)?;
    let module = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/logstep");
    project.sh(&format!(
        "mkdir -p /mnt/release/python && cp -r {module} /mnt/release/python &&
         ln -s \"$(command -v logstep)\" /mnt/release"
    ));
    Some(project)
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
fn a_gvcf_that_is_made_again_replaces_the_delivered_one_under_overwrite() {
    let Some(project) = restore("call") else { return };
    project.sh("cp all/P0001/P0001.g.vcf.gz old.gz");
    let options = "--cram --gvcf --mix-callers --reuse delivered --deliver all --overwrite";
    project.sh(&format!("{CALL} {options} --output again"));
    project.sh("! cmp -s again/samples/P0001.g.vcf.gz old.gz");
    project.sh("cmp again/samples/P0001.g.vcf.gz all/P0001/P0001.g.vcf.gz && logstep verify all");
}
