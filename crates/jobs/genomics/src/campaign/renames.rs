//! Telling a corrected name from a path that has been used again.
//!
//! Once a sample's files are gone, only its rows find its evidence. But a folder for uploads may have held another
//! sample's reads before, and be empty because the new ones are late.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use logstep_api::{Source, Trust, shell_word};
use serde::{Deserialize, Serialize};

use super::{reuse::Candidates, work::Rows};
use crate::{
    archive::Candidate,
    sheet::{Folders, RowSet},
    study::{Sample, Study},
};

/// The evidence of a sample's rows that nothing in the sheet ties to it.
#[derive(Default, Serialize, Deserialize)]
pub struct Strangers {
    sample: String,
    /// Each by its output, and the name that it has there.
    names: Vec<(PathBuf, String)>,
}

impl Strangers {
    /// Finds them among the candidates of `all` the `samples`. A name that is still in the sheet is no stranger
    /// if both have other rows than they had, as after a swap. The same patient is no tie, since one may have several samples.
    pub fn mark(samples: &[Sample], all: &mut [Candidates]) {
        let is_swapped = |(sample, candidates): (&Sample, &Candidates)| {
            let is_known =
                candidates.all().any(|it| it.sample == sample.name && !it.has_same_rows());
            // The patient has gone with either the name or the rows.
            let is_known = is_known && candidates.all().any(|it| !it.has_other_patient);
            (sample.name.clone(), is_known && other_names(sample, candidates).next().is_some())
        };
        let is_swapped = HashMap::<_, _>::from_iter(samples.iter().zip(&*all).map(is_swapped));
        for (sample, candidates) in samples.iter().zip(all) {
            let is_stranger = |old: &&Candidate| match old.sample == sample.name {
                true => old.has_other_patient,
                false => !(is_swapped[&sample.name] && is_swapped.get(&old.sample) == Some(&true)),
            };
            let strangers = candidates.all().filter(|it| it.has_same_rows()).filter(is_stranger);
            let names = strangers.map(|it| (it.archived.output.clone(), it.sample.clone()));
            candidates.strangers = Self { sample: sample.name.clone(), names: names.collect() };
        }
    }
}

fn other_names<'a>(
    sample: &Sample,
    candidates: &'a Candidates,
) -> impl Iterator<Item = &'a Candidate> {
    candidates.all().filter(|it| it.has_same_rows() && it.sample != sample.name)
}

/// Takes the strangers out of the `candidates` of a sample with these `sets` of rows, unless a file is left to compare
/// or the user vouches for them. It refuses if no other evidence has those rows.
pub fn drop_strangers(
    candidates: &mut Candidates,
    sets: &[RowSet],
    folders: &Folders,
    trust: &Trust,
) -> Result<()> {
    let Strangers { sample, names } = std::mem::take(&mut candidates.strangers);
    let is_stranger =
        |it: &Candidate| names.contains(&(it.archived.output.clone(), it.sample.clone()));
    let Some(stranger) = candidates.all().find(|it| is_stranger(it)) else { return Ok(()) };
    let Some(folder) = folder_in_doubt(sets, folders, trust)? else { return Ok(()) };
    let old = if stranger.sample == sample { "another patient's sample" } else { &stranger.sample };
    ensure!(
        candidates.all().any(|it| it.has_same_rows() && !is_stranger(it)),
        "the files of sample {sample} are gone or have not come, and its rows are those that {old} had in {}. \
         If it is {old} under a new name, say so with --assume-unchanged {}",
        stranger.archived.output.display(),
        shell_word(folder),
    );
    candidates.named.retain(|it| !is_stranger(it));
    candidates.own.candidates.retain(|it| !is_stranger(it));
    Ok(())
}

/// Refuses to give a sample that the `saved` work has under one patient to another, on the same terms.
pub fn check_patients(
    saved: &Study,
    (study, sources): (&Study, &[Source]),
    folders: &Folders,
    trust: &Trust,
) -> Result<()> {
    let saved = HashMap::<_, _>::from_iter(saved.samples.iter().map(|it| (&it.name, it)));
    for (sample, own) in study.samples.iter().zip(sources.chunk_by(|a, b| a.group == b.group)) {
        let is_taken_over = |old: &&&Sample| {
            old.patient != sample.patient && old.paths.as_written == sample.paths.as_written
        };
        let Some(old) = saved.get(&sample.name).filter(is_taken_over) else { continue };
        let mut sets = Vec::new();
        for source in own {
            sets.extend(postcard::from_bytes::<Rows>(&source.data)?.sets);
        }
        if let Some(folder) = folder_in_doubt(&sets, folders, trust)? {
            bail!(
                "the files of sample {} are gone or have not come, and the job has had it as patient {}'s. \
                 If only that name was wrong, say so with --assume-unchanged {}",
                sample.name,
                old.patient,
                shell_word(folder)
            );
        }
    }
    Ok(())
}

/// The folder of some `sets` of rows, unless a file is left to compare or the user vouches for it.
pub fn folder_in_doubt(
    sets: &[RowSet],
    folders: &Folders,
    trust: &Trust,
) -> Result<Option<PathBuf>> {
    let folder = folders.root().join(RowSet::common_folder(sets));
    let folder = if folder.as_os_str().is_empty() { Path::new(".") } else { &folder };
    let is_clear = std::path::absolute(folder)?.ancestors().any(|it| trust.assumes(it))
        || !RowSet::files_left(sets, folders)?.is_empty();
    Ok((!is_clear).then(|| folder.to_owned()))
}
