//! The layout of a window that comes from a gVCF.
//!
//! It starts as any other, with a [`MARK`] in the place of its number of levels. Its sites and its bands follow, and
//! then as a tail any bands beyond its end.

use anyhow::{Result, ensure};

use super::{
    Layout, read_levels, read_list, read_site, read_tail, write_levels, write_list, write_site,
    write_tail,
};
use crate::{
    bits::{Reader, Writer},
    evidence::{Band, Changes, Evidence, MOST_STATED_READS, PROBES, Stated, Statement},
    grid::WINDOW,
};

/// No window has so many levels of thinning.
pub const MARK: u32 = 8 * WINDOW as u32;

/// After this one, its levels and its probed depths come first.
pub const MARK_WITH_DEPTHS: u32 = MARK + 1;

/// What stands for a site without a stated genotype. No genotype has so high a quality.
const UNSTATED: Stated = Stated { alleles: None, is_haploid: false, quality: 127 };

pub fn write(out: &mut Writer, Evidence { sites, thinning, .. }: &Evidence, statement: &Statement) {
    let Statement { bands, beyond, changes, probed_depths } = statement;
    out.number(if probed_depths.is_some() { MARK_WITH_DEPTHS } else { MARK }, 1);
    if let Some(depths) = probed_depths {
        write_levels(out, &thinning.0);
        depths.iter().for_each(|&depth| out.number(depth, 5));
    }
    write_list(
        out,
        sites,
        |site| site.offset,
        |out, site| {
            write_site(out, site);
            write_tail(out, site);
            let Stated { alleles, is_haploid, quality } = site.stated.unwrap_or(UNSTATED);
            out.flag(alleles.is_some());
            alleles.iter().flatten().for_each(|&allele| out.number(allele, 1));
            out.fixed(u32::from(quality) << 1 | u32::from(is_haploid), 8);
        },
    );
    for count in [changes.split, changes.spanned, changes.unnamed] {
        out.number(count, 0);
    }
    write_bands(out, bands);
    if !beyond.is_empty() {
        out.flag(true);
        write_bands(out, beyond);
    }
}

fn write_bands(out: &mut Writer, bands: &[(u32, Band)]) {
    write_list(
        out,
        bands,
        |band| band.0,
        |out, &(_, Band { depth, quality, is_haploid })| {
            out.number(depth, 5);
            out.fixed(quality.map_or(0, |it| u32::from(it) + 1) << 1 | u32::from(is_haploid), 8);
        },
    );
}

/// Reads what follows the `mark`, up to the bands.
pub fn read_head(bits: &mut Reader, mark: u32, evidence: &mut Evidence) -> Result<()> {
    let statement = evidence.statement.get_or_insert_default();
    statement.probed_depths = None;
    evidence.thinning.0.clear();
    if mark == MARK_WITH_DEPTHS {
        read_levels(bits, &mut evidence.thinning.0)?;
        for depth in statement.probed_depths.insert([0; PROBES]) {
            *depth = bits.number(5)?;
        }
    }
    read_list(bits, &mut evidence.sites, |bits, offset| {
        let mut site = read_site(bits, offset, Layout::Stated)?;
        read_tail(bits, &mut site)?;
        let alleles = if bits.flag()? { Some([bits.number(1)?, bits.number(1)?]) } else { None };
        let are_its_own = alleles.iter().flatten().all(|&it| (it as usize) < site.alleles.len());
        ensure!(are_its_own, "a genotype is damaged");
        let both = bits.fixed(8)? as u8;
        let stated = Stated { alleles, is_haploid: both & 1 == 1, quality: both >> 1 };
        site.stated = (stated != UNSTATED).then_some(stated);
        Ok(site)
    })?;
    let (split, spanned, unnamed) = (bits.number(0)?, bits.number(0)?, bits.number(0)?);
    statement.changes = Changes { split, spanned, unnamed };
    Ok(())
}

pub fn read_bands(bits: &mut Reader, evidence: &mut Evidence) -> Result<()> {
    let Evidence { statement, strays, stray_gaps, depths, doubt_borders, breakpoints, .. } =
        evidence;
    let statement = statement.get_or_insert_default();
    let read_band = |bits: &mut Reader, offset| {
        let (depth, both) = (bits.number(5)?.min(MOST_STATED_READS), bits.fixed(8)? as u8);
        Ok((offset, Band { depth, quality: (both >> 1).checked_sub(1), is_haploid: both & 1 == 1 }))
    };
    read_list(bits, &mut statement.bands, read_band)?;
    statement.beyond.clear();
    if !bits.is_at_end() && bits.flag()? {
        read_list(bits, &mut statement.beyond, read_band)?;
    }
    statement.fill_depths(&mut depths.0[0]);
    depths.0[1].clear();
    strays.clear();
    stray_gaps.clear();
    doubt_borders.clear();
    breakpoints.clear();
    Ok(())
}
