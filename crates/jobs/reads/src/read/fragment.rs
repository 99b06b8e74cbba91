//! Turns the one or two reads of a molecule into the one or two segments that stand for it.

use logstep_align::Hit;

use super::{Aligned, Envelope, Mate, adapter, mates, segment::Segment};
use crate::lanes::LANES;

/// A clip of so many bases is more than a misreading or two.
const LONG_CLIP: u32 = 6;

/// Holds the segments of one molecule after another.
#[derive(Default)]
pub struct Fragment {
    /// Whether all pairs of an allele may be alike, so that none makes up for a clip that another has lost.
    pub may_be_amplicon: bool,
    reads: [Segment; 2],
    merged: Segment,
}

impl Fragment {
    /// The segment of a read that has no mate aligned.
    #[inline(always)]
    pub fn single(&mut self, read: &Aligned) -> (&mut Segment, Envelope) {
        let segment = &mut self.reads[0];
        segment.load(read);
        cut_adapter(segment, read);
        (segment, envelope(read))
    }

    /// Mates without gaps or clips are *plain* if they do not overlap, and each has 64 to 255 bases. They need
    /// no segments. Gives each one's number and envelope, in the order of [`pair`](Self::pair).
    #[inline(always)]
    pub fn plain(&self, reads: [&Aligned; 2]) -> Option<[(usize, Envelope); 2]> {
        let fits = |read: &Aligned| (LANES..4 * LANES).contains(&read.read.bases.len());
        if overlap(reads) || !fits(reads[0]) || !fits(reads[1]) {
            return None;
        }
        let left = usize::from(reads[0].hit.reverse);
        Some([(left, envelope(reads[left])), (left ^ 1, envelope(reads[left ^ 1]))])
    }

    /// The segments of two mates: one if they could be merged.
    #[inline(always)]
    pub fn pair(&mut self, reads: [&Aligned; 2]) -> [Option<(&mut Segment, Envelope)>; 2] {
        let [left, right] = forward_first(reads);
        let [forward, reverse] = &mut self.reads;
        forward.load(left);
        reverse.load(right);

        let (a, b) = (&left.hit, &right.hit);
        let do_overlap = overlap(reads);
        if do_overlap
            && b.end - a.start <= Hit::LONGEST_SPAN
            && mates::merge([forward, reverse], &mut self.merged)
        {
            // Where both mates have bases, the strand of the first counts.
            self.merged.turn = reach(reads[0]);
            let mapping_quality = a.quality.max(b.quality);
            let envelope = Envelope { mapping_quality, mate: Mate::Merged, ..envelope(left) };
            return [Some((&mut self.merged, envelope)), None];
        }
        // A deletion may leave less than a read of a molecule whose mates are aligned far apart.
        for (segment, read) in [(&mut *forward, left), (&mut *reverse, right)] {
            if read.hit.clipped != [0; 2] {
                cut_adapter(segment, read);
            }
        }
        if do_overlap {
            // The first's strand counts for mates that stay apart too, unless they disagree.
            if mates::corroborate(forward, reverse) {
                forward.turn = reach(reads[0]);
            }
            // If a long event keeps all pairs of one allele apart, both their strands must turn as the other's do.
            if self.may_be_amplicon && a.clipped[1].max(b.clipped[0]) >= LONG_CLIP {
                [forward.turn, reverse.turn] = [reach(reads[0]); 2];
            }
            mates::separate(forward, reverse, self.may_be_amplicon);
        }
        [Some((forward, envelope(left))), Some((reverse, envelope(right)))]
    }
}

/// Cuts any adapter that the clip of `read` shows off its `segment`.
#[inline(always)]
fn cut_adapter(segment: &mut Segment, read: &Aligned) {
    let length = segment.bases.len();
    let clipped = read.hit.clipped[usize::from(!read.hit.reverse)] as usize;
    let kept = adapter::bases_before(read.read.bases, clipped);
    segment.keep(if read.hit.reverse { length - kept..length } else { 0..kept });
}

#[inline(always)]
fn forward_first<'a, 'b>([first, second]: [&'a Aligned<'b>; 2]) -> [&'a Aligned<'b>; 2] {
    std::hint::select_unpredictable(first.hit.reverse, (second, first), (first, second)).into()
}

/// Whether two mates overlap as they are aligned, or would without their clips and gaps.
#[inline(always)]
fn overlap(reads: [&Aligned; 2]) -> bool {
    let [left, right] = forward_first(reads);
    let (a, b) = (&left.hit, &right.hit);
    a.reverse != b.reverse && a.start < b.end && (b.start < a.end || reach(right) < reach(left))
}

/// Where a read would end, if it ran on without gaps from where the sequencer began it.
///
/// Unlike the end of its alignment, that is the same for all alleles of an amplicon. So strands
/// that turn there do not tell the alleles apart.
#[inline(always)]
fn reach(Aligned { read, hit, .. }: &Aligned) -> u64 {
    let inwards = (read.bases.len() - hit.clipped[usize::from(hit.reverse)] as usize) as u64;
    if hit.reverse { hit.end.saturating_sub(inwards) } else { hit.start + inwards }
}

#[inline(always)]
fn envelope(read: &Aligned) -> Envelope {
    let mate = if read.number.is_none() || read.hit.proper { Mate::Apart } else { Mate::Astray };
    Envelope { mate, ..read.envelope() }
}
