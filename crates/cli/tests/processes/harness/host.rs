//! One running command, with all that it starts.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    thread,
};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, kill_process_group, test_kill_process_group,
    waitid,
};

use super::{
    procfs::{self, Process},
    wait_until,
};

/// Runs its arguments in a new session. Linux shares the processors evenly among sessions.
pub const SETSID: &str = "/usr/bin/setsid";

/// A command in a process group of its own. Dropping it kills the group.
pub struct Host {
    child: Child,
    log: PathBuf,
    /// Once nothing is left of the group, its number may be given to another.
    gone: bool,
}

/// How a command ended.
#[must_use]
pub struct Exit {
    pub status: ExitStatus,
    pub stderr: String,
}

impl Host {
    pub fn spawn(command: &mut Command, log: PathBuf) -> Self {
        let stderr = fs::File::create(&log).unwrap();
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(stderr);
        // `setsid` makes the group itself, and would fork if it led one already.
        if command.get_program() != SETSID {
            command.process_group(0);
        }
        let host = Self { child: command.spawn().unwrap(), log, gone: false };
        let pid = Pid::from_child(&host.child);
        wait_until("its group exists", || test_kill_process_group(pid).is_ok());
        host
    }

    pub fn processes(&self) -> Vec<Process> {
        procfs::group(self.child.id())
    }

    /// The command's own process.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Its node processes.
    pub fn nodes(&self) -> Vec<Process> {
        let mut processes = self.processes();
        // On a busy machine it may still be the rig's script, whose helpers are no nodes.
        if processes.iter().any(|it| it.pid == self.child.id() && it.name == "rig.sh") {
            return Vec::new();
        }
        // The command also adopts whatever mappers leave in the background.
        let program = procfs::program(self.pid());
        processes.retain(|it| it.parent == self.pid() && procfs::program(it.pid) == program);
        processes
    }

    /// Signals the command alone.
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Signals everything on the host, as a terminal, a scheduler or a power cut would.
    pub fn signal_all(&self, signal: Signal) {
        let _ = kill_process_group(Pid::from_child(&self.child), signal);
    }

    /// Does not reap it, so that its number is not given to another test's process, which a later
    /// signal would hit.
    pub fn has_exited(&mut self) -> bool {
        let look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&self.child)), look).unwrap().is_some()
    }

    /// Waits for the command to exit, and checks that it leaves no process behind.
    #[track_caller]
    pub fn wait(mut self) -> Exit {
        wait_until("the command exits", || self.has_exited());
        wait_until("its processes are gone", || self.processes().is_empty());
        self.gone = true;
        Exit { status: self.child.wait().unwrap(), stderr: self.stderr() }
    }

    /// `kill -9` of everything.
    #[track_caller]
    pub fn kill(self) {
        self.signal_all(Signal::KILL);
        let _ = self.wait();
    }

    pub fn stderr(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap()).into_owned()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        if self.gone {
            return;
        }
        if thread::panicking() {
            let stderr = self.stderr();
            let last: Vec<_> = stderr.lines().rev().take(15).collect();
            eprintln!("--- {}, with {:?}", self.log.display(), self.processes().first_chunk::<1>());
            last.iter().rev().for_each(|line| eprintln!("{line}"));
        }
        self.signal_all(Signal::KILL);
    }
}

impl Exit {
    #[track_caller]
    pub fn assert_code(&self, code: i32) {
        assert_eq!(self.status.code(), Some(code), "{}:\n{}", self.status, self.stderr);
    }

    #[track_caller]
    pub fn assert_success(&self) {
        self.assert_code(0);
    }

    /// Checks for an orderly failure whose message has all these words.
    #[track_caller]
    pub fn assert_refused(&self, words: &[&str]) {
        let Self { status, stderr } = self;
        assert!(!matches!(status.code(), None | Some(0 | 75 | 101)), "{status}:\n{stderr}");
        for word in words {
            assert!(stderr.contains(word), "no `{word}` in:\n{stderr}");
        }
    }
}
