//! Local assembly of what lies behind soft clips: indels too long for the aligner to open a gap.
//!
//! A clipped read is the seed of a contig, which grows by the vote of the reads that overlap its end
//! until it is back on the reference. The reads with the longest overlaps count most, so this gets
//! through any repeat that a read can cross, with no length of k-mer to choose.

use std::ops::Range;

use super::{
    breakpoint::{self, Breakpoint},
    event::Event,
    loose_ends::{LooseEnd, lie_within_amplicon},
};
use crate::{
    allele::{self, BASES},
    lanes::{self, LANES},
    pile::{Pile, Read, Side, Spelling},
};

/// What lies behind a clip.
pub enum Assembled {
    /// Sequence that returns to the reference, by its events.
    Haplotype(Vec<Event>),
    /// The same, with an insertion of which only some bases have been read.
    Guess(Vec<Event>),
    Breakpoint(Breakpoint),
}

/// Assembles from `seeds`, which are reads clipped on `side` near one place, best first.
/// A contig that only runs out of bases is added to the `loose` ends.
pub fn assemble(
    pile: &Pile,
    seeds: &[&Read],
    side: Side,
    loose: &mut Vec<LooseEnd>,
) -> Vec<Assembled> {
    let place = seeds[0].edge(side);
    let span = pile.reference.clamp(place - REACH..place + REACH);
    // A left clip is the mirror image of a right one, so contigs only ever grow to the right.
    let turned = |mut text: Vec<u8>| {
        if side == Side::Left {
            text.reverse();
        }
        text
    };
    let spell = |read: &Read, window: Range<i32>| {
        let mut spelling = Spelling::default();
        pile.spell(read, window, &mut spelling);
        Text { bases: turned(spelling.bases), qualities: turned(spelling.qualities) }
    };
    let reference = turned(pile.reference.get(span.clone()).to_vec());
    // At the far end of a deletion, the reads that matter are clipped too.
    let matters = |read: &&Read| read.clips != [0, 0] || read.span.contains(&place);
    let reads = Vec::from_iter(pile.over(span.clone()).map(|(_, read)| read).filter(matters));
    let step = reads.len().div_ceil(MOST_READS).max(1);
    let sample = reads.iter().step_by(step);
    let reads: Vec<Text> = sample.map(|read| spell(read, span.clone())).collect();

    let (mut contigs, mut found, mut tries) = (Vec::<Vec<u8>>::new(), Vec::new(), 0);
    for seed in seeds {
        let edge = seed.edge(side);
        let lead = if side == Side::Left { span.end - edge } else { edge - span.start };
        let stem = stem(&reference, lead.max(0) as usize).min(seed.span.len()) as i32;
        let (window, start) = match side {
            Side::Left => (span.start..edge + stem, span.end - edge - stem),
            Side::Right => (edge - stem..span.end, edge - stem - span.start),
        };
        let (seed, start) = (spell(seed, window.clone()), start.max(0) as usize);
        if tries == MOST_TRIES || contigs.iter().any(|contig| seed.agrees(0, contig)) {
            continue;
        }
        tries += 1;
        // A clip starts with the reference's bases where the read has given those up to its mate.
        let beyond = seed.bases.iter().zip(reference.iter().skip(start)).skip(stem as usize);
        let trusted = stem as usize + beyond.take_while(|(a, b)| a == b).count() + TRUSTED;
        let mut contig = seed.bases[..seed.bases.len().min(trusted)].to_vec();
        if let Some(bases) = grow(&mut contig, &reads, &reference, start) {
            contigs.push(bases[start..].to_vec());
            let bases = turned(bases);
            let events = Event::all(&pile.reference, span.clone(), &bases);
            let is_inverted = || has_inversion(pile.reference.get(span.clone()), &bases);
            if let Some(events) = events.filter(|events| events.len() == 1 || !is_inverted()) {
                found.push(Assembled::Haplotype(events));
                continue;
            }
        }
        let clipped = contig.get(stem as usize..).unwrap_or_default();
        let faced = reference.get(start + stem as usize..).unwrap_or_default();
        let is_foreign = clipped.len() >= FOREIGN && !breakpoint::resembles(clipped, faced);
        let breakpoint = is_foreign.then(|| {
            let crosses = |(_, read): &(usize, &Read)| {
                let lead = match side {
                    Side::Left => read.span.end - edge,
                    Side::Right => edge - read.span.start,
                };
                let lacking = (stem - lead).max(0) as usize;
                lead > 0
                    && spell(read, window.clone()).agrees(0, &contig[lacking.min(contig.len())..])
            };
            let near = pile.over(edge - breakpoint::OVERSHOOT..edge + breakpoint::OVERSHOOT);
            let reads = near.filter(crosses).map(|it| it.0).collect();
            Breakpoint { position: edge, side, reads }
        });
        if !clipped.is_empty()
            && is_where_reads_end(&contig, &reads, seeds.len() / step)
            && lie_within_amplicon(pile, seeds, side)
        {
            loose.push(LooseEnd { side, edge, clip: clipped.to_vec(), breakpoint });
        } else if let Some(breakpoint) = breakpoint {
            found.push(Assembled::Breakpoint(breakpoint));
        } else {
            continue;
        }
        contigs.push(contig);
    }
    found
}

/// Whether a good part of the `reads` that are `clipped` at a contig's edge end just where it does, and
/// began alike.
fn is_where_reads_end(contig: &[u8], reads: &[Text], clipped: usize) -> bool {
    let Some(tip) = contig.last_chunk::<TIP>() else { return false };
    let ending = reads.iter().filter(|read| read.bases.ends_with(tip));
    let mut lengths = Vec::from_iter(ending.map(|read| read.bases.len()));
    lengths.sort_unstable();
    lengths.chunk_by(usize::eq).any(|alike| alike.len() >= STACK.max(clipped / 3))
}

