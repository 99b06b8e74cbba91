//! Teams: the nodes that take some groups through their waves, on links of their own.
//!
//! ```text
//!   at home on some nodes --> wave of stage 1 --> wave of stage 2 --> ready --> in a record
//!             ^                     |                   |
//!             +--- a lost member ---+-------------------+--- an error --> left to the team of all
//!                  or too few
//! ```
//!
//! A team waits for no other node, and no other waits for it. A lost member costs it the wave under way. The others keep
//! their tasks, and a new team is [formed](super::forming).
//!
//! What needs most nodes goes to the *team of all*, as does a job without groups. No other is at work beside that. So
//! only it may cut a group, and only its errors lead to repairs and to blame. If it keeps losing members, its pairs are
//! saved, and ever fewer nodes take them from storage.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, time::Duration};

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;

use super::{
    Coordinator,
    activity::Activity,
    audit_failed,
    pacing::{CROWDED, Load},
    placement::Placement,
    wave::{Next, Wave},
};
use crate::{
    members::{Members, Renumbering},
    message::{
        answer::{Answer, Answers},
        orders::Step,
        team::{Company, TeamId, TeamOrder, TeamReport, TeamStep},
    },
    saved::{
        files::{Change, Reduced},
        manifest::{Manifest, ManifestId},
    },
};

/// A group is left to all nodes once so many losses have cut off its team. It may take too long for the time
/// between two losses, or be what takes its hosts down. A team of several hosts is lost more often by chance, and gets
/// twice as many tries if the cluster can spare so many hosts.
const CUT_OFFS: u32 = 3;

/// The teams of one epoch.
#[derive(Default)]
pub struct Teams {
    /// Whether the job and the cluster are such that there may be any but that of all.
    pub are_possible: bool,
    /// See [`Coordinator::expect_commands`].
    pub expects_commands: bool,
    at_work: BTreeMap<TeamId, Team>,
    /// The last order for the team of all, while that is between two waves. It keeps its links until another team starts.
    resting: Option<TeamOrder>,
    /// Results for the next record.
    ready: Vec<Reduced>,
    /// The nodes of their teams.
    ready_ranks: RangeSet,
    /// Whether any of those has been lost since.
    has_results_of_the_lost: bool,
    /// When the first of them came.
    ready_since: Duration,
    /// The nodes and the groups of the results that are being committed.
    committing: (RangeSet, RangeSet),
    last_id: TeamId,
    /// When some last started together.
    pub last_round: Duration,
    /// Whether no more are to start before all nodes have done what is waiting for them.
    pub has_had_turn: bool,
    /// For the next orders.
    orders: Vec<TeamOrder>,
    /// The ranks that did not answer in the last report, or could not work yet.
    pub silent: RangeSet,
    /// The groups of those that have met trouble.
    failed: RangeSet,
    /// For each group whose team has ended without a result: how many nodes the next is to have at least.
    next_sizes: BTreeMap<(Stage, u64), u64>,
    /// For the nodes that are added to a home.
    pub placement: Placement,
    pub history: History,
}

/// What a leader remembers of the teams of its earlier epochs.
#[derive(Clone, Default)]
pub struct History {
    pub has_led: bool,
    /// For each group whose team has been cut off: how many of its tries it has used, in halves.
    cut_off: BTreeMap<u64, u32>,
    given_up: RangeSet,
}

struct Team {
    ranks: RangeSet,
    /// The same nodes, by their places in it.
    members: Members,
    company: Company,
    wave: Wave,
    /// The latest that it has been ordered to take.
    step: TeamStep,
    since: Duration,
    /// That of its first wave, once the survey has told.
    load: Option<Load>,
    /// Its results so far. They wait for the last, so that no group is left between two stages by the end of an epoch.
    results: Vec<Reduced>,
}

impl History {
    /// The groups that are to have no more teams.
    pub fn given_up(&self) -> &RangeSet {
        &self.given_up
    }

    fn handle_cut_off(&mut self, team: &Team, all: &Members) {
        let is_likely_chance = team.members.hosts().len() > 1 && all.are_few(2 * CUT_OFFS as usize);
        for group in team.wave.groups().iter() {
            let used = self.cut_off.entry(group).or_default();
            *used += if is_likely_chance { 1 } else { 2 };
            if *used >= 2 * CUT_OFFS {
                self.given_up.add(&group.into());
            }
        }
    }
}

