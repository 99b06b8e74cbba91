//! Hearing the hosts that had no say before the launch.
//!
//! The names of the inputs are frozen, so a host that lacks some can only fail, and is excluded. But one
//! with other mounts may find more. So the leader's host asks one host for each table
//! of mounts that has not been heard, be it a member, excluded or waiting to join. If the planner was alone,
//! it asks another host to plan too. All that runs beside the work, and only the output waits for it.
//!
//! A slow host cannot be told from one that hangs for good, so that wait has a limit. The output then goes
//! ahead, unless that host's [table on record](logstep_inputs::names::tables) may show it other inputs. If
//! some folder is barren, as under a missing mount, every host that the user has named must have been seen.
//!
//! Once the work is done, each table is also asked about [what users' code has missed](logstep_inputs::used::second_look).

mod asking;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use logstep_collective::view::{Exclusion, Host, Mounts};
use logstep_io::task;
use logstep_planning::{
    agreement::describe_dispute,
    look::{Look, Outcome, Question},
};
use logstep_protocol::message::record::{EpochRecord, Halt, Launch};
use logstep_timing::{GRACE, OUTAGE, POLL, ROUND};

use self::asking::Verdict;
use super::{
    console::Console,
    event::{Event, Events},
    witness::{Unanswered, Witness},
};

/// So many hosts look at once.
const AT_ONCE: usize = 8;

/// So many signatures are sent with each question.
const MOST_KNOWN: usize = 256;

/// A host whose looks fail rests for so many times as long as each has taken.
const REST: u32 = 4;

/// So many hosts are asked about a plan that one has made alone, unless one of them confirms it.
const SECONDERS: usize = 2;

const UNHEARD: &str = "warning: the output waits no longer for a host that has yet to check the \
    inputs. If only that host has some of them mounted, they are left out";

/// The looks at one launch, as far as this host has led it.
pub(super) struct LateLooks {
    /// The latest epoch that it has led.
    epoch: Arc<EpochRecord>,
    means: Means,
    /// The hosts that have been seen, and are not known to be gone.
    hosts: BTreeMap<SocketAddr, Mounts>,
    /// The tables of mounts that have been seen.
    announced: BTreeSet<Mounts>,
    heard: BTreeSet<Mounts>,
    /// The named hosts that have not been seen, if some folder is barren.
    unstarted: BTreeSet<SocketAddr>,
    /// The [signatures](logstep_inputs::names::roots) of some hosts that have found what the members do.
    known: Vec<u64>,
    /// Those that are to be heard once more, from when the work is done.
    again: Option<BTreeSet<Mounts>>,
    /// Those that have been asked about what tasks have used.
    asked_about_uses: BTreeSet<Mounts>,
    /// The hosts that have been found to lack some input, and the tables of those, each with the reason.
    unfit: BTreeMap<SocketAddr, String>,
    lacking: BTreeMap<Mounts, String>,
    /// The hosts that have been excluded. One that has passed its trial keeps its old table.
    tried: BTreeSet<SocketAddr>,
    /// When each host that is looking was asked.
    looking: BTreeMap<SocketAddr, Duration>,
    /// How often a host has failed to answer, and when it may next be asked.
    failures: BTreeMap<SocketAddr, (u32, Duration)>,
    /// The hosts that have answered on a lone planner's plan, until one confirms it.
    confirmers: Option<Vec<(SocketAddr, Look)>>,
    /// For how much longer the output may wait. A limit for each epoch would never be reached if epochs
    /// were short.
    patience: Duration,
    /// When the leader last spoke, if it said that the output waits.
    held_at: Option<Duration>,
    /// Since when some host has been wanted for a look, and whether that is no longer than deliveries wait.
    wanted_since: Option<(Duration, bool)>,
    objection: Option<String>,
    /// When that came, and whether it is still kept back. A lone member's failure does not end a host that
    /// has yet to join, so that one gets a moment to.
    objected_at: Option<(Duration, bool)>,
}

/// What it needs of the host.
#[derive(Clone)]
pub(super) struct Means {
    pub witness: Arc<Witness>,
    pub events: Events,
    pub console: Console,
    pub suspect_after: Duration,
    /// Whether the user has named several hosts.
    pub has_company: bool,
    /// Whether the job runs a user's own code.
    pub is_watching: bool,
}

/// What has come of asking one host.
pub(super) struct Answer {
    launch: u64,
    host: SocketAddr,
    is_about_uses: bool,
    look: Result<(Look, Verdict), Unanswered>,
}

