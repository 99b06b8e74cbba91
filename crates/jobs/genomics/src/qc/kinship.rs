//! Compares every sample with every other, by their [fingerprints](super::fingerprint).
//!
//! The samples fall into groups, and each pair of groups is a key of the last stage: a *tile*. So all
//! reducers share the work, and none holds more than one group. See `journal/kinship.md`.

use std::fmt::Write as _;

use anyhow::{Context, Result};
use logstep_api::{Emit, Values};
use serde::{Deserialize, Serialize};

use super::fingerprint::{Comparison, Fingerprint};
use crate::{grid::EvidenceKey, study::Sample};

/// The samples of a group.
const GROUP: u32 = 256;

/// Halfway between the kinship of one person and that of a parent and child.
pub const SAME_PERSON: f64 = 0.375;

/// KING's least kinship for relatives of the first degree, and of the second.
pub const FIRST_DEGREE: f64 = 0.177;
const SECOND_DEGREE: f64 = 0.0884;

/// A sample keeps its closest relatives among those before it. Else a thousand copies of one control
/// would make half a million pairs.
const MOST_RELATIVES: usize = 32;

/// Two samples that are related, or that the sheet or the pedigree says are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pair {
    /// Their columns, ascending.
    pub samples: [usize; 2],
    /// 0.5 for one person, 0.25 for a parent and child, and about 0 for strangers.
    pub kinship: f64,
    /// The heterozygous SNPs of the one that has fewer, where both are covered.
    pub heterozygous: u64,
    is_declared: bool,
}

/// The pairs of some tiles, by their later sample, and the closest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Kinships(pub(super) Vec<Pair>);

/// Sends the fingerprint of the sample in `column` to each tile of its group.
pub fn share(
    mut fingerprint: Fingerprint,
    column: u32,
    samples: usize,
    genome_size: u64,
    out: &mut dyn Emit,
) -> Result<()> {
    fingerprint.compact();
    if samples < 2 || fingerprint.heterozygous() < least_heterozygous(samples) {
        return Ok(());
    }
    let (bytes, groups) = (postcard::to_stdvec(&fingerprint)?, (samples as u32).div_ceil(GROUP));
    for other in 0..groups {
        let [first, second] = [other.min(column / GROUP), other.max(column / GROUP)];
        let key = EvidenceKey::of_tile(first * groups + second, groups * groups, genome_size);
        out.emit_ordered(&key.encode(), column.into(), &bytes)?;
    }
    Ok(())
}

/// The sites that a verdict needs. The more pairs there are, the longer the stretch that two strangers
/// share by chance.
fn least_heterozygous(samples: usize) -> u64 {
    20 + 5 * u64::from(pairs_among(samples).ilog2())
}

fn pairs_among(samples: usize) -> usize {
    (samples * (samples - 1) / 2).max(1)
}

impl Kinships {
    /// Those of one `tile`, whose fingerprints come by column.
    pub fn of_tile(tile: u32, values: &mut Values, samples: &[Sample]) -> Result<Self> {
        let groups = (samples.len() as u32).div_ceil(GROUP);
        let (first, second) = (tile / groups, tile % groups);
        let (mut held, mut all) = (Vec::<(usize, Fingerprint)>::new(), Self::default());
        let by_chance = deviations_by_chance(samples.len());
        while let Some(value) = values.next_pair()? {
            let (column, fingerprint) = (value.order as usize, postcard::from_bytes(value.value)?);
            let sample = samples.get(column).context("a fingerprint has no sample")?;
            if column as u32 / GROUP == second {
                let pairs = held.iter().filter_map(|(earlier, theirs)| {
                    let is_declared = sample.is_declared_kin_of(*earlier, samples);
                    let pair =
                        Pair::new([*earlier, column], theirs.compare(&fingerprint), is_declared);
                    let is_known = pair.heterozygous >= least_heterozygous(samples.len());
                    (is_known && (is_declared || pair.is_related(by_chance))).then_some(pair)
                });
                all.0.extend(Self(pairs.collect()).closest().0);
            }
            if column as u32 / GROUP == first {
                held.push((column, fingerprint));
            }
        }
        Ok(all)
    }

    pub fn merge(&mut self, other: Self) {
        if !other.0.is_empty() {
            self.0.extend(other.0);
            *self = std::mem::take(self).closest();
        }
    }

    /// Puts them in order, and keeps each sample's [`MOST_RELATIVES`] and all that are declared.
    fn closest(mut self) -> Self {
        self.0.sort_by(|a, b| {
            let by_later = a.samples[1].cmp(&b.samples[1]);
            by_later.then(b.kinship.total_cmp(&a.kinship)).then(a.samples.cmp(&b.samples))
        });
        let of_sample = self.0.chunk_by(|a, b| a.samples[1] == b.samples[1]).flat_map(|pairs| {
            let is_kept =
                |&(rank, pair): &(usize, &Pair)| rank < MOST_RELATIVES || pair.is_declared;
            pairs.iter().enumerate().filter(is_kept).map(|(_, &pair)| pair)
        });
        Self(of_sample.collect())
    }

    /// The text of `kinship.tsv`.
    pub(super) fn tsv(&self, samples: &[Sample]) -> String {
        let mut text = "sample_1\tsample_2\tkinship\tdegree\n".to_owned();
        let by_chance = deviations_by_chance(samples.len());
        for pair @ &Pair { kinship, .. } in self.0.iter().filter(|it| it.is_related(by_chance)) {
            let degree = u8::from(kinship < SAME_PERSON) + u8::from(kinship < FIRST_DEGREE);
            let [first, second] = pair.samples.map(|column| &samples[column].name);
            _ = writeln!(text, "{first}\t{second}\t{kinship:.3}\t{degree}");
        }
        text
    }
}

/// More standard errors than the closest pair of strangers among so many `samples` is likely to reach.
fn deviations_by_chance(samples: usize) -> f64 {
    1.0 + (2.0 * libm::log(pairs_among(samples) as f64)).sqrt()
}

impl Pair {
    fn new(samples: [usize; 2], sums: Comparison, is_declared: bool) -> Self {
        let Comparison { distance, heterozygous: [first, second] } = sums;
        let kinship = 0.5 - distance as f64 / (2 * (first + second)) as f64;
        Self { samples, kinship, heterozygous: first.min(second), is_declared }
    }

    /// That of the kinship, from having only so many SNPs.
    pub fn standard_error(&self) -> f64 {
        (0.5 / self.heterozygous as f64).sqrt()
    }

    fn is_related(&self, deviations: f64) -> bool {
        self.kinship >= SECOND_DEGREE
            && self.kinship >= SAME_PERSON.min(deviations * self.standard_error())
    }
}