impl Teams {
    /// Whether all that any team has made is in the ledger.
    pub fn is_empty(&self) -> bool {
        self.at_work.is_empty() && self.ready.is_empty() && self.committing.1.is_empty()
    }

    /// Those that teams have, until their results are in the ledger.
    pub fn groups(&self) -> RangeSet {
        let at_work = self
            .at_work
            .values()
            .flat_map(|team| team.results.iter().map(|it| &it.groups).chain([team.wave.groups()]));
        at_work.chain(self.ready.iter().map(|it| &it.groups)).chain([&self.committing.1]).collect()
    }

    /// The groups of the teams that have started since some time.
    pub fn groups_begun_since(&self, time: Duration) -> RangeSet {
        let late = self.at_work.values().filter(|team| team.since < time);
        self.groups().minus(&late.map(|team| team.wave.groups()).collect())
    }

    /// The nodes that are reducing while others are not.
    pub fn ranks_at_work(&self) -> RangeSet {
        let teams = self.at_work.values().filter(|team| team.company == Company::AmongOthers);
        teams.map(|team| &team.ranks).collect()
    }

    /// The members of the team of all and its wave, if it is at work.
    pub fn of_all(&self) -> Option<(&Members, &Wave)> {
        let (_, team) = self.at_work.first_key_value()?;
        (team.company == Company::Alone).then_some((&team.members, &team.wave))
    }

    pub fn wave_of_all(&self) -> Option<&Wave> {
        Some(self.of_all()?.1)
    }

    /// The nodes whose memory a team's result will soon free.
    pub fn relieved(&self) -> RangeSet {
        self.ranks_at_work().plus(&self.ready_ranks).plus(&self.committing.0)
    }

    /// The groups that have had a team in a `stage`, and need another.
    pub fn tried_in(&self, stage: Stage) -> RangeSet {
        let tried = self.next_sizes.range((stage, 0)..=(stage, u64::MAX));
        tried.map(|(&(_, group), _)| group..group + 1).collect()
    }

    /// How many nodes a group's team needs, as far as earlier ones have shown.
    pub fn least_size(&self, stage: Stage, group: u64) -> u64 {
        self.next_sizes.get(&(stage, group)).copied().unwrap_or(1)
    }

    pub fn handle_commit(&mut self) {
        self.committing = Default::default();
    }

    pub fn poll_orders(&mut self) -> Vec<TeamOrder> {
        mem::take(&mut self.orders)
    }

    /// In a few words, unless none is at work.
    pub fn describe(&self, nodes: u32) -> Option<String> {
        if let Some((members, wave)) = self.of_all() {
            return Some(wave.describe(members.nodes()));
        }
        let (teams, count) = (self.at_work.len() as u64, self.ranks_at_work().len());
        let how = match teams {
            0 => return None,
            _ if teams == count => "each by itself".to_owned(),
            1 => "as one team".to_owned(),
            _ => format!("in {teams} teams"),
        };
        Some(format!("reducing on {count} of {nodes} nodes, {how}"))
    }

    /// Whether a result that is ready is of a node that has been lost since.
    pub fn has_results_of_the_lost(&self) -> bool {
        self.has_results_of_the_lost
    }

    /// The groups that are to have no more teams.
    pub fn left_to_all(&self) -> RangeSet {
        self.history.given_up().plus(&self.failed)
    }

    /// Orders the first `step` of a team's `wave`.
    pub fn start(
        &mut self,
        (ranks, members, company): (RangeSet, Members, Company),
        (wave, step): (Wave, Step),
        now: Duration,
    ) {
        let resting = self.resting.take_if(|it| (it.company, &it.ranks) == (company, &ranks));
        let (id, taken) = match resting {
            Some(TeamOrder { team, step: Some(last), .. }) => (team, last.serial),
            _ => (self.next_id(), 0),
        };
        self.has_had_turn &= company == Company::AmongOthers;
        let (step, load, results) = (TeamStep { serial: taken + 1, step }, None, Vec::new());
        let team = Team { ranks, members, company, wave, step, since: now, load, results };
        self.orders.push(team.order(id));
        self.at_work.insert(id, team);
    }

    /// Orders a `step` of all `members` that belongs to no wave, and gives the team that answers it.
    pub fn ask_all(&mut self, step: Step, members: &Members) -> TeamId {
        let (team, step) = (self.next_id(), Some(TeamStep { serial: 1, step }));
        let (ranks, company) = (members.rank_set(), Company::Alone);
        self.orders.push(TeamOrder { team, ranks, company, step });
        self.has_had_turn = false;
        team
    }

