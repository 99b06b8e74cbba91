//! A place where one sample's reads were weighed: a record of a gVCF, in effect.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::{
    Stated, Weight, doubt,
    imbalance::{self, Minority},
    weight,
};
use crate::allele::{Allele, Kind};

/// The lists of a site. With two alleles, neither needs an allocation.
pub type Alleles = SmallVec<[(Allele, Support); 2]>;
type Likelihoods = SmallVec<[u16; 6]>;

/// One sample's alleles at one place, and the likelihood of each genotype.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    pub offset: u32,
    pub kind: Kind,
    /// The reference's allele, then each other that the reads show.
    pub alleles: Alleles,
    /// All reads, including those that show none of the alleles clearly.
    pub depth: u32,
    /// Phred-scaled, with the best at 0, for the diploid [`genotypes`] over `alleles` and one more
    /// allele, which stands for any that the reads don't show. A haploid genotype's likelihood is
    /// that of the homozygote.
    pub likelihoods: Likelihoods,
    /// Whether the reads would make a heterozygote, but for one allele's small share.
    pub is_lopsided: bool,
    /// That of its likeliest genotype, if reads link it to another heterozygote.
    pub phase: Option<Phase>,
    /// By the indexes of its alleles, if it comes from a gVCF.
    pub stated: Option<Stated>,
}

/// Which chromosome has which allele of a heterozygote, as against the others of its phase set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Phase {
    /// The position that names the set, counted from the heterozygote's.
    pub set: i32,
    /// The allele of the set's first chromosome, and that of its second.
    pub alleles: [u32; 2],
}

/// One read that shows one of a site's alleles.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// Its index in the pile.
    pub read: usize,
    pub allele: usize,
    /// How seldom such a read comes from another allele, as a Phred score.
    pub quality: u8,
}

/// The reads of one sample that show one allele.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Support {
    pub reads: u32,
    /// These two count only the reads that were looked at, and not those inferred from the depth.
    pub forward: u32,
    pub reverse: u32,
    /// The sum of those reads' squared mapping qualities.
    pub mapq_squares: u32,
    /// Whether the allele is an indel that none of them spans, with the repeat that it lies in.
    /// Its length is then inferred, and may be wrong.
    pub is_imprecise: bool,
}

/// Whether nearly all the reads of some `alleles` show one of them, and are too many to be all a copy's.
pub fn are_unanimous<A>(alleles: &[(A, Support)]) -> bool {
    let reads = || alleles.iter().map(|(_, support)| u64::from(support.reads));
    10 * reads().max().unwrap_or(0) >= 9 * reads().sum::<u64>().max(8)
}

impl Site {
    /// A site whose reads each show one allele. The reference's comes first.
    pub fn from_weights(
        offset: u32,
        kind: Kind,
        alleles: impl Iterator<Item = (Allele, Support, Weight)>,
    ) -> Self {
        let (alleles, weights): (Alleles, SmallVec<[_; 4]>) =
            alleles.map(|(allele, support, weight)| ((allele, support), weight)).unzip();
        let likelihoods = weight::likelihoods(&weights).collect();
        Self::new(offset, kind, alleles, likelihoods)
    }

    /// A site each of whose reads is taken to be wrong once in a thousand times.
    pub fn from_counts(offset: u32, kind: Kind, alleles: Alleles) -> Self {
        let weighed =
            alleles.into_iter().map(|(allele, it)| (allele, it, Weight::of(it.reads, 30)));
        Self::from_weights(offset, kind, weighed)
    }

    /// The same site, weighed [so](Self::from_counts).
    pub fn weighed_by_counts(self) -> Self {
        Self { depth: self.depth, ..Self::from_counts(self.offset, self.kind, self.alleles) }
    }

    /// A site without phase, all of whose reads show one of the `alleles`.
    pub fn new(offset: u32, kind: Kind, alleles: Alleles, likelihoods: Likelihoods) -> Self {
        let (depth, is_lopsided, phase, stated) = Default::default();
        let site = Self { offset, kind, alleles, depth, likelihoods, is_lopsided, phase, stated };
        Self { depth: site.reads(), ..site }
    }

    /// The reads that show one of its alleles.
    pub fn reads(&self) -> u32 {
        self.alleles.iter().fold(0, |sum, (_, support)| sum.saturating_add(support.reads))
    }

