//! Teams, side by side: each takes its own groups through every stage that reduces groups apart.
//!
//! ```text
//!   at home on a node --> wave of stage 1 --> wave of stage 2 --> ready --> in a record
//!                               |                   |
//!                               +--- any trouble ---+--> left to a wave of all nodes
//! ```
//!
//! A team is one node, the [home](super::homes) of its groups. Its waves are like any other, but it waits for no
//! other node, and no other waits for it. It does only what is simple: whole groups, none of whose tasks is saved, or else
//! [strays](super::strays), all of whose are.
//! Repairs, the cutting of a group and the blame for a failure are all left to waves of all nodes. No team is at
//! work during one of those, so they judge hosts and keys as if there were no teams.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;

use super::{
    Coordinator,
    activity::Activity,
    audit_failed,
    pacing::{CROWDED, Load},
    wave::{Next, Wave},
};
use crate::{
    members::{Members, Renumbering},
    message::{
        answer::{Answer, Answers},
        orders::Step,
        team::{TeamId, TeamStep},
    },
    saved::{
        files::{Change, Reduced},
        manifest::{Manifest, ManifestId},
    },
};

/// A group is left to all nodes once so many losses have cut its team off. It may take too long for the time
/// between two losses, or be what takes its hosts down.
const CUT_OFFS: usize = 3;

/// A leader that has led no view before knows nothing of those. While hosts keep being lost, it has teams only if
/// some have saved their work within so many epochs.
const RECENT_EPOCHS: u32 = 2;

/// The teams of one epoch.
#[derive(Default)]
pub struct Teams {
    /// Whether the job and the cluster are such that there may be any.
    pub are_possible: bool,
    at_work: BTreeMap<TeamId, Team>,
    /// Results for the next record, each with its team's node unless that is lost.
    ready: Vec<(Option<Rank>, Reduced)>,
    /// When the first of those came.
    ready_since: Duration,
    /// The nodes and the groups of the results that are being committed.
    committing: (RangeSet, RangeSet),
    last_id: TeamId,
    /// When some last started together.
    last_round: Duration,
    /// Whether no more are to start before all nodes have done what is waiting for them.
    has_had_turn: bool,
    /// For the next orders.
    steps: Vec<(Rank, TeamStep)>,
    /// The ranks that did not answer in the last report, or could not work yet.
    pub silent: RangeSet,
    /// The groups of those that have met trouble.
    failed: RangeSet,
    pub history: History,
}

/// What a leader remembers of the teams of its earlier epochs.
#[derive(Clone, Default)]
pub struct History {
    has_led: bool,
    /// The groups whose teams have been cut off at least once, at least twice, and so on.
    cut_off: [RangeSet; CUT_OFFS],
}

struct Team {
    rank: Rank,
    members: Members,
    wave: Wave,
    /// The latest that it has been ordered to take.
    step: Option<TeamStep>,
    since: Duration,
    /// That of its first wave, once the survey has told.
    load: Option<Load>,
    /// Its results so far. They wait for the last, so that no group is left between two stages by the end of an epoch.
    results: Vec<Reduced>,
}

impl History {
    /// The groups that are to have no more teams.
    pub fn given_up(&self) -> &RangeSet {
        &self.cut_off[CUT_OFFS - 1]
    }

