//! Which hosts take part: failure detection, joining, and the choice of the next view.
//!
//! Every host runs one [`Membership`]. None is a master, and each talks to O(log H) others. A host
//! in the current view is a *member*. Any other is an *outsider*, and becomes an *applicant* when
//! it asks to join. A host's *seat* is its place in the *roster*, the list of hosts that the user
//! named. Hosts of one roster launch the job, and those of any other may join it, as *guests*. A member's
//! *seniority* is its place in the view.
//!
//! - Members exchange heartbeats with their two neighbours in the view, and with nobody else.
//! - Whoever has a reason for a change posts a notice and starts a roll call. Both spread by
//!   gossip, the answers as one bit a host.
//! - From the answers, the most senior host that will stay works out the next view, and appends
//!   it to the commit log. If it fails to, the next in seniority does. Storage alone decides: all
//!   that happens here is about speed, and a wrong suspicion can cost time but never safety.
//!
//! Call `handle_*` with the time, then [`Membership::poll_action`] until it is empty, and
//! [`Membership::handle_timeout`] at [`Membership::poll_timeout`]. `O` is the log's record that
//! holds a view, called an *opening* here and in the engine, and `E` says how a launch ended.
//! Both are only passed along.
//!
//! A failure that one host has met alone may come of its own mounts, so it ends no other. They try
//! for themselves, all together, and what several of them meet ends all.

mod bits;
mod change;
mod config;
mod evictions;
mod haste;
mod interface;
mod links;
mod member;
mod message;
mod outsider;
mod probe;
mod roll;
mod seats;
#[cfg(test)]
mod tests;
mod verdict;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use logstep_timing::{ENDLESS, FORGIVEN, OVERDUE};

pub use config::{Config, Roster, Seat};
pub use interface::{Action, Ending, LinkEvent, Local, LogStatus, Opening, Reply, Waiting};
pub use message::Message;

use self::{
    change::Change,
    config::Timing,
    evictions::Evictions,
    haste::Haste,
    links::Links,
    member::{Member, Tenure},
    message::{Body, Header},
    outsider::Outsider,
    probe::Probe,
    roll::{Author, RollCall},
    seats::Seats,
};
use crate::view::{Exclusion, Host, View, ViewId};

/// So many hosts try to launch a job, unless others are known to be able to.
const LAUNCHERS: usize = 8;

/// So many leaders step down for an error, within [`FORGIVEN`], before the next one's is taken for the job's.
const HAND_OVERS: usize = 2;

/// One host's part in deciding who takes part.
#[derive(Debug)]
pub struct Membership<O, E> {
    host_state: HostState,
    role: Role,
    opening: Option<O>,
    /// How that differs from the view just before it, if this host knew that one.
    change: Option<Arc<Change<O>>>,
    /// A view that had already ended when this host started, or that its members have deserted. Its
    /// ending belongs to an earlier launch, and must not make this host exit.
    ended_before_start: Option<ViewId>,
    log_requests: LogRequests,
    /// Why this host could not launch the job. It ends with that if no other host can either.
    refusal: Option<E>,
    /// What another host has failed with, alone. It counts only if storage never lets this one try, and
    /// no other is left to.
    hearsay: Option<E>,
    /// When members have stepped down, in earlier views.
    hand_overs: Vec<Duration>,
    stopping: bool,
    ended: bool,
    actions: VecDeque<Action<O, E>>,
    /// The time of the last input, by the caller's clock and not [`HostState::now`].
    last_input: Duration,
    last_step: Duration,
    next_beat: Duration,
    /// Whether an input has come since the last step, so that the next is due soon.
    has_input: bool,
}

