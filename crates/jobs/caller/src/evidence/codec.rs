//! Evidence as bits: one to two bytes a read, and under two more for each mismatch.
//!
//! Saved evidence must decode for good. So what a later version adds goes in a tail, behind a bit that
//! is 1. A window without a tail ends in bits that are 0, or in none.

mod stated;

use anyhow::{Result, ensure};
use logstep_align::Simd;
use smallvec::SmallVec;

use super::{
    Breakpoint, Evidence, MOST_STATED_READS, Phase, Site, Stray, StrayGap, Support, genotypes,
    site::Alleles, thinning::Level,
};
use crate::{
    allele::{self, Allele, BASES, Kind},
    bits::{Reader, Writer},
    grid::WINDOW,
    lanes::{self, LANES},
};

impl Evidence {
    /// Replaces `bytes` with this evidence.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.clear();
        let mut out = Writer::new(bytes);
        out.number(self.arrivals, 6);
        if !self.contested.is_empty() {
            out.number(CONTESTED, 1);
            write_list(
                &mut out,
                &self.contested,
                |it| it.start,
                |out, it| out.number(it.len() as u32, 8),
            );
        }
        if let Some(statement) = &self.statement {
            stated::write(&mut out, self, statement);
            return out.finish();
        }
        write_levels(&mut out, &self.thinning.0);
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
        write_list(&mut out, &self.stray_gaps, |gap| gap.offset, write_stray_gap);
        write_list(&mut out, &self.doubt_borders, |&border| border, |_, _| {});
        for track in &self.depths.0 {
            Simd::detect().run(
                #[inline(always)]
                || write_depths(&mut out, track),
            );
        }
        if self.sites.iter().any(has_tail) || !self.breakpoints.is_empty() || self.is_in_array {
            out.flag(true);
            self.sites.iter().for_each(|site| write_tail(&mut out, site));
        }
        let snps = self.sites.iter().filter(|site| site.kind == Kind::Snp);
        let imprecise = snps.flat_map(|site| &site.alleles[1..]).map(|it| it.1.is_imprecise);
        let has_imprecise_snp = imprecise.clone().any(|is_imprecise| is_imprecise);
        if !self.breakpoints.is_empty() || has_imprecise_snp || self.is_in_array {
            out.flag(true);
            write_list(&mut out, &self.breakpoints, |it| it.offset, |out, it| out.flag(it.rises));
        }
        if has_imprecise_snp || self.is_in_array {
            out.flag(true);
            imprecise.for_each(|is_imprecise| out.flag(is_imprecise));
        }
        if self.is_in_array {
            out.flag(true);
            // A last byte with only that flag could be cut off unnoticed.
            out.fixed(0, 8);
        }
        out.finish();
    }

    /// The same without what is known of the positions between the sites, which is nine tenths of it.
    pub fn encode_sites(&mut self, bytes: &mut Vec<u8>) {
        if self.statement.is_some() {
            return self.encode(bytes);
        }
        let (thinning, sites) = (self.thinning.clone(), std::mem::take(&mut self.sites));
        let (arrivals, contested) = (self.arrivals, self.contested.clone());
        let brief = Self { arrivals, thinning, sites, contested, ..Self::default() };
        brief.encode(bytes);
        self.sites = brief.sites;
    }

    /// Becomes the evidence in `bytes`.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<()> {
        let bits = self.decode_head(bytes, Layout::Current)?;
        self.decode_rest(bits)
    }

    /// As [`decode`](Self::decode), but stops after the sites, which are a small part. They then
    /// have no phase, and no allele is imprecise.
    pub fn decode_sites(&mut self, bytes: &[u8]) -> Result<()> {
        self.decode_head(bytes, Layout::Current).map(drop)
    }

    /// The evidence in a window of evidence format 1.
    pub fn from_format_1(bytes: &[u8]) -> Result<Self> {
        let mut evidence = Self::default();
        let bits = evidence.decode_head(bytes, Layout::Format1)?;
        evidence.decode_rest(bits)?;
        Ok(evidence)
    }

    fn decode_rest(&mut self, mut bits: Reader) -> Result<()> {
        if self.statement.is_some() {
            return stated::read_bands(&mut bits, self);
        }
        read_list(&mut bits, &mut self.strays, |bits, offset| {
            let both = bits.fixed(6)? as u8;
            Ok(Stray { offset, base: BASES[usize::from(both & 3)], quality: both & !3 })
        })?;
        read_list(&mut bits, &mut self.stray_gaps, read_stray_gap)?;
        read_list(&mut bits, &mut self.doubt_borders, |_, border| Ok(border))?;
        for track in &mut self.depths.0 {
            Simd::detect().run(
                #[inline(always)]
                || read_depths(&mut bits, track),
            )?;
        }
        if !bits.is_at_end() && bits.flag()? {
            self.sites.iter_mut().try_for_each(|site| read_tail(&mut bits, site))?;
        }
        self.breakpoints.clear();
        if !bits.is_at_end() && bits.flag()? {
            read_list(&mut bits, &mut self.breakpoints, |bits, offset| {
                Ok(Breakpoint { offset, rises: bits.flag()? })
            })?;
        }
        if !bits.is_at_end() && bits.flag()? {
            let snps = self.sites.iter_mut().filter(|site| site.kind == Kind::Snp);
            for (_, support) in snps.flat_map(|site| &mut site.alleles[1..]) {
                support.is_imprecise = bits.flag()?;
            }
        }
        self.is_in_array = !bits.is_at_end() && bits.flag()?;
        if self.is_in_array {
            bits.fixed(8)?;
        }
        Ok(())
    }

    fn decode_head<'b>(&mut self, bytes: &'b [u8], layout: Layout) -> Result<Reader<'b>> {
        let mut bits = Reader::new(bytes);
        (self.arrivals, self.is_in_array) = (bits.number(6)?, false);
        self.contested.clear();
        if layout == Layout::Current {
            let mut ahead = bits.clone();
            let mut mark = ahead.number(1)?;
            if mark == CONTESTED {
                read_list(&mut ahead, &mut self.contested, |bits, start| {
                    Ok(start..start.saturating_add(bits.number(8)?).min(WINDOW as u32))
                })?;
                bits = ahead.clone();
                mark = ahead.number(1)?;
            }
            if let stated::MARK | stated::MARK_WITH_DEPTHS = mark {
                return stated::read_head(&mut ahead, mark, self).map(|()| ahead);
            }
            read_levels(&mut bits, &mut self.thinning.0)?;
        }
        self.statement = None;
        read_list(&mut bits, &mut self.sites, |bits, offset| read_site(bits, offset, layout))?;
        Ok(bits)
    }
}

