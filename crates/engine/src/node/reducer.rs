//! Reducing a node's ranges of keys, one on each thread, and making the result durable.

use std::{path::Path, sync::Arc};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Layout, Pairs, Part, Stage, parallel};
use logstep_collective::view::Epoch;
use logstep_io::time::Instant;
use logstep_protocol::{
    file_names::Own,
    message::{answer::Answer, health::Work, orders::WriteId, usage::Usage},
    saved::files::{Body, Content, SavedPart},
    shape::prefix,
};
use logstep_store::{
    run::{Appender, Extent, KeyRange, MergeLimits, OwnedFile, Piece, Pool, Run, Sorter, Ties},
    sum::{Sum, Summer},
};

use super::{
    collector::Collector,
    fragments::{Fragments, Gatherer},
    local_runs,
    map_output::LocalRuns,
    monitor::Call,
    pair_reader::PairReader,
    runtime::JobRuntime,
    subranges,
};
use crate::{
    attempt,
    output::{
        assembly::MOST_PART_FILES,
        linked::Linked,
        named,
        notes::Merger,
        packs,
        read_back::{Bookmarks, Reading},
        writer::{Checksums, Writer},
    },
    panics,
};

/// What a shuffle has brought to one node.
pub struct Delivery {
    pub stage: Stage,
    /// The node's ranges of keys, which are consecutive, each with its index among all ranges of the wave.
    pub ranges: Vec<(u32, KeyRange)>,
    pub pieces: Vec<Piece>,
}

/// One call to reduce a delivery.
pub struct Reduction<'a> {
    pub runtime: &'a Arc<JobRuntime>,
    pub cx: &'a Context,
    pub launch: u64,
    pub epoch: Epoch,
    pub write_id: WriteId,
    pub even_if_empty: bool,
}

/// What one call of `Job::reduce` wrote.
struct Written {
    bytes: Bytes,
    note: Vec<u8>,
    named: Vec<(String, Content)>,
}

enum Bytes {
    OwnFile(Content),
    InPack(Vec<Extent>),
}

impl Delivery {
    /// The size of its pairs.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.run.bytes()).sum()
    }

    /// Gives each thread a range, if the leader has given the node only one. They share its index.
    fn subdivide(&mut self, runtime: &JobRuntime) -> Result<()> {
        if let ([(place, whole)], 2..) = (&self.ranges[..], runtime.node_state.budget.threads) {
            let ranges = subranges::of(whole, &self.pieces, runtime)?;
            self.ranges = ranges.into_iter().map(|keys| (*place, keys)).collect();
        }
        Ok(())
    }

    fn bound_fan_in(&mut self, runtime: &JobRuntime) -> Result<()> {
        let limits = self.limits(runtime);
        Ok(runtime.bound_fan_in(&mut self.pieces, &KeyRange::ALL, limits)?)
    }

    /// The memory for each range's merge. It includes the unused part of the inbox, which may save
    /// a merge pass over spills.
    fn limits(&self, runtime: &JobRuntime) -> MergeLimits {
        let merges = self.ranges.len().max(1);
        let bytes = self.unused_memory(runtime) / merges;
        MergeLimits { bytes, ..runtime.node_state.budget.merge_limits(merges) }
    }

    /// The memory for what its reducers append to files. Merges need none unless they read spills.
    fn fragment_bytes(&self, runtime: &JobRuntime) -> usize {
        let is_in_memory = self.pieces.iter().all(|piece| piece.run.in_memory());
        runtime.node_state.budget.spare + if is_in_memory { self.unused_memory(runtime) } else { 0 }
    }

    fn unused_memory(&self, runtime: &JobRuntime) -> usize {
        let runs = self.pieces.iter().map(|piece| &piece.run).filter(|run| run.in_memory());
        let (budget, held) =
            (runtime.node_state.budget, runs.map(Run::bytes).sum::<u64>() as usize);
        budget.merge + budget.inbox.saturating_sub(held)
    }
}

