//! What a node needs to work on pairs: the job, its plan and its folders.

use std::sync::Arc;

use anyhow::Result;
use logstep_api::{Context, Job};
use logstep_collective::view::Epoch;
use logstep_host::messages::ToHost;
use logstep_inputs::{names::file::OnDemand, receipts::store, shared::Loaded, used};
use logstep_output::{delivery::Depot, linked::Linker};
use logstep_protocol::{
    file_names::Own,
    message::{
        answer::UsedTasks,
        health::Work,
        orders::WriteId,
        usage::{GroupCounters, Usage},
    },
};
use logstep_state::{
    files::{self, Folders},
    plans::{self, NodePlan, Section},
};
use logstep_store::{
    ranges::RangeSet,
    run::{Appender, Error, KeyRange, MergeLimits, Piece, Run, Slices, StoredRun},
    storage::is_local,
};
use tokio::sync::SetOnce;

use super::receipt_book::{self, ReceiptBook};
use super::{links::JobUnpacker, node_state::NodeState, pack::Pack, pair_memory::Purpose};

/// All that a node needs to run the job. It exists once the host has loaded the shared files.
pub struct JobRuntime {
    pub node_state: Arc<NodeState>,
    pub plan: NodePlan,
    pub node_context: Arc<logstep_api::NodeContext>,
    pub folders: Folders,
    /// Whether the state folder is on this machine's own disk.
    pub is_storage_local: bool,
    /// See [`Job::group_overhead`].
    pub group_overhead: u64,
    pub linker: Linker,
    /// The plan's sources.
    pub sources: Section,
    pub receipt_book: ReceiptBook,
    /// For a job that is watching.
    pub use_table: Option<Arc<used::Table>>,
}

/// Where the runtime appears, once the host has the shared files.
pub type RuntimeSlot = Arc<SetOnce<Arc<JobRuntime>>>;

/// Whether a spill may come to be named by a commit record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// A record may name it, so it is synced before it is closed.
    Synced,
    /// It is deleted when the wave ends, so it is not synced.
    Passing,
}

impl JobRuntime {
    pub fn job(&self) -> &dyn Job {
        self.node_state.spec.job.as_ref()
    }

    pub fn context(&self) -> Context {
        Context::new(self.node_context.clone())
    }

    pub fn depot(&self) -> Depot {
        Depot::new(&self.folders, self.plan.copies.as_deref())
    }

    /// Describes some of the unsaved tasks that this node holds. If they have many receipts, it stores those.
    pub fn used(&self, tasks: RangeSet, counted: GroupCounters) -> Result<UsedTasks> {
        self.sync_uses()?;
        let (intake, state) = (self.receipt_book.intake_of(&tasks), &self.node_state.files.anchor);
        Ok(UsedTasks::new(tasks, store::save(intake, store::IN_AN_ANSWER, state)?, counted))
    }

    /// Makes durable which paths this node's calls have used. Their work may be saved only after that.
    pub fn sync_uses(&self) -> Result<()> {
        match self.use_table.as_ref().filter(|table| table.has_news()) {
            Some(table) => self.node_state.meter.time_write(0, || table.sync()),
            None => Ok(()),
        }
    }

    /// Opens this host's pack for a phase.
    pub fn pack(&self, epoch: Epoch, write_id: WriteId) -> Appender {
        let name = files::pack_name(epoch, write_id, self.node_state.uplink.id.host);
        let pack =
            Pack::new(self.node_state.uplink.clone(), self.folders.runs.clone(), name.clone());
        self.folders.runs.write_through(name, pack)
    }

