//! The share of a sample's reads that are someone else's, by VerifyBamID's likelihood.
//!
//! Where a sample is homozygous, a stranger's reads show the other allele as often as the population
//! has it. The cohort's own frequencies stand in for the population's, so no panel is needed. Each
//! SNP adds to the slope of the log-likelihood at a few shares, and the estimate is where that is 0.

use logstep_caller::errors::power;
use serde::{Deserialize, Serialize};

use crate::evidence::Observation;

/// One sample's sums over some SNPs.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Contamination {
    slopes: [i64; SHARES.len()],
    /// The reads that would show the other allele if all were a stranger's.
    telltales: u64,
}

const SHARES: [f64; 9] = [0.001, 0.005, 0.015, 0.03, 0.05, 0.08, 0.13, 0.22, 0.4];

/// The sums count in these parts of 1.
const UNITS: f64 = 8.0;

impl Contamination {
    /// Those of a diploid sample's reads at a SNP of whose two alleles the cohort has so many `copies`.
    pub fn of(reads: &Observation, copies: [u32; 2]) -> Option<Self> {
        let counts = [0, 1].map(|allele| reads.support(allele).reads as i32);
        let own = usize::from(counts[1] > counts[0]);
        let (major, minor) = (counts[own], counts[1 - own]);
        // The other allele's frequency in the other samples. One more chromosome stands for what
        // is known beforehand, which is all there is in a cohort of one.
        let others = f64::from((copies[0] + copies[1]).max(2) - 1);
        let other = ((f64::from(copies[1 - own]) + 0.5 * own as f64) / others).min(0.98);
        if other < 0.05 || !(1..500).contains(&major) {
            return None;
        }
        let odds =
            if minor > 0 { odds_of_a_minor_read(reads, own as u32, major, minor) } else { 1.0 };
        // The likelihood if a `share` of the chromosomes has the other allele, over a heterozygote's.
        let likelihood = |share: f64| {
            let each_minor = (1.0 - share + share * odds) / (0.5 + 0.5 * odds);
            power(2.0 - 2.0 * share, major as u32) * power(each_minor, minor as u32)
        };
        let slope = |share: f64| {
            f64::from(minor) * (odds - 1.0) / (1.0 - share + share * odds)
                - f64::from(major) / (1.0 - share)
        };
        // The chances that a person has no, one and two copies of the other allele.
        let [none, one, two] =
            [(1.0 - other) * (1.0 - other), 2.0 * other * (1.0 - other), other * other];
        let unchanged = one + none * none * likelihood(0.0);
        let slopes = SHARES.map(|share| {
            let (half, whole) =
                (none * one * likelihood(share / 2.0), none * two * likelihood(share));
            let rise = half * slope(share / 2.0) / 2.0 + whole * slope(share);
            (UNITS * rise / (unchanged + half + whole)).round() as i64
        });
        let homozygous = none * likelihood(0.0) / (one + none * likelihood(0.0));
        let telltales = (UNITS * homozygous * other * f64::from(major + minor)).round() as u64;
        Some(Self { slopes, telltales })
    }

    pub fn merge(&mut self, other: &Self) {
        self.slopes.iter_mut().zip(other.slopes).for_each(|(sum, slope)| *sum += slope);
        self.telltales += other.telltales;
    }

    /// The likeliest share, unless the reads are too few to tell.
    pub fn estimate(&self) -> Option<f64> {
        if self.telltales < (100.0 * UNITS) as u64 {
            return None;
        }
        Some(match self.slopes.iter().position(|&slope| slope <= 0) {
            Some(0) => 0.0,
            // Between two shares, the slope is nearly linear in the share's reciprocal.
            Some(above) => {
                let [rising, falling] = [above - 1, above].map(|index| self.slopes[index] as f64);
                let way = rising / (rising - falling);
                ((1.0 - way) / SHARES[above - 1] + way / SHARES[above]).recip()
            }
            None => SHARES[SHARES.len() - 1],
        })
    }

    /// Whether the estimate rests on enough reads that a few stray ones cannot explain it.
    pub fn is_certain(&self) -> bool {
        self.estimate().is_some_and(|share| share * self.telltales as f64 >= 20.0 * UNITS)
    }
}

/// How much likelier a typical minor read is from its own allele than as an error. Each major read
/// costs the heterozygote 3 decibels, so the rest of its likelihood is the minor reads' doing.
fn odds_of_a_minor_read(reads: &Observation, own: u32, major: i32, minor: i32) -> f64 {
    let [homozygote, heterozygote] =
        [[own; 2], [0, 1]].map(|pair| f64::from(reads.likelihood(pair)));
    let decibels = (homozygote - heterozygote + 3.01 * f64::from(major)) / f64::from(minor);
    (2.0 * libm::exp10(decibels / 10.0) - 1.0).clamp(1.0, 5000.0)
}
