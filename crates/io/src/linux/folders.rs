//! Calls on folders in which another account may be able to write. They go by open folders, since a
//! name could be swapped for a symbolic link between a look at it and its use.

use std::{
    fs::{File, Permissions},
    io::{self, ErrorKind},
    os::{
        fd::AsFd,
        unix::fs::{MetadataExt, PermissionsExt, fchown},
    },
    path::Path,
};

use rustix::{
    fs::{
        AtFlags, CWD, FileType, Mode, OFlags, XattrFlags, fgetxattr, fremovexattr, fsetxattr,
        openat, statat, unlinkat,
    },
    io::Errno,
};

use crate::traits::FileKind;

/// The extended attributes that hold a folder's ACLs.
const ACLS: [&str; 3] = ["system.posix_acl_access", DEFAULT_ACL, "system.nfs4_acl"];
const DEFAULT_ACL: &str = "system.posix_acl_default";

/// The kernel's limit on the size of an extended attribute.
const MOST_ACL_BYTES: usize = 1 << 16;

const SETGID: u32 = 0o2000;
const OWNER: u32 = 0o700;
const GROUP: u32 = 0o070;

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

/// It changes only what differs, since some mounts let no user change a mode or an ACL.
pub fn copy_access(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (open_folder(CWD, from)?, open_folder(CWD, to)?);
    let (old, new) = (from.metadata()?, to.metadata()?);
    // The owner needs to write in a folder in order to rename it.
    let mut mode = old.mode() & 0o7777 | OWNER;
    if old.uid() == new.uid() {
        ACLS.into_iter().try_for_each(|name| set_acl(name, acl_of(name, &from)?, &to))?;
    } else {
        mode &= new.mode();
    }
    if old.gid() != new.gid() {
        match fchown(&to, None, Some(old.gid())) {
            // This user is not in that group, and its rights must not pass to another.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => mode &= !GROUP,
            changed => changed?,
        }
    }
    match to.metadata()?.mode() & 0o7777 == mode {
        true => Ok(()),
        false => to.set_permissions(Permissions::from_mode(mode)),
    }
}

/// It changes only what differs, likewise.
pub fn copy_inheritance(from: &Path, to: &Path) -> io::Result<()> {
    // The user may be unable to list the first, and may have named it by way of a link.
    let (from, to) = match File::open(from) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(()),
        from => (from?, open_folder(CWD, to)?),
    };
    let (old, new) = (from.metadata()?, to.metadata()?);
    let (mut setgid, mut acl) = (old.mode() & SETGID, acl_of(DEFAULT_ACL, &from)?);
    let regrouped = match setgid != 0 && old.gid() != new.gid() {
        true => fchown(&to, None, Some(old.gid())),
        false => Ok(()),
    };
    if regrouped.is_err() {
        // This user is not in that group, and its rights must not pass to another.
        setgid = 0;
        acl.iter_mut().for_each(|acl| shut_out_owning_group(acl));
    }
    // An ACL overrules the umask, so nobody else may reach what is made here.
    let kept = if acl.is_some() { OWNER } else { 0o777 };
    let mode = to.metadata()?.mode() & 0o7777;
    if mode != mode & kept | setgid {
        to.set_permissions(Permissions::from_mode(mode & kept | setgid))?;
    }
    set_acl(DEFAULT_ACL, acl, &to).and(regrouped)
}

/// A POSIX ACL is a version of four bytes, and entries of a tag, rights and an id, of two, two and four.
fn shut_out_owning_group(acl: &mut [u8]) {
    const OWNING_GROUP: [u8; 2] = 4u16.to_le_bytes();
    let entries = acl.get_mut(4..).unwrap_or_default().chunks_exact_mut(8);
    entries.filter(|entry| entry[..2] == OWNING_GROUP).for_each(|entry| entry[2..4].fill(0));
}

fn set_acl(name: &str, acl: Option<Vec<u8>>, to: &File) -> io::Result<()> {
    let set = match acl {
        acl if acl == acl_of(name, to)? => Ok(()),
        Some(acl) => fsetxattr(to, name, &acl, XattrFlags::empty()),
        None => fremovexattr(to, name),
    };
    match set {
        Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(()),
        set => Ok(set?),
    }
}

pub fn have_same_access(one: &Path, other: &Path) -> io::Result<bool> {
    let access = |path| {
        // Opening a pipe would otherwise wait for a writer.
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(openat(CWD, path, flags, Mode::empty())?);
        let found = file.metadata()?;
        let acls = ACLS.into_iter().map(|name| acl_of(name, &file));
        io::Result::Ok((
            found.uid(),
            found.gid(),
            found.mode(),
            acls.collect::<io::Result<Vec<_>>>()?,
        ))
    };
    Ok(access(one)? == access(other)?)
}

fn acl_of(name: &str, file: &File) -> io::Result<Option<Vec<u8>>> {
    let mut acl = vec![0; MOST_ACL_BYTES];
    match fgetxattr(file, name, &mut acl) {
        Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(None),
        bytes => Ok(Some(acl[..bytes?].to_vec())),
    }
}

fn open_folder(within: impl AsFd, path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(within, path, flags, Mode::empty())?.into())
}
