//! What the built-in caller must get right where the aligner's gaps mislead or are missing.

use fastrand::Rng;
use logstep_genomics::Caller::Builtin;

use crate::cohort::{Cohort, Edit, READ, reverse_complement};

fn random_bases(length: usize, rng: &mut Rng) -> String {
    (0..length).filter_map(|_| rng.choice(['A', 'C', 'G', 'T'])).collect()
}

/// Each record of the one sample as its position, its change in length and its genotype.
fn changes(cohort: &Cohort) -> Vec<(usize, isize, String)> {
    let brief = |fields: Vec<String>| {
        let change = fields[4].len() as isize - fields[3].len() as isize;
        (fields[1].parse().unwrap(), change, fields[9][..3].to_owned())
    };
    cohort.call(Builtin, "").into_iter().map(brief).collect()
}

/// Adds single reads of 150 bases from two chromosomes, with one base in 500 drawn anew.
fn shotgun(cohort: &mut Cohort, chromosomes: [&[Edit]; 2], depth: usize) {
    let (rng, mut reads) = (&mut Rng::with_seed(7), Vec::new());
    for edits in chromosomes {
        let bases = cohort.chromosome(0..cohort.genome.len(), edits);
        for _ in 0..bases.len() * depth / 300 {
            let mut read = bases[rng.usize(..bases.len() - 150)..][..150].to_owned();
            while rng.usize(..4) == 0 {
                let at = rng.usize(..150);
                read.replace_range(at..=at, &random_bases(1, rng));
            }
            reads.push(if rng.bool() { reverse_complement(&read) } else { read });
        }
    }
    cohort.add_lane("a", &[reads]);
}

/// Adds pairs of 100 bases from two chromosomes. The mates of about half of the fragments overlap.
fn short_fragments(cohort: &mut Cohort, chromosomes: [&[Edit]; 2], depth: usize) {
    let (mut rng, mut fragments) = (Rng::with_seed(7), Vec::new());
    for edits in chromosomes {
        let bases = cohort.chromosome(0..cohort.genome.len(), edits);
        for _ in 0..bases.len() * depth / 400 {
            let fragment = &bases[rng.usize(..bases.len() - 280)..][..rng.usize(120..280)];
            fragments.push(if rng.bool() { reverse_complement(fragment) } else { fragment.into() });
        }
    }
    cohort.sequence("a", &fragments.iter().map(String::as_str).collect::<Vec<_>>());
}

/// Each record of the one sample that passes, as its change in length and its genotype. Only copies of
/// 80 bases or more, which no read can span, may be imprecise instead.
fn passing_changes(cohort: &Cohort) -> Vec<String> {
    changes_where(cohort, |filter, change| {
        filter == "PASS" || filter == "Imprecise" && change >= 80
    })
}

fn changes_with_filter(cohort: &Cohort, filters: &[&str]) -> Vec<String> {
    changes_where(cohort, |filter, _| filters.contains(&filter))
}

fn changes_where(cohort: &Cohort, counts: impl Fn(&str, isize) -> bool) -> Vec<String> {
    let brief = |fields: &Vec<String>| {
        let change = fields[4].len() as isize - fields[3].len() as isize;
        counts(&fields[6], change).then(|| format!("{change} {}", &fields[9][..3]))
    };
    cohort.call(Builtin, "--keep-duplicates").iter().filter_map(brief).collect()
}

#[test]
fn indels_too_long_for_any_read_to_be_given_a_gap_are_assembled() {
    let mut cohort = Cohort::new(&[6000], &[(1499, "TC"), (3499, "TC"), (3799, "AG")]);
    let inserted = format!("G{}A", random_bases(109, &mut Rng::with_seed(3)));
    cohort.tile("a", 1000..4500, &[(1500, 0, &inserted), (3500, 300, "")]);
    cohort.tile("a", 1000..4500, &[]);
    assert_eq!(changes(&cohort), [(1500, 111, "0/1".into()), (3500, -300, "0/1".into())]);
    assert_eq!(cohort.call(Builtin, "")[0][4], format!("T{inserted}"));
}

#[test]
fn a_haplotype_that_differs_at_one_base_in_ten_is_called() {
    let (mut cohort, rng) = (Cohort::new(&[8000], &[]), &mut Rng::with_seed(5));
    let transition = |at: usize| match &cohort.genome[at..=at] {
        "A" => "G",
        "G" => "A",
        "C" => "T",
        _ => "C",
    };
    let snps: Vec<Edit> =
        (2000..6000).filter(|_| rng.usize(..10) == 0).map(|at| (at, 1, transition(at))).collect();
    for edits in [&snps[..], &[]] {
        let chromosome = cohort.chromosome(0..8000, edits);
        let starts = (edits.len() % 2..7600).step_by(10);
        let fragment = |start: usize| &chromosome[start..][..rng.usize(300..400)];
        cohort.sequence("a", &starts.map(fragment).collect::<Vec<_>>());
    }
    let (called, expected) = (changes(&cohort), |&(at, ..): &Edit| (at + 1, 0, "0/1".to_owned()));
    let right = snps.iter().filter(|snp| called.contains(&expected(snp))).count();
    assert!(100 * right >= 92 * snps.len() && right == called.len(), "{right} of {}", snps.len());
}

