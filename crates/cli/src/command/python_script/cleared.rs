//! A job's files that the script clears above that job's `with` block.
//!
//! Nothing shows there whether that does harm: the script may go on to pass `overwrite=True`, to remove
//! the state folder too, or to run another job. So the call is let through, but the file first gets a
//! second name in `STATE/cleared`. If the job then refuses the script, the file is put back.
//!
//! Files of another file system are kept in a hidden folder on that, to which `cleared/at-*` leads.

use std::{
    collections::{BTreeSet, HashMap},
    ffi::OsString,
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
    job::Job,
    known::{Known, Search, is_the_users},
    made::is_there,
};

/// Starts the name of a link to a folder on another file system.
const ELSEWHERE: &str = "at-";

/// So many jobs are expected at once.
const JOBS: usize = 16;

#[derive(Default)]
pub struct Cleared(Mutex<State>);

#[derive(Default)]
struct State {
    search: Option<Search>,
    /// The jobs that the script may yet come to.
    expected: Vec<Expected>,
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

    /// Before a call clears a path. `before_emptying` is called if this does that in its place.
    pub fn keep(&self, path: &Path, act: Act, is_in_block: bool, before_emptying: impl FnOnce()) {
        let Ok(found) = fs::symlink_metadata(path) else { return };
        if act == Act::Begin && found.len() == 0 {
            return;
        }
        // A file that is emptied must part from its second name, but not from its owner or other names.
        let copies = act == Act::Begin && (found.nlink() > 1 || !is_the_users(path));
        let (mut state, mut is_kept) = (self.0.lock(), false);
        if !is_in_block && state.is_like != Some(None) {
            state.expect_jobs_near(path);
        }
        for expected in &mut state.expected {
            // To fail the call would leave stale files to a script that ignores errors as it clears.
            is_kept |= expected.keep(path, act, copies).unwrap_or(false);
        }
        if is_kept && act == Act::Begin && !copies {
            before_emptying();
            _ = replace_by_an_empty_file(path);
        }
    }

    /// As the script comes to a job. The jobs of launches that did not are no longer expected.
    pub fn come_to(&self, folder: &Path) {
        let State { search, expected, is_like } = &mut *self.0.lock();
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

    /// Once a job has refused the script.
    pub fn put_back(&self) -> Result<()> {
        for Expected { job, kept, shelf, .. } in &mut self.0.lock().expected {
            if shelf.take().is_some() {
                Shelf::of(job)?.put_back(std::mem::take(kept).iter())?;
            }
        }
        Ok(())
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
    /// Says whether `top` itself is newly kept.
    fn keep(&mut self, top: &Path, act: Act, copies: bool) -> Result<bool> {
        let paths = self.paths.get_or_insert_with(|| self.job.changed_paths().unwrap_or_default());
        let rest = paths.range::<Path, _>((Bound::Included(top), Bound::Unbounded));
        let mut within = rest.take_while(|it| it.starts_with(top)).map(PathBuf::as_path).peekable();
        if within.peek().is_none() || self.kept.contains(top) {
            return Ok(false);
        }
        let shelf = match &mut self.shelf {
            Some(shelf) => shelf,
            none => none.insert(Shelf::of(&self.job)?),
        };
        // Any other call on a folder fails unless that is empty.
        for path in [top].into_iter().chain(within.take_while(|_| act == Act::Move)) {
            if is_there(path) {
                shelf.keep(path, copies)?;
                self.kept.insert(path.to_owned());
            }
        }
        Ok(true)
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
        let (mut folders, mut files) = (vec![job.in_state("cleared")], HashMap::new());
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

    /// Those that it has of some paths, which come in order.
    pub fn put_back<'a>(&mut self, paths: impl Iterator<Item = &'a PathBuf>) -> io::Result<()> {
        for path in paths {
            let Some(kept) = self.files.remove(&self.name_of(path)) else { continue };
            path.parent().map(fs::create_dir_all).transpose()?;
            let is_made_again = path.symlink_metadata().is_ok_and(|it| it.is_dir());
            // Another host may be at this too.
            if_present(if is_made_again {
                fs::remove_dir(&kept)
            } else {
                fs::rename(&kept, path)
            })?;
            // A rename does nothing if both names are of one file.
            if_present(fs::remove_file(kept))?;
        }
        if self.is_empty() {
            self.remove_if_empty();
        }
        Ok(())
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

fn replace_by_an_empty_file(path: &Path) -> io::Result<()> {
    // Only what the script's own call could do.
    File::options().write(true).open(path)?;
    let empty = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
    copy_access(path, empty.path())?;
    Ok(empty.into_temp_path().persist(path)?)
}

fn copy_access(from: &Path, to: &Path) -> io::Result<()> {
    access(from)?.map_or(Ok(()), |it| set_access(to, &it))
}
