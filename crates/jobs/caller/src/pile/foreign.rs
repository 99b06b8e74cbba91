//! Finds the reads that come from none of the sample's chromosomes, at least not from this place.
//!
//! A microbe shares a few dozen bases with the reference, and a spliced copy of a gene shares its exons.
//! Their reads leave the reference at both ends, while the sample's own go straight on at their usual depth.
//!
//! Depth alone proves neither, since every library has deep places, and a genome has thousands of structural variants
//! for each such copy. So the reads' own bases must tell: a microbe's go on nowhere near, on either side of its *island*,
//! and a copy's skip to the next exon.
//!
//! `edge` finds where reads leave, `sequel` where they go on, and `depth` weighs the reads beside an island. An exon may
//! be long, and its ends may show no such edge. So `shore` finds them by short clips and by mates too, `end` says what
//! the fragments do there, and `surplus` weighs those ends with the depth, along the `trail` of a whole region.

mod depth;
mod edge;
mod end;
mod sequel;
mod shore;
mod surplus;
mod trail;

use std::{collections::BTreeSet, ops::Range};

use logstep_align::Genome;

pub(super) use self::shore::LEAPS;
pub use self::trail::Trail;
use self::{
    edge::{Edge, OVERHANG},
    sequel::Sequel,
    trail::joined,
};
use super::{Pile, Read, Side};
use crate::{haplotype::OVERSHOOT, read::Mate};

/// A place at which foreign fragments can be told from the sample's own.
struct Foreign {
    /// Where that leaves enough of those to call from.
    sorted: Range<i32>,
    /// All at which foreign reads leave, with the far end of each skip.
    edges: Vec<(Side, i32)>,
    /// Those that are known to leave, by a clip or by a mate.
    fragments: Vec<u32>,
}

/// The lengths of an island. A longer one is a gain of copies, which is called as such, unless it is an exon.
const ISLANDS: Range<i32> = 20..1000;

/// An edge is no danger unless it has one read for so many ordinary ones.
const HARMLESS: f32 = 20.0;

/// A fragment that lies wholly on islands and exons may be anybody's, and is no surer placed than this.
const CONFINED_MAPPING_QUALITY: u8 = 2;

impl Pile {
    /// Takes the foreign reads out of a settled pile, and doubts those that may be foreign, for the sites in its `own`
    /// span. `recount` gets -1 with each as it was, and 1 with each as it is now. Gives the stretches where it has
    /// done so, in which no homozygote is sure.
    pub fn drop_foreign_reads(
        &mut self,
        place: (&Genome, u64),
        own: &Range<i32>,
        trail: &mut Trail,
        recount: impl FnMut(&Self, &Read, i16),
    ) -> Vec<Range<i32>> {
        let (usual, edges) = (self.usual_depth(), self.edges());
        trail.extend(self, self.ends(&edges, place, usual), own);
        let mut foreign = trail.judge(self, usual, own);
        let islands = self.islands(&edges, place, usual);
        let shared = trail.copied().iter().chain(islands.iter().map(|it| &it.sorted));
        let shared = Vec::from_iter(shared.cloned());
        foreign.extend(islands);
        if foreign.is_empty() {
            return Vec::new();
        }
        trail.note_sorted(&foreign, own);
        let mut doubts = self.sort_fragments(&foreign, &shared, recount);
        doubts.extend(foreign.iter().map(Foreign::extent));
        joined(doubts)
    }

    /// Drops those that leave at a `foreign` place, and gives their reads' spans. Doubts those there that lie wholly on
    /// `shared` stretches.
    fn sort_fragments(
        &mut self,
        foreign: &[Foreign],
        shared: &[Range<i32>],
        mut recount: impl FnMut(&Self, &Read, i16),
    ) -> Vec<Range<i32>> {
        let mut leaving = BTreeSet::from_iter(foreign.iter().flat_map(|it| it.fragments.clone()));
        for &(side, position) in foreign.iter().flat_map(|it| &it.edges) {
            let near = self.over(position - OVERHANG..position + OVERHANG).map(|(_, read)| read);
            leaving.extend(near.filter(|it| self.leaves(it, side, position)).map(|it| it.fragment));
        }
        let is_confined = |Read { span, .. }: &Read| {
            shared
                .iter()
                .any(|it| it.start - OVERSHOOT <= span.start && span.end <= it.end + OVERSHOOT)
        };
        let is_sorted = |Read { span, .. }: &Read| {
            foreign.iter().any(|it| it.sorted.start < span.end && span.start < it.sorted.end)
        };
        let mut confined = BTreeSet::from_iter(
            self.reads.iter().filter(|it| is_confined(it)).map(|it| it.fragment),
        );
        for read in self.reads.iter().filter(|it| it.mate != Mate::Astray && !is_confined(it)) {
            confined.remove(&read.fragment);
        }

        let mut dropped = Vec::new();
        for mut read in std::mem::take(&mut self.reads) {
            if leaving.contains(&read.fragment) {
                recount(self, &read, -1);
                dropped.push(read.span);
                continue;
            }
            if confined.contains(&read.fragment) && is_confined(&read) && is_sorted(&read) {
                recount(self, &read, -1);
                read.sure = false;
                read.mapping_quality = read.mapping_quality.min(CONFINED_MAPPING_QUALITY);
                recount(self, &read, 1);
            }
            self.reads.push(read);
        }
        self.count_depths();
        dropped
    }