    fn next_id(&mut self) -> TeamId {
        self.end_rest();
        self.last_id.0 += 1;
        self.last_id
    }

    fn end_rest(&mut self) {
        self.orders.extend(self.resting.take().map(|order| TeamOrder { step: None, ..order }));
    }

    fn order(&mut self, id: TeamId, mut team: Team, step: Step) {
        team.step = TeamStep { serial: team.step.serial + 1, step };
        self.orders.push(team.order(id));
        self.at_work.insert(id, team);
    }

    /// Keeps what a team has made, and has its members close their links.
    fn disband(&mut self, id: TeamId, team: Team, now: Duration) {
        self.orders.push(TeamOrder { step: None, ..team.order(id) });
        self.make_ready(&team.ranks, team.results, now);
    }

    fn make_ready(&mut self, ranks: &RangeSet, results: Vec<Reduced>, now: Duration) {
        if self.ready.is_empty() {
            self.ready_since = now;
        }
        if !results.is_empty() {
            self.ready_ranks.add(ranks);
            self.ready.extend(results);
        }
    }
}

impl Team {
    fn order(&self, id: TeamId) -> TeamOrder {
        let (ranks, step) = (self.ranks.clone(), Some(self.step.clone()));
        TeamOrder { team: id, ranks, company: self.company, step }
    }
}

impl Coordinator {
    /// Takes what nodes say of their teams.
    pub(super) fn handle_team_report(&mut self, report: TeamReport, now: Duration) {
        for id in report.broken {
            self.dissolve(id, now);
        }
        for (step, answers) in report.answers {
            match self.activity {
                Activity::Teams => self.handle_team_answers(step, answers, now),
                _ => self.handle_opinions(step.0, answers, now),
            }
        }
    }

    /// Ends a team before its time.
    fn dissolve(&mut self, id: TeamId, now: Duration) {
        if let Some(team) = self.teams.at_work.remove(&id) {
            self.cut_off(&team, now);
            self.teams.disband(id, team, now);
        } else if self.teams.resting.as_ref().is_some_and(|it| it.team == id) {
            self.teams.end_rest();
        }
    }

    /// The same for the team of all, if it is at work.
    pub(super) fn dissolve_team_of_all(&mut self, now: Duration) {
        if self.teams.wave_of_all().is_some() {
            self.dissolve(self.teams.last_id, now);
        }
    }

    /// Has a wave whose reducers outlast `--save-every` make way for smaller ones.
    pub(super) fn end_a_late_wave(&mut self, now: Duration) {
        let wave = self.teams.wave_of_all();
        if let Some((load, time)) = wave.and_then(|it| it.load().zip(it.needless_time(now)))
            && self.levels.silent == 0
            && !self.is_stopping()
            && self.pacing.give_up_if_late(load, time)
        {
            self.dissolve_team_of_all(now);
        }
    }

    /// Takes answers to a team's step, and goes on once all its members have answered.
    fn handle_team_answers(&mut self, (id, serial): (TeamId, u32), more: Answers, now: Duration) {
        let Some(mut team) = self.teams.at_work.remove(&id) else { return };
        let more = (team.step.serial == serial).then_some(more);
        Answers::add(&mut team.wave.answers, more, now.as_nanos() as u64);
        let Some(sum) = Answers::take_if_over(&mut team.wave.answers, team.members.nodes()) else {
            self.teams.at_work.insert(id, team);
            return;
        };
        let is_alone = team.company == Company::Alone;
        let next = match sum {
            // Its members go on for now, since the judge must hear if they fail too.
            Answer::Failed(_) if is_alone => return self.handle_trouble(sum, now),
            Answer::Damaged(_) | Answer::BadGroups(_) if is_alone => {
                self.teams.disband(id, team, now);
                return self.handle_trouble(sum, now);
            }
            Answer::BadGroups(groups) => {
                self.handle_bad_groups(groups);
                return self.teams.disband(id, team, now);
            }
            Answer::Damaged(_) | Answer::Failed(_) => return self.give_up(id, team, now),
            answer => {
                team.wave.advance(answer, &self.ledger, &team.members, &mut self.next.write_id, now)
            }
        };
        team.load = team.load.or(team.wave.load());
        match next {
            Next::AuditFailed(what) => self.halt(audit_failed(what)),
            Next::Step(_) if team.wave.is_partial() && !is_alone => self.widen(id, team, now),
            Next::Step(step) if !team.wave.must_await_a_save() => self.teams.order(id, team, step),
            Next::Step(_) => {
                self.activity = Activity::AwaitingSave(None, team.wave.unsaved().clone());
                self.teams.disband(id, team, now);
            }
            Next::Commit(result) if !is_alone => self.go_on(id, team, *result, now),
            Next::Commit(result) => {
                self.commit_alone(&team.wave, result, now);
                self.teams.resting = Some(team.order(id));
            }
            Next::Ranges(plan, starts) => {
                let holder = |(key, place)| (key, team.members.node_at(place));
                self.start_held_ranges(*plan, starts.into_iter().map(holder).collect(), now);
                self.teams.resting = Some(team.order(id));
            }
        }
    }

