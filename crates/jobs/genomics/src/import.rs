//! Turns one sample's gVCF, of any caller, into evidence.
//!
//! The file is read once, from end to end, and idle threads parse each [`batch`] of its lines. Its [`header`] must fit the reference. Each [`record`] says something of a
//! stretch of positions, and may have [`sites`], whose alleles are taken apart into [`atoms`]. Both are gathered by
//! [`windows`]. Its [`ending`] may show that it is cut short. See `journal/gvcf-input.md`.

mod atoms;
mod batch;
mod ending;
mod header;
mod lines;
mod record;
mod sites;
#[cfg(test)]
mod tests;
mod windows;

use std::{collections::HashMap, io::BufRead, ops::Range};

use anyhow::{Context, Result, bail, ensure};
use logstep_align::{Contig, Genome};

use self::{
    batch::{Batch, Block},
    lines::Lines,
    record::{Layout, Record},
    windows::Windows,
};
pub use self::{ending::Ending, header::Header};
use crate::{crew::Crew, index::Dictionary, pipeline};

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
    /// The contigs that have had no record yet.
    unseen: HashMap<&'a [u8], Contig<'a>>,
    /// The name and the positions of the last record's.
    contig: (&'a [u8], Range<u64>),
    layout: Layout,
    windows: Windows<F>,
    has_blocks: bool,
    ending: Ending,
    /// Whether logstep has written it.
    is_own: bool,
    /// In a file of freebayes, the last new name of a contig.
    last_misnamed: Option<Vec<u8>>,
}

/// Gives `take` the number and the encoded evidence of each window that the gVCF in `text` says anything of. They
/// ascend, apart from those at the ends of contigs, unless the file has its contigs in another order. Helpers come while the
/// `crew` has fewer than so many `threads`.
pub fn read(
    text: impl BufRead + Send,
    (genome, dictionary): (&Genome, &Dictionary),
    (crew, threads): (&Crew, usize),
    take: impl FnMut(u32, &[u8]) -> Result<()> + Send,
) -> Result<(Header, Ending)> {
    let mut lines = Lines::new(text);
    let header = Header::read(&mut lines, genome, dictionary)?;
    let is_own = header.source.starts_with("logstep");
    let mut importer = Importer {
        genome,
        unseen: genome.contigs().map(|it| (it.name, it)).collect(),
        contig: (&[], 0..0),
        layout: Layout::default(),
        windows: Windows::new(take),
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
        if record.is_block() {
            return self.add_block(&Block::of(&record, self.is_own)?);
        }
        self.advance_to(&record.span)?;
        self.ending.depth = None;
        sites::add(&record, self.is_own, (self.genome, self.contig.1.clone()), &mut self.windows)
    }

    #[inline]
    fn add_block(&mut self, block: &Block) -> Result<()> {
        let span = self.advance_to(&block.span)?;
        self.has_blocks |= block.is_only_in_a_gvcf;
        self.ending.depth = Some(block.cover.band.depth);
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
        let Some(contig) = self.unseen.remove(name) else {
            if self.genome.contigs().any(|it| it.name == name) {
                bail!("{shown} comes a second time: sort the file, as `bcftools sort` does");
            }
            bail!("the reference has no contig {shown}: {OTHER_REFERENCE}");
        };
        self.windows.enter(contig.span.clone())?;
        self.ending.contigs.push(contig.number);
        self.ending.rest = contig.span.clone();
        self.contig = (contig.name, contig.span);
        Ok(())
    }
}
