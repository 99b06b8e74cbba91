//! The genotypes that may owe an allele to a copy which lies elsewhere in their sample's genome.
//!
//! One person's copy must not cost everybody else a variant. So a record is filtered only if most of its carriers
//! are contested. Otherwise those samples get no genotype. A variant that others with the copy lack is left alone.

use std::{collections::BTreeMap, ops::Range};

use super::Variant;
use crate::evidence::{Evidence, are_unanimous};

/// The contested stretches of one block.
#[derive(Default)]
pub struct Contests {
    /// By sample, and then in order.
    stretches: BTreeMap<usize, Vec<Range<u64>>>,
}

/// If so many percent of the contested samples lack a variant, it is not their copy that has it.
const CLEARING: usize = 15;

impl Contests {
    /// Takes those of `sample` in its next window, which starts at `origin`.
    pub fn add(&mut self, sample: usize, origin: u64, evidence: &Evidence) {
        for Range { start, end } in &evidence.contested {
            let span = origin + u64::from(*start)..origin + u64::from(*end);
            let own = self.stretches.entry(sample).or_default();
            match own.last_mut().filter(|last| last.end == span.start) {
                Some(last) => last.end = span.end,
                None => own.push(span),
            }
        }
    }

    /// Gives a `variant` its [stretch](Variant::contested), or takes the contested genotypes out of it.
    pub fn settle(&self, variant: &mut Variant) {
        let position = variant.locus.position;
        let (mut here, mut all, mut without) = (Vec::new(), 0, 0);
        for (&sample, own) in &self.stretches {
            let Some(span) = own.iter().find(|it| it.contains(&position)) else { continue };
            let (class, call) = variant.of_sample(sample);
            all += 1;
            // If the reads show just one allele, the sample has that with or without a copy.
            if are_unanimous(&class.reads.alleles) {
                without += usize::from(!call.is_carrier());
            } else {
                here.push((sample, call.is_carrier(), span));
            }
        }
        if without >= 2 && 100 * without >= CLEARING * all {
            return;
        }
        let Some(&(.., span)) = here.first() else { return };
        let carriers = variant.classes.iter().filter(|(_, call)| call.is_carrier());
        let carriers: u32 = carriers.map(|(class, _)| class.samples).sum();
        if 2 * here.iter().filter(|it| it.1).count() > carriers as usize {
            variant.contested = Some(span.clone());
        } else {
            variant.withhold(here.iter().map(|it| it.0));
        }
    }
}
