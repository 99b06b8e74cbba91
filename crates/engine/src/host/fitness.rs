//! Whether this host is fit for the job, as far as that is its own business.
//!
//! The leader's [judge](logstep_protocol::judge) finds hosts that are slow or fail their work. A
//! member judges itself only after an error of storage or a silent commit, to tell a bad mount from
//! trouble of the server's. An excluded host serves its [`Probation`].

use std::{mem, net::SocketAddr, ops::Range, sync::Arc, time::Duration};

use logstep_collective::{
    membership::Local,
    view::{Exclusion, Mounts, Trial},
};
use logstep_io::task;
use logstep_protocol::{
    message::record::EpochRecord,
    probation::{Probation, TrialId},
};

use super::{
    console::Console,
    event::{Event, Events},
    messages::Ending,
    witness::{Chore, Diagnosis, Witness},
};

/// How many members are asked for a second opinion.
const WITNESSES: usize = 2;

pub(super) struct Fitness {
    address: SocketAddr,
    mounts: Mounts,
    mount: Mount,
    probation: Probation,
    witness: Arc<Witness>,
    events: Events,
    console: Console,
}

/// What is known of this member's mount. Some errors end the launch if they turn out not to be this
/// host's fault, and such an ending waits here.
enum Mount {
    Trusted,
    BeingChecked(Option<Stake>),
    /// This host has asked to be excluded.
    Bad(Option<Stake>),
}

/// What comes of an error that is not shown to be this host's fault.
pub(super) enum Stake {
    /// The launch ends.
    Ending(Ending),
    /// So it does, unless other hosts succeed once this one has stepped down. No chore tries every call.
    Turn(Ending),
}

/// A trial for this host's nodes to run.
pub(super) struct TaskTrial {
    pub id: TrialId,
    pub tasks: Range<u64>,
    pub is_timed: bool,
}

impl Fitness {
    pub fn new(
        (address, mounts): (SocketAddr, Mounts),
        witness: Arc<Witness>,
        events: Events,
        console: Console,
    ) -> Self {
        Self {
            address,
            mounts,
            mount: Mount::Trusted,
            probation: Probation::default(),
            witness,
            events,
            console,
        }
    }

    pub fn is_on_probation(&self) -> bool {
        !self.probation.is_free()
    }

    pub fn is_checking_mount(&self) -> bool {
        matches!(self.mount, Mount::BeingChecked(_))
    }

    /// Takes a member's error of storage or silent commit, and has its mount checked.
    pub fn handle_error(
        &mut self,
        stake: Option<Stake>,
        missed: Option<String>,
        epoch: &EpochRecord,
    ) {
        match &mut self.mount {
            Mount::BeingChecked(first) | Mount::Bad(first) => *first = first.take().or(stake),
            Mount::Trusted => {
                let ending_epoch = stake.is_some().then_some(epoch.view.epoch);
                self.mount = Mount::BeingChecked(stake);
                let (witness, chore, peers) =
                    (self.witness.clone(), chore(epoch), self.peers(epoch));
                self.spawn(async move {
                    let diagnosis = match peers.is_empty() {
                        true => Diagnosis::Shared,
                        false => Arc::clone(&witness).check_mount(chore, missed, peers).await,
                    };
                    Event::MountChecked(match ending_epoch {
                        Some(epoch) if witness.is_left_behind(epoch).await => Diagnosis::LeftBehind,
                        _ => diagnosis,
                    })
                });
            }
        }
    }

    /// Takes that the work which has failed is begun again. If its error is real, it will come again.
    pub fn forget_stake(&mut self) {
        if let Mount::BeingChecked(stake) | Mount::Bad(stake) = &mut self.mount {
            *stake = None;
        }
    }

