//! `--gvcf`

use std::fs;

use logstep_genomics::Caller::Builtin;

use crate::{
    callers,
    cohort::{Cohort, Edit, record_at, value},
};

/// Each record as `CHROM POS-END ALT GT`, with `+` if it has reads, and with runs of alike blocks joined.
fn outline(cohort: &Cohort, sample: &str) -> Vec<String> {
    let mut spans: Vec<(String, usize, usize, String)> = Vec::new();
    for record in cohort.records(&format!("out/samples/{sample}.g.vcf.gz")) {
        let start: usize = record[1].parse().unwrap();
        let end = record[7]
            .strip_prefix("END=")
            .map_or(start + record[3].len() - 1, |end| end.parse().unwrap());
        let call: Vec<_> = record[9].split(':').collect();
        let what = format!("{} {}{}", record[4], call[0], if call[1] == "0" { "" } else { "+" });
        match spans.last_mut() {
            Some(last) if (&last.0, last.2 + 1, &last.3) == (&record[0], start, &what) => {
                last.2 = end
            }
            _ => spans.push((record[0].clone(), start, end, what)),
        }
    }
    spans
        .iter()
        .map(|(contig, start, end, what)| format!("{contig} {start}-{end} {what}"))
        .collect()
}

#[test]
fn every_position_is_in_one_record() {
    let planted = [(1200, "T"), (1499, "GTCAG"), (3500, "T")];
    let mut cohort = Cohort::with_names(&["1", "X", "Y"], &[3000, 4000, 4500], &planted);
    cohort.tile("man", 1000..2003, &[(1200, 1, "G"), (1500, 3, "")]);
    cohort.tile("man", 1100..1900, &[(1500, 3, "")]);
    cohort.tile("man", 3100..3900, &[(3500, 1, "G")]);
    cohort.add_lane("woman", &[Vec::new()]);
    fs::write(cohort.path("par.bed"), "X\t0\t200\n").unwrap();
    let expected = [
        "1 1-1000 <NON_REF> 0/0",
        "1 1001-1200 <NON_REF> 0/0+",
        "1 1201-1201 G,<NON_REF> 0/1+",
        "1 1202-1499 <NON_REF> 0/0+",
        "1 1500-1503 G,<NON_REF> 1/1+",
        "1 1504-2003 <NON_REF> 0/0+",
        "1 2004-3000 <NON_REF> 0/0",
        "X 1-100 <NON_REF> 0/0",
        "X 101-200 <NON_REF> 0/0+",
        "X 201-500 <NON_REF> 0+",
        "X 501-501 G,<NON_REF> 1+",
        "X 502-900 <NON_REF> 0+",
        "X 901-1000 <NON_REF> 0",
        "Y 1-500 <NON_REF> 0",
    ];
    for caller in callers() {
        cohort.call(caller, &format!("--gvcf --par {}", cohort.path("par.bed").display()));
        assert_eq!(outline(&cohort, "woman"), ["1 1-3000 <NON_REF> 0/0", "X 1-1000 <NON_REF> 0/0"]);
        let mut found = outline(&cohort, "man");
        // mpileup takes the reads that end within the deletion for a SNP.
        found.retain(|line| caller == Builtin || !line.starts_with("1 1503"));
        assert_eq!(found, expected, "{caller}");
    }
}

#[test]
fn no_block_is_so_long_that_glnexus_would_skip_it() {
    let mut cohort = Cohort::new(&[450_000], &[]);
    (0..2).for_each(|_| cohort.tile("a", 0..220_002, &[]));
    cohort.call(Builtin, "--gvcf");
    let expected = ["c0 1-220002 <NON_REF> 0/0+", "c0 220003-450000 <NON_REF> 0/0"];
    assert_eq!(outline(&cohort, "a"), expected);
    for block in cohort.records("out/samples/a.g.vcf.gz") {
        let [start, end] = [&block[1], &block[7][4..]].map(|it| it.parse::<u32>().unwrap());
        assert!(end - start + 1 < 100_000, "{block:?}");
    }
}

