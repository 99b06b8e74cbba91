//! What the callers make of reads whose story is known.

// A test's helpers are part of the test.
#![allow(clippy::unwrap_used)]

mod alt;
mod amplicons;
mod cohort;
mod copies;
mod deletions;
mod fading;
mod foreign;
mod given;
mod gvcf;
mod haplotypes;
mod joint;
mod kinship;
mod mitochondrion;
mod order;
mod phase;
mod qc;
mod references;
mod repeats;
mod satellites;
mod targets;
mod unreliable;

use std::process::Command;

use cohort::{Cohort, READ};
use logstep_genomics::Caller::{self, Bcftools, Builtin};

/// A border of windows, of tabix's bins, and of both callers' regions.
const BORDER: usize = 1 << 18;

/// Both, or the built-in one where bcftools is not installed. CI must have it.
fn callers() -> Vec<Caller> {
    let installed = Command::new("bcftools").arg("--version").output().is_ok();
    if installed || std::env::var_os("CI").is_some() {
        vec![Builtin, Bcftools]
    } else {
        vec![Builtin]
    }
}

#[track_caller]
fn assert_calls(cohort: &Cohort, expected: &[&str]) {
    for caller in callers() {
        assert_eq!(cohort.genotypes(caller), expected, "{caller}");
    }
}

#[test]
fn a_covered_non_carrier_is_reference_and_a_sample_without_reads_is_missing() {
    let mut cohort = Cohort::new(&[5000], &[(1500, "T")]);
    cohort.tile("het", 1000..2000, &[(1500, 1, "G")]);
    cohort.tile("het", 1000..2000, &[]);
    cohort.tile("covered", 1000..2000, &[]);
    cohort.tile("elsewhere", 1600..3000, &[]);
    cohort.add_lane("empty", &[Vec::new(), Vec::new()]);
    assert_calls(&cohort, &["c0 1501 T G 0/1 0/0 ./. ./."]);
    for caller in callers() {
        let record = cohort.call(caller, "").remove(0);
        assert!(record[7].starts_with("AC=1;AF=0.25;AN=4;DP=60;FS=0;MQ=60;QD="), "{record:?}");
        assert_eq!([&record[6], &record[8]], ["PASS", "GT:DP:AD:GQ:PL"]);
        assert!(record[9].starts_with("0/1:40:20,20:99:"), "{record:?}");
        assert!(
            record[10].starts_with("0/0:20:20,0:6") && record[10].contains(":0,60,"),
            "{record:?}"
        );
        assert_eq!(record[11], "./.:0:0,0:0:.");
    }
}

#[test]
fn a_non_carriers_errors_show_in_its_depths() {
    let mut cohort = Cohort::new(&[3000], &[(1500, "T")]);
    cohort.tile("carrier", 1000..2000, &[(1500, 1, "G")]);
    cohort.tile("other", 1000..2000, &[]);
    let errors = [(1451, "G"), (1453, "C")];
    let errors = errors.map(|(at, base)| cohort.chromosome(at..at + READ, &[(1500, 1, base)]));
    cohort.add_lane("other", &[errors.into()]);
    for caller in callers() {
        assert!(cohort.call(caller, "")[0][10].starts_with("0/0:22:20,1:"), "{caller}");
    }
}

#[test]
fn the_alleles_of_one_site_share_a_left_aligned_record() {
    let mut cohort = Cohort::new(&[3000], &[(1200, "T"), (1700, "GTCACACACAGG")]);
    cohort.tile("a", 1000..2000, &[(1200, 1, "A"), (1708, 2, "")]);
    cohort.tile("a", 1000..2000, &[(1200, 1, "A"), (1708, 2, "")]);
    cohort.tile("b", 1000..2000, &[(1200, 1, "G")]);
    cohort.tile("b", 1000..2000, &[(1200, 1, "A"), (1710, 0, "CA")]);
    assert_calls(&cohort, &["c0 1201 T A,G 1/1 1/2", "c0 1702 TCA T,TCACA 1/1 0/2"]);
}

#[test]
fn variants_on_a_border_are_called_exactly_once() {
    let mut cohort = Cohort::new(&[BORDER + 2000], &[(BORDER - 5, "GTCAAAAAGCT")]);
    let edits =
        [(BORDER - 1, 1, "T"), (BORDER, 1, "T"), (BORDER + 2, 1, ""), (BORDER + 1, 0, "CT")];
    for (sample, edit) in ["last", "first", "shifted", "after"].into_iter().zip(edits) {
        cohort.tile(sample, BORDER - 500..BORDER + 500, &[edit]);
    }
    let expected = [
        "c0 262142 CA C 0/0 0/0 1/1 0/0",
        "c0 262144 A T 1/1 0/0 0/0 0/0",
        "c0 262145 A T 0/0 1/1 0/0 0/0",
        "c0 262145 A ACT 0/0 0/0 0/0 1/1",
    ];
    for caller in callers() {
        // mpileup trusts no base beside the deletion, so for bcftools that sample has no reads.
        let mut expected = expected;
        if caller == Bcftools {
            expected[2] = "c0 262145 A T 0/0 1/1 ./. 0/0";
            expected[3] = "c0 262145 A ACT 0/0 0/0 ./. 1/1";
        }
        assert_eq!(cohort.genotypes(caller), expected, "{caller}");
    }
}

