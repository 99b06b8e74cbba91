//! Alignments as SAM describes them: CIGARs, and the `NM` and `SA` tags.

use std::io::{Result, Write};

use logstep_align::{Genome, Hit, Operation};

const LETTERS: &[u8] = b"MIDNS";

/// In BAM's encoding, with soft clips.
pub fn words<'a>(hit: &Hit<'a>) -> impl Iterator<Item = u32> + use<'a> {
    let [left, right] = hit.clipped.map(|bases| (bases > 0).then_some(bases << 4 | 4));
    let operations = hit.cigar.iter().map(|operation| match *operation {
        Operation::Match(bases) => bases << 4,
        Operation::Insertion(bases) => bases << 4 | 1,
        Operation::Deletion(bases) => bases << 4 | 2,
    });
    left.into_iter().chain(operations).chain(right)
}

/// Appends the CIGAR as text.
pub fn write(hit: &Hit, out: &mut Vec<u8>) -> Result<()> {
    words(hit).try_for_each(|word| {
        write!(out, "{}{}", word >> 4, char::from(LETTERS[word as usize & 15]))
    })
}

/// Appends one alignment of an `SA` tag. `bases` are the whole read's, as the genome runs there.
pub fn write_split(hit: &Hit, bases: &[u8], genome: &Genome, out: &mut Vec<u8>) -> Result<()> {
    let (contig, mut reference) = (genome.contig_at(hit.start), Vec::new());
    genome.fetch(hit.start..hit.end, &mut reference);
    let edits = edit_distance(&words(hit).collect::<Vec<_>>(), bases, &reference);
    out.extend_from_slice(contig.name);
    write!(out, ",{},{},", hit.start - contig.span.start + 1, if hit.reverse { '-' } else { '+' })?;
    write(hit, out)?;
    write!(out, ",{},{edits};", hit.quality)
}

/// Mismatches, and bases in gaps. `reference` starts where the alignment does.
pub fn edit_distance(cigar: &[u32], mut bases: &[u8], mut reference: &[u8]) -> u32 {
    let mut edits = 0;
    for word in cigar {
        let (length, operation) = (word >> 4, LETTERS.get(*word as usize & 15));
        let own = matches!(operation, Some(b'M' | b'I' | b'S'))
            .then(|| bases.split_off(..length as usize));
        let theirs =
            matches!(operation, Some(b'M' | b'D')).then(|| reference.split_off(..length as usize));
        edits += match (own.flatten(), theirs.flatten()) {
            (Some(own), Some(theirs)) => mismatches(own, theirs),
            _ if matches!(operation, Some(b'S')) => 0,
            _ => length,
        };
    }
    edits
}

/// It counts in bytes, of which a vector holds the most.
fn mismatches(own: &[u8], theirs: &[u8]) -> u32 {
    let count = |(own, theirs): (&[u8], &[u8])| {
        u32::from(own.iter().zip(theirs).fold(0, |sum, (a, b)| sum + u8::from(a != b)))
    };
    own.chunks(u8::MAX.into()).zip(theirs.chunks(u8::MAX.into())).map(count).sum()
}
