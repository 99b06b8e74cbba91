//! `--cnv`

use std::ops::Range;

use fastrand::Rng;
use logstep_genomics::Caller::Builtin;

use crate::{
    BORDER,
    cohort::{Cohort, READ, random_bases, reverse_complement, value},
};

/// A record's two ends.
fn kilobases(record: &[String]) -> [u32; 2] {
    let end = record[7].strip_prefix("END=").unwrap().split(';').next().unwrap();
    [&record[1], end].map(|it| (it.parse::<u32>().unwrap() + 500) / 1000)
}

/// Each record as `CHROM START END ALT FILTER CN...`, with the ends in kilobases.
fn loci(cohort: &Cohort) -> Vec<String> {
    cohort.call(Builtin, "--cnv");
    let describe = |record: Vec<String>| {
        let [start, end] = kilobases(&record);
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
        ["c0 20 40 <DEL> PASS 1 2 2", "c0 25 28 <DEL> PASS 1 1 2", "c0 37 42 <DEL> PASS . 2 1"];
    assert_eq!(loci(&cohort), expected);
    for (carrier, record) in cohort.records("out/cnv.vcf.gz").iter().enumerate() {
        assert!(
            (0..3).all(|it| (value(record, it, "GT") == "0/1") == (it == carrier)),
            "{record:?}"
        );
    }
}

/// The records that the sample in a `column` carries, as `START END ALT GT CN`, in kilobases.
fn carried(cohort: &Cohort, column: usize) -> Vec<String> {
    let records = cohort.records("out/cnv.vcf.gz").into_iter();
    let describe = |record: Vec<String>| {
        let ([start, end], [genotype, copies]) =
            (kilobases(&record), ["GT", "CN"].map(|key| value(&record, column, key)));
        format!("{start} {end} {} {genotype} {copies}", record[4])
    };
    records.filter(|it| value(it, column, "GT").contains('1')).map(describe).collect()
}

#[test]
fn overlapping_and_nested_events_are_called_as_in_each_patient_alone() {
    const SIZE: usize = 400_000;
    // Each chromosome goes on from the first kilobase at the second, so it is a duplication if they descend.
    let patients: [(&[_], &[&str]); 9] = [
        (&[(230, 280)], &["230 280 <DEL> 0/1 1"]),
        (&[(250, 300)], &["250 300 <DEL> 0/1 1"]),
        (&[(230, 278)], &["230 278 <DEL> 0/1 1"]),
        (&[(230, 280), (240, 275)], &["230 280 <DEL> 0/1 1", "240 275 <DEL> 0/1 0"]),
        (&[(258, 268)], &["258 268 <DEL> 0/1 1"]),
        (&[(263, 271), (263, 271)], &["263 271 <DEL> 1/1 0"]),
        (&[(280, 230)], &["230 280 <DUP> 0/1 3"]),
        (&[(290, 240)], &["240 290 <DUP> 0/1 3"]),
        (&[(280, 230), (275, 240)], &["230 280 <DUP> 0/1 3", "240 275 <DUP> 0/1 4"]),
    ];
    let mut together = Cohort::new(&[SIZE], &[]);
    for (number, (jumps, expected)) in patients.iter().enumerate() {
        let mut alone = Cohort::new(&[SIZE], &[]);
        for (from, to) in [0, 1].map(|it| jumps.get(it).copied().unwrap_or((0, 0))) {
            let bases = [&alone.genome[..1000 * from], &alone.genome[1000 * to..]].concat();
            for cohort in [&mut alone, &mut together] {
                cohort.shear(&format!("p{number}"), &bases, 12);
            }
        }
        alone.call(Builtin, "--cnv");
        assert_eq!(carried(&alone, 0), *expected);
    }
    together.call(Builtin, "--cnv");
    for (column, (_, expected)) in patients.iter().enumerate() {
        assert_eq!(carried(&together, column), *expected);
    }
    assert_eq!(together.records("out/cnv.vcf.gz").len(), 9, "equal events share a record");
}

#[test]
fn ends_that_are_known_from_depth_alone_lie_within_their_stated_intervals() {
    let mut cohort = Cohort::with_names(&["1", "X", "Y"], &[200_000, 220_000, 320_000], &[]);
    let [autosome, x] = [0..200_000, 200_000..220_000].map(|it| cohort.chromosome(it, &[]));
    for (sample, kept) in [("man1", 30_000), ("man2", 10_000)] {
        let y = cohort.chromosome(220_000..220_000 + kept, &[]);
        for chromosome in [&autosome, &autosome, &x, &y] {
            cohort.shear(sample, chromosome, 12);
        }
    }
    assert_eq!(loci(&cohort), ["Y 10 100 <DEL> PASS . 0", "Y 30 100 <DEL> PASS 0 0"]);
    for (record, truth) in cohort.records("out/cnv.vcf.gz").iter().zip([10_000, 30_000]) {
        let interval = record[7].split(';').find_map(|it| it.strip_prefix("CIPOS=")).unwrap();
        let (low, high) = interval.split_once(',').unwrap();
        let [stated, low, high] = [&record[1], low, high].map(|it| it.parse::<i64>().unwrap());
        assert!((low..=high).contains(&(truth - stated)) && high - low < 3000, "{record:?}");
    }
}

/// Sequences a chromosome to a `depth` that depends on the position in it, and is at most 60.
fn shear_unevenly(
    cohort: &mut Cohort,
    sample: &str,
    bases: &str,
    seed: u64,
    depth: impl Fn(usize) -> f64,
) {
    const MOST: usize = 60;
    let (mut rng, mut fragments) = (Rng::with_seed(seed), Vec::new());
    for _ in 0..bases.len() * MOST / (2 * READ) {
        let (start, length) = (rng.usize(..bases.len() - 450), rng.usize(250..450));
        if rng.f64() * (MOST as f64) < depth(start) {
            let fragment = &bases[start..start + length];
            fragments.push(if rng.bool() { reverse_complement(fragment) } else { fragment.into() });
        }
    }
    cohort.sequence(sample, &Vec::from_iter(fragments.iter().map(String::as_str)));
}

/// A genome of this `size` that has a repeat at both ends of each span, which would hide a deletion's junction.
fn with_repeats(size: usize, spans: &[Range<usize>]) -> Cohort {
    let mut rng = Rng::with_seed(7);
    let repeat = random_bases(200, &mut rng);
    let ends = spans.iter().flat_map(|it| [it.start, it.end]);
    Cohort::new(&[size], &Vec::from_iter(ends.map(|it| (it - repeat.len() / 2, &*repeat))))
}

#[test]
fn a_change_in_depth_is_an_event_only_if_the_snps_agree() {
    const SIZE: usize = 200_000;
    const LOW: Range<usize> = 40_000..58_000;
    const HIGH: Range<usize> = 120_000..150_000;
    let mut cohort = with_repeats(SIZE, &[LOW]);
    let snps = Vec::from_iter((700..SIZE).step_by(1600).map(|it| cohort.snp(it)));
    let chromosomes = [&snps[..], &[]].map(|edits| cohort.chromosome(0..SIZE, edits));
    // All have the same depths, and none has a breakpoint. The factors are each chromosome's.
    let samples = [("biased", [[0.5, 1.5]; 2]), ("carrier", [[0.0, 2.0], [1.0, 1.0]])];
    for (seed, (sample, factors)) in (0..).step_by(2).zip(samples) {
        for (seed, (bases, [low, high])) in (seed..).zip(chromosomes.iter().zip(factors)) {
            let factor = |at| {
                if LOW.contains(&at) {
                    low
                } else if HIGH.contains(&at) {
                    high
                } else {
                    1.0
                }
            };
            shear_unevenly(&mut cohort, sample, bases, seed, |at| 20.0 * factor(at));
        }
    }
    assert_eq!(loci(&cohort), ["c0 40 58 <DEL> PASS 2 1", "c0 120 150 <DUP> PASS 2 3"]);
    assert_eq!(carried(&cohort, 0), [""; 0]);
}

/// The loci of a sample that lacks `deleted` on one chromosome, and whose library keeps a `share` of each position's depth.
fn loci_with_dips(deleted: Range<usize>, share: impl Fn(usize) -> f64) -> Vec<String> {
    const SIZE: usize = 500_000;
    let mut cohort = Cohort::new(&[SIZE], &[]);
    let snps = Vec::from_iter((700..SIZE).step_by(1600).map(|it| cohort.snp(it)));
    let deletion = [(deleted.start, deleted.len(), "")];
    let [whole, short] = [&snps[..], &deletion].map(|it| cohort.chromosome(0..SIZE, it));
    let in_the_reference = |at| if at < deleted.start { at } else { at + deleted.len() };
    shear_unevenly(&mut cohort, "a", &whole, 0, |at| 20.0 * share(at));
    shear_unevenly(&mut cohort, "a", &short, 1, |at| 20.0 * share(in_the_reference(at)));
    loci(&cohort)
}

#[test]
fn a_deletion_with_both_breakpoints_is_called_within_a_dip_that_the_snps_refute() {
    let share = |at| if (70_000..140_000).contains(&at) { 0.65 } else { 1.0 };
    assert_eq!(loci_with_dips(100_000..110_000, share), ["c0 100 110 <DEL> PASS 1"]);
}

#[test]
fn a_short_deletion_is_called_between_two_dips_of_its_own_depth() {
    let share = |at: usize| if matches!(at / 1000, 80..100 | 103..120) { 0.5 } else { 1.0 };
    let loci = loci_with_dips(100_000..103_000, share);
    assert_eq!(loci, ["c0 100 103 <DEL> PASS 1"], "the deletion is lost");
}

#[test]
fn a_deletion_is_called_where_a_dip_begins_or_ends_at_it_or_within_it() {
    for dip in [70..100, 108..140, 70..104] {
        let share = |at: usize| if dip.contains(&(at / 1000)) { 0.5 } else { 1.0 };
        assert_eq!(loci_with_dips(100_000..108_000, share), ["c0 100 108 <DEL> PASS 1"], "{dip:?}");
    }
}

/// An open bug: see `journal/copy-number.md`.
#[test]
#[should_panic(expected = "a false deletion passes")]
fn stray_breakpoints_that_face_each_other_in_a_dip_are_no_deletion() {
    const SIZE: usize = 500_000;
    let mut cohort = Cohort::new(&[SIZE], &[]);
    let snps = Vec::from_iter((700..SIZE).step_by(1600).map(|it| cohort.snp(it)));
    let depth = |at| if (70_000..140_000).contains(&at) { 10.0 } else { 20.0 };
    for (seed, bases) in (0..).zip([&snps[..], &[]].map(|it| cohort.chromosome(0..SIZE, it))) {
        shear_unevenly(&mut cohort, "a", &bases, seed, depth);
    }
    // No two chimeras lead to the same place.
    let (mut chimeras, part) = (Vec::new(), |from, to| cohort.chromosome(from..to, &[]));
    for (far, length) in (200_000..).step_by(40_000).zip([90, 110, 130, 150, 170]) {
        chimeras.push(part(100_000 - length, 100_000) + &part(far, far + 250));
        chimeras.push(part(far + 20_000, far + 20_250) + &part(101_300, 101_300 + length));
    }
    cohort.sequence("a", &Vec::from_iter(chimeras.iter().map(String::as_str)));
    let loci = loci(&cohort);
    assert!(!loci.iter().any(|it| it.contains("PASS")), "a false deletion passes: {loci:?}");
}

/// An open bug: see `journal/copy-number.md`.
#[test]
#[should_panic(expected = "a deletion has no record")]
fn a_deletion_within_a_dip_has_a_record_at_15x_though_no_read_shows_its_junction() {
    const SIZE: usize = 500_000;
    let mut cohort = Cohort::new(&[SIZE], &[]);
    let snps = Vec::from_iter((700..SIZE).step_by(1300).map(|it| cohort.snp(it)));
    // The second lies in ordinary depth.
    let deletions = [(100_000, 4000, ""), (300_000, 8000, "")];
    let [whole, short] = [&snps[..], &deletions].map(|it| cohort.chromosome(0..SIZE, it));
    let depth = |at| if (85_000..125_000).contains(&at) { 4.0 } else { 7.5 };
    shear_unevenly(&mut cohort, "a", &whole, 0, depth);
    shear_unevenly(&mut cohort, "a", &short, 1, |at| match at {
        ..99_600 => depth(at),
        99_600..100_000 => 0.0,
        _ => depth(at + 4000),
    });
    cohort.call(Builtin, "--cnv");
    let spans = Vec::from_iter(cohort.records("out/cnv.vcf.gz").iter().map(|it| kilobases(it)));
    assert!(spans.contains(&[300, 308]), "the sample is not called");
    let has_a_record = spans.iter().any(|&[start, end]| start < 104 && end > 100);
    assert!(has_a_record, "a deletion has no record: {spans:?}");
}

#[test]
fn a_loss_beside_a_dip_has_a_filtered_record_if_no_read_shows_its_junction() {
    assert_filters(Cohort::new(&[400_000], &[]), &[("a", 100..150, 0.5, 120..135, "DepthOnly")]);
}

#[test]
fn a_change_in_depth_that_nothing_confirms_does_not_pass() {
    let mut cohort = Cohort::with_names(&["1", "X", "Y"], &[200_000, 260_000, 270_000], &[]);
    let [autosome, x] = [0..200_000, 200_000..260_000].map(|it| cohort.chromosome(it, &[]));
    // Neither has a SNP. No bias doubles the depth.
    let factor = |at: usize| match at / 1000 {
        20..26 => 0.5,
        60..72 => 1.5,
        120..132 => 2.0,
        _ => 1.0,
    };
    shear_unevenly(&mut cohort, "man", &autosome, 1, |at| 30.0 * factor(at));
    shear_unevenly(&mut cohort, "man", &x, 2, |at| if at / 20_000 == 1 { 24.0 } else { 15.0 });
    cohort.shear("man", &cohort.chromosome(260_000..270_000, &[]), 15);
    cohort.call(Builtin, "--cnv");
    let verdict = |record: Vec<String>| {
        let is_sure = value(&record, 0, "CNQ").parse::<u8>().unwrap() >= 20;
        format!("{} {} {} {is_sure}", record[0], record[6], value(&record, 0, "CN"))
    };
    let verdicts = Vec::from_iter(cohort.records("out/cnv.vcf.gz").into_iter().map(verdict));
    let expected =
        ["1 DepthOnly 1 false", "1 DepthOnly 3 false", "1 PASS 4 true", "X DepthOnly 2 false"];
    assert_eq!(verdicts, expected);
}

/// Four dips in longer runs of homozygosity, and a loss that lacks just its own heterozygotes.
const WITHOUT_HETEROZYGOTES: [Dip; 5] = [
    ("within", 100..130, 0.5, 60..180, "DepthOnly"),
    ("at_an_end", 140..170, 0.5, 140..210, "DepthOnly"),
    ("inbred", 180..260, 0.5, 0..400, "DepthOnly"),
    ("deep", 270..290, 0.15, 230..330, "DepthOnly"),
    ("carrier", 300..330, 0.5, 300..330, "PASS"),
];

#[test]
fn in_a_run_of_homozygosity_a_loss_passes_only_between_repeats() {
    let inbred = ("inbred_carrier", 350..370, 0.5, 0..400, "PASS");
    let samples = [&WITHOUT_HETEROZYGOTES[..], &[inbred]].concat();
    assert_filters(with_repeats(400_000, &[300_000..330_000, 350_000..370_000]), &samples);
}

#[test]
fn beside_one_breakpoint_a_lack_of_heterozygotes_confirms_a_loss_only_if_it_ends_where_that_does() {
    let (mut cohort, mut rng) = (Cohort::new(&[400_000], &[]), Rng::with_seed(3));
    for (sample, dip, ..) in &WITHOUT_HETEROZYGOTES {
        let before = cohort.chromosome(1000 * dip.start - 400..1000 * dip.start, &[]);
        cohort.shear(sample, &(before + &random_bases(400, &mut rng)), 15);
    }
    assert_filters(cohort, &WITHOUT_HETEROZYGOTES);
}

/// An open bug: see `journal/bugs/open/dip-between-repeats-passes.md`.
#[test]
#[should_panic(expected = "within is not DepthOnly")]
fn a_dip_in_a_longer_run_of_homozygosity_does_not_pass_between_repeats() {
    let dips = WITHOUT_HETEROZYGOTES.map(|(_, dip, ..)| 1000 * dip.start..1000 * dip.end);
    assert_filters(with_repeats(400_000, &dips), &WITHOUT_HETEROZYGOTES);
}

#[test]
fn a_dip_does_not_pass_by_short_repeats_that_lie_well_off_its_ends() {
    let samples = [
        ("outside", 40..50, 0.5, 20..70, "DepthOnly"),
        ("inside", 140..150, 0.5, 120..170, "DepthOnly"),
    ];
    assert_filters(with_repeats(200_000, &[38_300..52_000, 142_000..148_300]), &samples);
}

#[test]
fn a_dip_that_ends_with_a_run_of_homozygosity_does_not_pass_where_no_repeat_could_hide_a_junction()
{
    let samples = [
        ("exactly", 40..70, 0.5, 40..70, "DepthOnly"),
        ("nearly", 100..140, 0.5, 99..141, "DepthOnly"),
        ("roughly", 180..260, 0.55, 177..263, "DepthOnly"),
    ];
    assert_filters(Cohort::new(&[400_000], &[]), &samples);
}

#[test]
fn a_loss_of_a_few_kilobases_passes_between_repeats() {
    let samples = [
        ("a", 40..46, 0.5, 40..46, "PASS"),
        ("b", 140..147, 0.5, 139..148, "PASS"),
        ("c", 240..243, 0.5, 238..245, "PASS"),
    ];
    let losses = samples.each_ref().map(|(_, loss, ..)| 1000 * loss.start..1000 * loss.end);
    assert_filters(with_repeats(300_000, &losses), &samples);
}

#[test]
fn a_loss_needs_no_junction_if_it_reaches_its_chromosomes_end() {
    let terminal =
        [("first", 0..60, 0.5, 0..60, "PASS"), ("last", 340..400, 0.5, 340..400, "PASS")];
    assert_filters(Cohort::new(&[400_000], &[]), &terminal);
}

/// A sample, the kilobases where its depth falls, to what share, those without SNPs, and the filter of its records.
type Dip = (&'static str, Range<usize>, f64, Range<usize>, &'static str);

fn assert_filters(mut cohort: Cohort, samples: &[Dip]) {
    let size = cohort.genome.len();
    for (seed, (sample, dip, share, run, _)) in (0..).step_by(2).zip(samples) {
        let sites = (700..size).step_by(1600).filter(|it| !run.contains(&(it / 1000)));
        let snps = Vec::from_iter(sites.map(|it| cohort.snp(it)));
        let chromosomes = [&snps[..], &[]].map(|edits| cohort.chromosome(0..size, edits));
        for (seed, bases) in (seed..).zip(&chromosomes) {
            let depth = |at: usize| 15.0 * if dip.contains(&(at / 1000)) { *share } else { 1.0 };
            shear_unevenly(&mut cohort, sample, bases, seed, depth);
        }
    }
    cohort.call(Builtin, "--cnv");
    let records = cohort.records("out/cnv.vcf.gz");
    for (column, (sample, .., filter)) in samples.iter().enumerate() {
        let own = Vec::from_iter(records.iter().filter(|it| value(it, column, "GT").contains('1')));
        assert!(!own.is_empty(), "{sample}");
        for record in own {
            let is_sure = value(record, column, "CNQ").parse::<u8>().unwrap() >= 20;
            let (verdict, expected) = ((&*record[6], is_sure), (*filter, *filter == "PASS"));
            assert_eq!(verdict, expected, "{sample} is not {filter}: {record:?}");
        }
    }
}

#[test]
fn another_persons_reads_refute_no_loss_and_a_clear_step_within_a_gain_is_called() {
    const SIZE: usize = 500_000;
    let mut cohort = Cohort::new(&[SIZE], &[]);
    let snps = Vec::from_iter((700..SIZE).step_by(2000).map(|it| cohort.snp(it)));
    let copies = |at: usize| match at / 1000 {
        50..60 => 0.0,
        150..170 => 1.0,
        300..330 => 3.0,
        330..360 => 4.0,
        _ => 2.0,
    };
    let [own, other] = [&[][..], &snps].map(|edits| cohort.chromosome(0..SIZE, edits));
    shear_unevenly(&mut cohort, "a", &own, 1, |at| 15.0 * copies(at));
    shear_unevenly(&mut cohort, "a", &other, 2, |_| 2.0);
    cohort.call(Builtin, "--cnv");
    let expected = [([50, 60], "0"), ([150, 170], "1"), ([300, 360], "3"), ([330, 360], "4")];
    let records = cohort.records("out/cnv.vcf.gz");
    assert_eq!(records.len(), expected.len(), "{records:?}");
    for (record, (ends, copies)) in records.iter().zip(expected) {
        let is_near = kilobases(record).into_iter().zip(ends).all(|(a, b)| a.abs_diff(b) <= 1);
        assert!(is_near && value(record, 0, "CN") == copies, "{record:?}");
    }
}

#[test]
fn one_duplication_is_one_record_though_depth_drifts_and_insertions_lie_in_it() {
    const SIZE: usize = 400_000;
    const COPIED: Range<usize> = 100_000..160_000;
    let (mut cohort, mut rng) = (Cohort::new(&[SIZE], &[]), Rng::with_seed(4));
    let (copy, element) = (cohort.chromosome(COPIED, &[]), random_bases(700, &mut rng));
    for (seed, further) in (0..).step_by(2).zip([1, 2, 3, 4]) {
        // The other chromosome has mobile elements, whose breakpoints face both ways.
        let elements = [0, 1, 2].map(|it| (99_000 + 21_000 * it + 900 * further, 0, &*element));
        let chromosomes = [&[(COPIED.end, 0, &*copy.repeat(further))][..], &elements]
            .map(|edits| cohort.chromosome(0..SIZE, edits));
        let ends = [COPIED.end + further * COPIED.len(), COPIED.end];
        for (seed, (bases, end)) in (seed..).zip(chromosomes.iter().zip(ends)) {
            let depth = |at: usize| {
                let at = if (COPIED.start..end).contains(&at) {
                    (at - COPIED.start) % COPIED.len()
                } else {
                    at
                };
                15.0 * (1.0 + 0.12 * (at as f64 / 6000.0 + further as f64).sin())
            };
            shear_unevenly(&mut cohort, &format!("p{further}"), bases, seed, depth);
        }
    }
    assert_eq!(loci(&cohort), ["c0 100 160 <DUP> PASS 3 4 5 6"]);
    assert!((0..4).all(|column| carried(&cohort, column).len() == 1));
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
