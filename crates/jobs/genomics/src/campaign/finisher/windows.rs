//! Sends a sample's windows on to the cohort's blocks, and makes all else that comes of them.
//!
//! The node's idle threads decode its segments side by side.

use anyhow::ensure;
use logstep_api::{Emit, Result};

use super::{Finisher, segments::Segment};
use crate::{
    archive::Chunk,
    baseline::{self, Level},
    campaign::{in_place, outline::Depths},
    copies::Track,
    evidence::Evidence,
    grid::{Blocks, window_start},
    qc::Profile,
    vcf::{
        Tiles,
        gvcf::{Gvcf, Records, Subject},
    },
};

/// What the windows of one segment say of their sample.
#[derive(Default)]
pub struct Decoded {
    /// What the last stage gets.
    windows: Chunk,
    profile: Profile,
    pub depths: Depths,
    /// Under `--gvcf`: whole BGZF blocks, and where the records lie in them.
    records: Option<(Vec<u8>, Tiles)>,
}

/// Takes one sample's decoded segments, in the genome's order.
pub struct Windows<'a> {
    column: u32,
    blocks: Blocks,
    pub profile: Profile,
    depths: baseline::Counter<'a>,
    track: Option<Track<'a>>,
    gvcf: Option<&'a mut Gvcf>,
    /// Under `--gvcf-from`, the cohort is genotyped from others.
    are_genotyped: bool,
}

impl<'a> Windows<'a> {
    pub fn new(finisher: &Finisher<'a>, column: u32, gvcf: Option<&'a mut Gvcf>) -> Self {
        let Finisher { genome, study, options, cx, .. } = finisher;
        let depths = baseline::Counter::new(column, study, genome.size());
        let track = options.cnv.then(|| Track::new(genome, study, column, cx));
        let blocks = Blocks::new(study.samples.len());
        let are_genotyped = options.each.gvcf_from.is_none();
        Self { column, blocks, profile: Profile::default(), depths, track, gvcf, are_genotyped }
    }

    /// Emits the windows themselves.
    pub fn send(&self, decoded: &Decoded, out: &mut dyn Emit) -> Result<()> {
        if self.are_genotyped {
            in_place::send_windows(decoded.windows.bytes(), self.blocks, self.column, out)?;
        }
        Ok(())
    }

    pub fn take(&mut self, decoded: Decoded, out: &mut dyn Emit) -> Result<()> {
        let Decoded { profile, depths, records, .. } = decoded;
        if let Some((gvcf, records)) = self.gvcf.as_mut().zip(records) {
            gvcf.append(records)?;
        }
        self.profile.merge(profile);
        self.take_depths(depths, out)
    }

    pub fn take_depths(
        &mut self,
        Depths { levels, binned }: Depths,
        out: &mut dyn Emit,
    ) -> Result<()> {
        if let Some(track) = &mut self.track {
            binned.into_iter().try_for_each(|window| track.add(window))?;
        }
        let mut levels = levels.into_iter().filter(|_| self.are_genotyped);
        levels.try_for_each(|(window, level)| self.depths.add(window, level, out))
    }

    pub fn finish(mut self, out: &mut dyn Emit) -> Result<Profile> {
        self.depths.finish(out)?;
        if let Some(track) = self.track {
            self.profile.lacks_copy_numbers = !track.finish(out)?;
        }
        Ok(self.profile)
    }
}

impl Segment {
    /// Any thread may do this.
    pub fn decode(self, finisher: &Finisher, subject: Subject) -> Result<Decoded> {
        let Finisher { genome, study, options, .. } = finisher;
        let (mut decoded, mut evidence) = (Decoded::default(), Evidence::default());
        let mut records = options.gvcf.then(|| Records::new(subject, self.span));
        // The last stage looks between a sample's sites only for the variants of others, or of `--sites`.
        let (is_alone, mut sites) = (study.is_of_one_sample(), Vec::new());
        for window in Chunk::windows(self.windows.bytes()) {
            let (window, bytes) = window?;
            evidence.decode(bytes)?;
            let mut offsets = evidence.sites.iter().map(|site| site.offset).chain([0]);
            ensure!(
                offsets.all(|offset| window_start(window) + u64::from(offset) < genome.size()),
                "the evidence of {} reaches past the genome's end: it is damaged",
                subject.sample.name
            );
            if is_alone {
                evidence.encode_sites(&mut sites);
                decoded.windows.push(window, &sites)?;
            }
            decoded.profile.add_window(window, &evidence, study, genome);
            decoded.depths.levels.extend(Level::of(&evidence).map(|level| (window, level)));
            // A block's depth is the least of many positions, which says little of copies.
            if evidence.statement.is_some() {
                records = None;
                continue;
            }
            decoded.depths.binned.extend(options.cnv.then(|| Track::bin(window, &evidence)));
            if let Some(records) = &mut records {
                evidence.ignore_deleted_unknown_bases(genome, window);
                records.add(window, &evidence)?;
            }
        }
        decoded.records = records.map(Records::finish).transpose()?;
        Ok(if is_alone { decoded } else { Decoded { windows: self.windows, ..decoded } })
    }
}
