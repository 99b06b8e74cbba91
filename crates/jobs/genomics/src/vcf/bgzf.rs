//! Cuts a VCF's text into BGZF blocks.
//!
//! In a cohort nearly every column repeats one shortly before it, and the genotyper knows which. So such
//! columns are copied and noted, and only the text between them has to be searched for repeats. A block with
//! few of them is left to libdeflate. See `journal/wide-vcfs.md`.

use std::{
    hint::select_unpredictable,
    io::{self, Write},
    ops::Range,
};

use libdeflater::{CompressionLvl, Compressor};
use logstep_align::Simd;
use logstep_compressed::deflater::{self, Repeat};

use super::fields::Fields;
use crate::lanes::{self, LANES};

/// The most text in a block. So much fits even if it cannot be compressed.
const BLOCK_BYTES: usize = 0xff00;

/// Most columns are shorter, and are copied in one move of this size.
const MOVE: usize = 32;

/// The slots of a hash table, as a power of two.
const TABLE_BITS: u32 = 12;

const HEADER: &[u8; 16] = b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0";

/// Flushing it ends the block.
pub struct Bgzf<W> {
    out: W,
    /// The bytes that `out` has been given.
    position: u64,
    /// The open block's, of which so much is `filled`.
    text: Box<[u8; BLOCK_BYTES + LANES]>,
    filled: usize,
    repeats: Vec<Repeat>,
    /// Repeats that may prove shorter, or none at all.
    guesses: Vec<Repeat>,
    /// Where the last [piece](Self::write_pieces) started whose key has each hash.
    pieces: Box<[u16; 1 << TABLE_BITS]>,
    library: Compressor,
    deflated: Vec<u8>,
}

/// A column in the open block.
#[derive(Clone, Copy, Default)]
struct Column {
    sample: u32,
    start: u16,
    /// It is 0 if there is no such column.
    length: u16,
}

impl<W: Write> Bgzf<W> {
    /// The `level` is libdeflate's.
    pub fn new(out: W, level: u8) -> Self {
        let library = Compressor::new(CompressionLvl::new(level.into()).unwrap_or_default());
        let (position, filled, repeats, deflated) = Default::default();
        Self {
            out,
            position,
            text: Box::new([0; _]),
            filled,
            repeats,
            guesses: Vec::new(),
            pieces: Box::new([0; _]),
            library,
            deflated,
        }
    }

    /// Where the open block will start.
    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn virtual_position(&self) -> u64 {
        self.position << 16 | self.filled as u64
    }

    /// What has been given the complete blocks.
    pub fn get_mut(&mut self) -> &mut W {
        &mut self.out
    }

    /// Drops the open block.
    pub fn into_inner(self) -> W {
        self.out
    }

    /// Writes a `line` in pieces, each given by its end and by a key. It is likely to start as the last piece with
    /// that key did. At least [`MOVE`] spare bytes must follow the line. A file has either pieces or columns.
    #[inline(always)]
    pub fn write_pieces(&mut self, line: &[u8], pieces: [(usize, u64); 4]) -> io::Result<()> {
        let [.., (length, _)] = pieces;
        if self.filled + length >= BLOCK_BYTES {
            return self.write_all(&line[..length]);
        }
        for from in (0..length).step_by(MOVE) {
            self.text[self.filled + from..][..MOVE].copy_from_slice(&line[from..from + MOVE]);
        }
        let mut start = self.filled;
        for (end, key) in pieces {
            let earlier = std::mem::replace(&mut self.pieces[slot(key)], start as u16);
            let (length, distance) =
                ((self.filled + end - start) as u16, (start as u16).wrapping_sub(earlier));
            self.guesses.push(Repeat { start: start as u16, length, distance });
            start = self.filled + end;
        }
        self.filled = start;
        Ok(())
    }