    /// Shares the merge of the pieces' records within `keys` among the node's threads.
    pub fn slices(&self, pieces: &[Piece], keys: &KeyRange) -> Result<Slices<'_>, Error> {
        let budget = self.node_state.budget;
        Slices::cut(pieces, keys, &self.folders.runs, budget.merge_limits(1), budget.threads)
    }

    /// Merges the pieces' records within `keys` into a file of their own.
    pub fn spill(
        &self,
        pieces: &[Piece],
        keys: &KeyRange,
        durability: Durability,
    ) -> Result<Piece, Error> {
        let _watched =
            (durability == Durability::Passing).then(|| self.node_state.monitor.watch(Work::Spill));
        let (file, owner) = self.folders.runs.create(self.node_state.files.new_name(Own::Spill))?;
        let run = StoredRun::write(&self.slices(pieces, keys)?, keys, &file)?;
        if durability == Durability::Synced {
            file.sync()?;
        }
        self.node_state.uplink.usage().spilled_bytes += run.bytes;
        let units: RangeSet = pieces.iter().map(|piece| &piece.units).collect();
        Ok(Piece { run: Run::Stored { run, index: None, owner: Some(owner) }, units })
    }

    /// Moves some pairs of accepted tasks from memory to storage, unless they are fewer than
    /// `least_bytes`.
    pub fn spill_map_output(&self, least_bytes: u64) -> Result<(), Error> {
        // Only accepted tasks are sure to be saved in one phase. So only one manifest will name the
        // file, which can be deleted with it.
        let map_output = &self.node_state.map_output;
        let victims = map_output.victims(&self.node_state.mapper.held());
        if victims.iter().map(|piece| piece.run.bytes()).sum::<u64>() >= least_bytes.max(1) {
            map_output.replace(&victims, self.spill(&victims, &KeyRange::ALL, Durability::Synced)?);
        }
        Ok(())
    }

    /// Frees the part of the pool that large pairs take. If a spill fails, the next mapper reports that.
    fn make_room_for_large_pairs(&self) {
        let map_output = &self.node_state.map_output;
        map_output.memory.handle_large_pair();
        let _ = map_output.make_room(0, Purpose::Chained, || self.spill_map_output(0));
    }

    /// Merges the smallest stored runs, until one merge within `limits` can read all that are left.
    pub fn bound_fan_in(
        &self,
        pieces: &mut Vec<Piece>,
        keys: &KeyRange,
        limits: MergeLimits,
    ) -> Result<(), Error> {
        loop {
            let stored = pieces.iter().filter(|piece| !piece.run.in_memory()).count();
            if stored <= limits.fan_in() {
                return Ok(());
            }
            let merged =
                (stored - limits.fan_in() + 1).min(self.node_state.budget.merge_limits(1).fan_in());
            pieces.sort_by_key(|piece| {
                (!piece.run.in_memory(), std::cmp::Reverse(piece.run.bytes()))
            });
            let smallest = pieces.split_off(pieces.len() - merged);
            pieces.push(self.spill(&smallest, keys, Durability::Passing)?);
        }
    }

    /// Reads the plan from the shared files.
    pub fn open(node_state: &Arc<NodeState>, loaded: Loaded) -> Result<Arc<Self>> {
        let Loaded { dir, took, tally } = loaded;
        let (plan, [data, sources]) = plans::open_node_plan(&dir)?;
        let (files, sentinel) = (&node_state.files, plan.sentinel.as_ref().unwrap_or(&plan.out));
        let mut folders =
            Folders::with_sentinel(&files.anchor, &plan.out, sentinel, files.traffic.clone());
        folders.runs = folders.runs.unpacked_by(Arc::new(JobUnpacker::new(&node_state.spec)));
        folders.settle();
        if node_state.spec.options.series.is_some() {
            logstep_state::ownership::guard_outer(&node_state.spec.state)?;
        }
        if let Err(error) = used::note_hosts_variables(&node_state.spec, &files.anchor, plan.launch)
        {
            // Its tasks fail too, if that lasts. Any other host's note may do.
            tracing::debug!("cannot note this host's variables: {error:#}");
        }
        let runtime = Arc::new(Self {
            use_table: used::Table::of(&node_state.spec, Some((files.anchor.clone(), plan.launch))),
            group_overhead: node_state.spec.job.group_overhead(&dir),
            node_state: node_state.clone(),
            node_context: logstep_api::NodeContext::in_cluster(
                data,
                dir,
                node_state.budget.threads,
                node_state.memory_bytes,
                logstep_io::fs::guarded_path(&node_state.spec.state.join(files::SCRATCH)),
                Box::new(node_state.handovers.clone()),
            ),
            folders,
            is_storage_local: is_local(&node_state.spec.state),
            linker: Linker::new(&node_state.spec.output, &plan.former_names),
            plan,
            sources,
            receipt_book: ReceiptBook::default(),
        });
        let names = OnDemand::new(files.anchor.clone(), runtime.plan.launch);
        runtime.job().use_names(Arc::new(names));
        runtime.node_context.set_items(node_state.items.clone());
        runtime.node_context.set_trust(node_state.spec.options.trust());
        runtime.node_context.set_places(runtime.plan.places.clone());
        if let Some(table) = &runtime.use_table {
            runtime.node_context.set_use_table(table.clone());
        }
        let anchor = node_state.files.anchor.clone();
        let write = move |task, receipts| receipt_book::write_aside(task, receipts, &anchor);
        runtime.node_context.set_receipt_writer(Box::new(write));
        let owner = node_state.clone();
        runtime.node_context.set_attempts_dir(move || {
            files::attempts_folder(&owner.spec.state, owner.files.epoch(), owner.uplink.id)
        });
        let weak = Arc::downgrade(&runtime);
        runtime.node_context.set_large_pair_hook(move || {
            weak.upgrade().inspect(|runtime| runtime.make_room_for_large_pairs());
        });
        let logger = node_state.clone();
        runtime.node_context.set_log(move |task, text| {
            logger
                .uplink
                .tell_host(ToHost::Log { task: task.map(|task| task.0), text: text.to_owned() });
        });
        node_state.uplink.usage().add(Usage {
            shared_load: took,
            storage_read_bytes: tally.read_bytes,
            ..Usage::default()
        });
        Ok(runtime)
    }
}