#[test]
fn an_inversion_is_not_spelt_as_many_small_variants() {
    let mut cohort = Cohort::new(&[3000], &[]);
    let inverted = reverse_complement(&cohort.genome[1500..1560]);
    cohort.tile("a", 1000..2000, &[(1500, 60, &inverted)]);
    cohort.tile("a", 1000..2000, &[]);
    assert_eq!(changes(&cohort), []);
}

#[test]
fn what_lies_beyond_a_breakpoint_is_not_spelt_as_small_variants() {
    let (mut cohort, rng) = (Cohort::new(&[122_000], &[]), &mut Rng::with_seed(2));
    let starts: Vec<_> = (1..=60).map(|step| 2000 * step).collect();
    let inverted = |&start: &usize| reverse_complement(&cohort.genome[start..][..900]);
    let inverted: Vec<_> = starts.iter().map(inverted).collect();
    let mut edits: Vec<Edit> = Vec::new();
    for (&start, bases) in starts.iter().zip(&inverted) {
        edits.extend([(start - 20, 1, cohort.other_base(start - 20)), (start, 900, bases)]);
    }
    let bases = cohort.chromosome(0..122_000, &edits);
    let fragment = |_| &bases[rng.usize(..bases.len() - 400)..][..rng.usize(300..400)];
    cohort.sequence("a", &(0..18_000).map(fragment).collect::<Vec<_>>());
    let snps: Vec<_> = starts.iter().map(|start| (start - 19, 0, "1/1".to_owned())).collect();
    assert_eq!(changes(&cohort), snps);
}

#[test]
fn a_read_counts_only_at_the_sites_that_it_reaches() {
    let mut cohort = Cohort::new(&[3000], &[]);
    // Gaps tie these into one window, which is about as long as a read.
    let each = |at: usize| [(at, 1, cohort.other_base(at)), (at + 10, 1, "")];
    let edits: Vec<Edit> = (1500..1600).step_by(25).flat_map(each).collect();
    cohort.tile("a", 1000..2000, &edits);
    cohort.tile("a", 1000..2000, &[]);
    let depth = |record: &Vec<String>| record[9].split(':').nth(1).unwrap().parse().unwrap();
    let depths: Vec<u32> = cohort.call(Builtin, "--keep-duplicates").iter().map(depth).collect();
    assert!(depths.len() == 8 && depths.iter().all(|it| (30..=40).contains(it)), "{depths:?}");
}

#[test]
fn two_lengths_of_a_long_repeat_make_no_snps() {
    let repeat = format!("GT{}GG", "CA".repeat(20));
    let mut cohort = Cohort::new(&[3000], &[(1498, &repeat)]);
    cohort.tile("a", 1000..2000, &[(1500, 8, "")]);
    cohort.tile("a", 1000..2000, &[(1500, 0, "CACA")]);
    let records = cohort.call(Builtin, "");
    assert_eq!(records.len(), 1, "{records:?}");
    let mut lengths: Vec<_> = records[0][4].split(',').map(str::len).collect();
    lengths.sort_unstable();
    assert_eq!((&lengths[..], &records[0][9][..3]), (&[1, 13][..], "1/2"));
}

#[test]
fn adapters_make_no_variants_even_where_all_reads_run_into_them_at_one_place() {
    let mut cohort = Cohort::new(&[3000], &[(1095, "AGTTCCCC"), (2093, "AGTTCGGT")]);
    let read = |insert: &str| format!("{insert}AGATCGGAAGAGC")[..READ].to_owned();
    let (paired, single) = (cohort.chromosome(1000..1095, &[]), cohort.chromosome(2000..2093, &[]));
    cohort.add_lane("a", &[vec![read(&paired); 40], vec![read(&reverse_complement(&paired)); 40]]);
    cohort.add_lane("a", &[vec![read(&single); 40]]);
    assert_eq!(cohort.call(Builtin, "--keep-duplicates"), Vec::<Vec<String>>::new());
}

/// The same five reads in twenty are a variant in a sample whose other repeats never slip, and
/// slips in one where they all do.
#[test]
fn slippage_is_learnt_from_each_sample() {
    let run = format!("G{}C", "T".repeat(16));
    let places: Vec<usize> = (1..30).map(|number| 400 * number).collect();
    let planted: Vec<_> = places.iter().map(|&place| (place, run.as_str())).collect();
    let calls = |slipping: &[usize]| {
        let mut cohort = Cohort::new(&[13_000], &planted);
        let reads = places.iter().flat_map(|&place| (0..20).map(move |read| (place, read)));
        let reads = reads.map(|(place, read)| {
            let slip = (slipping.contains(&place) && read % 4 == 0).then_some((place + 1, 1, ""));
            cohort.chromosome(place - 55 + read..place + 45 + read, slip.as_slice())
        });
        cohort.add_lane("a", &[reads.collect()]);
        changes(&cohort)
    };
    assert_eq!(calls(&[4000]), [(4001, -1, "0/1".into())]);
    assert_eq!(calls(&places), []);
}

