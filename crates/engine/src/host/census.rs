//! Makes sure that no live host sees inputs which the job has missed.
//!
//! A host that cannot plan or list, for whatever reason, has no say in the votes on the inputs. Yet it
//! may be the only one with some mount. So the leader's host has one host [count](Count) the inputs for
//! each table of mounts, be it a member, excluded, or waiting to join. If it finds more than most of a few
//! members do, the job stops. A table that more members have than any other is the measure, and is not asked.
//!
//! An error is no answer, and the output waits for one, within the [limit](super::latecomers) of all
//! such waits. Each table is asked again now and then, since a mount may have been away for a while.
//! Thousands of hosts may all differ, though, so [rare](Rare) tables are asked once, within a budget.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use logstep_api::Setting;
use logstep_collective::view::{Mounts, Trial, View};
use logstep_io::{
    task::{self, JoinSet},
    time::{Instant, timeout},
};
use logstep_protocol::{
    ballot::{Electorate, MOST_ENVOYS},
    dispute::{Claim, Find},
    message::record::{EpochRecord, Halt},
};
use logstep_timing::{Backoff, FOR_EVER, OVERDUE, SECOND_OPINION, TRIALS, UNSEEN};
use tokio::sync::Mutex;

use super::{
    event::{Event, Events},
    witness::{Counted, Witness},
};
use crate::launch::count::Count;

/// So many members count too, if a host finds more than they are known to.
const CONTROLS: usize = 3;

/// So often a difference must show again before the job stops, since files may come and go.
const RECOUNTS: usize = 3;

/// How long a count is awaited, by how many have been overdue. The inputs may simply be many.
const PATIENCE: Backoff = Backoff { first: SECOND_OPINION, factor: 10, limit: FOR_EVER };

/// A host that is asked again spends at most one part in so many of its time counting.
const REST: u32 = 10;

/// For how long the hosts of rare tables may count, taken together.
const RARE_BUDGET: Duration = SECOND_OPINION.saturating_mul(MOST_ENVOYS as u32);

/// The census of one launch.
pub(super) struct Census {
    launch: u64,
    me: SocketAddr,
    input_options: Vec<Setting>,
    /// The hosts of the latest epoch that may be asked, by their mounts.
    hosts: ByTable,
    rare: Rare,
    /// Its first members, in the order in which they vote.
    voters: Vec<(SocketAddr, Mounts)>,
    /// The tables whose hosts have voted on the plan.
    planners: Vec<Mounts>,
    /// Hosts that have turned out not to be running the command.
    gone: BTreeSet<SocketAddr>,
    tables: BTreeMap<Mounts, Table>,
    /// What a member has lately been seen to have. A host that finds no more needs no controls.
    usual: Arc<Mutex<Count>>,
    objection: Option<Objection>,
    witness: Arc<Witness>,
    events: Events,
}

type ByTable = BTreeMap<Mounts, Vec<Candidate>>;

/// The tables that are not among the commonest, and have yet to be heard.
struct Rare {
    waiting: ByTable,
    /// The few whose turn it is. They are among the census's `hosts` meanwhile.
    in_turn: BTreeSet<Mounts>,
    spent: Duration,
}

#[derive(Clone)]
struct Candidate {
    address: SocketAddr,
    /// Why it is excluded, if it is.
    exclusion: Option<String>,
}

/// How far the census is with one table of mounts.
#[derive(Default)]
struct Table {
    is_heard: bool,
    is_being_asked: bool,
    /// No host is asked again before then.
    rests_until: Duration,
    asked: u32,
    overdue: u32,
}

/// What has come of asking one host.
pub(super) struct Answer {
    launch: u64,
    mounts: Mounts,
    took: Duration,
    outcome: Outcome,
}

enum Outcome {
    NothingMore,
    More(Objection),
    Gone(SocketAddr),
    Failed,
    Overdue,
}

/// What the controls make of one host's count.
enum Comparison {
    /// Some member has all of it, and no more lack any.
    Covered,
    /// These are most of those that have answered, and lack some of it.
    Short(Vec<(SocketAddr, Count)>),
    Unknown(Outcome),
}

struct Objection {
    halt: Halt,
    /// The members that have found less.
    controls: Vec<SocketAddr>,
}

