//! A locus that somebody turned out to carry, or that `--sites` asks for.

use std::ops::Range;

use super::{Call, Candidate, Class, Genotypes};
use crate::{
    allele::Kind,
    evidence::{Locus, Support},
    given::{Request, Wanted},
};

/// One record of the VCF, once it has just the alleles that are [in use](Self::in_use), or
/// [requested](Self::as_requested).
#[derive(Clone)]
pub struct Variant {
    pub locus: Locus,
    pub quality: f64,
    pub classes: Vec<(Class, Call)>,
    /// For each sample, its place among the classes.
    pub class_of: Vec<u32>,
    /// The copies of each allele in the genotypes, the reference's first.
    pub copies: Vec<u32>,
    /// The numbers of the mitochondrion's alleles that some sample has a notable share of.
    pub minor: Vec<u32>,
    /// It is empty unless `--sites` has given one.
    pub id: Vec<u8>,
    /// A stretch around it, if its carriers may well have it from a [copy](super::contest) of that.
    pub contested: Option<Range<u64>>,
}

impl Variant {
    pub fn new(candidate: Candidate, genotypes: Genotypes, minor: Vec<u32>) -> Self {
        let (Candidate { locus, classes, class_of }, Genotypes { quality, calls }) =
            (candidate, genotypes);
        let (classes, copies, id) = (classes.into_iter().zip(calls).collect(), vec![], vec![]);
        let mut variant =
            Self { locus, quality, classes, class_of, copies, minor, id, contested: None };
        variant.count_copies();
        variant
    }

    /// Drops the alleles that no sample was given, unless they are among the minor ones. It is no
    /// variant if that leaves none.
    pub fn in_use(mut self) -> Option<Self> {
        let is_kept =
            |old: &u32| *old == 0 || self.copies[*old as usize] > 0 || self.minor.contains(old);
        let kept = Vec::from_iter((0..self.copies.len() as u32).filter(is_kept));
        if kept.len() == 1 {
            return None;
        }
        if kept.len() < self.copies.len() {
            self.keep_alleles(&kept);
        }
        Some(self)
    }

    /// The record for one `request` of `all` at its locus. An allele of the others counts as the reference's,
    /// as in any split VCF. A sample that has an allele of none gets no genotype.
    pub fn as_requested(&self, request: &Request, all: &[Request]) -> Self {
        let numbers = |request: &Request| {
            let number =
                |Wanted(wanted): &Wanted| self.locus.alleles.iter().position(|it| it == wanted);
            let alternates = request.alleles.iter().filter_map(number).map(|it| it as u32);
            Vec::from_iter([0].into_iter().chain(alternates))
        };
        let (kept, listed) = (numbers(request), Vec::from_iter(all.iter().flat_map(numbers)));
        let mut variant = Self { id: request.id.clone(), ..self.clone() };
        let mut locus = self.locus.clone();
        locus.keep_alleles(&kept);
        let is_out_of_reach = is_out_of_reach(&locus);
        for (class, call) in &mut variant.classes {
            let is_unlisted = call.copies().iter().any(|it| !listed.contains(it));
            let is_in_doubt = is_out_of_reach && !call.is_carrier() || is_unplaced(class, &locus);
            if is_unlisted || is_in_doubt && class.reads.stated.is_none() {
                *call = Call::missing(call.ploidy);
            }
        }
        variant.keep_alleles(&kept);
        if !variant.is_seen() {
            variant.quality = 0.0;
        }
        variant
    }

    /// Takes the quality and the genotypes of an `other` verdict on the same classes.
    pub(super) fn take_genotypes(&mut self, other: Self) {
        self.classes.iter_mut().zip(other.classes).for_each(|(own, other)| own.1 = other.1);
        (self.quality, self.copies) = (other.quality, other.copies);
    }

    /// Gives each of these `samples` a class of its own, with no genotype.
    pub(super) fn withhold(&mut self, samples: impl Iterator<Item = usize>) {
        self.recall(samples, |call| Call::missing(call.ploidy));
    }

    /// Gives each of these `samples` a class of its own, with its call `changed`.
    pub(super) fn recall(
        &mut self,
        samples: impl Iterator<Item = usize>,
        changed: impl Fn(&Call) -> Call,
    ) {
        for sample in samples {
            let (number, new) = (self.class_of[sample] as usize, self.classes.len() as u32);
            let (class, call) = &mut self.classes[number];
            if class.samples == 1 {
                *call = changed(call);
            } else {
                class.samples -= 1;
                let own = (Class { samples: 1, ..class.clone() }, changed(call));
                self.classes.push(own);
                self.class_of[sample] = new;
            }
        }
        self.count_copies();
    }

