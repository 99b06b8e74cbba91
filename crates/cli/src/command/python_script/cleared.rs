//! A job's files that the script clears above that job's `with` block.
//!
//! Nothing shows there whether that does harm: the script may go on to pass `overwrite=True`, to remove
//! the state folder too, or to run another job. So the call is let through, but the file first gets a
//! second name in `STATE/cleared`. If the job then refuses the script, the file is put back.
//! That is done only if the script has added nothing. It never replaces a file, or gives one a second name.
//!
//! Files of another file system are kept in a hidden folder on that, to which `cleared/at-*` leads.

use std::{
    collections::{BTreeSet, HashMap},
    ffi::{OsStr, OsString},
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind},
    ops::Bound,
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_io::{
    fs::{access, if_present, set_access},
    sync::Mutex,
};
use logstep_watch::Act;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    job::{Job, real},
    known::{Known, Search, is_the_users},
    made::is_there,
    pass::clears,
};

const FOLDER: &str = "cleared";

/// With this file in that, nothing is put back.
const SUPPLANTED: &str = "supplanted";

/// Starts the name of a link to a folder on another file system.
const ELSEWHERE: &str = "at-";

/// A file that is emptied is copied, up to this size. It must keep its inode, which may be locked.
const COPIED_BYTES: u64 = 1 << 30;

/// So many jobs are expected at once.
const JOBS: usize = 16;

#[derive(Default)]
pub struct Cleared(Mutex<State>);

#[derive(Default)]
struct State {
    search: Option<Search>,
    /// The jobs that the script may yet come to.
    expected: Vec<Expected>,
    /// Whether it has made, moved or replaced a file. Old ones must then not get among the new.
    has_added: bool,
    /// Once it has come to one, the earlier launch that did so too, if any did.
    is_like: Option<Option<String>>,
}

struct Expected {
    job: Job,
    /// The same for the jobs of one earlier launch.
    launch: String,
    /// What the job has changed. None until the script clears something.
    paths: Option<BTreeSet<PathBuf>>,
    /// None until something is kept.
    shelf: Option<Shelf>,
    /// By this script.
    kept: BTreeSet<PathBuf>,
}

impl Cleared {
    /// As the script starts.
    pub fn expect(&self, search: Search) {
        self.0.lock().search.get_or_insert(search);
    }

    /// Before a call changes a path.
    pub fn keep(&self, path: &Path, act: Act, is_in_block: bool) {
        let mut state = self.0.lock();
        let may_search = !is_in_block && state.is_like != Some(None);
        if !may_search && state.expected.is_empty() {
            return;
        }
        let found = fs::symlink_metadata(path).ok();
        let fits = |it: &fs::Metadata| act != Act::Begin || (1..=COPIED_BYTES).contains(&it.len());
        if clears(act) && found.as_ref().is_some_and(fits) {
            if may_search {
                state.expect_jobs_near(path);
            }
            for expected in &mut state.expected {
                // To fail the call would leave stale files to a script that ignores errors as it clears.
                _ = expected.keep(path, act);
            }
        }
        let is_kept = state.expected.iter().any(|it| it.kept.contains(path));
        state.has_added |= match act {
            Act::Move => true,
            Act::MakeName => !is_kept,
            Act::Remove => found.is_none(),
            _ => found.is_none() || is_kept,
        };
        let has_added = state.has_added;
        let shelves = state.expected.iter_mut().flat_map(|it| &mut it.shelf);
        shelves.filter(|_| has_added).for_each(Shelf::supplant);
    }

    /// As the script comes to a job. The jobs of launches that did not are no longer expected.
    pub fn come_to(&self, folder: &Path) {
        let State { search, expected, is_like, .. } = &mut *self.0.lock();
        let launch = search.as_mut().and_then(|it| it.come_to(folder)).map(|it| it.first);
        expected
            .extract_if(.., |it| Some(&it.launch) != launch.as_ref())
            .for_each(Expected::give_up);
        *is_like = Some(launch);
    }

    /// Once a job has let the script in.
    pub fn pass(&self, job: &Job) {
        self.0.lock().expected.retain(|it| it.job.own_folders()[0] != job.own_folders()[0]);
    }

    /// Once a job has refused the script. Returns the files that it has to leave, each with where it is.
    pub fn put_back(&self) -> Result<Vec<[String; 2]>> {
        let (expected, mut left) = (&mut self.0.lock().expected, Vec::new());
        for Expected { job, kept, shelf, .. } in expected.iter_mut().filter(|it| it.shelf.is_some())
        {
            let (kept, shelf) = (std::mem::take(kept), shelf.insert(Shelf::of(job)?));
            shelf.put_back(kept.iter())?;
            let place =
                |it: &PathBuf| Some([job.name_of(it), job.name_of(&shelf.only_copy_of(it)?)]);
            left.extend(kept.iter().filter_map(place));
        }
        expected.clear();
        Ok(left)
    }