#[test]
fn contigs_that_share_a_window_keep_their_own_positions() {
    let mut cohort = Cohort::new(&[400, 800, 3000], &[(200, "T"), (600, "T"), (1000, "T")]);
    for start in [800, 400, 0] {
        cohort.tile("a", start..start + 400, &[(start + 200, 1, "G")]);
    }
    assert_calls(&cohort, &["c0 201 T G 1/1", "c1 201 T G 1/1", "c2 201 T G 1/1"]);
}

#[test]
fn duplicates_count_once_across_lanes() {
    let mut cohort = Cohort::new(&[3000], &[(1500, "T")]);
    cohort.tile("carrier", 1000..2000, &[(1500, 1, "G")]);
    cohort.tile("other", 1000..2000, &[]);
    let flawed = cohort.chromosome(1451..1800, &[(1500, 1, "G")]);
    let longer = cohort.chromosome(1451..1810, &[]);
    cohort.sequence("other", &[flawed.as_str(); 10]);
    cohort.sequence("other", &[&flawed, &longer]);
    for caller in callers() {
        assert!(cohort.call(caller, "")[0][10].starts_with("0/0:22:21,1:"), "{caller}");
    }
}

#[test]
fn mates_that_overlap_count_once() {
    let mut cohort = Cohort::new(&[3000], &[(1500, "T")]);
    let fragment = |start| cohort.chromosome(start..start + 130, &[(1500, 1, "G")]);
    let fragments: Vec<_> = (1430..1440).map(fragment).collect();
    cohort.sequence("a", &fragments.iter().map(String::as_str).collect::<Vec<_>>());
    assert!(cohort.call(Builtin, "")[0][9].starts_with("1/1:10:0,10:"));
}

#[test]
fn a_deep_pile_is_thinned_fairly_and_alike_on_any_threads_and_memory() {
    let mut cohort = Cohort::new(&[3000], &[(1500, "T")]);
    let chromosomes = [&[][..], &[(1500, 1, "G")]].map(|edits| cohort.chromosome(0..3000, edits));
    let mut rng = fastrand::Rng::with_seed(2);
    let fragment = |_| &chromosomes[rng.usize(..2)][rng.usize(1000..1700)..][..rng.usize(250..450)];
    cohort.sequence("a", &(0..20_000).map(fragment).collect::<Vec<_>>());
    for caller in callers() {
        let records = cohort.call(caller, "--threads 1");
        assert_eq!(cohort.call(caller, "--threads 5 --memory 32MiB"), records);
        let fields: Vec<_> = records[0][9].split([':', ',']).collect();
        let [depth, alternate] = [1, 3].map(|field| fields[field].parse::<u32>().unwrap());
        assert_eq!((records.len(), fields[0]), (1, "0/1"));
        assert!((240..260).contains(&depth) && (100..150).contains(&alternate), "{fields:?}");
    }
}

#[test]
fn amplicons_thousands_deep_are_called_if_duplicates_are_kept() {
    let mut cohort = Cohort::new(&[3000], &[(1050, "T"), (1230, "GTCAGA")]);
    // One chromosome's reads all come first, and its deletion makes its second mates start sooner.
    for edits in [&[(1050, 1, "G"), (1232, 3, "")][..], &[]] {
        let amplicon = cohort.chromosome(1000..1280, edits);
        cohort.sequence("a", &[amplicon.as_str(); 2000]);
    }
    for caller in callers() {
        let records = cohort.call(caller, "--keep-duplicates");
        let calls: Vec<_> = records.iter().map(|record| (&*record[1], &record[9][..3])).collect();
        assert_eq!(calls, [("1051", "0/1"), ("1232", "0/1")], "{caller}");
    }
}

#[test]
fn a_shallow_amplicon_keeps_its_reads_between_deep_ones() {
    let mut cohort = Cohort::new(&[3000], &[(1152, "T"), (1175, "GTCAGA"), (1215, "T")]);
    for start in [1000, 1220] {
        let amplicon = cohort.chromosome(start..start + 150, &[]);
        cohort.sequence("a", &vec![amplicon.as_str(); 10_000]);
    }
    for edits in [&[(1152, 1, "G"), (1177, 3, ""), (1215, 1, "G")][..], &[]] {
        let amplicon = cohort.chromosome(1100..1270, edits);
        cohort.sequence("a", &[amplicon.as_str(); 40]);
    }
    for caller in callers() {
        let records = cohort.call(caller, "--keep-duplicates");
        let calls: Vec<_> = records.iter().map(|record| (&*record[1], &record[9][..3])).collect();
        assert_eq!(calls, [("1153", "0/1"), ("1177", "0/1"), ("1216", "0/1")], "{caller}");
        for record in records.iter().filter(|_| caller == Builtin) {
            assert!(record[9].starts_with("0/1:80:40,40:"), "{record:?}");
        }
    }
}

