//! Turns what `bcftools call` says of one sample into evidence.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Read},
    iter,
};

use anyhow::{Context, Result};

use super::Slice;
use crate::{
    allele::{self, Allele, Kind},
    evidence::{Site, Stray, Support, Verdict},
};

/// Reads VCF to its end, and keeps what lies in the slice's region once it is left-aligned.
pub fn parse(
    vcf: impl Read,
    slice: &Slice,
    sites: &mut Vec<Site>,
    strays: &mut Vec<Stray>,
) -> Result<()> {
    let (mut vcf, mut line) = (BufReader::with_capacity(64 << 10, vcf), String::new());
    while vcf.read_line(&mut line)? > 0 {
        let alternates = line.split('\t').nth(4).filter(|_| !line.starts_with('#'));
        if alternates.is_some_and(|alternates| alternates != ".") {
            let record = Record::parse(line.trim_end()).with_context(|| {
                format!("bcftools wrote a record that is not understood: {line}")
            })?;
            for site in record.sites(slice) {
                if site.kind == Kind::Snp && site.verdict.is_none() {
                    strays.extend(as_strays(&site));
                } else {
                    sites.push(site);
                }
            }
        }
        line.clear();
    }
    // Should two records come to one anchor, the first is kept.
    sites.sort_by_key(|site| std::cmp::Reverse(site.verdict.map(|verdict| verdict.site_quality)));
    Ok(())
}

/// bcftools does not say how good each read was. This is only for the GQ of a `0/0`.
const ASSUMED_QUALITY: u8 = 20;

struct Record<'a> {
    /// From the slice's start.
    index: usize,
    /// The reference's first.
    alleles: Vec<&'a [u8]>,
    depths: Vec<u32>,
    verdict: Option<Verdict>,
}

impl<'a> Record<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let fields: Vec<_> = line.split('\t').collect();
        let &[_, position, _, reference, alternates, quality, _, _, keys, values] = &fields[..]
        else {
            return None;
        };
        let value = |key| {
            keys.split(':').zip(values.split(':')).find(|pair| pair.0 == key).map(|pair| pair.1)
        };
        let (first, second) = value("GT")?.split_once('/')?;
        let genotype = first.parse().ok().zip(second.parse().ok()).filter(|&pair| pair != (0, 0));
        let verdict = genotype.map(|pair| Verdict {
            alleles: pair.into(),
            genotype_quality: value("GQ").and_then(|gq| gq.parse().ok()).unwrap_or(0).min(99),
            // Down, so that no call passes a cut here that it would fail there.
            site_quality: quality.parse::<f64>().unwrap_or(0.0) as u32,
        });
        Some(Self {
            index: position.parse::<usize>().ok()?.checked_sub(1)?,
            alleles: iter::once(reference)
                .chain(alternates.split(','))
                .map(str::as_bytes)
                .collect(),
            depths: value("AD")?.split(',').map(|reads| reads.parse().unwrap_or(0)).collect(),
            verdict,
        })
    }

    /// One site, unless its alleles left-align to different anchors.
    fn sites(&self, slice: &Slice) -> impl Iterator<Item = Site> {
        let mut by_anchor: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for number in 1..self.alleles.len() {
            if let Some((index, kind, allele)) = self.normalise(number, slice)
                && slice.region.contains(&index)
            {
                let offset = (index - slice.region.start) as u32;
                by_anchor.entry((offset, kind)).or_default().push((number, allele));
            }
        }
        by_anchor.into_iter().map(|((offset, kind), mut alleles)| {
            alleles.insert(0, (0, Allele::Reference));
            let renumber = |old| alleles.iter().position(|&(number, _)| number as u32 == old);
            let verdict = self.verdict.map(|verdict| Verdict {
                alleles: verdict.alleles.map(|old| renumber(old).unwrap_or(0) as u32),
                ..verdict
            });
            let alleles = alleles.into_iter().map(|(number, allele)| {
                (allele, Support::of(self.depths.get(number).map_or(0, |&n| n), ASSUMED_QUALITY))
            });
            let verdict = verdict.filter(|verdict| verdict.alleles != [0, 0]);
            Site { offset, kind, alleles: alleles.collect(), verdict }
        })
    }

    /// mpileup gives only single bases, and indels straight after the first base.
    fn normalise(&self, number: usize, slice: &Slice) -> Option<(usize, Kind, Allele)> {
        let (reference, alternate) = (self.alleles[0], self.alleles[number]);
        let mut indel = match alternate.len() as isize - reference.len() as isize {
            0 => {
                let &[base] = alternate else { return None };
                let known = allele::is_base(base) && allele::is_base(reference[0]);
                return known.then_some((self.index, Kind::Snp, Allele::Base(base)));
            }
            shorter @ ..0 => Allele::Deletion(shorter.unsigned_abs() as u32),
            longer => Allele::Insertion(alternate.get(1..=longer as usize)?.to_vec()),
        };
        if !indel.inserted().iter().all(|&base| allele::is_base(base)) {
            return None;
        }
        let floor = slice.contig_start(self.index);
        let anchor = indel.left_align(&slice.bases[floor..], self.index - floor)?;
        Some((floor + anchor, Kind::Indel, indel))
    }
}

fn as_strays(site: &Site) -> impl Iterator<Item = Stray> {
    let offset = site.offset;
    site.alleles.iter().flat_map(move |(allele, support)| {
        let base = if let Allele::Base(base) = allele { Some(*base) } else { None };
        let stray = base.map(|base| Stray { offset, base, quality: ASSUMED_QUALITY });
        iter::repeat_n(stray, support.reads as usize).flatten()
    })
}
