//! This process and its relatives. [`Processes`](crate::traits::Processes) describes each call.

use std::{any::Any, ffi::OsString, future::poll_fn, io};

pub use crate::{
    linux::{
        cgroups::{MemoryGroups, oom_kills},
        processes::keep_exit_statuses,
        procfs::{kill_tree, leaving_none},
        starter::spawn,
        stop_signals::has_had_stop_signal,
    },
    traits::{Channel, ChannelWriter, Children, Exit, Signal, Vitals},
};
use crate::{machine, traits};

/// The arrivals of one signal.
pub struct Signals(Box<dyn traits::Signals>);

impl Signals {
    /// From now on, has a signal delivered to the calling event loop.
    pub fn catch(signal: Signal) -> io::Result<Self> {
        machine::current().processes.catch(signal).map(Self)
    }

    /// Waits for the signal. It is cancel safe.
    pub async fn recv(&mut self) {
        poll_fn(|cx| self.0.poll_next(cx)).await;
    }
}

/// The working directory, and then the arguments.
pub fn command_line() -> Vec<OsString> {
    machine::current().processes.command_line()
}

/// The channel to the parent, if [`Children::start`] started this process.
pub fn channel_to_parent() -> io::Result<Option<Channel>> {
    machine::current().processes.channel_to_parent()
}

/// The parent's process id.
pub fn parent_id() -> u32 {
    machine::current().processes.parent_id()
}

/// Enters the working folder again, if it has been cut off since the first call, as by a new mount. It fails
/// while that cannot be done. Otherwise no later call touches storage.
pub fn regain_working_folder() -> io::Result<()> {
    machine::current().processes.regain_working_folder()
}

/// Takes charge of this process's descendants. Call it once.
pub fn children() -> io::Result<Box<dyn Children>> {
    machine::current().processes.children()
}

/// Until the result is dropped, all descendants die if this process is killed.
pub fn guard_descendants() -> io::Result<Box<dyn Any>> {
    machine::current().processes.guard_descendants()
}

/// Ends this process and all that it has started.
pub fn die_with_family() -> ! {
    machine::current().processes.die_with_family()
}

/// What the kernel knows of a process's health, unless it is gone.
pub fn vitals(pid: u32) -> Option<Vitals> {
    machine::current().processes.vitals(pid)
}

/// What this machine calls itself.
pub fn machine_name() -> String {
    machine::current().processes.machine_name()
}

/// The bits that this process's new files and folders lack.
pub fn umask() -> u16 {
    machine::current().processes.umask()
}

/// Sets those, for all threads and for the processes that are started from now on.
pub fn set_umask(bits: u16) {
    machine::current().processes.set_umask(bits)
}

/// Whether a process's in-memory files can still be opened. Nodes use it to tell that their host
/// has been killed, which shows here before the host has finished exiting.
pub fn shows_its_files(pid: u32) -> bool {
    machine::current().processes.shows_its_files(pid)
}

/// Whether a process of this program has been killed, but has yet to close its ports.
pub fn has_dying_namesake() -> bool {
    machine::current().processes.has_dying_namesake()
}

/// This process's private resident memory.
pub fn resident_bytes() -> u64 {
    machine::current().processes.resident_bytes()
}

/// Writes a line to standard error in one piece, so that hosts which share a log do not mingle
/// their lines.
pub fn print_line(line: &str) {
    machine::current().processes.write_stderr(&format!("{}\n", printable(line)));
}

/// Spells out the characters that a terminal would obey, but for newlines and tabs. Messages quote
/// the names and the content of files, which anyone may have chosen.
pub fn printable(text: impl std::fmt::Display) -> String {
    let mut printable = String::new();
    for character in text.to_string().chars() {
        match character.is_control() && !matches!(character, '\n' | '\t') {
            true => printable.extend(character.escape_default()),
            false => printable.push(character),
        }
    }
    printable
}

/// A path as one word of a shell command that the user may copy.
pub fn shell_word(path: impl AsRef<std::path::Path>) -> String {
    let text = path.as_ref().to_string_lossy();
    // Only a zero byte cannot be quoted, and no file's name has one.
    shlex::try_quote(&text).unwrap_or_default().into_owned()
}

/// Whether a person is watching standard error.
pub fn stderr_is_terminal() -> bool {
    machine::current().processes.stderr_is_terminal()
}

/// Bytes that nobody can guess.
pub fn random_bytes<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    machine::current().processes.fill_random(&mut bytes).map(|()| bytes)
}
