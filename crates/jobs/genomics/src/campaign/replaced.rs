//! The work that `--overwrite` replaces: damage in the old output, and the manifest of saved samples that are discarded.

use std::{collections::HashSet, ffi::OsString, fs};

use anyhow::{Context as _, Result};
use logstep_api::Context;
use xxhash_rust::xxh3::xxh3_64;

use super::{joint::SampleNote, plan};
use crate::{
    Options,
    archive::{Manifest, unless_trouble},
};

/// The samples whose files in the old output an earlier launch has failed on.
///
/// To read all large files before choosing would triple the traffic, so damage within one fails the launch
/// that takes it. That leaves a mark, and the next launch reads the sample's files first.
pub struct Suspects(HashSet<OsString>);

impl Suspects {
    /// Within the job's scratch folder.
    const FOLDER: &str = "suspects";

    /// A file of up to this size is read in any case.
    const SMALL_BYTES: u64 = 16 << 20;

    /// A mark that cannot be read costs only another launch.
    pub fn read(options: &Options) -> Self {
        let marks = options.scratch.iter().flat_map(|it| fs::read_dir(it.join(Self::FOLDER)));
        Self(marks.flatten().flatten().map(|mark| mark.file_name()).collect())
    }

    /// Marks a `sample`, unless its files have been `taken`, or the failure says nothing of them.
    pub fn mark_unless<T>(taken: Result<T>, sample: &str, cx: &Context) -> Result<T> {
        let (taken, folder) = (unless_trouble(taken)?, cx.scratch_dir().join(Self::FOLDER));
        if taken.is_err() && !cx.is_cancelled() {
            _ = fs::create_dir_all(&folder).and(fs::write(folder.join(Self::mark_of(sample)), ""));
        }
        taken
    }

    /// See [`Candidates::most_read`](super::reuse::Candidates::most_read).
    pub fn most_read(&self, sample: &str) -> u64 {
        if self.0.contains(&Self::mark_of(sample)) { u64::MAX } else { Self::SMALL_BYTES }
    }

    fn mark_of(sample: &str) -> OsString {
        format!("{:016x}", xxh3_64(sample.as_bytes())).into()
    }
}

/// The name and the bytes of a manifest for samples that were saved with these `notes`, by their columns in a plan.
pub fn manifest_of_saved(plan_data: &[u8], notes: &[(u32, Vec<u8>)]) -> Result<(String, Vec<u8>)> {
    let (study, mut samples) = (plan::study_in(plan_data)?, Vec::new());
    for (column, note) in notes {
        if let SampleNote::Evidence(all) = postcard::from_bytes(note)? {
            let (_, receipt, maker) = *all;
            let sample = study.samples.get(*column as usize).context("the plan lacks a sample")?;
            samples.push((sample, (receipt, maker)));
        }
    }
    Manifest::write(&study.provenance, study.extent.as_ref(), samples)
}
