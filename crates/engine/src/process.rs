//! Ends the processes that a job has started.
//!
//! They stay in the command's process group, so that whoever signals the group reaches them all.
//! The price is that one family of them has to be found through `/proc`.

use std::{collections::HashSet, fs};

use rustix::process::{Pid, Signal, kill_process};

/// Kills a process and all its descendants. It does not reap them.
pub fn kill_tree(pid: u32) {
    // Stop them all first: a killed parent's children could no longer be found, and a running
    // one could start more.
    signal(pid, Signal::STOP);
    let mut family = HashSet::from([pid]);
    loop {
        let known = family.len();
        for (child, parent) in parents() {
            if family.contains(&parent) && family.insert(child) {
                signal(child, Signal::STOP);
            }
        }
        if family.len() == known {
            break;
        }
    }
    family.into_iter().for_each(|pid| signal(pid, Signal::KILL));
}

fn signal(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        // It may have exited since it was seen.
        let _ = kill_process(pid, signal);
    }
}

/// Every process, with its parent.
fn parents() -> impl Iterator<Item = (u32, u32)> {
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(|entry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        // The name, in brackets, may hold anything. The state and the parent follow it.
        let fields = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
        Some((pid, fields.split_whitespace().nth(1)?.parse().ok()?))
    })
}