    fn handle_cut_off(&mut self, groups: &RangeSet) {
        let mut again = groups.clone();
        for earlier in &mut self.cut_off {
            let next = earlier.within(&again);
            earlier.add(&mem::replace(&mut again, next));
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
        at_work
            .chain(self.ready.iter().map(|(_, it)| &it.groups))
            .chain([&self.committing.1])
            .collect()
    }

    /// The groups of the teams that have started since some time.
    pub fn groups_begun_since(&self, time: Duration) -> RangeSet {
        let late = self.at_work.values().filter(|team| team.since < time);
        self.groups().minus(&late.map(|team| team.wave.groups()).collect())
    }

    /// The nodes that are reducing.
    pub fn ranks_at_work(&self) -> RangeSet {
        rank_set(self.at_work.values().map(|team| team.rank))
    }

    /// The nodes whose memory a team's result will soon free.
    pub fn relieved(&self) -> RangeSet {
        let ready = rank_set(self.ready.iter().filter_map(|(rank, _)| *rank));
        self.ranks_at_work().plus(&ready).plus(&self.committing.0)
    }

    pub fn has_had_turn(&self) -> bool {
        self.has_had_turn
    }

    /// All nodes have begun something together.
    pub fn handle_turn_of_all(&mut self) {
        self.has_had_turn = false;
    }

    pub fn handle_commit(&mut self) {
        self.committing = Default::default();
    }

    pub fn poll_steps(&mut self) -> Vec<(Rank, TeamStep)> {
        mem::take(&mut self.steps)
    }

    /// In a few words, unless none is at work.
    pub fn describe(&self, nodes: u32) -> Option<String> {
        let count = self.at_work.len();
        (count > 0).then(|| format!("reducing on {count} of {nodes} nodes, each by itself"))
    }

    /// Whether a result that is ready is of a node that has been lost since.
    pub fn has_results_of_the_lost(&self) -> bool {
        self.ready.iter().any(|(rank, _)| rank.is_none())
    }

    /// The groups that are to have no more teams.
    pub fn left_to_all(&self) -> RangeSet {
        self.history.given_up().plus(&self.failed)
    }

    /// Orders the first `step` of a new team's `wave`.
    pub fn start(
        &mut self,
        (rank, members): (Rank, Members),
        (wave, step): (Wave, Step),
        now: Duration,
    ) {
        self.last_id.0 += 1;
        let team =
            Team { rank, members, wave, step: None, since: now, load: None, results: Vec::new() };
        self.order(self.last_id, team, step);
    }

    fn order(&mut self, id: TeamId, mut team: Team, step: Step) {
        let serial = team.step.as_ref().map_or(0, |it| it.serial) + 1;
        let step = team.step.insert(TeamStep { team: id, serial, answered: 0, step });
        self.steps.push((team.rank, step.clone()));
        self.at_work.insert(id, team);
    }

    fn make_ready(&mut self, rank: Rank, results: Vec<Reduced>, now: Duration) {
        if self.ready.is_empty() {
            self.ready_since = now;
        }
        self.ready.extend(results.into_iter().map(|it| (Some(rank), it)));
    }
}

impl Coordinator {
    /// The most input that a group with a home may have, unless none is to get one.
    pub(super) fn most_at_home(&self, now: Duration) -> Option<u64> {
        let Self { members, pacing, teams, ledger, .. } = self;
        let is_recent = |it: &Manifest| {
            !it.team_writes.is_empty()
                && it.id.epoch.0.saturating_add(RECENT_EPOCHS) >= members.epoch().0
        };
        let is_promising = || {
            teams.history.has_led
                || !pacing.are_teams_short_lived(now)
                || ledger.manifests(Stage::FIRST.next()).iter().rev().any(is_recent)
        };
        // A spill starts a little short of what a node holds.
        let memory = members.map_bytes() / 8 * 7;
        (teams.are_possible && is_promising())
            .then(|| pacing.most_for_one_node(members.threads_a_node(), memory, now))
    }

    /// If it is time, starts a team on each free node that is the home of complete groups. Says whether it is
    /// the turn of teams, and not of all nodes.
    pub(super) fn start_teams(&mut self, now: Duration) -> bool {
        if !self.may_start_teams(now) {
            return false;
        }
        let strays = self.start_strays(now);
        self.start_teams_at_home(&strays, now) || !strays.is_empty()
    }

    /// The same without the `strays`, which are no work for all.
    fn start_teams_at_home(&mut self, strays: &RangeSet, now: Duration) -> bool {
        let is_due_for_all = self.is_wave_due(now);
        let is_due = self.is_map_over()
            || self.levels.fullest >= CROWDED
            || now >= self.teams.last_round + self.pacing.team_period(now);
        if !(is_due || is_due_for_all) || self.map.scheduler.homes.is_empty() && strays.is_empty() {
            return false;
        }
        let taken = self.teams.groups().plus(strays);
        let complete = self.complete_groups(Stage::FIRST).minus(&taken);
        let at_home = self.map.scheduler.homes.by_rank(&complete);
        let homeless = complete.minus(&at_home.values().collect());
        let has_later_stage = |stage| !self.complete_groups(stage).minus(&taken).is_empty();
        // A silent node holds up whatever all do together, so teams then go on instead.
        let is_work_for_all = self.levels.silent == 0
            && !self.levels.has_unheard
            && (is_due_for_all && !homeless.is_empty()
                || self.ledger.shape().stages().skip(1).any(has_later_stage)
                || self.assembly.has_damage());
        // A wave of all takes the teams' groups too. If it has most of the work anyway, and two waves in a row might
        // keep the job waiting or be cut off, they give way to it.
        let gives_way = || {
            2 * homeless.len() >= complete.len()
                && (self.is_map_over() || self.pacing.are_teams_short_lived(now))
        };
        if is_work_for_all && (self.teams.has_had_turn || gives_way()) {
            return false;
        }
        self.teams.has_had_turn = is_work_for_all;
        let has_work = !at_home.is_empty();
        if has_work && (is_due || is_work_for_all) {
            self.start_round(at_home, now);
        }
        has_work
    }

