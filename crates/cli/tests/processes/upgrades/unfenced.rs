//! Jobs of d638dbd3 whose tasks have changed shared files. `scripts/record-unfenced.sh` has made them.

use super::{AS_BEFORE, Project, STREAM};

fn restore(folder: &'static str) -> Option<Project> {
    Project::unpack_with_todays_build("d638dbd3-unfenced", folder)
}

#[track_caller]
fn refusal(project: &Project) -> String {
    project.sh(&format!("! {AS_BEFORE} {STREAM} --output half 2>&1"))
}

#[track_caller]
fn assert_resumes(project: &Project, options: &str) {
    for _ in 0..2 {
        let said = project.sh(&format!("{AS_BEFORE} {STREAM} --output half {options} 2>&1"));
        assert_eq!(project.sh("cat half/part-*"), project.sh("cat done/part-*"));
        assert_eq!(project.tasks_run("half.state"), 4, "{said}");
    }
}

#[test]
fn an_index_that_a_task_has_built_counts_as_an_input() {
    let Some(project) = restore("index") else { return };
    project.assert_finished(&format!("{AS_BEFORE} {STREAM} --output done"));
    project.sh("echo new >data/index/word");
    assert!(refusal(&project).contains("data/index/word was"));
    project.sh("echo key >data/index/word; touch data/stray");
    assert!(refusal(&project).contains("data now has the entry stray"));
    project.sh("rm data/stray");
    assert_resumes(&project, "");
}

#[test]
fn tasks_that_make_files_go_on_under_a_host_path() {
    let Some(project) = restore("results") else { return };
    project.sh("rm data/lucky-*; mv data/unlucky-2 .");
    project.assert_finished(&format!("{AS_BEFORE} {STREAM} --output done"));
    assert!(refusal(&project).contains("data/unlucky-2 was"));
    project.sh("mv unlucky-2 data");
    assert!(refusal(&project).contains("--host-path data"));
    assert_resumes(&project, "--host-path data");
}
