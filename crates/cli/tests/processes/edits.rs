//! Edits of large files that keep their size, their date and their excerpts.

use rustix::io::Errno;

use crate::harness::{
    Job, MIB, data,
    file_faults::{Calls, Fault},
};

const OPTIONS: &str = "--nodes 3 --threads 1 --save-every 100ms";

/// Changes a byte of a file in place, outside its excerpts. In the input, the first attempt has read it.
fn edit(job: &Job, file: &str) {
    let task_bytes = job.path(file).metadata().unwrap().len() / 12;
    let offset = job.attempts().first().unwrap_or(&0) * task_bytes + 20_000;
    job.sh(&format!(
        "touch -r {file} date; printf '~' | dd of={file} bs=1 seek={offset} conv=notrunc; touch -r date {file}"
    ));
}

/// Gives a file the same bytes under another inode.
fn copy(job: &Job, file: &str) {
    job.sh(&format!("cp -p {file} copy; mv copy {file}"));
}

/// A job with a shared file, whose hosts have been killed twice. Its first attempt is saved.
fn interrupted() -> Job {
    let job = Job::paced(&data::keyed(3 * MIB, |line, _| line.to_string()), 12).unbatched();
    let job = job.args(["--share", "table"]);
    job.sh("cp in0 table; cp -p in0 old-in0; cp -p table old-table");
    for _ in 0..2 {
        let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
        job.allow(attempts + 4);
        let host = job.start(OPTIONS);
        job.await_saved_over(saved + 3);
        host.kill();
        job.sh("[ -e first-records ] || ls out.state/log/?????????? >first-records");
    }
    job.allow_all();
    job
}

#[test]
fn an_edit_is_refused_before_the_end_and_after_it_and_a_copy_costs_nothing() {
    let job = interrupted();
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    for _ in ["unfinished", "finished"] {
        for file in ["in0", "table"] {
            edit(&job, file);
            job.run(OPTIONS).assert_refused(&[&format!("{file} was edited")]);
            job.sh(&format!("cp -p old-{file} {file}"));
            copy(&job, file);
        }
        job.finish([job.start(OPTIONS)]);
        assert!(job.tasks_since(attempts) <= 12 - saved);
    }
}

#[test]
fn so_is_one_of_input_that_was_reduced_without_a_save() {
    let job = Job::grouping(&data::keyed(3 * MIB, |line, _| line.to_string()));
    job.finish([job.start("--nodes 3")]);
    copy(&job, "in0");
    job.finish([job.start("")]);
    edit(&job, "in0");
    job.run("").assert_refused(&["in0 was edited"]);
}

#[test]
fn overwrite_does_again_only_the_phases_that_have_read_the_old_bytes() {
    let job = interrupted();
    let attempts = job.attempts().len();
    edit(&job, "in0");
    job.sh("sort -s -t '\t' -k1,1 in0 >expected");
    job.finish([job.start(&format!("{OPTIONS} --overwrite"))]);
    assert!(job.tasks_since(attempts) < 12);
    copy(&job, "in0");
    job.finish([job.start(OPTIONS)]);
}

#[test]
fn a_copy_needs_no_plan_of_an_earlier_launch() {
    let job = interrupted();
    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    job.sh("rm $(ls -tr out.state/plans/*.basis | sed -n 1p)");
    copy(&job, "in0");
    job.finish([job.start(OPTIONS)]);
    assert!(job.tasks_since(attempts) <= 12 - saved);
}

