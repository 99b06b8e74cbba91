//! The last stage, as ranges of keys that are dealt as [errands](super::errands).
//!
//! ```text
//!   the team of all, up to its shuffle ------> each node reduces the range that it holds --+--> the stage's record
//!                                                         | lost or silent                 |
//!   or else a survey, by errands ------------> any node reads a range from storage --------+
//! ```
//!
//! Once its pairs are on storage, any node can reduce any keys, and a loss costs only the lost node's range. But
//! each range that is read from there costs a seek in every run. So nodes shuffle first, which reads each run once, unless
//! that has been tried in vain or one of them is silent.
//!
//! If it is the job's only stage, its tasks may not be saved yet. They must be before any range is read from storage,
//! and before any keys are committed ahead of the others, since all keys must come from the same attempts.
//!
//! A range has one attempt at a time whose parts count. What that has not reported is dealt again as new ranges.
//! One that lags races a second attempt at what it has yet to report. From then on, only the first to end has parts that count.

use std::{iter, mem, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::NodeId;
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, KeySet, Resolution, Sketch},
};
use logstep_timing::{FALTERING, FOR_EVER};

use super::{
    Coordinator,
    activity::Activity,
    audit_failed,
    errands::{Errands, Purpose},
    lost_reducers::Reducers,
    pacing::caution,
};
use crate::{
    members::Members,
    message::{
        answer::{Answer, Survey},
        errand::{Errand, ErrandOrders, ErrandReport, Pairs, RangeErrand},
        orders::{Scope, WriteId},
        splitters::cut,
        usage::GroupCounters,
    },
    saved::{
        files::{Change, Reduced, SavedPart, WaveMeasures},
        intake::Intake,
        manifest::{Manifest, Scan},
    },
};

/// To read less of a run is a small read, which costs storage more in requests than in bytes.
const SEEK_BYTES: u64 = 256 << 10;

/// So many small reads in all are no burden, and let a small stage keep several nodes busy.
const FREE_SEEKS: u64 = 8192;

/// A lost range is shared among so many nodes at most, since the others would soon be waiting for it.
const HEIRS: u64 = 4;

/// The leader adds up the sketches of so many errands at most.
const MOST_SURVEYS: u64 = 256;

/// With these, ranges are even to within a fifth.
const SAMPLES_A_RANGE: u64 = 32;

/// The last stage's errands.
pub struct Ranges {
    pub errands: Errands,
    round: Option<Box<Round>>,
    /// Whether a wave of this stage has been cut off before its nodes held their ranges.
    pub has_lost_a_shuffle: bool,
    /// Whether two calls of the reducer may have the same keys at once.
    pub may_race: bool,
    /// Since when some node has been silent.
    silent_since: Option<Duration>,
}

/// The keys that the nodes are to reduce now.
pub struct Plan {
    /// Its [`Scope::reduced`] grows with each part.
    pub scope: Scope,
    /// Of those keys, once they have been surveyed.
    pub sketch: Sketch,
    /// Names the packs, and the first manifest. That keeps them.
    pub write_id: WriteId,
    pub measures: WaveMeasures,
    /// The tasks that the shuffle has read from memory, until the same attempts are saved.
    pub unsaved: RangeSet,
    /// What those have read.
    pub intake: Intake,
    pub counted: GroupCounters,
}

struct Round {
    plan: Plan,
    /// Those of the stage's pairs.
    manifests: Vec<Manifest>,
    /// The answers so far, while the keys are being surveyed.
    surveys: Option<Vec<Survey>>,
    /// Those that no record has yet.
    parts: Vec<SavedPart>,
    /// The errands that are to be dealt again once the tasks are saved.
    unfinished: Vec<Errand>,
    /// Whether the reducer has been called, in this round or an earlier one.
    has_called: bool,
    has_committed: bool,
    /// When its reducers began.
    since: Duration,
    last_commit: Duration,
}

impl Ranges {
    pub fn new(is_storage_probed: bool, has_lost_a_shuffle: bool) -> Self {
        let errands = Errands::new(Purpose::Ranges, is_storage_probed);
        Self { errands, round: None, has_lost_a_shuffle, may_race: false, silent_since: None }
    }

