//! Alignments as the text of SAM's tags: CIGARs, and the parts of `SA`.

use std::io::{Result, Write};

use logstep_align::{Genome, Hit, Operation};

use super::value::Placement;

/// Appends the CIGAR, with soft clips.
pub fn write(hit: &Hit, out: &mut Vec<u8>) {
    let [left, right] = hit.clipped.map(|bases| (bases > 0).then_some((bases, b'S')));
    let operations = hit.cigar.iter().map(|operation| match *operation {
        Operation::Match(bases) => (bases, b'M'),
        Operation::Insertion(bases) => (bases, b'I'),
        Operation::Deletion(bases) => (bases, b'D'),
    });
    for (bases, letter) in left.into_iter().chain(operations).chain(right) {
        out.extend_from_slice(itoa::Buffer::new().format(bases).as_bytes());
        out.push(letter);
    }
}

/// Gives the clips of a read that has this `placement`, and replaces `operations` with the rest of its CIGAR.
#[inline(always)]
pub fn read(placement: &Placement, operations: &mut Vec<Operation>) -> Option<[u32; 2]> {
    let (mut clipped, mut bases) = ([0; 2], 0u32);
    operations.clear();
    if placement.cigar.is_empty() {
        operations.push(Operation::Match(placement.length));
    }
    for &letter in placement.cigar {
        if letter.is_ascii_digit() {
            bases = bases.checked_mul(10)?.checked_add((letter - b'0').into())?;
            continue;
        }
        match (letter, std::mem::take(&mut bases)) {
            (b'S', bases) => clipped[usize::from(!operations.is_empty())] = bases,
            (b'M', bases) => operations.push(Operation::Match(bases)),
            (b'I', bases) => operations.push(Operation::Insertion(bases)),
            (b'D', bases) => operations.push(Operation::Deletion(bases)),
            _ => return None,
        }
    }
    Some(clipped)
}

/// Appends one alignment of an `SA` tag, which has so many `edits`.
pub fn write_split(hit: &Hit, edits: usize, genome: &Genome, out: &mut Vec<u8>) -> Result<()> {
    let contig = genome.contig_at(hit.start);
    out.extend_from_slice(contig.name);
    write!(out, ",{},{},", hit.start - contig.span.start + 1, if hit.reverse { '-' } else { '+' })?;
    write(hit, out);
    write!(out, ",{},{edits};", hit.quality)
}
