//! The places near which fragments leave the reference, by any sign.
//!
//! An aligner puts a read that crosses from one exon into the next with its longer part. So at 15x one end
//! in seven has no read with a clip that is long enough to follow. Nearly all have short clips, or reads whose
//! mates are elsewhere.

use std::{cmp::Reverse, ops::Range};

use super::{
    ISLANDS,
    depth::{TELLING_DEPTH, nats},
    edge::{Edge, OVERHANG},
    sequel::{LONGEST_INTRON, Sequel},
};
use crate::{
    haplotype::OVERSHOOT,
    pile::{Pile, Read, Side},
    read::Mate,
};

/// The inserts of mates that may lie on two exons. Over a shorter intron, the clips on both sides tell enough.
pub const LEAPS: Range<u32> = 1000..LONGEST_INTRON as u32;

/// A place near which fragments leave on one side.
pub struct Shore<'a> {
    pub side: Side,
    /// Without a clip, it is a little beyond the last read.
    pub position: i32,
    pub is_exact: bool,
    /// The one there with the most reads, or else one whose reads come back there.
    pub edge: Option<&'a Edge>,
    pub fragments: Vec<u32>,
    /// The reads whose mates are astray or leap, and of those the ones that leap.
    pub strays: usize,
    pub leaps: usize,
    /// The decibels for a copy's ending there, against chance.
    pub weight: f64,
}

/// One read's leaving.
#[derive(Clone, Copy)]
struct Sign<'a> {
    /// A position, negated on the left side so that it grows outwards.
    outwards: i32,
    /// Whether the read itself leaves there. Otherwise it ends there, and its mate is elsewhere.
    is_exact: bool,
    read: &'a Read,
}

/// A fragment leaves at most so far beyond a read whose mate is elsewhere.
const MATE_REACH: i32 = 400;

/// The last of such reads ends about so far short of the place, at worst.
const MARGIN: i32 = 120;

/// The signs at the end of one copy for each unit of depth, at least on average.
const SIGNS_PER_DEPTH: f32 = 0.25;

/// The signs that chance puts at a place, in the cleanest of libraries.
const FEWEST_BY_CHANCE: f32 = 0.03;

/// No place counts with more towards a batch's rate, or a gene's own ends would hide each other.
const MOST_BY_CHANCE: f32 = 2.0;

/// A shore of so many decibels is no accident.
pub const STRONG: f64 = 15.0;

