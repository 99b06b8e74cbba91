//! Cutting lanes into tasks.
#![allow(clippy::unwrap_used)]

use std::fs::{self, File};
use std::io::read_to_string;
use std::path::Path;

use anyhow::Result;
use flate2::read::MultiGzDecoder;
use logstep_cohort::split::{self, Options};
use logstep_genomics::sheet::Sheet;

fn fastq(names: impl Iterator<Item = usize>, bases: &str) -> String {
    names.map(|name| format!("@r{name}\n{bases}\n+\n{}\n", "I".repeat(bases.len()))).collect()
}

fn split(folder: &Path, rows: &str, files: &[(&str, &str)]) -> Result<Sheet> {
    let sheet = folder.join("lanes.csv");
    fs::write(&sheet, format!("patient,sample,lane,fastq_1,fastq_2\n{rows}"))?;
    files.iter().try_for_each(|(name, text)| fs::write(folder.join(name), text))?;
    let (samples, output) = (Some(sheet), folder.join("out"));
    let options = Options { samples, sample: None, fastq: Vec::new(), output, task_pairs: 300 };
    Sheet::read(&split::run(&options)?.sheet)
}

#[test]
fn the_pieces_hold_every_read_in_order_under_its_own_sample() {
    let folder = tempfile::tempdir().unwrap();
    let (first, second) = (fastq(0..1000, "ACGT"), fastq(0..1000, "GGN"));
    let single = fastq(0..600, "T");
    let rows = "p,z,1,one,two\np,\"../a,b\",1,single,\nq,empty,1,none,";
    let files = [("one", &*first), ("two", &second), ("single", &single), ("none", "")];
    let sheet = split(folder.path(), rows, &files).unwrap();

    assert_eq!(sheet.samples, ["z", "../a,b", "empty"]);
    assert_eq!(sheet.patients, ["p", "p", "q"]);
    assert_eq!(sheet.lanes.len(), 4 + 2 + 1);
    let joined = |sample, mate: usize| -> String {
        let lanes = sheet.lanes.iter().filter(|lane| lane.sample == sample);
        let files =
            lanes.map(|lane| File::open(folder.path().join("out").join(&lane.files[mate].0)));
        files.map(|file| read_to_string(MultiGzDecoder::new(file.unwrap())).unwrap()).collect()
    };
    assert!([joined(0, 0), joined(0, 1), joined(1, 0)] == [first, second, single]);
}

#[test]
fn mates_out_of_step_are_refused_by_name_and_leave_no_pieces() {
    let folder = tempfile::tempdir().unwrap();
    let (first, second) = (fastq(0..1000, "A"), fastq((0..900).chain(901..1001), "A"));
    let error = split(folder.path(), "p,s,1,one,two", &[("one", &first), ("two", &second)]);
    let error = format!("{:#}", error.unwrap_err());
    assert!(error.contains("out of step") && error.contains("two"), "{error}");
    assert_eq!(fs::read_dir(folder.path().join("out")).unwrap().count(), 0);
}
