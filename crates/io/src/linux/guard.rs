//! Keeps a process's writes in the folder that it has checked, whatever comes to have that folder's name.
//!
//! Whoever can write beside a folder can rename it, and put their own in its place. So each call that changes
//! something below a guarded folder first opens that by its name, and sees that it is still the same. To go
//! by one open folder for good would fail once storage had been mounted afresh.
//!
//! Tracers and audits know a file by its plain path. So most calls give that, if no other account could make the swap.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use rustix::{
    fs::{Mode, OFlags, open},
    io::{DupFlags, dup3},
    process::geteuid,
};

use crate::{
    fs::Replaced,
    sync::Mutex,
    traits::{OpenFile, Place},
};

/// Each comes after any that it lies in.
static GUARDED: LazyLock<Mutex<Vec<Arc<Guarded>>>> = LazyLock::new(Mutex::default);

struct Guarded {
    path: PathBuf,
    door: Mutex<Door>,
    /// Leads this machine's processes to the `door`.
    door_path: PathBuf,
    /// See [`others_may_rename`].
    is_exposed: bool,
}

/// A descriptor that keeps its number, and follows the folder from mount to mount.
struct Door {
    descriptor: OwnedFd,
    /// Where the folder was last seen.
    place: Place,
    /// Until the folder has been found, the descriptor leads nowhere.
    is_open: bool,
}

/// Another path for the same name, which no rename of a guarded folder can divert.
pub struct Entry {
    /// It is valid for as long as the entry lives.
    pub path: PathBuf,
    folder: Option<File>,
    is_exposed: bool,
}

/// See [`FileSystem::guard`](crate::traits::FileSystem::guard).
pub fn add(path: &Path, place: Place) -> io::Result<()> {
    let descriptor = OwnedFd::from(open_name("/dev/null".as_ref())?);
    let process = Path::new("/proc").join(fs::read_link("/proc/self")?);
    let door_path = process.join(format!("fd/{}", descriptor.as_raw_fd()));
    let door = Mutex::new(Door { descriptor, place, is_open: false });
    let is_exposed = others_may_rename(path);
    let mut all = GUARDED.lock();
    all.retain(|it| it.path != path);
    all.push(Arc::new(Guarded { path: path.to_owned(), door, door_path, is_exposed }));
    all.sort_by_key(|it| it.path.components().count());
    Ok(())
}

/// Whether another account than root might rename a `folder`, or any folder or link on the way to it.
fn others_may_rename(folder: &Path) -> bool {
    const OTHERS_WRITE: u32 = 0o022;
    const STICKY: u32 = 0o1000;
    let is_safe = |above: &Path| {
        // A file server may have an ACL that it does not show.
        super::files::is_local(above)
            && fs::symlink_metadata(above).is_ok_and(|it| {
                it.is_dir()
                    && [0, geteuid().as_raw()].contains(&it.uid())
                    && (it.mode() & OTHERS_WRITE == 0 || it.mode() & STICKY != 0)
            })
    };
    !std::path::absolute(folder).is_ok_and(|it| it.ancestors().skip(1).all(is_safe))
}

/// Fails if a guarded folder above `path` is gone, or has been replaced.
pub fn enter(path: &Path) -> io::Result<Entry> {
    let is_above = |it: &&Arc<Guarded>| path.starts_with(&it.path) && path != it.path;
    let above = Vec::from_iter(GUARDED.lock().iter().filter(is_above).cloned());
    let by_way_of = |outer: &Option<(&Path, File)>, path: &Path| {
        let (root, folder) = outer.as_ref()?;
        Some(folder.lasting_path()?.join(path.strip_prefix(root).ok()?))
    };
    let mut last = None;
    for guarded in &above {
        let folder = open_name(by_way_of(&last, &guarded.path).as_ref().unwrap_or(&guarded.path))?;
        guarded.check(&folder)?;
        last = Some((&guarded.path, folder));
    }
    let path = by_way_of(&last, path).unwrap_or_else(|| path.to_owned());
    let is_exposed = above.iter().any(|it| it.is_exposed);
    Ok(Entry { path, folder: last.map(|(_, folder)| folder), is_exposed })
}

/// See [`FileSystem::guarded_path`](crate::traits::FileSystem::guarded_path).
pub fn through_door(path: &Path) -> PathBuf {
    // If this cannot open the door, a later call does.
    let _ = enter(path);
    let through = |it: &Arc<Guarded>| Some(it.door_path.join(path.strip_prefix(&it.path).ok()?));
    GUARDED.lock().iter().rev().find_map(through).unwrap_or_else(|| path.to_owned())
}

/// Undoes [`through_door`].
pub fn plain(path: &Path) -> PathBuf {
    let back = |it: &Arc<Guarded>| Some(it.path.join(path.strip_prefix(&it.door_path).ok()?));
    GUARDED.lock().iter().find_map(back).unwrap_or_else(|| path.to_owned())
}

impl Entry {
    pub fn is_guarded(&self) -> bool {
        self.folder.is_some()
    }

    /// Its `plain` path, unless another account could divert that.
    pub fn unless_exposed<'a>(&'a self, plain: &'a Path) -> &'a Path {
        if self.is_exposed { &self.path } else { plain }
    }

