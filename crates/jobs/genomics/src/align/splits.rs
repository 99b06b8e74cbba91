//! Split reads: where the parts lie that a read's primary alignment has clipped.
//!
//! Callers of structural variants need them in the CRAM. Our own caller never sees them.

use logstep_align::{Aligner, Alignments, Hit, Query, Sensitivity};

/// A supplementary alignment has at least this many bases, as in bwa.
const SHORTEST: u32 = 30;

/// A clip is aligned together with this many of the bases before it. The two sides of a breakpoint
/// often have a few in common, which belong to both alignments.
const OVERLAP: u32 = 12;

/// With its overlap, this is the shortest read that the fast path takes.
const SHORTEST_CLIP: u32 = 20;

/// The supplementary alignments of a batch.
#[derive(Default)]
pub struct Splits {
    /// In the order of their reads.
    parts: Vec<Part>,
    /// Those of the parts.
    hits: Alignments,
}

/// One end of a read.
struct Part {
    read: usize,
    /// The read's bases before it and after it, as they were sequenced.
    rest: [u32; 2],
    /// Stands for the read's name in choosing among equally good places. All copies of a molecule have the
    /// same, so they are split alike, and are known for duplicates.
    lot: [u8; 8],
}

impl Splits {
    /// Aligns the long clips of `reads`, which come mate after mate if they are `paired`.
    pub fn find(
        &mut self,
        aligner: &mut Aligner,
        reads: &[Query],
        hits: &Alignments,
        paired: bool,
    ) {
        self.parts.clear();
        for (read, query) in reads.iter().enumerate() {
            // In a satellite, a clip shows only that the read is of another copy.
            let Some(hit) = hits.get(read).filter(|it| !aligner.is_in_array(it)) else { continue };
            let [head, tail] = as_sequenced(hit.clipped, hit.reverse);
            let others = |clip: u32| (query.bases.len() as u32 - clip).saturating_sub(OVERLAP);
            let origin = if hit.reverse {
                hit.end + u64::from(head)
            } else {
                hit.start.wrapping_sub(head.into())
            };
            let lot = origin.to_le_bytes();
            if head >= SHORTEST_CLIP {
                self.parts.push(Part { read, rest: [0, others(head)], lot });
            }
            let is_adapter = || paired && hits.get(read ^ 1).is_some_and(|it| meets(&hit, &it));
            if tail >= SHORTEST_CLIP && !is_adapter() {
                self.parts.push(Part { read, rest: [others(tail), 0], lot });
            }
        }
        let queries = self.parts.iter().map(|Part { read, rest: [before, after], lot }| {
            let Query { bases, qualities, .. } = reads[*read];
            let part = *before as usize..bases.len() - *after as usize;
            let qualities = qualities.get(part.clone()).unwrap_or_default();
            Query { name: lot, bases: &bases[part], qualities }
        });
        let usual = aligner.set_sensitivity(Sensitivity::Low);
        aligner.align(&queries.collect::<Vec<_>>(), None, &mut self.hits);
        aligner.set_sensitivity(usual);
    }

    /// The supplementary alignments of read number `read`, whose primary one is given.
    pub fn of(&self, read: usize, primary: Hit) -> impl Iterator<Item = Hit<'_>> {
        let first = self.parts.partition_point(|part| part.read < read);
        let own = (first..).zip(&self.parts[first..]).take_while(move |(_, it)| it.read == read);
        let (proper, most) = (primary.proper, primary.quality);
        own.filter_map(move |(number, part)| {
            let hit = self.hits.get(number).filter(|it| it.end - it.start >= SHORTEST.into())?;
            let [left, right] = as_sequenced(part.rest, hit.reverse);
            let clipped = [hit.clipped[0] + left, hit.clipped[1] + right];
            Some(Hit { clipped, proper, quality: hit.quality.min(most), ..hit })
        })
    }
}

/// Turns the two ends of a read from the genome's order into the sequencer's, or back.
fn as_sequenced([first, second]: [u32; 2], reverse: bool) -> [u32; 2] {
    if reverse { [second, first] } else { [first, second] }
}

/// Whether the read's alignment ends where its `mate` begins, and so at the end of their molecule.
fn meets(hit: &Hit, mate: &Hit) -> bool {
    let (ours, theirs) = if hit.reverse { (hit.start, mate.start) } else { (hit.end, mate.end) };
    let is_whole = as_sequenced(mate.clipped, mate.reverse)[0] + OVERLAP < SHORTEST;
    hit.reverse != mate.reverse && is_whole && ours.abs_diff(theirs) <= OVERLAP.into()
}
