//! Reads whose origin is known, against a small genome with each kind of repeat.

// A test's helpers are part of the test.
#![allow(clippy::unwrap_used)]

use std::{fs, sync::LazyLock};

use fastrand::Rng;
use logstep_align::{
    Aligner, Alignments, Hit, Index, IndexKind, InsertSize, Method,
    Operation::{self, Deletion, Insertion, Match},
    Query, Simd, builder, with_suffix,
};
use tempfile::TempDir;

const INSERT: InsertSize = InsertSize { mean: 400, deviation: 60, least: 50, most: 700 };

/// Where the first contig's unique sequence ends, and its repeats begin.
const UNIQUE: usize = 100_000;

struct World {
    letters: Vec<u8>,
    index: Index,
    /// For minibwa alone, and for the fast path alone.
    compact: Index,
    lean: Index,
}

static WORLD: LazyLock<World> = LazyLock::new(|| {
    let rng = &mut Rng::with_seed(1);
    let mut letters = random(rng, UNIQUE);
    let (duplicated, alu, monomer) = (random(rng, 5000), random(rng, 300), random(rng, 171));
    for divergence in [0.0, 0.0, 0.005, 0.02] {
        letters.extend(mutate(rng, &duplicated, divergence));
    }
    for _ in 0..700 {
        letters.extend([mutate(rng, &alu, 0.03), random(rng, 150)].concat());
    }
    for _ in 0..700 {
        letters.extend(mutate(rng, &monomer, 0.005));
    }
    for unit in 1..7 {
        letters.extend([random(rng, unit).repeat(40), random(rng, 300), vec![b'N'; unit]].concat());
    }
    letters.extend(random(rng, 3000));
    let (first, second) = letters.split_at(letters.len() - 1000);
    let [index, compact, lean] = [IndexKind::Fast, IndexKind::Compact, IndexKind::Lean]
        .map(|kind| open(&build(&[first, second], kind), kind).unwrap());
    World { letters, index, compact, lean }
});

fn open(folder: &TempDir, kind: IndexKind) -> anyhow::Result<Index> {
    Index::open(&folder.path().join("ref"), kind, logstep_align::AltContigs::default())
}

fn build(contigs: &[&[u8]], kind: IndexKind) -> TempDir {
    let (folder, mut genome) = (TempDir::new().unwrap(), builder::GenomeWriter::default());
    for (number, letters) in contigs.iter().enumerate() {
        genome.start_contig(format!("c{number}").as_bytes());
        genome.extend(letters);
    }
    builder::build(genome, &folder.path().join("ref"), kind, &mut |_, _| ()).unwrap();
    folder
}

fn random(rng: &mut Rng, length: usize) -> Vec<u8> {
    (0..length).map(|_| b"ACGT"[rng.usize(..4)]).collect()
}

/// One change in ten is an indel, and one in twenty an `N`.
fn mutate(rng: &mut Rng, bases: &[u8], rate: f64) -> Vec<u8> {
    let (mut mutant, mut at) = (Vec::new(), 0);
    while let Some(&base) = bases.get(at) {
        let length = 1 << rng.usize(..4);
        match if rng.f64() < rate { rng.u8(..20) } else { 20 } {
            0 => at += length - 1,
            1 => mutant.extend([random(rng, length), vec![base]].concat()),
            2 if rate > 0.03 => mutant.push(b'N'),
            2..20 => mutant.extend(random(rng, 1)),
            _ => mutant.push(base),
        }
        at += 1;
    }
    mutant
}

fn reverse_complement(bases: &[u8]) -> Vec<u8> {
    let complement = |base| b"TGCAN"[b"ACGT".iter().position(|letter| letter == base).unwrap_or(4)];
    bases.iter().rev().map(complement).collect()
}