impl Reduction<'_> {
    /// Reduces the delivery, and makes its parts or pairs durable. What the reducers have appended to
    /// files is returned still unwritten, for the wave's next step.
    pub fn run(&self, mut delivery: Delivery) -> Result<(Answer, Fragments)> {
        let Self { runtime, epoch, write_id, .. } = *self;
        let (mut saved_runs, mut parts, mut appended) = <(_, _, Fragments)>::default();
        delivery.subdivide(runtime)?;
        let place = delivery.ranges.first().map_or(0, |&(place, _)| place);
        if delivery.ranges.is_empty() || delivery.pieces.is_empty() && !self.even_if_empty {
            // This node has nothing to reduce.
        } else if runtime.plan.shape.is_last(delivery.stage) {
            delivery.bound_fan_in(runtime)?;
            parts = Vec::from_iter(self.reduce_all(&delivery)?);
            runtime.node_state.uplink.measure_memory();
        } else {
            let next = delivery.stage.next();
            saved_runs = local_runs::save(
                self.chain_all(delivery, &mut appended)?,
                next,
                epoch,
                write_id,
                runtime,
            )?;
        }
        let fragments = appended.describe(place, runtime);
        Ok((Answer::Reduced { saved_runs, fragments, parts }, appended))
    }

    /// Calls `Job::chain` on a delivery of a stage that is not the last, and returns the next
    /// stage's pairs.
    fn chain_all(&self, mut delivery: Delivery, appended: &mut Fragments) -> Result<LocalRuns> {
        let mut chained = LocalRuns::default();
        if !delivery.pieces.is_empty() {
            delivery.bound_fan_in(self.runtime)?;
            let pool = Pool::new(delivery.fragment_bytes(self.runtime));
            let chain =
                |pairs: &mut PairReader, cx: &Context| self.chain(delivery.stage, pairs, &pool, cx);
            for (runs, fragments) in self.on_each_range(&delivery, chain)? {
                chained.append(runs);
                appended.append(fragments);
            }
            self.runtime.node_state.uplink.measure_memory();
        }
        Ok(chained)
    }

    /// Runs `work` on each range in parallel, and retries it if it fails. The pairs stay in the
    /// delivery, so each attempt reads them afresh.
    fn on_each_range<T: Send>(
        &self,
        delivery: &Delivery,
        work: impl Fn(&mut PairReader, &Context) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let runtime = self.runtime;
        let (prefixed, limits) =
            (runtime.plan.shape.has_prefix(delivery.stage), delivery.limits(runtime));
        let reduce = |(_, keys): &(u32, KeyRange)| {
            let (cx, started) = (self.cx.fork(), Instant::now());
            let named = Work::Reduce(abridged(keys));
            let done = attempt::retry(&cx, || {
                let call = Call { cx: &cx, input: None, is_trial: false, is_watched: false };
                let _watched = runtime.node_state.monitor.watch_call(named.clone(), call);
                let mut pair_reader = PairReader::open(
                    &delivery.pieces,
                    keys.clone(),
                    prefixed,
                    limits,
                    runtime,
                    &cx,
                )?;
                let done = work(&mut pair_reader, &cx);
                pair_reader.conclude(done)
            });
            let usage = Usage {
                reducing: started.elapsed(),
                counters: cx.take_counters(),
                ..Usage::default()
            };
            runtime.node_state.uplink.usage().add(usage);
            done.with_context(|| format!("{named} failed"))
        };
        parallel::each(&delivery.ranges, reduce).into_iter().collect()
    }

    fn chain(
        &self,
        stage: Stage,
        pair_reader: &mut PairReader,
        pool: &Pool,
        cx: &Context,
    ) -> Result<(LocalRuns, Fragments)> {
        let gatherer = Gatherer::new(self.runtime.clone(), pool.clone());
        let shape = &self.runtime.plan.shape;
        let may_append = shape.may_append(stage);
        let cx = &if may_append { cx.with_append_sink(gatherer.clone()) } else { cx.clone() };
        let mut sorter = Sorter::new(self.runtime.node_state.budget.sorter, Ties::ByContent);
        let (mut out, mut groups) = (Collector::new(self.runtime, cx, &mut sorter), Vec::new());
        while let Some(group) = pair_reader.next_group()? {
            out.begin_unit(group, shape.has_prefix(stage.next()).then(|| prefix(group)));
            gatherer.begin_group(group);
            let job = self.runtime.job();
            panics::catch("chain", || {
                job.chain(stage, &mut Pairs::new(pair_reader), &mut out, cx)
            })?;
            groups.push(group..group + 1);
        }
        out.check()?;
        Ok((out.finish(&groups.into_iter().collect())?, gatherer.finish()?))
    }

    /// Calls `Job::reduce` on each range, and makes all that they wrote durable as one part.
    fn reduce_all(&self, delivery: &Delivery) -> Result<Option<SavedPart>> {
        let runtime = self.runtime;
        let (place, pack) = (delivery.ranges[0].0, runtime.pack(self.epoch, self.write_id));
        // Past so many parts the output's files are joined, so a file for each would gain nothing.
        let parts_a_place = delivery.ranges.iter().filter(|(it, _)| *it == place).count();
        let has_own_files = runtime.plan.layout == Layout::Parts
            && place as usize * parts_a_place < MOST_PART_FILES;
        let reduced = self.on_each_range(delivery, |pair_reader, cx| {
            if pair_reader.next_group()?.is_none() && !self.even_if_empty {
                return Ok(None);
            }
            match has_own_files {
                true => self.reduce_to_own_file(pair_reader, cx).map(Some),
                false => self.reduce_to(&pack, Bytes::InPack, pair_reader, cx).map(Some),
            }
        })?;
        if reduced.iter().all(Option::is_none) {
            return Ok(None);
        }

        let mut part = SavedPart { place, ..SavedPart::default() };
        let (mut notes, mut packed) = (Merger::new(runtime.job(), self.cx), Vec::new());
        for Written { bytes, note, named } in reduced.into_iter().flatten() {
            match bytes {
                Bytes::OwnFile(content) => {
                    notes.push(content.sum.bytes, note)?;
                    part.bodies.push(Body::File(content));
                }
                Bytes::InPack(extents) => {
                    notes.push(extents.iter().map(|extent| extent.bytes).sum(), note)?;
                    packed.extend(extents);
                }
            }
            part.named.extend(named);
        }
        if !has_own_files {
            part.bodies.push(packs::append_table(&pack, &packed)?);
        }
        let note = notes.finish()?.note;
        part.note = (!note.is_empty()).then(|| packs::append(&pack, &note)).transpose()?;
        pack.sync()?;
        Ok(Some(part))
    }

    fn reduce_to_own_file(&self, pair_reader: &mut PairReader, cx: &Context) -> Result<Written> {
        let name = self.runtime.node_state.files.new_name(Own::Part);
        let (file, owner) = self.runtime.folders.out.create(name.clone())?;
        let bytes =
            |summer: Summer| Bytes::OwnFile(Content { file: name, offset: 0, sum: summer.sum() });
        let written = self.reduce_to(&file, bytes, pair_reader, cx)?;
        file.sync()?;
        owner.keep();
        Ok(written)
    }

    fn reduce_to<C: Checksums + Send>(
        &self,
        file: &Appender,
        bytes: impl FnOnce(C) -> Bytes,
        pair_reader: &mut PairReader,
        cx: &Context,
    ) -> Result<Written> {
        let (node_state, out) = (self.runtime.node_state.clone(), self.runtime.folders.out.clone());
        let buffer_bytes = node_state.budget.sorter.clamp(1 << 16, 1 << 20);
        let create = move || out.create(node_state.files.new_name(Own::Part));
        let (runtime, launch) = (self.runtime.clone(), self.launch);
        let link = move |name: &str, earlier: &Path, cx: &Context| {
            link(&runtime, launch, (earlier, name), cx)
        };
        let named = named::Attempt::new(create, link, buffer_bytes);
        let cx = &cx.with_outputs(named.outputs.clone());
        let mut writer = Writer::new(file, buffer_bytes);
        let mut part = Part::new(&mut writer);
        let job = self.runtime.job();
        panics::catch("reduce", || job.reduce(&mut Pairs::new(pair_reader), &mut part, cx))?;
        let note = part.note;
        Ok(Written { bytes: bytes(writer.finish()?), note, named: named.keep()? })
    }
}

/// Links a file of an earlier output, and leaves a bookmark so that the assembly need not read it again.
fn link(
    JobRuntime { node_state, folders, linker, .. }: &JobRuntime,
    launch: u64,
    source @ (_, name): (&Path, &str),
    cx: &Context,
) -> Result<Option<(Sum, Arc<OwnedFile>)>> {
    let (folder, file) = (&folders.out, &node_state.files.new_name(Own::Linked));
    let (_, owner) = folder.create(file.clone())?;
    let Some(Linked { sum, date }) = linker.link(source, (folder, file), cx) else {
        return Ok(None);
    };
    let reading = Reading { folder, file, name, sum, date, launch };
    Bookmarks::new(&node_state.spec.state).note_checked(&reading);
    Ok(Some((sum, owner)))
}

/// The same range with its keys cut short, for messages.
fn abridged(KeyRange { from, to }: &KeyRange) -> KeyRange {
    let short = |key: &Vec<u8>| key[..key.len().min(40)].to_vec();
    KeyRange { from: short(from), to: to.as_ref().map(short) }
}
