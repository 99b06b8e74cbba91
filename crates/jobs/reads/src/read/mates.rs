//! Where two mates overlap they read one molecule, which must count once.
//!
//! They are merged into one longer read, which is surer where both have seen a base, crosses longer
//! repeats, and ends where the molecule does, before any adapter. Mates that cannot be merged safely
//! stay apart, and the reverse one gives up the overlap.

use super::segment::{Block, Segment};

/// Makes `merged` the molecule of two overlapping mates, and says whether that could be done.
/// Its [turn](Segment::turn) is left to the caller.
#[inline(always)]
pub fn merge(mates: [&Segment; 2], merged: &mut Segment) -> bool {
    let [forward, reverse] = mates;
    let by_blocks = Joint::best(forward, reverse);
    let Some(joint) = by_blocks.or_else(|| Joint::by_bases(forward, reverse)) else { return false };
    if !joint.align(forward, reverse, merged) {
        return false;
    }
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

    true
}

/// Whether mates that stay apart have read their overlap alike. If so, each base of the forward one
/// there speaks for both strands, and one that the other has read otherwise is doubted.
pub fn corroborate(forward: &mut Segment, reverse: &Segment) -> bool {
    let Some(joint) = Joint::by_blocks(forward, reverse) else { return false };
    let (ours, theirs) = joint.overlap(forward, reverse);
    let differing: Vec<_> =
        ours.zip(theirs).filter(|&(a, b)| forward.bases[a] != reverse.bases[b]).collect();
    let is_misread = |&(ours, theirs): &(usize, usize)| {
        forward.qualities[ours].min(reverse.qualities[theirs]) < b'!' + TRUSTED_QUALITY
    };
    let agree = differing.iter().all(is_misread);
    for (ours, theirs) in differing.into_iter().filter(|_| agree) {
        doubt(&mut forward.qualities[ours], reverse.qualities[theirs]);
    }
    agree
}

/// Lowers the `quality` of a base that the other mate has read otherwise, with the quality `against`.
fn doubt(quality: &mut u8, against: u8) {
    *quality = b'!' + quality.saturating_sub(against);
}

/// Two bases this good do not differ by a misreading.
const TRUSTED_QUALITY: u8 = 20;

/// Trims mates that stay apart, so that no position has both and neither runs into an adapter.
pub fn separate(forward: &mut Segment, reverse: &mut Segment, may_be_amplicon: bool) {
    doubt_lone_difference(forward, reverse);
    let Some(last) = reverse.blocks.last() else { return };
    let molecule_end = last.end() + (reverse.bases.len() - last.bases().end) as u64;
    forward.keep(0..forward.bases_before(molecule_end));
    if let Some((ours, theirs)) = forward.span().zip(reverse.span())
        && theirs.start < ours.end
    {
        let own = reverse.bases_before(ours.end)..reverse.bases.len();
        // Mates that are clipped at the two ends of an insertion may share a few positions by
        // chance. The clip is then all that shows the insertion's end.
        let clip = reverse.blocks[0].first;
        if clip >= LEAST_OVERLAP && ours.end - theirs.start < LEAST_OVERLAP as u64 {
            reverse.blocks.retain_mut(|block| block.narrow(own.clone()));
        } else if may_be_amplicon && clip >= LEAST_OVERLAP && ours.start < theirs.start {
            // To count the overlap twice does less harm than to lose the far side of an indel.
        } else {
            reverse.keep(own);
        }
    }
}

/// One difference between good bases keeps mates apart if their overlap is short. The reverse one's
/// word against that base must outlast its trimming, or one strand's misreadings would go unopposed.
fn doubt_lone_difference(forward: &mut Segment, reverse: &Segment) {
    let Some(joint) = Joint::as_aligned(forward, reverse) else { return };
    let (ours, theirs) = joint.overlap(forward, reverse);
    if joint.mismatches(forward, reverse) == 1 && !is_periodic(&forward.bases[ours.clone()]) {
        for (ours, theirs) in
            ours.zip(theirs).filter(|&(a, b)| forward.bases[a] != reverse.bases[b])
        {
            doubt(&mut forward.qualities[ours], reverse.qualities[theirs]);
        }
    }
}

/// With fewer bases in common, mates might agree by chance.
const LEAST_OVERLAP: usize = 12;

/// Where no alignment suggests a shift, hundreds are tried, so more bases must agree.
const LEAST_MATCHES: usize = 20;

/// If more bases than this lie between two mates' alignments, besides a gap, its place is unknown.
const MOST_UNPLACED: usize = 4;

/// The longest gap that is put between two mates' alignments. Few pairs cross a longer insertion,
/// and each would spell it with its own errors.
const LONGEST_GAP: usize = 100;

/// With fewer differences than this, mates may have been misread where they overlap.
const LEAST_CONTRADICTIONS: usize = 2;

/// A way to lay the mates over each other.
struct Joint {
    /// The block of each that suggests it, if any do.
    blocks: Option<[usize; 2]>,
    /// The index in the forward mate of the reverse one's base 0.
    shift: isize,
}

impl Joint {
    /// The one [by their blocks](Self::by_blocks), unless another may be as good.
    #[inline(always)]
    fn best(forward: &Segment, reverse: &Segment) -> Option<Self> {
        let joint = Self::by_blocks(forward, reverse)?;
        // In a tandem repeat, mates agree at several shifts, and the aligner's is the reference's.
        let runs_through = joint.shift <= 0;
        let overlap = &forward.bases[joint.overlap(forward, reverse).0];
        (runs_through || !is_periodic(overlap)).then_some(joint)
    }

