//! The stretches of a sample's file that are encoded apart, and their keys in the first shuffle.

use crate::grid::ReadKey;

/// A sample's pairs that are unmapped altogether are spread over at most so many bins.
const UNMAPPED_BINS: u64 = 64;

/// The last bins have the keys of regions that no genome has, from this one on. Keys of one length sort faster.
const PAST_ALL: u32 = 1 << 30;

/// A stretch of a sample's file. Their keys sort in the file's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bin {
    Header,
    /// The reads that start in one of the caller's regions, whose key they share.
    Region(u32),
    Unmapped(u8),
    End,
}

impl Bin {
    /// Of the reads without a position in a batch with this hash.
    pub fn unmapped(hash: u64) -> Self {
        Self::Unmapped((hash % UNMAPPED_BINS) as u8)
    }

    /// Its place among its sample's bins.
    pub fn order(self) -> u64 {
        match self {
            Self::Header => 0,
            Self::Region(region) => 1 + u64::from(region),
            Self::Unmapped(number) => (2 << 32) + u64::from(number),
            Self::End => 3 << 32,
        }
    }

    pub fn key(self, sample: u32) -> Vec<u8> {
        let region = match self {
            Self::Header => return sample.to_be_bytes().into(),
            Self::Region(region) => region,
            Self::Unmapped(number) => PAST_ALL + u32::from(number),
            Self::End => PAST_ALL + 256,
        };
        ReadKey::Region { sample, region }.encode().into()
    }

    /// The sample and the bin, unless the key is only the caller's.
    pub fn of_key(key: &[u8]) -> Option<(u32, Self)> {
        let (sample, rest) = key.split_first_chunk()?;
        let bin = match (rest, ReadKey::decode(key)) {
            (_, Ok(ReadKey::Region { region: region @ ..PAST_ALL, .. })) => Self::Region(region),
            (_, Ok(ReadKey::Region { region, .. })) => {
                u8::try_from(region - PAST_ALL).map_or(Self::End, Self::Unmapped)
            }
            ([], _) => Self::Header,
            _ => return None,
        };
        Some((u32::from_be_bytes(*sample), bin))
    }
}
