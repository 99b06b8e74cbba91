//! Whether a gVCF ends where a whole one does.
//!
//! A compressed file shows that it is whole by its last bytes. Plain text that is cut between two lines has no such mark,
//! so its records must reach the end of what is to be called.

use std::{collections::HashSet, ops::Range};

use anyhow::{Result, bail};
use logstep_align::{Contig, Genome};

use super::Header;
use crate::{
    sheet::Sex,
    study::{Chromosomes, Study},
};

/// Where the records have stopped.
#[derive(Debug)]
pub struct Ending {
    /// The positions of the last record's contig that lie after all records.
    pub(super) rest: Range<u64>,
    /// The last record's, if that is a block.
    pub(super) depth: Option<u32>,
    /// The numbers of the contigs that have records, in the file's order.
    pub(super) contigs: Vec<usize>,
}

/// Towards a contig's end, the depth falls to so many reads, and within so many bases of it there may be none.
const LAST_READS: u32 = 3;
const BARE_END: u64 = 1000;

impl Ending {
    /// Refuses the plain text that has this `header`, unless it is surely whole for a sample of this `sex`.
    pub fn check(&self, header: &Header, sex: Sex, genome: &Genome, study: &Study) -> Result<()> {
        let Some(&last) = self.contigs.last() else { return Ok(()) };
        let (last, name) = (genome.contig(last), |it: &Contig| it.name.escape_ascii().to_string());
        let left: u64 =
            study.targets_within(self.rest.clone()).map(|it| genome.known_bases(it)).sum();
        let have_reads_run_out =
            header.skips_bare_positions() && self.depth.is_some_and(|it| it <= LAST_READS);
        let gap = if left > if have_reads_run_out { BARE_END } else { 0 } {
            format!("at {}:{}", name(&last), self.rest.start - last.span.start)
        } else if let Some(next) = self.next_contig(&last, header, sex, genome, study) {
            format!("before {}", name(&next))
        } else {
            return Ok(());
        };
        bail!(
            "it may be truncated: it stops {gap}, and plain text has no mark of its end. Copy the file again. If it is \
             whole, compress it with bgzip, or give --targets the regions that it was called in"
        )
    }

    /// The first contig that is to be called, has no record, and may have come after the `last`.
    fn next_contig<'g>(
        &self,
        last: &Contig,
        header: &Header,
        sex: Sex,
        genome: &'g Genome,
        study: &Study,
    ) -> Option<Contig<'g>> {
        let present = HashSet::from_iter(self.contigs.iter().copied());
        let chosen = header.chosen_contigs.as_ref().filter(|it| present.is_subset(it));
        let is_in_order = self.contigs.is_sorted();
        let is_expected = |contig: &Contig, position| {
            // Callers often leave out a small contig or Y, but hardly anybody puts just those last.
            let is_passed_over = is_in_order && contig.number < last.number;
            match (study.karyotype.chromosomes_at(position), sex) {
                (Some(Chromosomes::Y), Sex::Female) => false,
                (Some(Chromosomes::Y), Sex::Unknown) | (None, _) => !is_passed_over,
                _ => true,
            }
        };
        genome.contigs().find(|contig| {
            !present.contains(&contig.number)
                && chosen.is_none_or(|it| it.contains(&contig.number))
                && study.stretches(genome, contig.span.clone()).any(|(span, _)| {
                    is_expected(contig, span.start) && genome.known_bases(span) > 0
                })
        })
    }
}
