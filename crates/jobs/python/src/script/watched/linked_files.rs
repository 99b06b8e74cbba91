//! An output's large files are hard links to those of its last step. The script must not change the one by the other.

use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::{DirEntryExt, MetadataExt},
    path::{Path, PathBuf},
};

use logstep_api::{Change, FILES};
use logstep_io::fs::if_present;
use logstep_watch::{Act, Touch};

use super::Script;

impl Script {
    /// Before a call. If that may write to such a file, by whatever name, the step gets a copy of its own.
    pub(super) fn spare_saved_steps(&self, Touch { path, act, .. }: &Touch) -> io::Result<()> {
        let may_write = match act {
            Act::Unshared(change) => *change != Change::Remove,
            act => matches!(act, Act::Begin | Act::Append | Act::Update | Act::Retouch),
        };
        let found = may_write.then(|| fs::metadata(path).ok()).flatten();
        let Some(file) = found.filter(|it| it.is_file() && it.nlink() > 1) else { return Ok(()) };
        for job in self.latest_jobs().iter().filter(|_| !self.is_paused()) {
            let Some(step) = job.last_ended() else { continue };
            let step = job.state.join(format!("step-{step}"));
            if let Some(twin) = name_of(&file, &step.join(FILES))? {
                return replace_by_copy(&twin, &file, &job.state);
            }
        }
        Ok(())
    }
}

/// One that a `file` has below a `folder`.
fn name_of(file: &Metadata, folder: &Path) -> io::Result<Option<PathBuf>> {
    for entry in if_present(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        if entry.ino() == file.ino() && entry.metadata()?.dev() == file.dev() {
            return Ok(Some(entry.path()));
        }
        if entry.file_type()?.is_dir()
            && let Some(name) = name_of(file, &entry.path())?
        {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// It keeps its date, by which the script sees that nobody has written to it.
fn replace_by_copy(path: &Path, file: &Metadata, state: &Path) -> io::Result<()> {
    let draft = state.join(format!(".logstep-draft-{:x}", file.ino()));
    let replace = || {
        fs::copy(path, &draft)?;
        let copy = File::open(&draft)?;
        copy.set_modified(file.modified()?)?;
        copy.sync_all()?;
        fs::rename(&draft, path)
    };
    replace().inspect_err(|_| _ = fs::remove_file(&draft))
}