#[test]
fn reads_that_end_inside_a_repeat_say_nothing_about_another_samples_indel() {
    let repeat = format!("GT{}GG", "CA".repeat(20));
    let mut cohort = Cohort::new(&[3000], &[(1498, &repeat)]);
    cohort.tile("carrier", 1000..2000, &[(1500, 2, "")]);
    cohort.tile("short", 1000..1535, &[]);
    cohort.tile("long", 1000..2000, &[]);
    let record = cohort.call(Builtin, "").remove(0);
    assert!(record[10].starts_with("./.:7:0,0:"), "{record:?}");
    assert!(record[11].starts_with("0/0:20:15,0:"), "{record:?}");
}

/// Repeats, unknown bases, the ends of contigs, and reads that are as wrong as can be aligned.
#[test]
fn tangled_reads_cause_no_failure_and_only_records_that_fit_the_reference() {
    let mut rng = Rng::with_seed(4);
    let tangle = |rng: &mut Rng| match rng.usize(..8) {
        0 => "N".repeat(rng.usize(1..9)),
        _ => random_bases(rng.usize(1..8), rng).repeat(rng.usize(2..14)),
    };
    let tangles: Vec<_> =
        (0..190).map(|step| (100 * step + rng.usize(..9), tangle(&mut rng))).collect();
    let planted: Vec<_> = tangles.iter().map(|(place, bases)| (*place, bases.as_str())).collect();
    let ends = [700, 5000, 5300, 20_000];
    let mut cohort = Cohort::new(&ends, &planted);
    for lane in 0..8 {
        let (mut edits, mut place) = (Vec::new(), 0);
        while place < 19_700 {
            let [removed, added] =
                [(); 2].map(|()| rng.usize(..60).saturating_sub(rng.usize(..90)));
            edits.push((place, removed, random_bases(added, &mut rng)));
            place += removed + rng.usize(1..150);
        }
        let edits: Vec<Edit> = edits.iter().map(|(at, gone, new)| (*at, *gone, &**new)).collect();
        let chromosome = cohort.chromosome(0..20_000, &edits).replace('N', "A");
        let fragment =
            |_| &chromosome[rng.usize(..chromosome.len() - 260)..][..rng.usize(READ..260)];
        cohort.sequence(["a", "b"][lane % 2], &(0..1500).map(fragment).collect::<Vec<_>>());
    }
    let records = cohort.call(Builtin, "");
    assert!(records.len() > 100);
    for record in records {
        let contig: usize = record[0][1..].parse().unwrap();
        let bases = &cohort.genome[contig.checked_sub(1).map_or(0, |it| ends[it])..ends[contig]];
        assert!(
            bases[record[1].parse::<usize>().unwrap() - 1..].starts_with(&record[3]),
            "{record:?}"
        );
        assert!(record[4].split(',').all(|allele| allele != record[3]), "{record:?}");
    }
}

#[test]
fn an_error_in_the_one_read_that_crosses_a_long_insertion_is_outvoted() {
    let repeat = format!("GT{}GG", "CA".repeat(20));
    let mut cohort = Cohort::new(&[3000], &[(1498, &repeat)]);
    cohort.tile("a", 1000..2000, &[]);
    // The repeat now lies from 500 to 572.
    let longer = cohort.chromosome(1000..2000, &[(1500, 0, &"CA".repeat(16))]);
    let starts = [416, 419, 422, 428, 431, 506, 509, 512, 518];
    let mut reads: Vec<_> = starts.map(|start| longer[start..start + 150].to_owned()).into();
    reads.push(format!("{}G{}", &longer[461..563], &longer[564..611]));
    cohort.add_lane("a", &[reads]);
    assert_eq!(changes(&cohort), [(1500, 32, "0/1".into())]);
}

