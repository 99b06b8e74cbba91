//! The control groups that account for this process's memory, in either version.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// The folders of this process's group and of its ancestors, the nearest first.
pub struct MemoryGroups(Vec<PathBuf>);

impl MemoryGroups {
    /// Those that it is in now.
    pub fn of_this_process() -> Self {
        let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        Self::listed_in(&groups, Path::new("/sys/fs/cgroup"))
    }

    /// From the text of a `/proc/PID/cgroup`.
    fn listed_in(groups: &str, mount: &Path) -> Self {
        let folders = groups.lines().filter_map(|line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
            let has_memory =
                controllers.is_empty() || controllers.split(',').any(|name| name == "memory");
            let folder = move |group| mount.join(controllers).join(group);
            has_memory.then(|| Path::new(group).ancestors().map(folder))
        });
        Self(folders.flatten().collect())
    }

    /// The tightest of their limits, in bytes.
    pub fn limit(&self) -> Option<u64> {
        // Above `memory.high` a process is not killed, but all but stopped.
        let limits = self.read(&["memory.max", "memory.high", "memory.limit_in_bytes"]);
        limits.filter_map(|limit| limit.trim().parse().ok()).min()
    }

    /// How many processes of the nearest group the kernel has killed for want of memory, be that a
    /// group's or the machine's.
    fn oom_kills(&self) -> Option<u64> {
        self.read(&["memory.events", "memory.oom_control"]).find_map(|it| oom_kills_in(&it))
    }

    fn read(&self, names: &[&str]) -> impl Iterator<Item = String> {
        let files = self.0.iter().flat_map(|group| names.iter().map(|name| group.join(name)));
        files.filter_map(|file| fs::read_to_string(file).ok())
    }
}

/// How many processes the kernel has killed for want of memory, of those that share this one's group.
/// Other people's jobs on the host have groups of their own. Without groups, it is the machine's count.
pub fn oom_kills() -> Option<u64> {
    let of_machine = || oom_kills_in(&fs::read_to_string("/proc/vmstat").ok()?);
    MemoryGroups::of_this_process().oom_kills().or_else(of_machine)
}

fn oom_kills_in(counters: &str) -> Option<u64> {
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mount_with(files: &[(&str, &str)]) -> tempfile::TempDir {
        let mount = tempfile::tempdir().unwrap();
        for (file, text) in files {
            let file = mount.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        }
        mount
    }

    #[test]
    fn a_limit_on_an_ancestor_counts_in_either_version_of_cgroups() {
        let mount = mount_with(&[
            ("job/memory.max", "500\n"),
            ("job/step/memory.max", "max\n"),
            ("job/throttled/memory.high", "400\n"),
            ("memory/job/memory.limit_in_bytes", "300\n"),
            ("memory/job/step/memory.limit_in_bytes", "9223372036854771712\n"),
        ]);
        let limit = |groups| MemoryGroups::listed_in(groups, mount.path()).limit();
        assert_eq!(limit("0::/job/step\n"), Some(500));
        assert_eq!(limit("5:cpu:/\n4:memory:/job/step\n0::/\n"), Some(300));
        assert_eq!(limit("0::/job/throttled/step\n"), Some(400));
        assert_eq!(limit("0::/other\n"), None);
    }

    #[test]
    fn kills_are_counted_by_the_nearest_group_that_counts_any() {
        let mount = mount_with(&[
            ("slurm/memory.events", "oom 9\noom_kill 9\n"),
            ("slurm/job/memory.events", "oom 3\noom_kill 2\noom_group_kill 0\n"),
            ("memory/memory.oom_control", "oom_kill_disable 0\nunder_oom 0\noom_kill 7\n"),
            ("memory/job/memory.oom_control", "oom_kill_disable 0\nunder_oom 0\noom_kill 1\n"),
        ]);
        let kills = |groups| MemoryGroups::listed_in(groups, mount.path()).oom_kills();
        assert_eq!(kills("0::/slurm/job/task\n"), Some(2));
        assert_eq!(kills("5:cpu:/\n4:memory:/job\n0::/\n"), Some(1));
        assert_eq!(kills("0::/\n"), None);
    }
}