    /// Whether it names this very file.
    pub fn names(&self, file: &File) -> bool {
        let named = rustix::fs::stat(&self.path);
        named.is_ok_and(|named| file.place().is_ok_and(|it| it.inode == named.st_ino))
    }
}

impl Guarded {
    fn check(&self, found: &File) -> io::Result<()> {
        let place = found.place()?;
        let mut door = self.door.lock();
        if place.inode == door.place.inode {
            if !door.is_open || place != door.place {
                // To close the last file of a lost mount may take long, so that is done without the lock.
                let _last = door.descriptor.try_clone()?;
                dup3(found, &mut door.descriptor, DupFlags::CLOEXEC)?;
                (door.place, door.is_open) = (place, true);
                drop(door);
            }
            return Ok(());
        }
        let is_on_its_mount = place.mount == door.place.mount;
        drop(door);
        let replaced = Replaced(self.path.clone());
        match is_on_its_mount {
            true => Err(io::Error::other(replaced)),
            // It is for the caller to find a wrong mount, and to say so.
            false if File::metadata(found)?.uid() == geteuid().as_raw() => Ok(()),
            false => Err(io::Error::new(ErrorKind::PermissionDenied, replaced)),
        }
    }
}

/// This follows no link at the last name, and asks no more of a file server than any path through it does.
fn open_name(path: &Path) -> io::Result<File> {
    Ok(open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into())
}

#[cfg(test)]
mod tests {
    use std::{
        os::unix::fs::{PermissionsExt, symlink},
        sync::atomic::AtomicBool,
        sync::atomic::Ordering::Relaxed,
    };

    use rustix::fs::{CWD, RenameFlags, renameat_with};

    use super::*;

    fn guarded_and_other(dir: &Path) -> [PathBuf; 2] {
        let folders = ["state", "other"].map(|name| dir.join(name));
        folders.iter().for_each(|it| fs::create_dir(it).unwrap());
        add(&folders[0], File::open(&folders[0]).unwrap().place().unwrap()).unwrap();
        folders
    }

    fn exchange(one: &Path, other: &Path) {
        renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).unwrap();
    }

    #[test]
    fn nothing_is_changed_in_a_folder_that_has_taken_the_name_and_the_door_leads_to_the_old_one() {
        let dir = tempfile::tempdir().unwrap();
        let [state, other] = guarded_and_other(dir.path());
        let (file, new) = (state.join("file"), state.join("new"));
        let scratch = through_door(&new);
        fs::write(other.join("file"), "theirs").unwrap();
        exchange(&state, &other);
        for refused in [
            crate::fs::write(&file, "ours"),
            crate::fs::create_dir_all(new.join("below")),
            crate::fs::rename(&file, &new),
            crate::fs::hard_link(&file, &new),
            crate::fs::remove_file(&file),
        ] {
            assert!(refused.unwrap_err().to_string().ends_with("state has been replaced"));
        }
        fs::write(&scratch, "ours").unwrap();
        assert_eq!(fs::read(other.join("new")).unwrap(), b"ours");
        assert_eq!((fs::read_dir(&state).unwrap().count(), plain(&scratch)), (1, new));
    }

    #[test]
    fn no_race_changes_a_name_in_the_other_folder_where_others_could_have_put_it() {
        let (dir, is_over) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
        fs::set_permissions(&dir, fs::Permissions::from_mode(0o770)).unwrap();
        let [state, other] = guarded_and_other(dir.path());
        fs::write(other.join("file"), "").and_then(|()| fs::create_dir(other.join("box"))).unwrap();
        let before = fs::metadata(&other).unwrap().modified().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    (0..2).for_each(|_| exchange(&state, &other));
                }
            });
            for _ in 0..2000 {
                _ = crate::fs::write(state.join("new"), "");
                _ = crate::fs::create_dir_all(state.join("new-box"));
                _ = crate::fs::remove_file(state.join("file"));
                _ = crate::fs::remove_dir(state.join("box"));
                _ = crate::fs::rename(state.join("file"), state.join("taken"));
            }
            is_over.store(true, Relaxed);
        });
        assert_eq!(fs::read_dir(&other).unwrap().count(), 2);
        assert_eq!(fs::metadata(&other).unwrap().modified().unwrap(), before);
    }

    #[test]
    fn no_race_gets_a_byte_into_the_other_folder_or_empties_a_file_by_a_link_there() {
        let (dir, is_over) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
        let ([state, other], thesis) = (guarded_and_other(dir.path()), dir.path().join("thesis"));
        fs::write(&thesis, "kept").and_then(|()| symlink(&thesis, other.join("link"))).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    (0..2).for_each(|_| exchange(&state, &other));
                }
            });
            let write = |round: &u64| {
                let file = state.join(round.to_string());
                _ = crate::fs::write(state.join("link"), "ours");
                crate::fs::write(&file, "ours")
                    .and_then(|()| crate::fs::hard_link(&file, file.with_extension("linked")))
                    .and_then(|()| crate::fs::rename(&file, file.with_extension("renamed")))
                    .is_ok()
            };
            (0..).filter(write).take(100).for_each(drop);
            is_over.store(true, Relaxed);
        });
        assert_eq!(fs::read(thesis).unwrap(), b"kept");
        for found in fs::read_dir(other).unwrap().map(|it| it.unwrap().metadata().unwrap()) {
            assert!(found.is_symlink() || found.len() == 0);
        }
    }
}
