//! How much memory a running command holds, for the report.

use std::{
    fs,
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
    let read = |file: &str| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
    let status = read("status");
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let own = peak.and_then(|kib| kib.trim().parse::<u64>().ok()).unwrap_or(0) << 10;
    let children = read(&format!("task/{pid}/children"));
    own + children.split_whitespace().flat_map(str::parse).map(peak_of_tree).sum::<u64>()
}
