//! The record of what some processes have done with shared paths.
//!
//! A path is looked at just before its first use, and again when the record is taken. If the two agree,
//! the processes have seen that version.

mod effects;
pub mod observer;
mod record;
mod sums;

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use logstep_api::{Change, Context, FileStamp, Place, Question, Use, Version};
use logstep_io::fs::unreadable;
use rustix::io::Errno;

pub use self::record::files_held_by;
use crate::{
    Gate, Rules,
    folders::{Folders, Kind, with_real_folder},
    halves::Call,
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

/// A path that the processes have changed, and may still be changing.
struct Changing {
    before: Option<FileStamp>,
    /// They have made or emptied it, so it holds nothing that was there before.
    is_own: bool,
    is_read: bool,
    /// It was opened for reading too. If it is then left alone, that is what it was opened for.
    may_be_read: bool,
    /// It has been in a record as read. While it stays open, it is not summed for each further one.
    is_recorded: bool,
}

pub struct Paths {
    folders: Folders,
    gate: Option<Gate>,
    job: Option<Context>,
    /// See [`Watcher::take_for_script`](crate::Watcher::take_for_script).
    pub is_script: bool,
    /// Each with its version at the first use, and whether it has been opened.
    seen: HashMap<PathBuf, (Version, bool)>,
    /// Each with the folder's stamp at the time.
    listed: HashMap<PathBuf, Option<FileStamp>>,
    /// Each with whether a process has asked if it is one.
    links: HashSet<(PathBuf, bool)>,
    asked: HashMap<(PathBuf, Question), Heed>,
    has_full_listing: bool,
    /// What needs no second look.
    uses: Vec<Use>,
    /// The inodes of the files that have been read and then renamed.
    renamed: HashSet<u64>,
    /// By their real paths.
    changed: HashMap<PathBuf, Change>,
    /// The same, and those of earlier records that are still open.
    changing: HashMap<PathBuf, Changing>,
    /// The real path of each file that has been opened and may still be, with its name.
    open: HashMap<PathBuf, PathBuf>,
    /// The real paths of those that are open for writing, and may not have been written.
    updatable: HashSet<PathBuf>,
    /// The same for those that count as read only because one process has them open so.
    presumed: HashSet<PathBuf>,
    /// What the processes have made in the host's own folders, for this record or an earlier one.
    scratch: HashSet<PathBuf>,
    /// See [`ignore_log`](Self::ignore_log).
    logs: HashSet<PathBuf>,
    /// See [`note_code`](Self::note_code).
    uncompared_code: HashSet<PathBuf>,
    /// The folders that the client has checked with its server since the latest pause.
    pub refreshed: HashSet<PathBuf>,
}

impl Paths {
    pub fn new(Rules { folders, gate, job, .. }: Rules) -> Self {
        Self {
            folders,
            gate,
            job,
            is_script: false,
            asked: HashMap::new(),
            has_full_listing: false,
            changing: HashMap::new(),
            seen: HashMap::new(),
            listed: HashMap::new(),
            links: HashSet::new(),
            uses: Vec::new(),
            renamed: HashSet::new(),
            changed: HashMap::new(),
            open: HashMap::new(),
            updatable: HashSet::new(),
            presumed: HashSet::new(),
            scratch: HashSet::new(),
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

    pub fn ignore(&mut self, path: &Path) {
        self.folders = self.folders.clone().ignoring(path);
    }

    /// Whether a [trial](Context::begin_trial) is about to open a file only to add to it, or to write in place. It
    /// can do without that.
    pub fn is_idle_write_of_a_trial(&self, named: &Named, access: Access) -> bool {
        let Access::Open { present: Some(change), may_read: false, .. } = access else {
            return false;
        };
        let is_anothers = || self.was_there_before(&self.real_path(&named.absolute, true));
        self.job.as_ref().is_some_and(Context::is_trial)
            && (change == Change::Append || change == Change::WriteInPlace && is_anothers())
            && match self.classify(named, access) {
                (Kind::Local, path) => self.was_there_before(&self.real_path(&path, true)),
                (kind, _) => kind == Kind::Shared || self.is_file_in_host_path(named),
            }
    }

    /// Hosts may share a folder that `--host-path` names.
    fn is_file_in_host_path(&self, named: &Named) -> bool {
        let real = self.real_path(&named.absolute, true);
        self.folders.host_paths.iter().any(|it| real.starts_with(it))
            && entry_at(&real).map_or(true, |entry| entry.is_some_and(|it| it.is_file()))
    }

    /// Refuses a [trial](Context::begin_trial) a change of what `is_anothers`. Writes through a memory map are not
    /// seen, so it may not open that for updates either.
    fn check_trial(&self, is_anothers: impl Fn() -> bool) -> Result<(), Trouble> {
        match &self.job {
            Some(job) if job.is_trial() && is_anothers() => {
                job.check_may_have_effects().map_err(|it| Trouble::Refused(io::Error::other(it)))
            }
            _ => Ok(()),
        }
    }

    /// Whether something may be at a real path that these processes have not put there.
    fn was_there_before(&self, real: &Path) -> bool {
        !real.ancestors().any(|it| self.changed.contains_key(it) || self.scratch.contains(it))
            && !matches!(entry_at(real), Ok(None))
    }

    /// What [`Halves`](crate::halves::Halves) must know of a `thread`'s call that is yet to be noted, if anything. It
    /// `is_private` as for `mkstemp`.
    pub fn describe(
        &self,
        named: &Named,
        access: Access,
        is_private: bool,
        thread: i32,
    ) -> Option<Call> {
        // Whoever resolves a path, or walks a tree, looks at links.
        let (Access::Look | Access::Read | Access::Open { .. } | Access::Name { .. }) = access
        else {
            return None;
        };
        let (kind @ (Kind::Shared | Kind::Local), path) =
            self.job.as_ref().map(|_| self.classify(named, access))?
        else {
            return None;
        };
        let absolute = self.folders.working().join(&path);
        let (file, found) = Call::file_at(&absolute, access, kind == Kind::Local)?;
        let names = [&*path, &absolute, &self.name_of(&absolute)].map(Path::to_owned);
        // Any import lists the working folder.
        let is_listed =
            names.iter().flat_map(|it| it.parent()).any(|it| self.listed.contains_key(it))
                && (self.has_full_listing || absolute.parent() != Some(self.folders.working()));
        let is_exclusive = matches!(access, Access::Open { present: None, .. });
        let was_sought = names.iter().any(|it| self.seen.contains_key(it))
            || kind == Kind::Shared && !is_private && (is_exclusive || is_listed);
        let was_sought = was_sought && matches!(access, Access::Open { .. });
        Some(Call { file, access, found, was_sought, is_listed, is_private, thread })
    }

    /// Notes what a call is about to do.
    pub fn note(&mut self, named: &Named, access: Access) -> Result<(), Trouble> {
        let change = match access {
            Access::Open { present, .. } | Access::Name { present, .. } => present,
            _ => (access == Access::Unlink).then_some(Change::Remove),
        };
        change.map_or(Ok(()), |_| self.check_trial(|| self.is_file_in_host_path(named)))?;
        let path = match (self.classify(named, access), access) {
            ((Kind::Local, _), Access::SetAttributes) => return Ok(()),
            ((Kind::Local, path), Access::List) if self.folders.is_common(&path) => return Ok(()),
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
            Access::Ask => Ok(()),
            Access::SetAttributes => {
                let real = self.real_path(&path, true);
                self.job.as_ref().map_or(Ok(()), |job| job.note_new_attributes(&real))
            }
            Access::Unlink => return self.unlink(&path),
            Access::Open { present, absent, may_read } => {
                return self.open_to_write(&path, [present, absent], may_read);
            }
            Access::Name { present, absent } => return self.set_name(&path, [present, absent]),
        };
        Ok(noted?)
    }

    /// Only what is read is compared in a host's own folder. So a link there counts by what it leads to, and a module
    /// as read though Python has it in its cache.
    fn note_local(&mut self, path: &Path, access: Access) -> Result<()> {
        let is_read = access == Access::Read
            || access == Access::Look && path.extension() == Some("py".as_ref());
        if is_read
            && !path.ancestors().any(|it| self.scratch.contains(it))
            && !self.is_changed(path)
        {
            self.look(&PathBuf::from_iter(path.components()), true)?;
        }
        Ok(())
    }

    fn unlink(&mut self, path: &Path) -> Result<(), Trouble> {
        let real = self.real_path(path, false);
        if self.is_anothers_database_log(&real) {
            // It may have been filled and copied into the database since it was opened.
            let version = self.version_of(path, true, None)?;
            self.uses.push(Use { path: path.to_owned(), version });
            return Ok(());
        }
        // A call that is bound to fail must not make all below a folder the job's own.
        let holds_names = || fs::read_dir(&real).is_ok_and(|mut it| it.next().is_some());
        if entry_at(&real)?.is_some_and(|it| !(it.is_dir() && holds_names())) {
            return self.change(&real, Change::Remove).map(drop);
        }
        Ok(self.look(path, false)?)
    }

    fn open_to_write(
        &mut self,
        path: &Path,
        [present, absent]: [Option<Change>; 2],
        may_read: bool,
    ) -> Result<(), Trouble> {
        let real = self.real_path(path, true);
        let change = match entry_at(&real)? {
            None if may_read && self.is_anothers_database_log(&real) => present,
            None => absent,
            // A device, a pipe or a folder holds nothing that opening it could change.
            Some(entry) => present.filter(|_| entry.is_file()),
        };
        if let Some(change) = change
            && let Some(changing) = self.change(&real, change)?
        {
            changing.is_own |= change == Change::Write;
            changing.may_be_read |= may_read;
            return Ok(());
        }
        let is_presumed = change == Some(Change::Update)
            && !(self.is_script
                || self.open.contains_key(&real)
                || Version::is_of_database_log(&real));
        self.look(path, may_read || self.is_script)?;
        self.presumed.extend(is_presumed.then_some(real));
        Ok(())
    }

    /// For a call that has been noted. The real path of its file, if that is only presumed to be read.
    pub fn presumed_read(&self, named: &Named, access: Access) -> Option<PathBuf> {
        let Access::Open { present: Some(Change::Update), .. } = access else { return None };
        self.presumed.get(&self.real_path(&named.absolute, true)).cloned()
    }

    /// Notes that the process has not read it after all.
    pub fn note_unread(&mut self, real: &Path) {
        if self.presumed.remove(real)
            && let Some(path) = self.open.remove(real)
            && let Some((Version::File { is_read, .. }, _)) = self.seen.get_mut(&path)
        {
            *is_read = false;
            self.changing.entry(real.to_owned()).and_modify(|it| it.is_read = false);
        }
    }

    fn set_name(
        &mut self,
        path: &Path,
        [present, absent]: [Option<Change>; 2],
    ) -> Result<(), Trouble> {
        let real = self.real_path(path, false);
        let entry = entry_at(&real)?;
        if let Some(change) = if entry.is_some() { present } else { absent }
            && let Some(changing) = self.change(&real, change)?
        {
            changing.is_own = true;
            if change == Change::Remove && changing.is_read {
                self.renamed.extend(entry.map(|it| it.ino()));
            }
            return Ok(());
        }
        Ok(self.look(path, false)?)
    }

    /// Whoever opens a database makes and removes its log, so only a write makes that the processes' own.
    fn is_anothers_database_log(&self, real: &Path) -> bool {
        !self.is_script && Version::is_of_database_log(real) && !self.changed.contains_key(real)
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
        matches!(self.seen.get(path), Some((Version::File { is_read: false, .. }, _)))
    }

    pub fn is_working_folder(&self, named: &Named) -> bool {
        named.absolute == self.folders.working()
    }

    /// Notes that the listing of that folder is a [full one](Use::is_full_listing), unless it `is_of_shell` and for known patterns.
    pub fn note_full_listing(&mut self, is_of_shell: bool) {
        self.has_full_listing |= !(self.is_script || is_of_shell && self.folders.has_patterns);
    }

    /// Notes the name of a program that is run, or of a library, if nothing else of it is compared. A later
    /// command's search paths must not lead to another of that name.
    pub fn note_code(&mut self, path: &Path, is_run: bool) {
        if (is_run || Version::is_of_library(path))
            && !self.is_script
            && !self.folders.shares(path)
            && !path
                .ancestors()
                .any(|it| self.changed.contains_key(it) || self.scratch.contains(it))
        {
            self.uncompared_code.insert(path.to_owned());
        }
    }

    /// Whether a write to some open file may be the first to one that could have been only read.
    pub fn has_updatable(&self) -> bool {
        !self.updatable.is_empty()
    }

    /// Notes that a call is about to write to an open file.
    pub fn note_write(&mut self, real: PathBuf) -> Result<(), Trouble> {
        if self.updatable.contains(&real) {
            self.change(&real, Change::Write)?;
        }
        Ok(())
    }

    /// Notes that a call goes back to the start of an open file. Whoever appends does that only to read.
    pub fn note_rewind(&mut self, real: &Path) -> Result<()> {
        match self.changing.get(real) {
            Some(changing) if changing.may_be_read => self.look(&self.name_of(real), true),
            _ => Ok(()),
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
                let is_scratch = || real.ancestors().any(|it| self.scratch.contains(it));
                match self.folders.kind_of(&real) {
                    Kind::Local if kind == Kind::Links || self.is_script || is_scratch() => {
                        (Kind::Ignored, real)
                    }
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

    /// The record's name for a real path.
    fn name_of(&self, real: &Path) -> PathBuf {
        self.folders.name_of(real).to_owned()
    }

    fn is_local(&self, path: &Path) -> bool {
        self.folders.place_of(path) == Place::Local
    }

    /// Gives nothing if it is not sure that the path will change.
    fn change(&mut self, real: &Path, change: Change) -> Result<Option<&mut Changing>, Trouble> {
        if self.changed.get(real).is_some_and(|&earlier| earlier >= change || !change.is_sure()) {
            return Ok(self.changing.get_mut(real));
        }
        self.check_trial(|| self.was_there_before(real))?;
        if !self.is_local(real) {
            self.gate
                .as_mut()
                .map_or(Ok(()), |gate| gate(real, change))
                .map_err(Trouble::Refused)?;
        }
        if !change.is_sure() {
            self.updatable.insert(real.to_owned());
            return Ok(None);
        }
        let before = entry_at(real)?.as_ref().map(FileStamp::from);
        self.updatable.remove(real);
        self.changed.insert(real.to_owned(), change);
        Ok(Some(self.changing.entry(real.to_owned()).or_insert(Changing {
            before,
            is_own: before.is_none(),
            is_read: self.open.contains_key(real),
            may_be_read: false,
            is_recorded: false,
        })))
    }

    /// Whether the processes have changed it, or moved or linked a folder that holds it. The engine looks
    /// more closely at what is reached through a link.
    fn is_changed(&self, path: &Path) -> bool {
        let path = self.folders.working().join(path);
        let may_be_link =
            |it: &Path| !matches!(Version::of_link(it), Ok(Version::NoLink | Version::Absent));
        let is_changed = |it: &Path| {
            self.changed
                .get(it)
                .is_some_and(|&change| it == path || change != Change::Append || may_be_link(it))
        };
        path.ancestors().any(is_changed)
    }

    fn look(&mut self, path: &Path, is_read: bool) -> Result<()> {
        if is_read && !self.presumed.is_empty() {
            self.presumed.remove(&self.real_path(path, true));
        }
        if self.is_changed(path) {
            return self.look_at_changed(path, is_read);
        }
        let is_known = |(version, _): &(Version, bool)| {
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
        if let Some((first, _)) = self.seen.insert(path.to_owned(), (version.clone(), is_read))
            && (first.stamp() != version.stamp() || first.stamp().is_none() && first != version)
        {
            self.uses.push(Use { path: path.to_owned(), version: first });
        }
        Ok(())
    }

    fn look_at_changed(&mut self, path: &Path, is_read: bool) -> Result<()> {
        let real = self.real_path(path, true);
        if let Some(changing) = self.changing.get_mut(&real).filter(|it| is_read && !it.is_read) {
            changing.is_read = true;
            if !changing.is_own && !self.is_script {
                self.seen.insert(path.to_owned(), (self.version_of(path, true, None)?, true));
            }
        }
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
