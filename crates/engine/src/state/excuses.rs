//! Which [`Excuse`]s hold.
//!
//! A check against saved work or a finished job offers one for the very difference that it has found. That
//! covers no later edit, however long it lies there. Only what keeps changing needs the excuse for its
//! whole subject, and that must not outlast the work that it was given for. So no output is published
//! before all excuses are [spent](spend), and any that lies beside a finished job has been given since.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use logstep_api::Excuse;
use logstep_io::fs;
use logstep_store::storage::{patiently, refresh, sync_dir};

use super::{
    files::{self, SCRATCH},
    pinned::Pinned,
    plans,
};

/// Those that one check goes by.
#[derive(Clone, Copy)]
pub enum Excuses {
    /// For a new command.
    Unspent,
    /// For one that was there before the output of this launch was. Those spent on that count too.
    OfLaunch(u64),
}

impl Excuses {
    /// Whether there is one for the `subject`, or for this `difference` in it.
    pub fn cover(self, state: &Path, subject: Excuse, difference: &str) -> Result<bool> {
        Ok(self.have(state, subject.only_for(difference))? || self.have(state, subject)?)
    }

    /// The looks follow the excuse's own way, so that they cannot pass it by.
    fn have(self, state: &Path, excuse: Excuse) -> Result<bool> {
        let mut places = vec![state.join(SCRATCH).join(excuse.folder())];
        if let Self::OfLaunch(launch) = self {
            places.push(plans::path_of(state, launch, &excuse.folder()));
        }
        for path in places {
            path.ancestors().skip(1).take(2).for_each(refresh);
            let found = files::describe(&path);
            if found.with_context(|| format!("cannot read {}", path.display()))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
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
