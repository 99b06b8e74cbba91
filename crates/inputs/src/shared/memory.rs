//! Files in memory, and the folder through which other processes open them.

use std::{
    io,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, Result, ensure};
use logstep_collective::view::HostId;
use logstep_io::fs::{self, File};
use logstep_protocol::message::record::SharedFile;
use logstep_store::{anchor::Anchor, storage::patiently};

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
pub(super) fn names(files: &[SharedFile], copies: Vec<PathBuf>) -> Result<Vec<(String, PathBuf)>> {
    let link = |(file, copy): (&SharedFile, PathBuf)| {
        let name = file.name.clone();
        let plain = Path::new(&name).file_name().is_some_and(|last| *last == *name);
        ensure!(plain, "`{name}` cannot be the name of a shared file");
        Ok((name, copy))
    };
    files.iter().zip(copies).map(link).collect()
}

/// The folder of links.
#[derive(Debug)]
pub(super) struct Links {
    host: HostId,
    state: Anchor,
    /// Where it goes in the state folder, if it has to.
    on_storage: PathBuf,
    /// The folder on this host, with the file that keeps it.
    local: OnceLock<(File, PathBuf)>,
}

impl Links {
    pub fn new(host: HostId, state: Anchor, on_storage: PathBuf) -> Self {
        Self { host, state, on_storage, local: OnceLock::new() }
    }

    /// Makes it, and says where.
    pub fn make(&self, names: &[(String, PathBuf)]) -> Result<PathBuf> {
        let fill =
            |dir: &Path| names.iter().try_for_each(|(name, to)| fs::symlink(to, dir.join(name)));
        if let Ok((keeper, dir)) = File::create_local_dir(&self.host.to_string()) {
            if fill(&dir).is_ok() {
                return Ok(self.local.get_or_init(|| (keeper, dir)).1.clone());
            }
            _ = fs::remove_dir_all(dir);
        }
        let dir = &self.on_storage;
        let make = || {
            fs::create_dir_all(dir)?;
            fill(dir)?;
            // On a wrong mount, the links would be gone as soon as that was mended.
            self.state.open(dir).map(|_| dir.clone())
        };
        // If this host starts just as the job ends, cleanup may delete the folder while it is being
        // filled. Try once more.
        let again = |_| {
            _ = fs::remove_dir_all(dir);
            make()
        };
        patiently(|| make().or_else(again))
            .with_context(|| format!("cannot make links to the shared files in {}", dir.display()))
    }

    /// Makes a local folder's links anew, since a cleaner of `/tmp` deletes what it takes for old.
    pub fn renew(&self, names: &[(String, PathBuf)]) {
        // Its name could be anybody's, if it has been deleted.
        let Some(dir) = self.local.get().and_then(|(keeper, _)| keeper.lasting_path()) else {
            return;
        };
        let draft = dir.join(".logstep-link");
        // One that is gone stays so, or nodes would not learn that their tasks have missed it.
        for (name, to) in names.iter().filter(|it| fs::symlink_metadata(dir.join(&it.0)).is_ok()) {
            _ = fs::symlink(to, &draft).and_then(|()| fs::rename(&draft, dir.join(name)));
        }
    }

    /// Links that are left behind lead nowhere, and harm nothing.
    pub fn remove(&self) {
        _ = fs::remove_dir_all(self.local.get().map_or(&self.on_storage, |(_, dir)| dir));
    }
}
