//! The lengths of long repeats, where reads slip or are misread.

use logstep_genomics::Caller::Builtin;

use crate::cohort::{Cohort, READ, reverse_complement, value};

/// A genome with a run of 20 A from position 1500 on.
fn with_run() -> Cohort {
    Cohort::new(&[3000], &[(1494, &format!("GTCTGC{}CGTCGT", "A".repeat(20)))])
}

/// So many reads across the run, with `edits`.
fn reads(
    cohort: &Cohort,
    edits: &[(usize, usize, &str)],
    starts: std::ops::Range<usize>,
) -> Vec<String> {
    starts.map(|start| cohort.chromosome(start..1700, edits)[..READ].to_owned()).collect()
}

#[test]
fn a_second_length_is_kept_though_its_reads_are_split_between_two() {
    let mut cohort = with_run();
    let lengths = [("", 6, 1440..1452), ("AAAAA", 0, 1452..1457), ("AAAAAA", 0, 1457..1462)];
    let all =
        lengths.map(|(added, removed, starts)| reads(&cohort, &[(1500, removed, added)], starts));
    cohort.add_lane("a", &[all.concat()]);
    let [record] = &cohort.call(Builtin, "")[..] else { panic!("not one record") };
    let changes = record[4].split(',').map(|it| it.len() as isize - record[3].len() as isize);
    let mut changes = Vec::from_iter(changes);
    changes.sort_unstable();
    assert!(matches!(changes[..], [-6, 5 | 6]), "{record:?}");
    assert_eq!(value(record, 0, "GT"), "1/2");
    assert!(value(record, 0, "GQ").parse::<u8>().unwrap() < 15, "{record:?}");
}

#[test]
fn a_read_that_is_misread_beside_a_longer_run_does_not_count_for_the_reference() {
    let mut cohort = with_run();
    let mut all = reads(&cohort, &[(1500, 0, "A")], 1440..1464);
    // These have the longer run too, and read the base before it as one more of it.
    all.extend(reads(&cohort, &[(1499, 1, "AA")], 1464..1467));
    cohort.add_lane("a", &[all]);
    let [record] = &cohort.call(Builtin, "")[..] else { panic!("not one record") };
    assert_eq!(value(record, 0, "GT"), "1/1");
    assert!(value(record, 0, "AD").starts_with("0,"), "{record:?}");
}

#[test]
fn reads_that_end_just_past_a_shortened_repeat_show_its_length_and_no_snp() {
    let repeat = format!("GACGTG{}GAGCAT", "TTC".repeat(24));
    let mut cohort = Cohort::new(&[3000], &[(1494, &repeat)]);
    // The repeat has 72 bases, or 54. Only the last reads of each length end beyond it.
    let mut all = reads(&cohort, &[], 1468..1478);
    all.extend(reads(&cohort, &[(1500, 18, "")], 1455..1456));
    let reversed = |start: usize| {
        reverse_complement(&cohort.chromosome(1400..1700, &[(1500, 18, "")])[start..start + READ])
    };
    all.extend([55, 99].map(reversed));
    all.push(cohort.chromosome(1499..1700, &[(1500, 18, "")])[..READ].to_owned());
    cohort.add_lane("a", &[all]);
    let [record] = &cohort.call(Builtin, "")[..] else { panic!("not one record") };
    assert_eq!((&*record[1], record[3].len(), record[4].len()), ("1500", 19, 1), "{record:?}");
    assert_eq!(value(record, 0, "GT"), "0/1");
}

#[test]
fn indels_that_mimic_another_samples_snp_make_no_sure_carrier() {
    let qualities = qualities_of_mimicked_snps();
    assert!(qualities.iter().all(|&it| it < 20), "{qualities:?}");
}

/// An open bug: see `journal/bugs/open/neighbours-snp-leaves-an-unsure-carrier.md`.
#[test]
#[should_panic(expected = "it is given another's SNP")]
fn indels_that_mimic_another_samples_snp_make_no_carrier_at_all() {
    assert!(qualities_of_mimicked_snps().is_empty(), "it is given another's SNP");
}

/// The `GQ` of each SNP that a cohort gives to a sample with indels in those repeats, and that its gVCF lacks.
fn qualities_of_mimicked_snps() -> Vec<u8> {
    let repeat = format!("CT{}AA{}ATCTG", "AC".repeat(17), "AC".repeat(8));
    let starts = Vec::from_iter((500..150_000).step_by(500));
    let mut cohort =
        Cohort::new(&[150_500], &Vec::from_iter(starts.iter().map(|&at| (at, &*repeat))));
    let left = |(number, at): (usize, &usize)| [(at + 2, 2, ""), (at + 2, 0, "ACAC")][number % 2];
    let chromosomes = [
        ("indels", Vec::from_iter(starts.iter().map(|at| (at + 38, 4, "")))),
        ("indels", starts.iter().enumerate().map(left).collect()),
        ("snps", starts.iter().map(|at| (at + 37, 1, "C")).collect()),
    ];
    for (sample, edits) in chromosomes {
        cohort.shear(sample, &cohort.chromosome(0..150_500, &edits), 15);
    }
    let records = cohort.call(Builtin, "--gvcf");
    let gvcf = cohort.records("out/samples/indels.g.vcf.gz");
    let snps = Vec::from_iter(records.iter().filter(|it| it[3].len() == 1 && it[4].len() == 1));
    assert!(snps.len() > starts.len() * 9 / 10, "{}", snps.len());
    let is_own =
        |snp: &[String]| gvcf.iter().any(|it| it[1] == snp[1] && it[4].starts_with(&snp[4]));
    let given = snps.into_iter().filter(|it| value(it, 0, "GT").contains('1') && !is_own(it));
    given.map(|it| value(it, 0, "GQ").parse().unwrap()).collect()
}
