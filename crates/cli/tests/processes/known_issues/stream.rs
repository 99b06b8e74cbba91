use crate::{
    harness::{Host, Job},
    streaming::{interrupted_once, partly_saved, with_a_program_that_is_killed_once},
};

#[test]
#[should_panic(expected = "the output mixes two versions of a data file")]
fn a_resume_never_mixes_two_versions_of_a_data_file_that_nothing_names() {
    let job = partly_saved(r#"sed "s/.*/$(cat w?rd)/""#, "echo old >word", &[]);
    job.write("word", "new\n");
    if job.run("--threads 1").status.success() {
        let words = job.sh("cat out/part-* | uniq");
        assert!(words == "new\n", "the output mixes two versions of a data file");
    }
}

#[test]
#[should_panic(expected = "a script that is never run has blocked the resume")]
fn an_edit_to_a_script_that_is_never_run_does_not_keep_a_job_from_resuming() {
    let job = partly_saved("for x in m; do sh $x.sh; done", "echo cat | tee plot.sh >m.sh", &[]);
    job.write("plot.sh", "true\n");
    let has_resumed = job.run("--threads 1").status.success();
    let is_blamed = job.sh("cat host-*.log").contains("plot.sh");
    assert!(has_resumed || !is_blamed, "a script that is never run has blocked the resume");
}

#[test]
#[should_panic(expected = "a killed program has cost lines")]
fn an_eval_in_another_shell_is_checked_however_it_is_called() {
    let map = "f() { e=eval; command $e './once | cat'; }; export -f f; bash -c f";
    let job = with_a_program_that_is_killed_once(map);
    if job.run("--threads 1").status.success() {
        assert!(job.sh("cat out/part-*") == job.sh("cat in"), "a killed program has cost lines");
    }
}

#[test]
#[should_panic(expected = "a harmless failure has failed the job")]
fn a_trap_from_bash_env_may_deal_with_a_failure_beside_a_debug_trap() {
    let job = Job::grouping(b"a\nb\n").args(["--map", "cat"]);
    job.write("start", "trap : DEBUG; trap 'rmdir absent || true' EXIT");
    let ended = job.start_under(&["env", "BASH_ENV=./start"], "--threads 1").wait();
    let is_blamed = job.sh("cat host-*.log").contains("a trap from $BASH_ENV");
    assert!(ended.status.success() || !is_blamed, "a harmless failure has failed the job");
}

#[test]
#[should_panic(expected = "a file that is never read has blocked the resume")]
fn a_quiet_log_that_a_variable_names_does_not_keep_a_job_from_resuming() {
    let job = partly_saved("{ L=notes; cat 2>>$L; }", "echo started >notes", &[]);
    job.sh("echo started >>notes");
    let has_resumed = job.run("--threads 1").status.success();
    let is_blamed = job.sh("cat host-*.log").contains("the file notes");
    assert!(has_resumed || !is_blamed, "a file that is never read has blocked the resume");
}

#[test]
#[should_panic(expected = "the output mixes two versions of a script")]
fn a_job_never_mixes_two_versions_of_a_script_whose_path_is_joined() {
    let edit = "[ $LOGSTEP_TASK != 2 ] || echo 'echo new' | dd status=none of=$(echo o?n/h.s?)";
    let job = Job::numbered(4, &format!("{edit}; python3 m.py; exit"), "");
    job.sh("mkdir own; echo 'echo old' >own/h.sh");
    job.write("m.py", "import os\nos.system('sh ' + os.path.join('own', 'h.sh'))\n");
    if job.run("--threads 1").status.success() {
        let versions = job.sh("sort -u out/part-* | wc -l");
        assert!(versions == "1\n", "the output mixes two versions of a script");
    }
}

#[test]
#[should_panic(expected = "an edit to a module has gone unseen")]
fn a_resume_never_mixes_two_versions_of_a_module_whose_name_is_put_together() {
    let wrapper = ["env", "PYTHONPATH=lib"];
    let set_up = r#"mkdir lib; : >lib/own.py; echo '__import__("ow" + "n")' >m.py"#;
    let job = partly_saved("python3 -B m.py && cat", set_up, &wrapper);
    job.write("lib/own.py", "print(1)\n");
    let ended = job.start_under(&wrapper, "--threads 1").wait();
    assert!(!ended.status.success(), "an edit to a module has gone unseen");
}

#[test]
#[should_panic(expected = "the output mixes two values of a variable")]
fn a_resume_never_mixes_two_values_of_a_variable_that_only_a_program_reads() {
    let job = partly_saved("env | sed -n 's/^OW.=//p'", ":", &["env", "OWN=01"]);
    if job.start_under(&["env", "OWN=02"], "--threads 1").wait().status.success() {
        let values = job.sh("cat out/part-* | uniq");
        assert!(values == "02\n", "the output mixes two values of a variable");
    }
}

#[test]
#[should_panic(expected = "the output mixes two versions of a data file")]
fn a_job_never_mixes_two_versions_of_a_data_file_that_is_edited_as_it_runs() {
    let job = Job::numbered(4, "cat word; echo newer | dd status=none of=$(echo w?rd); exit", "");
    job.write("word", "old\n");
    if job.run("--threads 1").status.success() {
        let versions = job.sh("sort -u out/part-* | wc -l");
        assert!(versions == "1\n", "the output mixes two versions of a data file");
    }
}

#[test]
#[should_panic(expected = "the output mixes two versions of a data file")]
fn a_resume_never_mixes_tasks_that_have_had_a_data_file_with_those_that_have_not() {
    let job = partly_saved("{ cat word || echo none; }", ":", &[]);
    job.write("word", "new\n");
    if job.run("--threads 1").status.success() {
        let words = job.sh("cat out/part-* | uniq");
        assert!(words == "new\n", "the output mixes two versions of a data file");
    }
}

#[test]
#[should_panic(expected = "a task that was cut short has counted")]
fn a_task_does_not_count_if_only_its_program_is_interrupted() {
    let job = interrupted_once("$$");
    job.run("--nodes 1 --threads 1").assert_success();
    assert!(job.sh("cat out/part-*") == "a\nb\n", "a task that was cut short has counted");
}

#[test]
#[should_panic(expected = "the same commands cannot resume")]
fn hosts_that_differ_in_their_locale_can_resume_their_job() {
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--task-lines", "1"]);
    let job = job.args(["--map", "[ ! -e fail-$LOGSTEP_TASK ] && cat"]);
    job.sh("seq 4 | tee in >expected; touch fail-3");
    let all = format!("{} --threads 1 --keep-going --start-wait 5m", Job::loopback_hosts(2));
    let launch = || {
        let started = [(0, "LC_ALL=C.UTF-8"), (1, "LC_ALL=C")].map(|(index, locale)| {
            job.start_under(&["env", locale], &format!("{all} --host-index {index}"))
        });
        started.map(Host::wait)
    };
    launch().iter().for_each(|exit| exit.assert_refused(&[]));
    job.sh("rm fail-3");
    let exits = launch();
    let is_refused = exits.iter().any(|exit| exit.stderr.contains("the locale"));
    assert!(!is_refused, "the same commands cannot resume");
    exits.iter().for_each(|exit| exit.assert_success());
    job.assert_answer();
}

#[test]
#[should_panic(expected = "the change has passed")]
fn an_excuse_that_another_job_has_spent_hides_no_change_from_that_job() {
    let said = Job::new().sh(r#"echo a >in; echo K=1 >env
        run() { BASH_ENV=$PWD/env logstep stream --input in --output out --threads 1 "$@" 2>said; }
        run --map cat; echo K=2 >env
        run --map cat || mkdir -p out.state/$(grep -o 'scratch/[a-z0-9-]*' said | sed -n 1p)
        echo K=1 >env; run --map 'sed s/$/$K/' --overwrite
        echo K=2 >env; if run --map 'sed s/$/$K/'; then echo passed; fi"#);
    assert!(!said.contains("passed"), "the change has passed");
}
