//! Writes one gzip member on many cores. Each piece copies from the piece before, as with pigz.

use std::{fs::File, io::Write, path::Path};

use anyhow::{Result, ensure};
use crc32fast::Hasher;
use flate2::{Compress, Compression, FlushCompress};
use rayon::prelude::*;

const HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3];
const EMPTY_LAST_BLOCK: [u8; 2] = [3, 0];
const WINDOW_BYTES: usize = 32 << 10;

pub struct Member {
    file: File,
    window: Vec<u8>,
    checksum: Hasher,
    length: u32,
}

impl Member {
    pub fn create(path: &Path) -> Result<Self> {
        let mut file = File::create(path)?;
        file.write_all(&HEADER)?;
        Ok(Self { file, window: Vec::new(), checksum: Hasher::new(), length: 0 })
    }

    pub fn append(&mut self, texts: &[Vec<u8>]) -> Result<()> {
        let ends = texts.iter().map(|text| &text[text.len().saturating_sub(WINDOW_BYTES)..]);
        let windows: Vec<_> = std::iter::once(&self.window[..]).chain(ends).collect();
        let pieces = texts.par_iter().zip(&windows).map(|(text, window)| deflate(text, window));
        for (text, piece) in texts.iter().zip(pieces.collect::<Vec<_>>()) {
            let (bytes, checksum) = piece?;
            self.file.write_all(&bytes)?;
            self.checksum.combine(&checksum);
            self.length = self.length.wrapping_add(text.len() as u32);
        }
        self.window = windows[texts.len()].to_vec();
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        let trailer = [self.checksum.finalize(), self.length].map(u32::to_le_bytes);
        Ok(self.file.write_all(&[&EMPTY_LAST_BLOCK, trailer.as_flattened()].concat())?)
    }
}

fn deflate(text: &[u8], window: &[u8]) -> Result<(Vec<u8>, Hasher)> {
    let mut stream = Compress::new(Compression::new(3), false);
    stream.set_dictionary(window)?;
    let (before, mut bytes) = (stream.total_in(), Vec::with_capacity(text.len()));
    stream.compress_vec(text, &mut bytes, FlushCompress::Sync)?;
    ensure!(stream.total_in() - before == text.len() as u64, "the text did not shrink");
    let mut checksum = Hasher::new();
    checksum.update(text);
    Ok((bytes, checksum))
}
