//! Which groups to [deliver](logstep_api::Delivery) next, and what to do about one that cannot be.
//!
//! A delivery takes the output's own steps, for the groups that have finished since the last one. It goes
//! on beside teams and waves, and only the last stage waits for it. A group
//! that is refused, or that a reducer finds [bad](logstep_api::BadGroup), is *set aside*. The launch then
//! fails as it would for a bad task: at once, or under `--keep-going` when all other work is done.

use std::time::Duration;

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;
use logstep_timing::FALTERING;

use super::{Coordinator, Effect, activity::Activity};
use crate::{
    message::{
        answer::Arrival,
        record::{BadTasks, Halt},
    },
    saved::files::Change,
};

/// One delivery has no more groups, so that its orders stay within a few megabytes.
const MOST_GROUPS: u64 = 4096;

/// The message of a launch that fails has no more causes.
const MOST_CAUSES: usize = 20;

/// One epoch's deliveries.
#[derive(Default)]
pub struct Deliveries {
    /// The groups that are to have folders. There are none unless the job delivers.
    wanted: RangeSet,
    keep_going: bool,
    /// Those of the latest delivery. There are none once the job's own output has been begun.
    under_way: RangeSet,
    /// Numbers the outbox that parcels leave from.
    pub outbox: u32,
    /// When the last one ended.
    pub ended: Duration,
    set_aside: RangeSet,
    causes: Vec<String>,
    /// Those of the groups that reducers have found bad, each with its cause. It may take many waves to find that again.
    pub bad_groups: Vec<(u32, String)>,
    /// The tasks whose input has changed under them.
    stale_tasks: RangeSet,
}

impl Deliveries {
    pub fn are_wanted(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// Whether complete groups are to be reduced now, though a larger wave would cost a little less.
    pub fn is_wave_due(&self, now: Duration) -> bool {
        self.are_wanted() && now > self.ended + FALTERING
    }

    /// Whether the latest assembly is that of a delivery.
    pub fn has_groups(&self) -> bool {
        !self.under_way.is_empty()
    }

    pub fn handle_output_start(&mut self) {
        self.under_way = RangeSet::default();
    }

    /// Fences the nodes that have not answered for their parcels, before any is delivered again. One that woke later
    /// could otherwise put back a folder that the user has taken away.
    pub fn close_outbox(&mut self) {
        self.outbox += 1;
    }

    pub fn set_aside(&self) -> &RangeSet {
        &self.set_aside
    }

    /// How the launch is to end, if a group has been set aside or there is some `other` failure.
    pub fn failure(&self, other: Option<String>) -> Option<Halt> {
        if self.causes.is_empty() {
            return other.map(Halt::Failed);
        }
        let unnamed = self.causes.len().saturating_sub(MOST_CAUSES);
        let causes = other.into_iter().chain(self.causes.iter().take(MOST_CAUSES).cloned());
        let causes = causes.chain((unnamed > 0).then(|| format!("and {unnamed} more")));
        let cause = Vec::from_iter(causes).join("\n");
        let tasks = BadTasks { all: self.stale_tasks.clone(), ..BadTasks::default() };
        Some(if tasks.all.is_empty() {
            Halt::Failed(cause)
        } else {
            Halt::BadTasks { cause, tasks }
        })
    }
}

impl Coordinator {
    /// Has each of these groups delivered as soon as it is finished.
    pub fn deliver(&mut self, wanted: RangeSet, keep_going: bool) {
        // Unless the other groups are delivered, an early refusal serves the user better.
        self.map.planner.keeps_going = keep_going && !wanted.is_empty();
        (self.deliveries.wanted, self.deliveries.keep_going) = (wanted, keep_going);
    }

    /// The groups whose files are complete, and whose sources this launch has found unchanged.
    fn undelivered(&self) -> RangeSet {
        let Deliveries { wanted, set_aside, .. } = &self.deliveries;
        if wanted.is_empty() {
            return RangeSet::default();
        }
        let finished = self.ledger.finished_groups().within(wanted);
        match finished.minus(self.ledger.delivered()).minus(set_aside) {
            groups if groups.is_empty() || self.map.is_listed() => groups,
            groups => groups
                .minus(&self.ledger.shape().groups_fed_by(Stage::FIRST, &self.map.unfinished())),
        }
    }

