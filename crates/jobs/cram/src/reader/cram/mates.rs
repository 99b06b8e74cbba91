//! What a record leaves unsaid of a mate that is in the same slice. It is worked out as htslib does.

use crate::{StoredMate, flags};

/// A record, as its mate sees it.
#[derive(Clone, Copy)]
pub struct Outline {
    pub flags: u16,
    pub contig: i32,
    /// From 0.
    pub start: i64,
    pub end: i64,
    /// The place in the slice of the next record of its template, which is a later one.
    pub next: Option<u32>,
}

/// A record's mate, and the flags that describe it.
pub type Link = (StoredMate, u16);

/// That of each of a slice's `records`, unless it states its own.
pub fn link(records: &[Outline]) -> Vec<Option<Link>> {
    let mut links = vec![None; records.len()];
    let mut chain = Vec::new();
    for first in 0..records.len() {
        // A record is in one chain only, whatever a file says, so that this takes linear time.
        let unlinked = |place: &usize| links.get(*place).is_some_and(Option::is_none);
        let next = |&place: &usize| Some(records[place].next? as usize).filter(unlinked);
        chain.clear();
        chain.extend(std::iter::successors(Some(first).filter(unlinked), next));
        if chain.len() < 2 {
            continue;
        }
        let length_of = lengths(records, &chain);
        for (&place, &next) in chain.iter().zip(chain.iter().cycle().skip(1)) {
            let (own, mate) = (&records[place], &records[next]);
            let template_length = match (own.flags | mate.flags) & flags::UNMAPPED {
                0 => length_of(own),
                _ => 0,
            };
            let flags = (mate.flags & (flags::UNMAPPED | flags::REVERSE)) << 1;
            let mate =
                StoredMate { contig: mate.contig, start: mate.start as u32, template_length };
            links[place] = Some((mate, flags));
        }
    }
    links
}

/// The length of the template of a `chain` of records, as each of them states it.
fn lengths(records: &[Outline], chain: &[usize]) -> impl Fn(&Outline) -> i32 + use<> {
    let (first, all) = (&records[chain[0]], || chain.iter().map(|&it| &records[it]));
    let start = all().map(|it| it.start).fold(first.start, i64::min);
    let end = all().map(|it| it.end).fold(first.end, i64::max);
    let length = if all().all(|it| it.contig == first.contig) { end - start } else { 0 };
    let is_tied = all().filter(|it| it.start == start).count() > 1;
    move |record| {
        let wins_tie = record.flags & flags::FIRST_OF_PAIR != 0;
        (if record.start == start && (!is_tied || wins_tie) { length } else { -length }) as i32
    }
}
