//! Finds the reads that come from none of the sample's chromosomes, at least not from this place.
//!
//! A microbe shares a few dozen bases with the reference, and a spliced copy of a gene shares its exons.
//! Their reads leave the reference on both sides of such an *island*, while the sample's own go straight on
//! at their usual depth. At a true structural variant the reads leave on one side, and take the place of a
//! chromosome's ordinary ones.

use std::{cell::OnceCell, cmp::Reverse, collections::BTreeSet, ops::Range};

use super::{Pile, Read, Side};
use crate::{
    haplotype::{OVERSHOOT, has_inversion, places, resembles},
    read::{Mate, packed::Gap},
};

/// A place at which reads leave the reference for the same sequence, by a clip or a long deletion.
struct Edge {
    /// The side on which they leave.
    side: Side,
    position: i32,
    /// The longest first.
    exits: Vec<Exit>,
    sequel: OnceCell<Option<Sequel>>,
}

#[derive(Clone, Copy)]
struct Exit {
    side: Side,
    position: i32,
    /// Its index in the pile.
    read: usize,
    /// The positions that it skips by a deletion, or 0 if it is clipped.
    deleted: i32,
    /// Those of its clip.
    first_bases: u64,
    /// Whether the sequencer read some bases beyond it before it read the others.
    is_early: bool,
    /// Where the read's stretch on the reference has its other end.
    far_end: i32,
}

/// Where the reads of an edge go on.
#[derive(Clone, Copy, PartialEq)]
enum Sequel {
    /// Nowhere near.
    Elsewhere,
    /// So many positions further on, as over an intron.
    Skip(i32),
}

/// The lengths of an island. A longer one is a gain of copies, which is called as such.
const ISLANDS: Range<i32> = 20..1000;

const SHORTEST_INTRON: i32 = 40;

/// An aligner may go on so far past an edge, with mismatches, to reach the read's end.
const OVERHANG: i32 = 20;

/// A clip must have so many bases to show that it is from elsewhere, and is looked for by words of so many.
const TELLING: usize = 36;
const WORD: usize = 16;

/// An edge is no danger unless it has one read for so many ordinary ones.
const HARMLESS: f32 = 20.0;

/// A read goes straight on at a place if it has so many bases on each side, and no gap as long.
const FLANK: i32 = 12;

/// A fragment that lies wholly on islands may be anybody's, and is no surer placed than this.
const CONFINED_MAPPING_QUALITY: u8 = 2;

impl Pile {
    /// Takes the foreign reads out of a settled pile, and doubts those that may be foreign. `recount` gets
    /// -1 with each as it was, and 1 with each as it is now.
    pub fn drop_foreign_reads(&mut self, mut recount: impl FnMut(&Self, &Read, i16)) {
        let (islands, edges) = self.foreign_places();
        if edges.is_empty() {
            return;
        }
        let mut leaving = BTreeSet::new();
        for &(side, position) in &edges {
            let near = self.over(position - OVERHANG..position + OVERHANG).map(|(_, read)| read);
            leaving.extend(near.filter(|it| self.leaves(it, side, position)).map(|it| it.fragment));
        }
        let is_confined = |Read { span, .. }: &Read| {
            let begun = islands.partition_point(|it| it.start - OVERSHOOT <= span.start);
            islands[..begun].last().is_some_and(|it| span.end <= it.end + OVERSHOOT)
        };
        let mut confined = BTreeSet::from_iter(
            self.reads.iter().filter(|it| is_confined(it)).map(|it| it.fragment),
        );
        for read in self.reads.iter().filter(|it| it.mate != Mate::Astray && !is_confined(it)) {
            confined.remove(&read.fragment);
        }

        for mut read in std::mem::take(&mut self.reads) {
            if leaving.contains(&read.fragment) {
                recount(self, &read, -1);
                continue;
            }
            if confined.contains(&read.fragment) && is_confined(&read) {
                recount(self, &read, -1);
                (read.sure, read.mapping_quality) = (false, CONFINED_MAPPING_QUALITY);
                recount(self, &read, 1);
            }
            self.reads.push(read);
        }
        self.count_depths();
    }

