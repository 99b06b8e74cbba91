//! What the [folders for temporary files](temporary_folders) hold for a launch's tasks.
//!
//! The planner lists them. Once saved work has used such a listing, later launches keep it. They deal with a name that
//! it lacks as with a variable that differs: they refuse one that tasks plainly want, and warn of others.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ffi::OsString,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{
    EntryKind, Place, Question, Use, Version, portable, shell_word,
    temporary_folders::{self, Names},
};
use logstep_io::fs;
use logstep_protocol::stored;
use logstep_state::{JobSpec, files};
use logstep_store::anchor::Anchor;

use super::{Comparer, Entry, journal};

pub const FILE: &str = "listings";

/// Each node that lists a folder reads them. One with more names is compared as any other folder is.
const MOST_NAMES: usize = 1 << 16;

/// By the folders' [names](temporary_folders::ALL).
#[derive(Default)]
pub struct FirstListings(HashMap<PathBuf, Names>);

/// What saved work has had of those folders.
#[derive(Default)]
pub struct Saved {
    pub listings: FirstListings,
    /// The names there at or below which its tasks have read a file.
    used: HashSet<OsString>,
    /// The folders of which 4d26361e has recorded only what some patterns found, by rules of its own.
    unknown: BTreeSet<PathBuf>,
}

/// The files that have come since, and that tasks would not see.
#[derive(Default)]
pub struct News {
    /// Each in a clause. They end as one does that tasks have listed and used.
    pub wanted: Vec<String>,
    /// The rest of this account's.
    pub others: Vec<String>,
}

impl FirstListings {
    /// These, and the other folders as they are now.
    pub fn completed(mut self, JobSpec { job, state, .. }: &JobSpec) -> Self {
        for (folder, name) in &*temporary_folders::ALL {
            if job.place_of(folder) == Place::Local && !self.0.contains_key(name) {
                let names = list(folder, state).ok().filter(|it| it.len() <= MOST_NAMES);
                self.0.extend(names.map(|it| (name.clone(), it)));
            }
        }
        self
    }

    pub fn get(&self, folder: &Path) -> Option<&Names> {
        self.0.get(folder)
    }

    pub fn write(self, anchor: &Anchor, launch_folder: &Path) -> Result<()> {
        let entries = Vec::from_iter(self.0.into_iter().map(|(path, names)| Entry {
            used: Use { path, version: Version::Listing(names) },
            is_of_reducer: false,
        }));
        journal::create(anchor, &launch_folder.join(FILE), &journal::frame(&entries)?)
    }

    /// If they are lost, tasks' listings are still compared.
    pub fn read(launch_folder: &Path) -> Result<Self> {
        let mut listings = Self::default();
        let frames = match journal::read(&launch_folder.join(FILE)) {
            Err(error) if error.is::<journal::Damaged>() => None,
            read => read?,
        };
        for frame in frames.unwrap_or_default() {
            stored::decode::<Vec<Entry>>(&frame)?.iter().for_each(|it| listings.add(&it.used));
        }
        Ok(listings)
    }

    fn add(&mut self, Use { path, version }: &Use) {
        if let Version::Listing(names) = version.as_found() {
            self.0.insert(path.clone(), names.clone());
        }
    }
}

impl Saved {
    /// Takes in any use.
    pub fn add(&mut self, used: &Use) {
        let is_such = |path: &Path| temporary_folders::ALL.values().any(|it| it == path);
        if matches!(used.version.as_found(), Version::Answer(Question::Names(_), _)) {
            self.unknown.insert(portable::path_of(&used.path).to_path_buf());
        } else if matches!(used.version, Version::Former(_)) && is_such(&used.path) {
            self.listings.add(used);
        } else if used.version.is_read() {
            let top = used.path.ancestors().find(|it| it.parent().is_some_and(is_such));
            self.used.extend(top.and_then(Path::file_name).map(Into::into));
        }
    }

    /// Why no task can be added to the saved ones, each in a clause.
    pub fn unknown(&self, comparer: &Comparer) -> impl Iterator<Item = String> {
        self.unknown.iter().filter(|it| !comparer.may_differ(it)).map(|folder| {
            format!(
                "an earlier release has listed {} for the saved tasks, and has not kept the names (if \
                 those that tasks look for are the same, give --assume-unchanged {})",
                folder.display(),
                shell_word(folder)
            )
        })
    }

    pub fn news(&self, state: &Path, comparer: &Comparer) -> Result<News> {
        let mut news = News::default();
        for (folder, first) in &self.listings.0 {
            let folder = portable::path_of(folder);
            let used = Vec::from_iter(first.iter().filter(|it| self.used.contains(it.0)));
            let endings =
                HashSet::<_>::from_iter(used.iter().filter_map(|it| Path::new(it.0).extension()));
            // Each login and each launcher makes folders and sockets there.
            let kinds = Vec::from_iter(used.iter().map(|it| *it.1).chain([EntryKind::File]));
            for (name, kind) in list(&folder, state)? {
                let path = folder.join(&name);
                if !kinds.contains(&kind) || first.contains_key(&name) || comparer.may_differ(&path)
                {
                    continue;
                }
                if path.extension().is_some_and(|it| endings.contains(it)) {
                    news.wanted.push(format!(
                        "{} now has the entry {} (if the answer does not depend on that, give \
                         --assume-unchanged {})",
                        folder.display(),
                        name.display(),
                        shell_word(&path)
                    ));
                } else if fs::symlink_metadata(&path).is_ok_and(|it| it.owner.0 == fs::user()) {
                    news.others.push(path.display().to_string());
                }
            }
        }
        Ok(news)
    }
}

/// Without what the killed attempts of the job with this `state` folder have left there.
fn list(folder: &Path, state: &Path) -> Result<Names> {
    temporary_folders::list(folder, Some(&files::folder_of_all_attempts(state)))
}
