//! Reducing a node's range of keys on all its threads, and making the result durable.

mod parts;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Layout, Stage, chain_past_files, parallel};
use logstep_collective::view::Epoch;
use logstep_host::allocator;
use logstep_io::{
    sync::mpsc::{Sender, channel},
    thread,
    time::Instant,
};
use logstep_output::{delivery::imprints, named};
use logstep_protocol::{
    file_names::Own,
    message::{
        answer::Answer,
        health::Work,
        orders::{Supply, WriteId},
        usage::Usage,
    },
    saved::files::{SavedPart, SavedRuns},
    shape::prefix,
};
use logstep_state::{panics, timeline};
use logstep_store::run::{KeyRange, KeySet, MergeLimits, Piece, Reservation, Sorter, Ties};

use super::{
    collector::Collector,
    fragments::{Fragments, Gatherer, Heads, Starting},
    links::Links,
    local_runs::Saver,
    map_output::LocalRuns,
    monitor::Call,
    pair_memory::{Claim, Purpose},
    pair_reader::PairReader,
    runtime::JobRuntime,
    subranges::{self, Calls, Subrange},
};
use crate::attempt;

/// A call that chains the first stage may need megabytes however small its scratch space, such as for one
/// container of a CRAM file. So a node makes one such call at a time, and another for so much of its memory.
const MEMORY_A_CHAIN: u64 = 32 << 20;

/// What a shuffle has brought to one node.
pub struct Delivery {
    pub stage: Stage,
    /// The node's range of keys, if it has one, with its index among all ranges of the wave.
    pub range: Option<(u32, KeyRange)>,
    /// The keys that are reduced already. Only pieces that are read in place still have them.
    pub reduced: KeySet,
    /// Those that are read in place also have keys beyond that range.
    pub pieces: Vec<Piece>,
    /// About how much they have within it.
    pub bytes: u64,
    /// The pieces of parked keys. Such a key cannot be cut, and has a piece from every sender.
    pub parked: Vec<Piece>,
    pub _memory: (Arc<Claim>, Vec<Reservation>),
}

/// A delivery that is ready for the reducers.
struct Input {
    delivery: Delivery,
    subranges: Vec<Subrange>,
    /// How many of them are reduced at once.
    threads: usize,
    /// For each thread's merge.
    limits: MergeLimits,
    _read_buffers: Option<Reservation>,
}

/// One call to reduce a delivery.
pub struct Reduction<'a> {
    pub runtime: &'a Arc<JobRuntime>,
    pub cx: &'a Context,
    pub launch: u64,
    pub epoch: Epoch,
    pub write_id: WriteId,
    /// Whether the result has a manifest of its own, so that the nodes of a host can share a file.
    pub shares_a_pack: bool,
    pub even_if_empty: bool,
    pub has_whole_groups: bool,
    /// How long a call of the last reducer may go on.
    pub stint: Duration,
    /// Takes the parts that become durable while it reduces on.
    pub early: &'a (dyn Fn(Vec<SavedPart>) + Sync),
}

impl Input {
    fn new(mut delivery: Delivery, keys: &KeyRange, runtime: &JobRuntime) -> Result<Self> {
        let (budget, map_output) = (runtime.node_state.budget, &runtime.node_state.map_output);
        let makes_parts =
            runtime.plan.layout == Layout::Parts && runtime.plan.shape.is_last(delivery.stage);
        let calls = if makes_parts { Calls::OneAThread } else { Calls::Many };
        let subranges = subranges::of(
            (keys, &delivery.reduced),
            (&delivery.pieces, delivery.bytes),
            calls,
            runtime,
        )?;
        delivery.pieces.append(&mut delivery.parked);

        let is_chain = delivery.stage == Stage::FIRST && !runtime.plan.shape.is_last(Stage::FIRST);
        let affordable = 1 + (runtime.node_state.memory_bytes / MEMORY_A_CHAIN) as usize;
        let threads = if is_chain { budget.threads.min(affordable) } else { budget.threads };

        // Larger buffers may save a merge pass over spills.
        let merges = subranges.len().min(threads);
        let stored = delivery.pieces.iter().filter(|piece| !piece.run.in_memory()).count();
        let wanted = (merges * stored * MergeLimits::READ_BYTES).saturating_sub(budget.merge);
        let extra = wanted.min(map_output.memory.free() / 2);
        let read_buffers = map_output.reserve(extra, Purpose::Wave);
        let mut limits = budget.merge_limits(merges);
        limits.bytes += read_buffers.as_ref().map_or(0, |_| extra / merges);
        runtime.bound_fan_in(&mut delivery.pieces, keys, limits)?;
        Ok(Self { delivery, subranges, threads, limits, _read_buffers: read_buffers })
    }
}

