//! A number that a release has stored never comes to mean anything else.
//!
//! No test can tell whether a change to a job's code alters the meaning of what it saves. So every change counts: the
//! first after a release raises both formats.

use std::fs;

use crate::harness::Job;

const RELEASES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");
const CALLER_VERSIONS: &str = include_str!("../../../../jobs/genomics/caller-versions.tsv");

/// The distinct words that a `pattern` ends with in the files of a `folder` whose paths are like `files`.
fn words(job: &Job, folder: &str, files: &str, pattern: &str) -> Vec<String> {
    let found = job.sh(&format!(
        "find {folder} -type f -path '{files}' -exec grep -aohP '{pattern}' {{}} + | sort -u"
    ));
    found.lines().map(str::to_owned).collect()
}

/// The highest formats of the state folders and of the evidence in a `folder`.
fn formats(job: &Job, folder: &str) -> [Option<u32>; 2] {
    [("*/log/*", r"^logstep record \K\d+"), ("*/evidence/manifest.json", r#""format": \K\d+"#)]
        .map(|(files, pattern)| words(job, folder, files, pattern))
        .map(|numbers| numbers.iter().map(|it| it.parse().unwrap()).max())
}

/// Unpacks each archive into a folder of its name.
fn unpack_all(job: &Job) -> Vec<String> {
    let unpack = |entry: std::io::Result<fs::DirEntry>| {
        let name = entry.unwrap().file_name().into_string().unwrap();
        job.sh(&format!("mkdir {name} && tar -xf {RELEASES}/{name} --no-same-owner -C {name}"));
        name
    };
    fs::read_dir(RELEASES).unwrap().map(unpack).collect()
}

#[test]
fn no_build_but_a_release_itself_writes_that_releases_formats() {
    let job = Job::new();
    job.sh("set -e; mkdir today; cd today; logstep --version >version
        logstep simulate --output . --patients 1 --genome-size 10000 && logstep index ref.fa
        logstep call --reference ref.fa --samples samples.csv --output done --threads 2");
    let today = formats(&job, "today");
    assert!(today.iter().all(Option::is_some));
    for release in unpack_all(&job) {
        let version = |folder: &str| job.sh(&format!("cat {folder}/version || true"));
        if version(&release) != version("today") {
            let [state, evidence] = formats(&job, &release);
            assert!(state < today[0], "{release} has today's state format: raise `log::FORMAT`");
            assert!(
                evidence < today[1],
                "{release} has today's evidence format: raise that of `archive::manifest`"
            );
        }
    }
}

#[test]
fn each_releases_evidence_has_a_caller_version() {
    let job = Job::new();
    unpack_all(&job);
    let pattern = r#"(evidence digest|made_by)": "\K[0-9a-f]{16}"#;
    let digests = words(&job, ".", "*/evidence/manifest.json", pattern);
    assert!(digests.len() >= 5, "{digests:?}");
    for digest in digests {
        assert!(CALLER_VERSIONS.contains(&digest), "caller-versions.tsv has lost {digest}");
    }
}
