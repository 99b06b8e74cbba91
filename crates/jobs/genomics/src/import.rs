//! Turns one sample's gVCF, of any caller, into evidence.
//!
//! The file is read once, from end to end, and idle threads parse each [`batch`] of its lines. Its [`header`] must fit the reference. Each [`record`] says something of a
//! stretch of positions, and may have [`sites`], whose alleles are taken apart into [`atoms`]. Both are gathered by
//! [`windows`], where its [`deletions`] are allowed for. Its [`ending`] may show that it is cut short. See `journal/gvcf-input.md`.

mod atoms;
mod batch;
mod contigs;
mod deletions;
mod ending;
mod header;
mod lines;
mod phase;
mod record;
mod sites;
#[cfg(test)]
mod tests;
mod typing;
mod window;
mod windows;

use std::{io::BufRead, ops::Range};

use anyhow::{Context, Result, ensure};
use logstep_align::Genome;

use self::{
    batch::{Batch, Block},
    contigs::Contigs,
    deletions::Deletions,
    lines::Lines,
    phase::PhaseSets,
    record::{Layout, Record},
    typing::{Typing, Typings},
    windows::Windows,
};
pub use self::{ending::Ending, header::Header};
use crate::{crew::Crew, evidence::Changes, index::Dictionary, pipeline, spool::Spool};

/// The FILTER of those records of logstep's own gVCFs that are left to the cohort's model, as reads are.
pub const WEAK: &str = "Weak";

/// No record reaches further, once its indel has been moved left.
pub const LONGEST_DELETION: u64 = lines::LONGEST + atoms::FARTHEST_SHIFT;

/// What to do about a file of another reference.
const OTHER_REFERENCE: &str =
    "it was called against another reference. Give --reference the one that it was";

/// The records of one file, as they come.
struct Importer<'a, F> {
    genome: &'a Genome,
    contigs: Contigs<'a>,
    /// By their numbers, whether they have had a record.
    are_seen: Vec<bool>,
    /// The name and the positions of the last record's.
    contig: (&'a [u8], Range<u64>),
    phase_sets: PhaseSets,
    layout: Layout,
    windows: Windows<'a, F>,
    typings: Typings,
    has_blocks: bool,
    ending: Ending,
    /// Whether logstep has written it.
    is_own: bool,
    /// In a file of freebayes, the last new name of a contig.
    last_misnamed: Option<Vec<u8>>,
}

/// Gives `take` the number and the encoded evidence of each window that the gVCF in `text` says anything of. They
/// ascend, apart from those at the ends of contigs, unless the file has its contigs in another order. Helpers come while the
/// `crew` has fewer than so many `threads`. The `spool` is for the windows that must wait.
pub fn read(
    text: impl BufRead + Send,
    (genome, dictionary): (&Genome, &Dictionary),
    (crew, threads): (&Crew, usize),
    spool: Spool,
    take: impl FnMut(u32, &[u8]) -> Result<()> + Send,
) -> Result<(Header, Ending)> {
    let (mut lines, contigs) = (Lines::new(text), Contigs::new(genome));
    let header = Header::read(&mut lines, &contigs, dictionary)?;
    let is_own = header.source.starts_with("logstep");
    let mut importer = Importer {
        genome,
        contigs,
        are_seen: vec![false; genome.contigs().len()],
        contig: (&[], 0..0),
        phase_sets: PhaseSets::default(),
        layout: Layout::default(),
        windows: Windows::new(take, Deletions::new(genome, is_own), spool),
        typings: Typings::default(),
        has_blocks: false,
        ending: Ending { rest: 0..0, depth: None, contigs: Vec::new() },
        is_own,
        last_misnamed: header.source.starts_with("freebayes").then(Vec::new),
    };
    let mut number = lines.number;
    let add = |batch: Batch| {
        batch.lines().try_for_each(|(line, block)| {
            number += 1;
            importer
                .add(lines::whole(line, number)?, block)
                .with_context(|| format!("line {number}"))
        })
    };
    let batches = std::iter::from_fn(|| lines.next_batch().transpose());
    pipeline::run(crew, threads, batches, |text| Ok(Batch::parse(text, is_own)), add)?;
    importer.typings.check()?;
    ensure!(
        importer.has_blocks,
        "it has no reference blocks, so it does not tell where the sample is 0/0 and where it has no data. Give the \
         caller's gVCF, and not its plain VCF"
    );
    importer.windows.finish().map(|()| (header, importer.ending))
}

