//! Bad input gets a clear error and no output, and leaves no process behind.

use std::{fs, net::TcpListener};

use crate::harness::{Job, MIB, data, machine};

const MODES: [&str; 2] = ["--serial", "--nodes 3"];

fn small() -> Job {
    Job::grouping(&data::skewed(100_000)).args(["--task-size", "10000"])
}

#[track_caller]
fn assert_refused(job: &Job, words: &[&str]) {
    for mode in MODES {
        job.run(mode).assert_refused(words);
        job.assert_no_output();
    }
}

#[test]
fn a_missing_file_is_named() {
    assert_refused(&small().args(["--input", "absent.txt"]), &["absent.txt", "No such file"]);
    assert_refused(&small().args(["--share", "absent.idx"]), &["absent.idx", "No such file"]);
}

/// To remove even that, a host that is held up could take the folder from a later run.
#[test]
fn a_refused_job_leaves_nothing_but_its_secret() {
    let job = small().args(["--input", "absent.txt"]);
    // A command that is slow to plan also says so, for `logstep status`.
    let left = || job.sh("find out* ! -path 'out.state/waiting.*' | xargs");
    job.run("--nodes 2").assert_refused(&["absent.txt"]);
    assert_eq!(left(), "out.state out.state/secret\n");
    job.reset();
    for host in job.start_hosts(&[1, 1, 1], "") {
        host.wait().assert_refused(&["absent.txt"]);
    }
    assert_eq!(left(), "out.state out.state/secret\n");
}

#[test]
fn a_pipe_is_no_input_even_in_a_folder() {
    for make in ["mkdir odd; mkfifo odd/odd", "mkfifo odd"] {
        let job = small().args(["--input", "odd"]);
        job.sh(make);
        assert_refused(&job, &["odd is not a regular file"]);
    }
}

#[test]
fn an_unreadable_file_is_named() {
    let job = small();
    job.sh("chmod 000 in0");
    // Root reads anything, unless it gives up the right.
    let mortal = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"];
    let wrapper = if rustix::process::geteuid().is_root() { &mortal[..] } else { &[] };
    for mode in MODES {
        job.start_under(wrapper, mode).wait().assert_refused(&["in0", "Permission denied"]);
        job.assert_no_output();
    }
}

#[test]
fn two_shared_files_of_one_name_are_refused() {
    let job = small().args(["--share", "a/table", "b/table"]);
    job.sh("mkdir a b; echo a >a/table; echo b >b/table");
    assert_refused(&job, &["table"]);
}

#[test]
fn a_shared_file_too_big_for_the_host_is_refused() {
    let job = small().args(["--share", "huge"]);
    job.sh("truncate --size 8T huge");
    job.run("--nodes 2").assert_refused(&["8 TiB", "memory"]);
    job.assert_no_output();
}

#[test]
fn an_output_that_belongs_to_something_else_is_left_alone() {
    for (make, precious) in [("mkdir out; echo mine >out/a", "out/a"), ("echo mine >out", "out")] {
        let job = small();
        job.sh(make);
        for mode in MODES {
            job.run(mode).assert_refused(&[job.output().to_str().unwrap(), "exists"]);
            assert_eq!(fs::read_to_string(job.path(precious)).unwrap(), "mine\n");
        }
    }
}

#[test]
fn a_port_in_use_is_named() {
    let job = small();
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = squatter.local_addr().unwrap().port().to_string();
    job.run(&format!("--nodes 2 --port {port}")).assert_refused(&[&port, "in use"]);
    job.assert_no_output();
}

#[test]
fn a_budget_too_small_is_refused() {
    let job = small();
    job.run("--nodes 2 --memory 1MiB").assert_refused(&["1 MiB", "at least"]);
    job.assert_no_output();
}

#[test]
fn a_mapper_that_keeps_failing_is_named_and_the_saved_work_is_kept() {
    let mut job = Job::paced(&data::skewed(100_000), 10);
    let map = r#"echo $LOGSTEP_TASK >>ran; cat; if [ $LOGSTEP_TASK = 7 ] && [ ! -e mended ]; then
        until [ -e go ]; do sleep 0.1; done; sleep 600 & echo "disk on fire" >&2; exit 9; fi"#;
    job.set("--map", map);
    let words = ["task 7", "in0, bytes 70", "exit status: 9", "stderr:\ndisk on fire"];

    let host = job.start("--nodes 3 --save-every 100ms");
    job.await_saved_over(0);
    job.write("go", "");
    host.wait().assert_refused(&words);
    job.assert_no_output();
    assert_eq!(job.status()["state"], "failed");
    assert!(job.attempts().iter().filter(|&&task| task == 7).count() > 1, "it was not tried again");

    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    job.write("mended", "");
    job.finish([job.start("--nodes 2")]);
    assert!(saved > 0);
    assert_eq!(job.tasks_since(attempts), 10 - saved);

    job.reset();
    job.sh("rm mended");
    job.run("--serial").assert_refused(&words);
    job.assert_no_output();
}

