//! `--cram`: each sample's reads, sorted, as one indexed CRAM file.
//!
//! The reads take a path of their own through the two stages, beside the caller's:
//!
//! | Step | What it does | Module |
//! | --- | --- | --- |
//! | map | emits every read whole, keyed by sample and [`Bin`] | [`emitter`] |
//! | chain | flags duplicates, and encodes a bin's reads as containers | [`duplicates`], [`encode`] |
//! | reduce | joins a sample's containers into its file, and indexes it | [`Cram::join`] |

mod bin;
mod cigar;
mod duplicates;
mod emitter;
mod encode;
mod files;
mod header;
mod read;

use anyhow::{Context as _, Result, ensure};
use flate2::{Compression, write::GzEncoder};
use logstep_align::Genome;
use logstep_api::{Context, Emit, Setting, Values};
use logstep_cram::Joiner;
use xxhash_rust::xxh3::Xxh3;

pub use self::{
    bin::Bin,
    emitter::Emitter,
    files::{ArchivedCram, Checksums},
};
use self::{files::SummedFile, header::Header};
use crate::{
    Options,
    grid::{EvidenceKey, FileKey, FileKind},
    index::Dictionary,
    sheet::Sheet,
    study::Study,
};

/// One sample's file.
pub struct Cram<'a> {
    header: Header<'a>,
    key: FileKey,
}

/// Gives each sample its read groups, and returns the setting that changes when any file's does.
pub fn plan(sheet: &Sheet, study: &mut Study) -> Result<Setting> {
    let mut digest = Xxh3::new();
    for row in &sheet.rows {
        let sample = &mut study.samples[row.sample as usize];
        ensure!(
            !sample.name.contains('/') && !row.lane.contains(char::is_control),
            "--cram cannot name a file for lane {:?} of sample {:?}: rename it in the sheet",
            row.lane,
            sample.name
        );
        if let Err(place) = sample.lanes.binary_search(&row.lane) {
            sample.lanes.insert(place, row.lane.clone());
        }
        digest.update(&postcard::to_stdvec(&row.lane)?);
    }
    Ok(Setting::new("the sheet's lane names", format!("{:016x}", digest.digest())))
}

impl<'a> Cram<'a> {
    pub fn new(
        genome: &'a Genome,
        dictionary: &'a Dictionary,
        study: &'a Study,
        sample: u32,
    ) -> Result<Self> {
        let key = FileKey::new(FileKind::Cram, sample, study.samples.len(), genome.size());
        let sample = study.samples.get(sample as usize).context("a key names no sample")?;
        Ok(Self { header: Header { genome, dictionary, sample }, key })
    }

    /// For a task that reads from the lane of this name.
    pub fn emitter(&self, lane: &str, options: &Options) -> Result<Emitter<'a>> {
        let read_group = self.header.sample.lanes.iter().position(|name| name == lane);
        Ok(Emitter {
            genome: self.header.genome,
            sample: self.key.sample,
            read_group: read_group.context("a task names no lane of its sample")? as u32,
            flags_duplicates: !options.keep_duplicates,
        })
    }

    /// Emits the containers of a bin's reads.
    pub fn encode(&self, bin: Bin, reads: &mut Values, out: &mut dyn Emit) -> Result<()> {
        let key = EvidenceKey::File(self.key).encode();
        // A sample without reads must have a file too, so every bin emits something.
        out.emit_ordered(&key, bin.container_order(0), &[])?;
        let mut containers = 0;
        encode::encode(&self.header, bin, reads, |container| {
            containers += 1;
            out.emit_ordered(&key, bin.container_order(containers), container)
        })
    }

    /// Writes the file and its index, from the containers in order.
    pub fn join(&self, containers: &mut Values, cx: &Context) -> Result<Checksums> {
        let [name, index_name] = files::names(&self.header.sample.name);
        let (mut file, index) =
            (SummedFile::create(&name, cx)?, SummedFile::create(&index_name, cx)?);
        let mut index = GzEncoder::new(index, Compression::default());
        let mut joiner = Joiner::new(&self.header.text(), &mut file, &mut index)?;
        while let Some(container) = containers.next_value()? {
            if !container.is_empty() {
                joiner.push(container)?;
            }
        }
        joiner.finish()?;
        Ok([file.finish()?, index.finish()?.finish()?])
    }
}
