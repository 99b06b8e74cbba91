//! Finds the reads that come from none of the sample's chromosomes, at least not from this place.
//!
//! A microbe shares a few dozen bases with the reference, and a spliced copy of a gene shares its exons.
//! Their reads leave the reference on both sides of such an *island*, while the sample's own go straight on
//! at their usual depth. At a true structural variant the reads take the place of a chromosome's ordinary
//! ones, and come back to the reference further on.
//!
//! `edge` finds where reads leave, `sequel` where they go on, and `depth` weighs the reads beside them.

mod depth;
mod edge;
mod sequel;

use std::{collections::BTreeSet, ops::Range};

use logstep_align::Genome;

use self::{
    depth::Absence,
    edge::{Edge, OVERHANG},
    sequel::Sequel,
};
use super::{Pile, Read, Side};
use crate::{haplotype::OVERSHOOT, read::Mate};

/// An island or an intron whose reads may be foreign.
struct Suspect {
    span: Range<i32>,
    is_island: bool,
    /// All at which those reads leave, with the far end of each skip.
    edges: Vec<(Side, i32)>,
    /// The decibels for their being foreign.
    odds: f64,
}

/// The lengths of an island. A longer one is a gain of copies, which is called as such, unless it is an exon.
const ISLANDS: Range<i32> = 20..1000;

const LONGEST_EXON: i32 = 12_000;

/// The lengths of as much as a pile has of an exon that runs on past its end.
const CUT_EXONS: Range<i32> = 300..4000;

/// An edge is no danger unless it has one read for so many ordinary ones.
const HARMLESS: f32 = 20.0;

/// A fragment that lies wholly on islands may be anybody's, and is no surer placed than this.
const CONFINED_MAPPING_QUALITY: u8 = 2;

/// So far inside a long exon there are no other fragments to call from. Its reads then get the best
/// quality that fails `LowMQ`, so that what they show is listed, but does not pass.
const INLAND: i32 = 600;
const INLAND_MAPPING_QUALITY: u8 = 9;

/// The decibels for foreign reads before any depth is seen, by the shape that they make. A chromosome that
/// leaves on both sides nearly always comes back nearby, and one deletion in seventy has an intron's ends.
const WITHOUT_RETURN: f64 = 6.0;
const BETWEEN_INTRONS: f64 = -6.0;
const LONE_INTRON: f64 = -16.0;
const WITH_RETURN: f64 = -19.0;

/// With fewer decibels than this, the reads are dropped, but no homozygote there is called with confidence.
const CERTAIN: f64 = 20.0;

