//! How far each base of a pile is believed, given its [context](Contexts).

use super::{Pile, Read};
use crate::{
    errors::{Calibration, Contexts, Substitution},
    read::packed::{Call, POOR_QUALITY},
};

impl Pile {
    /// Corrects the qualities by their `contexts`. `errors` has each read's of good bases, and `is_error` the
    /// chance that a mismatch is one.
    pub fn correct_qualities(
        &mut self,
        contexts: &Contexts,
        errors: &[f32],
        is_error: impl Fn(i32, u8) -> f32,
    ) {
        let mut corrections = std::mem::take(&mut self.corrections);
        corrections.resize(self.bytes.len(), 0);
        for (read, &errors) in self.reads.iter().zip(errors) {
            for (correction, (position, call)) in
                corrections[read.parts[1] as usize..].iter_mut().zip(self.mismatches(read))
            {
                let substitution = self.substitution(read, position, call);
                let mut decibels = contexts.of_substitution(substitution);
                if substitution.is_good() && contexts.tells_reads_apart() {
                    let others = (errors - is_error(position, call.base())).max(0.0);
                    decibels += contexts.of_read(read.span.len(), others);
                }
                *correction = decibels.round() as i8;
            }
        }
        self.corrections = corrections;
        for (read, &errors) in self.reads.iter_mut().zip(errors) {
            read.correction = match contexts.tells_reads_apart() {
                true => contexts.of_read(read.span.len(), errors).round() as i8,
                false => 0,
            };
        }
    }

    #[inline]
    pub fn substitution(&self, read: &Read, position: i32, call: Call) -> Substitution {
        let reference = [-1, 0, 1].map(|step| self.reference.at(position + step));
        Substitution::new(reference, call.base(), call.quality(), read.is_reverse_at(position))
    }

    /// How far a read's base at `position` is believed, as a Phred score, given its `reported` quality.
    #[inline]
    pub fn belief(
        &self,
        read: &Read,
        position: i32,
        reported: u8,
        calibration: &Calibration,
    ) -> u8 {
        let correction = match self.mismatches(read).position(|it| it.0 == position) {
            Some(number) => self.correction(read, number),
            None => read.correction_of_match(reported),
        };
        calibration.in_context(reported, correction).min(read.mapping_quality)
    }

    #[inline]
    pub(super) fn correction(&self, read: &Read, mismatch: usize) -> i8 {
        self.corrections.get(read.parts[1] as usize + mismatch).copied().unwrap_or(0)
    }
}

impl Read {
    #[inline]
    pub(super) fn correction_of_match(&self, reported: u8) -> i8 {
        if reported >= POOR_QUALITY { self.correction } else { 0 }
    }
}
