//! Where two mates overlap they read one molecule, which must count once.
//!
//! They are merged into one longer read, which is surer where both have seen a base, crosses longer
//! repeats, and ends where the molecule does, before any adapter. Mates that cannot be merged safely
//! stay apart, and the reverse one gives up the overlap.

use super::segment::{Block, Segment};

/// Makes `merged` the molecule of two overlapping mates, and says whether that could be done.
///
/// In the overlap, the strand of the pair's first read is the one that counts.
#[inline(always)]
pub fn merge(mates: [&Segment; 2], first_is_forward: bool, merged: &mut Segment) -> bool {
    let [forward, reverse] = mates;
    let Some(joint) = Joint::best(forward, reverse) else { return false };
    let (ours, theirs) = joint.overlap(forward, reverse);

    for (text, forward, reverse) in [
        (&mut merged.bases, &forward.bases, &reverse.bases),
        (&mut merged.qualities, &forward.qualities, &reverse.qualities),
    ] {
        text.clear();
        text.extend_from_slice(&forward[..ours.end]);
        text.extend_from_slice(&reverse[theirs.end..]);
    }
    let ours_read = merged.bases[ours.clone()].iter_mut().zip(&mut merged.qualities[ours.clone()]);
    let theirs_read = reverse.bases[theirs.clone()].iter().zip(&reverse.qualities[theirs]);
    for ((base, quality), (&other_base, &other_quality)) in ours_read.zip(theirs_read) {
        let agreed = quality.saturating_add(other_quality.saturating_sub(b'!')).min(b'~');
        let disputed = b'!'.saturating_add(quality.abs_diff(other_quality));
        let winner = if *quality >= other_quality { *base } else { other_base };
        (*base, *quality) = (winner, if *base == other_base { agreed } else { disputed });
    }

    // Each mate's alignment is trusted on the side where the other has no say.
    let (left, right) = (forward.blocks[joint.blocks[0]], reverse.blocks[joint.blocks[1]]);
    merged.blocks.clear();
    merged.blocks.extend_from_slice(&forward.blocks[..joint.blocks[0]]);
    merged.blocks.push(Block { length: (right.end() - left.start) as usize, ..left });
    merged.blocks.extend(
        reverse.blocks[joint.blocks[1] + 1..]
            .iter()
            .map(|block| Block { first: block.first.wrapping_add_signed(joint.shift), ..*block }),
    );
    merged.turn = match first_is_forward {
        true => forward.span().map_or(0, |span| span.end),
        false => reverse.span().map_or(0, |span| span.start),
    };
    true
}

/// Trims mates that stay apart, so that no position has both and neither runs into an adapter.
pub fn separate(forward: &mut Segment, reverse: &mut Segment) {
    let Some(last) = reverse.blocks.last() else { return };
    let molecule_end = last.end() + (reverse.bases.len() - last.bases().end) as u64;
    forward.keep(0..forward.bases_before(molecule_end));
    if let Some((ours, theirs)) = forward.span().zip(reverse.span())
        && theirs.start < ours.end
    {
        reverse.keep(reverse.bases_before(ours.end)..reverse.bases.len());
    }
}

/// With fewer bases in common, mates might agree by chance.
const LEAST_OVERLAP: usize = 12;

/// A way to lay the mates over each other, which two of their blocks suggest.
struct Joint {
    blocks: [usize; 2],
    /// The index in the forward mate of the reverse one's base 0.
    shift: isize,
}

impl Joint {
    #[inline(always)]
    fn best(forward: &Segment, reverse: &Segment) -> Option<Self> {
        let mut best: Option<(u32, Self)> = None;
        for (i, left) in forward.blocks.iter().enumerate() {
            for (j, right) in reverse.blocks.iter().enumerate() {
                if left.start >= right.end() || right.start >= left.end() {
                    continue;
                }
                let shift = (right.diagonal() - left.diagonal()) as isize;
                let joint = Self { blocks: [i, j], shift };
                if let Some(discord) = joint.discord(forward, reverse)
                    && best.as_ref().is_none_or(|(least, _)| discord < *least)
                {
                    best = Some((discord, joint));
                }
            }
        }
        let (_, joint) = best?;
        // In a tandem repeat, mates agree at several shifts, and the aligner's is the reference's.
        let runs_through = joint.shift <= 0;
        let overlap = &forward.bases[joint.overlap(forward, reverse).0];
        (runs_through || !is_periodic(overlap)).then_some(joint)
    }

    /// The bases of each mate that the other has too.
    fn overlap(&self, forward: &Segment, reverse: &Segment) -> (Bases, Bases) {
        let (ours, theirs) = (self.shift.max(0) as usize, (-self.shift).max(0) as usize);
        let length = (forward.bases.len() - ours).min(reverse.bases.len() - theirs);
        (ours..ours + length, theirs..theirs + length)
    }

    /// The weight of the mates' disagreements in decibels, if errors of the sequencer can explain it.
    #[inline(always)]
    fn discord(&self, forward: &Segment, reverse: &Segment) -> Option<u32> {
        let (ours, theirs) = self.overlap(forward, reverse);
        let length = ours.len();
        let bases = forward.bases[ours.clone()].iter().zip(&reverse.bases[theirs.clone()]);
        let qualities = forward.qualities[ours].iter().zip(&reverse.qualities[theirs]);
        let weight = |((a, b), (p, q)): ((&u8, &u8), (&u8, &u8))| {
            u32::from(if a == b { 0 } else { (*p).min(*q).saturating_sub(b'!' + 2) })
        };
        // A `sum` would not be inlined, and so not be compiled for the caller's instructions.
        let mut discord = 0;
        for lane in bases.zip(qualities) {
            discord += weight(lane);
        }
        (length >= LEAST_OVERLAP && discord as usize <= 10 + length / 2).then_some(discord)
    }
}

type Bases = std::ops::Range<usize>;

/// Whether both the first and the last few of these bases come again nearby.
fn is_periodic(bases: &[u8]) -> bool {
    let words = || bases.array_windows::<8>().map(|&word| u64::from_le_bytes(word));
    fn recurs(mut words: impl Iterator<Item = u64>) -> bool {
        words.next().is_some_and(|first| words.take(48).any(|word| word == first))
    }
    recurs(words()) && recurs(words().rev())
}

#[cfg(test)]
mod tests;
