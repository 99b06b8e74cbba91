//! Where a job's files lie, and what they are called.
//!
//! Every name starts with the epoch in which its file was made, and is never used twice. So a node
//! that wakes from a long pause can write only files that no record will name, and delete only
//! those that were already obsolete when it was paused.
//!
//! A name also tells its subfolder, so that no folder grows with hosts times phases:
//!
//! ```text
//! listings/EPOCH/EPOCH-BATCH.listing
//! manifests/EPOCH/EPOCH-PHASE.manifest
//! runs/EPOCH/PHASE/EPOCH-PHASE-HOST.pack
//! runs/EPOCH/PHASE/EPOCH-PHASE.manifest-spare
//! runs/EPOCH/HOST/EPOCH-HOST.NODE-SERIAL.spill
//! out/EPOCH/HOST/EPOCH-HOST.NODE-SERIAL.part
//! out/EPOCH-PHASE-LAUNCH.staging/
//! out/EPOCH-KEY-CRC.joined
//! out/EPOCH-KEY-TRY.begun
//! out/EPOCH-TRY.register/
//! ```

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Error, Result};
use logstep_api::parallel;
use logstep_collective::view::{Epoch, HostId, NodeId};
use logstep_io::fs;
use logstep_protocol::{file_names::WriteId, saved::manifest::ManifestId};
pub use logstep_store::storage::{describe, rename};
use logstep_store::{
    anchor::{Anchor, WrongMount},
    retry::Outlast,
    run::{Folder, MARKER, Traffic},
    storage::{patiently, refresh, until_seen},
};

use super::ownership;
use crate::errors::{is_not_found, is_trouble};

/// The files of the job's report.
pub const REPORTS: [&str; 4] = [PROVENANCE, "logstep_mqc.json", PAGE, "report.json"];

/// The one that lists every input.
pub const PROVENANCE: &str = "provenance.json";

/// The only one that an unfinished job has.
pub const PAGE: &str = "report.html";

/// The extension of a staging folder that was found damaged after its seal.
pub const WITHDRAWN: &str = "withdrawn";

/// The same of one that is being deleted.
pub const SWEPT: &str = "swept";

/// The extension of a file that has been joined for the output, and that later epochs may link.
const JOINED: &str = "joined";
/// The same while it is still being joined.
const BEGUN: &str = "begun";
/// The same of the folder that says who may be writing to it.
pub(super) const REGISTER: &str = "register";

/// The extension of an empty file that says that a staging folder is about to become the output.
pub const LEAVING: &str = "leaving";

/// The subfolder of the state folder for files that can be made again: cursors, and jobs' own
/// files.
pub const SCRATCH: &str = "scratch";
/// The folder of the cursors, within that.
pub const CURSORS: &str = "cursors";
/// The same for the files that attempts are writing.
pub(super) const ATTEMPTS: &str = "attempts";

/// Where the hosts of a rerun agree on who checks the inputs.
pub const RERUNS: &str = "reruns";

/// An epoch's folder holds at most this many phases. Later ones go in further folders.
const PHASES_A_FOLDER: u32 = 2048;

/// The folders that a job writes its work in.
#[derive(Clone)]
pub struct Folders {
    /// Runs, spills, and the parts of a joined file.
    pub runs: Folder,
    /// Parts that will be linked into the output, and the folder that will become it. It is on the
    /// output's file system.
    pub out: Folder,
    /// The lists of what each phase wrote.
    pub manifests: Folder,
    /// The lists of inputs that nodes have made. They outlive the job, for a rerun to check.
    pub listings: Folder,
}

impl Folders {
    /// Touches nothing.
    pub fn new(state: &Anchor, out: &Path, traffic: Arc<Traffic>) -> Self {
        Self::with_sentinel(state, out, out, traffic)
    }

