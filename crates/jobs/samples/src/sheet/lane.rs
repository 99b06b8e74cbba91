//! A lane, and the item that stands for it in the engine's listings.

use std::{num::NonZeroU64, path::PathBuf};

use anyhow::{Context, Result};
use logstep_api::{FileStamp, Item, Width};
use serde::{Deserialize, Serialize};

use super::origin::{LaneFile, Source};
use crate::slice::{Slice, stray_tasks};

/// The files of one read group.
#[derive(Clone, Debug)]
pub struct Lane {
    /// Its place in [`Sheet::samples`](super::Sheet::samples) or, in an item, its sample's slot.
    pub sample: u32,
    /// The `lane` of its row, which names its read group.
    pub name: String,
    /// What its files are.
    pub format: Format,
    /// Relative paths start from the sheet's folder.
    pub files: Vec<(PathBuf, FileStamp)>,
    /// What its sample's inventory keeps of its row.
    pub source: Source,
    /// Only `--cram` needs it.
    pub numbering: Option<Numbering>,
}

/// Where a file's groups stand among its sample's. A file needs none if no other has extra groups.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Numbering {
    /// Whether its first group is that of its row.
    pub takes_place_of_row: bool,
    /// The extra groups of the files before it.
    pub extras_before: u32,
    /// Those of all files.
    pub extras_of_sample: u32,
}

/// How a lane's reads are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// In one FASTQ file of single reads, or two of mates.
    Fastq,
    /// In one BAM or CRAM file.
    Bam,
    /// Not at all: its one file is a gVCF, which is all of its sample.
    Gvcf,
}

impl Lane {
    /// The lane of an item, and its task's slice. See `bam::Task` for indexes past the last.
    pub fn of_item(item: Item, index: u64) -> Result<(Self, Slice)> {
        let ((sample, name, format, source), rest) = postcard::take_from_bytes(&item.data)?;
        let numbering = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
        let lane = Self { sample, name, format, files: item.files, source, numbering };
        let slices = (1..=item.tasks).rfind(|&slices| lane.tasks(slices) == item.tasks);
        let ((_, first), slices) =
            lane.files.first().zip(slices).context("its listing is damaged")?;
        let slice = Slice::new(index, slices, first.bytes);
        Ok((lane, slice))
    }

    /// A task for each of its slices, of `size` if that is given, and any that pair strays.
    pub fn into_item(self, size: Option<NonZeroU64>) -> Result<Item> {
        let sizes: Vec<_> = self.files.iter().map(|(_, stamp)| stamp.bytes).collect();
        let tasks =
            if self.format == Format::Gvcf { 1 } else { self.tasks(Slice::count(&sizes, size)) };
        let data = postcard::to_stdvec(&(self.sample, &self.name, self.format, self.source))?;
        let data =
            self.numbering.iter().try_fold(data, |data, it| postcard::to_extend(it, data))?;
        Ok(Item { files: self.files, tasks, sequence: (tasks > 1).then_some(Width::Wide), data })
    }

    /// The data of its item, but for how the sheet spells the folder of its pattern.
    pub fn data_without_place(self) -> Result<Vec<u8>> {
        Ok(Self { source: self.source.without_spelling(), ..self }.into_item(None)?.data)
    }

    /// Its files, each with its row.
    pub fn found(&self) -> Vec<LaneFile> {
        self.files.iter().map(|file| LaneFile { file: file.clone(), source: self.source }).collect()
    }

    fn tasks(&self, slices: u64) -> u64 {
        slices + if self.format == Format::Bam { stray_tasks(slices) } else { 0 }
    }
}