/// What a host knows, whether it is a member or not.
#[derive(Debug)]
struct HostState {
    config: Config,
    timing: Timing,
    /// The time that this host has spent running. It barely advances while the host is paused or
    /// starved, so that the host does not take its own absence for the silence of others.
    now: Duration,
    /// When, by that clock, it last woke from a pause that its peers may have noticed.
    woke_at: Option<Duration>,
    /// This host's entry, as it would stand in the next view.
    entry: Host,
    /// Whether this host is starting nodes that the next view should wait briefly for.
    settling: bool,
    /// Whether this host is excluded, and has yet to pass its trial.
    is_on_probation: bool,
    seats: Seats,
    links: Links,
    roll: RollCall,
    probe: Probe,
    evictions: Evictions,
    haste: Haste,
}

#[derive(Debug)]
enum Role {
    Member(Member),
    Outsider(Outsider),
}

/// What a member or an outsider asks for after a step.
#[derive(Debug)]
enum Intent {
    Propose(View),
    Knock(Vec<Host>),
    Approach,
}

/// Schedules requests to the commit log, one at a time.
#[derive(Debug, Default)]
struct LogRequests {
    under_way: bool,
    /// Whether the latest request was a proposal.
    is_proposal: bool,
    last_start: Duration,
    last_return: Duration,
    look_now: bool,
    /// The earliest time for the next proposal, so that one which failed is not repeated at once.
    no_proposal_before: Duration,
}

impl<O: Opening, E: Ending> Membership<O, E> {
    /// Starts as an outsider, given a first look at the commit log.
    pub fn new(config: Config, now: Duration, first: LogStatus<O, E>) -> Self {
        let view = first.opening.as_ref().map(AsRef::as_ref);
        let mut host_state = HostState {
            timing: Timing::new(&config, None),
            seats: Seats::new(config.roster.clone()),
            now: Duration::ZERO,
            woke_at: None,
            entry: config.host.clone(),
            settling: true,
            is_on_probation: false,
            links: Links::new(config.roster.overlay(config.seat)),
            roll: RollCall::new(view, &config.roster, Duration::ZERO),
            probe: Probe::default(),
            evictions: Evictions::default(),
            haste: Haste::default(),
            config,
        };
        view.filter(|_| first.ending.is_none()).inspect(|view| host_state.make_room_for(view));
        Self {
            host_state,
            role: Role::Outsider(Outsider::newcomer(first.ending.is_some(), first.heartbeat)),
            ended_before_start: view.filter(|_| first.ending.is_some()).map(|view| view.id()),
            opening: first.opening,
            change: None,
            log_requests: LogRequests::default(),
            refusal: None,
            hearsay: None,
            hand_overs: Vec::new(),
            stopping: false,
            ended: false,
            actions: VecDeque::new(),
            last_input: now,
            last_step: now,
            next_beat: now,
            has_input: true,
        }
    }

    /// A message from another host.
    pub fn handle_message(&mut self, now: Duration, message: Message<O, E>) {
        self.advance(now);
        let Message { header, body } = message;
        let HostState { config, seats, links, timing, now, .. } = &mut self.host_state;
        if !config.is_peer(&header) {
            return;
        }
        let (seat, is_same_roster) =
            (seats.give(header.address), config.shares_roster_with(&header));
        let news = links.handle_header(seat, &header, *now);
        self.has_input |= news || !matches!(body, Body::Beat);
        match body {
            Body::Beat => {}
            Body::Ping => links.handle_ping(seat, *now + timing.suspect_after),
            Body::Opened(opening) => self.adopt(opening),
            Body::Changed(change) if change.base == self.view_id() => {
                match self.opening.as_ref().and_then(|it| change.apply_to(it.as_ref())) {
                    Some(opening) => self.adopt(opening),
                    None => self.log_requests.look_now = true,
                }
            }
            Body::Changed(_) => {}
            Body::Gossip(gossip) if header.view_id == self.view_id() => {
                let HostState { roll, seats, now, .. } = &mut self.host_state;
                roll.merge(&gossip, is_same_roster, seats, *now);
            }
            Body::Gossip(_) => {}
            Body::Ended { view_id, ending } => self.end_view(view_id, ending),
            // That is another command, which may have other options or other mounts.
            Body::Refused(_) | Body::GaveUp(_) if !is_same_roster => {}
            Body::Refused(ending) if header.view_id == self.view_id() => self.refuse(ending),
            Body::GaveUp(ending) if header.view_id == self.view_id() => self.hearsay = Some(ending),
            Body::Refused(_) | Body::GaveUp(_) => {}
        }
    }

