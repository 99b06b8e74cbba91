//! Edits of large files that keep their size, their date and their excerpts.

use crate::harness::{Job, MIB, data};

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
