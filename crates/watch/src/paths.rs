//! The record of the shared paths that some processes have used.
//!
//! A path is looked at just before its first use, and again when the record is taken. If the two agree,
//! the processes have seen that version.

mod changes;
pub mod observer;
mod record;
mod sums;

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use logstep_api::{Change, FileStamp, Place, Question, Use, Version};
use logstep_io::fs::unreadable;
use rustix::io::Errno;

pub use self::record::files_held_by;
use crate::{
    Gate, Rules,
    folders::{Folders, Kind, with_real_folder},
};

/// What a system call does with a path.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Access {
    /// It asks for its metadata, or enters it.
    Look,
    /// It asks whether it is a link, or where that leads.
    LookAtLink,
    /// It reads or runs it.
    Read,
    /// It asks for the names in it.
    List,
    /// It opens it, and does these things if it is there and if it is not. `None` only reads.
    Open { present: Option<Change>, absent: Option<Change>, may_read: bool },
    /// It only asks a [`Question`] of a file that it has open.
    Ask,
    /// It sets its mode, or an extended attribute.
    SetAttributes,
    /// It removes a file, or a folder if that is empty.
    Unlink,
    /// It makes, replaces or renames the name itself, and follows no link there.
    Name { present: Option<Change>, absent: Option<Change> },
}

impl Access {
    /// It makes a folder or a link, unless the name is taken.
    pub const CREATE: Self = Self::Name { present: None, absent: Some(Change::Append) };

    /// Whether it changes the path, if that is there or if it is not.
    pub fn may_change(self) -> bool {
        matches!(self, Self::Open { .. } | Self::SetAttributes | Self::Unlink | Self::Name { .. })
    }
}

/// When a process is taken to go by the answer to a [`Question`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heed {
    Never,
    /// If it is about a file that the attempt does not read.
    #[default]
    IfUnread,
    Always,
}

/// A path as a process has named it.
#[derive(Clone)]
pub struct Named {
    pub absolute: PathBuf,
    pub was_relative: bool,
}

/// Why a call is not to go on as it is.
pub enum Trouble {
    /// The gate has said so.
    Refused(io::Error),
    Storage(anyhow::Error),
}

impl From<anyhow::Error> for Trouble {
    fn from(error: anyhow::Error) -> Self {
        Self::Storage(error)
    }
}

pub struct Paths {
    folders: Folders,
    gate: Option<Gate>,
    /// See [`Watcher::take_for_script`](crate::Watcher::take_for_script).
    pub is_script: bool,
    /// Each with its version at the first use.
    seen: HashMap<PathBuf, Version>,
    /// Each with the folder's stamp at the time.
    listed: HashMap<PathBuf, Option<FileStamp>>,
    /// Each with whether a process has asked if it is one.
    links: HashSet<(PathBuf, bool)>,
    asked: HashMap<(PathBuf, Question), Heed>,
    full_listings: u32,
    /// What needs no second look.
    uses: Vec<Use>,
    /// By their real paths.
    changed: HashMap<PathBuf, Change>,
    /// The real path of each file that has been opened and may still be, with its name.
    open: HashMap<PathBuf, PathBuf>,
    /// The real paths of those that are open for writing, and may not have been written.
    updatable: HashSet<PathBuf>,
    /// See [`ignore_log`](Self::ignore_log).
    logs: HashSet<PathBuf>,
    /// See [`note_code`](Self::note_code).
    uncompared_code: HashSet<PathBuf>,
    /// The folders that the client has checked with its server since the latest pause.
    pub refreshed: HashSet<PathBuf>,
}

impl Paths {
    pub fn new(Rules { folders, gate, .. }: Rules) -> Self {
        Self {
            folders,
            gate,
            is_script: false,
            asked: HashMap::new(),
            full_listings: 0,
            seen: HashMap::new(),
            listed: HashMap::new(),
            links: HashSet::new(),
            uses: Vec::new(),
            changed: HashMap::new(),
            open: HashMap::new(),
            updatable: HashSet::new(),
            logs: HashSet::new(),
            uncompared_code: HashSet::new(),
            refreshed: HashSet::new(),
        }
    }

    pub fn share(&mut self, folder: &Path) {
        self.folders = self.folders.clone().for_script(folder).sharing(folder);
    }

    /// A worker's listings still have its name, as has the engine's own when that is held against them.
    pub fn ignore_log(&mut self, real: &Path) {
        if !self.is_script && self.folders.shares(real) {
            self.logs.insert(real.to_owned());
        }
        self.ignore(real);
    }

    pub fn add_host_paths(&mut self, paths: &[PathBuf]) {
        self.folders.add_host_paths(paths);
    }

    pub fn ignore(&mut self, path: &Path) {
        self.folders = self.folders.clone().ignoring(path);
    }

