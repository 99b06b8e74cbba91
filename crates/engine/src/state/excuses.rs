//! Which [`Excuse`]s hold.
//!
//! A check against saved work or a finished job offers one for the very difference that it has found. That
//! covers no later edit, however long it lies there. Only what keeps changing needs the excuse for its
//! whole subject, and that must not outlast the work that it was given for. So no output is published
//! before all excuses are [spent](spend), and any that lies beside a finished job has been given since.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use logstep_api::Excuse;
use logstep_io::fs::{self, Metadata};
use logstep_store::storage::{patiently, refresh, sync_dir};

use super::{
    files::{self, SCRATCH},
    pinned::Pinned,
    plans,
};

/// Those that one check goes by.
#[derive(Clone, Copy)]
pub enum Excuses {
    /// For a resume.
    Unspent,
    /// For a command that finds the output of this launch. One for a single difference counts though it was
    /// spent on that, perhaps by another host of the same command.
    AfterLaunch(u64),
    /// For one that was there before the output of this launch was. All that were spent on that count.
    OfLaunch(u64),
}

impl Excuses {
    /// Whether there is one for the `subject`, or for this `difference` in it.
    pub fn cover(self, state: &Path, subject: Excuse, difference: &str) -> Result<bool> {
        let single = subject.only_for(difference);
        // The looks follow an excuse's own way, so that they cannot pass it by.
        if is_given(state, single)? || is_given(state, subject)? {
            return Ok(true);
        }
        let is_spent = |launch, excuse: Excuse| {
            look(&plans::path_of(state, launch, &excuse.folder())).map(|it| it.is_some())
        };
        match self {
            Self::Unspent => Ok(false),
            Self::AfterLaunch(launch) => is_spent(launch, single),
            Self::OfLaunch(launch) => Ok(is_spent(launch, single)? || is_spent(launch, subject)?),
        }
    }
}

fn is_given(state: &Path, excuse: Excuse) -> Result<bool> {
    Ok(look(&state.join(SCRATCH).join(excuse.folder()))?.is_some())
}

fn look(path: &Path) -> Result<Option<Metadata>> {
    path.ancestors().skip(1).take(2).for_each(refresh);
    files::describe(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Tells the user how to [cover](Excuses::cover) a difference.
pub fn way_out(subject: Excuse, difference: &str) -> String {
    format!(
        "{}, or make scratch/{} to allow later changes too, until the next output is published",
        subject.only_for(difference),
        subject.folder()
    )
}

/// Those that lie in the scratch folder.
pub fn given(state: &Path) -> Result<Vec<PathBuf>> {
    let scratch = state.join(SCRATCH);
    files::list_unless_link(&scratch, |name| name.starts_with(Excuse::FOLDER_START))
        .with_context(|| format!("cannot read {}", scratch.display()))
}

/// Takes some that were [`given`] away, and leaves a note of each for the hosts of this `launch`.
pub fn spend(excuses: &[PathBuf], launch: u64, pinned: &Pinned) -> Result<()> {
    for path in excuses {
        let name = path.file_name().unwrap_or_default();
        let note = plans::path_of(&pinned.state, launch, &name.to_string_lossy());
        patiently(|| fs::write(&note, "")).context("cannot write in the folder of the plans")?;
        files::delete_all(&[pinned.scratch.join(name)]);
        let failed = || format!("cannot delete {}", path.display());
        ensure!(files::describe(path).with_context(failed)?.is_none(), failed());
        patiently(|| sync_dir(&pinned.scratch)).with_context(failed)?;
    }
    Ok(())
}
