//! How many chromosomes a sample's deletions leave it at each position, whichever records they come in.
//!
//! A deleted chromosome counts as the reference's. So what lies on the other one is a heterozygote, though callers write it
//! as haploid or homozygous. Where none is left, the sample does not have the reference.

use std::ops::Range;

use logstep_align::Genome;

use super::atoms::FARTHEST_SHIFT;
use crate::{
    allele::Kind,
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
    /// Whether it has too few of its site's reads for a whole chromosome, as in a few of the mitochondria.
    is_minor: bool,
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
            if span.is_empty() {
                continue;
            }
            let chromosome = site.phase.and_then(|phase| {
                let place = phase.alleles.iter().position(|&it| it as usize == index)?;
                Some((position as i64 + i64::from(phase.set), place))
            });
            let is_minor = 5 * site.alleles[index].1.reads < site.reads();
            let new = Deletion { span, chromosome, is_minor };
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
        let mut here = self.open.iter().filter(|it| it.span.contains(&position));
        let (Some(deletion), Some(stated)) = (here.next(), &mut site.stated) else { return };
        let Some([low, high]) = stated.alleles else { return };
        if here.any(|it| it.is_opposite(deletion)) {
            stated.alleles = stated.alleles.filter(|_| high > 0);
            return;
        }
        // An indel after the last deleted base may be on both chromosomes.
        let last = position + u64::from(site.kind == Kind::Indel);
        let is_one_copy = stated.is_haploid
            || low == high
                && last < deletion.span.end
                && deletion.surely_has(position, self.genome);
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
        deleted != after && !self.is_minor
    }
}