    /// Leaves the alleles with these numbers, in this order. Any other in a genotype becomes the reference's.
    fn keep_alleles(&mut self, kept: &[u32]) {
        let mut numbers = vec![None; self.locus.alleles.len()];
        (0..).zip(kept).for_each(|(new, &old)| numbers[old as usize] = Some(new));
        let number = |old: u32| numbers[old as usize];
        for (class, call) in &mut self.classes {
            let phase = call.phase(&class.reads);
            let phase = phase.and_then(|it| it.renumbered(|old| number(old).or(Some(0))));
            class.reads = class.reads.renumbered(number);
            class.reads.phase = phase.filter(|it| it.alleles[0] != it.alleles[1]);
            let pair = call.alleles.map(|pair| pair.map(|old| number(old).unwrap_or(0)));
            call.alleles = pair.map(|[a, b]| [a.min(b), a.max(b)]);
        }
        self.minor = self.minor.iter().copied().filter_map(number).collect();
        self.locus.keep_alleles(kept);
        self.count_copies();
    }

    fn count_copies(&mut self) {
        self.copies = vec![0; self.locus.alleles.len()];
        for (class, call) in &self.classes {
            call.copies().iter().for_each(|&allele| self.copies[allele as usize] += class.samples);
        }
    }

    /// Whether any sample has an alternate allele, if only as a minor one.
    pub fn is_seen(&self) -> bool {
        self.has_carriers() || !self.minor.is_empty()
    }

    /// Whether any genotype has an alternate allele.
    pub fn has_carriers(&self) -> bool {
        self.copies.iter().skip(1).any(|&copies| copies > 0)
    }

    /// Whether any of those genotypes comes from a gVCF.
    pub fn has_stated_carriers(&self) -> bool {
        self.classes.iter().any(|(class, _)| class.is_stated_carrier())
    }

    /// For each alternate allele, whether its length is [imprecise] in every sample that shows it.
    ///
    /// [imprecise]: crate::evidence::Support::is_imprecise
    pub fn imprecise_alleles(&self) -> impl Iterator<Item = bool> {
        (1..self.locus.alleles.len() as u32).map(|number| {
            let supports = self.classes.iter().map(|(class, _)| class.reads.support(number));
            let mut seen = supports.filter(|support| support.known() > 0).peekable();
            seen.peek().is_some() && seen.all(|support| support.is_imprecise)
        })
    }

    /// Whether any sample's genotype is phased.
    pub fn is_phased(&self) -> bool {
        self.classes.iter().any(|(class, call)| call.phase(&class.reads).is_some())
    }

    pub fn of_sample(&self, sample: usize) -> &(Class, Call) {
        &self.classes[self.class_of[sample] as usize]
    }
}

/// Whether the caller may miss one of a locus's alleles in a carrier: a long deletion, or an allele that hardly any
/// read spans together with its repeat.
fn is_out_of_reach(locus: &Locus) -> bool {
    const LONGEST_DELETION: usize = 300;
    const LONGEST_SPANNED: i32 = 100;
    let tract = locus.extent().count() as i32 - 1;
    let mut alternates = locus.alleles[1..].iter();
    alternates.any(|it| it.deleted() > LONGEST_DELETION || tract + it.change() > LONGEST_SPANNED)
}

/// Whether a class's reads fit other places as well, so that they may be those of any copy. The caller does not
/// weigh such reads, even if many show another allele, and each counts for little.
pub(super) fn is_unplaced(Class { reads, .. }: &Class, locus: &Locus) -> bool {
    /// A read that is surely placed has at least 10 decibels against the other homozygote, and any other has 2.
    const DECIBELS: u32 = 4;
    let is_passed_over =
        |it: Support| it.known() == 0 && it.reads >= 3 && 5 * it.reads >= reads.reads();
    let reference_lead = (2 * reads.support(0).reads).saturating_sub(reads.reads());
    let are_all_unsure = reads.alleles.iter().all(|(_, it)| it.known() == 0)
        && u32::from(reads.likelihood([1, 1])) < DECIBELS * reference_lead;
    are_all_unsure
        || locus.kind == Kind::Snp
            && reads.alleles.iter().skip(1).any(|&(_, it)| is_passed_over(it))
}
