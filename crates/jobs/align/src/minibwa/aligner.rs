//! Aligning a batch: each read alone, then without its ALT hits, then with its mate.

use std::{ffi::c_void, mem::MaybeUninit, ptr};

use minibwa_sys as sys;

use super::{FmIndex, ffi, hits::Hits};
use crate::{AltContigs, Genome, Hit, InsertSize, Query};

/// The length of a seed that we choose ourselves.
const TILE: usize = 21;

/// A tile with at most so many places is quick to follow.
const RARE_TILE: u64 = 32;

/// Aligns reads on one thread. Where a read goes does not depend on the rest of its batch.
pub struct Aligner<'a> {
    index: &'a FmIndex,
    alt: &'a AltContigs,
    /// What a mate is sought in: the genome with its masks.
    masked: Box<ffi::Sequence>,
    options: sys::mb_opt_t,
    buffers: *mut sys::mb_tbuf_t,
}

impl<'a> Aligner<'a> {
    /// An aligner with minibwa's default settings.
    pub fn new(index: &'a FmIndex, alt: &'a AltContigs, masked: &'a Genome) -> Self {
        let mut options = MaybeUninit::uninit();
        // SAFETY: `mb_opt_init` sets every field.
        let (mut options, buffers) = unsafe {
            sys::mb_opt_init(options.as_mut_ptr());
            (options.assume_init(), sys::mb_tbuf_init(0))
        };
        // We ask for the pairing ourselves.
        options.flag &= !u64::from(sys::MB_F_PE);
        // SAFETY: The index owns its sequence.
        let masked = Box::new(unsafe { &*index.raw().sequence }.with_unknown_bases_of(masked));
        Self { index, alt, masked, options, buffers }
    }

    /// Aligns `reads`. With an insert size, they are pairs, mate after mate. Each read that
    /// has a place is passed to `found`, by its number.
    pub fn align(
        &mut self,
        reads: &[Query],
        pairs: Option<InsertSize>,
        mut found: impl FnMut(usize, Hit),
    ) {
        let mut all = self.map(reads);
        for (read, hits) in reads.iter().zip(&mut all) {
            let at_an_end = self.index.contig_ends().highest_score(read.bases, self.index.genome());
            // A contig may end in a common repeat, whose tiles take milliseconds. Its few rare ones mostly do.
            for most_places in [RARE_TILE, u64::MAX] {
                if at_an_end > hits.best_score()
                    && let tiled = self.map_by_tiles(read, most_places)
                    && tiled.best_score() > hits.best_score()
                    && (tiled.best_score() >= at_an_end || most_places == u64::MAX)
                {
                    *hits = tiled;
                }
            }
        }
        let mates = if pairs.is_some() { 2 } else { 1 };
        for (reads, hits) in reads.chunks(mates).zip(all.chunks_mut(mates)) {
            self.prefer_primary_assembly(reads, hits);
            if let (Some(size), [first, second], [its, others]) = (pairs, reads, hits) {
                self.pair([first, second], [its, others], size);
            }
        }
        let (genome, [mut first_cigar, mut second_cigar]) = (self.index.genome(), [vec![], vec![]]);
        for first in (0..reads.len()).step_by(mates) {
            let primary = |number: usize, cigar| {
                let hits = all.get(number).filter(|_| number < first + mates)?;
                hits.primary(reads[number].bases.len(), genome, cigar)
            };
            let both = [primary(first, &mut first_cigar), primary(first + 1, &mut second_cigar)];
            // minibwa may have paired other parts of a chimera than those that it makes primary.
            let [one, two] = both.map(|hit| hit.map(|hit| genome.contig_at(hit.start).number));
            for (number, hit) in (first..).zip(both) {
                hit.into_iter()
                    .for_each(|it| found(number, Hit { proper: it.proper && one == two, ..it }));
            }
        }
    }

