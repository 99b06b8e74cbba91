//! `--pgen`: the genotypes in plink2's format, with a record for each alternate allele.
//!
//! A PGEN file starts with the types and the lengths of all its [`record`]s. So reducers write those apart from
//! the records, in batches, and each [`file`] is joined from their stretches. See `journal/pgen.md`.

mod difflist;
mod file;
mod record;

use std::{collections::BTreeMap, fmt::Write as _, io::Write};

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::{Context, Piece};
use serde::{Deserialize, Serialize};

use self::{
    file::Batch,
    record::{Chain, Encoded},
};
use crate::{
    Options,
    genotype::{Call, Class, Variant},
    sheet::Sex,
    study::{Ploidy, Study},
    vcf::shards::Tape,
};

/// What a genotype takes to be kept: `--min-gq` and `--min-dp`.
#[derive(Clone, Copy, Default)]
pub struct Mask {
    least_quality: u8,
    least_depth: u32,
}

/// The genotypes of one alternate allele. Any other counts as the reference's, as after `bcftools norm -m-`.
pub struct Split {
    /// The allele's.
    pub number: u32,
    pub counts: Counts,
    /// For each class of samples, its [genotype](record), and if that is phased, whether the allele comes first.
    classes: Vec<(u8, Option<bool>)>,
}

/// Numbers of samples, but for the `chromosomes` of those that are `called`.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// Those that have the chromosome.
    pub callable: u32,
    pub called: u32,
    pub chromosomes: u32,
    pub heterozygous: u32,
    pub homozygous: u32,
    pub hemizygous: u32,
}

/// Where some consecutive parts have each shard's records.
#[derive(Default, Serialize, Deserialize)]
pub struct Batches(BTreeMap<u16, Vec<Batch>>);

/// Writes one reducer's records.
pub struct Writer {
    /// The shard of the open `batch`.
    shard: u16,
    batch: Encoded,
    /// The bytes at which that is closed.
    limit: usize,
    chain: Chain,
    written: Batches,
}

impl Mask {
    pub fn new(options: &Options) -> Self {
        Self { least_quality: options.min_gq, least_depth: options.min_dp }
    }

    /// Whether the samples of a class have a genotype, and keep it.
    pub fn keeps(self, (class, call): &(Class, Call)) -> bool {
        !call.copies().is_empty()
            && call.quality >= self.least_quality
            && class.reads.depth >= self.least_depth
    }
}

impl Split {
    /// That of the allele with this `number`.
    pub fn new(variant: &Variant, number: u32, mask: Mask) -> Self {
        let mut counts = Counts::default();
        let of_class = |both @ (class, call): &(Class, Call)| {
            counts.callable += if call.ploidy == Ploidy::Absent { 0 } else { class.samples };
            if !mask.keeps(both) {
                return (record::MISSING, None);
            }
            let alleles = call.copies();
            counts.called += class.samples;
            counts.chromosomes += class.samples * alleles.len() as u32;
            let (count, genotype) = match alleles.iter().filter(|&&it| it == number).count() {
                0 => return (record::REFERENCE, None),
                1 if alleles.len() == 1 => (&mut counts.hemizygous, record::ALTERNATE),
                1 => (&mut counts.heterozygous, record::HETEROZYGOUS),
                _ => (&mut counts.homozygous, record::ALTERNATE),
            };
            *count += class.samples;
            let phase = call.phase(&class.reads).filter(|_| genotype == record::HETEROZYGOUS);
            (genotype, phase.map(|it| it.alleles[0] == number))
        };
        let classes = variant.classes.iter().map(of_class).collect();
        Self { number, counts, classes }
    }
}

impl Counts {
    /// Those of the alternate allele.
    pub fn copies(self) -> u32 {
        self.heterozygous + 2 * self.homozygous + self.hemizygous
    }
}

