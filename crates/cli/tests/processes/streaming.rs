//! `stream` with the things that users really give it: pipelines, compressed files and scripts.

use rustix::io::Errno;

use crate::{
    edits::take_the_way_out,
    harness::{
        Host, Job, MIB, Pipeline, data,
        file_faults::{Calls, Fault},
        wait_until,
    },
};

#[test]
fn a_killed_stage_of_a_pipeline_loses_no_lines() {
    let map = r#"sh -c '[ $LOGSTEP_TASK = 6 ] && mkdir once && kill -9 $$; cat' | sort"#;
    let lines: String = (1..=12).map(|line| format!("{line}\n")).collect();
    let job = Job::grouping(lines.as_bytes()).args(["--task-lines", "1", "--map", map]);
    job.check("--nodes 2");
    assert!(job.path("once").exists());
}

#[test]
fn compressed_inputs_give_the_answer_of_their_text() {
    let job = Job::grouping(&data::skewed(4 * MIB)).args(["--task-size", "300KiB", "--map", "cat"]);
    job.sh("mv in0 text");
    for pack in ["gzip <text", "zstd <text", "bgzip <text", "split -b 1M --filter gzip text"] {
        job.sh(&format!("{pack} >in0"));
        job.finish([job.start("--nodes 3 --memory 32MiB")]);
        assert_eq!(job.count("total_tasks"), (4 * MIB).div_ceil(300 << 10));
        job.reset();
    }
}

#[test]
fn a_damaged_or_binary_input_is_refused_by_name() {
    let job = Job::grouping(&data::skewed(MIB)).args(["--input", "odd.gz"]);
    for (make, why) in [
        ("gzip <in0 | head -c -1", "truncated"),
        ("bgzip <in0 | head -c -28", "truncated"),
        ("zstd <in0 | head -c -1", "truncated"),
        ("gzip <in0 | head -c -8; printf 12345678", "corrupt"),
        ("zstd <in0 | head -c -4; printf 1234", "corrupt"),
        ("gzip <in0 | tail -c +2", "corrupt"),
        ("true", "truncated"),
        ("xz <in0", "xz"),
        ("bzip2 <in0", "bzip2"),
        ("zip -q - in0", "zip"),
        ("tar cz in0", "tar"),
        ("gzip <in0 | gzip", "gzip"),
    ] {
        job.sh(&format!("({make}) >odd.gz"));
        job.run("--nodes 2").assert_refused(&["odd.gz", why]);
        job.assert_no_output();
    }
}

#[test]
fn an_edited_script_gives_neither_a_mix_nor_a_stale_output() {
    let mut job = Job::paced(&data::skewed(100_000), 10);
    let wait = "until [ $LOGSTEP_TASK -lt 3 ] || [ -e go ]; do sleep 0.1; done";
    job.set("--map", &format!("sleep 0.1; echo >>ran; {wait}; sh m.sh | tee -a log"));
    job.write("m.sh", "cat");
    let host = job.start("--nodes 2 --save-every 100ms");
    job.await_saved_over(0);
    job.sh("echo tac >m.sh; touch go");
    host.wait().assert_refused(&["m.sh", "changed while the job ran"]);
    job.run("--nodes 2").assert_refused(&["m.sh", "cannot resume"]);
    job.assert_no_output();

    job.write("m.sh", "cat");
    job.finish([job.start("--nodes 2")]);
    job.sh("echo more >>log; touch m.sh");
    job.finish([job.start("--nodes 2")]);
    job.write("m.sh", "tac");
    job.run("--nodes 2").assert_refused(&["m.sh"]);
}

#[test]
fn a_mended_reducer_script_keeps_the_maps_work() {
    let job = Job::stream(&[&data::skewed(100_000)], Pipeline::default());
    let job = job.args([
        "--task-size",
        "10000",
        "--map",
        "echo 0 >>ran; sleep 0.1; cat",
        "--reduce",
        "sh r.sh",
    ]);
    job.write("r.sh", "until [ -e go ]; do sleep 0.1; done; exit 3");
    let host = job.start("--nodes 2 --save-every 1ms");
    job.await_saved_over(0);
    job.write("go", "");
    host.wait().assert_refused(&["exit status: 3"]);
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    assert!(saved > 0);
    job.write("r.sh", "cat");
    job.finish([job.start("--nodes 2")]);
    assert_eq!(job.attempts().len() - attempts, job.count("total_tasks") - saved);
}

