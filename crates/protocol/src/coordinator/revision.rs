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
//! | Listings, a wave of all nodes | Are begun again |

use std::{mem, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::View;
use logstep_store::ranges::RangeSet;
use logstep_timing::SILENCE;

use super::{Coordinator, Memory, activity::Activity, lost_reducers::Reducers, pacing::Load};
use crate::{losses::Gaps, members::Members, message::orders::Command, saved::listing::Listing};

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
    /// Whether the next view had better be a revision, if it has the same leader.
    ///
    /// Any loss ends a wave of all nodes, and nothing else is at work beside one. A new epoch then deletes its files.
    pub fn wants_revisions(&self) -> bool {
        self.can_be_revised()
            && match &self.activity {
                // The last stage's wave is only a shuffle, and has no files.
                Activity::Wave(wave) if self.ledger.shape().has_ranges(wave.stage()) => {
                    self.teams.are_possible
                }
                Activity::Publishing | Activity::Concluding => self.teams.are_possible,
                Activity::Idle | Activity::Ranges | Activity::Assembling | Activity::Sealing => {
                    self.teams.are_possible
                }
                Activity::Teams => true,
                _ => false,
            }
    }

    /// Whether it can go on in a revised view. If not, its host must open an epoch.
    pub fn can_be_revised(&self) -> bool {
        // A job that all its hosts have left goes on if another joins.
        let awaits_its_end = matches!(self.activity, Activity::Halted)
            || self.is_stopping()
            || self.has_failed_work()
            || self.health.needs_an_epoch();
        let is_repairing = matches!(self.activity, Activity::Verifying(_))
            || self.commits.has_discard()
            || self.repairs.is_under_way();
        !awaits_its_end && !is_repairing
    }

    /// Whether silent nodes had better be dropped soon. The others have no task left, and what the silent hold would take
    /// no longer to do again than to wait for.
    pub fn awaits_only_the_silent(&self, now: Duration) -> bool {
        let (levels, scheduler) = (self.levels, &self.map.scheduler);
        let is_recent = || scheduler.longest_wait(scheduler.held(), now) <= Some(2 * SILENCE);
        levels.silent > 0
            && levels.outstanding + levels.loading == 0
            && self.map.is_nearly_done()
            && matches!(self.activity, Activity::Idle | Activity::Teams)
            && self.wants_revisions()
            && is_recent()
    }

    /// Whether a step or an errand has failed, which the next epoch is to do again.
    pub(super) fn has_failed_work(&self) -> bool {
        matches!(self.activity, Activity::AwaitingEpoch) || self.assembly.has_failed()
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
        self.revise_teams(&ranks, &members, now);
        let load = self.end_view(memory);
        memory.handle_view(view, age);
        self.pacing.handle_revision(load, gaps, now);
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

    /// Ends what all nodes do together, and leaves in `memory` what the next view's losses are held against. Gives the
    /// load of any wave that it has cut off.
    pub(super) fn end_view(&mut self, memory: &mut Memory) -> Option<Load> {
        self.health.retire(memory);
        memory.orphans.handle_epoch_end(self.map.scheduler.dealt());
        let (load, reducers) = match mem::replace(&mut self.activity, Activity::Idle) {
            Activity::Wave(wave) => {
                self.ranges.has_lost_a_shuffle |= self.ledger.shape().has_ranges(wave.stage());
                (wave.load(), wave.into_reducers().map(|it| Reducers::Wave(it.0, it.1)))
            }
            Activity::AwaitingSave(..) => (None, None),
            goes_on => {
                self.activity = goes_on;
                (None, self.ranges.reducers())
            }
        };
        if let Some(reducers) = reducers {
            memory.lost_reducers.handle_epoch_end(self.members.clone(), reducers);
        }
        load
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
        self.ledger.shape().units_of(Stage::FIRST, &self.teams.groups())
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
