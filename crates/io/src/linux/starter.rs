//! Starting commands without handing them this process's open files.
//!
//! A child begins with a copy of each of its parent's descriptors, and closes them as it starts its
//! program. On a network file system a close waits for a flush, and a file server may keep a file
//! locked for minutes. So commands are started by a thread that has a table of descriptors of its
//! own, which it took before the job had opened any file.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::net::UnixDatagram,
    },
    process::{Child, Command, Stdio},
    sync::{Mutex, OnceLock, PoisonError, mpsc},
    thread,
    time::Duration,
};

use rustix::{
    cmsg_space,
    io::{Errno, retry_on_intr},
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
    },
    process::{Pid, WaitId, WaitIdOptions, getpriority_process, setpriority_process, waitid},
    thread::{UnshareFlags, unshare_unsafe},
};

const STACK_BYTES: usize = 128 << 10;

static STARTER: OnceLock<Mutex<Starter>> = OnceLock::new();

type Streams = [Option<OwnedFd>; 3];

/// The way to that thread. Each request has one message on the socket, which carries its streams.
struct Starter {
    socket: UnixDatagram,
    requests: mpsc::Sender<Request>,
}

/// Holds no descriptor, and neither does its answer.
struct Request {
    command: Command,
    /// A command is as nice as the thread that asks for it.
    niceness: i32,
    /// Which of its streams are in the message.
    is_given: [bool; 3],
    answer: mpsc::Sender<io::Result<Child>>,
}

/// Starts the thread. If the system does not allow that, [`spawn`] does without it.
#[allow(unsafe_code)]
pub(super) fn prepare() {
    // A signal's handler runs on any thread, and writes to a socket that Tokio makes with its first
    // runtime and keeps for good. So that must be in both tables.
    if tokio::runtime::Builder::new_current_thread().enable_io().build().is_err() {
        return;
    }
    let Ok((socket, their_socket)) = UnixDatagram::pair() else { return };
    let ((requests, queue), (ready, has_own_table)) = (mpsc::channel(), mpsc::channel());
    let theirs = their_socket.as_raw_fd();
    let _ =
        thread::Builder::new().name("starter".into()).stack_size(STACK_BYTES).spawn(move || {
            // SAFETY: only this thread and those that it starts have the new table, and they share no
            // descriptor with any other but that socket.
            if unsafe { unshare_unsafe(UnshareFlags::FILES) }.is_ok() && ready.send(()).is_ok() {
                // SAFETY: it was open as the table was copied, and nothing closes the copy.
                serve(unsafe { BorrowedFd::borrow_raw(theirs) }, &queue);
            }
        });
    if has_own_table.recv().is_ok() {
        let _ = STARTER.set(Mutex::new(Starter { socket, requests }));
    }
}

/// Starts a command with these as its standard input, output and error. It inherits any that is `None`.
pub fn spawn(mut command: Command, streams: Streams) -> io::Result<Child> {
    let Some(starter) = STARTER.get() else { return spawn_here(command, streams) };
    command.stdin(Stdio::inherit()).stdout(Stdio::inherit()).stderr(Stdio::inherit());
    let is_given = streams.each_ref().map(Option::is_some);
    let (niceness, (answer, answered)) = (getpriority_process(None)?, mpsc::channel());
    {
        let starter = starter.lock().unwrap_or_else(PoisonError::into_inner);
        send(starter.socket.as_fd(), &Vec::from_iter(streams.iter().flatten().map(AsFd::as_fd)))?;
        let _ = starter.requests.send(Request { command, niceness, is_given, answer });
    }
    answered.recv().map_err(|_| io::Error::other("there is no thread to start it"))?
}

fn spawn_here(mut command: Command, streams: Streams) -> io::Result<Child> {
    let [stdin, stdout, stderr] = streams.map(|it| it.map_or_else(Stdio::inherit, Stdio::from));
    command.stdin(stdin).stdout(stdout).stderr(stderr).spawn()
}

fn serve(socket: BorrowedFd, queue: &mpsc::Receiver<Request>) {
    for Request { command, niceness, is_given, answer } in queue {
        let streams = receive(socket, is_given);
        // Loading a program may hang on storage too, and must not hold up the others.
        let _ = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
            let _ = setpriority_process(None, niceness);
            let child = streams.and_then(|streams| spawn_here(command, streams));
            let pid = child.as_ref().map(Pid::from_child).ok();
            let _ = answer.send(child);
            pid.into_iter().for_each(outlive);
        });
    }
}

/// Waits for a child to exit, and leaves it for another thread to reap. One that has asked to die with
/// its parent is killed as soon as the thread that started it ends.
fn outlive(child: Pid) {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    // If another thread traces the child, its stops end the wait too.
    while let Ok(Some(status)) = retry_on_intr(|| waitid(WaitId::Pid(child), options))
        && status.trapped()
    {
        thread::sleep(Duration::from_millis(100));
    }
}

fn send(socket: BorrowedFd, streams: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(3))];
    let mut rights = SendAncillaryBuffer::new(&mut space);
    rights.push(SendAncillaryMessage::ScmRights(streams));
    retry_on_intr(|| sendmsg(socket, &[IoSlice::new(&[0])], &mut rights, SendFlags::empty()))?;
    Ok(())
}

fn receive(socket: BorrowedFd, is_given: [bool; 3]) -> io::Result<Streams> {
    let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(3))];
    let (mut rights, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
    let flags = RecvFlags::CMSG_CLOEXEC;
    retry_on_intr(|| recvmsg(socket, &mut [IoSliceMut::new(&mut byte)], &mut rights, flags))?;
    let mut received = match rights.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(streams)) => Vec::from_iter(streams).into_iter(),
        _ => Default::default(),
    };
    let streams = is_given.map(|is_given| if is_given { received.next() } else { None });
    // The kernel drops those that the table has no room for.
    match streams.each_ref().map(Option::is_some) == is_given {
        true => Ok(streams),
        false => Err(Errno::MFILE.into()),
    }
}
