//! minibwa's FM-index, over files that we map ourselves.
//!
//! Its own loader spends half a second on a private table of k-mers, and its own file puts every
//! 64-byte block across two cache lines. So we fill in its structs by hand. Our file is a
//! [`Header`], the blocks of the Burrows-Wheeler transform, then the sampled suffix array.

use std::{
    path::Path,
    ptr,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result, ensure};
use minibwa_sys as sys;

use super::{bounds, contig_ends::ContigEnds, ffi, walks::Transform};
use crate::{Genome, files, mapping::Mapping, with_suffix};

/// An FM-index of both strands of a genome.
pub struct FmIndex {
    raw: ffi::Index,
    genome: Arc<Genome>,
    contig_ends: OnceLock<ContigEnds>,
    // What `raw` points at. A `Vec` or a mapping keeps its address when it is moved.
    _sequence: Vec<ffi::Sequence>,
    _contigs: Vec<ffi::Contig>,
    mappings: Vec<Mapping>,
}

/// What the file starts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// One row in two to this power has its suffix's position stored.
    pub sampling_bits: u32,
    /// The row of the whole text, whose symbol is left out.
    pub primary: u64,
    /// How many symbols are A, at most C, at most G, and at most T.
    pub cumulative: [u64; 4],
}

// SAFETY: Nothing behind the pointers changes between `open` and `drop`.
unsafe impl Send for FmIndex {}
// SAFETY: As for `Send`.
unsafe impl Sync for FmIndex {}

impl FmIndex {
    pub fn open(prefix: &Path, genome: Arc<Genome>) -> Result<Self> {
        let mut index = Self::open_without_kmers(prefix, genome)?;
        let path = with_suffix(prefix, files::KMERS);
        let (table, k) = (Mapping::open(&path)?, index.kmer_length());
        let is_whole = table.len() == size_of::<ffi::Interval>() << (2 * k);
        let is_sound = is_whole && bounds::kmers_hold(&table, 2 * index.genome.size());
        ensure!(is_sound, "{} is damaged", path.display());
        // SAFETY: The table is aligned to a page, is only read, and lives as long as the index.
        unsafe {
            ((*index.raw.bwt).kmer_length, (*index.raw.bwt).kmers) = (k, table.as_ptr().cast())
        };
        index.mappings.push(table);
        Ok(index)
    }

    /// Works out the file of k-mers for the rest of the index at `prefix`.
    pub fn kmer_table(prefix: &Path, genome: Arc<Genome>) -> Result<Vec<u8>> {
        let index = Self::open_without_kmers(prefix, genome)?;
        let k = index.kmer_length();
        let mut table = vec![[0u64; size_of::<ffi::Interval>() / 8]; 1 << (2 * k)];
        // SAFETY: The table has the 4^k entries that the call fills.
        unsafe { ffi::mb_bwt_count_kmer(index.raw.bwt, k as i32, table.as_mut_ptr().cast()) };
        // It leaves the last field of each entry unset.
        table.iter_mut().for_each(|entry| entry[3] = 0);
        // It takes the text's end for a base, and may thus find a k-mer that is not there, past the last row.
        let symbols = 2 * index.genome.size();
        table.iter_mut().filter(|it| !bounds::kmer_holds(**it, symbols)).for_each(|it| it.fill(0));
        Ok(table.iter().flatten().flat_map(|word| word.to_le_bytes()).collect())
    }

    pub fn transform(&self) -> &Transform {
        // SAFETY: `open_without_kmers` has made it of one, which lives until `drop`.
        unsafe { &*self.raw.bwt.cast() }
    }

    pub(super) fn genome(&self) -> &Genome {
        &self.genome
    }

    pub(super) fn contig_ends(&self) -> &ContigEnds {
        self.contig_ends.get_or_init(|| ContigEnds::of(&self.genome))
    }

    pub(super) fn raw(&self) -> &ffi::Index {
        &self.raw
    }

    pub(super) fn as_ptr(&self) -> *const sys::mb_idx_t {
        ptr::from_ref(&self.raw).cast()
    }

    /// minibwa's own 10, or less where the table would be much larger than the rest of the index.
    fn kmer_length(&self) -> u32 {
        (self.genome.size().max(1).ilog2().saturating_sub(2) / 2).clamp(2, 10)
    }