/// One host's count, and the controls that it may take.
struct Inquiry {
    me: SocketAddr,
    host: Candidate,
    controls: Vec<SocketAddr>,
    /// Whether this count is the measure for later ones, and takes no controls.
    is_measure: bool,
    patience: Duration,
    input_options: Vec<Setting>,
    usual: Arc<Mutex<Count>>,
    witness: Arc<Witness>,
}

impl Census {
    /// Takes an epoch that this host leads, and its census of the last that it has led.
    pub fn for_epoch(
        earlier: Option<Self>,
        EpochRecord { view, launch, .. }: &EpochRecord,
        witness: Arc<Witness>,
        events: Events,
    ) -> Self {
        let earlier = earlier.filter(|it| it.launch == launch.id);
        let (tables, usual, mut objection, spent) = earlier
            .map(|it| (it.tables, it.usual, it.objection, it.rare.spent))
            .unwrap_or_default();
        // A member that has since been outvoted on the inputs was no measure.
        let is_outvoted = |host: &SocketAddr| {
            let mut trials = view.excluded.iter().filter(|it| it.address == *host);
            trials.any(|it| matches!(it.trial, Trial::Plan | Trial::List { .. }))
        };
        objection.take_if(|it| it.controls.iter().any(is_outvoted));
        let electorate = Electorate::new(view.hosts.iter().map(|host| host.mounts));
        let voters = electorate.voters(0).map(|at| (view.hosts[at].address, view.hosts[at].mounts));
        let (hosts, mut waiting) = candidates(view, &electorate);
        waiting.retain(|mounts, _| !tables.get(mounts).is_some_and(|table| table.is_heard));
        Self {
            launch: launch.id,
            me: view.hosts[0].address,
            input_options: launch.input_options.clone(),
            hosts,
            rare: Rare { waiting, in_turn: BTreeSet::new(), spent },
            voters: voters.take(MOST_ENVOYS).collect(),
            planners: launch.mounts.clone(),
            gone: BTreeSet::new(),
            tables,
            usual,
            objection,
            witness,
            events,
        }
    }

    /// Takes a host that waits to join, and has other mounts than the members.
    pub fn handle_applicant(&mut self, address: SocketAddr, mounts: Mounts) {
        if self.hosts.len() < 4 * MOST_ENVOYS && self.voters.iter().all(|it| it.1 != mounts) {
            self.hosts.entry(mounts).or_insert(vec![Candidate { address, exclusion: None }]);
        }
    }

    /// Asks the hosts that are due. Each answer comes as an event, for [`Self::handle_answer`].
    pub fn poll(&mut self, now: Duration) {
        self.rotate_rare_tables();
        for (&mounts, hosts) in self.hosts.iter().filter(|_| self.objection.is_none()) {
            let table = self.tables.entry(mounts).or_default();
            if table.is_being_asked || now < table.rests_until {
                continue;
            }
            let mut in_turn = hosts.iter().filter(|it| !self.gone.contains(&it.address)).cycle();
            let Some(host) = in_turn.nth(table.asked as usize % hosts.len()) else { continue };
            let controls = self.voters.iter().filter(|(_, theirs)| *theirs != mounts);
            let controls = Vec::from_iter(controls.take(CONTROLS));
            // A latecomer may always have lacked inputs. Beside it, the first table is only held to its own count.
            let is_measure = !table.is_heard
                && self.voters.first().is_some_and(|first| first.1 == mounts)
                && self.planners.contains(&mounts)
                && controls.iter().any(|(_, theirs)| !self.planners.contains(theirs));
            let inquiry = Inquiry {
                me: self.me,
                host: host.clone(),
                controls: controls.iter().map(|&&(address, _)| address).collect(),
                is_measure,
                patience: PATIENCE.after(table.overdue),
                input_options: self.input_options.clone(),
                usual: Arc::clone(&self.usual),
                witness: Arc::clone(&self.witness),
            };
            table.is_being_asked = true;
            let (launch, events) = (self.launch, self.events.clone());
            task::spawn(async move {
                let began = Instant::now();
                let outcome = inquiry.run().await;
                let answer = Answer { launch, mounts, took: began.elapsed(), outcome };
                let _ = events.send(Event::Counted(answer));
            });
        }
    }