#[test]
fn damaged_old_records_cost_only_the_tasks_that_they_told_of() {
    let job = interrupted();
    let attempts = job.attempts().len();
    job.sh("for record in $(sed 1d first-records); do
             printf ZZZZ | dd of=$record bs=1 seek=50 conv=notrunc
         done");
    copy(&job, "in0");
    copy(&job, "table");
    job.run(OPTIONS).assert_refused(&[
        "in0 may have been edited",
        "damaged or gone",
        "--overwrite",
    ]);
    job.finish([job.start(&format!("{OPTIONS} --overwrite"))]);
    assert!(job.tasks_since(attempts) < 12);
}

/// Runs `stream` on the folder `in`, which `script` fills. Tasks from `held` on fail until there is a file `go`.
pub fn half_done(script: &str, held: u64, command: &str, options: &str) -> Job {
    let map = format!("[ $LOGSTEP_TASK -lt {held} -o -e go ] && {command}");
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", &map]);
    let job = job.args(options.split(' '));
    job.sh(&format!("mkdir in; {script}"));
    job.run("--nodes 1 --threads 1 --keep-going").assert_refused(&["saved phase"]);
    job.sh("touch go");
    job
}

/// Writes `EDITED` into a file, outside its excerpts.
pub fn mark(job: &Job, file: &str) {
    job.sh(&format!(
        "touch -r {file} date; printf EDITED | dd of={file} bs=1 seek=80000 conv=notrunc; touch -r date {file}"
    ));
}

#[test]
fn one_error_in_reading_again_does_not_end_a_resume() {
    let job = half_done("seq 1000000 1999999 >in/a; echo 1 >in/b", 1, "cat", "--whole-files");
    copy(&job, "in/a");
    // Planning reads only excerpts.
    let (outer, calls) = (["env", "FAULT_LEAST_READ=10000"], Calls::first("pread*", "*/in/a"));
    let host = job.start_faulty_under(&outer, calls, Fault::Error(Errno::IO), "--nodes 1");
    host.wait().assert_success();
    assert!(job.matching_calls() > 1);
}

#[test]
fn an_edit_is_noticed_in_a_task_that_begins_with_a_compressed_file() {
    let files = "echo first | gzip >in/a.gz; seq 100000 299999 >in/b; seq 1000000 2999999 >in/d
                 for i in $(seq 10 45); do echo $i >in/c$i; done";
    let job = half_done(files, 1, "cat", "--task-size 8MiB");
    mark(&job, "in/b");
    job.run("").assert_refused(&["in/b was edited"]);
}

#[test]
fn an_edit_is_noticed_though_another_input_of_its_phase_has_changed() {
    let files = "seq 1000000 1299999 >in/a; seq 2000000 2299999 >in/b; echo 1 >in/c";
    let job = half_done(files, 2, "cat", "--task-size 8MiB");
    job.sh("echo more >>in/b");
    mark(&job, "in/a");
    job.run("--overwrite").assert_success();
    job.sh("grep -q EDITED out/part-*");
}

#[test]
fn an_edit_is_noticed_though_the_record_of_a_task_that_was_done_again_is_damaged() {
    let job = half_done("seq 1000000 1299999 >in/a; echo 1 >in/b", 1, "cat", "--task-size 8MiB");
    let options = "--nodes 1 --threads 1 --keep-going";
    job.sh("rm go; touch -d '1 hour ago' in/a");
    job.run(&format!("{options} --overwrite")).assert_refused(&["discards", "saved phase"]);
    // Only the halt follows it.
    let redone = job.sh("ls out.state/log/?????????? | tail -n 2 | head -n 1");
    job.sh("touch go");
    job.run(options).assert_success();
    job.sh(&format!("printf ZZZZ | dd of={} bs=1 seek=50 conv=notrunc", redone.trim()));
    mark(&job, "in/a");
    job.run("").assert_refused(&["in/a may have been edited"]);
}

#[test]
fn an_edit_is_refused_though_the_mapper_has_stopped_reading_early() {
    let files = "seq 1000000 2999999 >in/a; echo 1 >in/b";
    let job = half_done(files, 1, "head -n 100000", "--whole-files");
    mark(&job, "in/a");
    assert!(!job.run("").status.success(), "the edit went unnoticed");
}

/// Replaces the input after its first task, by a file of the same size and date in which the `lines` are edited.
pub fn replace_as_the_job_runs(lines: &str) {
    let map = "cat; if [ -e new ]; then mv new in; fi";
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", map]);
    job.sh(&format!(
        "seq 1000000 1999999 >in; sed 's/^{lines}$/EDITED!/' in >new; touch -r in new"
    ));
    let is_refused = !job.run("--nodes 1 --threads 1 --task-size 1MiB").status.success();
    let edits = |files| job.sh(&format!("cat {files} | grep -c EDITED || true"));
    let is_whole = || [edits("in"), edits("/dev/null")].contains(&edits("out/part-*"));
    assert!(is_refused || is_whole(), "the output mixes two versions");
}

#[test]
fn an_input_that_is_replaced_as_the_job_runs_is_not_mixed_with_the_old_one() {
    replace_as_the_job_runs("....500");
}

#[test]
fn one_that_is_replaced_by_a_copy_fails_no_task() {
    let job = Job::grouping(&data::keyed(3 * MIB, |line, _| line.to_string()));
    let job = job.args(["--map", "cat; cp -p in0 copy; mv copy in0"]);
    job.finish([job.start("--nodes 1 --threads 1 --task-size 1MiB")]);
}