impl LateLooks {
    /// For an `epoch` that this host leads. It goes on from the `last`, if that was of the same launch.
    pub fn lead(last: Option<Self>, epoch: &Arc<EpochRecord>, means: &Means) -> Self {
        let EpochRecord { launch, view, .. } = &**epoch;
        let fresh = || Self {
            epoch: Arc::clone(epoch),
            means: means.clone(),
            hosts: BTreeMap::new(),
            announced: BTreeSet::new(),
            heard: launch.mounts.iter().copied().collect(),
            unstarted: launch.unstarted.iter().copied().collect(),
            known: Vec::from_iter(launch.signature),
            again: None,
            asked_about_uses: BTreeSet::new(),
            unfit: BTreeMap::new(),
            lacking: BTreeMap::new(),
            tried: BTreeSet::new(),
            looking: BTreeMap::new(),
            failures: BTreeMap::new(),
            confirmers: launch.lone_planner.map(|_| Vec::new()),
            patience: means.suspect_after.max(OUTAGE),
            held_at: None,
            wanted_since: None,
            objection: None,
            objected_at: None,
        };
        let mut looks = last.filter(|it| it.launch().id == launch.id).unwrap_or_else(fresh);
        looks.epoch = Arc::clone(epoch);
        view.excluded.iter().for_each(|it| looks.meet(it.address, it.mounts));
        looks.tried.extend(view.excluded.iter().map(|it| it.address));
        view.hosts.iter().for_each(|it| looks.meet(it.address, it.mounts));
        looks
    }