#[test]
fn blocks_are_cut_at_the_borders_of_the_bands_and_nowhere_else() {
    let mut cohort = Cohort::new(&[3000], &[]);
    // The depth climbs to 25 at the start, and a quality is about three times that.
    let reads = (1000..1900).step_by(4).map(|at| cohort.genome[at..at + 100].to_owned());
    cohort.add_lane("a", &[reads.collect()]);
    for (option, borders) in [
        ("", &[1, 10, 20, 30, 40][..]),
        ("--gvcf-bands 1,10,20,30,40,50,60", &[1, 10, 20, 30, 40, 50, 60]),
        ("--gvcf-bands 25", &[25]),
    ] {
        cohort.call(Builtin, &format!("--gvcf {option}"));
        let band = |block: &Vec<String>| {
            let quality = block[9].split(':').nth(2).unwrap().parse().unwrap();
            borders.iter().filter(|&&border| border <= quality).count()
        };
        let blocks = cohort.records("out/samples/a.g.vcf.gz");
        let up = usize::from(borders[0] == 1)..=borders.len();
        let expected = Vec::from_iter(up.clone().chain(up.rev().skip(1)));
        assert_eq!(Vec::from_iter(blocks[1..blocks.len() - 1].iter().map(band)), expected);
    }
}

#[test]
fn only_the_targets_are_covered() {
    let mut cohort = Cohort::new(&[5000], &[(1200, "T")]);
    cohort.tile("a", 1000..2000, &[(1200, 1, "G")]);
    fs::write(cohort.path("panel.bed"), "c0\t1100\t1150\nc0\t1300\t1400\nc0\t4000\t4010\n")
        .unwrap();
    cohort.call(Builtin, &format!("--gvcf --targets {}", cohort.path("panel.bed").display()));
    let expected =
        ["1101-1150 <NON_REF> 0/0+", "1301-1400 <NON_REF> 0/0+", "4001-4010 <NON_REF> 0/0"];
    assert_eq!(outline(&cohort, "a"), expected.map(|span| format!("c0 {span}")));
}

const FINE_BANDS: &str = "--gvcf --gvcf-bands 1,10,20,30,40,50,60";

/// The GQ of the block that has `position`.
fn quality_at(cohort: &Cohort, sample: &str, position: usize) -> u8 {
    let records = cohort.records(&format!("out/samples/{sample}.g.vcf.gz"));
    let block = records.iter().rfind(|it| it[1].parse::<usize>().unwrap() <= position).unwrap();
    block[9].split(':').nth(2).unwrap().parse().unwrap()
}

#[test]
fn nothing_is_sure_of_the_reference_where_a_chromosomes_reads_are_lost() {
    let (mut cohort, mut rng) = (Cohort::new(&[20_000], &[]), fastrand::Rng::with_seed(1));
    let foreign: String = (0..3000).filter_map(|_| rng.choice(['A', 'C', 'G', 'T'])).collect();
    for edits in [&[(8000, 3000, foreign.as_str())][..], &[]] {
        let bases = cohort.chromosome(0..20_000, edits);
        let fragment = |_| &bases[rng.usize(..19_600)..][..rng.usize(250..400)];
        cohort.sequence("divergent", &(0..3000).map(fragment).collect::<Vec<_>>());
    }
    for place in [4000, 9500] {
        cohort.tile("carrier", place - 300..place + 300, &[(place, 1, cohort.other_base(place))]);
    }
    let records = cohort.call(Builtin, FINE_BANDS);
    let qualities =
        [4000, 8100, 9500, 10_900, 15_000].map(|at| quality_at(&cohort, "divergent", at));
    assert_eq!(qualities.map(|it| it.min(50)), [50, 10, 10, 10, 50]);

    let quality = |position: &str| {
        let record = records.iter().find(|record| record[1] == position).unwrap();
        record[9].split(':').nth(3).unwrap().parse::<u8>().unwrap()
    };
    assert!(quality("4001") == 99 && quality("9501") < 20, "{records:?}");
}

#[test]
fn reads_that_fit_two_places_prove_the_reference_at_neither() {
    let copy = Cohort::new(&[3000], &[]).genome[500..1500].to_owned();
    let mut cohort = Cohort::new(&[5000], &[(3000, &copy)]);
    for span in [0..2000, 0..2000, 2501..4500, 2501..4500] {
        cohort.tile("a", span, &[]);
    }
    cohort.call(Builtin, FINE_BANDS);
    assert_eq!([250, 1000].map(|at| quality_at(&cohort, "a", at).min(50)), [50, 10]);
}

#[test]
fn the_reference_is_not_sure_where_an_eighth_of_a_deep_pile_shows_a_variant() {
    let mut cohort = Cohort::new(&[3000], &[(1500, "T")]);
    for _ in 0..7 {
        cohort.tile("a", 1000..2000, &[]);
    }
    cohort.tile("a", 1000..2000, &[(1500, 1, "G")]);
    cohort.call(Builtin, "--gvcf --keep-duplicates");
    let records = cohort.records("out/samples/a.g.vcf.gz");
    let record = record_at(&records, 1500);
    assert_eq!(["GT", "DP", "GQ"].map(|key| value(record, 0, key)), ["0/0", "160", "10"]);
}

