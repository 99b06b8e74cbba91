//! What takes a cohort or a sheet to get right: many alleles, ploidy, targets and filters.

use std::fs;

use logstep_genomics::Caller::Builtin;

use crate::{
    callers,
    cohort::{Cohort, READ, reverse_complement},
};

#[test]
fn every_length_of_a_repeat_that_somebody_carries_is_kept() {
    let repeat = format!("GT{}GG", "CA".repeat(8));
    let mut cohort = Cohort::new(&[3000], &[(1498, &repeat)]);
    let units = [-5, -4, -3, -2, -1, 1, 2, 3, 4, 5];
    for sample in 0..20 {
        let change: i32 = units[sample % 10];
        let bases = "CA".repeat(change.unsigned_abs() as usize);
        let edit = if change < 0 { (1500, bases.len(), "") } else { (1500, 0, bases.as_str()) };
        cohort.tile(&format!("s{sample}"), 1200..1800, &[edit]);
        cohort.tile(&format!("s{sample}"), 1200..1800, &[edit][..sample / 10]);
    }
    for caller in callers() {
        let [record] = &cohort.call(caller, "")[..] else {
            panic!("{caller} made no single record")
        };
        let alleles: Vec<_> =
            [record[3].as_str()].into_iter().chain(record[4].split(',')).collect();
        let change = |number: &str| {
            (alleles[number.parse::<usize>().unwrap()].len() as i32 - alleles[0].len() as i32) / 2
        };
        for (sample, call) in record[9..].iter().enumerate() {
            let genotype: Vec<_> = call.split(':').next().unwrap().split('/').map(change).collect();
            let carried = units[sample % 10];
            assert_eq!(genotype, [carried * (sample as i32 / 10), carried], "{caller}: {record:?}");
            assert_eq!(call.rsplit(':').next().unwrap().split(',').count(), 11 * 12 / 2);
        }
    }
}

#[test]
fn a_site_with_too_many_alleles_for_pl_has_local_likelihoods_and_only_then_are_those_declared() {
    let mut cohort = Cohort::new(&[1000], &[(499, "GG")]);
    let declared = |cohort: &Cohort| {
        let text = cohort.unzipped("out/cohort.vcf.gz");
        ["##FORMAT=<ID=LAA,", "##FORMAT=<ID=LPL,", "#CHROM"].map(|it| text.matches(it).count())
    };
    for sample in 0..64 {
        if sample == 50 {
            assert_eq!(cohort.call(Builtin, "")[0][8], "GT:DP:AD:GQ:PL");
            assert_eq!(declared(&cohort), [0, 0, 1]);
        }
        let digits = (0..6).map(|bit| if sample >> bit & 1 == 0 { 'A' } else { 'T' });
        cohort.tile(&format!("s{sample}"), 380..620, &[(500, 0, &digits.collect::<String>())]);
    }
    let record = cohort.call(Builtin, "").remove(0);
    assert_eq!((record[4].split(',').count(), &*record[8]), (64, "GT:LAA:DP:AD:GQ:LPL"));
    assert_eq!(declared(&cohort), [1, 1, 1]);
    for call in &record[9..] {
        let fields: Vec<_> = call.split(':').collect();
        assert_eq!(fields[0], format!("{0}/{0}", fields[1]));
        assert!(fields[5].ends_with(",0") && fields[5].split(',').count() == 3, "{call}");
    }
}

#[test]
fn ploidy_follows_the_sheets_sex() {
    let snps = [500, 1500, 2500, 3500, 4500];
    let names = ["chr1", "chrX", "chrY", "chrM"];
    let mut cohort =
        Cohort::with_names(&names, &[1000, 3000, 4000, 5000], &snps.map(|at| (at, "T")));
    for sample in ["man", "woman", "other"] {
        for at in snps {
            cohort.tile(sample, at - 300..at + 300, &[(at, 1, "G")]);
        }
    }
    cohort.tile("man2", 2200..2800, &[]);
    fs::write(cohort.path("par.bed"), "X\t0\t501\nchrY\t0\t400\n").unwrap();
    let expected = [
        "chr1 501 T G 1/1 1/1 1/1 ./.",
        "chrX 501 T G 1/1 1/1 1/1 ./.",
        "chrX 1501 T G 1 1/1 1/1 0",
        "chrY 501 T G 1 . 1 .",
        "chrM 501 T G 1 1 1 .",
    ];
    for caller in callers() {
        let par = format!("--par {}", cohort.path("par.bed").display());
        assert_eq!(cohort.genotypes_with(caller, &par), expected, "{caller}");
        let record = cohort.call(caller, "").remove(1);
        assert!(record[7].starts_with("AC=5;AF=1;AN=5;"), "{record:?}");
        assert_eq!(record[9].rsplit(':').next().unwrap().split(',').count(), 2, "{record:?}");
    }
}

