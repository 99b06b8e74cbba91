//! The folders that `--overwrite` has kept beside an output, as witnesses of lost files.
//!
//! A sample that has been dropped is in no output. If it is put back, only such a folder shows that its pattern once
//! found more. It can refuse the sample, and never supplies it.

use std::{
    fs, io,
    path::{Path, PathBuf},
    slice,
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Trust, parallel};

use super::{
    gone::{Project, THREADS},
    reuse::{Candidates, compare_despite_damage, unless_trouble},
};
use crate::{
    archive::{Candidate, Catalogue, Comparison},
    sheet::{Files, RowSet, Sheet},
    study::Sample,
};

/// What follows an output's name in that of a kept folder.
pub const INFIX: &str = ".replaced-";

/// One of them.
struct Kept<'a> {
    catalogue: Catalogue,
    /// The output that has taken its place, as the command spells it.
    successor: &'a Path,
}

/// Those of any output in a `parent` folder, ascending.
pub fn all_in(parent: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(parent.join(".")).into_iter().flatten().flatten();
    let names = entries.map(|it| it.file_name()).filter(|it| it.to_string_lossy().contains(INFIX));
    let mut kept = Vec::from_iter(names.map(|it| parent.join(it)));
    kept.sort();
    kept
}

/// Refuses any of the `samples` whose rows found more when a kept folder was made. An output that has the same rows,
/// among a sample's `candidates`, is the later word on them.
pub fn check_none_is_lost(
    (sheet, samples): (&Sheet, &[Sample]),
    candidates: &[Candidates],
    project @ Project { options, .. }: Project,
) -> Result<()> {
    let mut kept = Vec::new();
    for output in options.reuse.iter().chain([&options.output]) {
        kept.extend(Kept::beside(output)?);
    }
    if kept.is_empty() {
        return Ok(());
    }
    let check = |((sample, sets), candidates): &((&Sample, Vec<RowSet>), &Candidates)| {
        let has_later_word = |output: &Path| {
            candidates.all.iter().any(|it| it.archived.output == output && it.has_same_rows())
        };
        let heard = kept.iter().filter(|it| sample.pin.is_none() && !has_later_word(it.successor));
        let witnesses = Vec::from_iter(heard.flat_map(|it| it.catalogue.find(sample, false)));
        check_against(&witnesses, (&sample.name, sets), project)
    };
    let all = Vec::from_iter(samples.iter().zip(sheet.sets_by_sample()).zip(candidates));
    let checked = parallel::map_on(THREADS, &all, check).into_iter().collect::<Result<()>>();
    checked.with_context(|| project.sheet.display().to_string())
}

fn check_against(
    witnesses: &[Candidate],
    (sample, sets): (&str, &[RowSet]),
    project @ Project { folders, .. }: Project,
) -> Result<()> {
    if witnesses.is_empty() {
        return Ok(());
    }
    // Rows that find nothing are refused as they are listed, unless their work is saved.
    let Ok(files) = unless_trouble(Files::find(sets, folders))? else { return Ok(()) };
    let trust = Trust { dates: true, ..Trust::default() };
    for witness in witnesses {
        let comparison =
            if_readable(compare_despite_damage(witness, (sets, &files), folders, &trust))?;
        // A folder is often kept because all its files were the wrong ones.
        ensure!(
            comparison != Some(Comparison::Lost { has_some: true }),
            project.has_lost_files(sample, &witness.archived.output)
        );
    }
    Ok(())
}

impl<'a> Kept<'a> {
    fn beside(successor: &'a Path) -> Result<Vec<Self>> {
        let real = logstep_io::fs::resolve(successor).unwrap_or_else(|_| successor.to_owned());
        let prefix = format!("{}{INFIX}", real.display());
        let mut kept = Vec::new();
        for folder in all_in(&real.with_file_name("")) {
            if folder.to_string_lossy().starts_with(&prefix) {
                let catalogue = if_readable(Catalogue::open(slice::from_ref(&folder), None))?;
                kept.extend(catalogue.map(|catalogue| Self { catalogue, successor }));
            }
        }
        Ok(kept)
    }
}

/// The user has not named a kept folder, so one that is damaged or closed to them says nothing.
fn if_readable<T>(result: Result<T>) -> Result<Option<T>> {
    let is_closed = |it: &io::Error| it.kind() == io::ErrorKind::PermissionDenied;
    match result {
        Err(error) if error.chain().any(|it| it.downcast_ref().is_some_and(is_closed)) => Ok(None),
        result => Ok(unless_trouble(result)?.ok()),
    }
}