#[test]
fn a_snp_and_an_indel_at_one_position_share_a_record() {
    let (snp, insertion, deletion) = ((1500, 1, "T"), (1501, 0, "GGA"), (1501, 2, ""));
    let cases: [([&[Edit]; 2], _); 5] = [
        ([&[snp], &[insertion]], "C T,CGGA,<NON_REF> 1|2 0,R,R,0"),
        ([&[snp], &[deletion]], "CAT TAT,C,<NON_REF> 1|2 0,R,R,0"),
        ([&[snp, insertion], &[]], "C TGGA,<NON_REF> 0|1 R,R,0"),
        ([&[snp, insertion], &[snp]], "C T,TGGA,<NON_REF> 1/2 0,R,R,0"),
        ([&[snp, insertion], &[snp, insertion]], "C TGGA,<NON_REF> 1/1 0,R,0"),
    ];
    for (chromosomes, expected) in cases {
        let mut cohort = Cohort::new(&[3000], &[(1498, "AACATCC")]);
        chromosomes.iter().for_each(|edits| cohort.tile("a", 1000..2000, edits));
        cohort.call(Builtin, "--gvcf");
        let records = cohort.records("out/samples/a.g.vcf.gz");
        assert!(records.array_windows().all(|[a, b]| a[1] != b[1]), "{records:?}");
        let record = record_at(&records, 1500);
        let rough = |reads: &str| match reads.parse().unwrap() {
            0 => "0",
            17..=42 => "R",
            _ => "?",
        };
        let depths: Vec<_> = value(record, 0, "AD").split(',').map(rough).collect();
        let genotype = value(record, 0, "GT").replace("2|1", "1|2");
        assert_eq!(
            format!("{} {} {genotype} {}", record[3], record[4], depths.join(",")),
            expected
        );
        let likelihoods: Vec<_> = value(record, 0, "PL").split(',').collect();
        assert_eq!(likelihoods.len(), depths.len() * (depths.len() + 1) / 2);
        assert_eq!(likelihoods.iter().filter(|it| **it == "0").count(), 1, "{record:?}");
    }
}

#[test]
fn haploid_genotypes_can_be_written_as_diploid_ones() {
    let mut cohort = Cohort::with_names(&["1", "Y"], &[1000, 4000], &[(2500, "T")]);
    cohort.tile("man", 2000..3000, &[(2500, 1, "G")]);
    let haploid = cohort.call(Builtin, "--gvcf");
    assert_eq!(cohort.call(Builtin, "--diploid-gvcf"), haploid);
    let records = cohort.records("out/samples/man.g.vcf.gz");
    for record in &records {
        let expected = if record[4] == "<NON_REF>" { ("0/0", 3) } else { ("1/1", 6) };
        assert_eq!((value(record, 0, "GT"), value(record, 0, "PL").split(',').count()), expected);
    }
    assert_eq!(value(record_at(&records, 1500), 0, "GQ"), "60");
}

#[test]
fn mixed_reads_do_not_prove_a_haploid_reference() {
    let mut cohort = Cohort::with_names(&["1", "Y"], &[1000, 4000], &[(2500, "T")]);
    for edits in [&[][..], &[], &[(2500, 1, "G")]] {
        cohort.tile("man", 2000..3000, edits);
    }
    cohort.call(Builtin, "--gvcf --keep-duplicates");
    assert_eq!(value(record_at(&cohort.records("out/samples/man.g.vcf.gz"), 1500), 0, "GQ"), "0");
}

#[test]
fn nothing_is_sure_of_the_reference_where_skipping_reads_may_be_a_chromosomes() {
    let mut cohort = Cohort::new(&[30_000], &[(9_999, "AGT"), (10_198, "AG")]);
    cohort.shear("a", &cohort.chromosome(0..30_000, &[]), 100);
    cohort.shear("a", &cohort.chromosome(8000..12_000, &[(10_000, 200, "")]), 45);
    let filters =
        Vec::from_iter(cohort.call(Builtin, FINE_BANDS).into_iter().map(|it| it[6].clone()));
    assert_eq!(filters, ["PossibleCopy"]);
    let qualities = [5000, 10_000, 10_100].map(|at| quality_at(&cohort, "a", at));
    assert_eq!(qualities.map(|it| it.min(50)), [50, 0, 0]);
}