impl<F: FnMut(u32, &[u8]) -> Result<()>> Importer<'_, F> {
    /// Takes a `line`, which may have been parsed as a `block`.
    #[inline]
    fn add(&mut self, line: &[u8], block: Option<&Block>) -> Result<()> {
        let (name, contig) = &self.contig;
        let is_of_this_contig =
            !contig.is_empty() && line.strip_prefix(*name).is_some_and(|it| it.starts_with(b"\t"));
        if let Some(block) = block.filter(|_| is_of_this_contig) {
            return self.add_block(block);
        }
        if line.is_empty() {
            return Ok(());
        }
        let record = Record::parse(line, &mut self.layout)?;
        if record.contig != self.contig.0 || self.contig.1.is_empty() {
            if self.may_be_misnamed(&record) {
                return Ok(());
            }
            self.enter(record.contig)?;
        }
        if record.is_blank {
            return Ok(());
        }
        if !record.is_block() {
            self.advance_to(&record.span)?;
            self.ending.depth = None;
            return self.add_variant(&record);
        }
        self.add_block(&Block::of(&record, self.is_own)?)?;
        let Some((withheld, stretch)) = record.withheld().filter(|_| self.is_own) else {
            return Ok(());
        };
        let origin = self.contig.1.start;
        self.windows
            .contest(origin + record.span.start, origin + stretch.start..origin + stretch.end);
        self.add_variant(&withheld)
    }

    fn add_variant(&mut self, record: &Record) -> Result<()> {
        let genotype = record
            .genotype()?
            .context("it has no GT: give a file in which genotypes have been called")?;
        self.typings.variants[record.typing(Some(genotype)) as usize] += 1;
        let contig = (self.genome, self.contig.1.clone());
        sites::add((record, genotype), self.is_own, contig, &mut self.phase_sets, &mut self.windows)
    }

    #[inline]
    fn add_block(&mut self, block: &Block) -> Result<()> {
        let span = self.advance_to(&block.span)?;
        self.has_blocks |= block.is_only_in_a_gvcf;
        self.ending.depth = Some(block.cover.band.depth);
        self.typings.blocks[block.typing as usize] += 1;
        if block.typing == Typing::Polyploid {
            self.windows.count(span.start, Changes { unnamed: 1, ..Changes::default() });
        }
        self.windows.cover(span, block.cover);
        Ok(())
    }

    /// Takes the next record's positions in its contig, and gives those in the genome.
    #[inline]
    fn advance_to(&mut self, span: &Range<u64>) -> Result<Range<u64>> {
        let (name, contig) = &self.contig;
        let length = contig.end - contig.start;
        ensure!(
            span.end <= length,
            "it reaches position {} of {}, which has {length} bases: {OTHER_REFERENCE}",
            span.end,
            String::from_utf8_lossy(name),
        );
        let span = contig.start + span.start..contig.start + span.end;
        self.windows.advance_to(span.start)?;
        self.ending.rest.start = self.ending.rest.start.max(span.end);
        Ok(span)
    }

    /// freebayes gives a contig's last block the next contig's name. So the first block under each later name says nothing.
    fn may_be_misnamed(&mut self, record: &Record) -> bool {
        let Some(last) = &mut self.last_misnamed else { return false };
        let is_suspect = record.is_block() && !self.contig.1.is_empty() && last != record.contig;
        record.contig.clone_into(last);
        is_suspect
    }

    fn enter(&mut self, name: &[u8]) -> Result<()> {
        let shown = String::from_utf8_lossy(&name[..name.len().min(100)]);
        let contig = self.contigs.find(name);
        let contig = contig
            .with_context(|| format!("the reference has no contig {shown}: {OTHER_REFERENCE}"))?;
        ensure!(
            !std::mem::replace(&mut self.are_seen[contig.number], true),
            "{shown} comes a second time: sort the file, as `bcftools sort` does"
        );
        self.phase_sets = PhaseSets::default();
        self.windows.enter(contig.span.clone())?;
        self.ending.contigs.push(contig.number);
        self.ending.rest = contig.span.clone();
        self.contig = (contig.name, contig.span);
        Ok(())
    }
}
