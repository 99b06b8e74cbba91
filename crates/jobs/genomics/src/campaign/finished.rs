//! Judging a finished campaign by its own output, which says what each sample was made from.
//!
//! The listings of the job cannot always do that: they may name evidence that has been deleted or
//! replaced since.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use logstep_api::{Changed, parallel, print_line};

use super::{
    replaced::Replaced,
    reuse::{Candidates, unless_trouble},
};
use crate::{
    Options,
    archive::{Candidate, Catalogue, Choice},
    sheet::{Folders, RowSet, Sheet},
    study::{Sample, Study},
};

/// Samples that are checked at once. On a network file system each mostly waits.
const THREADS: usize = 8;

/// Fails with [`Changed`] unless the evidence in `output` stands for every sample of the sheet.
pub fn check_samples(
    (sheet, study): (&Sheet, &Study),
    options: &Options,
    output: &Path,
    folders: &Folders,
) -> Result<()> {
    let outputs = [PathBuf::from(output)];
    let catalogue = unless_trouble(Catalogue::open(&outputs, Some(study)))?;
    let catalogue = catalogue.map_err(|why| Changed(vec![why.root_cause().to_string()]))?;
    let check = |sample: &Sample, sets: &[RowSet]| {
        let found = catalogue.find_by_name(sample, options.cram);
        if found.is_empty() {
            return Ok(Some(format!("sample {} is new", sample.name)));
        }
        change_in(sample, sets, found, options, folders)
    };
    let all_sets = sheet.row_sets();
    let sets = all_sets.chunk_by(|a, b| a.sample() == b.sample());
    let samples = Vec::from_iter(study.samples.iter().zip(sets));
    let found = parallel::map_on(THREADS, &samples, |&(sample, sets)| check(sample, sets));
    let changes: Vec<_> = found.into_iter().filter_map(Result::transpose).collect::<Result<_>>()?;
    ensure!(changes.is_empty(), Changed(changes));

    let is_gone = |(_, sets): &(_, &[RowSet])| {
        RowSet::files_left(sets, folders).is_ok_and(|it| it.is_empty())
    };
    let gone = samples.iter().zip(parallel::map_on(THREADS, &samples, is_gone)).filter(|it| it.1);
    if let [first, others @ ..] = &Vec::from_iter(gone.map(|((sample, _), _)| &sample.name))[..] {
        let others =
            if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        print_line(&format!(
            "logstep: warning: the files of sample {first}{others} are gone, so the work stands as it was read"
        ));
    }
    Ok(())
}

/// How a `sample` that has these `sets` of rows has changed since the evidence that was `found` for it.
pub fn change_in(
    sample: &Sample,
    sets: &[RowSet],
    found: Vec<Candidate>,
    options: &Options,
    folders: &Folders,
) -> Result<Option<String>> {
    let output = found.first().map(|it| it.archived.output.clone()).unwrap_or_default();
    // What `--reuse` has let pass, such as files that are gone, is no change.
    let candidates = match options.reuse.is_empty() {
        true => Candidates {
            own: Replaced { candidates: found, ..Replaced::default() },
            ..Candidates::default()
        },
        false => Candidates { named: found, ..Candidates::default() },
    };
    let changed = format!("sample {} has changed since {} was made", sample.name, output.display());
    let stands = candidates.choose(sets, folders, &options.trust).and_then(|choice| match choice {
        Choice::Evidence(archived) => {
            archived.checked_contents(sets, folders, &options.trust, None).map(|_| true)
        }
        Choice::Reads(_) => Ok(false),
    });
    Ok(match unless_trouble(stands)? {
        Ok(stands) => (!stands).then_some(changed),
        Err(error) => Some(format!("{changed}: {error:#}")),
    })
}
