//! Whether the hidden folder beside the output is a copy of the one that the job has run in.
//!
//! Each launch notes a [`FolderMark`] beside its [witness](logstep_state::files::Folders::leave_witness).
//! A copy of the folder has those notes too, and fits none of them.

use std::{
    io::{self, ErrorKind::NotFound},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_io::fs;
use logstep_protocol::message::record::FolderMark;
use logstep_state::files;
use logstep_store::{run::MARKER, storage::patiently};

/// A note has its witness's name, and then this.
const NOTE: &str = "-mark";

/// Notes what the folder `out` is now. Without a note, a copy merely goes unnoticed.
pub fn note(out: &Path, witness: &Path) {
    let mut note = witness.as_os_str().to_owned();
    note.push(NOTE);
    let _ = patiently(|| {
        let mark = postcard::to_stdvec(&mark_of(out, witness)?).map_err(io::Error::other)?;
        fs::write(&note, mark)
    });
}

/// Whether `out` has notes, and fits none.
pub fn is_copy(out: &Path) -> Result<bool> {
    let differs = |note: &PathBuf| {
        let witness = note.to_str().and_then(|it| it.strip_suffix(NOTE)).unwrap_or_default();
        let read = || Ok((fs::read(note)?, mark_of(out, Path::new(witness))?));
        match patiently(read) {
            // A crash may have left it empty.
            Ok((was, is)) => Ok(postcard::from_bytes(&was).ok().map(|was| is.differs_from(was))),
            Err(error) if error.kind() == NotFound => Ok(None),
            Err(error) => Err(error),
        }
    };
    let all = files::list(&out.join(MARKER), |name| name.ends_with(NOTE))
        .and_then(|notes| notes.iter().filter_map(|it| differs(it).transpose()).collect());
    let all: Vec<bool> = all.with_context(|| format!("cannot read {}", out.display()))?;
    Ok(!all.is_empty() && !all.contains(&false))
}

fn mark_of(out: &Path, witness: &Path) -> io::Result<FolderMark> {
    let (folder, witness) = (fs::metadata(out)?, fs::metadata(witness)?);
    Ok(FolderMark { inode: folder.identity.0, secret_changed: witness.identity.1 })
}
