//! Lays a shard's batches out as one PGEN file.
//!
//! The file counts its records in blocks of 65,536. It says where each block's records start, and the first
//! of those must stand alone. No reducer knows how many records come before its own. So the few around each
//! block's start are read back here, and those that lean on the block before are encoded again.

use std::{io::Write, ops::Range};

use anyhow::{Context, Result, ensure};
use logstep_api::{Piece, parallel};
use serde::{Deserialize, Serialize};

use super::{
    difflist,
    record::{self, Chain, Encoded, LONGEST_CHAIN},
};
use crate::vcf::shards::Tape;

const BLOCK: u64 = 1 << 16;

/// The most that plink2 reads.
const MOST_RECORDS: u64 = (1 << 31) - 3;

/// The magic number, and the mode in which records vary in length.
const SIGNATURE: [u8; 3] = [0x6c, 0x1b, 0x10];

/// No reference allele is provisional, and each type takes a byte. The bytes of a length, less one, are added.
const LAYOUT: u8 = 0x44;

/// Gives a stretch of the parts.
type Read<'a> = &'a (dyn Fn(Range<u64>) -> Result<Vec<u8>> + Sync);

/// Where the parts have some consecutive records: their types, then their lengths, and then themselves.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    start: u64,
    records: u64,
    /// Of the records alone.
    bytes: u64,
}

/// The types, the lengths or the records of all batches, as one sequence of bytes.
#[derive(Default)]
struct Strand {
    /// Each batch's stretch of the parts, after the sequence's bytes before it.
    stretches: Vec<(u64, Range<u64>)>,
    bytes: u64,
}

struct Shard<'a> {
    types: Strand,
    lengths: Strand,
    records: Strand,
    samples: usize,
    /// The bytes of a length.
    width: u64,
    read: Read<'a>,
}

/// The start of a block.
struct Opening {
    /// Its first records, as the file has them, if they had to be encoded again.
    replacement: Encoded,
    /// The bytes of [`Shard::records`] that those replace. The block starts there in any case.
    replaced: Range<u64>,
}

impl Batch {
    /// Moves some records to the `tape`.
    pub fn write(encoded: &mut Encoded, tape: &mut Tape<impl Write>) -> Result<Self> {
        let (records, bytes) = (encoded.types.len() as u64, encoded.records.len() as u64);
        let start = tape.take(&mut encoded.types)?.start;
        tape.take(&mut encoded.lengths)?;
        tape.take(&mut encoded.records)?;
        Ok(Self { start, records, bytes })
    }

    pub fn moved(self, offset: u64) -> Self {
        Self { start: self.start + offset, ..self }
    }
}

/// What the file that has these `batches`, of so many `samples`, is joined from.
pub fn pieces(batches: &[Batch], samples: usize, read: Read) -> Result<Vec<Piece>> {
    let shard @ Shard { types, lengths, records, width, .. } = &Shard::new(batches, samples, read);
    let count = types.bytes;
    ensure!(count <= MOST_RECORDS, "no PGEN file can have {count} records: give more --shards");
    let firsts = Vec::from_iter((0..count).step_by(BLOCK as usize));
    let openings = parallel::map(&firsts, |&first| shard.opening(first));
    let openings = openings.into_iter().collect::<Result<Vec<_>>>()?;
    let ends = openings.iter().skip(1).map(|it| it.replaced.start).chain([records.bytes]);
    let ends = Vec::from_iter(ends);

    let sizes = [count as u32, samples as u32].map(u32::to_le_bytes);
    let mut head = [&SIGNATURE, sizes.as_flattened(), &[LAYOUT + *width as u8 - 1]].concat();
    let mut offset = (head.len() + 8 * firsts.len()) as u64 + types.bytes + lengths.bytes;
    let (mut tables, mut body) = (Vec::new(), Vec::new());
    for ((first, Opening { replacement, replaced }), end) in firsts.iter().zip(openings).zip(ends) {
        head.extend(offset.to_le_bytes());
        offset += replacement.records.len() as u64 + (end - replaced.end);
        let rest = first + replacement.types.len() as u64..count.min(first + BLOCK);
        tables.extend(types.after(replacement.types, rest.clone()));
        tables.extend(lengths.after(replacement.lengths, rest.start * width..rest.end * width));
        body.extend(records.after(replacement.records, replaced.end..end));
    }
    Ok([Piece::Bytes(head)].into_iter().chain(tables).chain(body).collect())
}