    /// Writes a column for each sample. Those of one class have one text, which `format` appends to a buffer.
    pub fn columns(
        &mut self,
        class_of: &[u32],
        classes: usize,
        mut format: impl FnMut(usize, &mut Fields),
    ) -> io::Result<()> {
        // The last column of each class, and the last that was followed by one of another class.
        let (mut singles, mut text) = (vec![Column::default(); classes], Fields::default());
        let slots = class_of.len().next_power_of_two().min(1 << TABLE_BITS);
        let mut pairs = vec![Column::default(); slots];
        let (mut sample, mut known) = (0, Vec::new());
        loop {
            sample = self.repeat_columns(class_of, sample, &mut singles, &mut pairs);
            let Some(&class) = class_of.get(sample) else { return Ok(()) };
            text.0.clear();
            format(class as usize, &mut text);
            let (block, start) = (self.position, self.filled as u16);
            self.write_all(&text.0)?;
            if self.position != block {
                known.drain(..).for_each(|class: u32| singles[class as usize].length = 0);
                pairs.fill(Column::default());
            } else if (Repeat::SHORTEST..=Repeat::LONGEST).contains(&text.0.len()) {
                let (sample, length) = (sample as u32, text.0.len() as u16);
                singles[class as usize] = Column { sample, start, length };
                known.push(class);
            }
            sample += 1;
        }
    }

    /// Writes columns from that of the `first` sample on, for as long as they repeat earlier ones and fit the
    /// block. Gives the next sample.
    ///
    /// Whether a column lengthens the last repeat is as good as random, so no branch depends on that.
    fn repeat_columns(
        &mut self,
        class_of: &[u32],
        first: usize,
        singles: &mut [Column],
        pairs: &mut [Column],
    ) -> usize {
        let class_at = |sample: u32| class_of.get(sample as usize).copied().unwrap_or(u32::MAX);
        // The last repeat, and the sample whose column follows its source.
        let (mut last, mut follower) = (Repeat::default(), u32::MAX);
        for (sample, &class) in (first as u32..).zip(&class_of[first..]) {
            let (single @ Column { length, .. }, start) =
                (singles[class as usize], self.filled as u16);
            let is_near = |column: Column| usize::from(start - column.start) <= Repeat::FARTHEST;
            if length == 0 || !is_near(single) || self.filled + usize::from(length) >= BLOCK_BYTES {
                return sample as usize;
            }
            match (usize::from(single.start), usize::from(length)) {
                (from, ..=MOVE) => self.text.copy_within(from..from + MOVE, self.filled),
                (from, length) => self.copy_long(from..from + length),
            }
            self.filled += usize::from(length);

            let (own, next) = (Column { sample, start, length }, class_at(sample + 1));
            let slot = slot(u64::from(class) << 32 | u64::from(next)) & (pairs.len() - 1);
            let pair = std::mem::replace(&mut pairs[slot], own);
            singles[class as usize] = own;
            let has_pair = (pair.length > 0) & is_near(pair) & (class_at(pair.sample) == class);
            let source = select_unpredictable(has_pair, pair, single);

            let longer = Repeat { length: last.length + length, ..last };
            let goes_on =
                (class_at(follower) == class) & (usize::from(longer.length) <= Repeat::LONGEST);
            let fresh = Repeat { start, length, distance: start - source.start };
            last = select_unpredictable(goes_on, longer, fresh);
            follower = select_unpredictable(goes_on, follower, source.sample) + 1;
            self.repeats.truncate(self.repeats.len() - usize::from(goes_on));
            self.repeats.push(last);
        }
        class_of.len()
    }

    /// Makes repeats of as much of the guesses as is right. Done at once, this would wait for the text to be stored.
    #[inline(always)]
    fn check_guesses(&mut self) {
        for guess in self.guesses.drain(..) {
            let (start, distance) = (usize::from(guess.start), usize::from(guess.distance));
            if (1..=Repeat::FARTHEST.min(start)).contains(&distance) {
                let (own, earlier) = (
                    lanes::padded(&*self.text, start),
                    lanes::padded(&*self.text, start - distance),
                );
                let alike = lanes::mask(|lane| own[lane] == earlier[lane]);
                let length = guess.length.min(alike.trailing_ones() as u16);
                if usize::from(length) >= Repeat::SHORTEST {
                    self.repeats.push(Repeat { length, ..guess });
                }
            }
        }
    }

    /// Kept apart, or the compiler would make a call of the short move too.
    #[inline(never)]
    fn copy_long(&mut self, source: Range<usize>) {
        self.text.copy_within(source, self.filled);
    }
}

