//! `--sites`

use std::fs;

use logstep_genomics::Caller::Builtin;

use crate::{
    cohort::{Cohort, random_bases, value},
    qc,
};

/// Writes lines whose fields have spaces between them, and gives the option that names the file.
fn sites(cohort: &Cohort, lines: &[impl AsRef<str>]) -> String {
    let lines = lines.iter().map(|line| line.as_ref().replace(' ', "\t") + "\r\n");
    let text = format!("##fileformat=VCFv4.2\n{}", String::from_iter(lines));
    fs::write(cohort.path("sites.vcf"), text).unwrap();
    format!("--sites {}", cohort.path("sites.vcf").display())
}

/// Each record as `CHROM POS ID REF ALT FILTER GT...`.
fn brief(cohort: &Cohort, options: &str) -> Vec<String> {
    let describe = |record: Vec<String>| {
        let genotypes = (0..record.len() - 9).map(|column| value(&record, column, "GT"));
        let site = [0, 1, 2, 3, 4, 6].map(|field| record[field].as_str());
        Vec::from_iter(site.into_iter().chain(genotypes)).join(" ")
    };
    cohort.call(Builtin, options).into_iter().map(describe).collect()
}

#[test]
fn every_given_allele_has_a_record_in_any_order_and_spelling() {
    let planted =
        [(999, "A"), (1199, "A"), (1399, "GCACACAT"), (1599, "A"), (1699, "A"), (90_000, "C")];
    let mut cohort = Cohort::new(&[3000, 100_000], &planted);
    let (snp, other, gap) = ((999, 1, "C"), (999, 1, "G"), (1400, 2, ""));
    let (unlisted, unasked) = ((1599, 1, "T"), (1699, 1, "T"));
    for (sample, chromosomes) in [
        ("a", [&[snp, gap][..], &[unasked]]),
        ("b", [&[snp, unlisted], &[other]]),
        ("c", [&[], &[]]),
    ] {
        chromosomes.iter().for_each(|edits| cohort.tile(sample, 500..2200, edits));
    }
    let long =
        format!("c0 1801 long {} {}", &cohort.genome[1800..2301], &cohort.genome[1800..1801]);
    let lines = [
        "c1 87001 uncovered C T",
        "c0 1404 shifted ACA a",
        "c0 1000 first A C,*",
        "c0 1200 nobody A T,G,AGG",
        "c0 1000 . A G",
        "c0 1000 again A C",
        "c0 1600 rivalled A C",
        "c0 1700 none A .",
        &long,
    ];
    let records = brief(&cohort, &sites(&cohort, &lines));
    let expected = [
        "c0 1000 first;again A C PASS 0/1 0/1 0/0",
        "c0 1000 . A G PASS 0/0 0/1 0/0",
        "c0 1200 nobody A T,G PASS 0/0 0/0 0/0",
        "c0 1200 nobody A AGG PASS 0/0 0/0 0/0",
        "c0 1400 shifted GCA G PASS 0/1 0/0 0/0",
        "c0 1600 rivalled A C PASS 0/0 ./. 0/0",
    ];
    assert_eq!(records[..6], expected);
    assert!(records[6].contains(" long ") && records[6].ends_with(" ./. ./. ./."));
    assert_eq!(records[7..], ["c1 87001 uncovered C T PASS ./. ./. ./."]);
}

#[test]
fn the_variants_of_an_ordinary_run_keep_their_records_and_a_lone_sample_has_its_depths() {
    let mut cohort = Cohort::new(&[6000], &[]);
    let rng = &mut fastrand::Rng::with_seed(1);
    for (number, depth) in [20, 1, 2, 8].into_iter().enumerate() {
        let chromosomes = qc::person(&cohort, 0..6000, rng);
        chromosomes.iter().for_each(|it| cohort.shear(&format!("p{number}"), it, depth));
        if number == 0 {
            let line =
                format!("c0 3001 . {} {}", &cohort.genome[3000..3001], cohort.other_base(3000));
            let records = cohort.call(Builtin, &sites(&cohort, &[line]));
            assert_eq!(value(&records[0], 0, "GT"), "0/0");
            assert!(value(&records[0], 0, "DP").parse::<u32>().unwrap() > 20);
        }
    }
    let ordinary = cohort.call_with_phase(Builtin, "");
    let lines = Vec::from_iter(ordinary.iter().map(|record| record[..5].join(" ")));
    assert!(lines.len() > 40);
    assert_eq!(cohort.call_with_phase(Builtin, &sites(&cohort, &lines)), ordinary);
}

