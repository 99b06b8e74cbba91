//! Giving a folder that is about to be published, and all in it, the access that is due in its new place.
//!
//! [`logstep_io::access`] says what that is.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    mem,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Job, parallel, shell_word};
use logstep_io::{
    access::{Access, Legacy},
    fs::{self, DirEntry, File, unless_absent},
};
use logstep_state::{
    commit_log::{CommitLog, first_epoch},
    files, panics, warn,
};
use logstep_store::storage::{ensure_dir, patiently, sync_dir};

use crate::whereabouts::parent;

/// What a second name of a file in the new folder may be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Links {
    /// One in another output or in a delivered folder. Such a file is never opened further.
    MayBePublished,
    /// One of the job's own, which nobody else can reach.
    ArePrivate,
}

/// Where a folder is about to be published.
pub struct Destination {
    path: PathBuf,
    /// The folder that it will replace. Another process may rename that at any time.
    old: Option<File>,
}

/// One file or folder of those that are moved.
struct Entry<'a> {
    path: &'a Path,
    /// Where the one lies that it will replace, unless the folder of that is known to be absent.
    old: Option<PathBuf>,
    from: &'a Legacy,
    to: &'a Legacy,
    /// Those of the old files and folders whose names are gone. A file of a new name may hold their data.
    orphans: &'a [Access],
    /// Those of the old files that are known to hold the data of a new one, by that one's path.
    formers: &'a BTreeMap<PathBuf, Vec<Access>>,
    /// How many names the job itself gives a file: one, and another if it delivers.
    own_links: u64,
    links: Links,
}

/// Readies the folder `new` for its rename to `place`.
pub fn take_over_access(place: &Path, new: &Path, links: Links) -> Result<()> {
    Destination::open(place)?.admit(new, links, None)
}

/// Refuses to replace an `old` folder, unless a new one could be open to just those who can read it. Given a
/// `workplace` for the new files, it tries that there.
pub fn check_can_be_kept(old: &Path, workplace: Option<&Path>) -> Result<()> {
    /// So many different ones show what storage allows.
    const MOST_TRIED: usize = 16;
    let (mut unseen, mut tried) = (vec![old.to_owned()], Vec::new());
    while !unseen.is_empty() {
        let paths = mem::take(&mut unseen);
        for (path, access) in paths.iter().zip(parallel::map(&paths, |it| access_of(it))) {
            let Some(access) = access.with_context(|| fs::unreadable(path))? else { continue };
            ensure!(
                !access.has_unknown_readers(),
                "who may read {} depends on a group or an account that this container does not show, so \
                 logstep cannot give the same rights to what replaces it. Run this outside the container, or \
                 first move {} elsewhere. The new one then gets the group and the ACL of the folder that holds it",
                path.display(),
                shell_word(old)
            );
            if access.is_folder() {
                let entries = entries_in(path).with_context(|| fs::unreadable(path))?;
                unseen.extend(entries.iter().map(DirEntry::path));
            }
            if let Some(workplace) = workplace
                && tried.len() < MOST_TRIED
                && !tried.contains(&access)
            {
                try_to_give(&access, workplace).with_context(|| {
                    format!(
                        "this storage does not let logstep give a new file the permissions of {}. First \
                         move {} elsewhere",
                        path.display(),
                        shell_word(old)
                    )
                })?;
                tried.push(access);
            }
        }
    }
    Ok(())
}

/// Fails if storage refuses to give a new file or folder in a `workplace` the access that it takes from an `old` one.
fn try_to_give(old: &Access, workplace: &Path) -> io::Result<()> {
    // It is named as an old epoch's file, so a sweep deletes it too.
    let probe = workplace.join(format!("0-{:016x}.probe", fastrand::u64(..)));
    let given = patiently(|| {
        if old.is_folder() { ensure_dir(&probe) } else { fs::write(&probe, "") }?;
        fs::access(&probe)?.map_or(Ok(()), |it| fs::set_access(&probe, &it.replacing(old)))
    });
    files::delete_all(&[probe]);
    unless_absent(given).map(drop)
}

