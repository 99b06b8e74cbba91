//! Holding each sample's choice against the folders that are kept beside the output, or beside or in one that is reused.
//!
//! They are no inputs, since users are told to remove them. But one may have the only record of a correction. An
//! output that has the sample's rows has been held against the folders from before it, and speaks for those.

use std::{path::PathBuf, slice};

use anyhow::{Result, ensure};
use logstep_api::{Kept, Plan, Source, Trust, parallel, shell_word};

use super::{plan, reuse::unless_trouble, reused_folders::is_destination, work::Rows};
use crate::{
    Options,
    archive::{Candidate, Catalogue, Choice},
    cram,
    sheet::{Folders, RowSet},
    study::Sample,
};

/// Samples that are checked at once. Each may take some megabytes.
const THREADS: usize = 8;

/// What a kept folder has of a sample.
enum Trace {
    Evidence(Box<Candidate>),
    /// Perhaps a file in this folder that does not say what it was made from.
    Unknown(PathBuf),
}

/// What a sample would be made from.
struct Intent<'a> {
    sample: &'a Sample,
    sets: &'a [RowSet],
    /// Without any, it is aligned.
    chosen: Option<&'a Candidate>,
    folders: &'a Folders,
    trust: &'a Trust,
}

/// See [`Job::check_against_kept`](logstep_api::Job::check_against_kept).
pub fn check(
    plan: &Plan,
    due: &(dyn Fn(u64) -> bool + Sync),
    kept: &[Kept],
    folders: &Folders,
    options: &Options,
) -> Result<()> {
    let (study, trust) = (plan::study_in(&plan.data)?, &options.trust);
    let catalogues = parallel::map(kept, catalogue_of);
    let own_destinations =
        Vec::from_iter(options.reuse.iter().filter(|it| is_destination(it, options)));
    let check = |sources: &&[Source]| {
        let Some(mut rows) = Rows::joined(sources)? else { return Ok(()) };
        let sample = &study.samples[rows.sets[0].sample() as usize];
        let is_in_own = rows.candidates.own.candidates.iter().any(Candidate::has_same_rows);
        let is_in_output = |Kept { beside, .. }: &Kept| {
            let Some(output) = beside else { return is_in_own };
            let is_of_it =
                |it: &Candidate| it.archived.output.ancestors().take(2).any(|it| it == output);
            // The folders that the job has delivered itself are no candidates, since its output has the same.
            is_in_own && own_destinations.contains(&output)
                || rows.candidates.named.iter().any(|it| is_of_it(it) && it.has_same_rows())
        };
        let mut traces = Vec::new();
        for (folder, catalogue) in kept.iter().zip(&catalogues) {
            if folder.is_later || !is_in_output(folder) {
                let found = Trace::all_of(sample, folder, catalogue.as_ref()).into_iter();
                traces.extend(found.filter(|it| !it.is_among(&rows)));
            }
        }
        if traces.is_empty() {
            return Ok(());
        }
        // The listing refuses it too.
        let Ok(choice) = unless_trouble(rows.choose(folders, trust))? else { return Ok(()) };
        let chosen = match &choice {
            Choice::Evidence(archived) => Some(rows.candidates.find(archived)?),
            Choice::Reads(_) => None,
        };
        let intent = Intent { sample, sets: &rows.sets, chosen, folders, trust };
        traces.iter().try_for_each(|trace| intent.check_against(trace))
    };
    let groups = plan.sources.chunk_by(|a, b| a.group == b.group).filter(|it| due(it[0].group));
    parallel::map_on(THREADS, &Vec::from_iter(groups), check).into_iter().collect()
}

/// That of a shelf leaves out the folders that cannot be read.
fn catalogue_of(Kept { path, shelved, .. }: &Kept) -> Option<Catalogue> {
    let open = |folder: &PathBuf| Catalogue::open(slice::from_ref(folder), None).ok();
    if shelved.is_empty() {
        return open(path);
    }
    let readable = parallel::map(shelved, |it| open(it).map(|_| it.clone()));
    Catalogue::open(&Vec::from_iter(readable.into_iter().flatten()), None).ok()
}

impl Trace {
    /// A `folder` has no `catalogue` if that cannot be read.
    fn all_of(sample: &Sample, folder: &Kept, catalogue: Option<&Catalogue>) -> Vec<Self> {
        let Some(found) = catalogue.map(|it| it.find(sample, false)) else {
            return vec![Self::Unknown(folder.path.clone())];
        };
        let ([cram, _], own) = (cram::names(&sample.name), folder.path.join(&sample.name));
        if found.is_empty() && folder.shelved.binary_search(&own).is_ok() {
            return vec![Self::Unknown(own)];
        }
        if found.is_empty() && !matches!(folder.path.join(cram).try_exists(), Ok(false)) {
            return vec![Self::Unknown(folder.path.clone())];
        }
        found.into_iter().map(|it| Self::Evidence(it.into())).collect()
    }

    /// Whether the choice for these `rows` weighs the same evidence in any case.
    fn is_among(&self, rows: &Rows) -> bool {
        let Self::Evidence(own) = self else { return false };
        rows.candidates.all().any(|it| {
            it.archived.receipt.checksum() == own.archived.receipt.checksum()
                && (&it.sample, it.has_same_rows()) == (&own.sample, own.has_same_rows())
        })
    }
}

impl Intent<'_> {
    fn check_against(&self, trace: &Trace) -> Result<()> {
        let path = match trace {
            Trace::Evidence(own) => &own.archived.output,
            Trace::Unknown(folder) => folder,
        };
        let (name, kept) = (&self.sample.name, path.display());
        let source = self.chosen.map_or("the files that are left".into(), |it| {
            it.archived.output.display().to_string()
        });
        let is_known = match trace {
            Trace::Evidence(own) if own.archived.contents().is_ok() => {
                ensure!(
                    !own.would_upset(self.chosen, self.sets, self.folders, self.trust)?,
                    "sample {name} would be made from {source}, but {kept} has evidence of it from other \
                     files, which are gone. Restore those, or add --reuse {}. If that evidence is wrong, \
                     move its folder elsewhere",
                    shell_word(path)
                );
                true
            }
            Trace::Evidence(own) => self.chosen.is_some_and(|it| own.has_digest_of(it)),
            Trace::Unknown(_) => false,
        };
        ensure!(
            is_known || !self.rests_on_files_that_are_gone()?,
            "sample {name} would be made from {source}, but its files are gone, and {kept} may have a \
             later version of it, whose evidence cannot be read. Restore the files. If {source} is \
             right, move {kept} elsewhere"
        );
        Ok(())
    }

    fn rests_on_files_that_are_gone(&self) -> Result<bool> {
        let Some(chosen) = self.chosen else { return Ok(false) };
        // Evidence of format 1 names no file, and has had one at least.
        let files = chosen.archived.inventory()?.files().max(1);
        Ok(files > RowSet::files_left(self.sets, self.folders)?.len())
    }
}
