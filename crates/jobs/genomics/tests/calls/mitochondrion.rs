//! It is a circle, and an allele may have any share of its reads.

use logstep_genomics::Caller::Builtin;

use crate::{
    callers,
    cohort::{Cohort, Edit, record_at, value},
};

const LENGTH: usize = 5000;

/// A genome whose first contig is the mitochondrion.
fn cohort(planted: &[(usize, &str)]) -> Cohort {
    Cohort::with_names(&["chrM", "chr1"], &[LENGTH, LENGTH + 2000], planted)
}

/// Adds reads from all round a circle with these edits.
fn add_copies(cohort: &mut Cohort, sample: &str, edits: &[Edit], depth: usize) {
    cohort.shear(sample, &cohort.chromosome(0..LENGTH, edits).repeat(10), depth / 10);
}

#[test]
fn an_allele_in_a_twentieth_of_the_reads_has_a_record_and_the_reference_is_not_vouched_for() {
    let mut cohort = cohort(&[(2499, "GTCAG"), (2999, "GT")]);
    let [rare, common, beside, fixed] = [1000, 1500, 2000, 2004].map(|it| cohort.snp(it));
    add_copies(&mut cohort, "a", &[rare, beside, fixed, (2500, 3, ""), (3000, 0, "CC")], 50);
    add_copies(&mut cohort, "a", &[common, fixed], 400);
    add_copies(&mut cohort, "a", &[fixed], 550);
    add_copies(&mut cohort, "plain", &[], 100);
    for caller in callers() {
        let records = cohort.call(caller, "--gvcf");
        let gvcf = cohort.records("out/samples/a.g.vcf.gz");
        let minor = [(1000, 5), (1500, 40), (2000, 5), (2499, 5), (2999, 5)];
        // mpileup weighs only an indel that a twentieth of the reads have after thinning.
        for (position, percent) in &minor[..if caller == Builtin { 5 } else { 3 }] {
            for record in [record_at(&records, *position), record_at(&gvcf, *position)] {
                assert_eq!(["GT", "GQ"].map(|key| value(record, 0, key)), ["0", "0"], "{record:?}");
                let reads: Vec<i32> =
                    value(record, 0, "AD").split(',').flat_map(str::parse).collect();
                let share = 100 * reads[1] / (reads[0] + reads[1]);
                assert!((share - percent).abs() <= 3 + percent / 8, "{caller}: {record:?}");
            }
            let record = record_at(&records, *position);
            assert_eq!(
                [&record[6], value(record, 1, "GT"), value(record, 1, "GQ")],
                ["Heteroplasmy", "0", "99"]
            );
        }
        assert_eq!(
            [&record_at(&records, 2004)[6], &record_at(&records, 2004)[9][..1]],
            ["PASS", "1"]
        );
        assert!(records.len() <= 6, "{records:?}");
    }
}

#[test]
fn variants_at_both_ends_are_called_with_all_their_reads() {
    for distance in [0, 1, 3, 7, 20] {
        let mut cohort = cohort(&[]);
        let ends = [distance, LENGTH - 1 - distance];
        let edits = ends.map(|it| cohort.snp(it));
        add_copies(&mut cohort, "a", &edits, 100);
        let records = cohort.call(Builtin, "--gvcf");
        assert_eq!(records.len(), 2, "{records:?}");
        for record in ends.map(|position| record_at(&records, position)) {
            assert_eq!([&record[6], value(record, 0, "GT")], ["PASS", "1"], "{record:?}");
            assert!(value(record, 0, "DP").parse::<u32>().unwrap() > 60, "{record:?}");
        }
        let gvcf = cohort.records("out/samples/a.g.vcf.gz");
        for record in gvcf.iter().filter(|record| record[0] == "chrM") {
            assert_eq!(value(record, 0, "GQ"), "99", "{record:?}");
        }
        assert!(gvcf.iter().all(|it| it[0] == "chrM" || value(it, 0, "DP") == "0"), "{gvcf:?}");
        assert_eq!(cohort.call(Builtin, "--cram"), records);
    }
}

#[test]
fn indels_near_the_origin_are_called() {
    let mut cohort = cohort(&[(29, "GTCAG"), (LENGTH - 31, "GT")]);
    add_copies(&mut cohort, "a", &[(30, 3, ""), (LENGTH - 30, 0, "CC")], 100);
    assert_eq!(cohort.genotypes(Builtin), ["chrM 30 GTCA G 1", "chrM 4970 G GCC 1"]);
}

/// An open bug: see `journal/bugs/new-call-indel-at-the-origin.md`.
#[test]
#[should_panic(expected = "an indel at the origin is wrong")]
fn an_indel_at_the_origin_is_called() {
    let mut cohort = cohort(&[(0, "GATCACAGG")]);
    add_copies(&mut cohort, "a", &[(1, 2, "")], 100);
    assert_eq!(cohort.genotypes(Builtin), ["chrM 1 GAT G 1"], "an indel at the origin is wrong");
}
