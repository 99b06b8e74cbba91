//! `--overwrite`: what it keeps and discards, and that no kill, pause or late host makes it lose more.

use std::{fs, thread};

use rustix::io::Errno;

use crate::harness::{
    Host, Job, Signal,
    file_faults::{Calls, Fault},
    machine, procfs, wait_until,
};
use crate::publishing::ON_ANOTHER_MACHINE;

const ONE: &str = "--threads 1";
const AGAIN: &str = "--threads 1 --overwrite";

/// Six files, each a task, whose lines get a `word`. A task fails while there is a file `fail-N`.
fn job(word: &str) -> Job {
    let mut job =
        Job::new().args(["logstep", "stream", "--input", "in", "--whole-files", "--map", ""]);
    job.sh("mkdir in; for n in 0 1 2 3 4 5; do echo $n >in/$n; done");
    change(&mut job, word);
    job
}

fn change(job: &mut Job, word: &str) {
    let map = "echo $LOGSTEP_TASK >>ran; [ ! -e fail-$LOGSTEP_TASK ] && sed 's/$/ WORD/'";
    job.set("--map", &map.replace("WORD", word));
    job.sh(&format!("sed 's/$/ {word}/' in/* | sort >expected; rm -f ran"));
}

/// The same, but the word comes from a file that logstep knows nothing of.
fn job_of_unnamed_data() -> Job {
    let mut job = job("old");
    job.set("--map", r#"echo $LOGSTEP_TASK >>ran; sed "s/$/ $(cat w?rd)/""#);
    change_unnamed_data(&job, "old");
    job
}

fn change_unnamed_data(job: &Job, word: &str) {
    job.sh(&format!("echo {word} >word; sed 's/$/ {word}/' in/* | sort >expected; rm -f ran"));
}

/// The word in the output, which must be whole if it is there.
fn word(job: &Job) -> Option<String> {
    let read = || job.sh("logstep verify out >&2 && cat out/part-* | cut -d' ' -f2 | uniq");
    job.output().exists().then(|| read().trim().to_owned())
}

fn save_all_but_the_last(job: &Job) {
    job.write("fail-5", "");
    job.run("--threads 1 --keep-going").assert_refused(&["task 5"]);
    job.sh("rm fail-5 ran");
}

/// Starts a host that gets `signal` at its `step`-th change to a name. Says whether it got so far.
fn trip(job: &Job, step: usize, signal: Signal, options: &str) -> (Host, bool) {
    job.sh("rm -f changes tripped");
    let preload = job.preload("tripwire");
    let (here, signal) = (job.path("").display().to_string(), signal.as_raw());
    let wrapper = format!(
        "env {preload} TRIP_FILE={here}changes TRIP_SIGN={here}tripped \
         TRIP_AT={step} TRIP_SIGNAL={signal}"
    );
    let mut host = job.start_under(&wrapper.split(' ').collect::<Vec<_>>(), options);
    wait_until("it trips or ends", || job.path("tripped").exists() || host.has_exited());
    (host, job.path("tripped").exists())
}

/// Tries steps from 1 on, a few at a time, until one is not reached.
fn at_every_step(try_step: impl Fn(&mut Job, usize) -> bool + Sync) {
    const THREADS: usize = 3;
    let name = thread::current().name().unwrap_or_default().to_owned();
    thread::scope(|scope| {
        for first in 1..=THREADS {
            let try_step = &try_step;
            let work = move || {
                let mut job = job("old");
                let tried = (first..).step_by(THREADS).take_while(|&step| {
                    job.reset();
                    change(&mut job, "old");
                    try_step(&mut job, step)
                });
                assert!(tried.count() > 5);
            };
            thread::Builder::new().name(name.clone()).spawn_scoped(scope, work).unwrap();
        }
    });
}

#[test]
fn a_finished_job_is_kept_under_overwrite_only_if_nothing_is_uncompared() {
    let grouping = Job::grouping(b"b\na\n");
    grouping.finish([grouping.start(AGAIN)]);
    let exit = grouping.run(AGAIN);
    exit.assert_success();
    assert!(!exit.stderr.contains("warning") && grouping.count("epoch") == 1, "{}", exit.stderr);

    let job = job_of_unnamed_data();
    job.finish([job.start(AGAIN)]);
    change_unnamed_data(&job, "new");
    let exit = job.run(ONE);
    exit.assert_success();
    assert!(exit.stderr.contains("is the earlier output") && exit.stderr.contains("not compared"));
    assert!(job.attempts().is_empty());
    assert!(job.run(AGAIN).stderr.contains("since logstep cannot compare"));
    job.assert_answer();
}

#[test]
fn a_late_host_does_not_start_the_work_again_but_joins_those_that_do() {
    let job = job_of_unnamed_data();
    let hosts = Job::loopback_hosts(4);
    let start = |wait, index| {
        job.start(&format!("{hosts} --host-index {index} --start-wait {wait} {AGAIN}"))
    };
    job.finish([start("100ms", 0)]);
    job.sh("rm ran");
    job.finish([1, 2].map(|index| start("100ms", index)));
    assert!(job.attempts().is_empty());

    change_unnamed_data(&job, "new");
    let absent_so_far = start("10m", 3);
    wait_until("it has come", || !job.sh("find out.state -name host-3").is_empty());
    let others = [0, 1, 2].map(|index| start("10m", index));
    absent_so_far.wait().assert_success();
    job.assert_answer();
    job.finish(others);
}

#[test]
fn a_finished_job_that_has_changed_or_lost_its_output_is_done_again() {
    let mut job = job("old");
    job.finish([job.start(AGAIN)]);
    job.finish([job.start(ONE)]);
    assert_eq!(job.attempts().len(), 6);

    change(&mut job, "new");
    job.run(ONE).assert_refused(&["--map", "--overwrite"]);
    job.run("--overwrite --dry-run").assert_success();
    job.write("out/notes", "mine");
    job.run(AGAIN).assert_refused(&["out/notes"]);
    job.sh("mv out/notes out/.notes");
    job.run(AGAIN).assert_refused(&["out/.notes"]);
    job.sh("mv out/.notes out/.snakemake_timestamp");
    let exit = job.run(AGAIN);
    assert!(exit.stderr.contains("discards the finished job") && exit.stderr.contains("--map was"));
    job.assert_answer();
    assert_eq!(job.sh("find out.state/out -type f ! -empty"), "");

    for loss in ["rm -r out", "rm out/*", "rm out/part-*"] {
        job.sh(loss);
        assert!(job.sh("logstep status out/ --json").contains(r#""state":"failed""#));
        job.finish([job.start(AGAIN)]);
        assert!(job.sh("logstep logs out && logstep status out").contains("complete"));
    }
    change(&mut job, "serial");
    job.finish([job.start("--serial --overwrite")]);
    job.run(AGAIN).assert_refused(&["is not this job's output"]);
}

#[test]
fn an_unfinished_job_keeps_the_tasks_whose_input_is_the_same() {
    let mut job = job("old");
    save_all_but_the_last(&job);
    job.write("in/2", "22\n");
    change(&mut job, "old");
    job.run(ONE).assert_refused(&["in/2"]);
    let exit = job.run(AGAIN);
    assert!(exit.stderr.contains("discards 1 of the 5 tasks"), "{}", exit.stderr);
    job.assert_answer();
    assert_eq!(job.sh("sort ran"), "2\n5\n");
}

#[test]
fn a_file_that_follows_an_unended_line_keeps_no_task_once_it_has_moved() {
    let map = "awk '/stop/ && !system(\"test -e fail\") { exit 1 } 1'";
    let stream = ["logstep", "stream", "--input", "in", "--task-size", "4", "--map", map];
    let job = Job::new().args(stream);
    job.sh("mkdir in; printf 'a1\\na2' >in/a; seq 100 112 >in/c; echo stop >in/d; touch fail");
    job.run("--threads 1 --keep-going").assert_refused(&["failed"]);
    job.sh("printf 'b1\\nb2' >in/b; rm fail; cat in/* | LC_ALL=C sort >expected");
    job.finish([job.start(AGAIN)]);
}

#[test]
fn a_kill_at_any_step_leaves_the_old_output_or_none_or_the_new() {
    at_every_step(|job, step| {
        job.finish([job.start(ONE)]);
        change(job, "new");
        let (host, has_tripped) = trip(job, step, Signal::KILL, AGAIN);
        let _ = host.wait();
        let (saved, found) = (job.status(), word(job));
        let is_all_saved = saved["epoch"] == 2 && saved["saved_tasks"] == 6;
        assert!(found.as_deref() == Some("old") || is_all_saved, "step {step}: {found:?}, {saved}");
        job.sh("rm -f ran");
        // Once the new output is in place the job has finished, and `--overwrite` would run it again.
        job.finish([job.start(if found.as_deref() == Some("new") { ONE } else { AGAIN })]);
        assert!(!is_all_saved || job.attempts().is_empty(), "step {step}");
        assert_eq!(job.sh("find out.state -name 'part-*'"), "", "step {step}");
        has_tripped
    });
}

#[test]
fn no_old_output_is_left_when_a_killed_run_is_itself_replaced() {
    let mut job = job("old");
    job.finish([job.start(ONE)]);
    job.sh("cp -r out first");
    change(&mut job, "killed");
    job.finish([job.start(AGAIN)]);
    // As if it had been killed just after it put its output in place.
    job.sh("cp first/* out.state/out/1-*.replaced/");
    change(&mut job, "new");
    job.finish([job.start(AGAIN)]);
    assert_eq!(job.sh("find out.state -name 'part-*'"), "");
}

/// The old output's trash keeps its folder there for good, so a late node can still write in that.
#[test]
fn a_rerun_deletes_what_a_late_node_has_left_beside_a_trash() {
    let mut job = job("old");
    job.finish([job.start(ONE)]);
    change(&mut job, "new");
    job.finish([job.start(AGAIN)]);
    job.sh("cd out.state/out; mkdir -p 1/late; echo >1/late/1-late.0-1.part");
    job.finish([job.start(ONE)]);
    assert_eq!(job.sh("find out.state -name '*.part'"), "");
}

/// The paused run is itself replacing an output, so it has every means to do harm.
#[test]
fn a_run_that_is_paused_at_any_step_harms_no_later_one() {
    if !machine::have_root() {
        return;
    }
    at_every_step(|job, step| {
        job.finish([job.start(ONE)]);
        change(job, "paused");
        let (paused, has_tripped) = trip(job, step, Signal::STOP, AGAIN);
        change(job, "new");
        job.write("fail-5", "");
        let options = "--threads 1 --overwrite --keep-going --suspect-after 200ms";
        let mut exit = job.start_under(&ON_ANOTHER_MACHINE, options).wait();
        if exit.stderr.contains("may be only paused") {
            // The user takes it for dead, and does as that refusal says.
            job.sh("rm out.state/heartbeat");
            exit = job.start_under(&ON_ANOTHER_MACHINE, options).wait();
        }
        exit.assert_refused(&["task 5"]);
        let is_woken_early = step % 2 == 0;
        let mut paused = Some(paused);
        let mut wake = || {
            paused.iter().for_each(|host| host.signal_all(Signal::CONT));
            paused.take().map(Host::wait)
        };
        let meanwhile = word(job);
        is_woken_early.then(&mut wake);
        assert!(meanwhile.is_some() && word(job) == meanwhile, "step {step}");
        job.sh("rm fail-5 ran");
        job.finish([job.start(AGAIN)]);
        assert_eq!(job.attempts(), [5], "step {step}");
        wake();
        job.assert_answer();
        has_tripped
    });
}

#[test]
fn hosts_overwrite_together_and_never_alone() {
    let mut job = job("old");
    let hosts = Job::loopback_hosts(3);
    let start = |job: &Job, index: usize| {
        job.start(&format!("{hosts} --host-index {index} --start-wait 2s {AGAIN}"))
    };
    job.finish([0, 1, 2].map(|index| start(&job, index)));
    change(&mut job, "new");
    job.finish([0, 1, 2].map(|index| start(&job, index)));

    // Hosts of the old run that start only now, one after the other.
    change(&mut job, "old");
    for index in [0, 2] {
        start(&job, index).wait().assert_refused(&["would discard", "two of them"]);
    }
    assert_eq!((word(&job).as_deref(), job.attempts().len()), (Some("new"), 0));

    // A first host with another command, among hosts that resume.
    job.reset();
    save_all_but_the_last(&job);
    change(&mut job, "stray");
    let stray = start(&job, 0);
    change(&mut job, "old");
    job.finish([1, 2].map(|index| start(&job, index)));
    stray.wait().assert_refused(&["--map"]);
    assert_eq!(job.sh("sort -u ran"), "5\n");
}

#[test]
fn two_hosts_of_three_overwrite_and_a_late_third_joins_them() {
    let mut job = job("old");
    job.finish([job.start(ONE)]);
    job.set("--map", "touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    job.sh("cat in/* >expected");
    let hosts = Job::loopback_hosts(3);
    let start = |index| job.start(&format!("{hosts} --host-index {index} --start-wait 2s {AGAIN}"));
    let [first, last] = [0, 2].map(start);
    wait_until("the new run maps", || job.path("mapping").exists());
    let late = start(1);
    wait_until("the third has joined", || job.count("live_nodes") == 3);
    job.write("go", "");
    job.finish([first, late, last]);
}

#[test]
fn two_hosts_overwrite_though_the_first_cannot_plan() {
    if !machine::have_root() {
        return;
    }
    let mut job = job("old");
    job.finish([job.start(ONE)]);
    change(&mut job, "new");
    let hosts = Job::loopback_hosts(3);
    let options = |index| format!("{hosts} --host-index {index} {AGAIN}");
    let hide = r#"mount -t tmpfs none in && ln -s nowhere in/0 && exec "$@""#;
    let _first = job.start_under(&["unshare", "--mount", "sh", "-c", hide, "sh"], &options(0));
    job.finish([1, 2].map(|index| job.start(&options(index))));
}

#[test]
fn paused_hosts_of_an_unfinished_run_are_fenced() {
    if !machine::have_root() {
        return;
    }
    let mut job =
        Job::numbered(12, "[ $LOGSTEP_TASK -lt 6 ] || until [ -e go ]; do sleep 0.1; done", "");
    let options = "--threads 1 --overwrite --save-every 100ms --suspect-after 500ms";
    let old = job.start_numbered(2, options);
    job.await_saved_over(0);
    old.iter().for_each(|host| host.signal_all(Signal::STOP));
    job.set("--map", "touch new; until [ -e end ]; do sleep 0.1; done; sed s/^0/1/");
    job.sh("sed s/^0/1/ in0 >expected");
    machine::move_out_of_reach();
    let new = job.start_numbered(2, options);
    wait_until("the new run maps", || job.path("new").exists());
    job.write("go", "");
    old.iter().for_each(|host| host.signal_all(Signal::CONT));
    old.into_iter().for_each(|host| host.wait().assert_refused(&["--map"]));
    job.write("end", "");
    job.finish(new);
}

#[test]
fn the_guides_snakemake_rules_run_and_can_be_forced_to_run_again() {
    let guide = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/workflows.md"));
    let job = Job::new();
    job.write(
        "Snakefile",
        guide.unwrap().split("```").nth(1).unwrap().trim_start_matches("python"),
    );
    job.sh("logstep simulate --output . --patients 1 --genome-size 50k --depth 5
        mkdir logs; printf 'b 1\\na 2\\nb 3\\n' >logs/1.log");
    let run = |options: &str| {
        job.sh(&format!("HOME=$PWD snakemake --cores 2 {options} >&2 && cat counts/part-* | xargs"))
    };
    let vcf = || job.sh("logstep verify calls >&2 && cksum calls/cohort.vcf.gz");
    assert_eq!(run(""), "1 a 2 b\n");
    let first = vcf();
    assert_eq!((run("--forceall"), vcf()), ("1 a 2 b\n".to_owned(), first));
    assert!(job.sh("logstep status calls --json").contains(r#""epoch":2"#));
    job.write("logs/2.log", "c 4\n");
    assert_eq!(run("--forcerun count"), "1 a 2 b 1 c\n");
}

#[test]
fn a_job_is_found_finished_though_its_input_was_hidden_at_the_first_look() {
    let job = Job::grouping(b"b\na\n");
    job.finish([job.start("")]);
    let epoch = job.count("epoch");
    for last in 1..=4 {
        let hidden = Calls { name: "statx", path: "*in0*", numbers: 1..=last };
        let exit = job.start_faulty(hidden, Fault::Error(Errno::NOENT), "--overwrite").wait();
        if !exit.status.success() {
            // It was still hidden when the job was planned.
            exit.assert_refused(&["in0"]);
        }
        assert_eq!(job.count("epoch"), epoch);
    }
    job.assert_answer();
}

/// They may be as large as the whole output. The first run ends once all its parts are saved.
#[test]
fn the_files_that_were_joined_from_discarded_work_are_deleted_before_the_next_assembly() {
    let mut job = job("old");
    let (staging, denied) = (Calls::all("mkdir", "*.staging"), Fault::Error(Errno::ACCESS));
    job.start_faulty(staging, denied, ONE).wait().assert_refused(&[".staging"]);
    let joined = job.state().join("out/1-0-0.joined");
    fs::write(&joined, "").unwrap();
    change(&mut job, "new");
    job.write("hold", "");
    let host = job.start_faulty(Calls::all("mkdir", "*.staging"), Fault::Hold, AGAIN);
    wait_until("it is deleted", || !joined.exists());
    job.sh("rm hold");
    job.finish([host]);
}

#[test]
fn a_host_whose_log_is_hidden_in_the_course_of_its_first_look_still_overwrites() {
    if !machine::have_root() {
        return;
    }
    let mut job = Job::numbered(2, "", "");
    job.finish([job.start("")]);
    job.set("--map", "cat");
    let seal = format!("*/{}", job.sh("ls out.state/log/[0-9]* | tail -n 1").trim());
    let list = format!("{} --overwrite --start-wait 5m", Job::loopback_hosts(2));
    let (read, options) = (Calls::first("open64", &seal), format!("{list} --host-index 0"));
    let mut sick = job.start_faulty_under(&["unshare", "--mount"], read, Fault::Stop, &options);
    wait_until("it is about to read the seal", || procfs::is_stopped(sick.pid()));
    let there = format!("nsenter --target {} --mount --wd", sick.pid());
    job.sh(&format!("{there} mount -t tmpfs none out.state/log"));
    sick.signal_all(Signal::CONT);
    wait_until("it has started its nodes", || !sick.nodes().is_empty());
    job.sh(&format!("{there} umount -l out.state/log"));
    wait_until("it ends, or waits for the other", || {
        sick.has_exited() || sick.stderr().contains("one more host")
    });
    assert!(!sick.has_exited(), "--overwrite was refused");
    job.finish([sick, job.start(&format!("{list} --host-index 1"))]);
}