    /// The same for one who writes work. A hidden folder `out` counts only if it has the launch's
    /// [`sentinel`](Self::leave_sentinel).
    pub fn with_sentinel(
        state: &Anchor,
        out: &Path,
        sentinel: &Path,
        traffic: Arc<Traffic>,
    ) -> Self {
        let folder =
            |name| Folder::marked(&state.home().join(name), state.clone(), traffic.clone());
        let out = match out.parent() {
            Some(home) if home != state.home() => {
                let anchor = state.elsewhere(home);
                anchor.expect(sentinel.to_owned());
                anchor.confine(out.to_owned(), ownership::open_closed);
                Folder::marked(out, anchor, traffic.clone())
            }
            _ => Folder::marked(out, state.clone(), traffic.clone()),
        };
        Self {
            runs: folder("runs").nested(writers_folder),
            out: out.nested(writers_folder),
            manifests: folder("manifests").nested(epochs_folder),
            listings: folder("listings").nested(epochs_folder),
        }
    }

    /// The same folders, each by another path.
    pub(super) fn by_way_of(&self, mut other_path: impl FnMut(&Path) -> PathBuf) -> Self {
        let mut other = |it: &Folder| Folder::new(&other_path(it.path()), it.traffic().clone());
        Self {
            runs: other(&self.runs).nested(writers_folder),
            out: other(&self.out).nested(writers_folder),
            manifests: other(&self.manifests).nested(epochs_folder),
            listings: other(&self.listings).nested(epochs_folder),
        }
    }

    /// Makes them, durably. A folder that exists, and that this host sees wrongly, is left as it is, so
    /// that it can still plan the job for the others. Its nodes will meet the wrong mount, and have it
    /// excluded.
    pub fn create(&self) -> Result<()> {
        self.create_after(None)
    }

    /// The same for a launch that overwrites a job which was `sealed` in that epoch, if any. That job's
    /// clean-up may still be at work, so each folder gets a lease in the name of the next epoch.
    pub fn create_after(&self, sealed: Option<Epoch>) -> Result<()> {
        // Other launches take one too, or a purge of empty folders would remove the marker.
        let lease = lease_after(sealed);
        let make = |folder: &Folder| {
            if !folder.path().starts_with(self.runs.anchor().home()) {
                ownership::claim(folder.path())?;
            }
            match folder.make(&lease) {
                Err(error) if WrongMount::of(&error).is_some() && folder.is_on_shared_storage() => {
                    Ok(())
                }
                made => made.with_context(|| format!("cannot create {}", folder.path().display())),
            }
        };
        let was_removed = |it: &Error| sealed.is_some() && (is_not_found(it) || is_trouble(it));
        self.all().into_iter().try_for_each(|it| Outlast::Moment.errors(was_removed, || make(it)))
    }

    /// Whether the files of the output lie in a hidden folder beside it, and not in the state folder.
    pub fn has_hidden_out(&self) -> bool {
        !self.out.path().starts_with(self.runs.anchor().home())
    }

    /// Makes a file by which the hosts of a `launch` tell the hidden folder from an older copy, if there
    /// is such a folder. It is a lease too, and goes as those do.
    pub fn leave_sentinel(&self, sealed: Option<Epoch>, launch: u64) -> Result<Option<PathBuf>> {
        if !self.has_hidden_out() {
            return Ok(None);
        }
        let (marker, name) =
            (self.out.path().join(MARKER), format!("{}-{launch:016x}", lease_after(sealed)));
        patiently(|| self.out.make(&name).and_then(|()| self.out.sync_names(&marker)))
            .with_context(|| format!("cannot write in {}", marker.display()))?;
        Ok(Some(marker.join(name)))
    }

    /// Makes that file again, if the hidden folder is still there, and is the user's own.
    pub fn renew_sentinel(&self, sentinel: &Path) -> io::Result<()> {
        match ownership::open_closed(self.out.path())? {
            Some(_) => self.out.make(&sentinel.file_name().unwrap_or_default().to_string_lossy()),
            None => Ok(()),
        }
    }

    /// Finds out which mounts are the shared ones now, before any can change.
    pub fn settle(&self) {
        [&self.runs, &self.out].into_iter().for_each(|folder| folder.anchor().settle());
    }

    /// Fails if this host sees something else in the place of one of them.
    pub fn check_mounts(&self) -> io::Result<()> {
        self.all().into_iter().try_for_each(Folder::check_mount)
    }

    /// The folder for a file's kind.
    pub fn of(&self, name: &str) -> &Folder {
        match name.rsplit_once('.') {
            Some((_, "part")) => &self.out,
            Some((_, "manifest")) => &self.manifests,
            Some((_, "listing")) => &self.listings,
            _ => &self.runs,
        }
    }