/// Pairs from all over `span`, of any length, mate after mate. Each comes with its leftmost position.
fn sequence(seed: u64, pairs: usize, span: usize, error_rate: f64) -> Vec<(Vec<u8>, usize)> {
    let rng = &mut Rng::with_seed(seed);
    let mut reads = Vec::new();
    for _ in 0..pairs {
        let (size, length) = (rng.usize(300..500), rng.usize(70..=260));
        let start = rng.usize(..=span - size);
        let mut pair = [start, start + size - length]
            .map(|at| (mutate(rng, &WORLD.letters[at..at + length], error_rate), at));
        pair[1].0 = reverse_complement(&pair[1].0);
        rng.shuffle(&mut pair);
        reads.extend(pair);
    }
    reads
}

fn align<'a>(
    mut aligner: Aligner,
    reads: impl Iterator<Item = &'a Vec<u8>>,
    insert: Option<InsertSize>,
) -> Alignments {
    let queries: Vec<_> = reads
        .map(|bases| Query { name: &bases[..bases.len().min(20)], bases, qualities: b"" })
        .collect();
    let mut out = Alignments::default();
    aligner.align(&queries, insert, &mut out);
    out
}

fn fast() -> Aligner<'static> {
    Aligner::new(&WORLD.index, Simd::detect())
}

fn minibwa() -> Aligner<'static> {
    Aligner::new(&WORLD.compact, Simd::detect())
}

fn lean() -> Aligner<'static> {
    Aligner::new(&WORLD.lean, Simd::detect())
}

fn penalty(hit: Hit, read: &[u8]) -> u32 {
    penalty_in(&WORLD.letters, hit, read)
}

/// How far `hit` is from perfect, worked out afresh from its CIGAR, which must cover the read.
fn penalty_in(genome: &[u8], hit: Hit, read: &[u8]) -> u32 {
    let read = if hit.reverse { reverse_complement(read) } else { read.to_vec() };
    let (mut at, mut position) = (hit.clipped[0] as usize, hit.start as usize);
    let gap = |length: u32| (12 + 2 * length).min(23 + length);
    let mut penalty = hit.clipped.iter().filter(|&&clip| clip > 0).map(|clip| 10 + 2 * clip).sum();
    for &operation in hit.cigar {
        let (bases, faced, cost) = match operation {
            Match(n) => {
                let differing = (0..n as usize).filter(|i| read[at + i] != genome[position + i]);
                (n, n, 10 * differing.count() as u32)
            }
            Insertion(n) => (n, 0, gap(n) + 2 * n),
            Deletion(n) => (0, n, gap(n)),
        };
        (at, position, penalty) = (at + bases as usize, position + faced as usize, penalty + cost);
    }
    assert_eq!((at + hit.clipped[1] as usize, position as u64), (read.len(), hit.end));
    penalty
}

#[test]
fn every_instruction_set_and_every_batch_gives_the_same_alignments() {
    // Plain reads, reads with gaps, and reads whose seeds must be guessed.
    let reads = [0.002, 0.035, 0.125].map(|rate| sequence(1, 3000, WORLD.letters.len(), rate));
    let reads = Vec::from_iter(reads.into_iter().flatten().map(|read| read.0));
    for (index, insert) in
        [(&WORLD.index, Some(INSERT)), (&WORLD.index, None), (&WORLD.lean, Some(INSERT))]
    {
        let expected = align(Aligner::new(index, Simd::detect()), reads.iter(), insert);
        for (number, simd) in Simd::available().into_iter().enumerate() {
            let skipped = 14 * (number + 1);
            let found = align(Aligner::new(index, simd), reads[skipped..].iter(), insert);
            for read in skipped..reads.len() {
                assert_eq!(found.get(read - skipped), expected.get(read), "{}", simd.name());
                assert_eq!(found.method(read - skipped), expected.method(read), "{}", simd.name());
            }
        }
    }
}

