//! The candidate haplotypes of a window, and how well each read fits each.
//!
//! A read is laid on a haplotype without gaps, at each of the few offsets that its own alignment and
//! the haplotype's gaps suggest. That is enough, because every gap that a read has makes a
//! haplotype of its own. Slips are accounted for later, between haplotypes.

use std::ops::Range;

use smallvec::SmallVec;

use super::{Window, duplication, event::Event};
use crate::{
    allele::{self, BASES},
    errors::Calibration,
    pile::{Pile, Read, Reference, Spelling},
};

/// More than one wrong base costs, in decibels.
pub const MISFIT: u32 = 65;

/// A read shows an allele if it fits that one better than all others by this many decibels.
pub const CLEAR: u16 = 8;

/// A window's reads and haplotypes. The first haplotype is the reference.
pub struct Candidates<'a> {
    pub reference: &'a Reference,
    /// What the haplotypes stand for: the window, and room for reads that reach out of it.
    pub span: Range<i32>,
    pub reads: Vec<Excerpt>,
    pub haplotypes: Vec<Haplotype>,
    /// The most haplotypes that it takes.
    pub room: usize,
    /// Whether one strand's [echoes](super::fading) are ignored. It can then show only the other alleles.
    pub has_faded: bool,
    /// The bases of all reads, and what it costs in decibels if each is wrong.
    bases: Vec<u8>,
    costs: Vec<u8>,
}

/// The part of a read that lies in the window.
#[derive(Clone)]
pub struct Excerpt {
    /// Its index in the pile.
    pub read: usize,
    /// What its errors should cost, in decibels.
    pub expected_cost: u32,
    /// The bases of its clips that lie outside the window, on each side.
    pub hidden: [i32; 2],
    bases: Range<usize>,
    diagonals: SmallVec<[i32; 4]>,
    /// The indexes of the bases that both its mates have, if neither has all.
    pub overlap: Option<Range<usize>>,
}

/// One version of the window.
#[derive(Clone)]
pub struct Haplotype {
    pub bases: Vec<u8>,
    /// In order.
    pub events: Vec<Event>,
    /// The same, [as a VCF has them](Event::as_records).
    pub records: Vec<Event>,
    /// The odds against each event, in decibels.
    pub priors: SmallVec<[f64; 4]>,
    /// For each read, the decibels of the errors that it must have if it is a copy of this.
    pub misfits: Vec<u16>,
    /// The bases that it has twice in a row, by [long duplications](duplication).
    pub duplicated: usize,
    /// Whether it adds several copies of one stretch, not all of them exact.
    pub has_unlike_copies: bool,
    /// The reads that fit either copy, and so had twice the chance to be sequenced.
    pub doubled_reads: Vec<usize>,
}

impl<'a> Candidates<'a> {
    /// The [room](Self::room) that a window starts with.
    const ROOM: usize = 48;

    /// The reads of `window`, with the reference over `span` as the only haplotype.
    pub fn new(pile: &'a Pile, window: &Window, span: Range<i32>, model: &Calibration) -> Self {
        let (reads, haplotypes, has_faded, bases, costs) = Default::default();
        let mut this = Self {
            reference: &pile.reference,
            span,
            reads,
            haplotypes,
            room: Self::ROOM,
            has_faded,
            bases,
            costs,
        };
        let mut spelling = Spelling::default();
        for (index, read) in pile.over(window.span.clone()) {
            let breakpoints = window.breakpoints.iter();
            let own = breakpoints.fold(window.span.clone(), |own, it| it.trim(index, own));
            let hidden = match own == window.span {
                true => read.clips_outside(&own),
                false => [0; 2],
            };
            pile.spell(read, own, &mut spelling);
            if spelling.bases.is_empty() {
                continue;
            }
            let bases = this.bases.len()..this.bases.len() + spelling.bases.len();
            this.bases.extend_from_slice(&spelling.bases);
            let qualities = spelling.qualities.iter().zip(&spelling.corrections);
            let costs = qualities.map(|(&it, &by)| COSTS[usize::from(model.in_context(it, by))]);
            this.costs.extend(costs.clone().map(|[cost, _]| cost));
            let expected_cost = costs.map(|[_, expected]| u32::from(expected)).sum::<u32>() / 16;
            let diagonals = spelling.diagonals.clone();
            let overlap =
                overlap(read, &diagonals).filter(|it| 0 < it.start && it.end < bases.len());
            this.reads.push(Excerpt {
                read: index,
                expected_cost,
                hidden,
                bases,
                diagonals,
                overlap,
            });
        }
        this.add(pile.reference.get(this.span.clone()).to_vec());
        this
    }

    /// Adds the haplotype that has `events`, which may be in any form.
    pub fn add_events(&mut self, events: &[Event]) {
        if self.haplotypes.iter().all(|known| known.events != events)
            && let Some(bases) = Event::apply(events, self.reference, self.span.clone())
        {
            self.add(bases);
        }
    }