    /// Who has which keys, if a round is under way.
    pub fn reducers(&self) -> Option<Reducers> {
        let keys = |(errand, node): (&Errand, NodeId)| match errand {
            Errand::Reduce(range) => Some((node.host, range.keys.clone())),
            _ => None,
        };
        let stage = self.round.as_ref()?.plan.scope.stage;
        Some(Reducers::Ranges(stage, self.errands.at_work().filter_map(keys).collect()))
    }

    /// See [`Plan::unsaved`].
    pub fn unsaved(&self) -> Option<&RangeSet> {
        self.round.as_ref().map(|round| &round.plan.unsaved).filter(|it| !it.is_empty())
    }

    /// Whether it cannot go on as it should until those are saved. Parts may wait for a `stint`.
    pub fn needs_a_save(&self, stint: Duration, now: Duration) -> bool {
        self.round.as_ref().is_some_and(|round| {
            let has_parts_due = !round.parts.is_empty() && now >= round.last_commit + stint;
            has_parts_due || !round.unfinished.is_empty() || round.plan.scope.keys.to.is_some()
        })
    }

    /// In a few words, unless no round is under way.
    pub fn describe(&self, nodes: u32) -> Option<String> {
        let round = self.round.as_ref()?;
        let doing = if round.surveys.is_some() { "planning" } else { "reducing" };
        let (stage, count) = (round.plan.scope.stage.next().0, self.errands.at_work().count());
        Some(format!("{doing} stage {stage} on {count} of {nodes} nodes"))
    }
}

impl Plan {
    /// Whether two calls may have the same keys at once. The reducer of a job's only stage is the user's own.
    fn may_run_twice(&self) -> bool {
        self.scope.stage != Stage::FIRST
    }
}

impl Round {
    /// Takes the parts of the attempt that counts for their keys. Its last answer repeats those that it has reported.
    /// Says whether each is such a repeat, or has only keys that no other has.
    #[must_use]
    fn accept(&mut self, mut parts: Vec<SavedPart>) -> bool {
        let reduced = &mut self.plan.scope.reduced;
        let new_keys = |part: &SavedPart| part.keys.as_ref().map(|keys| reduced.gaps_in(keys));
        parts.retain(|part| new_keys(part).is_none_or(|keys| !keys.is_empty()));
        let are_new =
            parts.iter().all(|it| new_keys(it).is_none_or(|keys| keys == it.keys.as_slice()));
        self.has_called |= !parts.is_empty();
        reduced.add(parts.iter().filter_map(|it| it.keys.clone()));
        self.parts.extend(parts);
        are_new
    }

    fn errand(&self, keys: KeyRange, place: u32, pairs: Pairs, stint: Duration) -> Errand {
        let Plan { scope, write_id, .. } = &self.plan;
        let (stage, reduced, write_id) = (scope.stage, scope.reduced.within(&keys), *write_id);
        Errand::Reduce(RangeErrand { stage, keys, reduced, place, pairs, write_id, stint })
    }

    /// Cuts what is left of some `keys` into ranges that each fit a node. It makes more, up to the `most`, as far as
    /// storage can bear their seeks. `caution` multiplies them.
    fn cut(
        &self,
        keys: &KeyRange,
        (most, caution): (u64, u64),
        members: &Members,
    ) -> Vec<KeyRange> {
        let reduced = &self.plan.scope.reduced;
        let Some(left) = KeySet::from_iter(reduced.gaps_in(keys)).span() else { return Vec::new() };
        let sketch = self.plan.sketch.filter(|key| left.contains(key) && !reduced.contains(key));
        let (bytes, runs) = (sketch.weight(), pieces_in(&self.manifests).max(1));
        let bearable = (bytes / SEEK_BYTES).max(FREE_SEEKS) / runs;
        let count = bytes.div_ceil(room_of(members)).max(bearable.min(most)).max(1);
        let count = count.saturating_mul(caution).min(sketch.weights().count() as u64);
        with_ends(cut(&sketch, &left.from, &vec![1; count as usize]), &left)
    }

    /// Packs are kept as long as the manifest with their id, so the first takes that.
    fn manifest_id(&mut self, last: &mut WriteId) -> WriteId {
        if mem::replace(&mut self.has_committed, true) {
            last.advance()
        } else {
            self.plan.write_id
        }
    }
}

