//! The kernel's side of a connection.
//!
//! Bytes that are not acknowledged are sent again, ever less often, until the socket's patience runs
//! out. Only that end is then told. The other learns of it when it next sends something.

use std::{cell::RefCell, collections::VecDeque, io::ErrorKind, mem, task::Waker, time::Duration};

use logstep_io::traits::SocketOptions;

use super::routes;
use crate::{
    chance,
    executor::{self, Pid},
    fake::machines::{self, MachineId},
    trace,
};

/// The size of each buffer, unless it is set.
const BUFFER_BYTES: usize = 256 << 10;

/// The most that arrives at once. Now and then it is less, to tear frames anywhere.
const SEGMENT_BYTES: usize = 64 << 10;

const FIRST_RETRY: Duration = Duration::from_millis(200);

/// How long Linux tries when it has not been told.
const USUAL_PATIENCE: Duration = Duration::from_secs(15 * 60);

/// Names one end of a connection. The other's differs in the last bit.
pub type Id = usize;

#[derive(Default)]
pub struct Socket {
    pub owner: Pid,
    pub options: SocketOptions,
    pub unsent: VecDeque<u8>,
    pub unread: VecDeque<u8>,
    /// Whether the peer's stream has ended.
    pub has_ended: bool,
    /// Whether the kernel has forgotten the connection.
    pub is_broken: bool,
    /// Why, until a call has said so.
    pub error: Option<ErrorKind>,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
    /// Whether the end of its own stream has yet to be delivered.
    owes_end: bool,
    is_shut_down: bool,
    is_closed: bool,
    awaits_ack: bool,
    sending: Sending,
    /// Counts the segments that were put on their way. Only the last one matters.
    segments: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Sending {
    #[default]
    Idle,
    OnItsWay,
    Stalled {
        since: Duration,
    },
}

thread_local!(static SOCKETS: RefCell<Vec<Socket>> = RefCell::default());

/// A new connection between two processes.
pub fn pair(caller: Pid, answerer: Pid) -> (Id, Id) {
    SOCKETS.with_borrow_mut(|sockets| {
        sockets.extend([caller, answerer].map(|owner| Socket { owner, ..Socket::default() }));
        (sockets.len() - 2, sockets.len() - 1)
    })
}

pub fn with<T>(id: Id, use_it: impl FnOnce(&mut Socket) -> T) -> T {
    SOCKETS.with_borrow_mut(|sockets| use_it(&mut sockets[id]))
}

/// Whether the other end is on another machine.
pub fn is_remote(id: Id) -> bool {
    machine(id) != machine(id ^ 1)
}

/// Starts to send what is waiting, unless that is under way.
pub fn flush(id: Id) {
    if with(id, |socket| socket.sending == Sending::Idle) {
        send_segment(id);
    }
}

/// Tells the peer that there is room again for its bytes.
pub fn open_window(id: Id) {
    let is_waiting = with(id ^ 1, |peer| matches!(peer.sending, Sending::Stalled { .. }));
    if is_waiting && routes::delivers(machine(id), machine(id ^ 1)) {
        send_segment(id ^ 1);
    }
}

/// Ends this end's stream, after the bytes that are waiting.
pub fn shut_down(id: Id) {
    with(id, |socket| socket.owes_end |= !mem::replace(&mut socket.is_shut_down, true));
    flush(id);
}

pub fn close(id: Id) {
    let (was_open, resets) = with(id, |socket| {
        let was_open = !mem::replace(&mut socket.is_closed, true) && !socket.is_broken;
        (was_open, socket.options.reset_on_close || !socket.unread.is_empty())
    });
    if was_open && resets {
        with(id, |socket| socket.break_down(None));
        // A reset is sent once, and may be lost.
        let (from, to) = (machine(id), machine(id ^ 1));
        if routes::delivers(from, to) {
            let reset = move || with(id ^ 1, |it| it.break_down(Some(ErrorKind::ConnectionReset)));
            executor::after(routes::latency(from, to), reset);
        }
    } else if was_open {
        shut_down(id);
    }
}

pub fn close_all(pid: Pid) {
    ids(|socket| socket.owner == pid).into_iter().for_each(close);
}

pub fn forget_all(machine: MachineId) {
    for id in ids(|socket| machines::of(socket.owner) == machine) {
        with(id, |socket| socket.break_down(None));
    }
}

impl Socket {
    pub fn buffer_bytes(&self) -> usize {
        self.options.buffer_bytes.unwrap_or(BUFFER_BYTES)
    }

