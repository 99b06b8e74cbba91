//! Edits of large files that keep their size, their date and their excerpts.

use rustix::io::Errno;

use crate::{
    harness::{
        Job, MIB, data,
        file_faults::{Calls, Fault},
        wait_until,
    },
    views::two_runs,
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
        "in0 may have been edited: record ",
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
fn mark(job: &Job, file: &str) {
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

/// Does what a refusal has offered as the way out.
pub fn take_the_way_out(job: &Job) {
    job.sh("ways=$(grep -oh 'mkdir -p [^`]*' host-*.log); cd out.state; eval \"$ways\"");
}

#[test]
fn an_edit_is_refused_though_the_mapper_has_stopped_reading_early() {
    let files = "seq 1000000 2999999 >in/a; echo 1 >in/b; cp -p in/a kept";
    let job = half_done(files, 1, "head -n 100000", "--whole-files");
    mark(&job, "in/a");
    job.run("").assert_refused(&["in/a was edited"]);
    job.sh("cp -p kept in/a");
    job.run("").assert_success();
}

/// Its second task runs `command`. The file `new` is its input, with some lines edited.
fn disturbed(lines: u64, command: &str) -> Job {
    let map = format!("cat; [ $LOGSTEP_TASK != 1 ] || ! mkdir once 2>/dev/null || {command}");
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--map", &map]);
    job.sh(&format!(
        "seq 1000001 {} | tee in >expected; sed 's/^...[0-9]000$/EDITED!/' in >new",
        1_000_000 + lines
    ));
    job.sh("touch -r in new");
    job.args(["--nodes", "1", "--threads", "1", "--task-size", &(2 * lines).to_string()])
}

#[test]
fn an_input_that_is_replaced_as_the_job_runs_is_not_mixed_with_the_old_one() {
    // The last edit is in the excerpts.
    for (lines, command) in [
        (5600, "mv new in"),
        (201_600, "mv new in"),
        (201_600, "cp -p new in"),
        (201_300, "mv new in"),
    ] {
        let job = disturbed(lines, command);
        job.run("").assert_refused(&["in ", "changed while the job ran"]);
        job.assert_no_output();
        job.sh("sort in >expected");
        job.finish([job.start("--overwrite")]);
    }
}

#[test]
fn a_chmod_as_the_job_runs_costs_a_small_input_nothing_and_a_large_one_a_resume() {
    let job = disturbed(5600, "chmod g+w in");
    job.finish([job.start("")]);
    let job = disturbed(201_600, "chmod g+w in");
    job.run("").assert_refused(&["Run the same command again"]);
    job.finish([job.start("")]);
}

#[test]
fn an_input_that_keeps_being_replaced_by_a_copy_fails_no_task_once_that_is_excused() {
    let job = Job::grouping(&data::keyed(3 * MIB, |line, _| line.to_string()));
    let job = job.args(["--map", "cat; cp -p in0 copy; mv copy in0"]);
    let options = "--nodes 1 --threads 1 --task-size 1MiB";
    job.run(options).assert_refused(&["in0 may have changed while the job ran"]);
    take_the_way_out(&job);
    job.finish([job.start(options)]);
}

#[test]
fn a_whole_file_is_held_to_one_version_only_while_its_own_task_runs() {
    let with_map = |map: &str| {
        let job = Job::new().args(["logstep", "stream", "--input", "in", "--whole-files"]);
        job.sh(
            "mkdir in; seq 1000001 1201300 | tee in/a >in/b; printf '1000001\n1000001\n' >expected",
        );
        job.args(["--threads", "1", "--map", &format!("head -n 1; {map}")])
    };
    let job = with_map("[ $LOGSTEP_TASK = 1 ] || chmod g+w in/b");
    job.finish([job.start("")]);

    let job = with_map(r#"ln "$LOGSTEP_INPUT" link; rm link"#);
    job.run("").assert_refused(&["may have changed while the job ran"]);
    take_the_way_out(&job);
    job.finish([job.start("")]);
}

#[test]
fn an_edit_that_keeps_a_lanes_size_date_and_excerpts_is_refused() {
    let (job, _data) = two_runs();
    job.finish([job.start("")]);
    job.sh("lane=$(ls -S data/run1/*/*_R1.fq.gz | sed -n 1p); touch -r $lane date
            printf edit | dd of=$lane bs=1 seek=4100 conv=notrunc; touch -r date $lane");
    job.run("").assert_refused(&["_R1.fq.gz may have been edited"]);
}

#[test]
fn a_chmod_of_lanes_costs_no_work_even_under_overwrite_and_needs_an_excuse_unless_they_can_be_checked()
 {
    let (job, _data) = two_runs();
    job.sh("cd data; for lane in run*/*/*.gz; do gzip -dc $lane >text; gzip <text >$lane; done
            for lane in run1/*/*.gz; do gzip -dc $lane >text; split -b 50K --filter gzip text >$lane; done");
    job.finish([job.start("")]);
    job.sh("touch started; chmod -R g+w data/run2");
    job.finish([job.start("--overwrite")]);
    job.sh("chmod -R g+w data/run1");
    job.run("--overwrite").assert_refused(&["run1/", "may have been edited"]);
    take_the_way_out(&job);
    job.finish([job.start("--overwrite")]);
    job.sh("test started -nt out; chmod -R g-w data/run1");
    job.run("--overwrite").assert_refused(&["run1/", "may have been edited"]);
    // Now no work is at stake.
    job.sh("rm -r out");
    job.finish([job.start("--overwrite")]);
}

#[test]
fn a_shared_file_that_is_edited_as_it_is_loaded_is_not_used() {
    let job = Job::grouping(b"line\n").args(["--share", "table", "--map", "cat"]);
    job.sh("seq 1000000 1999999 >table; touch hold");
    // Planning reads only excerpts.
    let (outer, calls) = (["env", "FAULT_LEAST_READ=10000"], Calls::first("pread*", "*/table"));
    let host = job.start_faulty_under(&outer, calls, Fault::Hold, "--nodes 1");
    wait_until("it is being loaded", || job.matching_calls() > 0);
    mark(&job, "table");
    job.sh("rm hold");
    host.wait().assert_refused(&["table may have changed while the job ran"]);
    job.finish([job.start("--nodes 1")]);
}
