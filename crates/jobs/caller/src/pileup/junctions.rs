//! Mitochondrial deletions that are too long for a window, such as the common one of 4,977 bases.
//!
//! A read that crosses the junction is aligned on one side of it, and clipped. The mitochondrion is so
//! small that a few bases of the clip tell where the other side lies.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use logstep_align::Genome;

use super::REGIONS;
use crate::{
    allele::{Allele, Kind},
    evidence::{Site, Support, heteroplasmy},
    haplotype::{OVERSHOOT, places},
    pile::{Pile, Read, Reference, Side},
};

/// Takes the mitochondrial reads of one region.
pub struct Junctions {
    /// The whole mitochondrion, which may reach outside the region.
    circle: Reference,
    reads: Vec<Read>,
    /// The reads that cross each junction.
    crossing: BTreeMap<Junction, Support>,
    /// Those of which some read has a [`PROOF`].
    proved: BTreeSet<Junction>,
}

/// What one clip says.
struct Crossing {
    junction: Junction,
    /// Whether the far side follows with no other bases between.
    is_exact: bool,
    /// The bases of the clip that match the far side.
    matches: usize,
}

/// Where a molecule leaves the reference and where it comes back, both as far left as they can be.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Junction {
    from: i32,
    to: i32,
}

/// The places of the junctions whose reads are counted. That after the last base has its anchor here.
const REGION: Range<i32> = 0..REGIONS.size as i32 + 1;

/// So many bases of a clip are looked for. One in a thousand such words is found by chance.
const WORD: usize = 12;

/// One clip must have so many bases of the far side. Adapters, and what a sequencer makes of a long run of
/// one base, are alike in many reads, so any number of those may share a word's luck.
const PROOF: usize = 2 * WORD;

/// An aligner gives a shorter deletion a gap in many reads, which would not be counted here.
const SHORTEST: i32 = 100;

impl Junction {
    fn is_near(self, other: Self) -> bool {
        let distance = self.from - other.from;
        distance == self.to - other.to && distance.abs() < SHORTEST / 2
    }
}

impl Junctions {
    /// `mitochondrion` counts from the region's `origin`, as all positions here do.
    pub fn new(genome: &Genome, origin: u64, mitochondrion: Range<i32>) -> Self {
        let mut circle = Reference::default();
        circle.load(genome, origin, mitochondrion);
        Self { circle, reads: Vec::new(), crossing: BTreeMap::new(), proved: BTreeSet::new() }
    }

    /// Takes each read of the region once.
    pub fn add(&mut self, pile: &Pile, read: &Read) {
        if !self.circle.span().contains(&read.span.start) {
            return;
        }
        self.reads.push(read.clone());
        for side in [Side::Left, Side::Right] {
            if let Some(Crossing { junction, is_exact, matches }) =
                self.behind_clip(pile, read, side)
                && REGION.contains(&[junction.to, junction.from][side as usize])
            {
                let unproved = Support { is_imprecise: true, ..Support::default() };
                let support = self.crossing.entry(junction).or_insert(unproved);
                support.add_read(read.is_reverse_at(read.edge(side)), read.mapping_quality);
                support.is_imprecise &= !is_exact;
                self.proved.extend((matches >= PROOF).then_some(junction));
            }
        }
    }

    fn behind_clip(&self, pile: &Pile, read: &Read, side: Side) -> Option<Crossing> {
        let (circle, edge) = (&self.circle, read.edge(side));
        let mut clip: Vec<u8> = pile.clip(read, side).map(|call| call.base()).collect();
        // How far the clip's bases lie from where they would if the read went straight on.
        let (shift, skipped) =
            clip.chunks_exact_mut(WORD).zip((0..).step_by(WORD)).find_map(|(word, skipped)| {
                let expected = match side {
                    Side::Left => {
                        word.reverse();
                        edge - skipped - WORD as i32
                    }
                    Side::Right => edge + skipped,
                };
                let [place] = places(word, circle.get(circle.span()))[..] else { return None };
                Some((circle.span().start + place as i32 - expected, skipped))
            })?;
        // A shift by the whole circle only crosses its origin.
        if shift.abs().min(circle.span().len() as i32 - shift.abs()) < SHORTEST {
            return None;
        }
        let faced = |step| shift + if side == Side::Left { edge - 1 - step } else { edge + step };
        let rest = pile.clip(read, side).zip(0i32..).skip(skipped as usize);
        let matches = rest.filter(|&(call, step)| call.base() == circle.at(faced(step))).count();
        if 5 * matches < 4 * (clip.len() - skipped as usize) {
            return None;
        }
        // The read's last aligned bases may belong to the far side too.
        let fits_far_side = |&position: &i32| {
            let base = pile.base_at(read, position).map(|it| it.0.unwrap_or(circle.at(position)));
            base == Some(circle.at(position + shift))
        };
        let junction = match side {
            Side::Left => {
                let to = edge + read.span.clone().take_while(fits_far_side).count() as i32;
                Junction { from: to + shift, to }
            }
            Side::Right => {
                let from = edge - read.span.clone().rev().take_while(fits_far_side).count() as i32;
                Junction { from, to: from + shift }
            }
        };
        let slack = self.shared_bases(junction, (1..).map(|step: i32| -step));
        let junction = Junction { from: junction.from - slack, to: junction.to - slack };
        Some(Crossing { junction, is_exact: skipped == 0, matches })
    }

