//! Judging a finished campaign by its own output, which says what each sample was made from.
//!
//! The listings of the job cannot always do that: they may name evidence that has been deleted or
//! replaced since.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Changed, parallel, print_line};
use logstep_io::fs::unreadable;

use super::{
    replaced::Replaced,
    reuse::{Candidates, unless_trouble},
    reused_folders::outputs_to_reuse,
};
use crate::{
    Options,
    archive::{Candidate, Catalogue, Choice, Manifest, provenance::Recorded},
    sheet::{Folders, RowSet, Sheet},
    study::{Sample, Study},
};

/// Samples that are checked at once. On a network file system each mostly waits.
const THREADS: usize = 8;

/// Fails with [`Changed`] unless the evidence in `output` is what the job would choose for every sample of
/// the sheet.
pub fn check_samples(
    (sheet, study): (&Sheet, &Study),
    options: &Options,
    output: &Path,
    folders: &Folders,
) -> Result<()> {
    let outputs = [PathBuf::from(output)];
    let catalogue = unless_trouble(Catalogue::open(&outputs, Some(study)))?;
    let catalogue = catalogue.map_err(|why| Changed(vec![why.root_cause().to_string()]))?;
    let recorded = Recorded::read(output)?;
    let mut uncompared = Vec::new();
    let all = outputs_to_reuse(study, options, &BTreeSet::new())?;
    let left = BTreeSet::from_iter(those_left(all.clone())?);
    for named in all {
        // One that is gone, and that the job never had, may be meant to correct it. It is refused below.
        let is_known = match left.contains(&named) {
            true => recorded.was_compared_with(&named)?,
            false => recorded.may_have_reused(&named, &options.reuse),
        };
        uncompared.extend((!is_known).then_some(named));
    }
    let uncompared = Catalogue::open(&uncompared, None)?;
    // What `--reuse` has let pass, or would, is no change.
    let may_lose_files = recorded.had_reuse() || !options.reuse.is_empty();
    let check = |sample: &Sample, sets: &[RowSet]| {
        let found = catalogue.find_by_name(sample, options.cram);
        if found.is_empty() {
            return Ok(Some(format!("sample {} is new", sample.name)));
        }
        // An upgrade alone is no change.
        if options.replaces.is_some()
            && recorded.has_mixed_callers()
            && let Err(why) = found[0].maker.check(&format!("sample {}", sample.name), options)
        {
            return Ok(Some(why.to_string()));
        }
        let named = uncompared.find(sample, options.cram);
        change_in(sample, output, is_chosen(found, named, may_lose_files, sets, options, folders))
    };
    let all_sets = sheet.row_sets();
    let sets = all_sets.chunk_by(|a, b| a.sample() == b.sample());
    let samples = Vec::from_iter(study.samples.iter().zip(sets));
    let found = parallel::map_on(THREADS, &samples, |&(sample, sets)| check(sample, sets));
    let changes: Vec<_> = found.into_iter().filter_map(Result::transpose).collect::<Result<_>>()?;
    ensure!(changes.is_empty(), Changed(changes));

    let is_gone = |(_, sets): &(_, &[RowSet])| Ok(RowSet::files_left(sets, folders)?.is_empty());
    let are_gone =
        parallel::map_on(THREADS, &samples, is_gone).into_iter().collect::<Result<Vec<_>>>()?;
    let gone = samples.iter().zip(are_gone).filter(|it| it.1);
    if let [first, others @ ..] = &Vec::from_iter(gone.map(|((sample, _), _)| &sample.name))[..] {
        let others =
            if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        print_line(&format!(
            "logstep: warning: the files of sample {first}{others} are gone, so the work stands as it was read"
        ));
    }
    Ok(())
}

/// How the evidence of a `sample` in a `folder` differs from what its `sets` of rows name, if it does.
pub fn difference(
    folder: &Path,
    sample: &Sample,
    sets: &[RowSet],
    options: &Options,
    folders: &Folders,
) -> Result<Option<String>> {
    let held = Catalogue::open(&[folder.to_owned()], None)?.find_by_name(sample, options.cram);
    let may_lose_files = !options.reuse.is_empty();
    change_in(sample, folder, is_chosen(held, Vec::new(), may_lose_files, sets, options, folders))
}

/// Those of some `outputs` that are still there. A finished job can do without what it has reused.
fn those_left(outputs: Vec<PathBuf>) -> Result<Vec<PathBuf>> {
    let left = |output: &PathBuf| Ok(Manifest::is_in(output)?.then(|| output.clone()));
    parallel::map(&outputs, left).into_iter().filter_map(Result::transpose).collect()
}

/// Whether the choice among some evidence that is `held` already, and any `others`, falls on the first. The
/// sample has these `sets` of rows. Unless it `may_lose_files`, they must all be there or all be gone.
fn is_chosen(
    mut held: Vec<Candidate>,
    others: Vec<Candidate>,
    may_lose_files: bool,
    sets: &[RowSet],
    Options { trust, .. }: &Options,
    folders: &Folders,
) -> Result<bool> {
    // Nothing is dropped by asking.
    held.iter_mut().for_each(|it| (it.has_unwanted_cram, it.has_unwanted_windows) = (false, false));
    let mut named = Vec::new();
    for other in others {
        let path = other.archived.path();
        named.extend(path.try_exists().with_context(|| unreadable(&path))?.then_some(other));
    }
    if may_lose_files && named.is_empty() {
        named.clone_from(&held);
    }
    let candidates = Candidates {
        named,
        own: Replaced { candidates: held, ..Replaced::default() },
        ..Candidates::default()
    };
    match candidates.choose(sets, folders, trust)? {
        Choice::Evidence(chosen) if candidates.is_own(&chosen) => {
            chosen.checked_contents(sets, folders, trust, None).map(|_| true)
        }
        _ => Ok(false),
    }
}

/// How a `sample` has changed since an `output` was made, given whether its evidence there [`is_chosen`].
fn change_in(sample: &Sample, output: &Path, is_chosen: Result<bool>) -> Result<Option<String>> {
    let changed = format!("sample {} has changed since {} was made", sample.name, output.display());
    Ok(match unless_trouble(is_chosen)? {
        Ok(is_chosen) => (!is_chosen).then_some(changed),
        Err(error) => Some(format!("{changed}: {error:#}")),
    })
}
