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

use super::{
    reuse::{Candidates, unless_trouble},
    work::Rows,
};
use crate::{
    archive::{Candidate, Choice},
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
            candidates.strangers =
                Self { sample: sample.name.clone(), names: strangers.map(name_of).collect() };
        }
    }
}

fn name_of(candidate: &Candidate) -> (PathBuf, String) {
    (candidate.archived.output.clone(), candidate.sample.clone())
}

fn other_names<'a>(
    sample: &Sample,
    candidates: &'a Candidates,
) -> impl Iterator<Item = &'a Candidate> {
    candidates.all().filter(|it| it.has_same_rows() && it.sample != sample.name)
}

/// Chooses among the `candidates` of a sample with these `sets` of rows. Strangers are taken out, unless a file is
/// left to compare or the user vouches for them. It refuses if that makes a difference.
pub fn choose(
    candidates: &mut Candidates,
    sets: &[RowSet],
    folders: &Folders,
    trust: &Trust,
) -> Result<Choice> {
    let Strangers { sample, names } = std::mem::take(&mut candidates.strangers);
    let doubt = if names.is_empty() { None } else { folder_in_doubt(sets, folders, trust)? };
    let Some(folder) = doubt else { return candidates.choose(sets, folders, trust) };
    let is_stranger = |it: &mut Candidate| names.contains(&name_of(it));
    let mut strangers = Vec::from_iter(candidates.own.candidates.extract_if(.., is_stranger));
    strangers.extend(candidates.named.extract_if(.., is_stranger));
    let refusal = |stranger: &Candidate| {
        let old =
            if stranger.sample == sample { "another patient's sample" } else { &stranger.sample };
        format!(
            "the files of sample {sample} are gone or have not come, and its rows are those that {old} had in {}. \
             If it is {old} under a new name, say so with --assume-unchanged {}",
            stranger.archived.output.display(),
            shell_word(&folder),
        )
    };
    if let Some(stranger) = strangers.first() {
        ensure!(candidates.all().any(Candidate::has_same_rows), refusal(stranger));
    }
    let choice = candidates.choose(sets, folders, trust)?;
    if let Choice::Evidence(chosen) = &choice {
        let chosen = candidates.find(chosen)?;
        for stranger in &strangers {
            let upsets = unless_trouble(stranger.would_upset(Some(chosen), sets, folders, trust))?;
            ensure!(
                !upsets.unwrap_or(!stranger.has_digest_of(chosen)),
                "{}. If it is not, leave that output out of --reuse, or move it elsewhere if this job would \
                 replace it. If you need its other samples, first reuse them in a new output",
                refusal(stranger)
            );
        }
    }
    Ok(choice)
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

/// The same for a sample that is `due`, and would be taken from an `output` that an `earlier` study has made.
pub fn check_reused(
    (output, earlier): (&Path, &Study),
    (study, sources): (&Study, &[Source]),
    due: &dyn Fn(u64) -> bool,
    folders: &Folders,
    trust: &Trust,
) -> Result<()> {
    let patients =
        HashMap::<_, _>::from_iter(earlier.samples.iter().map(|it| (&it.name, &it.patient)));
    let other_patient = |it: &Sample| patients.get(&it.name).filter(|old| ***old != it.patient);
    if study.samples.iter().all(|it| other_patient(it).is_none()) {
        return Ok(());
    }
    for own in sources.chunk_by(|a, b| a.group == b.group).filter(|it| due(it[0].group)) {
        let Some(mut rows) = Rows::joined(own)? else { continue };
        let sample = &study.samples[rows.sets[0].sample() as usize];
        if let Some(patient) = other_patient(sample)
            && let Some(folder) = folder_in_doubt(&rows.sets, folders, trust)?
            && let Ok(Choice::Evidence(chosen)) = unless_trouble(rows.choose(folders, trust))?
            && logstep_io::fs::resolve(&chosen.output)? == logstep_io::fs::resolve(output)?
            && rows.candidates.find(&chosen)?.sample == sample.name
        {
            bail!(
                "the files of sample {} are gone or have not come, and {} has it as patient {patient}'s. \
                 If only that name was wrong, say so with --assume-unchanged {}",
                sample.name,
                output.display(),
                shell_word(folder)
            );
        }
    }
    Ok(())
}

/// The folder of some `sets` of rows, unless a file is left to compare or the user vouches for it.
fn folder_in_doubt(sets: &[RowSet], folders: &Folders, trust: &Trust) -> Result<Option<PathBuf>> {
    let folder = folders.root().join(RowSet::common_folder(sets));
    let folder = if folder.as_os_str().is_empty() { Path::new(".") } else { &folder };
    let is_clear = std::path::absolute(folder)?.ancestors().any(|it| trust.assumes(it))
        || !RowSet::files_left(sets, folders)?.is_empty();
    Ok((!is_clear).then(|| folder.to_owned()))
}
