//! The last stage: from the evidence of all samples to the cohort's files.

mod files;
pub mod shared_lanes;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, io::Write};

use anyhow::{Context as _, ensure};
use logstep_align::{Genome, Index};
use logstep_api::{Context, Finish, Pairs, Part, Result, Setting, Values, WrittenPart, parallel};
use serde::{Deserialize, Serialize};

use self::{
    files::{Files, Placement},
    shared_lanes::SharedLanes,
};
use crate::{
    Caller, Options,
    annotation::Filter,
    archive::{
        Maker, Manifest, Receipt,
        provenance::{self, Inputs},
    },
    bcftools, copies,
    evidence::Changes,
    genotype::{self, Bed, Genotyper, Model, Sink, Variant, Verdict},
    grid::EvidenceKey,
    index::Dictionary,
    maker,
    pgen::Mask,
    qc::{Kinships, Profile, Summary},
    sheet::writer::{self, Basis, Entry, PINNED_SHEET},
    study::{Sample, Study},
    vcf::cohort::Record,
};

pub struct Joint<'a> {
    pub genome: &'a Genome,
    pub dictionary: &'a Dictionary,
    pub study: &'a Study,
    pub options: &'a Options,
    /// Where the sheet's paths start.
    pub folder: &'a std::path::Path,
}

/// What the stage before says of one sample.
#[derive(Serialize, Deserialize)]
pub enum SampleNote {
    Evidence(Box<(Profile, Receipt, Maker)>),
    Inputs(Inputs),
    Reused,
    /// Its evidence is of a gVCF.
    Imported {
        changes: Changes,
        is_reused: bool,
    },
    /// See [`Profile::unsure_bases`].
    UnsureBases(u64),
}

/// What a reducer tells whoever finishes the output. Notes are merged as they are collected, so the
/// result may grow with the samples or with the genome, but not with the number of notes.
#[derive(Default, Serialize, Deserialize)]
pub struct Note {
    placement: Placement,
    unreliable: Bed,
    summary: Summary,
    receipts: BTreeMap<u32, (Receipt, Maker)>,
    inputs: BTreeMap<u32, Inputs>,
    shared_lanes: SharedLanes,
    /// How many samples have come from evidence.
    reused: usize,
    /// How many others have come from gVCFs.
    imported: usize,
}

impl Note {
    /// The notes of consecutive parts as one.
    pub fn merge(parts: &[WrittenPart]) -> Result<Self> {
        let mut all = Self::default();
        for part in parts {
            let Self {
                placement,
                unreliable,
                summary,
                receipts,
                inputs,
                shared_lanes,
                reused,
                imported,
            } = postcard::from_bytes(&part.note)?;
            all.placement.append(placement, part.offset);
            all.unreliable.append(unreliable);
            all.summary.merge(summary);
            all.receipts.extend(receipts);
            all.inputs.extend(inputs);
            all.shared_lanes.merge(shared_lanes);
            all.reused += reused;
            all.imported += imported;
        }
        Ok(all)
    }
}

