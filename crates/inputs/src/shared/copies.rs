//! Copies of small shared files in the state folder, for a user's programs that need a real path.
//!
//! A file in memory has none, so SQLite and node cannot open it, and a script cannot find its modules
//! beside itself. The original has one, but tasks could then change the user's file, and an edit of it
//! would stop the job. A copy in `/tmp` would have node look for modules where any account can write.

use std::path::{Path, PathBuf};

use crate::used;
use anyhow::{Context, Result};
use logstep_api::{FileStamp, name_of_loaded, parallel};
use logstep_io::fs::{self, File};
use logstep_protocol::message::record::SharedFile;
use logstep_store::{
    anchor::Anchor,
    storage::{patiently, refresh, until_seen},
};
use rustix::fs::{StatVfsMountFlags, statvfs};

/// Each host reads such a copy from storage, so larger files stay in memory, where they come from other hosts.
const MOST_COPIED_BYTES: u64 = 16 << 20;

/// Copies those of a new launch's `files` that are small, and marks them.
pub fn make(state: &Anchor, launch: u64, files: &mut [SharedFile]) -> Result<()> {
    let folder = used::folder_of_copies(state.home(), launch);
    let runs_no_programs =
        statvfs(state.home()).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::NOEXEC));
    let copy = |file: &SharedFile| {
        if file.stamp.bytes > MOST_COPIED_BYTES {
            return Ok(None);
        }
        let read = || {
            let mut bytes = vec![0; file.stamp.bytes as usize];
            File::open_input(&file.path)?.read_exact_at(&mut bytes, 0).map(|()| bytes)
        };
        let bytes = patiently(read)?;
        file.stamp.check_same(FileStamp::of(&file.path)?, &file.path)?;
        let is_program = bytes.starts_with(b"#!") || bytes.starts_with(b"\x7fELF");
        if runs_no_programs && is_program {
            return Ok(None);
        }
        let path = folder.join(&file.name);
        patiently(|| {
            fs::create_dir_all(&folder)?;
            _ = fs::remove_file(&path);
            let copy = state.create_new(&path)?;
            copy.write_all_at(&bytes, 0)?;
            copy.sync_all()?;
            // As for one in memory: tools compare ages, and it may be a program.
            copy.set_modified(file.stamp.modified())?;
            // Storage may refuse every `chmod`.
            copy.set_mode(0o500).or_else(|error| if is_program { Err(error) } else { Ok(()) })
        })?;
        anyhow::Ok(Some(crc32fast::hash(&bytes)))
    };
    let made = parallel::map(files, copy);
    for (file, crc32) in files.iter_mut().zip(made) {
        let failed = || format!("cannot copy {} into {}", file.path.display(), folder.display());
        file.copy_crc32 = crc32.with_context(failed)?;
    }
    if files.iter().any(|file| file.copy_crc32.is_some()) {
        let sync = || folder.ancestors().take(2).try_for_each(|it| state.sync_dir(it));
        patiently(sync).with_context(|| format!("cannot write in {}", folder.display()))?;
    }
    Ok(())
}

/// Has each of the `names` of some `files` lead to its copy, if it has one. It does so by way of the open
/// file, which a wrong mount over the state folder cannot hide. Gives those, to be kept open.
/// The file in memory gets another name, by which nodes check the copy.
pub(super) fn open(
    files: &[SharedFile],
    names: &mut Vec<(String, PathBuf)>,
    state: &Anchor,
    launch: u64,
) -> Result<Vec<File>> {
    let folder = used::folder_of_copies(state.home(), launch);
    let open = |(name, target): &mut (String, PathBuf)| {
        let path = folder.join(name);
        let find = || {
            refresh(&folder);
            patiently(|| state.find(&path))
        };
        let found = until_seen(find).and_then(|it| it.ok_or(std::io::ErrorKind::NotFound.into()));
        let copy = found.with_context(|| format!("cannot read {}", path.display()))?;
        *target = for_other_processes(copy.lasting_path().as_deref().unwrap_or(&path));
        anyhow::Ok(copy)
    };
    let (mut copies, mut loaded) = (Vec::new(), Vec::new());
    for (_, link) in files.iter().zip(&mut *names).filter(|(file, _)| file.copy_crc32.is_some()) {
        loaded.push((name_of_loaded(&link.0), link.1.clone()));
        copies.push(open(link)?);
    }
    names.extend(loaded);
    Ok(copies)
}

fn for_other_processes(path: &Path) -> PathBuf {
    let own = fs::resolve("/proc/self").ok().zip(path.strip_prefix("/proc/self").ok());
    own.map_or(path.to_owned(), |(process, entry)| process.join(entry))
}
