//! `--cram`: each sample's reads, sorted, as one indexed CRAM file.
//!
//! The reads travel under the caller's keys, and mostly in place of its values:
//!
//! | Step | What it does | Module |
//! | --- | --- | --- |
//! | map | emits every read whole, as its differences from the reference | [`emitter`], [`outlet`], [`value`] |
//! | | or, under `--keep-alignments`, each record as it came | [`verbatim`] |
//! | chain | gives the caller its values, and flags duplicates | [`sorter`], [`tee`], [`stand_ins`], [`backlog`], [`duplicates`], [`junctions`] |
//! | | encodes a [`Bin`] as containers, and appends them to the sample's file | [`appender`], [`writer`], [`section`] |
//! | next chain | writes the file's index | [`Cram::index`] |

mod appender;
mod backlog;
mod batch;
mod bin;
mod cigar;
mod duplicates;
mod emitter;
mod header;
mod junctions;
mod outlet;
mod section;
mod shelf;
mod sorter;
mod stand_ins;
mod tee;
mod value;
mod verbatim;
mod writer;

use anyhow::{Context as _, Result, ensure};
use libdeflater::{CompressionLvl, Compressor};
use logstep_align::Genome;
use logstep_api::{Context, Values};
use logstep_cram::Version;

use self::header::Header;
pub use self::{
    appender::Appender,
    bin::Bin,
    emitter::Emitter,
    verbatim::{Copier, Whereabouts},
};
pub use crate::archive::cram_files::{ArchivedCram, delivered_name, names};
use crate::{
    Options,
    grid::{ArtefactKey, Kind},
    index::Dictionary,
    sheet::{ReadGroup, Sheet},
    study::Study,
};

/// One sample's file.
pub struct Cram<'a> {
    header: Header<'a>,
    key: ArtefactKey,
    options: &'a Options,
    cx: &'a Context,
}

/// Gives each sample its read groups, and the `version` of its file.
pub fn describe_files(sheet: &Sheet, version: Version, study: &mut Study) -> Result<()> {
    for sample in study.samples.iter_mut().filter(|it| it.pin.is_some()) {
        // The lanes are known only once its evidence is found.
        (sample.cram_version, sample.lanes) = (version, vec![String::new()]);
    }
    for row in &sheet.rows {
        let sample = &mut study.samples[row.sample as usize];
        sample.cram_version = version;
        let lane = ReadGroup::parse(&row.lane).lane;
        ensure!(
            !sample.name.contains('/') && !lane.contains(char::is_control),
            "--cram cannot name a file for lane {lane:?} of sample {:?}: rename it in the sheet",
            sample.name
        );
        if let Err(place) = sample.lanes.binary_search(&row.lane) {
            sample.lanes.insert(place, row.lane.clone());
        }
    }
    Ok(())
}

impl<'a> Cram<'a> {
    pub fn new(
        genome: &'a Genome,
        dictionary: &'a Dictionary,
        study: &'a Study,
        slot: u32,
        options: &'a Options,
        cx: &'a Context,
    ) -> Result<Self> {
        let (key, sample) = (ArtefactKey { slot, kind: Kind::Cram }, study.in_slot(slot, cx)?);
        Ok(Self { header: Header { genome, dictionary, sample }, key, options, cx })
    }

    /// For a task that reads from the lane of this name.
    pub fn emitter(&self, lane: &str) -> Result<Emitter<'a>> {
        let rows = &self.header.sample.lanes;
        let place = rows.iter().position(|name| name == lane);
        let place = place.context("a task names no lane of its sample")? as u32;
        let row = emitter::Row { place, count: rows.len() as u32 };
        Ok(Emitter::new(self.header.genome, self.key.slot, row, self.options))
    }

    /// Writes the index, from what each section has said of itself.
    pub fn index(&self, summaries: &mut Values) -> Result<()> {
        let [_, name] = names(&self.header.sample.name);
        let mut text = Vec::new();
        section::write_index(summaries, &mut text)?;
        // A stream through flate2 would do too. But glibc before 2.38 seldom reuses a freed block for
        // an aligned request such as its encoder makes, so a reducer would grow with each sample.
        let mut compressor = Compressor::new(CompressionLvl::default());
        let mut packed = vec![0; compressor.gzip_compress_bound(text.len())];
        let size = compressor.gzip_compress(&text, &mut packed)?;
        self.cx.append_output(&name, &packed[..size])
    }
}
