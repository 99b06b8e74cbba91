//! Under `--keep-going`, a bad sample costs only itself, however large it is.

use crate::{
    delivery::{assert_as_fresh, campaign_of, run_afresh},
    harness::Job,
    last_copy::{CALL, project},
    pinning::{GONE, pin},
};

fn failed_attempts(job: &Job) -> usize {
    job.sh("logstep logs out.state").matches("the attempt failed").count()
}

#[test]
fn one_verdict_covers_the_rest_of_a_lane_that_is_cut_short() {
    let job = campaign_of("--patients 3 --genome-size 300k --depth 30 --task-pairs 1000000")
        .args(["--task-size", "32KiB"]);
    let lane = "reads/P0001/00000_R2.fq.gz";
    job.sh(&format!("cp {lane} whole; truncate -s 400000 {lane}"));
    for host in job.start_hosts(&[1, 1], "--threads 2 --keep-going") {
        host.wait().assert_refused(&[lane, "truncated"]);
    }
    assert_eq!(job.sh("ls -A dir"), "P0002\nP0003\n");
    // Over sixty slices follow the cut.
    assert!((4..60).contains(&failed_attempts(&job)), "{}", failed_attempts(&job));

    job.sh(&format!("cp whole {lane}"));
    job.run("--threads 4").assert_success();
    job.sh("logstep call --reference ref.fa --samples sheet.csv --task-size 32KiB --serial --output fresh &&
            cmp fresh/cohort.vcf.gz out/cohort.vcf.gz");
}

#[test]
fn samples_whose_files_cannot_be_listed_hold_back_nobody() {
    let job = campaign_of("--patients 60 --genome-size 10k --depth 5");
    job.sh("set -e; cp -a reads whole; rm reads/P0001/*_R2.fq.gz; rm -r reads/P0030
            ln -sf nowhere reads/P0031/00000_R1.fq.gz");
    for host in job.start_hosts(&[1, 1], "--threads 2 --keep-going") {
        host.wait().assert_refused(&["P0001", "P0030", "P0031"]);
    }
    assert_eq!(job.sh("test ! -e out && ls -d dir/P* | wc -l"), "57\n");
    job.sh("for it in P0001 P0030 P0031; do rm -rf reads/$it; mv whole/$it reads; done");
    run_afresh(&job);
    job.run("--threads 4 --keep-going").assert_success();
    assert_as_fresh(&job);
}

const DELIVERING: [&str; 3] = ["--keep-going", "--deliver", "dir"];

#[test]
fn neither_of_two_samples_that_name_one_file_is_delivered() {
    let job = project().args(DELIVERING);
    job.sh("sh sheet A B; echo C,C,1,reads/B/00000_R1.fq.gz,reads/B/00000_R2.fq.gz >>sheet.csv");
    job.run("").assert_refused(&["listed twice"]);
    assert_eq!(job.sh("ls dir"), "A\n");
}

#[test]
fn samples_may_be_dropped_and_archived_while_anothers_files_are_late() {
    let job = project().args(DELIVERING);
    job.sh("mv reads/B late; mv reads/C later; sh sheet A B C D");
    job.run("").assert_refused(&["no file matches"]);
    job.sh("rm -r reads/A; mv late reads/B");
    // What has come may be what has gone.
    job.run("").assert_refused(&["reads/B/00000_R1.fq.gz is new", GONE[0], GONE[1]]);
    pin(&job, "--reuse dir --only-gone");
    job.run("--reuse dir --overwrite").assert_refused(&["no file matches"]);
    job.sh("mv later reads/C; sed -i /^B/d sheet.csv");
    job.run("--reuse dir --overwrite").assert_refused(&["no file matches"]);
    assert_eq!(job.sh("ls dir"), "A\nB\nC\n");
}

#[test]
fn a_late_sample_holds_back_no_other_that_is_added_to_a_finished_output() {
    let job = project().args(DELIVERING);
    job.sh("sh sheet A");
    job.run("").assert_success();
    job.sh("sh sheet A B D");
    job.run("--overwrite").assert_refused(&["no file matches"]);
    assert!(job.path("dir/B").exists(), "a sound sample is held back");
    job.sh("logstep verify out; sh sheet A B");
    job.run("--overwrite").assert_success();
    // A sample of the output whose files are gone is still refused before anything is given up.
    job.sh("sh sheet A B C; mv reads/A away");
    job.run("--overwrite").assert_refused(&GONE);
    job.sh("test ! -e dir/C; sh sheet A B; mv away reads/A");
    job.run("").assert_success();
}

#[test]
fn a_sample_that_is_found_bad_in_the_last_of_several_waves_holds_back_nobody() {
    let job = campaign_of("--patients 3 --genome-size 2M --depth 20 --task-pairs 20000");
    job.sh("for mate in 1 2; do cp reads/P0001/00000_R$mate.fq.gz copy_R$mate.fq.gz; done
            sed -i '2a P0001,P0001,copy,copy_R1.fq.gz,copy_R2.fq.gz' sheet.csv");
    for _launch in 0..2 {
        job.run("--nodes 1 --threads 1 --memory 16MiB --keep-duplicates --keep-going")
            .assert_refused(&["have the same reads"]);
        assert_eq!(job.sh("ls -A dir"), "P0002\nP0003\n");
    }
    job.sh("cp samples.csv sheet.csv; mv dir with-duplicates");
    run_afresh(&job);
    job.run("--threads 4 --overwrite").assert_success();
    assert_as_fresh(&job);
}

#[test]
fn a_pinned_sample_may_be_archived_while_anothers_files_are_late() {
    let job = project().args(DELIVERING).args(["--reuse", "batch"]);
    job.sh(&format!("sh sheet A; {CALL} --output batch; sh sheet A B"));
    pin(&job, "--reuse batch");
    job.sh("mv reads/B late");
    job.run("").assert_refused(&["no file matches"]);
    job.sh("rm -r reads/A; mv late reads/B");
    job.run("").assert_success();
}
