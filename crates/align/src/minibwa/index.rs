//! Building an index, and attaching to one.
//!
//! minibwa's own loader maps two files, then spends up to half a second on a private table of
//! 32 MiB. Here the table is made once and mapped like the rest, which takes two of the library's
//! private structs.

use std::{
    ffi::{CString, c_void},
    fs,
    os::unix::ffi::OsStrExt,
    path::Path,
    ptr,
};

use anyhow::{Context, Result, ensure};
use memmap2::Mmap;
use minibwa_sys as sys;

use super::ffi;
use crate::{AltContigs, Genome, with_suffix};

/// An FM-index with its genome, for any number of threads to align against.
pub struct Index {
    raw: ffi::Index,
    genome: Genome,
    alt: AltContigs,
    kmers: Option<Mmap>,
}

// SAFETY: Nothing behind the pointers changes between `open` and `drop`.
unsafe impl Send for Index {}
// SAFETY: As for `Send`.
unsafe impl Sync for Index {}

impl Index {
    /// Indexes `fasta`, which must be a readable FASTA file with some sequence: the library aborts
    /// on any other. Contig `i` ends in `unknown_tails[i]` letters other than `ACGT`.
    pub fn build(fasta: &Path, unknown_tails: &[u64], prefix: &Path) -> Result<()> {
        let (c_fasta, c_prefix) = (c_path(fasta)?, c_path(prefix)?);
        // SAFETY: Both strings outlive the call.
        let status = unsafe { sys::mb_index_build(c_fasta.as_ptr(), c_prefix.as_ptr(), 0, 1) };
        ensure!(status == 0, "minibwa could not index {}", fasta.display());

        // The library ignores failed writes, but it checks the files' lengths when it maps them.
        let index = Self::attach(prefix).context("the index was not written in full")?;
        if unknown_tails.iter().any(|&tail| tail > 0) {
            let mended = with_suffix(prefix, ".mended");
            index.genome.save_with_unknown_tails(unknown_tails, &mended)?;
            fs::rename(mended, with_suffix(prefix, ".l2b"))?;
        }
        let k = kmer_length(&index.genome);
        let mut table = vec![[0u64; KMER_BYTES / 8]; 1 << (2 * k)];
        // SAFETY: The table has the 4^k entries that the call fills.
        unsafe { ffi::mb_bwt_count_kmer(index.raw.bwt, k as i32, table.as_mut_ptr().cast()) };
        let bytes: Vec<u8> = table.iter().flatten().flat_map(|word| word.to_ne_bytes()).collect();
        Ok(fs::write(with_suffix(prefix, ".kmers"), bytes)?)
    }

    /// Maps the index at `prefix`. Its pages are touched only as reads need them.
    pub fn open(prefix: &Path) -> Result<Self> {
        let mut index = Self::attach(prefix)?;
        index.alt = AltContigs::read(prefix, &index.genome)?;
        let path = with_suffix(prefix, ".kmers");
        let k = kmer_length(&index.genome);
        let table = index.kmers.insert(crate::map(&path)?);
        ensure!(table.len() == KMER_BYTES << (2 * k), "{} is damaged", path.display());
        // SAFETY: `attach` has checked the layout. The table is aligned to a page, is only read,
        // and lives as long as the index.
        unsafe {
            (*index.raw.bwt).align();
            (*index.raw.bwt).kmer_length = k;
            (*index.raw.bwt).kmers = table.as_ptr().cast();
        }
        Ok(index)
    }

    /// The sequence that was indexed.
    pub fn genome(&self) -> &Genome {
        &self.genome
    }

    pub(super) fn alt(&self) -> &AltContigs {
        &self.alt
    }

    pub(super) fn bwt(&self) -> *const ffi::Bwt {
        self.raw.bwt
    }

    pub(super) fn sequence(&self) -> *const c_void {
        self.raw.sequence
    }

    pub(super) fn as_ptr(&self) -> *const sys::mb_idx_t {
        ptr::from_ref(&self.raw).cast()
    }

    fn attach(prefix: &Path) -> Result<Self> {
        let genome = Genome::open(prefix)?;
        let (l2b, mbw) = (with_suffix(prefix, ".l2b"), with_suffix(prefix, ".mbw"));
        let (c_l2b, c_mbw) = (c_path(&l2b)?, c_path(&mbw)?);
        // SAFETY: The strings outlive the calls, which return null if they fail.
        let (sequence, bwt) = unsafe {
            (ffi::l2b_load_mmap(c_l2b.as_ptr(), 0), ffi::mb_bwt_load_mmap(c_mbw.as_ptr(), 0))
        };
        let index = Self {
            raw: ffi::Index { methylated: 0, sequence, bwt },
            genome,
            alt: AltContigs::default(),
            kmers: None,
        };
        ensure!(!sequence.is_null(), "{} is damaged", l2b.display());
        ensure!(!bwt.is_null(), "{} is missing or damaged", mbw.display());

        // SAFETY: Neither pointer is null, and only addresses are computed.
        let (theirs, ours) =
            unsafe { (sys::mb_shim_bwt_cnt_table(index.as_ptr()), &raw const (*bwt).counts) };
        assert_eq!(theirs, ours.cast(), "minibwa has changed its structs");
        Ok(index)
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        // SAFETY: Each pointer came from its loader and is freed once. The k-mer table is taken
        // back first, or the library would free it.
        unsafe {
            if !self.raw.bwt.is_null() {
                (*self.raw.bwt).kmers = ptr::null();
                ffi::mb_bwt_destroy(self.raw.bwt);
            }
            if !self.raw.sequence.is_null() {
                ffi::l2b_destroy(self.raw.sequence);
            }
        }
    }
}

/// The size of `mb_sai_t`.
const KMER_BYTES: usize = 32;

/// minibwa's own 10, or less where the table would be much larger than the rest of the index.
fn kmer_length(genome: &Genome) -> u32 {
    (genome.size().max(1).ilog2().saturating_sub(2) / 2).clamp(2, 10)
}

fn c_path(path: &Path) -> Result<CString> {
    // An absolute path cannot be taken for an option.
    Ok(CString::new(std::path::absolute(path)?.as_os_str().as_bytes())?)
}

impl ffi::Bwt {
    /// Moves its mapping to a round address. Only there can the kernel map the huge pages that a
    /// host keeps its copy in. If that fails, it stays where it is.
    fn align(&mut self) {
        const HUGE_PAGE_BYTES: usize = 2 << 20;
        let (old, bytes) = (self.mapping, self.mapping_bytes);
        assert_eq!(old.wrapping_byte_add(48), self.data.cast_mut().cast(), "minibwa has changed");
        // SAFETY: The new place lies within room that is reserved for it, of which the rest is never
        // backed by memory. These three are all the pointers into the mapping.
        unsafe {
            let (none, private) = (libc::PROT_NONE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
            let room = libc::mmap(ptr::null_mut(), bytes + HUGE_PAGE_BYTES, none, private, -1, 0);
            if room == libc::MAP_FAILED {
                return;
            }
            let new = room.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
            if libc::mremap(old, bytes, bytes, libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED, new)
                == new
            {
                let moved =
                    |at: *const u64| new.byte_add(at.addr() - old.addr()).cast_const().cast();
                (self.mapping, self.data) = (new, moved(self.data));
                if !self.suffixes.is_null() {
                    self.suffixes = moved(self.suffixes);
                }
            }
        }
    }
}