impl Pile {
    /// Those of both sides, by position. Most are one read's accident.
    pub(super) fn shores<'a>(&self, edges: &'a [Edge], usual: f32) -> Vec<Shore<'a>> {
        let is_odd = |it: &&Read| it.sure && (it.has_gaps() || is_stray(it));
        let odd = Vec::from_iter(self.reads.iter().filter(is_odd));
        let mut signs = [Side::Left, Side::Right].map(|side| self.signs(&odd, side));
        // To see where an edge's clips go on takes time, and most lone clips are accidents.
        let is_followed = |edge: &&Edge| {
            let place = edge.side.outwards() * edge.position;
            edge.exits[0].deleted == 0 && telling_of(&signs[edge.side as usize], place).count() > 1
        };
        let followed = Vec::from_iter(edges.iter().filter(is_followed));
        // The reads that are clipped on one side of a short intron tell of the other side too.
        for edge in &followed {
            for (side, position) in self.both_ends(edge).skip(1) {
                let reads = edge.exits.iter().map(|it| &self.reads[it.read]);
                signs[side as usize]
                    .extend(reads.map(|read| Sign::new(side, position, true, read)));
            }
        }
        let mut shores = Vec::new();
        for (side, mut signs) in [Side::Left, Side::Right].into_iter().zip(signs) {
            signs.sort_by_key(|it| it.outwards);
            // The depth at which the counts of signs are taken, since a deep pile's are not left to chance.
            let scale = (TELLING_DEPTH / usual).min(1.0);
            let count =
                |signs: &[Sign]| scale * signs.iter().map(|it| it.read.stands_for).sum::<f32>();
            let covered =
                self.reads.iter().step_by(64).map(|it| it.stands_for * it.span.len() as f32);
            let covered = 64.0 * covered.sum::<f32>() / usual;
            let clusters = clusters(&signs);
            let scattered: f32 = clusters.iter().map(|it| count(&it.1).min(MOST_BY_CHANCE)).sum();
            let by_chance = (scattered * MATE_REACH as f32 / covered).max(FEWEST_BY_CHANCE);
            for (anchor, signs) in clusters {
                // An exome's baits fade out towards an exon's ends.
                let inside = side.outwards() * (anchor.outwards - OVERHANG);
                let depth = usual.min(anchor.read.stands_for * self.depth(inside) as f32);
                let expected = SIGNS_PER_DEPTH * depth * scale;
                let odds = count(&signs) * libm::log1pf(expected / by_chance) - expected;
                shores.push(self.shore(side, anchor, &signs, &followed, edges, nats(odds.into())));
            }
        }
        shores.sort_by_key(|it| it.position);
        shores
    }

    /// From the inside outwards.
    fn signs<'a>(&self, odd: &[&'a Read], side: Side) -> Vec<Sign<'a>> {
        let mut signs = Vec::new();
        let mut add =
            |position, is_exact, read| signs.push(Sign::new(side, position, is_exact, read));
        for &read in odd {
            let is_clipped = self.has_good_clip(read, side);
            if is_clipped || is_stray(read) && faces(read, side) {
                add(read.edge(side), is_clipped, read);
            }
            self.skips(read).for_each(|it| add([it.end, it.start][side as usize], true, read));
        }
        signs.sort_by_key(|it| it.outwards);
        signs
    }

    fn shore<'a>(
        &self,
        side: Side,
        anchor: Sign,
        signs: &[Sign],
        followed: &[&'a Edge],
        edges: &'a [Edge],
        weight: f64,
    ) -> Shore<'a> {
        let is_exact = anchor.is_exact;
        let position = side.outwards() * (anchor.outwards + if is_exact { 0 } else { MARGIN });
        let is_here = |&(at_side, at): &(Side, i32)| {
            is_exact && at_side == side && (at - position).abs() <= OVERHANG
        };
        let near = &edges[edges.partition_point(|it| it.position < position - OVERHANG)..];
        let near = near.iter().take_while(|it| it.position <= position + OVERHANG);
        let own =
            near.filter(|it| is_here(&(it.side, it.position))).max_by_key(|it| it.exits.len());
        let skips = |edge: &&Edge| matches!(self.sequel(edge), Some(Sequel::Skip(_)));
        let returning = || {
            let reach = position - ISLANDS.end;
            let near = &followed[followed.partition_point(|it| it.position < reach)..];
            let mut near = near.iter().take_while(|it| it.position < position + ISLANDS.end);
            near.find(|it| self.both_ends(it).skip(1).any(|it| is_here(&it))).copied()
        };
        let edge = if signs.len() > 1 { own.filter(skips) } else { None };
        let strays = signs.iter().map(|it| it.read).filter(|it| is_stray(it) && faces(it, side));
        Shore {
            side,
            position: own.map_or(position, |it| it.position),
            is_exact,
            edge: edge.or_else(returning).or(own),
            fragments: signs.iter().map(|it| it.read.fragment).collect(),
            strays: strays.clone().count(),
            leaps: strays.filter(|it| it.leaps()).count(),
            weight,
        }
    }
}

impl<'a> Sign<'a> {
    fn new(side: Side, position: i32, is_exact: bool, read: &'a Read) -> Self {
        Self { outwards: side.outwards() * position, is_exact, read }
    }
}

