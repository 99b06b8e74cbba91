//! The parts of the reference that are sequenced. Only these are ever held in memory.

use std::ops::Range;
use std::path::Path;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use crate::fasta::{Contig, Fasta};

/// Segments laid end to end, so that one number names a sequenced base.
pub struct Territory {
    pub contigs: Vec<Contig>,
    pub segments: Vec<Segment>,
    /// For each segment, the sequenced bases up to its end.
    ends: Vec<usize>,
}

/// A whole contig, or one target with the flanks that its fragments reach into.
pub struct Segment {
    pub contig: usize,
    /// Where `bases` starts in the contig.
    pub offset: usize,
    pub bases: Vec<u8>,
    /// The part of `bases` where the middles of fragments lie.
    pub target: Range<usize>,
}

impl Territory {
    /// Loads all of the reference, or evenly spaced targets of `target_bases` in all.
    pub fn load(reference: &Path, target_bases: Option<usize>) -> Result<Self> {
        let fasta = Fasta::open(reference)?;
        let contigs = fasta.contigs();
        let segments = targets(&contigs, target_bases)
            .into_par_iter()
            .map(|(contig, target)| {
                let offset = target.start.saturating_sub(FLANK_BASES);
                let end = (target.end + FLANK_BASES).min(contigs[contig].length);
                let target = target.start - offset..target.end - offset;
                Ok(Segment { contig, offset, bases: fasta.read(contig, offset..end)?, target })
            })
            .collect::<Result<Vec<_>>>()?;
        ensure!(!segments.is_empty(), "{} has no contig of 1000 bases", reference.display());
        let ends = segments.iter().scan(0, |sum, segment| {
            *sum += segment.target.len();
            Some(*sum)
        });
        Ok(Self { contigs, ends: ends.collect(), segments })
    }

    /// How many bases are sequenced.
    pub fn len(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    /// The segment that holds the sequenced base `place`, and the position in its `bases`.
    pub fn locate(&self, place: usize) -> (usize, usize) {
        let segment = self.ends.partition_point(|&end| end <= place);
        (segment, self.segments[segment].target.end - (self.ends[segment] - place))
    }
}

const TARGET_BASES: usize = 2000;
const FLANK_BASES: usize = 500;
const SHORTEST_CONTIG: usize = 1000;

fn targets(contigs: &[Contig], total: Option<usize>) -> Vec<(usize, Range<usize>)> {
    let usable = || {
        let lengths = contigs.iter().map(|contig| contig.length).enumerate();
        lengths.filter(|&(_, length)| length >= SHORTEST_CONTIG)
    };
    let genome: usize = usable().map(|(_, length)| length).sum();
    let Some(total) = total.filter(|&total| total < genome) else {
        return usable().map(|(contig, length)| (contig, 0..length)).collect();
    };
    // A fragment knows the variants of its own segment alone, so flanks must not reach the
    // next target: crowded targets become fewer and longer.
    let count = (total / TARGET_BASES).min((genome - total) / FLANK_BASES).max(1);
    let (size, stride) = (total / count, genome / count);
    let mut starts = (0..count).map(|number| number * stride + (stride - size) / 2).peekable();
    let mut targets = Vec::with_capacity(count);
    let mut before = 0;
    for (contig, length) in usable() {
        while let Some(start) = starts.next_if(|&start| start < before + length) {
            targets.push((contig, start - before..(start - before + size).min(length)));
        }
        before += length;
    }
    targets
}