    /// How much likelier the best genotype with allele `index` is than the best without, in decibels.
    pub fn evidence_for(&self, index: usize) -> i32 {
        let mut best = [u16::MAX; 2];
        for (pair, &likelihood) in genotypes(self.alleles.len()).zip(&self.likelihoods) {
            let best = &mut best[usize::from(pair.contains(&index))];
            *best = likelihood.min(*best);
        }
        i32::from(best[0]) - i32::from(best[1])
    }

    /// The decibels for a `second` length of a repeat beside the `first`, whatever further ones may rival it.
    /// One that nearly fits counts too, since the genotype is less sure for it.
    pub fn evidence_beside(&self, first: usize, second: usize) -> i32 {
        /// A cohort looks at an allele from 8 decibels on, so at one that is 10 behind.
        const NEARLY: i32 = 18;
        let of = |pair| i32::from(self.likelihoods[genotype_index(pair)]);
        let without = of([0, first]).min(of([first, first]));
        (without + NEARLY).min(of([0, 0])) - of([first, second])
    }

    /// The reads of the commoner allele and of the rarer, if they show two, in whatever shares.
    pub fn mixed_reads(&self) -> Option<[u32; 2]> {
        let reads = |allele: usize| self.alleles[allele].1.reads;
        let mut mixed: Vec<u32> = match self.likeliest()? {
            [a, b] if a != b => vec![reads(a), reads(b)],
            _ if self.is_lopsided => (0..self.alleles.len()).map(reads).collect(),
            _ => return None,
        };
        mixed.sort_unstable_by_key(|&reads| Reverse(reads));
        mixed.first_chunk().copied()
    }

    /// The best genotype of its own alleles.
    pub fn likeliest(&self) -> Option<[usize; 2]> {
        if let Some(stated) = self.stated {
            return stated.alleles.map(|pair| pair.map(|index| index as usize));
        }
        let all = genotypes(self.alleles.len()).zip(&self.likelihoods);
        all.min_by_key(|&(_, likelihood)| likelihood).map(|(pair, _)| pair)
    }

    /// Lets the homozygote of one allele stand in for a heterozygote whose other has too few reads.
    pub fn allow_for_imbalance(&mut self) {
        // Then the site is a long repeat, and fewer reads cross its longer allele.
        if self.reads() < self.depth / 2 {
            return;
        }
        let Some(mut pair) = self.likeliest().filter(|[a, b]| a != b) else { return };
        pair.sort_by_key(|&allele| self.alleles[allele].1.reads);
        let [minor, major] = pair.map(|allele| self.alleles[allele].1.reads);
        let minority = if pair[0] == 0 { Minority::Nearer } else { Minority::Further };
        let Some(most) = imbalance::most_for_heterozygote(major, minor, minority) else { return };
        // They may yet be all that is left of a chromosome's reads, so a variant is not ruled out.
        let most = if pair[1] == 0 { most.max(-f64::from(doubt::FOR_REFERENCE)) } else { most };
        // The heterozygote is the best, and so at 0.
        let (most, index) = (most.round() as i16, genotype_index([pair[1]; 2]));
        let homozygote = self.likelihoods[index].min(most.max(0) as u16);
        let rise = most.min(0).unsigned_abs();
        self.likelihoods.iter_mut().for_each(|it| *it = it.saturating_add(rise));
        self.likelihoods[index] = homozygote;
        self.is_lopsided = homozygote == 0;
    }

    /// Some motifs make a sequencer misread a base again and again, in one direction. So where one
    /// strand speaks against a SNP, the other's word for it counts only so far.
    pub fn allow_for_strand_artefacts(&mut self) {
        let strands = |support: &Support| [support.forward as i32, support.reverse as i32];
        for index in (1..self.alleles.len()).filter(|_| self.kind == Kind::Snp) {
            let [with, reference] = [index, 0].map(|allele| strands(&self.alleles[allele].1));
            let evidence = self.evidence_for(index);
            // In decibels: what one read with the SNP is worth, and what each strand says for it.
            let worth = (evidence + 3 * (reference[0] + reference[1])) / (with[0] + with[1]).max(1);
            let [forward, reverse] =
                [0, 1].map(|strand| worth * with[strand] - 3 * reference[strand]);
            // A sequencer mostly knows when it is in trouble, so good bases are seldom an artefact.
            let against_artefact = 20 + worth * 3 / 2;
            let excess = evidence - (against_artefact + forward.min(reverse)).max(0);
            // Where an amplicon is read in one direction, a few odd reads must not speak for the other.
            let reads = [0, 1].map(|strand| with[strand] + reference[strand]);
            let is_one_way = reads[0].min(reads[1]) < 5 && reads[0].max(reads[1]) >= 45;
            if forward.min(reverse) < 0 && excess > 0 && !is_one_way {
                let all = genotypes(self.alleles.len() + 1).zip(&mut self.likelihoods);
                for (_, likelihood) in all.filter(|(pair, _)| pair.contains(&index)) {
                    *likelihood = likelihood.saturating_add(excess as u16);
                }
                let best = self.likelihoods.iter().copied().min().unwrap_or(0);
                self.likelihoods.iter_mut().for_each(|likelihood| *likelihood -= best);
            }
        }
    }
}

