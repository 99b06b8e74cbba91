//! The files that the last stage's reducers write together: the VCFs, and those of `--pgen`.

use std::io::Write;

use logstep_api::{Context, Finish, Result};
use serde::{Deserialize, Serialize};

use super::Joint;
use crate::{
    Campaign,
    archive::Maker,
    copies::Locus,
    pgen::{self, Batches, Mask, Split},
    study::Sample,
    vcf::{
        self,
        cohort::Record,
        shards::{Section, SectionWriter, Shards, Tape},
    },
};

/// Where some consecutive parts have the bytes of each file.
#[derive(Default, Serialize, Deserialize)]
pub struct Placement {
    shards: Shards,
    genotypes: Batches,
}

/// Writes one reducer's share of all files into its part.
pub struct Files<'a, W: Write> {
    joint: &'a Joint<'a>,
    tape: Tape<W>,
    /// For the headers, the cohort's records, and the copy numbers.
    main: SectionWriter,
    /// Under `--pgen`, for the sites and for their genotypes.
    split: Option<(SectionWriter, pgen::Writer)>,
    shards: Shards,
}

impl<'a, W: Write> Files<'a, W> {
    pub fn new(joint: &'a Joint<'a>, part: W, cx: &Context) -> Self {
        // Each of the two may take twice as much, as it grows.
        let limit = (cx.scratch_bytes() / 32).min(64 << 20);
        let split =
            || (SectionWriter::new(limit), pgen::Writer::new(joint.study.samples.len(), limit));
        let (main, split) = (SectionWriter::new(0), joint.options.pgen.then(split));
        Self { joint, tape: Tape::new(part), main, split, shards: Shards::default() }
    }

    pub fn write_headers(&mut self, samples: &[(&Sample, &Maker)]) -> Result<()> {
        let Joint { genome, dictionary, study, options, .. } = self.joint;
        let variants = vcf::cohort::definitions(options.caller, self.joint.filters());
        let local = format!("{variants}\n{}", vcf::cohort::LOCAL_FIELDS);
        let sites =
            vcf::sites::definitions(options, self.joint.filters(), (genome, &study.karyotype));
        for (is_wanted, section, definitions, samples) in [
            (!options.no_vcf, Section::Header, &*variants, samples),
            (!options.no_vcf, Section::HeaderWithLocalAlleles, &local, samples),
            (options.cnv, Section::CopiesHeader, vcf::copies::DEFINITIONS, samples),
            (options.pgen, Section::SitesHeader, &sites, &[]),
        ] {
            if is_wanted {
                let out = self.main.enter(section, &mut self.tape, &mut self.shards)?;
                out.header(genome, dictionary, definitions, samples)?;
            }
        }
        Ok(())
    }

    pub fn write_record(&mut self, record: &Record) -> Result<()> {
        let Self { joint: Joint { genome, study, options, .. }, tape, shards, .. } = self;
        let variant = record.variant;
        let shard = study.shard_cuts.partition_point(|&cut| cut <= variant.locus.position) as u16;
        if !options.no_vcf {
            shards.has_local_alleles |= record.needs_local_alleles();
            record.write(genome, self.main.enter(Section::Shard(shard), tape, shards)?)?;
        }
        let Some((sites, genotypes)) = &mut self.split else { return Ok(()) };
        for number in 1..variant.locus.alleles.len() as u32 {
            let split = Split::new(variant, number, Mask::new(options));
            let out = sites.enter(Section::Sites(shard), tape, shards)?;
            vcf::sites::write(record, &split, genome, out)?;
            genotypes.write(shard, (&split, &variant.class_of), tape)?;
        }
        Ok(())
    }

    pub fn write_copies(&mut self, locus: &Locus) -> Result<()> {
        let out = self.main.enter(Section::Copies, &mut self.tape, &mut self.shards)?;
        Ok(vcf::copies::write(locus, self.joint.genome, out)?)
    }

    /// Ends a key, so that what follows has the same bytes whether or not it starts a part.
    pub fn end_key(&mut self) -> Result<()> {
        if let Some((sites, genotypes)) = &mut self.split {
            sites.records.end_block()?;
            genotypes.end_block();
        }
        Ok(self.main.records.end_block()?)
    }

    pub fn finish(self) -> Result<(W, Placement)> {
        let Self { mut tape, mut main, split, shards, .. } = self;
        let mut placement = Placement { shards, ..Placement::default() };
        main.leave(&mut tape, &mut placement.shards)?;
        if let Some((mut sites, genotypes)) = split {
            sites.leave(&mut tape, &mut placement.shards)?;
            placement.genotypes = genotypes.finish(&mut tape)?;
        }
        Ok((tape.into_inner(), placement))
    }
}

impl Placement {
    /// Adds that of the part that starts at byte `offset`.
    pub fn append(&mut self, part: Self, offset: u64) {
        self.shards.append(part.shards, offset);
        self.genotypes.append(part.genotypes, offset);
    }

    /// Completes the files that the options ask for, once it is that of all parts.
    pub fn finish(self, joint: &Joint, cx: &Context) -> Result<Finish> {
        let (Self { mut shards, genotypes }, Joint { genome, study, options, .. }) = (self, joint);
        let mut finish = Finish::default();
        for number in (0..options.shards.unwrap_or(1)).filter(|_| !options.no_vcf) {
            let name = options.shards.map(|_| format!("cohort/{number:05}.vcf.gz"));
            let sections = [shards.header(), Section::Shard(number)];
            shards.make_file(
                name.unwrap_or(Campaign::VCF.into()),
                sections,
                genome,
                &mut finish,
            )?;
        }
        if options.cnv {
            let sections = [Section::CopiesHeader, Section::Copies];
            shards.make_file(vcf::copies::NAME.into(), sections, genome, &mut finish)?;
        }
        if options.pgen {
            for number in genotypes.shards() {
                let sections = [Section::SitesHeader, Section::Sites(number)];
                shards.make_file(
                    format!("sites/{number:05}.vcf.gz"),
                    sections,
                    genome,
                    &mut finish,
                )?;
                let pieces = genotypes.pieces(number, study.samples.len(), cx)?;
                finish.shards.push((format!("pgen/{number:05}.pgen"), pieces));
            }
            finish.files.push(pgen::samples_file(study));
            finish.files.push(pgen::shards_file(&genotypes.shards(), study, genome)?);
        }
        Ok(finish)
    }
}
