//! The text of a slice that has been skimmed, kept in whichever form there was room for.

use std::{collections::VecDeque, ops::Range};

use anyhow::{Result, ensure};

use super::store::Store;
use crate::{Lender, Reader, blind::Legend, bookmark::Block, input::File};

/// The text of a slice.
pub struct Text {
    file: File,
    size: u64,
    store: Store,
    stored_bytes: usize,
    parts: VecDeque<Part>,
    pub(super) lender: Option<Lender>,
}

/// Some of the text.
enum Part {
    /// Bytes of the store, which hold placeholders if there is a legend.
    Kept(Range<usize>, Option<Legend>),
    /// To be decoded again. The kernel should still have the file's bytes.
    Dropped { block: Block, text: Range<u64> },
    /// What that becomes when it is reached.
    Decoding { reader: Box<Reader>, end: u64 },
}

impl Text {
    pub(super) fn new(file: File, size: u64, memory_bytes: usize) -> Self {
        Self {
            file,
            size,
            store: Store::new(memory_bytes),
            stored_bytes: 0,
            parts: VecDeque::new(),
            lender: None,
        }
    }

    /// Puts some of the next text into `out`, and says how much: 0 only at the end.
    pub fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        let store = self.store.bytes();
        while let Some(part) = self.parts.front_mut() {
            let bytes = match part {
                Part::Kept(kept, legend) => {
                    let bytes = kept.len().min(out.len());
                    let (symbols, out) = (&store[kept.start..][..bytes], &mut out[..bytes]);
                    match legend {
                        Some(legend) => legend.translate(symbols, out),
                        None => out.copy_from_slice(symbols),
                    }
                    kept.start += bytes;
                    bytes
                }
                Part::Dropped { block, text } => {
                    let (file, block) = (self.file.clone(), std::mem::take(block));
                    let mut reader =
                        Box::new(Reader::in_block(file, self.size, block, text.start)?);
                    self.lender.iter().for_each(|lender| reader.borrow_from(lender.clone()));
                    *part = Part::Decoding { reader, end: text.end };
                    continue;
                }
                Part::Decoding { reader, end } if reader.text_offset() == *end => 0,
                Part::Decoding { reader, end } => {
                    let room = (*end - reader.text_offset()).min(out.len() as u64);
                    let bytes = reader.read(&mut out[..room as usize])?;
                    ensure!(bytes > 0, "its text ends before byte {end}");
                    bytes
                }
            };
            if bytes > 0 {
                return Ok(bytes);
            }
            self.parts.pop_front();
        }
        Ok(0)
    }

    /// Where the next bytes will be stored.
    pub(super) fn mark(&self) -> usize {
        self.stored_bytes
    }

    /// How many more can be stored.
    pub(super) fn room(&self) -> usize {
        self.store.bytes().len() - self.stored_bytes
    }

    pub(super) fn stored(&self, bytes: Range<usize>) -> &[u8] {
        &self.store.bytes()[bytes]
    }

    pub(super) fn stored_mut(&mut self, bytes: Range<usize>) -> &mut [u8] {
        &mut self.store.bytes_mut()[bytes]
    }

    pub(super) fn forget_since(&mut self, mark: usize) {
        self.stored_bytes = mark;
    }

    /// Adds to what has been stored since `mark`, and gives that back. Without room, forgets it all.
    pub(super) fn keep_since(&mut self, mark: usize, bytes: &[u8]) -> Option<usize> {
        let place = self.stored_bytes..self.stored_bytes + bytes.len();
        let room = self.store.bytes_mut().get_mut(place.clone());
        self.stored_bytes = if room.is_some() { place.end } else { mark };
        room?.copy_from_slice(bytes);
        Some(mark)
    }

    /// Adds `text`, which lies at `text_offset` in `block`.
    pub(super) fn push_decoded(&mut self, block: &Block, text_offset: u64, text: &[u8]) {
        let is_dropping = matches!(self.parts.back(), Some(Part::Dropped { .. }));
        match (!is_dropping).then(|| self.keep_since(self.mark(), text)).flatten() {
            Some(start) => self.push_kept(start..self.mark(), None),
            None => self.push_dropped(block, text_offset..text_offset + text.len() as u64),
        }
    }

    /// Adds bytes that have been stored.
    pub(super) fn push_kept(&mut self, kept: Range<usize>, legend: Option<Legend>) {
        match self.parts.back_mut() {
            Some(Part::Kept(last, its)) if last.end == kept.start && *its == legend => {
                last.end = kept.end;
            }
            _ => self.parts.push_back(Part::Kept(kept, legend)),
        }
    }

    /// Adds the `text` at these offsets, which starts in `block`.
    pub(super) fn push_dropped(&mut self, block: &Block, text: Range<u64>) {
        match self.parts.back_mut() {
            Some(Part::Dropped { text: last, .. }) => last.end = text.end,
            _ if text.is_empty() => {}
            _ => self.parts.push_back(Part::Dropped { block: block.clone(), text }),
        }
    }
}
