//! Processes: how they start, get signals, and end.

use std::{
    any::Any,
    cell::RefCell,
    collections::BTreeMap,
    ffi::OsString,
    future::pending,
    io, mem,
    process::ExitCode,
    rc::Rc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use logstep_io::traits::{Channel, Children, Exit, Processes, Signal, Signals, Vitals};

use super::{
    event::{self, Event},
    machines::{self, MachineId},
    network, storage,
};
use crate::{
    chance,
    executor::{self, Pid, Role},
    trace::{self, note},
};

/// How a process ends that is sent `SIGKILL`.
pub const KILLED: Exit = Exit::KILLED;

/// What a process runs. Its children run the same.
pub type Program = Rc<dyn Fn() -> ExitCode>;

/// Serves the running process.
pub struct Kernel;

struct Process {
    program: Program,
    parent: Option<Pid>,
    started: Duration,
    state: State,
    /// Until it has asked for it.
    channel: Option<Channel>,
    /// The signals that it catches, and whether each has come.
    caught: BTreeMap<Signal, (bool, Option<Waker>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Alive,
    /// It runs no more, but a thread that waits for storage keeps its sockets open.
    Dying,
    Exited(Exit),
    Reaped,
}

struct Family(Pid);

struct Caught(Pid, Signal);

thread_local!(static TABLE: RefCell<Vec<Process>> = RefCell::default());

/// Starts a command, as a user or a batch system would.
pub fn start(machine: MachineId, program: Program) -> Pid {
    spawn(machine, program, None)
}

/// The processes of a machine that have not exited. A command comes before its children.
pub fn on(machine: MachineId) -> Vec<Pid> {
    all(|pid, process| process.exists() && machines::of(pid) == machine)
}

/// Whether a process is a command, and not one of a command's children.
pub fn is_command(pid: Pid) -> bool {
    with(pid, |process| process.parent.is_none())
}

/// When a process was started.
pub fn started(pid: Pid) -> Duration {
    with(pid, |process| process.started)
}

/// Sends a process `SIGSTOP`. An orphan is killed instead, as the real guard would have done by now.
pub fn pause(pid: Pid) {
    let has_exited = |parent| !with(parent, |process| process.exists());
    if with(pid, |process| process.parent).is_some_and(has_exited) {
        return kill(pid);
    }
    executor::pause(pid);
}

/// Sends a process `SIGKILL`.
pub fn kill(pid: Pid) {
    end(pid, KILLED, Duration::ZERO);
}

/// Ends a process. Its memory goes at once, and its sockets after `linger`.
pub fn end(pid: Pid, exit: Exit, linger: Duration) {
    if with(pid, |process| process.state == State::Alive) {
        with(pid, |process| process.state = State::Dying);
        executor::abandon(pid);
        storage::free_memory(pid);
        executor::after(linger, move || close(pid, exit));
    }
}

/// Sends a process a signal, which ends it unless it is caught.
pub fn signal(pid: Pid, signal: Signal) {
    let waker = with(pid, |process| {
        let (has_come, waker) = process.caught.get_mut(&signal)?;
        *has_come = true;
        Some(waker.take())
    });
    match waker {
        Some(waker) => waker.into_iter().for_each(Waker::wake),
        None if signal == Signal::ChildExited => {}
        None => end(pid, Exit::Signal(15), Duration::ZERO),
    }
}

/// Ends the running process.
pub fn exit(exit: Exit) -> ! {
    end(executor::current_pid(), exit, Duration::ZERO);
    executor::block_on(pending())
}

impl Process {
    fn exists(&self) -> bool {
        matches!(self.state, State::Alive | State::Dying)
    }
}

impl Processes for Kernel {
    fn command_line(&self) -> Vec<OsString> {
        Vec::new()
    }

    fn channel_to_parent(&self) -> io::Result<Option<Channel>> {
        Ok(with(executor::current_pid(), |process| process.channel.take()))
    }

    fn parent_id(&self) -> u32 {
        with(executor::current_pid(), |process| process.parent.unwrap_or_default() as u32)
    }

    fn children(&self) -> io::Result<Box<dyn Children>> {
        Ok(Box::new(Family(executor::current_pid())))
    }

    fn guard_descendants(&self) -> io::Result<Box<dyn Any>> {
        // See `close`. Simulated nodes start no commands.
        Ok(Box::new(()))
    }

    fn die_with_family(&self) -> ! {
        exit(KILLED)
    }

    fn catch(&self, signal: Signal) -> io::Result<Box<dyn Signals>> {
        let pid = executor::current_pid();
        with(pid, |process| process.caught.insert(signal, (false, None)));
        Ok(Box::new(Caught(pid, signal)))
    }

    fn vitals(&self, pid: u32) -> Option<Vitals> {
        let is_still = executor::is_paused(pid as Pid);
        let naps = if is_still { 0 } else { executor::now().as_micros() as u64 };
        with(pid as Pid, |process| process.exists()).then_some(Vitals { is_held_up: false, naps })
    }

    fn machine_name(&self) -> String {
        machines::address(machines::current()).to_string()
    }

    fn shows_its_files(&self, pid: u32) -> bool {
        with(pid as Pid, |process| process.state == State::Alive)
    }

    fn has_dying_namesake(&self) -> bool {
        let here = machines::current();
        !all(|pid, process| process.state == State::Dying && machines::of(pid) == here).is_empty()
    }

    fn resident_bytes(&self) -> u64 {
        0
    }

    fn write_stderr(&self, text: &str) {
        let pid = executor::current_pid();
        trace::mix_bytes(text.as_bytes());
        note!(Events, "machine {}: {}", machines::of(pid), text.trim_end());
        event::emit(Event::Printed(pid, text.trim_end()));
    }

    fn stderr_is_terminal(&self) -> bool {
        false
    }

    fn fill_random(&self, buffer: &mut [u8]) -> io::Result<()> {
        chance::fill(buffer);
        Ok(())
    }
}

impl Children for Family {
    fn start(&mut self) -> io::Result<(u32, Channel)> {
        executor::sleep(chance::up_to(Duration::from_millis(20)));
        let program = with(self.0, |process| Rc::clone(&process.program));
        let child = spawn(machines::of(self.0), program, Some(self.0));
        let (ours, theirs) = network::channel(self.0, child);
        with(child, |process| process.channel = Some(theirs));
        Ok((child as u32, ours))
    }

    fn kill(&mut self, pid: u32) {
        kill(pid as Pid);
    }

    fn wake(&mut self, pid: u32) {
        executor::resume(pid as Pid);
    }

    fn reap(&mut self, _strays: bool) -> Vec<(u32, Exit)> {
        let reap = |pid| {
            with(pid, |process| {
                let State::Exited(exit) = process.state else { return None };
                process.state = State::Reaped;
                Some((pid as u32, exit))
            })
        };
        all(|_, process| process.parent == Some(self.0)).into_iter().filter_map(reap).collect()
    }

    fn kill_all(&mut self) {
        all(|_, process| process.parent == Some(self.0)).into_iter().for_each(kill);
    }
}

impl Signals for Caught {
    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        with(self.0, |process| {
            let (has_come, waker) = process.caught.entry(self.1).or_default();
            *waker = Some(cx.waker().clone());
            if mem::take(has_come) { Poll::Ready(()) } else { Poll::Pending }
        })
    }
}

fn spawn(machine: MachineId, program: Program, parent: Option<Pid>) -> Pid {
    let (pid, main) = (machines::add_process(machine), Rc::clone(&program));
    let (started, caught) = (executor::now(), BTreeMap::new());
    let process = Process { program, parent, started, state: State::Alive, channel: None, caught };
    TABLE.with_borrow_mut(|table| table.push(process));
    note!(Calls, "machine {machine}: process {pid} starts");
    executor::spawn_thread(pid, Role { aborts_on_panic: true, ..Role::default() }, move || {
        let status = main();
        let code = (0..=u8::MAX).find(|&code| ExitCode::from(code) == status);
        exit(Exit::Status(code.map_or(-1, i32::from)))
    });
    pid
}

fn close(pid: Pid, exit: Exit) {
    network::close_all(pid);
    with(pid, |process| process.state = State::Exited(exit));
    match with(pid, |process| process.parent) {
        Some(parent) => {
            note!(Calls, "machine {}: process {pid} {exit}", machines::of(pid));
            signal(parent, Signal::ChildExited);
        }
        None => {
            note!(Events, "machine {}: the command {exit}", machines::of(pid));
            // The real guard kills all that is left. This one spares those that can end by themselves.
            let is_stranded =
                |child, it: &Process| it.parent == Some(pid) && executor::is_paused(child);
            all(is_stranded).into_iter().for_each(kill);
        }
    }
    event::emit(Event::Exited(pid, exit));
    // A real host leaves a shell that kills its orphans. Those that can run must end by themselves.
    let orphans = all(|_, process| process.parent == Some(pid));
    orphans.into_iter().filter(|&orphan| executor::is_paused(orphan)).for_each(kill);
}

fn with<T>(pid: Pid, use_it: impl FnOnce(&mut Process) -> T) -> T {
    TABLE.with_borrow_mut(|table| use_it(&mut table[pid]))
}

fn all(wanted: impl Fn(Pid, &Process) -> bool) -> Vec<Pid> {
    TABLE.with_borrow(|table| (0..table.len()).filter(|&pid| wanted(pid, &table[pid])).collect())
}
