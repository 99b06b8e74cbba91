//! What is done with a lane's reads whether they come from FASTQ, BAM or CRAM.

use anyhow::{Result, ensure};
use logstep_api::{Damage, print_line};

use super::{Batch, Reads};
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
    /// The least and the best quality of the bases so far that are not `N`, until one is usable.
    qualities: [u8; 2],
    bases: usize,
}

/// The caller learns what a quality is worth, but a lower one says that the base is not to be used.
const USABLE_QUALITY: u8 = 3;

/// Fewer are too few to judge by.
const MANY_BASES: usize = 4000;

impl<'a> LaneReads<'a> {
    pub fn new(reads: &'a mut dyn Reads, lane: &'a Lane, slice: Slice, sample: &str) -> Self {
        let of_sample = Library::named(sample.as_bytes());
        Self { reads, lane, slice, of_sample, qualities: [u8::MAX, 0], bases: 0 }
    }

    fn check(&mut self, batch: &Batch) -> Result<()> {
        let path = self.lane.files[0].0.display();
        let reads = || (0..batch.len()).map(|index| batch.get(index));
        ensure!(
            batch.equal_signs < MANY_BASES / 2,
            "cannot use {path}: many of its bases are `=`, which stands for those of a reference. \
             Give the reads as an aligned BAM file"
        );
        let [least, best] = &mut self.qualities;
        if *best >= USABLE_QUALITY {
            return Ok(());
        }
        let called = reads().flat_map(|read| read.bases.iter().zip(read.qualities));
        for (_, letter) in called.filter(|&(&base, _)| base != b'N') {
            (*least, *best) = ((*least).min(letter - b'!'), (*best).max(letter - b'!'));
            self.bases += 1;
            if *best >= USABLE_QUALITY {
                return Ok(());
            }
        }
        if !batch.is_empty() || self.bases < MANY_BASES {
            return Ok(());
        }
        // A failed tile may fill a slice with Illumina's 2, but no sequencer gives a called base less.
        ensure!(
            *best >= 2 && (least < best || self.slice.count > 1),
            "cannot use {path}: no quality is over {best}, so they are placeholders, and variants \
             would be missed. Give the reads with their true qualities, or take out the row"
        );
        if self.slice.index == 0 {
            print_line(&format!(
                "logstep: warning: {path} starts with {} bases of qualities up to {best}, from \
                 which little can be called",
                self.bases
            ));
        }
        self.bases = 0;
        Ok(())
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
