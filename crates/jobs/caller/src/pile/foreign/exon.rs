//! Finds the exons that have a spliced copy, from whichever end shows it.
//!
//! An exon reaches from a shore to the one that best ends the raised depth, or out of the pile. What its
//! fragments do at each end gives the odds to start from, and the depth decides.

use std::ops::Range;

use logstep_align::Genome;

use super::{
    ISLANDS, Suspect,
    depth::{LONG_EXON, NEAR},
    edge::Edge,
    sequel::{Sequel, WORD},
    shore::{STRONG, Shore},
};
use crate::{
    errors::phred,
    pile::{Pile, Side},
};

/// What is known of an exon that has a copy, and goes on in the next batch.
#[derive(Clone, Copy)]
pub struct OpenExon {
    start: i32,
    odds: f64,
}

/// What the fragments do at one end of a stretch.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// They skip under a kilobase, with an intron's ends or without.
    ShortIntron,
    ShortSkip,
    /// The same for a longer skip.
    LongIntron,
    LongSkip,
    /// Their mates show a long skip, whose ends are unknown.
    Leap,
    /// They go on into a run of A, as a transcript ends.
    Tail,
    Elsewhere,
    /// The same, but others come back nearby, as from a block that has been replaced.
    Detour,
    /// They go on sooner in the genome, as a gain's do.
    Back,
    /// They may be misread.
    Unclear,
    /// None is seen to leave.
    Unseen,
    /// The pile ends first.
    Cut,
}

/// One end of a stretch.
struct End<'a> {
    side: Side,
    position: i32,
    way: Way,
    shore: Option<&'a Shore<'a>>,
    /// The positions that are skipped there, as far as is known.
    skipped: i32,
}

const LENGTHS: Range<i32> = ISLANDS.start..12_000;

/// An exon is followed in steps of so many positions, until the depth has lost so many decibels.
const STEP: i32 = 100;
const HOPELESS: f64 = 40.0;

/// The share of a batch's usual depth that it may have without one gene's long exons, which raise that.
const WITHOUT_EXONS: f32 = 0.92;

/// A true exon seldom has a part whose depth gives more decibels against a copy.
const USUAL_DIP: f64 = 12.0;

/// The decibels that are added if both ends are a transcript's. Two variants seldom have that shape.
const BOTH_SPLICED: f64 = 18.0;

/// The decibels against some two shores' being an exon's, by chance.
const COINCIDENCE: f64 = 42.0;

/// The depth beyond an end is taken at positions so far apart.
const SPACING: usize = 40;

/// The reads of two batches overlap by less than this.
const OVERLAP: i32 = 700;

/// Most exons are shorter. In a longer stretch, two variants meet more often.
const SHORT: f64 = 400.0;

impl Way {
    /// The decibels that it gives for a copy, against a chromosome's own structural variant.
    fn shape(self) -> f64 {
        match self {
            Self::LongIntron | Self::Tail => 5.0,
            Self::Elsewhere => 1.0,
            Self::Leap | Self::Back | Self::Unclear => -1.0,
            Self::Cut | Self::ShortIntron => -4.0,
            Self::LongSkip => -6.0,
            Self::ShortSkip | Self::Detour => -12.0,
            Self::Unseen => -20.0,
        }
    }

    /// The most decibels that it gives against an artefact, such as fading or a repeat's changed length.
    fn most_weight(self) -> f64 {
        match self {
            Self::LongIntron => 60.0,
            Self::ShortIntron | Self::LongSkip | Self::Leap | Self::Tail => 45.0,
            Self::Elsewhere => 40.0,
            Self::ShortSkip | Self::Detour | Self::Back => 18.0,
            Self::Cut => 10.0,
            Self::Unclear => 4.0,
            Self::Unseen => -10.0,
        }
    }

    /// Whether a chromosome's own reads would do so only by a rare chance.
    fn is_transcripts(self) -> bool {
        matches!(self, Self::ShortIntron | Self::LongIntron | Self::Tail)
    }

    fn is_skip(self) -> bool {
        matches!(
            self,
            Self::ShortIntron | Self::ShortSkip | Self::LongIntron | Self::LongSkip | Self::Leap
        )
    }
}

impl Pile {
    /// The stretches that may be exons with a copy. The pile's position 0 is at this place of the genome.
    pub(super) fn exons(&self, edges: &[Edge], place: (&Genome, u64), usual: f32) -> Vec<Suspect> {
        let shores = self.shores(edges, usual);
        let mut found = Vec::new();
        for shore in
            shores.iter().filter(|it| it.leaps > 0 || it.fragments.len() > 1 && it.weight > 0.0)
        {
            if self.is_inner(shore, &shores) {
                continue;
            }
            let near = self.end_at(shore, &shores, place);
            if matches!(near.way, Way::Unclear | Way::Back) {
                continue;
            }
            let far = self.far_end((shore.side, shore.position), &shores, place, usual);
            let ends = if shore.side == Side::Left { [near, far] } else { [far, near] };
            found.push(self.exon(&ends, self.odds_of_exon(&ends, usual)));
        }
        if let Some(OpenExon { start, odds }) = self.open_exon {
            let from = start.max(self.in_sight().start);
            let ends = [
                End::without_shore(Side::Left, start, Way::Cut),
                self.far_end((Side::Left, from), &shores, place, usual),
            ];
            found.push(self.exon(&ends, odds));
        }
        found
    }

