//! Going on when hosts are lost or join, and the leader stays.
//!
//! The log then has a *revision* of the view, which fences nothing. Ranks are dealt afresh and the tree is built anew, so
//! whatever was on its way through that is lost. Each part makes up for it in its own way:
//!
//! | | After a revision |
//! | --- | --- |
//! | Commits, the ledger, the throttle | Go on |
//! | Teams | Go on, unless one of their own nodes is lost. Each is told its step again. |
//! | Errands | Go on. Those that no report lists are dealt again, as ever. |
//! | Tasks | Nodes claim all that they have, and the rest are dealt again. Homes stay. |
//! | Failures | Hosts repeat theirs |
//! | A save | Goes on, and each node answers again |
//! | Listings | Are begun again |
//! | Work that needs its tasks saved | Goes on if no node is lost, and no other attempt at those tasks turns up |

use std::{mem, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::View;
use logstep_store::ranges::RangeSet;
use logstep_timing::SILENCE;

use super::{Coordinator, Memory, activity::Activity, lost_reducers::Reducers};
use crate::{
    losses::Gaps,
    members::Members,
    message::{orders::Command, report::Claims},
    saved::listing::Listing,
};

/// Who knows the listings. A campaign's are megabytes, which are not sent to all nodes at each loss.
#[derive(Default)]
pub struct Informed {
    /// The ranks that are known to have them all.
    ranks: RangeSet,
    /// The sequence number of the last orders that had any.
    sequence: u64,
}

impl Informed {
    pub fn handle_report(&mut self, seen: u64, silent: &RangeSet, members: &Members) {
        if seen >= self.sequence {
            self.ranks.add(&members.rank_set().minus(silent));
        }
    }
}

impl Coordinator {
    /// Whether it can go on in a revised view. If not, its host must open an epoch.
    pub fn can_be_revised(&self) -> bool {
        // A job that all its hosts have left goes on if another joins.
        let awaits_its_end = matches!(self.activity, Activity::Halted)
            || self.is_stopping()
            || self.health.is_renewing()
                && (self.is_reducing_alone() || self.assembly.has_failed())
            || self.health.needs_an_epoch();
        let is_repairing = matches!(self.activity, Activity::Verifying(..))
            || self.commits.has_discard()
            || self.repairs.is_under_way();
        !awaits_its_end && !is_repairing
    }

    /// Whether all nodes reduce together.
    pub(super) fn is_reducing_alone(&self) -> bool {
        self.teams.wave_of_all().is_some()
            || matches!(self.activity, Activity::Ranges | Activity::AwaitingSave(..))
    }

    /// Whether silent nodes had better be dropped soon, since the others have no task left.
    pub fn awaits_only_the_silent(&self, now: Duration) -> bool {
        self.levels.silent > 0
            && self.levels.outstanding + self.levels.loading == 0
            && self.map.is_nearly_done()
            && self.is_loss_cheap(now)
    }

    /// Whether what any node holds would take no longer to do again than to wait for.
    pub(super) fn is_loss_cheap(&self, now: Duration) -> bool {
        let scheduler = &self.map.scheduler;
        self.teams.are_possible
            && matches!(self.activity, Activity::Idle | Activity::Teams)
            && !self.is_reducing_alone()
            && self.can_be_revised()
            && scheduler.longest_wait(scheduler.held(), now) <= Some(2 * SILENCE)
    }

    /// Goes on in a revised `view`, with these `gaps` between losses. The node has lived for its `age`.
    pub fn handle_revision(
        &mut self,
        (view, gaps): (&View, Option<Gaps>),
        (memory, age): (&mut Memory, Duration),
        now: Duration,
    ) {
        assert!(self.can_be_revised(), "a revision would lose track of work");
        let members = Members::of(view);
        let ranks = self.members.renumbering(&members);
        self.end_view(memory);
        if self.teams.of_all().is_some_and(|(team, _)| team.lost_to(&members).next().is_some()) {
            self.pacing.handle_lost_member(members.nodes());
        }
        let in_use = self.tasks_in_use();
        self.in_doubt = if self.are_saved_as_read(&in_use) { RangeSet::default() } else { in_use };
        if self.members.lost_to(&members).next().is_some() {
            self.abandon_work_in_doubt(now);
        }
        self.revise_teams(&ranks, &members, now);
        memory.handle_view(view, age);
        self.pacing.handle_revision(gaps, now);
        self.litter.nodes.extend(self.members.lost_to(&members));

        self.health.start_again(memory, &members, now);
        self.map.planner.handle_revision(&self.ledger, &members);
        self.map.scheduler.handle_revision(&members, &ranks);
        self.map.scheduler.spoken_for.add(&self.tasks_of_teams());
        self.map.scheduler.homes.spread(&self.teams.left_to_all());

        (self.members, self.leaving_since) = (members, None);

        // These were made for the old ranks. Only one that is the same for all still holds.
        self.next.commands.retain(|it| matches!(it, Command::Release(_)));
        let resumed = self.saves.handle_revision(self.next.sequence);
        self.next.commands.extend(resumed.map(Command::ResumeSave));
        self.informed.ranks = ranks.of_all(&self.informed.ranks);
        let listed = self.ledger.listings().filter(|it| it.launch == self.ledger.launch());
        self.announce(
            listed.cloned().collect(),
            self.members.rank_set().minus(&self.informed.ranks),
        );
        self.settle();
    }

    /// Leaves in `memory` what the next view's losses are held against.
    pub(super) fn end_view(&mut self, memory: &mut Memory) {
        self.health.retire(memory);
        memory.orphans.handle_epoch_end(self.map.scheduler.dealt());
        let of_wave = self.teams.of_all().and_then(|(members, wave)| {
            wave.reducers().map(|(scope, splitters)| (members, Reducers::Wave(scope, splitters)))
        });
        let of_ranges = || Some((&self.members, self.ranges.reducers()?));
        if let Some((members, reducers)) = of_wave.or_else(of_ranges) {
            memory.lost_reducers.handle_epoch_end(members.clone(), reducers);
        }
    }

    /// Whether some `tasks` are saved, and with the very attempts that the work under way has read.
    pub(super) fn are_saved_as_read(&self, tasks: &RangeSet) -> bool {
        !self.in_doubt.meets(tasks) && self.ledger.saved_tasks().covers(tasks)
    }

    /// Looks for a second attempt at a task that is in doubt, until every node has made its `claims` in this view.
    pub(super) fn settle_doubts(&mut self, claims: &Claims, now: Duration) {
        let doubted = claims.finished.within(&self.in_doubt);
        if doubted.meets(&claims.doubled) || doubted.meets(self.map.scheduler.done()) {
            self.abandon_work_in_doubt(now);
        } else if self.levels.silent == 0 && !self.levels.has_unheard {
            self.in_doubt = RangeSet::default();
        }
    }

    fn abandon_work_in_doubt(&mut self, now: Duration) {
        if mem::take(&mut self.in_doubt).meets(&self.tasks_in_use()) {
            self.dissolve_team_of_all(now);
            self.abandon_ranges();
            if matches!(self.activity, Activity::AwaitingSave(..)) {
                self.activity = Activity::Idle;
            }
        }
    }

    /// Once all nodes have reported or count as silent, lets the tasks be dealt that none has claimed. Those of teams
    /// need not be: their results may be on the way to the log.
    pub(super) fn release_unclaimed_tasks(&mut self) {
        let spoken_for = &self.map.scheduler.spoken_for;
        if !self.levels.has_unheard && !spoken_for.is_empty() {
            self.map.scheduler.spoken_for = spoken_for.within(&self.tasks_of_teams());
        }
    }

    fn tasks_of_teams(&self) -> RangeSet {
        self.ledger.shape().units_of(Stage::FIRST, &self.teams.groups()).plus(&self.in_doubt)
    }

    /// Tells some `ranks` of `listings` that are committed.
    pub(super) fn announce(&mut self, listings: Vec<Listing>, ranks: RangeSet) {
        self.informed.ranks.remove(&ranks);
        self.informed.sequence = self.next.sequence;
        if !listings.is_empty() && !ranks.is_empty() {
            self.next.commands.push(Command::Listed(ranks, listings));
        }
    }
}
