//! Campaigns of so many samples that teams of nodes align and reduce their own.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Job, wait_until};

const SAMPLES: u64 = 96;

fn campaign() -> Job {
    campaign_of(SAMPLES, "30k")
}

/// Its answer has every sample's files too.
fn campaign_of(samples: u64, genome: &str) -> Job {
    let job = Job::new().answered_by("cksum cohort.vcf.gz qc.tsv samples/*");
    let call = "logstep call --reference ref.fa --samples samples.csv --cram --gvcf";
    job.sh(&format!(
        "logstep simulate --output . --patients {samples} --genome-size {genome} --task-pairs 1000 &&
         logstep index ref.fa && {call} --serial --output serial &&
         (cd serial && cksum cohort.vcf.gz qc.tsv samples/*) >expected"
    ));
    job.args(call.split(' '))
}

/// The records of teams' first stages.
fn waves_of_teams(job: &Job) -> Vec<Value> {
    let report = fs::read(job.state().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let events = report["timeline"].as_array().unwrap().iter();
    events.filter(|it| it["stage"] == 1 && it["teams"].as_u64() > Some(0)).cloned().collect()
}

fn samples_reduced_by_teams(job: &Job) -> u64 {
    waves_of_teams(job).iter().map(|wave| wave["groups"].as_u64().unwrap()).sum()
}

/// Nodes with this little memory reduce what they have every few samples.
const SMALL: &str = "--threads 1 --memory 16MiB";

#[test]
fn teams_give_the_serial_runs_files_and_count_each_base_once() {
    let job = campaign();
    job.finish(job.start_hosts(&[1, 2, 1], SMALL));
    assert!(samples_reduced_by_teams(&job) > 0);
    let bases = job.sh("zcat reads/*/*.fq.gz | awk 'NR % 4 == 2 { n += length } END { print n }'");
    assert_eq!(job.reported("counters/bases"), bases.trim().parse::<f64>().unwrap());
}

#[test]
fn so_they_do_though_a_host_is_killed_and_then_the_leader() {
    let job = campaign();
    let mut hosts = job.start_hosts(&[1, 1, 1, 1], SMALL);
    for victim in [3, 0] {
        let saved = if victim == 3 { 0 } else { job.count("saved_tasks") };
        wait_until("more is saved, or all", || {
            job.state().join("log").is_dir() && job.count("saved_tasks") > saved
                || job.output().is_dir()
        });
        let host = hosts.remove(victim);
        host.signal_all(Signal::KILL);
    }
    job.finish(hosts);
    assert!(samples_reduced_by_teams(&job) > 0);
}

/// No node holds a patient, and no team has most hosts. So each victim is a bystander to some team, and often a member of
/// another.
#[test]
fn large_patients_have_teams_of_several_nodes_while_hosts_keep_dying() {
    let job = campaign_of(8, "300k");
    let mut hosts = job.start_hosts(&[1, 2, 1, 2, 1, 2, 1, 1], SMALL);
    let mut saved = 0;
    for victim in [6, 3, 2] {
        wait_until("more is saved, or all", || {
            job.state().join("log").is_dir() && job.count("saved_tasks") > saved
                || job.output().is_dir()
        });
        saved = job.count("saved_tasks");
        hosts.remove(victim).signal_all(Signal::KILL);
    }
    job.finish(hosts);
    let has_several = |wave: &Value| wave["nodes"].as_u64() > wave["teams"].as_u64();
    assert!(waves_of_teams(&job).iter().any(has_several));
}