    /// Of the shifts that their alignments suggest, the one at which the mates agree best.
    #[inline(always)]
    fn by_blocks(forward: &Segment, reverse: &Segment) -> Option<Self> {
        let mut best: Option<(u32, Self)> = None;
        for (i, left) in forward.blocks.iter().enumerate() {
            for (j, right) in reverse.blocks.iter().enumerate() {
                if left.start >= right.end() || right.start >= left.end() {
                    continue;
                }
                let shift = (right.diagonal() - left.diagonal()) as isize;
                let joint = Self { blocks: Some([i, j]), shift };
                if let Some(discord) = joint.discord(forward, reverse)
                    && best.as_ref().is_none_or(|(least, _)| discord < *least)
                {
                    best = Some((discord, joint));
                }
            }
        }
        best.map(|(_, joint)| joint)
    }

    /// The only shift at which the mates agree, whatever their alignments. Near the end of a read,
    /// an aligner gives a clip or mismatches in place of a gap.
    fn by_bases(forward: &Segment, reverse: &Segment) -> Option<Self> {
        let aligned = Self::contradicted(forward, reverse)?;
        let shifts = forward.bases.len().saturating_sub(reverse.bases.len()) + 1
            ..(forward.bases.len() + 1).saturating_sub(LEAST_OVERLAP);
        let mut joints =
            shifts.map(|shift| Self { blocks: None, shift: shift as isize }).filter(|it| {
                it.mostly_matches(forward, reverse) && it.discord(forward, reverse).is_some()
            });
        let joint = joints.next()?;
        let is_sure = joint.matches(forward, reverse) >= LEAST_MATCHES
            && joint.shift.abs_diff(aligned.shift) <= LONGEST_GAP
            && (!aligned.mostly_matches(forward, reverse)
                || joint.mismatches(forward, reverse) + LEAST_CONTRADICTIONS
                    <= aligned.mismatches(forward, reverse))
            && !is_periodic(&forward.bases[joint.overlap(forward, reverse).0])
            && joints.next().is_none();
        is_sure.then_some(joint)
    }

    /// How the mates are [aligned](Self::as_aligned), if their bases rule that out.
    /// If they do not, another shift may be just a unit of a tandem repeat further on. A few good
    /// bases are enough, since a repeat's units may differ by no more.
    fn contradicted(forward: &Segment, reverse: &Segment) -> Option<Self> {
        Self::as_aligned(forward, reverse).filter(|it| {
            !it.mostly_matches(forward, reverse) || it.discord(forward, reverse).is_none()
        })
    }

    /// How the mates would lie with no gap between their alignments, if they then share enough bases.
    fn as_aligned(forward: &Segment, reverse: &Segment) -> Option<Self> {
        let shift = reverse.blocks.first()?.diagonal() - forward.blocks.last()?.diagonal();
        let least = LEAST_OVERLAP as i64;
        let shifts = least - reverse.bases.len() as i64..=forward.bases.len() as i64 - least;
        shifts.contains(&shift).then_some(Self { blocks: None, shift: shift as isize })
    }

    /// Gives `merged` its blocks, and says whether it could. Each mate's alignment is trusted on
    /// the side where the other has no say.
    #[inline(always)]
    fn align(&self, forward: &Segment, reverse: &Segment, merged: &mut Segment) -> bool {
        let shifted =
            |block: &Block| Block { first: block.first.wrapping_add_signed(self.shift), ..*block };
        merged.blocks.clear();
        if let Some([i, j]) = self.blocks {
            let (left, right) = (forward.blocks[i], reverse.blocks[j]);
            merged.blocks.extend_from_slice(&forward.blocks[..i]);
            merged.blocks.push(Block { length: (right.end() - left.start) as usize, ..left });
            merged.blocks.extend(reverse.blocks[j + 1..].iter().map(shifted));
            return true;
        }

        // They meet near the middle of the overlap, with one gap if their diagonals differ.
        let Some((last, first)) = forward.blocks.last().zip(reverse.blocks.first()) else {
            return false;
        };
        let (ours, _) = self.overlap(forward, reverse);
        let meeting = ours.start.midpoint(ours.end).max(shifted(first).first).min(last.bases().end);
        merged.blocks.extend_from_slice(&forward.blocks);
        merged.blocks.retain_mut(|block| block.narrow(0..meeting));
        let Some(&left) = merged.blocks.last() else { return false };
        let is_passed = |block: &Block| block.bases().end <= meeting || block.end() <= left.end();
        let mut rest = reverse.blocks.iter().map(shifted).skip_while(is_passed);
        let Some(right) = rest.next() else { return false };
        let length =
            (right.bases().end - left.bases().end).min((right.end() - left.end()) as usize);
        if length > right.length + MOST_UNPLACED {
            return false;
        }
        let (first, start) = (right.bases().end - length, right.end() - length as u64);
        merged.push(Block { first, start, length });
        merged.blocks.extend(rest);
        true
    }

    fn mostly_matches(&self, forward: &Segment, reverse: &Segment) -> bool {
        4 * self.matches(forward, reverse) >= 3 * self.overlap(forward, reverse).0.len()
    }

    fn mismatches(&self, forward: &Segment, reverse: &Segment) -> usize {
        self.overlap(forward, reverse).0.len() - self.matches(forward, reverse)
    }

    fn matches(&self, forward: &Segment, reverse: &Segment) -> usize {
        let (ours, theirs) = self.overlap(forward, reverse);
        let bases = forward.bases[ours].iter().zip(&reverse.bases[theirs]);
        bases.map(|(a, b)| u32::from(a == b)).sum::<u32>() as usize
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
