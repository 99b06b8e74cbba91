//! The last stage: from the evidence of all samples to the cohort's files.

use std::io::Write;

use logstep_align::Genome;
use logstep_api::{Context, Finish, Pairs, Part, Result, Values, WrittenPart};

use crate::{
    Caller, Campaign,
    annotation::Filter,
    bcftools,
    evidence::Evidence,
    genotype::{self, Genotyper, Model, Sink, Variant},
    grid::{EvidenceKey, FileKey},
    study::Study,
    summary::{Summary, Tally},
    vcf::{self, Tiles, cohort::Record},
};

pub struct Joint<'a> {
    pub genome: &'a Genome,
    pub study: &'a Study,
    pub caller: Caller,
}

impl Joint<'_> {
    pub fn header(&self) -> Result<Vec<u8>> {
        let source = format!("logstep call --caller {}", self.caller);
        vcf::cohort::header(self.genome, self.study, &source, self.filters())
    }

    pub fn reduce(
        &self,
        pairs: &mut Pairs,
        out: &mut Part,
        write_file: impl Fn(FileKey, &mut Values) -> Result<()>,
        cx: &Context,
    ) -> Result<()> {
        let model: Model = match self.caller {
            Caller::Builtin => genotype::call_builtin,
            Caller::Bcftools => bcftools::call,
        };
        let mut genotyper =
            Genotyper::new(self.genome, self.study, model, cx.scratch_bytes(), cx.shared_dir());
        let (records, summary) = (vcf::Writer::new(out), Summary::default());
        let mut output = Output { joint: self, records, summary, window: None };
        while let Some(mut values) = pairs.next_key()? {
            match EvidenceKey::decode(values.key())? {
                EvidenceKey::Tally { sample } => {
                    output.summary.add_tally(sample, Tally::sum(&mut values)?)
                }
                EvidenceKey::File(file) => write_file(file, &mut values)?,
                EvidenceKey::Block(_) => {
                    genotyper.genotype(&mut values, &mut output)?;
                    output.records.end_block()?;
                    output.end_window();
                }
            }
        }
        let Output { records, summary, .. } = output;
        let (out, tiles) = records.finish()?;
        out.note = postcard::to_stdvec(&(tiles, summary))?;
        Ok(())
    }

    pub fn finish(&self, parts: &[WrittenPart]) -> Result<Finish> {
        let (mut tiles, mut summary) = (Tiles::default(), Summary::default());
        for part in parts {
            let (its_tiles, its_summary) = postcard::from_bytes(&part.note)?;
            tiles.append(its_tiles, part.offset);
            summary.merge(its_summary);
        }
        let samples: Vec<_> = self.study.samples.iter().map(|sample| &*sample.name).collect();
        Ok(Finish {
            trailer: vcf::END_OF_FILE.to_vec(),
            files: vec![tiles.index(Campaign::VCF, self.genome)?],
            tables: summary.tables(&samples, self.genome),
            warnings: summary.warnings(&samples),
        })
    }

    fn filters(&self) -> &'static [Filter] {
        match self.caller {
            Caller::Builtin => Filter::ALL,
            Caller::Bcftools => Filter::WITHOUT_QD,
        }
    }
}

/// What one reducer makes.
struct Output<'a, W: Write> {
    joint: &'a Joint<'a>,
    records: vcf::Writer<W>,
    summary: Summary,
    /// The current window, and the reads that start in it so far.
    window: Option<(u32, u64)>,
}

impl<W: Write> Output<'_, W> {
    fn end_window(&mut self) {
        if let Some((window, arrivals)) = self.window.take() {
            self.summary.add_window(window, arrivals);
        }
    }
}

impl<W: Write> Sink for Output<'_, W> {
    fn evidence(&mut self, window: u32, evidence: &Evidence) {
        if self.window.is_some_and(|(current, _)| current != window) {
            self.end_window();
        }
        self.window.get_or_insert((window, 0)).1 += u64::from(evidence.arrivals);
    }

    fn variant(&mut self, variant: &Variant) -> Result<()> {
        self.summary.add_variant(variant);
        Ok(Record::new(variant, self.joint.filters())
            .write(self.joint.genome, &mut self.records)?)
    }
}