    /// Takes the hosts that are applying to join, and asks any host that is due.
    pub fn poll<'a>(&mut self, applicants: impl Iterator<Item = &'a Host>, now: Duration) {
        let waiting = applicants.inspect(|host| self.meet(host.address, host.mounts)).count();
        let at = self.objected_at.map_or(now, |(at, _)| at);
        let is_kept_back = waiting > 0 && self.epoch.view.hosts.len() == 1 && now < at + GRACE;
        self.objected_at = self.objection.is_some().then_some((at, is_kept_back));
        let since = self.wanted_since.map_or(now, |(since, _)| since);
        let is_recent = now < since + self.means.suspect_after.max(OUTAGE);
        let is_any_wanted = self.wanted().next().is_some();
        self.wanted_since = is_any_wanted.then_some((since, is_recent));
        // A host that hangs is not given up, but another with its mounts is asked as well.
        let is_prompt = |(_, since): &(&SocketAddr, &Duration)| now < **since + OUTAGE;
        let prompt = self.looking.iter().filter(is_prompt).filter_map(|(it, _)| self.hosts.get(it));
        let mut covered = BTreeSet::from_iter(prompt.copied());
        let is_free = |host: &SocketAddr| {
            !self.looking.contains_key(host) && self.failures.get(host).is_none_or(|it| now >= it.1)
        };
        let room = AT_ONCE.saturating_sub(covered.len());
        let due = self.wanted().filter(|(host, mounts)| is_free(host) && covered.insert(*mounts));
        for (host, mounts) in Vec::from_iter(due.take(room)) {
            self.looking.insert(host, now);
            self.ask(host, mounts);
        }
    }

    pub fn handle_answer(&mut self, answer: Answer, now: Duration) {
        let Answer { launch, host, is_about_uses, look } = answer;
        if launch != self.launch().id {
            return;
        }
        let took = self.looking.remove(&host).map_or(Duration::ZERO, |since| now - since);
        match look {
            // If it has failed, the leader goes by its table.
            Ok(_) if is_about_uses => self.asked_about_uses.extend(self.hosts.get(&host)),
            Ok((look, Verdict::Disputed)) => self.objection = Some(self.describe(&[(host, look)])),
            Ok((look, verdict))
                if look.names.is_whole && (self.confirmers.is_none() || look.outcome.is_some()) =>
            {
                self.handle_look(host, look, verdict);
            }
            // It has another state folder, and so cannot compare its names.
            Ok((look @ Look { outcome: Some(Outcome::Elsewhere(_)), .. }, _))
                if self.is_confirmer(host) =>
            {
                self.confirmers.iter_mut().for_each(|it| it.push((host, look.clone())));
            }
            failure => {
                match failure {
                    Err(Unanswered::Gone) => drop(self.hosts.remove(&host)),
                    Err(Unanswered::Stranger) => self.forget(host),
                    _ => {}
                }
                let (count, next) = self.failures.entry(host).or_default();
                (*next, *count) = (now + POLL.after(*count).max(REST * took), *count + 1);
            }
        }
        if !self.wanted().any(|(host, _)| self.is_confirmer(host)) {
            self.object_to_lone_plan();
        }
    }

    /// Takes the leader's word on whether the output waits.
    pub fn handle_leader(&mut self, is_output_held: bool, now: Duration) {
        let before = std::mem::replace(&mut self.held_at, is_output_held.then_some(now));
        if !is_output_held || self.patience.is_zero() || self.objection.is_some() {
            return;
        }
        // A longer gap is a new epoch, or a pause of this host.
        let waited = before.map_or(Duration::ZERO, |before| (now - before).min(ROUND));
        self.patience = self.patience.saturating_sub(waited);
        // The mount of a barren folder may have come since, and on some hosts alone.
        if self.again.is_none() {
            let is_due = self.barren_folder().is_some() && self.announced.len() > 1;
            self.again = Some(if is_due { self.heard.clone() } else { BTreeSet::new() });
            self.known.retain(|_| !is_due);
        }
        let is_alone = self.confirmers.as_ref().is_some_and(Vec::is_empty);
        let is_waiting = self.wanted().next().is_some() || !is_alone && !self.unstarted.is_empty();
        if is_waiting && !self.patience.is_zero() {
            return;
        }
        self.object_to_lone_plan();
        match self.barren_folder() {
            Some(folder) if !self.has_heard_all() => {
                let who = if is_alone { "no second host" } else { "not every host" };
                self.objection.get_or_insert(format!(
                    "there is no input in {folder}, which may be for want of a mount, and {who} has \
                     looked there. The work is saved. Run the same command on hosts that can all look, \
                     or remove that folder"
                ));
            }
            _ if is_waiting => self.means.console.warn(UNHEARD.into()),
            _ => {}
        }
        self.patience = Duration::ZERO;
    }

    /// The members that lack some input. They would only fail their tasks.
    pub fn exclusions(&self) -> Vec<Exclusion> {
        let members = self.epoch.view.hosts.iter().filter(|it| !self.tried.contains(&it.address));
        let exclusion = |host: &Host| {
            let reason = self.unfit.get(&host.address).or(self.lacking.get(&host.mounts))?;
            Some(Exclusion::for_plan(host, reason.clone()))
        };
        members.filter_map(exclusion).collect()
    }

    /// Whether deliveries are to wait, since the output would if it were due now.
    pub fn holds_deliveries(&self) -> bool {
        let is_patient = self.wanted_since.is_none_or(|(_, is_recent)| is_recent);
        self.barren_folder().is_some() && !self.has_heard_all()
            || is_patient && self.wanted().next().is_some()
            || self.objection.is_some()
    }

    /// Whether the output is to wait.
    pub fn is_incomplete(&self) -> bool {
        let may_lack_a_mount = self.barren_folder().is_some() || self.may_differ_in_uses();
        !self.patience.is_zero() && (may_lack_a_mount || self.wanted().next().is_some())
            || self.objection.is_some()
    }

    /// How the launch is to end, if it must not go on.
    pub fn objection(&self) -> Option<Halt> {
        let is_due = self.objected_at.is_none_or(|(_, is_kept_back)| !is_kept_back);
        self.objection.clone().filter(|_| is_due).map(Halt::Failed)
    }

    fn has_heard_all(&self) -> bool {
        !self.confirmers.as_ref().is_some_and(Vec::is_empty)
            && self.announced.is_subset(&self.heard)
            && self.unstarted.is_empty()
    }

    fn may_differ_in_uses(&self) -> bool {
        self.means.is_watching && self.announced.len() > 1
    }

    fn launch(&self) -> &Launch {
        &self.epoch.launch
    }

    fn barren_folder(&self) -> Option<String> {
        self.launch().barren_folder.clone().filter(|_| self.means.has_company)
    }

    fn meet(&mut self, host: SocketAddr, mounts: Mounts) {
        self.hosts.insert(host, mounts);
        self.announced.insert(mounts);
        self.unstarted.remove(&host);
        if self.launch().roots.is_empty() {
            // The command names every input, so no host can find another.
            self.heard.insert(mounts);
        }
    }

    /// For a host that was never this job's, so that its mounts need not be heard.
    fn forget(&mut self, host: SocketAddr) {
        if let Some(mounts) = self.hosts.remove(&host)
            && !self.hosts.values().any(|&other| other == mounts)
        {
            self.announced.remove(&mounts);
        }
    }

    /// The hosts whose answer would tell something.
    fn wanted(&self) -> impl Iterator<Item = (SocketAddr, Mounts)> {
        let asks_about_uses = self.again.is_some() && self.may_differ_in_uses();
        let may_be_any = self.objection.is_none()
            && (asks_about_uses
                || self.again.as_ref().is_some_and(|it| !it.is_empty())
                || self.confirmers.is_some()
                || !self.announced.is_subset(&self.heard));
        let hosts = may_be_any.then_some(&self.hosts).into_iter().flatten();
        hosts.map(|(&host, &mounts)| (host, mounts)).filter(move |&(host, mounts)| {
            self.is_to_look(host, mounts)
                || asks_about_uses && !self.asked_about_uses.contains(&mounts)
        })
    }

    /// Whether a host is to look for inputs.
    fn is_to_look(&self, host: SocketAddr, mounts: Mounts) -> bool {
        !self.heard.contains(&mounts)
            || self.again.as_ref().is_some_and(|it| it.contains(&mounts))
            || self.is_confirmer(host)
    }

    /// Whether a host is to say what it makes of a lone planner's plan.
    fn is_confirmer(&self, host: SocketAddr) -> bool {
        self.confirmers.as_ref().is_some_and(|answered| {
            answered.len() < SECONDERS
                && self.launch().lone_planner != Some(host)
                && answered.iter().all(|(other, _)| *other != host)
        })
    }

    fn handle_look(&mut self, host: SocketAddr, look: Look, verdict: Verdict) {
        if let Some(mounts) = self.hosts.get(&host) {
            self.heard.insert(*mounts);
            if verdict == Verdict::Lacking && !self.epoch.launch.mounts.contains(mounts) {
                self.lacking
                    .insert(*mounts, format!("host {}, with the same mounts, {look}", host.ip()));
            }
            self.again.iter_mut().for_each(|again| _ = again.remove(mounts));
        }
        if verdict == Verdict::Alike && self.known.len() < MOST_KNOWN {
            self.known.extend(look.signature.filter(|it| !self.known.contains(it)));
        }
        if verdict == Verdict::Lacking {
            self.unfit.insert(host, format!("unlike other hosts, it {look}"));
        }
        if !look.names.more.is_empty() {
            self.means.console.warn(format!(
                "warning: the job does not read {}, which came after it was started",
                look.names.more
            ));
        }
        if self.is_confirmer(host) && look.confirms(&self.launch().sight) {
            self.confirmers = None;
        } else if self.is_confirmer(host) {
            self.confirmers.iter_mut().for_each(|it| it.push((host, look.clone())));
        }
    }

    /// A lone planner may have had old copies of the inputs, or of the job's own folders. A host that only
    /// lacks some file does not show that.
    fn object_to_lone_plan(&mut self) {
        let differs = |(_, look): &(_, Look)| match look.outcome {
            Some(Outcome::Plan(_)) => look.names.less.is_empty(),
            Some(Outcome::Elsewhere(_)) => true,
            _ => false,
        };
        if let Some(looks) = self.confirmers.as_ref().filter(|it| it.iter().any(differs)) {
            self.objection = Some(self.describe(looks));
        }
    }

    fn describe(&self, looks: &[(SocketAddr, Look)]) -> String {
        let Launch { sight, lone_planner, .. } = self.launch();
        let planner = match lone_planner {
            Some(host) => format!("host {} has planned alone", host.ip()),
            None => "the first hosts have planned".to_owned(),
        };
        let looks = looks.iter().map(|(host, look)| (*host, look));
        describe_dispute(&format!("{planner}, with {}", sight.summary), looks)
    }

    fn ask(&self, host: SocketAddr, mounts: Mounts) {
        let Means { witness, events, .. } = self.means.clone();
        let (launch, is_lone) = (self.launch().id, self.confirmers.is_some());
        let is_about_uses = !self.is_to_look(host, mounts);
        let (question, topic) = match is_about_uses {
            true => (Question::Used { launch }, launch),
            false => {
                (Question::about(self.launch(), is_lone, self.known.clone()), self.launch().names)
            }
        };
        let is_news = is_about_uses || !self.heard.contains(&mounts);
        // A member with mounts that were heard at the launch, and if possible with others than this host's.
        let members = self.epoch.view.hosts.iter();
        let controls =
            members.filter(|it| it.address != host && self.launch().mounts.contains(&it.mounts));
        let control = controls.min_by_key(|it| it.mounts == mounts).map(|it| it.address);
        task::spawn(async move {
            let ask = async {
                let (look, verdict) =
                    asking::ask(&witness, host, question, control, is_lone).await?;
                if is_news && verdict != Verdict::Disputed && look.has_seen_all_it_may() {
                    asking::note_heard(&witness, topic, mounts).await?;
                }
                Ok((look, verdict))
            };
            let answer = Answer { launch, host, is_about_uses, look: ask.await };
            let _ = events.send(Event::Looked(Box::new(answer)));
        });
    }
}
