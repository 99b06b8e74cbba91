//! The same reads give the same calls, in any order, under any names and in any lanes.

use std::{fs, process::Command};

use fastrand::Rng;
use logstep_genomics::Caller::Builtin;

use crate::{
    callers,
    cohort::{Cohort, READ, fragments, reverse_complement, value},
    qc::table,
};

type Pair = [String; 2];

fn ends(fragment: &str, length: usize) -> Pair {
    [fragment[..length].to_owned(), reverse_complement(&fragment[fragment.len() - length..])]
}

fn add_lane(cohort: &mut Cohort, sample: &str, pairs: &[Pair]) {
    cohort.add_lane(sample, &[0, 1].map(|mate| pairs.iter().map(|it| it[mate].clone()).collect()));
}

/// A genome that has one stretch twice.
fn with_repeat() -> Cohort {
    let plain = Cohort::new(&[20_000], &[]);
    Cohort::new(&[20_000], &[(15_000, &plain.genome[2000..3000])])
}

/// Reads with errors, copies, a deep spot, a library of long inserts, and a run whose second reads failed.
fn awkward_pairs(cohort: &Cohort, rng: &mut Rng) -> Vec<Pair> {
    let snps = Vec::from_iter((100..20_000).step_by(170).map(|at| cohort.snp(at)));
    let mut pairs = Vec::new();
    for chromosome in [cohort.chromosome(0..20_000, &snps), cohort.genome.clone()] {
        let usual = fragments(&chromosome, 8, rng.u64(..));
        let deep = fragments(&chromosome[8000..9000], 500, rng.u64(..));
        pairs.extend([&usual[..], &usual[..300], &deep].concat().iter().map(|it| ends(it, READ)));
        pairs.extend((0..400).map(|_| ends(&chromosome[rng.usize(..18_000)..][..1200], READ)));
        let failed = fragments(&chromosome, 4, rng.u64(..));
        pairs.extend(failed.iter().map(|it| [it[..READ].to_owned(), "G".repeat(READ)]));
    }
    for read in pairs.as_flattened_mut() {
        let at = rng.usize(..READ);
        read.replace_range(at..=at, "A");
    }
    pairs
}

#[test]
fn neither_the_order_of_reads_nor_their_names_nor_their_lanes_change_any_result() {
    let rng = &mut Rng::with_seed(1);
    let mut pairs = awkward_pairs(&with_repeat(), rng);
    let cohorts = [1, 20, 3].map(|lanes| {
        let mut cohort = with_repeat();
        if lanes == 3 {
            rng.shuffle(&mut pairs);
        }
        pairs.rchunks(pairs.len().div_ceil(lanes)).for_each(|it| add_lane(&mut cohort, "a", it));
        cohort
    });
    let usual = callers().into_iter().map(|caller| (caller, "--gvcf"));
    for (caller, options) in usual.chain([(Builtin, "--gvcf --keep-duplicates")]) {
        let [first, others @ ..] = cohorts.each_ref().map(|cohort| {
            let records = cohort.call_with_phase(caller, options);
            (records, cohort.records("out/samples/a.g.vcf.gz"), table(cohort))
        });
        assert!(first.0.len() > 100 && others.iter().all(|it| *it == first), "{caller} {options}");
    }
}

#[test]
fn a_cram_has_the_same_bytes_however_the_paths_of_its_lanes_sort() {
    let rng = &mut Rng::with_seed(1);
    let mut cohort = with_repeat();
    let mut pairs = awkward_pairs(&cohort, rng);
    let mut foreign = || String::from_iter((0..READ).filter_map(|_| rng.choice(['A', 'C', 'T'])));
    pairs.extend((0..500).map(|_| [foreign(), foreign()]));
    rng.shuffle(&mut pairs);
    pairs.chunks(pairs.len().div_ceil(30)).for_each(|it| add_lane(&mut cohort, "a", it));
    let cram = |cohort: &Cohort| {
        cohort.call(Builtin, "--cram");
        fs::read(cohort.path("out/samples/a.cram")).unwrap()
    };
    let before = cram(&cohort);
    for (lane, mate) in (1..=30).flat_map(|lane| [(lane, 0), (lane, 1)]) {
        cohort.rename(&format!("{lane}_{mate}.fq"), &format!("{}_{mate}.fq", 99 - lane));
    }
    assert!(cram(&cohort) == before);
}

#[test]
fn depths_flags_and_the_fraction_agree_that_shorter_and_single_copies_are_duplicates() {
    let mut cohort = Cohort::new(&[10_000], &[]);
    let snps = Vec::from_iter((500..9500).step_by(200).map(|at| cohort.snp(at)));
    let chromosome = cohort.chromosome(0..10_000, &snps);
    // Only the longer reads of each overlap.
    let molecules = Vec::from_iter((0..9800).step_by(7).map(|at| &chromosome[at..at + 170]));
    let [long, short] = [READ, 70].map(|it| Vec::from_iter(molecules.iter().map(|m| ends(m, it))));
    add_lane(&mut cohort, "once", &long);
    cohort.add_lane("copied", &[short.iter().map(|[_, second]| second.clone()).collect()]);
    add_lane(&mut cohort, "copied", &short);
    add_lane(&mut cohort, "copied", &long);
    let records = cohort.call(Builtin, "--cram");
    assert_eq!(records.len(), snps.len());
    records.iter().for_each(|it| assert_eq!(value(it, 0, "DP"), value(it, 1, "DP"), "{it:?}"));
    assert_eq!(table(&cohort)["copied"]["duplicate_fraction"], "0.6000");
    assert_eq!(count_records(&cohort, "copied", "DUP"), 3 * long.len());
}

