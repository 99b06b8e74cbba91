//! Counts a sample's errors, telling them from its variants as well as can be done beforehand.

use std::ops::Range;

use super::{indel::Indel, snp::Columns};
use crate::{
    allele,
    errors::{BaseCounts, ErrorModel, RepeatReads, SlipCounts, chance},
    pile::Pile,
    repeat::Repeat,
};

/// The counts of a region so far.
#[derive(Default)]
pub struct Training {
    bases: BaseCounts,
    slips: SlipCounts,
}

impl Training {
    /// Counts what lies in `span`, and fits the model to all that has been counted.
    pub fn learn(
        &mut self,
        pile: &Pile,
        span: Range<i32>,
        columns: &Columns,
        indels: &[Indel],
    ) -> ErrorModel {
        self.count_mismatches(pile, span.clone(), columns);
        self.count_gaps(pile, span, indels);
        ErrorModel { calibration: self.bases.fit(), slippage: self.slips.fit() }
    }

    fn count_mismatches(&mut self, pile: &Pile, span: Range<i32>, columns: &Columns) {
        let so_far = self.bases.fit();
        for read in pile.reads.iter().filter(|read| read.sure && span.contains(&read.span.start)) {
            self.bases.add_read(read.span.len() as u32, read.probe);
        }
        for column in columns.within(span) {
            let strengths = column.strengths(pile, &so_far);
            for mismatch in column.0.iter().filter(|it| pile.reads[it.read()].sure) {
                let call = mismatch.call();
                let is_error = match strengths[usize::from(allele::code(call.base()))] {
                    ..10 => 1.0,
                    strength @ 10..60 => 1.0 / (1.0 + chance(f64::from(SNP_PRIOR - strength))),
                    60.. => 0.0,
                };
                self.bases.add_mismatch(call.quality(), is_error);
            }
        }
    }

    fn count_gaps(&mut self, pile: &Pile, span: Range<i32>, indels: &[Indel]) {
        let reads = || pile.reads.iter().filter(|read| span.contains(&read.span.start));
        let bases: usize = reads().map(|read| read.span.len()).sum();
        let is_plain_error = |indel: &&Indel| {
            let position = indel.event.position;
            span.contains(&position)
                && !indel.repeat.is_tandem()
                && 6 * indel.reads <= pile.depth(position)
        };
        let gaps: u32 = indels.iter().filter(is_plain_error).map(|indel| indel.reads).sum();
        // A gap can be told from a variant only among enough other reads.
        let deep =
            reads().filter(|read| pile.depth(read.span.start + read.span.len() as i32 / 2) >= 6);
        self.slips.add_plain(deep.map(|read| read.span.len()).sum::<usize>() as f64, gaps.into());

        let mean_length = (bases / reads().count().max(1)).max(1);
        for stretch in covered(pile, span.clone()) {
            Repeat::scan(pile.reference.get(stretch.clone()), |index, repeat| {
                let start = stretch.start + index as i32;
                self.slips.add_repeat(reads_across(pile, start, repeat, indels, mean_length));
            });
        }
    }
}

/// The odds against a given SNP, in decibels.
const SNP_PRIOR: i32 = 34;

/// The bases that a read needs on each side of a repeat for the aligner to show a gap there.
const FLANK: usize = 8;

/// The stretches of `span` that have reads.
fn covered(pile: &Pile, span: Range<i32>) -> Vec<Range<i32>> {
    let mut stretches = Vec::<Range<i32>>::new();
    for read in &pile.reads {
        match stretches.last_mut() {
            Some(last) if read.span.start <= last.end => last.end = last.end.max(read.span.end),
            _ => stretches.push(read.span.clone()),
        }
    }
    stretches.iter().map(|it| it.start.max(span.start)..it.end.min(span.end)).collect()
}

fn reads_across(
    pile: &Pile,
    start: i32,
    repeat: Repeat,
    indels: &[Indel],
    mean_length: usize,
) -> RepeatReads {
    let here = indels[indels.partition_point(|indel| indel.event.position < start - 1)..].iter();
    let slips =
        here.take_while(|indel| indel.event.position < start).filter(|it| it.repeat == repeat);
    let changed: Vec<_> =
        slips.map(|it| (it.event.change() / repeat.unit as i32, it.reads)).collect();

    let needed = repeat.tract + 2 * FLANK;
    let unchanged = if changed.is_empty() {
        // Such repeats are many, and only the sum of their reads matters.
        (pile.depth(start) as usize * mean_length.saturating_sub(needed) + mean_length / 2)
            / mean_length
    } else {
        let span = start - FLANK as i32..start + (repeat.tract + FLANK) as i32;
        let across = pile.over(span.clone()).filter(|(_, read)| {
            let crosses = read.span.start <= span.start && span.end <= read.span.end;
            crosses && !pile.gaps(read).any(|(position, _)| span.contains(&position))
        });
        across.count()
    };
    RepeatReads { repeat, unchanged: unchanged as u32, changed }
}