/// How many of the bases before index `edge` of the `reference` a contig starts with. It must start
/// outside a repeat, or nothing would tell the reads how much of the repeat it has already.
fn stem(reference: &[u8], edge: usize) -> usize {
    let starts_in_repeat = |&stem: &usize| {
        let word = edge.checked_sub(stem).and_then(|start| reference.get(start..start + TIP));
        word.is_some_and(|word| places(word, reference).len() > 1)
    };
    match (STEM..).take_while(starts_in_repeat).last() {
        Some(inside) => (inside + TIP).min(edge),
        None => STEM,
    }
}

/// How far from the clip the reference is searched, which bounds the length of a deletion.
pub const REACH: i32 = 400;
const LONGEST_CONTIG: usize = 500;
const MOST_READS: usize = 600;
const MOST_TRIES: usize = 3;

/// A contig starts with at least this many of its seed's aligned bases, and then this many clipped ones.
pub const STEM: usize = 24;
const TRUSTED: usize = 6;

/// A breakpoint takes a contig with this many bases beyond the clip.
const FOREIGN: usize = 30;

/// The last bases of a contig, by which reads and the reference are searched.
pub const TIP: usize = 18;

/// In a sheared library, so many reads do not end with the longest clip by chance.
const STACK: usize = 6;

/// The bases that one round of votes adds.
const STRIDE: usize = 20;

/// A read, or a part of one.
pub struct Text {
    pub bases: Vec<u8>,
    pub qualities: Vec<u8>,
}

impl Text {
    pub fn reversed(&self) -> Self {
        let backwards = |text: &[u8]| text.iter().rev().copied().collect();
        Self { bases: backwards(&self.bases), qualities: backwards(&self.qualities) }
    }

    /// Whether errors can explain how its bases from `first` on differ from `other`.
    fn agrees(&self, first: usize, other: &[u8]) -> bool {
        // One good base may be wrong, or a few poor ones.
        let each = self.bases[first..].iter().zip(&self.qualities[first..]).zip(other);
        let cost =
            each.filter(|((a, _), b)| a != b).map(|((_, &quality), _)| u32::from(quality.min(30)));
        cost.sum::<u32>() <= 45
    }
}

/// Grows `contig`, which leaves the `reference` at `start`, and gives the whole haplotype.
fn grow(contig: &mut Vec<u8>, reads: &[Text], reference: &[u8], start: usize) -> Option<Vec<u8>> {
    while contig.len() < LONGEST_CONTIG {
        let before = contig.len();
        extend(contig, reads);
        let tip = contig.last_chunk::<TIP>()?;
        let mut places = places(tip, reference).into_iter();
        match (places.next(), places.next()) {
            (Some(place), None) => {
                return Some([reference.get(..start)?, contig, &reference[place + TIP..]].concat());
            }
            _ if contig.len() == before => break,
            _ => {}
        }
    }
    None
}

/// Adds up to a [`STRIDE`] of bases, as far as any read reaches.
pub fn extend(contig: &mut Vec<u8>, reads: &[Text]) {
    let Some(tip) = contig.last_chunk::<TIP>() else { return };
    let mut votes = [[0u64; 4]; STRIDE];
    for read in reads {
        // In a repeat, the longest overlap that agrees is the likeliest.
        let ends = places(tip, &read.bases).into_iter().rev().map(|place| place + TIP);
        let overlap = |end: usize| end.min(contig.len());
        let agrees =
            |&end: &usize| read.agrees(end - overlap(end), &contig[contig.len() - overlap(end)..]);
        let Some(end) = ends.into_iter().find(agrees) else { continue };
        let next = read.bases[end..].iter().zip(&read.qualities[end..]);
        for (votes, (&base, &quality)) in votes.iter_mut().zip(next) {
            votes[usize::from(allele::code(base))] +=
                u64::from(quality) * (overlap(end) as u64).pow(3);
        }
    }
    let winner = |votes: [u64; 4]| votes.into_iter().zip(BASES).max().filter(|it| it.0 > 0);
    contig.extend(votes.into_iter().map_while(winner).map(|(_, base)| base));
}

/// Whether a stretch of `bases` is found only on the other strand of the `reference`. That is one
/// structural variant, and not the many small ones that would spell it.
pub fn has_inversion(reference: &[u8], bases: &[u8]) -> bool {
    const WORD: usize = 24;
    bases.windows(WORD).step_by(WORD / 3).any(|word| {
        let complement = |&base: &u8| BASES[usize::from(allele::code(base) ^ 2)];
        let inverted: Vec<u8> = word.iter().rev().map(complement).collect();
        !places(&inverted, reference).is_empty() && places(word, reference).is_empty()
    })
}

/// Every index at which `word`, of eight bases or more, starts in `text`, even where two overlap.
pub fn places(word: &[u8], text: &[u8]) -> Vec<usize> {
    /// So many bases are compared at all places at once.
    const FIRST: usize = 4;
    let (mut found, mut done) = (Vec::new(), 0);
    let Some(start) = word.first_chunk::<8>() else { return found };
    let is_there = |&index: &usize| {
        text[index..].first_chunk() == Some(start) && text[index..].starts_with(word)
    };
    while let Some(letters) = text[done..].first_chunk::<{ LANES + FIRST - 1 }>() {
        let mut likely = lanes::mask(|lane| {
            (0..FIRST).fold(true, |all, offset| all & (letters[lane + offset] == start[offset]))
        });
        while let Some(lane) = lanes::pop_lowest(&mut likely) {
            found.extend(Some(done + lane).filter(is_there));
        }
        done += LANES;
    }
    found.extend((done..text.len()).filter(is_there));
    found
}
