//! The pseudo-autosomal regions, which X and Y share.
//!
//! They are called on X. A reference that has them on Y as well, as UCSC's and NCBI's do, would make
//! every read there ambiguous. So Y's copies are found, and masked as the index is opened.
//! See `journal/references-as-downloaded.md`.

use std::ops::Range;

use logstep_align::Genome;
use logstep_api::parallel;
use rustc_hash::FxHashMap;

use super::Intervals;

/// Where the regions lie in a genome.
#[derive(Default)]
pub struct Par {
    pub on_x: Intervals,
    /// Those that are not masked.
    pub on_y: Intervals,
}

/// A chromosome's length, and its two regions, from 0.
type Known = (u64, [Range<u64>; 2]);

/// X and Y of GRCh37, GRCh38 and T2T-CHM13v2.
const ASSEMBLIES: [[Known; 2]; 3] = [
    [
        (155_270_560, [60_000..2_699_520, 154_931_043..155_260_560]),
        (59_373_566, [10_000..2_649_520, 59_034_049..59_363_566]),
    ],
    [
        (156_040_895, [10_000..2_781_479, 155_701_382..156_030_895]),
        (57_227_415, [10_000..2_781_479, 56_887_902..57_217_415]),
    ],
    [
        (154_259_566, [0..2_394_410, 153_925_834..154_259_566]),
        (62_460_029, [0..2_458_320, 62_122_809..62_460_029]),
    ],
];

/// X is sampled in words of so many bases.
const WORD: usize = 32;
const MOST_WORDS: u64 = 1 << 18;
/// A copy has at least so many of X's words in a row, and lacks no more than so many in a row.
const RUN: u64 = 32;
/// The share of its words that a copy has. Nearly all, if nothing else says that the region is
/// pseudo-autosomal: the human X-transposed region is 99% alike, and would have 70%.
const ALIKE: f64 = 0.4;
const IDENTICAL: f64 = 0.95;

impl Par {
    /// Takes what is `given`, or else what is known of the assembly. The rest is found by
    /// comparing the bases of `x` and `y`.
    pub fn find(genome: &Genome, x: &Range<u64>, y: &Range<u64>, given: Self) -> Self {
        let known = |chromosome: &Range<u64>, which: usize| -> Intervals {
            let Range { start, end } = *chromosome;
            let fitting = ASSEMBLIES.iter().map(|it| &it[which]).filter(|it| it.0 == end - start);
            fitting.flat_map(|it| &it.1).map(|par| start + par.start..start + par.end).collect()
        };
        let or = |first: Intervals, second| if is_empty(&first) { second } else { first };
        let (on_x, on_y) = (or(given.on_x, known(x, 0)), or(given.on_y, known(y, 1)));
        if y.is_empty() {
            return Self { on_x, on_y };
        }
        if is_empty(&on_x) {
            return copies(genome, &std::iter::once(x.clone()).collect(), y, IDENTICAL);
        }
        let on_y = match is_empty(&on_y) {
            true => copies(genome, &on_x, y, ALIKE).on_y,
            false => on_y.iter().filter(|span| !is_masked(genome, span.clone())).collect(),
        };
        Self { on_x, on_y }
    }
}

pub fn is_empty(intervals: &Intervals) -> bool {
    intervals.iter().next().is_none()
}

fn is_masked(genome: &Genome, span: Range<u64>) -> bool {
    let mut bases = Vec::new();
    genome.fetch(span, &mut bases);
    bases.iter().all(|&base| base == b'N')
}

/// Words of X that Y has in the same order, and about as far apart.
struct Chain {
    x: Range<u64>,
    y: Range<u64>,
    words: u64,
}

