//! Counts a sample's errors, telling them from its variants as well as can be done beforehand.

use std::ops::Range;

use super::{indel::Indel, snp::Columns};
use crate::{
    allele,
    errors::{BaseCounts, Calibration, ContextCounts, ErrorModel, RepeatReads, SlipCounts, chance},
    pile::Pile,
    read::packed::Call,
    repeat::Repeat,
};

/// The counts of a region so far.
#[derive(Default)]
pub struct Training {
    bases: BaseCounts,
    contexts: ContextCounts,
    slips: SlipCounts,
}

impl Training {
    /// Counts what lies in `span`, fits the model to all that has been counted, and corrects the pile's qualities.
    pub fn learn(
        &mut self,
        pile: &mut Pile,
        span: Range<i32>,
        columns: &Columns,
        indels: &[Indel],
    ) -> ErrorModel {
        let so_far = self.bases.fit();
        let mean_length = self.count_reads(pile, span.clone(), indels);
        let (errors, variants) = self.count_mismatches(pile, columns, span.clone(), &so_far);
        for stretch in covered(pile, span) {
            self.contexts.add_reference(pile.reference.get(stretch.clone()));
            Repeat::scan(pile.reference.get(stretch.clone()), |index, repeat| {
                let start = stretch.start + index as i32;
                self.slips.add_repeat(reads_across(pile, start, repeat, indels, mean_length));
            });
        }
        let calibration = self.bases.fit();
        pile.limit_quality(calibration.usual);
        pile.correct_qualities(&self.contexts.fit(), &errors, |position, base| {
            let found = variants.binary_search_by_key(&position, |it| it.0);
            found.map_or(1.0, |index| variants[index].1[usize::from(allele::code(base))])
        });
        ErrorModel { calibration, slippage: self.slips.fit() }
    }

    /// Counts those in `span`. Also gives each read's errors of good bases, and each position that may have a
    /// variant, with the chance that each base is an error there.
    fn count_mismatches(
        &mut self,
        pile: &Pile,
        columns: &Columns,
        span: Range<i32>,
        so_far: &Calibration,
    ) -> (Vec<f32>, Vec<(i32, [f32; 4])>) {
        let (mut errors, mut variants) = (vec![0.0; pile.reads.len()], Vec::new());
        for column in columns.within(pile.reference.span()) {
            let mut is_error = [1.0; 4];
            for base in column.bases() {
                is_error[usize::from(allele::code(base))] =
                    match column.strength(base, pile, so_far) {
                        ..10 => 1.0,
                        strength @ 10..60 => 1.0 / (1.0 + chance(f64::from(SNP_PRIOR - strength))),
                        60.. => 0.0,
                    };
            }
            let position = column.position();
            let chances = is_error.map(|it| it as f32);
            variants.extend((chances != [1.0; 4]).then_some((position, chances)));
            for mismatch in column.0 {
                let (read, call) = (&pile.reads[mismatch.read()], mismatch.call());
                let code = usize::from(allele::code(call.base()));
                let (is_error, substitution) =
                    (is_error[code], pile.substitution(read, position, call));
                errors[mismatch.read()] += f32::from(substitution.is_good()) * chances[code];
                if read.sure && span.contains(&position) {
                    self.bases.add_mismatch(call.quality(), is_error);
                    self.contexts.add_mismatch(substitution, is_error);
                }
            }
        }
        for (read, &errors) in pile.reads.iter().zip(&errors) {
            if read.sure && span.contains(&read.span.start) {
                self.contexts.add_read(read.span.len(), errors);
            }
        }
        (errors, variants)
    }

    /// Counts the bases of the reads that start in `span`, and their gaps outside repeats. Gives their mean length.
    fn count_reads(&mut self, pile: &Pile, span: Range<i32>, indels: &[Indel]) -> usize {
        let (mut reads, mut bases, mut deep_bases) = (0, 0, 0);
        let mut by_probe = [0; Call::BEST_QUALITY as usize + 1];
        for read in pile.reads.iter().filter(|read| span.contains(&read.span.start)) {
            let length = read.span.len();
            (reads, bases) = (reads + 1, bases + length);
            by_probe[usize::from(read.probe)] += length as u64 * u64::from(read.sure);
            // A gap can be told from a variant only among enough other reads.
            deep_bases +=
                length * usize::from(pile.depth(read.span.start + length as i32 / 2) >= 6);
        }
        (0..).zip(by_probe).for_each(|(probe, bases)| self.bases.add_reads(bases, probe));
        let is_plain_error = |indel: &&Indel| {
            let position = indel.event.position;
            span.contains(&position)
                && !indel.repeat.is_tandem()
                && 6 * indel.reads <= pile.depth(position)
        };
        let gaps: u32 = indels.iter().filter(is_plain_error).map(|indel| indel.reads).sum();
        self.slips.add_plain(deep_bases as f64, gaps.into());
        (bases / reads.max(1)).max(1)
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
