//! The kernel's table of mounts.

use std::{ffi::OsString, os::unix::ffi::OsStringExt, path::PathBuf};

/// What is mounted at or below these belongs to the machine, a container or a login, and holds no job's inputs.
/// Leaving them out only keeps more hosts' tables alike.
const SYSTEM: [&str; 14] = [
    "/boot",
    "/etc",
    "/proc",
    "/snap",
    "/sys",
    "/run/containerd",
    "/run/credentials",
    "/run/docker",
    "/run/netns",
    "/run/snapd",
    "/run/user",
    "/var/lib/containers",
    "/var/lib/docker",
    "/var/lib/kubelet",
];

/// A line of `mountinfo`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mount {
    /// Where it is mounted.
    pub point: PathBuf,
    /// The type of its file system.
    pub kind: String,
    /// Where that comes from, such as a server's export.
    pub source: String,
    /// The folder of that file system that is mounted.
    pub root: PathBuf,
    /// The file system's number on this machine.
    pub device: String,
}

/// The kinds of mount that need care.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nature {
    /// It may make up change times.
    Gateway,
    /// Its files are never written back, so a write through a memory map may move no time.
    Memory,
    /// Its files lie on other mounts.
    Overlay,
    /// Its clients' caches know nothing of each other.
    Nfs,
    /// Any other.
    Plain,
}

impl Mount {
    /// Reads a process's `mountinfo`.
    pub fn all_in(mountinfo: &[u8]) -> Vec<Self> {
        let text = |field: &[u8]| String::from_utf8_lossy(field).into_owned();
        let mount = |line: &[u8]| {
            let mut fields = line.split(|&byte| byte == b' ').skip(2);
            let device = text(fields.next()?);
            let (root, point) = (unescape(fields.next()?), unescape(fields.next()?));
            let mut rest = fields.skip_while(|field| *field != b"-").skip(1).map(text);
            let [kind, source] = [(); 2].map(|()| rest.next().unwrap_or_default());
            Some(Self { point, kind, source, root, device })
        };
        mountinfo.split(|&byte| byte == b'\n').filter_map(mount).collect()
    }

    /// Whether other file systems are mounted at or below it as they are used. It has no file of its own.
    pub fn is_automounter(&self) -> bool {
        self.kind == "autofs"
    }

    /// The same on all machines that have mounted the same there. Their own disks have names of their own.
    pub fn describe(&self) -> String {
        let source = if self.source.starts_with("/dev/") { "" } else { &self.source };
        format!("{} {} {source} {}", self.point.display(), self.kind, self.root.display())
    }
}

/// See [`fs::mounts`](crate::fs::mounts).
pub(crate) fn that_may_hold_inputs(all: &[Mount]) -> Vec<Mount> {
    // An automounter's file systems come as they are used, so it stands for all of them.
    let automounters = Vec::from_iter(all.iter().filter(|it| it.is_automounter()));
    let counts = |mount @ Mount { point, .. }: &&Mount| {
        !SYSTEM.iter().any(|folder| point.starts_with(folder))
            && (mount.is_automounter()
                || !automounters.iter().any(|top| point.starts_with(&top.point)))
    };
    let mut mounts = Vec::from_iter(all.iter().filter(counts).cloned());
    // A later mount covers an earlier one at its point, so those keep their order.
    mounts.sort_by(|a, b| a.point.cmp(&b.point));
    mounts
}

/// The points of the file systems that an `fstab` has mounted as the machine starts.
pub(crate) fn declared_in(fstab: &[u8]) -> Vec<PathBuf> {
    let point = |line: &[u8]| {
        let mut fields = line.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty());
        let (source, point, options) = (fields.next()?, unescape(fields.next()?), fields.nth(1));
        let is_by_hand =
            options.is_some_and(|it| it.split(|&it| it == b',').any(|it| it == b"noauto"));
        (!source.starts_with(b"#")
            && point.is_absolute()
            && point.parent().is_some()
            && !is_by_hand)
            .then_some(point)
    };
    fstab.split(|&byte| byte == b'\n').filter_map(point).collect()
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
    fn an_fstab_declares_what_is_mounted_at_the_start() {
        let fstab = b"\
            # server:/old /old nfs defaults 0 0\n\
            #server:/older /older nfs defaults 0 0\n\
            /dev/sda1 / ext4 defaults 0 1\n\
            /dev/sda2 none swap sw 0 0\n\n\
            /dev/sdb /media/usb vfat user,noauto 0 0\n\
            server:/runs\t/runs/no\\0402  nfs4 nofail,_netdev\n";
        assert_eq!(declared_in(fstab), [PathBuf::from("/runs/no 2")]);
    }

    #[test]
    fn logins_automounts_and_the_names_of_disks_make_no_difference() {
        let table = b"\
            1 0 0:1 / / rw - ext4 /dev/sda1 rw\n\
            2 1 0:2 /new /runs/no\\0402 rw shared:1 - nfs4 server:/runs rw\n\
            3 1 0:3 / /run/user/7 rw - tmpfs none rw\n\
            6 1 0:6 / /run/media/b rw - xfs /dev/sdb rw\n\
            4 1 0:4 / /home rw - autofs map rw\n\
            5 4 0:5 / /home/ann rw - nfs4 server:/ann rw\n";
        let mounts = that_may_hold_inputs(&Mount::all_in(table));
        assert_eq!(
            Vec::from_iter(mounts.iter().map(Mount::describe)),
            [
                "/ ext4  /",
                "/home autofs map /",
                "/run/media/b xfs  /",
                "/runs/no 2 nfs4 server:/runs /new"
            ]
        );
    }
}