    /// News of the link that [`Action::Dial`] asked for.
    pub fn handle_link(&mut self, now: Duration, seat: Seat, event: LinkEvent) {
        self.advance(now);
        self.has_input = true;
        self.host_state.links.handle_event(seat, event, self.host_state.now);
    }

    /// News from this host's own nodes, or from its user.
    pub fn handle_local(&mut self, now: Duration, local: Local<E>) {
        self.advance(now);
        self.has_input = true;
        let view = self.opening.as_ref().map(AsRef::as_ref);
        match (local, &mut self.role) {
            (Local::Nodes { nodes, settling }, _) => {
                self.host_state.entry.nodes = nodes;
                self.host_state.settling = settling;
            }
            (Local::Loaded, Role::Outsider(outsider)) => outsider.handle_loaded(),
            (Local::Hurry, Role::Member(_)) => {
                let HostState { roll, timing, now, .. } = &mut self.host_state;
                if !roll.is_hurried(*now, timing.haste) {
                    roll.hurry(*now);
                }
            }
            (Local::LinkBroken { view_id, peer, timed_out }, Role::Member(member)) => {
                if let Some(view) = view.filter(|view| view.id() == view_id) {
                    member.handle_broken_link(&self.host_state, view, peer.host, timed_out);
                }
            }
            (Local::Exclude(exclusion), Role::Member(member)) => member.handle_exclusion(exclusion),
            (Local::SlowToPlan, Role::Outsider(outsider)) if self.log_requests.under_way => {
                outsider.handle_slow_planning(&self.host_state);
            }
            (Local::StorageError, _) => self.host_state.probe.handle_retry(self.host_state.now),
            (Local::OtherVersion, Role::Outsider(outsider)) => outsider.handle_other_version(),
            (Local::Probation(is_on), _) => self.host_state.is_on_probation = is_on,
            (Local::Renew, Role::Member(member)) => member.handle_renewal(),
            (Local::Fenced, _) => self.log_requests.look_now = true,
            (Local::Stop, Role::Member(_)) => self.host_state.roll.raise_stop(),
            (Local::Ended(ending), Role::Member(_)) => self.conclude(self.view_id(), ending),
            (Local::StepDown(ending), Role::Member(member)) => {
                let has_company = view.is_some_and(|view| view.hosts.len() > 1);
                let stepping_down = self.host_state.roll.stepping_down().count();
                self.hand_overs.retain(|&then| self.host_state.now < then + FORGIVEN);
                match member.tenure() {
                    Tenure::Stays
                        if has_company && self.hand_overs.len() + stepping_down < HAND_OVERS =>
                    {
                        member.step_down()
                    }
                    // It may meet its error many times while another takes over.
                    Tenure::StepsDown => {}
                    Tenure::HasNoSuccessor if stepping_down <= 1 => self.give_up(ending),
                    _ => self.conclude(self.view_id(), ending),
                }
            }
            (Local::EndedEarlier(view_id), Role::Outsider(_)) => {
                self.ended_before_start = Some(view_id)
            }
            _ => {}
        }
    }

