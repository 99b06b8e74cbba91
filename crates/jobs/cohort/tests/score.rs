//! Scoring, on VCFs small enough to count by hand.

use std::fs;

use anyhow::Result;
use logstep_cohort::score::{self, Counts, Options, Score};

/// Each row is `POS REF ALT QUAL FILTER GT...`, and the first row names the samples.
fn check(truth: &str, calls: &str) -> Result<Score> {
    let folder = tempfile::tempdir()?;
    let write = |name: &str, table: &str| -> Result<_> {
        let mut rows = table.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
        let samples = rows.next().unwrap_or_default().join("\t");
        let mut text =
            format!("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{samples}\n");
        for row in rows {
            let (site, genotypes) = (row[1..5].join("\t"), row[5..].join("\t"));
            text += &format!("c\t{}\t.\t{site}\t.\tGT:DP\t{genotypes}\n", row[0]);
        }
        fs::write(folder.path().join(name), text)?;
        Ok(folder.path().join(name))
    };
    let reference = folder.path().join("ref.fa");
    fs::write(&reference, ">c\nGGTCAC\nACAGT\n")?;
    let (truth, calls) = (write("truth.vcf", truth)?, write("calls.vcf", calls)?);
    score::run(&Options { truth, calls, reference: Some(reference), min_qual: 10.0 })
}

#[test]
fn each_sample_counts_apart_and_is_matched_by_name() {
    let truth = "a b \n 1 G A . . 0/1 1/1 \n 2 G C . . 0/0 0/1";
    let calls = "b a \n 1 G A 50 . 0|1:9 1|0:9 \n 2 G C 50 PASS ./.:0 0/1:9";
    let snp = check(truth, calls).unwrap().snp;
    assert_eq!(snp.counts, Counts { found: 2, missed: 1, extra: 1, discordant: 1 });
    assert_eq!((snp.precision, snp.concordance), (2.0 / 3.0, 0.5));
}

#[test]
fn alleles_match_however_they_are_spelled() {
    let truth = "a \n 3 TCA T . . 0/1 \n 7 A G . . 0/1";
    let score = check(truth, "other \n 7 ACA A,GCA,* 50 . 1/2").unwrap();
    let one_found = Counts { found: 1, ..Counts::default() };
    assert_eq!((&score.snp.counts, &score.indel.counts), (&one_found, &one_found));
}

#[test]
fn filtered_and_doubtful_calls_are_left_out() {
    let score = check("a \n 1 G A . . 0/1", "a \n 1 G A 50 LowQual 0/1 \n 2 G A 9 . 0/1").unwrap();
    assert_eq!(score.snp.counts, Counts { missed: 1, ..Counts::default() });
}

#[test]
fn a_missing_sample_is_an_error_that_names_it() {
    let error = check("a b", "a c").unwrap_err();
    assert!(format!("{error:#}").contains("no column for the sample b"), "{error:#}");
}
