//! A node's part in waves and in assembling the output.

use std::{collections::BTreeMap, mem, time::Duration};

use logstep_collective::view::Rank;
use logstep_engine::state::files;
use logstep_protocol::{
    file_names::Own,
    message::{
        orders::{AssemblyOp, Scope, Step, WriteId},
        report::{Answer, add_sketches},
        saved::{Content, SavedPart},
    },
};
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, Resolution, Sketch},
    storage::Storage,
};

use super::{
    Actor, Plant,
    map_output::{self, Piece, Run},
    member::Awaited,
    shuffle::Shuffle,
};
use crate::{
    job::{PAIR_BYTES, Pair},
    shelf::Trouble,
};

/// Reading with this touches a run's index alone.
const NO_KEYS: KeyRange = KeyRange { from: Vec::new(), to: Some(Vec::new()) };

/// What a node has of the current wave.
#[derive(Default)]
pub(super) struct Wave {
    pub scope: Option<Scope>,
    pub outbox: Vec<Piece>,
    pub shuffle: Shuffle,
    pub inbox: Vec<Pair>,
    /// Its ranges of keys, each with its place among all.
    pub ranges: Vec<(u32, KeyRange)>,
}

impl Actor<'_> {
    pub fn take_step(&mut self, step: Step) {
        self.member().step = Awaited::UnderWay;
        match step {
            Step::Survey { stage, keys, unsaved, saved } => {
                let tasks = self.node().task_queue.held().within(&unsaved);
                let mut outbox = self.node().map_output.select(&tasks);
                outbox.extend(saved.into_iter().map(|(_, piece)| Piece::saved(piece)));
                if self.strikes(Plant::SentTwice) {
                    outbox.extend(outbox.first().cloned());
                }
                let units = outbox.iter().map(|piece| &piece.units).collect();
                let groups = self.world.nodes.job.shape.groups_fed_by(stage, &units);
                self.member().wave = Wave { outbox, ..Wave::default() };
                let answer = Answer { groups: groups.clone(), ..Answer::using(tasks) };
                self.sketch(Scope { stage, groups, keys }, answer, None);
            }
            Step::Sample(scope, resolution) => {
                let units = self.world.nodes.job.shape.units_of(scope.stage, &scope.groups);
                let outbox = &mut self.member().wave.outbox;
                outbox.iter_mut().for_each(|piece| piece.units = piece.units.within(&units));
                outbox.retain(|piece| !piece.units.is_empty());
                self.sketch(scope, Answer::using(RangeSet::default()), Some(resolution));
            }
            Step::Shuffle { splitters, bytes_per_pair, .. } => {
                self.shuffle(splitters, bytes_per_pair)
            }
            Step::Reduce { write_id, even_if_empty } => self.reduce(write_id, even_if_empty),
            Step::Assemble { write_id, assembly } => self.assemble(write_id, assembly),
            // Every simulated host sees the same files.
            Step::Verify(reported) => {
                let damaged = reported.into_iter().map(|(_, damage)| damage).collect();
                self.answer(Ok(Answer { damaged, ..Answer::using(RangeSet::default()) }));
            }
        }
    }

    pub fn answer(&mut self, answer: Result<Answer, Trouble>) {
        self.member().step = Awaited::Answered(Box::new(answer.unwrap_or_else(failed)));
    }

    /// Holds a thread up, now and then for long enough that much else happens first.
    pub fn slowly<F: Future>(&mut self, thread: F) -> impl Future<Output = F::Output> + use<F> {
        let is_unlucky = self.world.rng.f64() < self.world.nodes.job.stragglers;
        let time = self.world.up_to(Duration::from_millis(if is_unlucky { 5000 } else { 20 }));
        let mount = self.mount();
        async move {
            mount.pause(time).await;
            thread.await
        }
    }

    fn work(&mut self, step: impl Future<Output = Result<Answer, Trouble>> + 'static) {
        let step = self.slowly(step);
        self.spawn_in_epoch(step, |node, answer| node.answer(answer));
    }

    /// As a real sketch does, it weighs even the pairs that do not count.
    fn sketch(&mut self, scope: Scope, answer: Answer, resolution: Option<Resolution>) {
        let (mount, seed, wave) = (self.mount(), self.world.rng.u64(..), &mut self.member().wave);
        let pieces = wave.outbox.clone();
        wave.scope = Some(scope.clone());
        self.work(async move {
            let mut weights = BTreeMap::new();
            for piece in pieces {
                for pair in piece.read(&NO_KEYS, &mount).await?.iter() {
                    let key = pair.key.to_be_bytes();
                    if scope.keys.contains(&key) && scope.groups.contains(pair.key >> 32) {
                        *weights.entry(key).or_default() += PAIR_BYTES;
                    }
                }
            }
            let exact = weights.into_iter().collect();
            let sketch = add_sketches(&exact, &Sketch::default(), resolution, seed);
            Ok(Answer { sketch, resolution, ..answer })
        });
    }

    fn reduce(&mut self, write_id: WriteId, even_if_empty: bool) {
        let Wave { scope, inbox, ranges, .. } = mem::take(&mut self.member().wave);
        let stage = scope.expect("a survey comes first").stage;
        let (job, mount, me) = (self.world.nodes.job.clone(), self.mount(), self.node().id);
        let reduced = ranges.into_iter().filter_map(|(place, keys)| {
            let within = inbox.iter().filter(|pair| keys.contains(&pair.key.to_be_bytes()));
            let pairs = job.reduce(stage, within.copied().collect());
            (!pairs.is_empty() || even_if_empty).then_some((place, pairs))
        });
        let mut answer = Answer::using(RangeSet::default());
        if job.shape.is_last(stage) {
            let parts: Vec<_> = reduced.map(|part| (self.file_name(Own::Part), part)).collect();
            self.work(async move {
                for (file, (place, pairs)) in parts {
                    let extents = vec![map_output::write(&file, pairs, &mount).await?.index];
                    let content = Content { file, extents };
                    answer.parts.push(SavedPart { place, name: None, content, note: Vec::new() });
                }
                Ok(answer)
            });
        } else {
            let piece = |(_, pairs): (_, Vec<Pair>)| Piece {
                units: pairs.iter().map(|pair| pair.unit..pair.unit + 1).collect(),
                run: Run::Memory(pairs.into()),
            };
            let pieces = reduced.map(piece).filter(|piece| !piece.units.is_empty()).collect();
            let pack = files::pack_name(self.epoch(), write_id, me.host);
            self.work(async move {
                Ok(Answer {
                    saved_runs: map_output::save(pieces, pack, me, mount).await?,
                    ..answer
                })
            });
        }
    }

    fn assemble(&mut self, write_id: WriteId, assembly: Vec<(Rank, AssemblyOp)>) {
        let (staging, mount) = (files::staging_name(self.epoch(), write_id), self.mount());
        self.work(async move {
            let mut answer = Answer::using(RangeSet::default());
            for (_, op) in assembly {
                let AssemblyOp::Link { part, name, .. } = op else { continue };
                mount
                    .on_shelf(|shelf| shelf.read(&part.file, part.extents[0], &KeyRange::ALL))
                    .await?;
                mount.on_shelf(|shelf| shelf.link(&part.file, format!("{staging}/{name}"))).await?;
                answer.assembled.push(Content { file: name, ..part });
            }
            Ok(answer)
        });
    }
}

/// Damage is for the leader to repair, and anything else halts the job.
pub(super) fn failed(trouble: Trouble) -> Answer {
    let (answer, problem) = (Answer::using(RangeSet::default()), format!("{trouble:?}"));
    match trouble {
        Trouble::Damaged(file) => {
            let (flaw, seen_by) =
                (logstep_store::run::Flaw::Missing, logstep_collective::view::HostId(0));
            let damage = logstep_protocol::message::report::Damage {
                file,
                folder: "runs".into(),
                flaw,
                seen_by,
            };
            Answer { damaged: vec![damage], ..answer }
        }
        Trouble::SyncFailed => Answer { failure: Some(problem), ..answer },
    }
}
