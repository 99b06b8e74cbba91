//! Which codec packs which column, in each version of CRAM.

use anyhow::Result;
use logstep_align::Simd;

use super::{
    columns::{Name, Series},
    gzip,
    htscodecs::{self, ORDER_1, PACKED},
    rans::{BLOCKS, Order, Rans},
    tokeniser::Tokeniser,
};
use crate::Version;

/// A block's codec, by the specification's number.
#[derive(Clone, Copy)]
pub enum Method {
    Raw = 0,
    Gzip = 1,
    Rans4x8 = 4,
    RansNx16 = 5,
    Tokeniser = 8,
}

/// Packs one column after another.
pub struct Codecs {
    pub version: Version,
    tokeniser: Tokeniser,
    rans: Rans,
    packed: [Vec<u8>; BLOCKS],
}

/// No codec makes fewer bytes than these any shorter.
const LEAST_BYTES: usize = 32;

/// Each of the tokeniser's streams has a head and a table, which outweigh fewer names than these.
const LEAST_TOKENISED: usize = 200;

impl Codecs {
    pub fn new(version: Version) -> Self {
        let (tokeniser, packed) = Default::default();
        Self { version, tokeniser, rans: Rans::new(Simd::detect()), packed }
    }

    /// Packs the `blocks` of one series, which belong to containers with these `names`.
    pub fn pack<'a>(
        &'a mut self,
        series: Series,
        blocks: [&'a [u8]; BLOCKS],
        names: [&[Name]; BLOCKS],
    ) -> Result<[(Method, &'a [u8]); BLOCKS]> {
        let Self { version, tokeniser, rans, packed } = self;
        let long = blocks.map(|block| if block.len() < LEAST_BYTES { &[] } else { block });
        packed.iter_mut().for_each(Vec::clear);
        let each = long.into_iter().zip(names).zip(&mut *packed);
        let mut each = each.filter(|((block, _), _)| !block.is_empty());
        let usual = if series == Series::MateCigar { usual_length(blocks[0]) } else { None };
        let method = match (series, version) {
            (Series::Name, Version::V3_1) if names[0].len() >= LEAST_TOKENISED => {
                each.try_for_each(|((text, names), out)| tokeniser.encode(text, names, out))?;
                Method::Tokeniser
            }
            _ if series == Series::Name || usual.is_some() => {
                for ((text, names), out) in each {
                    Simd::detect().specialize(
                        #[inline(always)]
                        |simd| match usual {
                            None => {
                                gzip::names(simd, text, names, out);
                                gzip::improve(text, names, out);
                            }
                            Some(usual) => gzip::tags(simd, text, usual, out),
                        },
                    );
                }
                Method::Gzip
            }
            (_, Version::V3_0) => {
                rans.encode(series.order(), long, packed);
                Method::Rans4x8
            }
            (_, Version::V3_1) => {
                let order = match series.order() {
                    _ if series == Series::Qualities && seem_binned(blocks[0]) => PACKED,
                    _ if series == Series::Qualities => PACKED | ORDER_1,
                    Order::Zero => 0,
                    Order::One => ORDER_1,
                };
                each.try_for_each(|((block, _), out)| htscodecs::rans(order, block, out))?;
                Method::RansNx16
            }
        };
        Ok(std::array::from_fn(|it| match packed[it].len() < long[it].len() {
            true => (method, &packed[it][..]),
            false => (Method::Raw, blocks[it]),
        }))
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
