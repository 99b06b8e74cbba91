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

#[test]
fn an_indel_at_the_origin_is_called() {
    let mut cohort = cohort(&[(0, "GATCACAGG")]);
    add_copies(&mut cohort, "a", &[(1, 2, "")], 100);
    assert_eq!(cohort.genotypes(Builtin), ["chrM 1 GAT G 1"]);
}

/// The circle that the records of the sample in `column` make of the reference, and their number. All must pass.
fn called_circle(cohort: &Cohort, records: &[Vec<String>], column: usize) -> (String, usize) {
    let mut edits = Vec::new();
    for record in records.iter().filter(|it| !["0", "."].contains(&value(it, column, "GT"))) {
        let allele: usize = value(record, column, "GT").parse().unwrap();
        let (old, new) = (&record[3], record[4].split(',').nth(allele - 1).unwrap());
        let position: usize = record[1].parse().unwrap();
        assert_eq!(record[6], "PASS", "{record:?}");
        edits.push(match new.len().checked_sub(old.len()) {
            _ if new == "*" => continue,
            Some(0) => (position - 1, 1, &new[..1]),
            Some(more) => (position, 0, &new[1..=more]),
            None => (position, old.len() - new.len(), ""),
        });
    }
    edits.sort_unstable();
    (cohort.chromosome(0..LENGTH, &edits), edits.len())
}

