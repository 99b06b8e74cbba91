//! One wave: as many keys as its members' memory holds, taken from survey to reduced.
//!
//! Those are a [team](super::teams). Every one answers each step before the next begins:
//!
//! 1. *Survey*: nodes find their pairs and sketch them coarsely. The leader takes the keys that fit.
//! 2. *Sample*: they sketch those keys finely. The leader cuts them into ranges. If they are still too many
//!    to reduce between two losses, it takes fewer and has those sampled.
//! 3. *Shuffle*: each pair goes to the node of its range.
//! 4. *Reduce*: the job's reducers run, and the next stage's pairs are made durable.
//! 5. *Write*, only if several nodes have [appended](crate::appended) to one file: that is written.
//!
//! The last stage ends its waves with the shuffle, and has [its ranges](super::ranges) dealt as errands.

use std::{iter, mem, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::Rank;
use logstep_store::{
    ranges::RangeSet,
    run::{KeySet, Resolution, Sketch},
};

use super::{
    pacing::{Limit, Load},
    ranges::Plan,
    splitters,
};
use crate::{
    appended::{Layout, STRIPE_BYTES, Writing},
    members::Members,
    message::{
        answer::{Answer, Answers, Survey},
        orders::{Scope, Step, WriteId},
        splitters::Splitters,
        usage::GroupCounters,
    },
    saved::{
        files::{Reduced, WaveMeasures},
        intake::Intake,
        ledger::Ledger,
        manifest::{Manifest, Scan},
    },
};

/// About how many samples the leader's sketch has. With n samples for each range, the ranges are
/// even to within about 1/sqrt(n).
const SAMPLES: u64 = 1 << 18;

/// The same for a survey's.
const SURVEY_SAMPLES: u64 = 1024;

/// A giant key is *parked*: each sender writes its values to storage, and sends only a reference.
/// That is done only if each sender has about this much to write. A lighter key that overflows its
/// reducer is spilled there, in fewer and larger files.
const PARKED_BYTES: u64 = 2 << 20;

pub struct Wave {
    /// The answers so far to the step under way.
    pub answers: Option<Answers>,
    /// What reducing each group of the first stage costs beyond its bytes.
    pub group_overhead: u64,
    /// What keeps it within `--save-every`.
    pub limit_for_saving: Option<Limit>,
    /// What keeps it within the time that its team is likely to last.
    pub limit: Option<Limit>,
    /// Whether a far smaller wave would still keep all threads busy.
    is_divisible: bool,
    step: Kind,
    scope: Scope,
    /// Whether it covers only part of a group. That may be the group's last part.
    partial: bool,
    /// Once the survey has told.
    load: Option<Load>,
    /// The key at which the next wave goes on, if this one ends within a group.
    until: Option<Vec<u8>>,
    unsaved: RangeSet,
    /// What those tasks have read, once the survey has told.
    intake: Intake,
    counted: GroupCounters,
    /// The number of pieces in the manifests that it reads.
    pieces: u64,
    since: Duration,
    measures: WaveMeasures,
}

/// What follows a step that every node has answered.
pub enum Next {
    Step(Step),
    Commit(Box<Reduced>),
    /// The nodes hold the ranges with these starts, and reduce them as errands.
    Ranges(Box<Plan>, Vec<(Vec<u8>, Rank)>),
    AuditFailed(&'static str),
}

enum Kind {
    Survey,
    /// Holds how many bytes the node with the least room can take, and the [room](Survey::room) of a thread.
    Sample(u64, u64),
    Shuffle(Splitters),
    /// A shuffle that no step follows. Holds what [`Next::Ranges`] needs.
    LastShuffle(Sketch, WriteId, Vec<(Vec<u8>, Rank)>),
    /// Also holds the id that names its files.
    Reduce(Splitters, WriteId),
    /// Holds the result, which counts once the files that it names are written.
    Write(Box<Reduced>),
}

/// The bytes that give each of so many `threads` a key, where keys are so few that the `sketch` has about all
/// of them. A smaller wave would end no sooner.
fn a_key_for_each(threads: u64, sketch: &Sketch) -> u64 {
    const FEW: usize = 256;
    match sketch.weights().count() < FEW {
        true => sketch.weights().take(threads as usize).fold(0, u64::saturating_add),
        false => 0,
    }
}

impl Wave {
    /// Starts a wave over some complete groups. After the survey it may narrow to the first few of
    /// them, or to part of one. Their pairs are those of the `held` tasks, and those that `saved` lists.
    pub fn start(
        stage: Stage,
        groups: RangeSet,
        ledger: &Ledger,
        (held, saved): (&RangeSet, &[Manifest]),
        members: &Members,
        now: Duration,
    ) -> (Self, Step) {
        let units = ledger.shape().units_of(stage, &groups);
        let mut keys = ledger.shape().keys_of(stage, &groups);
        if let Some((_, key)) = ledger.open(stage) {
            keys.from = key.to_vec();
        }
        let scope = Scope { stage, groups, keys, reduced: KeySet::default() };
        let unsaved = if stage == Stage::FIRST { held.within(&units) } else { RangeSet::default() };

        let narrowed = |all: &Manifest| Manifest { units: all.units.within(&units), ..all.clone() };
        let mut manifests: Vec<_> = saved.iter().map(narrowed).collect();
        manifests.retain(|manifest| !manifest.units.is_empty());
        let pieces = manifests.iter().fold(0, |sum: u64, it| sum.saturating_add(it.pieces));
        // A piece is sent by its writer. Where that may have been lost, nodes share out the search for its pieces.
        let earlier = manifests.iter().filter(|it| !members.have_all_writers_of(it.id.epoch));
        let shares = members.spread(Scan::shares(earlier, members.nodes().into()));
        let scans = shares.into_iter().flat_map(|(rank, share)| iter::repeat(rank).zip(share));

        let (keys, scans) = (scope.keys.clone(), scans.collect());
        let parts_ahead = members.spread(ledger.parts_ahead(stage));
        let step =
            Step::Survey { stage, keys, unsaved: unsaved.clone(), manifests, scans, parts_ahead };
        let measures = WaveMeasures { nodes: members.nodes(), ..WaveMeasures::default() };
        (
            Self {
                answers: None,
                group_overhead: 0,
                limit_for_saving: None,
                is_divisible: false,
                step: Kind::Survey,
                scope,
                partial: false,
                limit: None,
                load: None,
                until: None,
                unsaved,
                intake: Intake::default(),
                counted: GroupCounters::default(),
                pieces,
                since: now,
                measures,
            },
            step,
        )
    }

    pub fn load(&self) -> Option<Load> {
        self.load
    }

    /// Those that it has started with, or has narrowed to.
    pub fn groups(&self) -> &RangeSet {
        &self.scope.groups
    }

    pub fn stage(&self) -> Stage {
        self.scope.stage
    }

    pub fn is_partial(&self) -> bool {
        self.partial
    }

    /// The tasks whose pairs it reads though they are not saved.
    pub fn unsaved(&self) -> &RangeSet {
        &self.unsaved
    }

    /// Whether it is cut short so as to end between two losses, which the save of its tasks would outlast.
    pub fn must_await_a_save(&self) -> bool {
        self.partial && self.load.is_some_and(|it| it.is_limited) && !self.unsaved.is_empty()
    }

    pub fn frees_memory(&self) -> bool {
        !self.unsaved.is_empty()
    }

    pub fn takes_whole_groups_of_tasks(&self) -> bool {
        self.scope.stage == Stage::FIRST && !self.partial
    }

    /// Whether every node waits for the slowest, with nothing else to do for the wave.
    pub fn needs_everyone(&self) -> bool {
        !matches!(self.step, Kind::Reduce(..) | Kind::Write(_))
    }

    /// Who has which of its keys, if its reducers are running.
    pub fn reducers(&self) -> Option<(Scope, Splitters)> {
        let Kind::Reduce(splitters, _) = &self.step else { return None };
        Some((self.scope.clone(), splitters.clone()))
    }

    pub fn describe(&self, nodes: u32) -> String {
        let doing = match self.step {
            Kind::Survey | Kind::Sample(..) => "planning",
            Kind::Shuffle(_) | Kind::LastShuffle(..) => "shuffling",
            Kind::Reduce(..) | Kind::Write(_) => "reducing",
        };
        let (stage, waiting) = (
            self.scope.stage.next().0,
            nodes.saturating_sub(self.answers.as_ref().map_or(0, |it| it.nodes)),
        );
        format!("{doing} stage {stage} on {waiting} of {nodes} nodes")
    }

    pub fn advance(
        &mut self,
        answer: Answer,
        ledger: &Ledger,
        members: &Members,
        write_id: &mut WriteId,
        now: Duration,
    ) -> Next {
        let took = now - mem::replace(&mut self.since, now);
        let is_whole = !self.partial && ledger.open(self.scope.stage).is_none();
        match (mem::replace(&mut self.step, Kind::Survey), answer) {
            (Kind::Survey, Answer::Surveyed(survey))
                if !survey.tasks.are_exactly(&self.unsaved) =>
            {
                Next::AuditFailed("the tasks of a wave")
            }
            (Kind::Survey, Answer::Surveyed(survey)) if survey.pieces != self.pieces => {
                Next::AuditFailed("the saved pairs of a wave")
            }
            (Kind::Survey, Answer::Surveyed(mut survey)) => {
                self.scope.reduced = mem::take(&mut survey.reduced);
                survey.sketch = survey.sketch.filter(|key| !self.scope.reduced.contains(key));
                (self.intake, self.measures.planning) = (survey.tasks.intake(), took);
                self.counted = mem::take(&mut survey.tasks.counted);
                Next::Step(self.narrow(&survey, ledger, members))
            }
            (Kind::Sample(heavy, room), Answer::Sampled(sketch, _))
                if self.is_far_too_large(&sketch, heavy, ledger) =>
            {
                self.measures.planning += took;
                Next::Step(self.narrow(&Survey { sketch, room, ..<_>::default() }, ledger, members))
            }
            (Kind::Sample(room, _), Answer::Sampled(sketch, _)) => {
                self.measures.planning += took;
                let weigh = |(most, all): (u64, u64), it| (most.max(it), all.saturating_add(it));
                let (heaviest, bytes) = sketch.weights().fold((0, 0), weigh);
                let reducers = members.reducers();
                let spare = room.saturating_mul(reducers.len() as u64).saturating_sub(bytes);
                let costs =
                    (reducers.len() > 1).then(|| self.costs(&sketch, spare, ledger)).flatten();
                let starts = splitters::ranges(
                    costs.as_ref().unwrap_or(&sketch),
                    &self.scope.keys.from,
                    &reducers,
                );
                let splitters =
                    Splitters::new(starts.clone(), ledger.shape().has_prefix(self.scope.stage));
                // What one node sends to one reducer, on average.
                let bytes_per_pair = bytes / u64::from(members.nodes()) / reducers.len() as u64;
                let giant = room.max(PARKED_BYTES * u64::from(members.nodes()));
                let giants = if heaviest > giant {
                    splitters::heavier_than(&sketch, giant)
                } else {
                    Vec::new()
                };
                let held_for = ledger.shape().is_last(self.scope.stage).then(|| write_id.advance());
                self.step = match held_for {
                    Some(write_id) => Kind::LastShuffle(sketch, write_id, starts),
                    None => Kind::Shuffle(splitters.clone()),
                };
                Next::Step(Step::Shuffle { splitters, bytes_per_pair, giants, held_for })
            }
            (_, Answer::Shuffled(it)) if it.sent != it.received => Next::AuditFailed("a shuffle"),
            (Kind::LastShuffle(sketch, write_id, starts), Answer::Shuffled(shuffled)) => {
                let mut measures =
                    WaveMeasures { shuffling: took, ..mem::take(&mut self.measures) };
                measures.set_loads(shuffled.loads);
                let (scope, unsaved) = (self.scope.clone(), self.unsaved.clone());
                let (intake, counted) = (mem::take(&mut self.intake), mem::take(&mut self.counted));
                let plan = Plan { scope, sketch, write_id, measures, unsaved, intake, counted };
                Next::Ranges(Box::new(plan), starts)
            }
            (Kind::Shuffle(splitters), Answer::Shuffled(shuffled)) => {
                let write_id = write_id.advance();
                (self.step, self.measures.shuffling) = (Kind::Reduce(splitters, write_id), took);
                self.measures.set_loads(shuffled.loads);
                Next::Step(Step::Reduce { write_id, has_whole_groups: is_whole })
            }
            (Kind::Reduce(_, write_id), Answer::Reduced { saved_runs, fragments, .. }) => {
                let writing =
                    Writing { epoch: members.epoch(), write_id, is_whole, stripe: STRIPE_BYTES };
                let Some(layout) = Layout::of(fragments, writing, |node| members.rank_of(node))
                else {
                    return Next::AuditFailed("the files of a wave");
                };
                let reduced = Box::new(Reduced {
                    write_id,
                    team_writes: RangeSet::default(),
                    stage: self.scope.stage,
                    groups: self.scope.groups.clone(),
                    until: self.until.take(),
                    saved_runs,
                    appended: layout.files,
                    parts: Vec::new(),
                    intake: mem::take(&mut self.intake),
                    counted: mem::take(&mut self.counted),
                    measures: WaveMeasures { reducing: took, ..mem::take(&mut self.measures) },
                });
                if !layout.has_unwritten {
                    return Next::Commit(reduced);
                }
                self.step = Kind::Write(reduced);
                let bytes_per_pair = layout.moved_bytes / u64::from(members.nodes()).pow(2);
                Next::Step(Step::Write { placements: layout.placements, bytes_per_pair })
            }
            (Kind::Write(mut reduced), Answer::Shuffled(_)) => {
                reduced.measures.reducing += took;
                Next::Commit(reduced)
            }
            _ => Next::AuditFailed("the nodes' answers"),
        }
    }

    /// The files that it is known to have written so far.
    pub fn files(&self) -> Vec<String> {
        let (runs, others): (_, Vec<_>) =
            match (&self.step, self.answers.as_ref().map(|it| &it.sum)) {
                (Kind::Write(reduced), _) => (
                    &reduced.saved_runs,
                    reduced.appended.iter().map(|it| &it.content.file).collect(),
                ),
                (_, Some(Answer::Reduced { saved_runs, fragments, .. })) => {
                    (saved_runs, fragments.iter().flat_map(|it| &it.written_to).collect())
                }
                _ => return Vec::new(),
            };
        runs.files().map(|(file, _)| file).chain(others).cloned().collect()
    }

    /// The id that names its files, once it has any.
    pub fn write_id(&self) -> Option<WriteId> {
        match &self.step {
            Kind::Reduce(_, write_id) => Some(*write_id),
            Kind::Write(reduced) => Some(reduced.write_id),
            _ => None,
        }
    }

    /// Whether reducers may have finished some of its keys.
    pub fn has_reducers_work(&self) -> bool {
        matches!(self.step, Kind::Reduce(..) | Kind::Write(_))
    }

    /// For how long its reducers have been at work, if it could have been far smaller.
    pub fn needless_time(&self, now: Duration) -> Option<Duration> {
        (self.is_divisible && matches!(self.step, Kind::Reduce(..))).then(|| now - self.since)
    }

    /// Narrows the wave to the keys that fit in memory: whole groups if at least one fits, and
    /// otherwise part of the first. Returns the next step.
    fn narrow(&mut self, survey: &Survey, ledger: &Ledger, members: &Members) -> Step {
        let (shape, stage) = (ledger.shape(), self.scope.stage);
        let reducers = members.reducers();
        let threads: u64 = reducers.iter().map(|&(_, threads)| u64::from(threads)).sum();
        let fewest_threads = reducers.iter().map(|&(_, threads)| threads).min().unwrap_or(1);
        let [capacity, heavy] =
            [threads, fewest_threads.into()].map(|it| survey.room.saturating_mul(it));
        self.step = Kind::Sample(heavy, survey.room);
        let for_saving = self.bytes_allowed(self.limit_for_saving, &survey.sketch, ledger);
        let least =
            a_key_for_each(threads, &survey.sketch).max(survey.sketch.weight() / SURVEY_SAMPLES);
        let limit =
            self.bytes_allowed(self.limit, &survey.sketch, ledger).min(for_saving.max(least));
        // A share is of all that was surveyed, and a group that is kept whole stays so.
        self.limit = self.limit.map(|it| Limit::Bytes(it.of(survey.sketch.weight()).max(limit)));
        if let Some(end) = splitters::wave_end(&survey.sketch, limit.min(capacity), heavy) {
            let cut_group = shape.group_of_key(stage, &end);
            let whole = self.scope.groups.within(&(0..cut_group).into());
            if whole.is_empty() {
                (self.scope.groups, self.partial) = (cut_group.into(), true);
                (self.scope.keys.to, self.until) = (Some(end.clone()), Some(end));
            } else {
                self.scope.keys.to = shape.keys_of(stage, &whole).to;
                self.scope.groups = whole;
            }
            self.unsaved = self.unsaved.within(&shape.units_of(stage, &self.scope.groups));
        }
        let bytes = survey.sketch.filter(|key| self.scope.keys.contains(key)).weight();
        self.is_divisible = bytes / 8 > least.max(survey.sketch.weights().next().unwrap_or(0));
        let is_limited = limit < capacity.min(survey.sketch.weight());
        self.load = Some(Load { stage, bytes, is_limited, threads });
        let stride = bytes / SAMPLES.clamp(32 * reducers.len() as u64, 512 * threads);
        Step::Sample(
            self.scope.clone(),
            Resolution { stride, max_bytes: (members.plan_bytes() / 2) as u32 },
        )
    }

    /// Whether the keys that were sampled are well over its limit, and can be cut. One sample of a survey may be.
    fn is_far_too_large(&self, sketch: &Sketch, heavy: u64, ledger: &Ledger) -> bool {
        let most = self.bytes_allowed(self.limit, sketch, ledger).saturating_mul(2);
        most < sketch.weight() && splitters::wave_end(sketch, most, heavy).is_some()
    }

    /// What to cut the keys by, unless that is just their bytes. The reducers have so much memory to `spare`.
    fn costs(&self, sketch: &Sketch, spare: u64, ledger: &Ledger) -> Option<Sketch> {
        let (shape, stage) = (ledger.shape(), self.scope.stage);
        let group_of = |key: &[u8]| shape.group_of_key(stage, key);
        if stage == Stage::FIRST {
            return (self.group_overhead > 0)
                .then(|| splitters::by_cost(sketch, (self.group_overhead, spare), group_of));
        }
        (shape.has_prefix(stage) && shape.may_append(stage))
            .then(|| splitters::without_idle_cuts(sketch, group_of))
    }

    /// What a `limit` comes to. That cuts a group only if it is begun, is the whole stage, is far too large,
    /// or has taken so long to map that its tasks are being saved.
    fn bytes_allowed(&self, limit: Option<Limit>, sketch: &Sketch, ledger: &Ledger) -> u64 {
        let Some(limit) = limit else { return u64::MAX };
        let (shape, stage) = (ledger.shape(), self.scope.stage);
        let first = shape.keys_of(stage, &self.scope.groups.clone().take(1));
        let first = sketch.filter(|key| first.contains(key)).weight();
        let is_stored_stage = self.unsaved.is_empty() && !shape.has_prefix(stage);
        let has_outlasted_losses =
            self.pieces > 0 && stage == Stage::FIRST && self.scope.groups.len() == 1;
        let may_cut = is_stored_stage
            || has_outlasted_losses
            || ledger.open(stage).is_some()
            || limit.cuts_a_group_of(first);
        limit.of(sketch.weight()).max(if may_cut { 0 } else { first })
    }
}
