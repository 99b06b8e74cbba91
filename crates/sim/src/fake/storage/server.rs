//! A call's way to the file server and back, and all that can happen to it.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::Path,
    time::Duration,
};

use super::{
    mount::{Caching, Mount, View},
    tree::Tree,
};
use crate::{
    chance, executor,
    fake::{
        event::{self, Call, Event},
        machines::{self, MachineId},
        processes,
    },
    fault,
    trace::{self, note},
};

const EIO: i32 = 5;
const ENOSPC: i32 = 28;
const ESTALE: i32 = 116;

/// The shared file system.
#[derive(Default)]
pub struct Server {
    /// The usual time of a call.
    pub latency: Duration,
    pub caching: Caching,
    /// While set, every call hangs.
    pub is_stalled: bool,
    /// While set, nothing can be created or written.
    pub is_full: bool,
    /// The share of calls that fail. Half of them take effect all the same.
    pub error_rate: f64,
    /// How much longer it takes to sync a manifest, or a folder of them.
    pub manifest_delay: Duration,
    /// Every call fails on a folder whose path ends like this, and on all in it.
    pub stale_folder: Option<&'static str>,
    /// All that has been written to it.
    pub received_bytes: u64,
    pub(super) tree: Tree,
    pub(super) mounts: BTreeMap<MachineId, Mount>,
}

thread_local!(static SERVER: RefCell<Server> = RefCell::default());

/// Uses the server directly, as its administrator would.
pub fn server<T>(use_it: impl FnOnce(&mut Server) -> T) -> T {
    SERVER.with_borrow_mut(use_it)
}

/// Makes a call from the running thread. Anything may happen before and after its `effect`.
pub fn call<T>(
    call: Call,
    path: &Path,
    effect: impl FnOnce(&mut View<'_>) -> io::Result<T>,
) -> io::Result<T> {
    let (pid, machine) = (executor::current_pid(), machines::current());
    let is_event_loop = executor::role().is_some_and(|role| role.is_event_loop);
    assert!(!is_event_loop, "an event loop waits for storage: {call:?} {}", path.display());
    if call == Call::Write
        && machines::change(machine, |it| std::mem::take(&mut it.next_write_hangs))
    {
        note!(Events, "machine {machine}: a write to {} never returns", path.display());
        trace::count("writes that never returned", 1);
        fault::hang_in_storage();
    }
    match call {
        Call::Write => hold_up_write(machine),
        Call::Read => hold_up_read(machine, path),
        Call::Sync if path.iter().any(|name| name == "manifests") => {
            let delay = server(|server| server.manifest_delay);
            if !delay.is_zero() {
                executor::sleep(delay);
            }
        }
        _ => {}
    }
    travel(machine);
    let (fails, is_full) = server(|server| (chance::happens(server.error_rate), server.is_full));
    let is_stale = server(|server| server.stale_folder)
        .is_some_and(|end| path.ancestors().any(|it| it.to_string_lossy().ends_with(end)));
    let mut result = match call {
        _ if is_stale => Err(io::Error::from_raw_os_error(ESTALE)),
        Call::Create | Call::Write if is_full => Err(io::Error::from_raw_os_error(ENOSPC)),
        _ if fails && chance::one_in(2) => Err(io::Error::from_raw_os_error(EIO)),
        _ => server(|Server { tree, mounts, caching, .. }| {
            let mount = mounts.entry(machine).or_default();
            effect(&mut View { machine, mount, tree, caching: *caching })
        }),
    };
    let outcome = result.as_ref().map(drop).map_err(io::Error::kind);
    note!(Calls, "machine {machine}, process {pid}: {call:?} {} {outcome:?}", path.display());
    if result.is_ok() {
        event::emit(Event::Stored(pid, call, path));
        if fails {
            note!(Calls, "machine {machine}: that call is said to have failed");
            trace::count("calls that failed but took effect", u64::from(call.changes_anything()));
            result = Err(lost_reply(call));
        }
    }
    travel(machine);
    result
}

fn hold_up_write(machine: MachineId) {
    let delay = machines::change(machine, |it| std::mem::take(&mut it.next_write_delay));
    if !delay.is_zero() {
        executor::sleep(delay);
    }
    while machines::health(machine).writes_hang {
        executor::sleep(chance::up_to(Duration::from_millis(500)));
    }
}

fn hold_up_read(machine: MachineId, path: &Path) {
    if !processes::is_command(executor::current_pid())
        && machines::change(machine, |it| std::mem::take(&mut it.next_read_hangs))
    {
        note!(Events, "machine {machine}: a read of {} never returns", path.display());
        trace::count("reads that never returned", 1);
        fault::hang_in_storage();
    }
    while machines::health(machine).reads_hang {
        executor::sleep(chance::up_to(Duration::from_millis(500)));
    }
}

/// NFS sends a request again if its reply is lost, and the second finds the work of the first.
fn lost_reply(call: Call) -> io::Error {
    match call {
        Call::Link if chance::one_in(2) => ErrorKind::AlreadyExists.into(),
        Call::Rename | Call::Remove if chance::one_in(2) => ErrorKind::NotFound.into(),
        _ => io::Error::from_raw_os_error(EIO),
    }
}

/// Now and then a request or its reply is slow, which gives rivals time to come between.
fn travel(machine: MachineId) {
    let usual = server(|server| server.latency) + machines::health(machine).storage_delay;
    executor::sleep(chance::up_to(if chance::one_in(100) { 30 * usual } else { usual }));
    while server(|server| server.is_stalled) || machines::health(machine).storage_is_cut {
        executor::sleep(chance::up_to(Duration::from_millis(500)));
    }
}
