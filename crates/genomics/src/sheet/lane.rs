//! A lane, and the item that stands for it in the engine's listings.

use std::{num::NonZeroU64, path::PathBuf};

use anyhow::{Context as _, Result};
use logstep_api::{Context, FileStamp, Item, TaskId};

use crate::slice::Slice;

/// One file of single reads, or two of mates.
#[derive(Clone, Debug)]
pub struct Lane {
    /// Its place in [`Sheet::samples`](super::Sheet::samples).
    pub sample: u32,
    /// The `lane` of its row, which names its read group.
    pub name: String,
    /// Relative paths start from the sheet's folder.
    pub files: Vec<(PathBuf, FileStamp)>,
}

impl Lane {
    /// The lane that a task reads, and which slice of it.
    pub fn of_task(task: TaskId, size: Option<NonZeroU64>, cx: &Context) -> Result<(Self, Slice)> {
        let (item, index) = cx.item_of(task)?;
        let (sample, name) = postcard::from_bytes(&item.data)?;
        let lane = Self { sample, name, files: item.files };
        let slice = lane.slices(size).nth(index as usize).context("the lane has no such slice")?;
        Ok((lane, slice))
    }

    /// A task for each of its slices, of `size` if that is given.
    pub fn into_item(self, size: Option<NonZeroU64>) -> Result<Item> {
        let tasks = self.slices(size).len() as u64;
        let data = postcard::to_stdvec(&(self.sample, &self.name))?;
        Ok(Item { files: self.files, tasks, is_sequence: tasks > 1, data })
    }

    fn slices(&self, size: Option<NonZeroU64>) -> impl ExactSizeIterator<Item = Slice> + use<> {
        Slice::all(self.files.first().map_or(0, |(_, stamp)| stamp.bytes), size)
    }
}
