//! Files in memory, and the folder through which other processes open them.

use std::{
    fs::{self, File, Permissions},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{PermissionsExt, symlink},
    },
    path::{Path, PathBuf},
    process,
};

use anyhow::{Context, Result, ensure};
use logstep_protocol::message::record::SharedFile;
use rustix::{
    fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create},
    io::Errno,
};

use super::huge_pages;

/// An empty copy of the right size.
pub(super) fn create(file: &SharedFile) -> Result<File> {
    let create = || {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let memfd = File::from(memfd_create("logstep-shared", flags)?);
        memfd.set_len(file.stamp.bytes)?;
        huge_pages::request(&memfd, file.stamp.bytes);
        io::Result::Ok(memfd)
    };
    create().with_context(|| format!("cannot make room in memory for {}", file.path.display()))
}

/// Makes a whole copy unchangeable, so that one task's slip cannot change another's answer.
pub(super) fn seal(memfd: &File, file: &SharedFile) -> io::Result<()> {
    // Tools compare the age of an index with that of its data.
    memfd.set_modified(file.stamp.modified())?;
    // A shared file may be a program.
    memfd.set_permissions(Permissions::from_mode(0o500))?;
    fcntl_add_seals(memfd, SealFlags::SHRINK | SealFlags::GROW)?;
    // `WRITE` would fail while any socket holds one of the pages.
    match fcntl_add_seals(memfd, SealFlags::FUTURE_WRITE) {
        // Before Linux 5.1, the permissions must do.
        Ok(()) | Err(Errno::INVAL) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Each file's name, and the path by which any process of this user on this host can open it.
pub(super) fn links(files: &[SharedFile], memfds: &[File]) -> Result<Vec<(String, PathBuf)>> {
    let link = |(file, memfd): (&SharedFile, &File)| {
        let name = file.name.clone();
        let plain = Path::new(&name).file_name().is_some_and(|last| *last == *name);
        ensure!(plain, "`{name}` cannot be the name of a shared file");
        Ok((name, format!("/proc/{}/fd/{}", process::id(), memfd.as_raw_fd()).into()))
    };
    files.iter().zip(memfds).map(link).collect()
}

/// Makes the folder of links.
pub(super) fn name(dir: &Path, links: &[(String, PathBuf)]) -> Result<()> {
    let make = || {
        fs::create_dir_all(dir)?;
        links.iter().try_for_each(|(name, target)| symlink(target, dir.join(name)))
    };
    // A host that comes as the job ends may have its folder swept while it fills it.
    let again = |_| {
        _ = fs::remove_dir_all(dir);
        make()
    };
    make()
        .or_else(again)
        .with_context(|| format!("cannot make links to the shared files in {}", dir.display()))
}
