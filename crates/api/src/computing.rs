//! Tells a call whose process is computing from one whose process hangs.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "it watches real processes"
)]

use std::{fs, time::Instant};

use logstep_timing::OVERDUE;

use crate::Context;

/// A tenth of a processor, in hundredths of a second between two looks. A shell loop that only polls
/// uses less, though on a busy host it may use a twentieth for a second.
const LEAST_TICKS: u64 = 10 * OVERDUE.as_secs();

/// Watches a process that works for a call, with all its descendants.
pub struct CpuWatch {
    pid: u32,
    looked: Instant,
    ticks: u64,
}

impl CpuWatch {
    /// Costs nothing unless the call takes long.
    pub fn new(pid: u32) -> Self {
        Self { pid, looked: Instant::now(), ticks: 0 }
    }

    /// Call this often. It calls [`Context::note_progress`] for as long as they use a processor.
    pub fn poll(&mut self, cx: &Context) {
        let pid = self.pid;
        match self.are_at_work(|| vec![pid]) {
            Some(true) => cx.note_progress(),
            Some(false) => cx.note_idleness(OVERDUE),
            None => {}
        }
    }

    /// Every few seconds, says whether some `processes` or their descendants have used a processor since the last time.
    pub fn are_at_work(&mut self, processes: impl FnOnce() -> Vec<u32>) -> Option<bool> {
        (self.looked.elapsed() >= OVERDUE).then(|| {
            let ticks = processes().into_iter().map(ticks_of_tree).sum();
            self.looked = Instant::now();
            std::mem::replace(&mut self.ticks, ticks).abs_diff(ticks) >= LEAST_TICKS
        })
    }
}

fn ticks_of_tree(pid: u32) -> u64 {
    let stat = fs::read(format!("/proc/{pid}/stat")).unwrap_or_default();
    let stat = String::from_utf8_lossy(&stat);
    // After the name come eleven fields, then its user and system time, and those of ended children.
    let times = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(4);
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let children: String =
        threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).collect();
    let theirs = children.split_whitespace().flat_map(str::parse).map(ticks_of_tree);
    times.flat_map(str::parse::<u64>).chain(theirs).sum()
}