    /// The one of these `foreign` stretches that goes on in the next batch.
    pub(super) fn exon_at_end(&self, foreign: &[Suspect]) -> Option<OpenExon> {
        // The next batch begins a little before this one's last read.
        let end = self.in_sight().end - OVERLAP;
        let open = foreign.iter().rfind(|it| it.is_island && it.span.end > end)?;
        Some(OpenExon { start: open.span.start, odds: open.odds })
    }

    fn exon(&self, ends: &[End; 2], odds: f64) -> Suspect {
        let shores = ends.iter().filter_map(|it| it.shore);
        let exact = shores.clone().filter(|it| it.is_exact).map(|it| (it.side, it.position));
        let followed = shores.clone().filter_map(|it| it.edge).flat_map(|it| self.both_ends(it));
        Suspect {
            span: ends[0].position..ends[1].position,
            is_island: true,
            edges: exact.chain(followed).collect(),
            fragments: shores.flat_map(|it| it.fragments.clone()).collect(),
            is_of_gene: ends.iter().any(|it| it.way.is_transcripts())
                || ends.iter().all(|it| it.way.is_skip()),
            odds,
        }
    }

    fn odds_of_exon(&self, ends: &[End; 2], usual: f32) -> f64 {
        let span = ends[0].position..ends[1].position;
        let has = |way| ends.iter().any(|it| it.way == way);
        let skips = ends.iter().any(|it| it.way.is_skip());
        // What shows no splicing is a gain, or a microbe's island. But the pile may end too soon to show it.
        let may_be_spliced = skips || has(Way::Tail) || has(Way::Cut) && has(Way::Elsewhere);
        // A gain that has been put in nearby leads back from one end, and a divergent haplotype makes detours.
        let is_own =
            (has(Way::Back) || has(Way::Detour)) && !ends.iter().any(|it| it.way.is_transcripts());
        if !may_be_spliced || is_own || span.is_empty() {
            return f64::NEG_INFINITY;
        }
        let odds = |is_telling: fn(&&End) -> bool| {
            let ends = ends.iter().filter(is_telling);
            let positions = Vec::from_iter(ends.clone().map(|it| it.position));
            self.odds_of_copy(&span, &positions, ends.flat_map(End::beyond), usual)
        };
        let [mut against_own, against_nothing] = odds(|it| it.shore.is_some());
        // A chromosome that skips is missing there, whatever it does at the other end.
        if ends[0].way.is_skip() != ends[1].way.is_skip() {
            against_own = against_own.min(odds(|it| it.way.is_skip())[0]);
        }
        let excess = |over: f64| 2.0 * phred((over / span.len() as f64).min(1.0));
        // Only deletions that are both like introns need the full depth to tell them from an exon's ends.
        let are_introns = ends.iter().all(|it| it.way == Way::ShortIntron);
        let level = if are_introns { usual } else { WITHOUT_EXONS * usual };
        let dip = (self.deepest_dip(&span, level) - USUAL_DIP).max(0.0);
        let mut shape = ends.iter().map(End::shape).sum::<f64>() - excess(LONG_EXON.into()) - dip;
        if ends.iter().all(|it| it.way.is_transcripts()) {
            shape += (BOTH_SPLICED - excess(SHORT)).max(0.0);
        }
        let weight: f64 = ends.iter().map(End::weight).sum();
        (shape + against_own).min(weight - COINCIDENCE + against_nothing)
    }

    /// The most decibels that the depth of any part of `span` gives against a copy.
    fn deepest_dip(&self, span: &Range<i32>, usual: f32) -> f64 {
        let in_sight = self.in_sight();
        let starts = (span.start.max(in_sight.start) + STEP..span.end.min(in_sight.end) - 2 * STEP)
            .step_by(STEP as usize);
        let dips = starts.scan(0.0, |dip: &mut f64, start| {
            *dip = (*dip - self.odds_of_extent(start..start + STEP, usual)).max(0.0);
            Some(*dip)
        });
        dips.fold(0.0, f64::max)
    }

