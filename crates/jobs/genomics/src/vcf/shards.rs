//! The cohort's VCF files: the one or its `--shards`, and that of `--cnv`.
//!
//! Reducers write their parts as if for one file, and note where each section starts. The engine then
//! joins each file from two stretches of the parts: its header, and its records.

use std::{collections::BTreeMap, io::Write};

use anyhow::{Context, Result};
use logstep_align::Genome;
use logstep_api::Finish;
use serde::{Deserialize, Serialize};

use super::{END_OF_FILE, Tiles, Writer, copies};
use crate::{Campaign, Options};

/// The sections that start or go on in some consecutive parts, in order.
#[derive(Default, Serialize, Deserialize)]
pub struct Shards {
    stretches: Vec<Stretch>,
    /// Whether any of their records has `LAA` and `LPL`.
    pub has_local_alleles: bool,
}

/// The parts have them in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    Header,
    /// It takes the place of that, in all shards, if some record has local alleles.
    HeaderWithLocalAlleles,
    CopiesHeader,
    /// A single VCF is shard 0.
    Shard(u16),
    Copies,
}

#[derive(Serialize, Deserialize)]
struct Stretch {
    section: Section,
    /// The byte of the parts at which it starts. The tiles count from there.
    start: u64,
    tiles: Tiles,
}

impl Shards {
    /// Says that what `out` writes next belongs to this `section`.
    pub fn enter(&mut self, section: Section, out: &mut Writer<impl Write>) -> Result<()> {
        if self.stretches.last().is_none_or(|last| last.section != section) {
            self.leave(out)?;
            self.stretches.push(Stretch { section, start: out.origin, tiles: Tiles::default() });
        }
        Ok(())
    }

    /// Takes the tiles of the last section's records from `out`.
    pub fn leave(&mut self, out: &mut Writer<impl Write>) -> Result<()> {
        let tiles = out.take_tiles()?;
        if let Some(last) = self.stretches.last_mut() {
            last.tiles = tiles;
        }
        Ok(())
    }

    /// Adds those of the part that starts at byte `offset`.
    pub fn append(&mut self, part: Self, offset: u64) {
        self.has_local_alleles |= part.has_local_alleles;
        for stretch in part.stretches {
            let start = offset + stretch.start;
            match self.stretches.last_mut().filter(|last| last.section == stretch.section) {
                Some(last) => last.tiles.append(stretch.tiles, start - last.start),
                None => self.stretches.push(Stretch { start, ..stretch }),
            }
        }
    }

    /// Completes the files that the `options` ask for, with their indexes. The parts have so many `bytes`.
    pub fn finish(self, options: &Options, bytes: u64, genome: &Genome) -> Result<Finish> {
        let (mut sections, mut end) = (BTreeMap::new(), bytes);
        for Stretch { section, start, tiles } in self.stretches.into_iter().rev() {
            sections.insert(section, (start..end, tiles));
            end = start;
        }
        let header =
            if self.has_local_alleles { Section::HeaderWithLocalAlleles } else { Section::Header };
        let shards = (0..options.shards.unwrap_or(1)).map(|number| {
            let name = options.shards.map(|_| format!("cohort/{number:05}.vcf.gz"));
            (name.unwrap_or(Campaign::VCF.into()), header, Section::Shard(number))
        });
        let copies =
            options.cnv.then(|| (copies::NAME.into(), Section::CopiesHeader, Section::Copies));

        let mut finish = Finish { trailer: END_OF_FILE.to_vec(), ..Finish::default() };
        for (name, header, records) in shards.chain(copies) {
            let header = sections.get(&header).context("the parts have no header")?.0.clone();
            let (mut stretches, mut tiles) = (vec![header.clone()], Tiles::default());
            if let Some((stretch, own)) = sections.remove(&records) {
                stretches.push(stretch);
                tiles.append(own, header.end - header.start);
            }
            finish.files.push(tiles.index(&name, genome)?);
            finish.shards.push((name, stretches));
        }
        Ok(finish)
    }
}
