//! The seed table's file: every place of every minimizer, and the genome as bit planes.
//!
//! After a header come the planes, low and high for each 64 bases, so that a read's stretch is in
//! two cache lines. Then a directory says where each bucket starts among the entries. A bucket has
//! six entries on average, in the order of their tags, and those of one tag in order of position.

use std::{hint::select_unpredictable, ops::Range, path::Path};

use anyhow::{Context, Result};

use super::{minimizer::Kmer, planes::funnel};
use crate::{Simd, genome::code_of_unknown, mapping::Mapping, simd::prefetch};

/// The planes have this many bases before the genome and after it, for reads that hang over.
pub const PADDING: usize = 1024;

/// So many entries fit in 64 bytes.
const VECTOR_ENTRIES: usize = 10;

/// A mapped seed table.
pub struct SeedFile {
    file: Mapping,
    layout: Layout,
    masked: Vec<Range<i64>>,
}

/// The parts of a [`SeedFile`].
#[derive(Clone, Copy)]
pub struct SeedTable<'a> {
    buckets: u64,
    planes: &'a [[u8; 8]],
    directory: &'a [[u8; 4]],
    entries: Entries<'a>,
    /// The positions that are read as if the reference had `N` there, ascending.
    masked: &'a [Range<i64>],
}

/// The sizes in the file's header.
#[derive(Clone, Copy)]
pub struct Layout {
    pub bases: u64,
    pub buckets: u64,
    pub entries: u64,
}

/// Where a k-mer is in the table. Two k-mers may share a key, which only adds places to check.
#[derive(Clone, Copy, Default)]
pub struct Key {
    pub bucket: u32,
    tag: u16,
    pub flipped: bool,
}

/// One place of a k-mer: 15 bits of tag, 32 of position, and whether it is flipped there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry(u64);

/// Some consecutive entries.
pub type Entries<'a> = &'a [[u8; 6]];

impl SeedFile {
    /// Maps the table of a genome with this many bases.
    pub fn open(path: &Path, bases: u64, masked: &[Range<u64>]) -> Result<Self> {
        let file = Mapping::open(path)?;
        let layout =
            Layout::parse(&file).filter(|it| it.bases == bases && it.entries().end == file.len());
        let layout = layout.with_context(|| format!("{} is damaged", path.display()))?;
        let mut masked = Vec::from_iter(masked.iter().map(|it| it.start as i64..it.end as i64));
        masked.sort_unstable_by_key(|span| span.start);
        Ok(Self { file, layout, masked })
    }

    pub fn table(&self) -> SeedTable<'_> {
        SeedTable {
            buckets: self.layout.buckets,
            planes: self.file[self.layout.planes()].as_chunks().0,
            directory: self.file[self.layout.directory()].as_chunks().0,
            entries: self.file[self.layout.entries()].as_chunks().0,
            masked: &self.masked,
        }
    }
}

impl<'a> SeedTable<'a> {
    #[inline(always)]
    pub fn key(&self, kmer: Kmer) -> Key {
        Key::new(kmer, self.buckets)
    }

    /// Replaces `buckets` with where each key's starts and ends, and prefetches both ends.
    ///
    /// A prefetch holds up the processor until its page has been found. So those of new pages have
    /// loops of their own, short enough for dozens to be under way at once.
    #[inline(never)]
    pub fn find_buckets(&self, keys: &[Key], buckets: &mut Vec<[u32; 2]>) {
        let (directory, entries) = (self.directory, self.entries.as_flattened());
        keys.iter().for_each(|key| prefetch(directory.as_flattened(), 4 * key.bucket as usize));
        buckets.clear();
        buckets.extend(keys.iter().map(|key| {
            let bounds = directory.get(key.bucket as usize..key.bucket as usize + 2);
            bounds.map_or([0; 2], |it| [it[0], it[1]].map(u32::from_le_bytes))
        }));
        buckets.iter().for_each(|&[start, _]| prefetch(entries, 6 * start as usize));
        for &[start, end] in &*buckets {
            let back = (6 * end as usize).saturating_sub(60).max(6 * start as usize);
            for at in [6 * start as usize + 63, back, back + 63] {
                prefetch(entries, at);
            }
        }
    }