    /// Has the next record take the `result` of the team of all. That of part of a group waits for its tasks.
    fn commit_alone(&mut self, wave: &Wave, result: Box<Reduced>, now: Duration) {
        if result.until.is_none() {
            self.health.suspicion = Default::default();
        }
        if let Some(load) = wave.load() {
            self.pacing.handle_wave_end(load, result.measures.planning, now);
        }
        self.handle_wave_result(&result, now);
        let change = Change::Reduced(result);
        self.activity = if wave.is_partial() {
            Activity::AwaitingSave(Some(change), wave.unsaved().clone())
        } else {
            self.commits.push(change);
            Activity::Idle
        };
    }

    /// Takes the `result` of a team's wave, and starts its next unless that was the last.
    fn go_on(&mut self, id: TeamId, mut team: Team, result: Reduced, now: Duration) {
        self.handle_wave_result(&result, now);
        let (shape, stage, groups) =
            (self.ledger.shape(), result.stage.next(), result.groups.clone());
        // No record names these pairs yet. Their node knows them by this id.
        let own = ManifestId { epoch: self.members.epoch(), write_id: result.write_id };
        let made = Manifest::encode(own, &result.saved_runs, &[], &[]).map(|(it, _)| it);
        groups.iter().for_each(|it| _ = self.teams.next_sizes.remove(&(result.stage, it)));
        team.results.push(result);
        let may_go_on = !self.is_stopping() && !self.teams.expects_commands;
        if shape.has_groups(stage) && !shape.is_last(stage) && may_go_on {
            let pairs = (&RangeSet::default(), made.as_slice());
            let step;
            (team.wave, step) = Wave::start(stage, groups, &self.ledger, pairs, &team.members, now);
            self.teams.order(id, team, step);
        } else {
            self.pacing.last_team_end = Some(now);
            if let Some(load) = team.load.filter(|load| load.stage == Stage::FIRST) {
                let alone = (team.members.nodes() == 1).then_some(load);
                self.pacing.handle_team_end(alone, now - team.since);
            }
            self.teams.disband(id, team, now);
        }
    }

    /// Has a group that its team has no room for wait for one that is twice as large.
    fn widen(&mut self, id: TeamId, team: Team, now: Duration) {
        let (size, largest) = (team.ranks.len(), self.members.largest_team());
        let Some(group) = team.wave.groups().first() else { return self.give_up(id, team, now) };
        let size = size.max(self.teams.least_size(team.wave.stage(), group));
        if size >= largest {
            return self.give_up(id, team, now);
        }
        self.teams.next_sizes.insert((team.wave.stage(), group), largest.min(2 * size));
        self.note_unfinished(&team);
        self.teams.disband(id, team, now);
    }

    /// Leaves the groups of a team's present wave to all nodes.
    fn give_up(&mut self, id: TeamId, team: Team, now: Duration) {
        self.map.scheduler.homes.spread(team.wave.groups());
        self.teams.failed.add(team.wave.groups());
        self.teams.has_had_turn = true;
        self.teams.disband(id, team, now);
    }