    /// Starts a team for the groups that are `at_home` on each node, unless that is in one already.
    fn start_round(&mut self, mut at_home: BTreeMap<Rank, RangeSet>, now: Duration) {
        let at_work = self.teams.ranks_at_work();
        at_home.retain(|rank, _| !at_work.contains(rank.0.into()));
        let mut waiting = Vec::from_iter(at_home);
        waiting.sort_by_key(|(_, groups)| groups.first());
        let room = self.most_teams(now).saturating_sub(self.teams.at_work.len());
        // The round stays due for any that find no room.
        if (1..=room).contains(&waiting.len()) {
            self.teams.last_round = now;
        }
        waiting.truncate(room);
        self.commits.handle_wave_start(Stage::FIRST, &waiting.iter().map(|(_, it)| it).collect());
        waiting.into_iter().for_each(|(rank, groups)| self.start_team(rank, groups, now));
        self.activity = Activity::Teams;
    }

    /// Teams that swamp storage all end late together. While teams keep being lost, none might end in time, so
    /// only as many work at once as nodes may map.
    fn most_teams(&self, now: Duration) -> usize {
        if self.pacing.are_teams_short_lived(now) {
            self.map.lanes(&self.members) as usize
        } else {
            usize::MAX
        }
    }

    fn may_start_teams(&self, now: Duration) -> bool {
        let has_cut_group =
            || self.ledger.shape().stages().any(|it| self.ledger.open(it).is_some());
        let is_ending = self.is_stopping() || self.levels.leavers.include_leader;
        let is_in_trouble = || {
            self.health.is_judging(now) || self.must_save_first(now) || self.health.awaits_a_wave()
        };
        !(is_ending || has_cut_group() || is_in_trouble())
    }

    fn start_team(&mut self, rank: Rank, groups: RangeSet, now: Duration) {
        let Some(members) = self.members.only(rank) else {
            return self.map.scheduler.homes.spread(&groups);
        };
        let pairs = (self.map.scheduler.held(), &[][..]);
        let (wave, step) = Wave::start(Stage::FIRST, groups, &self.ledger, pairs, &members, now);
        let mut wave = wave.sized_by(self.pacing.team_limit(members.threads(), now), None);
        wave.limit_for_saving = Some(self.pacing.team_limit_for_saving(members.threads()));
        self.teams.start((rank, members), (wave, step), now);
    }

    /// Takes answers to a team's step, and goes on once all its members have answered.
    pub(super) fn handle_team_answers(&mut self, id: TeamId, more: Answers, now: Duration) {
        let Some(mut team) = self.teams.at_work.remove(&id) else { return };
        team.step.iter_mut().for_each(|step| step.answered += 1);
        Answers::add(&mut team.wave.answers, Some(more), 0);
        let Some(Answers { sum, .. }) =
            team.wave.answers.take_if(|it| it.nodes >= team.members.nodes())
        else {
            self.teams.at_work.insert(id, team);
            return;
        };
        let next = match sum {
            Answer::BadGroups(groups) => {
                self.handle_bad_groups(groups);
                return self.teams.make_ready(team.rank, team.results, now);
            }
            Answer::Damaged(_) | Answer::Failed(_) => return self.give_up(team, now),
            answer => {
                team.wave.advance(answer, &self.ledger, &team.members, &mut self.next.write_id, now)
            }
        };
        team.load = team.load.or(team.wave.load());
        match next {
            Next::Step(step) if !team.wave.is_partial() => self.teams.order(id, team, step),
            Next::Step(_) | Next::Stopped(_) | Next::Ranges(..) => self.give_up(team, now),
            Next::Commit(result) => self.go_on(id, team, *result, now),
            Next::AuditFailed(what) => self.halt(audit_failed(what)),
        }
    }