impl Phase {
    /// The same phase once the alleles have new numbers, if it is still a heterozygote's.
    pub fn renumbered(self, number: impl Fn(u32) -> Option<u32>) -> Option<Self> {
        let alleles = [number(self.alleles[0])?, number(self.alleles[1])?];
        (alleles[0] != alleles[1]).then_some(Self { alleles, ..self })
    }
}

impl Support {
    /// Counts the reads of `other` too.
    pub fn add(&mut self, other: Self) {
        self.reads += other.reads;
        self.forward += other.forward;
        self.reverse += other.reverse;
        self.mapq_squares += other.mapq_squares;
    }

    pub fn add_read(&mut self, reverse: bool, mapping_quality: u8) {
        self.reads += 1;
        self.forward += u32::from(!reverse);
        self.reverse += u32::from(reverse);
        self.mapq_squares += u32::from(mapping_quality.min(60)).pow(2);
    }

    /// The reads whose strand and mapping quality are known.
    pub fn known(self) -> u32 {
        self.forward + self.reverse
    }
}

/// The diploid genotypes over so many alleles, in the VCF's order: 0/0, 0/1, 1/1, 0/2 and so on.
pub fn genotypes(alleles: usize) -> impl Iterator<Item = [usize; 2]> + Clone {
    (0..alleles).flat_map(|high| (0..high + 1).map(move |low| [low, high]))
}

/// The place of a genotype among [`genotypes`].
pub fn genotype_index([a, b]: [usize; 2]) -> usize {
    let (low, high) = (a.min(b), a.max(b));
    high * (high + 1) / 2 + low
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What speaks for a SNP whose reads have `quality`, given each strand's reads of each allele.
    fn evidence(reference: [u32; 2], snp: [u32; 2], quality: u8) -> i32 {
        let allele = |allele, [forward, reverse]: [u32; 2], quality| {
            let support =
                Support { reads: forward + reverse, forward, reverse, ..Support::default() };
            (allele, support, Weight::of(support.reads, quality))
        };
        let both =
            [allele(Allele::Reference, reference, 35), allele(Allele::Base(b'A'), snp, quality)];
        let mut site = Site::from_weights(0, Kind::Snp, both.into_iter());
        site.allow_for_strand_artefacts();
        site.evidence_for(1)
    }

    #[test]
    fn shares_count_for_nothing_where_most_reads_show_no_allele() {
        let evidence = |depth| {
            let both = [(Allele::Reference, 57), (Allele::Base(b'A'), 7)].map(|(allele, reads)| {
                (allele, Support { reads, ..Support::default() }, Weight::of(reads, 40))
            });
            let mut site = Site { depth, ..Site::from_weights(0, Kind::Snp, both.into_iter()) };
            site.allow_for_imbalance();
            site.evidence_for(1)
        };
        assert!(evidence(64) < 0 && evidence(250) > 100, "{:?}", [64, 250].map(evidence));
    }

    #[test]
    fn a_snp_of_poor_bases_on_one_strand_is_taken_for_an_artefact() {
        assert!(evidence([7, 14], [8, 0], 18) < 20);
        assert!(evidence([10, 11], [4, 4], 18) > 70);
        assert!(evidence([7, 7], [8, 0], 38) > 50);
        assert!(evidence([14, 0], [8, 0], 18) > 70);
    }

    #[test]
    fn a_few_odd_reads_do_not_overrule_a_deep_pile_of_one_strand() {
        assert_eq!(evidence([2, 125], [0, 125], 35), evidence([0, 127], [0, 125], 35));
        assert!(evidence([20, 125], [0, 125], 35) < 30);
    }
}
