//! Finishes contigs that stop where an amplicon's reads all end.
//!
//! In a sheared library, some read always goes further, so a contig that does not return to the reference
//! has left it for good. In an amplicon, it may only have run out of bases. What the reads do have is then
//! tried in turn:
//!
//! 1. Its last few bases are back on the reference.
//! 2. It overlaps a contig that the other mates have grown towards it.
//! 3. It is the start of an insertion whose rest no read has. That is called with the bases that were
//!    read, and is imprecise.

use std::{collections::BTreeSet, ops::Range};

use super::{
    assembly::{Assembled, REACH, TIP, places},
    breakpoint::{self, Breakpoint},
    event::Event,
};
use crate::pile::{Pile, Read, Side};

/// So many bases tell one place among those within reach.
const TELLING: usize = 12;

/// So many are enough where only one place is in question.
const CONFIRMING: usize = 6;

/// So many join two contigs, which may overlap by any of several lengths.
const JOINING: usize = 8;

const LONGEST_PRIMER: usize = 30;

/// A contig with which most of its reads end.
pub struct LooseEnd {
    /// The side on which its reads are clipped.
    pub side: Side,
    pub edge: i32,
    /// Its bases beyond the edge, from the nearest on.
    pub clip: Vec<u8>,
    /// What it is if it cannot be finished.
    pub breakpoint: Option<Breakpoint>,
}

/// Whether many of these `seeds` are clipped between their primer and their mate. At a molecule's outer
/// ends, a clip is a primer's tail or an adapter. Just after the primer, it is from another place.
pub fn lie_within_amplicon(pile: &Pile, seeds: &[&Read], side: Side) -> bool {
    let edge = seeds[0].edge(side);
    let beyond = match side {
        Side::Left => edge - REACH..edge - TIP as i32,
        Side::Right => edge + TIP as i32..edge + REACH,
    };
    let reads = pile.over(pile.reference.clamp(beyond.clone())).map(|(_, read)| read);
    let aligned = reads.filter(|it| it.span.start < beyond.end && beyond.start < it.span.end);
    let fragments = BTreeSet::from_iter(aligned.map(|read| read.fragment));
    let is_inside =
        |it: &&&Read| it.span.len() > LONGEST_PRIMER && fragments.contains(&it.fragment);
    4 * seeds.iter().filter(is_inside).count() >= seeds.len()
}

/// Adds what its loose `ends` come to, to all else that a pile's clips have been `assembled` into.
pub fn finish(pile: &Pile, assembled: &mut Vec<Assembled>, ends: &[LooseEnd]) {
    let mut unfinished = Vec::new();
    let facing = |end: &LooseEnd| {
        let (side, edge) = (end.side, end.edge);
        ends.iter().filter(move |it| it.side != side && (it.edge - edge).abs() <= TIP as i32)
    };
    for end in ends {
        let joined = || facing(end).find_map(|other| end.joined(other, pile, JOINING));
        match end.returned(pile).or_else(joined) {
            Some(events) => assembled.push(Assembled::Haplotype(events)),
            None => unfinished.push(end),
        }
    }
    // The other mates may have the whole of it.
    unfinished.retain(|end| !assembled.iter().any(|it| end.is_part_of(it, pile)));
    for end in unfinished {
        let joined = facing(end).filter_map(|other| end.joined(other, pile, 0));
        let is_insertion = |events: &Vec<Event>| matches!(&events[..], [only] if only.change() > 0);
        let guess = joined.chain(end.inserted(pile, 0)).find(is_insertion);
        let guess = guess.filter(|_| end.is_foreign(pile));
        let breakpoint = end.breakpoint.clone().map(Assembled::Breakpoint);
        assembled.extend(guess.map(Assembled::Guess).or(breakpoint));
    }
}

impl LooseEnd {
    fn is_part_of(&self, assembled: &Assembled, pile: &Pile) -> bool {
        let Assembled::Haplotype(events) = assembled else { return false };
        Event::apply(events, &pile.reference, self.span(pile)).is_some_and(|bases| {
            self.turned(bases).windows(self.clip.len()).any(|it| it == self.clip)
        })
    }

    /// Its events, if its last bases are those of the reference.
    fn returned(&self, pile: &Pile) -> Option<Vec<Event>> {
        let (reference, edge) = self.reference(pile);
        if let Some(tip) = self.clip.last_chunk::<TELLING>()
            && let [place] = places(tip, &reference)[..]
        {
            return self
                .events(pile, &[&reference[..edge], &self.clip, &reference[place + TELLING..]]);
        }
        self.inserted(pile, CONFIRMING)
    }

    /// Its clip as an insertion, but for its last bases that go on from the edge, if they are the `least` or more.
    fn inserted(&self, pile: &Pile, least: usize) -> Option<Vec<Event>> {
        let (reference, edge) = self.reference(pile);
        let (before, after) = reference.split_at(edge);
        let longest = after.len().min(self.clip.len());
        let shared = (least..=longest).rev().find(|&it| self.clip.ends_with(&after[..it]))?;
        self.events(pile, &[before, &self.clip, &after[shared..]])
    }

    /// The events of it and the `other`, laid over each other as far as they agree, if that is the `least` or more.
    fn joined(&self, other: &Self, pile: &Pile, least: usize) -> Option<Vec<Event>> {
        let (reference, edge) = self.reference(pile);
        let apart =
            if self.side == Side::Left { self.edge - other.edge } else { other.edge - self.edge };
        let ours = [&reference[..edge], &self.clip].concat();
        let mut theirs = Vec::from_iter(other.clip.iter().rev().copied());
        theirs.extend(reference.get(edge.checked_add_signed(apart as isize)?..)?);
        let longest = theirs.len().min(self.clip.len() + other.clip.len());
        let shared = (least..=longest).rev().find(|&it| ours.ends_with(&theirs[..it]))?;
        self.events(pile, &[&ours, &theirs[shared..]])
    }

    /// Whether its clip is too unlike the reference for small variants to explain it.
    fn is_foreign(&self, pile: &Pile) -> bool {
        let (reference, edge) = self.reference(pile);
        let differences = self.clip.iter().zip(&reference[edge..]).filter(|(a, b)| a != b).count();
        self.clip.len() >= CONFIRMING
            && 2 * differences >= self.clip.len()
            && !breakpoint::resembles(&self.clip, &reference[edge..])
    }

    /// The reference within reach, turned to run as the clip does, and the index of the edge in it.
    fn reference(&self, pile: &Pile) -> (Vec<u8>, usize) {
        let span = self.span(pile);
        let edge =
            if self.side == Side::Left { span.end - self.edge } else { self.edge - span.start };
        let edge = (edge.max(0) as usize).min(span.len());
        (self.turned(pile.reference.get(span).to_vec()), edge)
    }

    /// The events that turn [that](Self::reference) into these `parts`.
    fn events(&self, pile: &Pile, parts: &[&[u8]]) -> Option<Vec<Event>> {
        Event::all(&pile.reference, self.span(pile), &self.turned(parts.concat()))
    }

    fn turned(&self, mut bases: Vec<u8>) -> Vec<u8> {
        if self.side == Side::Left {
            bases.reverse();
        }
        bases
    }

    fn span(&self, pile: &Pile) -> Range<i32> {
        pile.reference.clamp(self.edge - REACH..self.edge + REACH)
    }
}
