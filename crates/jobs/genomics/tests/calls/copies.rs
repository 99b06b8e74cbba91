//! `--cnv`

use logstep_genomics::Caller::Builtin;

use crate::{
    BORDER,
    cohort::{Cohort, value},
};

/// Each record as `CHROM START END ALT FILTER CN...`, with the ends in kilobases.
fn loci(cohort: &Cohort) -> Vec<String> {
    cohort.call(Builtin, "--cnv");
    let describe = |record: Vec<String>| {
        let end = record[7].strip_prefix("END=").unwrap().split(';').next().unwrap();
        let [start, end] = [&record[1], end].map(|it| (it.parse::<u32>().unwrap() + 500) / 1000);
        let copies = Vec::from_iter((0..record.len() - 9).map(|it| value(&record, it, "CN")));
        format!("{} {start} {end} {} {} {}", record[0], record[4], record[6], copies.join(" "))
    };
    cohort.records("out/cnv.vcf.gz").into_iter().map(describe).collect()
}

#[test]
fn short_and_long_events_have_one_record_each_even_across_a_tracts_border() {
    const SIZE: usize = 400_000;
    let mut cohort = Cohort::new(&[SIZE], &[]);
    let extra = cohort.chromosome(100_000..103_000, &[]);
    let (short, gain) = ((20_000, 1000, ""), (103_000, 0, &*extra));
    let (across, long) = ((BORDER - 2144, 5000, ""), (230_000, 60_000, ""));
    for (sample, chromosomes) in [
        ("a", [&[short, across][..], &[short]]),
        ("b", [&[short, long], &[gain]]),
        ("c", [&[], &[]]),
    ] {
        for edits in chromosomes {
            cohort.shear(sample, &cohort.chromosome(0..SIZE, edits), 12);
        }
    }
    let expected = [
        "c0 20 21 <DEL> PASS 0 1 2",
        "c0 100 103 <DUP> PASS 2 3 2",
        "c0 230 290 <DEL> PASS 2 1 2",
        "c0 260 265 <DEL> PASS 1 1 2",
    ];
    assert_eq!(loci(&cohort), expected);
}

#[test]
fn nobody_is_a_carrier_of_another_persons_event_that_overlaps_their_own() {
    let mut cohort = Cohort::new(&[120_000], &[]);
    for (sample, start, length) in
        [("long", 20_000, 20_000), ("in", 25_000, 3000), ("over", 37_000, 5000)]
    {
        cohort.shear(sample, &cohort.chromosome(0..120_000, &[(start, length, "")]), 15);
        cohort.shear(sample, &cohort.chromosome(0..120_000, &[]), 15);
    }
    let expected =
        ["c0 20 40 <DEL> PASS 1 2 2", "c0 25 28 <DEL> PASS 1 1 2", "c0 37 42 <DEL> PASS 2 2 1"];
    assert_eq!(loci(&cohort), expected);
    for (carrier, record) in cohort.records("out/cnv.vcf.gz").iter().enumerate() {
        assert!(
            (0..3).all(|it| (value(record, it, "GT") == "0/1") == (it == carrier)),
            "{record:?}"
        );
    }
}

#[test]
fn sex_chromosomes_go_by_each_samples_ploidy() {
    let mut cohort = Cohort::with_names(&["1", "X", "Y"], &[100_000, 140_000, 170_000], &[]);
    let [autosome, x] = [0..100_000, 100_000..140_000].map(|it| cohort.chromosome(it, &[]));
    let short_x = cohort.chromosome(100_000..140_000, &[(110_000, 4000, "")]);
    let short_y = cohort.chromosome(140_000..170_000, &[(160_000, 3000, "")]);
    for (sample, own) in [("man", [&x, &short_y]), ("woman", [&x, &short_x]), ("other", [&x; 2])] {
        for chromosome in [&autosome, &autosome, own[0], own[1]] {
            cohort.shear(sample, chromosome, 12);
        }
    }
    assert_eq!(loci(&cohort), ["X 10 14 <DEL> PASS 1 1 .", "Y 20 23 <DEL> PASS 0 . ."]);
}

#[test]
fn a_sample_with_patchy_or_shallow_coverage_gets_a_warning_and_no_guess() {
    let mut cohort = Cohort::new(&[100_000], &[]);
    cohort.shear("whole", &cohort.chromosome(0..100_000, &[(50_000, 3000, "")]), 20);
    cohort.shear("shallow", &cohort.chromosome(0..100_000, &[]), 1);
    for start in (0..100_000).step_by(10_000) {
        cohort.shear("exome", &cohort.chromosome(start..start + 900, &[]), 60);
    }
    assert_eq!(loci(&cohort), ["c0 50 53 <DEL> PASS 0 . ."]);
    let qc = std::fs::read_to_string(cohort.path("out/qc.tsv")).unwrap();
    let warned = Vec::from_iter(qc.lines().skip(1).map(|row| row.contains("no_copy_numbers")));
    assert_eq!(warned, [false, true, true]);
}
