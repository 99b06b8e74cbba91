//! What jobs, their commands and the engine have written to stderr, for `logstep logs`.
//!
//! Each host writes its own file of JSON lines in the state folder, created with its first entry. A
//! full file is renamed, and replaces the host's previous full one. Nothing is synced, since the
//! job's output does not depend on it.

use std::{
    fmt,
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use logstep_collective::view::HostId;
use logstep_io::fs::{self, File};
use serde::{Deserialize, Serialize};

const FOLDER: &str = "logs";

/// A host keeps at most twice this.
const FILE_BYTES: u64 = 4 << 20;

/// Some lines from one place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// When, in milliseconds since 1970, by its host's clock.
    pub unix_ms: u64,
    /// As in `--hosts`.
    pub host: String,
    /// The map task that it is about, if any.
    pub task: Option<u64>,
    /// The lines.
    pub text: String,
}

/// One host's file. Every call blocks.
pub(crate) struct Writer {
    path: PathBuf,
    bytes: u64,
}

/// The entries about one task, or else all, in order of time.
pub fn read(state: &Path, task: Option<u64>) -> Result<Vec<Entry>> {
    fs::read_dir(state)
        .with_context(|| format!("cannot read the state folder {}", state.display()))?;
    let mut entries = Vec::new();
    let mut files: Vec<_> = fs::read_dir(state.join(FOLDER))
        .into_iter()
        .flatten()
        .flatten()
        .map(|it| it.path())
        .collect();
    // So that a host's older file comes first.
    files.sort_by(|a, b| b.cmp(a));
    for path in files {
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        // A host that was killed may have left half a line.
        let lines = bytes.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice::<Entry>);
        entries.extend(lines.filter(|entry| task.is_none() || entry.task == task));
    }
    entries.sort_by_key(|entry| entry.unix_ms);
    Ok(entries)
}

impl Writer {
    pub fn new(state: &Path, host: HostId) -> Self {
        Self { path: state.join(FOLDER).join(format!("{host}.jsonl")), bytes: 0 }
    }

    pub fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        let mut lines = Vec::new();
        for entry in entries {
            serde_json::to_writer(&mut lines, entry)?;
            lines.push(b'\n');
        }
        if self.bytes == 0 {
            // Not its parents, in case the user has removed the state folder.
            let _ = fs::create_dir(self.path.with_file_name(""));
        } else if self.bytes + lines.len() as u64 > FILE_BYTES {
            fs::rename(&self.path, self.path.with_extension("old"))?;
            self.bytes = 0;
        }
        self.bytes += lines.len() as u64;
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        file.write_all(&lines)
    }
}

/// Each line with its time and place, so that `grep` finds all of them.
impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const YEAR_9999: u64 = 253_370_764_800_000;
        let time = UNIX_EPOCH + Duration::from_millis(self.unix_ms.min(YEAR_9999));
        let (time, host) = (humantime::format_rfc3339_seconds(time), &self.host);
        let task = self.task.map(|task| format!(" task {task}")).unwrap_or_default();
        self.text.lines().try_for_each(|line| writeln!(f, "{time} {host}{task}: {line}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_keeps_its_latest_entries_in_two_bounded_files() {
        let state = tempfile::tempdir().unwrap();
        let mut writer = Writer::new(state.path(), HostId(1));
        for task in 0..3000 {
            let (host, text) = ("n1".into(), "x".repeat(8000));
            writer.append(&[Entry { unix_ms: 0, host, task: Some(task), text }]).unwrap();
        }
        let tasks: Vec<_> =
            read(state.path(), None).unwrap().iter().flat_map(|it| it.task).collect();
        assert!(
            tasks.is_sorted() && tasks.ends_with(&[2999]) && (500..1050).contains(&tasks.len())
        );
        assert_eq!(fs::read_dir(state.path().join(FOLDER)).unwrap().count(), 2);
    }
}
