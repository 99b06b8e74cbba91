//! Appends one reducer's bins to their sample's file.

use anyhow::Result;
use logstep_api::{Emit, Values};

use super::{
    Bin, Cram, names,
    section::Section,
    tee::{Tee, Workspace},
};
use crate::{crew::Crew, sieve::RegionReads};

/// A bin's containers may be finished only beside those of later ones. So the summary that is emitted for a bin
/// is that of whatever was appended meanwhile.
pub struct Appender<'a> {
    cram: Cram<'a>,
    /// That of the node's reducers, whose idle threads help.
    crew: &'a Crew,
    space: Workspace<'a>,
    section: Section<'a>,
    /// Its summary has yet to be emitted.
    last: Option<Bin>,
}

impl<'a> Appender<'a> {
    pub fn new(cram: Cram<'a>, crew: &'a Crew) -> Self {
        let [name, _] = names(&cram.header.sample.name);
        let section = Section::new(name, cram.cx);
        Self { space: Workspace::new(cram.header.genome), cram, crew, section, last: None }
    }

    /// Appends a bin, while `weigh` takes the caller's values from among a region's reads.
    pub fn append(
        &mut self,
        bin: Bin,
        values: &mut Values,
        out: &mut dyn Emit,
        weigh: impl FnOnce(u32, &mut dyn RegionReads) -> Result<()>,
    ) -> Result<()> {
        let Self { cram, crew, space, section, last } = self;
        if let Some(last) = last.replace(bin) {
            section.summarize(cram.key, last, out)?;
        }
        match bin {
            Bin::Header => {
                let told = cram.header.hear(values)?;
                let lines = || cram.header.lines(&told);
                logstep_cram::write_start(cram.options.cram_version, lines, |it| section.push(it))
            }
            Bin::Region(region) => {
                let mut tee = Tee::new(cram, (crew, space), Some(region), values, section);
                weigh(region, &mut tee)?;
                tee.finish()
            }
            Bin::Unmapped(_) => Tee::new(cram, (crew, space), None, values, section).finish(),
            Bin::End => {
                space.flush(section)?;
                section.push(logstep_cram::END_MARKER)
            }
        }
    }

    pub fn finish(mut self, out: &mut dyn Emit) -> Result<()> {
        self.space.flush(&mut self.section)?;
        self.last.map_or(Ok(()), |last| self.section.summarize(self.cram.key, last, out))
    }
}