/// Mates from the two copies seem to overlap, and no read crosses both copies.
#[test]
fn a_tandem_duplication_is_homozygous_or_heterozygous_as_surely_as_the_reads_can_tell() {
    let cases = [40, 300].map(|depth| [(depth, "1/1", 2), (depth, "0/1", 1)]);
    for (depth, genotype, duplicated_chromosomes) in cases.concat() {
        let (mut cohort, mut rng) = (Cohort::new(&[33_000], &[]), Rng::with_seed(1));
        let copy = |step: usize| (2500 * step, 0, &cohort.genome[2500 * step..][..100 + 5 * step]);
        let edits: Vec<Edit> = (1..=12).map(copy).collect();
        let chromosomes = [&edits[..], &[]].map(|edits| cohort.chromosome(0..33_000, edits));
        let mut fragments = Vec::new();
        for bases in [&chromosomes[0], &chromosomes[2 - duplicated_chromosomes]] {
            let fragment = |_| &bases[rng.usize(..bases.len() - 400)..][..rng.usize(200..400)];
            fragments.extend((0..bases.len() * depth / 400).map(fragment));
        }
        cohort.sequence("a", &fragments);
        let records = cohort.call(Builtin, "");
        let calls = records.iter().map(|record| record[9].split(':').collect::<Vec<_>>());
        let wrong: Vec<_> = calls.filter(|call| call[0] != genotype).collect();
        assert_eq!(records.len(), 12, "{records:?}");
        // A doubtful call leans towards two copies.
        let doubtful = if genotype == "0/1" && depth < 300 { 6 } else { 0 };
        assert!(wrong.len() <= doubtful, "{depth}x: {wrong:?}");
        assert!(wrong.iter().all(|call| call[3].parse::<u8>().unwrap() < 20), "{wrong:?}");
    }
}

#[test]
fn a_repeat_that_has_grown_beside_a_deletion_is_left_aligned() {
    let rng = &mut Rng::with_seed(6);
    let mut repeat =
        |step: usize| (600 * step, random_bases(1 + step % 2, rng).repeat(rng.usize(3..12)));
    let repeats: Vec<_> = (1..100).map(&mut repeat).collect();
    let planted: Vec<_> = repeats.iter().map(|(at, bases)| (*at, bases.as_str())).collect();
    let mut cohort = Cohort::new(&[61_000], &planted);
    let edit = |&(at, bases): &(usize, &str)| {
        let lost = rng.usize(1..30);
        (at - lost, lost, bases[..2].repeat(rng.usize(1..8)))
    };
    let edits: Vec<_> = planted.iter().map(edit).collect();
    let edits: Vec<Edit> = edits.iter().map(|(at, lost, added)| (*at, *lost, &**added)).collect();
    cohort.tile("a", 0..61_000, &edits);
    let records = cohort.call(Builtin, "");
    assert!(records.len() > 100);
    for record in records.iter().filter(|record| record[3].len() != record[4].len()) {
        assert_ne!(record[3].bytes().last(), record[4].bytes().last(), "{record:?}");
    }
}

#[test]
fn a_deep_homozygote_stays_one_though_a_tenth_of_the_reads_show_the_reference() {
    let mut cohort = Cohort::new(&[3000], &[(1200, "T"), (1500, "TAC"), (1799, "TCAG")]);
    // A SNP that stands alone, two that make a window, and a gap.
    let edits = [(1200, 1, "G"), (1500, 1, "G"), (1502, 1, "T"), (1800, 2, "")];
    for _ in 0..9 {
        cohort.tile("a", 1000..2000, &edits);
    }
    cohort.tile("a", 1000..2000, &[]);
    let records = cohort.call(Builtin, "--keep-duplicates");
    let genotypes: Vec<_> = records.iter().map(|record| &record[9][..3]).collect();
    assert_eq!(genotypes, ["1/1"; 4], "{records:?}");
}

#[test]
fn one_read_that_slipped_does_not_hide_a_snp_at_the_end_of_its_repeat() {
    let bases = "TG".repeat(15) + "CTGGCTTTAAAT";
    let mut cohort = Cohort::new(&[3000], &[(1470, &bases)]);
    let snps = [(1500, 1, "T"), (1503, 1, "A")];
    for _ in 0..12 {
        cohort.tile("a", 1000..2000, &snps);
    }
    let slipped = cohort.chromosome(1445..1549, &[(1480, 4, ""), snps[0], snps[1]]);
    cohort.add_lane("a", &[vec![slipped]]);
    let records = cohort.call(Builtin, "--keep-duplicates");
    let calls: Vec<_> = records.iter().map(|record| (&*record[1], &record[9][..3])).collect();
    assert_eq!(calls, [("1501", "1/1"), ("1504", "1/1")]);
}

#[test]
fn a_long_repeat_that_has_grown_is_found_in_a_deep_pile_though_few_reads_are_clipped() {
    for (unit, copies, more) in [("GATA", 19, 2), ("CAG", 26, 5)] {
        let mut cohort = Cohort::new(&[3000], &[(1499, &format!("C{}T", unit.repeat(copies)))]);
        let added = unit.repeat(more);
        for edits in [&[][..], &[(1500, 0, &*added)]] {
            let bases = cohort.chromosome(1200..1900, edits);
            let reads = (0..=bases.len() - READ).map(|at| bases[at..at + READ].to_owned());
            cohort.add_lane("a", &[reads.collect()]);
        }
        let expected = format!("c0 1500 C C{added} 0/1");
        assert_eq!(cohort.genotypes_with(Builtin, "--keep-duplicates"), [expected]);
    }
}

