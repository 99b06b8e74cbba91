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

use super::{EntryKind, Version, portable};

/// Those that every host has. An allocation may have [others](portable::allocations_folders).
pub const COMMON: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

/// How the names start of the notes that the fence leaves there.
pub const NOTE: &str = ".logstep-";

/// What a folder holds.
pub type Names = BTreeMap<OsString, EntryKind>;

/// The real path of each, with the name that all hosts and launches know it by.
pub static ALL: LazyLock<BTreeMap<PathBuf, PathBuf>> = LazyLock::new(|| {
    let own = portable::allocations_folders().filter_map(portable::name_of_folder);
    let real = |name: PathBuf| Some((fs::canonicalize(portable::path_of(&name)).ok()?, name));
    own.chain(COMMON.map(PathBuf::from)).filter_map(real).collect()
});

/// What one holds now, apart from logstep's own.
pub fn list(folder: &Path) -> Result<Names> {
    let Version::Listing(mut names) = Version::of_listing(folder)? else { return Ok(Names::new()) };
    names.retain(|name, _| {
        !TempFolder::may_have_name(name) && !name.as_encoded_bytes().starts_with(NOTE.as_bytes())
    });
    Ok(names)
}
