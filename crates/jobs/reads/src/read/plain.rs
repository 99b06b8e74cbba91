//! A read with every base and quality, for bcftools, which realigns them.

use std::{io::Write, ops::Range};

use anyhow::Result;
use logstep_align::Operation;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Aligned, Written, append};
use crate::allele;

/// A plain read's body: the fields of SAM.
#[derive(Serialize, Deserialize)]
pub struct Body<'a> {
    flags: u16,
    cigar: Vec<(u32, u8)>,
    /// From the read's start, if the pair is proper.
    mate_start: i64,
    template_length: i64,
    bases: &'a [u8],
    qualities: &'a [u8],
    /// A hash, by which bcftools finds mates that overlap.
    name: [u8; NAME_BYTES],
}

/// The last bytes of a body, which say nothing of what was read.
pub const NAME_BYTES: usize = 8;

/// Appends `read` to `out`, under a `name` that its mate must have too.
pub fn write(read: &Aligned, name: &[u8], out: &mut Vec<u8>) -> Result<Written> {
    let hit = &read.hit;
    let (mut bases, mut qualities) = (Vec::new(), Vec::new());
    read.orient(&mut bases, &mut qualities);
    bases.iter_mut().filter(|base| !allele::is_base(**base)).for_each(|base| *base = b'N');

    let aligned = hit.cigar.iter().map(|operation| match *operation {
        Operation::Match(length) => (length, b'M'),
        Operation::Insertion(length) => (length, b'I'),
        Operation::Deletion(length) => (length, b'D'),
    });
    let [left, right] = hit.clipped.map(|length| (length > 0).then_some((length, b'S')));
    let (mate_start, template_length) = read.mate.filter(|_| hit.proper).map_or((0, 0), |mate| {
        let length = (hit.end.max(mate.end) - hit.start.min(mate.start)) as i64;
        (mate.start as i64 - hit.start as i64, if hit.reverse { -length } else { length })
    });
    let body = Body {
        name: xxh3_64(name).to_le_bytes(),
        flags: flags(read),
        cigar: left.into_iter().chain(aligned).chain(right).collect(),
        mate_start,
        template_length,
        bases: &bases,
        qualities: &qualities,
    };
    read.envelope().write(hit.start, out)?;
    append(&body, out)?;
    Ok(Written { span: hit.start..hit.end })
}

/// What the plain `body` has within `part`: the offsets that this covers, and a body in which the
/// rest is clipped. It neither starts nor ends with a gap, so there may be nothing.
pub fn cut(body: &[u8], part: Range<u16>) -> Result<Option<(Range<u16>, Vec<u8>)>> {
    let mut body = Body::parse(body)?;
    let (mut offset, mut bases) = (0, 0);
    // From the first match within the part: its offset and the bases before it, and the operations.
    let (mut first, mut cigar) = (None, Vec::new());
    // The same as of the last match's end, and the number of operations by then.
    let mut last = (0, 0, 0);
    for &(length, letter) in &body.cigar {
        let shown = offset.max(part.start.into())..(offset + length).min(part.end.into());
        if letter == b'M' && !shown.is_empty() {
            first.get_or_insert((shown.start, bases + shown.start - offset));
            cigar.push((shown.end - shown.start, letter));
            last = (shown.end, bases + shown.end - offset, cigar.len());
        } else if first.is_some() {
            cigar.push((length, letter));
        }
        offset += length * u32::from(b"MD".contains(&letter));
        bases += length * u32::from(letter != b'D');
    }
    let (Some((start, before)), (end, through, operations)) = (first, last) else {
        return Ok(None);
    };
    cigar.truncate(operations);
    let [left, right] = [before, bases - through].map(|it| (it > 0).then_some((it, b'S')));
    body.cigar = left.into_iter().chain(cigar).chain(right).collect();
    body.mate_start -= i64::from(start);
    Ok(Some((start as u16..end as u16, postcard::to_stdvec(&body)?)))
}

impl<'a> Body<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        Ok(postcard::from_bytes(bytes)?)
    }

    /// Writes its line of SAM, at `position` of `contig`.
    pub fn write_sam(
        &self,
        contig: &str,
        position: u64,
        mapping_quality: u8,
        out: &mut impl Write,
    ) -> std::io::Result<()> {
        let name = u64::from_le_bytes(self.name);
        write!(out, "{name:x}\t{}\t{contig}\t{position}\t{mapping_quality}\t", self.flags)?;
        for &(length, letter) in &self.cigar {
            write!(out, "{length}{}", char::from(letter))?;
        }
        let mate = position.saturating_add_signed(self.mate_start).max(1);
        write!(out, "\t=\t{mate}\t{}\t", self.template_length)?;
        [self.bases, b"\t", self.qualities, b"\n"].iter().try_for_each(|text| out.write_all(text))
    }
}

fn flags(read: &Aligned) -> u16 {
    let paired = read.number.is_some();
    let bits = [
        paired,
        read.hit.proper,
        false,
        paired && read.mate.is_none(),
        read.hit.reverse,
        read.mate.is_some_and(|mate| mate.reverse),
        read.number == Some(0),
        read.number == Some(1),
    ];
    bits.iter().rfold(0, |flags, &bit| flags << 1 | u16::from(bit))
}