impl Joint<'_> {
    pub fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let model: Model = match self.options.caller {
            Caller::Builtin if self.options.sites.is_some() => genotype::call_given,
            Caller::Builtin => genotype::call_builtin,
            Caller::Bcftools => bcftools::call,
        };
        let mut genotyper =
            Genotyper::new(self.genome, self.study, model, cx.scratch_bytes(), cx.scratch_dir());
        let mut output =
            Output { joint: self, files: Files::new(self, out, cx), note: Note::default() };
        while let Some(mut values) = pairs.next_key()? {
            match EvidenceKey::decode(values.key())? {
                EvidenceKey::Header => output.write_headers(&mut values)?,
                EvidenceKey::Block(block) => {
                    genotyper.genotype(block, &mut values, &mut output)?;
                    output.files.end_key()?;
                }
                EvidenceKey::Tract(tract) => {
                    for locus in copies::call_tract(tract, &mut values, self.study)? {
                        output.files.write_copies(&locus)?;
                    }
                    output.files.end_key()?;
                }
                EvidenceKey::Sample { column, .. } => {
                    self.note_sample(column, &mut values, &mut output.note)?
                }
                EvidenceKey::File { .. } => {
                    output.note.shared_lanes.add(&mut values, &self.study.samples, self.folder)?
                }
                EvidenceKey::Tile { tile, .. } => {
                    let found = Kinships::of_tile(tile, &mut values, &self.study.samples)?;
                    output.note.summary.kinships.merge(found);
                }
            }
        }
        let (part, placement) = output.files.finish()?;
        part.note = postcard::to_stdvec(&Note { placement, ..output.note })?;
        Ok(())
    }

    /// The arrays of satellite among the positions that are called, each within one contig.
    fn arrays(&self, index: Option<&Index>) -> impl Iterator<Item = std::ops::Range<u64>> {
        let called = self.study.stretches(self.genome, 0..self.genome.size());
        let spans = Vec::from_iter(called.map(|(span, _)| span));
        // This takes a CPU second in a human genome, and all other cores are idle by now.
        let within = |index: &Index| parallel::map(&spans, |it| index.arrays_within(it.clone()));
        index.map(within).into_iter().flatten().flatten()
    }

    /// The outputs that the job was given have `dropped` samples that this one has not. There is no `index`
    /// if all samples come from gVCFs.
    pub fn finish(
        &self,
        whole: &WrittenPart,
        index: Option<&Index>,
        settings: &[Setting],
        dropped: usize,
        cx: &Context,
    ) -> Result<Finish> {
        let all = Note::merge(std::slice::from_ref(whole))?;
        ensure!(all.receipts.len() == self.study.samples.len(), "some samples have no evidence");
        let makers = Vec::from_iter(all.receipts.values().map(|(_, maker)| maker));
        let mut report = all.summary.report(self.study, &makers, self.genome);
        report.warnings.extend(all.shared_lanes.check(&self.study.samples)?);
        let samples = Vec::from_iter(self.study.samples.iter().zip(makers));
        report.warnings.extend(maker::warnings(samples.iter().copied()));
        let mut finish = all.placement.finish(self, cx)?;
        finish.files.extend([
            ("qc_mqc.tsv".into(), report.for_multiqc().into_bytes()),
            ("kinship.tsv".into(), report.kinship.into_bytes()),
            ("qc.tsv".into(), report.tsv.into_bytes()),
            (
                Bed::FILE.into(),
                all.unreliable.with_arrays(self.arrays(index)).text(self.genome).into_bytes(),
            ),
        ]);
        let made_with = &self.study.provenance;
        let versions = samples.iter().map(|(it, maker)| (&*it.name, maker::description(maker)));
        finish.files.push(provenance::file(made_with, settings, versions, all.inputs)?);
        finish.files.push(self.pinned_sheet(all.receipts.values().map(|(receipt, _)| receipt))?);
        let (reused, aligned) = (all.reused, samples.len() - all.reused - all.imported);
        let mut summary = format!("samples: {aligned} aligned, {reused} reused, {dropped} dropped");
        if all.imported > 0 {
            summary += &format!(", {} read from gVCFs", all.imported);
        }
        let receipts = self.study.samples.iter().zip(all.receipts.into_values());
        finish.files.push(Manifest::write(made_with, self.study.extent.as_ref(), receipts)?);
        Ok(Finish {
            tables: report.tables,
            warnings: report.warnings,
            summary: Some(summary),
            ..finish
        })
    }

    /// The name and the bytes of the sheet that names the evidence with these `receipts`.
    fn pinned_sheet<'r>(
        &self,
        receipts: impl Iterator<Item = &'r Receipt>,
    ) -> Result<(String, Vec<u8>)> {
        let mut entries = Vec::new();
        for (Sample { name, patient, sex, .. }, receipt) in self.study.samples.iter().zip(receipts)
        {
            entries.push(Entry {
                patient,
                sex: *sex,
                sample: name,
                basis: Basis::Evidence(receipt.id()?, ""),
            });
        }
        Ok((PINNED_SHEET.into(), writer::write(&entries)?))
    }

    fn note_sample(&self, column: u32, values: &mut Values, note: &mut Note) -> Result<()> {
        self.study.samples.get(column as usize).context("a key names no sample")?;
        while let Some(value) = values.next_value()? {
            match postcard::from_bytes(value)? {
                SampleNote::Evidence(all) => {
                    let (profile, receipt, maker) = *all;
                    note.summary.add_profile(column, profile);
                    note.receipts.insert(column, (receipt, maker));
                }
                SampleNote::Reused => note.reused += 1,
                SampleNote::UnsureBases(bases) => {
                    _ = note.summary.unsure_bases.insert(column, bases)
                }
                SampleNote::Imported { changes, is_reused } => {
                    note.summary.changes.insert(column, changes);
                    note.imported += usize::from(!is_reused);
                }
                SampleNote::Inputs(inputs) => note.inputs.entry(column).or_default().merge(inputs),
            }
        }
        Ok(())
    }

    fn filters(&self) -> &'static [Filter] {
        match self.options.caller {
            Caller::Builtin => Filter::ALL,
            Caller::Bcftools => Filter::WITHOUT_QD,
        }
    }
}

/// What one reducer makes.
struct Output<'a, W: Write> {
    joint: &'a Joint<'a>,
    files: Files<'a, W>,
    note: Note,
}

impl<W: Write> Output<'_, W> {
    /// Only the samples' artefacts know their makers, so the headers come of a key like the rest.
    fn write_headers(&mut self, values: &mut Values) -> Result<()> {
        let study = self.joint.study;
        let mut makers = Vec::<Maker>::new();
        while let Some(maker) = values.next_value()? {
            makers.push(postcard::from_bytes(maker)?);
        }
        ensure!(makers.len() == study.samples.len(), "some samples have no evidence");
        self.files.write_headers(&Vec::from_iter(study.samples.iter().zip(&makers)))
    }
}

impl<W: Write> Sink for Output<'_, W> {
    fn arrivals(&mut self, window: u32, reads: u32) {
        self.note.summary.hot_spots.add(window, reads);
    }

    fn variant(&mut self, variant: &Variant, verdict: Verdict) -> Result<()> {
        let record = Record::new(variant, verdict, self.joint.filters());
        if record.passes() {
            self.note.summary.add_variant(variant, Mask::new(self.joint.options), self.joint.study);
        } else {
            self.note.summary.add_filtered(variant);
        }
        self.files.write_record(&record)
    }

    fn unreliable(&mut self, regions: Bed) {
        self.note.unreliable.append(regions);
    }
}
