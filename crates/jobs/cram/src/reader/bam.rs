//! BAM's header and records.

use std::fs::File;

use anyhow::{Result, bail, ensure};

use super::{
    CORRUPT, Limits, OTHER_FORMAT, StoredRead, Take,
    allowance::Allowance,
    bgzf::Bgzf,
    header,
    input::{Input, split, split_until},
    text,
};

pub struct Bam<'a> {
    input: Bgzf,
    limits: Limits<'a>,
}

impl<'a> Bam<'a> {
    /// Reads the header, and gives its samples.
    pub fn open(file: File, limits: Limits<'a>) -> Result<(Self, Vec<String>)> {
        let mut input = Bgzf::open(file)?;
        ensure!(input.has_more()? && input.array()? == *b"BAM\x01", OTHER_FORMAT);
        let mut allowance = Allowance::new(limits);
        let mut header = allowance.zeros(input.u32()? as usize)?;
        input.fill(&mut header)?;
        for _contig in 0..input.u32()? {
            let name_bytes = input.u32()? as usize;
            input.skip(name_bytes + size_of::<u32>())?;
        }
        Ok((Self { input, limits }, header::samples(&header)))
    }

    pub fn tell(&self) -> u64 {
        self.input.tell()
    }

    pub fn skim(&mut self, start: u64, end: u64) -> Result<u64> {
        self.input.seek(start)?;
        while let Some(bytes) = self.next_record(end)? {
            self.input.skip(bytes)?;
        }
        Ok(self.tell())
    }

    pub fn read(&mut self, start: u64, end: u64, take: &mut Take) -> Result<()> {
        self.input.seek(start)?;
        while let Some(bytes) = self.next_record(end)? {
            let mut allowance = Allowance::new(self.limits);
            let mut record = allowance.zeros(bytes)?;
            self.input.fill(&mut record)?;
            take(parse(&record)?)?;
        }
        Ok(())
    }

    /// The size of the next record, if one lies before `end`.
    fn next_record(&mut self, end: u64) -> Result<Option<usize>> {
        if self.tell() >> 16 < end && self.input.has_more()? {
            return Ok(Some(self.input.u32()? as usize));
        }
        Ok(None)
    }
}

fn parse(mut record: &[u8]) -> Result<StoredRead<'_>> {
    let _contig_and_position: [u8; 8] = record.array()?;
    let [name_bytes, _mapping_quality, _bin, _] = record.array()?;
    let (operations, flags, bases) = (record.u16()?, record.u16()?, record.u32()? as usize);
    let _mate_and_template_length: [u8; 12] = record.array()?;
    ensure!(name_bytes > 0, CORRUPT);
    let name = text(split(&mut record, name_bytes.into())?);
    let _cigar = split(&mut record, 4 * usize::from(operations))?;
    let packed_bases = split(&mut record, bases.div_ceil(2))?;
    let qualities = split(&mut record, bases)?;
    Ok(StoredRead { name, read_group: read_group(record)?, flags, packed_bases, qualities })
}

fn read_group(mut tags: &[u8]) -> Result<&[u8]> {
    while let Ok([name @ .., kind]) = tags.array::<3>() {
        let value = match kind {
            b'Z' | b'H' => split_until(&mut tags, 0)?,
            b'B' => {
                let bytes = value_bytes(tags.byte()?)? * tags.u32()? as usize;
                split(&mut tags, bytes)?
            }
            _ => split(&mut tags, value_bytes(kind)?)?,
        };
        if name == *b"RG" && kind == b'Z' {
            return Ok(value);
        }
    }
    Ok(&[])
}

fn value_bytes(kind: u8) -> Result<usize> {
    Ok(match kind {
        b'A' | b'c' | b'C' => 1,
        b's' | b'S' => 2,
        b'i' | b'I' | b'f' => 4,
        b'd' => 8,
        _ => bail!(CORRUPT),
    })
}
