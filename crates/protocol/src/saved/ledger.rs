//! What the commit log adds up to: the work that is saved, and the manifests that say where it lies.
//!
//! For each stage the ledger knows which units (see [`crate::shape`]) have their pairs on storage.
//! Everything else follows from that: a group counts as reduced if the next stage has its output
//! stored, or has already consumed it. So when a damaged file takes some pairs away, exactly the
//! work that made them becomes due again.

#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use logstep_api::{Source, Stage};
use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    saved::{
        entry::{Entry, Loss, SavedWave},
        files::WaveMeasures,
        listing::{Expected, Listing},
        manifest::{Manifest, ManifestId},
        progress::{GroupProgress, Progress},
    },
    shape::{Shape, reserved_for},
};

/// The saved work of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// The launch whose plan the work is numbered by.
    launch: u64,
    shape: Shape,
    /// The latest listing of each source.
    listings: BTreeMap<u32, Listing>,
    stages: Vec<StageLedger>,
    /// The manifests of the output's parts. They are only ever dropped together.
    parts: Vec<Manifest>,
    /// Whether the parts cover the whole last stage.
    finished: bool,
    phases: u64,
    /// The groups that have been [delivered](logstep_api::Delivery). The user may have taken their folders away.
    #[serde(default)]
    delivered: RangeSet,
    /// The bytes and the time of this launch's last wave of all nodes in each stage.
    #[serde(default)]
    last_waves: BTreeMap<Stage, (u64, Duration)>,
    /// The manifests with the files of groups that were finished, and are to be finished again. No wave reads them. They
    /// are held until then because a finished group's inputs may be gone, and no user can do anything with its pairs.
    #[serde(default)]
    outdated: Vec<Manifest>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct StageLedger {
    /// Units all of whose pairs are in the manifests.
    stored: RangeSet,
    /// The manifests with those units' pairs, and with the output so far of a partly reduced group
    /// of the stage before.
    manifests: Vec<Manifest>,
    /// The group that is partly reduced, if any, and the key at which its next wave starts.
    open: Option<(u64, Vec<u8>)>,
}

impl Ledger {
    /// A launch with nothing saved.
    pub fn new(launch: u64, shape: Shape) -> Self {
        let stages = shape.stages().map(|_| StageLedger::default()).collect();
        Self {
            launch,
            shape,
            listings: BTreeMap::new(),
            stages,
            parts: Vec::new(),
            finished: false,
            phases: 0,
            delivered: RangeSet::default(),
            last_waves: BTreeMap::new(),
            outdated: Vec::new(),
        }
    }

    /// Carries the work over to a later launch. The caller has made sure that the new plan numbers
    /// all saved work as the old one did.
    #[must_use]
    pub fn resumed_by(mut self, launch: u64, shape: Shape) -> Self {
        self.listings.retain(|&source, _| source < shape.sources());
        match self.has_work() {
            true => Self { launch, shape, last_waves: BTreeMap::new(), ..self },
            false => {
                let Self { phases, listings, delivered, .. } = self;
                Self { phases, listings, delivered, ..Self::new(launch, shape) }
            }
        }
    }

    /// Takes on the shape that an upgrade of the stored format has given its launch, if that has more
    /// stages. What was the last then feeds another, and starts again.
    pub fn upgrade_to(&mut self, shape: &Shape) {
        if shape.stages().count() > self.stages.len() {
            self.restart_last_stage();
            self.stages.resize_with(shape.stages().count(), StageLedger::default);
            self.shape = shape.clone();
        }
    }

    /// The launch whose plan the work is numbered by.
    pub fn launch(&self) -> u64 {
        self.launch
    }

    /// The bytes and the time of this launch's last wave in a stage, by which a new leader sizes the next.
    pub fn last_wave(&self, stage: Stage) -> Option<(u64, Duration)> {
        self.last_waves.get(&stage).copied()
    }

