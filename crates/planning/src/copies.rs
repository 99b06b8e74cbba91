//! Whether the hidden folder beside the output is a copy of the one that the job has run in.
//!
//! Each launch notes a [`FolderMark`] beside its [sentinel](logstep_state::files::Folders::leave_sentinel).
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

/// A note has its sentinel's name, and then this.
const NOTE: &str = "-mark";

/// Notes what the folder `out` is now. Without a note, a copy merely goes unnoticed.
pub fn note(out: &Path, sentinel: &Path) {
    let mut note = sentinel.as_os_str().to_owned();
    note.push(NOTE);
    let _ = patiently(|| {
        let mark = postcard::to_stdvec(&mark_of(out, sentinel)?).map_err(io::Error::other)?;
        fs::write(&note, mark)
    });
}

/// Whether `out` has notes, and fits none.
pub fn is_copy(out: &Path) -> Result<bool> {
    let differs = |note: &PathBuf| {
        let sentinel = note.to_str().and_then(|it| it.strip_suffix(NOTE)).unwrap_or_default();
        let read = || Ok((fs::read(note)?, mark_of(out, Path::new(sentinel))?));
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

fn mark_of(out: &Path, sentinel: &Path) -> io::Result<FolderMark> {
    let (folder, sentinel) = (fs::metadata(out)?, fs::metadata(sentinel)?);
    Ok(FolderMark { inode: folder.identity.0, secret_changed: sentinel.identity.1 })
}
