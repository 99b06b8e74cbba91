//! Where this command stands among the job's hosts, and what it may use of its machine.

pub mod hostlist;
pub mod resources;
mod roster;

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::Result;

use self::resources::Resources;
use crate::options::ClusterOptions;

/// This host's part in a launch.
#[derive(Clone, Debug)]
pub struct Placement {
    /// Where each host listens. A host that is alone may have port 0, which leaves the choice to
    /// the kernel.
    pub roster: Vec<SocketAddr>,
    /// This host's place in the roster.
    pub index: usize,
    /// This host's name, as the user or the scheduler knows it.
    pub host_name: String,
    /// Node processes to start.
    pub nodes: u32,
    /// Worker threads of each node.
    pub threads: u16,
    /// The memory budget of each node.
    pub memory_bytes: u64,
    resources: Resources,
}

/// Finds the other hosts, and divides this one among its nodes.
///
/// The budget does not yet allow for shared files: see [`Placement::leave_room`].
pub fn place(options: &ClusterOptions, _state: &Path) -> Result<Placement> {
    let seat = match &options.hosts {
        Some(hosts) => roster::from_list(hosts, options.host_index, options.port)?,
        None => Seat::alone(options.port),
    };
    let mut placement = Placement {
        resources: Resources::of_this_machine().divided(seat.hosts_on_this_machine()),
        roster: seat.roster,
        index: seat.index,
        host_name: seat.host_name,
        nodes: options.nodes.unwrap_or(1),
        threads: 0,
        memory_bytes: 0,
    };
    placement.leave_room(0, options)?;
    Ok(placement)
}

impl Placement {
    /// Where this host listens.
    pub fn address(&self) -> SocketAddr {
        self.roster[self.index]
    }

    /// Divides the host anew, so that its nodes fit beside this many bytes of shared files.
    pub fn leave_room(&mut self, shared_bytes: u64, options: &ClusterOptions) -> Result<()> {
        self.resources.memory.check_shared(shared_bytes)?;
        self.memory_bytes = match options.memory {
            Some(bytes) => bytes,
            None => self.resources.memory.budget(self.nodes, shared_bytes)?,
        };
        let threads = || self.resources.threads(self.nodes, self.memory_bytes);
        self.threads = options.threads.unwrap_or_else(threads);
        Ok(())
    }
}

/// One host among all.
#[derive(Debug)]
struct Seat {
    roster: Vec<SocketAddr>,
    index: usize,
    host_name: String,
}

impl Seat {
    fn alone(port: Option<u16>) -> Self {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port.unwrap_or(0)));
        Self { roster: vec![address], index: 0, host_name: machine_name() }
    }

    fn hosts_on_this_machine(&self) -> usize {
        let mine = self.roster[self.index].ip();
        self.roster.iter().filter(|host| host.ip() == mine || host.ip().is_loopback()).count()
    }
}

fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