#[test]
fn mates_that_begin_alike_count_once_and_are_no_duplicates() {
    let mut cohort = Cohort::new(&[3000], &[]);
    let chromosome = cohort.chromosome(0..3000, &[cohort.snp(1500)]);
    let echoes =
        (1410..1490).step_by(4).map(|at| [READ, 95].map(|it| chromosome[at..][..it].to_owned()));
    add_lane(&mut cohort, "a", &Vec::from_iter(echoes));
    assert_eq!(value(&cohort.call(Builtin, "--cram")[0], 0, "DP"), "20");
    assert_eq!(table(&cohort)["a"]["duplicate_fraction"], "0.0000");
    assert_eq!(count_records(&cohort, "a", "DUP"), 0);
}

/// Those of a sample's CRAM file that have all these `flags`.
fn count_records(cohort: &Cohort, sample: &str, flags: &str) -> usize {
    let mut count = Command::new("samtools");
    count.args(["view", "-c", "-f", flags, "-T"]).env("REF_PATH", "/nonexistent");
    count.args(["ref.fa", &format!("out/samples/{sample}.cram")].map(|it| cohort.path(it)));
    String::from_utf8_lossy(&count.output().unwrap().stdout).trim().parse().unwrap()
}

#[test]
fn duplicates_that_are_split_into_a_repeat_are_flagged_throughout() {
    let repeat = Cohort::new(&[30_000], &[]).genome[25_000..25_060].to_owned();
    let mut cohort =
        Cohort::new(&[20_000], &[8000, 11_000, 14_000, 17_000].map(|at| (at, &*repeat)));
    let chimera = |(at, misread): (usize, usize)| {
        let mate = reverse_complement(&cohort.genome[at + 300..at + 400]);
        [cohort.chromosome(at..at + 60, &[cohort.snp(at + 20)][..misread]) + &repeat[10..50], mate]
    };
    let pairs =
        Vec::from_iter((1000..5000).step_by(200).flat_map(|at| [(at, 0), (at, 1)]).map(chimera));
    add_lane(&mut cohort, "a", &pairs);
    cohort.call(Builtin, "--cram");
    let counts = ["SUPPLEMENTARY", "DUP,READ2", "DUP,SUPPLEMENTARY"];
    assert_eq!(counts.map(|flags| count_records(&cohort, "a", flags)), [40, 20, 20]);
}

#[test]
#[should_panic(expected = "a duplicate's supplementary record is not flagged")]
fn a_duplicate_that_is_split_otherwise_than_its_better_copy_is_flagged_throughout() {
    let mut cohort = Cohort::new(&[20_000], &[]);
    let mate = reverse_complement(&cohort.genome[1300..1400]);
    let chimera = |far: usize| {
        [[&cohort.genome[1000..1060], &cohort.genome[far..far + 40]].concat(), mate.clone()]
    };
    let pairs = [10_000, 15_000].map(chimera);
    add_lane(&mut cohort, "a", &pairs);
    cohort.call(Builtin, "--cram");
    let count = |flags| count_records(&cohort, "a", flags);
    assert_eq!([count("SUPPLEMENTARY"), count("DUP,READ2")], [2, 1]);
    assert!(count("DUP,SUPPLEMENTARY") == 1, "a duplicate's supplementary record is not flagged");
}

#[test]
fn both_callers_use_reads_whose_mates_failed_and_count_numbered_mates_once() {
    let mut cohort = Cohort::new(&[3000], &[]);
    let chromosome = cohort.chromosome(0..3000, &[cohort.snp(1500)]);
    let pairs =
        Vec::from_iter((1410..1490).step_by(4).map(|at| ends(&chromosome[at..][..READ], READ)));
    add_lane(&mut cohort, "numbered", &pairs);
    for mate in [0, 1] {
        let record = |(number, pair): (usize, &Pair)| {
            format!("@SRR7.{number}.{}\n{}\n+\n{}\n", mate + 1, pair[mate], "F".repeat(READ))
        };
        let text = String::from_iter(pairs.iter().enumerate().map(record));
        fs::write(cohort.path(&format!("1_{mate}.fq")), text).unwrap();
    }
    let failed = Vec::from_iter(pairs.into_iter().map(|[first, _]| [first, "G".repeat(READ)]));
    add_lane(&mut cohort, "failed", &failed);
    for caller in callers() {
        let records = cohort.call(caller, "");
        assert_eq!([0, 1].map(|column| value(&records[0], column, "AD")), ["0,20"; 2], "{caller}");
    }
}
