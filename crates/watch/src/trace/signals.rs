//! Tells the signals that a task sends itself, as `timeout` does, from crashes and from outsiders' signals.

use std::{
    collections::{HashMap, HashSet},
    os::unix::process::ExitStatusExt,
    process::ExitStatus,
};

use libc::*;
use logstep_io::process::Exit;

use super::{calls::Whom, tracee::Tracee};

/// No program takes one of these as a reason to stop early.
const CALM: [i32; 8] = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGWINCH, SIGURG];
/// To die of one of these is to crash, whoever has sent it.
const CRASHES: [i32; 8] = [SIGSEGV, SIGBUS, SIGABRT, SIGILL, SIGFPE, SIGSYS, SIGTRAP, SIGXFSZ];

#[derive(Default)]
pub struct Signals {
    /// Each process that has sent a signal. It may have ended before that arrives.
    senders: HashSet<i32>,
    processes: HashMap<i32, Process>,
}

#[derive(Default)]
struct Process {
    parent: Option<i32>,
    /// Another process of the task has sent it a signal that may end it.
    is_told_to_end: bool,
    /// It has not merely signalled its own group, as `timeout` does.
    is_told_by_another: bool,
    /// That signal is SIGKILL, whose sender the kernel does not tell.
    is_doomed: bool,
    /// It has sent itself a signal.
    has_raised: Option<i32>,
    dies_with_parent: bool,
    /// Whether its last SIGPIPE came from one of the task's own pipes, if it has had one.
    is_sigpipe_excused: Option<bool>,
}

impl Signals {
    pub fn handle_start(&mut self, id: i32, parent: Option<i32>) {
        self.processes.insert(id, Process { parent, ..Process::default() });
    }

    pub fn parent_of(&self, process: i32) -> Option<i32> {
        self.processes.get(&process)?.parent
    }

    pub fn forget(&mut self, id: i32) {
        self.processes.remove(&id);
    }

    pub fn handle_tie_to_parent(&mut self, process: i32) {
        self.process(process).dies_with_parent = true;
    }

    pub fn handle_broken_pipe(&mut self, process: i32, is_excused: bool) {
        self.process(process).is_sigpipe_excused = Some(is_excused);
    }

    pub fn has_had_sigpipe(&mut self, process: i32) -> bool {
        self.process(process).is_sigpipe_excused.is_some()
    }

    /// Notes a signal that a thread of `sender` is about to send. `threads` are all the task's, each
    /// with its process.
    pub fn handle_kill(
        &mut self,
        tracee: Tracee,
        sender: i32,
        whom: Whom,
        signal: i32,
        threads: impl Iterator<Item = (i32, i32)>,
    ) {
        self.senders.insert(sender);
        if signal == 0 || CALM.contains(&signal) {
            return;
        }
        let group_of = |id| Tracee(id).group();
        let has_own_numbers = |it: Tracee| it.has_own("pid").unwrap_or(false);
        let is_in_container = has_own_numbers(tracee);
        let own = std::process::id() as i32;
        let is_to_the_watcher = match whom {
            Whom::Process(id) => id == own,
            Whom::Named(id) => id == own && !is_in_container,
        };
        if signal == SIGKILL && is_to_the_watcher {
            // Its parent could not tell that signal from an outsider's, which counts against no task.
            // SAFETY: this ends the process, as the signal would.
            #[allow(unsafe_code)]
            unsafe {
                _exit(Exit::STATUS_IF_KILLED_BY_ITS_OWN)
            }
        }
        for (thread, process) in threads {
            let is_meant = match whom {
                Whom::Process(id) => id == process,
                Whom::Named(0) => group_of(process) == group_of(sender),
                Whom::Named(_) if is_in_container => has_own_numbers(Tracee(thread)),
                Whom::Named(id @ 1..) => id == thread,
                Whom::Named(-1) => true,
                Whom::Named(group) => group_of(process) == group.checked_neg(),
            };
            let is_to_itself = matches!(whom, Whom::Named(id) if id == sender) && process == sender;
            let receiver = self.process(process);
            if is_to_itself {
                receiver.has_raised = Some(signal);
            } else if is_meant {
                receiver.is_told_to_end = true;
                receiver.is_told_by_another |= process != sender;
                receiver.is_doomed |= signal == SIGKILL;
            }
        }
    }

    /// For a signal that a thread is about to get.
    pub fn is_from_outside(&self, tracee: Tracee, process: i32, signal: i32) -> bool {
        let Some((code, sender)) = tracee.signal_source().filter(|_| !CALM.contains(&signal))
        else {
            return false;
        };
        let parent = self.processes.get(&process).filter(|it| it.dies_with_parent);
        match code {
            SI_USER | SI_TKILL | SI_QUEUE => {
                let is_own = sender == process
                    || self.senders.contains(&sender)
                    || parent.is_some_and(|it| it.parent == Some(sender))
                    // Within a container's namespace, all who are outside it have the number 0.
                    || sender != 0 && tracee.has_own("pid").unwrap_or(false);
                !is_own
            }
            // A terminal, or a limit on the processor's time.
            SI_KERNEL => [SIGINT, SIGQUIT, SIGHUP, SIGXCPU].contains(&signal),
            _ => false,
        }
    }

    /// Whether a process has died because another of the task's has told it to.
    pub fn was_ended_by_task(&mut self, process: i32, status: ExitStatus) -> bool {
        self.process(process).is_told_to_end && status.signal().is_some()
    }

    pub fn was_told_by_another(&mut self, process: i32) -> bool {
        self.process(process).is_told_by_another
    }

    /// Whether the reader of one of the task's own pipes has had enough of what it writes.
    pub fn has_lost_its_reader(&mut self, process: i32) -> bool {
        self.process(process).is_sigpipe_excused == Some(true)
    }

    pub fn has_killed_itself(&mut self, process: i32) -> bool {
        self.process(process).has_raised == Some(SIGKILL)
    }

    /// Whether it is a fault that a process has died of this signal.
    pub fn is_fault(&mut self, process: i32, signal: i32) -> bool {
        let it = self.process(process);
        match signal {
            SIGKILL => {
                let is_orphaned = it.dies_with_parent
                    && it.parent.is_none_or(|parent| Tracee(parent).program().is_none());
                !it.is_doomed && !is_orphaned
            }
            SIGPIPE => it.is_sigpipe_excused == Some(false) && !it.is_told_to_end,
            _ => CRASHES.contains(&signal) || it.has_raised == Some(signal) && !it.is_told_to_end,
        }
    }

    fn process(&mut self, id: i32) -> &mut Process {
        self.processes.entry(id).or_default()
    }
}
