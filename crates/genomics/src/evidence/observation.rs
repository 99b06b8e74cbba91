//! What a sample's evidence says about the alleles of a whole cohort, at any position.

use smallvec::SmallVec;

use super::{Evidence, Site, Support, Weight, genotype_index, genotypes, weight};
use crate::allele::{Allele, Kind};

/// A place where the cohort may vary.
#[derive(Clone, Debug)]
pub struct Locus {
    /// In the genome.
    pub position: u64,
    pub kind: Kind,
    /// The reference's first. Their places here are their numbers.
    pub alleles: Vec<Allele>,
    /// The reference from `position` on, for [`CONTEXT`](Self::CONTEXT) bases or to its contig's end.
    pub reference: Vec<u8>,
}

/// One sample's reads at a [`Locus`]. Its size follows the sample's alleles, not the cohort's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Observation {
    /// All reads, including those that show none of the locus's alleles.
    pub depth: u32,
    /// The local alleles by ascending number: the reference's, and each other that the reads show.
    pub alleles: SmallVec<[(u32, Support); 2]>,
    /// As [`Site::likelihoods`], over the local alleles and one that stands for all the rest.
    pub likelihoods: SmallVec<[u16; 6]>,
}

impl Locus {
    pub const CONTEXT: u64 = 300;

    /// The chance that two chromosomes differ here by `allele`, before any read is seen.
    pub fn prior(&self, allele: &Allele) -> f64 {
        match self.kind {
            Kind::Snp => 1e-3,
            Kind::Indel if allele.slack(&self.reference[1..]) >= 10 => 2e-3,
            Kind::Indel => 2e-4,
        }
    }

    fn number(&self, allele: &Allele) -> Option<u32> {
        self.alleles.iter().position(|known| known == allele).map(|number| number as u32)
    }
}

impl Observation {
    /// That of a sample without reads.
    pub fn empty() -> Self {
        Self::new(0, [(Some(0), Support::default())].into_iter(), &[0; 3])
    }

    /// The local index of allele `number`, or else that of the allele that stands for the rest.
    pub fn local(&self, number: u32) -> usize {
        let found = self.alleles.iter().position(|&(known, _)| known == number);
        found.unwrap_or(self.alleles.len())
    }

    pub fn support(&self, number: u32) -> Support {
        self.alleles.get(self.local(number)).map(|&(_, support)| support).unwrap_or_default()
    }

    /// The Phred-scaled likelihood of the genotype with these alleles' numbers.
    pub fn likelihood(&self, numbers: [u32; 2]) -> u16 {
        self.local_likelihood(numbers.map(|number| self.local(number)))
    }

    /// The same, by [`local`](Self::local) indexes.
    pub fn local_likelihood(&self, indexes: [usize; 2]) -> u16 {
        self.likelihoods[genotype_index(indexes)]
    }

    /// The reads that show one of the locus's alleles.
    pub fn reads(&self) -> u32 {
        self.alleles.iter().map(|(_, support)| support.reads).sum()
    }

    /// The same reads at a locus whose alleles have new numbers, or are gone.
    pub fn renumbered(&self, number: impl Fn(u32) -> Option<u32>) -> Self {
        let alleles = self.alleles.iter().map(|&(old, support)| (number(old), support));
        Self::new(self.depth, alleles, &self.likelihoods)
    }

    /// Keeps those `alleles` that have a number, and their share of `likelihoods`.
    fn new(
        depth: u32,
        alleles: impl ExactSizeIterator<Item = (Option<u32>, Support)>,
        likelihoods: &[u16],
    ) -> Self {
        let unseen = alleles.len();
        let numbered = alleles.enumerate();
        let mut kept: SmallVec<[_; 4]> =
            numbered.filter_map(|(old, (number, support))| Some((number?, support, old))).collect();
        kept.sort_unstable_by_key(|&(number, ..)| number);
        let old = |local: usize| kept.get(local).map_or(unseen, |&(.., old)| old);
        let subset =
            genotypes(kept.len() + 1).map(|pair| likelihoods[genotype_index(pair.map(old))]);
        let mut likelihoods: SmallVec<_> = subset.collect();
        let best = likelihoods.iter().copied().min().unwrap_or(0);
        likelihoods.iter_mut().for_each(|likelihood: &mut u16| *likelihood -= best);
        let alleles = kept.iter().map(|&(number, support, _)| (number, support)).collect();
        Self { depth, alleles, likelihoods }
    }
}

impl Evidence {
    /// What this sample's reads say about `locus`, which lies at `offset` of this window.
    pub fn observe(&self, offset: u32, locus: &Locus) -> Observation {
        match self.site(offset, locus.kind) {
            Some(Site { alleles, depth, likelihoods, .. }) => {
                let alleles = alleles.iter().map(|(allele, reads)| (locus.number(allele), *reads));
                Observation::new(*depth, alleles, likelihoods)
            }
            None => self.infer(offset, locus),
        }
    }

    /// Where the reads were not weighed, every one that is not a stray shows the reference.
    fn infer(&self, offset: u32, locus: &Locus) -> Observation {
        let mut weights = SmallVec::<[Weight; 4]>::from_slice(&[Weight::default()]);
        let mut numbers = SmallVec::<[Option<u32>; 4]>::from_slice(&[Some(0)]);
        let mut strays = 0;
        for stray in self.strays_at(offset).filter(|_| locus.kind == Kind::Snp) {
            strays += 1;
            let number = locus.number(&Allele::Base(stray.base));
            let index = numbers.iter().position(|&known| known == number).unwrap_or_else(|| {
                numbers.push(number);
                weights.push(Weight::default());
                numbers.len() - 1
            });
            weights[index] += Weight::of(1, stray.quality);
        }
        let depth = self.depth_at(offset);
        let matching = (depth.sure + depth.unsure).saturating_sub(strays);
        let unsure = depth.unsure.min(matching);
        weights[0] += Weight::of(matching - unsure, USUAL_QUALITY);
        weights[0] += Weight::of(unsure, UNSURE_QUALITY);

        let likelihoods: SmallVec<[u16; 10]> = weight::likelihoods(&weights).collect();
        let supports =
            weights.iter().map(|weight| Support { reads: weight.reads, ..Support::default() });
        Observation::new(matching + strays, numbers.into_iter().zip(supports), &likelihoods)
    }
}

/// Nearly any quality would do: a good read tells `0/0` from `0/1` by 3 decibels and no more.
const USUAL_QUALITY: u8 = 25;
const UNSURE_QUALITY: u8 = 2;
