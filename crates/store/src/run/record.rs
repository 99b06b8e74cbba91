//! One pair in a run, and the order of all pairs.

/// A pair, with what decides its place among its key's values.
///
/// The derived order is the order of every run. It is total, and nothing in it depends on where or
/// when a record was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record<'a> {
    /// The key.
    pub key: &'a [u8],
    /// The place that the job asked for.
    pub order: u64,
    /// The task or group that made it.
    pub unit: u64,
    /// Its place among that unit's records of the same key and order.
    pub sequence: u64,
    /// Whether the value is a fragment of the pair's, or only says where in a file that pair lies.
    pub large: bool,
    /// The value.
    pub value: &'a [u8],
}

/// The first 15 bytes of a key and its length up to 16, which settle most comparisons without a
/// look at the key itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Prefix(u128);

impl Prefix {
    /// A prefix that sorts after that of every key. One can still be added to it.
    pub const END: Self = Self(u128::MAX - 1);

    #[inline]
    pub fn of(key: &[u8]) -> Self {
        if let Some(first) = key.first_chunk::<16>() {
            return Self(u128::from_be_bytes(*first) & !0xff | 16);
        }
        // Two overlapping loads are quicker than a copy of unknown length.
        let bytes = match (key.first_chunk::<8>(), key.last_chunk::<8>()) {
            (Some(first), Some(last)) => {
                let last = u128::from(u64::from_be_bytes(*last)) << (8 * (16 - key.len()));
                u128::from(u64::from_be_bytes(*first)) << 64 | last
            }
            _ => key
                .iter()
                .zip(0..)
                .fold(0, |all, (&byte, at)| all | u128::from(byte) << (120 - 8 * at)),
        };
        Self(bytes | key.len() as u128)
    }

    /// Its bytes, which start with the key's.
    #[inline]
    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_be_bytes()
    }

    #[inline]
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        Self(u128::from_be_bytes(bytes))
    }

    /// Its high half and its low half.
    #[inline]
    pub fn words(self) -> [u64; 2] {
        [(self.0 >> 64) as u64, self.0 as u64]
    }

    /// Whether another key with this prefix must be the same key.
    #[inline]
    pub fn is_whole_key(self) -> bool {
        (self.0 as u8) < 16
    }
}