/// Those reads reach further than the others, into a stretch that is shallow.
#[test]
fn the_few_reads_of_a_deep_amplicon_that_have_a_deletion_are_not_favoured() {
    let mut cohort = Cohort::new(&[3000], &[]);
    for (edits, pairs) in [(&[][..], 20_000), (&[(1060, 3, "")], 150), (&[(1050, 20, "")], 150)] {
        let amplicon = cohort.chromosome(1000..1300, edits);
        cohort.sequence("a", &vec![amplicon.as_str(); pairs]);
    }
    for caller in callers() {
        assert_eq!(cohort.genotypes_with(caller, "--keep-duplicates"), [""; 0], "{caller}");
    }
}

#[test]
fn to_lack_an_unknown_base_of_the_reference_is_no_variant() {
    let mut cohort = Cohort::new(&[3000], &[(1499, "GNT"), (1700, "GTCAGA")]);
    cohort.tile("a", 1000..2000, &[(1500, 1, ""), (1702, 3, "")]);
    let calls = cohort.genotypes_with(Builtin, "--gvcf");
    assert_eq!(calls.last().unwrap(), "c0 1702 TCAG T 1/1");
    assert_eq!(calls.len(), 1, "an N is deleted: {calls:?}");
    assert!(cohort.records("out/samples/a.g.vcf.gz").iter().all(|record| record[3] != "GN"));
}

#[test]
fn an_unknown_base_gives_no_deletion_in_any_context_and_hides_no_other_indel() {
    let contexts = ["TCTACNTTC", "GAAAANAAG", "GCACNCACG", "TGCNNNATG"].repeat(5);
    let planted: Vec<_> = (1..).zip(contexts).map(|(step, it)| (500 * step, it)).collect();
    let mut cohort = Cohort::new(&[11_500], &[&planted[..], &[(10_700, "GNTCAG")]].concat());
    for edits in [&[][..], &[(10_702, 3, "")]] {
        cohort.shear("a", &cohort.chromosome(0..11_500, edits).replace('N', ""), 20);
    }
    let expected = ["c0 10701 GNTCA G 0/1"];
    assert_eq!(cohort.genotypes(Builtin), expected);
}

#[test]
fn odd_reads_do_no_harm() {
    let mut cohort = Cohort::new(&[9000], &[(1500, "T")]);
    let read = |span| cohort.chromosome(span, &[(1500, 1, "G")]);
    let mut reads = vec![String::new(), "ACG".into(), "N".repeat(80), read(0..9000)];
    reads.extend((0..12).map(|step| read(1470 - 20 * step..1530 + 9 * step)));
    reads.push(read(1440..1560).replacen('A', "N", 2).to_lowercase());
    cohort.add_lane("a", &[reads]);
    assert_calls(&cohort, &["c0 1501 T G 1/1"]);
}

#[test]
fn a_cohort_without_variants_has_a_vcf_without_records() {
    let mut cohort = Cohort::new(&[3000], &[]);
    cohort.add_lane("empty", &[Vec::new()]);
    assert_calls(&cohort, &[]);
    cohort.tile("plain", 0..3000, &[]);
    assert_calls(&cohort, &[]);
}

/// htslib warns of one that is, if a second has begun between the two.
#[test]
fn no_index_is_older_than_its_data() {
    let mut cohort = Cohort::new(&[3000], &[]);
    cohort.tile("a", 0..3000, &[(1500, 1, cohort.other_base(1500))]);
    let date = |name: &str| std::fs::metadata(cohort.path(name)).unwrap().modified().unwrap();
    // Dates move in steps of a few milliseconds, so one run may hide a wrong order.
    for _ in 0..5 {
        cohort.call(Builtin, "--cram --gvcf");
        for index in ["cohort.vcf.gz.tbi", "samples/a.cram.crai", "samples/a.g.vcf.gz.tbi"] {
            let data = index.rsplit_once('.').unwrap().0;
            assert!(date(&format!("out/{data}")) <= date(&format!("out/{index}")), "{index}");
        }
    }
}

#[test]
fn the_index_finds_a_deletion_from_the_far_side_of_a_bin() {
    let mut cohort = Cohort::new(&[BORDER + 2000], &[(BORDER - 3, "TGACCAG")]);
    let snps = [20_000, BORDER - 300, BORDER + 300].map(|at| (at, 1, cohort.other_base(at)));
    cohort.tile("a", 19_000..21_000, &snps[..1]);
    cohort.tile("a", BORDER - 999..BORDER + 999, &[snps[1], (BORDER - 2, 5, ""), snps[2]]);
    assert_eq!(cohort.call(Builtin, "").len(), 4);
    if callers().contains(&Bcftools) {
        for (region, expected) in
            [("c0:262146-262500", "262142 262445 "), ("c0:1-262000", "20001 261845 ")]
        {
            let mut query = Command::new("bcftools");
            query
                .args(["query", "-f", "%POS ", "-r", region])
                .arg(cohort.path("out/cohort.vcf.gz"));
            let output = query.output().unwrap();
            assert_eq!((&output.stdout[..], &output.stderr[..]), (expected.as_bytes(), &b""[..]));
        }
    }
}
