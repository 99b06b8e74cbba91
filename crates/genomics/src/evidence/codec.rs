//! Evidence as bits: one to two bytes a read, and under two more for each mismatch.

use anyhow::Result;

use super::{
    Evidence, Site, Step, Stray, Support, Verdict,
    bits::{Reader, Writer},
};
use crate::{
    allele::{self, Allele, BASES, Kind},
    grid::WINDOW,
};

impl Evidence {
    /// Replaces `bytes` with this evidence.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.clear();
        let mut out = Writer::new(bytes);
        out.number(self.sample, 8);
        out.number(self.arrivals, 6);
        write_list(&mut out, &self.sites, |site| site.offset, write_site);
        write_list(
            &mut out,
            &self.strays,
            |stray| stray.offset,
            |out, stray| {
                let quality = u32::from(stray.quality.saturating_add(2) / 4).min(15);
                out.fixed(quality << 2 | u32::from(allele::code(stray.base)), 6);
            },
        );
        for steps in &self.depth {
            let mut depth = 0;
            write_list(
                &mut out,
                steps,
                |step| step.offset.into(),
                |out, step| {
                    // A step never leaves the depth as it was.
                    let size = u32::from(step.depth.abs_diff(depth)) - 1;
                    out.number(size << 1 | u32::from(step.depth < depth), 1);
                    depth = step.depth;
                },
            );
        }
        out.finish();
    }

    /// Becomes the evidence in `bytes`.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<()> {
        let mut bits = self.decode_head(bytes)?;
        read_list(&mut bits, &mut self.strays, |bits, offset| {
            let both = bits.fixed(6)? as u8;
            Ok(Stray { offset, base: BASES[usize::from(both & 3)], quality: both & !3 })
        })?;
        self.depth.iter_mut().try_for_each(|steps| {
            let mut depth = 0u16;
            read_list(&mut bits, steps, |bits, offset| {
                let change = bits.number(1)?;
                let size = (change >> 1) as u16;
                depth =
                    depth.wrapping_add(if change & 1 == 0 { size.wrapping_add(1) } else { !size });
                Ok(Step { offset: offset as u16, depth })
            })
        })
    }

    /// As [`decode`](Self::decode), but stops after the sites, which are a small part.
    pub fn decode_sites(&mut self, bytes: &[u8]) -> Result<()> {
        self.decode_head(bytes).map(drop)
    }

    fn decode_head<'b>(&mut self, bytes: &'b [u8]) -> Result<Reader<'b>> {
        let mut bits = Reader::new(bytes);
        self.sample = bits.number(8)?;
        self.arrivals = bits.number(6)?;
        read_list(&mut bits, &mut self.sites, read_site)?;
        Ok(bits)
    }
}

/// The size of the usual gap between `count` items of a window, as a power of 2.
fn gap_order(count: usize) -> u32 {
    (WINDOW / count.max(1)).max(1).ilog2()
}

fn write_list<T>(
    out: &mut Writer,
    items: &[T],
    offset: impl Fn(&T) -> u32,
    mut write: impl FnMut(&mut Writer, &T),
) {
    out.number(items.len() as u32, 1);
    let (order, mut last) = (gap_order(items.len()), 0);
    for item in items {
        out.number(offset(item) - last, order);
        last = offset(item);
        write(out, item);
    }
}

fn read_list<T>(
    bits: &mut Reader,
    items: &mut Vec<T>,
    mut read: impl FnMut(&mut Reader, u32) -> Result<T>,
) -> Result<()> {
    items.clear();
    let count = bits.number(1)? as usize;
    let (order, mut offset) = (gap_order(count), 0u32);
    for _ in 0..count {
        offset = offset.wrapping_add(bits.number(order)?) % WINDOW as u32;
        items.push(read(bits, offset)?);
    }
    Ok(())
}

fn write_site(out: &mut Writer, site: &Site) {
    out.fixed(u32::from(site.kind == Kind::Indel), 1);
    out.number(site.alleles.len() as u32, 2);
    for (allele, support) in &site.alleles {
        write_allele(out, allele);
        let [two, one] = [support.two_copies, support.one_copy]
            .map(|sum| (sum + Support::DECIBEL / 2) / Support::DECIBEL);
        out.number(support.reads, 3);
        out.number(one, 8);
        out.number(two - one, 5);
    }
    out.fixed(site.verdict.is_some().into(), 1);
    if let Some(verdict) = site.verdict {
        verdict.alleles.iter().for_each(|&allele| out.number(allele, 1));
        out.number(verdict.genotype_quality, 7);
        out.number(verdict.site_quality, 8);
    }
}

fn read_site(bits: &mut Reader, offset: u32) -> Result<Site> {
    let kind = if bits.fixed(1)? == 0 { Kind::Snp } else { Kind::Indel };
    let mut site = Site { offset, kind, alleles: Vec::new(), verdict: None };
    for _ in 0..bits.number(2)? {
        let allele = read_allele(bits)?;
        let (reads, one, more) = (bits.number(3)?, bits.number(8)?, bits.number(5)?);
        let [two_copies, one_copy] =
            [one.saturating_add(more), one].map(|sum| sum.saturating_mul(Support::DECIBEL));
        site.alleles.push((allele, Support { reads, two_copies, one_copy }));
    }
    if bits.fixed(1)? == 1 {
        let alleles = [bits.number(1)?, bits.number(1)?];
        let (genotype_quality, site_quality) = (bits.number(7)?, bits.number(8)?);
        site.verdict = Some(Verdict { alleles, genotype_quality, site_quality });
    }
    Ok(site)
}

fn write_allele(out: &mut Writer, allele: &Allele) {
    match allele {
        Allele::Reference => out.fixed(0, 2),
        Allele::Base(base) => out.fixed(1 | u32::from(allele::code(*base)) << 2, 4),
        Allele::Deletion(length) => {
            out.fixed(2, 2);
            out.number(*length, 1);
        }
        Allele::Insertion(bases) => {
            out.fixed(3, 2);
            out.number(bases.len() as u32, 1);
            bases.iter().for_each(|&base| out.fixed(allele::code(base).into(), 2));
        }
    }
}

fn read_allele(bits: &mut Reader) -> Result<Allele> {
    let base = |bits: &mut Reader| Ok(BASES[bits.fixed(2)? as usize]);
    Ok(match bits.fixed(2)? {
        0 => Allele::Reference,
        1 => Allele::Base(base(bits)?),
        2 => Allele::Deletion(bits.number(1)?),
        _ => Allele::Insertion((0..bits.number(1)?).map(|_| base(bits)).collect::<Result<_>>()?),
    })
}

#[cfg(test)]
mod tests;
