//! Putting a simulation's files in a folder, in the place of none but an earlier simulation's.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::{Options, lanes::SHEET};

/// Records the options, and has a line for each file that may be replaced.
const MARK: &str = "simulated.txt";

/// The subfolder in which the files are made. One that a kill has left is removed by the next run.
const DRAFT: &str = ".logstep-simulating";

/// The folder that a simulation is for.
pub struct Output<'a> {
    folder: &'a Path,
    /// The lines of its mark.
    own: BTreeSet<String>,
}

impl<'a> Output<'a> {
    pub fn open(folder: &'a Path) -> Result<Self> {
        let path = folder.join(MARK);
        let mark = unless_absent(fs::read_to_string(&path), &path)?;
        ensure!(mark.as_ref().is_none_or(|it| it.starts_with("Options {")), in_the_way(&path));
        Ok(Self { folder, own: mark.unwrap_or_default().lines().map(str::to_owned).collect() })
    }

    /// Refuses a name that is taken by anything but a simulated file that has not changed since.
    pub fn check_may_write(&self, name: &Path) -> Result<()> {
        let line = line_for(self.folder, name)?;
        ensure!(line.is_none_or(|it| self.own.contains(&it)), in_the_way(&self.folder.join(name)));
        Ok(())
    }

    /// Has `write` fill a new folder, and then moves all its files into this one.
    pub fn fill<T>(&self, options: &Options, write: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let draft = self.folder.join(DRAFT);
        unless_absent(fs::remove_dir_all(&draft), &draft)?;
        fs::create_dir_all(&draft).with_context(|| self.writing())?;
        let filled = write(&draft).and_then(|it| self.take_from(&draft, options).map(|()| it));
        let _ = fs::remove_dir_all(&draft);
        filled
    }

    fn take_from(&self, draft: &Path, options: &Options) -> Result<()> {
        let mut names = files_in(draft, Path::new("")).with_context(|| self.writing())?;
        // A sheet must never list a mix of old and new files, so the old goes first and the new comes last.
        names.sort_by_key(|name| name == Path::new(SHEET));
        let mut lines = self.own.clone();
        lines.retain(|line| line.contains('\t'));
        for name in &names {
            self.check_may_write(name)?;
            lines.extend(line_for(draft, name)?);
        }
        let mark = format!("{options:#?}\n{}\n", Vec::from_iter(lines).join("\n"));
        fs::write(draft.join(MARK), mark).with_context(|| self.writing())?;
        unless_absent(fs::remove_file(self.folder.join(SHEET)), self.folder)?;
        for name in [PathBuf::from(MARK)].iter().chain(&names) {
            let path = self.folder.join(name);
            fs::create_dir_all(path.with_file_name(""))
                .and_then(|()| logstep_store::storage::rename(&draft.join(name), &path))
                .with_context(|| self.writing())?;
        }
        Ok(())
    }

    fn writing(&self) -> String {
        format!("writing in {}", self.folder.display())
    }
}

/// Whether anything has this name, even a link that leads nowhere.
pub fn is_taken(path: &Path) -> Result<bool> {
    Ok(unless_absent(fs::symlink_metadata(path), path)?.is_some())
}

pub fn in_the_way(path: &Path) -> String {
    format!("{} is in the way: move it, or choose another --output", path.display())
}

/// The name, size and date of a file, if it is there.
fn line_for(folder: &Path, name: &Path) -> Result<Option<String>> {
    let path = folder.join(name);
    let found = unless_absent(fs::symlink_metadata(&path), &path)?;
    Ok(found.map(|it| {
        format!("{}\t{}\t{}.{:09}", name.display(), it.len(), it.mtime(), it.mtime_nsec())
    }))
}

/// The files in a `subfolder` and below it, by their paths from the `root`.
fn files_in(root: &Path, subfolder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(root.join(subfolder))? {
        let entry = entry?;
        let name = subfolder.join(entry.file_name());
        match entry.file_type()?.is_dir() {
            true => names.extend(files_in(root, &name)?),
            false => names.push(name),
        }
    }
    Ok(names)
}

fn unless_absent<T>(result: io::Result<T>, path: &Path) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some).with_context(|| format!("cannot use {}", path.display())),
    }
}