#[test]
fn a_whole_hit_without_gaps_or_unknown_bases_comes_with_its_mismatches() {
    let reads = [0.003, 0.035].map(|rate| sequence(10, 3000, WORLD.letters.len(), rate)).concat();
    let hits = align(fast(), reads.iter().map(|read| &read.0), Some(INSERT));
    for (number, (read, _)) in reads.iter().enumerate() {
        let hit = hits.get(number).filter(|_| hits.method(number) != Method::Minibwa);
        let expected = hit.filter(|hit| hit.cigar == [Match(read.len() as u32)]).and_then(|hit| {
            let read = if hit.reverse { reverse_complement(read) } else { read.clone() };
            let (faced, mut bits) = (&WORLD.letters[hit.start as usize..hit.end as usize], [0; 4]);
            for at in 0..read.len() {
                bits[at / 64] |= u64::from(read[at] != faced[at]) << (at % 64);
            }
            (!read.contains(&b'N') && !faced.contains(&b'N')).then_some(bits)
        });
        assert_eq!(hits.mismatches(number), expected.as_ref(), "read {number}");
    }
}

#[test]
fn in_unique_sequence_nearly_every_pair_is_proven_and_aligned_as_well_as_by_minibwa() {
    let reads = sequence(2, 4000, UNIQUE, 0.005);
    let both = [fast(), minibwa()];
    let [ours, theirs] =
        both.map(|aligner| align(aligner, reads.iter().map(|read| &read.0), Some(INSERT)));
    let mut worse = 0;
    for (number, (read, origin)) in reads.iter().enumerate() {
        let [ours, theirs] = [&ours, &theirs].map(|hits| hits.get(number).unwrap());
        assert!(
            ours.start.abs_diff(*origin as u64) < 60 && ours.proper && ours.quality >= 30,
            "{ours:?}"
        );
        worse += usize::from(penalty(ours, read) > penalty(theirs, read));
    }
    let proven = (0..reads.len()).filter(|&read| ours.method(read) == Method::Proof).count();
    assert!(worse <= 4 && proven > reads.len() * 85 / 100, "{worse} worse, {proven} proven");
}

#[test]
fn among_repeats_a_sure_read_is_seldom_wrong_and_as_many_are_sure_as_with_minibwa() {
    let reads = sequence(3, 4000, WORLD.letters.len(), 0.005);
    for insert in [Some(INSERT), None] {
        let [ours, theirs] = [fast(), minibwa()].map(|aligner| {
            let hits = align(aligner, reads.iter().map(|read| &read.0), insert);
            let mut right_and_wrong = [0, 0];
            for (number, (read, origin)) in reads.iter().enumerate() {
                if let Some(hit) = hits.get(number).filter(|hit| hit.quality >= 10) {
                    penalty(hit, read);
                    right_and_wrong[usize::from(hit.start.abs_diff(*origin as u64) > 150)] += 1;
                }
            }
            right_and_wrong
        });
        assert!(
            ours[0] >= theirs[0] * 97 / 100 && ours[1] <= theirs[1] + 8,
            "{ours:?}, {theirs:?}"
        );
    }
}

#[test]
fn pairs_that_differ_at_one_base_in_ten_are_placed_without_minibwa() {
    let reads = sequence(9, 1000, UNIQUE, 0.125);
    let hits = align(fast(), reads.iter().map(|read| &read.0), Some(INSERT));
    let long = (0..reads.len()).filter(|&read| (140..=240).contains(&reads[read].0.len()));
    let is_placed = |&read: &usize| {
        let is_right = |hit: Hit| hit.start.abs_diff(reads[read].1 as u64) < 150;
        hits.get(read).is_some_and(is_right) && hits.method(read) != Method::Minibwa
    };
    let (placed, all) = (long.clone().filter(is_placed).count(), long.count());
    assert!(100 * placed >= 96 * all, "{placed} of {all}");
}