    /// Takes the outcome of that check, and gives what membership has to be told.
    pub fn handle_mount_check(&mut self, diagnosis: Diagnosis) -> Option<Local<Ending>> {
        match (mem::replace(&mut self.mount, Mount::Trusted), diagnosis) {
            (Mount::BeingChecked(_), Diagnosis::LeftBehind) => Some(Local::Fenced),
            (Mount::BeingChecked(stake), Diagnosis::Own(reason)) => {
                self.mount = Mount::Bad(stake);
                Some(self.resign(reason, Trial::Write { within: None }))
            }
            (Mount::BeingChecked(Some(Stake::Turn(ending))), Diagnosis::Unclear) => {
                Some(Local::StepDown(ending))
            }
            (Mount::BeingChecked(stake), _) => {
                stake.map(|(Stake::Ending(ending) | Stake::Turn(ending))| Local::Ended(ending))
            }
            (unchanged, _) => {
                self.mount = unchanged;
                None
            }
        }
    }

    /// Asks for this host to be excluded for its mount.
    pub fn resign(&self, reason: String, trial: Trial) -> Local<Ending> {
        Local::Exclude(Exclusion { address: self.address, mounts: self.mounts, reason, trial })
    }

    /// This host is in a new epoch. If it had resigned, that was not granted, and it checks again.
    pub fn handle_member(&mut self, epoch: &EpochRecord) {
        self.probation.handle_member();
        if let Mount::Bad(stake) = &mut self.mount {
            let stake = stake.take();
            self.mount = Mount::Trusted;
            self.handle_error(stake, None, epoch);
        }
    }

    /// This host is outside an epoch. It is put on probation if the epoch names it as excluded.
    pub fn handle_outsider(&mut self, epoch: &EpochRecord, now: Duration) {
        self.mount = Mount::Trusted;
        let exclusion = epoch.view.excluded.iter().find(|it| it.address == self.address);
        if let Some(Exclusion { reason, trial, .. }) = exclusion
            && self.probation.handle_exclusion(trial.clone(), now)
        {
            self.console
                .warn(format!("warning: this host is excluded until it is mended: {reason}"));
        }
    }

    /// Starts the next trial, if one is due. Returns it if it is for the nodes to run.
    pub fn start_trial(&mut self, epoch: &EpochRecord, now: Duration) -> Option<TaskTrial> {
        let ((id, trial), witness) = (self.probation.poll_trial(now)?, self.witness.clone());
        match trial {
            Trial::Tasks { tasks, within } => {
                return Some(TaskTrial { id, tasks, is_timed: within.is_some() });
            }
            Trial::Write { .. } => {
                let chore = chore(epoch);
                self.spawn(async move {
                    Event::Tried(id, witness.try_chore(chore).await.and_then(Result::ok))
                });
            }
            Trial::Plan => {
                let (chore, launch) = (chore(epoch), epoch.launch.clone());
                let peer = self.peers(epoch).pop();
                self.spawn(async move {
                    Event::Tried(id, witness.try_plan(chore, &launch, peer).await)
                });
            }
            Trial::Send { .. } => {
                let peer = self.peers(epoch).pop();
                self.spawn(async move {
                    Event::Tried(id, async { witness.exchange(peer?).await }.await)
                });
            }
        }
        None
    }

    /// Takes the outcome of a trial, and says whether that has ended the probation.
    pub fn handle_trial(&mut self, id: TrialId, took: Option<Duration>, now: Duration) -> bool {
        tracing::debug!(?took, "trial");
        let has_ended = self.probation.handle_outcome(id, took, now);
        if has_ended {
            self.console.say("this host has passed its trial, and will rejoin".into());
        }
        has_ended
    }

    fn spawn(&self, work: impl Future<Output = Event> + Send + 'static) {
        let events = self.events.clone();
        task::spawn(async move { drop(events.send(work.await)) });
    }

    /// A few other members, chosen at random so that none is asked by many.
    fn peers(&self, epoch: &EpochRecord) -> Vec<SocketAddr> {
        let addresses = epoch.view.hosts.iter().map(|host| host.address);
        fastrand::choose_multiple(addresses.filter(|&peer| peer != self.address), WITNESSES)
    }
}

fn chore(epoch: &EpochRecord) -> Chore {
    let shared_files = epoch.launch.shared.iter().map(|file| file.path.clone()).collect();
    Chore { epoch: epoch.view.epoch, shared_files }
}
