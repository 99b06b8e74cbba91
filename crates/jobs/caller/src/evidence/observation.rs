//! What a sample's evidence says about the alleles of a whole cohort, at any position.

use std::ops::Range;

use logstep_align::Genome;
use smallvec::SmallVec;

use super::{
    Band, Depth, Evidence, Phase, Site, Stated, StrayGap, Support, Weight, doubt, genotype_index,
    genotypes, weight,
};
use crate::{
    allele::{Allele, Kind},
    errors::chance,
    grid::WINDOW,
    prior,
    repeat::Repeat,
};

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
    /// How many positions after its own a read must cover to tell all its alleles apart.
    reach: u32,
}

/// One sample's reads at a [`Locus`]. Its size follows the sample's alleles, not the cohort's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Observation {
    /// All reads, including those that show none of the locus's alleles.
    pub depth: u32,
    /// The local alleles by ascending number: the reference's, and each other that the reads show.
    pub alleles: SmallVec<[(u32, Support); 2]>,
    /// As [`Site::likelihoods`], over the local alleles and one that stands for all the rest.
    pub likelihoods: SmallVec<[u16; 6]>,
    /// By the alleles' numbers. It holds only if the sample is given that genotype.
    pub phase: Option<Phase>,
    /// By the alleles' numbers, if the sample comes from a gVCF.
    pub stated: Option<Stated>,
}

/// All that decides the [`Observation`] of a sample whose reads show only the reference, or all but one do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Plain {
    depth: u32,
    crossing: Depth,
    is_doubtful: bool,
    /// That read's base and quality.
    stray: Option<[u8; 2]>,
    /// What a gVCF says here. Nothing else then counts.
    band: Option<Band>,
}

/// See [`Evidence::plain_depths`].
pub const NOT_PLAIN: u8 = 127;

impl Locus {
    pub const CONTEXT: u64 = 300;

    pub fn new(position: u64, kind: Kind, alleles: Vec<Allele>, reference: Vec<u8>) -> Self {
        let after = reference.get(1..).unwrap_or_default();
        let indels = alleles.iter().filter(|allele| allele.change() != 0);
        // An aligner needs a few bases past the repeat, or it would not have shown a gap.
        let reach = |allele| Repeat::of(allele, after).tract.saturating_sub(allele.deleted()) + 3;
        let reach = indels.map(reach).max().unwrap_or(0) as u32;
        Self { position, kind, alleles, reference, reach }
    }

    /// The same, with the reference fetched from `genome`.
    pub fn in_genome(genome: &Genome, position: u64, kind: Kind, alleles: Vec<Allele>) -> Self {
        let end = genome.contig_at(position).span.end.min(position + Self::CONTEXT);
        let mut reference = Vec::new();
        genome.fetch(position..end, &mut reference);
        Self::new(position, kind, alleles, reference)
    }

    /// Its position, those that its alleles delete, and the rest of any repeat whose length they change.
    pub fn extent(&self) -> Range<u64> {
        let after = self.reference.get(1..).unwrap_or_default();
        let indels = self.alleles.iter().filter(|allele| allele.change() != 0);
        let lengths = indels.map(|allele| Repeat::of(allele, after).tract.max(allele.deleted()));
        self.position..self.position + 1 + lengths.max().unwrap_or(0) as u64
    }

    /// Keeps the alleles that have these numbers.
    pub fn keep_alleles(&mut self, numbers: &[u32]) {
        self.alleles = numbers.iter().map(|&old| self.alleles[old as usize].clone()).collect();
    }

    /// The chance that two chromosomes differ here by `allele`, before any read is seen. A repeat's
    /// length may have arisen from that of an allele which comes before it here.
    pub fn prior(&self, allele: &Allele) -> f64 {
        let stronger = self.alleles.iter().take_while(|other| *other != allele);
        let via = stronger.filter_map(|other| prior::from_allele(other, allele, &self.reference));
        chance(via.fold(prior::decibels(allele, &self.reference), f64::min))
    }

    fn number(&self, allele: &Allele) -> Option<u32> {
        self.alleles.iter().position(|known| known == allele).map(|number| number as u32)
    }
}

