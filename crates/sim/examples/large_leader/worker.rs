//! A model of one node's work, with answers as large as `logstep call --cram --gvcf` gives.
//!
//! Tasks take random times, so they finish out of order, and the sets of tasks are as ragged as real
//! ones.

use std::{collections::BTreeMap, mem, time::Duration};

use logstep_api::{Source, Stage};
use logstep_collective::view::{Epoch, NodeId, Rank};
use logstep_engine::internals::pack_name;
use logstep_protocol::{
    appended::Fragment,
    file_names::WriteId,
    message::{
        answer::{Answer, Answers, SaveAnswers, Shuffled, Survey},
        errand::Errand,
        evidence::{Direction, Links},
        orders::{AssemblyOp, Command, Orders, Scope, Step},
        report::Report,
        team::{Askers, Holders, TeamId, TeamOrder, TeamStep},
    },
    saved::{
        files::{Body, Content, InPack, SavedPart, SavedPiece, SavedRuns},
        listing::{Batch, BatchResult, Listing, SEQUENCE_RANGES, Totals},
    },
    sequences::Sequences,
    shape::{prefix, reserved_for},
    task_queue::{self, TaskQueue},
};
use logstep_store::{
    ranges::RangeSet,
    run::{Extent, KeyRange, Sketch, StoredRun},
    sum::Sum,
};

use crate::{LAUNCH, Options, SUSPECT_AFTER, THREADS, TICK, host_id};

/// The pairs of one task, and all that a node has for the last stage.
const TASK_BYTES: u64 = 30 << 20;
const EVIDENCE_BYTES: u64 = 10 << 30;

/// How long it takes to shuffle, to reduce, and to write what was appended.
const STEP_TIME: Duration = Duration::from_secs(3);

pub struct Worker {
    me: Rank,
    options: Options,
    epoch: Epoch,
    dice: fastrand::Rng,
    queue: TaskQueue,
    /// Each with the time at which it ends.
    running: Vec<(Duration, task_queue::Batch)>,
    /// The tasks whose pairs it has made, until their groups are reduced.
    mapped: RangeSet,
    /// Those of them that are in the current wave.
    in_wave: RangeSet,
    scope: Option<Scope>,
    /// The groups whose keys it has received.
    received: RangeSet,
    /// The answer to the step under way, when it is ready, and the step's team and serial number.
    step: Option<(Duration, Answer, (TeamId, u32))>,
    /// Its place in that team, and how many nodes the team has.
    place: (Rank, u64),
    next: Report,
}

impl Worker {
    pub fn new(me: Rank, options: &Options) -> Self {
        let (running, mapped, in_wave, scope, received, step, next) = Default::default();
        let (options, dice) = (options.clone(), fastrand::Rng::with_seed(me.0.into()));
        let (epoch, queue) = (Epoch(0), TaskQueue::new(THREADS.into(), SUSPECT_AFTER));
        Self {
            me,
            options,
            epoch,
            dice,
            queue,
            running,
            mapped,
            in_wave,
            scope,
            received,
            step,
            place: (me, 1),
            next,
        }
    }

    pub fn handle_epoch(&mut self, epoch: Epoch) {
        (self.epoch, self.step, self.next) = (epoch, None, Report::default());
        self.queue.handle_view();
    }

    pub fn report(&mut self, now: Duration) -> Report {
        for (end, batch) in self.running.extract_if(.., |(end, _)| *end <= now) {
            self.queue.handle_batch_end(batch.id, &batch.tasks, end);
        }
        self.start_tasks(now);
        let mut report = mem::take(&mut self.next);
        self.next.seen = report.seen;
        report.evidence.tasks.extend(self.queue.poll_sample(now).map(|timed| (self.me, timed)));
        report.claims = self.queue.poll_claims(true, now);
        if self.options.teams {
            let tasks = report.claims.finished.plus(&report.claims.inherited);
            let groups = tasks.iter().map(group_of).map(|it| it..it + 1).collect();
            report.claims.askers = Askers::one(self.me, report.claims.demand);
            report.claims.holders = Holders::one(self.me, &groups);
        }
        let ready = self.step.take_if(|(end, ..)| *end <= now);
        report.teams.answers.extend(ready.map(|(_, answer, step)| (step, Answers::one(answer))));
        if let Some((_, Answer::Shuffled(_), _)) = self.step {
            let (best_rate, total_rate) = (1e9, 1e10);
            let peers = (0..4).map(Rank).collect();
            let links =
                Links { peers, strained: 9, best_rate, total_rate, least_loss: 0.0, busy: TICK };
            report.evidence.add_links((self.me, Direction::Out), links);
            for distance in [1, 8, 64, 512, 1024, 2048, 4096] {
                let peer = Rank((self.me.0 + distance) % self.options.hosts);
                report.evidence.add_links((peer, Direction::In), links);
            }
        }
        report
    }

