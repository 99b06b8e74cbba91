//! No build goes on in silence from work that it would have done otherwise, and a damaged index is not used.

use std::{fs, os::unix::fs::PermissionsExt};

use crate::harness::{Host, Job, MIB, data};

const SMALL: &str = "--nodes 1 --threads 1 --memory 32MiB --save-every 10ms";

/// A copy of the program in which one digest is another.
struct OtherBuild {
    /// Runs a command with the copy first on its `PATH`.
    wrapper: String,
    /// The digest of this build, and that of the copy.
    digests: [String; 2],
}

impl OtherBuild {
    fn new(job: &Job, code: &str) -> Self {
        let ours = digest(job, code);
        let theirs: String = ours.chars().rev().collect();
        let mut program = fs::read(env!("CARGO_BIN_EXE_logstep")).unwrap();
        // The table of caller versions stays as it is, so the copy's digest is not listed.
        let in_table = format!("\t{ours}\t");
        for at in 1..program.len() {
            if program[at..].starts_with(ours.as_bytes())
                && !program[at - 1..].starts_with(in_table.as_bytes())
            {
                program[at..at + ours.len()].copy_from_slice(theirs.as_bytes());
            }
        }
        // Another process makes the file that is run. If this one had it open for writing, a
        // child of another test might inherit that, and running it would fail.
        job.write("program", program);
        fs::set_permissions(job.path("program"), PermissionsExt::from_mode(0o755)).unwrap();
        job.sh(&format!("mkdir {code} && cp program {code}/logstep && rm program"));
        let wrapper = format!("env PATH={}:/usr/bin:/bin", job.path(code).display());
        assert!(job.sh(&format!("{wrapper} logstep --version")).contains(&theirs));
        Self { wrapper, digests: [ours, theirs] }
    }

    fn start(&self, job: &Job, options: &str) -> Host {
        job.start_under(&Vec::from_iter(self.wrapper.splitn(2, ' ')), options)
    }

    #[track_caller]
    fn assert_refused(&self, job: &Job, options: &str) {
        self.start(job, options).wait().assert_refused(&[&self.digests[0], &self.digests[1]]);
    }

    /// Checks that it takes no sample of this build's caller version, and says how it would.
    #[track_caller]
    fn assert_does_not_mix(&self, job: &Job, options: &str) {
        let versions = [format!("version {}", version(job)), self.version()];
        let words = [&versions[0], &versions[1], "--mix-callers", "CRAM"];
        self.start(job, options).wait().assert_refused(&words);
    }

    /// Its caller version, if it has another evidence digest.
    fn version(&self) -> String {
        format!("unlisted-{}", self.digests[1])
    }
}

fn digest(job: &Job, code: &str) -> String {
    job.sh(&format!("logstep --version | sed -n 's/^{code} digest //p'")).trim().to_owned()
}

fn version(job: &Job) -> String {
    job.sh("logstep --version | sed -n 's/^caller version //p'").trim().to_owned()
}

/// What a VCF's header says of its samples' caller versions.
fn versions_in(job: &Job, vcf: &str) -> Vec<String> {
    let lines = job.sh(&format!("gzip -dc {vcf} | sed -n 's/^##logstepCallerVersion=//p'"));
    lines.lines().map(str::to_owned).collect()
}

/// A cohort in `sim`, and its serial run in `serial`.
fn campaign(options: &str) -> Job {
    let call = "logstep call --reference sim/ref.fa --samples sim/samples.csv";
    let job = Job::new().args(call.split(' '));
    job.sh(&format!(
        "logstep simulate --output sim --patients 6 --genome-size 300k --depth 10 --task-pairs 1000 &&
         logstep index sim/ref.fa && {call} --serial --output serial {options}"
    ));
    job
}

#[track_caller]
fn assert_serial_records_with(job: &Job, joint_digest: &str) {
    let vcf = |output| job.sh(&format!("gzip -dc {output}/cohort.vcf.gz"));
    assert!(vcf("out").contains(&digest(job, "evidence")) && vcf("out").contains(joint_digest));
    assert!(vcf("out") == vcf("serial").replace(&digest(job, "joint"), joint_digest));
}

