//! What a resume cannot tell of its inputs.

use crate::harness::Job;

#[test]
#[should_panic(expected = "the edit went unnoticed")]
fn an_edit_that_keeps_a_files_size_date_and_excerpts_is_refused() {
    let map = "[ $LOGSTEP_TASK = 0 -o -e go ] && cat";
    let input: String = (10_000..20_000).map(|line| format!("{line}\n")).collect();
    let job = Job::grouping(input.as_bytes()).args(["--task-lines", "5000", "--map", map]);
    job.run("--keep-going").assert_refused(&["task 1"]);
    job.sh("sed s/12000/xxxxx/ in0 >edited; touch -r in0 edited; mv edited in0; touch go");
    assert!(!job.run("").status.success(), "the edit went unnoticed");
}
