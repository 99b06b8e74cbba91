//! A run in a file: its blocks, then an index of them.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Appender, BLOCK_BYTES, Error, Extent, Flaw, Folder, KeyList, KeyRange, MAX_BLOCK_BYTES, Reader,
    Resolution, Sketch,
    keys::{KeyWriter, separator},
    sketch::Sampler,
};

/// Blocks are written together, in pieces of about this size.
const WRITE_BYTES: usize = 512 << 10;

/// Where a run lies. Whoever has this can check every byte of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRun {
    /// The name of its file, which may hold other runs too.
    pub file: String,
    /// Its [`Index`].
    pub index: Extent,
    /// The size of its records.
    pub bytes: u64,
}

/// What is known about a stored run without reading its records.
#[derive(Serialize, Deserialize)]
pub struct Index {
    blocks: Vec<Extent>,
    /// For each block, a separator: a key that is at most its first key, and at least the last key
    /// of the block before.
    borders: KeyList,
    pub(super) sketch: Sketch,
}

/// Writes a run from records in order.
pub(super) struct RunWriter<'a> {
    file: &'a Appender,
    /// Blocks not yet written, then the open one.
    buffer: Vec<u8>,
    open_start: usize,
    /// Every block's extent. From index `written` on, their offsets are relative to the buffer.
    blocks: Vec<Extent>,
    written: usize,
    borders: KeyWriter,
    last_key: Vec<u8>,
    sampler: Sampler,
}

/// Reads the blocks that may hold a range of keys.
pub(super) struct BlockReader {
    file: Reader,
    unread: VecDeque<Extent>,
    ready: VecDeque<Bytes>,
    read_bytes: u64,
}

impl StoredRun {
    /// Reads the index, unless it is at hand.
    pub fn index(
        &self,
        at_hand: &Option<Arc<Index>>,
        folder: &Folder,
    ) -> Result<Arc<Index>, Error> {
        if let Some(index) = at_hand {
            return Ok(index.clone());
        }
        let bytes = folder.open(&self.file)?.read(self.index)?;
        let index = postcard::from_bytes::<Index>(&bytes).ok();
        let sound = |index: &Index| index.blocks.iter().all(|b| b.bytes <= MAX_BLOCK_BYTES as u64);
        let malformed = || folder.damaged(&self.file, Flaw::MalformedIndex);
        index.filter(sound).map(Arc::new).ok_or_else(malformed)
    }
}

impl Index {
    /// The blocks that may hold keys of `range`.
    pub(super) fn blocks_of(&self, range: &KeyRange) -> VecDeque<Extent> {
        let (mut borders, mut blocks) = (self.borders.reader(), VecDeque::new());
        for &block in &self.blocks {
            if borders.advance().is_none() || range.ends_by(borders.key()) {
                break;
            }
            if *borders.key() < *range.from {
                blocks.clear();
            }
            blocks.push_back(block);
        }
        blocks.shrink_to_fit();
        blocks
    }
}

impl<'a> RunWriter<'a> {
    pub fn new(file: &'a Appender, expected_bytes: u64, seed: u64) -> Self {
        Self {
            file,
            buffer: Vec::new(),
            open_start: 0,
            blocks: Vec::new(),
            written: 0,
            borders: KeyWriter::default(),
            last_key: Vec::new(),
            sampler: Sampler::new(Resolution::for_run(expected_bytes), seed),
        }
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], record: &[u8]) -> Result<(), Error> {
        if self.buffer.len() - self.open_start + record.len() > BLOCK_BYTES {
            self.close_block();
            if self.buffer.len() >= WRITE_BYTES {
                self.write()?;
            }
        }
        if self.buffer.len() == self.open_start {
            self.borders.push(separator(&self.last_key, key), 0);
        }
        self.buffer.extend_from_slice(record);
        self.sampler.add(key, record.len() as u64);
        key.clone_into(&mut self.last_key);
        Ok(())
    }

    pub fn finish(mut self) -> Result<StoredRun, Error> {
        self.close_block();
        self.write()?;
        let bytes = self.blocks.iter().map(|block| block.bytes).sum();
        let (borders, sketch) = (self.borders.finish(), self.sampler.finish());
        let index = postcard::to_stdvec(&Index { blocks: self.blocks, borders, sketch });
        let index = index.expect("an index can always be encoded");
        let index = Extent::of(&index, self.file.append(&index)?);
        Ok(StoredRun { file: self.file.name().to_owned(), index, bytes })
    }

    fn close_block(&mut self) {
        if self.open_start < self.buffer.len() {
            self.blocks.push(Extent::of(&self.buffer[self.open_start..], self.open_start as u64));
            self.open_start = self.buffer.len();
        }
    }

    fn write(&mut self) -> Result<(), Error> {
        let offset = self.file.append(&self.buffer)?;
        self.blocks[self.written..].iter_mut().for_each(|block| block.offset += offset);
        self.written = self.blocks.len();
        self.buffer.clear();
        self.open_start = 0;
        Ok(())
    }
}

impl BlockReader {
    pub fn new(file: Reader, blocks: VecDeque<Extent>, read_bytes: usize) -> Self {
        Self { file, unread: blocks, ready: VecDeque::new(), read_bytes: read_bytes as u64 }
    }

    pub fn next(&mut self) -> Result<Option<Bytes>, Error> {
        if self.ready.is_empty() {
            self.read_ahead()?;
        }
        Ok(self.ready.pop_front())
    }

    /// Reads as many blocks as lie end to end and fit one request.
    fn read_ahead(&mut self) -> Result<(), Error> {
        let Some(&first) = self.unread.front() else { return Ok(()) };
        let (mut count, mut bytes) = (1, first.bytes);
        while let Some(next) = self.unread.get(count)
            && next.offset == first.offset.saturating_add(bytes)
            && bytes + next.bytes <= self.read_bytes
        {
            (count, bytes) = (count + 1, bytes + next.bytes);
        }
        let mut buffer = vec![0; bytes as usize];
        self.file.fill(&mut buffer, first.offset)?;
        let mut buffer = Bytes::from(buffer);
        for extent in self.unread.drain(..count) {
            let block = buffer.split_to(extent.bytes as usize);
            self.file.check(xxh3_64(&block), extent)?;
            self.ready.push_back(block);
        }
        Ok(())
    }
}