#[test]
fn a_campaign_resumes_with_another_joint_genotyper_but_not_with_another_caller() {
    let job = campaign("");
    let [evidence, joint] = ["evidence", "joint"].map(|code| OtherBuild::new(&job, code));
    // A sample that cannot be read keeps the job from finishing.
    job.sh("cd sim/reads/P0006 && mv 00000_R1.fq.gz sound && echo junk >00000_R1.fq.gz");
    job.run(&format!("{SMALL} --keep-going")).assert_refused(&["00000_R1.fq.gz"]);
    job.sh("cd sim/reads/P0006 && mv sound 00000_R1.fq.gz");
    let saved = job.count("saved_tasks");
    assert!(saved > 0);

    evidence.assert_does_not_mix(&job, SMALL);
    evidence.assert_does_not_mix(&job, &format!("{SMALL} --overwrite"));
    assert_eq!(job.count("saved_tasks"), saved);
    joint.start(&job, SMALL).wait().assert_success();
    assert!(job.reported("tasks_run") < job.reported("total_tasks"));
    assert_serial_records_with(&job, &joint.digests[1]);
    // The output is complete, whichever build looks at it.
    job.run(SMALL).assert_success();
    assert_serial_records_with(&job, &joint.digests[1]);
    job.run(&format!("{SMALL} --overwrite")).assert_success();
    assert_serial_records_with(&job, &joint.digests[0]);
}

#[test]
fn mix_callers_keeps_finished_samples_and_records_the_version_of_each() {
    let job = campaign("").args(["--gvcf"]);
    let other = OtherBuild::new(&job, "evidence");
    let break_last = "cd sim/reads/P0006 && mv 00000_R1.fq.gz sound && echo junk >00000_R1.fq.gz";
    job.sh(break_last);
    job.run(&format!("{SMALL} --keep-going")).assert_refused(&["00000_R1.fq.gz"]);
    // Once they have been accepted, they still take the option.
    let mixing = format!("{SMALL} --keep-going --mix-callers");
    other.start(&job, &mixing).wait().assert_refused(&["00000_R1.fq.gz"]);
    other.assert_does_not_mix(&job, SMALL);

    job.sh("cd sim/reads/P0006 && mv sound 00000_R1.fq.gz");
    job.run(&format!("{SMALL} --keep-going --dry-run")).assert_success();
    let exit = other.start(&job, &mixing).wait();
    exit.assert_success();
    assert!(exit.stderr.contains("warning: the evidence of P0001, P0002"), "{}", exit.stderr);
    let mut versions = Vec::from_iter((1..=5).map(|n| format!("{} for P000{n}", version(&job))));
    versions.push(format!("{} for P0006", other.version()));
    assert_eq!(versions_in(&job, "out/cohort.vcf.gz"), versions);
    assert_eq!(versions_in(&job, "out/samples/P0001.g.vcf.gz"), versions[..1]);
    let records = |output| job.sh(&format!("gzip -dc {output}/cohort.vcf.gz | grep -v '^##'"));
    assert!(records("out") == records("serial"));

    // Each keeps its maker through a reuse, and with one version the option changes nothing.
    job.sh("mv out mixed; rm -r out.state");
    job.run("--serial --reuse mixed").assert_refused(&["P0006", "--mix-callers"]);
    job.run("--serial --reuse mixed --mix-callers").assert_success();
    assert_eq!(versions_in(&job, "out/cohort.vcf.gz"), versions);
    job.reset();
    job.run("--nodes 2 --reuse serial --mix-callers").assert_success();
    job.sh("cmp out/cohort.vcf.gz serial/cohort.vcf.gz");
}

