//! Runs a host's [`HealthCheck`]: starts its probes, and says what they mean for membership.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use logstep_collective::{
    membership::{Fitness, Local},
    view::{Exclusion, View},
};
use logstep_io::task;
use logstep_protocol::{
    health_check::{
        Check, Conclusion, HealthCheck,
        reading::{Ailment, Finding, Scope},
    },
    message::{
        local::Ending,
        record::{EpochRecord, SharedFile},
    },
};

use super::{
    console::Console,
    event::{Event, Events},
    probes::{Prober, Surroundings},
};

/// How many other members a check draws on.
const PEERS: usize = 3;

pub(super) struct FitnessMonitor {
    address: SocketAddr,
    check: HealthCheck,
    prober: Arc<Prober>,
    /// A failure that ends the launch, unless the next check shows that it is this host's alone.
    doubtful_ending: Option<Ending>,
    is_excluded: bool,
    /// Varies the peers from one check to the next.
    checks: u64,
    events: Events,
    console: Console,
}

impl FitnessMonitor {
    pub fn new(address: SocketAddr, prober: Arc<Prober>, events: Events, console: Console) -> Self {
        let check = HealthCheck::default();
        Self {
            address,
            check,
            prober,
            doubtful_ending: None,
            is_excluded: false,
            checks: 0,
            events,
            console,
        }
    }

    pub fn handle_delay(&mut self, scope: Scope, now: Duration) {
        self.check.handle_delay(scope, now);
    }

    /// Takes an error on this host, and has it checked. `ending` is how the launch ends if the host
    /// turns out not to be at fault.
    pub fn handle_error(&mut self, ending: Option<Ending>, now: Duration) {
        self.doubtful_ending = self.doubtful_ending.take().or(ending);
        self.check.handle_error(now);
    }

    /// Asks for this host to be excluded, for a fault that needs no check.
    pub fn resign(&self, reason: String) -> Local<Ending> {
        Local::Exclude(Exclusion { address: self.address, reason, is_slow: false })
    }

    pub fn is_on_probation(&self) -> bool {
        self.check.is_on_probation()
    }

    pub fn handle_member(&mut self, now: Duration) {
        self.is_excluded = false;
        self.check.handle_member();
        if self.doubtful_ending.is_some() {
            self.check.handle_error(now);
        }
    }

    /// Whether this host has yet to learn that an epoch names it as excluded.
    pub fn is_newly_excluded_by(&self, epoch: &EpochRecord) -> bool {
        !self.is_excluded && self.exclusion_in(epoch).is_some()
    }

    /// Puts this host on probation, since an epoch has opened without it.
    pub fn handle_left_out(&mut self, epoch: &EpochRecord, trial: Option<u64>, now: Duration) {
        let was_excluded = self.is_excluded;
        match self.exclusion_in(epoch) {
            _ if was_excluded => {}
            Some(Exclusion { reason, .. }) => self.announce(reason),
            None => self
                .console
                .say("the job went on without this host, which will try to rejoin".into()),
        }
        self.doubtful_ending = None;
        self.check.handle_left_out(self.is_excluded, trial, now);
    }

    /// Starts the next check, if one is due. If that is a trial, gives its task for a node to run.
    pub fn start_check(
        &mut self,
        view: &View,
        shared: &[SharedFile],
        now: Duration,
    ) -> Option<u64> {
        let scope = match self.check.poll_check(now)? {
            Check::Trial(task) => return Some(task),
            Check::Measure(scope) => scope,
        };
        self.checks += 1;
        let (prober, around, events) =
            (self.prober.clone(), self.surroundings(view, shared), self.events.clone());
        task::spawn(async move {
            let finding = if around.peers.is_empty() {
                Finding::Sound
            } else {
                prober.check(scope, &around).await
            };
            let _ = events.send(Event::Checked(finding));
        });
        None
    }

    /// Takes the outcome of a check, and gives what membership has to be told.
    pub fn handle_finding(
        &mut self,
        finding: Finding,
        view: Option<&View>,
        now: Duration,
    ) -> Option<Local<Ending>> {
        tracing::debug!(?finding, "health check");
        self.check.handle_finding(finding, now);
        let Ailment { reason, is_slow } = match self.check.poll_conclusion()? {
            Conclusion::Unfit(ailment) => ailment,
            Conclusion::Sound => return self.doubtful_ending.take().map(Local::Ended),
            Conclusion::Recovered => {
                if self.is_excluded {
                    self.console
                        .say("this host has passed its health checks, and will rejoin".into());
                }
                return Some(Local::Fitness(Fitness::Fit));
            }
        };
        let exclusion = Exclusion { address: self.address, reason, is_slow };
        if self.check.is_on_probation() {
            self.announce(&exclusion.reason);
            Some(Local::Fitness(Fitness::Unfit(exclusion)))
        } else if is_slow && view.is_none_or(|view| view.room_for_slow_exclusions() == 0) {
            self.doubtful_ending.take().map(Local::Ended)
        } else {
            Some(Local::Exclude(exclusion))
        }
    }

    fn announce(&mut self, reason: &str) {
        self.is_excluded = true;
        self.console.warn(format!("warning: this host is excluded until it is mended: {reason}"));
    }

    fn exclusion_in<'a>(&self, epoch: &'a EpochRecord) -> Option<&'a Exclusion> {
        epoch.view.excluded.iter().find(|it| it.address == self.address)
    }

    fn surroundings(&self, view: &View, shared: &[SharedFile]) -> Surroundings {
        let mut peers: Vec<_> = view.hosts.iter().map(|host| host.address).collect();
        peers.retain(|&peer| peer != self.address);
        // Each host has its own order, so that no witness is asked by many.
        let seed =
            xxhash_rust::xxh3::xxh3_64_with_seed(self.address.to_string().as_bytes(), self.checks);
        fastrand::Rng::with_seed(seed).shuffle(&mut peers);
        peers.truncate(PEERS);
        let shared_files = shared.iter().map(|file| file.path.clone()).collect();
        Surroundings { epoch: view.epoch, peers, shared_files }
    }
}
