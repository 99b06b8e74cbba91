//! Which machine each process runs on, and what is wrong with each machine.

use std::{
    cell::RefCell,
    net::{IpAddr, Ipv4Addr},
    time::Duration,
};

use crate::executor::{self, Pid};

/// Numbers the simulated machines.
pub type MachineId = usize;

/// The condition of one machine. The default is a healthy one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Health {
    /// It neither sends nor answers a packet.
    pub is_off: bool,
    /// How far its date is ahead of the file server's, plus [`Health::MAX_SKEW`].
    pub clock_skew: Duration,
    /// How many times longer than usual its tasks take, less one.
    pub processor_drag: u32,
    /// Whether the job's calls fail on it, as if a library were missing.
    pub fails_tasks: bool,
    /// The bytes a second that its link carries, if it is slow.
    pub link_rate: Option<u64>,
    /// The share of its packets that are lost.
    pub packet_loss: f64,
    /// What is added to each of its calls to storage.
    pub storage_delay: Duration,
    /// Whether its calls to storage hang.
    pub storage_is_cut: bool,
    /// Whether its next write will never return.
    pub next_write_hangs: bool,
    /// What is added to its next write.
    pub next_write_delay: Duration,
    /// Whether all its writes hang, while its other calls to storage are answered.
    pub writes_hang: bool,
    /// The same for its reads.
    pub reads_hang: bool,
    /// Whether its next read will never return.
    pub next_read_hangs: bool,
}

#[derive(Default)]
struct Machines {
    health: Vec<Health>,
    /// By process.
    homes: Vec<MachineId>,
}

thread_local!(static MACHINES: RefCell<Machines> = RefCell::default());

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

impl Health {
    /// No machine's date is further than this from the file server's.
    pub const MAX_SKEW: Duration = Duration::from_secs(2);
}

/// A machine's condition.
pub fn health(machine: MachineId) -> Health {
    change(machine, |health| *health)
}

/// Changes a machine's condition.
pub fn change<T>(machine: MachineId, change: impl FnOnce(&mut Health) -> T) -> T {
    MACHINES.with_borrow_mut(|Machines { health, .. }| {
        health.resize(health.len().max(machine + 1), Health::default());
        change(&mut health[machine])
    })
}

/// Makes room for a process on a machine.
pub fn add_process(machine: MachineId) -> Pid {
    MACHINES.with_borrow_mut(|machines| machines.homes.push(machine));
    executor::add_process()
}

/// The machine that a process runs on.
pub fn of(pid: Pid) -> MachineId {
    MACHINES.with_borrow(|machines| machines.homes[pid])
}

/// The machine whose code is running.
pub fn current() -> MachineId {
    of(executor::current_pid())
}

/// A machine's address. No packet leaves the simulator.
pub fn address(machine: MachineId) -> IpAddr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + machine as u32).into()
}

/// The machine with an address.
pub fn at(address: IpAddr) -> Option<MachineId> {
    let IpAddr::V4(address) = address else { return None };
    let machine = address.to_bits().checked_sub(FIRST_ADDRESS.to_bits())? as usize;
    MACHINES.with_borrow(|machines| machine < machines.health.len()).then_some(machine)
}
