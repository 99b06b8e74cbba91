//! A loss every second, in a cluster so large that each host still lives far longer than a sample takes.
//!
//! A job gets through that only if a loss costs no more than the lost host's own work.
//! [`cost`](crate::cost) judges it.

use std::{cell::RefCell, time::Duration};

use super::{Fault, stream};
use crate::{
    chance,
    check::checker,
    cluster::STATE,
    executor,
    fake::{
        event::{Call, Event},
        machines::{self, MachineId},
    },
    job::Spec,
    site::site,
};

const PERIOD: Duration = Duration::from_secs(1);

/// Who is lost, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storm {
    /// Any host is killed, in a job of many small samples.
    Kills,
    /// The same, but its machine falls silent.
    Silences,
    /// While one long call runs, hosts are killed that neither make it nor lead.
    Bystanders,
    /// Any host but the leader's is killed, in a job whose samples each need several.
    LargeSamples,
    /// The same while one long call runs, in a job that has only the team of all.
    SlowChain,
    /// As [`Self::Bystanders`], in that job.
    SlowChainsBystanders,
    /// One kill in three is the leader's, in a job of many small samples on a few hosts.
    Leaders,
}

/// The hosts that are no bystanders.
#[derive(Default)]
struct Involved {
    /// The last to write to the log.
    leader: Option<MachineId>,
    /// The last to begin the long call.
    caller: Option<MachineId>,
    /// Whether the last stage has begun, and so that call's result is saved.
    is_over: bool,
}

thread_local!(static INVOLVED: RefCell<Involved> = RefCell::default());

impl Storm {
    /// Its job, for the current seed.
    pub fn draw_job(self) -> Spec {
        match self {
            Self::Kills | Self::Silences => Spec::draw_many_samples(),
            Self::Bystanders => Spec::draw_one_long_call(),
            Self::LargeSamples => Spec::draw_large_samples(),
            Self::SlowChain | Self::SlowChainsBystanders => Spec::draw_slow_chain(),
            Self::Leaders => Spec::draw_many_samples_on_few_hosts(),
        }
    }

    /// Lets the first loss come.
    pub fn begin(self) {
        executor::after(PERIOD * 3 / 4 + chance::up_to(PERIOD / 2), move || {
            if !checker(|checker| checker.is_committed()) {
                self.strike();
                self.begin();
            }
        });
    }

    fn strike(self) {
        match self {
            Self::Kills => stream::strike(Fault::KillHost, &[]),
            Self::Silences => stream::strike(Fault::MachineOff, &[]),
            Self::Leaders if chance::one_in(3) => {
                let others = site(|site| site.machines()).into_iter();
                stream::strike(
                    Fault::KillHost,
                    &Vec::from_iter(others.filter(|&it| Some(it) != leader())),
                )
            }
            Self::LargeSamples | Self::SlowChain | Self::Leaders => {
                stream::strike(Fault::KillHost, leader().as_slice())
            }
            Self::Bystanders | Self::SlowChainsBystanders => {
                let spared =
                    INVOLVED.with_borrow(|it| it.leader.zip(it.caller).filter(|_| !it.is_over));
                if let Some((leader, caller)) = spared {
                    stream::strike(Fault::KillHost, &[leader, caller]);
                }
            }
        }
    }
}

/// The last host to write to the log.
pub fn leader() -> Option<MachineId> {
    INVOLVED.with_borrow(|involved| involved.leader)
}

/// Takes in that the running thread begins the long call.
pub fn note_long_call() {
    INVOLVED.with_borrow_mut(|involved| involved.caller = Some(machines::current()));
}

/// Takes in that a reducer of the last stage begins.
pub fn note_last_stage() {
    INVOLVED.with_borrow_mut(|involved| involved.is_over = true);
}

/// Whether any has.
pub fn has_last_stage_begun() -> bool {
    INVOLVED.with_borrow(|involved| involved.is_over)
}

pub fn observe(event: Event<'_>) {
    if let Event::Stored(pid, Call::Link, path) = event
        && path.strip_prefix(STATE).is_ok_and(|it| it.starts_with("log"))
    {
        INVOLVED.with_borrow_mut(|involved| involved.leader = Some(machines::of(pid)));
    }
}
