//! What a listing of the working folder says.
//!
//! Python lists that folder for any import, and the scheduler's logs come and go in it. So its listings
//! need not be equal. Each only says that the names which it lacks were absent, and that matters once
//! another attempt has used one of them. A program such as `ls` also gets a [full listing](Use::is_full_listing),
//! in which all names count but those of logs.

use std::{
    collections::BTreeSet,
    ffi::{OsStr, OsString},
    path::{Component, Path},
};

use logstep_api::{Use, Version};

use super::{Comparer, Entry};

/// The names that every listing has had, if there was any.
#[derive(Clone, Default)]
pub struct Listed(Option<BTreeSet<OsString>>);

impl Listed {
    /// Whether no attempt has listed the folder.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Whether a use is the first such listing, or one that lacks a name which all others have had.
    pub fn is_narrowed_by(&self, comparer: &Comparer, used: &Use) -> bool {
        let Version::Listing(names) = &used.version else { return false };
        let lacks_one = |common: &BTreeSet<_>| common.iter().any(|name| !names.contains_key(name));
        comparer.is_listing_of_working_folder(used) && self.0.as_ref().is_none_or(lacks_one)
    }

    /// Takes in any use.
    pub fn add(&mut self, comparer: &Comparer, used: &Use) {
        if let Version::Listing(names) = &used.version
            && self.is_narrowed_by(comparer, used)
        {
            let common = self.0.get_or_insert_with(|| names.keys().cloned().collect());
            common.retain(|name| names.contains_key(name));
        }
    }

    /// How an entry contradicts a listing, in a clause, if it does.
    pub fn difference(&self, comparer: &Comparer, entry: &Entry) -> Option<String> {
        let Use { path, version } = &entry.used;
        let (common, name) = (self.0.as_ref()?, name_in_folder(comparer, path)?);
        if common.contains(name)
            || *version.as_found() == Version::Absent
            // A new reducer keeps the mappers' work, and may come with a new script.
            || entry.is_of_reducer && is_spelt_out(comparer, name)
        {
            return None;
        }
        let absence = Use { path: name.into(), version: Version::Absent };
        comparer.difference(&absence, &Version::Folder)?;
        Some(format!(
            "a task has used {}, which another's listing of its folder lacked",
            name.display()
        ))
    }
}

/// The name in the working folder that a path starts with, if it does.
pub fn name_in_folder<'a>(comparer: &Comparer, path: &'a Path) -> Option<&'a OsStr> {
    match path.strip_prefix(&comparer.working).unwrap_or(path).components().next()? {
        Component::Normal(name) => Some(name),
        _ => None,
    }
}

/// Whether a name is hidden, as an editor's files are, or is such as schedulers and users give to a job's log.
pub fn may_be_log(path: &Path) -> bool {
    const WORDS: [&str; 8] = ["log", "logs", "out", "err", "stdout", "stderr", "slurm", "lsf"];
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    // As in `job.o1234`.
    let number = name.rsplit_once('.').and_then(|(_, it)| it.strip_prefix(['o', 'e']));
    name.starts_with('.')
        || number.is_some_and(|it| it.parse::<u64>().is_ok())
        || name.split(|it: char| !it.is_alphabetic()).any(|word| WORDS.contains(&word))
}

fn is_spelt_out(comparer: &Comparer, name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    let words = name.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty()).all(|word| comparer.words.contains(word))
}