#[test]
fn a_failing_combiner_or_reducer_is_named() {
    for option in ["--combine", "--reduce"] {
        let job = small().args([option, "cat; no-such-program"]);
        assert_refused(&job, &[option, "exit status: 127", "no-such-program: command not found"]);
    }
}

#[test]
fn nothing_from_a_failed_attempt_reaches_the_output() {
    let map = "cat; if mkdir failed.$LOGSTEP_TASK; then echo poison; exit 1; fi";
    let reduce = "cat; if mkdir failed.reduce; then echo poison; kill -9 $$; fi";
    let job = Job::grouping(&data::skewed(8 * MIB)).args(["--map", map, "--reduce", reduce]);
    job.check("--nodes 3");
}

#[test]
fn every_command_explains_itself_with_an_example() {
    let job = Job::new();
    let help = job.sh("logstep --help");
    let commands = help.split("Commands:\n").nth(1).unwrap().split("\n\n").next().unwrap();
    let names = commands.lines().filter_map(|line| line.strip_prefix("  ")?.split(' ').next());
    for name in names.filter(|name| !["", "help"].contains(name)) {
        assert!(job.sh(&format!("logstep {name} --help")).contains("Example"), "{name}");
    }
    job.sh("logstep completions bash >script && grep -q -e --task-lines script && bash -n script");
}

#[test]
fn a_dry_run_plans_for_hosts_that_do_not_exist_and_leaves_nothing() {
    let job = small();
    let before = job.sh("ls -A");
    let plan = job.sh(&format!(
        "{} stream --input in* --output out --dry-run --hosts 'n[1-1000]' --nodes 8 --memory 1GiB",
        env!("CARGO_BIN_EXE_logstep")
    ));
    assert!(plan.contains("rounds: 3 (8x32x32)"));
    assert_eq!(job.sh("ls -A"), before);
    job.args(["--input", "absent.txt"]).run("--dry-run").assert_refused(&["absent.txt"]);
}

#[test]
fn a_state_folder_with_the_users_own_runs_in_it_is_refused_and_left_alone() {
    let job = small();
    job.sh("mkdir -p mine/runs && echo reads > mine/runs/1-day.part");
    job.run("--nodes 2 --state mine").assert_refused(&["mine", "runs", "--state"]);
    assert_eq!(job.sh("find mine -type f"), "mine/runs/1-day.part\n");
}

#[test]
fn a_file_that_hides_its_size_is_no_input() {
    assert_refused(&small().args(["--input", "/proc/cpuinfo"]), &["/proc/cpuinfo", "copy it"]);
}

#[test]
fn a_program_that_its_user_cannot_read_is_refused_with_the_remedy() {
    if !machine::have_root() {
        return;
    }
    // The job's own folder may lie where no other user can go. setpriv itself can still read anything.
    let (job, folder) = (Job::new(), tempfile::tempdir_in("/tmp").unwrap());
    let said = job.sh(&format!(
        r#"cd {} && chown 65534 . && seq 9 >in && install -m 711 "$(command -v logstep)" . &&
           timeout -s KILL 100 setpriv --reuid=65534 --regid=65534 --clear-groups \
               sh -c 'exec ./logstep stream --input in --output out' 2>&1; test $? = 1"#,
        folder.path().display()
    ));
    assert!(said.contains("mode 755"), "{said}");
}

#[test]
fn a_terminal_s_escapes_in_a_file_s_name_are_not_printed_as_they_are() {
    let job = Job::new().args(["logstep", "stream", "--input", "in\x1b[2J", "--map", "false"]);
    job.write("in\x1b[2J", "line\n");
    let exit = job.run("--threads 1");
    exit.assert_refused(&[r"in\u{1b}[2J"]);
    let said = exit.stderr + &job.sh("logstep status out.state; logstep logs out.state");
    assert!(!said.contains('\x1b'), "{said:?}");
}
