//! One reducer's stretch of a sample's file. Its bytes go straight to the file, and only summaries go
//! on to the next stage, for the index.

use std::io::Write;

use anyhow::Result;
use logstep_api::{Context, Emit, Values};
use logstep_cram::{Containers, IndexEntry};
use serde::{Deserialize, Serialize};

use super::Bin;
use crate::grid::ArtefactKey;

pub struct Section<'a> {
    file: String,
    cx: &'a Context,
    summary: Summary,
}

#[derive(Default, Serialize, Deserialize)]
struct Summary {
    bytes: u64,
    /// Samples that release 0.1.0 has saved have a checksum here, which nothing reads.
    unused: u32,
    containers: Vec<IndexEntry>,
}

impl<'a> Section<'a> {
    pub fn new(file: String, cx: &'a Context) -> Self {
        Self { file, cx, summary: Summary::default() }
    }

    /// Leaves `containers` empty.
    pub fn take(&mut self, containers: &mut Containers) -> Result<()> {
        if !containers.index.is_empty() {
            self.summary.containers.append(&mut containers.index);
            self.push(&containers.bytes)?;
            containers.bytes.clear();
        }
        Ok(())
    }

    /// For the bytes before the file's first container, or after its last.
    pub fn push(&mut self, bytes: &[u8]) -> Result<()> {
        self.summary.bytes += bytes.len() as u64;
        self.cx.append_output(&self.file, bytes)
    }

    /// Emits what it has appended since the last time. No other summary may name the same `bin`.
    pub fn summarize(&mut self, key: ArtefactKey, bin: Bin, out: &mut dyn Emit) -> Result<()> {
        let summary = postcard::to_stdvec(&std::mem::take(&mut self.summary))?;
        out.emit_ordered(&key.encode(), bin.order(), &summary)
    }
}

/// Writes the lines of a file's index, from the summaries of its sections.
pub fn write_index(summaries: &mut Values, index: &mut impl Write) -> Result<()> {
    let mut start = 0;
    while let Some(summary) = summaries.next_value()? {
        let Summary { bytes, containers, .. } = postcard::from_bytes(summary)?;
        let mut offset = start;
        for container in containers {
            container.write(offset, index)?;
            offset += container.bytes;
        }
        start += bytes;
    }
    Ok(())
}