#[test]
fn gaps_of_any_likely_length_are_found_and_adapters_are_clipped() {
    let letters = &WORLD.letters[5000..];
    let check = |read: Vec<u8>, expected: &dyn Fn(&[Operation], [u32; 2]) -> bool| {
        for read in [reverse_complement(&read), read] {
            let hits = align(fast(), [&read].into_iter(), None);
            let hit = hits.get(0).unwrap();
            assert!(hit.start == 5000 && expected(hit.cigar, hit.clipped), "{hit:?}");
        }
    };
    for length in [1, 2, 15, 16, 31, 32, 50, 63, 64, 90] {
        let read = [&letters[..100], &letters[100 + length..200 + length]].concat();
        check(read, &|cigar, _| cigar.len() == 3 && cigar[1] == Deletion(length as u32));
    }
    for length in [1, 2, 15, 16, 31, 32, 50] {
        let read = [&letters[..100], &WORLD.letters[..length], &letters[100..200]].concat();
        check(read, &|cigar, _| cigar.len() == 3 && cigar[1] == Insertion(length as u32));
    }
    // Two gaps so close that neither pays without the other, and two that undo each other.
    for (inserted, deleted) in [(3, 9), (5, 5)] {
        let middle = [&letters[..100], &WORLD.letters[..inserted], &letters[100..112]].concat();
        let read = [&middle, &letters[112 + deleted..180]].concat();
        let gaps = [Insertion(inserted as u32), Deletion(deleted as u32)];
        check(read, &|cigar, _| cigar.len() == 5 && [cigar[1], cigar[3]] == gaps);
    }
    let adapter = [&b"AGATCGGAAGAGCACACGTCTGAACTCCAGTCAC"[..], &[b'G'; 30]].concat();
    check([&letters[..86], &adapter].concat(), &|cigar, clipped| {
        cigar.len() == 1 && clipped[1] > 58
    });
}

#[test]
fn a_read_with_many_close_gaps_fits_as_well_as_it_was_made() {
    let rng = &mut Rng::with_seed(12);
    for _ in 0..300 {
        let start = rng.usize(..UNIQUE - 400);
        let (mut read, mut at, mut paid) = (WORLD.letters[start..][..80].to_vec(), start + 80, 0);
        for run in [rng.usize(14..20), rng.usize(14..20), rng.usize(14..20), 50] {
            let length = rng.usize(1..7);
            let (inserted, deleted) = if rng.bool() { (length, 0) } else { (0, length) };
            read.extend([&random(rng, inserted), &WORLD.letters[at + deleted..][..run]].concat());
            (at, paid) = (at + deleted + run, paid + 12 + 2 * (length + inserted) as u32);
        }
        let hits = align(lean(), [&read].into_iter(), None);
        assert!(penalty(hits.get(0).unwrap(), &read) <= paid, "{:?}", hits.get(0));
    }
}

#[test]
fn short_reads_are_placed_as_by_minibwa_and_foreign_ones_are_dismissed_without_it() {
    let mut reads = sequence(6, 1000, UNIQUE, 0.01);
    reads.iter_mut().zip((25..64).cycle()).for_each(|(read, length)| read.0.truncate(length));
    let both = [fast(), minibwa()];
    let [ours, theirs] =
        both.map(|aligner| align(aligner, reads.iter().map(|read| &read.0), Some(INSERT)));
    for (number, (read, _)) in reads.iter().enumerate() {
        let [ours, theirs] = [&ours, &theirs]
            .map(|hits| hits.get(number).map_or(u32::MAX, |hit| penalty(hit, read)));
        assert!(ours <= theirs, "read {number}");
    }

    let rng = &mut Rng::with_seed(7);
    let mut foreign: Vec<_> = (0..1000).map(|_| random(rng, 150)).collect();
    // A human genome has such a match by chance for one pair in four.
    for read in foreign.iter_mut().step_by(8) {
        read[60..81].copy_from_slice(&WORLD.letters[rng.usize(..UNIQUE)..][..21]);
    }
    let hits = align(fast(), foreign.iter(), Some(INSERT));
    assert!((0..1000).all(|read| hits.get(read).is_none()));
    assert!((0..1000).filter(|&read| hits.method(read) == Method::Minibwa).count() < 10);
}

