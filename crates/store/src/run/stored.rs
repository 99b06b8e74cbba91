//! A run in a file: its blocks, then an index of them.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Error, Extent, Flaw, Folder, KeyList, KeyRange, MAX_BLOCK_BYTES, Reader, Sketch,
    linked::{Link, Unpacking},
};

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
    pub(super) blocks: Vec<Extent>,
    /// For each block, a separator: a key that is at most its first key, and at least the last key
    /// of the block before. One whose number is 1 is only the start of such a key.
    pub(super) borders: KeyList,
    pub(super) sketch: Sketch,
    /// It has one if its blocks are stretches of a [linked](super::LinkedPairs) file.
    #[serde(skip)]
    pub(super) link: Option<Arc<Link>>,
}

/// Reads the blocks that may hold a range of keys.
pub(super) struct BlockReader {
    file: Reader,
    unread: VecDeque<Extent>,
    ready: VecDeque<Bytes>,
    read_bytes: u64,
    unpacking: Option<Unpacking>,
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
        let index = Index::decode(&bytes).ok();
        let sound = |index: &Index| index.blocks.iter().all(|b| b.bytes <= MAX_BLOCK_BYTES as u64);
        let malformed = || folder.damaged(&self.file, Flaw::MalformedIndex);
        index.filter(sound).map(Arc::new).ok_or_else(malformed)
    }

    /// Reads some `blocks` of its `index`, so many bytes at a time.
    pub(super) fn open(
        &self,
        (index, blocks): (&Index, VecDeque<Extent>),
        folder: &Folder,
        read_bytes: usize,
    ) -> Result<BlockReader, Error> {
        let unpacking = match index.link.clone() {
            Some(link) => Some(Unpacking { link, unpacker: folder.unpacker()? }),
            None => None,
        };
        let file = folder.open(index.link.as_ref().map_or(&self.file, |it| &it.file))?;
        let (ready, read_bytes) = (VecDeque::new(), read_bytes as u64);
        Ok(BlockReader { file, unread: blocks, ready, read_bytes, unpacking })
    }
}

impl Index {
    fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (index, rest) = postcard::take_from_bytes(bytes)?;
        let link = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
        Ok(Self { link: link.map(Arc::new), ..index })
    }

    /// The blocks that may hold keys of `range`.
    pub(super) fn blocks_of(&self, range: &KeyRange) -> VecDeque<Extent> {
        let (mut borders, mut blocks) = (self.borders.reader(), VecDeque::new());
        for &block in &self.blocks {
            let Some(number) = borders.advance() else { break };
            let (border, is_whole) = (borders.key(), number == 0);
            if range.ends_by(border) {
                break;
            }
            if *border < *range.from && (is_whole || !range.from.starts_with(border)) {
                blocks.clear();
            }
            blocks.push_back(block);
        }
        blocks.shrink_to_fit();
        blocks
    }
}

impl BlockReader {
    pub fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let read = if self.ready.is_empty() { self.read_ahead() } else { Ok(()) };
        let read = read.map(|()| self.ready.pop_front());
        match &self.unpacking {
            Some(unpacking) => unpacking.block(read),
            None => read,
        }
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