impl Observation {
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
        let phase = self.phase.and_then(|phase| phase.renumbered(&number));
        let stated = self.stated.map(|stated| stated.renumbered(&number));
        Self { phase, stated, ..Self::new(self.depth, alleles, &self.likelihoods) }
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
        Self { depth, alleles, likelihoods, phase: None, stated: None }
    }
}

impl Depth {
    /// The weight of so many reads that show the reference's base.
    pub fn weight(self) -> Weight {
        self.weight_across(0)
    }

    fn weight_across(self, reach: u32) -> Weight {
        Weight::of(self.sure, usual_quality(reach)) + Weight::of(self.unsure, UNSURE_QUALITY)
    }
}

impl Evidence {
    /// What this sample's reads say about `locus`, which lies at `offset` of this window.
    pub fn observe(&self, offset: u32, locus: &Locus) -> Observation {
        match self.site(offset, locus.kind) {
            Some(Site { alleles, depth, likelihoods, phase, stated, .. }) => {
                let number = |index: u32| locus.number(&alleles[index as usize].0);
                let phase = phase.and_then(|phase| phase.renumbered(number));
                let alleles = alleles.iter().map(|(allele, reads)| (locus.number(allele), *reads));
                let stated = stated.map(|stated| stated.renumbered(number));
                Observation { phase, stated, ..Observation::new(*depth, alleles, likelihoods) }
            }
            None => {
                let strays = self.strays_at(offset).map(|it| [it.base, it.quality]);
                let gaps = self.stray_gaps.iter().filter(|gap| gap.offset == offset);
                self.depths(offset, locus).infer(strays, gaps, locus)
            }
        }
    }

    /// A summary of what [`observe`](Self::observe) would say, which is much quicker to get, unless
    /// there is a gap or more than one mismatch.
    pub fn plain(&self, offset: u32, locus: &Locus) -> Option<Plain> {
        let mut strays = self.strays_at(offset).filter(|_| locus.kind == Kind::Snp);
        let stray = strays.next().map(|it| [it.base, it.quality]);
        let has_more = match locus.kind {
            Kind::Snp => strays.next().is_some(),
            Kind::Indel => self.stray_gaps.iter().any(|gap| gap.offset == offset),
        };
        let is_plain = !has_more && self.site(offset, locus.kind).is_none();
        is_plain.then(|| Plain { stray, ..self.depths(offset, locus) })
    }

    /// For each offset, all that [`plain`](Self::plain) would say of a SNP there, as one byte: the depth.
    /// It is [`NOT_PLAIN`] where there is more to say.
    pub fn plain_depths(&self) -> [u8; WINDOW] {
        if self.statement.is_some() {
            return [NOT_PLAIN; WINDOW];
        }
        let ([sure, unsure], mut all) = (self.depths.within(0..WINDOW as u32), [0; WINDOW]);
        for ((depth, &sure), &unsure) in all.iter_mut().zip(sure).zip(unsure) {
            // Without a branch, this is a vector loop.
            *depth = sure.min(NOT_PLAIN.into()) as u8 | (u8::from(unsure != 0) * NOT_PLAIN);
        }
        let sites = self.sites.iter().map(|site| site.offset);
        for offset in sites.chain(self.strays.iter().map(|stray| stray.offset)) {
            all[offset as usize] = NOT_PLAIN;
        }
        if self.doubt_borders.is_empty() { all } else { [NOT_PLAIN; WINDOW] }
    }

    /// Where there is a [plain depth](Self::plain_depths), all that [`plain`](Self::plain) would add for an indel: how
    /// many of those reads cross its `locus`. It gives nothing if there is more to say.
    #[inline]
    pub fn plain_crossing(&self, offset: u32, locus: &Locus) -> Option<u32> {
        let is_plain = !self.is_in_array && self.stray_gaps.iter().all(|gap| gap.offset != offset);
        is_plain.then(|| self.depths.track_across(0, offset, locus.reach))
    }

