//! An output of its own for each named group, which appears as soon as that group is done.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::Result;

use crate::{Context, checksums::List};

/// Gives each of the [`Plan::group_names`](crate::Plan::group_names) a folder of that name, with all
/// the files that its reducers have added to the job's output.
///
/// Such a folder is checked and published as the job's output is. Its files are hard links, unless it lies on
/// another file system. It is written once. One that is there already will do if it was made from the same inputs
/// and settings, and any other is refused until the user moves it away.
pub trait Delivery: Sync {
    /// Where the groups' folders go.
    fn destination(&self) -> &Path;

    /// What a file of the job's output is called in its group's folder.
    fn rename<'a>(&self, file: &'a str) -> &'a str {
        file
    }

    /// More files for the folder of the group in a `slot`, by name, given the
    /// [`notes`](Context::note_output) of its others.
    fn more_files(
        &self,
        _slot: u32,
        _notes: &[Vec<u8>],
        _cx: &Context,
    ) -> Result<Vec<(String, Vec<u8>)>> {
        Ok(Vec::new())
    }

    /// Whether a job of this kind may have delivered a folder with these files.
    fn could_have_delivered(&self, folder: &List) -> bool {
        !folder.0.contains_key(crate::EVIDENCE_MANIFEST) && !folder.0.contains_key("part-00000")
    }

    /// How each of the folders that are `found` differs from what the job would deliver, if it does.
    /// Runs as a launch is planned, so that a mistake is refused before any work is done.
    fn check(&self, found: &[Delivered]) -> Result<Vec<Option<String>>>;

    /// How the inputs or the settings of an `old` folder differ from those of the `new` one that is
    /// ready for the group in a `slot`, if they do.
    fn compare(&self, slot: u32, old: &Path, new: &Path, cx: &Context) -> Result<Option<String>>;

    /// The groups whose data some `folders` hold under another name, each with that name. A group's own folder is
    /// then open to nobody who is shut out of that name's.
    fn former_names(&self, _folders: &[PathBuf]) -> Result<Vec<[String; 2]>> {
        Ok(Vec::new())
    }

    /// Says, before [`Job::plan`](crate::Job::plan), which groups' folders have come or will come of the
    /// saved work. If the job took those for inputs, it would change by running, and could not resume.
    fn note_own(&self, _groups: BTreeSet<String>) {}
}

/// A group's folder that is in the destination as a launch is planned.
#[derive(Clone, Copy, Debug)]
pub struct Delivered<'a> {
    /// The group's name.
    pub name: &'a str,
    /// Whether it was made from saved work that still holds, so that its inputs need no comparing.
    pub is_from_saved_work: bool,
    /// Whether the group's work is saved. Its inputs may then be gone, which leaves it to [`Delivery::compare`].
    pub is_saved: bool,
}