    /// As the script ends well, and so has meant what it did.
    pub fn give_up(&self) {
        self.0.lock().expected.drain(..).for_each(Expected::give_up);
    }
}

impl State {
    /// A state folder that cannot be opened would refuse the script anyway.
    fn expect_jobs_near(&mut self, path: &Path) {
        for Known { state, output, working, run, first, .. } in
            self.search.iter_mut().flat_map(|it| it.near(path))
        {
            if self.expected.len() < JOBS
                && self.is_like.as_ref().is_none_or(|it| it.as_ref() == Some(&first))
                && let Ok(job) = Job::new(state, &output, working, run, 0, &[])
                && is_the_users(&job.in_state("."))
            {
                let (paths, shelf, kept) = Default::default();
                self.expected.push(Expected { job, launch: first, paths, shelf, kept });
            }
        }
    }
}

impl Expected {
    fn keep(&mut self, top: &Path, act: Act) -> Result<()> {
        let paths = self.paths.get_or_insert_with(|| self.job.changed_paths().unwrap_or_default());
        let rest = paths.range::<Path, _>((Bound::Included(top), Bound::Unbounded));
        let mut within = rest.take_while(|it| it.starts_with(top)).map(PathBuf::as_path).peekable();
        if within.peek().is_none() || self.kept.contains(top) {
            return Ok(());
        }
        let shelf = match &mut self.shelf {
            Some(shelf) => shelf,
            none => none.insert(Shelf::of(&self.job)?),
        };
        // Any other call on a folder fails unless that is empty.
        for path in [top].into_iter().chain(within.take_while(|_| act == Act::Move)) {
            if is_there(path) {
                shelf.keep(path, act == Act::Begin)?;
                self.kept.insert(path.to_owned());
            }
        }
        Ok(())
    }

    fn give_up(self) {
        self.shelf.inspect(Shelf::remove);
    }
}

/// Where one job's cleared files are.
pub struct Shelf {
    working: PathBuf,
    /// The first is in the state folder.
    folders: Vec<PathBuf>,
    /// By [`Self::name_of`].
    files: HashMap<OsString, PathBuf>,
}

impl Shelf {
    pub fn of(job: &Job) -> io::Result<Self> {
        let (mut folders, mut files) = (vec![job.in_state(FOLDER)], HashMap::new());
        let mut unread = folders.clone();
        while let Some(folder) = unread.pop() {
            for entry in if_present(fs::read_dir(&folder))?.into_iter().flatten() {
                let (name, path) = entry.map(|it| (it.file_name(), it.path()))?;
                if !name.as_encoded_bytes().starts_with(ELSEWHERE.as_bytes()) {
                    files.insert(name, path);
                } else if let Some(other) = Some(path.read_link()?).filter(|it| is_the_users(it)) {
                    folders.push(other.clone());
                    unread.push(other);
                }
            }
        }
        Ok(Self { working: job.working.clone(), folders, files })
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Whether it has something that is no longer at a path. A new folder or lock is as good as the old.
    pub fn has_more_than(&self, path: &Path) -> bool {
        self.files.get(&self.name_of(path)).is_some_and(|kept| {
            let is_bare = kept.symlink_metadata().is_ok_and(|it| it.is_dir() || it.len() == 0);
            !(is_bare && is_there(path))
        })
    }

    /// Those that it has of some paths, which come in order. A file stays here if its place is taken, or if it
    /// has another name, as it has if the script has only moved it.
    pub fn put_back<'a>(&mut self, paths: impl Iterator<Item = &'a PathBuf>) -> io::Result<()> {
        let is_supplanted = self.files.contains_key(OsStr::new(SUPPLANTED));
        for path in paths.filter(|_| !is_supplanted) {
            let name = self.name_of(path);
            // Another host may be at this too.
            if let Some(kept) = self.files.get(&name)
                && if_present(move_back(kept, path))?.unwrap_or(true)
            {
                self.files.remove(&name);
            }
        }
        if self.is_empty() {
            self.remove_if_empty();
        }
        Ok(())
    }

    fn supplant(&mut self) {
        let sign = self.folders[0].join(SUPPLANTED);
        if self.files.insert(SUPPLANTED.into(), sign.clone()).is_none() {
            _ = File::create(sign);
        }
    }

    /// Where it has the only name of what was at a path.
    fn only_copy_of(&self, path: &Path) -> Option<PathBuf> {
        let kept = self.files.get(&self.name_of(path))?;
        kept.symlink_metadata().is_ok_and(|it| it.is_file() && it.nlink() == 1).then(|| real(kept))
    }

