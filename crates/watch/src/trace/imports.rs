//! Tells Python's listings of the working folder for an import from those that a program asks for.
//!
//! An import looks at a folder three times before it first lists it: for a zip file, for a folder, and for its date. It lists
//! it again only once that date has moved. `pathlib` looks once. So does a search for packages' metadata, but that goes on
//! along `sys.path` to the standard library's zip file.

use std::{fs, mem, path::Path, time::SystemTime};

use crate::paths::Access;

const LOOKS_OF_FIRST_IMPORT: u8 = 3;

/// Of one thread.
#[derive(Clone, Default)]
pub struct Imports {
    /// How many of its last calls have looked at the folder.
    looks: u8,
    /// Whether its last call has listed it.
    is_listing: bool,
    /// The folder's date at the last listing for an import.
    date: Option<SystemTime>,
    /// If its last listing may yet prove to be a search for metadata, the `date` before that.
    date_before_search: Option<SystemTime>,
}

impl Imports {
    /// For a fork of a script, which has made its first imports unseen.
    pub fn under_way() -> Self {
        Self { date: Some(SystemTime::UNIX_EPOCH), ..Self::default() }
    }

    /// For any call on a path but a listing. It `may_import` if it is Python's, and names the folder in full.
    pub fn handle_call(&mut self, access: Access, may_import: bool) {
        if mem::take(&mut self.is_listing) || !may_import {
            self.looks = 0;
        }
        self.looks = self.looks.saturating_add(u8::from(may_import && access == Access::Look));
        self.date_before_search.take_if(|_| may_import);
    }

    /// Whether a call on this `path` shows that the last listing, which was taken for no import's, was a search for metadata.
    pub fn excuses_listing(&mut self, path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        let is_of_search = name.starts_with(b"python3") && name.ends_with(b".zip");
        // If it was taken for one, the import's own is still to come.
        let before = self.date_before_search.take_if(|_| is_of_search);
        before.is_some_and(|it| self.date.replace(it) == Some(it))
    }

    /// For a call that lists the working `folder`. Says whether it begins a listing that is no import's.
    pub fn begins_own_listing(&mut self, folder: &Path) -> bool {
        if mem::replace(&mut self.is_listing, true) {
            return false;
        }
        let now = (self.looks > 0).then(|| fs::metadata(folder).ok()?.modified().ok()).flatten();
        let is_on_path = now.is_some() && self.date.is_some();
        let is_import = self.looks >= LOOKS_OF_FIRST_IMPORT || is_on_path && self.date != now;
        self.date_before_search = self.date.filter(|_| is_on_path);
        self.date = if is_import { now } else { self.date };
        !is_import
    }
}