    /// Adds a haplotype, unless it is known or there is no room.
    pub fn add(&mut self, bases: Vec<u8>) {
        let known = &self.haplotypes;
        if known.len() >= self.room || known.iter().any(|known| known.bases == bases) {
            return;
        }
        let Some(events) = Event::all(self.reference, self.span.clone(), &bases) else { return };
        self.push(bases, events);
    }

    /// The same reads and haplotypes, if some bases count for nothing: each by its read, and its index there.
    /// There is nothing if none of them counted.
    pub fn ignoring(&self, bases: impl Iterator<Item = (usize, usize)>) -> Option<Self> {
        let mut costs = self.costs.clone();
        bases.for_each(|(read, index)| costs[self.reads[read].bases.start + index] = 0);
        (costs != self.costs).then(|| {
            let (span, reads, bases) = (self.span.clone(), self.reads.clone(), self.bases.clone());
            let mut this = Self {
                span,
                reads,
                haplotypes: Vec::new(),
                has_faded: true,
                bases,
                costs,
                ..*self
            };
            let has_changed = |&read: &usize| self.text(read).1 != this.text(read).1;
            let changed = Vec::from_iter((0..self.reads.len()).filter(has_changed));
            for old in &self.haplotypes {
                if old.duplicated > 0 {
                    this.push(old.bases.clone(), old.events.clone());
                    continue;
                }
                let (mut new, shifts) = (old.clone(), shifts(&old.events, self.reference));
                for &read in changed.iter().filter(|&&read| old.misfits[read] > 0) {
                    new.misfits[read] = this.place(&this.reads[read], &old.bases, &shifts).0;
                }
                this.haplotypes.push(new);
            }
            this
        })
    }

    fn push(&mut self, bases: Vec<u8>, events: Vec<Event>) {
        let shifts = shifts(&events, self.reference);
        let mut misfits: Vec<_> =
            self.reads.iter().map(|read| self.place(read, &bases, &shifts).0).collect();
        let (duplicated, mut doubled_reads) =
            (duplication::bases(&events, self.reference), Vec::new());
        for (index, read) in self.reads.iter().enumerate().filter(|_| duplicated > 0) {
            let all = self.placements(read, 0..read.bases.len(), &bases, &shifts);
            let best: SmallVec<[_; 4]> = all.filter(|it| it.0 == misfits[index]).collect();
            doubled_reads.extend(best.iter().any(|it| it.1 != best[0].1).then_some(index));
            misfits[index] = misfits[index].min(self.misfit_apart(read, &bases, &shifts));
        }
        let priors = events.iter().map(|event| event.prior(self.reference)).collect();
        let has_unlike_copies =
            events.iter().any(|event| duplication::unlike_copies(event, self.reference) > Some(1));
        self.haplotypes.push(Haplotype {
            bases,
            records: Event::as_records(&events, self.reference),
            events,
            priors,
            misfits,
            duplicated,
            has_unlike_copies,
            doubled_reads,
        });
    }

    /// Whether haplotype `index` exists, and no read tells it from one of those before it.
    pub fn mimics_an_earlier(&self, index: usize) -> bool {
        let (earlier, [haplotype, ..]) = self.haplotypes.split_at(index) else { return false };
        earlier.iter().any(|other| {
            other.misfits.iter().zip(&haplotype.misfits).all(|(a, b)| a.abs_diff(*b) < CLEAR)
        })
    }

    /// The reads that fit none of these haplotypes.
    pub fn misfits(&self, hosts: &[usize]) -> impl Iterator<Item = usize> {
        (0..self.reads.len()).filter(|&read| {
            let least = self.reads[read].expected_cost + MISFIT;
            hosts.iter().all(|&host| u32::from(self.haplotypes[host].misfits[read]) >= least)
        })
    }

    /// A read's bases, and the cost of each if it is wrong.
    pub fn text(&self, read: usize) -> (&[u8], &[u8]) {
        let bases = self.reads[read].bases.clone();
        (&self.bases[bases.clone()], &self.costs[bases])
    }

    /// Haplotype `host` as spelt by the vote of the reads that fit it better than `rival`.
    pub fn consensus(&self, host: usize, rival: usize) -> Vec<u8> {
        let (host, rival) = (&self.haplotypes[host], &self.haplotypes[rival]);
        let (shifts, mut votes) =
            (shifts(&host.events, self.reference), vec![[0u32; 4]; host.bases.len()]);
        for (index, read) in self.reads.iter().enumerate() {
            if host.misfits[index] < rival.misfits[index] {
                let (bases, costs) = self.text(index);
                let offset = self.place(read, &host.bases, &shifts).1;
                for (votes, (&base, &cost)) in
                    votes[offset..].iter_mut().zip(bases.iter().zip(costs))
                {
                    votes[usize::from(allele::code(base))] += u32::from(cost);
                }
            }
        }
        let elect = |(&old, votes): (&u8, [u32; 4])| {
            let (most, base) = votes.into_iter().zip(BASES).max().unwrap_or_default();
            if allele::is_base(old) && most > votes[usize::from(allele::code(old))] {
                base
            } else {
                old
            }
        };
        host.bases.iter().zip(votes).map(elect).collect()
    }

