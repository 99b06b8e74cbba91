//! Giving a folder that is about to be published, and all in it, the access that is due in its new place.
//!
//! [`logstep_io::access`] says what that is, and `heritage` which old files a new one is held against.

mod heritage;
mod links;

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    mem,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Delivery, Job, parallel, shell_word};
use logstep_io::{
    access::{Access, Legacy},
    fs::{self, DirEntry, File, unless_absent},
};
use logstep_state::{
    commit_log::{CommitLog, first_epoch},
    files, panics, warn,
};
use logstep_store::storage::{ensure_dir, patiently, sync_dir};

use self::{
    heritage::Heritage,
    links::{OwnLinks, replace_by_copy},
};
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
    whole: &'a Move<'a>,
}

/// What holds for all entries of the folder that is moved.
struct Move<'a> {
    folder: &'a Path,
    /// Unless it replaces none.
    heritage: Option<Heritage>,
    links: Links,
    own_links: OwnLinks,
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
    let probe = scrap_in(workplace);
    let given = patiently(|| {
        if old.is_folder() { ensure_dir(&probe) } else { fs::write(&probe, "") }?;
        fs::access(&probe)?.map_or(Ok(()), |it| fs::set_access(&probe, &it.replacing(old)))
    });
    files::delete_all(&[probe]);
    unless_absent(given).map(drop)
}

/// A new name in a `workplace`. It is that of an old epoch's file, so a sweep deletes it too.
fn scrap_in(workplace: &Path) -> PathBuf {
    workplace.join(format!("0-{:016x}.probe", fastrand::u64(..)))
}

/// Closes the `files` of a `group` as its data is in an `old` output, under some `names`. Each comes with its name in an output.
/// A `workplace` takes copies.
pub(crate) fn close_as_output(
    (old, job): (&Path, &dyn Job),
    (group, names): (&str, &[&str]),
    files: &[(&str, PathBuf)],
    workplace: &Path,
) -> Result<()> {
    let heritage =
        Heritage::of_group(old, job, group, names).with_context(|| fs::unreadable(old))?;
    let places = job.places_of_group(group);
    for (name, path) in files {
        // No other output has a link to a file that would be closed as its predecessor is. See `linked`.
        for former in names.iter().map(|it| job.places_of_group(it)) {
            let renamed = |(place, former)| Some(format!("{former}{}", name.strip_prefix(place)?));
            let predecessor = places.iter().zip(&former).find_map(renamed);
            predecessor.iter().try_for_each(|it| close_as(&old.join(it), path))?;
        }
        let close = || {
            let Some(present) = fs::access(path)? else { return Ok(()) };
            match heritage.narrow(name.as_ref(), present.clone()) {
                due if due == present => Ok(()),
                due if fs::fresh_metadata(path)?.links > 1 => {
                    replace_by_copy(path, &due, workplace)
                }
                due => fs::set_access(path, &due).and_then(|()| File::open(path)?.sync_all()),
            }
        };
        unless_absent(patiently(close)).with_context(|| {
            format!(
                "cannot give {} the permissions that it has in {}",
                path.display(),
                old.display()
            )
        })?;
    }
    Ok(())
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
    /// output of a `job`, that says whose data each file holds. It comes with its scratch folder.
    pub fn admit(&self, new: &Path, links: Links, job: Option<(&dyn Job, &Path)>) -> Result<()> {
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
            let (mut heritage, mut own_folders) = (None, Vec::new());
            if let Some(old) = &old {
                let mut groups = None;
                if let Some((job, scratch)) = job {
                    let succession = panics::catch("succession", || job.succession(old, new))?;
                    let places = |it: &dyn Delivery| {
                        Vec::from_iter(
                            succession.new.iter().map(|name| it.destination().join(name)),
                        )
                    };
                    own_folders = job.delivery().map(places).unwrap_or_default();
                    own_folders.push(scratch.to_owned());
                    groups = Some((job, succession));
                }
                heritage = Some(Heritage::of_output(old, groups)?);
            }
            let whole =
                &Move { folder: new, heritage, links, own_links: OwnLinks::below(own_folders) };
            anyhow::Ok(Entry { path: new, old, from, to, whole }.settle()?)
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
        let by_name = match &old {
            Some(old) => fresh.replacing(old),
            None => fresh,
        };
        let Move { folder, heritage, links, own_links } = self.whole;
        let name = self.path.strip_prefix(folder).unwrap_or(self.path);
        let due = heritage.iter().fold(by_name.clone(), |due, it| it.narrow(name, due));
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
            let found = fs::fresh_metadata(self.path)?;
            let is_shared = *links == Links::MayBePublished && found.links > 1;
            let left = if is_shared { &present.narrowed_to(&due) } else { &due };
            // A file that is published elsewhere is not this output's to close for another name's sake.
            if is_shared
                && *left != present.narrowed_to(&by_name)
                && !own_links.are_all_of(&found)?
            {
                return replace_by_copy(self.path, &due, parent(folder));
            }
            fs::set_access(self.path, left).and_then(|()| File::open(self.path)?.sync_all())
        };
        unless_absent(patiently(change)).map(drop)
    }

    fn settle_contents(&self, old: Option<&Path>, from: &Legacy, to: &Legacy) -> io::Result<()> {
        if self.whole.heritage.is_none() && [from, to] == [&Legacy::default(); 2] {
            return Ok(());
        }
        let settled = parallel::map(&entries_in(self.path)?, |entry| {
            let old = old.map(|old| old.join(entry.file_name()));
            Entry { path: &entry.path(), old, from, to, ..*self }.settle()
        });
        settled.into_iter().collect()
    }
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
