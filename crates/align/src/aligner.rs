//! Aligning batches of reads.

use std::{ffi::CStr, mem::MaybeUninit, ops::Range, slice};

use minibwa_sys as sys;

use crate::Index;

/// Aligns reads on one thread. Where a read goes does not depend on the rest of its batch.
pub struct Aligner<'a> {
    index: &'a Index,
    options: sys::mb_opt_t,
    buffers: *mut sys::mb_tbuf_t,
}

/// A read to align.
#[derive(Clone, Copy, Debug)]
pub struct Query<'a> {
    /// Breaks ties between equally good places.
    pub name: &'a CStr,
    /// Its letters.
    pub bases: &'a [u8],
}

/// How long a library's fragments are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InsertSize {
    /// The mean.
    pub mean: i32,
    /// The standard deviation, above 0.
    pub deviation: i32,
    /// The shortest of a proper pair.
    pub least: i32,
    /// The longest of a proper pair.
    pub most: i32,
}

/// The primary alignment of each read of a batch.
#[derive(Debug, Default)]
pub struct Alignments {
    hits: Vec<Option<(Placement, Range<usize>)>>,
    operations: Vec<Operation>,
}

/// Where one read lies.
#[derive(Clone, Copy, Debug)]
pub struct Hit<'a> {
    /// Its first position in the [`Genome`](crate::Genome).
    pub start: u64,
    /// One past its last.
    pub end: u64,
    /// The bases clipped from its left and right ends, as the genome runs.
    pub clipped: [u32; 2],
    /// Whether it is the reverse complement that matches.
    pub reverse: bool,
    /// Whether its mate lies where the insert size says it should.
    pub proper: bool,
    /// Its mapping quality.
    pub quality: u8,
    /// Its CIGAR, less the clips.
    pub cigar: &'a [Operation],
}

/// One step of an alignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Bases that face the genome's, alike or not.
    Match(u32),
    /// Bases that only the read has.
    Insertion(u32),
    /// Bases that only the genome has.
    Deletion(u32),
}

/// A hit that has yet to borrow its CIGAR.
type Placement = Hit<'static>;

impl<'a> Aligner<'a> {
    /// An aligner with minibwa's default settings.
    pub fn new(index: &'a Index) -> Self {
        let mut options = MaybeUninit::uninit();
        // SAFETY: `mb_opt_init` sets every field.
        let (options, buffers) = unsafe {
            sys::mb_opt_init(options.as_mut_ptr());
            (options.assume_init(), sys::mb_tbuf_init(0))
        };
        Self { index, options, buffers }
    }

    /// Aligns `reads`. With an insert size, they are pairs, mate after mate.
    pub fn align(&mut self, reads: &[Query], pairs: Option<InsertSize>, out: &mut Alignments) {
        self.expect(pairs);
        let (mut names, mut bases, mut lengths) = (Vec::new(), Vec::new(), Vec::new());
        for read in reads {
            names.push(read.name.as_ptr());
            bases.push(read.bases.as_ptr().cast());
            lengths.push(i32::try_from(read.bases.len()).unwrap_or(0));
        }
        out.hits.clear();
        out.operations.clear();
        let mut counts = vec![0; lengths.len()];
        // SAFETY: The four arrays have one entry a read, and what they point to outlives the call.
        // It returns an array of `counts[i]` hits for each read, which the caller must free along
        // with each hit's extra part.
        unsafe {
            let all = sys::mb_map_batch(
                &self.options,
                self.index.as_ptr(),
                lengths.len() as i32,
                lengths.as_ptr(),
                bases.as_mut_ptr(),
                counts.as_mut_ptr(),
                self.buffers,
                names.as_mut_ptr(),
            );
            for (i, (&count, &length)) in counts.iter().zip(&lengths).enumerate() {
                let first = *all.add(i);
                let hits =
                    if count > 0 { slice::from_raw_parts(first, count as usize) } else { &[] };
                let primary = hits.iter().find(|hit| hit.sam_pri() != 0 && !hit.p.is_null());
                let placed = primary.map(|hit| {
                    let words = (&raw const (*hit.p).cigar).cast::<u32>();
                    let cigar = slice::from_raw_parts(words, (*hit.p).n_cigar as usize);
                    (self.place(hit, length), out.keep(cigar))
                });
                out.hits.push(placed);
                hits.iter().for_each(|hit| libc::free(hit.p.cast()));
                libc::free(first.cast());
            }
            libc::free(all.cast());
        }
    }

    fn expect(&mut self, pairs: Option<InsertSize>) {
        let options = &mut self.options;
        options.flag &= !u64::from(sys::MB_F_PE);
        if let Some(size) = pairs {
            options.flag |= u64::from(sys::MB_F_PE);
            (options.pe_avg, options.pe_std) = (size.mean, size.deviation);
            (options.pe_lo, options.pe_hi) = (size.least, size.most);
        }
    }

    fn place(&self, hit: &sys::mb_hit_t, length: i32) -> Placement {
        let contig = self.index.genome().contig(hit.tid as usize).span.start;
        let reverse = hit.rev() != 0;
        let (before, after) = (hit.qs as u32, (length - hit.qe) as u32);
        Hit {
            start: contig + hit.ts as u64,
            end: contig + hit.te as u64,
            clipped: if reverse { [after, before] } else { [before, after] },
            reverse,
            proper: hit.proper_pair() != 0,
            quality: hit.mapq.clamp(0, 60) as u8,
            cigar: &[],
        }
    }
}

impl Drop for Aligner<'_> {
    fn drop(&mut self) {
        // SAFETY: The buffers came from `mb_tbuf_init`, and are freed once.
        unsafe { sys::mb_tbuf_destroy(self.buffers) }
    }
}

impl Alignments {
    /// Where read number `read` lies, if anywhere.
    pub fn get(&self, read: usize) -> Option<Hit<'_>> {
        let (placement, cigar) = self.hits.get(read)?.clone()?;
        Some(Hit { cigar: &self.operations[cigar], ..placement })
    }

    fn keep(&mut self, cigar: &[u32]) -> Range<usize> {
        let first = self.operations.len();
        self.operations.extend(cigar.iter().map(|word| match word & 15 {
            sys::MB_CIGAR_INS => Operation::Insertion(word >> 4),
            sys::MB_CIGAR_DEL | sys::MB_CIGAR_N_SKIP => Operation::Deletion(word >> 4),
            _ => Operation::Match(word >> 4),
        }));
        first..self.operations.len()
    }
}
