//! The same reads give the same calls, in any order, under any names and in any lanes.

use std::{collections::BTreeSet, fs, process::Command};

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
    view(cohort, sample, ["-f", flags]).lines().count()
}

/// The records of a sample's CRAM file that pass a `filter` of samtools.
pub fn view(cohort: &Cohort, sample: &str, filter: [&str; 2]) -> String {
    let mut view = Command::new("samtools");
    view.arg("view").args(filter).arg("-T").env("REF_PATH", "/nonexistent");
    view.args(["ref.fa", &format!("out/samples/{sample}.cram")].map(|it| cohort.path(it)));
    String::from_utf8(view.output().unwrap().stdout).unwrap()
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
fn a_pair_is_a_duplicate_only_of_one_that_is_split_wherever_it_is() {
    let mut cohort = Cohort::new(&[20_000], &[]);
    let read = |at: usize, far: Option<usize>| {
        [&cohort.genome[at..at + 60], &cohort.genome[far.unwrap_or(at + 60)..][..40]].concat()
    };
    let mate = |far: Option<usize>| {
        let inner = &cohort.genome[far.unwrap_or(1300)..][..40];
        reverse_complement(&[inner, &cohort.genome[1340..1400]].concat())
    };
    let pair = |first, second| [read(1000, first), mate(second)];
    let (near, far, other) = (Some(10_000), Some(15_000), Some(18_000));
    let failed = [read(1000, far), "G".repeat(READ)];
    // Each sample's pairs, and then its supplementary records, its duplicate pairs, and their supplementary records.
    let samples = [
        ("alike", vec![pair(near, None), pair(near, None), pair(None, None)], [2, 2, 1]),
        ("fewer", vec![pair(near, other), pair(near, None), pair(None, other)], [4, 2, 2]),
        ("apart", vec![pair(near, None), pair(far, None), pair(far, None)], [3, 1, 1]),
        ("failed", vec![pair(None, None), failed.clone(), failed.clone()], [2, 1, 1]),
        ("mated", vec![pair(far, None), failed], [2, 1, 1]),
    ];
    samples.iter().for_each(|(sample, pairs, _)| add_lane(&mut cohort, sample, pairs));
    cohort.call(Builtin, "--cram");
    for (sample, _, expected) in samples {
        let flags = ["SUPPLEMENTARY", "DUP,READ2", "DUP,SUPPLEMENTARY"];
        let [split, second_mates, flagged] = flags.map(|it| count_records(&cohort, sample, it));
        let split_second_mates = count_records(&cohort, sample, "DUP,READ2,SUPPLEMENTARY");
        assert_eq!([split, second_mates - split_second_mates, flagged], expected, "{sample}");
    }
}

#[test]
fn a_duplicate_is_flagged_in_a_deep_pile_that_it_is_split_into() {
    let mut cohort = Cohort::new(&[20_000], &[]);
    let genome = &cohort.genome;
    // The pile starts between the far parts of a molecule's two copies.
    let chimera = |(at, length): (usize, usize)| {
        let far = reverse_complement(&genome[10_040 - length..10_040]);
        [[&genome[at..at + 60], &far].concat(), reverse_complement(&genome[at + 300..at + 400])]
    };
    let split = (1000..5000).step_by(200).flat_map(|at| [(at, 36), (at, 40)]).map(chimera);
    let pile = (0..70_000).map(|it| {
        [&genome[10_002..10_102], &genome[12_000 + it / 10..][..READ]].map(str::to_owned)
    });
    let pairs = Vec::from_iter(split.chain(pile));
    add_lane(&mut cohort, "a", &pairs);
    cohort.call(Builtin, "--cram");
    let counts = ["SUPPLEMENTARY", "DUP,SUPPLEMENTARY"];
    assert_eq!(counts.map(|flags| count_records(&cohort, "a", flags)), [40, 20]);
}

#[test]
fn all_records_of_a_pair_have_one_flag_however_its_copies_are_split_and_misread() {
    let (mut cohort, rng) = (with_repeat(), &mut Rng::with_seed(1));
    let mut pairs = Vec::new();
    for at in (4000..12_000).step_by(40) {
        let places = [rng.usize(..19_000), rng.usize(2000..2900), rng.usize(..19_000)];
        for _copy in 0..rng.usize(1..5) {
            let mut piece = |own: usize| {
                let start = [own, places[0], places[0], places[1], places[2]][rng.usize(..5)];
                let misread = [cohort.snp(start + rng.usize(..45))];
                cohort.chromosome(start..start + 45, &misread[..rng.usize(..2)])
            };
            let first = cohort.genome[at..at + 55].to_owned() + &piece(at + 55);
            let second =
                reverse_complement(&(piece(at + 300) + &cohort.genome[at + 345..at + 400]));
            pairs.push([first, if rng.u8(..8) == 0 { "G".repeat(READ) } else { second }]);
        }
    }
    add_lane(&mut cohort, "a", &pairs);
    cohort.call(Builtin, "--cram");
    let names = |filter| {
        let text = view(&cohort, "a", filter);
        BTreeSet::from_iter(text.lines().map(|it| it.split('\t').next().unwrap().to_owned()))
    };
    let (flagged, unflagged) = (names(["-f", "DUP"]), names(["-F", "DUP"]));
    assert_eq!(flagged.intersection(&unflagged).next(), None);
    assert!(count_records(&cohort, "a", "DUP,SUPPLEMENTARY") > 50);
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
