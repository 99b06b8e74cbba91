//! What goes into the aligner, and what comes out.

use std::ops::Range;

/// A read to align.
#[derive(Clone, Copy, Debug)]
pub struct Query<'a> {
    /// Breaks ties between equally good places.
    pub name: &'a [u8],
    /// Its letters, in upper case.
    pub bases: &'a [u8],
    /// Their qualities, as in FASTQ. If there are none, all count as good.
    pub qualities: &'a [u8],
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

/// How hard an aligner tries to place a read that its minimizers lead nowhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sensitivity {
    /// For the clipped ends of reads, which are mostly noise. Such a read is not left to minibwa.
    Low,
    /// For a sample with many reads that are foreign to the genome.
    Medium,
    /// It also looks up k-mers that differ from the read's.
    #[default]
    High,
}

/// The primary alignment of each read of a batch.
#[derive(Debug, Default)]
pub struct Alignments {
    /// Each hit's CIGAR is a range of `operations`.
    hits: Vec<Option<(Hit<'static>, Range<usize>)>>,
    operations: Vec<Operation>,
    pub(crate) methods: Vec<Method>,
    pub(crate) mismatches: Vec<Option<[u64; 4]>>,
}

/// What it took to decide where a read or a pair lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Method {
    /// A few look-ups in the seed table left no doubt.
    Proof,
    /// All of its seeds were looked up, and the places of the rarest compared.
    Search,
    /// It was left to the general aligner.
    Minibwa,
}

/// Where one read lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// Its mapping quality, from 0 to 60.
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

impl Hit<'_> {
    /// Whether it and its `mate` face each other, from the ends of a fragment of at most `longest` bases.
    pub fn faces(&self, mate: &Self, longest: u64) -> bool {
        let (forward, reverse) = if self.reverse { (mate, self) } else { (self, mate) };
        let length = reverse.end.saturating_sub(forward.start);
        forward.reverse != reverse.reverse && (1..=longest).contains(&length)
    }

    /// No alignment covers more positions. A read that would, as a spliced one can, is unmapped.
    pub const LONGEST_SPAN: u64 = 1 << 15;
}

impl Alignments {
    /// Where read number `read` lies, if anywhere.
    #[inline]
    pub fn get(&self, read: usize) -> Option<Hit<'_>> {
        let (hit, cigar) = self.hits.get(read)?.clone()?;
        Some(Hit { cigar: &self.operations[cigar], ..hit })
    }

    /// A bit for each position of the read's hit, from the lowest bit on, set where it differs from
    /// the genome. Nearly every hit has them, but none with a gap, a clip, or an `N` on either side.
    #[inline]
    pub fn mismatches(&self, read: usize) -> Option<&[u64; 4]> {
        self.mismatches.get(read)?.as_ref()
    }

    /// What decided about read number `read`, which must exist. Mates have the same method.
    #[inline]
    pub fn method(&self, read: usize) -> Method {
        self.methods[read]
    }

    /// Starts a batch whose alignments are [given](Self::push).
    pub fn clear(&mut self) {
        self.reset(0);
    }

    /// Adds a read that another aligner has placed, or not. Its hit comes with the positions of its contig, and is
    /// clipped where it leaves those.
    pub fn push(&mut self, placed: Option<(Hit, Range<u64>)>) {
        let read = self.hits.len();
        self.hits.push(None);
        if let Some((hit, contig)) = placed {
            self.set(read, hit);
            if hit.end > contig.end {
                self.confine(read, contig.start as i64..contig.end as i64);
            }
        }
    }

    /// Gives a quality of 0 to each hit that has an end where it `is_doubtful`.
    pub(crate) fn doubt_where(&mut self, is_doubtful: impl Fn(u64) -> bool) {
        for (hit, _) in self.hits.iter_mut().flatten() {
            if is_doubtful(hit.start) || is_doubtful(hit.end.wrapping_sub(1)) {
                hit.quality = 0;
            }
        }
    }

    /// Starts a batch of this many reads, all unmapped and left to minibwa.
    pub(crate) fn reset(&mut self, reads: usize) {
        self.hits.clear();
        self.hits.resize(reads, None);
        self.operations.clear();
        self.methods.clear();
        self.methods.resize(reads, Method::Minibwa);
        self.mismatches.clear();
        self.mismatches.resize(reads, None);
    }

    #[inline(always)]
    pub(crate) fn set(&mut self, read: usize, hit: Hit) {
        let first = self.operations.len();
        self.operations.extend_from_slice(hit.cigar);
        self.hits[read] = Some((Hit { cigar: &[], ..hit }, first..self.operations.len()));
    }

    /// Clips the hit of `read` where it leaves `bounds`. If nothing is left, the read is unmapped.
    pub(crate) fn confine(&mut self, read: usize, bounds: Range<i64>) {
        self.hits[read] = self.hits[read].take().and_then(|(mut hit, mut cigar)| {
            let overhangs = [bounds.start - hit.start as i64, hit.end as i64 - bounds.end];
            let mut dropped = [0; 2];
            for side in 0..2 {
                loop {
                    let outermost =
                        if side == 0 { cigar.clone().next() } else { cigar.clone().last() };
                    let excess = (overhangs[side] - i64::from(dropped[side])).max(0) as u32;
                    let (bases, positions) = match &mut self.operations[outermost?] {
                        Operation::Match(length) if *length > excess => {
                            *length -= excess;
                            hit.clipped[side] += excess;
                            dropped[side] += excess;
                            break;
                        }
                        Operation::Match(length) => (*length, *length),
                        Operation::Insertion(length) => (*length, 0),
                        Operation::Deletion(length) => (0, *length),
                    };
                    hit.clipped[side] += bases;
                    dropped[side] += positions;
                    cigar = cigar.start + (1 - side)..cigar.end - side;
                }
            }
            hit.start = hit.start.wrapping_add(dropped[0].into());
            hit.end -= u64::from(dropped[1]);
            Some((hit, cigar))
        });
    }
}