impl Reduction<'_> {
    /// Reduces the delivery, and makes its parts or pairs durable. What the reducers have appended to
    /// files that start on other nodes is returned still unwritten, for the wave's next step.
    pub fn run(&self, delivery: Delivery) -> Result<(Answer, Fragments)> {
        let runtime = self.runtime;
        let (mut saved_runs, mut parts, mut has_more, mut appended) =
            <(_, _, _, Fragments)>::default();
        let (place, keys) = delivery.range.clone().unwrap_or_default();
        if delivery.range.is_none()
            || delivery.pieces.is_empty() && delivery.parked.is_empty() && !self.even_if_empty
        {
            // This node has nothing to reduce.
        } else if runtime.plan.shape.is_last(delivery.stage) {
            (parts, has_more) = self.reduce_all(place, &Input::new(delivery, &keys, runtime)?)?;
            // The job may be about to end, and its exit would wait for the kernel to do this.
            _ = thread::spawn("trim", allocator::trim);
        } else {
            let starting = self.starting(delivery.stage, place, &keys);
            (saved_runs, appended) = self
                .chain_all(Input::new(delivery, &keys, runtime)?, starting)
                .inspect_err(|it| imprints::take_for(it, &runtime.node_state.spec.state))?;
        }
        let fragments = appended.describe(place, runtime);
        Ok((Answer::Reduced { saved_runs, fragments, parts, has_more }, appended))
    }

    /// The files that are sure to start in a node's range of keys.
    fn starting(&self, stage: Stage, place: u32, keys: &KeyRange) -> Starting {
        let shape = &self.runtime.plan.shape;
        let first = shape.group_of_key(stage, &keys.from);
        let has_its_start = place == 0 || shape.has_prefix(stage) && keys.from == prefix(first);
        let end = match &keys.to {
            None if shape.has_prefix(stage) => u64::MAX,
            to => shape.group_of_key(stage, to.as_deref().unwrap_or_default()) + 1,
        };
        let groups = first + u64::from(!has_its_start)..end;
        Starting { groups, kind: Own::appended(self.has_whole_groups) }
    }

    /// Calls `Job::chain` on a delivery of a stage that is not the last, and saves the next stage's pairs.
    fn chain_all(&self, input: Input, starting: Starting) -> Result<(SavedRuns, Fragments)> {
        let (stage, runtime) = (input.delivery.stage, self.runtime);
        Heads::write_during(starting, runtime, self.cx, |heads| {
            // While there is mapping to do, a save leaves no core idle, and is best made in one run.
            let supply = runtime.node_state.mapper.state.lock().task_queue.pace().supply;
            let (to_saver, made) = channel();
            let to_saver = (supply != Supply::Plenty).then_some(to_saver);
            let reduce = move || {
                self.on_each_range(&input, |index| {
                    let chain = |pairs: &mut PairReader, cx: &Context| {
                        let gatherer = Gatherer::new(heads.clone(), index);
                        self.chain(stage, pairs, (gatherer, to_saver.clone()), cx)
                    };
                    let (runs, fragments) =
                        self.call(&input, &input.subranges[index].keys, Context::clone, chain)?;
                    heads.add(index, fragments);
                    Ok(runs)
                })
            };
            let mut saver = match self.shares_a_pack {
                true => Saver::new(stage.next(), self.epoch, self.write_id, runtime),
                false => Saver::alone(stage.next(), self.epoch, self.write_id, runtime)?,
            };
            let (reduced, written) = thread::join(reduce, || saver.write_ahead(made));
            let mut chained = LocalRuns::default();
            reduced?.into_iter().for_each(|it| chained.append(it));
            Ok(written.and_then(|()| saver.finish(chained))?)
        })
    }

    /// Makes one call for some `keys`, and retries it if it fails. The pairs stay in the delivery, so each attempt
    /// reads them afresh. `limit` makes an attempt's context from the call's.
    fn call<T>(
        &self,
        Input { delivery, limits, .. }: &Input,
        keys: &KeyRange,
        mut limit: impl FnMut(&Context) -> Context,
        work: impl Fn(&mut PairReader, &Context) -> Result<T>,
    ) -> Result<T> {
        let runtime = self.runtime;
        let prefixed = runtime.plan.shape.has_prefix(delivery.stage);
        let (cx, started) = (self.cx.fork(), Instant::now());
        let named = Work::Reduce(abridged(keys));
        let done = attempt::retry(&cx, || {
            let cx = &limit(&cx);
            let call = Call { cx, input: None, is_trial: false, is_watched: false };
            let _watched = runtime.node_state.monitor.watch_call(named.clone(), call);
            let mut pair_reader =
                PairReader::open(&delivery.pieces, keys.clone(), prefixed, *limits, runtime, cx)?;
            let done = work(&mut pair_reader, cx);
            pair_reader.conclude(done)
        });
        let usage =
            Usage { reducing: started.elapsed(), counters: cx.take_counters(), ..Usage::default() };
        runtime.node_state.uplink.usage().add(usage);
        done.with_context(|| format!("{named} failed"))
    }

    /// Has the node's threads `reduce` the subrange of each index.
    fn on_each_range<T: Send>(
        &self,
        Input { subranges, threads, .. }: &Input,
        reduce: impl Fn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        timeline::mark(&"Calls");
        let (mut order, has_failed) = (Vec::from_iter(0..subranges.len()), AtomicBool::new(false));
        order.sort_by_key(|&index| !subranges[index].is_urgent);
        let mut results = parallel::map_on(*threads, &order, |&index| {
            let result = (!has_failed.load(Relaxed)).then(|| reduce(index));
            has_failed.fetch_or(matches!(result, Some(Err(_))), Relaxed);
            (index, result)
        });
        timeline::mark(&"Save");
        self.runtime.node_state.uplink.measure_memory();
        results.sort_by_key(|&(index, _)| index);
        results.into_iter().filter_map(|(_, result)| result).collect()
    }

    fn chain(
        &self,
        stage: Stage,
        pair_reader: &mut PairReader,
        (gatherer, saver): (Arc<Gatherer>, Option<Sender<Piece>>),
        cx: &Context,
    ) -> Result<(LocalRuns, Fragments)> {
        let shape = &self.runtime.plan.shape;
        let may_append = shape.may_append(stage);
        let cx = &if may_append { cx.with_append_sink(gatherer.clone()) } else { cx.clone() };
        let mut sorter = Sorter::new(self.runtime.node_state.budget.sorter, Ties::ByContent);
        let (mut out, mut groups) = (Collector::new(self.runtime, cx, &mut sorter), Vec::new());
        out.saver = saver;
        while let Some(group) = pair_reader.next_group()? {
            out.begin_unit(group, shape.has_prefix(stage.next()).then(|| prefix(group)));
            gatherer.begin_group(group);
            let (runs, linked) = channel();
            let named = self.named_outputs(shape.is_last(stage.next()).then_some((group, runs)));
            let job = self.runtime.job();
            let cx = &if may_append { cx.with_outputs(named.outputs.clone()) } else { cx.clone() };
            panics::catch("chain", || chain_past_files(job, stage, pair_reader, &mut out, cx))?;
            gatherer.adopt(named.keep()?);
            linked.try_iter().for_each(|runs| out.adopt(runs));
            groups.push(group..group + 1);
        }
        out.check()?;
        Ok((out.finish(&groups.into_iter().collect())?, gatherer.finish()?))
    }

    /// See [`Links::runs`].
    fn named_outputs(&self, runs: Option<(u64, Sender<LocalRuns>)>) -> named::Attempt {
        let (node_state, out) = (self.runtime.node_state.clone(), self.runtime.folders.out.clone());
        let new_name = move || node_state.files.new_name(Own::Part);
        let links = Links { runtime: self.runtime.clone(), launch: self.launch, runs };
        named::Attempt::new(
            out,
            new_name,
            move |source, pairs, cx| links.link(source, pairs, cx),
            self.buffer_bytes(),
        )
    }

    fn buffer_bytes(&self) -> usize {
        self.runtime.node_state.budget.sorter.clamp(1 << 16, 1 << 20)
    }
}

/// The same range with its keys cut short, for messages.
fn abridged(KeyRange { from, to }: &KeyRange) -> KeyRange {
    let short = |key: &Vec<u8>| key[..key.len().min(40)].to_vec();
    KeyRange { from: short(from), to: to.as_ref().map(short) }
}