/// Takes from the file or folder `new`, and from all in it, the rights that are denied in an `old` one with the same data.
pub fn close_as(old: &Path, new: &Path) -> Result<()> {
    fn close(old: &Path, new: &Path, orphans: &[Access]) -> io::Result<()> {
        let Some(present) = access_of(new)? else { return Ok(()) };
        let due = match access_of(old)? {
            Some(old) => present.narrowed_to(&old),
            None if present.is_folder() => present.clone(),
            None => orphans.iter().fold(present.clone(), |due, orphan| due.narrowed_to(orphan)),
        };
        if present.is_folder() {
            let entries = entries_in(new)?;
            entries
                .iter()
                .try_for_each(|it| close(&old.join(it.file_name()), &it.path(), orphans))?;
        }
        // That leaves a folder's owner the right to rename it.
        let due = present.clone().replacing(&due);
        if due == present {
            return Ok(());
        }
        patiently(|| fs::set_access(new, &due).and_then(|()| sync_dir(new)))
    }
    let mut orphans = Vec::new();
    find_orphans(old, new, &mut orphans).and_then(|()| close(old, new, &orphans)).with_context(
        || format!("cannot give {} the permissions of {}", new.display(), old.display()),
    )
}

impl Destination {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || match fs::symlink_metadata(path)?.is_dir() {
            true => File::options().read(true).no_follow().open(path),
            false => Err(ErrorKind::NotFound.into()),
        };
        let old = unless_absent(patiently(open)).with_context(|| fs::unreadable(path))?;
        Ok(Self { path: path.to_owned(), old })
    }

    /// Whether there is no folder to replace.
    pub fn is_vacant(&self) -> bool {
        self.old.is_none()
    }

    /// Readies the folder `new` for its rename. Several processes may do so at once, or again. If it is the
    /// output of a `job`, that says which files have had other names.
    pub fn admit(&self, new: &Path, links: Links, job: Option<&dyn Job>) -> Result<()> {
        let old = self.old.as_ref().map(|it| it.lasting_path().unwrap_or(self.path.clone()));
        let old = old.map(|link| link.join("."));
        let settle = || {
            let (from, to) = (&legacy_of(parent(new))?, &legacy_of(parent(&self.path))?);
            if old
                .as_deref()
                .map(access_of)
                .transpose()?
                .flatten()
                .is_some_and(|it| it.has_unknown_readers())
            {
                warn(&[format!(
                    "{} is closed to the groups and accounts that this container does not show. Look at it \
                     with `getfacl -R` outside, and open it again to those who may read it",
                    self.path.display()
                )]);
            }
            let mut orphans = Vec::new();
            old.iter().try_for_each(|old| find_orphans(old, new, &mut orphans))?;
            let formers = old.as_ref().zip(job).map(|(old, job)| find_formers(job, old, new));
            let formers = &formers.transpose()?.unwrap_or_default();
            let own_links = 1 + u64::from(job.is_some_and(|it| it.delivery().is_some()));
            let orphans = &orphans;
            anyhow::Ok(
                Entry { path: new, old, from, to, orphans, formers, own_links, links }.settle()?,
            )
        };
        settle().with_context(|| {
            format!("cannot give {} the permissions of {}", new.display(), self.path.display())
        })
    }
}

/// Gives the folder `to` the group, mode and ACLs of the folder `from`.
pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    let Some((old, new)) = access_of(&from.join("."))?.zip(access_of(to)?) else { return Ok(()) };
    fs::set_access(to, &new.replacing(&old))
}

/// The umask that the hosts of the last launch in a `state` folder have shared.
pub fn last_umask(state: &Path) -> Result<Option<u16>> {
    let log = CommitLog::open(state, "reader");
    let opening = first_epoch(log.backwards(log.count()?))?;
    Ok(opening.and_then(|it| it.launch.umask).map(|it| it.bits))
}

/// What a folder that is published at `place` will pass on.
pub fn legacy_at(place: &Path) -> io::Result<Legacy> {
    match access_of(place)?.filter(Access::is_folder) {
        Some(old) => Ok(old.legacy()),
        None => legacy_of(parent(place)),
    }
}

/// What a `folder` passes on. It may be named by way of a link.
pub fn legacy_of(folder: &Path) -> io::Result<Legacy> {
    Ok(access_of(&folder.join("."))?.map(|it| it.legacy()).unwrap_or_default())
}

