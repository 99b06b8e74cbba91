//! Genotypes that another caller has settled: what is left of its gVCF.
//!
//! Such a window has no reads to weigh. Its sites each have a [`Stated`] genotype, unless logstep's own gVCF has left
//! that to the cohort. Its [`Band`]s answer for every other position.

use std::{cmp, ops::AddAssign};

use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::{Evidence, Observation, Site, Support};
use crate::{allele::Allele, grid::WINDOW};

/// What a gVCF says of one sample at one place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stated {
    /// Ascending, and a haploid genotype's twice. There are none unless it has a genotype that passes.
    pub alleles: Option<[u32; 2]>,
    pub is_haploid: bool,
    /// Its `GQ`, up to 99.
    pub quality: u8,
}

/// What it says of positions where the sample has no variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Band {
    /// It is 0 if the file gives none.
    pub depth: u32,
    /// That of the reference's genotype, if it has that.
    pub quality: Option<u8>,
    pub is_haploid: bool,
}

/// How many passing genotypes could not be taken just as they were written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// With a multi-base or complex allele, which has become several SNPs and indels.
    pub split: u32,
    /// With `*`, which counts as the reference's allele.
    pub spanned: u32,
    /// With an allele that is lost: a symbolic or unknown one, a third one at a position, or one of a polyploid genotype.
    pub unnamed: u32,
}

/// All that a window has of a gVCF, apart from its sites.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    /// Each with the offset at which it starts. Those ascend from 0.
    pub bands: Vec<(u32, Band)>,
    /// The same for the next [`OVERHANG`] positions of its last contig, counted from the window's end. Only those are listed
    /// that are less sure than all before, from its own last band on.
    pub beyond: Vec<(u32, Band)>,
    pub changes: Changes,
    /// The reads before thinning at evenly spaced positions, if logstep's own gVCF has given them. The window's
    /// [`thinning`](Evidence::thinning) is then known too.
    pub probed_depths: Option<[u32; PROBES]>,
}

/// The depth along a window is judged by so many of its positions.
pub const PROBES: usize = 16;

/// A sample that lacks a deletion is as sure of that as of the deleted bases, of which the first so many count.
pub const OVERHANG: u32 = 64;

/// The most reads that a gVCF's record keeps. A thousand times as many fit in 32 bits.
pub const MOST_STATED_READS: u32 = 4_000_000;

/// More decibels than the prior of any allele is against it.
const BEYOND_DOUBT: u32 = 10_000;

/// What one read of the reference's allele says against a heterozygote.
pub const DECIBELS_A_READ: u8 = 3;

impl Stated {
    /// Whether it has an alternate allele.
    pub fn is_carrier(&self) -> bool {
        self.alleles.is_some_and(|it| it != [0, 0])
    }

    /// The same once the alleles have new numbers. It is missing if one of its own has none.
    pub fn renumbered(self, number: impl Fn(u32) -> Option<u32>) -> Self {
        let pair = self.alleles.and_then(|[a, b]| number(a).zip(number(b)));
        Self { alleles: pair.map(|(a, b)| [a.min(b), a.max(b)]), ..self }
    }
}

impl Band {
    /// Bands compare by this.
    pub fn sureness(&self) -> (Option<u8>, u32) {
        (self.quality, self.depth)
    }

    /// What it says of any locus. `GQ` is the least that speaks against any other genotype.
    pub(super) fn observe(self) -> Observation {
        let Self { depth, quality, is_haploid } = self;
        let reads = if quality.is_some() { depth } else { 0 };
        let against = quality.unwrap_or(0);
        Observation {
            depth,
            alleles: smallvec![(0, Support { reads, ..Support::default() })],
            likelihoods: smallvec![0, against.into(), against.into()],
            phase: None,
            stated: Some(Stated { alleles: quality.map(|_| [0, 0]), is_haploid, quality: against }),
        }
    }

    /// Its depth, or else the least that would give its quality.
    fn likely_depth(self) -> u16 {
        match self.depth {
            0 => self.quality.map_or(0, |it| it.div_ceil(DECIBELS_A_READ).into()),
            depth => depth.min(u16::MAX.into()) as u16,
        }
    }
}

impl Statement {
    /// The least sure band of the position at `offset`, and of so many after it as an allele there has `deleted`.
    pub(super) fn band_at(&self, offset: u32, deleted: usize) -> Band {
        let (earlier, later) = self.bands.split_at(self.bands.partition_point(|it| it.0 <= offset));
        let own = earlier.last().map(|it| it.1).unwrap_or_default();
        let last = offset + deleted.min(OVERHANG as usize) as u32;
        let beyond = self.beyond.iter().map(|&(start, band)| (WINDOW as u32 + start, band));
        let others = later.iter().copied().chain(beyond).take_while(|it| it.0 <= last);
        let least = others.fold(own, |least, it| cmp::min_by_key(least, it.1, Band::sureness));
        Band { is_haploid: own.is_haploid, ..least }
    }

    /// Replaces `depths` with one for each offset.
    pub(super) fn fill_depths(&self, depths: &mut Vec<u16>) {
        depths.clear();
        let ends = self.bands.iter().skip(1).map(|it| it.0 as usize).chain([WINDOW]);
        for ((_, band), end) in self.bands.iter().zip(ends) {
            depths.resize(end, band.likely_depth());
        }
    }
}

impl AddAssign for Changes {
    fn add_assign(&mut self, other: Self) {
        self.split = self.split.saturating_add(other.split);
        self.spanned = self.spanned.saturating_add(other.spanned);
        self.unnamed = self.unnamed.saturating_add(other.unnamed);
    }
}

impl Evidence {
    /// As [`suggestions`](Self::suggestions): each allele of a stated genotype, whatever its likelihoods.
    pub(super) fn stated_suggestions(&self) -> impl Iterator<Item = (&Site, &Allele, u32)> {
        self.sites.iter().flat_map(|site| {
            let [low, high] = site.stated.and_then(|it| it.alleles).unwrap_or_default();
            let carried =
                [low, if high == low { 0 } else { high }].into_iter().filter(|&it| it > 0);
            carried.map(move |index| (site, &site.alleles[index as usize].0, BEYOND_DOUBT))
        })
    }
}
