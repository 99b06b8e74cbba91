//! A reused sample's file of evidence is a hard link, if a new one would hold the same. A release then reads it once.

use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
};

const CALL: &str = "logstep call --reference ref.fa --samples samples.csv";

#[test]
fn evidence_is_linked_unless_it_or_its_permissions_would_differ() {
    let job = Job::new().args(CALL.split(' ')).args(["--reuse", "old"]);
    job.sh(&format!(
        "logstep simulate --output . --patients 1 --genome-size 6m --depth 11 && logstep index ref.fa &&
         {CALL} --serial --output old && test $(stat -c %s old/evidence/*/*.evidence) -gt 1060000"
    ));
    let facts = "stat -c '%n %s %y' old/evidence/*/*.evidence";
    let before = job.sh(facts);
    let names_after = |options: &str| {
        job.reset();
        job.run(options).assert_success();
        job.sh("logstep verify out");
        assert_eq!(job.sh(facts), before);
        job.sh("stat -c %h out/evidence/*/*.evidence").trim().parse::<u32>().unwrap()
    };
    assert_eq!(names_after("--serial"), 2);
    assert_eq!(names_after("--nodes 2 --deliver dir"), 3);
    job.sh("diff -r -x provenance.json old/evidence out/evidence && cmp old/cohort.vcf.gz out/cohort.vcf.gz");
    job.run("--nodes 2 --deliver dir").assert_success();
    job.sh("logstep verify dir && grep P0001 dir/P0001/qc.tsv && rm -r dir");

    job.write("targets.bed", "chr1\t0\t9000\n");
    assert_eq!(names_after("--serial --targets targets.bed"), 1);
    job.sh("chmod u-w old/evidence/*/*.evidence");
    assert_eq!(names_after("--nodes 2"), 1);
    job.sh("diff -r -x provenance.json old/evidence out/evidence && chmod u+w old/evidence/*/* && touch reads/*/*");
    assert_eq!(names_after("--serial"), 1);
}

/// Has the output `old` of two samples that are large enough to be linked. Its command makes a release of those, in the
/// other order, which must equal `scratch`.
fn release() -> Job {
    let job = Job::new()
        .args("logstep call --reference ref.fa --samples pinned.csv --cnv --reuse old".split(' '));
    job.sh(&format!(
        r#"set -e; logstep simulate --output . --patients 2 --genome-size 6m --depth 11; logstep index ref.fa
        {CALL} --serial --cnv --gvcf --output old
        turned() {{ head -1 $1; sed 1d $1 | sort -r; }}
        turned old/samples.csv >pinned.csv; turned samples.csv >turned.csv; mv turned.csv samples.csv
        {CALL} --serial --cnv --output scratch; rm -r reads"#
    ));
    job
}

fn assert_is_as_from_scratch(job: &Job) {
    job.sh("logstep verify out && diff -r -x '*.json' -x checksums.tsv scratch out");
}

#[test]
fn a_release_neither_writes_old_evidence_nor_reads_it_before_the_last_stage() {
    let job = release();
    let evidence: f64 = job.sh("cat old/evidence/*/*.evidence | wc -c").trim().parse().unwrap();
    let traffic = |options: &str| {
        job.reset();
        job.run(options).assert_success();
        assert_is_as_from_scratch(&job);
        job.sh("test $(stat -c %h out/evidence/*/*.evidence | uniq) = 2");
        ["storage_read_bytes", "storage_written_bytes"].map(|it| job.reported(it) / evidence)
    };
    let [read, written] = traffic("--nodes 2");
    // The output and its parts come to about as much as the evidence, which would double this.
    assert!(written < 1.5, "{written}");
    // An outline is only a cache.
    job.sh("set -- old/evidence/*/*.outline; cp $1 one; cp $2 other; rm $1; printf x | dd of=$2 bs=1 seek=99 conv=notrunc");
    let [read_without, written_without] = traffic("--nodes 2");
    assert!(
        (read + 0.5..read + 1.5).contains(&read_without) && written_without < written + 0.5,
        "{read} {written} {read_without} {written_without}"
    );

    job.sh("rm -r old; mv out old");
    job.reset();
    job.start_hosts(&[1, 2, 1], "--memory 32MiB")
        .into_iter()
        .for_each(|it| it.wait().assert_success());
    assert_is_as_from_scratch(&job);
}

#[test]
fn old_evidence_is_not_written_for_gvcfs_for_deliveries_or_over_its_own_output() {
    let job = release();
    let bytes_of =
        |files: &str| -> f64 { job.sh(&format!("cat {files} | wc -c")).trim().parse().unwrap() };
    let evidence = bytes_of("old/evidence/*/*.evidence");
    let written_by = |options: &str| {
        job.run(options).assert_success();
        job.sh("logstep verify out && diff -r -x '*.json' -x checksums.tsv -x samples scratch out");
        job.reported("storage_written_bytes")
    };
    let usual = written_by("--nodes 2");
    job.sh("rm -r out.state; logstep call --reference ref.fa --samples pinned.csv --cnv --gvcf --output out --overwrite --nodes 2");
    job.sh("diff -r old/samples out/samples");
    let gvcfs = bytes_of("old/samples/*");
    assert!(job.reported("storage_written_bytes") < usual + gvcfs + evidence / 2.0);

    job.reset();
    assert!(written_by("--nodes 2 --gvcf --deliver dir") < usual + gvcfs + evidence / 2.0);
    job.sh("logstep verify dir && diff -r old/samples out/samples && cmp old/samples/P0001.g.vcf.gz dir/P0001/P0001.g.vcf.gz");
}

#[test]
fn damage_to_evidence_that_is_read_in_place_is_refused_and_never_linked() {
    assert_damage_is_refused(&release());
}

#[test]
fn so_is_damage_to_evidence_that_is_delivered() {
    let job = release();
    let file = job.sh("ls old/evidence/*/*.evidence | head -1").trim().to_owned();
    job.sh(&format!("cp -p {file} sound; printf damage | dd of={file} bs=1 seek=500000 conv=notrunc; touch -r sound {file}"));
    job.run("--nodes 2 --deliver dir --keep-going").assert_refused(&[&file, "is damaged"]);
    job.sh(&format!("test -z \"$(find . -path './dir/*' -samefile {file})\""));
}

#[test]
fn so_is_damage_to_evidence_that_has_no_outline() {
    let job = release();
    job.sh("rm old/evidence/*/*.outline");
    assert_damage_is_refused(&job);
}

fn assert_damage_is_refused(job: &Job) {
    let file = job.sh("ls old/evidence/*/*.evidence | head -1").trim().to_owned();
    for place in [3, 500_000] {
        job.reset();
        job.sh(&format!(
            "cp -p {file} sound; printf damage | dd of={file} bs=1 seek={place} conv=notrunc; touch -r sound {file}"
        ));
        let exit = job.run("--nodes 2");
        // The magic line is no part of the evidence, so the file can be written anew.
        if place > 3 {
            exit.assert_refused(&[&file, "is damaged"]);
            job.assert_no_output();
        }
        job.sh(&format!("mv sound {file}"));
        job.run("--nodes 2").assert_success();
        assert_is_as_from_scratch(job);
    }
}

#[test]
fn saved_work_outlives_the_output_whose_evidence_it_has_left_in_place() {
    let job = release();
    let _killed =
        job.start_faulty(Calls::first("mkdir", "*.staging"), Fault::Kill, "--nodes 1").wait();
    job.assert_no_output();
    job.sh("rm -r old");
    job.run("--nodes 2 --pgen").assert_success();
    job.sh("logstep verify out && diff -r -x '*.json' scratch/evidence out/evidence && cmp scratch/cohort.vcf.gz out/cohort.vcf.gz");
}
