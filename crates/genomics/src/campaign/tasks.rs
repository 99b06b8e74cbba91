//! The table of tasks, laid out so that a node can look one up without reading the rest.
//!
//! It is the offset of each entry, then the entries: the samples' names, and each task's lane.

use anyhow::{Context, Result};
use logstep_engine::job::TaskId;
use serde::Deserialize;

use crate::sheet::{Lane, Sheet};

#[derive(Clone, Copy)]
pub struct Tasks<'a>(pub &'a [u8]);

impl<'a> Tasks<'a> {
    pub fn encode(sheet: &Sheet) -> Result<Vec<u8>> {
        let mut table = vec![0; (sheet.lanes.len() + 1) * 8];
        for entry in 0..=sheet.lanes.len() {
            let offset = table.len() as u64;
            table[entry * 8..][..8].copy_from_slice(&offset.to_le_bytes());
            table = match entry.checked_sub(1) {
                None => postcard::to_extend(&sheet.samples, table)?,
                Some(task) => postcard::to_extend(&sheet.lanes[task], table)?,
            };
        }
        Ok(table)
    }

    pub fn samples(self) -> Result<Vec<&'a str>> {
        self.entry(0)
    }

    pub fn lane(self, task: TaskId) -> Result<Lane> {
        self.entry(task.0 as usize + 1)
    }

    fn entry<T: Deserialize<'a>>(self, entry: usize) -> Result<T> {
        let offset = self.0.as_chunks().0.get(entry).map(|&offset| u64::from_le_bytes(offset));
        let bytes = offset.and_then(|offset| self.0.get(offset as usize..));
        bytes.and_then(|bytes| postcard::from_bytes(bytes).ok()).context("the plan is damaged")
    }
}
