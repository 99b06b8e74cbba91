//! Checking each block of a part before it is copied.
//!
//! A part that is a file of its own has only one sum, and may be gigabytes that many nodes share. So it is first
//! *vetted*: nodes read it, and note the sum of each block. If those add up to the part's, each of them is right.

use std::ops::Range;

use logstep_api::parallel;
use logstep_protocol::{
    message::orders::AssemblyOp,
    saved::files::{Body, Content},
};
use logstep_state::files::Folders;
use logstep_store::{
    note::Pace,
    run::{Error, Flaw},
    sum::Sum,
};

use super::{
    packs,
    read_back::{Bookmarks, Progress},
};

const BLOCK_BYTES: u64 = 1 << 20;

/// One node vets at least so much of a part, and at most so many share one. Each writer reads all their notes.
const LEAST_SHARE: u64 = 64 * BLOCK_BYTES;
const MOST_SHARES: u64 = 64;

/// A part, and where the sums of its blocks are noted.
pub struct Vetting<'a> {
    pub part: &'a Content,
    pub folders: &'a Folders,
    pub notes: &'a Bookmarks,
}

/// The operations that vet those of some `parts` that need it.
pub fn ops_for(parts: &[Body]) -> impl Iterator<Item = AssemblyOp> {
    let large = parts.iter().filter_map(|body| match body {
        Body::File(part) if is_needed_for(part) => Some(part),
        _ => None,
    });
    large
        .flat_map(|part| shares_of(part).map(|range| AssemblyOp::Vet { part: part.clone(), range }))
}

/// The stretches of a part that one node each vets. They are the same in every epoch.
fn shares_of(part: &Content) -> impl Iterator<Item = Range<u64>> {
    let bytes = part.sum.bytes;
    let share = bytes.div_ceil(MOST_SHARES).max(1).next_multiple_of(LEAST_SHARE);
    (0..bytes).step_by(share as usize).map(move |at| at..bytes.min(at + share))
}

/// Whether its own sum is not enough.
fn is_needed_for(part: &Content) -> bool {
    part.sum.bytes > BLOCK_BYTES
}

impl Vetting<'_> {
    /// Gives the sums of a share's blocks. It reads only those that no note has.
    pub fn vet(&self, share: Range<u64>, progress: Progress) -> Result<Vec<Sum>, Error> {
        self.read_on(self.noted(&share), share, progress)
    }

    /// Hands over the `wanted` bytes of the part, each only once it is known to be right. If it `is_thorough`, it
    /// calls the part damaged only for what it has read itself.
    pub fn copy(
        &self,
        wanted: &Range<u64>,
        is_thorough: bool,
        mut out: impl FnMut(&[u8]) -> Result<(), Error>,
        progress: Progress,
    ) -> Result<(), Error> {
        let (Content { file, sum, .. }, folder) = (self.part, self.folders.of(&self.part.file));
        let sums = match self.block_sums(|share| self.noted(share), progress) {
            Err(Error::Damaged { flaw: Flaw::WrongSum(..), .. }) if is_thorough => {
                self.block_sums(|_| Vec::new(), progress)
            }
            sums => sums,
        }?;
        let mut at = wanted.start - wanted.start % BLOCK_BYTES;
        let blocks = at..wanted.end.next_multiple_of(BLOCK_BYTES).min(sum.bytes);
        let (reader, mut block) = (folder.open(file)?, Vec::new());
        while at < blocks.end {
            progress()?;
            let expected = sums[(at / BLOCK_BYTES) as usize];
            block.resize(expected.bytes as usize, 0);
            reader.fill(&mut block, at)?;
            if Sum::of(&block) != expected {
                return Err(folder.damaged(file, Flaw::WrongSum(at, expected)));
            }
            out(&block[packs::overlap(wanted, at, expected.bytes)])?;
            at += expected.bytes;
        }
        Ok(())
    }

    /// Those of all blocks, given the first few that are `known` of each share. It fails unless they add up.
    fn block_sums(
        &self,
        known: impl Fn(&Range<u64>) -> Vec<Sum> + Sync,
        progress: Progress,
    ) -> Result<Vec<Sum>, Error> {
        let Content { file, sum, .. } = self.part;
        if !is_needed_for(self.part) {
            return Ok(vec![*sum]);
        }
        let (shares, mut sums) = (Vec::from_iter(shares_of(self.part)), Vec::new());
        for (known, share) in parallel::map(&shares, known).into_iter().zip(shares) {
            sums.extend(self.read_on(known, share, progress)?);
        }
        match sums.iter().copied().fold(Sum::default(), Sum::followed_by) == *sum {
            true => Ok(sums),
            false => Err(self.folders.of(file).damaged(file, Flaw::WrongSum(0, *sum))),
        }
    }

    fn read_on(
        &self,
        mut sums: Vec<Sum>,
        share: Range<u64>,
        progress: Progress,
    ) -> Result<Vec<Sum>, Error> {
        let mut starts = share.clone().step_by(BLOCK_BYTES as usize).skip(sums.len()).peekable();
        if starts.peek().is_none() {
            return Ok(sums);
        }
        let (folder, mut pace) = (self.folders.of(&self.part.file), Pace::start());
        let (reader, path) = (folder.open(&self.part.file)?, folder.path_of(&self.part.file));
        let note = |sums: &Vec<Sum>| self.notes.put_note(&self.key_of(&share), sums, &path);
        let outcome = starts.try_for_each(|at| {
            sums.push(reader.stream(at..share.end.min(at + BLOCK_BYTES), |_| Ok(()))?);
            if pace.is_due() {
                note(&sums);
            }
            progress()
        });
        note(&sums);
        outcome.map(|()| sums)
    }

    fn noted(&self, share: &Range<u64>) -> Vec<Sum> {
        self.notes.find_note(&self.key_of(share)).unwrap_or_default()
    }

    fn key_of(&self, share: &Range<u64>) -> String {
        format!("blocks of {}, {:?}@{share:?}", self.part.file, self.part.sum)
    }
}
