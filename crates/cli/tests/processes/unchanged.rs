//! `--overwrite` keeps a finished job of commands if all that it may have gone by is known to be the same.

use crate::{harness::Job, used_files::side_by_side};

fn four_tasks(map: &str, set_up: &str) -> Job {
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--task-lines", "1"]);
    job.sh(&format!("seq 4 | tee in >expected; {set_up}"));
    job.args(["--map", &format!("echo $LOGSTEP_TASK >>ran; {map}")]).comparing()
}

#[test]
fn no_task_runs_again_on_one_host_or_on_several_whose_variables_differ() {
    for count in [1, 3] {
        let (job, list) = (four_tasks("cat", ":"), Job::loopback_hosts(count));
        let start = |index| {
            let options = format!("{list} --host-index {index} --start-wait 5m --overwrite");
            job.start_under(&["env", &format!("RACK={index}")], &options)
        };
        job.finish(Vec::from_iter((0..count).map(start)));
        job.sh("rm ran");
        job.finish(Vec::from_iter((0..count).map(start)));
        assert!(job.attempts().is_empty(), "an unchanged job was run again");
    }
}

#[test]
fn all_do_after_a_change_that_rules_out_no_saved_work_or_one_that_nothing_shows() {
    // The set-up, what the mapper does, the change, and the options.
    let cases = [
        ["echo 'echo $WORD' >m.sh", "sh m.sh", "echo export WORD=new >variables", ""],
        [":", "[ -e $T/flag ]", ": >$T/flag", ""],
        [": >word", "cat word", "echo new >word", "--host-path word"],
        [":", "echo >side-$LOGSTEP_TASK", "rm side-1", ""],
        [":", "python3 -c 'import socket; socket.socket()'", ":", ""],
    ];
    side_by_side(&cases, |[set_up, uses, change, options]| {
        let folder = tempfile::tempdir_in("/tmp").unwrap();
        let within = |text: &str| text.replace("$T", folder.path().to_str().unwrap());
        let job = four_tasks(
            &within(&format!("{{ {uses}; }} >&2; cat")),
            &format!(": >variables; {set_up}"),
        );
        for change in [":", change] {
            job.sh(&within(&format!("rm -f ran; {change}")));
            let outer = ["sh", "-c", r#". ./variables; exec "$@""#, "sh"];
            job.finish([job.start_under(&outer, &format!("--threads 1 --overwrite {options}"))]);
            assert_eq!(job.attempts().len(), 4, "{uses}");
        }
    });
}