    fn depths(&self, offset: u32, locus: &Locus) -> Plain {
        if let Some(statement) = &self.statement {
            let deleted = locus.alleles.iter().map(Allele::deleted).max().unwrap_or(0);
            return Plain { band: Some(statement.band_at(offset, deleted)), ..Plain::of_depth(0) };
        }
        if self.is_in_array {
            return Plain::of_depth(0);
        }
        let at = self.depths.at(offset);
        let crossing = if locus.reach == 0 { at } else { self.depths.across(offset, locus.reach) };
        Plain {
            depth: at.sure + at.unsure,
            crossing,
            is_doubtful: self.is_doubtful(offset),
            stray: None,
            band: None,
        }
    }
}

impl Plain {
    /// That of a byte of [`Evidence::plain_depths`].
    pub fn of_depth(depth: u32) -> Self {
        Self::of_crossing(depth, depth)
    }

    /// The same, with the [reads that cross](Evidence::plain_crossing) an indel's locus.
    pub fn of_crossing(depth: u32, crossing: u32) -> Self {
        Self {
            depth,
            crossing: Depth { sure: crossing, unsure: 0 },
            is_doubtful: false,
            stray: None,
            band: None,
        }
    }

    /// What [`Evidence::observe`] would say.
    pub fn observe(self, locus: &Locus) -> Observation {
        self.infer(self.stray.into_iter(), [].iter(), locus)
    }

    /// Where the reads were not weighed, every one that crosses the locus and is not a stray shows
    /// the reference.
    fn infer<'a>(
        self,
        strays: impl Iterator<Item = [u8; 2]>,
        gaps: impl Iterator<Item = &'a StrayGap>,
        locus: &Locus,
    ) -> Observation {
        if let Some(band) = self.band {
            return band.observe();
        }
        let mut weights = SmallVec::<[Weight; 4]>::from_slice(&[Weight::default()]);
        let mut numbers = SmallVec::<[Option<u32>; 4]>::from_slice(&[Some(0)]);
        let mut add_stray = |number: Option<usize>, weight| {
            let number = number.map(|number| number as u32);
            let index = numbers.iter().position(|&known| known == number).unwrap_or_else(|| {
                numbers.push(number);
                weights.push(Weight::default());
                numbers.len() - 1
            });
            weights[index] += weight;
        };
        let alleles = || locus.alleles.iter();
        match locus.kind {
            Kind::Snp => strays.for_each(|[base, quality]| {
                let number = alleles().position(|allele| *allele == Allele::Base(base));
                add_stray(number, Weight::of(1, quality));
            }),
            Kind::Indel => gaps.for_each(|gap| {
                let number = alleles().skip(1).position(|allele| allele.change() == gap.change);
                add_stray(number.map(|it| it + 1), Weight::of_slips(gap.reads, gap.quality));
            }),
        }

        let strays: u32 = weights.iter().map(|weight| weight.reads).sum();
        let Plain { depth, crossing, is_doubtful, .. } = self;
        let matching = (crossing.sure + crossing.unsure).saturating_sub(strays);
        let doubtful = crossing.unsure.min(matching);
        weights[0] +=
            Depth { sure: matching - doubtful, unsure: doubtful }.weight_across(locus.reach);

        let mut likelihoods: SmallVec<[u16; 10]> = weight::likelihoods(&weights).collect();
        let least = likelihoods[0].saturating_sub(MOST_FOR_STRAYS);
        likelihoods.iter_mut().for_each(|likelihood| *likelihood = least.max(*likelihood));
        if is_doubtful {
            doubt::allow_for_unseen_chromosome(weights.len(), &mut likelihoods);
        }
        let supports =
            weights.iter().map(|weight| Support { reads: weight.reads, ..Support::default() });
        Observation::new(depth.max(strays), numbers.into_iter().zip(supports), &likelihoods)
    }
}

/// That of a read of the reference. Nearly any would do, as a good read tells `0/0` from `0/1` by 3
/// decibels and no more. But a read of a long repeat may have slipped from another allele.
fn usual_quality(reach: u32) -> u8 {
    (25 - reach.min(30) / 2) as u8
}

const UNSURE_QUALITY: u8 = 2;

/// The most decibels by which strays speak against the reference. Any that seem to prove more lie in a window, and
/// fit some other haplotype as well. The sample's gVCF has no record of them.
const MOST_FOR_STRAYS: u16 = 9;