    /// Where a file of any kind lies.
    pub fn path_of(&self, name: &str) -> PathBuf {
        self.of(name).path_of(name)
    }

    /// The folder of one phase's packs.
    pub fn packs_of(&self, id: ManifestId) -> PathBuf {
        self.runs.path().join(writers_folder(&id.to_string()))
    }

    /// Where the [spare](logstep_store::spare) of a `manifest` lies: with its packs, so that no one folder has both.
    pub fn spare_of(&self, manifest: &str) -> PathBuf {
        logstep_store::spare::path_of(&self.runs.path_of(manifest))
    }

    /// Makes the names of some new files durable. Their writers have already synced their content.
    pub fn sync_names<'a>(&self, names: impl Iterator<Item = &'a String>) -> Result<()> {
        let mut folders = BTreeMap::new();
        for name in names {
            let (root, path) = (self.of(name), self.path_of(name));
            for folder in path.ancestors().skip(1).take_while(|it| it.starts_with(root.path())) {
                if folders.insert(folder.to_owned(), root).is_some() {
                    break;
                }
            }
        }
        let sync = |(folder, root): &(PathBuf, &Folder)| {
            root.sync_names(folder).with_context(|| format!("cannot sync {}", folder.display()))
        };
        parallel::map(&Vec::from_iter(folders), sync).into_iter().collect()
    }

    /// Makes durable what has happened to staging folders.
    pub fn sync_staging(&self) -> Result<()> {
        let out = self.out.path();
        self.out.sync_names(out).with_context(|| format!("cannot sync {}", out.display()))
    }

    /// The folders themselves.
    pub fn roots(&self) -> [&Path; 4] {
        self.all().map(Folder::path)
    }

    fn all(&self) -> [&Folder; 4] {
        [&self.listings, &self.manifests, &self.out, &self.runs]
    }
}

fn lease_after(sealed: Option<Epoch>) -> String {
    sealed.map_or(0, |Epoch(last)| last + 1).to_string()
}

/// The folder of [`Folders::listings`], for a process that knows no more than the state folder.
pub fn listings(state: &Anchor) -> Folder {
    Folder::marked(&state.home().join("listings"), state.clone(), Arc::default())
        .nested(epochs_folder)
}

/// The folder of [`Folders::out`], if the state folder is on another file system than the output.
pub fn out_beside(output: &Path, state: &Path) -> PathBuf {
    let job = xxhash_rust::xxh3::xxh3_64(state.as_os_str().as_encoded_bytes());
    let name = output.file_name().unwrap_or_default().display();
    output.with_file_name(format!(".{name}.logstep-{job:016x}"))
}

/// The hidden folder in the `destination` of deliveries, where planning tries links, and copies are made ready.
pub fn hidden_in(destination: &Path, state: &Path) -> PathBuf {
    out_beside(&destination.join("deliver"), state)
}

/// The empty folder by which planning tries a rename from the state folder to the output's.
pub fn probe_beside(output: &Path, state: &Path) -> PathBuf {
    out_beside(output, state).with_added_extension("probe")
}

/// Every folder that a job may write its work in. Some do not exist.
pub fn written_folders(state: &Path, output: Option<&Path>) -> Vec<PathBuf> {
    let within = ["runs", "log", "manifests", "listings", "out"].map(|name| state.join(name));
    within.into_iter().chain(output.map(|output| out_beside(output, state))).collect()
}

/// Fails if this host sees something else in the place of the state folder, or of a folder in it.
/// Any other error says nothing about its mounts, and is ignored.
pub fn check_state_mounts(state: &Anchor) -> Result<(), WrongMount> {
    let folders = Folders::new(state, &state.home().join("out"), Arc::default());
    let others = ["log", "plans"].map(|name| state.find(&state.home().join(name)).map(drop));
    let mut errors =
        folders.all().map(Folder::check_mount).into_iter().chain(others).filter_map(Result::err);
    errors.find_map(|error| WrongMount::of(&error).cloned()).map_or(Ok(()), Err)
}

/// What a folder holds under some names. It is nothing if there is no such folder.
pub fn list(folder: &Path, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    match patiently(|| select(fs::read_dir(folder)?, &wanted)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        listed => listed,
    }
}