    /// Notes what a call is about to do.
    pub fn note(&mut self, named: &Named, access: Access) -> Result<(), Trouble> {
        let path = match (self.classify(named, access), access) {
            ((Kind::Shared | Kind::Local, path), _) => path,
            (
                (Kind::Sealed, _),
                Access::Unlink
                | Access::Open { present: Some(_), .. }
                | Access::Name { present: Some(_), .. },
            ) => return Err(Trouble::Refused(Errno::ROFS.into())),
            _ => return Ok(()),
        };
        if self.is_local(&named.absolute) && !self.is_script {
            self.note_local(&named.absolute, access)?;
        }
        let noted = match access {
            Access::Look => self.look(&path, false),
            Access::LookAtLink => {
                self.note_link(&path, true).and_then(|()| self.look(&path, false))
            }
            Access::Read => self.look(&path, true),
            Access::List => self.list(path),
            Access::Ask | Access::SetAttributes => Ok(()),
            Access::Unlink | Access::Open { .. } | Access::Name { .. } => {
                return self.note_change(&path, access);
            }
        };
        Ok(noted?)
    }

    /// Only what is read is compared in a host's own folder. So a link there counts by what it leads to, and a module
    /// as read though Python has it in its cache.
    fn note_local(&mut self, path: &Path, access: Access) -> Result<()> {
        let is_read = access == Access::Read
            || access == Access::Look && path.extension() == Some("py".as_ref());
        if is_read {
            self.look(&PathBuf::from_iter(path.components()), true)?;
        }
        Ok(())
    }

    /// Notes a version that needs no second look.
    pub fn add_use(&mut self, used: Use) {
        if !self.uses.contains(&used) {
            self.uses.push(used);
        }
    }

    /// Notes an answer that a call is about to get.
    pub fn ask(&mut self, named: &Named, question: Question, heed: Heed) -> Result<()> {
        if heed == Heed::Never {
            return Ok(());
        }
        let (Kind::Shared, path) = self.classify(named, Access::Look) else { return Ok(()) };
        if heed == Heed::IfUnread && !self.is_unread_file(&path) {
            return Ok(());
        }
        let known = self.asked.entry((path.clone(), question.clone())).or_insert(Heed::Never);
        let is_first = *known == Heed::Never;
        *known = heed.max(*known);
        if is_first
            && let version @ Version::Answer(..) =
                Version::of_answer(&self.folders.working().join(&path), question)?
        {
            self.uses.push(Use { path, version });
        }
        Ok(())
    }

    fn is_unread_file(&self, path: &Path) -> bool {
        matches!(self.seen.get(path), Some(Version::File { is_read: false, .. }))
    }

    pub fn is_working_folder(&self, named: &Named) -> bool {
        named.absolute == self.folders.working()
    }

    /// Whether a `name` is `.`, or what `$PWD` may hold.
    pub fn is_plainly_working_folder(&self, name: &Path) -> bool {
        name == Path::new(".")
            || name == self.folders.working()
            || name.is_absolute() && std::env::var_os("PWD").is_some_and(|it| name == it)
    }

    /// Notes that the listing of that folder is a [full one](Use::is_full_listing), unless it `is_of_shell` and for known patterns.
    pub fn note_full_listing(&mut self, is_of_shell: bool) {
        let is_full = !(self.is_script || is_of_shell && self.folders.has_patterns);
        self.full_listings = self.full_listings.saturating_add(is_full.into());
    }

    /// For one that has proved to be for less.
    pub fn withdraw_full_listing(&mut self) {
        self.full_listings = self.full_listings.saturating_sub(1);
    }

    /// Notes the name of a program that is run, or of a library, if nothing else of it is compared. A later
    /// command's search paths must not lead to another of that name.
    pub fn note_code(&mut self, path: &Path, is_run: bool) {
        if (is_run || Version::is_of_library(path)) && !self.is_script && !self.folders.shares(path)
        {
            self.uncompared_code.insert(path.to_owned());
        }
    }

    /// The kind of a path, and the name by which the record knows it. A relative name stays relative, so
    /// that saved work can be moved together with the working folder.
    fn classify(
        &self,
        Named { absolute, was_relative }: &Named,
        access: Access,
    ) -> (Kind, PathBuf) {
        let is_skipped =
            matches!(access, Access::Look | Access::Read) && self.folders.skips(absolute);
        match if is_skipped { Kind::Ignored } else { self.folders.kind_of(absolute) } {
            kind @ (Kind::Local | Kind::Links) => {
                let follows = !matches!(access, Access::Name { .. } | Access::Unlink);
                let real = self.real_path(absolute, follows);
                match self.folders.kind_of(&real) {
                    Kind::Local if kind == Kind::Links || self.is_script => (Kind::Ignored, real),
                    Kind::Local => (Kind::Local, absolute.components().collect()),
                    kind => (kind, real),
                }
            }
            Kind::Shared => {
                let within = absolute.strip_prefix(self.folders.working()).ok();
                let name = within.filter(|_| *was_relative).unwrap_or(absolute);
                (Kind::Shared, name.components().collect())
            }
            kind => (kind, PathBuf::new()),
        }
    }

