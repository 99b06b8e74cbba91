//! Gets past an NFS client's cache of names.
//!
//! For up to a minute, the client takes a name to lead where it last did, or nowhere. It forgets a
//! folder's names only when it learns that the folder has changed. So a job would miss a file that
//! was renamed, replaced or added on a login node just before its launch.

use std::{
    collections::HashSet,
    fs,
    path::{self, Path, PathBuf},
    sync::LazyLock,
};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::sync::Mutex;

/// Only so many checked folders are remembered. To check one again costs just a request.
const MOST_FOLDERS: usize = 4096;

/// The kernel follows no more for one path.
const MOST_LINKS: u32 = 40;

/// Whether the kernel has loaded its NFS client.
pub static HAS_NFS: LazyLock<bool> =
    LazyLock::new(|| Path::new("/proc/fs/nfsfs").try_exists().unwrap_or(true));
static CHECKED: LazyLock<Mutex<HashSet<PathBuf>>> = LazyLock::new(Mutex::default);

/// Has the client check each folder on the way to `path` with its server, unless this process has done
/// so before. The path then leads to nothing older than the process.
pub fn revalidate(path: &Path) {
    if *HAS_NFS && let Ok(path) = path::absolute(path) {
        let mut links_left = MOST_LINKS;
        walk(&path, &mut links_left, &mut check_once);
    }
}

fn check_once(folder: &Path) {
    let is_checked = CHECKED.lock().contains(folder);
    if !is_checked && statx(CWD, folder, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS).is_ok()
    {
        let mut checked = CHECKED.lock();
        if checked.len() >= MOST_FOLDERS {
            checked.clear();
        }
        checked.insert(folder.to_owned());
    }
}

/// Visits each folder that the kernel would search for `path`, before any name in it is looked up.
fn walk(path: &Path, links_left: &mut u32, visit: &mut dyn FnMut(&Path)) {
    let mut folder = PathBuf::from("/");
    for name in path.components().skip(1) {
        visit(&folder);
        let entry = folder.join(name);
        if *links_left > 0
            && let Ok(target) = fs::read_link(&entry)
        {
            *links_left -= 1;
            let real_folder = fs::canonicalize(&folder).unwrap_or(folder);
            walk(&real_folder.join(target), links_left, visit);
        }
        folder = entry;
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn the_folders_of_a_links_target_are_visited_too_and_a_loop_ends() {
        let dir = tempfile::tempdir().unwrap();
        let root = fs::canonicalize(dir.path()).unwrap();
        fs::create_dir(root.join("lanes")).unwrap();
        symlink(root.join("run/1/R1.fq"), root.join("lanes/R1.fq")).unwrap();
        symlink("loop", root.join("lanes/loop")).unwrap();
        let visited = |path: &str| {
            let (mut found, mut links_left) = (Vec::new(), MOST_LINKS);
            walk(&root.join(path), &mut links_left, &mut |folder| {
                let below = folder.strip_prefix(&root).ok().filter(|_| folder != root);
                found.extend(below.map(|it| it.display().to_string()));
            });
            found
        };
        assert_eq!(visited("lanes/R1.fq"), ["lanes", "run", "run/1"]);
        assert_eq!(visited("lanes/loop"), ["lanes"; 41]);
    }
}