    /// The usual least scores are more than a read of 36 bases can have with two mismatches, or with
    /// one in its middle. The reads that would be lost are those that show variants.
    fn options_for(&self, short_reads: bool) -> sys::mb_opt_t {
        match short_reads {
            true => sys::mb_opt_t { min_chain_score: 19, min_dp_max: 20, ..self.options },
            false => self.options,
        }
    }

    fn map(&mut self, reads: &[Query]) -> Vec<Hits> {
        let (short, long): (Vec<_>, Vec<_>) = reads.iter().partition(|read| is_short(read));
        let mut hits = [(long, false), (short, true)]
            .map(|(reads, short)| self.map_with(&self.options_for(short), &reads).into_iter());
        reads.iter().filter_map(|read| hits[usize::from(is_short(read))].next()).collect()
    }

    fn map_with(&mut self, options: &sys::mb_opt_t, reads: &[Query]) -> Vec<Hits> {
        if reads.is_empty() {
            return Vec::new();
        }
        let names: Vec<_> = reads.iter().map(c_name).collect();
        let mut names: Vec<_> = names.iter().map(|name| name.as_ptr().cast()).collect();
        let mut bases: Vec<_> = reads.iter().map(|read| read.bases.as_ptr().cast()).collect();
        let lengths: Vec<_> = reads.iter().map(length).collect();
        let mut counts = vec![0; reads.len()];
        // SAFETY: The four arrays have one entry a read, and what they point to outlives the call.
        // It returns an array of `counts[i]` hits for each read, all for the caller to free.
        unsafe {
            let all = sys::mb_map_batch(
                options,
                self.index.as_ptr(),
                reads.len() as i32,
                lengths.as_ptr(),
                bases.as_mut_ptr(),
                counts.as_mut_ptr(),
                self.buffers,
                names.as_mut_ptr(),
            );
            let hits = (0..).zip(counts).map(|(i, count)| Hits { first: *all.add(i), count });
            let hits = hits.collect();
            libc::free(all.cast());
            hits
        }
    }

    /// Drops the masked hits of one read or pair, and its ALT hits unless it has no others.
    fn prefer_primary_assembly(&mut self, reads: &[Query], hits: &mut [Hits]) {
        let (genome, alt) = (self.index.genome(), self.alt);
        let middle = |hit: &sys::mb_hit_t| {
            genome.contig(hit.tid as usize).span.start + hit.ts.midpoint(hit.te) as u64
        };
        let is_masked = |hit: &sys::mb_hit_t| alt.is_masked(middle(hit));
        let is_copy = |hit: &sys::mb_hit_t| is_masked(hit) || alt.contains(middle(hit));
        for (read, hits) in reads.iter().zip(&mut *hits) {
            if hits.as_slice().iter().any(is_copy) {
                *hits = self.map_by_tiles(read, u64::MAX);
            }
        }
        let has_others = !hits.iter().flat_map(Hits::as_slice).all(is_copy);
        let is_unwanted = |hit: &sys::mb_hit_t| is_masked(hit) || has_others && is_copy(hit);
        for (read, hits) in reads.iter().zip(hits) {
            if hits.as_slice().iter().any(is_unwanted) {
                hits.retain(|hit| !is_unwanted(hit));
                self.rank(read, hits);
            }
        }
    }