    /// For how many of these `steps` from its two sides the reference has the same base.
    fn shared_bases(&self, junction: Junction, steps: impl Iterator<Item = i32>) -> i32 {
        let is_shared = |&step: &i32| {
            let sides = [junction.from + step, junction.to + step];
            sides.iter().all(|side| self.circle.span().contains(side))
                && self.circle.at(sides[0]) == self.circle.at(sides[1])
        };
        steps.take_while(is_shared).count() as i32
    }

    /// Gives the stretches that a [notable](heteroplasmy) share of the molecules lack. Each that starts
    /// in the region gets one of `sites`, unless it runs over the origin, which no record can.
    pub fn finish(self, sites: &mut Vec<Site>) -> Vec<Range<i32>> {
        let (circle, mut deleted) = (self.circle.span(), Vec::new());
        for (junction @ Junction { from, to }, crossing) in self.distinct() {
            if crossing.reads < 2 || !self.proved.contains(&junction) {
                continue;
            }
            let reference = self.going_straight_on(junction);
            if !heteroplasmy::is_notable(crossing.reads, crossing.reads + reference.reads) {
                continue;
            }
            if from < to {
                deleted.push(from..to);
                if REGION.contains(&(from - 1)) && circle.start < from {
                    add_deletion(
                        sites,
                        from..to,
                        self.shared_bases(junction, 0..),
                        [reference, crossing],
                    );
                }
            // A duplication has the same junction as a deletion of all the rest. The shorter is likelier.
            } else if (to..from).len() > circle.len() / 2 {
                deleted.extend([circle.start..to, from..circle.end]);
            }
        }
        deleted
    }

    /// The junctions with their reads, each in its commonest spelling. An error in a read, or other
    /// bases between the two sides, make it seem to lie a little further on.
    fn distinct(&self) -> Vec<(Junction, Support)> {
        let mut spellings = Vec::from_iter(self.crossing.clone());
        spellings.sort_by_key(|(_, support)| Reverse(support.reads));
        let mut distinct = Vec::<(Junction, Support)>::new();
        for (junction, support) in spellings {
            match distinct.iter_mut().find(|(known, _)| known.is_near(junction)) {
                Some((_, all)) => all.add(support),
                None => distinct.push((junction, support)),
            }
        }
        distinct
    }

    /// The reference's reads that would have been counted for `junction` if their molecules had it.
    /// Such a read is aligned on the side that has most of it, and is seen only if that is in the region.
    fn going_straight_on(&self, junction: Junction) -> Support {
        let (shared, mut support) = (self.shared_bases(junction, 0..), Support::default());
        let sides = [(junction.from, Side::Left), (junction.to, Side::Right)];
        for (edge, side) in sides.into_iter().filter(|(edge, _)| REGION.contains(edge)) {
            for read in &self.reads {
                let (before, after) = (edge - read.span.start, read.span.end - edge - shared);
                if before.min(after) >= WORD as i32 && (before > after) == (side == Side::Left) {
                    support.add_read(read.is_reverse_at(edge), read.mapping_quality);
                }
            }
        }
        support
    }
}

/// Adds the allele that lacks `span`, unless a window has found it, in whatever spelling.
/// It could as well lie up to `shared` bases further right.
fn add_deletion(
    sites: &mut Vec<Site>,
    span: Range<i32>,
    shared: i32,
    [reference, crossing]: [Support; 2],
) {
    let (anchor, length) = (span.start as u32 - 1, span.len());
    let is_alike = |site: &Site| {
        let mut lengths = site.alleles.iter().map(|(allele, _)| allele.deleted());
        site.offset.abs_diff(anchor) < SHORTEST as u32 / 2
            && lengths.any(|other| other.abs_diff(length) < SHORTEST as usize / 2)
    };
    if sites.iter().any(is_alike) {
        return;
    }
    let mut alleles = smallvec::smallvec![(Allele::Reference, reference)];
    for site in sites.extract_if(.., |site| (site.offset, site.kind) == (anchor, Kind::Indel)) {
        alleles = site.alleles;
    }
    alleles.push((Allele::Deletion(length as u32), crossing));
    sites.push(Site::from_counts(anchor, Kind::Indel, alleles));

    // A read that ends just past the junction is not clipped, and its last bases look like SNPs.
    // Any other bases between the two sides may lie a little outside `span`.
    let outside = if crossing.is_imprecise { 2 * WORD as i32 } else { 0 };
    sites.retain(|site| {
        let position = site.offset as i32;
        let inwards = (position - span.start).min(span.end - 1 - position);
        let alternates = site.reads() - site.alleles[0].1.reads;
        let is_bare = 10 * site.reads() < crossing.reads;
        !(-outside * i32::from(is_bare)..shared + OVERSHOOT).contains(&inwards)
            || 10 * alternates >= crossing.reads
    });
}
