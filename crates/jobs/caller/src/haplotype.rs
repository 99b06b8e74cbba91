//! Weighs reads against whole haplotypes, where the aligner's word cannot be taken base by base.
//!
//! 1. The haplotypes are those that the reads spell (`proposals`), and those that their soft clips
//!    assemble into (`assembly`, `loose_ends`). A clip that leads elsewhere is cut off (`breakpoint`).
//!    A SNP in a long repeat gets a shorter repeat for its rival (`early_flank`).
//! 2. Each read is laid on each haplotype (`candidates`), and each pair of haplotypes gets a
//!    likelihood that allows for slips (`diplotypes`).
//!    If several reads fit neither of the best pair, they are assembled too (`divergence`).
//! 3. The neighbours of the best pair join the haplotypes, and step 2 is repeated. They differ from
//!    it by one known event, or by one gap that a misfitting read needs (`realignment`).
//!    If the best pair rests on one strand's repeating a run of one base, that is ignored (`fading`).
//! 4. The pairs are projected onto single sites (`sites`), whose reads are counted (`support`).

mod alignment;
mod assembly;
mod breakpoint;
mod candidates;
mod diplotypes;
mod divergence;
mod dosage;
pub mod duplication;
pub mod early_flank;
mod event;
pub mod fading;
pub mod loose_ends;
mod proposals;
mod realignment;
mod sites;
mod support;

use std::ops::Range;

pub use self::{
    assembly::{Assembled, STEM, assemble, has_inversion, places},
    breakpoint::{Breakpoint, OVERSHOOT, resembles},
    event::Event,
};
use self::{
    candidates::{Candidates, Excerpt},
    diplotypes::Diplotypes,
};
use crate::{
    errors::{ErrorModel, Slippage},
    evidence::{Sighting, Site},
    pile::Pile,
};

/// A stretch of the reference whose variants must be weighed together.
#[derive(Debug, Default)]
pub struct Window {
    /// With a margin on both sides in which nothing seems to vary.
    pub span: Range<i32>,
    /// The length of the longest indel that was seen in it.
    pub longest_gap: i32,
    /// Its plausible SNPs.
    pub snps: Vec<Event>,
    /// The events of each haplotype that was assembled. Some may lie outside it.
    pub assembled: Vec<Vec<Event>>,
    /// The positions of those events that are [guessed](Assembled::Guess).
    pub guesses: Vec<i32>,
    /// Those whose reads may reach into it.
    pub breakpoints: Vec<Breakpoint>,
    /// Whether a minor allele needs a site even if no genotype may have it.
    pub is_mitochondrial: bool,
}

/// What a window's reads came to.
pub struct Verdict {
    /// By position, each with the reads that tell of its phase.
    pub sites: Vec<(Site, Vec<Sighting>)>,
    /// The indexes of the reads that best fit a haplotype with a gap, whose mismatches mean nothing.
    pub realigned: Vec<usize>,
    /// Those of them that fit it well.
    pub explained: Vec<usize>,
}

impl Window {
    /// No window may be longer.
    pub const LONGEST: usize = 700;

    /// Whether a guessed event lies at `position`, or so near that it may be spelt there.
    fn is_guessed_at(&self, position: i32) -> bool {
        self.guesses.iter().any(|guess| guess.abs_diff(position) as usize <= assembly::TIP)
    }

    pub fn weigh(&self, pile: &Pile, model: &ErrorModel) -> Verdict {
        let room = 16 + 2 * self.longest_gap;
        let span = pile.reference.clamp(self.span.start - room..self.span.end + room);
        let mut candidates = Candidates::new(pile, self, span.clone(), &model.calibration);
        for events in &self.assembled {
            let inside = events.iter().filter(|event| self.span.contains(&event.position));
            candidates.add_events(&inside.cloned().collect::<Vec<_>>());
        }
        let mut common = self.snps.clone();
        let proposals = proposals::from_reads(pile, self, span);
        let most = proposals.first().map_or(0, |&(_, reads)| reads);
        for (bases, reads) in proposals {
            let known = candidates.haplotypes.len();
            candidates.add(bases);
            // A rare gap has not widened the window, so it may differ from the true haplotype only
            // beyond the reads' excerpts. Then no read would show either clearly, and both be lost.
            if 20 * reads < most && candidates.mimics_an_earlier(known) {
                candidates.haplotypes.pop();
            }
            let added = candidates.haplotypes[known..].iter().filter(|_| reads > 1);
            common.extend(added.flat_map(|haplotype| haplotype.events.clone()));
        }

        let proposed = candidates.haplotypes.len();
        let mut diplotypes = self.search(&mut candidates, &common, pile, &model.slippage);
        // Each strand may fade, on its own side of a run.
        for _ in 0..2 {
            let best = diplotypes.best(&candidates.haplotypes);
            match fading::without_echoes(&candidates, best, &self.span, pile, model) {
                Some(sound) => candidates = sound,
                None => break,
            }
            candidates.haplotypes.truncate(proposed);
            diplotypes = self.search(&mut candidates, &common, pile, &model.slippage);
        }
        let posteriors = diplotypes.posteriors(&candidates.haplotypes);
        duplication::expose_snps(&mut candidates, &posteriors);
        Verdict {
            sites: sites::sites(self, &candidates, &posteriors, pile, &model.slippage),
            realigned: realigned(&candidates, u32::MAX),
            explained: realigned(&candidates, candidates::MISFIT),
        }
    }