#[test]
fn a_deep_snp_is_heterozygous_under_the_other_chromosomes_duplication_or_deletion() {
    for is_deleted in [false, true] {
        let mut cohort = Cohort::new(&[21_000], &[]);
        let genome = cohort.genome.clone();
        let (mut snps, mut gaps, mut expected) = (Vec::new(), Vec::new(), Vec::new());
        for (at, length) in (1..=20).map(|step| (1000 * step, 60 + 4 * step)) {
            snps.push((at + 30, 1, cohort.other_base(at + 30)));
            gaps.push(if is_deleted { (at, length, "") } else { (at, 0, &genome[at..][..length]) });
            let sign = if is_deleted { "-" } else { "" };
            expected.extend([format!("{sign}{length} 0/1"), "0 0/1".into()]);
        }
        shotgun(&mut cohort, [&snps, &gaps], 300);
        assert_eq!(passing_changes(&cohort), expected);
    }
}

#[test]
fn near_copies_that_errors_spell_do_not_hide_a_grown_repeat_in_a_deep_pile() {
    // Both are from chromosome 20. The first resembles the other strand of the grown repeat.
    let planted = [
        (1320, "TCCGCCGTGGTGCGGCGGCGGCGGCGGCGGCGGCGCCGGCAGCTCCTGCTCCCCCGGCCCCGCACACCCC"),
        (1475, "CTCCTACTCCTCCTCCCCCGGCGTCACCGCCGCCGCCGCCGGCCGCCGCGCCGGGTCCTAAAGCCGCGCG"),
    ];
    let (mut cohort, snp) = (Cohort::new(&[3000], &planted), (1518, 1, "T"));
    shotgun(&mut cohort, [&[snp], &[(1501, 0, &"CCG".repeat(7)), snp]], 300);
    assert_eq!(passing_changes(&cohort), ["21 0/1", "0 1/1"]);
    for record in cohort.records("out/cohort.vcf.gz") {
        let reads: u32 = record[9].split([':', ',']).nth(3).unwrap().parse().unwrap();
        assert!(reads >= 50, "{record:?}");
    }
}

#[test]
fn a_deep_duplication_whose_copies_differ_is_not_called_at_twice_its_length() {
    let mut cohort = Cohort::new(&[61_000], &[]);
    let copy = |step: usize| {
        let (at, differing) = (1000 * step, 1000 * step + step % 30);
        let snp = (differing, 1, cohort.other_base(differing));
        (at, cohort.chromosome(at..at + 55 + step / 2, &[snp]))
    };
    let copies: Vec<_> = (1..=60).map(copy).collect();
    let edits: Vec<Edit> = copies.iter().map(|(at, bases)| (*at, 0, &**bases)).collect();
    shotgun(&mut cohort, [&edits, &[]], 300);
    // Where reads can hardly span both copies, the SNP has a record of its own.
    let records = |(_, bases): &(usize, String)| {
        let snp = (bases.len() >= 70).then(|| "0 0/1".to_owned());
        [format!("{} 0/1", bases.len())].into_iter().chain(snp)
    };
    assert_eq!(passing_changes(&cohort), Vec::from_iter(copies.iter().flat_map(records)));
}

#[test]
fn a_repeat_that_has_grown_by_more_than_an_assemblys_first_bases_gets_its_true_length() {
    let units = ["CAG", "GATA", "GAA", "TTTG"].repeat(10);
    let repeats: Vec<_> =
        units.iter().map(|it| format!("C{}C", it.repeat(60 / it.len()))).collect();
    let planted: Vec<_> = (1..).zip(&repeats).map(|(step, it)| (1000 * step, &**it)).collect();
    let mut cohort = Cohort::new(&[41_000], &planted);
    let edits: Vec<Edit> = planted.iter().map(|&(at, bases)| (at + 1, 0, &bases[1..37])).collect();
    shotgun(&mut cohort, [&edits, &[]], 30);
    let calls = passing_changes(&cohort);
    let right = calls.iter().filter(|call| *call == "36 0/1").count();
    assert!(right >= 36, "{right} of 40: {calls:?}");
}

#[test]
fn two_further_copies_of_a_long_stretch_are_both_called() {
    let mut cohort = Cohort::new(&[11_000], &[]);
    let copies =
        |step: usize| (1000 * step, cohort.genome[1000 * step..][..42 + 6 * step].repeat(2));
    let copies: Vec<_> = (1..=10).map(copies).collect();
    let edits: Vec<Edit> = copies.iter().map(|(at, bases)| (*at, 0, &**bases)).collect();
    shotgun(&mut cohort, [&edits, &[]], 300);
    let expected: Vec<_> = copies.iter().map(|it| format!("{} 0/1", it.1.len())).collect();
    assert_eq!(passing_changes(&cohort), expected);
}

