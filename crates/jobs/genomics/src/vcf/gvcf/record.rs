//! A gVCF's variant records.

use std::io::{self, Write};

use logstep_align::Genome;

use super::{
    Writer,
    fields::{self, Fields},
};
use crate::{
    evidence::{Site, Support, genotypes},
    genotype::Call,
    study::Ploidy,
};

/// Whether the likeliest genotype has an alternate allele. As in GATK, no prior counts, but a hint
/// too slight to matter only brings the quality of a block down to 0.
pub fn is_variant(site: &Site, ploidy: Ploidy) -> bool {
    site.likelihoods[0] - likeliest(site, ploidy).1 >= 10
}

/// Returns the position after the record's last.
pub fn write(
    site: &Site,
    position: u64,
    ploidy: Ploidy,
    genome: &Genome,
    out: &mut Writer<impl Write>,
) -> io::Result<u64> {
    let (alleles, supports): (Vec<_>, Vec<Support>) = site.alleles.iter().cloned().unzip();
    let (span, mut reference) = (fields::reference_span(position, &alleles), Vec::new());
    genome.fetch(span.clone(), &mut reference);
    let (pair, best) = likeliest(site, ploidy);
    let all = || {
        possible(site, ploidy)
            .map(|(pair, likelihood)| (pair, u32::from(likelihood.saturating_sub(best))))
    };
    let rivals = all().filter(|(other, _)| *other != pair).map(|(_, likelihood)| likelihood);
    let quality = rivals.fold(Call::BEST_QUALITY.into(), u32::min);
    let sum = |supports: &[Support], figure: fn(&Support) -> u32| {
        supports.iter().map(figure).sum::<u32>()
    };

    let mut fields = Fields::default();
    fields.alleles(&reference, &alleles[1..]).text(",<NON_REF>\t");
    fields.number((site.likelihoods[0] - best).saturating_sub(PRIOR));
    fields.text("\t.\tDP=").number(site.depth).text(";RAW_MQandDP=");
    fields.numbers(
        [sum(&supports, |it| it.mapq_squares), sum(&supports, |it| it.known())].into_iter(),
    );
    fields.text("\tGT:AD:DP:GQ:PL:SB\t");
    fields.genotype(&Call { ploidy, alleles: Some(pair.map(|index| index as u32)), quality: 0 });
    fields.text(":").numbers(supports.iter().map(|support| support.reads).chain([0]));
    fields.text(":").number(site.depth).text(":").number(quality);
    fields.text(":").numbers(all().map(|(_, likelihood)| likelihood));
    let strands = |side| [sum(side, |it| it.forward), sum(side, |it| it.reverse)];
    fields.text(":").numbers([&supports[..1], &supports[1..]].into_iter().flat_map(strands));
    out.record(genome, span.clone(), |out| out.write_all(&fields.0))?;
    Ok(span.end)
}

/// The decibels against a variant at any one position, which only QUAL allows for.
const PRIOR: u16 = 30;

/// The genotypes over the site's alleles and `<NON_REF>`, each with its likelihood.
fn possible(site: &Site, ploidy: Ploidy) -> impl Iterator<Item = ([usize; 2], u16)> {
    let all = genotypes(site.alleles.len() + 1).zip(site.likelihoods.iter().copied());
    all.filter(move |([a, b], _)| ploidy == Ploidy::Diploid || a == b)
}

fn likeliest(site: &Site, ploidy: Ploidy) -> ([usize; 2], u16) {
    let seen = possible(site, ploidy).filter(|([_, high], _)| *high < site.alleles.len());
    seen.min_by_key(|&(_, likelihood)| likelihood).unwrap_or_default()
}