    /// Has the next record take the results that are ready, unless more are worth a short wait.
    pub(super) fn commit_teams(&mut self, now: Duration) {
        if !matches!(self.activity, Activity::Teams) || self.commits.is_taken() {
            return;
        }
        let is_ending = self.is_stopping() || self.health.needs_an_epoch();
        // Only a record frees the memory of a team's tasks.
        if is_ending || self.levels.fullest >= CROWDED {
            let at_work = self.teams.at_work.values_mut().filter(|it| !it.results.is_empty());
            let so_far = at_work.map(|it| (it.ranks.clone(), mem::take(&mut it.results)));
            for (ranks, results) in Vec::from_iter(so_far) {
                self.teams.make_ready(&ranks, results, now);
            }
        }
        let teams = &mut self.teams;
        if is_ending
            || teams.at_work.is_empty()
            || now >= teams.ready_since + self.pacing.linger(now)
        {
            teams.committing.0.add(&mem::take(&mut teams.ready_ranks));
            teams.committing.1.add(&teams.ready.iter().map(|it| &it.groups).collect());
            teams.has_results_of_the_lost = false;
            let mut by_stage = BTreeMap::<_, Vec<_>>::new();
            teams.ready.drain(..).for_each(|it| by_stage.entry(it.stage).or_default().push(it));
            for result in by_stage.into_values().filter_map(Reduced::of_teams) {
                self.commits.push(Change::Reduced(Box::new(result)));
            }
        }
        if teams.is_empty() {
            self.activity = Activity::Idle;
        }
    }

    /// Ends the epoch, and with it the teams that are at work.
    pub(super) fn retire_teams(&mut self, now: Duration) -> History {
        mem::take(&mut self.teams.at_work).values().for_each(|team| self.cut_off(team, now));
        History { has_led: true, ..self.teams.history.clone() }
    }

    /// Keeps the teams all of whose nodes the `next` view has. Their steps and answers may have been lost on the way, so
    /// each is told its step again, and each member answers again. A node that is told none leaves its team.
    pub(super) fn revise_teams(&mut self, ranks: &Renumbering, next: &Members, now: Duration) {
        let ready = ranks.of_all(&self.teams.ready_ranks);
        self.teams.has_results_of_the_lost |= ready.len() < self.teams.ready_ranks.len();
        self.teams.ready_ranks = ready;
        (self.teams.orders, self.teams.resting) = Default::default();
        for (id, mut team) in mem::take(&mut self.teams.at_work) {
            let kept = ranks.of_all(&team.ranks);
            let is_whole = next.nodes_at(&kept).eq(team.members.node_ids());
            // A node may get its orders before its tasks are accepted again, and could then not survey those.
            let must_survey = team.load.is_none() && team.wave.frees_memory();
            if is_whole && !must_survey {
                (team.ranks, team.wave.answers) = (kept, None);
                self.teams.orders.push(team.order(id));
                self.teams.at_work.insert(id, team);
            } else {
                self.cut_off(&team, now);
                self.teams.has_results_of_the_lost |= !team.results.is_empty();
                self.teams.make_ready(&kept, team.results, now);
            }
        }
        let teams = &mut self.teams;
        teams.committing.0 = ranks.of_all(&teams.committing.0);
        teams.history.has_led = true;
    }

    /// Learns from a team that will never end.
    fn cut_off(&mut self, team: &Team, now: Duration) {
        self.litter.files.extend(team.wave.files());
        if team.company == Company::Alone {
            self.litter.packs.extend(team.wave.write_id());
            // If the only stage's shuffle has failed or stalled, only another can show which host is at fault.
            let stage = team.wave.stage();
            self.ranges.has_lost_a_shuffle |= self.ledger.shape().is_last(stage)
                && !(stage == Stage::FIRST && self.health.is_renewing());
            team.wave.load().into_iter().for_each(|it| self.pacing.handle_wave_cut_off(it, now));
            return;
        }
        self.note_unfinished(team);
        // One that has yet to be surveyed says nothing of its groups, and a silent one nothing of its speed.
        let Some(load) = team.load else { return };
        let is_telling = team.members.nodes() == 1 && !self.teams.silent.meets(&team.ranks);
        if load.stage == Stage::FIRST && is_telling {
            self.pacing.handle_team_cut_off(load, now - team.since, now);
        }
        self.teams.history.handle_cut_off(team, &self.members);
        self.map.scheduler.homes.spread(self.teams.history.given_up());
    }

    /// Has the groups that a team leaves between two stages become [strays](super::strays).
    fn note_unfinished(&mut self, team: &Team) {
        let stage = team.wave.stage();
        for group in team.wave.groups().iter().filter(|_| stage != Stage::FIRST) {
            self.teams.next_sizes.entry((stage, group)).or_insert(1);
        }
    }
}
