//! A place in a file's text, with all that a decoder needs to go on from there.

use anyhow::{Context, Result};
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use serde::{Deserialize, Serialize};

use crate::inflater::WINDOW_BYTES;

/// A place in a file's text. The default is the start. In the middle of a gzip member it takes
/// about 10 KB, and elsewhere a few bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The block that holds the place. Its window is deflated.
    pub(crate) block: Block,
    pub(crate) text_offset: u64,
}

/// Where a block starts, and the state of the decoder there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub file_offset: u64,
    pub text_offset: u64,
    pub state: State,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Nothing has been read, so the format is unknown.
    #[default]
    Start,
    Plain,
    BetweenFrames,
    BetweenMembers {
        may_end: bool,
    },
    InMember {
        /// How many bits of the byte before the file offset belong to the block, and that byte.
        spare_bits: (u8, u8),
        /// The text that the block may copy from.
        window: Vec<u8>,
        /// The checksum and the length, modulo 2^32, of the member's text so far.
        sums: (u32, u32),
    },
}

impl State {
    /// How many bits of the byte before the file offset belong to the block, and that byte.
    pub fn spare_bits(&self) -> (u8, u8) {
        match self {
            Self::InMember { spare_bits, .. } => *spare_bits,
            _ => (0, 0),
        }
    }

    /// The text that the block may copy from.
    pub fn window(&self) -> &[u8] {
        match self {
            Self::InMember { window, .. } => window,
            _ => &[],
        }
    }
}

impl Bookmark {
    /// How much text lies before the place.
    pub fn text_offset(&self) -> u64 {
        self.text_offset
    }

    /// Where in the file a reader that goes on from here starts to read.
    pub fn file_offset(&self) -> u64 {
        self.block.file_offset
    }

    /// Where in the text such a reader starts to decode. It skips the text up to the place.
    pub fn block_text_offset(&self) -> u64 {
        self.block.text_offset
    }

    /// Its size in memory.
    pub fn bytes(&self) -> u64 {
        (size_of::<Self>() + self.block.state.window().len()) as u64
    }

    pub(crate) fn new(mut block: Block, text_offset: u64) -> Self {
        if let State::InMember { window, .. } = &mut block.state {
            let mut compressor = Compressor::new(CompressionLvl::new(1).unwrap_or_default());
            let mut packed = vec![0; compressor.deflate_compress_bound(window.len())];
            let bytes = compressor.deflate_compress(window, &mut packed);
            *window = packed[..bytes.expect("the buffer is as large as the bound")].to_vec();
        }
        Self { block, text_offset }
    }

    pub(crate) fn unpack(&self) -> Result<Block> {
        let mut block = self.block.clone();
        if let State::InMember { window, .. } = &mut block.state {
            let mut text = vec![0; WINDOW_BYTES];
            let bytes = Decompressor::new().deflate_decompress(window, &mut text);
            text.truncate(bytes.context("a bookmark is damaged")?);
            *window = text;
        }
        Ok(block)
    }
}
