//! TCP, as far as a program can tell: buffers, acknowledgements, resets and timeouts.

mod routes;
mod socket;
mod stream;

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    task::{Context, Poll, Waker},
    time::Duration,
};

use logstep_io::traits::{BoxFuture, Channel, Connection, Listener, Transport};
pub use routes::{Cut, cut, heal, set_latency};
use stream::Stream;

use super::machines::{self, MachineId};
use crate::executor::{self, Pid, Timer};

/// A call that is not answered is made again after this long, and then ever less often.
const FIRST_RETRY: Duration = Duration::from_secs(1);

/// Serves the running process.
pub struct Tcp;

struct Port {
    owner: Pid,
    backlog: VecDeque<socket::Id>,
    waker: Option<Waker>,
}

struct OpenPort(MachineId, u16);

thread_local!(static PORTS: RefCell<BTreeMap<(MachineId, u16), Port>> = RefCell::default());

/// Both ends of the channel between a process and its child.
pub fn channel(parent: Pid, child: Pid) -> (Channel, Channel) {
    let open = |end| -> Channel {
        let stream = Box::new(Stream::new(end));
        Box::new(move || {
            let (reader, writer) = stream.into_split();
            Ok((reader, writer as _))
        })
    };
    let (ours, theirs) = socket::pair(parent, child);
    (open(ours), open(theirs))
}

/// Closes all that a process has open, as the kernel does when it ends.
pub fn close_all(pid: Pid) {
    PORTS.with_borrow_mut(|ports| ports.retain(|_, port| port.owner != pid));
    socket::close_all(pid);
}

/// Has a machine forget its connections without a word to their other ends, as at a power cut.
pub fn forget(machine: MachineId) {
    socket::forget_all(machine);
}

impl Transport for Tcp {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Listener>> {
        let (owner, machine) = (executor::current_pid(), machines::current());
        PORTS.with_borrow_mut(|ports| {
            let mut wanted = match address.port() {
                0 => 40_000..=u16::MAX,
                port => port..=port,
            };
            let free = wanted.find(|&port| !ports.contains_key(&(machine, port)));
            let port = free.ok_or(ErrorKind::AddrInUse)?;
            ports.insert((machine, port), Port { owner, backlog: VecDeque::new(), waker: None });
            Ok(Box::new(OpenPort(machine, port)) as _)
        })
    }

    fn connect(
        &self,
        _source: IpAddr,
        target: SocketAddr,
        patience: Duration,
    ) -> BoxFuture<io::Result<Box<dyn Connection>>> {
        Box::pin(async move {
            let from = machines::current();
            let to = machines::at(target.ip()).ok_or(ErrorKind::HostUnreachable)?;
            let (deadline, mut retry) = (executor::now() + patience, FIRST_RETRY);
            Timer::after(2 * routes::latency(from, to)).await;
            while !(routes::delivers(from, to) && routes::delivers(to, from)) {
                Timer::at(deadline.min(executor::now() + retry)).await;
                if executor::now() >= deadline {
                    return Err(ErrorKind::TimedOut.into());
                }
                retry *= 2;
            }
            PORTS.with_borrow_mut(|ports| {
                let port = ports.get_mut(&(to, target.port()));
                let port = port.ok_or(ErrorKind::ConnectionRefused)?;
                let (ours, theirs) = socket::pair(executor::current_pid(), port.owner);
                socket::with(ours, |socket| socket.options.patience = Some(patience));
                port.backlog.push_back(theirs);
                port.waker.take().into_iter().for_each(Waker::wake);
                Ok(Box::new(Stream::new(ours)) as _)
            })
        })
    }
}

impl Listener for OpenPort {
    fn address(&self) -> io::Result<SocketAddr> {
        Ok(SocketAddr::new(machines::address(self.0), self.1))
    }

    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<Box<dyn Connection>>> {
        PORTS.with_borrow_mut(|ports| {
            let port = ports.get_mut(&(self.0, self.1)).expect("it is open");
            port.waker = Some(cx.waker().clone());
            let accept = |end| Poll::Ready(Ok(Box::new(Stream::new(end)) as _));
            port.backlog.pop_front().map_or(Poll::Pending, accept)
        })
    }
}

impl Drop for OpenPort {
    fn drop(&mut self) {
        let port = PORTS.with_borrow_mut(|ports| ports.remove(&(self.0, self.1)));
        port.into_iter().flat_map(|port| port.backlog).for_each(socket::close);
    }
}
