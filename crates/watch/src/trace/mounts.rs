//! Finds the host's name for a path in a container, where a folder may be mounted under any name.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use logstep_io::mounts::Mount;

use super::tracee::Tracee;

/// How a process sees the files, if it has other mounts or another root than the watcher.
pub struct Container {
    /// Its root, as `/proc` shows that to the watcher.
    root: PathBuf,
    /// Its mounts, unless they are the watcher's.
    inner: Option<Vec<Mount>>,
    outer: Vec<Mount>,
}

impl Container {
    pub fn of(tracee: Tracee) -> io::Result<Option<Self>> {
        let (root, has_own_mounts) = (fs::read_link(tracee.entry("root"))?, tracee.has_own("mnt")?);
        if !has_own_mounts && root == Path::new("/") {
            return Ok(None);
        }
        let inner = has_own_mounts.then(|| fs::read(tracee.entry("mountinfo"))).transpose()?;
        let outer = Mount::all_in(&fs::read("/proc/thread-self/mountinfo")?);
        Ok(Some(Self { root, inner: inner.as_deref().map(Mount::all_in), outer }))
    }

    /// The process's own name for a path that `/proc` shows.
    pub fn within(&self, shown: &Path) -> Option<PathBuf> {
        Some(Path::new("/").join(shown.strip_prefix(&self.root).ok()?))
    }

    /// The watcher's name for one of the process's absolute paths. It has none for what only the container
    /// mounts, such as its image, which was itself a file that has been seen.
    pub fn host_path(&self, path: &Path) -> Option<PathBuf> {
        let Some(inner) = &self.inner else {
            return Some(self.root.join(path.strip_prefix("/").ok()?));
        };
        let mount = holder_of(path, inner)?;
        let on_device = mount.root.join(path.strip_prefix(&mount.point).ok()?);
        let names = self.outer.iter().filter(|it| it.device == mount.device).filter_map(|outer| {
            let name = outer.point.join(on_device.strip_prefix(&outer.root).ok()?);
            let is_covered = !std::ptr::eq(holder_of(&name, &self.outer)?, outer);
            (!is_covered).then_some((name, &outer.point))
        });
        // The table also lists a mount that a later one hides from further up.
        let is_hidden = |point| fs::symlink_metadata(point).is_err();
        let best = names.min_by_key(|(name, point)| (name != path).then(|| is_hidden(*point)));
        best.map(|(name, _)| name)
    }
}

/// A later mount covers an earlier one at its point.
fn holder_of<'a>(path: &Path, mounts: &'a [Mount]) -> Option<&'a Mount> {
    let holders = mounts.iter().filter(|it| path.starts_with(&it.point));
    holders.max_by_key(|it| it.point.as_os_str().len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_folder_gets_its_name_on_the_host() {
        let outer = Mount::all_in(b"1 0 8:1 / / rw\n2 1 0:40 /lab /home/my\\040lab rw\n");
        let inner =
            Mount::all_in(b"7 0 0:77 / / ro\n8 7 0:40 /lab/db /data rw\n9 7 8:1 /tmp /tmp rw\n");
        let container = Container { root: "/".into(), inner: Some(inner), outer };
        let host_path = |path: &str| container.host_path(path.as_ref());
        assert_eq!(host_path("/data/t.dat"), Some("/home/my lab/db/t.dat".into()));
        assert_eq!(host_path("/tmp/a"), Some("/tmp/a".into()));
        assert_eq!(host_path("/opt/tool"), None);
    }

    #[test]
    fn that_is_not_the_name_of_a_mount_which_is_hidden() {
        let outer = Mount::all_in(b"2 1 0:40 /lab /proc/hidden/lab rw\n3 1 0:40 /lab /proc rw\n");
        let inner = Mount::all_in(b"8 7 0:40 /lab/db /data rw\n");
        let container = Container { root: "/".into(), inner: Some(inner), outer };
        assert_eq!(container.host_path("/data/t".as_ref()), Some("/proc/db/t".into()));
    }
}
