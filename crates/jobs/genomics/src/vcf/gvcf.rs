//! One sample's gVCF, in the conventions of GATK's HaplotypeCaller, made from its evidence.
//!
//! Every position is in a record: a variant with the extra allele `<NON_REF>`, or a block of
//! positions that look like the reference about equally surely.

mod bands;
mod block;
mod confidence;
mod merge;
mod record;
mod segment;

use std::io::Write;

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::{Context, OutputFile};

pub use self::segment::Records;
use super::{END_OF_FILE, Tiles, Writer, fields};
use crate::options::Bands;
use crate::{
    archive::Maker,
    index::Dictionary,
    study::{Ploidy, Sample, Study},
};

/// The file, which takes the [`Records`] of one segment of the genome after another.
pub struct Gvcf {
    name: String,
    file: OutputFile,
    tiles: Tiles,
}

/// Whose file it is.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub sample: &'a Sample,
    pub study: &'a Study,
    pub genome: &'a Genome,
    /// Whether a haploid genotype is written as a diploid homozygote.
    pub is_diploid: bool,
    pub bands: Bands,
}

impl Subject<'_> {
    /// The ploidy with which a genotype of this `ploidy` is written.
    fn written(self, ploidy: Ploidy) -> Ploidy {
        if self.is_diploid && ploidy == Ploidy::Haploid { Ploidy::Diploid } else { ploidy }
    }
}

impl Gvcf {
    pub fn create(
        Subject { sample, genome, bands, .. }: Subject,
        maker: &Maker,
        dictionary: &Dictionary,
        cx: &Context,
    ) -> Result<Self> {
        let name = format!("samples/{}.g.vcf.gz", sample.name);
        let mut out = Writer::new(cx.appender(&name)?);
        let definitions = format!("{FIELDS}\n{}", bands.definitions());
        out.header(genome, dictionary, &definitions, &[(sample, maker)])?;
        let (file, tiles) = out.finish()?;
        Ok(Self { name, file, tiles })
    }

    /// Takes what [`Records::finish`] has given.
    pub fn append(&mut self, (bytes, tiles): (Vec<u8>, Tiles)) -> Result<()> {
        self.tiles.append(tiles, self.file.bytes_written());
        Ok(self.file.write_all(&bytes)?)
    }

    pub fn finish(mut self, genome: &Genome, cx: &Context) -> Result<()> {
        self.file.write_all(&END_OF_FILE)?;
        self.file.finish()?;
        let (name, index) = self.tiles.index(&self.name, genome)?;
        let mut file = cx.appender(&name)?;
        file.write_all(&index)?;
        file.finish()
    }
}

const FIELDS: &str = r#"##source=logstep call --gvcf
##FILTER=<ID=Weak,Description="It takes the cohort to tell: QUAL < 70, GQ < 20, or this sample's reads alone fail a filter">
##ALT=<ID=NON_REF,Description="Any allele that is not listed">
##INFO=<ID=CONTESTED,Number=2,Type=Integer,Description="The first and the last position of a stretch whose reads may come from a copy. This block withholds a record of them">
##INFO=<ID=DP,Number=1,Type=Integer,Description="Reads, less duplicates, thinned to about 250">
##INFO=<ID=END,Number=1,Type=Integer,Description="The last position of the block">
##INFO=<ID=FULL_DP,Number=1,Type=Integer,Description="What DP was before thinning, if that has dropped any reads">
##INFO=<ID=IMPRECISE,Number=0,Type=Flag,Description="No read spans one of the genotype's alleles, so its length is inferred">
##INFO=<ID=RAW_MQandDP,Number=2,Type=Integer,Description="The sum of the reads' squared mapping qualities, and their number">
##FORMAT=<ID=GT,Number=1,Type=String,Description="The likeliest genotype">
##FORMAT=<ID=AD,Number=R,Type=Integer,Description="Reads that show each allele">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Reads, or in a block their mean">
##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="The second lowest PL, or in a block its least">
##FORMAT=<ID=HELD,Number=.,Type=String,Description="The record that this block withholds: REF|ALT|GT|AD|PL|SB">
##FORMAT=<ID=MIN_DP,Number=1,Type=Integer,Description="The fewest reads at any position of the block">
##FORMAT=<ID=PGT,Number=1,Type=String,Description="The phase of GT, for tools that sort its alleles: 0 is the reference's allele and 1 the other. With two others it is GT as this file has it">
##FORMAT=<ID=PID,Number=1,Type=String,Description="The phase set of PGT, which is PS">
##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Phred-scaled likelihood of each genotype">
##FORMAT=<ID=PS,Number=1,Type=Integer,Description="Phase set: the phased genotypes that share it list their chromosomes in one order">
##FORMAT=<ID=SB,Number=4,Type=Integer,Description="Forward and reverse reads of the reference's allele, then of the others">"#;
