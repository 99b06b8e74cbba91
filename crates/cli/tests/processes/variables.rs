//! All tasks of a `stream` job run in the environment that the job began with.

use crate::{
    harness::{Host, Job, wait_until},
    used_files::{assert_resumes, four_tasks, partly_saved, side_by_side},
};

#[test]
fn a_resume_goes_on_with_the_variables_that_the_job_began_with_and_says_which_differ() {
    let reads =
        ["echo $WORD", "env | sed -n 's/^WOR.=//p'", "x=WORD; echo ${!x}", "step$((0 + 1))"];
    let locale = "date -d @0 +%H; printf é | wc -m";
    for (reads, answer) in reads.map(|it| (it, "old")).into_iter().chain([(locale, "01 1")]) {
        let old = ["WORD=old", "TZ=AAA-1", "LC_ALL=C.UTF-8", "BASH_FUNC_step1%%=() { echo old; }"];
        let new = ["WORD=new", "TZ=AAA-2", "LC_ALL=C", "BASH_FUNC_step1%%=() { echo new; }"];
        let set_up = format!("cat >m.sh <<'E'\n{reads}\nE\nsed -i 's/$/ {answer}/' expected");
        let job = partly_saved("echo $(cat; bash m.sh)", &set_up, &[&["env"], &old[..]].concat());
        assert_resumes(&job, &[&["env"], &new[..]].concat(), "");
        let said = job.sh("cat host-1.log");
        assert!(said.contains("TZ, WORD") && !said.contains("AAA"), "{said}");
    }
}

