//! Answers a call for a folder's names with the fence's view of it.
//!
//! The call becomes a seek, so the descriptor's own position says how many names it has given.

use std::{
    ffi::OsString,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    rc::Rc,
};

use anyhow::Result;
use logstep_api::EntryKind;

use super::{
    Tracer,
    tracee::{Tracee, number_in},
    writes::Awaited,
};
use crate::paths::entry_at;

/// The view of a folder that a thread has begun to list. It stays the same until the thread begins anew.
pub struct Listing {
    folder: PathBuf,
    entries: Vec<(OsString, EntryKind)>,
    /// Whether the view is all that counts of the call.
    is_compared: bool,
}

impl Tracer<'_> {
    /// For a thread that is about to list a real `folder`. Says whether nothing more is to be noted of that.
    pub(super) fn show_view(&mut self, tracee: Tracee, folder: &Path) -> Result<bool> {
        if !logstep_api::temporary_folders::ALL.contains_key(folder) {
            return Ok(false);
        }
        let Some((number, [descriptor, address, room, ..])) = tracee.call() else {
            return Ok(false);
        };
        let position = number_in(&tracee.entry(&format!("fdinfo/{}", descriptor as i32)), "pos:");
        let position = position.and_then(|it| usize::try_from(it).ok()).unwrap_or(usize::MAX);
        let Some(listing) = self.listing_of(tracee, folder, position == 0)? else {
            return Ok(false);
        };
        let (mut records, mut next) = (Vec::new(), position);
        while let Some((name, kind)) = listing.entries.get(next) {
            let record = record_of(name, *kind, next + 1, number == Some(libc::SYS_getdents64));
            if records.len() + record.len() > room as u32 as usize {
                break;
            }
            records.extend(record);
            next += 1;
        }
        if records.is_empty() {
            tracee.fail_call(if next < listing.entries.len() { libc::EINVAL } else { 0 });
        } else if tracee.write_bytes(address, &records).is_err() {
            tracee.fail_call(libc::EFAULT);
        } else if let Ok(answer) = tracee.seek_instead(next as u64, records.len() as u64) {
            self.awaited.insert(tracee.0, Awaited::Substitute(answer));
        }
        Ok(listing.is_compared)
    }

    /// For a thread that is about to ask what is at a `path`, by the name at an `address`. If it has just listed that as a
    /// folder, and this host has none, it finds some other folder, and this says so. `find` looks at each, wanted or not.
    /// Nothing in it can be opened.
    pub(super) fn show_listed_folder(
        &mut self,
        tracee: Tracee,
        path: &Path,
        address: u64,
    ) -> Result<bool> {
        let listing = self.threads.get(&tracee.0).and_then(|it| it.listing.as_ref());
        let is_listed = listing.zip(path.file_name()).is_some_and(|(it, name)| {
            it.is_compared
                && path.parent() == Some(&it.folder)
                && it.entries.iter().any(|it| it.0 == name && it.1 == EntryKind::Folder)
        });
        if !is_listed || entry_at(path)?.is_some() {
            return Ok(false);
        }
        let answer = tracee.look_instead(address, c"/etc");
        self.awaited.extend(answer.map(|it| (tracee.0, Awaited::Substitute(it))));
        Ok(true)
    }

    fn listing_of(
        &mut self,
        tracee: Tracee,
        folder: &Path,
        is_anew: bool,
    ) -> Result<Option<Rc<Listing>>> {
        let Some(thread) = self.threads.get_mut(&tracee.0) else { return Ok(None) };
        if is_anew || thread.listing.as_ref().is_none_or(|it| it.folder != folder) {
            let view = self.tree.fence().map(|it| it.view_of(folder)).transpose()?.flatten();
            thread.listing = view.map(|view| {
                let dots = [".", ".."].map(|it| (it.into(), EntryKind::Folder));
                let entries = dots.into_iter().chain(view.names).collect();
                let is_compared = view.used.map(|it| self.tree.paths().add_use(it)).is_some();
                Rc::new(Listing { folder: folder.to_owned(), entries, is_compared })
            });
        }
        Ok(thread.listing.clone())
    }
}

/// A `linux_dirent64` if it `is_modern`, or else a `linux_dirent`. The `next` has that position.
fn record_of(name: &OsString, kind: EntryKind, next: usize, is_modern: bool) -> Vec<u8> {
    let kind = match kind {
        EntryKind::File => libc::DT_REG,
        EntryKind::Folder => libc::DT_DIR,
        EntryKind::Link => libc::DT_LNK,
        EntryKind::Special => libc::DT_UNKNOWN,
    };
    // Each host has its own inodes, and any number but 0 will do.
    let mut record = [(next as u64).to_le_bytes(); 2].concat();
    let bytes = (record.len() + size_of::<u16>() + name.len() + 2).next_multiple_of(8);
    record.extend((bytes as u16).to_le_bytes());
    record.extend(is_modern.then_some(kind));
    record.extend(name.as_bytes());
    record.resize(bytes - 1, 0);
    record.push(if is_modern { 0 } else { kind });
    record
}
