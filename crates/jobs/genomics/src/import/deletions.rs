//! How many chromosomes a sample's deletions leave it at each position, whichever records they come in.
//!
//! A deleted chromosome counts as the reference's. So what lies on the other one is a heterozygote, though callers write it
//! as haploid or homozygous. Where none is left, the sample does not have the reference.

use std::ops::Range;

use logstep_align::Genome;

use super::atoms::FARTHEST_SHIFT;
use crate::{
    allele::Allele,
    evidence::{Site, genotype_index},
};

/// Those that may reach the next sites of a contig.
pub struct Deletions<'a> {
    genome: &'a Genome,
    /// Whether the genotypes are logstep's, which allow for deletions already.
    is_own: bool,
    open: Vec<Deletion>,
}

/// That of one chromosome.
struct Deletion {
    span: Range<u64>,
    /// The position that names its phase set, and its place in that.
    chromosome: Option<(i64, usize)>,
    /// The most reads that the other chromosome is likely to have, if its site has counts.
    most_reads_opposite: Option<u32>,
}

impl<'a> Deletions<'a> {
    pub fn new(genome: &'a Genome, is_own: bool) -> Self {
        Self { genome, is_own, open: Vec::new() }
    }

    /// Takes the next `site`, and leaves it no more copies than the sample has at its `position`. Its own deletions may
    /// leave some spans on no chromosome, which it adds to the `lacking`.
    pub fn add(&mut self, position: u64, site: &mut Site, lacking: &mut Vec<Range<u64>>) {
        self.allow_for_earlier(position, site);
        let Some(alleles) = site.likeliest() else { return };
        for index in alleles {
            let span = position + 1..position + 1 + site.alleles[index].0.deleted() as u64;
            let (reads, all) = (site.alleles[index].1.reads, site.reads());
            // One that a few of the mitochondria have takes no chromosome away.
            let is_faint = alleles.contains(&0) && 5 * reads < all;
            if span.is_empty() || is_faint {
                continue;
            }
            let chromosome = site.phase.and_then(|phase| {
                let place = phase.alleles.iter().position(|&it| it as usize == index)?;
                Some((position as i64 + i64::from(phase.set), place))
            });
            // That is halfway between one chromosome's reads and two's.
            let most_reads_opposite = (all > 0).then(|| 3 * (all - reads).max(all / 2) / 2);
            let new = Deletion { span, chromosome, most_reads_opposite };
            let opposite = self.open.iter().filter(|it| it.is_opposite(&new));
            let end = opposite.map(|it| it.span.end.min(new.span.end)).max().unwrap_or(0);
            lacking.extend((end > new.span.start).then_some(new.span.start..end));
            self.open.push(new);
        }
    }

    /// The positions that some chromosome lacks.
    pub fn spans(&self) -> impl Iterator<Item = &Range<u64>> {
        self.open.iter().map(|it| &it.span)
    }

    pub fn forget_before(&mut self, position: u64) {
        self.open.retain(|it| it.span.end > position);
    }

    fn allow_for_earlier(&self, position: u64, site: &mut Site) {
        let reads = site.reads();
        let mut here = self.open.iter().filter(|it| it.span.contains(&position));
        let (Some(deletion), Some(stated)) = (here.next(), &mut site.stated) else { return };
        let Some([low, high]) = stated.alleles else { return };
        if here.any(|it| it.is_opposite(deletion)) {
            stated.alleles = stated.alleles.filter(|_| high > 0);
            return;
        }
        let is_one_copy = stated.is_haploid
            || low == high
                && deletion.most_reads_opposite.is_none_or(|most| reads <= most)
                && deletion.surely_has(position, self.genome)
                && !deletion.may_precede(position, &site.alleles[high as usize].0, self.genome);
        if is_one_copy && !self.is_own {
            (stated.alleles, stated.is_haploid) = (Some([0, high]), false);
            for allele in 1..=site.alleles.len() {
                let [one, two] = [0, allele].map(|other| genotype_index([other, allele]));
                let [a, b] = [one, two].map(|it| site.likelihoods[it]);
                (site.likelihoods[one], site.likelihoods[two]) = (a.min(b), a.max(b));
            }
        }
    }
}

impl Deletion {
    /// Deletions that overlap lie on different chromosomes, unless their phase says that they were only moved together.
    fn is_opposite(&self, other: &Self) -> bool {
        self.chromosome.is_none() || self.chromosome != other.chromosome
    }

    /// Whether a chromosome lacks this `position` of its span, wherever in its repeat it may lie.
    fn surely_has(&self, position: u64, genome: &Genome) -> bool {
        let passed = (position + 1 - self.span.start).min(FARTHEST_SHIFT);
        let [deleted, after] = [self.span.start, self.span.end].map(|start| {
            let mut bases = Vec::new();
            genome.fetch(start..(start + passed).min(genome.size()), &mut bases);
            bases
        });
        deleted != after
    }

    /// Whether an `allele` at this `position` of its span is an indel that may lie after the last deleted base, and so be on
    /// both chromosomes.
    fn may_precede(&self, position: u64, allele: &Allele, genome: &Genome) -> bool {
        let (start, shift) = (position + 1, self.span.end - position - 1);
        if allele.change() == 0 || shift > FARTHEST_SHIFT {
            return false;
        }
        let mut bases = Vec::new();
        genome
            .fetch(start..(self.span.end + allele.deleted() as u64).min(genome.size()), &mut bases);
        let changed = [allele.inserted(), &bases[allele.deleted().min(bases.len())..]].concat();
        changed.get(..shift as usize) == bases.get(..shift as usize)
    }
}