    pub fn obey(&mut self, Orders { sequence, assignment, commands }: Orders, now: Duration) {
        self.queue.handle_assignment(&assignment, now);
        self.mapped.add(&assignment.accepted);
        self.next.seen = sequence;
        for command in commands {
            match command {
                Command::Settle { saved, consumed } => {
                    self.queue.handle_saved(&saved);
                    self.mapped.remove(&consumed[0]);
                }
                Command::List(batches) => {
                    self.next.listed = batches.iter().map(|(_, batch)| self.list(batch)).collect();
                }
                Command::Save(id, _) => {
                    let held = self.queue.held().clone();
                    let saved = Ok((held.clone().into(), self.save(held, id)));
                    self.next.save = Some(SaveAnswers { id, nodes: 1, has_more: false, saved });
                }
                Command::Teams(orders) => orders.into_iter().for_each(|it| self.follow(it, now)),
                Command::Errands(orders) => {
                    for (_, dealt) in orders.dealt {
                        let answer = self.run(dealt.errand);
                        self.next.errands.answers.push((dealt.ticket, answer));
                    }
                }
                _ => {}
            }
        }
        self.start_tasks(now);
    }

    fn follow(&mut self, order: TeamOrder, now: Duration) {
        let place = Rank(order.places_of(&(self.me.0..self.me.0 + 1)).start);
        let Some(TeamStep { serial, step }) = order.step else { return };
        self.place = (place, order.ranks.len());
        let is_slow =
            matches!(step, Step::Shuffle { .. } | Step::Reduce { .. } | Step::Write { .. });
        self.step = Some((now + STEP_TIME * is_slow.into(), self.take(step), (order.team, serial)));
    }

    fn start_tasks(&mut self, now: Duration) {
        while self.running.len() < THREADS.into()
            && let Some(batch) = self.queue.poll_batch(now)
        {
            self.running.push((now + Duration::from_millis(self.dice.u64(4000..12_000)), batch));
        }
    }

    fn list(&self, batch: &Batch) -> BatchResult {
        let tasks = self.options.tasks_a_sample();
        let listing = |&(source, _): &(u32, _)| {
            let first = reserved_for(source).start;
            let sequence = self.options.width().map(|width| (first..first + tasks, width));
            let sequences = Sequences::summary(sequence.as_slice(), SEQUENCE_RANGES);
            let totals = Totals {
                tasks,
                bytes: 1 << 40,
                digest: fastrand::Rng::with_seed(source.into()).u64(..),
            };
            let (launch, batch, directory) = (LAUNCH, batch.id, extent());
            Listing {
                source,
                source_digest: 0,
                lone_lister: None,
                launch,
                batch,
                directory,
                totals,
                sequences,
            }
        };
        BatchResult { id: batch.id, listings: Ok(batch.sources.iter().map(listing).collect()) }
    }

    fn take(&mut self, step: Step) -> Answer {
        match step {
            Step::Survey { stage, keys, unsaved, manifests, .. } => {
                let (all, (Rank(place), size)) = (manifests.iter().map(|it| it.pieces), self.place);
                let pieces = (all.sum::<u64>() + u64::from(place)) / size;
                let unsaved = self.queue.held().within(&unsaved);
                let saved: RangeSet = manifests.iter().map(|it| &it.units).collect();
                self.in_wave = self.mapped.within(&saved).plus(&unsaved);
                let groups = match stage {
                    Stage::FIRST => {
                        self.in_wave.iter().map(group_of).map(|it| it..it + 1).collect()
                    }
                    _ => RangeSet::from(0),
                };
                let scope = Scope { stage, groups: groups.clone(), keys, reduced: <_>::default() };
                let sketch = self.sketch(&scope, TASK_BYTES * 16);
                Answer::Surveyed(Survey {
                    reduced: <_>::default(),
                    tasks: unsaved.into(),
                    pieces,
                    groups,
                    sketch,
                    room: 1 << 30,
                })
            }
            Step::Sample(scope, resolution) => {
                let sketch = self.sketch(&scope, resolution.stride);
                self.scope = Some(scope);
                Answer::Sampled(sketch, resolution)
            }
            Step::Shuffle { splitters, .. } => {
                let Some(scope) = &self.scope else { return Answer::Mismatched };
                let group = |key: &[u8]| key.first_chunk().map_or(0, |it| u32::from_be_bytes(*it));
                let groups = |(_, keys): (_, KeyRange)| {
                    let first = group(&keys.from);
                    // The last range ends where the group after the wave's last begins.
                    let last = keys.to.filter(|to| to.len() > 4).map_or(first, |to| group(&to));
                    first.into()..u64::from(last) + 1
                };
                let ranges = splitters.range_of(self.place.0, &scope.keys).into_iter();
                self.received = ranges.map(groups).collect();
                Answer::Shuffled(Shuffled { loads: vec![EVIDENCE_BYTES], ..Shuffled::default() })
            }
            Step::Reduce { write_id, .. } => match self.scope.take().map(|scope| scope.stage) {
                Some(Stage::FIRST) => {
                    let saved_runs = self.save(self.received.clone(), write_id);
                    let fragments =
                        self.received.iter().map(|group| self.fragment(group)).collect();
                    Answer::Reduced { fragments, saved_runs, parts: Vec::new(), has_more: false }
                }
                _ => Answer::Mismatched,
            },
            Step::Write { .. } => Answer::Shuffled(Shuffled::default()),
            Step::Verify { .. } => Answer::Mismatched,
        }
    }