/// As [`list`], for a clean-up, where a miss costs only space. It gives nothing if the folder cannot
/// be read, or is a symbolic link.
pub fn leftovers(folder: &Path, wanted: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    fs::read_dir_unless_link(folder).and_then(|it| select(it, wanted)).unwrap_or_default()
}

/// Whether a file that another host has just made shows here.
pub fn is_seen(path: &Path) -> Result<bool> {
    let look = || {
        path.ancestors().skip(1).take(3).for_each(refresh);
        fs::try_exists(path).map(|is_there| is_there.then_some(()))
    };
    Ok(until_seen(look).with_context(|| format!("cannot read {}", path.display()))?.is_some())
}

fn select(entries: fs::ReadDir, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let is_wanted = |entry: &fs::DirEntry| wanted(&entry.file_name().to_string_lossy());
    entries.filter(|it| it.as_ref().map_or(true, is_wanted)).map(|it| Ok(it?.path())).collect()
}

/// A failure here costs only space, and the next sweep tries again.
pub fn delete_all(paths: &[PathBuf]) {
    parallel::map(paths, |path| _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)));
}

/// The same for what lies in an abandoned output. One thread would delete a whole subfolder, which may
/// have a file for each sample, so those are emptied by all.
pub fn delete_output_files(paths: &[PathBuf]) {
    let is_folder = |path: &PathBuf| {
        fs::remove_file(path).is_err_and(|error| error.kind() == io::ErrorKind::IsADirectory)
    };
    for (folder, _) in paths.iter().zip(parallel::map(paths, is_folder)).filter(|it| it.1) {
        delete_all(&leftovers(folder, |_| true));
        let _ = fs::remove_dir(folder);
    }
}

/// The file that all nodes of a host write in one phase.
pub fn pack_name(epoch: Epoch, write_id: WriteId, host: HostId) -> String {
    format!("{epoch}-{write_id}-{host}.pack")
}

/// The folder that holds those of the attempts which a node begins in an epoch.
pub fn attempts_folder(state: &Path, epoch: Epoch, node: NodeId) -> PathBuf {
    folder_of_all_attempts(state).join(format!("{epoch}-{node}"))
}

/// The one that holds those of all nodes and epochs.
pub fn folder_of_all_attempts(state: &Path) -> PathBuf {
    state.join(SCRATCH).join(ATTEMPTS)
}

/// A file that a host writes to check its health, and then deletes.
pub fn probe_path(state: &Path, epoch: Epoch, host: HostId, serial: u64) -> PathBuf {
    state.join(format!("runs/{epoch}-{host}-{serial}.probe"))
}

/// The folder that will become the output if this phase gets that far. The launch's id keeps a process
/// of an earlier job with the same state folder from renaming it.
pub fn staging_name(epoch: Epoch, write_id: WriteId, launch: u64) -> String {
    format!("{epoch}-{write_id}-{launch:016x}.staging")
}

/// The epoch and the phase that made a folder, if it is one of this `launch`'s staging folders.
pub fn turn_of_staging(folder: &Path, launch: u64) -> Option<(Epoch, u32)> {
    let name = folder.file_name()?.to_str()?.strip_suffix(&format!("-{launch:016x}.staging"))?;
    let (epoch, write_id) = name.split_once('-')?;
    Some((Epoch(epoch.parse().ok()?), write_id.parse().ok()?))
}

/// The file with the name of the folder that was withdrawn last. A client's cached listing may not show that.
pub fn last_withdrawn(state: &Path) -> PathBuf {
    state.join("plans").join(WITHDRAWN)
}

/// The second name of a file that has been joined in `staging`. The key stands for its parts.
pub fn joined_path(staging: &Path, key: u128, crc: u64) -> PathBuf {
    staging.with_file_name(format!("{}-{key:032x}-{crc:016x}.{JOINED}", epoch_at(staging)))
}

/// The folder in which the writers of a try at a joined file sign in. It is of the same epoch as what it lies `beside`.
pub fn register_path(beside: &Path, number: u64) -> PathBuf {
    beside.with_file_name(format!("{}-{number:016x}.{REGISTER}", epoch_at(beside)))
}

