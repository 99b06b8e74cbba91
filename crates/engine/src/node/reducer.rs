//! Reducing a node's ranges of keys, one on each thread, and making the result durable.

use anyhow::{Context as _, Result};
use logstep_api::{Context, Layout, Pairs, Part, Stage, parallel};
use logstep_collective::view::Epoch;
use logstep_io::time::Instant;
use logstep_protocol::{
    file_names::Own,
    message::{health::Work, orders::WriteId, report::Answer, usage::Usage},
    saved::files::SavedPart,
};
use logstep_store::{
    ranges::RangeSet,
    run::{Appender, KeyRange, MergeLimits, Piece, Run, Sorter},
};

use super::{
    collector::Collector, local_runs, map_output::LocalRuns, monitor::Call,
    pair_reader::PairReader, runtime::JobRuntime,
};
use crate::{
    attempt,
    output::{named, writer::ContentWriter},
    panics,
};

/// What a shuffle has brought to one node.
pub struct Delivery {
    pub stage: Stage,
    /// The node's ranges of keys, each with its index among all ranges of the wave.
    pub ranges: Vec<(u32, KeyRange)>,
    pub pieces: Vec<Piece>,
}

/// One call to reduce a delivery.
pub struct Reduction<'a> {
    pub runtime: &'a JobRuntime,
    pub cx: &'a Context,
    pub epoch: Epoch,
    pub write_id: WriteId,
    pub even_if_empty: bool,
}

impl Delivery {
    /// The size of its pairs.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.run.bytes()).sum()
    }

    fn bound_fan_in(&mut self, runtime: &JobRuntime) -> Result<()> {
        let limits = self.limits(runtime);
        Ok(runtime.bound_fan_in(&mut self.pieces, &KeyRange::ALL, limits)?)
    }

    /// The memory for each range's merge. It includes the unused part of the inbox, which may save
    /// a merge pass over spills.
    fn limits(&self, runtime: &JobRuntime) -> MergeLimits {
        let runs = self.pieces.iter().map(|piece| &piece.run).filter(|run| run.in_memory());
        let (budget, held) =
            (runtime.node_state.budget, runs.map(Run::bytes).sum::<u64>() as usize);
        let bytes = budget.merge + budget.inbox.saturating_sub(held);
        MergeLimits { bytes: bytes / self.ranges.len().max(1) }
    }
}

