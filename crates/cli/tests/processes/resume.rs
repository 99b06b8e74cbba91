//! The same command goes on from the last saved phase, or says why it cannot.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf, thread};

use crate::harness::{Host, Job, MIB, Signal, data, ms, wait_until};

const TASKS: usize = 60;
const OPTIONS: &str = "--threads 1 --save-every 100ms";

fn job() -> Job {
    Job::paced(&data::skewed(4 * MIB), TASKS)
}

/// Starts the job, and holds it up once it has saved some of its tasks.
fn start_and_save(job: &Job, nodes: u32) -> Host {
    let saved = job.count("saved_tasks");
    job.allow(job.attempts().len() + 15);
    let host = job.start(&format!("--nodes {nodes} {OPTIONS}"));
    job.await_saved_over(saved);
    host
}

/// Checks that the job finishes by running exactly the tasks that are not saved.
#[track_caller]
fn assert_resumes(job: &Job, nodes: u32) {
    job.assert_no_output();
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    assert!(saved > 0);
    job.allow_all();
    job.finish([job.start(&format!("--nodes {nodes}"))]);
    assert_eq!(job.tasks_since(attempts), TASKS - saved);
}

#[test]
fn after_kill_9_any_number_of_nodes_goes_on_and_runs_no_saved_task_again() {
    let job = job();
    start_and_save(&job, 4).kill();
    start_and_save(&job, 1).kill();
    assert_resumes(&job, 7);
}

#[test]
fn a_kill_while_the_output_is_being_written_leaves_none() {
    let job = job();
    job.write("hold", "");
    let host = start_and_save(&job, 3);
    job.allow_all();
    wait_until("a reducer runs", || job.path("reducing").exists());
    host.kill();
    job.sh("rm hold");
    assert_resumes(&job, 5);
}

#[test]
fn a_kill_at_any_moment_leaves_the_whole_output_or_none() {
    let job = Job::grouping(&data::skewed(32 * MIB));
    for round in 0..3 {
        // Ever later, until the job beats the kill.
        for attempt in 0.. {
            let host = job.start(&format!("--nodes {} {OPTIONS}", 1 + (round + attempt) % 5));
            thread::sleep(ms((10.0 * 1.25f64.powi(attempt) + 7.0 * f64::from(round)) as u64));
            host.kill();
            if job.output().exists() {
                break;
            }
            assert!(attempt < 45, "it never finished");
        }
        job.assert_answer();
        job.check("--nodes 2");
    }
}

#[test]
fn the_nodes_and_their_commands_end_when_only_the_command_is_killed() {
    let job = job();
    let host = start_and_save(&job, 3);
    host.signal(Signal::KILL);
    let _ = host.wait();
    assert_resumes(&job, 2);
}

#[test]
fn a_request_to_stop_saves_and_exits_with_75() {
    let requests: [fn(&Host); 4] = [
        |host| host.signal(Signal::TERM),
        |host| host.signal(Signal::USR1),
        // A terminal and a scheduler signal every process, the user's commands among them.
        |host| host.signal_all(Signal::INT),
        |host| host.signal_all(Signal::TERM),
    ];
    // Quick tasks share batches, and slow ones do not.
    for (request, unbatched) in requests.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let job = if unbatched { job().unbatched() } else { job() };
        job.allow(20);
        let host = job.start("--nodes 3 --threads 1 --save-every 1h");
        wait_until("every node is held up", || job.attempts().len() >= 23);
        request(&host);
        host.wait().assert_code(75);
        assert_eq!(job.status()["state"], "stopped");
        let least = if unbatched { 20 } else { 17 };
        assert!((least..=20).contains(&job.count("saved_tasks")), "{}", job.status());
        assert_resumes(&job, 2);
    }
}

#[test]
fn a_finished_job_exits_at_once_and_changes_nothing() {
    let job = job();
    job.finish([job.start("--nodes 3")]);
    let identity = || fs::metadata(job.output()).map(|out| (out.ino(), out.ctime_nsec())).unwrap();
    let before = (identity(), job.attempts());
    job.finish([job.start("--nodes 5")]);
    assert_eq!((identity(), job.attempts()), before);
}

#[test]
fn a_host_whose_first_read_hangs_says_so() {
    let job = Job::grouping(b"a\n");
    job.finish([job.start("")]);
    job.sh("for record in $(find out.state/log -type f); do rm $record; mkfifo $record; done");
    let _host = job.start("");
    wait_until("it says so", || job.sh("cat host-1.log").contains("waiting for the file system"));
}

