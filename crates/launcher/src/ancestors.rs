//! What `/proc` tells of the processes that have started this one.

use std::{fs, iter};

use rustix::{process::Pid, thread::sched_getaffinity};

/// The variables that a process was started with.
pub(super) struct Environment(Vec<u8>);

impl Environment {
    /// `None` for another user's process.
    pub fn of(process: Pid) -> Option<Self> {
        read(process, "environ").map(Self)
    }

    pub fn get(&self, name: &str) -> Option<String> {
        let value = |entry| str::from_utf8(entry).ok()?.strip_prefix(name)?.strip_prefix('=');
        self.0.split(|&byte| byte == 0).find_map(value).map(str::to_owned)
    }
}

/// Its arguments, each with a NUL after it.
pub(super) fn command_line(process: Pid) -> Option<String> {
    String::from_utf8(read(process, "cmdline")?).ok()
}

/// The start of its program's name.
pub(super) fn program(process: Pid) -> Option<String> {
    String::from_utf8(read(process, "comm")?).ok()
}

pub(super) fn parent(process: Pid) -> Option<Pid> {
    let status = read(process, "status")?;
    let status = String::from_utf8_lossy(&status);
    parse_pid(status.lines().find_map(|line| line.strip_prefix("PPid:"))?)
}

pub(super) fn parse_pid(text: &str) -> Option<Pid> {
    Pid::from_raw(text.trim().parse().ok().filter(|&pid| pid > 0)?)
}

/// The launcher's own process on this host, behind any wrappers of the `task`. Those have been
/// given the `rank_variable` too. If a process hides its variables, as a container's starter may,
/// it is taken for a wrapper as long as it has the task's cores.
pub(super) fn launcher_of(task: Pid, rank_variable: &str) -> Option<Pid> {
    let cores = |process| sched_getaffinity(Some(process)).ok();
    iter::successors(parent(task), |&it| parent(it)).find(|&it| match Environment::of(it) {
        Some(variables) => variables.get(rank_variable).is_none(),
        None => cores(it) != cores(task),
    })
}

fn read(process: Pid, file: &str) -> Option<Vec<u8>> {
    fs::read(format!("/proc/{}/{file}", process.as_raw_nonzero())).ok()
}
