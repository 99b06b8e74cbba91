//! Examines and ends the processes that a job has started.
//!
//! They stay in the command's process group, so that whoever signals the group reaches them all.
//! The price is that one family of them has to be found through `/proc`.

use std::{collections::HashSet, fs, path::Path};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::orphans::OrphanKiller;
use crate::traits::Vitals;

/// Kills a process and all its descendants. It does not reap them.
pub fn kill_tree(pid: u32) {
    signal(pid, Signal::STOP);
    kill_descendants(pid, &HashSet::new());
    signal(pid, Signal::KILL);
}

/// Does some work, and then kills whatever its commands have left running.
pub fn leaving_none<T>(work: impl FnOnce() -> T) -> T {
    let _killer = OrphanKiller::start();
    // Orphans then become our children, where they can be found.
    let _ = rustix::process::set_child_subreaper(Some(rustix::process::getpid()));
    let inherited = children();
    let result = work();
    kill_children_but(&inherited);
    result
}

/// This process's children, dead or alive.
pub fn children() -> HashSet<u32> {
    let me = std::process::id();
    let all = has_children().then(parents).into_iter().flatten();
    all.filter(|&(_, parent)| parent == me).map(|(child, _)| child).collect()
}

/// Kills this process's descendants, but for those children that are spared, and theirs. Returns
/// whether there were any, counting the dead that have yet to be reaped.
pub fn kill_children_but(spared: &HashSet<u32>) -> bool {
    has_children() && kill_descendants(std::process::id(), spared)
}

/// Ends this process and all that it has started, before its other threads can start more.
pub fn die_with_family() -> ! {
    kill_children_but(&HashSet::new());
    signal(std::process::id(), Signal::KILL);
    std::process::abort()
}

/// The value that a process was given for an environment variable.
pub fn variable(pid: u32, name: &str) -> Option<String> {
    let all = fs::read(format!("/proc/{pid}/environ")).ok()?;
    let value = |entry| str::from_utf8(entry).ok()?.strip_prefix(name)?.strip_prefix('=');
    all.split(|&byte| byte == 0).find_map(value).map(str::to_owned)
}

/// `None` if the process is gone.
pub fn vitals(pid: u32) -> Option<Vitals> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let mut states = threads.filter_map(|thread| state_and_parent(&thread.path()));
    let is_held_up = states.any(|(state, _)| matches!(state, 'R' | 'D'));
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(Vitals { is_held_up, naps: field(&status, "voluntary_ctxt_switches:")?.parse().ok()? })
}

/// Whether a process of this program and user has been killed, but has yet to close its files.
pub fn has_dying_namesake() -> bool {
    let name = fs::read_to_string("/proc/self/comm").unwrap_or_default();
    let user = rustix::process::getuid().as_raw().to_string();
    let is_dying = |entry: fs::DirEntry| {
        let status = fs::read_to_string(entry.path().join("status")).ok()?;
        let field = |name| field(&status, name);
        let pending = u64::from_str_radix(field("ShdPnd:")?, 16).ok()?;
        let killed = pending & 1 << (Signal::KILL.as_raw() - 1) != 0;
        let dead = field("State:")?.starts_with('Z') && field("Threads:")? == "1";
        let is_ours = field("Uid:")?.split('\t').next()? == user;
        Some(field("Name:")? == name.trim() && is_ours && killed && !dead)
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().any(|entry| is_dying(entry) == Some(true))
}

/// A cheap test, which saves thousands of nodes from all searching `/proc` at once.
fn has_children() -> bool {
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    waitid(WaitId::All, peek).is_ok()
}

fn kill_descendants(root: u32, spared: &HashSet<u32>) -> bool {
    // Stop them all first: a killed parent's children could no longer be found, and a running
    // one could start more.
    let mut family = HashSet::new();
    loop {
        let known = family.len();
        for (child, parent) in parents() {
            let descends = parent == root || family.contains(&parent);
            if descends && !spared.contains(&child) && family.insert(child) {
                signal(child, Signal::STOP);
            }
        }
        if family.len() == known {
            break;
        }
    }
    family.iter().for_each(|&pid| signal(pid, Signal::KILL));
    !family.is_empty()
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
        Some((pid, state_and_parent(&entry.path())?.1))
    })
}

/// One line of a `/proc/PID/status`.
fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}

/// Of the process or thread with this folder in `/proc`.
fn state_and_parent(folder: &Path) -> Option<(char, u32)> {
    let stat = fs::read(folder.join("stat")).ok()?;
    // The name, in brackets, may hold anything. The state and the parent follow it.
    let fields = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    let mut fields = fields.split_whitespace();
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}