    /// The positions that `read` covers when laid on `haplotype`, counted so that `position` is where
    /// the reference has it.
    pub fn lay(&self, read: &Excerpt, haplotype: &Haplotype, position: i32) -> Range<i32> {
        let earlier = haplotype.events.iter().filter(|event| event.position < position);
        let origin = self.span.start - earlier.map(Event::change).sum::<i32>();
        let offset =
            self.place(read, &haplotype.bases, &shifts(&haplotype.events, self.reference)).1;
        let start = origin + offset as i32;
        start..start + read.bases.len() as i32
    }

    /// The least misfit of a read on a haplotype, and the offset at which it has that.
    fn place(&self, read: &Excerpt, haplotype: &[u8], shifts: &[i32]) -> (u16, usize) {
        let mut best = (u16::MAX, 0);
        for placement in self.placements(read, 0..read.bases.len(), haplotype, shifts) {
            best = best.min(placement);
            if best.0 == 0 {
                break;
            }
        }
        best
    }

    /// The misfit of a merged read's mates, each placed on its own. Mates from the two copies of a
    /// duplication seem to overlap, and once merged they look like a read that crosses a single copy.
    fn misfit_apart(&self, read: &Excerpt, haplotype: &[u8], shifts: &[i32]) -> u16 {
        let Some(overlap) = &read.overlap else { return u16::MAX };
        let misfit = |mate| {
            let all = self.placements(read, mate, haplotype, shifts);
            all.map(|(misfit, _)| misfit).min().unwrap_or(u16::MAX)
        };
        misfit(0..overlap.end).saturating_add(misfit(overlap.start..read.bases.len()))
    }

    /// Each way to lay `part` of a read on a haplotype: its misfit, and its offset.
    fn placements(
        &self,
        read: &Excerpt,
        part: Range<usize>,
        haplotype: &[u8],
        shifts: &[i32],
    ) -> impl Iterator<Item = (u16, usize)> {
        let [bases, costs] =
            [&self.bases, &self.costs].map(|all| &all[read.bases.clone()][part.clone()]);
        let origin = self.span.start - part.start as i32;
        let offsets = read
            .diagonals
            .iter()
            .flat_map(move |diagonal| shifts.iter().map(move |shift| diagonal - origin + shift));
        offsets.filter_map(move |offset| {
            let offset = usize::try_from(offset).ok()?;
            Some((
                mismatch_cost(bases, costs, haplotype.get(offset..offset + bases.len())?),
                offset,
            ))
        })
    }
}

/// The indexes of the bases that both mates have, in a spelling of a merged `read` with these `diagonals`.
/// Gives nothing if each mate has the whole molecule.
fn overlap(read: &Read, diagonals: &[i32]) -> Option<Range<usize>> {
    let (length, first, last) =
        (read.mate_length()? as i32, *diagonals.first()?, *diagonals.last()?);
    // Each mate is measured from its outer end, so the reverse one starts later by any insertion.
    let reverse_start = read.span.end - length + (first - last).max(0);
    let [start, end] =
        [reverse_start, read.span.start + length].map(|it| (it - first).max(0) as usize);
    (read.span.start < reverse_start).then_some(start.min(end)..end)
}

/// How far a base of the reference has moved, before the first gap of `events` and after each.
/// A base that is copied several times has moved to each copy, also within a repeat's further units.
fn shifts(events: &[Event], reference: &Reference) -> SmallVec<[i32; 4]> {
    let mut shifts = SmallVec::from_slice(&[0]);
    for event in events.iter().filter(|event| event.change() != 0) {
        let steps = duplication::copies(event, reference).max().unwrap_or(1) as i32;
        for _ in 0..steps {
            shifts.push(shifts[shifts.len() - 1] + event.change() / steps);
        }
    }
    shifts
}

/// The sum of the `costs` of those `bases` that differ from what they face.
fn mismatch_cost(bases: &[u8], costs: &[u8], faced: &[u8]) -> u16 {
    let each = bases.iter().zip(faced).zip(costs);
    let sum = each.map(|((a, b), &cost)| u16::from(if a == b { 0 } else { cost }));
    // No window is long enough to wrap this round.
    sum.fold(0, u16::wrapping_add)
}

/// For each quality, the decibels by which a base is likelier right than any one wrong letter, and
/// the mean of that cost in sixteenths.
static COSTS: std::sync::LazyLock<[[u8; 2]; 256]> = std::sync::LazyLock::new(|| {
    use crate::errors::{chance, phred};
    std::array::from_fn(|quality| {
        let wrong = chance(quality.min(55) as f64).min(0.75);
        let cost = phred(wrong / 3.0 / (1.0 - wrong));
        [cost.round() as u8, (16.0 * wrong * cost).round() as u8]
    })
});
