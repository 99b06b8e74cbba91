//! The output's list of checksums, and what else may lie at the output's place.

use std::{fs, os::unix::fs::FileExt};

use crate::harness::{Job, MIB, data, wait_until};

/// What `logstep verify` says of a folder that must fail it.
fn complaints(job: &Job, folder: &str) -> String {
    job.sh(&format!("logstep verify {folder} 2>&1; test $? = 1"))
}

fn finished_job() -> Job {
    let job = Job::grouping(&data::skewed(MIB));
    job.finish([job.start("--nodes 2 --threads 2")]);
    job
}

#[test]
fn verify_names_each_file_of_a_copy_that_is_changed_missing_or_extra() {
    let job = finished_job();
    job.sh("cp -r out copy && rm -r out out.state && logstep verify copy");
    job.sh(
        "cd copy; cp -p part-00000 ../old; printf '\\1' | dd conv=notrunc bs=1 seek=9 of=part-00000
            touch -r ../old part-00000; rm part-00001; echo >>part-00002
            mkdir -p empty deep/er; touch deep/er/.hidden",
    );
    let expected = "\
logstep: copy/part-00001 is missing
logstep: copy/part-00002 has changed: its size is wrong
logstep: copy/part-00000 has changed: its checksum is wrong
logstep: copy/deep/er/.hidden is extra
logstep: copy/empty is extra
logstep: copy is not as it was committed
";
    assert_eq!(complaints(&job, "copy"), expected);
}

#[test]
fn verify_refuses_a_list_that_is_damaged_or_missing() {
    let job = finished_job();
    let drop_a_file = "sed -i /part-00001/d checksums.tsv; rm part-00001";
    for damage in [drop_a_file, "sed -i '$d' checksums.tsv", ": >checksums.tsv", "rm checksums.tsv"]
    {
        job.sh(&format!("rm -rf copy; cp -r out copy; cd copy; {damage}"));
        assert!(complaints(&job, "copy").contains("copy/checksums.tsv"), "{damage}");
    }
}

/// No check before the rename can see this write, which reaches the output under no name at all.
#[test]
fn verify_finds_a_late_write_through_a_descriptor_of_a_saved_part() {
    let reduce = "cat; while [ -e hold ]; do sleep 0.1; done";
    let job = Job::grouping(&data::skewed(4 * MIB)).args(["--reduce", reduce]);
    job.write("hold", "");
    let host = job.start("--nodes 1 --threads 1");
    let saved = || job.sh("find $PWD/out.state -name '*.part' -size +1k || true");
    wait_until("a part is being written", || !saved().is_empty());
    // The first call has yet to end, so there is no other.
    let part = fs::OpenOptions::new().write(true).open(saved().trim()).unwrap();
    job.sh("rm hold");
    job.finish([host]);
    part.write_all_at(b"\x01", 9).unwrap();
    assert!(complaints(&job, "out").contains("out/part-00000 has changed"));
}

#[test]
fn a_rerun_refuses_an_output_with_a_file_missing_or_of_the_wrong_size() {
    let job = finished_job();
    job.sh("cp -r out sound");
    for (name, damage) in [("part-00001", "truncate -s 0"), ("part-00002", "rm")]
        .into_iter()
        .chain([("checksums.tsv", "rm"), ("checksums.tsv", "truncate -s -1")])
    {
        job.sh(&format!("{damage} out/{name}"));
        job.run("--nodes 1").assert_refused(&[&format!("out/{name}"), "logstep verify"]);
        job.sh("cp sound/* out");
    }
    job.finish([job.start("--nodes 1")]);
}

#[test]
fn the_output_takes_the_place_of_an_empty_folder_and_of_no_other() {
    let job = Job::grouping(&data::skewed(MIB));
    for options in ["--serial", "--nodes 2"] {
        job.sh("mkdir out && touch out/.mine");
        job.run(options).assert_refused(&["exists"]);
        job.sh("rm out/.mine");
        job.check(options);
    }
}

#[test]
fn verify_names_a_pipe_in_a_file_s_place() {
    let job = finished_job();
    for name in ["out/part-00000", "out/checksums.tsv"] {
        let verify = "timeout 100 logstep verify out 2>&1; test $? = 1";
        let said = job.sh(&format!("rm {name} && mkfifo {name} && {verify}"));
        assert!(said.contains(&format!("{name} is not a plain file")), "{said}");
    }
}
