//! When [teams](super::teams) start, and of which nodes.
//!
//! A team is the [home](super::homes) of its groups, with free nodes added if it needs more. [Strays](super::strays) have
//! only those. A node is in one team at a time, so where homes overlap, the lower group goes first.

use std::{collections::BTreeMap, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::Epoch;
use logstep_store::ranges::RangeSet;

use super::{
    Coordinator, activity::Activity, map::Room, pacing::CROWDED, placement::Vacancies, wave::Wave,
};
use crate::{
    message::team::Company,
    saved::{ledger::Ledger, manifest::Manifest},
};

/// A leader that has led no view before knows nothing of earlier teams. While hosts keep being lost, it has teams only if
/// some have saved their work within so many epochs, or the job has had hardly more.
const RECENT_EPOCHS: u32 = 2;

/// A member of a larger team is to hold one in so many of the bytes that it has for pairs, so that its share of the
/// shuffle fits beside that. Nor does it hold over half of its room for map output, since tasks are not dealt evenly.
const POOL_SHARE: u64 = 3;

/// Complete groups that wait for a team.
pub struct Candidate {
    pub stage: Stage,
    pub groups: RangeSet,
    /// The nodes that hold their pairs.
    pub home: RangeSet,
    /// How many nodes it is to have at least.
    pub size: u64,
}

/// Whether teams have saved their work in the last few epochs, or the job has had hardly more.
pub fn have_teams_ended_lately(ledger: &Ledger, epoch: Epoch) -> bool {
    let is_recent = |it: &Manifest| {
        !it.team_writes.is_empty() && it.id.epoch.0.saturating_add(RECENT_EPOCHS) >= epoch.0
    };
    epoch.0 <= 1 + RECENT_EPOCHS || ledger.all_manifests().any(is_recent)
}

impl Coordinator {
    /// How much of a group's input a node of its home can take, unless no group is to get a home.
    pub(super) fn room_at_home(&self, now: Duration) -> Option<Room> {
        let Self { members, pacing, teams, .. } = self;
        let is_promising = || {
            teams.history.has_led
                || pacing.last_team_end.is_some()
                || !pacing.are_teams_short_lived(now)
        };
        let input = |memory| pacing.most_for_one_node(members.threads_a_node(), memory, now);
        (teams.are_possible && is_promising()).then(|| Room {
            // A spill starts a little short of what a node holds.
            alone: input(members.map_bytes() / 8 * 7),
            in_company: input((members.pair_bytes() / POOL_SHARE).min(members.map_bytes() / 2)),
        })
    }

    /// If it is time, starts a team for the complete groups of each home whose nodes are free. Says whether it is
    /// the turn of teams, and not of all nodes.
    pub(super) fn start_teams(&mut self, now: Duration) -> bool {
        if !self.may_start_teams(now) {
            return false;
        }
        let (strays, saved) = self.find_strays(now);
        self.form_teams(saved, usize::MAX, now);
        self.start_teams_at_home(&strays, now) || !strays.is_empty()
    }

    /// The same without the `strays`, which are no work for all.
    fn start_teams_at_home(&mut self, strays: &RangeSet, now: Duration) -> bool {
        let (is_due_for_all, homes) = (self.is_wave_due(now), &self.map.scheduler.homes);
        let is_due = self.is_map_over()
            || self.levels.fullest >= CROWDED
            || homes.are_teams_urgent()
            || now >= self.teams.last_round + self.pacing.team_period(now);
        if !(is_due || is_due_for_all) || homes.is_empty() && strays.is_empty() {
            return false;
        }
        let taken = self.teams.groups().plus(strays);
        let complete = self.complete_groups(Stage::FIRST).minus(&taken);
        let homeless = complete.minus(&homes.groups());
        let has_later_stage = |stage| !self.complete_groups(stage).minus(&taken).is_empty();
        // A silent node holds up whatever all do together, so teams then go on instead.
        let is_work_for_all = self.levels.silent == 0
            && !self.levels.has_unheard
            && (is_due_for_all && !homeless.is_empty()
                || self.ledger.shape().stages().skip(1).any(has_later_stage)
                || self.assembly.has_damage());
        // The team of all takes the teams' groups too. If it has most of the work anyway, and two waves in a row might
        // keep the job waiting or be cut off, they give way to it.
        let gives_way = || {
            2 * homeless.len() >= complete.len()
                && (self.is_map_over() || self.pacing.are_teams_short_lived(now))
        };
        if is_work_for_all && (self.teams.has_had_turn || gives_way()) {
            return false;
        }
        self.teams.has_had_turn = is_work_for_all;
        let has_work = homeless != complete;
        if has_work && (is_due || is_work_for_all) {
            // The round stays due for any that find no room.
            if self.form_teams(self.at_home(&complete), self.most_reducers(now), now) {
                self.teams.last_round = now;
            }
        }
        has_work
    }

    /// Those of some `complete` groups that have a home, by that, and the lowest first.
    fn at_home(&self, complete: &RangeSet) -> Vec<Candidate> {
        let (mut all, mut places) = (Vec::new(), BTreeMap::new());
        for (group, home) in self.map.scheduler.homes.among(complete) {
            let key = Vec::from_iter(home.ranges().iter().map(|it| (it.start, it.end)));
            let place = *places.entry(key).or_insert(all.len());
            if place == all.len() {
                // A wave narrows to the groups that fit, so only its first needs the room.
                let size = self.teams.least_size(Stage::FIRST, group);
                let (stage, groups, home) = (Stage::FIRST, RangeSet::default(), home.clone());
                all.push(Candidate { stage, groups, home, size });
            }
            all[place].groups.add(&group.into());
        }
        all
    }

    /// Starts a team for each candidate whose nodes are free, until the `most` nodes are reducing. Says whether
    /// it has started any, and has stayed within that.
    fn form_teams(&mut self, candidates: Vec<Candidate>, most: usize, now: Duration) -> bool {
        let (mut busy, mut has_started) = (self.teams.ranks_at_work(), false);
        let mut reducing = busy.len() as usize;
        for Candidate { stage, groups, home, size } in candidates {
            if home.meets(&self.teams.silent) {
                continue;
            }
            // Its nodes are kept for it, or smaller teams might always have one of them.
            let is_blocked = home.meets(&busy);
            busy.add(&home);
            if is_blocked {
                continue;
            } else if reducing >= most {
                return false;
            }
            let ranks = home.plus(&self.free_nodes(size.saturating_sub(home.len()), &home, &busy));
            busy.add(&ranks);
            // More will come free only if some are at work.
            if ranks.len() >= size || reducing == 0 && !ranks.is_empty() {
                (reducing, has_started) = (reducing + ranks.len() as usize, true);
                self.start_team(stage, groups, ranks, now);
            }
        }
        has_started
    }

    /// Up to so many nodes that are not `busy`, for a team that has some `ranks`.
    fn free_nodes(&mut self, count: u64, ranks: &RangeSet, busy: &RangeSet) -> RangeSet {
        let Self { members, teams, map, .. } = self;
        let free = members.rank_set().minus(&teams.silent);
        let sound = free.minus(&members.flawed());
        let free = &if sound.is_empty() { free } else { sound }.minus(busy);
        if count == 0 || free.is_empty() {
            return RangeSet::default();
        }
        let (homes, all) = (&map.scheduler.homes, (0..u64::MAX).into());
        let laden = &homes.among(&all).map(|(_, ranks)| ranks).collect();
        teams.placement.choose(count, ranks, &Vacancies { members, eager: free, free, laden })
    }

    /// Teams that swamp storage all end late together. While teams keep being lost, none might end in time, so
    /// only as many nodes reduce at once as may map.
    fn most_reducers(&self, now: Duration) -> usize {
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
        !(is_ending || self.teams.wave_of_all().is_some() || has_cut_group() || is_in_trouble())
    }

    /// Starts a wave of some `groups`, beside which no other team works.
    pub(super) fn start_team_of_all(&mut self, stage: Stage, mut groups: RangeSet, now: Duration) {
        let Self { ledger, pacing, health, .. } = &*self;
        // A loss costs ranges nothing once they have been shuffled, and they can do without that.
        let is_last = ledger.shape().is_last(stage);
        let limit = pacing.limit(stage, ledger, self.futile_epochs(), now).filter(|_| !is_last);
        if let Some(limit) = limit {
            groups = limit.groups_to_survey(stage, groups, ledger);
        }
        // Only all nodes can show whether a key or a host is at fault.
        let needs_all = is_last || health.awaits_a_wave() || health.suspicion.is_recurring;
        let nodes = self.members.nodes() / if needs_all { 1 } else { pacing.team_divisor() };
        let ranks = RangeSet::from(0..nodes.max(1).into());
        let is_whole = ranks == self.members.rank_set();
        let members = match is_whole {
            true => self.members.clone(),
            false => self.members.team(&ranks).among_others(),
        };
        let pairs = (self.map.scheduler.held(), ledger.manifests(stage));
        let (mut wave, step) = Wave::start(stage, groups, ledger, pairs, &members, now);
        if !is_whole && wave.frees_memory() {
            self.activity = Activity::AwaitingSave(None, wave.unsaved().clone());
            return;
        }
        (wave.limit, wave.group_overhead) = (limit, self.group_overhead);
        wave.limit_for_saving = pacing.limit_for_saving(stage, members.threads(), ledger);
        self.commits.handle_wave_start(stage, wave.groups());
        self.pacing.handle_wave_start(stage, now);
        self.teams.start((ranks, members, Company::Alone), (wave, step), now);
        self.activity = Activity::Teams;
    }

    fn start_team(&mut self, stage: Stage, groups: RangeSet, ranks: RangeSet, now: Duration) {
        self.commits.handle_wave_start(stage, &groups);
        let (members, held) = (self.members.team(&ranks), self.map.scheduler.held());
        let pairs = (held, self.ledger.manifests(stage));
        let (mut wave, step) =
            Wave::start(stage, groups, &self.ledger, pairs, &members.among_others(), now);
        // These keep it from taking too many groups. One that is too large has been given a larger team.
        if wave.groups().len() > 1 {
            wave.limit = self.pacing.team_limit(members.threads(), now);
            wave.limit_for_saving = Some(self.pacing.team_limit_for_saving(members.threads()));
        }
        self.teams.start((ranks, members, Company::AmongOthers), (wave, step), now);
        self.activity = Activity::Teams;
    }
}