/// An open bug: see `journal/bugs/calls/new-call-triplication-called-as-duplication.md`.
#[test]
#[should_panic(expected = "a copy is missing")]
fn two_further_copies_that_no_read_reaches_across_are_both_called() {
    let mut cohort = Cohort::new(&[3000], &[]);
    let copies = cohort.genome[1500..1680].repeat(2);
    shotgun(&mut cohort, [&[(1500, 0, &copies)], &[]], 300);
    assert_eq!(passing_changes(&cohort), ["360 0/1"], "a copy is missing");
}

#[test]
fn a_long_insertion_does_not_pass_with_a_reads_error_in_it_at_30x() {
    const LOCI: usize = 100;
    let mut cohort = Cohort::new(&[1000 * LOCI], &[]);
    let mut rng = fastrand::Rng::with_seed(3);
    let base = |rng: &mut fastrand::Rng| rng.choice(['A', 'C', 'G', 'T']).unwrap();
    let inserted: Vec<String> =
        (0..LOCI).map(|_| (0..180).map(|_| base(&mut rng)).collect()).collect();
    let edits: Vec<_> = (0..LOCI).map(|it| (1000 * it + 500, 0, &*inserted[it])).collect();
    let longer = cohort.chromosome(0..1000 * LOCI, &edits);
    let mut reads = Vec::new();
    for chromosome in [&cohort.genome, &longer] {
        for _ in 0..chromosome.len() / 10 {
            let bases = chromosome[rng.usize(..chromosome.len() - 150)..][..150].chars();
            reads.push(bases.map(|it| if rng.u8(..) == 0 { base(&mut rng) } else { it }).collect());
        }
    }
    cohort.add_lane("a", &[reads]);
    let mut records = cohort.call(Builtin, "");
    records.retain(|record| record[4].len() > 150);
    let right = records.iter().filter(|it| longer.contains(&it[4])).count();
    assert!(right > LOCI / 2, "{right} of {} are right", records.len());
    for record in records.iter().filter(|it| it[6] == "PASS") {
        assert!(longer.contains(&record[4]), "an insertion is misspelt: {record:?}");
    }
}

#[test]
fn reads_that_end_in_a_short_repeat_do_not_make_strays_a_heterozygote() {
    let units = ["CA", "GATA", "CAG", "TTTG"].repeat(3);
    let repeats: Vec<_> =
        units.iter().map(|it| format!("T{}C", it.repeat(36 / it.len()))).collect();
    let planted: Vec<_> = (1..).zip(&repeats).map(|(step, it)| (1000 * step, &**it)).collect();
    let mut cohort = Cohort::new(&[13_000], &planted);
    let grown = |(&(at, _), unit): (&(usize, &str), &&str)| (at + 1, unit.repeat(2));
    let grown: Vec<_> = planted.iter().zip(&units).map(grown).collect();
    let edits: Vec<Edit> = grown.iter().map(|(at, bases)| (*at, 0, &**bases)).collect();
    shotgun(&mut cohort, [&edits, &edits], 276);
    shotgun(&mut cohort, [&[], &[]], 24);
    let expected: Vec<_> = grown.iter().map(|it| format!("{} 1/1", it.1.len())).collect();
    assert_eq!(passing_changes(&cohort), expected);
}

#[test]
fn a_duplication_and_a_long_deletion_on_one_chromosome_are_not_spelt_as_a_cluster() {
    let mut cohort = Cohort::new(&[11_000], &[]);
    let genome = cohort.genome.clone();
    let (mut both, mut deletions, mut expected) = (Vec::new(), Vec::new(), Vec::new());
    for (at, length) in (1..=10).map(|step| (1000 * step, 45 + 6 * step)) {
        let deletion = (at + length + 80, 50, "");
        both.extend([(at, 0, &genome[at..][..length]), deletion]);
        deletions.push(deletion);
        expected.extend([format!("{length} 0/1"), "-50 1/1".into()]);
    }
    shotgun(&mut cohort, [&both, &deletions], 300);
    assert_eq!(passing_changes(&cohort), expected);
}

#[test]
fn a_homozygous_duplication_with_a_snp_in_one_copy_is_not_called_at_twice_its_length() {
    for depth in [30, 300] {
        let mut cohort = Cohort::new(&[21_000], &[]);
        let copy = |step: usize, has_snp: bool| {
            let (at, differing) = (1000 * step, 1000 * step + 30 + step);
            let snp = has_snp.then(|| (differing, 1, cohort.other_base(differing)));
            let span = at..at + 100 + 3 * step;
            (span.end, cohort.chromosome(span, snp.as_slice()))
        };
        let copies =
            [false, true].map(|has_snp| Vec::from_iter((1..=20).map(|it| copy(it, has_snp))));
        let [exact, inexact] = copies.each_ref().map(|all| insertions(all));
        shotgun(&mut cohort, [&exact, &inexact], depth);
        let calls = passing_changes(&cohort);
        for (_, bases) in &copies[0] {
            let has = |length: usize| calls.iter().any(|it| it.starts_with(&format!("{length} ")));
            assert!(
                has(bases.len()) && !has(2 * bases.len()),
                "{depth}x, {}: {calls:?}",
                bases.len()
            );
        }
    }
}

