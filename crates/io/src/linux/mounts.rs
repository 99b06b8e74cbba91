//! The kernel's table of mounts.

use std::path::Path;

/// What is mounted below these belongs to the machine or to a login, and holds no job's inputs.
const SYSTEM: [&str; 7] = ["/boot", "/dev", "/proc", "/run", "/snap", "/sys", "/var/lib"];

/// See [`FileSystem::mounts`](crate::traits::FileSystem::mounts). `table` is `/proc/self/mountinfo`.
pub fn listed_in(table: &str) -> Vec<String> {
    let all = Vec::from_iter(table.lines().filter_map(|line| {
        let (mount, file_system) = line.split_once(" - ")?;
        Some((Path::new(mount.split(' ').nth(4)?), file_system.split(' ').next()?))
    }));
    // An automounter's file systems come as they are used, so it stands for all of them.
    let automounted = Vec::from_iter(all.iter().filter(|(_, kind)| *kind == "autofs"));
    let counts = |&&(point, kind): &&(&Path, &str)| {
        !SYSTEM.iter().any(|folder| point.starts_with(folder))
            && (kind == "autofs" || !automounted.iter().any(|(top, _)| point.starts_with(top)))
    };
    let describe = |(point, kind): &(&Path, &str)| format!("{} {kind}", point.display());
    let mut mounts = Vec::from_iter(all.iter().filter(counts).map(describe));
    mounts.sort_unstable();
    mounts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logins_and_automounts_make_no_difference() {
        let table = "\
            1 0 0:1 / / rw - tmpfs none rw\n\
            2 1 0:2 / /runs/2 rw shared:1 - nfs4 server:/runs rw\n\
            3 1 0:3 / /run/user/7 rw - tmpfs none rw\n\
            4 1 0:4 / /home rw - autofs map rw\n\
            5 4 0:5 / /home/ann rw - nfs4 server:/ann rw\n";
        assert_eq!(listed_in(table), ["/ tmpfs", "/home autofs", "/runs/2 nfs4"]);
    }
}
