//! What can be seen of the engine from outside. Checkers judge it, and faults are aimed by it.

use std::{cell::Cell, path::Path};

use logstep_io::traits::Exit;

use crate::executor::Pid;

/// Something that a process has done.
#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// A call has taken effect on the file server. Its caller has yet to hear so. The path is the
    /// new name, if the call makes one.
    Stored(Pid, Call, &'a Path),
    /// A line on standard error.
    Printed(Pid, &'a str),
    /// A process has ended.
    Exited(Pid, Exit),
    /// So many bytes have been handed to the network, for another machine.
    Sent(Pid, usize),
    /// An attempt at a map task has begun.
    MapStarted(Pid),
    /// A reducer has begun.
    ReduceStarted(Pid),
}

/// A call to storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Open,
    Create,
    Stat,
    List,
    Read,
    Write,
    SetAttribute,
    Sync,
    Link,
    Rename,
    Remove,
}

thread_local!(static OBSERVER: Cell<fn(Event<'_>)> = const { Cell::new(|_| ()) });

/// Has `observer` told of every event. It may use the fakes, but not wait.
pub fn observe(observer: fn(Event<'_>)) {
    OBSERVER.set(observer);
}

/// Tells the observer.
pub fn emit(event: Event<'_>) {
    OBSERVER.get()(event);
}

impl Call {
    /// Whether it changes a name or a file's bytes.
    pub fn changes_anything(self) -> bool {
        matches!(self, Self::Create | Self::Write | Self::Link | Self::Rename | Self::Remove)
    }
}