#[test]
fn targets_have_no_padding() {
    let snps = [999, 1000, 1499, 1500, 6000];
    let mut cohort = Cohort::new(&[7000], &snps.map(|at| (at, "T")));
    cohort.tile("a", 0..7000, &snps.map(|at| (at, 1, "G")));
    let bed = "track name=panel\nc0\t1200\t1500\tgene\nc0 1000 1300\nelsewhere\t1\t2\n";
    fs::write(cohort.path("panel.bed"), bed).unwrap();
    let targets = format!("--targets {}", cohort.path("panel.bed").display());
    for caller in callers() {
        assert_eq!(cohort.genotypes_with(caller, &targets), ["c0 1001 T G 1/1", "c0 1500 T G 1/1"]);
    }
}

/// The calls for a deep pile that shows a variant on both strands, and a few strays that do not.
fn deep_variant_with_strays(contig: &str) -> Vec<Vec<String>> {
    let mut cohort = Cohort::with_names(&[contig], &[3000], &[(1500, "T")]);
    for _ in 0..2 {
        cohort.tile("a", 1000..2000, &[(1500, 1, "G")]);
    }
    let own = (1410..1490).map(|at| cohort.chromosome(at..at + READ, &[(1500, 1, "G")]));
    let reverse: Vec<_> = own.map(|bases| reverse_complement(&bases)).collect();
    cohort.add_lane("a", &[[reverse.clone(), reverse].concat()]);
    let strays = (1420..1432).map(|at| cohort.chromosome(at..at + READ, &[]));
    cohort.add_lane("a", &[strays.collect()]);
    let records = cohort.call(Builtin, "--keep-duplicates");
    let bias = records[0][7].split(';').find_map(|it| it.strip_prefix("FS="));
    assert!(bias.unwrap().parse::<f64>().unwrap() > 60.0, "{records:?}");
    records
}

#[test]
fn a_deep_homozygote_passes_though_some_strays_on_one_strand_show_the_reference() {
    let records = deep_variant_with_strays("chr1");
    assert_eq!((&*records[0][6], &records[0][9][..3]), ("PASS", "1/1"), "{records:?}");
}

#[test]
fn a_deep_haploid_variant_passes_though_some_strays_on_one_strand_show_the_reference() {
    let records = deep_variant_with_strays("chrM");
    assert_eq!((&*records[0][6], &records[0][9][..2]), ("PASS", "1:"), "{records:?}");
}

#[test]
fn a_haploid_variant_that_the_other_strand_contradicts_does_not_pass() {
    let mut cohort = Cohort::with_names(&["chrM"], &[3000], &[(1500, "T")]);
    let read = |at, edits: &[_]| cohort.chromosome(at..at + READ, edits);
    let forward = (1410..1490).map(|at| read(at, &[(1500, 1, "G")]));
    let reverse = (1450..1456).map(|at| reverse_complement(&read(at, &[])));
    cohort.add_lane("a", &[forward.chain(reverse).collect()]);
    let records = cohort.call(Builtin, "--keep-duplicates");
    assert!(records[0][6].contains("StrandBias") && records[0][9].starts_with("1:"), "{records:?}");
}

#[test]
fn an_allele_on_one_strand_only_does_not_pass() {
    let mut cohort = Cohort::new(&[3000], &[(1500, "T")]);
    for _ in 0..2 {
        cohort.tile("a", 1000..2000, &[]);
    }
    let starts = (1405..1495).filter(|start| ![0, 2].contains(&(start % 5)));
    let forward = starts.map(|at| cohort.chromosome(at..at + READ, &[(1500, 1, "G")]));
    cohort.add_lane("a", &[forward.collect()]);
    for caller in callers() {
        let records = cohort.call(caller, "");
        assert!(records.iter().all(|record| record[6].contains("StrandBias")), "{records:?}");
    }
}