    /// The islands in order, and all edges at which foreign reads leave.
    fn foreign_places(&self) -> (Vec<Range<i32>>, Vec<(Side, i32)>) {
        let (edges, usual) = (self.edges(), OnceCell::new());
        let usual = || *usual.get_or_init(|| self.usual_depth());
        let sequel = |edge: &Edge| *edge.sequel.get_or_init(|| self.sequel(edge));
        let (mut islands, mut foreign) = (Vec::new(), Vec::new());
        let mut condemn = |edge: &Edge, sequel: Sequel| {
            foreign.push((edge.side, edge.position));
            if let Sequel::Skip(length) = sequel {
                foreign.push(match edge.side {
                    Side::Left => (Side::Right, edge.position - length),
                    Side::Right => (Side::Left, edge.position + length),
                });
            }
        };
        for (index, edge) in edges.iter().enumerate() {
            let later = edges[index + 1..].iter();
            let later = later.take_while(|it| it.position - edge.position < ISLANDS.end);
            let mut partners = later.filter(|it| edge.encloses_with(it));
            let found = partners.find_map(|it| Some((it, (sequel(edge)?, sequel(it)?))));
            if let Some((right, sequels)) = found {
                let span = edge.position..right.position;
                let ordinary = self.ordinary_depth([span.start, span.end]);
                let is_far = sequels == (Sequel::Elsewhere, Sequel::Elsewhere);
                let stake = if is_far { (span.len() as f32 / 350.0).min(0.7) } else { 1.0 };
                if self.matters(edge, ordinary)
                    && self.matters(right, ordinary)
                    && !edge.is_at_insertion(&edges)
                    && !right.is_at_insertion(&edges)
                    && are_both_chromosomes(ordinary, usual().max(self.depth_around(&span)), stake)
                    // Amplicons with tails leave on both sides too, but have no other reads.
                    && 3.0 * self.ordinary_depth([span.start.midpoint(span.end)]) >= ordinary
                {
                    condemn(edge, sequels.0);
                    condemn(right, sequels.1);
                    islands.push(span);
                }
            }
            // Beside a long exon there is no island, but an intron is known by its ends.
            if edge.exits.len() >= 2
                && let Some(sequel @ Sequel::Skip(length)) = sequel(edge)
            {
                let start = edge.position - if edge.side == Side::Left { length } else { 0 };
                let probes = [1, 2, 3].map(|quarter| start + quarter * length / 4);
                if self.may_be_intron(start..start + length)
                    && are_both_chromosomes(self.ordinary_depth(probes), usual(), 1.0)
                {
                    condemn(edge, sequel);
                }
            }
        }
        (islands, foreign)
    }

    /// By position.
    fn edges(&self) -> Vec<Edge> {
        let gapped = self.reads.iter().enumerate().filter(|(_, read)| read.has_gaps());
        let mut exits = Vec::new();
        gapped.for_each(|(index, read)| self.add_exits(index, read, &mut exits));
        let place = |it: &Exit| (it.position, it.side as u8, it.deleted, it.first_bases);
        exits.sort_by_key(|it| (place(it), Reverse(self.reads[it.read].clips[it.side as usize])));
        let edge = |exits: &[Exit]| Edge {
            side: exits[0].side,
            position: exits[0].position,
            exits: exits.to_vec(),
            sequel: OnceCell::new(),
        };
        exits.chunk_by(|a, b| place(a) == place(b)).map(edge).collect()
    }

    fn add_exits(&self, index: usize, read: &Read, exits: &mut Vec<Exit>) {
        let mut add = |stretch: Range<i32>, deleted: [i32; 2]| {
            let ends = [stretch.start, stretch.end];
            for side in [Side::Left, Side::Right] {
                let (own, deleted) = (side as usize, deleted[side as usize]);
                if deleted > 0 || self.has_long_clip(read, side) {
                    let (position, far_end) = (ends[own], ends[1 - own]);
                    let clip = self.clip(read, side).take(if deleted > 0 { 0 } else { 8 });
                    let first_bases = clip.fold(0, |all, it| all << 8 | u64::from(it.base()));
                    let is_early =
                        deleted > 0 || read.is_reverse_at(position) == (side == Side::Right);
                    exits.push(Exit {
                        side,
                        position,
                        read: index,
                        deleted,
                        first_bases,
                        is_early,
                        far_end,
                    });
                }
            }
        };
        let (mut start, mut before) = (read.span.start, 0);
        for skipped in self.skips(read) {
            add(start..skipped.start, [before, skipped.len() as i32]);
            (start, before) = (skipped.end, skipped.len() as i32);
        }
        add(start..read.span.end, [before, 0]);
    }

