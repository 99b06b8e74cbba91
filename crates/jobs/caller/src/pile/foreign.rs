//! Finds the reads that come from none of the sample's chromosomes, at least not from this place.
//!
//! A microbe shares a few dozen bases with the reference, and a spliced copy of a gene shares its exons.
//! Their reads leave the reference on both sides of such an *island*, while the sample's own go straight on
//! at their usual depth. At a true structural variant the reads take the place of a chromosome's ordinary
//! ones, and come back to the reference further on.
//!
//! `edge` finds where reads leave, `sequel` where they go on, and `depth` weighs the reads beside them. An exon's ends
//! may show no such edge, so `shore` finds them by short clips and by mates too, and `exon` says how far it reaches.

mod depth;
mod edge;
mod exon;
mod sequel;
mod shore;

use std::{collections::BTreeSet, ops::Range};

use logstep_align::Genome;

use self::{
    depth::Absence,
    edge::{Edge, OVERHANG},
    sequel::Sequel,
};
pub(super) use self::{exon::OpenExon, shore::LEAPS};
use super::{Pile, Read, Side};
use crate::{haplotype::OVERSHOOT, read::Mate};

/// An island or an intron whose reads may be foreign.
struct Suspect {
    span: Range<i32>,
    is_island: bool,
    /// All at which those reads leave, with the far end of each skip.
    edges: Vec<(Side, i32)>,
    /// Those that are known to leave it, by a clip or by a mate.
    fragments: Vec<u32>,
    /// Whether its shape shows a gene, whose other exons then have a copy too. The reads of a mobile
    /// element may leap as well, but only to where that has been put in.
    is_of_gene: bool,
    /// The decibels for their being foreign.
    odds: f64,
}

/// The lengths of an island. A longer one is a gain of copies, which is called as such, unless it is an exon.
const ISLANDS: Range<i32> = 20..1000;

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

/// The decibels that are lost from one exon to the next, since two structural variants may be neighbours.
const LINK: f64 = 3.0;

/// The most that a stretch gains from its neighbours.
const MOST_FROM_LINKS: f64 = 35.0;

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
        let edges = self.edges();
        let mut suspects = self.islands_and_introns(&edges, usual);
        suspects.extend(self.exons(&edges, (genome, origin), usual));
        suspects.sort_by_key(|it| it.span.start);
        let foreign = condemned(suspects);
        self.open_exon = self.exon_at_end(&foreign);
        if foreign.is_empty() {
            return Vec::new();
        }
        let islands = Vec::from_iter(foreign.iter().filter(|it| it.is_island).map(|it| &it.span));
        let mut leaving = BTreeSet::from_iter(foreign.iter().flat_map(|it| it.fragments.clone()));
        for &(side, position) in foreign.iter().flat_map(|it| &it.edges) {
            let near = self.over(position - OVERHANG..position + OVERHANG).map(|(_, read)| read);
            leaving.extend(near.filter(|it| self.leaves(it, side, position)).map(|it| it.fragment));
        }
        let is_inside = |Read { span, .. }: &Read, by: i32| {
            islands.iter().any(|it| it.start + by <= span.start && span.end <= it.end - by)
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

    fn islands_and_introns(&self, edges: &[Edge], usual: f32) -> Vec<Suspect> {
        let mut found = Vec::new();
        for (index, left) in edges.iter().enumerate().filter(|it| it.1.side == Side::Left) {
            let later = edges[index + 1..].iter();
            let later = later.take_while(|it| it.position - left.position < ISLANDS.end);
            let mut partners = later.filter(|it| left.encloses_with(it) && left.are_well_read(it));
            let have_sequels = |right: &&Edge| self.sequel(left).and(self.sequel(right)).is_some();
            let Some(right) = partners.find(have_sequels) else { continue };
            let (ends, span) = ([left, right], left.position..right.position);
            if self.are_ends(&ends, &span, edges) {
                found.push(Suspect {
                    span,
                    is_island: true,
                    edges: ends.iter().flat_map(|it| self.both_ends(it)).collect(),
                    fragments: Vec::new(),
                    is_of_gene: true,
                    odds: self.odds_of_island(&ends, edges, usual),
                });
            }
        }
        for edge in edges.iter().filter(|it| it.exits.len() >= 2) {
            // An intron is known by its ends too, in case the exons' other ends are out of sight.
            if let Some(span) = self.intron(edge) {
                let odds = LONE_INTRON + self.odds_of_intron(span.clone(), usual);
                let edges = self.both_ends(edge).collect();
                found.push(Suspect {
                    span,
                    is_island: false,
                    edges,
                    fragments: Vec::new(),
                    is_of_gene: true,
                    odds,
                });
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
            [true] | [true, true] => BETWEEN_INTRONS,
            _ => WITH_RETURN,
        };
        shape + self.odds_of_absences(&absences, usual)
    }

    fn matters(&self, edge: &Edge, ordinary: f32) -> bool {
        let reads: f32 = edge.exits.iter().map(|it| self.reads[it.read].stands_for).sum();
        reads * HARMLESS >= ordinary
    }
}

/// Those of the `suspects` that are foreign. The same reads go from one exon to the next, so each is nearly as
/// surely foreign as any other with which it shares an edge.
fn condemned(mut suspects: Vec<Suspect>) -> Vec<Suspect> {
    let most = Vec::from_iter(suspects.iter().map(|it| it.odds + MOST_FROM_LINKS));
    let all = 0..suspects.len();
    // In both directions, since a gene is a chain.
    for to in all.clone().chain(all.rev()) {
        let linked =
            suspects.iter().filter(|it| it.is_of_gene && it.odds > LINK && it.meets(&suspects[to]));
        let odds = linked.map(|it| (it.odds - LINK).min(most[to]));
        suspects[to].odds = odds.fold(suspects[to].odds, f64::max);
    }
    suspects.retain(|it| it.odds > 0.0);
    suspects
}

impl Suspect {
    /// Whether the `other` is its neighbour: reads of both leave at one edge, or a fragment lies on both.
    fn meets(&self, other: &Self) -> bool {
        let shared = self.span.end.min(other.span.end) - self.span.start.max(other.span.start);
        let is_same =
            |a: &(Side, i32), b: &(Side, i32)| a.0 == b.0 && (a.1 - b.1).abs() <= OVERSHOOT;
        let share_edge = || self.edges.iter().any(|a| other.edges.iter().any(|b| is_same(a, b)));
        let share_fragment = || self.fragments.iter().any(|it| other.fragments.contains(it));
        // Two islands that overlap are two guesses at one.
        !(self.is_island && other.is_island && shared > 0) && (share_edge() || share_fragment())
    }

    /// The positions at which its reads might have shown a variant. A deletion's record is before it.
    fn extent(&self) -> Range<i32> {
        let widen = |span: Range<i32>, &(_, edge): &(Side, i32)| {
            span.start.min(edge - OVERSHOOT)..span.end.max(edge)
        };
        self.edges.iter().fold(self.span.clone(), widen)
    }
}