#[test]
fn indels_on_both_sides_of_the_origin_and_across_it_give_the_true_circle() {
    // The ends of the human mitochondrion.
    let mut cohort = cohort(&[(0, "GATCACAGGTCTATCACCC"), (LENGTH - 20, "TTAAATAAGACATCACGATG")]);
    let mut samples =
        vec![vec![(0, 3, ""), (LENGTH - 4, 4, "")], vec![(0, 20, ""), (LENGTH - 9, 9, "")]];
    for distance in [0, 1, 2, 3, 4, 6, 9, 14, 20, 30] {
        for (removed, added) in [(1, ""), (2, ""), (12, ""), (0, "C"), (0, "TT"), (0, "CCGTTAGCA")]
        {
            let starts = [distance, LENGTH - removed - distance];
            samples.extend(starts.map(|start| vec![(start, removed, added)]));
        }
    }
    for (number, edits) in samples.iter().enumerate() {
        let circle = cohort.chromosome(0..LENGTH, edits);
        let around = [&circle[circle.len() - 800..], &circle[..800]].concat();
        cohort.shear(&format!("s{number:03}"), &around, 60);
    }
    let records = cohort.call(Builtin, "");
    let mut wrong = Vec::new();
    for (column, edits) in samples.iter().enumerate() {
        let truth = cohort.chromosome(0..LENGTH, edits);
        let (called, count) = called_circle(&cohort, &records, column);
        // A deletion of the first base has no anchor, and so takes more records than one.
        let is_plain = count == 1 || edits[0].1 > 0 && edits[0].0 < 2;
        if called.len() != truth.len() || !truth.repeat(2).contains(&called) || !is_plain {
            wrong.push((edits, count));
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

#[test]
fn a_minor_indel_at_the_origin_has_its_share_and_neighbouring_contigs_keep_their_calls() {
    // The mitochondrion's two ends lie in different regions.
    let (start, end) = (64_000, 66_000);
    let planted = [(start, "GATCACAGG"), (end - 9, "ATCACGATG")];
    let ends = [start, end, end + 1000];
    let mut cohort = Cohort::with_names(&["chr1", "chrM", "chr2"], &ends, &planted);
    for (sample, edit) in [("a", (start + 1, 2, "")), ("b", (end - 1, 0, "CCA"))] {
        cohort.shear(sample, &cohort.chromosome(start..end, &[edit]).repeat(10), 4);
        cohort.shear(sample, &cohort.chromosome(start..end, &[]).repeat(10), 16);
    }
    cohort.shear("a", &cohort.chromosome(start - 600..start, &[cohort.snp(start - 20)]), 200);
    cohort.shear("a", &cohort.chromosome(end..end + 600, &[cohort.snp(end + 20)]), 200);

    let records = cohort.call(Builtin, "--gvcf");
    let places: Vec<_> = records.iter().map(|it| format!("{} {}", it[0], it[1])).collect();
    assert_eq!(places, ["chr1 63981", "chrM 1", "chrM 1999", "chr2 21"]);
    for (column, sample) in ["a", "b"].into_iter().enumerate() {
        let record = &records[1 + column];
        let reads: Vec<i32> = value(record, column, "AD").split(',').flat_map(str::parse).collect();
        assert!((14..=26).contains(&(100 * reads[1] / (reads[0] + reads[1]))), "{record:?}");
        let gvcf = cohort.records(&format!("out/samples/{sample}.g.vcf.gz"));
        let own = gvcf.iter().find(|it| it[..2] == record[..2]).unwrap();
        assert!(own[4].starts_with(&record[4]) && value(own, 0, "GQ") == "0", "{own:?}");
    }
}

#[test]
fn every_allele_in_a_thirtieth_of_a_deep_pile_has_a_record() {
    for depth in [3000, 10_000] {
        let mut cohort = cohort(&[]);
        let snps = Vec::from_iter((100..LENGTH).step_by(150).map(|at| cohort.snp(at)));
        add_copies(&mut cohort, "a", &snps, depth / 30);
        add_copies(&mut cohort, "a", &[], depth);
        assert_eq!(cohort.call(Builtin, "").len(), snps.len(), "at {depth}x");
    }
}

#[test]
fn in_a_deep_pile_long_insertions_are_assembled_and_a_narrow_majority_decides() {
    let (mut cohort, mut rng) = (cohort(&[]), fastrand::Rng::with_seed(9));
    let inserted = String::from_iter((0..60).filter_map(|_| rng.choice(['A', 'C', 'G', 'T'])));
    let [major, minor] = [500, 2000].map(|it| cohort.snp(it));
    add_copies(&mut cohort, "a", &[major, (1000, 3, "")], 3500);
    add_copies(&mut cohort, "a", &[minor, (3000, 3, ""), (4000, 0, &inserted)], 2500);
    let records = cohort.call(Builtin, "");
    let genotypes = Vec::from_iter(records.iter().map(|record| value(record, 0, "GT")));
    assert_eq!(genotypes, ["1", "1", "0", "0", "0"]);
    assert!(records[..2].iter().all(|record| record[6] == "PASS"), "{records:?}");
}

#[test]
fn a_rare_insertion_has_a_record_though_many_of_its_reads_have_no_gap() {
    let mut cohort = cohort(&[]);
    let insertions =
        Vec::from_iter((200..LENGTH).step_by(400).map(|at| (at, 0, "GATTACCGTAGCTTGACCTA")));
    add_copies(&mut cohort, "a", &insertions, 100);
    add_copies(&mut cohort, "a", &[], 3000);
    assert_eq!(cohort.call(Builtin, "").len(), insertions.len());
}

#[test]
fn the_commonest_length_of_a_run_is_the_genotype() {
    let runs = [(1000, "CAAAAAAAG"), (2000, "GTTTTTTC"), (3000, "ACCCCCCCT"), (4000, "CAAAAAAG")];
    let mut cohort = cohort(&runs);
    let edits = [(1001, 1, ""), (2001, 1, ""), (3001, 0, "C"), (4001, 0, "A")];
    for (sample, depths) in [("most", [600, 400]), ("fewer", [400, 600])] {
        add_copies(&mut cohort, sample, &edits, depths[0]);
        add_copies(&mut cohort, sample, &[], depths[1]);
    }
    let records = cohort.call(Builtin, "--gvcf");
    for (position, _) in runs {
        let record = record_at(&records, position);
        assert_eq!(
            [&record[6], value(record, 0, "GT"), value(record, 1, "GT")],
            ["PASS", "1", "0"]
        );
        for (sample, genotype) in [("most", "1"), ("fewer", "0")] {
            let gvcf = cohort.records(&format!("out/samples/{sample}.g.vcf.gz"));
            assert_eq!(value(record_at(&gvcf, position), 0, "GT"), genotype, "{sample}");
        }
    }
}