impl Reduction<'_> {
    pub fn run(&self, mut delivery: Delivery) -> Result<Answer> {
        let Self { runtime, epoch, write_id, .. } = *self;
        let mut answer = Answer::using(RangeSet::default());
        if delivery.ranges.is_empty() || delivery.pieces.is_empty() && !self.even_if_empty {
            return Ok(answer);
        }
        if !runtime.plan.shape.is_last(delivery.stage) {
            let next = delivery.stage.next();
            let chained = self.chain_all(delivery)?;
            answer.saved_runs = local_runs::save(chained, next, epoch, write_id, runtime)?;
            return Ok(answer);
        }
        delivery.bound_fan_in(runtime)?;
        if runtime.plan.layout == Layout::Parts {
            let parts = self.on_each_range(&delivery, |place, pair_reader, cx| {
                self.write_own_file(place, pair_reader, cx)
            })?;
            answer.parts.extend(parts.into_iter().flatten());
        } else {
            let pack = runtime.pack(epoch, write_id);
            let write = |place, pair_reader: &mut PairReader, cx: &Context| match self
                .has_part(pair_reader)?
            {
                true => self.write_part(place, pair_reader, &pack, cx),
                false => Ok(Vec::new()),
            };
            answer.parts.extend(self.on_each_range(&delivery, write)?.into_iter().flatten());
            pack.sync()?;
        }
        runtime.node_state.measure_memory();
        Ok(answer)
    }

    /// Calls `Job::chain` on a delivery of a stage that is not the last, and returns the next
    /// stage's pairs.
    pub fn chain_all(&self, mut delivery: Delivery) -> Result<LocalRuns> {
        let mut chained = LocalRuns::default();
        if !delivery.pieces.is_empty() {
            delivery.bound_fan_in(self.runtime)?;
            let chain =
                |_, pairs: &mut PairReader, cx: &Context| self.chain(delivery.stage, pairs, cx);
            self.on_each_range(&delivery, chain)?.into_iter().for_each(|runs| chained.append(runs));
            self.runtime.node_state.measure_memory();
        }
        Ok(chained)
    }

    /// Runs `work` on each range in parallel, and retries it if it fails. The pairs stay in the
    /// delivery, so each attempt reads them afresh.
    fn on_each_range<T: Send>(
        &self,
        delivery: &Delivery,
        work: impl Fn(u32, &mut PairReader, &Context) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let runtime = self.runtime;
        let (prefixed, limits) =
            (runtime.plan.shape.has_prefix(delivery.stage), delivery.limits(runtime));
        let reduce = |(place, keys): &(u32, KeyRange)| {
            let (cx, started) = (self.cx.fork(), Instant::now());
            let named = Work::Reduce(abridged(keys));
            let done = attempt::retry(&cx, || {
                let call = Call { cx: &cx, input: None, is_trial: false };
                let _watched = runtime.node_state.monitor.watch_call(named.clone(), call);
                let mut pair_reader = PairReader::open(
                    &delivery.pieces,
                    keys.clone(),
                    prefixed,
                    limits,
                    runtime,
                    &cx,
                )?;
                let done = work(*place, &mut pair_reader, &cx);
                pair_reader.conclude(done)
            });
            let usage = Usage {
                reducing: started.elapsed(),
                counters: cx.take_counters(),
                ..Usage::default()
            };
            runtime.node_state.usage().add(usage);
            done.with_context(|| format!("{named} failed"))
        };
        parallel::each(&delivery.ranges, reduce).into_iter().collect()
    }

    fn chain(&self, stage: Stage, pair_reader: &mut PairReader, cx: &Context) -> Result<LocalRuns> {
        let mut sorter = Sorter::new(self.runtime.node_state.budget.sorter);
        let (mut out, mut groups) = (Collector::new(self.runtime, cx, &mut sorter), Vec::new());
        while let Some(group) = pair_reader.next_group()? {
            out.begin_group(group);
            let job = self.runtime.job();
            panics::catch("chain", || {
                job.chain(stage, &mut Pairs::new(pair_reader), &mut out, cx)
            })?;
            groups.push(group..group + 1);
        }
        out.check()?;
        Ok(out.finish(&groups.into_iter().collect())?)
    }

    fn has_part(&self, pair_reader: &mut PairReader) -> Result<bool> {
        Ok(pair_reader.next_group()?.is_some() || self.even_if_empty)
    }

    fn write_own_file(
        &self,
        place: u32,
        pair_reader: &mut PairReader,
        cx: &Context,
    ) -> Result<Vec<SavedPart>> {
        if !self.has_part(pair_reader)? {
            return Ok(Vec::new());
        }
        let (file, owner) =
            self.runtime.folders.out.create(self.runtime.node_state.file_name(Own::Part))?;
        let parts = self.write_part(place, pair_reader, &file, cx)?;
        file.sync()?;
        owner.keep();
        Ok(parts)
    }

    /// Gives the part, and any named outputs.
    fn write_part(
        &self,
        place: u32,
        pair_reader: &mut PairReader,
        file: &Appender,
        cx: &Context,
    ) -> Result<Vec<SavedPart>> {
        let (node_state, out) = (self.runtime.node_state.clone(), self.runtime.folders.out.clone());
        let extent_bytes = node_state.budget.sorter.clamp(1 << 16, 1 << 20);
        let create = move || out.create(node_state.file_name(Own::Part));
        let named = named::Attempt::new(create, extent_bytes);
        let cx = &cx.with_outputs(named.outputs.clone());
        let mut writer = ContentWriter::new(file, extent_bytes);
        let mut part = Part::new(&mut writer);
        let job = self.runtime.job();
        panics::catch("reduce", || job.reduce(&mut Pairs::new(pair_reader), &mut part, cx))?;
        let note = part.note;
        let part = SavedPart { place, name: None, note, content: writer.finish()? };
        Ok([part].into_iter().chain(named.keep(place)?).collect())
    }
}

/// The same range with its keys cut short, for messages.
fn abridged(KeyRange { from, to }: &KeyRange) -> KeyRange {
    let short = |key: &Vec<u8>| key[..key.len().min(40)].to_vec();
    KeyRange { from: short(from), to: to.as_ref().map(short) }
}
