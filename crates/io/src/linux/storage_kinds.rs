//! Telling the file systems apart that need calls of their own.

use std::{collections::BTreeMap, fs::File, sync::LazyLock};

use nix::sys::statfs::fstatfs;

use crate::{sync::Mutex, traits::OpenFile};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StorageKind {
    Lustre,
    Gpfs,
}

/// That of an open file. Each mount is asked once, since Lustre passes the question on to all its targets.
pub fn of(file: &File) -> Option<StorageKind> {
    static BY_MOUNT: LazyLock<Mutex<BTreeMap<u64, Option<StorageKind>>>> =
        LazyLock::new(Mutex::default);
    let mount = file.place().ok()?.mount.0;
    if let Some(&kind) = BY_MOUNT.lock().get(&mount) {
        return kind;
    }
    let kind = match fstatfs(file).ok()?.filesystem_type().0 as u32 {
        0x0BD0_0BD0 => Some(StorageKind::Lustre),
        0x4750_4653 => Some(StorageKind::Gpfs),
        _ => None,
    };
    BY_MOUNT.lock().insert(mount, kind);
    kind
}
