//! The Python module's own tests, in `python/tests`, against this build of the program.

use crate::harness::{Job, machine};

/// Debian's interpreter, since that is the one that finds Debian's packages.
pub const PYTHON: [&str; 4] = [
    "env",
    concat!("PYTHONPATH=", env!("CARGO_MANIFEST_DIR"), "/../../python"),
    "PYTHONDONTWRITEBYTECODE=1",
    "/usr/bin/python3",
];

fn pytest(file: &str) {
    let _turn = machine::take_turn(4);
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/tests");
    let python = PYTHON.join(" ");
    Job::new().sh(&format!("{python} -m pytest -q -p no:cacheprovider {tests}/{file} >&2"));
}

#[test]
fn answers() {
    pytest("test_answers.py");
}

#[test]
fn faults() {
    pytest("test_faults.py");
}

#[test]
fn examples() {
    pytest("test_examples.py");
}

#[test]
fn everyday() {
    pytest("test_everyday.py");
}

#[test]
fn reruns() {
    pytest("test_reruns.py");
}

#[test]
fn workers() {
    pytest("test_workers.py");
}

#[test]
fn overwrite() {
    pytest("test_overwrite.py");
}

#[test]
fn meaning() {
    pytest("test_meaning.py");
}

#[test]
fn safety() {
    pytest("test_safety.py");
}

#[test]
fn script_files() {
    pytest("test_script_files.py");
}

#[test]
fn resumes() {
    pytest("test_resumes.py");
}
