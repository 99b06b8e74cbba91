//! The text of a slice that has been skimmed, kept in whichever form there was room for.

use std::{collections::VecDeque, ops::Range};

use anyhow::{Result, ensure};

use super::store::Store;
use crate::{
    Reader,
    blind::{Token, Window},
    bookmark::Block,
    input::File,
};

/// The text of a slice.
pub struct Text {
    file: File,
    size: u64,
    store: Store,
    stored_bytes: usize,
    parts: VecDeque<Part>,
}

/// Bytes of the store.
#[derive(Clone)]
pub enum Kept {
    Text(Range<usize>),
    /// They take about half the room of their text, and give it several times as fast as the file.
    Tokens(Range<usize>),
}

/// Some of the text. The second variant of each pair is what the first becomes when it is reached.
enum Part {
    Text(Range<usize>),
    Tokens {
        history: Vec<u8>,
        tokens: Range<usize>,
    },
    Replaying {
        window: Window<u8>,
        given: usize,
        tokens: Range<usize>,
    },
    /// To be decoded again. The kernel should still have the file's bytes.
    Dropped {
        block: Block,
        text: Range<u64>,
    },
    Decoding {
        reader: Box<Reader>,
        end: u64,
    },
}

impl Text {
    pub(super) fn new(file: File, size: u64, memory_bytes: usize) -> Self {
        Self {
            file,
            size,
            store: Store::new(memory_bytes),
            stored_bytes: 0,
            parts: VecDeque::new(),
        }
    }

    /// Puts some of the next text into `out`, and says how much: 0 only at the end.
    pub fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        let store = self.store.bytes();
        while let Some(part) = self.parts.front_mut() {
            let bytes = match part {
                Part::Text(text) => give(&store[..text.end], &mut text.start, out),
                Part::Tokens { history, tokens } => {
                    let window = Window::new(history);
                    *part = Part::Replaying { window, given: 0, tokens: tokens.clone() };
                    continue;
                }
                Part::Replaying { window, given, tokens } => {
                    if *given == window.chunk().len() {
                        window.slide();
                        *given = 0;
                        tokens.start += replay(&store[tokens.clone()], window);
                    }
                    give(window.chunk(), given, out)
                }
                Part::Dropped { block, text } => {
                    let (file, block) = (self.file.clone(), std::mem::take(block));
                    let reader = Box::new(Reader::in_block(file, self.size, block, text.start)?);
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
            Some(start) => self.push_text(start..self.mark()),
            None => self.push_dropped(block, text_offset..text_offset + text.len() as u64),
        }
    }

    /// Adds the text from the start of `first` to the text offset `end`.
    pub(super) fn push_stretch(&mut self, first: Block, end: u64, kept: Option<Kept>) {
        match kept {
            Some(Kept::Text(text)) => self.push_text(text),
            Some(Kept::Tokens(tokens)) => {
                self.parts.push_back(Part::Tokens { history: first.state.window().into(), tokens });
            }
            None => self.push_dropped(&first, first.text_offset..end),
        }
    }

    fn push_text(&mut self, text: Range<usize>) {
        match self.parts.back_mut() {
            Some(Part::Text(last)) if last.end == text.start => last.end = text.end,
            _ => self.parts.push_back(Part::Text(text)),
        }
    }

    fn push_dropped(&mut self, block: &Block, text: Range<u64>) {
        match self.parts.back_mut() {
            Some(Part::Dropped { text: last, .. }) => last.end = text.end,
            _ if text.is_empty() => {}
            _ => self.parts.push_back(Part::Dropped { block: block.clone(), text }),
        }
    }
}

/// Copies from `text`, of which so much has been `given` already.
fn give(text: &[u8], given: &mut usize, out: &mut [u8]) -> usize {
    let bytes = (text.len() - *given).min(out.len());
    out[..bytes].copy_from_slice(&text[*given..][..bytes]);
    *given += bytes;
    bytes
}

/// Fills the window, and says how many bytes of `tokens` that took.
fn replay(tokens: &[u8], window: &mut Window<u8>) -> usize {
    let (tokens, mut writer) = (tokens.as_chunks().0, window.writer());
    let last = tokens.iter().position(|&token| !writer.push(Token::from_bytes(token)));
    size_of_val(last.map_or(tokens, |last| &tokens[..=last]))
}
