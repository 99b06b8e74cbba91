//! All the places that minibwa found for one read.

use std::slice;

use minibwa_sys as sys;

use crate::{Genome, Hit, Operation};

/// An array from `malloc`, or null. Each hit owns a second allocation, with its CIGAR.
pub struct Hits {
    pub first: *mut sys::mb_hit_t,
    pub count: i32,
}

impl Hits {
    pub fn as_slice(&self) -> &[sys::mb_hit_t] {
        if self.count <= 0 {
            return &[];
        }
        // SAFETY: The array has `count` hits.
        unsafe { slice::from_raw_parts(self.first, self.count as usize) }
    }

    /// That of the best alignment, if there is one.
    pub fn best_score(&self) -> Option<i32> {
        // SAFETY: A hit's `p` is null, or else its own allocation.
        let alignments = self.as_slice().iter().filter_map(|hit| unsafe { hit.p.as_ref() });
        alignments.map(|it| it.dp_max).max()
    }

    /// Drops the hits that `keep` refuses, and what the others knew of their rivals.
    pub fn retain(&mut self, keep: impl Fn(&sys::mb_hit_t) -> bool) {
        let mut kept = 0;
        for index in 0..self.count as usize {
            // SAFETY: Both indices are below `count`. Each hit is either moved down or freed.
            unsafe {
                let mut hit = self.first.add(index).read();
                if keep(&hit) && !hit.p.is_null() {
                    (hit.n_sub, hit.subsc, (*hit.p).dp_max2) = (0, 0, 0);
                    self.first.add(kept).write(hit);
                    kept += 1;
                } else {
                    libc::free(hit.p.cast());
                }
            }
        }
        self.count = kept as i32;
    }

    /// The primary alignment of a read of `length` bases. Its CIGAR is kept in `cigar`.
    pub fn primary<'a>(
        &self,
        length: usize,
        genome: &Genome,
        cigar: &'a mut Vec<Operation>,
    ) -> Option<Hit<'a>> {
        let hit = self.as_slice().iter().find(|hit| hit.sam_pri() != 0 && !hit.p.is_null())?;
        if (hit.te - hit.ts) as u64 > Hit::LONGEST_SPAN {
            return None;
        }
        // SAFETY: `p` is not null, and ends in `n_cigar` words.
        let words = unsafe {
            slice::from_raw_parts(
                (&raw const (*hit.p).cigar).cast::<u32>(),
                (*hit.p).n_cigar as usize,
            )
        };
        cigar.clear();
        cigar.extend(words.iter().map(|word| match word & 15 {
            sys::MB_CIGAR_INS => Operation::Insertion(word >> 4),
            sys::MB_CIGAR_DEL | sys::MB_CIGAR_N_SKIP => Operation::Deletion(word >> 4),
            _ => Operation::Match(word >> 4),
        }));
        let contig = genome.contig(hit.tid as usize).span.start;
        let reverse = hit.rev() != 0;
        let (before, after) = (hit.qs as u32, length as u32 - hit.qe as u32);
        Some(Hit {
            start: contig + hit.ts as u64,
            end: contig + hit.te as u64,
            clipped: if reverse { [after, before] } else { [before, after] },
            reverse,
            proper: hit.proper_pair() != 0,
            quality: hit.mapq.clamp(0, 60) as u8,
            cigar,
        })
    }
}

impl Drop for Hits {
    fn drop(&mut self) {
        // SAFETY: All of these came from `malloc`, and nothing else points at them.
        unsafe {
            self.as_slice().iter().for_each(|hit| libc::free(hit.p.cast()));
            libc::free(self.first.cast());
        }
    }
}
