//! Takes an allele apart into SNPs and indels, by the code that spells the haplotypes of reads.
//!
//! So an allele gives the same records however its caller has padded it, and whatever other alleles it came with.

use std::{iter, ops::Range};

use logstep_align::Genome;
use smallvec::{SmallVec, smallvec};

use crate::{
    allele::{self, Allele, Kind},
    haplotype::Event,
    pile::Reference,
};

/// An indel is moved by at most so many bases, as in `bcftools norm`.
pub const FARTHEST_SHIFT: u64 = 1000;

/// A SNP or an indel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Atom {
    /// In the genome. An indel's is that of its anchor.
    pub position: u64,
    pub allele: Allele,
}

pub type Atoms = SmallVec<[Atom; 1]>;

impl Atom {
    pub fn place(&self) -> (u64, Kind) {
        (self.position, if self.allele.change() == 0 { Kind::Snp } else { Kind::Indel })
    }
}

/// Those that make `alternate` of the `reference` at `start` of a contig that begins at `floor`. Both are in upper case.
/// There is no answer if it is symbolic, or brings in a letter that is no base.
///
/// An allele that `is_own` has been spelt already: its first base is a SNP's, and the rest an indel's.
pub fn of(
    alleles @ (reference, alternate): (&[u8], &[u8]),
    start: u64,
    (genome, floor): (&Genome, u64),
    is_own: bool,
) -> Option<Atoms> {
    if alternate.is_empty() || !alternate.iter().all(u8::is_ascii_uppercase) {
        return None;
    }
    if let (&[old], &[new]) = alleles {
        let snp = || smallvec![Atom { position: start, allele: Allele::Base(new) }];
        return if old == new { Some(Atoms::new()) } else { allele::is_base(new).then(snp) };
    }
    let room = if is_own { 0 } else { FARTHEST_SHIFT.min(start - floor) };
    let mut around = Reference::default();
    around.load(genome, start, -(room as i32)..reference.len() as i32);
    let events = events(alleles, &around)?;
    let mut records = Event::as_records(&events, &around);
    anchor_on_unknown_bases(&mut records, &around);
    keep_snps_out_of_deletions(&events, &mut records);
    let atom = |Event { position, allele }| Atom {
        position: start.wrapping_add_signed(position.into()),
        allele,
    };
    Some(records.into_iter().map(atom).collect())
}

/// Left-aligns those indels among the `records` whose repeat follows an `N`, as `bcftools norm` does. Reads give none there.
fn anchor_on_unknown_bases(records: &mut [Event], around: &Reference) {
    let first = around.span().start;
    for index in 0..records.len() {
        let Event { position, mut allele } = records[index].clone();
        let Some(anchor) = allele.left_align(around.from(first), (position - first) as usize)
        else {
            continue;
        };
        let moved = Event { position: first + anchor as i32, allele };
        if !allele::is_base(around.at(moved.position))
            && records.iter().all(|it| it.site() != moved.site())
        {
            records[index] = moved;
        }
    }
}

/// If a deletion among the `events` has been moved over a SNP's base, the `records` get the SNPs that it has passed behind it.
/// The reference repeats itself there, so that is the same haplotype.
fn keep_snps_out_of_deletions(events: &[Event], records: &mut [Event]) {
    for (index, deletion) in events.iter().enumerate().filter(|it| it.1.change() < 0) {
        let deleted = records[index].replaced();
        let is_snp_in =
            |it: &Event, span: &Range<i32>| it.change() == 0 && span.contains(&it.position);
        if records.iter().any(|it| is_snp_in(it, &deleted)) {
            let passed = deleted.start..deletion.replaced().start;
            let snps = records.iter_mut().filter(|it| is_snp_in(it, &passed));
            snps.for_each(|it| it.position -= deletion.change());
        }
    }
}

/// The atoms as they lie on the haplotype, if the allele starts at 0 of the reference `around` it.
pub fn events(
    alleles @ (reference, alternate): (&[u8], &[u8]),
    around: &Reference,
) -> Option<Vec<Event>> {
    // The very first base is left out of the alignment, since a gap needs an anchor.
    let (first, haplotype) = (around.span().start, [around.get(i32::MIN..0), alternate].concat());
    let snp = (first == 0 && reference[0] != alternate[0])
        .then(|| Event { position: 0, allele: Allele::Base(alternate[0]) });
    let events = match Event::all(around, first + 1..around.span().end, &haplotype[1..]) {
        Some(rest) => Vec::from_iter(snp.into_iter().chain(rest)),
        None => with_one_gap(alleles, usize::from(first == 0)),
    };
    let is_known = |it: &Event| match &it.allele {
        Allele::Base(base) => allele::is_base(*base),
        indel => indel.inserted().iter().copied().all(allele::is_base),
    };
    events.iter().all(is_known).then_some(events)
}

/// The events of an allele that is too long to align, or touches an `N`. At `least` so many bases lie before its gap.
fn with_one_gap((reference, alternate): (&[u8], &[u8]), least: usize) -> Vec<Event> {
    let paired = reference.len().min(alternate.len());
    let [deleted, inserted] = [reference, alternate].map(|it| it.len() - paired);
    // What a gap after each base adds to the mismatches. The first of the best places is taken.
    let excesses = (0..paired).scan(0, |excess, index| {
        *excess += isize::from(reference[index] != alternate[index])
            - isize::from(reference[index + deleted] != alternate[index + inserted]);
        Some(*excess)
    });
    let places = iter::once(0).chain(excesses).enumerate().skip(least);
    let before = places.min_by_key(|it| it.1).map_or(paired, |it| it.0);

    let snp = |old: usize, new: usize| {
        (reference[old] != alternate[new])
            .then(|| Event { position: old as i32, allele: Allele::Base(alternate[new]) })
    };
    let gap = match (deleted, inserted) {
        (0, 0) => None,
        (_, 0) => Some(Allele::Deletion(deleted as u32)),
        _ => Some(Allele::Insertion(alternate[before..][..inserted].into())),
    };
    let mut events = Vec::from_iter((0..before).filter_map(|it| snp(it, it)));
    events.extend(gap.map(|allele| Event { position: before as i32 - 1, allele }));
    events.extend((before..paired).filter_map(|it| snp(it + deleted, it + inserted)));
    events
}
