//! Closing a file that has other names. One of those may be in another job's output, which must stay as it is.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
};

use logstep_api::parallel;
use logstep_io::{
    access::Access,
    fs::{self, File, Metadata, unless_absent},
    sync::Mutex,
};
use logstep_state::files;
use logstep_store::storage::{patiently, sync_dir};

use super::{entries_in, scrap_in};
use crate::whereabouts::parent;

/// The names that a job has itself given to files, in its scratch folder and in its deliveries.
#[derive(Default)]
pub struct OwnLinks {
    folders: Vec<PathBuf>,
    /// By inode. They are counted only if some file is to be closed.
    counts: Mutex<Option<BTreeMap<u64, u64>>>,
}

impl OwnLinks {
    pub fn below(folders: Vec<PathBuf>) -> Self {
        Self { folders, counts: Mutex::default() }
    }

    /// Whether those are all the other names of a `file`.
    pub fn are_all_of(&self, file: &Metadata) -> io::Result<bool> {
        let counts = &mut *self.counts.lock();
        let counts = match counts {
            Some(counts) => counts,
            none => none.insert(count_links(self.folders.clone())?),
        };
        Ok(counts.get(&file.identity.0).is_some_and(|own| own + 1 >= file.links))
    }
}

fn count_links(mut paths: Vec<PathBuf>) -> io::Result<BTreeMap<u64, u64>> {
    let look = |path: &PathBuf| {
        let found = unless_absent(patiently(|| fs::symlink_metadata(path)))?;
        let entries = if found.is_some_and(|it| it.is_dir()) { entries_in(path)? } else { vec![] };
        io::Result::Ok((found.filter(|it| it.is_file() && it.links > 1), entries))
    };
    let mut counts = BTreeMap::new();
    while !paths.is_empty() {
        for looked in parallel::map(&std::mem::take(&mut paths), look) {
            // The user may have closed a folder. Its links then pass for another job's.
            let (file, entries) = match looked {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => continue,
                looked => looked?,
            };
            file.inspect(|it| *counts.entry(it.identity.0).or_default() += 1);
            paths.extend(entries.iter().map(|it| it.path()));
        }
    }
    Ok(counts)
}

/// Puts a copy with this `access` in the place of a file. It is made in a private `workplace` on the same mount.
pub fn replace_by_copy(path: &Path, access: &Access, workplace: &Path) -> io::Result<()> {
    let draft = scrap_in(workplace);
    let replace = || {
        let (mut original, mut copy) = (File::open(path)?, File::create_new(&draft)?);
        io::copy(&mut io::BufReader::with_capacity(1 << 20, &mut original), &mut copy)?;
        copy.sync_all()?;
        // A later date would tell of an edit.
        copy.set_modified(original.metadata()?.modified)?;
        fs::set_access(&draft, access)?;
        copy.sync_all()?;
        files::rename(&draft, path).and_then(|()| sync_dir(parent(path)))
    };
    replace().inspect_err(|_| _ = fs::remove_file(&draft))
}