/// It comes before the number of levels or a gVCF's mark, and is followed by the contested stretches, if there are any.
const CONTESTED: u32 = stated::MARK_WITH_DEPTHS + 1;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Layout {
    /// Without the levels of thinning, and without a site's `is_lopsided`.
    Format1,
    Current,
    /// The same, with a gVCF's larger counts of reads.
    Stated,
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

/// Writes a list of the offsets at which the depth changes, each with its change.
#[inline(always)]
fn write_depths(out: &mut Writer, depths: &[u16]) {
    let Some(depths) = depths.first_chunk::<WINDOW>() else { return out.number(0, 1) };
    let mut changes = [depths[0] as i16; WINDOW];
    for offset in 1..WINDOW {
        changes[offset] = depths[offset].wrapping_sub(depths[offset - 1]) as i16;
    }
    let (mut steps, mut count) = ([(0u16, 0i16); WINDOW], 0);
    for (first, changes) in (0..).step_by(LANES).zip(changes.as_chunks::<LANES>().0) {
        let mut changed = lanes::mask(|lane| changes[lane] != 0);
        while let Some(lane) = lanes::pop_lowest(&mut changed) {
            steps[count] = (first + lane as u16, changes[lane]);
            count += 1;
        }
    }
    out.number(count as u32, 1);
    let mut passed = 0;
    let pairs = steps[..count].iter().map(|&(offset, change)| {
        let distance = offset - std::mem::replace(&mut passed, offset);
        [distance, (change.unsigned_abs() - 1) << 1 | u16::from(change < 0)]
    });
    out.pairs(pairs, [gap_order(count), 1]);
}

#[inline(always)]
fn read_depths(bits: &mut Reader, depths: &mut Vec<u16>) -> Result<()> {
    depths.clear();
    let count @ 1.. = bits.number(1)? as usize else { return Ok(()) };
    ensure!(count <= WINDOW, "a window's depths are damaged");
    // Each depth is stored for a whole vector of offsets, which mostly reaches the next change.
    const RUN: usize = 16;
    depths.resize(WINDOW + RUN, 0);
    let (all, mut offset, mut depth) = (&mut depths[..WINDOW + RUN], 0usize, 0u16);
    bits.pairs(count, [gap_order(count), 1], |[distance, change]| {
        let next = (offset + distance as usize).min(WINDOW);
        if next > offset + RUN {
            all[offset + RUN..next].fill(depth);
        }
        // The size less 1, and then a bit that is set if the depth falls.
        let (size, falls) = ((change >> 1) as i16, change as i16 & 1);
        depth = depth.wrapping_add_signed((size ^ falls.wrapping_neg()).wrapping_add(1 - falls));
        offset = next;
        all[next..next + RUN].fill(depth);
    })?;
    all[offset..].fill(depth);
    depths.truncate(WINDOW);
    Ok(())
}

fn write_levels(out: &mut Writer, levels: &[Level]) {
    let mut last = 0;
    let write = |out: &mut Writer, level: &Level| {
        out.number(u32::from(level.steps.abs_diff(last)) << 1 | u32::from(level.steps < last), 2);
        last = level.steps;
    };
    write_list(out, levels, |level| level.offset, write);
}

fn read_levels(bits: &mut Reader, levels: &mut Vec<Level>) -> Result<()> {
    let mut steps = 0u8;
    read_list(bits, levels, |bits, offset| {
        let change = bits.number(2)?;
        let size = (change >> 1) as u8;
        steps = if change & 1 == 0 { steps.wrapping_add(size) } else { steps.wrapping_sub(size) };
        Ok(Level { offset, steps })
    })
}

fn write_site(out: &mut Writer, site: &Site) {
    out.fixed(u32::from(site.kind == Kind::Indel), 1);
    out.fixed(site.is_lopsided.into(), 1);
    out.number(site.alleles.len() as u32 - 1, 1);
    site.alleles[1..].iter().for_each(|(allele, _)| write_allele(out, allele));
    for (_, support) in &site.alleles {
        out.number(support.forward, 3);
        out.number(support.reverse, 3);
        out.number(support.reads - support.known(), 0);
        // Nearly all reads have the best mapping quality.
        out.number((support.known() * BEST_MAPQ_SQUARED).saturating_sub(support.mapq_squares), 0);
    }
    out.number(site.depth.saturating_sub(site.reads()), 0);
    site.likelihoods.iter().for_each(|&likelihood| out.number(likelihood.into(), 8));
}

fn read_site(bits: &mut Reader, offset: u32, layout: Layout) -> Result<Site> {
    let kind = if bits.fixed(1)? == 0 { Kind::Snp } else { Kind::Indel };
    let is_lopsided = layout != Layout::Format1 && bits.flag()?;
    let mut alleles = Alleles::from_iter([(Allele::Reference, Support::default())]);
    for _ in 0..bits.number(1)? {
        alleles.push((read_allele(bits)?, Support::default()));
    }
    // No count is this large unless the bytes are damaged, and then it must not overflow.
    let count = |bits: &mut Reader, order| bits.number(order).map(|count| count.min(0xffff));
    let most_reads = if layout == Layout::Stated { MOST_STATED_READS } else { 0xffff };
    let reads = |bits: &mut Reader| bits.number(0).map(|reads| reads.min(most_reads));
    for (_, support) in &mut alleles {
        (support.forward, support.reverse) = (count(bits, 3)?, count(bits, 3)?);
        support.reads = support.known() + reads(bits)?;
        support.mapq_squares =
            (support.known() * BEST_MAPQ_SQUARED).saturating_sub(bits.number(0)?);
    }
    let mut site = Site { is_lopsided, ..Site::new(offset, kind, alleles, SmallVec::new()) };
    site.depth = site.depth.saturating_add(reads(bits)?);
    for _ in genotypes(site.alleles.len() + 1) {
        site.likelihoods.push(count(bits, 8)? as u16);
    }
    Ok(site)
}

const BEST_MAPQ_SQUARED: u32 = 60 * 60;

fn has_tail(site: &Site) -> bool {
    site.phase.is_some() || site.alleles.iter().any(|(_, support)| support.is_imprecise)
}

fn write_tail(out: &mut Writer, site: &Site) {
    out.flag(site.phase.is_some());
    if let Some(Phase { set, alleles }) = site.phase {
        write_signed(out, set, 8);
        alleles.iter().for_each(|&allele| out.number(allele, 1));
    }
    if site.kind == Kind::Indel {
        site.alleles[1..].iter().for_each(|(_, support)| out.flag(support.is_imprecise));
    }
}

fn read_tail(bits: &mut Reader, site: &mut Site) -> Result<()> {
    if bits.flag()? {
        let (set, alleles) = (read_signed(bits, 8)?, [bits.number(1)?, bits.number(1)?]);
        ensure!(alleles.iter().all(|&it| (it as usize) < site.alleles.len()), "a phase is damaged");
        site.phase = Some(Phase { set, alleles });
    }
    if site.kind == Kind::Indel {
        for (_, support) in &mut site.alleles[1..] {
            support.is_imprecise = bits.flag()?;
        }
    }
    Ok(())
}

fn write_signed(out: &mut Writer, number: i32, order: u32) {
    out.number(number.unsigned_abs() << 1 | u32::from(number < 0), order);
}

fn read_signed(bits: &mut Reader, order: u32) -> Result<i32> {
    let signed = bits.number(order)?;
    Ok((signed >> 1) as i32 * if signed & 1 == 0 { 1 } else { -1 })
}

fn write_stray_gap(out: &mut Writer, gap: &StrayGap) {
    write_signed(out, gap.change, 2);
    out.number(gap.reads, 1);
    out.fixed(gap.quality.min(63).into(), 6);
}

fn read_stray_gap(bits: &mut Reader, offset: u32) -> Result<StrayGap> {
    let change = read_signed(bits, 2)?;
    let reads = bits.number(1)?.min(0xffff);
    Ok(StrayGap { offset, change, reads, quality: bits.fixed(6)? as u8 })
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
