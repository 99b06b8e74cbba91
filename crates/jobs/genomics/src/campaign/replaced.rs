//! A sample's evidence in the output that `--overwrite` is to replace.
//!
//! The user has not named that output, and expects a run from scratch. So its evidence is taken only if
//! such a run would make the same, or could not be made. But the output is about to be deleted, and may
//! be all that is left of some reads. Whatever would lose those is refused.

use std::{collections::HashSet, ffi::OsString, fs};

use anyhow::{Result, bail, ensure};
use logstep_api::{Context, Trust};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::reuse::unless_trouble;
use crate::{
    Options,
    archive::{self, Archived, Candidate, Choice},
    sheet::{Folders, RowSet},
};

/// What that output has for one sample.
#[derive(Default, Serialize, Deserialize)]
pub struct Replaced {
    pub candidates: Vec<Candidate>,
    /// Why the sample must be aligned again, even if its files are unchanged.
    pub unfit: Option<String>,
    /// Its files of up to so many bytes are read before they are chosen, in case they are damaged.
    pub most_read: u64,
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
    /// The evidence that stands for the sample which has these `sets` of rows, if any does. If the sample
    /// `is_named` by `--reuse` too, that decides what lost files mean.
    pub fn choose(
        &self,
        sets: &[RowSet],
        folders: &Folders,
        trust: &Trust,
        is_named: bool,
    ) -> Result<Option<Archived>> {
        let (mut usable, mut unfit) = (Vec::new(), self.unfit.clone());
        let left = match self.candidates[..] {
            [] => return Ok(None),
            _ => RowSet::files_left(sets, folders)?.len(),
        };
        for candidate in &self.candidates {
            let Ok(files) = unless_trouble(candidate.archived.inventory())? else { continue };
            let whole = candidate.archived.check_is_whole(&candidate.sample, self.most_read);
            if let Err(loss) = unless_trouble(whole)? {
                unfit = Some(format!("{loss:#}"));
            }
            // Evidence of format 1 names no file, and has had one at least.
            let gone = files.files().max(1).saturating_sub(left);
            if gone > 0 && candidate.has_same_rows() {
                check_nothing_is_lost(candidate, gone)?;
                if is_named {
                    return Ok(None);
                }
                check_may_stand(candidate, gone, unfit.as_deref(), sets, folders)?;
            }
            usable.push(candidate.clone());
        }
        // Files need not be read only to be aligned in any case.
        let trust = Trust { dates: trust.dates || unfit.is_some(), ..trust.clone() };
        match unless_trouble(archive::choose(&usable, sets, folders, &trust))? {
            Ok(Choice::Evidence(archived)) if unfit.is_none() => Ok(Some(archived)),
            Err(error) if !is_named => Err(error),
            _ => Ok(None),
        }
    }
}

/// Refuses to delete a CRAM file, or some windows, that are all that is left of so many files that are `gone`.
fn check_nothing_is_lost(candidate: &Candidate, gone: usize) -> Result<()> {
    let (sample, output) = (&candidate.sample, candidate.archived.output.display());
    ensure!(
        !candidate.has_unwanted_cram,
        "{gone} files of sample {sample} are gone, and --overwrite would delete its CRAM file in \
         {output}, which has their reads. Give --cram, or choose another --output with --reuse {output}"
    );
    ensure!(
        !candidate.has_unwanted_windows,
        "{gone} files of sample {sample} are gone, and --overwrite would delete its evidence beyond \
         these targets in {output}. Choose another --output with --reuse {output}"
    );
    Ok(())
}

/// Refuses unless evidence that was made from so many files that are `gone` plainly stands for the sample.
fn check_may_stand(
    candidate: &Candidate,
    gone: usize,
    unfit: Option<&str>,
    sets: &[RowSet],
    folders: &Folders,
) -> Result<()> {
    const WITHOUT: &str = "To call it from the files that are there, name them one by one in the \
                           sheet, or with other wildcards";
    let (sample, output) = (&candidate.sample, candidate.archived.output.display());
    let loss = format!(
        "{gone} files of sample {sample} are gone, and --overwrite would delete what {output} has of them"
    );
    if let Some(why) = unfit {
        bail!("{loss}. That cannot be reused, since {why}. Restore the files. {WITHOUT}");
    }
    // A purge or a missing mount looks just like the deletion of a bad lane.
    let lanes = sets.iter().try_for_each(|set| set.lanes(folders).map(drop));
    ensure!(
        unless_trouble(lanes)?.is_err(),
        "{loss}. Restore them, or keep the sample as it is with --reuse {output}. {WITHOUT}"
    );
    Ok(())
}
