//! Writes the FM-index as the sorted suffixes go by, so that the suffix array is never whole.

use std::{
    fs::File,
    io::{self, BufWriter, Seek, SeekFrom, Write},
    path::Path,
};

use anyhow::Result;

use super::{
    difference_cover::SampleRanks,
    partition::{Bucket, process_buckets},
    suffixes::Suffixes,
    text::Text,
};
use crate::minibwa::Header;

pub fn write(
    text: &Text,
    ranks: &SampleRanks,
    sampling_bits: u32,
    path: &Path,
    progress: &mut dyn FnMut(f64),
) -> Result<()> {
    let mut header = Header { sampling_bits, primary: 0, cumulative: [text.len(); 4] };
    let mut file = File::create(path)?;
    let mut blocks =
        Blocks { out: writer_at(path, Header::BYTES)?, counts: [0; 4], waiting: Vec::new() };
    let mut samples = writer_at(path, header.samples_offset())?;
    // Row 0 is the empty suffix, whose position minibwa wants as -1.
    blocks.push(&[text.base(text.len() - 1)])?;
    samples.write_all(&u64::MAX.to_le_bytes())?;

    let suffixes = Suffixes::new(text, text.len(), |_| true);
    let sort = |bucket: Bucket| {
        let sorted = suffixes.sort(&bucket.positions, |_, tied| {
            tied.sort_unstable_by(|a, b| ranks.compare(a.position(), b.position()));
        });
        let mut rows = Rows::default();
        for (row, suffix) in (bucket.first_rank + 1..).zip(sorted) {
            match suffix.position() {
                0 => rows.primary = Some(row),
                _ => rows.symbols.push(suffix.symbol()),
            }
            if row.trailing_zeros() >= sampling_bits {
                rows.samples.extend(suffix.position().to_le_bytes());
            }
        }
        rows
    };
    let append = |rows: Rows| {
        header.primary = rows.primary.unwrap_or(header.primary);
        blocks.push(&rows.symbols)?;
        Ok(samples.write_all(&rows.samples)?)
    };
    process_buckets(&suffixes, sort, append, progress)?;

    let [a, c, g, t] = blocks.finish()?;
    header.cumulative = [a, a + c, a + c + g, a + c + g + t];
    samples.flush()?;
    Ok(file.write_all(&header.encode())?)
}

/// Some consecutive rows of the sorted suffixes.
#[derive(Default)]
struct Rows {
    symbols: Vec<u8>,
    samples: Vec<u8>,
    primary: Option<u64>,
}

/// Packs symbols into minibwa's blocks: four counts, then 128 symbols. The low 56 bits of a count
/// cover all earlier blocks, and the high 8 the first half of its own.
struct Blocks {
    out: BufWriter<File>,
    counts: [u64; 4],
    waiting: Vec<u8>,
}

impl Blocks {
    fn push(&mut self, symbols: &[u8]) -> io::Result<()> {
        self.waiting.extend_from_slice(symbols);
        self.write_first(self.waiting.len() / 128 * 128)
    }

    /// Returns how many there were of each symbol.
    fn finish(mut self) -> io::Result<[u64; 4]> {
        self.write_first(self.waiting.len())?;
        self.out.write_all(self.counts.map(u64::to_le_bytes).as_flattened())?;
        self.out.write_all(&[0; 32])?;
        self.out.flush()?;
        Ok(self.counts)
    }

    fn write_first(&mut self, symbols: usize) -> io::Result<()> {
        for symbols in self.waiting[..symbols].chunks(128) {
            let mut padded = [0; 128];
            padded[..symbols.len()].copy_from_slice(symbols);
            let mut block = [0; 64];
            for (symbol, count) in (0..).zip(&mut self.counts) {
                let tally = |half: &[u8]| {
                    half.iter().fold(0u8, |sum, &other| sum + u8::from(other == symbol))
                };
                let (first, second) = symbols.split_at(symbols.len().min(64));
                let (first, second) = (u64::from(tally(first)), u64::from(tally(second)));
                block.as_chunks_mut().0[usize::from(symbol)] = (*count | first << 56).to_le_bytes();
                *count += first + second;
            }
            for (byte, &[a, b, c, d]) in block[32..].iter_mut().zip(padded.as_chunks().0) {
                *byte = a | b << 2 | c << 4 | d << 6;
            }
            self.out.write_all(&block)?;
        }
        self.waiting.drain(..symbols);
        Ok(())
    }
}

/// Writes one section of a file, while another writer writes another.
pub fn writer_at(path: &Path, offset: u64) -> io::Result<BufWriter<File>> {
    let mut file = File::options().write(true).open(path)?;
    file.seek(SeekFrom::Start(offset))?;
    Ok(BufWriter::with_capacity(1 << 20, file))
}
