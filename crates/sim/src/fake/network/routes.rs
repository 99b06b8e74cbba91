//! Which packets get through, and when.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use crate::{
    chance, executor,
    fake::machines::{self, MachineId},
};

const WITHIN_A_MACHINE: Duration = Duration::from_micros(50);

/// Loses the packets from some machines to others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    pub from: Vec<MachineId>,
    pub to: Vec<MachineId>,
}

#[derive(Default)]
struct Routes {
    latency: Duration,
    cuts: Vec<Cut>,
    /// Until when each slow link is busy.
    busy: BTreeMap<MachineId, Duration>,
}

thread_local!(static ROUTES: RefCell<Routes> = RefCell::default());

/// Sets the usual time from one machine to another.
pub fn set_latency(latency: Duration) {
    ROUTES.with_borrow_mut(|routes| routes.latency = latency);
}

/// Adds a cut.
pub fn cut(cut: Cut) {
    ROUTES.with_borrow_mut(|routes| routes.cuts.push(cut));
}

/// Takes a cut away.
pub fn heal(cut: &Cut) {
    ROUTES.with_borrow_mut(|routes| routes.cuts.retain(|other| other != cut));
}

/// Whether a packet that is sent now arrives.
pub fn delivers(from: MachineId, to: MachineId) -> bool {
    let passes = |machine| {
        let health = machines::health(machine);
        !health.is_off && !chance::happens(health.packet_loss)
    };
    let blocks = |cut: &Cut| cut.from.contains(&from) && cut.to.contains(&to);
    from == to || passes(from) && passes(to) && !ROUTES.with_borrow(|it| it.cuts.iter().any(blocks))
}

/// How long an empty packet takes.
pub fn latency(from: MachineId, to: MachineId) -> Duration {
    let usual = if from == to { WITHIN_A_MACHINE } else { ROUTES.with_borrow(|it| it.latency) };
    usual / 2 + chance::up_to(usual)
}

/// How long some bytes take. On a slow link they wait behind all that it carries already.
pub fn book(from: MachineId, to: MachineId, bytes: usize) -> Duration {
    let queue = |machine| {
        let rate = machines::health(machine).link_rate.filter(|_| from != to)?;
        let now = executor::now();
        ROUTES.with_borrow_mut(|routes| {
            let busy = routes.busy.entry(machine).or_default();
            *busy = now.max(*busy) + Duration::from_secs_f64(bytes as f64 / rate as f64);
            Some(*busy - now)
        })
    };
    latency(from, to) + queue(from).max(queue(to)).unwrap_or_default()
}