impl Coordinator {
    /// Lets a range that lags get a second attempt, for a job that has no side effects.
    pub fn allow_races(&mut self) {
        self.ranges.may_race = true;
    }

    /// Starts the last stage without a shuffle, if it is due and one is not to be had. Says whether it has.
    pub(super) fn start_ranges_from_storage(&mut self, now: Duration) -> bool {
        let is_silent = self.ranges.silent_since.is_some_and(|since| now >= since + FALTERING);
        if !(is_silent || self.ranges.has_lost_a_shuffle || self.futile_epochs() > 1) {
            return false;
        }
        let is_stored = |stage| stage != Stage::FIRST || self.map.scheduler.held().is_empty();
        let ripe = self.ripe_groups(true).filter(|&(stage, _)| {
            self.ledger.shape().is_last(stage) && is_stored(stage) && !self.is_delivering()
        });
        let Some((stage, groups)) = ripe else { return false };
        self.commits.handle_wave_start(stage, &groups);
        let from = self.ledger.open(stage).map(|(_, key)| key.to_vec()).unwrap_or_default();
        let keys = KeyRange { from, to: None };
        let scope = Scope { stage, groups, keys: keys.clone(), reduced: KeySet::default() };
        let measures = WaveMeasures { nodes: self.members.nodes(), ..WaveMeasures::default() };
        let write_id = self.next.write_id.advance();
        let (sketch, unsaved, intake, counted) = Default::default();
        let plan = Plan { scope, sketch, write_id, measures, unsaved, intake, counted };
        let mut round = self.open_round(plan, now);

        let resolution = resolution_for(&round.manifests, &self.members);
        let surveys = MOST_SURVEYS.min(self.members.nodes().into());
        let (shares, ahead) =
            (Scan::shares(round.manifests.iter(), surveys), self.ledger.parts_ahead(stage));
        let mut ahead = ahead.chunks(ahead.len().div_ceil(shares.len().max(1)).max(1));
        for scans in shares {
            let parts_ahead = ahead.next().unwrap_or_default().to_vec();
            let survey = Errand::Survey { keys: keys.clone(), scans, parts_ahead, resolution };
            self.ranges.errands.add(survey, None);
        }
        round.surveys = Some(Vec::new());
        self.ranges.round = Some(round);
        true
    }

    /// Has each node reduce the range that a shuffle has brought it. Those have these `starts`, each with its node.
    pub(super) fn start_held_ranges(
        &mut self,
        plan: Plan,
        starts: Vec<(Vec<u8>, Option<NodeId>)>,
        now: Duration,
    ) {
        let (round, stint) = (self.open_round(plan, now), self.pacing.stint(now));
        let (starts, holders): (Vec<_>, Vec<_>) = starts.into_iter().unzip();
        for (place, (keys, holder)) in
            (0..).zip(iter::zip(with_ends(starts, &round.plan.scope.keys), holders))
        {
            let errand = round.errand(keys, place, Pairs::Held, stint);
            self.ranges.errands.add_for(errand, holder);
        }
        self.ranges.round = Some(round);
    }

    fn open_round(&mut self, plan: Plan, now: Duration) -> Box<Round> {
        self.teams.has_had_turn = false;
        self.ranges.errands.patience = if plan.may_run_twice() { FALTERING } else { FOR_EVER };
        self.activity = Activity::Ranges;
        Box::new(Round {
            manifests: self.ledger.manifests(plan.scope.stage).to_vec(),
            plan,
            surveys: None,
            parts: Vec::new(),
            unfinished: Vec::new(),
            has_called: !self.ledger.parts().is_empty(),
            has_committed: false,
            since: now,
            last_commit: now,
        })
    }