impl Shore<'_> {
    /// Whether fragments leave there from its other side too. `all` are in order.
    pub fn is_at_insertion(&self, all: &[Self]) -> bool {
        self.facing(all).any(|(other, beyond)| {
            let inexact = [self, other].iter().filter(|it| !it.is_exact).count() as i32;
            (-OVERHANG - inexact * MARGIN..=OVERHANG + inexact.min(1) * MARGIN).contains(&beyond)
        })
    }

    /// Whether as many fragments come back a little beyond it.
    pub fn has_return(&self, all: &[Self]) -> bool {
        self.facing(all).any(|it| it.1 > 0)
    }

    /// Whether its mates show a long skip. A library has a few long fragments of its own.
    pub fn is_leap(&self, all: &[Self]) -> bool {
        let is_far = || self.distance_of_mates(all).is_none_or(|it| it >= ISLANDS.end);
        2 * self.leaps >= self.strays
            && 3 * self.leaps >= self.fragments.len().min(9)
            && (self.weight >= 2.0 * STRONG || is_far())
    }

    /// How far beyond it the mates lie that leap from it, unless that is outside the pile.
    fn distance_of_mates(&self, all: &[Self]) -> Option<i32> {
        let is_shared = |it: &u32| self.fragments.contains(it);
        let others = all.iter().filter(|it| it.side != self.side && it.leaps > 0);
        let others = others.filter(|it| it.fragments.iter().any(is_shared));
        others.map(|it| self.distance_to(it)).filter(|&it| it > 0).min()
    }

    /// Those nearby of the other side that have about as many fragments, each with how far beyond it lies.
    fn facing<'b>(&self, all: &'b [Self]) -> impl Iterator<Item = (&'b Self, i32)> {
        let first = all.partition_point(|it| it.position < self.position - ISLANDS.end);
        let near = all[first..].iter().take_while(|it| it.position < self.position + ISLANDS.end);
        let fewest = self.fragments.len().div_ceil(4).max(2);
        let facing = near.filter(move |it| it.side != self.side && it.fragments.len() >= fewest);
        facing.map(|it| (it, self.distance_to(it)))
    }

    fn distance_to(&self, other: &Self) -> i32 {
        self.side.outwards() * (other.position - self.position)
    }
}

/// Parts some `signs` by the place that they tell of, the best attested first. Gives each part with the sign that is there.
fn clusters<'a>(signs: &[Sign<'a>]) -> Vec<(Sign<'a>, Vec<Sign<'a>>)> {
    let telling_of = |anchor: &Sign| telling_of(signs, anchor.outwards);
    let mut anchors = Vec::from_iter(0..signs.len());
    anchors.sort_by_cached_key(|&it| {
        Reverse((telling_of(&signs[it]).count(), signs[it].is_exact, it))
    });
    let (mut is_taken, mut clusters) = (vec![false; signs.len()], Vec::new());
    for anchor in anchors {
        if !is_taken[anchor] {
            let free = telling_of(&signs[anchor])
                .filter(|it| !std::mem::replace(&mut is_taken[it.0], true));
            clusters.push((signs[anchor], free.map(|it| *it.1).collect()));
        }
    }
    clusters
}

/// Those of some `signs` in order whose fragments may leave at this `place`, with their indexes.
fn telling_of<'a, 'b>(
    signs: &'b [Sign<'a>],
    place: i32,
) -> impl Iterator<Item = (usize, &'b Sign<'a>)> {
    let first = signs.partition_point(|it| it.outwards < place - MATE_REACH);
    let near =
        (first..).zip(&signs[first..]).take_while(move |it| it.1.outwards <= place + OVERHANG);
    near.filter(move |(_, it)| !it.is_exact || it.outwards >= place - OVERSHOOT)
}

fn is_stray(read: &Read) -> bool {
    read.mate == Mate::Astray || read.leaps() && read.mate != Mate::Merged
}

/// Whether a read's mate should lie on that `side`.
fn faces(read: &Read, side: Side) -> bool {
    read.is_reverse_at(read.span.start) == (side == Side::Left)
}