    /// The outcome of a request to storage, or of an [`Action::Knock`].
    pub fn handle_reply(&mut self, now: Duration, reply: Reply<O, E>) {
        self.advance(now);
        self.has_input = true;
        match reply {
            Reply::Probed { answered } => {
                self.host_state.probe.handle_reply(answered, self.host_state.now)
            }
            Reply::Knocked { all_gone } => {
                if let Role::Outsider(outsider) = &mut self.role {
                    outsider.handle_knock(all_gone, self.host_state.now);
                }
            }
            Reply::Refused(ending) => {
                self.log_requests.under_way = false;
                self.refuse(ending);
            }
            Reply::Unfit(ending, reason) => self.yield_launch(ending, Some(reason)),
            // An error that every host meets, such as a full disk, is not tried on all of them.
            Reply::CannotLaunch(ending, _)
                if self.host_state.roll.failed_launchers().count() + 1 >= LAUNCHERS
                    || self.host_state.config.roster.size() == 1 =>
            {
                self.log_requests.under_way = false;
                self.refuse(ending);
            }
            Reply::CannotLaunch(ending, reason) => self.yield_launch(ending, reason),
            Reply::Looked(log_status) => {
                self.log_requests.under_way = false;
                self.log_requests.last_return = self.host_state.now;
                if let (Role::Outsider(outsider), None) = (&mut self.role, &self.refusal) {
                    match log_status {
                        Some(_) => outsider.resume_launching(),
                        None => outsider.handle_unusable_log(&self.host_state),
                    }
                }
                match log_status {
                    Some(log_status) => self.handle_log_status(log_status),
                    None => {
                        self.host_state.probe.handle_error(self.host_state.now);
                        if !self.is_member() {
                            // It waits for the members' word for as long as it seems to reach one.
                            self.host_state.links.test_open();
                        }
                    }
                }
            }
        }
    }