    /// Adds the haplotypes that may be better than the best pair so far, and weighs all pairs.
    fn search(
        &self,
        candidates: &mut Candidates,
        common: &[Event],
        pile: &Pile,
        slippage: &Slippage,
    ) -> Diplotypes {
        let mut diplotypes = Diplotypes::new(candidates, pile, slippage);
        let known = candidates.haplotypes.len();
        if self.snps.len() > 1 {
            let best = diplotypes.best(&candidates.haplotypes);
            divergence::assemble_misfits(candidates, best);
        }
        if candidates.haplotypes.len() > known {
            diplotypes = Diplotypes::new(candidates, pile, slippage);
        }
        let mut explored = None;
        for _ in 0..ROUNDS {
            let (best, known) =
                (diplotypes.best(&candidates.haplotypes), candidates.haplotypes.len());
            if explored.replace(best) != Some(best) {
                polish(candidates, best);
                for host in best {
                    let events = &candidates.haplotypes[host].events;
                    let all = duplication::respellings(events, &self.snps, &pile.reference);
                    all.iter().for_each(|events| candidates.add_events(events));
                }
                add_neighbours(candidates, best, common);
                realignment::explain_misfits(candidates, best);
            }
            if candidates.haplotypes.len() == known {
                break;
            }
            diplotypes = Diplotypes::new(candidates, pile, slippage);
        }
        diplotypes
    }
}

const ROUNDS: usize = 3;

/// The most events that one round tries to add or remove.
const MOST_EVENTS: usize = 10;

/// A long insertion may have been spelt by a single read, errors and all. So each haplotype of `pair`
/// that has an insertion, or many events, is spelt again, by the vote of all its reads.
fn polish(candidates: &mut Candidates, [a, b]: [usize; 2]) {
    for (host, other) in [(a, b), (b, a)] {
        let events = &candidates.haplotypes[host].events;
        if events.len() > diplotypes::ORDINARY || events.iter().any(|event| event.change() > 0) {
            candidates.add(candidates.consensus(host, if other == host { 0 } else { other }));
        }
    }
}

/// Adds what each haplotype of `pair` becomes if it gains or loses one event.
///
/// That finds a haplotype which no one read crosses, and it gives each event its closest rival.
fn add_neighbours(candidates: &mut Candidates, pair: [usize; 2], common: &[Event]) {
    let pair = pair.map(|index| candidates.haplotypes[index].events.clone());
    let mut events: Vec<&Event> = Vec::new();
    for event in pair.iter().flatten().chain(common) {
        if events.len() < MOST_EVENTS && !events.contains(&event) {
            events.push(event);
        }
    }
    for event in events {
        for haplotype in &pair {
            let others = haplotype.iter().filter(|other| !other.excludes(event));
            let gained = Some(event).filter(|event| !haplotype.contains(event));
            let mut neighbour: Vec<Event> = others.chain(gained).cloned().collect();
            neighbour.sort_unstable();
            // One read's error in a best haplotype must not stay for want of room.
            let is_simpler = gained.is_none() && haplotype.len() <= diplotypes::ORDINARY;
            candidates.room +=
                usize::from(is_simpler && candidates.haplotypes.len() >= candidates.room);
            candidates.add_events(&neighbour);
        }
    }
}

/// The reads that best fit a haplotype with a gap, with less than `misfit` beyond their usual errors.
fn realigned(Candidates { reads, haplotypes, .. }: &Candidates, misfit: u32) -> Vec<usize> {
    let is_gapped = |&(index, read): &(usize, &Excerpt)| {
        let best = haplotypes.iter().min_by_key(|haplotype| haplotype.misfits[index]);
        let best = best
            .filter(|it| u32::from(it.misfits[index]).saturating_sub(read.expected_cost) < misfit);
        best.is_some_and(|best| best.events.iter().any(|event| event.change() != 0))
    };
    reads.iter().enumerate().filter(is_gapped).map(|(_, excerpt)| excerpt.read).collect()
}
