//! Gives a shell the marked text of a file that it sources.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    os::fd::AsRawFd,
    path::Path,
};

use anyhow::{Context, Result};
use logstep_api::Version;
use logstep_io::fs::unreadable;
use rustix::fs::{MemfdFlags, memfd_create};

use super::tracee::Tracee;
use crate::Marker;

/// A larger file is data, such as a table of variables.
const MOST_MARKED_BYTES: u64 = 4 << 20;

/// For a `shell` that is about to open `path`. The file that it gets instead must stay open until it has.
pub fn substitute(shell: Tracee, path: &Path, mark: Marker) -> Result<Option<File>> {
    // Such names lead elsewhere for the watcher.
    if path.starts_with("/dev/fd") || path.starts_with("/proc/self") || path == "/dev/stdin" {
        return Ok(None);
    }
    // A shell in a container cannot open the watcher's files.
    if ["mnt", "pid", "user"].iter().any(|kind| shell.has_own(kind).unwrap_or(true)) {
        return Ok(None);
    }
    if Version::of(path)?.stamp().is_none_or(|it| it.bytes > MOST_MARKED_BYTES) {
        return Ok(None);
    }
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(None),
        text => text.with_context(|| unreadable(path))?,
    };
    let mut copy = File::from(memfd_create("sourced", MemfdFlags::CLOEXEC)?);
    copy.write_all(&mark(&text))?;
    // If this fails, the shell has been killed.
    _ = shell.open_instead(&format!("/proc/{}/fd/{}", std::process::id(), copy.as_raw_fd()));
    Ok(Some(copy))
}