    /// The real path of what a call would act on.
    fn real_path(&self, path: &Path, follows: bool) -> PathBuf {
        let absolute = self.folders.working().join(path);
        let real = follows.then(|| fs::canonicalize(&absolute).ok()).flatten();
        real.unwrap_or_else(|| with_real_folder(&absolute))
    }

    fn is_local(&self, path: &Path) -> bool {
        self.folders.place_of(path) == Place::Local
    }

    fn look(&mut self, path: &Path, is_read: bool) -> Result<()> {
        if self.is_changed(path) {
            return self.look_at_changed(path, is_read);
        }
        let is_known = |version: &Version| {
            !is_read || version.is_read() || matches!(version, Version::Folder | Version::Special)
        };
        if self.seen.get(path).is_some_and(is_known) {
            return Ok(());
        }
        if is_read && !self.changed.is_empty() && self.is_changed(&self.real_path(path, true)) {
            return self.look_at_changed(path, is_read);
        }
        let version = self.version_of(path, is_read, None)?;
        match version {
            // What is named from a folder does not show the links by which that was reached.
            Version::Folder => {
                let working = self.folders.working().to_owned();
                let mut folders = path.ancestors().take_while(|it| !working.starts_with(it));
                folders.try_for_each(|folder| self.note_link(folder, false))?;
            }
            _ if version.is_read() || is_read && Version::is_of_database_log(path) => {
                self.open.insert(self.real_path(path, true), path.to_owned());
            }
            _ => {}
        }
        if let Some(first) = self.seen.insert(path.to_owned(), version.clone())
            && (first.stamp() != version.stamp() || first.stamp().is_none() && first != version)
        {
            self.uses.push(Use { path: path.to_owned(), version: first });
        }
        Ok(())
    }

    fn look_at_changed(&mut self, path: &Path, is_read: bool) -> Result<()> {
        let real = self.real_path(path, true);
        // A link of the processes' own may lead to something that is not.
        if self.folders.shares(&real) && !self.is_changed(&real) && entry_at(&real)?.is_some() {
            self.look(&real, is_read)?;
        }
        Ok(())
    }

    /// That a path is no link counts only if the process `has_asked`. Even then a folder outside the working
    /// one may become a link, as when a site moves it, or be one on some hosts.
    fn note_link(&mut self, path: &Path, has_asked: bool) -> Result<()> {
        if !self.links.insert((path.to_owned(), has_asked)) {
            return Ok(());
        }
        let absolute = self.folders.working().join(path);
        let is_within =
            || absolute.parent().is_some_and(|it| it.starts_with(self.folders.working()));
        let version = Version::of_link(&absolute)?;
        let counts = match version {
            Version::NoLink => {
                has_asked && (is_within() || !logstep_io::fs::try_is_dir(&absolute)?)
            }
            _ => matches!(version, Version::Link(_)),
        };
        self.uses.extend(counts.then(|| Use { path: path.to_owned(), version }));
        Ok(())
    }

    fn list(&mut self, path: PathBuf) -> Result<()> {
        if !self.listed.contains_key(&path) {
            self.listed.insert(path.clone(), self.stamp_of_folder(&path));
            let folder = self.folders.working().join(&path);
            if let Version::Listing(mut names) = Version::of_listing(&folder)? {
                let place = self.folders.place_of(&folder);
                let real = (!self.logs.is_empty()).then(|| self.real_path(&folder, true));
                names.retain(|name, _| {
                    self.folders.place_of(&folder.join(name)) == place
                        || real.as_ref().is_some_and(|it| self.logs.contains(&it.join(name)))
                });
                self.uses.push(Use { path, version: Version::Listing(names) });
            }
        }
        Ok(())
    }

    fn stamp_of_folder(&self, path: &Path) -> Option<FileStamp> {
        fs::metadata(self.folders.working().join(path)).ok().map(|it| FileStamp::from(&it))
    }
}

/// What is at a real path. Where there is none, a process's own call fails too.
pub fn entry_at(real: &Path) -> Result<Option<fs::Metadata>> {
    const OUT_OF_REACH: [Errno; 5] =
        [Errno::NOENT, Errno::NOTDIR, Errno::ACCESS, Errno::LOOP, Errno::NAMETOOLONG];
    match fs::symlink_metadata(real) {
        Err(error) if Errno::from_io_error(&error).is_some_and(|it| OUT_OF_REACH.contains(&it)) => {
            Ok(None)
        }
        found => found.map(Some).with_context(|| unreadable(real)),
    }
}
