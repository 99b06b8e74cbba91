//! Gives a shell the marked text of a file that it sources, or of what it gives to `eval`.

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

use super::tracee::{Tracee, number_in};
use crate::{EVALUATED, Marker};

/// A larger file is data, such as a table of variables.
const MOST_MARKED_BYTES: u64 = 4 << 20;

/// For a `shell` that is about to open `path`. The file that it gets instead must stay open until it has.
pub fn substitute(shell: Tracee, path: &Path, mark: Marker) -> Result<Option<File>> {
    // Such names lead elsewhere for the watcher.
    if path.starts_with("/dev/fd") || path.starts_with("/proc/self") || path == "/dev/stdin" {
        return Ok(None);
    }
    if is_out_of_reach(shell)
        || Version::of(path)?.stamp().is_none_or(|it| it.bytes > MOST_MARKED_BYTES)
    {
        return Ok(None);
    }
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(None),
        text => text.with_context(|| unreadable(path))?,
    };
    give(shell, &mark(&text))
}

/// The same for one that is about to open [`EVALUATED`].
pub fn substitute_evaluated(shell: Tracee, mark: Marker) -> Result<Option<File>> {
    if is_out_of_reach(shell) {
        return Ok(None);
    }
    // If this fails, the shell has been killed.
    let all = fs::read(shell.entry(EVALUATED.trim_start_matches("/dev/"))).unwrap_or_default();
    let (head, rest) = all.split_at(all.iter().position(|&it| it == b'\n').unwrap_or_default());
    let text = rest.strip_prefix(b"\n ").and_then(|it| it.strip_suffix(b" \n")).unwrap_or_default();
    // Reading the text resets the status, and drops its last line ends.
    let (status, words) = (String::from_utf8_lossy(head), String::from_utf8_lossy(text));
    let has_command = words.lines().any(|it| it.trim_start().starts_with(|it| it != '#'));
    let is_asked = has_command && !words.contains("PIPESTATUS");
    let status = status.strip_prefix('#').filter(|&it| it != "0" && is_asked);
    let start = status.map(|it| format!("(builtin exit {it}) && :; ")).unwrap_or_default();
    let end = if text.ends_with(b"\n") { " " } else { "" };
    give(shell, &[start.as_bytes(), &mark(text), end.as_bytes()].concat())
}

/// A shell in a container, or of another user, cannot open the watcher's files.
fn is_out_of_reach(shell: Tracee) -> bool {
    ["mnt", "pid", "user"].iter().any(|kind| shell.has_own(kind).unwrap_or(true))
        || number_in(&shell.entry("status"), "Uid:")
            != number_in("/proc/self/status".as_ref(), "Uid:")
}

fn give(shell: Tracee, text: &[u8]) -> Result<Option<File>> {
    let mut copy = File::from(memfd_create("sourced", MemfdFlags::CLOEXEC)?);
    copy.write_all(text)?;
    // If this fails, the shell has been killed.
    _ = shell.open_instead(&format!("/proc/{}/fd/{}", std::process::id(), copy.as_raw_fd()));
    Ok(Some(copy))
}
