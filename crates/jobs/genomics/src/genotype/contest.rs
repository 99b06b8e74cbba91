//! The genotypes that may owe an allele to a copy which lies elsewhere in their sample's genome.
//!
//! One person's copy must not cost everybody else a variant. So a record is filtered only if its contested carriers
//! far outnumber those whose own reads prove it. Otherwise it is genotyped again without the contested samples.
//! A variant that others with the copy lack is kept, but its contested carriers' genotypes are unsure.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;

use super::{Call, Candidate, Class, Variant, model, variant::is_unplaced};
use crate::evidence::{Evidence, Plain, are_unanimous};

/// The contested stretches of one block.
#[derive(Default)]
pub struct Contests {
    /// By sample, and then in order.
    stretches: BTreeMap<usize, Vec<Range<u64>>>,
}

/// If so many percent of the contested samples lack a variant, it is not their copy that has it.
const CLEARING: usize = 15;

/// The copy's reads of the reference then make a homozygote look like a heterozygote, and about one such call in five is wrong.
const QUALITY_BESIDE_A_COPY: u8 = 7;

/// A copy goes unnoticed in fewer than one of so many samples that have it.
const UNNOTICED: usize = 10;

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

    /// Gives a `variant` its [stretch](Variant::contested), or has `genotype` call it from the other samples alone.
    pub fn settle(
        &self,
        variant: &mut Variant,
        genotype: impl FnOnce(Candidate) -> Result<Option<Variant>>,
    ) -> Result<()> {
        let (locus, position) = (&variant.locus, variant.locus.position);
        let (mut here, mut all, mut without) = (Vec::new(), 0, 0);
        for (&sample, own) in &self.stretches {
            let Some(span) = own.iter().find(|it| it.contains(&position)) else { continue };
            let (class, call) = variant.of_sample(sample);
            all += 1;
            // If the reads show just one allele, the sample has that with or without a copy.
            if are_unanimous(&class.reads.alleles) {
                without += usize::from(lacks_it(class));
            } else {
                here.push((sample, call.is_carrier(), span));
            }
        }
        if without >= 2 && 100 * without >= CLEARING * all {
            let carriers = here.iter().filter(|it| it.1).map(|it| it.0);
            variant.recall(carriers, |call| Call {
                quality: call.quality.min(QUALITY_BESIDE_A_COPY),
                ..*call
            });
            return Ok(());
        }
        let Some(&(.., span)) = here.first() else { return Ok(()) };
        // Those who share a copy need not all be contested. What is left of its reads makes weak carriers of the rest.
        let is_proof = |(class, call): &(Class, Call)| {
            class.is_stated_carrier()
                || model::is_sure_alone(locus, class, call) && !is_unplaced(class, locus)
        };
        let sure = variant.classes.iter().filter(|it| is_proof(it));
        let sure: usize = sure.map(|(class, _)| class.samples as usize).sum();
        let sure = sure - here.iter().filter(|it| is_proof(variant.of_sample(it.0))).count();
        if here.iter().filter(|it| it.1).count() > UNNOTICED * sure {
            variant.contested = Some(span.clone());
            return Ok(());
        }
        call_without(&Vec::from_iter(here.iter().map(|it| it.0)), variant, genotype)
    }
}

/// Whether a `class` has no more reads of other alleles than errors give. The aligner may leave a copy a tenth of them.
fn lacks_it(Class { reads, .. }: &Class) -> bool {
    const READS_PER_ERROR: u32 = 30;
    READS_PER_ERROR * (reads.reads() - reads.support(0).reads) <= reads.reads()
}

/// Gives these `samples` no genotype, and no say in the quality of the `variant` or in the others' genotypes.
fn call_without(
    samples: &[usize],
    variant: &mut Variant,
    genotype: impl FnOnce(Candidate) -> Result<Option<Variant>>,
) -> Result<()> {
    variant.withhold(samples.iter().copied());
    if !variant.has_carriers() {
        return Ok(());
    }
    let (locus, class_of) = (variant.locus.clone(), variant.class_of.clone());
    let mut classes = Vec::from_iter(variant.classes.iter().map(|(class, _)| class.clone()));
    for &sample in samples {
        classes[class_of[sample] as usize].reads = Plain::of_depth(0).observe(&locus);
    }
    match genotype(Candidate { locus, classes, class_of })? {
        Some(others) => variant.take_genotypes(others),
        None => variant.quality = 0.0,
    }
    Ok(())
}