    /// Maps from short seeds at fixed steps. minibwa's own are the longest matches, so a perfect
    /// match on an ALT contig would hide a place on the primary assembly that differs twice.
    ///
    /// It passes over those that have more than the `most_places`.
    fn map_by_tiles(&mut self, read: &Query, most_places: u64) -> Hits {
        const STEP: usize = 4;
        let codes: Vec<u8> = read.bases.iter().map(code).collect();
        let tiles = (0..(codes.len() + 1).saturating_sub(TILE)).step_by(STEP).map(|start| {
            let (end, mut seed) = ((start + TILE) as u32, ffi::Interval::default());
            // SAFETY: `codes` reaches `end`.
            unsafe {
                let bwt = self.index.raw().bwt;
                ffi::mb_bwt_smem(bwt, end, codes.as_ptr(), start as i64, TILE as i64, 1, &mut seed)
            };
            seed
        });
        let tiles: Vec<_> = tiles.filter(|seed| (1..=most_places).contains(&seed.size)).collect();

        let usual = self.options_for(is_short(read));
        let (mut options, mut count) = (usual, 0);
        // SAFETY: The seeds are copied into the pool, where `mb_map_sai` frees them.
        let first = unsafe {
            ffi::mb_opt_adap(&usual, length(read), &mut options);
            // Keep a chain that is much weaker than the one on the ALT contig.
            options.pri_ratio = 0.1;
            let items = ffi::kmalloc(self.pool(), size_of_val(&tiles[..]).max(1)).cast();
            ptr::copy_nonoverlapping(tiles.as_ptr(), items, tiles.len());
            ffi::mb_map_sai(
                &options,
                self.index.as_ptr(),
                length(read).into(),
                read.bases.as_ptr().cast(),
                0,
                &mut ffi::Intervals { len: tiles.len(), capacity: tiles.len(), items },
                &mut count,
                self.buffers,
                c_name(read).as_ptr().cast(),
            )
        };
        Hits { first, count }
    }

    /// Chooses the primary among `hits` anew, and its mapping quality.
    fn rank(&mut self, read: &Query, hits: &mut Hits) {
        let (o, pool, length) = (&self.options, self.pool(), length(read));
        let (near_tie, is_short) = ((o.a + o.b).max(o.q + o.e), (length <= o.max_sr_len).into());
        let (first, count) = (hits.first, hits.count);
        // SAFETY: The array has `count` hits, best first, each with its alignment.
        unsafe {
            ffi::mb_set_parent(pool, o.mask_level, o.mask_len, count, first, near_tie, 0);
            ffi::mb_set_sam_pri(count, first, 0);
            ffi::mb_set_mapq(
                pool,
                length,
                count,
                first,
                o.min_chain_score,
                o.a,
                is_short,
                o.max_sr_len,
            );
        }
    }

    /// Prefers places where the mates face each other, and seeks each near the other.
    fn pair(&mut self, reads: [&Query; 2], hits: [&mut Hits; 2], size: InsertSize) {
        let (mean, deviation) = (size.mean.into(), size.deviation.into());
        let facing =
            ffi::PairStatistics { least: size.least, most: size.most, failed: 0, mean, deviation };
        let other = ffi::PairStatistics { failed: 1, ..Default::default() };
        let mut counts = hits.each_ref().map(|hits| hits.count);
        let mut arrays = hits.each_ref().map(|hits| hits.first);
        let options = self.options_for(reads.iter().any(|read| is_short(read)));
        // SAFETY: Each array has one entry a mate, or one for each of the four orientations.
        unsafe {
            ffi::mb_pair(
                self.pool(),
                &options,
                &*self.masked,
                counts.as_mut_ptr(),
                arrays.as_mut_ptr(),
                [other, facing, other, other].as_ptr(),
                reads.map(length).as_mut_ptr(),
                reads.map(|read| read.bases.as_ptr().cast()).as_ptr(),
            );
        }
        // The arrays may have grown and moved.
        for (mate, hits) in hits.into_iter().enumerate() {
            (hits.first, hits.count) = (arrays[mate], counts[mate]);
        }
    }

    fn pool(&self) -> *mut c_void {
        // SAFETY: The buffers live as long as `self`.
        unsafe { ffi::mb_tbuf_km(self.buffers) }
    }
}

impl Drop for Aligner<'_> {
    fn drop(&mut self) {
        // SAFETY: The buffers came from `mb_tbuf_init`, and are freed once.
        unsafe { sys::mb_tbuf_destroy(self.buffers) }
    }
}

fn code(base: &u8) -> u8 {
    b"ACGT".iter().position(|letter| letter == base).unwrap_or(4) as u8
}

fn c_name(read: &Query) -> Vec<u8> {
    [read.name, b"\0"].concat()
}

fn is_short(read: &Query) -> bool {
    read.bases.len() < 60
}

fn length(read: &Query) -> i32 {
    i32::try_from(read.bases.len()).unwrap_or(0)
}
