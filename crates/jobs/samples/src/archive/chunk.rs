//! Some neighbouring windows of one sample's evidence, as one value.

use anyhow::{Context, Result};

/// Each window's number and its encoded evidence, in the genome's order.
#[derive(Default)]
pub struct Chunk(Vec<u8>);

impl Chunk {
    /// A chunk is sent on at this size, which keeps it among the pairs that travel in memory.
    pub const FULL: usize = 12 << 10;

    /// Adds a window after the others.
    pub fn push(&mut self, window: u32, evidence: &[u8]) -> Result<()> {
        // Serde would copy the evidence byte by byte.
        self.0 = postcard::to_extend(&(window, evidence.len()), std::mem::take(&mut self.0))?;
        self.0.extend_from_slice(evidence);
        Ok(())
    }

    /// An empty one, with room for so many bytes.
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Adds the windows of the chunk that has these bytes.
    pub fn extend(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// Keeps so many bytes, with which a window must end.
    pub fn truncate(&mut self, bytes: usize) {
        self.0.truncate(bytes);
    }

    /// Its value.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether it is to be sent on.
    pub fn is_full(&self) -> bool {
        self.0.len() >= Self::FULL
    }

    /// The number of the first window of the chunk that has these bytes.
    pub fn first_window(mut bytes: &[u8]) -> Result<u32> {
        Ok(Self::take_window(&mut bytes)?.0)
    }

    /// The windows of the chunk that has these bytes.
    pub fn windows(mut bytes: &[u8]) -> impl Iterator<Item = Result<(u32, &[u8])>> {
        std::iter::from_fn(move || (!bytes.is_empty()).then(|| Self::take_window(&mut bytes)))
    }

    /// Gives the first of those, and moves past it. If it is damaged, no bytes are left.
    #[inline]
    pub fn take_window<'b>(bytes: &mut &'b [u8]) -> Result<(u32, &'b [u8])> {
        let window;
        (window, *bytes) = postcard::take_from_bytes(std::mem::take(bytes))
            .context("a chunk of evidence is damaged")?;
        Ok(window)
    }
}
