//! The list of the paths that a job's script has changed, over all launches of one run.
//!
//! A resume runs the script again, among the files that earlier launches have left. It may find them, as any
//! script does that is run again. But a file that was written in place may be cut short, or hold rows that this
//! launch is about to add again. So the script must begin such a file anew before it takes it up.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsString,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::Version;
use logstep_io::fs::if_present;
use logstep_watch::Act;
use serde::{Deserialize, Serialize};

use super::records::TermLines;

/// A path is in bytes, since JSON has only text, and starts from the working folder.
#[derive(Serialize, Deserialize)]
enum Line {
    Changes(OsString, How),
    /// No process of the script is left.
    Ended,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum How {
    /// It makes a folder or a link.
    Names,
    /// It removes the name, or renames something to it or from it.
    Replaces,
    /// It writes in the file, which had this version. That is None if it begins one where there was none.
    Writes(Option<Version>),
}

/// A line of the ledger that d638dbd3 and 0.2.0 kept in the folder `changes`.
#[derive(Deserialize)]
enum LedgerLine {
    Changed(PathBuf, serde_json::Value),
}

/// Where one job's list is stored.
pub struct List {
    pub lines: TermLines,
    pub ledger: TermLines,
    pub working: PathBuf,
}

/// What lists say. Its paths are absolute.
#[derive(Default)]
pub struct Written {
    paths: HashMap<PathBuf, How>,
    /// The files that a paused script may still have open.
    may_be_held: HashSet<PathBuf>,
}

impl How {
    /// Of a change to something that has the version `before`.
    pub fn of(act: Act, before: &Version) -> Self {
        match act {
            Act::MakeName => Self::Names,
            Act::Remove | Act::Move => Self::Replaces,
            Act::Begin if *before == Version::Absent => Self::Writes(None),
            _ => Self::Writes(Some(before.clone())),
        }
    }
}

impl List {
    /// Before the change. It is not synced: without it, a resume does what plain Python would.
    pub fn add(&self, term: u64, path: &Path, how: How) -> io::Result<()> {
        let stored = path.strip_prefix(&self.working).unwrap_or(path);
        match self.lines.append(term, &[Line::Changes(stored.into(), how)]) {
            Err(error) if !TermLines::is_closed(&error) => Err(error),
            _ => Ok(()),
        }
    }

    /// Once no process is left that could write.
    pub fn end(&self, term: u64) {
        _ = self.lines.extend(term, &[Line::Ended]);
    }

    /// The lines of the terms that `count`.
    pub fn read(&self, count: impl Fn(u64) -> bool) -> Result<Written> {
        let mut written = Written::default();
        for LedgerLine::Changed(path, entry) in self.ledger.read()?.into_iter().flat_map(|it| it.1)
        {
            // A path's last line says nothing of what the script has left, if that has appended or was cut short.
            let is_in_doubt = entry["by"]["is_after"] == true
                && entry["left"].is_null()
                && entry["was_removed"] == false;
            let how = if is_in_doubt { How::Writes(None) } else { How::Names };
            written.add(self.working.join(path), how);
        }
        for (_, lines) in self.lines.read::<Line>()?.into_iter().filter(|it| count(it.0)) {
            let may_run = !matches!(lines.last(), Some(Line::Ended));
            for line in lines {
                if let Line::Changes(path, how) = line {
                    let path = self.working.join(path);
                    written.may_be_held.extend(may_run.then(|| path.clone()));
                    written.add(path, how);
                }
            }
        }
        Ok(written)
    }
}

impl Written {
    /// A file keeps the version that it had before the first write.
    fn add(&mut self, path: PathBuf, how: How) {
        match (self.paths.get(&path), &how) {
            (Some(How::Writes(_)), How::Writes(_)) | (Some(How::Replaces), How::Names) => {}
            _ => _ = self.paths.insert(path, how),
        }
    }

    /// Adds another job's.
    pub fn extend(&mut self, other: Self) {
        self.may_be_held.extend(other.may_be_held);
        other.paths.into_iter().for_each(|(path, how)| self.add(path, how));
    }

    /// Leaves these files and folders out of the guard.
    pub fn excuse(&mut self, assumed: &[PathBuf]) {
        self.paths.retain(|path, _| !assumed.iter().any(|it| path.starts_with(it)));
    }

    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.paths.keys()
    }

    /// Whether the script has changed a path, or has replaced a folder above that.
    pub fn has(&self, path: &Path) -> bool {
        self.paths.contains_key(path)
            || path.ancestors().any(|it| matches!(self.paths.get(it), Some(How::Replaces)))
    }

    pub fn is_written_in_place(&self, path: &Path) -> bool {
        matches!(self.paths.get(path), Some(How::Writes(_)))
    }

    /// Whether a call would take up what was written in place at a path, where it has `found` this.
    pub fn bars(&self, path: &Path, act: Act, found: &Version) -> bool {
        let (Some(How::Writes(before)), Version::File { receipt: now, .. }) =
            (self.paths.get(path), found)
        else {
            return false;
        };
        let is_as_before = match before {
            Some(Version::File { receipt: was, .. }) => {
                was.sum.zip(now.sum).map_or(was.stamp.is_like(now.stamp), |(was, now)| was == now)
            }
            Some(_) => now.stamp.bytes == 0,
            None => false,
        };
        !(is_as_before || now.stamp.bytes == 0 && matches!(act, Act::Append | Act::Update))
    }

    /// Before a call begins or adds to a file that a launch which is out of reach may have open. Puts an empty
    /// file in the place of one that is empty, or about to be. A script that wakes then writes to the old one,
    /// which has no name.
    pub fn part_from_holders(&mut self, path: &Path, act: Act) -> io::Result<()> {
        if !(matches!(act, Act::Begin | Act::Append) && self.may_be_held.remove(path)) {
            return Ok(());
        }
        let Some(old) = if_present(fs::metadata(path))? else { return Ok(()) };
        if old.nlink() > 1 || act == Act::Append && old.len() > 0 {
            return Ok(());
        }
        // Only what the script's own call could do.
        File::options().write(true).open(path)?;
        fs::remove_file(path)?;
        File::create(path)?.set_permissions(old.permissions())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_file_that_a_script_of_d638dbd3_has_appended_to_is_guarded() {
        let state = logstep_io::fs::TempFolder::new().unwrap();
        let [lines, ledger] =
            ["written", "changes"].map(|it| TermLines { folder: state.path().join(it), run: 1 });
        let line = |path: &str, is_after: bool, left: Option<&str>| {
            let by = json!({ "step": 1, "is_after": is_after });
            json!({ "Changed": [path, { "by": by, "left": left, "was_removed": false }] })
        };
        let old = [
            line("of-a-task", false, None),
            line("rows", true, None),
            line("whole", true, None),
            line("whole", true, Some("a version")),
        ];
        ledger.append(1, &old).unwrap();
        let written = List { lines, ledger, working: "/w".into() }.read(|_| true).unwrap();
        let guarded = Vec::from_iter(written.paths().filter(|it| written.is_written_in_place(it)));
        assert_eq!(guarded, [Path::new("/w/rows")]);
    }
}
