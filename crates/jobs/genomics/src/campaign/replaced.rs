//! A sample's evidence in the output that `--overwrite` is to replace.
//!
//! The user has not named that output, and expects a run from scratch. So whatever is wrong with it costs only
//! an alignment, as long as no file is gone. The refusals in here spare the user a needless run. What guards the
//! deletion is [`losses`](crate::archive::losses).

use std::{collections::HashSet, ffi::OsString, fs, path::PathBuf};

use anyhow::{Context as _, Result, ensure};
use logstep_api::Context;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{joint::SampleNote, plan, reuse::unless_trouble};
use crate::{
    Options,
    archive::{Candidate, Choice, Manifest, provenance::Recorded},
    cram,
};

/// What that output has for one sample.
#[derive(Default, Serialize, Deserialize)]
pub struct Replaced {
    pub candidates: Vec<Candidate>,
    /// Why the sample must be aligned again, even if its files are unchanged.
    pub unfit: Option<String>,
    /// Its files of up to so many bytes are read before they are chosen, in case they are damaged.
    pub most_read: u64,
    /// Set if the output has the sample, but has lost its manifest.
    pub unlisted: Option<Unreadable>,
}

/// Evidence that cannot say which files it was made from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unreadable {
    pub output: PathBuf,
    /// The name that it was made under.
    pub sample: String,
}

/// The samples whose files in that output an earlier launch has failed on.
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

    /// See [`Replaced::most_read`].
    pub fn most_read(&self, sample: &str) -> u64 {
        if self.0.contains(&Self::mark_of(sample)) { u64::MAX } else { Self::SMALL_BYTES }
    }

    fn mark_of(sample: &str) -> OsString {
        format!("{:016x}", xxh3_64(sample.as_bytes())).into()
    }
}

impl Replaced {
    /// The candidates, each with any reason why it cannot be taken, and apart from them those that cannot be read.
    pub fn examine(&self) -> Result<(Vec<Candidate>, Vec<Unreadable>)> {
        let (mut readable, mut unreadable) = (Vec::new(), Vec::from_iter(self.unlisted.clone()));
        for candidate @ Candidate { archived, sample, .. } in &self.candidates {
            if unless_trouble(archived.inventory().and_then(|_| archived.contents()))?.is_ok() {
                let flaw = unless_trouble(archived.check_is_whole(sample, self.most_read))?.err();
                let unfit = flaw.map(|it| format!("{it:#}")).or(self.unfit.clone());
                readable.push(candidate.clone().unfit_for(unfit));
            } else if candidate.has_same_rows() {
                unreadable
                    .push(Unreadable { output: archived.output.clone(), sample: sample.clone() });
            }
        }
        Ok((readable, unreadable))
    }
}

impl Unreadable {
    /// Refuses a `choice` that the output's provenance shows to be less than it, or that may be its rival. So
    /// many of the sample's files are `left`.
    pub fn check_yields_to(&self, choice: &Choice, left: usize) -> Result<()> {
        let was =
            Recorded::read(&self.output)?.into_inputs().remove(&self.sample).unwrap_or_default();
        let yields = match choice {
            Choice::Evidence(archived) if archived.inventory()?.files() > left => {
                let files = archived.contents()?.inputs();
                (files.len(), files.iter().map(|it| it.bytes).sum()) == (was.count, was.bytes)
            }
            _ => left >= was.count,
        };
        let (sample, output) = (&self.sample, self.output.display());
        ensure!(
            yields,
            "files of sample {sample} are gone, and its evidence in {output} is lost or damaged. Restore \
             either. To call it from what is left, move {output} elsewhere"
        );
        Ok(())
    }
}

/// Refuses to drop a CRAM file, or some windows, of a sample that has lost files. So many are `left`.
pub fn check_nothing_is_dropped(candidate: &Candidate, left: usize) -> Result<()> {
    if !candidate.has_same_rows()
        || !(candidate.has_unwanted_cram || candidate.has_unwanted_windows)
    {
        return Ok(());
    }
    // Evidence of format 1 names no file, and has had one at least.
    let gone = candidate.archived.inventory()?.files().max(1).saturating_sub(left);
    let (sample, output) = (&candidate.sample, candidate.archived.output.display());
    ensure!(
        gone == 0
            || !candidate.has_unwanted_cram
            || !cram::is_in(&candidate.archived.output, sample)?,
        "{gone} files of sample {sample} are gone, and --overwrite would delete its CRAM file in \
         {output}, which has their reads. Give --cram, or choose another --output with --reuse {output}"
    );
    ensure!(
        gone == 0 || !candidate.has_unwanted_windows,
        "{gone} files of sample {sample} are gone, and --overwrite would delete its evidence beyond \
         these targets in {output}. Choose another --output with --reuse {output}"
    );
    Ok(())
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
    Manifest::write(&study, samples)
}