    fn break_down(&mut self, error: Option<ErrorKind>) {
        if !mem::replace(&mut self.is_broken, true) {
            (self.error, self.unsent) = (error, VecDeque::new());
            [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
        }
    }

    fn has_work(&self) -> bool {
        !self.is_broken && (!self.unsent.is_empty() || self.owes_end || self.awaits_ack)
    }

    /// Hands the peer as many of `bytes` as it has room for.
    fn deliver(&mut self, peer: &mut Self, bytes: usize) {
        let room = peer.buffer_bytes().saturating_sub(peer.unread.len());
        let segment = &self.unsent.make_contiguous()[..bytes.min(room)];
        trace::mix_bytes(segment);
        peer.unread.extend(segment);
        let delivered = segment.len();
        self.unsent.drain(..delivered);
        let ends = self.unsent.is_empty() && mem::take(&mut self.owes_end);
        peer.has_ended |= ends;
        if ends || delivered > 0 {
            self.awaits_ack = true;
            [peer.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
        }
    }
}

fn send_segment(id: Id) {
    let (from, to) = (machine(id), machine(id ^ 1));
    with(id, |socket| {
        if !socket.has_work() {
            return socket.sending = Sending::Idle;
        }
        let most = socket.unsent.len().min(SEGMENT_BYTES);
        let bytes = if most > 1 && chance::one_in(16) { 1 + chance::index(most) } else { most };
        if socket.sending == Sending::Idle {
            socket.sending = Sending::OnItsWay;
        }
        socket.segments += 1;
        let segment = socket.segments;
        executor::after(routes::book(from, to, bytes), move || arrive(id, segment, bytes));
    });
}

fn arrive(id: Id, segment: u64, bytes: usize) {
    let (from, to) = (machine(id), machine(id ^ 1));
    let next = SOCKETS.with_borrow_mut(|sockets| {
        let [socket, peer] = sockets.get_disjoint_mut([id, id ^ 1]).expect("they are a pair");
        if socket.segments != segment || socket.is_broken {
            return None;
        }
        let arrives = routes::delivers(from, to);
        let is_answered = arrives && routes::delivers(to, from);
        if peer.is_broken || peer.is_closed && bytes > 0 {
            if is_answered {
                peer.break_down(None);
                socket.break_down(Some(ErrorKind::ConnectionReset));
                return None;
            }
        } else if arrives {
            socket.deliver(peer, bytes);
        }
        if is_answered && mem::take(&mut socket.awaits_ack) {
            socket.sending = Sending::OnItsWay;
            return Some(Duration::ZERO);
        }
        let now = executor::now();
        let since = if let Sending::Stalled { since } = socket.sending { since } else { now };
        socket.sending = Sending::Stalled { since };
        let patience = socket.options.patience.unwrap_or(USUAL_PATIENCE);
        let Some(left) = (since + patience).checked_sub(now).filter(|left| !left.is_zero()) else {
            socket.break_down(Some(ErrorKind::TimedOut));
            return None;
        };
        Some((FIRST_RETRY + (now - since)).min(left))
    });
    match next {
        Some(Duration::ZERO) => send_segment(id),
        Some(pause) => executor::after(pause, move || {
            if with(id, |socket| socket.segments == segment) {
                send_segment(id);
            }
        }),
        None => {}
    }
}

fn machine(id: Id) -> MachineId {
    machines::of(with(id, |socket| socket.owner))
}

fn ids(wanted: impl Fn(&Socket) -> bool) -> Vec<Id> {
    SOCKETS.with_borrow(|all| (0..all.len()).filter(|&id| wanted(&all[id])).collect())
}