    /// Takes the `result` of a team's wave, and starts its next unless that was the last.
    fn go_on(&mut self, id: TeamId, mut team: Team, result: Reduced, now: Duration) {
        self.handle_wave_result(&result, now);
        let (shape, stage, groups) =
            (self.ledger.shape(), result.stage.next(), result.groups.clone());
        // No record names these pairs yet. Their node knows them by this id.
        let own = ManifestId { epoch: self.members.epoch(), write_id: result.write_id };
        let made = Manifest::encode(own, &result.saved_runs, &[], &[]).map(|(it, _)| it);
        team.results.push(result);
        if shape.has_groups(stage) && !shape.is_last(stage) && !self.is_stopping() {
            let pairs = (&RangeSet::default(), made.as_slice());
            let step;
            (team.wave, step) = Wave::start(stage, groups, &self.ledger, pairs, &team.members, now);
            self.teams.order(id, team, step);
        } else {
            team.load
                .into_iter()
                .filter(|load| load.stage == Stage::FIRST)
                .for_each(|load| self.pacing.handle_team_end(load, now - team.since));
            self.teams.make_ready(team.rank, team.results, now);
        }
    }

    /// Keeps what a team has made, and leaves the groups of its present wave to all nodes.
    fn give_up(&mut self, team: Team, now: Duration) {
        self.map.scheduler.homes.spread(team.wave.groups());
        self.teams.failed.add(team.wave.groups());
        self.teams.has_had_turn = true;
        self.teams.make_ready(team.rank, team.results, now);
    }

    /// Has the next record take the results that are ready, unless more are worth a short wait.
    pub(super) fn commit_teams(&mut self, now: Duration) {
        if !matches!(self.activity, Activity::Teams) || self.commits.is_taken() {
            return;
        }
        let is_ending = self.is_stopping() || self.health.needs_an_epoch();
        // Only a record frees the memory of a team's tasks.
        if is_ending || self.levels.fullest >= CROWDED {
            let so_far =
                self.teams.at_work.values_mut().map(|it| (it.rank, mem::take(&mut it.results)));
            for (rank, results) in Vec::from_iter(so_far) {
                self.teams.make_ready(rank, results, now);
            }
        }
        let teams = &mut self.teams;
        if is_ending
            || teams.at_work.is_empty()
            || now >= teams.ready_since + self.pacing.linger(now)
        {
            teams.committing.0.add(&rank_set(teams.ready.iter().filter_map(|(rank, _)| *rank)));
            teams.committing.1.add(&teams.ready.iter().map(|(_, it)| &it.groups).collect());
            let mut by_stage = BTreeMap::<_, Vec<_>>::new();
            teams
                .ready
                .drain(..)
                .for_each(|(_, it)| by_stage.entry(it.stage).or_default().push(it));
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
        let at_work = mem::take(&mut self.teams.at_work);
        self.cut_off(at_work.into_values(), now);
        History { has_led: true, ..self.teams.history.clone() }
    }

    /// Keeps the teams whose nodes a revised view still has. Their steps and answers may have been lost on the way, so
    /// each is told its step again.
    pub(super) fn revise_teams(&mut self, ranks: &Renumbering, now: Duration) {
        let teams = &mut self.teams;
        // A node may get its orders before its tasks are accepted again, and could then not survey those.
        let is_lost = |_: &_, team: &mut Team| {
            ranks.of(team.rank).is_none() || team.load.is_none() && team.wave.frees_memory()
        };
        let lost = Vec::from_iter(teams.at_work.extract_if(.., is_lost).map(|(_, team)| team));
        teams.steps.clear();
        for team in teams.at_work.values_mut() {
            team.rank = ranks.of(team.rank).expect("the others have been dropped");
            teams.steps.extend(team.step.clone().map(|step| (team.rank, step)));
        }
        teams.ready.iter_mut().for_each(|(rank, _)| *rank = rank.and_then(|it| ranks.of(it)));
        teams.committing.0 = ranks.of_all(&teams.committing.0);
        teams.history.has_led = true;
        self.cut_off(lost.into_iter(), now);
    }

    /// Learns from `teams` that will never end.
    fn cut_off(&mut self, teams: impl Iterator<Item = Team>, now: Duration) {
        let mut groups = RangeSet::default();
        // One that has yet to be surveyed says nothing of its groups, and a silent one nothing of its speed.
        for team in teams {
            let Some(load) = team.load else { continue };
            if load.stage == Stage::FIRST && !self.teams.silent.contains(team.rank.0.into()) {
                self.pacing.handle_team_cut_off(load, now - team.since, now);
            }
            groups.add(team.wave.groups());
        }
        self.teams.history.handle_cut_off(&groups);
    }
}

fn rank_set(ranks: impl Iterator<Item = Rank>) -> RangeSet {
    ranks.map(|Rank(rank)| u64::from(rank)..u64::from(rank) + 1).collect()
}