    /// The job's numbering.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The latest listing of each source that has one, in order.
    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.listings.values()
    }

    /// What a new listing of a source has to agree with, given the [`settled_tasks`].
    ///
    /// [`settled_tasks`]: Self::settled_tasks
    pub fn expected_of(&self, source: u32, settled: &RangeSet) -> Option<Expected> {
        let tasks = RangeSet::from(reserved_for(source)).within(settled);
        Some(Expected { listing: self.listings.get(&source)?.clone(), tasks })
    }

    /// The size of the files that have been listed for the sources of some task numbers.
    pub fn listed_bytes(&self, tasks: &Range<u64>) -> u64 {
        let [first, end] = [tasks.start, tasks.end].map(|task| (task / Source::MAX_TASKS) as u32);
        self.listings.range(first..end).fold(0, |sum, (_, it)| sum.saturating_add(it.totals.bytes))
    }

    /// The tasks that are known to exist.
    pub fn known_tasks(&self) -> RangeSet {
        match self.shape.sources() {
            0 => self.shape.tasks(),
            _ => self.listings().map(Listing::task_range).collect(),
        }
    }

    /// How many entries have saved or discarded work.
    pub fn phases(&self) -> u64 {
        self.phases
    }

    /// Whether anything is saved that a new plan would have to agree with.
    pub fn has_work(&self) -> bool {
        self.finished || !self.saved_tasks().is_empty()
    }

    /// Tasks that need not run again, with the unused numbers of any group that is reduced.
    pub fn saved_tasks(&self) -> RangeSet {
        self.covered(Stage::FIRST)
    }

    /// The task numbers that saved work depends on, including unused numbers in groups that are
    /// reduced. A later launch may neither change a task with such a number, nor add one.
    pub fn settled_tasks(&self) -> RangeSet {
        // Once keys of all groups have been reduced together, saved work depends on every input.
        if self.finished || !self.parts.is_empty() {
            return (0..u64::MAX).into();
        }
        let open = self.open(Stage::FIRST).map(|(group, _)| self.shape.tasks_of(group..group + 1));
        self.saved_tasks().plus(&open.unwrap_or_default().into())
    }

    /// The units of a stage that need not be made again.
    pub fn covered(&self, stage: Stage) -> RangeSet {
        self.stage(stage).stored.plus(&self.consumed(stage))
    }

    /// The units of a stage whose groups are reduced.
    pub fn consumed(&self, stage: Stage) -> RangeSet {
        self.shape.units_of(stage, &self.reduced(stage))
    }

    /// The groups of a stage that need not be reduced again.
    pub fn reduced(&self, stage: Stage) -> RangeSet {
        match self.shape.is_last(stage) {
            false => self.covered(stage.next()),
            true if self.finished => self.shape.groups(stage),
            true => RangeSet::default(),
        }
    }

    /// The group of a stage that is reduced in part, and the key at which it goes on.
    pub fn open(&self, stage: Stage) -> Option<(u64, &[u8])> {
        self.stage(stage).open.as_ref().map(|(group, key)| (*group, key.as_slice()))
    }

    /// The manifests of a stage's pairs.
    pub fn manifests(&self, stage: Stage) -> &[Manifest] {
        &self.stage(stage).manifests
    }

    /// The manifests of the output's parts so far.
    pub fn parts(&self) -> &[Manifest] {
        &self.parts
    }

    /// Those that may have parts beyond the key at which a stage [goes on](Self::open). Its waves pass over their keys.
    pub fn parts_ahead(&self, stage: Stage) -> Vec<Manifest> {
        let open = self.open(stage).filter(|_| self.shape.is_last(stage));
        let Some((_, key)) = open else { return Vec::new() };
        let is_ahead = |it: &&Manifest| it.early_keys.as_ref().is_some_and(|it| !it.ends_by(key));
        self.parts.iter().filter(is_ahead).cloned().collect()
    }

    /// The manifests that list files which reducers have appended to, in the order of their waves.
    pub fn appended(&self) -> impl Iterator<Item = &Manifest> {
        self.stages.iter().flat_map(|stage| &stage.manifests).filter(|it| it.has_appended)
    }

    /// The manifests with the files of groups that were finished, and have yet to be finished again.
    pub fn outdated(&self) -> &[Manifest] {
        &self.outdated
    }

    /// The groups that are finished, or have been and still have the files of that time.
    pub fn groups_once_finished(&self) -> RangeSet {
        self.finished_groups().plus(&self.outdated.iter().map(|it| &it.units).collect())
    }

    /// The manifests that list the best files which each group has: as [`Self::appended`], but with its
    /// [outdated](Self::outdated) files in the place of any that are half made again.
    pub fn best_files(&self) -> Vec<Manifest> {
        let mut ledger = self.clone();
        if let Some(last) = ledger.stages.last_mut() {
            last.remove(&self.outdated.iter().map(|it| &it.units).collect());
        }
        ledger.appended().chain(&self.outdated).cloned().collect()
    }

    /// Every manifest that saved work lies in.
    pub fn all_manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.stages.iter().flat_map(|stage| &stage.manifests).chain(&self.parts)
    }

    /// The [writes](Manifest::writes) of the manifests that it has and a later ledger lacks.
    pub fn released_by(&self, later: &Self) -> Vec<ManifestId> {
        let kept: BTreeSet<_> = later.all_manifests().map(|manifest| manifest.id).collect();
        self.all_manifests()
            .filter(|it| !kept.contains(&it.id))
            .flat_map(Manifest::writes)
            .collect()
    }

    /// The groups that every stage but the last has reduced, so that their files are complete.
    pub fn finished_groups(&self) -> RangeSet {
        let before_last = self.shape.stages().nth_back(1).unwrap_or_default();
        match self.reduced(before_last) {
            all if !self.shape.has_groups(before_last) && !all.is_empty() => {
                self.shape.groups(Stage::FIRST)
            }
            groups => groups,
        }
    }

    /// The groups that have been [delivered](logstep_api::Delivery).
    pub fn delivered(&self) -> &RangeSet {
        &self.delivered
    }

    /// Has all groups but these delivered again.
    pub fn keep_deliveries(&mut self, groups: &RangeSet) {
        self.delivered = self.delivered.within(groups);
    }

    /// Whether only the output remains to be assembled.
    pub fn is_finished(&self) -> bool {
        self.finished
    }

    /// Fills in the counts of saved work.
    pub fn progress(&self, unsaved: Progress) -> Progress {
        let known = self.known_tasks();
        let groups = self.shape.has_named_groups().then(|| {
            let (finished, delivered) = (self.finished_groups(), self.delivered.clone());
            Box::new(GroupProgress { finished, delivered, ..*unsaved.groups.unwrap_or_default() })
        });
        Progress {
            groups,
            saved_phases: self.phases,
            saved_tasks: self.saved_tasks().within(&known).len(),
            total_tasks: known.len(),
            ..unsaved
        }
    }

    /// Whether a ledger that was read from storage is safe to use.
    pub fn is_well_formed(&self) -> bool {
        self.shape.is_well_formed() && self.stages.len() == self.shape.stages().count()
    }

    /// Applies an entry, and gives the manifests whose files nothing needs once it is durable.
    pub fn apply(&mut self, entry: Entry) -> Vec<Manifest> {
        self.phases = self
            .phases
            .saturating_add(u64::from(!matches!(entry, Entry::Listed(_) | Entry::Delivered(_))));
        match entry {
            Entry::Listed(listings) => {
                self.listings.extend(listings.into_iter().map(|it| (it.source, it)));
                Vec::new()
            }
            Entry::Mapped { tasks, manifest } => {
                let first = self.stage_mut(Stage::FIRST);
                first.stored.add(&tasks);
                first.manifests.extend(manifest);
                // A wave may have reduced some of these tasks while they were being written.
                self.release(Stage::FIRST)
            }
            Entry::Reduced(wave) => {
                let WaveMeasures { planning, shuffling, reducing, bytes, teams, .. } =
                    wave.measures;
                let took = planning.saturating_add(shuffling).saturating_add(reducing);
                self.last_waves.extend((teams == 0).then_some((wave.stage, (bytes, took))));
                self.advance(*wave)
            }
            Entry::Parts(manifest) => {
                self.stages
                    .last_mut()
                    .into_iter()
                    .for_each(|last| _ = last.open.get_or_insert_default());
                self.parts.extend(manifest);
                Vec::new()
            }
            Entry::Discarded(loss) => {
                self.discard(&loss);
                Vec::new()
            }
            Entry::Delivered(groups) => {
                let slots = groups.into_iter().map(|(slot, _)| u64::from(slot));
                self.delivered.add(&slots.map(|slot| slot..slot + 1).collect());
                Vec::new()
            }
        }
    }

    /// Drops the parts of the output, so that the last stage is reduced again from its first key.
    pub fn restart_last_stage(&mut self) {
        self.stages.last_mut().into_iter().for_each(|last| last.open = None);
        self.parts.clear();
        self.finished = false;
    }

    /// Drops all that has been made from the earliest pairs that are kept: everything that depends on
    /// the [last settings](logstep_api::Setting::for_last_reduce), or on which groups there are.
    pub fn restart_from_kept_pairs(&mut self) {
        let kept = self.shape.stages().find(|&stage| self.shape.keeps_pairs_of(stage));
        if let Some(last) =
            self.stages.last().filter(|_| self.is_finishing(kept.unwrap_or_default()))
        {
            let with_files = last.manifests.iter().filter(|it| it.has_appended);
            let of_finished = with_files
                .map(|it| Manifest { units: it.units.within(&last.stored), ..it.clone() });
            self.outdated.extend(of_finished.filter(|it| !it.units.is_empty()));
        }
        let mut stages = self.stages.iter_mut().skip(kept.unwrap_or_default().0.into());
        stages.next().into_iter().for_each(|kept| kept.open = None);
        stages.for_each(|later| *later = StageLedger::default());
        self.restart_last_stage();
    }

    /// Drops the work of some tasks, and all that has been made from it.
    pub fn redo(&mut self, tasks: &RangeSet) {
        if !tasks.is_empty() {
            self.undo(Stage::FIRST, tasks.clone());
            self.delivered.remove(&self.shape.groups_fed_by(Stage::FIRST, tasks));
        }
    }

    /// As [`Self::redo`], for any numbers, whether or not the job has such tasks. A source that
    /// they cover is forgotten with all its files.
    pub fn overwrite(&mut self, tasks: &RangeSet) {
        if !tasks.is_empty() {
            self.redo(&tasks.within(&self.shape.tasks()));
            self.listings.retain(|&source, _| !tasks.covers(&reserved_for(source).into()));
            self.restart_last_stage();
        }
    }

    /// [Overwrites](Self::overwrite) all tasks but these. A group that thereby loses nothing stays delivered, as one
    /// does whose work has been found damaged.
    pub fn keep_only(&mut self, tasks: &RangeSet) {
        let dropped = self.saved_tasks().minus(tasks).within(&self.shape.tasks());
        let delivered = self.delivered.minus(&self.shape.groups_fed_by(Stage::FIRST, &dropped));
        self.overwrite(&RangeSet::from(0..u64::MAX).minus(tasks));
        self.delivered = delivered;
    }

    fn advance(&mut self, wave: SavedWave) -> Vec<Manifest> {
        let SavedWave { stage, groups, until, manifest, .. } = wave;
        if usize::from(stage.0) >= self.stages.len() {
            return Vec::new();
        }
        let whole = until.is_none();
        self.stage_mut(stage).open = groups.first().zip(until);
        if self.shape.is_last(stage) {
            self.parts.extend(manifest);
            self.finished = whole;
        } else {
            let next = self.stage_mut(stage.next());
            next.manifests.extend(manifest);
            if whole {
                next.stored.add(&groups);
            }
            if whole && self.is_finishing(stage) {
                remove_units(&mut self.outdated, &groups);
            }
        }
        self.release(stage)
    }

    /// Whether it is the stage that finishes each named group by itself.
    fn is_finishing(&self, stage: Stage) -> bool {
        self.shape.has_named_groups()
            && self.shape.has_groups(stage)
            && self.shape.stages().nth_back(1) == Some(stage)
    }

    /// Lets go of the pairs of reduced groups, unless their stage may have to be reduced again.
    fn release(&mut self, stage: Stage) -> Vec<Manifest> {
        if self.shape.keeps_pairs_of(stage) {
            return Vec::new();
        }
        let consumed = self.consumed(stage);
        self.stage_mut(stage).remove(&consumed)
    }

    /// Forgets the pairs that some units have made for stage `from`, and all that has come of them.
    fn undo(&mut self, from: Stage, mut units: RangeSet) {
        for stage in self.shape.stages().filter(|&stage| stage >= from) {
            self.forget(stage, &units);
            units = self.shape.groups_fed_by(stage, &units);
        }
        self.restart_last_stage();
    }

    fn discard(&mut self, loss: &Loss) {
        for (stage, units) in self.shape.stages().zip(&loss.units) {
            self.forget(stage, units);
        }
        if loss.parts {
            self.restart_last_stage();
        }
    }

    /// Forgets the pairs of some units. A partly reduced group that was making them, or reading
    /// them, starts again.
    fn forget(&mut self, stage: Stage, units: &RangeSet) {
        // A reduced group can do without its pairs, but the output cannot do without their files.
        if self.manifests(stage).iter().any(|it| it.has_appended && it.units.meets(units)) {
            match self.shape.is_last(stage) {
                true => self.restart_last_stage(),
                false => self.undo(stage.next(), self.shape.groups_fed_by(stage, units)),
            }
        }
        self.stage_mut(stage).remove(units);
        if self.is_finishing(stage) {
            remove_units(&mut self.outdated, &self.shape.groups_fed_by(stage, units));
        }
        if let Some(previous) = stage.previous() {
            self.stage_mut(previous).open.take_if(|(group, _)| units.contains(*group));
        }
        // A task that runs again may emit different pairs. All keys of a group must come from the
        // same attempts, so a partly reduced group starts again.
        let fed = self.shape.groups_fed_by(stage, units);
        match self.stage_mut(stage).open.take_if(|(group, _)| fed.contains(*group)) {
            Some(_) if self.shape.is_last(stage) => self.restart_last_stage(),
            Some((group, _)) => self.forget(stage.next(), &group.into()),
            None => {}
        }
    }

    fn stage(&self, stage: Stage) -> &StageLedger {
        &self.stages[usize::from(stage.0)]
    }

    fn stage_mut(&mut self, stage: Stage) -> &mut StageLedger {
        &mut self.stages[usize::from(stage.0)]
    }
}

impl StageLedger {
    /// Leaves out the pairs of some units, and gives the manifests that have no others.
    fn remove(&mut self, units: &RangeSet) -> Vec<Manifest> {
        self.stored.remove(units);
        remove_units(&mut self.manifests, units)
    }
}

/// Takes some `units` out of each of the `manifests`, and gives those that have no others.
fn remove_units(manifests: &mut Vec<Manifest>, units: &RangeSet) -> Vec<Manifest> {
    let is_emptied = |manifest: &mut Manifest| {
        manifest.units.remove(units);
        manifest.units.is_empty()
    };
    manifests.extract_if(.., is_emptied).collect()
}
