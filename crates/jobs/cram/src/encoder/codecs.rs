//! Which codec packs which column, in each version of CRAM. None is tried in vain.

use anyhow::Result;
use logstep_align::Simd;

use super::{
    columns::Series,
    htscodecs::{self, ORDER_1, PACKED},
    names::{self, Name, Tokeniser},
    rans::{BLOCKS, Order, Rans, variety},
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
        let method = match (series, version) {
            (Series::Name, Version::V3_1) if names[0].len() >= LEAST_TOKENISED => {
                each.try_for_each(|((text, names), out)| tokeniser.encode(text, names, out))?;
                Method::Tokeniser
            }
            (Series::Name, _) => {
                each.for_each(|((text, names), out)| names::gzip(text, names, out));
                Method::Gzip
            }
            (_, Version::V3_0) => {
                rans.encode(series.order(), long, packed);
                Method::Rans4x8
            }
            (_, Version::V3_1) => {
                let order = match series.order() {
                    // If four scores share a byte, the tables of order 1 cost more than they save.
                    _ if series == Series::Qualities && variety(blocks[0]) <= 4 => PACKED,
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