    fn rotate_rare_tables(&mut self) {
        let done = Vec::from_iter(self.rare.in_turn.iter().copied().filter(|it| !self.awaits(it)));
        for mounts in done {
            self.rare.in_turn.remove(&mounts);
            self.hosts.remove(&mounts);
        }
        while self.rare.in_turn.len() < MOST_ENVOYS
            && self.rare.spent < RARE_BUDGET
            && let Some((mounts, hosts)) = self.rare.waiting.pop_first()
        {
            self.rare.in_turn.insert(mounts);
            self.hosts.insert(mounts, hosts);
        }
    }

    pub fn handle_answer(&mut self, answer: Answer, now: Duration) {
        let table = self.tables.get_mut(&answer.mounts).filter(|_| answer.launch == self.launch);
        let Some(table) = table else { return };
        if self.rare.in_turn.contains(&answer.mounts) {
            self.rare.spent += answer.took;
        }
        let mut pause = TRIALS.after(table.asked);
        match answer.outcome {
            Outcome::NothingMore => {
                // An excluded host may be mended at any time. Members are asked ever more seldom.
                let mut hosts = self.hosts.get(&answer.mounts).into_iter().flatten();
                let is_excluded = hosts.any(|host| host.exclusion.is_some());
                let least = if is_excluded { pause } else { now.max(UNSEEN.limit) };
                (table.is_heard, pause) = (true, least.max(REST * answer.took));
            }
            Outcome::More(objection) => (table.is_heard, self.objection) = (false, Some(objection)),
            Outcome::Gone(host) => _ = self.gone.insert(host),
            Outcome::Failed => {}
            Outcome::Overdue => table.overdue += 1,
        }
        (table.is_being_asked, table.rests_until) = (false, now + pause);
        table.asked += 1;
    }

    /// Whether some table has yet to be heard.
    pub fn is_incomplete(&self) -> bool {
        self.hosts.keys().any(|mounts| self.awaits(mounts))
    }

    fn awaits(&self, mounts: &Mounts) -> bool {
        let mut hosts = self.hosts.get(mounts).into_iter().flatten();
        !self.tables.get(mounts).is_some_and(|table| table.is_heard)
            && hosts.any(|host| !self.gone.contains(&host.address))
    }

    /// How the launch is to end, if some host has found more than the members.
    pub fn objection(&self) -> Option<Halt> {
        self.objection.as_ref().map(|it| it.halt.clone())
    }
}

/// A few hosts for each of the members' commonest tables and the excluded hosts', and then the same for all
/// other tables. The first table has none, unless another is as common.
fn candidates(view: &View, electorate: &Electorate) -> (ByTable, ByTable) {
    let envoys = electorate.envoys(0, |_| true);
    let mut tables = Vec::from_iter(envoys.into_iter().map(|at| view.hosts[at].mounts));
    let members_with = |table| view.hosts.iter().filter(|it| it.mounts == table).count();
    let is_tied = tables.get(1).is_some_and(|&next| members_with(next) == members_with(tables[0]));
    let excluded = Electorate::new(view.excluded.iter().map(|it| it.mounts));
    tables.extend(excluded.envoys(0, |_| true).into_iter().map(|at| view.excluded[at].mounts));
    let members = view.hosts.iter().map(|it| (it.mounts, it.address, None));
    let all =
        members.chain(view.excluded.iter().map(|it| (it.mounts, it.address, Some(&it.reason))));
    let (mut common, mut rare) = (ByTable::new(), ByTable::new());
    for (table, address, why) in all.filter(|(table, ..)| is_tied || *table != tables[0]) {
        let kind = if tables.contains(&table) { &mut common } else { &mut rare };
        let hosts = kind.entry(table).or_default();
        if hosts.len() < MOST_ENVOYS {
            hosts.push(Candidate { address, exclusion: why.cloned() });
        }
    }
    (common, rare)
}