#[test]
fn a_resume_keeps_its_path_and_its_start_up_file() {
    let first = ["sh", "-c", r#"PATH=$PWD/bin:$PATH BASH_ENV=start exec "$@""#, "sh"];
    let set_up =
        "mkdir bin; cp $(which cat) bin/nl; echo 'work() { nl; }' >start; echo exit >other";
    for later in ["BASH_ENV=other", "UNUSED="] {
        assert_resumes(&partly_saved("work", set_up, &first), &["env", later], "");
    }
}

#[test]
fn another_value_of_a_variable_or_a_function_that_the_command_names_is_refused() {
    let first = ["env", "PREFIX=", "BASH_FUNC_f%%=() { cat | cat; }"];
    let job = partly_saved(r#"x=PREFIX; sed "s/^/${!x}/" | f"#, ":", &first);
    let assert_others_are_refused = || {
        let run = |wrapper: [&str; 3]| job.start_under(&wrapper, "--threads 1").wait();
        run(["env", "PREFIX=new", first[2]]).assert_refused(&["the variable $PREFIX"]);
        run(["env", first[1], "BASH_FUNC_f%%=() { tac; }"])
            .assert_refused(&["exported function f"]);
    };
    assert_others_are_refused();
    assert_resumes(&job, &first, "");
    job.finish([job.start_under(&first, "")]);
    assert_others_are_refused();
}

#[test]
fn a_finished_job_says_that_it_has_not_compared_other_variables() {
    let job = four_tasks("sh m.sh", "echo cat >m.sh");
    job.finish([job.start("")]);
    job.finish([job.start_under(&["env", "WORD=new"], "")]);
    let said = job.sh("cat host-1.log");
    assert!(said.contains("is the earlier output") && said.contains("the variables"), "{said}");
}

#[test]
fn a_finished_job_is_refused_if_its_programs_or_modules_would_now_be_found_elsewhere() {
    let set_up = "mkdir bin same; cp $(which tac) bin/cat; cp $(which cat) $(which tac) same
        echo \"python3 -c 'import json'; cat\" >m.sh";
    let job = four_tasks("sh m.sh", set_up);
    job.finish([job.start("")]);
    let under = |variable: &str| {
        job.start_under(&["sh", "-c", &format!(r#"{variable} exec "$@""#), "sh"], "")
    };
    under("PATH=$PWD/bin:$PATH").wait().assert_refused(&["$PATH now leads to another cat"]);
    under("PYTHONPATH=lib").wait().assert_refused(&["$PYTHONPATH"]);
    under("BASH_ENV=start").wait().assert_refused(&["$BASH_ENV"]);
    job.finish([under("PATH=$PWD/same:$PATH:$PWD/bin PERL5LIB=lib LD_LIBRARY_PATH=same")]);
}

#[test]
fn a_variable_is_frozen_and_compared_whatever_it_is_called() {
    side_by_side(
        &["WINDOW", "TEMP", "LINES", "JOB_NAME", "ENVIRONMENT", "HOST", "TERM", "FLUX_LIMIT"],
        |name| {
            let (old, new) = (format!("{name}=a"), format!("{name}=b"));
            let named =
                partly_saved(&format!("test ${name} = a && cat"), ":", &["env", "STY=1", &old]);
            named
                .start_under(&["env", "STY=1", &new], "")
                .wait()
                .assert_refused(&[&format!("${name} has")]);
            if !["TERM", "FLUX_LIMIT"].contains(name) {
                let set_up = format!("echo 'test ${name} = a && cat' >m.sh");
                assert_resumes(
                    &partly_saved("sh m.sh", &set_up, &["env", &old]),
                    &["env", &new],
                    "",
                );
            }
        },
    );
}

#[test]
fn a_variable_in_a_sum_is_compared_though_it_has_no_dollar_sign() {
    let job = partly_saved("head -n $((N * 4))", ":", &["env", "N=1"]);
    job.start_under(&["env", "N=2"], "").wait().assert_refused(&["$N has"]);
}

#[test]
fn a_variable_that_an_exported_function_names_is_compared() {
    let function = "BASH_FUNC_f%%=() { cat $MORE; }";
    let job = partly_saved("f", ":", &["env", function]);
    job.start_under(&["env", function, "MORE=-n"], "").wait().assert_refused(&["$MORE"]);
}

#[test]
fn a_job_resumes_with_other_copies_of_its_modules_once_it_is_told_that_they_are_the_hosts_own() {
    let set_up = "mkdir -p env/1 env/2; echo 'print(input())' | tee env/1/own.py >env/2/own.py";
    let job = partly_saved("python3 -B -c 'import own'", set_up, &["env", "PYTHONPATH=env/1"]);
    job.sh("rm -r env/1");
    let later = ["env", "PYTHONPATH=env/2"];
    job.start_under(&later, "").wait().assert_refused(&["env/1"]);
    assert_resumes(&job, &later, "--host-var PYTHONPATH --host-path env");
}

#[test]
fn overwrite_takes_the_new_variables_and_does_the_work_again() {
    let job = partly_saved("sh m.sh", "echo 'sed s/^/$WORD/' >m.sh", &["env", "WORD=old"]);
    job.sh("sed -i s/^/new/ expected");
    job.finish([job.start_under(&["env", "WORD=new"], "--overwrite")]);
}

#[test]
fn the_hosts_own_variables_may_differ_and_are_not_frozen() {
    let map = "echo $SLURM_JOB_ID $TOKEN >seen; cat";
    let job = four_tasks(map, "touch fail-3").args(["--host-var", "TOKEN", "--host-path", "seen"]);
    let first = job.start_under(&["env", "SLURM_JOB_ID=1", "TOKEN=a"], "--threads 1 --keep-going");
    first.wait().assert_refused(&["task 3"]);
    job.sh("rm fail-3 ran");
    assert_resumes(&job, &["env", "SLURM_JOB_ID=2", "TOKEN=b"], "--overwrite");
    assert_eq!(job.sh("cat seen"), "2 b\n");
}

#[test]
fn a_secret_is_kept_in_one_private_file_with_its_spare_and_only_until_the_output_is_in_place() {
    let wrapper = ["env", "KEY=hunter2"];
    let job = partly_saved(r#"test "$KEY" && cat"#, ":", &wrapper);
    let holders = || job.sh("grep -rl hunter2 . | xargs -r stat -c %a");
    assert_eq!(holders(), "600\n600\n");
    job.start_under(&["env", "KEY=hunter22"], "").wait().assert_refused(&["$KEY"]);
    job.finish([job.start_under(&["env", "KEY=hunter22"], "--overwrite")]);
    assert_eq!(holders(), "");
}

/// Starts two hosts that differ in their variables.
fn start_both(job: &Job, hosts: &str, options: &str) -> [Host; 2] {
    let own = [["TAG=a", "TZ=AAA-1", "LC_ALL=C.UTF-8"], ["TAG=b", "TZ=AAA-2", "LC_ALL=C"]];
    [0, 1].map(|index| {
        let host = format!("HOST={index}");
        let options = format!("{hosts} --host-index {index} --threads 1 --start-wait 5m {options}");
        job.start_under(&[&["env", &host], &own[index][..]].concat(), &options)
    })
}

#[test]
fn all_hosts_work_with_the_planners_variables() {
    let map = "echo $TAG $(date -d @0 +%H) $(printf é | wc -m) >at-$HOST
        until [ -e go ]; do sleep 0.1; done";
    let job = Job::numbered(8, map, "");
    let hosts = start_both(&job, &Job::loopback_hosts(2), "");
    wait_until("both are at work", || job.path("at-0").exists() && job.path("at-1").exists());
    job.write("go", "");
    job.finish(hosts);
    let seen = job.sh("cat at-0 at-1");
    assert!(["a 01 1\na 01 1\n", "b 02 2\nb 02 2\n"].contains(&seen.as_str()), "{seen}");
}

#[test]
fn hosts_that_differ_in_their_locale_can_resume_their_job() {
    let (job, hosts) = (four_tasks("cat", "touch fail-3"), Job::loopback_hosts(2));
    start_both(&job, &hosts, "--keep-going")
        .into_iter()
        .for_each(|it| it.wait().assert_refused(&[]));
    job.sh("rm fail-3");
    job.finish(start_both(&job, &hosts, ""));
}

#[test]
fn nor_does_overwrite_take_their_difference_for_a_change() {
    let (job, hosts) = (four_tasks("cat", "touch fail-3"), Job::loopback_hosts(2));
    for host in start_both(&job, &hosts, "--keep-going --overwrite") {
        host.wait().assert_refused(&["task 3"]);
    }
    job.sh("rm fail-3 ran");
    job.finish(start_both(&job, &hosts, "--overwrite"));
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_host_that_joins_late_works_with_the_jobs_variables() {
    let map = "env | sed -n s/^WINDO.=//p >draft-$HOST; mv draft-$HOST at-$HOST; until [ -e go ]; do sleep 0.1; done";
    let (job, hosts) = (Job::numbered(40, map, ""), Job::loopback_hosts(2));
    let hosts = [0, 1].map(|index| {
        let options = format!("{hosts} --host-index {index} --threads 1 --start-wait 100ms");
        let host = job
            .start_under(&["env", &format!("HOST={index}"), &format!("WINDOW={index}")], &options);
        wait_until("it is at work", || job.path(&format!("at-{index}")).exists());
        host
    });
    job.write("go", "");
    job.finish(hosts);
    assert_eq!(job.sh("cat at-0 at-1"), "0\n0\n");
}

#[test]
fn it_does_no_task_with_another_value_of_a_variable_that_the_command_names() {
    let map = "echo $WORD >>words; until [ -e go ]; do sleep 0.1; done";
    let (job, hosts) = (Job::numbered(40, map, ""), Job::loopback_hosts(2));
    let start = |index| {
        let options = format!("{hosts} --host-index {index} --threads 1 --start-wait 100ms");
        job.start_under(&["env", &format!("WORD=w{index}")], &options)
    };
    let first = start(0);
    wait_until("it is at work", || job.path("words").exists());
    let mut late = start(1);
    wait_until("the other is out, or at work", || late.has_exited() || job.attempts().len() > 1);
    job.write("go", "");
    job.finish([first]);
    assert_eq!(job.sh("sort -u words"), "w0\n");
}