#[test]
fn two_alleles_of_one_site_keep_their_phase_on_separate_lines() {
    let mut cohort = Cohort::new(&[3000], &[(999, "A"), (1029, "A")]);
    cohort.tile("a", 500..1500, &[(999, 1, "T"), (1029, 1, "C")]);
    cohort.tile("a", 500..1500, &[(1029, 1, "G")]);
    let options = sites(&cohort, &["c0 1000 . A T", "c0 1030 . A C", "c0 1030 . A G"]);
    let records = cohort.call_with_phase(Builtin, &options);
    let genotypes = Vec::from_iter(records.iter().map(|it| value(it, 0, "GT")));
    assert!([["0|1", "0|1", "1|0"], ["1|0", "1|0", "0|1"]].iter().any(|it| *it == *genotypes));
}

#[test]
fn no_genotype_is_guessed_in_an_exact_copy_or_in_a_repeat_that_no_read_spans() {
    let copy = format!("A{}", random_bases(2000, &mut fastrand::Rng::with_seed(7)));
    let copy = format!("{}{}", &copy[1000..], &copy[..1000]);
    let repeat = format!("T{}T", "CAG".repeat(30));
    let mut cohort = Cohort::new(&[12_000], &[(1000, &copy), (5000, &copy), (9000, &repeat)]);
    let added = "CAG".repeat(15);
    for _ in 0..2 {
        let bases = cohort.chromosome(0..12_000, &[(2001, 1, "C"), (9001, 0, &added)]);
        cohort.shear("a", &bases, 20);
    }
    // Two reads with another base say no more than none do.
    let stray = cohort.chromosome(2500..2700, &[cohort.snp(2601)])[25..175].to_owned();
    cohort.add_lane("a", &[vec![stray; 2]]);
    let snp = |at: usize| {
        format!("c0 {} . {} {}", at + 1, &cohort.genome[at..=at], cohort.other_base(at))
    };
    let (unchanged, doubtful) = (snp(2301), [snp(2601), snp(6601)]);
    let mut lines = vec!["c0 2002 . A C".to_owned(), unchanged, format!("c0 9001 . T T{added}")];
    lines.extend(doubtful);
    let records = cohort.call(Builtin, &sites(&cohort, &lines));
    assert_eq!(Vec::from_iter(records.iter().map(|it| value(it, 0, "GT"))), ["./."; 5]);
}

#[test]
fn a_site_that_cannot_be_genotyped_is_refused_by_name() {
    let mut cohort = Cohort::new(&[3000], &[(0, "AAC"), (999, "ACG")]);
    cohort.tile("a", 500..1500, &[]);
    for (line, reason) in [
        ("c0 1000 rs1 G T", "c0:1000 G>T (rs1): REF is not the reference's, which has A."),
        ("chr0 1000 . A T", "chr0:1000 A>T: the reference has no such contig"),
        ("c0 3001 . A T", "only 3000 bases"),
        ("c0 0 . A T", "POS is no number from 1 up"),
        ("c0 1000 . AC GT", "several bases are replaced"),
        ("c0 1000 . A <DEL>", "ALT is no sequence"),
        ("c0 1000 . A N", "other than A, C, G and T"),
        ("c0 1000 . A A", "the same as REF"),
        ("c0 1 . AA A", "reaches its contig's start"),
        ("c0,1000,.,A,T", "with tabs between them"),
    ] {
        let error =
            cohort.try_call(Builtin, &sites(&cohort, &["c0 1001 . C T", line])).unwrap_err();
        let error = format!("{error:#}");
        assert!(error.contains("sites.vcf, line 3: ") && error.contains(reason), "{error}");
    }
}