    /// Takes what nodes say of its errands, and goes on once all keys are reduced.
    pub(super) fn handle_range_errands(&mut self, report: &mut ErrandReport, now: Duration) {
        let Self { ranges, presence, .. } = self;
        ranges.silent_since =
            ranges.silent_since.or(Some(now)).filter(|_| !presence.silent.is_empty());
        let round = ranges.round.take().filter(|_| matches!(self.activity, Activity::Ranges));
        if round.is_none() {
            ranges.errands.recall();
        }
        let early = mem::take(&mut report.parts).into_iter();
        let early = Vec::from_iter(early.filter(|(ticket, _)| ranges.errands.counts(*ticket)));
        let done = ranges.errands.handle_report(report, (&self.members, presence), now);
        let Some(mut round) = round else { return };
        let are_early_sound =
            round.accept(early.into_iter().flat_map(|(_, parts)| parts).collect());
        let (mut trouble, mut unfinished) = (None::<Answer>, ranges.errands.take_lost());
        let mut parts = Vec::new();
        for (errand, answer, _) in done {
            match (answer, &mut round.surveys) {
                (Answer::Surveyed(survey), Some(surveys)) => surveys.push(survey),
                (Answer::Reduced { parts: more, has_more, .. }, None) => {
                    parts.extend(more);
                    unfinished.extend(has_more.then_some(errand));
                }
                (other, _) => {
                    trouble = trouble.into_iter().chain([other]).reduce(|a, b| a.plus(b, 0))
                }
            }
        }
        if !(are_early_sound && round.accept(parts)) {
            return self.halt(audit_failed("the parts of a range"));
        }
        match trouble {
            Some(trouble) => {
                self.ranges.errands.recall();
                self.handle_trouble(trouble, now);
            }
            None => self.go_on_with_ranges(round, unfinished, now),
        }
    }

    /// Gives up the round under way, none of whose parts has been committed.
    pub(super) fn abandon_ranges(&mut self) {
        let Some(round) = self.ranges.round.take() else { return };
        self.litter.packs.push(round.plan.write_id);
        self.litter.files.extend(round.parts.iter().flat_map(SavedPart::files).cloned());
        self.ranges.errands.recall();
        self.activity = Activity::Idle;
    }

    fn go_on_with_ranges(&mut self, mut round: Box<Round>, unfinished: Vec<Errand>, now: Duration) {
        if !round.plan.unsaved.is_empty() && self.are_saved_as_read(&round.plan.unsaved) {
            round.plan.unsaved = RangeSet::default();
            round.manifests = self.ledger.manifests(round.plan.scope.stage).to_vec();
        }
        let is_stored = round.plan.unsaved.is_empty();
        round.unfinished.extend(unfinished);
        for errand in Vec::from_iter(round.unfinished.extract_if(.., |_| is_stored)) {
            match errand {
                Errand::Reduce(RangeErrand {
                    keys,
                    place,
                    pairs: Pairs::Held | Pairs::Stored,
                    ..
                }) => self.deal_from_storage(&round, (&keys, place), HEIRS, now),
                other => self.ranges.errands.add(other, None),
            }
        }
        if self.ranges.errands.is_done()
            && let Some(surveys) = round.surveys.take()
        {
            if surveys.iter().map(|it| it.pieces).sum::<u64>() != pieces_in(&round.manifests) {
                return self.halt(audit_failed("the saved pairs of a wave"));
            }
            self.take_surveys(&mut round, surveys, now);
        }
        let is_last_round = round.plan.scope.keys.to.is_none();
        if self.ranges.errands.is_done() && round.unfinished.is_empty() {
            // A job with no pairs at all still calls its reducer once: `wc -l` must print 0.
            if is_last_round && !mem::replace(&mut round.has_called, true) {
                let errand = round.errand(KeyRange::ALL, 0, Pairs::None, self.pacing.stint(now));
                self.ranges.errands.add(errand, None);
            } else if is_last_round || is_stored {
                return self.end_ranges(*round, now);
            }
        }
        let is_due = self.is_stopping() || now >= round.last_commit + self.pacing.stint(now);
        if is_due && is_stored && !round.parts.is_empty() && self.commits.is_settled() {
            let write_id = round.manifest_id(&mut self.next.write_id);
            self.commits.push(Change::Parts { write_id, parts: mem::take(&mut round.parts) });
            round.last_commit = now;
        }
        let has_reducers =
            round.surveys.is_none() && self.ranges.errands.at_work().next().is_some();
        if self.is_stopping() && !has_reducers && round.parts.is_empty() {
            self.ranges.errands.recall();
            self.activity = Activity::Idle;
        } else {
            self.ranges.round = Some(round);
        }
    }

