//! A small form of `bench/rehearsal`: no message, record or folder grows with the lanes.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, SystemTime},
};

use tempfile::TempDir;

use crate::harness::{Job, ms};

const PATIENTS: usize = 8;
const NODES: usize = 2;

/// What a run came to.
#[derive(Debug)]
struct Counts {
    largest_message: usize,
    largest_record: usize,
    /// The most packs, sections and manifests that the state folder held.
    files_of_phases: usize,
    /// The most files that nodes had of their own, as teams write in the place of packs.
    own_runs: usize,
    /// The most of any other kind, apart from the log and the output.
    other_files: usize,
    phases: usize,
    requests: usize,
}

/// Each patient has so many `whole` lanes of one read, and `sliced` lanes of twelve. With the whole
/// ones there are too many for one host to list. Their dates are `apart` by so much.
fn rehearse(whole: usize, sliced: usize, apart: Duration) -> Counts {
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut job = Job::call(data.path(), "--patients 1 --genome-size 30000 --depth 2");
    let reference = fs::read_to_string(data.path().join("ref.fa")).unwrap();
    let bases: String = reference.lines().filter(|line| !line.starts_with('>')).collect();
    let read = |number: usize| {
        let start = number * 7919 % (bases.len() - 100);
        format!("@r{number}\n{}\n+\n{}\n", &bases[start..start + 100], "F".repeat(100))
    };
    fs::create_dir(job.path("lanes")).unwrap();
    (0..whole).for_each(|lane| job.write(&format!("lanes/w{lane}.fq"), read(lane)));
    for lane in 0..sliced {
        let reads: String = (0..12).map(|at| read(whole + 12 * lane + at)).collect();
        job.write(&format!("lanes/s{lane}.fq"), reads);
    }
    // Files that were written in the last minute would each be opened when they are listed.
    let yesterday = SystemTime::now() - Duration::from_secs(86_400);
    for (lane, entry) in (0..).zip(fs::read_dir(job.path("lanes")).unwrap()) {
        let date = yesterday - apart * lane;
        fs::File::open(entry.unwrap().path()).unwrap().set_modified(date).unwrap();
    }
    let mut sheet = String::from("patient,sample,lane,fastq_1,fastq_2\n");
    for name in (0..PATIENTS).map(|number| format!("p{number}")) {
        std::os::unix::fs::symlink("lanes", job.path(&name)).unwrap();
        sheet += &format!("{name},{name},1,{name}/s*.fq,\n{name},{name},2,{name}/w*.fq,\n");
    }
    job.write("sheet.csv", sheet);
    job.set("--samples", "sheet.csv");

    let mut host =
        job.start(&format!("--cram --gvcf --task-size 1KiB --nodes {NODES} --threads 4"));
    let (mut files_of_phases, mut own_runs, mut other_files) = (0, 0, 0);
    while !host.has_exited() {
        let folders = ["listings", "manifests", "runs", "scratch"];
        let files = folders.iter().flat_map(|it| files_in(&job.state().join(it)));
        // A manifest and its spare count as one.
        let files =
            files.filter(|(path, _)| path.extension().is_none_or(|it| it != "manifest-spare"));
        let (of_phases, others): (Vec<_>, Vec<_>) = files.partition(|(path, _)| {
            path.extension().is_some_and(|it| it == "pack" || it == "section" || it == "manifest")
        });
        files_of_phases = files_of_phases.max(of_phases.len());
        let is_run = |path: &Path| path.extension().is_some_and(|it| it == "run");
        let runs = others.iter().filter(|(path, _)| is_run(path)).count();
        own_runs = own_runs.max(runs);
        other_files = other_files.max(others.len() - runs);
        thread::sleep(ms(50));
    }
    host.wait().assert_success();
    let reads = format!("{}\n", whole + 12 * sliced).repeat(PATIENTS);
    assert_eq!(job.sh("tail -n +2 out/qc.tsv | cut -f2"), reads);
    assert_provenance_names(&job, whole + sliced);
    assert_eq!(job.reported("total_tasks") as usize, PATIENTS * (whole + 3 * sliced));
    let [largest_message, phases, requests] =
        ["largest_message_bytes", "phases", "storage_requests"].map(|it| job.reported(it) as usize);
    let largest_record =
        files_in(&job.state().join("log")).into_iter().map(|it| it.1).max().unwrap();
    Counts {
        largest_message,
        largest_record,
        files_of_phases,
        own_runs,
        other_files,
        phases,
        requests,
    }
}

/// Checks that each sample has so many files in the provenance, by path.
fn assert_provenance_names(job: &Job, lanes: usize) {
    let provenance: serde_json::Value =
        serde_json::from_str(&job.sh("cat out/evidence/provenance.json")).unwrap();
    for sample in 0..PATIENTS {
        let files = provenance["samples"][sample]["inputs"]["files"].as_array().unwrap();
        assert_eq!(files.len(), lanes);
        assert!(files.is_sorted_by(|a, b| a["path"].as_str() < b["path"].as_str()));
    }
}

/// Each file below a path, which may be changing, with its size.
fn files_in(path: &Path) -> Vec<(PathBuf, usize)> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_in(&entry.path())).collect(),
        Err(_) => {
            fs::metadata(path).iter().map(|file| (path.into(), file.len() as usize)).collect()
        }
    }
}

/// Checks that only the requests grow with the lanes.
fn compare(apart: Duration) {
    let (few, many) = (rehearse(4200, 10, apart), rehearse(12_600, 300, apart));
    println!("{few:?}\n{many:?}");
    // Sketches and sets of tasks vary by some kilobytes with the timing. This allows one byte for
    // every eight further lanes.
    assert!(many.largest_message < few.largest_message + PATIENTS * (8400 + 290) / 8);
    assert!(many.largest_record < few.largest_record + 1024);
    // A slow machine takes more phases, which must excuse no other file.
    assert!(many.files_of_phases <= 3 * many.phases);
    // A patient's team writes one for each of its two stages.
    assert!(many.own_runs <= 2 * PATIENTS);
    // Each node has about four listings, each with a spare. An output file of over 1 MiB has a bookmark, and the
    // receipts of so many lanes make evidence that large.
    assert!(many.other_files < 10 + 8 * NODES + PATIENTS);
    // A page of a listing serves dozens of lanes, and each lane takes a few requests for its stamp.
    // A slice's cursor takes a few.
    assert!(many.requests < few.requests + PATIENTS * (84 * 425 + 290 * 3 * 5));
}

#[test]
fn no_message_record_or_folder_grows_with_the_lanes() {
    compare(Duration::from_secs(1));
}

#[test]
fn nor_with_lanes_of_one_size_and_date() {
    compare(Duration::ZERO);
}
