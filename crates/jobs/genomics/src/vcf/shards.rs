//! The cohort's VCF files: the one or its `--shards`, the sites of `--pgen`, and that of `--cnv`.
//!
//! A reducer writes all its files into one part, and notes which stretches belong to which *section*. The engine
//! then joins each file from the stretches of two sections: its header, and its records.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    ops::Range,
};

use anyhow::{Context, Result};
use logstep_align::Genome;
use logstep_api::{Finish, Piece};
use serde::{Deserialize, Serialize};

use super::{END_OF_FILE, Tiles, Writer};

/// The sections that some consecutive parts have bytes of.
#[derive(Default, Serialize, Deserialize)]
pub struct Shards {
    sections: BTreeMap<Section, Contents>,
    /// Whether any of their records has `LAA` and `LPL`.
    pub has_local_alleles: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    Header,
    /// It takes the place of that, in all shards, if some record has local alleles.
    HeaderWithLocalAlleles,
    CopiesHeader,
    SitesHeader,
    /// A single VCF is shard 0.
    Shard(u16),
    Copies,
    Sites(u16),
}

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    /// Of the parts, in order.
    stretches: Vec<Range<u64>>,
    /// Their sum.
    bytes: u64,
    /// These count the section's own bytes.
    tiles: Tiles,
}

/// A part that counts its bytes.
pub struct Tape<W> {
    out: W,
    position: u64,
}

/// Writes one section after another. Several of these may share a [`Tape`].
pub struct SectionWriter {
    section: Option<Section>,
    pub records: Writer<Vec<u8>>,
    /// So many bytes may wait for the tape. The more do, the fewer stretches there are.
    patience: usize,
}

impl<W: Write> Tape<W> {
    pub fn new(out: W) -> Self {
        Self { out, position: 0 }
    }

    /// Moves some `bytes` to the part, and says where they lie.
    pub fn take(&mut self, bytes: &mut Vec<u8>) -> io::Result<Range<u64>> {
        let start = self.position;
        self.out.write_all(bytes)?;
        self.position += bytes.len() as u64;
        bytes.clear();
        Ok(start..self.position)
    }

    pub fn into_inner(self) -> W {
        self.out
    }
}

impl SectionWriter {
    pub fn new(patience: usize) -> Self {
        Self { section: None, records: Writer::new(Vec::new()), patience }
    }

    /// Says that the next record belongs to this `section`, which it has not left before.
    pub fn enter(
        &mut self,
        section: Section,
        tape: &mut Tape<impl Write>,
        shards: &mut Shards,
    ) -> Result<&mut Writer<Vec<u8>>> {
        if self.section != Some(section) {
            self.leave(tape, shards)?;
            self.section = Some(section);
        } else if self.records.out.get_mut().len() > self.patience {
            shards.sections.entry(section).or_default().add(tape.take(self.records.out.get_mut())?);
        }
        Ok(&mut self.records)
    }

    /// Ends the section that it is in.
    pub fn leave(&mut self, tape: &mut Tape<impl Write>, shards: &mut Shards) -> Result<()> {
        let Some(section) = self.section.take() else { return Ok(()) };
        let contents = shards.sections.entry(section).or_default();
        contents.tiles = self.records.take_tiles()?;
        contents.add(tape.take(self.records.out.get_mut())?);
        Ok(())
    }
}

impl Contents {
    fn add(&mut self, stretch: Range<u64>) {
        self.bytes += stretch.end - stretch.start;
        match self.stretches.last_mut().filter(|last| last.end == stretch.start) {
            Some(last) => last.end = stretch.end,
            None => self.stretches.push(stretch),
        }
    }
}

impl Shards {
    /// Adds those of the part that starts at byte `offset`.
    pub fn append(&mut self, part: Self, offset: u64) {
        self.has_local_alleles |= part.has_local_alleles;
        for (section, Contents { stretches, tiles, .. }) in part.sections {
            let all = self.sections.entry(section).or_default();
            all.tiles.append(tiles, all.bytes);
            stretches.into_iter().for_each(|it| all.add(offset + it.start..offset + it.end));
        }
    }

    /// The header of the cohort's VCF.
    pub fn header(&self) -> Section {
        if self.has_local_alleles { Section::HeaderWithLocalAlleles } else { Section::Header }
    }

    /// Adds the file that has a `header` and these `records` to the output, with its index.
    pub fn make_file(
        &mut self,
        name: String,
        [header, records]: [Section; 2],
        genome: &Genome,
        finish: &mut Finish,
    ) -> Result<()> {
        let records = self.sections.remove(&records).unwrap_or_default();
        let header = self.sections.get(&header).context("the parts have no header")?;
        let mut tiles = Tiles::default();
        tiles.append(records.tiles, header.bytes);
        finish.files.push(tiles.index(&name, genome)?);
        let stretches = header.stretches.iter().cloned().chain(records.stretches);
        let pieces = stretches.map(Piece::Stretch).chain([Piece::Bytes(END_OF_FILE.into())]);
        finish.shards.push((name, pieces.collect()));
        Ok(())
    }
}
