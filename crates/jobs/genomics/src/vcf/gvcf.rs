//! One sample's gVCF, in the conventions of GATK's HaplotypeCaller, made from its evidence.
//!
//! Every position is in a record: a variant with the extra allele `<NON_REF>`, or a block of
//! positions that look like the reference about equally surely.

mod block;
mod record;

use std::{io::Write, iter::Peekable, ops::Range};

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::{Context, OutputFile};

use self::block::{Block, Confidence};
use super::{END_OF_FILE, Writer, fields};
use crate::{
    evidence::{Evidence, Site},
    grid::{self, WINDOW},
    study::{Ploidy, Sample, Study},
};

pub struct Gvcf<'a> {
    genome: &'a Genome,
    name: String,
    out: Writer<OutputFile>,
    /// What is left of the positions that the file covers, in spans of one contig and one ploidy.
    stretches: Peekable<Box<dyn Iterator<Item = (Range<u64>, Ploidy)> + 'a>>,
    /// All positions before this one are in a record or in `block`.
    done: u64,
    block: Option<Block>,
}

impl<'a> Gvcf<'a> {
    pub fn create(
        sample: &'a Sample,
        study: &'a Study,
        genome: &'a Genome,
        cx: &Context,
    ) -> Result<Self> {
        let name = format!("samples/{}.g.vcf.gz", sample.name);
        let mut out = Writer::new(cx.create_output(&name)?);
        let definitions = format!("{FIELDS}\n{}", block::definitions());
        out.header(genome, &definitions, [sample.name.as_str()].into_iter())?;

        let spans = genome.contigs().flat_map(|contig| study.targets_within(contig.span));
        let spans = spans.flat_map(|span| study.karyotype.split(span));
        let stretches = spans.map(|(span, inheritance)| (span, inheritance.ploidy(sample.sex)));
        let stretches: Box<dyn Iterator<Item = _>> =
            Box::new(stretches.filter(|&(_, ploidy)| ploidy != Ploidy::Absent));
        Ok(Self { genome, name, out, stretches: stretches.peekable(), done: 0, block: None })
    }

    /// Takes the windows that have reads, in order.
    pub fn add(&mut self, window: u32, evidence: &Evidence) -> Result<()> {
        let origin = grid::window_start(window);
        self.extend(origin, Confidence::default())?;
        let strays = evidence.strays.iter().map(|stray| stray.offset);
        let sites = evidence.sites.iter().map(|site| site.offset);
        let mut special: Vec<_> =
            strays.chain(sites).chain(evidence.doubt_borders.iter().copied()).collect();
        special.sort_unstable();
        special.dedup();
        let mut special = special.into_iter().peekable();
        for (run, depth) in evidence.depth_runs(0..WINDOW as u32) {
            // That of the positions which come just before `end`.
            let plain = |end: u32| {
                Confidence::of_matching(depth, evidence.is_doubtful(end.saturating_sub(1)))
            };
            while let Some(offset) = special.next_if(|&offset| offset < run.end) {
                self.extend(origin + u64::from(offset), plain(offset))?;
                self.add_position(origin, offset, evidence)?;
            }
            self.extend(origin + u64::from(run.end), plain(run.end))?;
        }
        Ok(())
    }

    pub fn finish(mut self, cx: &Context) -> Result<()> {
        self.extend(self.genome.size(), Confidence::default())?;
        self.end_block()?;
        let (mut file, tiles) = self.out.finish()?;
        file.write_all(&END_OF_FILE)?;
        file.finish()?;
        let (name, index) = tiles.index(&self.name, self.genome)?;
        let mut file = cx.create_output(&name)?;
        file.write_all(&index)?;
        file.finish()
    }

    /// Takes a position where some read differs from the reference, or where doubt starts or ends.
    fn add_position(&mut self, origin: u64, offset: u32, evidence: &Evidence) -> Result<()> {
        let position = origin + u64::from(offset);
        let Some((_, ploidy)) = self.stretch(position).filter(|(span, _)| span.contains(&position))
        else {
            return Ok(());
        };
        let is_variant = |site: &&Site| record::is_variant(site, ploidy);
        for site in evidence.sites_at(offset).iter().filter(is_variant) {
            self.end_block()?;
            let end = record::write(site, position, ploidy, self.genome, &mut self.out)?;
            // As in GATK, no block starts within a deletion.
            self.done = self.done.max(end);
        }
        self.extend(position + 1, Confidence::at(evidence, offset))
    }

    /// Puts the positions that are not done, up to `end`, into blocks.
    fn extend(&mut self, end: u64, confidence: Confidence) -> Result<()> {
        while self.done < end {
            let next = self.stretch(self.done).filter(|(stretch, _)| stretch.start < end);
            let Some((stretch, ploidy)) = next else { break };
            let span = stretch.start.max(self.done)..stretch.end.min(end);
            self.done = span.end;
            let goes_on =
                |block: &mut Block| span.start > stretch.start && block.extend(&span, confidence);
            if !self.block.as_mut().is_some_and(goes_on) {
                self.end_block()?;
                self.block = Some(Block::new(span, ploidy, confidence));
            }
        }
        Ok(())
    }

    /// The first stretch that ends after `position`.
    fn stretch(&mut self, position: u64) -> Option<(Range<u64>, Ploidy)> {
        while self.stretches.next_if(|(span, _)| span.end <= position).is_some() {}
        self.stretches.peek().cloned()
    }

    fn end_block(&mut self) -> Result<()> {
        Ok(self.block.take().map_or(Ok(()), |block| block.write(self.genome, &mut self.out))?)
    }
}

const FIELDS: &str = r#"##source=logstep call --gvcf
##ALT=<ID=NON_REF,Description="Any allele that is not listed">
##INFO=<ID=DP,Number=1,Type=Integer,Description="Reads, less duplicates, thinned to about 250">
##INFO=<ID=END,Number=1,Type=Integer,Description="The last position of the block">
##INFO=<ID=RAW_MQandDP,Number=2,Type=Integer,Description="The sum of the reads' squared mapping qualities, and their number">
##FORMAT=<ID=GT,Number=1,Type=String,Description="The likeliest genotype">
##FORMAT=<ID=AD,Number=R,Type=Integer,Description="Reads that show each allele">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Reads, or in a block their mean">
##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="The second lowest PL, or in a block its least">
##FORMAT=<ID=MIN_DP,Number=1,Type=Integer,Description="The fewest reads at any position of the block">
##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Phred-scaled likelihood of each genotype">
##FORMAT=<ID=SB,Number=4,Type=Integer,Description="Forward and reverse reads of the reference's allele, then of the others">"#;
