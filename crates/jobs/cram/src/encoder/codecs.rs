//! Which codec packs which column, in each version of CRAM.

use anyhow::Result;
use logstep_align::Simd;

use super::{
    columns::{Name, Series},
    gzip,
    htscodecs::{self, ORDER_1, PACKED},
    rans::Order,
    tokeniser::Tokeniser,
};
use crate::Version;

/// A block's codec, by the specification's number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Method {
    Raw = 0,
    Gzip = 1,
    Rans4x8 = 4,
    RansNx16 = 5,
    Tokeniser = 8,
}

/// Packs one column after another.
pub struct Codecs {
    version: Version,
    tokeniser: Tokeniser,
}

/// No codec makes fewer bytes than these any shorter.
const LEAST_BYTES: usize = 32;

/// Each of the tokeniser's streams has a head and a table, which outweigh fewer names than these.
const LEAST_TOKENISED: usize = 200;

impl Codecs {
    pub fn new(version: Version) -> Self {
        Self { version, tokeniser: Tokeniser::default() }
    }

    /// Packs the `block` of a series into `out`, in a container with these `names`. One whose method is
    /// [`Method::Rans4x8`] is left for [`Rans`](super::rans::Rans), which takes several at once.
    pub fn pack(
        &mut self,
        series: Series,
        block: &[u8],
        names: &[Name],
        out: &mut Vec<u8>,
    ) -> Result<Method> {
        let usual = if series == Series::MateCigar { usual_length(block) } else { None };
        Ok(match (series, self.version) {
            _ if block.len() < LEAST_BYTES => Method::Raw,
            (Series::Name, Version::V3_1) if names.len() >= LEAST_TOKENISED => {
                self.tokeniser.encode(block, names, out)?;
                Method::Tokeniser
            }
            _ if series == Series::Name || usual.is_some() => {
                Simd::detect().specialize(
                    #[inline(always)]
                    |simd| match usual {
                        None => {
                            gzip::names(simd, block, names, out);
                            gzip::improve(block, names, out);
                        }
                        Some(usual) => gzip::tags(simd, block, usual, out),
                    },
                );
                Method::Gzip
            }
            (_, Version::V3_0) => Method::Rans4x8,
            (_, Version::V3_1) => {
                let order = match (series, series.order()) {
                    (Series::Qualities, _) if seem_binned(block) => PACKED,
                    (Series::Qualities | Series::MateCigar, _) => PACKED | ORDER_1,
                    (_, Order::Zero) => 0,
                    (_, Order::One) => ORDER_1,
                };
                htscodecs::rans(order, block, out)?;
                Method::RansNx16
            }
        })
    }
}

/// Whether four scores are likely to share a byte. The tables of order 1 then cost more than they save.
fn seem_binned(scores: &[u8]) -> bool {
    let used = scores.iter().take(4096).fold(0u128, |used, score| used | 1 << (score % 128));
    used.count_ones() <= 4
}

/// The length of the tag that nearly all reads seem to have. Trimmed ones have none such.
fn usual_length(tags: &[u8]) -> Option<usize> {
    let mut first = Vec::from_iter(tags.split_inclusive(|&it| it == b'\t').take(64));
    first.sort_unstable();
    let usual = first.chunk_by(|a, b| a == b).find(|alike| 5 * alike.len() > 4 * first.len())?;
    Some(usual[0].len()).filter(|&length| length < LEAST_BYTES)
}
