//! A rerun reads those files of the output that have been written to since its commit.

use crate::{
    harness::Job,
    last_copy::{call, project},
};

const EDITED: [&str; 2] = ["is not this job's output as it was committed", "--overwrite"];
const EDIT: &str = "sed -i s/old/new/ out/part-*";

fn finished() -> Job {
    let job = Job::new().args("logstep stream --input in --map cat --threads 1".split(' '));
    job.write("in", "old\n");
    job.run("").assert_success();
    job
}

#[test]
fn an_edit_that_keeps_the_size_is_refused_and_overwrite_mends_it() {
    // In a copy, the list may be the newest file.
    for chore in [EDIT.to_owned(), format!("{EDIT}; sleep 1; touch out/checksums.tsv")] {
        let job = finished();
        job.sh(&format!("sleep 1; {chore}"));
        for options in ["", "--dry-run"] {
            job.run(options).assert_refused(&EDITED);
        }
        job.run("--trust-dates").assert_refused(&EDITED);
        job.run("--assume-unchanged out").assert_success();
        job.run("--overwrite").assert_success();
        assert_eq!(job.sh("cat out/part-*"), "old\n");
    }
}

#[test]
fn a_copy_with_the_right_bytes_stands() {
    for (job, options) in [(finished(), ""), (project().args(["--cram"]), "--overwrite")] {
        job.run("").assert_success();
        let files = job.sh("cp -r out copy && rm -r out && mv copy out && ls -iR out");
        job.run(options).assert_success();
        assert_eq!(job.sh("ls -iR out"), files);
    }
}

#[test]
fn overwrite_mends_an_edited_cram_only_while_its_reads_are_there() {
    let job = project().args(["--cram"]);
    job.run("").assert_success();
    job.sh("cp out/samples/A.cram sound; mv reads/A away
        printf 'some damage' | dd of=out/samples/A.cram bs=1 seek=2000 conv=notrunc");
    job.sh("cp out/samples.csv sheet.csv");
    job.run("").assert_refused(&EDITED);
    job.run("--overwrite").assert_refused(&["A.cram is damaged"]);
    job.sh("mv away reads/A; sh sheet A B C");
    call(&job, "--cram --output out --overwrite");
    job.sh("cmp sound out/samples/A.cram");
}
