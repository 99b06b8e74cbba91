//! What is done with a lane's reads whether they come from FASTQ, BAM or CRAM.

use anyhow::{Result, ensure};
use logstep_api::{Damage, print_line};

use super::{Batch, Read, Reads};
use crate::{
    sheet::{Lane, Library, ReadGroup},
    slice::Slice,
};

/// Gives a task's reads the library that the sheet names, and refuses them if they are useless.
pub struct LaneReads<'a> {
    reads: &'a mut dyn Reads,
    lane: &'a Lane,
    slice: Slice,
    /// The library that is named after the sample. It is that of the reads that have none, as in a CRAM file.
    of_sample: Library,
    bases: Bases,
}

/// The bases of a task's reads so far. In a read that has no usable base, an `N` does not count.
#[derive(Default)]
struct Bases {
    all: usize,
    /// Those of such reads.
    unusable: usize,
    /// Those of the reads among them whose qualities are all below 2, and all just 2.
    below_two: usize,
    just_two: usize,
}

/// The caller learns what a quality is worth, but a lower one says that the base is not to be used.
const USABLE_QUALITY: u8 = 3;

/// Fewer are too few to judge by.
const MANY_BASES: usize = 4000;

impl<'a> LaneReads<'a> {
    pub fn new(reads: &'a mut dyn Reads, lane: &'a Lane, slice: Slice, sample: &str) -> Self {
        let of_sample = Library::named(sample.as_bytes());
        Self { reads, lane, slice, of_sample, bases: Bases::default() }
    }

    fn check(&mut self, batch: &Batch) -> Result<()> {
        let path = self.lane.files[0].0.display();
        let reads = || (0..batch.len()).map(|index| batch.get(index));
        ensure!(
            batch.equal_signs < MANY_BASES / 2,
            "cannot use {path}: many of its bases are `=`, which stands for those of a reference. \
             Give the reads as an aligned BAM file"
        );
        reads().for_each(|read| self.bases.add(read));
        if !batch.is_empty() {
            return Ok(());
        }
        // Files are joined, and mates come from two, so a part of the reads is enough.
        let Bases { all, unusable, below_two, just_two } = std::mem::take(&mut self.bases);
        let are_many =
            |bases: usize, share: f64| bases >= MANY_BASES && bases as f64 > share * all as f64;
        let ensure_true = |are_placeholders: bool, bases: usize, best: u8| {
            ensure!(
                !are_placeholders,
                "cannot use {path}: no quality is over {best} in {}% of the reads checked, so they are \
                 placeholders, and variants would be missed. Give the reads with their true qualities, \
                 or take out the row",
                100 * bases / all.max(1)
            );
            Ok(())
        };
        // A failed tile may fill a slice with Illumina's 2, and a failed mate half a lane. But no sequencer gives a
        // called base less.
        ensure_true(are_many(below_two, 0.05), below_two, 1)?;
        ensure_true(are_many(just_two, 0.75) && self.slice.count == 1, just_two, 2)?;
        if are_many(unusable, 0.25) && self.slice.index == 0 {
            print_line(&format!(
                "logstep: warning: {path} has at least {unusable} bases in reads of qualities up to 2, from \
                 which little can be called"
            ));
        }
        Ok(())
    }
}

impl Bases {
    fn add(&mut self, read: Read) {
        let (mut least, mut best, mut called) = (u8::MAX, 0, 0);
        for (_, letter) in read.bases.iter().zip(read.qualities).filter(|it| *it.0 != b'N') {
            (least, best) = (least.min(letter - b'!'), best.max(letter - b'!'));
            called += 1;
            if best >= USABLE_QUALITY {
                self.all += read.bases.len();
                return;
            }
        }
        self.all += called;
        self.unusable += called;
        self.below_two += if best < 2 { called } else { 0 };
        self.just_two += if least == 2 { called } else { 0 };
    }
}

impl Reads for LaneReads<'_> {
    fn fill(&mut self, batch: &mut Batch) -> Result<()> {
        self.reads.fill(batch)?;
        let named = Library::named(ReadGroup::parse(&self.lane.name).library.as_bytes());
        batch.change_libraries(|stored| match if named.is_named() { named } else { stored } {
            library if library == self.of_sample => Library::default(),
            library => library,
        });
        self.check(batch).map_err(Damage::unless_io)
    }
}