    fn has_long_clip(&self, read: &Read, side: Side) -> bool {
        usize::from(read.clips[side as usize]) >= WORD && self.has_good_clip(read, side)
    }

    /// A read's deletions that are long enough for introns.
    fn skips(&self, read: &Read) -> impl Iterator<Item = Range<i32>> {
        let deleted = self.gaps(read).map(|(start, gap)| start..start + i32::from(gap.deleted));
        deleted.filter(|it| it.len() as i32 >= SHORTEST_INTRON)
    }

    /// Whether `read` leaves at this edge, if only by its last few bases.
    fn leaves(&self, read: &Read, side: Side, edge: i32) -> bool {
        let beyond =
            |position: i32| if side == Side::Left { edge - position } else { position - edge };
        let is_at_edge = |position: i32| (-OVERSHOOT..=OVERHANG).contains(&beyond(position));
        let differs = || {
            let mismatches = self.mismatches(read).map(|it| it.0 + i32::from(side == Side::Right));
            mismatches.chain(self.gaps(read).map(|it| it.0)).any(|it| beyond(it) > 0)
        };
        self.skips(read).any(|it| is_at_edge(if side == Side::Left { it.end } else { it.start }))
            || is_at_edge(read.edge(side)) && (read.clips[side as usize] > 0 || differs())
    }

    /// Nothing if the reads may be a chromosome's that has small variants, or a duplication or an inversion.
    fn sequel(&self, edge: &Edge) -> Option<Sequel> {
        let Exit { side, position, read, deleted, .. } = edge.exits[0];
        if deleted > 0 {
            return Some(Sequel::Skip(deleted));
        }
        let clip = Vec::from_iter(self.clip(&self.reads[read], side).map(|call| call.base()));
        // It runs as the clip does, and has the edge in its middle.
        let steps = -ISLANDS.end..ISLANDS.end;
        let faced =
            steps.map(|it| if side == Side::Left { position - 1 - it } else { position + it });
        let reference = Vec::from_iter(faced.map(|it| self.reference.at(it)));
        for (word, expected) in clip.chunks_exact(WORD).zip((ISLANDS.end..).step_by(WORD)) {
            match places(word, &reference)[..] {
                [] => {}
                [place] if place as i32 - expected >= SHORTEST_INTRON => {
                    return Some(Sequel::Skip(place as i32 - expected));
                }
                _ => return None,
            }
        }
        let is_own = clip.len() < TELLING
            || resembles(&clip, &reference[ISLANDS.end as usize..])
            || has_inversion(&reference, &clip);
        (!is_own).then_some(Sequel::Elsewhere)
    }

    /// Whether to skip `span` is to skip an intron of either strand, whose ends are nearly always alike.
    fn may_be_intron(&self, span: Range<i32>) -> bool {
        let at = |position| self.reference.at(position);
        let can_slide =
            |by: &i32| (0.min(*by)..0.max(*by)).all(|it| at(span.start + it) == at(span.end + it));
        (-OVERSHOOT..=OVERSHOOT).filter(can_slide).any(|by| {
            let ends =
                [span.start, span.start + 1, span.end - 2, span.end - 1].map(|it| at(it + by));
            matches!(&ends, b"GTAG" | b"CTAC")
        })
    }

    fn matters(&self, edge: &Edge, ordinary: f32) -> bool {
        let reads: f32 = edge.exits.iter().map(|it| self.reads[it.read].stands_for).sum();
        reads * HARMLESS >= ordinary
    }

    /// The ordinary depth on the flanks of `span`.
    fn depth_around(&self, span: &Range<i32>) -> f32 {
        let flanks = [200, 350, 500].map(|by| [span.start - by, span.end + by]);
        let mut around =
            Vec::from_iter(flanks.as_flattened().iter().map(|&it| self.ordinary_depth([it])));
        // Some of those may lie in the next exons.
        around.sort_by(f32::total_cmp);
        around[1]
    }