impl<W: Write> Write for Bgzf<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = bytes.len().min(BLOCK_BYTES - self.filled);
        self.text[self.filled..][..taken].copy_from_slice(&bytes[..taken]);
        self.filled += taken;
        if self.filled == BLOCK_BYTES {
            self.flush()?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        // What is left of a piece has been searched for already.
        let shortest_gap = if self.guesses.is_empty() { 0 } else { MOVE };
        Simd::detect().run(
            #[inline(always)]
            || self.check_guesses(),
        );
        let Self { out, position, text, filled, repeats, library, deflated, .. } = self;
        let text @ [_, ..] = &text[..std::mem::take(filled)] else { return Ok(()) };
        deflated.clear();
        // With so many repeats the block is sure to fit.
        if 3 * repeats.iter().map(|it| usize::from(it.length)).sum::<usize>() > 2 * text.len() {
            let repeats = with_further_repeats(text, repeats, shortest_gap);
            Simd::detect().run(
                #[inline(always)]
                || deflater::encode(text, &repeats, true, deflated),
            );
        } else {
            deflated.resize(library.deflate_compress_bound(text.len()), 0);
            let bytes = library.deflate_compress(text, deflated).map_err(io::Error::other)?;
            deflated.truncate(bytes);
        }
        repeats.clear();
        let trailer = [crc32fast::hash(text), text.len() as u32].map(u32::to_le_bytes);
        let size = HEADER.len() + 2 + deflated.len() + size_of_val(&trailer);
        let last = u16::try_from(size - 1).map_err(io::Error::other)?.to_le_bytes();
        *position += size as u64;
        [HEADER, &last[..], deflated, trailer.as_flattened()]
            .iter()
            .try_for_each(|it| out.write_all(it))
    }
}

/// The `known` repeats, and those that a greedy search finds in the longer gaps between them.
fn with_further_repeats(text: &[u8], known: &[Repeat], shortest_gap: usize) -> Vec<Repeat> {
    /// A shorter repeat would take more bits than its digits do.
    const WORD: usize = 5;
    let (mut all, mut words) = (Vec::with_capacity(2 * known.len()), [0u16; 1 << TABLE_BITS]);
    let mut search = |Range { start: mut done, end }: Range<usize>, all: &mut Vec<Repeat>| {
        for (at, word) in (done..).zip(text[done..end].array_windows::<WORD>()) {
            let word = word.iter().rfold(0, |all, &byte| all << 8 | u64::from(byte));
            let earlier = usize::from(std::mem::replace(&mut words[slot(word)], at as u16));
            if at >= done && (1..=Repeat::FARTHEST).contains(&(at - earlier)) {
                let both = text[at..end].iter().zip(&text[earlier..]).take(Repeat::LONGEST);
                if let length @ WORD.. = both.take_while(|(a, b)| a == b).count() {
                    done = at + length;
                    let [start, length, distance] = [at, length, at - earlier].map(|it| it as u16);
                    all.push(Repeat { start, length, distance });
                }
            }
        }
    };
    let mut done = 0;
    for run in known.chunk_by(|a, b| a.end() + shortest_gap >= usize::from(b.start)) {
        search(done..run[0].start.into(), &mut all);
        all.extend_from_slice(run);
        done = run[run.len() - 1].end();
    }
    search(done..text.len(), &mut all);
    all
}

#[inline]
fn slot(key: u64) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - TABLE_BITS)) as usize
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn any_columns_inflate_to_their_text() {
        for seed in 0..60 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let (mut writer, mut expected) = (Bgzf::new(Vec::new(), 3), Vec::<u8>::new());
            let (classes, longest) = (1 << rng.u32(..11), [4, 40, 300][rng.usize(..3)]);
            for _ in 0..rng.usize(1..5) {
                // Skewed bytes and classes make for long codes.
                let byte =
                    |rng: &mut fastrand::Rng| rng.u8(..) >> rng.u32(..).trailing_ones().min(7);
                let mut text = |_| Vec::from_iter((0..rng.usize(..longest)).map(|_| byte(rng)));
                let texts = Vec::from_iter((0..classes).map(&mut text));
                let samples = 0..rng.usize(..200_000 / longest);
                let class_of = Vec::from_iter(samples.map(|_| rng.u32(..classes) >> rng.u32(..8)));
                writer.write_all(b"a record").unwrap();
                writer
                    .columns(&class_of, texts.len(), |class, out| out.0.extend(&texts[class]))
                    .unwrap();
                expected.extend(b"a record");
                expected.extend(class_of.iter().flat_map(|&class| &texts[class as usize]));
            }
            writer.flush().unwrap();
            let (bytes, mut inflated) = (writer.into_inner(), Vec::new());
            flate2::read::MultiGzDecoder::new(&bytes[..]).read_to_end(&mut inflated).unwrap();
            assert!(inflated == expected, "seed {seed}");
        }
    }
}
