//! Sorts reads of one start and one rank by their contents. The engine gives them in the order of the input.

use std::collections::BTreeMap;

use anyhow::Result;
use xxhash_rust::xxh3::xxh3_64;

use crate::read::Envelope;

/// More than this is sorted in several lots. It takes about a million reads of one start that all differ,
/// or a fifth of that for bcftools.
const MOST_BYTES: usize = 4 << 20;

/// A hash, which keeps the order from favouring the reference's allele, then an envelope and a body.
type Key = (u64, Envelope, Vec<u8>);

/// Holds reads until the last that ties with them has come.
pub struct Ties {
    /// So many bytes at the end of each body are its name, which must not decide.
    name_bytes: usize,
    /// The first read, while it is alone. Most stay so.
    only: Option<Envelope>,
    only_body: Vec<u8>,
    /// The copies of each.
    sorted: BTreeMap<Key, u64>,
    bytes: usize,
}

impl Ties {
    pub fn new(name_bytes: usize) -> Self {
        let (only, only_body, sorted, bytes) = Default::default();
        Self { name_bytes, only, only_body, sorted, bytes }
    }

    #[inline(always)]
    pub fn add(&mut self, envelope: Envelope, body: &[u8]) {
        if self.only.is_none() && self.sorted.is_empty() {
            self.only = Some(envelope);
            return body.clone_into(&mut self.only_body);
        }
        if let Some(first) = self.only.take() {
            self.insert(first, self.only_body.clone());
        }
        self.insert(envelope, body.to_vec());
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.bytes > MOST_BYTES
    }

    /// Hands `take` all that it holds, in order.
    #[inline(always)]
    pub fn drain(&mut self, mut take: impl FnMut(Envelope, &[u8]) -> Result<()>) -> Result<()> {
        if let Some(envelope) = self.only.take() {
            return take(envelope, &self.only_body);
        }
        self.bytes = 0;
        while let Some(((_, envelope, body), copies)) = self.sorted.pop_first() {
            (0..copies).try_for_each(|_| take(envelope, &body))?;
        }
        Ok(())
    }

    fn insert(&mut self, envelope: Envelope, body: Vec<u8>) {
        let hash = xxh3_64(&body[..body.len().saturating_sub(self.name_bytes)]);
        let bytes = size_of::<(Key, u64)>() + body.len();
        let copies = self.sorted.entry((hash, envelope, body)).or_default();
        self.bytes += if *copies == 0 { bytes } else { 0 };
        *copies += 1;
    }
}