    /// The mean depth before thinning, at some `positions`, of the reads that go straight on there and never
    /// leave the reference.
    fn ordinary_depth<const N: usize>(&self, positions: [i32; N]) -> f32 {
        let stays = |read: &Read| {
            let is_short = |gap: Gap| gap.inserted.len().max(gap.deleted.into()) < FLANK as usize;
            !self.has_long_clip(read, Side::Left)
                && !self.has_long_clip(read, Side::Right)
                && self.gaps(read).all(|(_, gap)| is_short(gap))
        };
        // Each also stands for those that end too near.
        let depth = |Read { span, stands_for, .. }: &Read| {
            stands_for * (span.len() as f32 / (span.len() as f32 - 2.0 * FLANK as f32)).min(2.0)
        };
        let at = |position: i32| {
            let crosses =
                |it: &Read| it.span.start + FLANK <= position && position + FLANK < it.span.end;
            let reads = self.over(position..position + 1).map(|(_, read)| read);
            reads.filter(|it| crosses(it) && stays(it)).map(depth).sum::<f32>()
        };
        positions.into_iter().map(at).sum::<f32>() / N as f32
    }

    /// The median depth before thinning, without the bare stretches between an exome's targets.
    fn usual_depth(&self) -> f32 {
        const PROBES: usize = 255;
        let probe = |Read { span, stands_for, .. }: &Read| {
            let reads = self.depth(span.start.midpoint(span.end)).max(1) as f32;
            Probe { depth: stands_for * reads, bases: span.len() as f32, reads }
        };
        let reads = self.reads.iter().step_by(self.reads.len().div_ceil(PROBES));
        let mut probes = Vec::from_iter(reads.map(probe));
        probes.sort_by(|a, b| a.depth.total_cmp(&b.depth));
        let of_bases = median(&probes, |it| it.bases);
        let covered = &probes[probes.partition_point(|it| it.depth < of_bases / 4.0)..];
        median(covered, |it| it.bases / it.reads)
    }
}

/// Whether so many `ordinary` reads are more than one chromosome's half of the `usual` depth. That takes more
/// proof the more is at `stake`, from 0 to 1: a short island whose reads go elsewhere is seldom a chromosome's,
/// and has few variants to lose.
fn are_both_chromosomes(ordinary: f32, usual: f32, stake: f32) -> bool {
    ordinary >= usual * (0.47 + 0.23 * stake) + stake
}

/// The middle of one read.
struct Probe {
    /// Before thinning.
    depth: f32,
    /// The read's own.
    bases: f32,
    /// Those that thinning has left there.
    reads: f32,
}

/// The median depth of some `probes` that are in its order, if each has this `weight`.
fn median(probes: &[Probe], weight: impl Fn(&Probe) -> f32) -> f32 {
    let mut left = probes.iter().map(&weight).sum::<f32>() / 2.0;
    let middle = probes.iter().find(|it| {
        left -= weight(it);
        left < 0.0
    });
    middle.map_or(1.0, |it| it.depth)
}

impl Edge {
    /// Whether about as many reads leave there from its other side. `all` are in order.
    fn is_at_insertion(&self, all: &[Self]) -> bool {
        let first = all.partition_point(|it| it.position <= self.position - ISLANDS.start);
        let mut near =
            all[first..].iter().take_while(|it| it.position < self.position + ISLANDS.start);
        near.any(|it| it.side != self.side && 4 * it.exits.len() > self.exits.len().max(4))
    }

    /// Whether it and the `right` one may be the ends of an island: about as many reads leave at each, and hardly any
    /// of those gets past the other. A chimera is alone and leaves on one side, and adapters and misreadings only end a read.
    fn encloses_with(&self, right: &Self) -> bool {
        let counts = [self, right].map(|it| it.exits.len());
        let (fewer, more) = (counts[0].min(counts[1]), counts[0].max(counts[1]));
        let shares_a_read =
            || self.exits.iter().any(|a| right.exits.iter().any(|b| a.read == b.read));
        let passing = || {
            self.exits.iter().filter(|it| it.far_end > right.position + OVERHANG).count()
                + right.exits.iter().filter(|it| it.far_end < self.position - OVERHANG).count()
        };
        (self.side, right.side) == (Side::Left, Side::Right)
            && ISLANDS.contains(&(right.position - self.position))
            && more <= 6 * fewer
            && (fewer >= 2 || shares_a_read())
            && 8 * passing() <= fewer
            && self.exits.iter().chain(&right.exits).any(|it| it.is_early)
    }
}
