//! The first reduce's part: one pass over a bin's values serves both the file and the caller.

use std::collections::VecDeque;

use anyhow::{Context, Result, bail};
use logstep_api::Values;

use super::{
    duplicates::{Candidate, Duplicates},
    header::Header,
    sam::RecordWriter,
    value::Value,
    whole::{Codec, Whole},
};
use crate::{
    grid::Regions,
    read::{Aligned, Fragment, Recipe, packed::Packer},
    sieve::RegionReads,
};

/// Bounds the memory in a pile of over 10,000 reads or so. Reads beyond it are judged against the
/// rivals that have come so far, so some duplicates are left unflagged.
const MOST_WAITING_BYTES: usize = 3 << 19;

/// Gives the caller its values of a region, and meanwhile encodes the region's records.
pub struct Tee<'t, 'p, 'a, S> {
    values: &'t mut Values<'p, 'a>,
    regions: Regions,
    region: u32,
    file: Backlog<'t, S>,
    codec: Codec<'t>,
    fragment: Fragment,
    packer: Packer<'t>,
    /// The last that the caller was given.
    value: Vec<u8>,
}

/// Holds reads back until all that could make them duplicates have been seen.
struct Backlog<'t, S> {
    records: RecordWriter<'t, S>,
    codec: Codec<'t>,
    duplicates: Duplicates,
    /// In the order of their positions.
    waiting: VecDeque<Waiting>,
    bytes: usize,
}

struct Waiting {
    start: u64,
    /// It is written once a read starts later than this.
    deadline: u64,
    value: Box<[u8]>,
}

/// Encodes a bin of reads that have no position.
pub fn encode_unmapped(
    header: &Header,
    values: &mut Values,
    sink: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let (mut records, mut codec) = (RecordWriter::new(header, 0, sink)?, Codec::new(header.genome));
    while let Some(value) = values.next_value()? {
        records.write(&decode(&mut codec, 0, value)?, false)?;
    }
    records.finish()
}

impl<'t, 'p, 'a, S: FnMut(&[u8]) -> Result<()>> Tee<'t, 'p, 'a, S> {
    /// Each container is handed to `sink`.
    pub fn new(
        header: &'t Header<'t>,
        (regions, region): (Regions, u32),
        values: &'t mut Values<'p, 'a>,
        sink: S,
    ) -> Result<Self> {
        let (genome, records) =
            (header.genome, RecordWriter::new(header, regions.span(region).end, sink)?);
        let (duplicates, waiting, bytes, fragment, value) = Default::default();
        let file = Backlog { records, codec: Codec::new(genome), duplicates, waiting, bytes };
        let (codec, packer) = (Codec::new(genome), Packer::new(genome));
        Ok(Self { values, regions, region, file, codec, fragment, packer, value })
    }

    /// Encodes the last reads.
    pub fn finish(mut self) -> Result<()> {
        while self.next_read()?.is_some() {}
        self.file.write_before(u64::MAX)?;
        self.file.records.finish()
    }
}

impl<S: FnMut(&[u8]) -> Result<()>> RegionReads for Tee<'_, '_, '_, S> {
    fn next_read(&mut self) -> Result<Option<(u64, &[u8])>> {
        self.value.clear();
        while let Some(pair) = self.values.next_pair()? {
            match Value::parse(pair.value)? {
                Value::ForCaller(value) => self.value.extend_from_slice(value),
                Value::Candidate(candidate) => self.file.duplicates.add(candidate),
                Value::Read(recipe, mut bits) => {
                    let start = self.regions.start(self.region, pair.order);
                    let whole = self.codec.decode(start, &mut bits)?;
                    self.file.add(start, &whole, pair.value)?;
                    if let Some(recipe) = recipe {
                        pack(
                            &whole,
                            recipe,
                            &mut self.fragment,
                            &mut self.packer,
                            &mut self.value,
                        )?;
                    }
                }
            }
            if !self.value.is_empty() {
                return Ok(Some((pair.order, &self.value)));
            }
        }
        Ok(None)
    }
}

impl<S: FnMut(&[u8]) -> Result<()>> Backlog<'_, S> {
    /// Takes the next read, both decoded and as its `value`.
    fn add(&mut self, start: u64, whole: &Whole, value: &[u8]) -> Result<()> {
        self.write_before(start)?;
        let candidate = Candidate::of(whole);
        if candidate.is_none() && self.waiting.is_empty() {
            return self.records.write(whole, false);
        }
        candidate.inspect(|&candidate| self.duplicates.add(candidate));
        let deadline = candidate.map_or(0, |candidate| candidate.deadline());
        self.bytes += size_of::<Waiting>() + value.len();
        self.waiting.push_back(Waiting { start, deadline, value: value.into() });
        Ok(())
    }

    /// Writes the reads that no rival can follow, given that none starts before `position` any more.
    fn write_before(&mut self, position: u64) -> Result<()> {
        while let Some(Waiting { start, value, .. }) = self
            .waiting
            .pop_front_if(|it| it.deadline < position || self.bytes > MOST_WAITING_BYTES)
        {
            self.bytes -= size_of::<Waiting>() + value.len();
            self.duplicates.forget_before(start);
            let whole = decode(&mut self.codec, start, &value)?;
            let is_duplicate =
                Candidate::of(&whole).is_some_and(|it| self.duplicates.is_duplicate(&it));
            self.records.write(&whole, is_duplicate)?;
        }
        Ok(())
    }
}

fn decode<'c>(codec: &'c mut Codec, start: u64, value: &[u8]) -> Result<Whole<'c>> {
    let Value::Read(_, mut bits) = Value::parse(value)? else { bail!("a value is not a read") };
    codec.decode(start, &mut bits)
}

/// Makes the value that the map would have sent to the caller.
fn pack(
    &Whole { read, hit, mate, number, .. }: &Whole,
    recipe: Recipe,
    fragment: &mut Fragment,
    packer: &mut Packer,
    out: &mut Vec<u8>,
) -> Result<()> {
    let hit = hit.context("the caller is sent a read that is unmapped")?;
    let (segment, envelope) = fragment.again(&Aligned { read, hit, mate, number }, recipe);
    packer.pack(segment, envelope, out).map(drop)
}