    fn run(&mut self, errand: Errand) -> Answer {
        let name = |operation| match operation {
            AssemblyOp::Link { name, .. }
            | AssemblyOp::Copy { name, .. }
            | AssemblyOp::Read { name, .. } => content(name),
            AssemblyOp::Vet { part, .. } => part,
        };
        match errand {
            Errand::Survey { keys, scans, resolution, .. } => {
                let (stage, (groups, reduced)) = (Stage::FIRST.next(), <_>::default());
                let sketch =
                    self.sketch(&Scope { stage, groups, keys, reduced }, resolution.stride);
                let pieces = scans.iter().map(|it| it.pieces.end - it.pieces.start).sum();
                Answer::Surveyed(Survey { pieces, sketch, ..Survey::default() })
            }
            Errand::Reduce(range) => {
                let (saved_runs, fragments, has_more) = Default::default();
                Answer::Reduced {
                    saved_runs,
                    fragments,
                    parts: vec![self.part(range.write_id)],
                    has_more,
                }
            }
            Errand::Assemble { ops, .. } => Answer::Assembled(ops.into_iter().map(name).collect()),
            _ => Answer::Done,
        }
    }

    /// One random key for each `stride` bytes of its pairs.
    fn sketch(&mut self, scope: &Scope, stride: u64) -> Sketch {
        let groups = self.in_wave.iter().map(group_of).filter(|&it| scope.groups.contains(it));
        let pairs: Vec<_> = match scope.stage {
            Stage::FIRST => groups.map(|group| (prefix(group).repeat(2), TASK_BYTES)).collect(),
            _ => vec![(Vec::new(), EVIDENCE_BYTES)],
        };
        let mut samples = BTreeMap::new();
        for (start, bytes) in pairs {
            for _ in 0..(bytes + self.dice.u64(..stride.max(1))) / stride.max(1) {
                let key = [&start[..], &self.dice.u32(..1 << 24).to_be_bytes()].concat();
                *samples.entry(key).or_default() += stride;
            }
        }
        samples.into_iter().collect()
    }

    fn save(&self, units: RangeSet, write_id: WriteId) -> SavedRuns {
        let writer = NodeId { host: host_id(self.me.0), serial: 0 };
        let file = pack_name(self.epoch, write_id, writer.host);
        let run = StoredRun { file, index: extent(), bytes: 1 << 30 };
        let pieces =
            Vec::from_iter((!units.is_empty()).then_some(SavedPiece { run, units, writer }));
        SavedRuns { pieces, large: Vec::new() }
    }

    /// Its stretch of a sample's CRAM file.
    fn fragment(&self, group: u64) -> Fragment {
        let (place, holder) = (self.place.0.0, NodeId { host: host_id(self.me.0), serial: 0 });
        let (name, sum) = (format!("samples/HBG-{group:08}.cram"), Sum::of(&place.to_le_bytes()));
        Fragment {
            note: Vec::new(),
            of: (group, name),
            holder,
            place,
            written_to: None,
            sum: Sum { bytes: 3_000_000_000, ..sum },
        }
    }

    /// A stretch of the VCF, and the files of its share of the samples.
    fn part(&self, write_id: WriteId) -> SavedPart {
        let (place, host) = (self.me.0, host_id(self.me.0));
        let table = InPack { pack: pack_name(self.epoch, write_id, host), extent: extent() };
        let samples = (place..self.options.samples()).step_by(self.options.hosts as usize);
        let kinds = ["cram.crai", "g.vcf.gz", "g.vcf.gz.tbi", "evidence"];
        let names = samples.flat_map(|it| kinds.map(|kind| format!("samples/HBG-{it:08}.{kind}")));
        let file = |serial| content(format!("{}-{host}.0-{serial}.part", self.epoch));
        let named = names.zip((1000..).map(file)).collect();
        let (note, bodies) = (Some(table.clone()), vec![Body::Packed { table, bytes: 300 << 20 }]);
        let keys = Some(KeyRange::only(&place.to_be_bytes()));
        SavedPart { keys, bodies, note, named }
    }
}

fn group_of(task: u64) -> u64 {
    task / Source::MAX_TASKS
}

fn content(file: String) -> Content {
    Content { file, offset: 0, sum: Sum { bytes: 1 << 36, ..Sum::of(&[1]) } }
}

fn extent() -> Extent {
    Extent { offset: 1 << 30, bytes: 1 << 16, checksum: fastrand::u64(..) }
}