#[test]
fn a_folder_or_a_list_of_tiny_files_is_batched_and_every_change_is_noticed() {
    for input in ["in", "@list"] {
        let job = Job::new().args(["logstep", "stream", "--input", input, "--map", "cat"]);
        // `a-b` comes before `a/` in byte order, though not name by name.
        job.sh(r"mkdir -p in/a/deep in/a-b in/empty; ln -s ../a-b in/a/link
            for i in $(seq 400); do for d in a a/deep a-b; do printf 'k\t%s' $d$i >in/$d/.$i; done
                echo >>in/a/.$i; done
            seq 100000 | gzip >in/a/large; find -L in -type f | sort >list
            xargs gzip -dcf <list | sort -s -k1,1 >expected");
        job.finish([job.start("--nodes 2")]);
        assert!(job.count("total_tasks") < 12);
        job.sh(if input == "in" { "touch in/a/deep/.7x" } else { "sed -i '5{h;d};6G' list" });
        job.run("--nodes 2").assert_refused(&["the list of files"]);
        job.sh("echo >>in/a/deep/.7");
        job.run("--nodes 2").assert_refused(&["in/a/deep/.7 was"]);
    }
    let job = Job::grouping(b"line\n").args(["--input", "."]);
    job.run("--nodes 2").assert_refused(&["its own", "out"]);
}

#[test]
fn whole_files_are_a_task_each_and_are_passed_as_they_are() {
    let map = r#"[ $LOGSTEP_TASK = 3 ] && exec <"$LOGSTEP_INPUT"; echo "$LOGSTEP_INPUT $(cksum)""#;
    let job =
        Job::new().args(["logstep", "stream", "--input", "in", "--whole-files", "--map", map]);
    job.sh(r#"mkdir in; : >in/empty; printf open >in/line; seq 9 | gzip >in/packed
        seq 1000000 | xz -0 >in/unread; for f in in/*; do echo "$f $(cksum <$f)"; done >expected"#);
    job.check("--serial");
    job.finish([job.start("--nodes 2")]);
    assert_eq!(job.count("total_tasks"), 4);
}

#[test]
fn a_list_that_cannot_be_read_twice_is_refused() {
    let job = Job::new().args(["bash", "-c", r#"logstep stream --input @<(echo a) "$@""#, "bash"]);
    job.write("a", "line\n");
    job.run("").assert_refused(&["not a regular file", "save it to a file"]);
}

/// A job whose mapper has saved three of its four tasks, when started under `wrapper`.
pub fn partly_saved(map: &str, set_up: &str, wrapper: &[&str]) -> Job {
    let map = format!("echo $LOGSTEP_TASK >>ran; [ ! -e fail-$LOGSTEP_TASK ] && {map}");
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--task-lines", "1"]);
    let job = job.args(["--map", &map]);
    job.sh(&format!("seq 4 | tee in >expected; touch fail-3; {set_up}"));
    job.start_under(wrapper, "--threads 1 --keep-going").wait().assert_refused(&["task 3"]);
    job.sh("rm fail-3 ran");
    job
}

#[test]
fn a_script_that_cannot_be_seen_for_once_costs_no_saved_work() {
    let with_path = ["sh", "-c", r#"PATH=$PWD/bin:$PATH exec "$@""#, "sh"];
    let job = partly_saved(
        "flaky",
        "mkdir bin; echo cat >bin/flaky.sh; ln -s flaky.sh bin/flaky
        sed -i '1i#!/bin/sh' bin/flaky.sh; chmod +x bin/flaky.sh",
        &with_path,
    );
    job.run("--overwrite").assert_refused(&["cannot find the script", "bin/flaky"]);
    let failing = job.preload("flaky_stat");
    let wrapper = [&with_path[..], &["env", &failing]].concat();
    job.start_under(&wrapper, "--overwrite").wait().assert_refused(&["bin/flaky", "Input/output"]);
    job.finish([job.start_under(&with_path, "--overwrite --threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_resume_refuses_another_helper_variable_or_exported_function() {
    let set_up = r#"mkdir bin; echo 'sh "$(dirname "$0")/h.sh"' >bin/m.sh; echo cat >bin/h.sh"#;
    let environment = |prefix, body| ["env", prefix, body];
    let first = environment("PREFIX=", "BASH_FUNC_f%%=() { cat | cat; }");
    let job = partly_saved(r#"sh bin/m.sh | sed "s/^/$PREFIX/" | f"#, set_up, &first);
    let run = |wrapper: [&str; 3]| job.start_under(&wrapper, "--threads 1").wait();
    run(environment("PREFIX=new", first[2])).assert_refused(&["the variable $PREFIX"]);
    run(environment(first[1], "BASH_FUNC_f%%=() { tac; }")).assert_refused(&["exported functions"]);
    job.write("bin/h.sh", "tac\n");
    run(first).assert_refused(&["bin/h.sh"]);
    job.write("bin/h.sh", "cat\n");
    job.finish([job.start_under(&first, "--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

/// Its mapper may run `./once`, which prints its input, but is killed instead the first time.
pub fn with_a_program_that_is_killed_once(map: &str) -> Job {
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", map]);
    job.sh(r#"seq 4 | tee in >expected
        printf '#!/bin/sh\n! mkdir killed 2>/dev/null || kill -9 $$; cat' >once; chmod +x once"#);
    job
}

#[test]
fn a_function_is_checked_also_if_only_the_environment_names_or_defines_it() {
    let exported = ["env", "WORK=work", "BASH_FUNC_work%%=() { ./once | cat; }"];
    for (map, wrapper) in [("$WORK", &exported[..]), ("work", &["env", "BASH_ENV=./start"])] {
        let job = with_a_program_that_is_killed_once(map);
        job.write("start", "work() { ./once | cat; test $BASH_SOURCE = ./start; }\n");
        job.finish([job.start_under(wrapper, "--threads 1")]);
    }
}

#[test]
fn a_killed_program_is_seen_however_its_text_is_run() {
    let wrapper = ["env", "BASH_ENV=./start", "BASH_FUNC_step1%%=() { ./once | cat; }"];
    for map in ["e=eval; command $e './once | cat'", "step$((0 + 1))", "work"] {
        let job = with_a_program_that_is_killed_once(map);
        job.write("start", "shopt -s expand_aliases; alias work='./once | cat'\n");
        job.finish([job.start_under(&wrapper, "--threads 1")]);
    }
}

#[test]
fn an_exported_function_keeps_its_accents_if_a_sourced_file_calls_it() {
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", ". ./calls"]);
    job.sh("echo a >in; echo é→ >expected; echo work >calls");
    job.finish([job.start_under(&["env", "BASH_FUNC_work%%=() { sed s/a/é→/; }"], "--threads 1")]);
}

#[test]
fn a_host_with_another_value_of_a_named_variable_is_refused_and_does_no_task() {
    let job = Job::numbered(40, "touch at-$TAG; until [ -e go ]; do sleep 0.1; done", "");
    let hosts = Job::loopback_hosts(2);
    let start = |index| {
        let options = format!("{hosts} --host-index {index} --threads 1 --start-wait 100ms");
        job.start_under(&["env", &format!("TAG={index}")], &options)
    };
    let first = start(0);
    wait_until("the job runs", || job.path("at-0").exists());
    let other = start(1);
    let has_ended = || job.sh("cat host-*.log").contains("$TAG");
    wait_until("it is refused or at work", || has_ended() || job.path("at-1").exists());
    job.write("go", "");
    other.wait().assert_refused(&["write `$(printenv TAG)`"]);
    job.finish([first]);
    assert!(!job.path("at-1").exists());
}

#[test]
fn a_variable_that_only_a_script_names_does_not_keep_a_job_from_resuming() {
    let job = partly_saved("sh m.sh", "echo 'echo $SESSION >&2; cat' >m.sh", &["env", "SESSION=1"]);
    job.finish([job.start_under(&["env", "SESSION=2"], "--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn an_exported_function_is_checked_however_it_is_called() {
    let functions = [
        "env",
        "BASH_FUNC_f%%=() { sh -c '! mkdir once || kill -9 $$; cat' | cat; }",
        // As on Red Hat.
        "BASH_FUNC_which%%=() { (alias; eval $(echo declare -f)) | cat >/dev/null; }",
    ];
    for map in [
        "source ./calls.sh",
        "step=f; $step",
        "for step in f; do $step; done",
        "which cat && f",
        "source ./own.sh; source ./calls.sh; test -e own",
    ] {
        let job = Job::grouping(b"a\nb\n").args(["--map", map]);
        job.sh("echo f >calls.sh; echo 'f() { touch own; cat; }' >own.sh");
        job.finish([job.start_under(&functions, "--threads 1")]);
    }
}

#[test]
fn what_eval_is_given_is_run_though_the_shell_is_held_up_as_it_asks_for_the_checked_text() {
    let job = Job::stream(&[b"line\n"], Pipeline { map: "eval 'echo first'; cat", reduce: "" });
    job.finish([job.start_under(&["env", &job.preload("slow_redirections")], "--nodes 1")]);
}

#[test]
fn a_slow_command_has_its_files_to_itself() {
    // A task is overdue after half a second.
    let slow = "[ $LOGSTEP_TASK != 0 ] || ! mkdir first 2>/dev/null ||
        for _ in $(seq 80); do [ $(grep -c '^0' ran) = 1 ] || break; sleep 0.1; done";
    let job = Job::numbered(10, slow, "");
    job.run("--threads 2").assert_success();
    assert!(job.sh("grep -c ^0 ran") == "1\n", "a second attempt was started beside the first");
}

#[test]
fn a_resume_never_mixes_two_versions_of_a_data_file_or_a_program() {
    let with_path = ["sh", "-c", r#"PATH=$PWD/bin:$PATH exec "$@""#, "sh"];
    let set_up = "echo 'tool s/^/$(cat word)/' >m.sh; : >word; mkdir bin; cp $(which sed) bin/tool";
    let job = partly_saved("sh m.sh", set_up, &with_path);
    let run = |options| job.start_under(&with_path, options);
    job.sh("echo new >word; echo >>bin/tool");
    run("--threads 1").wait().assert_refused(&["word of --map", "the program tool"]);
    job.sh(": >word; cp $(which sed) bin/tool");
    job.finish([run("--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_resume_never_mixes_two_versions_of_an_input_that_every_task_reads() {
    let map = r#"[ ! -e fail-$LOGSTEP_TASK ] && paste - in/wildtype"#;
    let job =
        Job::new().args(["logstep", "stream", "--input", "in", "--whole-files", "--map", map]);
    job.sh("mkdir in; echo 1 >in/sample; echo old >in/wildtype; touch fail-1");
    job.run("--threads 1 --keep-going").assert_refused(&["task 1"]);
    job.sh("rm fail-1; echo new >in/wildtype");
    job.run("--threads 1").assert_refused(&["the file in/wildtype"]);
}

#[test]
fn a_resume_never_mixes_two_versions_of_a_script_that_the_environment_leads_to() {
    let set_up = "mkdir lib; echo 'print(input())' >lib/own.py; echo K=1 | tee start >copy";
    let wrapper = ["env", "PYTHONPATH=lib", "BASH_ENV=start"];
    let job = partly_saved("python3 -B -c 'import own'", set_up, &wrapper);
    job.sh("cp lib/own.py kept; echo 'print(0)' >lib/own.py; echo K=2 >start");
    let refused = job.start_under(&wrapper, "--threads 1").wait();
    refused.assert_refused(&["$PYTHONPATH/own.py", "the script $BASH_ENV"]);
    job.sh("cp kept lib/own.py");
    job.finish([job.start_under(&["env", "PYTHONPATH=lib", "BASH_ENV=copy"], "--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_start_up_file_that_comes_or_goes_as_the_job_runs_does_not_pass_for_unchanged() {
    for (set_up, map, error) in [
        ("echo K=1 >start", "rm -f start", "$BASH_ENV: this host has none"),
        (":", "echo K=1 >start", "$BASH_ENV changed"),
    ] {
        let job = Job::numbered(2, map, "");
        job.sh(set_up);
        job.start_under(&["env", "BASH_ENV=start"], "--threads 1").wait().assert_refused(&[error]);
    }
}

#[test]
fn a_start_up_file_that_comes_or_goes_before_a_resume_does_not_pass_for_unchanged() {
    let wrapper = ["env", "BASH_ENV=start"];
    let (make, delete) = ("echo K=1 >start", "rm -f start");
    for (before, after) in [(make, delete), (delete, make)] {
        let job = partly_saved("cat", before, &wrapper);
        job.sh(after);
        job.start_under(&wrapper, "--threads 1").wait().assert_refused(&["the script $BASH_ENV"]);
        job.sh(before);
        job.finish([job.start_under(&wrapper, "--threads 1")]);
        assert_eq!(job.attempts(), [3]);
    }
}

#[test]
fn a_resume_never_mixes_two_versions_of_a_file_that_a_module_names() {
    let wrapper = ["env", "PYTHONPATH=top/lib"];
    for (file, set_up) in [
        ("data/table", r#"echo '"/../data/table"' >lib/own.py"#),
        ("data/table", r#"echo '"data", "table"' >lib/own.py"#),
        ("data/table", r#"echo '"table"' >data/own.py; ln -s ../data/own.py lib"#),
        (
            "lib/table",
            r#"echo '"table"' >lib/own.py; mkdir lib/a.dist-info; echo a.py,, >lib/a.dist-info/RECORD"#,
        ),
    ] {
        let set_up = format!("mkdir -p top/lib top/data; cd top; echo old >{file}; {set_up}");
        let job = partly_saved("python3 -B -c 'import own' && cat", &set_up, &wrapper);
        job.sh(&format!("echo new >top/{file}"));
        job.start_under(&wrapper, "--threads 1").wait().assert_refused(&[file]);
    }
}

#[test]
fn a_module_is_held_to_one_version_however_it_is_loaded_by_name() {
    let wrapper =
        ["env", "PYTHONPATH=lib", "PERL5LIB=lib", "AWKPATH=lib", "RUBYLIB=lib", "NODE_PATH=lib"];
    for (map, text, file) in [
        ("python3 -B m", r#"__import__("own")"#, "own.py"),
        ("perl m", r#"require "own.pl";"#, "own.pl"),
        ("perl m", "use parent qw(Own);", "Own.pm"),
        ("python3 -B m", "import importlib\nimportlib.import_module(\n\"own\"\n)", "own.py"),
        ("python3 -B m", "name = \"own\"\n__import__(name)", "own.py"),
        ("python3 -B m own", "import sys; __import__(sys.argv[1])", "own.py"),
        ("perl m", r#"require("own.pl");"#, "own.pl"),
        ("perl -MOwn m", "", "Own.pm"),
        // These need not be installed.
        ("if false; then awk -f own.awk; fi", "", "own.awk"),
        ("if false; then ruby m; fi", r#"require "own""#, "own.rb"),
        ("if false; then node m; fi", r#"require("own-tools")"#, "own-tools.js"),
    ] {
        let job = Job::numbered(2, &format!("{map}; sed -i s/1/11/ l?b/*"), "");
        job.sh(&format!("mkdir lib; echo '1;' >lib/{file}; echo '{text}' >m"));
        let host = job.start_under(&wrapper, "--threads 1");
        host.wait().assert_refused(&[&format!("{file} changed")]);
    }
}

#[test]
fn a_job_resumes_with_other_copies_of_what_the_environment_leads_to() {
    let set_up = r#"for n in 1 2; do
        mkdir $n; echo 'print(input())' >$n/own.py; echo "export SLURM_JOB_ID=$n" >$n/start
        echo 'for f in "$SITE"/*.sh; do :; done' >>$n/start
    done; : >submit.sh"#;
    for later in ["BASH_ENV=2/start", "BASH_ENV="] {
        let first = ["env", "PYTHONPATH=1", "BASH_ENV=1/start"];
        let job = partly_saved("python3 -B -c 'import own'", set_up, &first);
        job.sh("rm -r 1; echo : >submit.sh");
        let start = || job.start_under(&["env", "PYTHONPATH=2", later], "--threads 1");
        if later == "BASH_ENV=" {
            start().wait().assert_refused(&["the script $BASH_ENV", "is now not given"]);
            take_the_way_out(&job);
        }
        job.finish([start()]);
        assert_eq!(job.attempts(), [3]);
    }
}

#[test]
fn hosts_work_together_with_their_own_copies_of_what_the_environment_leads_to() {
    let map = "python3 -B -c 'import own'; touch at-$SLURM_NODEID
        until [ -e go ]; do sleep 0.1; done";
    let job = Job::numbered(8, map, "");
    job.sh("for n in 0 1; do mkdir $n; : >$n/own.py; echo SLURM_NODEID=$n >$n/start; done");
    let hosts = Job::loopback_hosts(2);
    let hosts = [0, 1].map(|index| {
        let (modules, file) = (format!("PYTHONPATH={index}"), format!("BASH_ENV={index}/start"));
        let options = format!("{hosts} --host-index {index} --threads 1");
        job.start_under(&["env", &modules, &file], &options)
    });
    wait_until("both are at work", || job.path("at-0").exists() && job.path("at-1").exists());
    job.write("go", "");
    job.finish(hosts);
}

#[test]
fn an_attempt_checks_the_module_that_its_own_environment_leads_to() {
    for (text, is_same) in [("pass", true), ("other = 1", false)] {
        // The copy that was planned gives way to another.
        let map = "python3 -B -c 'import own'; [ ! -e later ] || { rmdir a; mv later a; rm b/*; }";
        let job = Job::numbered(2, map, "");
        job.sh(&format!(
            "mkdir a b; echo pass >b/own.py; mkdir later; echo '{text}' >later/own.py"
        ));
        let host = job.start_under(&["env", "PYTHONPATH=a:b"], "--threads 1");
        if is_same {
            job.finish([host]);
        } else {
            host.wait().assert_refused(&["$PYTHONPATH/own.py differs"]);
        }
    }
}

#[test]
fn a_large_package_on_the_pythonpath_is_planned_and_an_installed_one_is_left_out() {
    // Each module is in a folder of its own, and imports the next.
    let set_up = r#"mkdir -p deps/tool-1.dist-info deps/tool; : >deps/tool/core.py
        echo tool/core.py,, >deps/tool-1.dist-info/RECORD
        (cd deps; mkdir $(seq -f p%g 1000); for n in $(seq 1000); do
            echo "if 0: import p$((n + 1)), tool" >p$n/__init__.py; done)"#;
    let wrapper = ["env", "PYTHONPATH=deps"];
    let job = partly_saved("python3 -B -c 'import p1' && cat", set_up, &wrapper);
    job.sh("echo >>deps/tool/core.py");
    job.finish([job.start_under(&wrapper, "--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_script_that_the_mapper_writes_for_itself_does_not_keep_a_job_from_resuming() {
    let job = partly_saved(
        "python3 m.py",
        r#"mkdir work; cat >m.py <<E
import os
path = os.path.join("work", "plot.R")
with open(path, "w") as file: file.write("echo " + input())
os.system("sh " + path)
E"#,
        &[],
    );
    job.finish([job.start("--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn commands_do_not_read_the_bashrc_under_ssh() {
    let as_sshd = r#"HOME=$PWD SSH_CLIENT='127.0.0.1 1 22' exec env -u SHLVL "$@""#;
    for start_up in ["BASH_ENV=", "BASH_ENV=./start", "UNUSED="] {
        let job = Job::grouping(b"a\nb\n").args(["--map", "cat"]);
        job.sh("echo 'echo Welcome' >.bashrc; : >start");
        job.finish([job.start_under(&["sh", "-c", as_sshd, "sh", start_up], "--threads 1")]);
    }
}

#[test]
fn a_log_that_the_job_has_made_does_not_keep_it_from_resuming_after_a_kill() {
    let job = partly_saved("{ L=notes; [ -e quiet ] || echo >>$L; cat; }", ":", &[]);
    // It is as if this launch had been killed before any attempt could see the log grow.
    job.sh("touch quiet fail-3");
    job.run("--threads 1 --keep-going").assert_refused(&["task 3"]);
    job.sh("rm fail-3 ran; echo >>notes");
    job.finish([job.start("--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn the_jobs_own_messages_do_not_keep_it_from_resuming_though_a_command_has_their_name() {
    let wrapper = ["bash", "-c", r#""$@" -q 2>>log || { cat log >&2; exit 1; }"#, "bash"];
    let job = partly_saved("sed s/log/ln/", ":", &wrapper);
    job.finish([job.start_under(&wrapper, "--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_changed_data_file_costs_the_saved_work_only_if_the_user_says_so() {
    let changed = || {
        let job = partly_saved(r#"sed "s/^/$(cat word)/""#, ": >word", &[]);
        job.write("word", "new\n");
        job
    };
    let job = changed();
    job.sh("sed -i s/^/new/ expected");
    job.finish([job.start("--threads 1 --overwrite")]);

    let job = changed();
    job.run("--threads 1").assert_refused(&["the file word"]);
    job.sh("sed -i s/4/new4/ expected; way=$(grep -oh 'mkdir -p [^`]*' host-*.log); cd out.state; $way");
    job.finish([job.start("--threads 1")]);
    job.sh("test ! -e out.state/scratch");
}

#[test]
fn a_log_that_a_program_writes_by_itself_does_not_keep_a_job_from_resuming() {
    let job = partly_saved(
        "dd status=none of=notes oflag=append conv=notrunc if=in && cat",
        ": >notes",
        &[],
    );
    job.finish([job.start("--threads 1")]);
    assert_eq!(job.attempts(), [3]);
    job.finish([job.start("--threads 1")]);
}

#[test]
fn a_resume_never_mixes_two_values_of_a_variable_that_a_script_reads() {
    let old = ["env", "WORD="];
    let job = partly_saved("sh m.sh", "echo 'sed s/^/$WORD/' >m.sh", &old);
    job.start_under(&["env", "WORD=new"], "--threads 1").wait().assert_refused(&["$WORD"]);
    job.finish([job.start_under(&old, "--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_new_script_keeps_a_job_from_resuming_only_if_a_pattern_takes_it() {
    let job = partly_saved("for x in *.sh; do sh $x; done", "echo cat >m.sh", &[]);
    job.write("plot.sh", "true\n");
    job.run("--threads 1").assert_refused(&["plot.sh"]);

    let job = partly_saved("for x in m; do sh $x.sh; done", "echo cat >m.sh", &[]);
    job.sh("echo true >plot.sh; echo tac >m.sh");
    job.run("--threads 1").assert_refused(&["m.sh"]);
    job.write("m.sh", "cat\n");
    job.finish([job.start("--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_function_from_bash_env_is_the_one_that_bash_would_run() {
    let job = Job::grouping(b"a\nb\n").args(["--map", "work; trap - EXIT"]);
    let start = || job.start_under(&["env", "BASH_ENV=./start"], "--threads 1");
    job.write("start", "work() { cat; }; [ -z \"$LOGSTEP_TASK\" ] || work() { echo other; }\n");
    start().wait().assert_refused(&["defines `work` otherwise"]);
    job.write("start", "work() { cat; }; [[ $0 != bash ]] || trap 'echo exit 9' EXIT\n");
    job.finish([start()]);
}

#[test]
fn a_trap_from_bash_env_may_deal_with_a_failure() {
    let start = |file: &str| {
        let job = Job::grouping(b"a\nb\n").args(["--map", "cat"]);
        job.write("start", file);
        let host = job.start_under(&["env", "BASH_ENV=./start"], "--threads 1");
        (job, host)
    };
    for file in [
        "trap 'rmdir absent 2>/dev/null || true' EXIT",
        r#"trap "rmdir 'absent $$' || true" EXIT"#,
        "set -eu; tidy() { if ls absent; then exit 1; fi; }; trap 'tidy $?' EXIT",
        // It cannot be rewritten, and so stays as it is.
        "trap : DEBUG",
        // So does this, whose function is another in each shell.
        r#"eval "tidy() { [ $$ = \$\$ ] || exit 1; }"; trap tidy EXIT"#,
    ] {
        let (job, host) = start(file);
        job.finish([host]);
    }
    let (_job, host) = start(r#"trap 'sh -c "kill -9 \$\$" | cat' EXIT"#);
    host.wait().assert_refused(&["signal 9"]);
}

#[test]
fn a_killed_program_is_seen_though_bash_env_redirects_stderr() {
    for map in [r#"echo "$(./once | cat)""#, "eval 'cat <(./once)'"] {
        let job = with_a_program_that_is_killed_once(map);
        job.write("start", "exec 2>>site.log; trap : EXIT\n");
        job.finish([job.start_under(&["env", "BASH_ENV=./start"], "--threads 1")]);
    }
}

#[test]
fn a_log_that_only_the_reducer_writes_does_not_keep_a_job_from_resuming() {
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--task-lines", "1"]);
    let map = "echo $LOGSTEP_TASK >>ran; sh job.sh map";
    let job = job.args(["--map", map, "--reduce", "sh job.sh reduce"]);
    job.sh("seq 4 | tee in >expected; : >notes");
    let log = "dd status=none of=notes oflag=append conv=notrunc if=in";
    let wait = "until [ -e go ]; do sleep 0.1; done";
    job.write("job.sh", format!("[ $1 = map ] || {{ {wait}; {log}; [ -e mended ]; }} && cat"));
    let host = job.start("--threads 1 --save-every 1ms");
    wait_until("all are mapped", || job.path("ran").exists() && job.attempts().len() >= 4);
    job.write("go", "");
    host.wait().assert_refused(&["exit status: 1"]);
    job.write("mended", "");
    job.finish([job.start("--threads 1")]);
}

#[test]
fn a_resume_never_mixes_an_installed_program_with_the_systems() {
    let with_path = ["sh", "-c", r#"PATH=$PWD/bin:$PATH exec "$@""#, "sh"];
    let set_up = "mkdir bin; cp $(which cat) bin/nl";
    let job = partly_saved("nl", set_up, &with_path);
    job.run("--threads 1").assert_refused(&["the program nl"]);
    let job = partly_saved("nl", set_up, &[]);
    job.start_under(&with_path, "--threads 1").wait().assert_refused(&["the program nl"]);
}

#[test]
fn a_large_file_that_is_copied_anew_does_not_keep_a_job_from_resuming() {
    let job = partly_saved("head -c 0 table && cat", "truncate -s 20M table", &[]);
    job.sh("touch -d yesterday table");
    job.finish([job.start("--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_table_that_changed_under_discarded_work_is_compared_again() {
    let map = r#"{ [ ! -e edit ] || cp in wor?; sed "s/^/$(head -1 word)/"; }"#;
    let mut job = partly_saved(map, "touch word edit", &[]);
    job.sh("rm edit; touch fail-3");
    job.set("--map", r#"[ ! -e fail-$LOGSTEP_TASK ] && sed "s/^/$(head -1 word)/""#);
    job.run("--threads 1 --keep-going --overwrite").assert_refused(&["task 3"]);
    job.sh("rm fail-3; echo new >word");
    job.run("--threads 1").assert_refused(&["the file word"]);
}

#[test]
fn no_launch_begins_while_it_cannot_forget_what_changed_under_discarded_work() {
    let mut job = partly_saved("{ cp in wor?; head -1 word; }", "touch word", &[]);
    job.set("--map", "head -1 word");
    let (calls, fault) = (Calls::all("[ru][mn]*", "*/varies-*"), Fault::Error(Errno::ACCESS));
    let exit = job.start_faulty(calls, fault, "--threads 1 --overwrite").wait();
    exit.assert_refused(&["cannot clear the scratch folder"]);
}

#[test]
fn a_function_that_cannot_be_checked_is_no_obstacle_unless_a_variable_calls_it() {
    let wrapper = ["env", "BASH_FUNC_busy%%=() { jobs; }", "NOTE=busy day"];
    let job = Job::stream(&[b"line\n"], Pipeline { map: "echo $NOTE >&2; cat", reduce: "" });
    job.finish([job.start_under(&wrapper, "--nodes 1")]);
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", "$NOTE || cat"]);
    job.write("in", "line\n");
    job.start_under(&wrapper, "--nodes 1").wait().assert_refused(&["cannot check", "busy"]);
}

#[test]
fn a_module_that_is_never_loaded_can_be_excused_as_the_job_runs_and_at_its_resume() {
    let wrapper = ["env", "PYTHONPATH=lib"];
    let map =
        "python3 -c 'plot = 1' && { [ $LOGSTEP_TASK != 3 ] || echo | tee -a l?b/* >&2; } && cat";
    let job = partly_saved(map, "mkdir lib; echo 1 >lib/plot.py", &wrapper);
    let start = || job.start_under(&wrapper, "--threads 1");
    start().wait().assert_refused(&["$PYTHONPATH/plot.py changed"]);
    start().wait().assert_refused(&["cannot resume", "$PYTHONPATH/plot.py"]);
    take_the_way_out(&job);
    job.finish([start()]);
}

#[test]
fn a_resume_never_mixes_two_versions_of_a_file_in_the_folder_above_a_script() {
    let set_up =
        r#"mkdir -p top/bin top/data; : >top/data/table; echo '"data", "table"' >top/bin/m.py"#;
    let job =
        partly_saved("python3 link && cat", &format!("{set_up}; ln -s top/bin/m.py link"), &[]);
    job.write("top/data/table", "new\n");
    job.run("--threads 1").assert_refused(&["data/table"]);
}

#[test]
fn a_start_up_file_counts_if_only_one_launch_has_the_variable_and_once_the_job_has_finished() {
    let job = partly_saved("cat", "echo K=1 >start", &[]);
    let start = || job.start_under(&["env", "BASH_ENV=start"], "--threads 1");
    start().wait().assert_refused(&["the script $BASH_ENV", "was not given"]);
    take_the_way_out(&job);
    job.finish([start()]);
    job.finish([start()]);
    job.write("start", "K=2\n");
    start().wait().assert_refused(&["the script $BASH_ENV"]);
    take_the_way_out(&job);
    job.finish([start()]);
    job.finish([start()]);
    job.write("start", "K=3\n");
    start().wait().assert_refused(&["the script $BASH_ENV"]);
}

#[test]
fn the_way_out_of_a_resume_covers_no_later_edit_unless_the_user_asks_for_that() {
    let job = partly_saved("cat word >&2 && cat", ": >word", &[]);
    job.sh("touch fail-3; echo one >word");
    job.run("--threads 1").assert_refused(&["the file word"]);
    take_the_way_out(&job);
    job.run("--threads 1").assert_refused(&["task 3"]);
    job.sh("rm fail-3; echo two >word");
    job.run("--threads 1").assert_refused(&["the file word"]);
    job.sh("mkdir out.state/$(grep -oh 'or make [^ ]*' host-*.log | cut -c9- | sort -u)");
    job.write("word", "three\n");
    job.finish([job.start("--threads 1")]);
}

#[test]
fn a_late_host_whose_start_up_file_is_excused_exits_with_the_others_and_no_rerun_is_excused() {
    let (job, other) = with_an_excused_host("BASH_ENV=start", "$BASH_ENV differs");
    other.wait().assert_success();
    let rerun = job.start_under(&["env", "BASH_ENV=start"], "--threads 1");
    rerun.wait().assert_refused(&["the script $BASH_ENV"]);
}

/// Runs a job whose second host comes late and `differs`, is refused with an `error`, is excused, and is
/// a member at the end. Gives that host once the answer is there.
fn with_an_excused_host(differs: &str, error: &str) -> (Job, Host) {
    let job = Job::numbered(400, "sh m.sh; [ -e go ] || sleep 0.5", "");
    job.sh("echo WORD=1 >start; echo ': $WORD; touch at-$SLURM_NODEID' >m.sh");
    let hosts = Job::loopback_hosts(2);
    let options = |index| format!("{hosts} --host-index {index} --threads 1 --start-wait 100ms");
    let first = job.start_under(&["env", "SLURM_NODEID=0"], &options(0));
    wait_until("the job runs", || job.path("at-0").exists());
    let other = job.start_under(&["env", "SLURM_NODEID=1", differs], &options(1));
    let is_refused = || other.stderr().contains(error);
    wait_until("it is refused or at work", || is_refused() || job.path("at-1").exists());
    assert!(!job.path("at-1").exists());
    take_the_way_out(&job);
    wait_until("it is at work", || job.path("at-1").exists());
    wait_until("it is back", || {
        other.stderr().contains("passed its trial") && job.count("live_nodes") == 2
    });
    job.write("go", "");
    job.finish([first]);
    (job, other)
}

#[test]
fn a_host_with_another_variable_of_a_script_does_no_task_until_it_is_excused() {
    let (_job, other) = with_an_excused_host("WORD=1", "$WORD that --map reads differs");
    other.wait().assert_success();
}

#[test]
fn a_resume_never_mixes_two_values_of_a_variable_that_another_one_names() {
    for map in ["{ x=K; echo $((x)); }", "{ x=K; echo ${!x}; }"] {
        let job = partly_saved(map, ":", &["env", "K=1"]);
        job.start_under(&["env", "K=2"], "--threads 1").wait().assert_refused(&["$K"]);
    }
}

#[test]
fn the_files_that_logstep_has_made_for_another_job_are_not_taken_for_input() {
    let job = Job::new().args(["logstep", "stream", "--input", "data"]);
    job.sh("mkdir data; seq 9 >data/secret; : >data/checksums.tsv; seq 9 >expected
            ! logstep stream --input data --output data/out");
    job.run("").assert_refused(&["data/out.state", "state folder of a job"]);
    job.sh("rm -r data/out.state; logstep stream --input data --output one; mv one data");
    job.run("").assert_refused(&["data/one", "part-*"]);
    job.sh("rm -r data/one");
    job.finish([job.start("")]);
}

/// Its first attempt sends SIGINT to `whom`, as a scheduler might, and a program then ends early with 0.
pub fn interrupted_once(whom: &str) -> Job {
    let job = Job::grouping(b"a\nb\n").args(["--map", "sh tool $$"]);
    let wait = "until grep -q '^State:.[SZ]' /proc/$1/status; do :; done";
    job.write(
        "tool",
        format!("trap 'exit 0' INT; if mkdir once; then {wait}; kill -INT {whom}; fi; cat"),
    );
    job
}

#[test]
fn a_task_does_not_count_if_its_shell_is_interrupted_and_a_program_takes_that_calmly() {
    let job = interrupted_once("$1 $$");
    job.finish([job.start("--nodes 1 --threads 1")]);
}

#[test]
fn a_command_that_ends_calmly_does_not_count_if_its_node_gets_the_signal_too() {
    // No shell is left to die of it. The output stays open until the node has had it.
    let program_first = "(while kill -0 $$ 2>/dev/null; do :; done; kill -$1 $PPID) & kill -$1 $$";
    for (option, signal, send) in [
        ("--map", "INT", "kill -$1 $PPID $$"),
        ("--map", "TERM", program_first),
        ("--combine", "USR1", "kill -$1 $PPID $$"),
        ("--reduce", "TERM", "kill -$1 $PPID $$"),
    ] {
        let job = Job::grouping(b"a\nb\n").args(["--task-lines", "1"]);
        let job = job.args([option, &format!("exec sh tool {signal}")]);
        let is_due = r#"[ "$LOGSTEP_TASK" != 0 ] && mkdir once"#;
        job.write("tool", format!("trap 'exit 0' $1; if {is_due}; then {send}; fi; cat"));
        job.run("--nodes 1 --threads 1").assert_code(75);
        assert!(option != "--map" || job.count("saved_tasks") == 1);
        job.finish([job.start("--nodes 1 --threads 1")]);
    }
}

/// Its mapper reads only the start of the file `R1`, after it has run `first`.
fn reading_a_header(first: &str) -> Job {
    let map = format!(r#"{first}; head -c 100 "$LOGSTEP_INPUT" | wc -c"#);
    let job = Job::new().args(["logstep", "stream", "--input", "R1", "--whole-files"]);
    job.sh("truncate -s 50M R1; echo 100 >expected");
    job.args(["--map", &map])
}

#[test]
fn the_rest_of_a_whole_file_that_its_mapper_has_left_unread_does_not_time_out() {
    let job = reading_a_header(":");
    let slow = job.preload("slow_reads");
    job.finish([job.start_under(&["env", &slow], "--nodes 1 --threads 1 --task-timeout 5s")]);
}

#[test]
fn a_read_of_that_rest_times_out_if_it_hangs() {
    let job = reading_a_header("touch hold");
    let held = job.preload("held_reads");
    let host = job.start_under(&["env", &held], "--nodes 1 --threads 1 --task-timeout 1s");
    host.wait().assert_refused(&["timed out"]);
}

#[test]
fn a_resume_never_mixes_two_time_zones_or_locales() {
    let first = ["env", "-u", "LC_ALL", "TZ=A-1", "LANG=C.UTF-8", "LC_TIME=C.UTF-8"];
    let job = partly_saved("date -d @0 +%H >&2 && cat", ":", &first);
    let start = |other| job.start_under(&[&first[..], &[other]].concat(), "--threads 1");
    start("TZ=A-2").wait().assert_refused(&["$TZ", "was `A-1`, and is now `A-2`"]);
    for other in ["LC_ALL=C", "LC_COLLATE=C", "LANG="] {
        start(other).wait().assert_refused(&["the locale"]);
    }
    job.finish([start("LC_ALL=C.utf8")]);
    assert_eq!(job.attempts(), [3]);
    job.finish([start("TZ=A-2")]);
}

#[test]
fn a_data_file_that_was_only_touched_as_the_job_ran_is_still_compared() {
    let job = partly_saved("touch word && cat word -", "touch -d yesterday word", &[]);
    job.write("word", "new\n");
    job.run("--threads 1").assert_refused(&["the file word"]);
    job.write("word", "");
    job.finish([job.start("--threads 1")]);
    assert_eq!(job.attempts(), [3]);
}

#[test]
fn a_parent_that_ignores_its_childrens_exits_fails_nothing() {
    const IGNORING: [&str; 2] = ["env", "--ignore-signal=CHLD"];
    let job = crate::publishing::job("mapped");
    job.start_under(&IGNORING, "--dry-run").wait().assert_success();
    job.finish([job.start_under(&IGNORING, "")]);
    job.start_under(&IGNORING, "").wait().assert_success();
}

#[test]
fn all_hosts_work_with_the_planners_time_zone_and_locale() {
    let map = "echo $(date -d @0 +%H) $(printf é | wc -m) >at-$SLURM_NODEID
        until [ -e go ]; do sleep 0.1; done";
    let job = Job::numbered(8, map, "");
    let hosts = Job::loopback_hosts(2);
    let hosts =
        [(0, ["TZ=AAA-1", "LANG=C.UTF-8"]), (1, ["TZ=AAA-2", "LC_ALL=C"])].map(|(index, own)| {
            let node = format!("SLURM_NODEID={index}");
            let options = format!("{hosts} --host-index {index} --threads 1");
            job.start_under(&["env", "-u", "LC_ALL", &node, own[0], own[1]], &options)
        });
    wait_until("both are at work", || job.path("at-0").exists() && job.path("at-1").exists());
    job.write("go", "");
    job.finish(hosts);
    let seen = job.sh("cat at-0 at-1");
    assert!(["01 1\n01 1\n", "02 2\n02 2\n"].contains(&seen.as_str()), "{seen}");
}

#[test]
fn a_shared_script_can_be_run_though_tmp_runs_no_programs() {
    // logstep itself must stay runnable.
    if !crate::harness::machine::have_root() || env!("CARGO_TARGET_TMPDIR").starts_with("/tmp/") {
        return;
    }
    let job = Job::grouping(b"a\n").args(["--share", "tool", "--map", "$LOGSTEP_SHARED/tool"]);
    job.write("tool", "#!/bin/sh\ncat\n");
    let hardened = r#"mount --bind /tmp /tmp && mount -o remount,bind,noexec /tmp && exec "$@""#;
    job.finish([job.start_under(&["unshare", "-m", "sh", "-c", hardened, "sh"], "--threads 1")]);
}
