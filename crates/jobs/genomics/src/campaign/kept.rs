//! The folders that `--overwrite` has kept beside an output, and the outputs before it, as witnesses of lost files.
//!
//! A sample that has been dropped is in no output that the command names. If it is put back, only such a folder shows that its pattern once
//! found more. It can refuse the sample, and never supplies it.

use std::{
    fs, io,
    path::{Path, PathBuf},
    slice,
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Trust, parallel};
use logstep_io::fs::unreadable;

use super::{
    gone::{Project, THREADS},
    lineage::Lineage,
    reuse::{Candidates, compare_despite_damage},
};
use crate::{
    archive::{Candidate, Catalogue, Comparison, Manifest, unless_trouble},
    sheet::{Files, RowSet, Sheet},
    study::Sample,
};

/// What follows an output's name in that of a kept folder.
pub const INFIX: &str = ".replaced-";

/// Those of any output in a `parent` folder, ascending.
pub fn all_in(parent: &Path) -> Result<Vec<PathBuf>> {
    let list = || {
        fs::read_dir(parent.join("."))?
            .map(|it| Ok(it?.file_name()))
            .collect::<io::Result<Vec<_>>>()
    };
    let names = if_readable(list().with_context(|| unreadable(parent)))?.unwrap_or_default();
    let names = names.into_iter().filter(|it| it.to_string_lossy().contains(INFIX));
    let mut kept = Vec::from_iter(names.map(|it| parent.join(it)));
    kept.sort();
    Ok(kept)
}

/// Refuses any of the `samples` whose rows found more when a kept folder was made, or an output of the [`Lineage`]. An
/// output that has the same rows, among a sample's `candidates`, is the later word on them.
pub fn check_none_is_lost(
    (sheet, samples): (&Sheet, &[Sample]),
    candidates: &[Candidates],
    project @ Project { options, .. }: Project,
) -> Result<()> {
    let named = options.reuse.iter().chain([&options.output]).map(|it| Ok((it, beside(it)?)));
    let named = named.collect::<Result<Vec<_>>>()?;
    let earlier = Lineage::of(options)?.outputs;
    if earlier.is_empty() && named.iter().all(|(_, kept)| kept.is_empty()) {
        return Ok(());
    }
    let all = samples.iter().zip(sheet.sets_by_sample()).zip(candidates);
    let all = Vec::from_iter(all.filter(|((sample, _), _)| sample.pin.is_none()));
    let without_word_in = |is_heard: &dyn Fn(&Path) -> bool| {
        let is_word = |it: &Candidate| is_heard(&it.archived.output) && it.has_same_rows();
        let rest = all.iter().filter(|(_, candidates)| !candidates.all.iter().any(is_word));
        Vec::from_iter(rest.map(|((sample, sets), _)| (*sample, &sets[..])))
    };
    for (output, kept) in named {
        let samples = without_word_in(&|it| it == output);
        kept.iter().try_for_each(|it| check_folder(it, &samples, project))?;
    }
    let samples = without_word_in(&|_| true);
    for output in earlier {
        beside(&output)?.iter().try_for_each(|it| check_folder(it, &samples, project))?;
        if if_readable(Manifest::is_in(&output))? == Some(true) {
            check_folder(&output, &samples, project)?;
        } else if if_readable(output.try_exists().with_context(|| unreadable(&output)))?
            == Some(true)
        {
            let check = |it: &(&Sample, _)| check_folder(&output.join(&it.0.name), &[*it], project);
            parallel::map_on(THREADS, &samples, check).into_iter().collect::<Result<()>>()?;
        }
    }
    Ok(())
}

/// Holds some `samples`, each with its rows, against one `folder`.
fn check_folder(
    folder: &PathBuf,
    samples: &[(&Sample, &[RowSet])],
    project: Project,
) -> Result<()> {
    let open = || if_readable(Catalogue::open(slice::from_ref(folder)));
    let Some(catalogue) = (if samples.is_empty() { None } else { open()? }) else { return Ok(()) };
    let check = |&(sample, sets): &(&Sample, &[RowSet])| {
        check_against(&catalogue.find(sample, false), (&sample.name, sets), project)
    };
    let checked = parallel::map_on(THREADS, samples, check).into_iter().collect::<Result<()>>();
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

/// Those of one `output`.
fn beside(output: &Path) -> Result<Vec<PathBuf>> {
    let real = logstep_io::fs::resolve(output).unwrap_or_else(|_| output.to_owned());
    let (prefix, mut kept) =
        (format!("{}{INFIX}", real.display()), all_in(&real.with_file_name(""))?);
    kept.retain(|it| it.to_string_lossy().starts_with(&prefix));
    Ok(kept)
}

/// The user has not named such a folder, so one that is damaged or closed to them says nothing.
pub fn if_readable<T>(result: Result<T>) -> Result<Option<T>> {
    let is_closed = |it: &io::Error| it.kind() == io::ErrorKind::PermissionDenied;
    match result {
        Err(error) if error.chain().any(|it| it.downcast_ref().is_some_and(is_closed)) => Ok(None),
        result => Ok(unless_trouble(result)?.ok()),
    }
}
