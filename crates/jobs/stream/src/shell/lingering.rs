//! The processes that a command's shell has left running. The attempt lasts until they have ended.

use std::{fs, os::fd::AsRawFd, path::PathBuf, time::Duration};

use anyhow::Result;
use logstep_api::CpuWatch;
use logstep_io::process::kill_tree;
use logstep_timing::{OVERDUE, STALL};

use super::Running;

pub(super) struct Lingering {
    cpu: CpuWatch,
    /// For how long they have neither computed nor written. A pause of the node is left out.
    idle: Duration,
}

impl Running<'_> {
    /// Fails once they have been idle for so long that one is taken for a daemon.
    pub(super) fn check_lingering(&mut self, have_written: bool) -> Result<()> {
        let first = || Lingering { cpu: CpuWatch::new(0), idle: Duration::ZERO };
        let Lingering { mut cpu, mut idle } = self.lingering.take().unwrap_or_else(first);
        match cpu.are_at_work(|| self.left_running().into_iter().map(|it| it.0).collect()) {
            Some(false) if !have_written => idle += OVERDUE,
            None if !have_written => {}
            _ => idle = Duration::ZERO,
        }
        self.lingering = Some(Lingering { cpu, idle });
        // The engine would end the attempt without naming the cause.
        self.shell.cx.note_progress();
        if idle < STALL.first || self.is_done() {
            return Ok(());
        }
        let name =
            self.left_running().first().map_or("a process".into(), |it| format!("`{}`", it.1));
        let how = format!(
            "it has left {name} running, and idle for {} s: `wait` for that, or kill it at the end",
            idle.as_secs()
        );
        self.fail(&how, None)
    }

    /// A watcher kills them by itself.
    pub(super) fn end_lingering(&self) {
        if self.lingering.is_some() && self.child.watcher().is_none() {
            self.left_running().into_iter().for_each(|(process, _)| kill_tree(process));
        }
    }

    /// The shell, or else what it has left. A watcher also knows the orphans of a shell that still runs.
    pub(super) fn processes(&self) -> Vec<u32> {
        let knows_others = self.exited || self.child.watcher().is_some();
        let others = if knows_others { self.left_running() } else { Vec::new() };
        others.into_iter().map(|it| it.0).chain((!self.exited).then_some(self.pid)).collect()
    }

    /// Each with its name.
    fn left_running(&self) -> Vec<(u32, String)> {
        if let Some(watcher) = self.child.watcher() {
            return watcher.other_processes();
        }
        let link =
            |pipe: &dyn AsRawFd| fs::read_link(format!("/proc/self/fd/{}", pipe.as_raw_fd()));
        self.stderr.iter().flat_map(|it| link(it)).flat_map(writers_of).collect()
    }
}

/// The processes that can write to a pipe, which is named as in `/proc`.
fn writers_of(pipe: PathBuf) -> Vec<(u32, String)> {
    let is_writing_end = |link: fs::DirEntry| {
        fs::read_link(link.path()).is_ok_and(|it| it == pipe)
            && link.metadata().is_ok_and(|it| !it.permissions().readonly())
    };
    let describe = |entry: fs::DirEntry| {
        let process = entry.file_name().to_str()?.parse().ok()?;
        fs::read_dir(entry.path().join("fd")).ok()?.flatten().any(is_writing_end).then_some(())?;
        Some((process, fs::read_to_string(entry.path().join("comm")).ok()?.trim_end().to_owned()))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(describe).collect()
}