impl Writer {
    /// It holds about `limit` bytes of records.
    pub fn new(samples: usize, limit: usize) -> Self {
        let (chain, written) = Default::default();
        Self { shard: 0, batch: Encoded::new(samples), limit, chain, written }
    }

    /// Adds a record to a `shard`, given each sample's class.
    pub fn write(
        &mut self,
        shard: u16,
        (split, class_of): (&Split, &[u32]),
        tape: &mut Tape<impl Write>,
    ) -> Result<()> {
        if shard != self.shard {
            self.close_batch(tape)?;
            (self.shard, self.chain) = (shard, Chain::default());
        } else if self.batch.bytes() > self.limit {
            self.close_batch(tape)?;
        }
        let samples = || class_of.iter().map(|&class| split.classes[class as usize]);
        let mut phases = Vec::new();
        if split.classes.iter().any(|(_, phase)| phase.is_some()) {
            phases.extend(samples().filter(|it| it.0 == record::HETEROZYGOUS).map(|it| it.1));
        }
        let genotypes = samples().map(|(genotype, _)| genotype).collect();
        self.chain.encode(genotypes, &record::phase_track(&phases), &mut self.batch);
        Ok(())
    }

    /// Ends a block of windows, so that what follows has the same bytes whether or not it starts a part.
    pub fn end_block(&mut self) {
        self.chain = Chain::default();
    }

    pub fn finish(mut self, tape: &mut Tape<impl Write>) -> Result<Batches> {
        self.close_batch(tape)?;
        Ok(self.written)
    }

    fn close_batch(&mut self, tape: &mut Tape<impl Write>) -> Result<()> {
        if !self.batch.types.is_empty() {
            let batch = Batch::write(&mut self.batch, tape)?;
            self.written.0.entry(self.shard).or_default().push(batch);
        }
        Ok(())
    }
}

impl Batches {
    /// Adds those of the part that starts at byte `offset`.
    pub fn append(&mut self, part: Self, offset: u64) {
        for (shard, batches) in part.0 {
            self.0.entry(shard).or_default().extend(batches.into_iter().map(|it| it.moved(offset)));
        }
    }

    /// The shards that get files. plink2 refuses one without records, so that is left out unless all are.
    pub fn shards(&self) -> Vec<u16> {
        if self.0.is_empty() { vec![0] } else { self.0.keys().copied().collect() }
    }

    /// What the PGEN file of a `shard` is joined from.
    pub fn pieces(&self, shard: u16, samples: usize, cx: &Context) -> Result<Vec<Piece>> {
        let batches = self.0.get(&shard).map_or(&[][..], Vec::as_slice);
        file::pieces(batches, samples, &|stretch| cx.read_parts(stretch))
    }
}

/// The name and the bytes of the list of samples.
pub fn samples_file(study: &Study) -> (String, Vec<u8>) {
    let mut text = String::from("#IID\tSEX\n");
    for sample in &study.samples {
        text += &sample.name;
        text += match sample.sex {
            Sex::Male => "\t1\n",
            Sex::Female => "\t2\n",
            Sex::Unknown => "\tNA\n",
        };
    }
    ("samples.psam".into(), text.into())
}

/// The same for the BED file that says at which positions the records of these `shards` start.
pub fn shards_file(shards: &[u16], study: &Study, genome: &Genome) -> Result<(String, Vec<u8>)> {
    let (cuts, mut text) = (&study.shard_cuts, String::new());
    for shard in shards.iter().copied().map(usize::from) {
        let mut start = shard.checked_sub(1).map_or(0, |before| cuts[before]);
        let end = cuts.get(shard).copied().unwrap_or(genome.size());
        while start < end {
            let contig = genome.contig_at(start);
            let (name, origin) = (String::from_utf8_lossy(contig.name), contig.span.start);
            let stop = end.min(contig.span.end);
            writeln!(text, "{name}\t{}\t{}\t{shard:05}", start - origin, stop - origin)?;
            start = stop;
        }
    }
    Ok(("shards.bed".into(), text.into()))
}