    /// Acts on all inputs since the last call. Taking them in batches keeps gossip cheap.
    pub fn handle_timeout(&mut self, now: Duration) {
        self.advance(now);
        if self.ended {
            return;
        }
        self.last_step = now;
        self.has_input = false;
        let beat = now >= self.next_beat;
        if beat {
            self.next_beat = now + self.host_state.timing.beat;
        }
        self.play_role(beat);
        let HostState { config, probe, roll, now, .. } = &self.host_state;
        if roll.able_applicants().any(|(seat, _)| seat != config.seat) {
            self.hearsay = None;
        }
        let hearsay = self.hearsay.take_if(|_| probe.is_stalled(*now, ENDLESS));
        match self.refusal.take_if(|_| self.host_state.has_no_launcher()).or(hearsay) {
            Some(ending) if !self.is_member() => self.give_up(ending),
            _ => self.talk(),
        }
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Duration {
        let timing = &self.host_state.timing;
        let in_doubt = matches!(&self.role, Role::Member(member) if member.is_in_doubt());
        let pause = if self.has_input && !self.ended {
            timing.batch
        } else if in_doubt || self.host_state.roll.is_open(self.host_state.now, timing) {
            timing.idle.min(8 * timing.batch)
        } else {
            timing.idle
        };
        self.last_step + pause
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action<O, E>> {
        self.actions.pop_front()
    }

    /// Brings the next [`Self::handle_timeout`] forward, for a caller that has news for it.
    pub fn wake(&mut self) {
        self.has_input = true;
    }

    /// The record of the latest view that this host knows.
    pub fn opening(&self) -> Option<&O> {
        self.opening.as_ref()
    }

    /// Whether this host is in the latest view that it knows.
    pub fn is_member(&self) -> bool {
        matches!(self.role, Role::Member(_))
    }

    /// Whether this host has a link to another that is in the latest view.
    pub fn reaches_a_member(&self) -> bool {
        let links = &self.host_state.links;
        let members = self.opening.as_ref().map_or(&[][..], |opening| &opening.as_ref().hosts);
        let mut peers = links.open().filter_map(|seat| links.heard(seat));
        peers.any(|(id, _)| members.iter().any(|member| member.id == id))
    }

    /// Whether this host is outside the view, and another is fit to launch the job or to go on with it.
    pub fn can_leave_it_to_another(&self) -> bool {
        let HostState { roll, config, .. } = &self.host_state;
        let is_another_able = roll.able_applicants().any(|(seat, _)| seat != config.seat);
        !self.is_member() && (is_another_able || roll.has_able_member())
    }

    /// The hosts that have lately asked to join, whether or not they are ready to.
    pub fn applicants(&self) -> impl Iterator<Item = &Host> {
        let HostState { roll, timing, now, .. } = &self.host_state;
        let able = roll.able_applicants().map(|(_, says)| says);
        let applicants = roll.is_open(*now, timing).then(|| able.chain(roll.failed_launchers()));
        applicants.into_iter().flatten().map(|says| &says.host)
    }

    /// Which member accuses which of what, by their places in the view. It is for the debug log.
    pub fn accusations(&self) -> Vec<impl std::fmt::Debug + use<O, E>> {
        self.host_state.roll.accusations().collect()
    }

    /// Whether storage has left this host's probe unanswered for longer than a busy server would.
    pub fn is_storage_stalled(&self) -> bool {
        self.host_state.probe.is_stalled(self.host_state.now, OVERDUE)
    }

    /// Whether calls to storage have failed here lately, as they may then have on any host.
    pub fn has_storage_errors(&self) -> bool {
        self.host_state.probe.has_errors(self.host_state.now)
    }

    /// What holds this host up, for people.
    pub fn waiting_for(&self) -> Option<Waiting> {
        if self.host_state.is_stalled() {
            return Some(Waiting::Storage);
        }
        match &self.role {
            Role::Member(_) => {
                self.host_state.roll.awaited_members(self.host_state.now, &self.host_state.timing)
            }
            Role::Outsider(outsider) => outsider.waiting_for(&self.host_state),
        }
    }

    fn view_id(&self) -> ViewId {
        self.opening.as_ref().map_or(ViewId(0), |opening| opening.as_ref().id())
    }

    fn advance(&mut self, now: Duration) {
        let (host_state, gap) = (&mut self.host_state, now.saturating_sub(self.last_input));
        host_state.now += gap.min(2 * host_state.timing.idle);
        if gap > host_state.timing.suspect_after / 2 {
            host_state.woke_at = Some(host_state.now);
        }
        self.last_input = self.last_input.max(now);
    }

    fn play_role(&mut self, beat: bool) {
        let (host_state, log_requests) = (&mut self.host_state, &mut self.log_requests);
        let view = self.opening.as_ref().map(AsRef::as_ref);
        if !log_requests.under_way {
            log_requests.last_start = host_state.now;
        }
        host_state.haste.step(&host_state.roll, host_state.now);
        let may_propose =
            !log_requests.under_way && host_state.now >= log_requests.no_proposal_before;
        let (intent, look_every, probe_every) = match (&mut self.role, view) {
            (Role::Member(member), Some(view)) => {
                if host_state.roll.stop() && !std::mem::replace(&mut self.stopping, true) {
                    self.actions.push_back(Action::Stop);
                }
                let is_proposing = log_requests.under_way && log_requests.is_proposal;
                member.handle_proposal(is_proposing.then_some(log_requests.last_start));
                let intent = member.step(host_state, view, beat, may_propose);
                (intent, member.look_every(), member.probe_every(host_state))
            }
            (Role::Outsider(outsider), view) => {
                outsider.watch_request(host_state, host_state.now - log_requests.last_start);
                let intent = outsider.step(host_state, view, beat, may_propose);
                (intent, Some(outsider.look_every(host_state)), host_state.timing.probe_rarely)
            }
            (Role::Member(_), None) => unreachable!("a member has a view"),
        };
        match intent {
            Some(Intent::Propose(view)) => {
                (log_requests.under_way, log_requests.is_proposal) = (true, true);
                log_requests.no_proposal_before = host_state.now + host_state.timing.quiet;
                self.actions.push_back(Action::Propose(view));
            }
            Some(Intent::Knock(hosts)) => self.actions.push_back(Action::Knock(hosts)),
            Some(Intent::Approach) => {
                self.actions.extend(self.opening.clone().map(Action::Approach))
            }
            None => {}
        }
        let look_due =
            look_every.is_some_and(|period| host_state.now >= log_requests.last_return + period);
        if !log_requests.under_way && (look_due || log_requests.look_now) {
            (log_requests.under_way, log_requests.look_now) = (true, false);
            log_requests.is_proposal = false;
            self.actions.push_back(Action::Look);
        }
        if host_state.probe.start_if_due(host_state.now, probe_every) {
            self.actions.push_back(Action::Probe);
        }
    }

    fn talk(&mut self) {
        let header = self.host_state.config.header(self.view_id());
        let HostState { links, seats, roll, now, .. } = &mut self.host_state;
        links.maintain(seats, *now, &mut self.actions);
        links.flush(header, (self.opening.as_ref(), self.change.as_ref()), roll, &mut self.actions);
    }

    fn handle_log_status(&mut self, LogStatus { opening, ending, heartbeat }: LogStatus<O, E>) {
        let view_id = opening.as_ref().map(|opening| opening.as_ref().id());
        if let Some(opening) = opening {
            self.adopt(opening);
        }
        if let Role::Outsider(outsider) = &mut self.role {
            outsider.handle_heartbeat(heartbeat, self.host_state.now);
        }
        if let Role::Outsider(outsider) = &mut self.role
            && self.ended_before_start == self.opening.as_ref().map(|it| it.as_ref().id())
            && ending.is_some()
        {
            outsider.handle_earlier_end();
        }
        if let Some((view_id, ending)) = view_id.zip(ending) {
            self.conclude(view_id, ending);
        }
    }

    fn adopt(&mut self, opening: O) {
        let view = opening.as_ref();
        if view.id() <= self.view_id() || self.ended {
            return;
        }
        (self.refusal, self.hearsay) = (None, None);
        self.hand_overs.extend(self.host_state.roll.stepping_down().map(|_| self.host_state.now));
        // An applicant that skipped a view may have been a member of it, so its nodes must be
        // replaced too.
        let may_have_served = self.is_member()
            || (view.id() > self.view_id().next() && self.host_state.has_applied());
        let host_state = &mut self.host_state;
        let before = self.opening.as_ref().map(AsRef::as_ref);
        let just_before = before.filter(|it| it.id().next() == view.id());
        self.change = just_before.map(|before| Arc::new(Change::between(before, &opening)));
        if let Some(before) = before {
            let HostState { evictions, haste, roll, timing, now, .. } = host_state;
            evictions.handle_view(before, view, *now);
            haste.handle_view((before, view), roll, timing, *now);
        }
        host_state.evictions.handle_applicants(host_state.roll.able_applicants().map(|it| it.1));
        host_state.make_room_for(view);
        let index = view.hosts.iter().position(|host| host.id == host_state.entry.id);
        self.role = match (&mut self.role, before, index) {
            (Role::Member(member), Some(before), Some(index)) => {
                Role::Member(member.carry_on(host_state, before, view, index))
            }
            (Role::Member(member), Some(before), None) => {
                Role::Outsider(Outsider::again(member.evict(host_state, before), host_state.now))
            }
            (Role::Outsider(outsider), _, Some(index)) => {
                Role::Member(Member::new(host_state, view, index, outsider.take_past()))
            }
            (Role::Outsider(outsider), _, None) => {
                Role::Outsider(Outsider::again(outsider.take_past(), host_state.now))
            }
            (Role::Member(_), None, _) => unreachable!("a member has a view"),
        };
        host_state.roll = RollCall::new(Some(view), &host_state.config.roster, host_state.now);
        host_state.links.handle_new_view();
        self.log_requests.no_proposal_before = Duration::ZERO;
        if index.is_some() {
            self.actions.push_back(Action::Enter(opening.clone()));
            if self.stopping {
                host_state.roll.raise_stop();
            }
        } else if may_have_served {
            host_state.entry.nodes.clear();
            host_state.settling = true;
            self.actions.push_back(Action::Leave);
        }
        self.opening = Some(opening);
    }

    /// Takes the ending that a view's own members have come to.
    fn conclude(&mut self, view_id: ViewId, ending: E) {
        let view = self.opening.as_ref().map(AsRef::as_ref);
        let was_alone = view.is_some_and(|view| view.id() == view_id && view.hosts.len() == 1);
        if !was_alone || !ending.is_failure() {
            self.end_view(view_id, ending);
        } else if self.is_member() {
            self.give_up(ending);
        } else if Some(view_id) > self.ended_before_start {
            self.hearsay = Some(ending);
        }
    }

    fn end_view(&mut self, view_id: ViewId, ending: E) {
        let latest = self.view_id();
        if view_id < latest || Some(view_id) <= self.ended_before_start {
            return;
        }
        match &mut self.role {
            // It has yet to learn of the view that has left it out.
            _ if ending.spares_outsiders() && view_id > latest => self.log_requests.look_now = true,
            Role::Outsider(outsider) if ending.spares_outsiders() => {
                self.ended_before_start = Some(view_id);
                outsider.handle_earlier_end();
            }
            _ => self.end(Body::Ended { view_id, ending: ending.clone() }, ending),
        }
    }

    /// Leaves the launch to the next host, which is to exclude this one if there is a `reason`.
    fn yield_launch(&mut self, ending: E, reason: Option<String>) {
        self.log_requests.under_way = false;
        if let Role::Outsider(outsider) = &mut self.role {
            let me = &self.host_state.entry;
            outsider.yield_launch(reason.map(|reason| Exclusion::for_plan(me, reason)));
            self.refusal = Some(ending);
        }
    }

    fn refuse(&mut self, ending: E) {
        if !self.is_member() {
            self.end(Body::Refused(ending.clone()), ending);
        }
    }

    /// Ends this host, and leaves the others to try for themselves.
    fn give_up(&mut self, ending: E) {
        self.end(Body::GaveUp(ending.clone()), ending);
    }

    fn end(&mut self, farewell: Body<O, E>, ending: E) {
        if self.ended {
            return;
        }
        self.ended = true;
        // A peer must hear of a view before its end, or it takes that for an older launch's.
        self.talk();
        let header: Header = self.host_state.config.header(self.view_id());
        let links = &self.host_state.links;
        let mut send =
            |seat, body| self.actions.push_back(Action::Send(seat, Message { header, body }));
        if let (Some(opening), Body::Ended { .. } | Body::GaveUp(_)) = (&self.opening, &farewell) {
            links.strangers().for_each(|seat| send(seat, Body::Opened(opening.clone())));
        }
        links.open().for_each(|seat| send(seat, farewell.clone()));
        self.actions.push_back(Action::End(ending));
    }
}

impl HostState {
    /// Gives every member of a view a seat, and allows for their number.
    fn make_room_for(&mut self, view: &View) {
        view.hosts.iter().for_each(|host| _ = self.seats.give(host.address));
        self.timing = Timing::new(&self.config, Some(view));
    }

    /// Whether every host within reach has answered the roll call, and none could launch the job.
    fn has_no_launcher(&self) -> bool {
        let Self { roll, config, timing, now, .. } = self;
        let have_answered = roll.applicants().count() == config.roster.size()
            || *now >= roll.last.of_applicants + timing.quiet;
        // A stall of the file server disables the others too, but only for as long as it lasts.
        have_answered
            && roll.able_applicants().next().is_none()
            && !roll.has_able_member()
            && self.probe.has_been_sound(*now, timing.suspect_after)
    }

    fn has_applied(&self) -> bool {
        self.roll.statement(Author::Applicant(self.config.seat)).is_some()
    }

    fn is_stalled(&self) -> bool {
        self.probe.is_stalled(self.now, self.timing.suspect_after)
    }
}
