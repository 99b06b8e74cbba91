//! `stream` with the things that users really give it: pipelines, compressed files, functions and traps.

use crate::harness::{Job, MIB, Pipeline, data, wait_until};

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

/// Its mapper may run `./once`, which prints its input, but is killed instead the first time.
fn with_a_program_that_is_killed_once(map: &str) -> Job {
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
    for map in [
        "e=eval; command $e './once | cat'",
        "f() { e=eval; command $e './once | cat'; }; export -f f; bash -c f",
        "sh -c './once | cat'",
        "step$((0 + 1))",
        "work",
    ] {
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
    // A task is overdue after half a second, and has stalled only after twenty.
    let slow = "[ $LOGSTEP_TASK != 0 ] || ! mkdir first 2>/dev/null || sleep 8";
    let job = Job::numbered(10, slow, "");
    job.run("--threads 2").assert_success();
    assert!(job.sh("grep -c ^0 ran") == "1\n", "a second attempt was started beside the first");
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
fn a_function_from_bash_env_is_the_one_that_bash_would_run() {
    let job = Job::grouping(b"a\nb\n").args(["--map", "work; trap - EXIT"]);
    let start = || job.start_under(&["env", "BASH_ENV=./start"], "--threads 1");
    job.write("start", "work() { echo other; }; [ -z \"$LOGSTEP_TASK\" ] || work() { cat; }\n");
    job.finish([start()]);
    job.reset();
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
        "trap : DEBUG",
        "trap : DEBUG; trap 'rmdir absent || true' EXIT",
        r#"eval "tidy() { [ $$ = \$\$ ] || exit 1; }"; trap tidy EXIT"#,
    ] {
        let (job, host) = start(file);
        job.finish([host]);
    }
    let (_job, host) = start(r#"trap 'sh -c "kill -9 \$\$" | cat' EXIT"#);
    host.wait().assert_refused(&["SIGKILL"]);
    let (_job, host) = start("trap 'exit 7' ERR; cat() { false; command cat; }; set -E");
    host.wait().assert_refused(&["exit status: 7"]);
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
fn a_variable_may_name_a_function_or_call_it() {
    let wrapper = ["env", "BASH_FUNC_busy%%=() { jobs; }", "NOTE=busy day"];
    for map in ["echo $NOTE >&2; cat", "$NOTE && cat"] {
        let job = Job::grouping(b"line\n").args(["--map", map]);
        job.finish([job.start_under(&wrapper, "--nodes 1")]);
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

#[test]
fn a_task_does_not_count_if_a_program_is_interrupted_and_takes_that_calmly() {
    for whom in ["$program", "$shell $program"] {
        let job = Job::grouping(b"a\nb\n").args(["--map", "sh tool $$"]);
        let wait = "echo program=$$ shell=$1 >new; mv new ids; while :; do sleep 0.1; done";
        job.write("tool", format!("trap 'exit 0' TERM; if mkdir once; then {wait}; fi; cat"));
        let host = job.start("--nodes 1 --threads 1");
        wait_until("it waits", || job.path("ids").exists());
        job.sh(&format!(". ./ids; kill -TERM {whom}"));
        job.finish([host]);
    }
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
    let job = reading_a_header(":").with_fair_shares();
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
fn a_parent_that_ignores_its_childrens_exits_fails_nothing() {
    const IGNORING: [&str; 2] = ["env", "--ignore-signal=CHLD"];
    let job = crate::publishing::job("mapped");
    job.start_under(&IGNORING, "--dry-run").wait().assert_success();
    job.finish([job.start_under(&IGNORING, "")]);
    job.start_under(&IGNORING, "").wait().assert_success();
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

/// Its trial of the tracer forks within the first milliseconds.
#[test]
fn a_command_that_is_killed_as_it_starts_leaves_no_process() {
    let job = Job::grouping(b"a\n").args(["--map", "cat"]);
    for _ in 0..20 {
        let mut host = job.start("");
        let children = format!("/proc/{0}/task/{0}/children", host.pid());
        while !host.has_exited() && std::fs::read(&children).is_ok_and(|it| it.is_empty()) {}
        host.signal(crate::harness::Signal::TERM);
        let _ = host.wait();
    }
}