    /// The entries of `key` in its bucket.
    ///
    /// A long bucket is mostly one repeat's list, so its two ends nearly always tell. Bisecting it
    /// would miss the cache at every step.
    #[inline(always)]
    pub fn list(&self, key: Key, bucket: [u32; 2], simd: Simd) -> Entries<'a> {
        let [start, end] = [bucket[0] as usize, bucket[1] as usize];
        let len = end.wrapping_sub(start).min(VECTOR_ENTRIES);
        let back = end.wrapping_sub(len);
        let vector = |first: usize| self.entries.get(first..)?.as_flattened().first_chunk();
        let (Some(front_bytes), Some(back_bytes)) = (vector(start), vector(back)) else {
            return key.list(self.entries.get(start..end).unwrap_or_default());
        };
        // How many entries at one end have a lower tag, and how many no higher one.
        let tags = 0x0820_8208_2082_0820 & ((1 << (6 * len)) - 1);
        let count = |bits: u64| (bits & tags).count_ones() as usize;
        let [before, up_to] = simd.compare_halved(front_bytes, key.tag).map(count);
        let [before_back, up_to_back] = simd.compare_halved(back_bytes, key.tag).map(count);
        let first = select_unpredictable(before_back > 0, back + before_back, start + before);
        let last = select_unpredictable(up_to < len, start + up_to, back + up_to_back);
        let list = self.entries.get(first..last).unwrap_or_default();
        let is_exact = (before_back > 0 || before < len) & (up_to < len || up_to_back > 0);
        if is_exact { list } else { key.list(list) }
    }

    /// Both planes of `N` times 64 bases from `position` on. Far outside the genome they are all A.
    #[inline(always)]
    pub fn planes<const N: usize>(&self, position: i64) -> [[u64; 2]; N] {
        let at = (position + PADDING as i64) as usize;
        let mut planes = [[0; 2]; N];
        if let Some(words) = self.planes.get(at / 64 * 2..(at / 64 + N + 1) * 2) {
            for (index, word) in planes.as_flattened_mut().iter_mut().enumerate() {
                let (this, next) = (words[index], words[index + 2]);
                *word = funnel(u64::from_le_bytes(this), u64::from_le_bytes(next), at);
            }
        }
        // Y comes late in a reference.
        let may_be_masked =
            self.masked.first().is_some_and(|it| it.start < position + 64 * N as i64);
        if may_be_masked { self.mask(planes, position) } else { planes }
    }

    /// Gives `planes`, which start at `position`, the bases that a masked reference's table has.
    #[cold]
    fn mask<const N: usize>(&self, mut planes: [[u64; 2]; N], position: i64) -> [[u64; 2]; N] {
        for span in self.masked {
            for masked in span.start.max(position)..span.end.min(position + 64 * N as i64) {
                let (at, code) = ((masked - position) as usize, code_of_unknown(masked as u64));
                for (plane, word) in planes[at / 64].iter_mut().enumerate() {
                    *word = *word & !(1 << (at % 64)) | (code >> plane & 1) << (at % 64);
                }
            }
        }
        planes
    }

    /// Prefetches what [`planes`](Self::planes) reads.
    #[inline(always)]
    pub fn prefetch_planes(&self, positions: impl Iterator<Item = i64>) {
        let planes = &self.planes.as_flattened()[PADDING / 4..];
        positions.map(|position| (position >> 6 << 4) as usize).for_each(|at| {
            prefetch(planes, at);
            prefetch(planes, at.wrapping_add(64));
        });
    }
}

impl Layout {
    const MAGIC: u64 = u64::from_le_bytes(*b"LOGSEED1");

    pub fn encode(self) -> Vec<u8> {
        [Self::MAGIC, self.bases, self.buckets, self.entries].map(u64::to_le_bytes).concat()
    }

    pub fn planes(self) -> Range<usize> {
        64..64 + (self.bases as usize + 2 * PADDING).div_ceil(256) * 64
    }

    pub fn directory(self) -> Range<usize> {
        self.planes().end..self.planes().end + 4 * (self.buckets as usize + 1)
    }

    pub fn entries(self) -> Range<usize> {
        self.directory().end..self.directory().end + 6 * self.entries as usize
    }

    fn parse(file: &[u8]) -> Option<Self> {
        let words: &[_; 4] = file.as_chunks().0.first_chunk()?;
        let [magic, bases, buckets, entries] = words.map(u64::from_le_bytes);
        (magic == Self::MAGIC && (bases | buckets | entries) >> 32 == 0).then_some(Self {
            bases,
            buckets,
            entries,
        })
    }
}

impl Key {
    #[inline(always)]
    pub fn new(kmer: Kmer, buckets: u64) -> Self {
        let product = u128::from(kmer.canonical ^ 0x5851_f42d_4c95_7f2d) * 0x9e37_79b9_7f4a_7c15;
        let hash = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let (bucket, tag) = (((hash >> 32) * buckets) >> 32, hash as u32 >> 17);
        Self { bucket: bucket as u32, tag: tag as u16, flipped: kmer.flipped }
    }

    /// Its own among some `entries` of its bucket.
    fn list(self, mut entries: Entries) -> Entries {
        if entries.first().is_some_and(|entry| tag(entry) != self.tag) {
            entries = &entries[entries.partition_point(|entry| tag(entry) < self.tag)..];
        }
        if entries.last().is_some_and(|entry| tag(entry) != self.tag) {
            entries = &entries[..entries.partition_point(|entry| tag(entry) == self.tag)];
        }
        entries
    }
}

#[inline(always)]
fn tag(entry: &[u8; 6]) -> u16 {
    u16::from_le_bytes([entry[4], entry[5]]) >> 1
}

impl Entry {
    pub fn new(key: Key, position: u32) -> Self {
        Self(u64::from(key.tag) << 33 | u64::from(position) << 1 | u64::from(key.flipped))
    }

    pub fn encode(self) -> [u8; 6] {
        let [bytes @ .., _, _] = self.0.to_le_bytes();
        bytes
    }

    #[inline(always)]
    pub fn decode(&[a, b, c, d, e, f]: &[u8; 6]) -> Self {
        Self(u64::from_le_bytes([a, b, c, d, e, f, 0, 0]))
    }

    #[inline(always)]
    pub fn position(self) -> u32 {
        (self.0 >> 1) as u32
    }

    #[inline(always)]
    pub fn flipped(self) -> bool {
        self.0 & 1 == 1
    }
}