impl<'a> Shard<'a> {
    fn new(batches: &[Batch], samples: usize, read: Read<'a>) -> Self {
        let (types, lengths, records) = Default::default();
        let width = record::width_of_length(samples) as u64;
        let mut shard = Self { types, lengths, records, samples, width, read };
        for &Batch { start, records, bytes } in batches {
            let start = shard.types.push(start, records);
            let start = shard.lengths.push(start, records * width);
            shard.records.push(start, bytes);
        }
        shard
    }

    /// That of the block whose first record has this `number`.
    fn opening(&self, number: u64) -> Result<Opening> {
        let mut replacement = Encoded::new(self.samples);
        if number == 0 {
            return Ok(Opening { replacement, replaced: 0..0 });
        }
        let reach = LONGEST_CHAIN as u64;
        let near = number - reach..self.types.bytes.min(number + reach);
        let types = self.types.read(near, self.read)?;
        let (before, after) = types.split_at(LONGEST_CHAIN);
        let leaning = after.iter().take_while(|&&it| record::leans(it)).count();

        let batch = self.types.stretches.partition_point(|&(first, _)| first <= number) - 1;
        let earlier = self.lengths_of(self.types.stretches[batch].0..number)?;
        let start = self.records.stretches[batch].0 + earlier.iter().sum::<u64>();
        if leaning == 0 {
            return Ok(Opening { replacement, replaced: start..start });
        }

        let damaged = "the saved genotypes are damaged";
        let base = before.iter().rposition(|&it| !record::leans(it)).context(damaged)?;
        let back = LONGEST_CHAIN - base;
        let lengths = self.lengths_of(number - back as u64..number + leaning as u64)?;
        let [behind, ahead] = [&lengths[..back], &lengths[back..]].map(|it| it.iter().sum::<u64>());
        let bytes = self.records.read(start - behind..start + ahead, self.read)?;
        let (mut rest, mut old, mut new) = (&bytes[..], Chain::default(), Chain::default());
        for (index, (&record_type, length)) in types[base..].iter().zip(lengths).enumerate() {
            let record = rest.split_off(..length as usize).context(damaged)?;
            let (genotypes, phase_track) =
                old.decode((record_type, record), self.samples).context(damaged)?;
            if index >= back {
                new.encode(genotypes, phase_track, &mut replacement);
            }
        }
        Ok(Opening { replacement, replaced: start..start + ahead })
    }

    fn lengths_of(&self, numbers: Range<u64>) -> Result<Vec<u64>> {
        let stretch = numbers.start * self.width..numbers.end * self.width;
        let bytes = self.lengths.read(stretch, self.read)?;
        Ok(bytes.chunks(self.width as usize).map(|it| difflist::little_endian(it) as u64).collect())
    }
}

impl Strand {
    /// Adds so many `bytes` of the parts, from `start` on. Gives their end.
    fn push(&mut self, start: u64, bytes: u64) -> u64 {
        self.stretches.push((self.bytes, start..start + bytes));
        self.bytes += bytes;
        start + bytes
    }

    /// The stretches of the parts that have the `wanted` bytes.
    fn locate(&self, wanted: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let Range { start, end } = wanted;
        let first = self.stretches.partition_point(|it| it.0 <= start).saturating_sub(1);
        let near = self.stretches[first..].iter().take_while(move |it| it.0 < end);
        let within = near.map(move |(before, it)| {
            it.start + start.saturating_sub(*before)..it.end.min(it.start + (end - before))
        });
        within.filter(|it| !it.is_empty())
    }

    fn read(&self, wanted: Range<u64>, read: Read) -> Result<Vec<u8>> {
        Ok(self.locate(wanted).map(read).collect::<Result<Vec<_>>>()?.concat())
    }

    /// The `wanted` bytes, after some new `bytes`.
    fn after(&self, bytes: Vec<u8>, wanted: Range<u64>) -> impl Iterator<Item = Piece> {
        [Piece::Bytes(bytes)].into_iter().chain(self.locate(wanted).map(Piece::Stretch))
    }
}

#[cfg(test)]
mod tests;
