//! The quick part of `bench/ordinary`: no filter costs people who lack its artefact their planted variants.

use std::{collections::BTreeMap, fs, process::Command};

use tempfile::TempDir;

/// For each shape, how many of its variants have met each fate.
type Fates = BTreeMap<String, BTreeMap<String, usize>>;

/// Asserts that none of the variants of these `shapes` is filtered or surely wrong, and that at most so many in a
/// thousand are `missed` otherwise, as chance gives some too few reads.
fn assert_right(shapes: &[&str], missed: usize) {
    let work = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let output = Command::new("/usr/bin/python3")
        .args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/ordinary"), "--small"])
        .args(["--seed", "1", "--binary", env!("CARGO_BIN_EXE_logstep"), "--work"])
        .arg(work.path())
        .arg("--shapes")
        .args(shapes)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let results = fs::read(work.path().join("results.json")).unwrap();
    let all: Fates = serde_json::from_slice(&results).unwrap();
    assert_eq!(all.len(), shapes.len());
    for (shape, fates) in all {
        let are_unfiltered = fates.keys().all(|it| matches!(&**it, "right" | "absent" | "wrong"));
        let planted: usize = fates.values().sum();
        let are_found = 1000 * (planted - fates["right"]) <= missed * planted;
        assert!(are_unfiltered && are_found, "{shape}: {fates:?}");
    }
}

#[test]
fn fragments_of_any_length_lose_no_variant() {
    assert_right(&["inserts-150", "inserts-850", "inserts-1200", "300x"], 0);
}

#[test]
fn nor_does_sequence_beside_a_haploid_stretch() {
    assert_right(&["men", "x0"], 0);
    assert_right(&["large-deletions"], 10);
}

#[test]
fn nor_sequence_between_structural_variants() {
    assert_right(&["neighbours", "replaced-blocks", "intron-ends", "cohort"], 0);
    assert_right(&["neighbours-15x", "15x"], 10);
}

#[test]
fn nor_exomes_with_flawed_pairs_and_amplicons_of_unequal_depth() {
    assert_right(&["exome-chimeras", "exome-dark", "amplicons"], 0);
}

#[test]
fn nor_a_family_with_a_trisomy_and_rows_of_similar_genes() {
    assert_right(&["trisomy"], 10);
    assert_right(&["gene-families"], 0);
}