impl Pile {
    /// Takes the foreign reads out of a settled pile, and doubts those that may be foreign. `recount` gets
    /// -1 with each as it was, and 1 with each as it is now. Gives the stretches where that may have been a mistake.
    pub fn drop_foreign_reads(
        &mut self,
        genome: &Genome,
        origin: u64,
        mut recount: impl FnMut(&Self, &Read, i16),
    ) -> Vec<Range<i32>> {
        let usual = self.usual_depth();
        let foreign = condemned(self.suspects(genome, origin, usual));
        if foreign.is_empty() {
            return Vec::new();
        }
        let islands = Vec::from_iter(foreign.iter().filter(|it| it.is_island).map(|it| &it.span));
        let mut leaving = BTreeSet::new();
        for &(side, position) in foreign.iter().flat_map(|it| &it.edges) {
            let near = self.over(position - OVERHANG..position + OVERHANG).map(|(_, read)| read);
            leaving.extend(near.filter(|it| self.leaves(it, side, position)).map(|it| it.fragment));
        }
        let is_inside = |Read { span, .. }: &Read, by: i32| {
            let begun = islands.partition_point(|it| it.start + by <= span.start);
            islands[..begun].last().is_some_and(|it| span.end <= it.end - by)
        };
        let is_confined = |read: &Read| is_inside(read, -OVERSHOOT);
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
                let most = match is_inside(&read, INLAND) {
                    true => INLAND_MAPPING_QUALITY,
                    false => CONFINED_MAPPING_QUALITY,
                };
                recount(self, &read, -1);
                (read.sure, read.mapping_quality) = (false, read.mapping_quality.min(most));
                recount(self, &read, 1);
            }
            self.reads.push(read);
        }
        self.count_depths();
        foreign.iter().filter(|it| it.odds < CERTAIN).map(Suspect::extent).collect()
    }

    /// In order.
    fn suspects(&self, genome: &Genome, origin: u64, usual: f32) -> Vec<Suspect> {
        let edges = self.edges();
        let skip = |edge: &Edge| self.skip(edge, genome, origin);
        let island = |ends: &[&Edge], span| Suspect {
            span,
            is_island: true,
            edges: ends.iter().flat_map(|it| self.both_ends(it)).collect(),
            odds: self.odds_of_island(ends, &edges, usual),
        };
        let mut found = Vec::new();
        for (index, left) in edges.iter().enumerate().filter(|it| it.1.side == Side::Left) {
            let later = edges[index + 1..].iter();
            let later = later.take_while(|it| it.position - left.position < LONGEST_EXON);
            let mut partners = later.filter(|it| left.encloses_with(it));
            // A chimera is alone, but does not skip forwards, as a spliced copy's one read does.
            let is_partner = |right: &&Edge| {
                let ends = if left.exits.len() > 1 { [left, right] } else { [right, left] };
                let have_sequels = || ends.iter().all(|it| self.sequel(it).is_some());
                let skips = |it: &&Edge| skip(it).is_some_and(|it| it.length > 0);
                match left.are_well_read(right) {
                    true => have_sequels(),
                    false => {
                        ends[0].exits.len() > 1
                            && have_sequels()
                            && self.is_raised(&(left.position..right.position), usual)
                            && ends.iter().all(skips)
                    }
                }
            };
            let Some(right) = partners.find(is_partner) else { continue };
            let (ends, span) = ([left, right], left.position..right.position);
            // A gain that has been put in nearby leads forwards from one end, and back from the other.
            let is_spliced = || {
                let lengths = ends.into_iter().filter_map(skip).map(|it| it.length);
                lengths.min().is_some_and(|it| it > 0)
            };
            let is_short = ISLANDS.contains(&(span.len() as i32));
            if self.are_shores(&ends, &span, &edges)
                && (is_short || self.is_raised(&span, usual) && is_spliced())
            {
                found.push(island(&ends, span));
            }
        }
        for edge in edges.iter().filter(|it| it.exits.len() >= 2) {
            // An intron is known by its ends too, in case the exons' other ends are out of sight.
            if let Some(span) = self.intron(edge) {
                let odds = LONE_INTRON + self.odds_of_intron(span.clone(), usual);
                let edges = self.both_ends(edge).collect();
                found.push(Suspect { span, is_island: false, edges, odds });
            }
            let Range { start, end } = self.starts();
            let span =
                if edge.side == Side::Left { edge.position..end } else { start..edge.position };
            let has_partner = |it: &Suspect| {
                it.is_island && [it.span.start, it.span.end][edge.side as usize] == edge.position
            };
            if CUT_EXONS.contains(&(span.len() as i32))
                && !found.iter().any(has_partner)
                && self.is_raised(&span, usual)
                && self.are_shores(&[edge], &span, &edges)
                && skip(edge).is_some_and(|it| it.is_intron)
            {
                found.push(island(&[edge], span));
            }
        }
        found.sort_by_key(|it| it.span.start);
        found
    }

    /// Whether these `ends` have reads enough to matter, beside others that go straight across the island's `span`.
    fn are_shores(&self, ends: &[&Edge], span: &Range<i32>, edges: &[Edge]) -> bool {
        let ordinary = self.ordinary_depth(ends.iter().map(|it| it.position)).mean;
        ends.iter().all(|it| self.matters(it, ordinary) && !it.is_at_insertion(edges))
            // Amplicons with tails leave on both sides too, but have no other reads.
            && 3.0 * self.ordinary_depth([span.start.midpoint(span.end)]).mean >= ordinary
    }

    /// The decibels by which the reads that leave at an island's `ends` are likelier foreign than a chromosome's.
    fn odds_of_island(&self, ends: &[&Edge], edges: &[Edge], usual: f32) -> f64 {
        let absences = ends.iter().map(|edge| {
            let length = match self.sequel(edge) {
                Some(Sequel::Skip(length)) => Some(length),
                _ => edge.distance_of_return(edges),
            };
            Absence { side: edge.side, edge: edge.position, length }
        });
        let absences = Vec::from_iter(absences);
        let returning = ends.iter().zip(&absences).filter(|(_, it)| it.length.is_some());
        let introns = Vec::from_iter(returning.map(|(edge, _)| self.intron(edge).is_some()));
        let shape = match introns[..] {
            [] => WITHOUT_RETURN,
            [true] => BETWEEN_INTRONS,
            [true, true] if ISLANDS.contains(&(ends[1].position - ends[0].position)) => {
                BETWEEN_INTRONS
            }
            _ => WITH_RETURN,
        };
        shape + self.odds_of_absences(&absences, usual)
    }

    fn matters(&self, edge: &Edge, ordinary: f32) -> bool {
        let reads: f32 = edge.exits.iter().map(|it| self.reads[it.read].stands_for).sum();
        reads * HARMLESS >= ordinary
    }
}

/// Those of the `suspects` that are foreign. The same reads go from one exon to the next, so each is as
/// surely foreign as any other with which it shares an edge.
fn condemned(mut suspects: Vec<Suspect>) -> Vec<Suspect> {
    let all = 0..suspects.len();
    // In both directions, since a gene is a chain.
    for to in all.clone().chain(all.rev()) {
        let linked = suspects.iter().filter(|it| it.meets(&suspects[to]));
        let odds = linked.map(|it| it.odds).fold(f64::NEG_INFINITY, f64::max);
        if suspects[to].odds.is_finite() {
            suspects[to].odds = odds;
        }
    }
    suspects.retain(|it| it.odds > 0.0);
    suspects
}

impl Suspect {
    /// Whether reads of both leave at one edge.
    fn meets(&self, other: &Self) -> bool {
        let is_same =
            |a: &(Side, i32), b: &(Side, i32)| a.0 == b.0 && (a.1 - b.1).abs() <= OVERSHOOT;
        self.edges.iter().any(|a| other.edges.iter().any(|b| is_same(a, b)))
    }

    /// The positions at which its reads might have shown a variant. A deletion's record is before it.
    fn extent(&self) -> Range<i32> {
        let widen = |span: Range<i32>, &(_, edge): &(Side, i32)| {
            span.start.min(edge - OVERSHOOT)..span.end.max(edge)
        };
        self.edges.iter().fold(self.span.clone(), widen)
    }
}