fn insertions(all: &[(usize, String)]) -> Vec<Edit<'_>> {
    all.iter().map(|(at, bases)| (*at, 0, &**bases)).collect()
}

/// A genome with ten tandem repeats of so many `units`, which are of `shortest` bases or a few more and
/// each have a SNP. Also gives an insertion of `more` such units after the first of each.
fn repeats_of_long_units(
    shortest: usize,
    units: usize,
    more: usize,
) -> (Cohort, Vec<(usize, String)>) {
    let rng = &mut Rng::with_seed(4);
    let (mut repeats, mut added) = (Vec::new(), Vec::new());
    for step in 1..=10 {
        let unit = random_bases(shortest + step, rng);
        let mut version = |_| {
            let (mut bases, at) = (unit.clone(), rng.usize(..unit.len()));
            bases.replace_range(at..=at, &reverse_complement(&unit[at..=at]));
            bases
        };
        repeats.push((1000 * step, (0..units).map(&mut version).collect::<String>()));
        added.push((1000 * step + unit.len(), (0..more).map(&mut version).collect()));
    }
    let planted: Vec<_> = repeats.iter().map(|(at, bases)| (*at, &**bases)).collect();
    (Cohort::new(&[11_000], &planted), added)
}

#[test]
fn a_repeat_that_has_grown_by_two_long_units_gets_no_longer_allele() {
    let (mut cohort, added) = repeats_of_long_units(40, 2, 2);
    shotgun(&mut cohort, [&insertions(&added); 2], 300);
    let expected: Vec<_> = added.iter().map(|it| format!("{} 1/1", it.1.len())).collect();
    assert_eq!(passing_changes(&cohort), expected);
}

/// An open bug: see `journal/bugs/calls/new-call-long-units-miscounted.md`.
#[test]
#[should_panic(expected = "a repeat has the wrong length")]
fn a_repeat_that_has_grown_far_beyond_a_reads_length_gets_its_true_length() {
    let (mut cohort, added) = repeats_of_long_units(60, 3, 3);
    shotgun(&mut cohort, [&insertions(&added), &[]], 300);
    let expected: Vec<_> = added.iter().map(|it| format!("{} 0/1", it.1.len())).collect();
    assert_eq!(passing_changes(&cohort), expected, "a repeat has the wrong length");
}

fn assert_triplications_are_homozygous(shortest: usize) {
    let mut cohort = Cohort::new(&[9000], &[]);
    let copies =
        |step: usize| (1000 * step, cohort.genome[1000 * step..][..shortest + step].repeat(2));
    let copies: Vec<_> = (1..=8).map(copies).collect();
    short_fragments(&mut cohort, [&insertions(&copies); 2], 300);
    let expected: Vec<_> = copies.iter().map(|it| format!("{} 1/1", it.1.len())).collect();
    assert_eq!(passing_changes(&cohort), expected, "a false allele passes");
}

#[test]
fn mates_that_are_merged_a_copy_too_soon_do_not_give_a_triplication_a_shorter_allele() {
    assert_triplications_are_homozygous(40);
}

#[test]
fn a_triplication_of_over_half_a_reads_length_gets_no_shorter_allele() {
    assert_triplications_are_homozygous(55);
}

#[test]
fn a_snp_is_called_under_a_duplication_that_is_longer_than_a_read() {
    let mut cohort = Cohort::new(&[11_000], &[]);
    let genome = cohort.genome.clone();
    let places = (1..=10).map(|step| 1000 * step);
    let snps: Vec<Edit> =
        places.clone().map(|at| (at + 40, 1, cohort.other_base(at + 40))).collect();
    let copies: Vec<Edit> = places.map(|at| (at, 0, &genome[at..][..230])).collect();
    shotgun(&mut cohort, [&snps, &copies], 300);
    assert_eq!(passing_changes(&cohort), ["230 0/1", "0 0/1"].repeat(10), "a SNP is lost");
}

#[test]
fn a_snp_in_one_copy_of_a_homozygous_duplication_is_called() {
    let mut cohort = Cohort::new(&[11_000], &[]);
    let copy = |step: usize, has_snp: bool| {
        let (at, snp) = (1000 * step, cohort.snp(1000 * step + 30 + step));
        (at, cohort.chromosome(at..at + 50 + 15 * step, has_snp.then_some(snp).as_slice()))
    };
    let copies = [false, true].map(|has_snp| Vec::from_iter((1..=10).map(|it| copy(it, has_snp))));
    let [exact, inexact] = copies.each_ref().map(|all| insertions(all));
    shotgun(&mut cohort, [&exact, &inexact], 100);
    let expected = exact.iter().flat_map(|it| [format!("{} 1/1", it.2.len()), "0 0/1".into()]);
    assert_eq!(passing_changes(&cohort), Vec::from_iter(expected));
}

