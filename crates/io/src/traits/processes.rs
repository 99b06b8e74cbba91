//! A host's command, the node processes that it starts, and what else a process is given.

use std::{
    any::Any,
    ffi::OsString,
    io,
    task::{Context, Poll},
};

use derive_more::Display;
use tokio::io::AsyncWrite;

use super::transport::ReadHalf;

/// The half of a [`Channel`] that writes.
pub type ChannelWriter = Box<dyn AsyncWrite + Send + Unpin>;

/// One end of the stream between a process and its child. Calling it opens it on an event loop.
pub type Channel = Box<dyn FnOnce() -> io::Result<(ReadHalf, ChannelWriter)> + Send>;

/// The calling process and its relatives, all on one machine.
pub trait Processes: Sync {
    /// The working directory, and then the arguments.
    fn command_line(&self) -> Vec<OsString>;

    /// The channel to the parent, if [`Children::start`] started this process.
    fn channel_to_parent(&self) -> io::Result<Option<Channel>>;

    /// The parent's process id.
    fn parent_id(&self) -> u32;

    /// See [`crate::process::regain_working_folder`].
    fn regain_working_folder(&self) -> io::Result<()> {
        Ok(())
    }

    /// Takes charge of this process's descendants. Call it once.
    fn children(&self) -> io::Result<Box<dyn Children>>;

    /// Until the result is dropped, all descendants die if this process is killed. Call it before
    /// starting any thread.
    fn guard_descendants(&self) -> io::Result<Box<dyn Any>>;

    /// Ends this process and all that it has started, without running any destructor.
    fn die_with_family(&self) -> !;

    /// From now on, has a signal delivered to the calling event loop.
    fn catch(&self, signal: Signal) -> io::Result<Box<dyn Signals>>;

    /// What the kernel knows of a process's health, unless it is gone.
    fn vitals(&self, pid: u32) -> Option<Vitals>;

    /// Whether a process's files in memory can still be opened. They go when it is killed, though a
    /// thread that waits for storage may keep the process, and its channels, for much longer.
    fn shows_its_files(&self, pid: u32) -> bool;

    /// What this machine calls itself.
    fn machine_name(&self) -> String;

    /// The bits that this process's new files and folders lack. A simulated machine has no other accounts.
    fn umask(&self) -> u16 {
        0
    }

    /// Sets those, for all threads and for the processes that are started from now on.
    fn set_umask(&self, _bits: u16) {}

    /// Whether a process of this program has been killed, but has yet to close its ports.
    fn has_dying_namesake(&self) -> bool;

    /// This process's private resident memory.
    fn resident_bytes(&self) -> u64;

    /// Writes to standard error in one piece. It may block, since a log lies on shared storage.
    fn write_stderr(&self, text: &str);

    /// Whether a person is watching standard error.
    fn stderr_is_terminal(&self) -> bool;

    /// Fills a buffer with bytes that nobody can guess.
    fn fill_random(&self, buffer: &mut [u8]) -> io::Result<()>;
}

/// Takes some whole lines of text.
pub type LineSink = Box<dyn Fn(String) + Send>;

/// The one owner of a process's children, so that none is signalled after it has been reaped.
/// Every call may block.
pub trait Children: Send {
    /// Starts this program again with the same arguments. Gives the child's id and its channel.
    fn start(&mut self) -> io::Result<(u32, Channel)>;

    /// Also gives `sink` what the children that are started from now on write to standard error.
    fn overhear(&mut self, _sink: LineSink) -> io::Result<()> {
        Ok(())
    }

    /// Kills a child, unless it has been reaped.
    fn kill(&mut self, pid: u32);

    /// Lets a child go on, if a signal has stopped it.
    fn wake(&mut self, pid: u32);

    /// Gives the children that have exited, and kills what they left running. With `strays` it also
    /// reaps processes that it did not start, so no other thread may then be waiting for one.
    fn reap(&mut self, strays: bool) -> Vec<(u32, Exit)>;

    /// Kills all descendants, and waits a few seconds for them to go.
    fn kill_all(&mut self);
}

/// The arrivals of one signal. Several may count as one.
pub trait Signals: Send {
    /// Ready if it has come since this was last ready.
    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<()>;
}

/// A signal that can be caught.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signal {
    /// `SIGINT`: Ctrl-C.
    Interrupt,
    /// `SIGTERM`: a scheduler's notice to quit.
    Terminate,
    /// `SIGUSR1`, `SIGUSR2` or `SIGXCPU`: a scheduler's warning of the time limit.
    Warning,
    /// `SIGCHLD`: a child has exited.
    ChildExited,
}

/// How a process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
pub enum Exit {
    /// By itself, with this status.
    #[display("exited with status {_0}")]
    Status(i32),
    /// By the signal with this number.
    #[display("was killed by signal {_0}")]
    Signal(i32),
    /// By `SIGKILL`, on a machine whose kernel has lately killed some process for its memory.
    #[display("was killed by signal 9, probably for want of memory")]
    OutOfMemory,
    /// One of the processes that it watched was about to send it `SIGKILL`.
    #[display("was killed by signal 9, which the job's own code had sent")]
    KilledByItsOwn,
}

impl Exit {
    /// By `SIGKILL`, with no sign that it has brought that on itself.
    pub const KILLED: Self = Self::Signal(9);

    /// The status by which a process says that it was [killed by its own](Self::KilledByItsOwn).
    pub const STATUS_IF_KILLED_BY_ITS_OWN: i32 = 128 + 9;
}

/// What the kernel knows of a process's health.
#[derive(Clone, Copy, Debug)]
pub struct Vitals {
    /// Whether it is waiting for a core or for a device. Any thread counts, since it may hold a
    /// lock that the main thread needs.
    pub is_held_up: bool,
    /// How often its main thread has gone to sleep.
    pub naps: u64,
}
