//! `--targets`

use std::fs;

use logstep_genomics::Caller::Builtin;

use crate::{BORDER, cohort::Cohort};

#[test]
fn a_deletion_that_enters_a_target_is_called_from_any_window_or_region() {
    // Each target's start, and how far before it the deletion starts and how far into it that reaches.
    let cases =
        [(3000, 10, 20), (6000, 0, 1), (8192, 100, 5), (BORDER, 30, 30), (BORDER + 3000, 20, 0)];
    let anchors = cases.map(|(start, before, _)| (start - before - 1, "GT"));
    let ends = cases.map(|(start, _, within)| (start + within - 1, "TC"));
    let mut cohort = Cohort::new(&[BORDER + 5000], &[anchors, ends].concat());
    let mut bed = String::new();
    for (start, before, within) in cases {
        let span = start - 700..start + 700;
        cohort.tile("a", span.clone(), &[(start - before, before + within, "")]);
        cohort.tile("a", span.clone(), &[]);
        cohort.tile("plain", span, &[]);
        bed += &format!("c0\t{start}\t{}\n", start + 150);
    }
    fs::write(cohort.path("t.bed"), bed).unwrap();
    let records =
        cohort.call(Builtin, &format!("--gvcf --targets {}", cohort.path("t.bed").display()));
    let brief = |it: &Vec<String>| (it[1].parse().unwrap(), it[3].len() - 1, it[9][..3].to_owned());
    // The last stops just short of its target.
    let expected: Vec<_> =
        cases[..4].iter().map(|(at, a, b)| (at - a, a + b, "0/1".into())).collect();
    assert_eq!(records.iter().map(brief).collect::<Vec<_>>(), expected);
    assert!(records.iter().all(|record| record[10].starts_with("0/0")), "{records:?}");

    let gvcf = cohort.records("out/samples/a.g.vcf.gz");
    let variants = gvcf.iter().zip(&gvcf[1..]).filter(|(record, _)| record[4] != "<NON_REF>");
    assert_eq!(variants.clone().map(|it| brief(it.0)).collect::<Vec<_>>(), expected);
    for ((_, next), (start, _, within)) in variants.zip(cases) {
        assert_eq!(next[1], (start + within + 1).to_string(), "a block lies in the deletion");
    }
}

#[test]
fn a_repeat_that_enters_a_target_has_its_length_called() {
    let mut cohort = Cohort::new(&[3000], &[(1490, "GCACACACACACACAT")]);
    cohort.tile("a", 1000..2000, &[(1503, 2, "")]);
    fs::write(cohort.path("t.bed"), "c0\t1500\t1600\n").unwrap();
    let options = format!("--targets {}", cohort.path("t.bed").display());
    assert_eq!(cohort.genotypes_with(Builtin, &options), ["c0 1491 GCA G 1/1"]);
}

#[test]
fn padding_widens_a_target_as_far_as_its_contig_goes() {
    let mut cohort = Cohort::new(&[2000, 4000], &[]);
    cohort.tile("a", 1000..2000, &[1799, 1800].map(|it| cohort.snp(it)));
    cohort.tile("a", 2000..3000, &[cohort.snp(2040)]);
    fs::write(cohort.path("t.interval_list"), "@HD\tVN:1.6\nc0\t1901\t1990\t+\texon\n").unwrap();
    let options = format!("--padding 100 --targets {}", cohort.path("t.interval_list").display());
    let records = cohort.call(Builtin, &options);
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record[1])), ["1801"]);
}

#[test]
fn an_interval_of_no_length_keeps_the_insertion_at_its_place() {
    let mut cohort = Cohort::new(&[3000], &[(1498, "GGCC")]);
    cohort.tile("a", 1000..2000, &[(1500, 0, "ATA")]);
    std::fs::write(cohort.path("t.bed"), "c0\t100\t200\nc0\t1500\t1500\n").unwrap();
    let options = format!("--targets {}", cohort.path("t.bed").display());
    for caller in crate::callers() {
        assert_eq!(cohort.genotypes_with(caller, &options), ["c0 1500 G GATA 1/1"]);
    }
}