#[test]
fn mismatches_of_low_quality_and_unknown_bases_cost_no_search() {
    let letters = &WORLD.letters;
    let (mut second, mut qualities) = (reverse_complement(&letters[5250..5400]), [b'F'; 150]);
    for at in (40..150).step_by(9) {
        (second[at], qualities[at]) = (if second[at] == b'A' { b'C' } else { b'A' }, b',');
    }
    let mut unknown = letters[5000..5150].to_vec();
    unknown[70] = b'N';
    for (qualities, method) in [(qualities, Method::Proof), ([b'F'; 150], Method::Search)] {
        let queries = [(&unknown, &[b'F'; 150]), (&second, &qualities)]
            .map(|(bases, qualities)| Query { name: bases, bases, qualities });
        let mut hits = Alignments::default();
        fast().align(&queries, Some(INSERT), &mut hits);
        let found = [0, 1].map(|read| hits.get(read).map(|it| (it.start, it.end, it.quality)));
        assert_eq!(found, [Some((5000, 5150, 60)), Some((5250, 5400, 60))]);
        assert_eq!(hits.method(0), method);
    }
}

#[test]
fn a_read_that_is_all_g_lies_nowhere_and_its_mate_where_it_would_alone() {
    let (own, dark) = (WORLD.letters[5000..5150].to_vec(), [b'G'; 150].to_vec());
    let reads = [&own, &dark, &dark, &own, &dark, &dark];
    for mut aligner in [fast(), lean()] {
        let (queries, mut hits) =
            (reads.map(|it| Query { name: it, bases: it, qualities: b"" }), Alignments::default());
        aligner.align(&queries, Some(INSERT), &mut hits);
        let found = [0, 1, 2, 3, 4, 5]
            .map(|read| hits.get(read).map(|it| (it.start, it.quality, it.proper)));
        let alone = Some((5000, 60, false));
        assert_eq!(found, [alone, None, None, alone, None, None]);
        assert!((0..6).all(|read| hits.method(read) != Method::Minibwa));
    }
}

#[test]
fn no_alignment_leaves_its_contig() {
    let (letters, border) = (&WORLD.letters, WORLD.letters.len() - 1000);
    let overhanging =
        [[&[b'A'; 40], &letters[..110]].concat(), [&letters[border + 890..], &[b'A'; 40]].concat()];
    let reads: Vec<_> = (10..140)
        .map(|before| letters[border - before..][..150].to_vec())
        .chain(overhanging)
        .collect();
    for aligner in [fast(), lean()] {
        let hits = align(aligner, reads.iter(), None);
        for (number, read) in reads.iter().enumerate() {
            let Some(hit) = hits.get(number) else { continue };
            penalty(hit, read);
            assert!(hit.end <= WORLD.index.genome().contig_at(hit.start).span.end, "{hit:?}");
        }
    }
    let hits = align(lean(), reads.iter(), None);
    assert!((0..reads.len()).all(|read| hits.get(read).is_some()));
}

#[test]
fn without_minibwa_a_long_read_is_clipped_and_the_mate_of_a_short_one_is_placed() {
    let letters = &WORLD.letters;
    let reverse = |span: std::ops::Range<usize>| reverse_complement(&letters[span]);
    let reads = [
        letters[1000..1300].to_vec(),
        reverse(1200..1500),
        letters[3000..3020].to_vec(),
        reverse(3250..3400),
    ];
    let hits = align(lean(), reads.iter(), Some(INSERT));
    let found = [0, 1, 2, 3].map(|read| hits.get(read).map(|it| (it.start, it.clipped, it.proper)));
    let expected = [
        Some((1000, [0, 44], true)),
        Some((1244, [44, 0], true)),
        None,
        Some((3250, [0, 0], false)),
    ];
    assert_eq!(found, expected);
}

