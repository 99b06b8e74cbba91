//! The scratch files in which each slice leaves the reads whose mates it lacks.
//!
//! A file starts with the offset of each share, and each share is a checksummed list. Its content
//! depends on the input alone, so any attempt may write it, and one that is lost is made again.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use logstep_api::{SequenceId, Unwritable};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    blocks::{self, Place},
    marks::Mark,
    sorter::Sorter,
    templates::Templates,
};

/// The files of one lane.
pub struct StrayFiles {
    folder: PathBuf,
    lane: u64,
    shares: u64,
}

impl StrayFiles {
    pub fn new(scratch: &Path, SequenceId(lane): SequenceId, shares: u64) -> Self {
        Self { folder: scratch.join(format!("strays/{lane:032x}")), lane: lane as u64, shares }
    }

    /// Writes a slice's file, all at once.
    pub fn write(&self, slice: u64, mut strays: Templates) -> Result<()> {
        let unwritable = || Unwritable(self.folder.clone());
        fs::create_dir_all(&self.folder).with_context(unwritable)?;
        let draft = crate::scratch::file_in(&self.folder).with_context(unwritable)?;
        let (file, mut offsets) = (draft.as_file(), vec![8 * self.shares]);
        let mut next = strays.next()?;
        for share in 0..self.shares {
            let mut writer =
                blocks::Writer::new(self.place(file, slice, share, offsets[share as usize]), true);
            while let Some([entry]) = next
                && let Some(mark) = entry.first_chunk()
                && self.share_of(mark) == share
            {
                writer.push(entry).with_context(unwritable)?;
                next = strays.next()?;
            }
            offsets.push(writer.finish().with_context(unwritable)?);
        }
        offsets.pop();
        let table: Vec<u8> = offsets.into_iter().flat_map(u64::to_le_bytes).collect();
        file.write_all_at(&table, 0).with_context(unwritable)?;
        // Closing it first makes its bytes visible to other hosts before its name is.
        draft.into_temp_path().persist(self.path(slice)).with_context(unwritable)
    }

    /// Gives `sorter` one share of a slice's strays, apart from the first `copied`, which counts on.
    /// The inner error is about the file, which can be made again.
    pub fn copy(
        &self,
        slice: u64,
        share: u64,
        copied: &mut u64,
        sorter: &mut Sorter,
    ) -> Result<Result<()>> {
        let (path, mut pushed) = (self.path(slice), Ok(()));
        let mut read = || {
            let (file, mut offset) = (File::open(&path)?, [0; 8]);
            file.read_exact_at(&mut offset, 8 * share)?;
            let place = self.place(&file, slice, share, u64::from_le_bytes(offset) % (1 << 62));
            let (mut reader, mut seen) = (blocks::Reader::new(place), 0);
            while pushed.is_ok()
                && let Some(entry) = reader.next()?
            {
                seen += 1;
                if seen > *copied {
                    (*copied, pushed) = (seen, sorter.push(entry));
                }
            }
            anyhow::Ok(())
        };
        let read = read().with_context(|| format!("cannot read {}", path.display()));
        pushed.map(|()| read)
    }

    /// Has an NFS client forget which files it took to be missing.
    pub fn refresh(&self) {
        self.folder
            .ancestors()
            .take(4)
            .collect::<Vec<_>>()
            .iter()
            .rev()
            .for_each(|it| _ = File::open(it));
    }

    fn share_of(&self, &[hash @ .., _, _, _, _]: &Mark) -> u64 {
        ((u128::from(u64::from_be_bytes(hash)) * u128::from(self.shares)) >> 64) as u64
    }

    fn place<'a>(&self, file: &'a File, slice: u64, share: u64, offset: u64) -> Place<'a> {
        let seed = xxh3_64([self.lane, slice, share].map(u64::to_le_bytes).as_flattened());
        Place { file, offset, seed }
    }

    fn path(&self, slice: u64) -> PathBuf {
        self.folder.join(slice.to_string())
    }
}