    /// With all that it has. What is left over can only get a later launch refused.
    pub fn remove(&self) {
        self.folders.iter().rev().for_each(|it| _ = fs::remove_dir_all(it));
    }

    /// Another host may have added to it.
    fn remove_if_empty(&self) {
        for folder in self.folders.iter().rev().filter(|it| fs::remove_dir(it).is_ok()) {
            _ = fs::remove_file(self.link_to(folder));
        }
    }

    /// What a killed launch has kept stays, since only that is the job's.
    fn keep(&mut self, path: &Path, copies: bool) -> io::Result<()> {
        let name = self.name_of(path);
        if self.files.contains_key(&name) {
            return Ok(());
        }
        if self.is_empty() {
            _ = DirBuilder::new().mode(0o700).create(&self.folders[0]);
        }
        let keep_in = |folder: &Path| {
            let kept = folder.join(&name);
            duplicate(path, &kept, copies).map(|()| kept)
        };
        let is_apart = |it: &io::Error| it.kind() == ErrorKind::CrossesDevices;
        let mut tries = self.folders.iter().map(|it| keep_in(it));
        let kept = match tries.find(|it| !it.as_ref().is_err_and(is_apart)) {
            Some(kept) => kept?,
            None => self.in_new_folder_above(path, keep_in)?,
        };
        self.files.insert(name, kept);
        Ok(())
    }

    /// As far up as will do, since the script cannot remove the outermost folder that it can write in.
    fn in_new_folder_above(
        &mut self,
        path: &Path,
        keep_in: impl Fn(&Path) -> io::Result<PathBuf>,
    ) -> io::Result<PathBuf> {
        let mut hidden = tempfile::Builder::new();
        hidden.prefix(".logstep-cleared-").permissions(Permissions::from_mode(0o700));
        let device = path.symlink_metadata()?.dev();
        let is_on_it = |it: &&Path| it.metadata().is_ok_and(|it| it.dev() == device);
        for above in Vec::from_iter(path.ancestors().skip(1).take_while(is_on_it)).iter().rev() {
            if let Ok(folder) = hidden.tempdir_in(above)
                && let Ok(kept) = keep_in(folder.path())
            {
                symlink(folder.path(), self.link_to(folder.path()))?;
                self.folders.push(folder.keep());
                return Ok(kept);
            }
        }
        Err(ErrorKind::CrossesDevices.into())
    }

    fn link_to(&self, folder: &Path) -> PathBuf {
        self.folders[0].join(format!("{ELSEWHERE}{}", self.name_of(folder).display()))
    }

    fn name_of(&self, path: &Path) -> OsString {
        let stored = path.strip_prefix(&self.working).unwrap_or(path);
        format!("{:032x}", xxh3_128(stored.as_os_str().as_encoded_bytes())).into()
    }
}

/// On the same file system, so that a rename puts it back. Of a folder, only its access is kept.
fn duplicate(path: &Path, kept: &Path, copies: bool) -> io::Result<()> {
    let found = path.symlink_metadata()?;
    if kept.parent().map(fs::metadata).transpose()?.is_some_and(|it| it.dev() != found.dev()) {
        return Err(ErrorKind::CrossesDevices.into());
    }
    let made = match (found.is_dir(), copies) {
        (true, _) => fs::create_dir(kept).and_then(|()| copy_access(path, kept)),
        (false, false) => fs::hard_link(path, kept),
        (false, true) => {
            let mut draft = tempfile::NamedTempFile::new_in(kept.with_file_name(""))?;
            io::copy(&mut File::open(path)?, &mut draft)?;
            draft.as_file().set_modified(found.modified()?)?;
            _ = copy_access(path, draft.path());
            fs::hard_link(draft.path(), kept)
        }
    };
    // Another host has been quicker.
    made.or_else(|it| if it.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(it) })
}

/// Says whether it has.
fn move_back(kept: &Path, path: &Path) -> io::Result<bool> {
    let found = kept.symlink_metadata()?;
    if found.is_dir() && is_there(path) {
        return fs::remove_dir(kept).map(|()| true);
    }
    if !found.is_dir() && found.nlink() > 1 {
        return Ok(false);
    }
    let moved =
        path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| match found.is_dir() {
            true => fs::rename(kept, path),
            // Unlike a rename, this replaces nothing.
            false => fs::hard_link(kept, path).and_then(|()| fs::remove_file(kept)),
        });
    match moved {
        Err(it) if matches!(it.kind(), ErrorKind::AlreadyExists | ErrorKind::NotADirectory) => {
            Ok(false)
        }
        moved => moved.map(|()| true),
    }
}

fn copy_access(from: &Path, to: &Path) -> io::Result<()> {
    access(from)?.map_or(Ok(()), |it| set_access(to, &it))
}