/// The stretches of `on_x` of whose words `y` has at least this `share`.
fn copies(genome: &Genome, on_x: &Intervals, y: &Range<u64>, share: f64) -> Par {
    let step = (on_x.overlap(0..u64::MAX) / MOST_WORDS).max(WORD as u64);
    let (mut places, mut bases) = (FxHashMap::default(), Vec::new());
    places.reserve((on_x.overlap(0..u64::MAX) / step) as usize);
    for span in on_x.iter() {
        for at in (span.start..span.end.saturating_sub(WORD as u64 - 1)).step_by(step as usize) {
            genome.fetch(at..at + WORD as u64, &mut bases);
            for (_, word) in words(&bases) {
                places.entry(word).and_modify(|repeated| *repeated = None).or_insert(Some(at));
            }
        }
    }
    let mut unique = Vec::from_iter(places.values().flatten().copied());
    unique.sort_unstable();

    const PIECE: u64 = 1 << 18;
    let shared_words = |&start: &u64| {
        let mut bases = Vec::new();
        genome.fetch(start..y.end.min(start + PIECE + WORD as u64 - 1), &mut bases);
        let find = |(offset, word)| Some(((*places.get(&word)?)?, start + offset as u64));
        Vec::from_iter(words(&bases).filter_map(find))
    };
    let (mut open, mut chains) = (Vec::<Chain>::new(), Vec::new());
    for starts in Vec::from_iter(y.clone().step_by(PIECE as usize)).chunks(32) {
        for (at_x, at_y) in parallel::map(starts, shared_words).into_iter().flatten() {
            let ended = open.extract_if(.., |chain| chain.y.end + RUN * step < at_y);
            chains.extend(ended.filter(|chain| chain.words >= RUN));
            let goes_on = |chain: &&mut Chain| {
                at_x >= chain.x.end && (at_x + chain.y.end).abs_diff(at_y + chain.x.end) < 8 * step
            };
            let (x, y) = (at_x..at_x + WORD as u64, at_y..at_y + WORD as u64);
            match open.iter_mut().find(goes_on) {
                Some(it) => (it.x.end, it.y.end, it.words) = (x.end, y.end, it.words + 1),
                None => open.push(Chain { x, y, words: 1 }),
            }
        }
    }
    chains.append(&mut open);
    chains.retain(|Chain { x, words, .. }| {
        let [before, through] = [x.start, x.end].map(|at| unique.partition_point(|&it| it < at));
        *words >= RUN && *words as f64 >= share * (through - before) as f64
    });
    let spans: Vec<_> = chains.iter().map(|chain| chain.widened(genome, step)).collect();
    let [on_x, on_y] = [0, 1].map(|which| spans.iter().map(|it| it[which].clone()).collect());
    Par { on_x, on_y }
}

impl Chain {
    /// Its spans on X and Y, with the equal bases that lie beyond its outermost words.
    fn widened(&self, genome: &Genome, step: u64) -> [Range<u64>; 2] {
        let flanks = |span: &Range<u64>| {
            let (contig, mut flanks) = (genome.contig_at(span.start).span, [vec![], vec![]]);
            let first = span.start.saturating_sub(RUN * step).max(contig.start);
            genome.fetch(first..span.start, &mut flanks[0]);
            flanks[0].reverse();
            genome.fetch(span.end..contig.end.min(span.end + RUN * step), &mut flanks[1]);
            flanks
        };
        let (x, y) = (flanks(&self.x), flanks(&self.y));
        let equal = |side: usize| x[side].iter().zip(&y[side]).take_while(|(a, b)| a == b).count();
        let [before, after] = [equal(0) as u64, equal(1) as u64];
        [&self.x, &self.y].map(|span| span.start - before..span.end + after)
    }
}

/// Each word that has no `N`, at two bits a base, after its offset.
fn words(bases: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    let (mut word, mut known) = (0u64, 0);
    bases.iter().enumerate().filter_map(move |(at, &base)| {
        word = word << 2 | u64::from(base >> 1 & 3);
        known = if base == b'N' { 0 } else { known + 1 };
        (known >= WORD).then(|| (at + 1 - WORD, word))
    })
}