    /// The other end of a stretch that has one on this side and at this position.
    fn far_end<'a>(
        &self,
        (side, from): (Side, i32),
        shores: &'a [Shore<'a>],
        place: (&Genome, u64),
        usual: f32,
    ) -> End<'a> {
        let (side, in_sight) = (side.other(), self.in_sight());
        let at = |length: i32| from + side.outwards() * length;
        let span = |a: i32, b: i32| at(a).min(at(b))..at(a).max(at(b));
        let unseen = |length| End::without_shore(side, at(length), Way::Unseen);
        let (mut best, mut most, mut depth) = (unseen(STEP), f64::NEG_INFINITY, 0.0);
        for length in (0..LENGTHS.end).step_by(STEP as usize) {
            let step = span(length, length + STEP);
            let gain = self.odds_of_extent(step.clone(), WITHOUT_EXONS * usual);
            let first = shores.partition_point(|it| it.position < step.start);
            let here = shores[first..].iter().take_while(|it| it.position < step.end);
            let here = here.filter(|it| {
                it.side == side
                    && (it.position - from).abs() >= LENGTHS.start
                    && !self.is_inner(it, shores)
            });
            if let Some(shore) = here.max_by(|a, b| a.weight.total_cmp(&b.weight))
                && let odds = depth + gain / 2.0 + shore.weight.min(HOPELESS)
                && odds > most
            {
                (best, most) = (self.end_at(shore, shores, place), odds);
                if shore.weight >= STRONG && best.way != Way::Unclear {
                    break;
                }
            }
            if !in_sight.contains(&at(length + 2 * STEP)) {
                if depth + Way::Cut.most_weight() > most {
                    best = End::without_shore(side, at(length + OVERLAP + STEP), Way::Cut);
                }
                break;
            }
            depth += gain;
            if depth + 2.0 * Way::Unseen.most_weight() > most {
                (best, most) = (unseen(length + 2 * STEP), depth + 2.0 * Way::Unseen.most_weight());
            }
            if depth < most - HOPELESS {
                break;
            }
        }
        best
    }

    /// Whether a shore can be no exon's end, since it is one side of an insertion.
    fn is_inner(&self, shore: &Shore, all: &[Shore]) -> bool {
        let skips = |edge| matches!(self.sequel(edge), Some(Sequel::Skip(_)));
        shore.is_at_insertion(all) && !shore.edge.is_some_and(skips)
    }

    fn end_at<'a>(
        &self,
        shore: &'a Shore<'a>,
        all: &[Shore<'a>],
        (genome, origin): (&Genome, u64),
    ) -> End<'a> {
        let &Shore { side, position, edge, strays, .. } = shore;
        let skip = edge.and_then(|it| self.skip(it, genome, origin));
        let is_early = |edge: &Edge| edge.exits.iter().any(|it| it.is_early);
        let is_foreign = |edge: &Edge| is_early(edge) && self.sequel(edge).is_some();
        let back = shore.distance_of_return(all);
        let way = match skip {
            Some(skip) if skip.length <= 0 => Way::Back,
            Some(skip) if skip.length < ISLANDS.end && skip.is_intron => Way::ShortIntron,
            Some(skip) if skip.length < ISLANDS.end => Way::ShortSkip,
            Some(skip) if skip.is_intron => Way::LongIntron,
            Some(_) => Way::LongSkip,
            None if shore.is_leap(all) => Way::Leap,
            None if edge.is_some_and(|it| self.is_tail(it) && (is_early(it) || strays > 0)) => {
                Way::Tail
            }
            None if back.is_some() => Way::Detour,
            None if strays > 1 || edge.is_some_and(is_foreign) => Way::Elsewhere,
            None => Way::Unclear,
        };
        let skipped = match way {
            Way::Leap => shore.distance_of_mates(all),
            _ => skip.map(|it| it.length).or(back),
        };
        End { side, position, way, shore: Some(shore), skipped: skipped.unwrap_or(NEAR) }
    }

    /// Whether an edge's reads go on as a transcript of that strand ends.
    fn is_tail(&self, edge: &Edge) -> bool {
        let base = if edge.side == Side::Left { b'T' } else { b'A' };
        let clip = self.clip(&self.reads[edge.exits[0].read], edge.side).take(WORD);
        clip.filter(|it| it.base() == base).count() >= WORD - 2
    }
}

impl End<'_> {
    fn without_shore(side: Side, position: i32, way: Way) -> Self {
        Self { side, position, way, shore: None, skipped: 0 }
    }

    /// That of its way, less what its few fragments leave in doubt.
    fn shape(&self) -> f64 {
        self.way.shape() + self.shore.map_or(0.0, |_| (self.weight() - STRONG / 2.0).min(0.0))
    }

    fn weight(&self) -> f64 {
        let most = self.way.most_weight();
        // One read that skips an intron is no accident.
        let is_intron = self.way.is_skip() && self.way.is_transcripts();
        let least = if is_intron { 2.0 * STRONG } else { Way::Unseen.most_weight() };
        self.shore.map_or(most, |it| it.weight.clamp(least, most))
    }

    /// Some positions at which a chromosome is missing, if it is one that leaves.
    fn beyond(&self) -> impl Iterator<Item = i32> {
        let steps = (0..=self.skipped.min(NEAR)).step_by(SPACING);
        steps.map(|it| self.position + self.side.outwards() * it)
    }
}
