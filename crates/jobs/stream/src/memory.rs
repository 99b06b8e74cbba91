//! How much memory a running command holds, for the report and for its limit.

use std::{
    collections::HashSet,
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, Instant},
};

/// Looks at a command soon after its start, and then less and less often.
pub struct Sampler {
    pid: u32,
    started: Instant,
    due: Duration,
}

impl Sampler {
    pub fn new(pid: u32) -> Self {
        Self { pid, started: Instant::now(), due: Duration::from_millis(50) }
    }

    /// The peaks of all its processes added up, if a look is due.
    pub fn poll(&mut self) -> Option<u64> {
        let age = self.started.elapsed();
        (age >= self.due).then(|| {
            self.due = age + (age / 2).min(Duration::from_secs(2));
            peak_of_tree(self.pid)
        })
    }
}

/// The kernel's own figure for a finished child will not do: it includes what its parent held.
fn peak_of_tree(pid: u32) -> u64 {
    let own = bytes_in(pid, "status", &["VmHWM:"]);
    let children =
        fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    own + children.split_whitespace().flat_map(str::parse).map(peak_of_tree).sum::<u64>()
}

/// What some `processes` and their descendants now hold, if that is over a `limit`. Mapped files do not count, since the kernel
/// can drop those, and what forks share counts once.
pub fn held_beyond(limit: u64, processes: Vec<u32>) -> Option<u64> {
    let (mut tree, mut next, mut sharing) = (processes, 0, HashSet::new());
    let mut known = HashSet::<_>::from_iter(tree.clone());
    while let Some(&pid) = tree.get(next) {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let children: String =
            threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).collect();
        let children = children.split_whitespace().flat_map(str::parse::<u32>);
        sharing.extend(children.clone().filter(|&it| logstep_watch::share_memory(pid, it)));
        tree.extend(children.filter(|&it| known.insert(it)));
        next += 1;
    }
    tree.retain(|it| !sharing.contains(it));
    let resident = |pid: &u32| bytes_in(*pid, "status", &["RssAnon:", "RssShmem:"]);
    // This walks each process's pages, so it comes second.
    let share = |pid: &u32| resident(pid).min(bytes_in(*pid, "smaps_rollup", &["Pss:"]));
    let is_over = tree.iter().map(resident).sum::<u64>() > limit;
    is_over.then(|| tree.iter().map(share).sum()).filter(|&it| it > limit)
}

/// What the files below a `folder` take, if that lies in memory.
pub fn held_in(folder: &Path) -> u64 {
    const TMPFS: i64 = 0x0102_1994;
    let is_in_memory = rustix::fs::statfs(folder).is_ok_and(|it| it.f_type == TMPFS);
    let (mut due, mut bytes) = (Vec::from_iter(is_in_memory.then(|| folder.to_owned())), 0);
    while let Some(folder) = due.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let Ok(found) = entry.metadata() else { continue };
            bytes += found.blocks() * 512 / found.nlink().max(1);
            due.extend(found.is_dir().then(|| entry.path()));
        }
    }
    bytes
}

/// The sum of some `fields` in a process's `file`.
fn bytes_in(pid: u32, file: &str, fields: &[&str]) -> u64 {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
    let values = text.lines().filter_map(|line| fields.iter().find_map(|it| line.strip_prefix(it)));
    values.filter_map(|it| it.strip_suffix("kB")?.trim().parse::<u64>().ok()).sum::<u64>() << 10
}
