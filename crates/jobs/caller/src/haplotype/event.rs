//! The differences of a haplotype from the reference, in the one form that all samples agree on.

use std::ops::Range;

use super::{
    alignment::{self, Gap},
    duplication,
};
use crate::{
    allele::{self, Allele, Kind},
    pile::Reference,
    prior,
    repeat::{Repeat, resemblance},
};

/// A SNP, or an indel by its anchor, as far left as the haplotype's other events let it go.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    pub position: i32,
    pub allele: Allele,
}

impl Event {
    /// The events that turn `span` of the reference into `bases`, unless that is too hard to say.
    pub fn all(reference: &Reference, span: Range<i32>, bases: &[u8]) -> Option<Vec<Self>> {
        let original = reference.get(span.clone());
        let mut events = Vec::new();
        let (mut ours, mut theirs) = (0, 0);
        let end = Gap { position: original.len(), deleted: 0, inserted: 0 };
        for Gap { position, deleted, inserted } in
            alignment::gaps(original, bases)?.into_iter().chain([end])
        {
            let faced = (theirs..position).zip(&bases[ours..]);
            events.extend(faced.filter(|&(index, &base)| original[index] != base).map(
                |(index, &base)| Self {
                    position: span.start + index as i32,
                    allele: Allele::Base(base),
                },
            ));
            ours += position - theirs;
            let allele = match (deleted, inserted) {
                (0, 0) => break,
                (0, _) => Allele::Insertion(bases[ours..ours + inserted].to_vec()),
                _ => Allele::Deletion(deleted as u32),
            };
            events.push(Self { position: span.start + position as i32 - 1, allele });
            (ours, theirs) = (ours + inserted, position + deleted);
        }
        events.iter().all(|event| event.can_be_written(reference)).then_some(events)
    }

    /// What `events` make of `span` of the reference, unless they overlap or reach outside it.
    pub fn apply(events: &[Self], reference: &Reference, span: Range<i32>) -> Option<Vec<u8>> {
        let (mut bases, mut done) = (Vec::with_capacity(span.len() + 16), span.start);
        for event in events {
            let replaced = event.replaced();
            if replaced.start < done || replaced.end > span.end {
                return None;
            }
            bases.extend_from_slice(reference.get(done..replaced.start));
            match &event.allele {
                Allele::Base(base) => bases.push(*base),
                allele => bases.extend_from_slice(allele.inserted()),
            }
            done = replaced.end;
        }
        bases.extend_from_slice(reference.get(done..span.end));
        Some(bases)
    }

    /// The events of one haplotype as a VCF has them. There each indel is left-aligned against the
    /// reference alone, past any other event, so that every sample has one record for it.
    pub fn as_records(events: &[Self], reference: &Reference) -> Vec<Self> {
        let mut records: Vec<Self> = Vec::with_capacity(events.len());
        for event in events {
            let mut moved = event.clone().left_aligned(reference).unwrap_or_else(|| event.clone());
            // A haplotype has one allele at a site. An insertion can make way for a deletion, by
            // following the deleted bases. Otherwise the second to get there stays behind.
            if let Some(rival) = records.iter_mut().find(|it| it.site() == moved.site()) {
                let after = Self { position: moved.replaced().end - 1, ..rival.clone() };
                let can_follow = |it: &Self| rival.change() > 0 && it.position > moved.position;
                match after.left_aligned(reference).filter(can_follow) {
                    Some(after) => *rival = after,
                    None => moved = event.clone(),
                }
            }
            records.push(moved);
        }
        let snps: Vec<_> =
            records.iter_mut().filter_map(|it| it.cut_at_origin(reference)).collect();
        records.extend(snps);
        records
    }

    /// No record crosses a circle's origin. So a deletion that does is moved past it, if its repeat
    /// allows, and is otherwise cut there. A part at the contig's start keeps the first base as its
    /// anchor, and so may need a SNP there, which is returned.
    fn cut_at_origin(&mut self, reference: &Reference) -> Option<Self> {
        let ([first, end], deleted) = (reference.circle_ends()?, self.replaced());
        let origin =
            [first, end].into_iter().find(|it| self.change() < 0 && deleted.contains(it))?;
        let is_repeated =
            |position| reference.at(position) == reference.at(position - self.change());
        if (deleted.start..=origin).all(is_repeated) {
            self.position = origin;
            return None;
        }
        if origin == end && deleted.start < end {
            self.allele = Allele::Deletion((end - deleted.start) as u32);
            return None;
        }
        *self = Self { position: origin, allele: Allele::Deletion((deleted.end - origin) as u32) };
        let base = reference.at(deleted.end);
        (base != reference.at(origin) && allele::is_base(base))
            .then_some(Self { position: origin, allele: Allele::Base(base) })
    }

    /// The same change, as far left as it can go, if a VCF can have it there.
    pub fn left_aligned(mut self, reference: &Reference) -> Option<Self> {
        let start = reference.span().start;
        let anchor =
            self.allele.left_align(reference.from(start), (self.position - start) as usize)?;
        self.position = start + anchor as i32;
        self.can_be_written(reference).then_some(self)
    }

    /// The site whose allele it is.
    pub fn site(&self) -> (i32, Kind) {
        (self.position, if let Allele::Base(_) = self.allele { Kind::Snp } else { Kind::Indel })
    }

    /// The positions whose bases it takes away.
    pub fn replaced(&self) -> Range<i32> {
        match self.allele {
            Allele::Base(_) => self.position..self.position + 1,
            _ => self.position + 1..self.position + 1 + self.allele.deleted() as i32,
        }
    }

    /// An indel's repeat, from its anchor to the first position beyond.
    pub fn repeat(&self, reference: &Reference) -> Range<i32> {
        let Range { start, end } = self.replaced();
        let tract = Repeat::of(&self.allele, reference.from(start)).tract as i32;
        self.position..end.max(start + tract) + 1
    }

    /// The same with its impure ends: as far as the reference resembles itself when shifted by the
    /// indel's length.
    pub fn impure_repeat(&self, reference: &Reference) -> Range<i32> {
        let (shift, Range { start, end }) = (self.change().abs(), self.repeat(reference));
        let is_repeated =
            |position: i32, by: i32| reference.at(position) == reference.at(position + by);
        let left = resemblance(|step| is_repeated(start - step, shift));
        let right = resemblance(|step| is_repeated(end - 1 + step, -shift));
        start - left..end + right
    }

    /// How many bases longer it makes a haplotype.
    pub fn change(&self) -> i32 {
        self.allele.change()
    }

    /// Whether one haplotype cannot have both.
    pub fn excludes(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.replaced(), other.replaced());
        self.site() == other.site() || (ours.start < theirs.end && theirs.start < ours.end)
    }

    /// The odds against it in decibels, before any read is seen.
    pub fn prior(&self, reference: &Reference) -> f64 {
        prior::decibels(&self.allele, reference.from(self.position))
            + duplication::odds_against_difference(self, reference)
    }

    /// Whether a VCF can have it: its bases are known, and lie in one contig.
    pub fn can_be_written(&self, reference: &Reference) -> bool {
        let letters = match &self.allele {
            Allele::Base(base) => std::slice::from_ref(base),
            allele => allele.inserted(),
        };
        letters.iter().chain([&reference.at(self.position)]).all(|&base| allele::is_base(base))
            && reference.is_contiguous(self.position..self.replaced().end)
    }
}
