//! What the [folders for temporary files](temporary_folders) hold for a launch's tasks.
//!
//! The planner lists them. Once saved work has used such a listing, later launches keep it. They deal with a name that
//! it lacks as with a variable that differs: they refuse one that tasks plainly want, and warn of others.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ffi::OsString,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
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
pub struct FirstListings {
    names: HashMap<PathBuf, Names>,
    /// Those that saved tasks may have listed under a release which kept no record of that.
    unrecorded: BTreeSet<PathBuf>,
}

/// What saved work has had of those folders.
#[derive(Default)]
pub struct Saved {
    pub listings: FirstListings,
    /// The names there at or below which its tasks have read a file.
    used: HashSet<OsString>,
    /// The folders of which 4d26361e has recorded only what some patterns found, by rules of its own.
    unknown: BTreeSet<PathBuf>,
    /// Whether a mapper has listed any, and not only reducers.
    pub are_of_mappers: bool,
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
    pub fn completed(mut self, JobSpec { job, state, options, .. }: &JobSpec) -> Self {
        let trust = options.trust();
        self.unrecorded.retain(|it| !trust.assumes(&portable::path_of(it)));
        for (folder, name) in &*temporary_folders::ALL {
            if job.place_of(folder) == Place::Local && !self.names.contains_key(name) {
                let names = list(folder, state).ok().filter(|it| it.len() <= MOST_NAMES);
                self.names.extend(names.map(|it| (name.clone(), it)));
            }
        }
        self
    }

    /// For a task that is about to list a folder.
    pub fn get(&self, folder: &Path) -> Result<Option<&Names>> {
        ensure!(!self.unrecorded.contains(folder), not_kept(&portable::path_of(folder)));
        Ok(self.names.get(folder))
    }

    /// Takes over what is unrecorded from the launch with this `folder`. Without one, all is.
    pub fn follow(&mut self, folder: Option<&Path>) -> Result<()> {
        self.unrecorded = match folder {
            Some(folder) => Self::read(folder)?.unrecorded,
            None => temporary_folders::ALL.values().cloned().collect(),
        };
        Ok(())
    }

    pub fn write(self, anchor: &Anchor, launch_folder: &Path) -> Result<()> {
        let listed = self.names.into_iter().map(|(path, names)| (path, Version::Listing(names)));
        let all = listed.chain(self.unrecorded.into_iter().map(|it| (it, Version::Folder)));
        let entries =
            Vec::from_iter(all.map(|(path, version)| Entry {
                used: Use { path, version },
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
            for Entry { used, .. } in stored::decode::<Vec<Entry>>(&frame)? {
                listings.add(&used);
                listings.unrecorded.extend((used.version == Version::Folder).then_some(used.path));
            }
        }
        Ok(listings)
    }

    fn add(&mut self, Use { path, version }: &Use) {
        if let Version::Listing(names) = version.as_found() {
            self.names.insert(path.clone(), names.clone());
        }
    }
}

impl Saved {
    /// Takes in any use.
    pub fn add(&mut self, Entry { used, is_of_reducer }: &Entry) {
        let is_such = |path: &Path| temporary_folders::ALL.values().any(|it| it == path);
        if has_no_names(used) {
            self.are_of_mappers |= !is_of_reducer;
            self.unknown.insert(portable::path_of(&used.path).to_path_buf());
        } else if matches!(used.version, Version::Former(_)) && is_such(&used.path) {
            self.are_of_mappers |= !is_of_reducer;
            self.listings.add(used);
        } else if used.version.is_read() {
            let top = used.path.ancestors().find(|it| it.parent().is_some_and(is_such));
            self.used.extend(top.and_then(Path::file_name).map(Into::into));
        }
    }

    /// Why no task can be added to the saved ones, each in a clause.
    pub fn unknown(&self, comparer: &Comparer) -> impl Iterator<Item = String> {
        self.unknown.iter().filter(|it| !comparer.may_differ(it)).map(|it| not_kept(it))
    }

    pub fn news(&self, state: &Path, comparer: &Comparer) -> Result<News> {
        let mut news = News::default();
        for (folder, first) in &self.listings.names {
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

/// Whether it is a listing as 4d26361e has recorded it.
pub fn has_no_names(used: &Use) -> bool {
    matches!(used.version.as_found(), Version::Answer(Question::Names(_), _))
}

fn not_kept(folder: &Path) -> String {
    format!(
        "an earlier release has not kept the names that the saved tasks have found in {} (if \
         those that tasks look for are the same, give --assume-unchanged {})",
        folder.display(),
        shell_word(folder)
    )
}

/// Without what the killed attempts of the job with this `state` folder have left there.
fn list(folder: &Path, state: &Path) -> Result<Names> {
    temporary_folders::list(folder, Some(&files::folder_of_all_attempts(state)))
}