#[test]
fn a_duplication_passes_plainly_only_if_a_read_spans_both_copies() {
    let mut cohort = Cohort::new(&[5000], &[]);
    let copies = [(1000, 45), (2000, 60), (3000, 80), (4000, 120)];
    let copies = copies.map(|(at, length)| (at, cohort.genome[at..][..length].to_owned()));
    shotgun(&mut cohort, [&insertions(&copies), &[]], 100);
    assert_eq!(changes_with_filter(&cohort, &["PASS"]), ["45 0/1", "60 0/1"]);
    assert_eq!(changes_with_filter(&cohort, &["Imprecise"]), ["80 0/1", "120 0/1"]);
    cohort.call(Builtin, "--gvcf");
    let records = cohort.records("out/samples/a.g.vcf.gz");
    assert_eq!(records.iter().filter(|record| record[7].contains(";IMPRECISE")).count(), 2);
}

#[test]
fn no_length_that_is_too_long_to_be_got_right_passes_plainly() {
    let mut single = Cohort::new(&[3000], &[]);
    let copies = single.genome[1500..1680].repeat(2);
    shotgun(&mut single, [&[(1500, 0, &copies)], &[]], 300);
    let (mut grown, added) = repeats_of_long_units(60, 3, 3);
    shotgun(&mut grown, [&insertions(&added), &[]], 300);
    let mut paired = Cohort::new(&[9000], &[]);
    let copies = |step: usize| (1000 * step, paired.genome[1000 * step..][..55 + step].repeat(2));
    let copies: Vec<_> = (1..=8).map(copies).collect();
    short_fragments(&mut paired, [&insertions(&copies); 2], 300);
    for cohort in [single, grown, paired] {
        let mut changes = changes_with_filter(&cohort, &["PASS"]);
        changes.retain(|change| !change.starts_with("0 "));
        assert_eq!(changes, [""; 0]);
    }
}

#[test]
fn a_snp_in_the_second_copy_of_a_duplication_passes_though_its_reads_favour_one_strand() {
    let mut cohort = Cohort::new(&[21_000], &[]);
    let snps: Vec<_> = (1..=20).map(|step| cohort.snp(1000 * step + 10 + 4 * step)).collect();
    let genome = cohort.genome.clone();
    let copies = snps.iter().map(|snp| (snp.0 / 1000 * 1000, snp));
    let edits: Vec<Edit> =
        copies.flat_map(|(at, &snp)| [(at, 0, &genome[at..][..220]), snp]).collect();
    for edits in [&edits[..], &[]] {
        cohort.shear("a", &cohort.chromosome(0..21_000, edits), 150);
    }
    let mut passing = changes_with_filter(&cohort, &["PASS"]);
    passing.retain(|change| change.starts_with("0 "));
    assert_eq!(passing.len(), 20, "{:?}", cohort.records("out/cohort.vcf.gz"));
}

#[test]
fn a_long_insertion_passes_if_reads_span_it_and_only_then() {
    let (mut cohort, rng) = (Cohort::new(&[7000], &[]), &mut Rng::with_seed(3));
    let lengths = (1000..).step_by(1000).zip([70, 85, 100, 110, 160]);
    let added = Vec::from_iter(lengths.map(|(at, length)| (at, random_bases(length, rng))));
    shotgun(&mut cohort, [&insertions(&added), &[]], 60);
    assert_eq!(changes_with_filter(&cohort, &["PASS"]), ["70 0/1", "85 0/1", "100 0/1", "110 0/1"]);
    assert_eq!(changes_with_filter(&cohort, &["Imprecise"]), ["160 0/1"]);
}

#[test]
fn in_a_deep_pile_of_pairs_a_duplication_passes_and_a_triplication_does_not_pass_for_it() {
    let (mut cohort, mut rng) = (Cohort::new(&[16_000], &[]), Rng::with_seed(7));
    let copies = |at: usize, count| (at, cohort.genome[at..][..220].repeat(count));
    let first = [copies(3000, 1), copies(6000, 1), copies(9000, 2), copies(12_000, 2)];
    let second = [copies(3000, 1), copies(12_000, 2)];
    for added in [&first[..], &second] {
        let bases = cohort.chromosome(0..16_000, &insertions(added));
        let fragment = |_| &bases[rng.usize(..bases.len() - 500)..][..rng.usize(350..500)];
        cohort.sequence("a", &Vec::from_iter((0..bases.len()).map(fragment)));
    }
    assert_eq!(changes_with_filter(&cohort, &["PASS"]), ["220 1/1", "220 0/1"]);
}
