//! Calls on folders in which another account may be able to write. They go by open folders, since a
//! name could be swapped for a symbolic link between a look at it and its use.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::fd::AsFd,
    path::Path,
};

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, openat, statat, unlinkat};

use crate::traits::FileKind;

pub fn remove_below(root: &Path, name: &Path, kind: FileKind) -> io::Result<()> {
    let (parent, last) = name.parent().zip(name.file_name()).ok_or(ErrorKind::InvalidInput)?;
    let mut folder = open_folder(CWD, root)?;
    for step in parent {
        folder = open_folder(&folder, step.as_ref())?;
    }
    let found = FileType::from_raw_mode(statat(&folder, last, AtFlags::SYMLINK_NOFOLLOW)?.st_mode);
    match (kind, found) {
        (FileKind::File, FileType::RegularFile) => Ok(unlinkat(&folder, last, AtFlags::empty())?),
        (FileKind::Folder, FileType::Directory) => Ok(unlinkat(&folder, last, AtFlags::REMOVEDIR)?),
        _ => Err(io::Error::other("it is of another kind")),
    }
}

fn open_folder(within: impl AsFd, path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(within, path, flags, Mode::empty())?.into())
}