    fn open_without_kmers(prefix: &Path, genome: Arc<Genome>) -> Result<Self> {
        let path = with_suffix(prefix, files::FM_INDEX);
        let file = Mapping::open(&path)?;
        let header = Header::parse(&file).filter(|header| header.symbols() == 2 * genome.size());
        let header = header.filter(|header| header.file_bytes() == file.len() as u64);
        let header = header.filter(|&header| bounds::blocks_hold(header, &file));
        let header = header.with_context(|| format!("{} is damaged", path.display()))?;

        let contigs = genome.contigs().map(|contig| ffi::Contig {
            // A NUL follows each name in the file.
            name: contig.name.as_ptr().cast(),
            comment: ptr::null(),
            length: contig.span.end - contig.span.start,
            offset: contig.span.start,
        });
        let contigs: Vec<_> = contigs.collect();
        let sequence = vec![ffi::Sequence::new(&genome, &contigs)];

        // SAFETY: `mb_bwt_init` returns a zeroed struct with its table of counts filled in, or
        // aborts. The header has been checked against the file's length, and its counts.
        // The index keeps the file mapped.
        let bwt = unsafe {
            let blank = ffi::mb_bwt_init();
            let mut bwt = blank.read();
            libc::free(blank.cast());
            (bwt.primary, bwt.symbols) = (header.primary, header.symbols());
            bwt.cumulative[1..].copy_from_slice(&header.cumulative);
            bwt.block_words = (header.samples_offset() - Header::BYTES) / 8;
            bwt.blocks = file[Header::BYTES as usize..].as_ptr().cast();
            (bwt.sampling_bits, bwt.sample_count) = (header.sampling_bits, header.samples());
            bwt.samples = file[header.samples_offset() as usize..].as_ptr().cast();
            Box::into_raw(Box::new(Transform::new(bwt))).cast::<ffi::Bwt>()
        };
        let raw = ffi::Index { methylated: 0, sequence: sequence.as_ptr(), bwt };
        let index = Self {
            raw,
            genome,
            contig_ends: OnceLock::new(),
            _sequence: sequence,
            _contigs: contigs,
            mappings: vec![file],
        };

        // SAFETY: Only addresses are computed.
        let (theirs, ours) =
            unsafe { (sys::mb_shim_bwt_cnt_table(index.as_ptr()), &raw const (*bwt).counts) };
        assert_eq!(theirs, ours.cast(), "minibwa has changed its structs");
        Ok(index)
    }
}

impl Drop for FmIndex {
    fn drop(&mut self) {
        // SAFETY: It came from such a box.
        drop(unsafe { Box::from_raw(self.raw.bwt.cast::<Transform>()) });
    }
}

impl Header {
    /// One cache line, so that each block is another.
    pub const BYTES: u64 = 64;
    const MAGIC: u64 = u64::from_le_bytes(*b"LOGSBWT3");

    pub fn encode(self) -> Vec<u8> {
        let [a, c, g, t] = self.cumulative;
        [Self::MAGIC, self.sampling_bits.into(), self.primary, a, c, g, t, 0]
            .map(u64::to_le_bytes)
            .concat()
    }

    /// Where the blocks end. Each has four counts and 128 symbols, and a last has the totals.
    ///
    /// Its symbols are zeros, since minibwa reads the first of them if the primary row is the last
    /// row and the other blocks are full. A T there would take it to a row that it never leaves.
    pub fn samples_offset(self) -> u64 {
        Self::BYTES + (self.symbols().div_ceil(128) + 1) * 64
    }

    pub fn file_bytes(self) -> u64 {
        self.samples_offset() + 8 * self.samples()
    }

    pub(super) fn symbols(self) -> u64 {
        self.cumulative[3]
    }

    fn samples(self) -> u64 {
        (self.symbols() >> self.sampling_bits) + 1
    }

    fn parse(file: &[u8]) -> Option<Self> {
        let words: &[_; 7] = file.as_chunks().0.first_chunk()?;
        let [magic, bits, primary, cumulative @ ..] = words.map(u64::from_le_bytes);
        let sound =
            magic == Self::MAGIC && bits < 16 && cumulative.is_sorted() && primary <= cumulative[3];
        sound.then_some(Self { sampling_bits: bits as u32, primary, cumulative })
    }
}