    fn take_surveys(&mut self, round: &mut Round, mut surveys: Vec<Survey>, now: Duration) {
        let resolution = resolution_for(&round.manifests, &self.members);
        let Plan { scope, sketch, measures, .. } = &mut round.plan;
        let sketches = Vec::from_iter(surveys.iter().map(|it| &it.sketch));
        *sketch = Sketch::sum(&sketches, resolution, now.as_nanos() as u64);
        scope.reduced =
            surveys.drain(..).map(|it| it.reduced).fold(KeySet::default(), KeySet::plus);
        measures.set_loads(vec![sketch.filter(|key| !scope.reduced.contains(key)).weight()]);
        measures.planning = now.saturating_sub(mem::replace(&mut round.since, now));
        self.deal_from_storage(
            round,
            (&round.plan.scope.keys, 0),
            self.members.nodes().into(),
            now,
        );
    }

    /// Deals what is left of some keys, whose first range has this place, to so many nodes at `most`.
    fn deal_from_storage(
        &mut self,
        round: &Round,
        (keys, place): (&KeyRange, u32),
        most: u64,
        now: Duration,
    ) {
        // If nothing is saved, a range may take too long to load.
        let counts = (most, caution(self.futile_epochs()));
        for (place, keys) in (place..).zip(round.cut(keys, counts, &self.members)) {
            let errand = round.errand(keys, place, Pairs::Stored, self.pacing.stint(now));
            self.ranges.errands.add(errand, None);
        }
    }

    fn end_ranges(&mut self, mut round: Round, now: Duration) {
        let write_id = round.manifest_id(&mut self.next.write_id);
        let Round { plan: Plan { scope, measures, intake, counted, .. }, parts, since, .. } = round;
        if scope.keys.to.is_none() {
            (self.health.suspicion, self.ranges.has_lost_a_shuffle) = Default::default();
        }
        self.activity = Activity::Idle;
        self.commits.push(Change::Reduced(Box::new(Reduced {
            write_id,
            team_writes: RangeSet::default(),
            stage: scope.stage,
            groups: scope.groups,
            until: scope.keys.to,
            saved_runs: <_>::default(),
            appended: Vec::new(),
            parts,
            intake,
            counted,
            measures: WaveMeasures { reducing: now.saturating_sub(since), ..measures },
        })));
    }

    pub(super) fn poll_range_errands(&mut self, orders: &mut ErrandOrders, now: Duration) {
        let (dealt, sequence) = (orders.dealt.len(), self.next.sequence);
        if self.is_stopping() {
            return self.ranges.errands.poll_recalls(orders);
        }
        if let Ranges { errands, round: Some(round), may_race, .. } = &mut self.ranges {
            let may_race = *may_race && round.plan.may_run_twice();
            let second = |errand: &Errand| match errand {
                Errand::Reduce(it) if !may_race || it.pairs == Pairs::None => None,
                Errand::Reduce(it) => {
                    Some(round.errand(it.keys.clone(), it.place, Pairs::Stored, it.stint))
                }
                survey => Some(survey.clone()),
            };
            errands.race_laggards(second, &self.members, now);
        }
        self.ranges.errands.poll((orders, sequence), (&self.members, &self.presence), false, now);
        if let Some(round) = self.ranges.round.as_ref().filter(|_| orders.dealt.len() > dealt) {
            orders.manifests.clone_from(&round.manifests);
        }
    }
}

/// The ranges with these `starts`, which together are `whole`.
fn with_ends(starts: Vec<Vec<u8>>, whole: &KeyRange) -> Vec<KeyRange> {
    let ends = Vec::from_iter(starts.iter().skip(1).cloned().map(Some).chain([whole.to.clone()]));
    iter::zip(starts, ends).map(|(from, to)| KeyRange { from, to }).collect()
}

/// How large a range a node can load. Ranges come out uneven, and reducers need room too.
fn room_of(members: &Members) -> u64 {
    (members.pair_bytes() / 2).max(1)
}

fn pieces_in(manifests: &[Manifest]) -> u64 {
    manifests.iter().fold(0, |sum, it| sum.saturating_add(it.pieces))
}

fn resolution_for(manifests: &[Manifest], members: &Members) -> Resolution {
    let bytes = manifests.iter().fold(0, |sum: u64, it| sum.saturating_add(it.bytes));
    let ranges = (bytes / room_of(members)).max(members.nodes().into());
    let stride = bytes / ranges.saturating_mul(SAMPLES_A_RANGE);
    Resolution { stride, max_bytes: (members.plan_bytes() / 2) as u32 }
}