fn epoch_at(path: &Path) -> Epoch {
    path.file_name().and_then(|name| epoch_of(name.to_str()?)).unwrap_or_default()
}

/// The key and the CRC in such a name.
pub fn parse_joined(name: &str) -> Option<(u128, u64)> {
    let (_epoch, rest) = name.strip_suffix(JOINED)?.strip_suffix('.')?.split_once('-')?;
    let (key, crc) = rest.split_once('-')?;
    Some((u128::from_str_radix(key, 16).ok()?, u64::from_str_radix(crc, 16).ok()?))
}

/// The second name of a file that is still being joined in `staging`, in the try of this number.
pub fn begun_path(staging: &Path, key: u128, number: u64) -> PathBuf {
    joined_path(staging, key, number).with_extension(BEGUN)
}

/// The key and the number in such a name.
pub fn parse_begun(name: &str) -> Option<(u128, u64)> {
    parse_joined(&format!("{}{JOINED}", name.strip_suffix(BEGUN)?))
}

/// Whether it is either kind of second name.
pub fn is_second_name(name: &str) -> bool {
    name.ends_with(JOINED) || name.ends_with(BEGUN)
}

/// The epoch that made a file or a subfolder, unless its name is none of ours.
pub fn epoch_of(name: &str) -> Option<Epoch> {
    const EXTENSIONS: [&str; 8] =
        ["probe", "staging", BEGUN, JOINED, LEAVING, REGISTER, SWEPT, WITHDRAWN];
    let is_ours =
        name.rsplit_once('.').is_none_or(|(_, extension)| EXTENSIONS.contains(&extension));
    name.split(['-', '+']).next()?.parse().ok().filter(|_| is_ours).map(Epoch)
}

/// Whether the second field of a name is a host's id. That has sixteen digits, and a phase fewer.
pub(super) fn is_host(field: &str) -> bool {
    field.len() == 16 && !field.contains('.')
}

fn epochs_folder(name: &str) -> PathBuf {
    let (epoch, writer) = first_fields(name);
    match writer.parse::<u32>().ok().filter(|_| !is_host(writer)).unwrap_or(0) / PHASES_A_FOLDER {
        0 => epoch.into(),
        later => format!("{epoch}+{later}").into(),
    }
}

fn writers_folder(name: &str) -> PathBuf {
    epochs_folder(name).join(first_fields(name).1)
}

/// The epoch in a name, and the phase or host after it.
fn first_fields(name: &str) -> (&str, &str) {
    let mut fields = name.split(['-', '.']);
    (fields.next().unwrap_or_default(), fields.next().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use logstep_io::fs::{MountId, Place};

    use super::*;

    #[test]
    fn a_folder_that_is_made_in_a_copy_of_the_state_folder_does_not_count() {
        let copy = tempfile::tempdir().unwrap();
        let Place { mount, inode } = fs::File::open(copy.path()).unwrap().place().unwrap();
        let state = Anchor::new(copy.path());
        state.inherit(Place { mount: MountId(mount.0 + 1), inode: inode + 1 });
        let made = Folders::new(&state, &copy.path().join("out"), Arc::default()).create();
        assert!(made.is_err(), "the launch goes on without its folders");
    }

    #[test]
    fn a_name_leads_to_the_folder_of_its_phase_or_its_host() {
        let folders = Folders::new(&Anchor::new("s".as_ref()), "o".as_ref(), Arc::default());
        let folder_of = |name| folders.path_of(name).with_file_name("");
        assert_eq!(folder_of("3-17-00000000000000ab.pack"), Path::new("s/runs/3/17"));
        assert_eq!(folder_of("3-5000-00000000000000ab.pack"), Path::new("s/runs/3+2/5000"));
        assert_eq!(folder_of("3-5000.manifest"), Path::new("s/manifests/3+2"));
        assert_eq!(folder_of("3-0000000000005000.1-9.part"), Path::new("o/3/0000000000005000"));
        assert_eq!(
            folder_of("3+2-00000000000000ab.1-5000.part"),
            Path::new("o/3+2/00000000000000ab")
        );
        assert_eq!(
            ["3+2", "3-1.staging", "3.txt"].map(epoch_of),
            [3, 3, 0].map(|it| (it > 0).then_some(Epoch(it)))
        );
    }
}
