//! Refusing rows whose files are gone.
//!
//! Nothing on a disk tells archived reads from ones that are late, were moved to their right owner, or lie behind a
//! missing mount. So the user says which evidence is meant, and each refusal here gives the command for that.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Error, Result, anyhow, ensure};
use logstep_api::{Item, Listed, NoFiles, Source, parallel, shell_word};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    kept,
    work::{Rows, Work},
};
use crate::{
    Options,
    archive::{Candidate, Comparison, Manifest, unless_trouble},
    sheet::{self, EvidenceId, Files, Folders, Inventory, RowSet, is_absence},
    study::{Sample, Study},
};

/// Samples that are checked at once. Each may take some megabytes.
pub const THREADS: usize = 8;

/// A refusal names so many folders that are kept.
const MOST_KEPT: usize = 5;

/// Where a campaign's reads and evidence are looked for.
#[derive(Clone, Copy)]
pub struct Project<'a> {
    pub sheet: &'a Path,
    pub folders: &'a Folders,
    pub options: &'a Options,
}

impl Project<'_> {
    /// All files of a `sample` that has these `sets` of rows. If some are missing, the refusal says what the
    /// `candidates` of its name were made from. It is [`NoFiles`] if all are.
    pub fn files<'s>(
        &self,
        sample: &str,
        sets: &'s [RowSet],
        candidates: &[Candidate],
    ) -> Result<Files<'s>> {
        let error = match unless_trouble(Files::find(sets, self.folders))? {
            Ok(files) => return Ok(files),
            Err(error) => error,
        };
        // Otherwise the rows are at fault, as when a file is listed twice.
        let are_gone = RowSet::are_gone(sets, self.folders)?;
        let namesake = candidates.iter().find(|it| it.sample == sample).map(|it| {
            let (files, output) = (it.archived.describe_files(), it.archived.output.display());
            format!(". {output} has a sample of that name, made from {files}")
        });
        let advice = format!(
            "files of sample {sample} are gone, have not come, or lack their mount. Restore them, or {}{}{}",
            self.how_to_pin(),
            namesake.unwrap_or_default(),
            self.kept_folders()
        );
        // Hosts tell by its kind that another's mounts may do better.
        let is_absent = error.chain().any(|it| it.downcast_ref().is_some_and(is_absence));
        let advice = match is_absent {
            true => io::Error::new(io::ErrorKind::NotFound, advice).into(),
            false => anyhow!(advice),
        };
        let error = advice.context(format!("{error:#}"));
        Err(if are_gone { NoFiles(error).into() } else { error })
    }

    /// The refusal of a `sample` whose rows find fewer files than a `witness` knows of.
    pub fn has_lost_files(&self, sample: &str, witness: &Path) -> Error {
        anyhow!(
            "files of sample {sample} are gone: its rows once found others too, as {} shows. Restore them. To call it \
             from the files that are there, name these one by one in the sheet, or with other wildcards. Or else {}",
            witness.display(),
            self.how_to_pin()
        )
    }

    /// The refusal of a `sample` whose evidence, which has this `id`, is nowhere.
    pub fn lacks_evidence(&self, sample: &str, id: EvidenceId) -> Error {
        anyhow!(
            "no folder of --reuse has the evidence {id} of sample {sample}. Add the one that has. Or put its rows of \
             reads back, and {}",
            self.how_to_pin()
        )
    }

    /// See [`Job::check_inputs_are_there`](logstep_api::Job::check_inputs_are_there).
    pub fn check_are_there(&self, Rows { sets, sample, candidates, .. }: &Rows) -> Result<()> {
        if !sets.is_empty() && RowSet::are_gone(sets, self.folders)? {
            self.files(sample, sets, &candidates.all)
                .with_context(|| self.sheet.display().to_string())?;
        }
        Ok(())
    }

    /// See [`Job::has_lost_just`](logstep_api::Job::has_lost_just).
    pub fn has_lost_just(&self, old: &Listed) -> Result<bool> {
        let Rows { sets, .. } = postcard::from_bytes(&old.source.data)?;
        let Some(mut gone) = RowSet::names_if_all_are_gone(&sets, self.folders)? else {
            return Ok(false);
        };
        let mut had = Vec::new();
        for item in (old.items)() {
            match Work::of_item(item?, 0)? {
                Work::Lane(lane, _) => had.extend(lane.files.into_iter().map(|(path, _)| path)),
                Work::Archived { archived, .. } => {
                    let paths = unless_trouble(archived.paths_of_files(usize::MAX))?;
                    had.extend(paths.into_iter().flatten().map(PathBuf::from));
                }
            }
        }
        gone.sort_unstable();
        had.sort_unstable();
        Ok(!gone.is_empty() && gone == had)
    }

    /// Refuses to take a sample for the one of its name in some `saved` work without its reads, if it is another
    /// patient's now, or if it `is_another_sheet`: two sites may have the same names and rows.
    pub fn check_samples_are_the_same(
        &self,
        (saved, is_another_sheet): (&Study, bool),
        study: &Study,
        sources: &[Source],
    ) -> Result<()> {
        let saved = HashMap::<_, _>::from_iter(saved.samples.iter().map(|it| (&it.name, it)));
        for source in sources {
            let Sample { name, patient, paths, .. } = &study.samples[source.group as usize];
            let how = match saved.get(name) {
                Some(old) if old.patient != *patient => format!("as patient {}'s", old.patient),
                Some(old) if is_another_sheet && old.paths.absolute != paths.absolute => {
                    "from other paths".into()
                }
                _ => continue,
            };
            self.check_are_there(&postcard::from_bytes(&source.data)?)
                .with_context(|| format!("the job has had sample {name} {how}"))?;
        }
        Ok(())
    }

    /// The way from the output's folder to the sheet's, which stays the same if the whole project is moved.
    pub fn way_to_sheet(&self) -> Result<PathBuf> {
        let real = |it: &Path| logstep_io::fs::resolve(it.with_file_name("."));
        let (from, to) = (real(&self.options.output)?, real(self.sheet)?);
        Ok(sheet::way_between(&from, &to))
    }

    /// See [`Job::check_none_is_lost`](logstep_api::Job::check_none_is_lost). Rows are followed under any sample's name.
    pub fn check_none_is_lost(&self, new: &[Source], old: &[Listed], state: &Path) -> Result<()> {
        let groups = Vec::from_iter(new.chunk_by(|a, b| a.group == b.group));
        let (mut by_rows, mut by_name) = (HashMap::new(), HashMap::new());
        for (place, sources) in groups.iter().enumerate() {
            for source in *sources {
                by_rows.extend(rows_of(source).into_iter().flatten().map(|it| (it, place)));
                by_name.insert(&source.name, place);
            }
        }
        let heir_of = |old: &Source| match rows_of(old) {
            Some(rows) => {
                let heir = by_rows.get(rows.first()?)?;
                rows.iter().all(|it| by_rows.get(it) == Some(heir)).then_some(heir)
            }
            // Another build has planned it.
            None => by_name.get(&old.name),
        };
        let check = |old: &Listed| {
            let heir = heir_of(old.source).map(|&place| Rows::joined(groups[place]));
            let Some(rows) = heir.transpose()?.flatten() else { return Ok(()) };
            let files = self.files(&rows.sample, &rows.sets, &rows.candidates.all)?;
            let (now, mut has_all, mut has_some) =
                (Inventory::of_lanes(files.lanes()), true, false);
            for item in (old.items)() {
                let (all, some) = what_is_left_of(item?, &files, &now);
                (has_all, has_some) = (has_all && all, has_some || some);
            }
            let own = if has_all { Comparison::Other } else { Comparison::Lost { has_some } };
            let is_known = || rows.candidates.all.iter().any(|it| it.archived.is_of_just(&files));
            ensure!(!own.shows_loss(is_known), self.has_lost_files(&rows.sample, state));
            Ok(())
        };
        let checked = parallel::map_on(THREADS, old, check).into_iter().collect::<Result<()>>();
        checked.with_context(|| self.sheet.display().to_string())
    }

    /// The way on, with every folder that the command knows of.
    pub fn how_to_pin(&self) -> String {
        let Options { reuse, deliver, output, .. } = self.options;
        let own = [output].into_iter().filter(|it| matches!(Manifest::is_in(it), Ok(true)));
        let delivered = deliver.iter().filter(|it| matches!(it.try_exists(), Ok(true)));
        let mut folders = Vec::new();
        for folder in reuse.iter().chain(own).chain(delivered) {
            let word = format!("--reuse {}", shell_word(folder));
            folders.extend((!folders.contains(&word)).then_some(word));
        }
        let folders = if folders.is_empty() { "--reuse OLD_OUT".into() } else { folders.join(" ") };
        // Nothing is to be added to an output, and no path is to pass for an option.
        let is_in_output = matches!(Manifest::is_in(&sheet::folder_of(self.sheet)), Ok(true));
        let pinned = if is_in_output {
            "pinned.csv".into()
        } else {
            self.sheet.with_extension("pinned.csv")
        };
        let start = if self.sheet.to_string_lossy().starts_with('-') { "./" } else { "" };
        let [sheet, pinned] = [Path::new(start).join(self.sheet), pinned].map(shell_word);
        format!(
            "say whose evidence you mean: run `logstep pin {sheet} {folders} >{pinned}`, check what it has pinned, \
             and call that sheet with those folders"
        )
    }

    /// Names those beside the output.
    fn kept_folders(&self) -> String {
        let kept = kept::all_in(&self.options.output.with_file_name("")).unwrap_or_default();
        let kept = Vec::from_iter(kept.iter().take(MOST_KEPT).map(shell_word));
        match kept.is_empty() {
            true => String::new(),
            false => format!(". Another version may be kept in {}", kept.join(" or ")),
        }
    }
}

/// A hash of what each set of rows in a source says, unless a build with another layout has planned it.
fn rows_of(source: &Source) -> Option<Vec<u64>> {
    let sets: Vec<RowSet> = postcard::from_bytes(&source.data).ok()?;
    sets.iter().map(|it| Some(xxh3_64(&postcard::to_stdvec(&it.essence()).ok()?))).collect()
}

/// Whether some `files`, which have the inventory `now`, have all that an `old` item had, though moved or changed. And
/// whether they may have any of that as it was.
fn what_is_left_of(old: Item, files: &Files, now: &Inventory) -> (bool, bool) {
    let (roll, least) = match (Work::roll_of(&old), Work::of_item(old, 0)) {
        (_, Ok(Work::Lane(lane, _))) => (Inventory::of_lanes([lane].into_iter()).roll(), 0),
        (Some(roll), Ok(Work::Archived { archived, .. })) => (roll, archived.receipt.files()),
        // Without their names, only the very same files show that none is gone.
        (None, Ok(Work::Archived { archived, .. })) => return (archived.is_of_just(files), true),
        (_, Err(_)) => return (false, true),
    };
    (files.count() >= least && now.answers(&roll), now.meets(&roll))
}