    /// Whether all that a launch has left to do is a delivery that waits for a look at the inputs. One that is
    /// to fail under `--keep-going` must not do so before.
    pub(super) fn is_last_delivery_held(&self) -> bool {
        self.health.host_status.doubts_the_inputs
            && !self.undelivered().is_empty()
            && self.is_map_over()
            && self.ripe_groups(true).is_none()
            && self.bad_group_in_the_way().is_none()
    }

    /// Whether a delivery is under way, or the next may start. It may yet set groups aside.
    pub(super) fn is_delivering(&self) -> bool {
        !self.assembly.is_idle() || !self.is_delivery_held() && !self.undelivered().is_empty()
    }

    /// The wait for other hosts to look at the inputs ends for all when it does for the output.
    fn is_delivery_held(&self) -> bool {
        let status = &self.health.host_status;
        status.doubts_the_inputs && status.awaits_a_look
    }

    /// Starts a delivery if one is due. The ledger must have all earlier ones.
    pub(super) fn start_delivery(&mut self, now: Duration) {
        let is_in_trouble = matches!(self.activity, Activity::Verifying(..))
            || self.activity.is_final()
            || self.health.is_judging(now)
            || self.health.host_status.objection.is_some();
        let is_held = self.is_delivery_held() || self.is_output_held();
        if !self.assembly.is_idle()
            || is_in_trouble
            || is_held
            || self.is_stopping()
            || self.leaving_since.is_some()
        {
            return;
        }
        let groups = self.undelivered().take(MOST_GROUPS);
        if !groups.is_empty() {
            let (write_id, outbox) = (self.next.write_id.advance(), self.deliveries.outbox);
            self.deliveries.under_way = groups.clone();
            self.commits.request_for_delivery(Effect::PrepareDelivery { write_id, groups, outbox });
            self.assembly.start(write_id);
        }
    }

    /// Starts the job's own output once every group is delivered, or fails the launch if some cannot be.
    pub(super) fn finish(&mut self, now: Duration) {
        if self.assembly.is_idle() && self.undelivered().is_empty() {
            match self.deliveries.failure(None) {
                Some(halt) => self.stop(halt, now),
                None => self.start_output(),
            }
        }
    }

    pub(super) fn handle_arrivals(&mut self, arrivals: Vec<(u32, Arrival)>, now: Duration) {
        let mut delivered = Vec::new();
        for (slot, arrival) in arrivals {
            match arrival {
                Arrival::InPlace(list) => delivered.push((slot, list)),
                Arrival::Refused(cause) => self.set_aside(slot, cause),
                // The next delivery reads its files again, and has them repaired.
                Arrival::Damaged(problem) => {
                    self.repairs.count(&problem).unwrap_or_else(|halt| self.stop(halt, now));
                }
            }
        }
        if !delivered.is_empty() {
            self.commits.push(Change::Delivered(delivered));
        }
    }

    /// Sets aside the groups whose inputs have changed. The others are delivered without them.
    pub(super) fn handle_objection(&mut self, halt: &Halt) {
        let Deliveries { under_way, set_aside, causes, stale_tasks, .. } = &mut self.deliveries;
        causes.extend(halt.cause().map(str::to_owned));
        let Halt::BadTasks { tasks, .. } = halt else { return set_aside.add(under_way) };
        stale_tasks.add(&tasks.all);
        set_aside.add(&self.ledger.shape().groups_fed_by(Stage::FIRST, &tasks.all));
    }

    /// How the launch is to end at once, if it is.
    pub(super) fn urgent_refusal(&self) -> Option<Halt> {
        self.deliveries.failure(None).filter(|_| !self.deliveries.keep_going)
    }

    /// The groups of a stage that no wave is to take.
    pub(super) fn unusable_in(&self, stage: Stage) -> RangeSet {
        match &self.deliveries.set_aside {
            groups if stage == Stage::FIRST => groups.clone(),
            groups => self.ledger.shape().groups_fed_by(stage, groups),
        }
    }

    pub(super) fn handle_bad_groups(&mut self, groups: Vec<(u32, String)>) {
        groups.iter().for_each(|(slot, cause)| self.set_aside(*slot, cause.clone()));
        self.deliveries.bad_groups.extend(groups);
    }

    fn set_aside(&mut self, slot: u32, cause: String) {
        self.deliveries.set_aside.add(&u64::from(slot).into());
        self.deliveries.causes.push(cause);
    }
}
