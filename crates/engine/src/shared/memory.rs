//! Files in memory, and the folder through which other processes open them.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_io::fs::{self, File};
use logstep_protocol::message::record::SharedFile;
use logstep_store::anchor::Anchor;

/// An empty copy of the right size, and the path by which this host's processes can open it.
pub(super) fn create(file: &SharedFile) -> Result<(File, PathBuf)> {
    File::create_in_memory(file.stamp.bytes)
        .with_context(|| format!("cannot make room in memory for {}", file.path.display()))
}

/// Makes a complete copy read-only, so that a stray write by one task cannot change another's
/// result.
pub(super) fn seal(memfd: &File, file: &SharedFile) -> io::Result<()> {
    // Tools compare the age of an index with that of its data.
    memfd.set_modified(file.stamp.modified())?;
    // A shared file may be a program.
    memfd.set_mode(0o500)?;
    memfd.seal()
}

/// Each file's name, with the path of its copy.
pub(super) fn links(files: &[SharedFile], copies: Vec<PathBuf>) -> Result<Vec<(String, PathBuf)>> {
    let link = |(file, copy): (&SharedFile, PathBuf)| {
        let name = file.name.clone();
        let plain = Path::new(&name).file_name().is_some_and(|last| *last == *name);
        ensure!(plain, "`{name}` cannot be the name of a shared file");
        Ok((name, copy))
    };
    files.iter().zip(copies).map(link).collect()
}

/// Makes the folder of links, in the state folder. On a wrong mount, they would be gone as soon as
/// that was mended.
pub(super) fn name(state: &Anchor, dir: &Path, links: &[(String, PathBuf)]) -> Result<()> {
    let make = || {
        fs::create_dir_all(dir)?;
        links.iter().try_for_each(|(name, target)| fs::symlink(target, dir.join(name)))?;
        state.open(dir).map(drop)
    };
    // If this host starts just as the job ends, cleanup may delete the folder while it is being
    // filled. Try once more.
    let again = |_| {
        _ = fs::remove_dir_all(dir);
        make()
    };
    make()
        .or_else(again)
        .with_context(|| format!("cannot make links to the shared files in {}", dir.display()))
}