#[test]
fn scraps_of_tandem_repeats_in_tiny_genomes_give_sound_alignments() {
    let rng = &mut Rng::with_seed(8);
    for kind in [IndexKind::Fast, IndexKind::Lean].repeat(30) {
        let units: Vec<_> =
            (0..4).map(|_| [1, 2, 5, 37, 150].map(|most| rng.usize(1..=most))).collect();
        let units: Vec<_> = units.iter().flatten().map(|&length| random(rng, length)).collect();
        let scraps = |rng: &mut Rng, length: usize| {
            let mut letters = Vec::new();
            while letters.len() < length {
                let (repeat, rate) =
                    (units[rng.usize(..units.len())].repeat(rng.usize(1..30)), rng.f64() / 20.0);
                letters.extend(mutate(rng, &repeat, rate));
            }
            letters[..length].to_vec()
        };
        let lengths: Vec<_> = (0..rng.usize(1..6)).map(|_| 1 << rng.usize(..15)).collect();
        let contigs: Vec<_> = lengths.into_iter().map(|length| scraps(rng, length)).collect();
        let folder = build(&contigs.iter().map(Vec::as_slice).collect::<Vec<_>>(), kind);
        let index = open(&folder, kind).unwrap();

        let lengths: Vec<_> = (0..41).map(|_| rng.usize(..270)).collect();
        let reads: Vec<_> = lengths.into_iter().map(|length| scraps(rng, length)).collect();
        let insert = rng.bool().then_some(InsertSize { least: 1, ..INSERT });
        let hits = align(Aligner::new(&index, Simd::detect()), reads.iter(), insert);
        for (number, read) in reads.iter().enumerate() {
            let Some(hit) = hits.get(number) else { continue };
            penalty_in(&contigs.concat(), hit, read);
            assert!(hit.end <= index.genome().contig_at(hit.start).span.end, "{hit:?}");
            assert!(
                matches!(hit.cigar, [Match(1..)] | [Match(1..), .., Match(1..)])
                    || hits.method(number) == Method::Minibwa
            );
        }
    }
}

#[test]
fn a_damaged_seed_table_causes_no_panic() {
    let folder = build(&[&WORLD.letters[UNIQUE - 20_000..UNIQUE + 20_000]], IndexKind::Fast);
    let (prefix, rng) = (folder.path().join("ref"), &mut Rng::with_seed(4));
    let mut table = fs::read(with_suffix(&prefix, ".seeds")).unwrap();
    for _ in 0..5000 {
        let at = rng.usize(32..table.len());
        table[at] = rng.u8(..);
    }
    fs::write(with_suffix(&prefix, ".seeds"), &table).unwrap();
    let reads = sequence(5, 3000, UNIQUE + 20_000, 0.01);
    let index = open(&folder, IndexKind::Fast).unwrap();
    align(Aligner::new(&index, Simd::detect()), reads.iter().map(|read| &read.0), Some(INSERT));
    drop(index);
    fs::write(with_suffix(&prefix, ".seeds"), &table[1..]).unwrap();
    assert!(
        open(&folder, IndexKind::Fast)
            .is_err_and(|error| error.to_string().contains("ref.seeds is damaged"))
    );
}

#[test]
fn a_wrong_count_is_found_in_any_threads_part_of_the_fm_index() {
    let folder = build(&[&random(&mut Rng::with_seed(3), 300_000)], IndexKind::Compact);
    let path = with_suffix(&folder.path().join("ref"), ".mbw");
    let sound = fs::read(&path).unwrap();
    // The second part starts at block 4,096.
    for block in [0, 4095, 4096, 4097, 4600] {
        let mut damaged = sound.clone();
        damaged[64 + 64 * block] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert!(open(&folder, IndexKind::Compact).is_err(), "block {block}");
    }
}

#[test]
fn an_index_that_has_lost_a_file_is_not_taken_for_another_kind() {
    for suffix in [".seeds", ".mbw"] {
        let folder = build(&[&WORLD.letters[..5000]], IndexKind::Fast);
        fs::remove_file(with_suffix(&folder.path().join("ref"), suffix)).unwrap();
        assert!(open(&folder, IndexKind::Fast).is_err());
    }
}

#[test]
fn a_reference_that_starts_with_its_longest_run_does_not_hang_the_aligner() {
    let (done, ended) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for (seed, letter) in (0..8).zip(b"TA".iter().cycle()) {
            let rest = random(&mut Rng::with_seed(seed), 6400 - 17);
            let folder = build(&[&[&[*letter; 16][..], b"C", &rest].concat()], IndexKind::Compact);
            let index = open(&folder, IndexKind::Compact).unwrap();
            align(
                Aligner::new(&index, Simd::detect()),
                [vec![b'T'; 300], vec![b'A'; 300]].iter(),
                None,
            );
        }
        done.send(()).unwrap();
    });
    ended.recv_timeout(std::time::Duration::from_secs(120)).expect("the aligner hangs");
}