#[test]
fn a_changed_command_is_refused_with_what_differs() {
    let mut job = Job::paced(&data::skewed(4 * MIB), TASKS).args(["--combine", "cat -u"]);
    start_and_save(&job, 2).kill();
    job.set("--combine", "head -n 1");
    job.run("--nodes 2").assert_refused(&["--combine", "cat -u", "head -n 1"]);
    job.set("--combine", "cat -u");
    assert_resumes(&job, 2);

    job.set("--combine", "head -n 1");
    job.run("--nodes 2").assert_refused(&["--combine", "cat -u", "head -n 1"]);
    job.assert_answer();
}

#[test]
fn a_corrected_mapper_just_runs_if_nothing_is_saved() {
    let mut job = Job::grouping(b"b\na\n").args(["--map", "cta"]);
    job.run("--nodes 2").assert_refused(&["cta"]);
    job.set("--map", "cat");
    job.finish([job.start("--nodes 2")]);
}

#[test]
fn a_corrected_reducer_keeps_the_map_and_is_refused_once_the_job_is_finished() {
    let mut job = job();
    job.set("--reduce", "cta");
    job.run("--nodes 2").assert_refused(&["cta"]);
    assert_eq!(job.count("saved_tasks"), TASKS);
    job.set("--reduce", "cat");
    assert_resumes(&job, 3);

    job.set("--reduce", "cat -u");
    job.run("").assert_refused(&["--reduce", "cat -u"]);
    job.assert_answer();
}

#[test]
fn a_new_reducer_drops_the_parts_that_the_old_one_saved() {
    const SMALL: &str = "--nodes 1 --threads 1 --memory 32MiB";
    // The pairs take several waves. The first is reduced wrongly, and the second fails.
    let mut job = Job::paced(&data::skewed(24 * MIB), TASKS);
    job.set("--reduce", "mkdir first && tr a-z A-Z");
    job.run(SMALL).assert_refused(&["mkdir first"]);
    assert!(!job.sh("find out.state -name '*.part' -size +1k").is_empty());
    job.set("--reduce", "cat");
    assert_resumes(&job, 2);
}

#[test]
fn a_changed_input_or_shared_file_is_refused_by_name() {
    let job = job().args(["--share", "table"]);
    job.write("table", "one\n");
    // Only a lone node is sure to save the first task, whose byte is edited.
    start_and_save(&job, 1).kill();
    start_and_save(&job, 2).kill();
    for file in ["in0", "table"] {
        job.sh(&format!("cp -p {file} old; printf X | dd of={file} conv=notrunc"));
        job.run("--nodes 2").assert_refused(&[file]);
        job.sh(&format!("cp -p old {file}"));
    }
    assert_resumes(&job, 2);

    job.sh("echo more >>in0");
    job.run("--nodes 2").assert_refused(&["in0"]);
    job.assert_answer();
}

#[test]
fn an_input_added_to_a_finished_job_is_refused() {
    let job = Job::grouping(b"a\n");
    job.finish([job.start("")]);
    job.write("more", "b\n");
    let job = job.args(["--input", "more"]);
    job.run("").assert_refused(&["more"]);
    job.assert_answer();
}

#[test]
fn damaged_saved_data_is_made_again_or_refused_by_name() {
    let damages: [fn(&PathBuf); 3] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, &fs::read(file).unwrap()[..10]).unwrap(),
        |file| {
            let mut bytes = fs::read(file).unwrap();
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
            fs::write(file, bytes).unwrap();
        },
    ];
    for (folder, damage) in ["runs", "log"].into_iter().flat_map(|f| damages.map(|d| (f, d))) {
        let job = job();
        start_and_save(&job, 2).kill();
        start_and_save(&job, 3).kill();
        // The oldest is surely part of a saved phase, with later records after it.
        let oldest = job.sh(&format!(
            "find out.state/{folder} -type f -size +10c -printf '%T@ %p\\n' | sort -n | head -n 1"
        ));
        let file = job.path(oldest.trim().split_once(' ').unwrap().1);
        println!("damaging {}", file.display());
        damage(&file);

        job.allow_all();
        let exit = job.run("--nodes 2");
        if exit.status.success() {
            job.assert_answer();
        } else {
            exit.assert_refused(&[file.file_name().unwrap().to_str().unwrap()]);
            job.assert_no_output();
        }
    }
}

#[test]
fn a_part_that_is_damaged_while_its_reducer_runs_is_made_again() {
    let input = data::skewed(4 * MIB);
    let reduce = "cat; while [ -e hold ]; do sleep 0.1; done";
    let job = Job::grouping(&input).args(["--reduce", reduce]);
    job.write("hold", "");
    let host = job.start("--nodes 1 --threads 1");
    let written = || job.sh("find out.state/out -name '*.part' -size +100k || true");
    wait_until("some of the part is written", || !written().is_empty());
    job.sh(&format!("printf damage | dd conv=notrunc of={}", written().trim()));
    job.sh("rm hold");
    job.finish([host]);
}
