//! Judging a finished campaign by its own output, which says what each sample was made from.
//!
//! The listings of the job cannot always do that: they may name evidence that has been deleted or
//! replaced since, or reads where the sheet now names their evidence.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use logstep_api::{Changed, parallel};

use super::{gone::Project, key::Keys};
use crate::{
    archive::{Candidate, Catalogue, Comparison, provenance::Recorded, unless_trouble},
    maker,
    sheet::{RowSet, Sheet},
    study::{Sample, Study},
};

/// Samples that are checked at once. On a network file system each mostly waits.
const THREADS: usize = 8;

/// Fails with [`Changed`] unless the evidence in `output` is what the sheet names for every sample.
pub fn check_samples(
    (sheet, study): (&Sheet, &Study),
    output: &Path,
    project: Project,
) -> Result<()> {
    let catalogue = unless_trouble(Catalogue::open(&[output.to_owned()]))?;
    let catalogue = catalogue.map_err(|why| Changed(vec![why.root_cause().to_string()]))?;
    let (options, keys) = (project.options, Keys::new(study, project.options));
    // An upgrade alone is no change, unless no more is at stake than reading a gVCF again.
    let may_unmix = options.replaces.is_some()
        && !options.mix_callers
        && Recorded::read(output)?.has_mixed_callers();
    let check = |(sample, sets): &(&Sample, Vec<RowSet>)| {
        let Some(held) = catalogue.find_by_name(sample, options.cram).pop() else {
            return Ok(Some(format!("sample {} is new", sample.name)));
        };
        if let Some(misfit) = keys.misfit(sample, &held, &catalogue)? {
            return Ok(Some(misfit.into_difference().to_string()));
        }
        let to_read = maker::reason_to_read_again(&held.maker, sample);
        if to_read.is_some() && options.replaces.is_some() {
            return Ok(to_read);
        }
        match maker::check(&held.maker, &format!("sample {}", sample.name), options) {
            Err(why) if may_unmix => Ok(Some(why.to_string())),
            _ => difference(&held, sample, sets, project),
        }
    };
    let samples = Vec::from_iter(study.samples.iter().zip(sheet.sets_by_sample()));
    let found = parallel::map_on(THREADS, &samples, check);
    let changes = found.into_iter().filter_map(Result::transpose).collect::<Result<Vec<_>>>();
    let mut changes = changes.with_context(|| project.sheet.display().to_string())?;
    // Samples that were made alike differ alike.
    changes.dedup();
    ensure!(changes.is_empty(), Changed(changes));
    Ok(())
}

/// How the evidence that a folder has `held` under a `sample`'s name differs from what the sheet names, if it does. It
/// fails if the sample's `sets` of rows have lost files.
pub fn difference(
    held: &Candidate,
    sample: &Sample,
    sets: &[RowSet],
    project @ Project { folders, options, .. }: Project,
) -> Result<Option<String>> {
    let (name, output) = (&sample.name, &held.archived.output);
    let changed = format!("sample {name} has changed since {} was made", output.display());
    if sample.pin.is_some() {
        return Ok((!held.has_id).then_some(changed));
    }
    let files = project.files(name, sets, std::slice::from_ref(held))?;
    Ok(match unless_trouble(held.compare((sets, &files), folders, &options.trust, true))? {
        Ok(Comparison::Lost { has_some: true }) => return Err(project.has_lost_files(name, output)),
        // Other evidence may show that a mix-up has been put right.
        Ok(Comparison::Lost { has_some: false }) => {
            Some(format!("{changed}: {}", project.has_lost_files(name, output)))
        }
        Ok(comparison) => (!held.stands_for(comparison)).then_some(changed),
        Err(error) => Some(format!("{changed}: {error:#}")),
    })
}
