//! `/tmp` and its like, in which all programs of a host make names.
//!
//! No two listings of such a folder need be equal. So tasks get the one that the job began with, as they do its variables.
//! See `journal/bugs/commands/used-names-in-tmp.md`.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use anyhow::Result;
use logstep_io::fs::TempFolder;
use xxhash_rust::xxh3::xxh3_64;

use super::{EntryKind, Version, portable};

/// Those that every host has. An allocation may have [others](portable::allocations_folders).
pub const COMMON: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

/// How the names start of the notes that the fence leaves there.
const NOTE: &str = ".logstep-";

/// What a folder holds.
pub type Names = BTreeMap<OsString, EntryKind>;

/// The real path of each, with the name that all hosts and launches know it by.
pub static ALL: LazyLock<BTreeMap<PathBuf, PathBuf>> = LazyLock::new(|| {
    let own = portable::allocations_folders().filter_map(portable::name_of_folder);
    let real = |name: PathBuf| Some((fs::canonicalize(portable::path_of(&name)).ok()?, name));
    own.chain(COMMON.map(PathBuf::from)).filter_map(real).collect()
});

/// What one holds now, apart from logstep's own, and from what attempts of the `job` have made if that is given.
pub fn list(folder: &Path, job: Option<&Path>) -> Result<Names> {
    let Version::Listing(all) = Version::of_listing(folder)? else { return Ok(Names::new()) };
    let is_noted =
        |name: &Path| job.is_some_and(|it| all.contains_key(note_of(name, it).as_os_str()));
    let mut names = all.clone();
    names.retain(|name, _| {
        !TempFolder::may_have_name(name)
            && !name.as_encoded_bytes().starts_with(NOTE.as_bytes())
            && !is_noted(name.as_ref())
    });
    Ok(names)
}

/// The *note* beside a `path` there, which says that an attempt has made that. Its `job` is known by the folder that
/// holds all its attempts' own.
pub fn note_of(path: &Path, job: &Path) -> PathBuf {
    let [own, job] = [path.file_name().unwrap_or_default(), job.as_os_str()]
        .map(|it| xxh3_64(it.as_encoded_bytes()));
    path.with_file_name(format!("{NOTE}{own:016x}-{job:016x}"))
}