impl Entry<'_> {
    fn settle(&self) -> io::Result<()> {
        // The old one comes first. It is deleted only once the new one has left its path, so a process that
        // wakes late cannot take it for absent and open the new one again.
        let old = self.old.as_deref().map(access_of).transpose()?.flatten();
        let Some(present) = access_of(self.path)? else { return Ok(()) };
        let fresh = present.as_if_made_under(self.from, self.to);
        let has_more_links_than = |count| {
            let found = || unless_absent(patiently(|| fs::fresh_metadata(self.path)));
            io::Result::Ok(
                self.links == Links::MayBePublished && found()?.is_some_and(|it| it.links > count),
            )
        };
        let is_shared = || has_more_links_than(1);
        let mut due = match &old {
            Some(old) => fresh.replacing(old),
            None => fresh,
        };
        // A file that is published elsewhere is not this output's to close for another name's sake.
        if let Some(formers) = self.formers.get(self.path)
            && !has_more_links_than(self.own_links)?
        {
            due = formers.iter().fold(due, |due, former| due.narrowed_to(former));
        }
        if old.is_none() && !present.is_folder() && !self.orphans.is_empty() && !is_shared()? {
            due = self.orphans.iter().fold(due, |due, orphan| due.narrowed_to(orphan));
        }
        if present.is_folder() {
            let old = self.old.as_deref().filter(|_| old.is_some_and(|it| it.is_folder()));
            // The folder comes last, since it tells what those in it were made with.
            self.settle_contents(old, &present.legacy(), &due.legacy())?;
        }
        if due == present {
            return Ok(());
        }
        let change = || {
            if present.is_folder() {
                return fs::set_access(self.path, &due).and_then(|()| sync_dir(self.path));
            }
            let due = if is_shared()? { &present.narrowed_to(&due) } else { &due };
            fs::set_access(self.path, due).and_then(|()| File::open(self.path)?.sync_all())
        };
        unless_absent(patiently(change)).map(drop)
    }

    fn settle_contents(&self, old: Option<&Path>, from: &Legacy, to: &Legacy) -> io::Result<()> {
        let has_no_model = old.is_none() && self.orphans.is_empty() && self.formers.is_empty();
        if has_no_model && [from, to] == [&Legacy::default(); 2] {
            return Ok(());
        }
        let settled = parallel::map(&entries_in(self.path)?, |entry| {
            let old = old.map(|old| old.join(entry.file_name()));
            Entry { path: &entry.path(), old, from, to, ..*self }.settle()
        });
        settled.into_iter().collect()
    }
}

/// See [`Entry::formers`].
fn find_formers(job: &dyn Job, old: &Path, new: &Path) -> Result<BTreeMap<PathBuf, Vec<Access>>> {
    let files = panics::catch("former_files", || job.former_files(old, new))?;
    let found = parallel::map(&files, |[_, former]| access_of(&old.join(former)));
    let mut formers = BTreeMap::<_, Vec<_>>::new();
    for ([name, _], access) in files.iter().zip(found) {
        formers.entry(new.join(name)).or_default().extend(access?);
    }
    Ok(formers)
}

/// Adds each different access that anything has in an `old` folder, if the `new` one lacks its name.
fn find_orphans(old: &Path, new: &Path, orphans: &mut Vec<Access>) -> io::Result<()> {
    if !access_of(old)?.is_some_and(|it| it.is_folder()) {
        return Ok(());
    }
    let kept = BTreeSet::from_iter(entries_in(new)?.iter().map(DirEntry::file_name));
    let entries = entries_in(old)?;
    for (entry, access) in entries.iter().zip(parallel::map(&entries, |it| access_of(&it.path()))) {
        let (name, Some(access)) = (entry.file_name(), access?) else { continue };
        if access.is_folder() {
            find_orphans(&entry.path(), &new.join(&name), orphans)?;
        }
        // A hidden file is some other program's, such as Snakemake's.
        let is_orphan = !kept.contains(&name) && !name.as_encoded_bytes().starts_with(b".");
        if is_orphan && !orphans.contains(&access) {
            orphans.push(access);
        }
    }
    Ok(())
}

fn entries_in(folder: &Path) -> io::Result<Vec<DirEntry>> {
    Ok(fs::if_present(patiently(|| fs::read_dir(folder)?.collect()))?.unwrap_or_default())
}

fn access_of(path: &Path) -> io::Result<Option<Access>> {
    Ok(unless_absent(patiently(|| fs::access(path)))?.flatten())
}