#[test]
fn another_caller_version_aligns_a_half_finished_sample_again_and_needs_no_option_for_that() {
    let job = campaign("");
    let other = OtherBuild::new(&job, "evidence");
    job.sh("sed -i '1b;/P0006/!d' sim/samples.csv
            cd sim/reads/P0006 && mv 00000_R1.fq.gz sound && echo junk >00000_R1.fq.gz");
    job.run(&format!("{SMALL} --keep-going")).assert_refused(&["00000_R1.fq.gz"]);
    assert!(job.count("saved_tasks") > 0);
    job.sh("cd sim/reads/P0006 && mv sound 00000_R1.fq.gz");
    other.start(&job, SMALL).wait().assert_success();
    assert_eq!(job.reported("tasks_run"), job.reported("total_tasks"));
    assert!(versions_in(&job, "out/cohort.vcf.gz").is_empty());
}

#[test]
fn overwrite_aligns_the_samples_of_another_caller_version_again_unless_they_may_be_mixed() {
    let job = campaign("");
    let other = OtherBuild::new(&job, "evidence");
    job.run("--nodes 1").assert_success();
    job.sh("sed -i /P0006/d sim/samples.csv");
    other.start(&job, "--nodes 1 --overwrite --mix-callers").wait().assert_success();
    assert_eq!((job.reported("tasks_run"), versions_in(&job, "out/cohort.vcf.gz").len()), (5.0, 5));
    job.sh("sed -i /P0005/d sim/samples.csv");
    let exit = other.start(&job, "--nodes 1 --overwrite").wait();
    exit.assert_success();
    assert!(exit.stderr.contains("aligns samples again"), "{}", exit.stderr);
    assert!(versions_in(&job, "out/cohort.vcf.gz").is_empty());
}

#[test]
fn reuse_asks_only_for_the_code_that_made_what_it_takes() {
    let job = campaign("--cram").args(["--reuse", "serial"]);
    let [evidence, joint, cram] = ["evidence", "joint", "cram"].map(|it| OtherBuild::new(&job, it));
    job.sh("rm -r sim/reads; cp serial/samples.csv sim");
    evidence.assert_does_not_mix(&job, "--nodes 1");
    cram.assert_refused(&job, "--nodes 1 --cram");
    cram.start(&job, "--nodes 1").wait().assert_success();
    job.reset();
    joint.start(&job, "--nodes 1 --cram").wait().assert_success();
    assert_serial_records_with(&job, &joint.digests[1]);

    job.reset();
    job.sh(r#"sed -i '/"format"/d' serial/evidence/manifest.json"#);
    job.run("--nodes 1").assert_refused(&["--reuse serial", "another build", "format 0"]);
}

#[test]
fn a_host_with_another_build_is_left_out_even_if_it_would_lead() {
    let job = Job::paced(&data::skewed(MIB), 30);
    let other = OtherBuild::new(&job, "stream");
    job.allow(10);
    let host = job.start(SMALL);
    job.await_saved_over(0);
    host.kill();

    let hosts = Job::loopback_hosts(2);
    let options = |index| format!("{hosts} --host-index {index} --start-wait 5m {SMALL}");
    let usual = job.start(&options(1));
    other.assert_refused(&job, &options(0));
    job.allow_all();
    job.finish([usual]);
}

#[test]
fn another_build_goes_on_from_a_stream_jobs_saved_work() {
    let job = Job::paced(&data::skewed(MIB), 30);
    let other = OtherBuild::new(&job, "stream");
    job.allow(10);
    let host = job.start(SMALL);
    job.await_saved_over(0);
    host.kill();

    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    job.allow_all();
    job.finish([other.start(&job, SMALL)]);
    assert!(job.tasks_since(attempts) <= 30 - saved);
    job.finish([job.start(SMALL)]);
}

#[test]
fn a_new_job_is_for_the_build_that_most_hosts_run() {
    let job = Job::paced(&data::skewed(MIB), 30);
    let other = OtherBuild::new(&job, "stream");
    for odd in [0, 2] {
        job.allow(0);
        let hosts = Job::loopback_hosts(3);
        let options = |index| format!("{hosts} --host-index {index} --start-wait 5m {SMALL}");
        let usual = (0..3).filter(|&index| index != odd).map(|index| job.start(&options(index)));
        let usual: Vec<_> = usual.collect();
        other.assert_refused(&job, &options(odd));
        job.allow_all();
        job.finish(usual);
        job.assert_excluded(odd, "another build");
        job.reset();
    }
}

#[test]
fn a_node_does_not_call_with_another_bcftools_than_the_planner_has() {
    let job = campaign("");
    job.write("bcftools", "#!/bin/sh\nmkdir asked && echo bcftools 1.16 || echo bcftools 1.21");
    job.sh("mkdir bin && install bcftools bin");
    let path = format!("PATH={}:{}", job.path("bin").display(), job.sh("echo $PATH").trim());
    let exit = job.start_under(&["env", &path], "--nodes 1 --caller bcftools").wait();
    exit.assert_refused(&["bcftools 1.16", "bcftools 1.21"]);
}

#[test]
fn a_damaged_index_is_refused_by_name_and_indexing_mends_it() {
    let job = campaign("");
    let middle = |file: &str| fs::metadata(job.path(file)).unwrap().len() / 2;
    let files = ["l2b", "mbw", "kmers", "seeds", "contigs"].map(|it| format!("sim/ref.fa.{it}"));
    let places = files.iter().map(|file| (file.as_str(), middle(file)));
    // The planner reads the start of the sequence's file.
    for (file, at) in places.chain([("sim/ref.fa.l2b", 0), ("sim/ref.fa.l2b", 64)]) {
        let mut bytes = fs::read(job.path(file)).unwrap();
        bytes[at as usize] ^= 1;
        job.write(file, bytes);
        for options in ["--serial", "--nodes 2"] {
            job.run(options).assert_refused(&[&format!("{file} is damaged"), "logstep index"]);
            job.assert_no_output();
        }
        job.sh("logstep index sim/ref.fa");
    }
    job.run("--nodes 2").assert_success();
    assert_serial_records_with(&job, &digest(&job, "joint"));
    // An index that is made again is the same index.
    job.sh("rm sim/ref.fa.logstep && logstep index sim/ref.fa");
    job.run("--nodes 2").assert_success();
}
