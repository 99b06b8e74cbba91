//! Long arrays of satellite, in which nothing is called.

use std::{fs, ops::Range};

use fastrand::Rng;
use logstep_genomics::Caller::Builtin;

use crate::{
    cohort::{Cohort, fragments, random_bases, value},
    order::view,
};

/// The array starts and ends a kilobase from the borders of five tiles, and the inner three are listed.
const ARRAY: Range<usize> = 99_300..138_300;
const LISTED: Range<usize> = 106_496..131_072;

/// A repeat of three kilobases, which is no such array.
const SHORT: usize = 145_000;

const TILE: usize = 8192;

/// Copies of one monomer, about 1% from it.
fn repeat(length: usize, rng: &mut Rng) -> String {
    copies(171, length / 171, rng)
}

/// So `many` copies of a `unit` of that length, about 1% from it.
fn copies(unit: usize, many: usize, rng: &mut Rng) -> String {
    let mut bases = random_bases(unit, rng).repeat(many).into_bytes();
    for base in &mut bases {
        *base = if rng.u8(..100) == 0 { b"ACGT"[rng.usize(..4)] } else { *base };
    }
    String::from_utf8(bases).unwrap()
}

#[test]
fn an_array_is_listed_and_has_no_call_or_claim_but_keeps_its_reads_and_its_neighbours_calls() {
    let rng = &mut Rng::with_seed(2);
    let planted = [(ARRAY.start, &*repeat(ARRAY.len(), rng)), (SHORT, &*repeat(3000, rng))];
    let mut cohort = Cohort::new(&[2_000_000], &planted);
    let outside = [ARRAY.start - 200, ARRAY.end + 200, SHORT + 1500];
    let inside = LISTED.step_by(1000).skip(1);
    let mut places = Vec::from_iter(inside.chain(outside));
    places.sort_unstable();
    let snps = Vec::from_iter(places.iter().map(|&at| cohort.snp(at)));
    let molecules = fragments(&cohort.chromosome(95_000..150_000, &snps), 30, 1);
    cohort.sequence("a", &Vec::from_iter(molecules.iter().map(String::as_str)));

    let records = cohort.call(Builtin, "--cram --gvcf");
    let called = Vec::from_iter(records.iter().map(|it| it[1].parse::<usize>().unwrap() - 1));
    assert_eq!(called, outside);
    let listed = || fs::read_to_string(cohort.path("out/unreliable.bed")).unwrap();
    assert_eq!(listed(), format!("c0\t{}\t{}\tSatellite\n", LISTED.start, LISTED.end));
    let blocks = cohort.records("out/samples/a.g.vcf.gz");
    let start = |block: &[String]| block[1].parse::<usize>().unwrap() - 1;
    let first = blocks.iter().rposition(|it| start(it) <= LISTED.start).unwrap();
    for block in blocks[first..].iter().take_while(|it| start(it) < LISTED.end) {
        assert!(block[9].ends_with(":0,0,0"), "{block:?}");
    }
    let mapped = view(&cohort, "a", ["-F", "UNMAP,SUPPLEMENTARY"]);
    assert_eq!(mapped.lines().count(), 2 * molecules.len());
    let within = format!("pos > {} && pos <= {} && mapq > 0", LISTED.start, LISTED.end);
    assert_eq!(view(&cohort, "a", ["-e", &within]), "");

    let [old, new] = [&cohort.genome[120_000..120_001], cohort.other_base(120_000)];
    let header = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO";
    fs::write(
        cohort.path("sites.vcf"),
        format!("{header}\nc0\t120001\t.\t{old}\t{new}\t.\t.\t.\n"),
    )
    .unwrap();
    let asked = cohort.call(Builtin, &format!("--sites {}", cohort.path("sites.vcf").display()));
    assert_eq!(value(&asked[0], 0, "GT"), "./.");

    fs::write(cohort.path("panel.bed"), "c0\t100000\t110000\n").unwrap();
    cohort.call(Builtin, &format!("--targets {}", cohort.path("panel.bed").display()));
    assert_eq!(listed(), format!("c0\t{}\t110000\tSatellite\n", LISTED.start));
}

#[test]
fn a_short_array_is_called_and_so_is_unique_sequence_within_a_long_one() {
    let rng = &mut Rng::with_seed(3);
    let (short, mut long) = (repeat(3 * TILE, rng), repeat(8 * TILE, rng));
    long.replace_range(4 * TILE..4 * TILE + 5000, &random_bases(5000, rng));
    let mut cohort = Cohort::new(&[4_000_000], &[(12 * TILE, &short), (30 * TILE, &long)]);
    let places = Vec::from_iter((13 * TILE + 500..14 * TILE).step_by(1000));
    let snps = Vec::from_iter(places.iter().map(|&at| cohort.snp(at)));
    let molecules = fragments(&cohort.chromosome(12 * TILE..15 * TILE, &snps), 30, 1);
    cohort.sequence("a", &Vec::from_iter(molecules.iter().map(String::as_str)));

    let unique = Vec::from_iter((34 * TILE + 200..34 * TILE + 5000).step_by(500));
    let snps = Vec::from_iter(unique.iter().map(|&at| cohort.snp(at)));
    cohort.shear("a", &cohort.chromosome(33 * TILE..36 * TILE, &snps), 30);

    let records = cohort.call(Builtin, "");
    let mut called = Vec::from_iter(records.iter().map(|it| it[1].parse::<usize>().unwrap() - 1));
    assert_eq!(called.split_off(called.partition_point(|&it| it < 30 * TILE)), unique);
    // Some reads fit several copies alike.
    assert!(called.len() >= 6 && called.iter().all(|it| places.contains(it)), "{called:?}");
    let listed = fs::read_to_string(cohort.path("out/unreliable.bed")).unwrap();
    let line =
        |[start, end]: [usize; 2]| format!("c0\t{}\t{}\tSatellite\n", start * TILE, end * TILE);
    assert_eq!(listed, [[31, 33], [35, 37]].map(line).concat());
}

#[test]
fn a_row_of_genes_is_called() {
    for (unit, many) in [(6000, 16), (1500, 40)] {
        let genes = copies(unit, many, &mut Rng::with_seed(4));
        let (mut cohort, row) =
            (Cohort::new(&[6_000_000], &[(50_000, &genes)]), 50_000..50_000 + genes.len());
        let places = Vec::from_iter(row.clone().step_by(1000).skip(1));
        let snps = Vec::from_iter(places.iter().map(|&at| cohort.snp(at)));
        cohort.shear("a", &cohort.chromosome(row, &snps), 20);
        let called = Vec::from_iter(cohort.passing().into_iter().map(|it| it.0));
        assert!(called.iter().all(|it| places.contains(it)), "{called:?}");
        assert!(10 * called.len() >= 9 * places.len(), "{} of {}", called.len(), places.len());
        assert_eq!(fs::read_to_string(cohort.path("out/unreliable.bed")).unwrap(), "");
    }
}