    /// Those of microbes. The pile's position 0 is at this `place` of the genome.
    fn islands(
        &self,
        edges: &[Edge],
        (genome, origin): (&Genome, u64),
        usual: f32,
    ) -> Vec<Foreign> {
        let mut found = Vec::new();
        let goes_elsewhere = |edge| self.sequel(edge) == Some(Sequel::Elsewhere);
        for (index, left) in edges.iter().enumerate().filter(|it| it.1.side == Side::Left) {
            let later = edges[index + 1..].iter();
            let later = later.take_while(|it| it.position - left.position < ISLANDS.end);
            let mut partners = later.filter(|it| left.encloses_with(it) && left.are_well_read(it));
            let Some(right) = partners.find(|it| goes_elsewhere(left) && goes_elsewhere(it)) else {
                continue;
            };
            let (ends, span) = ([left, right], left.position..right.position);
            let comes_back = |edge: &Edge| {
                edge.has_return(edges) || self.goes_on_within_reach(edge, genome, origin)
            };
            if self.are_ends(&ends, &span, edges)
                && !self.is_a_repeat(&span)
                && self.odds_of_both_chromosomes(&ends, usual) > against_a_microbe(span.len())
                && !ends.into_iter().any(comes_back)
            {
                let edges = ends.map(|it| (it.side, it.position)).into();
                found.push(Foreign { sorted: span, edges, fragments: Vec::new() });
            }
        }
        found
    }

    /// Whether these `ends` have reads enough to matter, beside others that go straight across the island's `span`.
    fn are_ends(&self, ends: &[&Edge], span: &Range<i32>, edges: &[Edge]) -> bool {
        let ordinary = self.ordinary_depth(ends.iter().map(|it| it.position)).mean;
        ends.iter().all(|it| self.matters(it, ordinary) && !it.is_at_insertion(edges))
            // Amplicons with tails leave on both sides too, but have no other reads.
            && 3.0 * self.ordinary_depth([span.start.midpoint(span.end)]).mean >= ordinary
    }

    /// Whether a `span` is mostly a run or a microsatellite. The reads of both strands fade beyond one that has grown.
    fn is_a_repeat(&self, span: &Range<i32>) -> bool {
        let at = |position| self.reference.at(position);
        let repeating = |unit| span.clone().filter(|&it| at(it) == at(it + unit)).count();
        (1..=6).any(|unit| 10 * repeating(unit) >= 7 * span.len())
    }

    fn matters(&self, edge: &Edge, ordinary: f32) -> bool {
        let reads: f32 = edge.exits.iter().map(|it| self.reads[it.read].stands_for).sum();
        reads * HARMLESS >= ordinary
    }
}

/// The decibels against an island of this `length` being a microbe's, before any depth is seen. A microbe seldom shares
/// more than a few dozen bases, while two of a chromosome's breakpoints may be any distance apart.
fn against_a_microbe(length: usize) -> f64 {
    /// The length that has even odds, and the decibels that ten times the length adds.
    const EVEN_ODDS: f64 = 150.0;
    const TENFOLD: f64 = 15.0;
    const LEAST: f64 = -6.0;
    (TENFOLD * libm::log10(length as f64 / EVEN_ODDS)).max(LEAST)
}

impl Foreign {
    /// The positions at which its reads might have shown a variant. A deletion's record is before it.
    fn extent(&self) -> Range<i32> {
        let widen = |span: Range<i32>, &(_, edge): &(Side, i32)| {
            span.start.min(edge - OVERSHOOT)..span.end.max(edge)
        };
        self.edges.iter().fold(self.sorted.clone(), widen)
    }
}
