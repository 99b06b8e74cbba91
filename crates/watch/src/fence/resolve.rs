//! Where a path leads for a watched thread.
//!
//! The system's own `realpath` would take `/dev/stdout` for the watcher's, and fails for a link whose target a call is
//! about to make.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_io::fs::unreadable;
use rustix::io::Errno;

/// Linux follows no more.
const MOST_LINKS: usize = 40;

enum End {
    /// The last name need not be there.
    At(PathBuf),
    /// A folder on the way to this is missing, or out of reach.
    Before(PathBuf),
    /// It is a pipe, a socket, a file without a name, or a loop of links.
    Nameless,
}

/// The real path that a call acts on, unless the call fails by itself or its file has no name. It `follows` a link at
/// the end of the `path`, or not.
pub fn resolve(path: &Path, follows: bool, thread: i32) -> Result<Option<PathBuf>> {
    Ok(if let End::At(real) = walk(path, follows, thread)? { Some(real) } else { None })
}

/// A path with all its links followed up to the first name that is missing.
pub fn as_far_as_it_goes(path: &Path) -> PathBuf {
    match walk(path, true, 0) {
        Ok(End::At(real) | End::Before(real)) => real,
        _ => path.to_owned(),
    }
}

fn walk(path: &Path, follows: bool, thread: i32) -> Result<End> {
    let steps_of = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
    let (mut real, mut due, mut links) = (PathBuf::from("/"), steps_of(path), 0);
    // A slash at the end has a link followed.
    let follows = follows || path.as_os_str().as_encoded_bytes().ends_with(b"/");
    while let Some(step) = due.pop() {
        match step.to_str() {
            Some(".") => continue,
            Some("..") => {
                real.pop();
                continue;
            }
            Some("self" | "thread-self") if real == Path::new("/proc") => {
                real.push(thread.to_string());
            }
            _ => real.push(step),
        }
        if due.is_empty() && !follows {
            break;
        }
        let target = match fs::read_link(&real) {
            Ok(target) => target,
            Err(error) => match Errno::from_io_error(&error) {
                Some(Errno::INVAL) => continue,
                Some(Errno::NOENT) if due.is_empty() => break,
                Some(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS | Errno::NAMETOOLONG) => {
                    real.extend(due.into_iter().rev());
                    return Ok(End::Before(real));
                }
                _ => return Err(error).with_context(|| unreadable(&real)),
            },
        };
        let is_of_open_file = real.starts_with("/proc") && real.iter().any(|it| it == "fd");
        let is_deleted = target.as_os_str().as_encoded_bytes().ends_with(b" (deleted)");
        links += 1;
        if links > MOST_LINKS || is_of_open_file && (target.is_relative() || is_deleted) {
            return Ok(End::Nameless);
        }
        real.pop();
        due.extend(steps_of(&target));
    }
    Ok(End::At(real))
}
