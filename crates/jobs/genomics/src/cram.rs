//! `--cram`: each sample's reads, sorted, as one indexed CRAM file.
//!
//! The reads travel under the caller's keys, and mostly in the place of its values:
//!
//! | Step | What it does | Module |
//! | --- | --- | --- |
//! | map | emits every read whole, coded against the reference | [`emitter`], [`whole`] |
//! | chain | gives the caller its values, flags duplicates, and encodes a [`Bin`] as containers | [`tee`], [`duplicates`], [`sam`] |
//! | reduce | joins a sample's containers into its file, and indexes it | [`Cram::join`] |

mod bin;
mod cigar;
mod duplicates;
mod emitter;
mod files;
mod header;
mod sam;
mod tee;
mod value;
mod whole;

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
use self::{files::SummedFile, header::Header, tee::Tee};
use crate::{
    Options,
    grid::{EvidenceKey, FileKey, FileKind},
    index::Dictionary,
    sheet::Sheet,
    sieve::RegionReads,
    study::Study,
};

/// One sample's file.
pub struct Cram<'a> {
    header: Header<'a>,
    key: FileKey,
    options: &'a Options,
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
        options: &'a Options,
    ) -> Result<Self> {
        let key = FileKey::new(FileKind::Cram, sample, study.samples.len(), genome.size());
        let sample = study.samples.get(sample as usize).context("a key names no sample")?;
        Ok(Self { header: Header { genome, dictionary, sample }, key, options })
    }

    /// For a task that reads from the lane of this name.
    pub fn emitter(&self, lane: &str) -> Result<Emitter<'a>> {
        let read_group = self.header.sample.lanes.iter().position(|name| name == lane);
        let read_group = read_group.context("a task names no lane of its sample")? as u32;
        Ok(Emitter::new(self.header.genome, self.key.sample, read_group, self.options))
    }

    /// Encodes a region's reads, while `weigh` takes the caller's values from among them.
    pub fn encode_region(
        &self,
        region: u32,
        values: &mut Values,
        out: &mut dyn Emit,
        weigh: impl FnOnce(&mut dyn RegionReads) -> Result<()>,
    ) -> Result<()> {
        let (place, sink) =
            ((self.options.caller.regions(), region), self.sink(Bin::Region(region), out));
        let mut tee = Tee::new(&self.header, place, values, sink)?;
        weigh(&mut tee)?;
        tee.finish()
    }

    /// Encodes any other bin.
    pub fn encode(&self, bin: Bin, reads: &mut Values, out: &mut dyn Emit) -> Result<()> {
        match bin {
            Bin::Unmapped(_) => tee::encode_unmapped(&self.header, reads, self.sink(bin, out)),
            _ => self.sink(bin, out)(&[]),
        }
    }

    fn sink<'o>(
        &self,
        bin: Bin,
        out: &'o mut dyn Emit,
    ) -> impl FnMut(&[u8]) -> Result<()> + use<'o> {
        let (key, mut order) = (EvidenceKey::File(self.key).encode(), bin.order() << 24);
        move |container| {
            order += 1;
            out.emit_ordered(&key, order, container)
        }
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
