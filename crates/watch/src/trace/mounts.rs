//! Finds the host's name for a path in a container, where a folder may be mounted under any name.

use std::{
    ffi::OsString,
    fs, io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

use super::tracee::Tracee;

/// How a process sees the files, if it has other mounts or another root than the watcher.
pub struct Container {
    /// Its root, as `/proc` shows that to the watcher.
    root: PathBuf,
    /// Its mounts, unless they are the watcher's.
    inner: Option<Vec<Mount>>,
    outer: Vec<Mount>,
}

/// A line of `mountinfo`.
struct Mount {
    device: Vec<u8>,
    /// The folder of that file system that is mounted.
    source: PathBuf,
    point: PathBuf,
}

impl Container {
    pub fn of(tracee: Tracee) -> io::Result<Option<Self>> {
        let (root, has_own_mounts) = (fs::read_link(tracee.entry("root"))?, tracee.has_own("mnt")?);
        if !has_own_mounts && root == Path::new("/") {
            return Ok(None);
        }
        let inner = has_own_mounts.then(|| fs::read(tracee.entry("mountinfo"))).transpose()?;
        let outer = parse(&fs::read("/proc/thread-self/mountinfo")?);
        Ok(Some(Self { root, inner: inner.as_deref().map(parse), outer }))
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
        let on_device = mount.source.join(path.strip_prefix(&mount.point).ok()?);
        let names = self.outer.iter().filter(|it| it.device == mount.device).filter_map(|outer| {
            let name = outer.point.join(on_device.strip_prefix(&outer.source).ok()?);
            let is_covered = !std::ptr::eq(holder_of(&name, &self.outer)?, outer);
            (!is_covered).then_some(name)
        });
        names.min_by_key(|name| name != path)
    }
}

/// A later mount covers an earlier one at its point.
fn holder_of<'a>(path: &Path, mounts: &'a [Mount]) -> Option<&'a Mount> {
    let holders = mounts.iter().filter(|it| path.starts_with(&it.point));
    holders.max_by_key(|it| it.point.as_os_str().len())
}

fn parse(mountinfo: &[u8]) -> Vec<Mount> {
    let mount = |line: &[u8]| {
        let mut fields = line.split(|&byte| byte == b' ').skip(2);
        let device = fields.next()?.to_vec();
        Some(Mount { device, source: unescape(fields.next()?), point: unescape(fields.next()?) })
    };
    mountinfo.split(|&byte| byte == b'\n').filter_map(mount).collect()
}

/// White space and backslashes are written as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_at_checked(3)) {
        path.extend(u8::from_str_radix(&String::from_utf8_lossy(digits), 8));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_folder_gets_its_name_on_the_host() {
        let outer = parse(b"1 0 8:1 / / rw\n2 1 0:40 /lab /home/my\\040lab rw\n");
        let inner = parse(b"7 0 0:77 / / ro\n8 7 0:40 /lab/db /data rw\n9 7 8:1 /tmp /tmp rw\n");
        let container = Container { root: "/".into(), inner: Some(inner), outer };
        let host_path = |path: &str| container.host_path(path.as_ref());
        assert_eq!(host_path("/data/t.dat"), Some("/home/my lab/db/t.dat".into()));
        assert_eq!(host_path("/tmp/a"), Some("/tmp/a".into()));
        assert_eq!(host_path("/opt/tool"), None);
    }
}