#[test]
fn the_index_of_any_tiny_reference_passes_its_checks() {
    let short = (0..16).map(|number| vec![b"ACGT"[number / 4], b"ACGT"[number % 4]]);
    let lone_a = [&b"A"[..], &b"CG".repeat(500)].concat();
    for letters in short.chain(b"ACGTN".map(|base| vec![base])).chain([lone_a]) {
        let folder = build(&[&letters], IndexKind::Compact);
        assert!(open(&folder, IndexKind::Compact).is_ok(), "{}", letters.escape_ascii());
    }
}

#[test]
fn a_read_that_overhangs_the_first_base_is_placed_whatever_lies_beyond() {
    let rng = &mut Rng::with_seed(2);
    let mut reads = Vec::new();
    for &last in b"ACGT" {
        for length in [40, 70, 100] {
            let read = [&random(rng, 20)[..], &[last], &WORLD.letters[..length]].concat();
            reads.extend([reverse_complement(&read), read]);
        }
    }
    for aligner in [fast(), minibwa()] {
        let out = align(aligner, reads.iter(), None);
        let starts: Vec<_> = (0..reads.len()).map(|read| Some(out.get(read)?.start)).collect();
        assert_eq!(starts, vec![Some(0); reads.len()]);
    }
}

#[test]
fn a_read_that_goes_on_as_the_next_contig_does_is_placed_where_most_of_it_lies() {
    let letters = random(&mut Rng::with_seed(3), 3000);
    let mut cases = Vec::new();
    for (inside, across) in [(100, 1), (149, 1), (110, 9), (110, 40)] {
        // The rest is from elsewhere, which is a worse place.
        let rest = &letters[300..450 - inside - across];
        for border in [1000, 2000] {
            cases.push(([rest, &letters[border - across..border + inside]].concat(), border));
            cases.push((
                [&letters[border - inside..border + across], rest].concat(),
                border - inside,
            ));
        }
    }
    let reads =
        Vec::from_iter(cases.iter().flat_map(|it| [it.0.clone(), reverse_complement(&it.0)]));
    let expected = Vec::from_iter(cases.iter().flat_map(|it| [Some(it.1 as u64); 2]));
    for kind in [IndexKind::Fast, IndexKind::Compact, IndexKind::Lean] {
        let index = open(&build(&Vec::from_iter(letters.chunks(1000)), kind), kind).unwrap();
        let out = align(Aligner::new(&index, Simd::detect()), reads.iter(), None);
        let starts = Vec::from_iter((0..reads.len()).map(|read| Some(out.get(read)?.start)));
        assert_eq!(starts, expected, "{kind:?}");
    }
}

#[test]
fn chimeric_mates_on_two_contigs_are_no_proper_pair() {
    let rng = &mut Rng::with_seed(1);
    let contigs = [random(rng, 20_000), random(rng, 20_000)];
    let folder = build(&[&contigs[0], &contigs[1]], IndexKind::Compact);
    let index = open(&folder, IndexKind::Compact).unwrap();
    let mut reads = Vec::new();
    for _ in 0..300 {
        let mut piece =
            |contig: usize| contigs[contig][rng.usize(..19_000)..][..rng.usize(150..260)].to_vec();
        let molecule = [piece(0), piece(1)].concat();
        reads.extend([molecule[..280].to_vec(), reverse_complement(&molecule)[..280].to_vec()]);
    }
    let hits = align(
        Aligner::new(&index, Simd::detect()),
        reads.iter(),
        Some(InsertSize { least: 1, ..INSERT }),
    );
    for pair in 0..300 {
        let [first, second] = [0, 1].map(|mate| hits.get(2 * pair + mate).unwrap());
        let is_apart = (first.start < 20_000) != (second.start < 20_000);
        assert!(!(is_apart && (first.proper || second.proper)), "{first:?} {second:?}");
    }
}