impl Inquiry {
    async fn run(self) -> Outcome {
        let count = match timeout(self.patience, self.ask(self.host.address)).await {
            Ok(Counted::Found(count)) => count,
            Ok(Counted::Gone) => return Outcome::Gone(self.host.address),
            Ok(Counted::Unknown) => return Outcome::Failed,
            Err(_) => return Outcome::Overdue,
        };
        // The lock has the members count for one table at a time, which mostly does for all.
        let mut usual = self.usual.lock().await;
        let outcome = if count.error.is_none() { Outcome::NothingMore } else { Outcome::Failed };
        if !count.exceeds(&usual) {
            return outcome;
        }
        let comparison =
            if self.is_measure { Comparison::Covered } else { self.hear_controls(&count).await };
        match comparison {
            Comparison::Covered => {
                // Not what the controls find. That may be more, and one of them has yet to answer for it.
                *usual = count;
                outcome
            }
            // The output does not wait for ever, so a difference stands unless it soon goes away.
            Comparison::Short(short) => match timeout(OVERDUE, self.goes_away(&short)).await {
                Ok(true) => Outcome::Failed,
                _ => Outcome::More(self.object(&count, &short)),
            },
            Comparison::Unknown(outcome) => outcome,
        }
    }

    /// Whether the host ceases to find more than the `short` controls, as they count in turns.
    async fn goes_away(&self, short: &[(SocketAddr, Count)]) -> bool {
        let mut short = short.to_vec();
        for _ in 0..RECOUNTS {
            let count = match self.ask(self.host.address).await {
                Counted::Found(count) if count.error.is_none() => count,
                _ => return false,
            };
            if short.iter().all(|(_, theirs)| !count.exceeds(theirs)) {
                return true;
            }
            short = match self.hear_controls(&count).await {
                Comparison::Covered => return true,
                Comparison::Short(short) => short,
                Comparison::Unknown(_) => return false,
            };
        }
        false
    }

    /// The controls count after the host that has found this `count`, so inputs that are added meanwhile
    /// do no harm.
    async fn hear_controls(&self, count: &Count) -> Comparison {
        let ask = |&host: &SocketAddr| {
            let counted = timeout(self.patience, self.ask(host));
            async move { (host, counted.await) }
        };
        let mut answers: JoinSet<_> = self.controls.iter().map(ask).collect();
        let (mut short, mut covering, mut no_answer) = (Vec::new(), 0, Outcome::Failed);
        while 2 * short.len() <= self.controls.len()
            && 2 * covering < self.controls.len()
            && let Some(answer) = answers.join_next().await
        {
            match answer {
                Ok((_, Ok(Counted::Found(theirs)))) if !count.exceeds(&theirs) => {
                    covering += 1;
                }
                Ok((host, Ok(Counted::Found(theirs)))) if theirs.error.is_none() => {
                    short.push((host, theirs));
                }
                Ok((_, Err(_))) => no_answer = Outcome::Overdue,
                _ => {}
            }
        }
        match covering {
            _ if short.len() > covering => Comparison::Short(short),
            0 => Comparison::Unknown(no_answer),
            _ => Comparison::Covered,
        }
    }

    fn ask(&self, host: SocketAddr) -> impl Future<Output = Counted> + Send + use<> {
        let (witness, input_options) = (Arc::clone(&self.witness), self.input_options.clone());
        let is_here = host == self.me;
        async move {
            match is_here {
                true => witness.count_here(input_options).await,
                false => witness.count(host, input_options).await,
            }
        }
    }

    fn object(&self, count: &Count, short: &[(SocketAddr, Count)]) -> Objection {
        let Candidate { address: finder, exclusion } = self.host.clone();
        let views = short.iter().map(|(host, it)| format!("\n  on host {}: {it}", host.ip()));
        let is_more = short.iter().any(|(_, it)| count.inputs.bytes > it.inputs.bytes);
        let where_more = if is_more { "" } else { ", but more in some folder" };
        let cause = format!(
            "the hosts see different files in the folders or patterns of the inputs:{}\n  on host {}: \
             {count}{where_more}{}\nCheck their mounts, and that no input is being written. Then run the same \
             command again.",
            String::from_iter(views),
            finder.ip(),
            exclusion.map(|why| format!(". It is excluded: {why}")).unwrap_or_default()
        );
        let found = Find::Count(count.inputs);
        Objection {
            halt: Halt::Disputed { cause, claims: vec![Claim { finder, found }] },
            controls: short.iter().map(|&(host, _)| host).collect(),
        }
    }
}
