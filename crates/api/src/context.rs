//! What a call into a job may know about where it runs.

mod loans;

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use logstep_io::{
    sync::{Condvar, Mutex},
    time::Instant,
};
use logstep_timing::CANCELLATION;

use anyhow::{Context as _, ensure};
use logstep_io::fs;

pub use self::loans::{Borrower, Loan};
use crate::{
    AppendSink, Environment, Item, Items, LinkedPairs, NamedOutputs, OutputFile, Receipt,
    SavedOutputs, Stint, Sum, TaskId, Trust, Use, UseTable,
    handover::{Handover, Handovers, LocalHandovers, SequenceId},
    named_output::check_name,
    task_files::{Stand, TaskFolders},
};

/// What one call into a job can ask of the engine. Only the plan's data, the shared files and the
/// task's input may influence what the call emits.
#[derive(Clone)]
pub struct Context {
    node: Arc<NodeContext>,
    call: Arc<Call>,
    /// Present if it may create files of the output.
    outputs: Option<Arc<NamedOutputs>>,
    /// Present if it may append to them.
    sink: Option<Arc<dyn AppendSink>>,
    /// Present if it is a reducer's.
    saved: Option<Arc<dyn SavedOutputs>>,
    /// Present if it may be ended before its range of keys is.
    stint: Option<Arc<Stint>>,
    /// Present if it is a combiner's.
    combined_task: Option<TaskId>,
    /// Present if it finishes a joined output.
    parts: Option<Arc<PartReader>>,
}

/// Sums that a job keeps, by name.
pub type Counters = BTreeMap<String, u64>;

/// What all calls on one node have in common. Jobs need this only for their own tests.
pub struct NodeContext {
    plan_data: Box<dyn AsRef<[u8]> + Send + Sync>,
    items: OnceLock<Arc<dyn Items>>,
    trust: OnceLock<Trust>,
    uses: OnceLock<Arc<dyn UseTable>>,
    receipt_writer: OnceLock<Box<ReceiptWriter>>,
    /// See [`Context::place_of_slot`].
    places: OnceLock<Vec<Option<u32>>>,
    shared_dir: PathBuf,
    scratch_dir: PathBuf,
    /// Gives the folder that holds those of new attempts.
    attempts_dir: OnceLock<Box<dyn Fn() -> PathBuf + Send + Sync>>,
    threads: usize,
    memory_bytes: u64,
    read_bytes: AtomicU64,
    command_bytes: AtomicU64,
    log: OnceLock<Box<Log>>,
    large_pair_hook: OnceLock<Box<dyn Fn() + Send + Sync>>,
    handovers: Box<dyn Handovers>,
    building: Arc<Gate>,
    loading: Arc<Gate>,
    loans: loans::Loans,
}

/// Makes some receipts of a task durable, and gives the files that have them.
type ReceiptWriter =
    dyn Fn(TaskId, Vec<(PathBuf, Receipt)>) -> anyhow::Result<Vec<Sum>> + Send + Sync;

type PartReader = dyn Fn(Range<u64>) -> anyhow::Result<Vec<u8>> + Send + Sync;

type Log = dyn Fn(Option<crate::TaskId>, &str) + Send + Sync;

/// A turn to hold a pair larger than [`Context::scratch_bytes`]. It ends when this is dropped.
pub struct LargePair(Arc<Gate>, Arc<Call>);

#[derive(Default)]
struct Call {
    cancelled: Arc<AtomicBool>,
    counters: Mutex<Counters>,
    stand: Mutex<Stand>,
    receipts: Mutex<Vec<(PathBuf, Receipt)>>,
    /// The files that have those which were [set aside](Context::set_receipts_aside).
    receipt_files: Mutex<Vec<Sum>>,
    has_progressed: AtomicBool,
    has_restarted_timeout: AtomicBool,
    is_trial: AtomicBool,
    is_untried: AtomicBool,
    idle_time: Mutex<Duration>,
    /// See [`Context::await_storage`].
    waiting_since: Mutex<Option<Instant>>,
}

/// A lock whose guard may pass from thread to thread.
#[derive(Default)]
struct Gate {
    holder: Mutex<Option<Arc<Call>>>,
    freed: Condvar,
}

impl Context {
    /// The context of a new call, which can be cancelled apart from all others.
    pub fn new(node: Arc<NodeContext>) -> Self {
        Self {
            node,
            call: Arc::default(),
            outputs: None,
            sink: None,
            saved: None,
            stint: None,
            parts: None,
            combined_task: None,
        }
    }

    /// The same call, allowed to make named outputs.
    #[must_use]
    pub fn with_outputs(&self, outputs: Arc<NamedOutputs>) -> Self {
        Self { outputs: Some(outputs), ..self.clone() }
    }

    /// The same call, allowed to append to files of the output.
    #[must_use]
    pub fn with_append_sink(&self, sink: Arc<dyn AppendSink>) -> Self {
        Self { sink: Some(sink), ..self.clone() }
    }

    /// The same call, allowed to read what an earlier stage has saved of the output's files.
    #[must_use]
    pub fn with_saved_outputs(&self, saved: Arc<dyn SavedOutputs>) -> Self {
        Self { saved: Some(saved), ..self.clone() }
    }

    /// The size and the checksum of the output's file of this `name`, if the first stage has made it for the group in
    /// a `slot`. Only that group's second stage may ask, in a job that is [watching](crate::Job::watching).
    pub fn sum_of_saved_output(&self, slot: u32, name: &str) -> anyhow::Result<Option<Sum>> {
        self.saved.as_ref().map_or(Ok(None), |it| it.sum(slot, name))
    }

    /// The files on shared storage that make up such a one, in order. They have just been checked, and must not be changed.
    pub fn pieces_of_saved_output(&self, slot: u32, name: &str) -> anyhow::Result<Vec<PathBuf>> {
        self.saved.as_ref().map_or(Ok(Vec::new()), |it| it.pieces(slot, name, self))
    }

    /// The same call, allowed to [read the parts](Self::read_parts).
    #[doc(hidden)]
    #[must_use]
    pub fn with_parts(&self, read: Arc<PartReader>) -> Self {
        Self { parts: Some(read), ..self.clone() }
    }

    /// A `stretch` of the parts of a joined output, counted from the first part's start. Only
    /// [`Job::finish`](crate::Job::finish) may ask. One process does that, so it should read little.
    pub fn read_parts(&self, stretch: Range<u64>) -> anyhow::Result<Vec<u8>> {
        let read = self.parts.as_ref().context("only the finish of a joined output has parts")?;
        self.note_progress();
        let bytes = read(stretch.clone())?;
        ensure!(bytes.len() == stretch.clone().count(), "the parts have no bytes {stretch:?}");
        Ok(bytes)
    }

    /// The same call, within these limits.
    #[doc(hidden)]
    #[must_use]
    pub fn with_stint(&self, stint: Arc<Stint>) -> Self {
        Self { stint: Some(stint), ..self.clone() }
    }

    /// The same call, for the combiner of a `task`.
    #[must_use]
    pub fn combining(&self, task: TaskId) -> Self {
        Self { combined_task: Some(task), ..self.clone() }
    }

    /// In [`Job::combine`](crate::Job::combine), the task whose pairs it has.
    pub fn combined_task(&self) -> Option<TaskId> {
        self.combined_task
    }

    /// The limits of a call of the last reducer, unless it is one of a serial run.
    #[doc(hidden)]
    #[inline]
    pub fn stint(&self) -> Option<&Stint> {
        self.stint.as_deref()
    }

    /// An empty folder of this attempt's own, on shared storage. If the attempt counts, the files that it leaves
    /// there appear in the output's folder `files`, under the same names. A name may be used only once in the job.
    ///
    /// A map task shares it with its combiner. Since ranges of keys depend on the cluster, a reducer should name
    /// its files after keys.
    pub fn out_dir(&self) -> anyhow::Result<PathBuf> {
        let folders = self.folders()?;
        self.await_storage(|| folders.out().map(Path::to_owned))
    }

    /// An empty folder of this attempt's own in the host's `$TMPDIR`. It is deleted when the attempt ends.
    pub fn temp_dir(&self) -> anyhow::Result<PathBuf> {
        let folders = self.folders()?;
        self.await_storage(|| folders.temp())
    }

    /// Both of those, for whoever makes them on another thread.
    pub fn folders(&self) -> anyhow::Result<Arc<TaskFolders>> {
        let stand = &mut *self.call.stand.lock();
        let folders = match stand {
            Stand::NoAttempt => anyhow::bail!("only map, combine, chain and reduce have folders"),
            Stand::WithoutFolders => Arc::new(TaskFolders::new(self)?),
            Stand::With(folders) => folders.clone(),
        };
        *stand = Stand::With(folders.clone());
        Ok(folders)
    }

    pub(crate) fn stand(&self) -> &Mutex<Stand> {
        &self.call.stand
    }

    pub(crate) fn attempts_dir(&self) -> PathBuf {
        self.node.attempts_dir.get().map_or_else(|| self.scratch_dir().to_owned(), |it| it())
    }

    /// Starts a file of the output folder, such as `samples/a.cram`. It appears with the rest of the
    /// output, and only if this attempt counts.
    ///
    /// [`Job::reduce`](crate::Job::reduce) may call this, and so may any call that can
    /// [`append_output`](Self::append_output). A name may be used only once in the job.
    pub fn create_output(&self, name: &str) -> anyhow::Result<OutputFile> {
        self.named_outputs(name)?.create(name)
    }

    /// In the place of [`create_output`](Self::create_output), takes the file of this name from an `earlier`
    /// output, or from the top of that, by a hard link. It gives false, and the job must copy the file,
    /// unless a copy would have the same permissions, and the file matches that output's list of checksums.
    /// Under `--trust-dates` its size and its date are enough for that.
    pub fn link_output(&self, name: &str, earlier: &Path) -> anyhow::Result<bool> {
        self.named_outputs(name)?.link((name, earlier), None, self)
    }

    /// As [`link_output`](Self::link_output), for a file that holds `pairs` of the last stage, which this call of
    /// [`Job::chain`](crate::Job::chain) would otherwise emit. They are not saved again: the last stage reads them from
    /// the file, by way of [`Job::unpack`](crate::Job::unpack).
    ///
    /// That reading is the file's only check, so the job must check any bytes outside the stretches. If it gives false,
    /// as it does in a serial run and once such a file has proved damaged, nothing is linked or emitted.
    pub fn link_pairs(
        &self,
        name: &str,
        earlier: &Path,
        pairs: &LinkedPairs,
    ) -> anyhow::Result<bool> {
        self.named_outputs(name)?.link((name, earlier), Some(pairs), self)
    }

    /// Adds bytes to a file of the output folder that many reducers write together. The file holds
    /// what was appended for each key, in the order of the keys.
    ///
    /// Only [`Job::chain`](crate::Job::chain) may call this, in the stage before the last or, if
    /// groups have names, in the first. Only one group may use a name, and in one stage. If the group's
    /// pairs fit the cluster's memory, each byte is written to storage once, where it will stay.
    pub fn append_output(&self, name: &str, bytes: &[u8]) -> anyhow::Result<()> {
        check_name(name)?;
        self.append_sink(name)?.append(name, bytes)
    }

    /// A writer that gives all it gets to [`append_output`](Self::append_output).
    pub fn appender(&self, name: &str) -> anyhow::Result<OutputFile> {
        NamedOutputs::appending_to(self.append_sink(name)?.clone()).create(name)
    }

    /// Adds a few bytes to the note of a file that this call appends to. The note is saved with the file,
    /// for [`Job::warnings_in`](crate::Job::warnings_in) and [`Delivery::more_files`](crate::Delivery::more_files).
    pub fn note_output(&self, name: &str, bytes: &[u8]) -> anyhow::Result<()> {
        self.append_sink(name).map(|sink| sink.note(name, bytes))
    }

    pub(crate) fn named_outputs(&self, name: &str) -> anyhow::Result<&Arc<NamedOutputs>> {
        let refusal =
            || anyhow::anyhow!("only the last stage's reducer can create the output {name}");
        self.outputs.as_ref().ok_or_else(refusal)
    }

    fn append_sink(&self, name: &str) -> anyhow::Result<&Arc<dyn AppendSink>> {
        let refusal =
            || anyhow::anyhow!("only the stage before the last can append to the output {name}");
        self.sink.as_ref().ok_or_else(refusal)
    }

    /// [`Plan::data`](super::Plan::data).
    pub fn plan_data(&self) -> &[u8] {
        (*self.node.plan_data).as_ref()
    }

    /// The item that [`Job::list`](crate::Job::list) gave for a task, and the task's place among
    /// those of the item, from 0.
    pub fn item_of(&self, task: TaskId) -> anyhow::Result<(Item, u64)> {
        match self.node.items.get() {
            Some(items) => items.item_of(task, self),
            None => anyhow::bail!("task {task} has no item, since the job's plan has no sources"),
        }
    }

    /// What the user has vouched for, by `--trust-dates` and `--assume-unchanged`.
    pub fn trust(&self) -> &Trust {
        self.node.trust.get_or_init(Trust::default)
    }

    /// The place among this launch's [`Plan::group_names`](crate::Plan::group_names) of the group
    /// that has a `slot`.
    pub fn place_of_slot(&self, slot: u32) -> anyhow::Result<u32> {
        let place = self.node.places.get().and_then(|places| *places.get(slot as usize)?);
        place.ok_or_else(|| anyhow::anyhow!("no group of the job's plan has slot {slot}"))
    }

    /// A folder with each shared file under its own name. The files are in the host's memory and
    /// are read-only, so mapping one takes no extra memory. Each host has its own folder, which is
    /// deleted when the job ends.
    pub fn shared_dir(&self) -> &Path {
        &self.node.shared_dir
    }

    /// Fails unless a name in that folder still leads to what was loaded. A user's program may take a missing
    /// file for an empty one, and a small file is a copy on storage, which can be damaged.
    pub fn check_shared_file(&self, name: &str) -> anyhow::Result<()> {
        let [path, loaded] = [name, &name_of_loaded(name)].map(|it| self.shared_dir().join(it));
        let is_there = |path: &Path| fs::try_exists(path).with_context(|| fs::unreadable(path));
        ensure!(
            is_there(&path)?,
            "{} has been removed: run the same command again",
            path.display()
        );
        ensure!(
            !is_there(&loaded)? || Receipt::of_file(&path)?.sum == Receipt::of_file(&loaded)?.sum,
            "the state folder's copy of the shared file {name} is damaged: run the same command again"
        );
        Ok(())
    }

    /// A folder on shared storage, for data that does not fit in memory or that other tasks can
    /// use. Create it before use. It outlives a launch, and is deleted when the job is complete.
    /// The engine neither checks nor syncs its files, so a job must be able to make any of them
    /// again.
    ///
    /// The path goes by way of the open state folder, so a rename of that cannot divert it. It holds only
    /// on this node's machine: tell other tasks a file's name in the folder, and not its path.
    pub fn scratch_dir(&self) -> &Path {
        &self.node.scratch_dir
    }

    /// The node's worker threads. Each makes one call at a time.
    pub fn threads(&self) -> usize {
        self.node.threads
    }

    /// How much memory this call may use for its own work.
    pub fn scratch_bytes(&self) -> usize {
        self.node.memory_bytes as usize / 8 / self.node.threads
    }

    /// The largest key and value together that can be emitted: a quarter of the node's memory.
    pub fn max_pair_bytes(&self) -> usize {
        // The slack is for a job's own framing, such as a tab.
        self.node.memory_bytes as usize / 4 + 64
    }

    /// Waits until no other map call on this node is building a pair larger than its scratch space.
    pub fn hold_large_pair(&self) -> LargePair {
        self.node.large_pair_hook.get().inspect(|make_room| make_room());
        self.node.building.enter(&self.call)
    }

    /// Joins a sequence, as its task number `position`.
    pub fn handover(&self, sequence: SequenceId, position: u64) -> Box<dyn Handover> {
        self.node.handovers.join(sequence, position)
    }

    /// Adds to a sum that the report shows under `counters`. Only attempts that count are added.
    pub fn count(&self, name: &str, amount: u64) {
        let mut counters = self.call.counters.lock();
        match counters.get_mut(name) {
            Some(sum) => *sum = sum.saturating_add(amount),
            None => drop(counters.insert(name.to_owned(), amount)),
        }
    }

    /// Adds to the report's count of bytes read from shared storage.
    pub fn count_read(&self, bytes: u64) {
        self.node.read_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    /// Says what a map task has read of the file that the job calls `name`. The receipts are saved with its
    /// pairs. [`InputFile`](crate::InputFile) does this by itself.
    pub fn note_receipts(&self, name: &Path, receipts: &[Receipt]) {
        self.call.receipts.lock().extend(receipts.iter().map(|&it| (name.to_owned(), it)));
    }

    /// Moves the receipts of the map `task` out of memory, if they are many. One that reads very many files calls this as it goes.
    pub fn set_receipts_aside(&self, task: TaskId) -> anyhow::Result<()> {
        const MANY: usize = 2000;
        if let Some(write) =
            self.node.receipt_writer.get().filter(|_| self.call.receipts.lock().len() >= MANY)
        {
            let files = self.await_storage(|| write(task, self.take_receipts()))?;
            self.call.receipt_files.lock().extend(files);
        }
        Ok(())
    }

    /// The files in which receipts have been set aside since this was last asked.
    #[doc(hidden)]
    pub fn take_receipt_files(&self) -> Vec<Sum> {
        std::mem::take(&mut self.call.receipt_files.lock())
    }

    /// The receipts that have been noted since this was last asked.
    #[doc(hidden)]
    pub fn take_receipts(&self) -> Vec<(PathBuf, Receipt)> {
        std::mem::take(&mut self.call.receipts.lock())
    }

    /// Says what an attempt that has succeeded has used, in a job that is [watching](crate::Job::watching).
    /// It fails, and notes nothing, if other work has used another version of some path. If groups have names, only
    /// the stages after the first may use any, and a change has just those done again.
    pub fn note_uses(&self, uses: Vec<Use>) -> anyhow::Result<()> {
        let Some(table) = self.node.uses.get().filter(|_| !uses.is_empty()) else { return Ok(()) };
        self.await_storage(|| table.note_uses(uses, self.outputs.is_some()))
    }

    /// The `uses` of one result, in a form that can be published with it. That has no name that a listing has shown, and none
    /// that `is_private`.
    pub fn footprint(
        &self,
        uses: Vec<Use>,
        is_private: &dyn Fn(&std::ffi::OsStr) -> bool,
    ) -> anyhow::Result<Vec<u8>> {
        self.await_storage(|| self.use_table()?.footprint(uses, is_private))
    }

    /// Holds a [`footprint`](Self::footprint) against storage, by the rule that a resume goes by. It gives the uses as they are
    /// now, or else how one of them differs.
    pub fn retrace(&self, footprint: &[u8]) -> anyhow::Result<Result<Vec<Use>, String>> {
        self.await_storage(|| self.use_table()?.retrace(footprint))
    }

    fn use_table(&self) -> anyhow::Result<&dyn UseTable> {
        let table = self.node.uses.get().map(|it| &**it);
        table.ok_or_else(|| anyhow::anyhow!("the job is not watching"))
    }

    /// Says what a long attempt has found so far. Another host that lacks a mount may win its task, and what this
    /// one finds must still be heard.
    pub fn note_first_looks(&self, uses: Vec<Use>) -> anyhow::Result<()> {
        let Some(table) = self.node.uses.get().filter(|_| !uses.is_empty()) else { return Ok(()) };
        self.await_storage(|| table.note_first_looks(uses))
    }

    /// What the job began with in one of the [folders for temporary files](crate::temporary_folders), if that is known.
    #[doc(hidden)]
    pub fn first_listing(
        &self,
        folder: &std::path::Path,
    ) -> anyhow::Result<Option<crate::temporary_folders::Names>> {
        let Some(table) = self.node.uses.get() else { return Ok(None) };
        self.await_storage(|| table.first_listing(folder))
    }

    /// Makes this call a test of its host, by a task that has succeeded elsewhere. It must have no effect outside its own folders.
    #[doc(hidden)]
    pub fn begin_trial(&self) {
        self.call.is_trial.store(true, Ordering::Relaxed);
    }

    /// See [`Self::begin_trial`].
    #[doc(hidden)]
    pub fn is_trial(&self) -> bool {
        self.call.is_trial.load(Ordering::Relaxed)
    }

    /// Fails in a trial, which is then [untried](Self::is_untried).
    #[doc(hidden)]
    pub fn check_may_have_effects(&self) -> anyhow::Result<()> {
        self.call.is_untried.store(self.is_trial(), Ordering::Relaxed);
        ensure!(!self.is_trial(), "a test of a host may change no file");
        Ok(())
    }

    /// Whether this is a trial that had to be given up, and so says nothing of its host.
    #[doc(hidden)]
    pub fn is_untried(&self) -> bool {
        self.call.is_untried.load(Ordering::Relaxed)
    }

    /// The environment that such a job began with, if it has asked for that to be frozen.
    pub fn environment(&self) -> anyhow::Result<Option<Arc<Environment>>> {
        self.node.uses.get().map_or(Ok(None), |table| self.await_storage(|| table.environment()))
    }

    /// Tells the report how much memory a command that this call has started holds.
    pub fn note_command_memory(&self, bytes: u64) {
        self.node.command_bytes.fetch_max(bytes, Ordering::Relaxed);
    }

    /// Says that the call is at work. A reducer that reads no pair for long is otherwise taken for
    /// stalled, and is tried again elsewhere.
    pub fn note_progress(&self) {
        self.call.has_progressed.store(true, Ordering::Relaxed);
        *self.call.idle_time.lock() = Duration::ZERO;
    }

    /// Has `--task-timeout` count from now. It is for work that the job adds to the user's own.
    pub fn restart_timeout(&self) {
        self.call.has_restarted_timeout.store(true, Ordering::Relaxed);
    }

    /// Whether it has asked for that since this was last asked.
    #[doc(hidden)]
    pub fn take_restart_of_timeout(&self) -> bool {
        self.call.has_restarted_timeout.swap(false, Ordering::Relaxed)
    }

    pub(crate) fn note_idleness(&self, time: Duration) {
        *self.call.idle_time.lock() += time;
    }

    /// Does one brief thing that storage may hold up for ever, so that the call is then taken for hung.
    /// Only a job that [has side effects](crate::Job::has_side_effects) needs this.
    pub fn await_storage<T>(&self, act: impl FnOnce() -> T) -> T {
        *self.call.waiting_since.lock() = Some(Instant::now());
        let result = act();
        *self.call.waiting_since.lock() = None;
        result
    }

    /// For how long a [`CpuWatch`](crate::CpuWatch) has seen it wait since it was last at work. Time
    /// in which the engine has held the call up, or its node was paused, is not seen. A wait for
    /// storage that is under way counts too.
    #[doc(hidden)]
    pub fn idle_time(&self) -> Duration {
        let waiting = self.call.waiting_since.lock().map(|since| since.elapsed());
        *self.call.idle_time.lock() + waiting.unwrap_or_default()
    }

    /// Whether it has said so since this was last asked.
    #[doc(hidden)]
    pub fn take_progress(&self) -> bool {
        self.call.has_progressed.swap(false, Ordering::Relaxed)
    }

    /// Keeps a few lines for `logstep logs`, about a map task if one is given. The serial run has no
    /// state folder, and keeps none.
    pub fn log(&self, task: Option<crate::TaskId>, text: &str) {
        self.node.log.get().inspect(|log| log(task, text));
    }

    /// Whether the call's result is no longer wanted. Emitting and reading pairs then fail, so only
    /// a call that can run long without doing either needs to check this.
    #[inline]
    pub fn is_cancelled(&self) -> bool {
        self.call.cancelled.load(Ordering::Relaxed)
    }

    /// Tells the call that its result is no longer wanted.
    pub fn cancel(&self) {
        self.call.cancelled.store(true, Ordering::Relaxed);
    }

    /// What has been counted since this was last asked.
    pub fn take_counters(&self) -> Counters {
        std::mem::take(&mut self.call.counters.lock())
    }

    /// The context of another call, which is cancelled together with this one.
    #[doc(hidden)]
    pub fn fork(&self) -> Self {
        let call = Call { cancelled: self.call.cancelled.clone(), ..Call::default() };
        Self {
            combined_task: None,
            node: self.node.clone(),
            call: Arc::new(call),
            outputs: None,
            sink: None,
            saved: self.saved.clone(),
            stint: None,
            parts: None,
        }
    }

    /// Waits until no other reducer or combiner on this node has a large pair loaded.
    #[doc(hidden)]
    pub fn load_large_pair(&self) -> LargePair {
        self.node.large_pair_hook.get().inspect(|make_room| make_room());
        self.node.loading.enter(&self.call)
    }

    /// Fails if the call has been cancelled.
    #[inline]
    #[doc(hidden)]
    pub fn check_wanted(&self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.is_cancelled(), "the call was cancelled");
        Ok(())
    }
}

impl NodeContext {
    /// A node with `threads` workers and a budget of `memory_bytes`.
    pub fn new(
        plan_data: impl AsRef<[u8]> + Send + Sync + 'static,
        shared_dir: PathBuf,
        threads: usize,
        memory_bytes: u64,
    ) -> Arc<Self> {
        let (scratch_dir, handovers) =
            (shared_dir.join(".scratch"), Box::<LocalHandovers>::default());
        Self::in_cluster(plan_data, shared_dir, threads, memory_bytes, scratch_dir, handovers)
    }

    /// The same for a node that shares its scratch folder and its sequences with others.
    #[doc(hidden)]
    pub fn in_cluster(
        plan_data: impl AsRef<[u8]> + Send + Sync + 'static,
        shared_dir: PathBuf,
        threads: usize,
        memory_bytes: u64,
        scratch_dir: PathBuf,
        handovers: Box<dyn Handovers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            plan_data: Box::new(plan_data),
            items: OnceLock::new(),
            trust: OnceLock::new(),
            uses: OnceLock::new(),
            receipt_writer: OnceLock::new(),
            places: OnceLock::new(),
            shared_dir,
            scratch_dir,
            attempts_dir: OnceLock::new(),
            threads: threads.max(1),
            memory_bytes,
            read_bytes: AtomicU64::new(0),
            command_bytes: AtomicU64::new(0),
            log: OnceLock::new(),
            large_pair_hook: OnceLock::new(),
            handovers,
            building: Arc::default(),
            loans: <_>::default(),
            loading: Arc::default(),
        })
    }

    /// Says where [`Context::item_of`] is to look. Only the first call counts.
    #[doc(hidden)]
    pub fn set_items(&self, items: Arc<dyn Items>) {
        self.items.get_or_init(|| items);
    }

    /// Says where [`Context::note_uses`] is to write. Only the first call counts.
    #[doc(hidden)]
    pub fn set_use_table(&self, table: Arc<dyn UseTable>) {
        self.uses.get_or_init(|| table);
    }

    /// Sets how [`Context::set_receipts_aside`] writes. Only the first call counts.
    #[doc(hidden)]
    pub fn set_receipt_writer(&self, writer: Box<ReceiptWriter>) {
        self.receipt_writer.get_or_init(|| writer);
    }

    /// Says in which folder each [`Context::out_dir`] is to lie. Only the first call counts.
    #[doc(hidden)]
    pub fn set_attempts_dir(&self, folder: impl Fn() -> PathBuf + Send + Sync + 'static) {
        self.attempts_dir.get_or_init(|| Box::new(folder));
    }

    /// Sets what [`Context::trust`] gives. Only the first call counts.
    pub fn set_trust(&self, trust: Trust) {
        self.trust.get_or_init(|| trust);
    }

    /// Says what [`Context::place_of_slot`] is to give for each slot. Only the first call counts.
    #[doc(hidden)]
    pub fn set_places(&self, places: Vec<Option<u32>>) {
        self.places.get_or_init(|| places);
    }

    /// Says where [`Context::log`] is to write. Only the first call counts.
    #[doc(hidden)]
    pub fn set_log(&self, log: impl Fn(Option<crate::TaskId>, &str) + Send + Sync + 'static) {
        self.log.get_or_init(|| Box::new(log));
    }

    /// Says what to call before each [`LargePair`]. Only the first call counts.
    #[doc(hidden)]
    pub fn set_large_pair_hook(&self, make_room: impl Fn() + Send + Sync + 'static) {
        self.large_pair_hook.get_or_init(|| Box::new(make_room));
    }

    /// The most that [`Context::note_command_memory`] has been told.
    pub fn peak_command_bytes(&self) -> u64 {
        self.command_bytes.load(Ordering::Relaxed)
    }

    /// The bytes that calls have counted as read since this was last asked.
    pub fn take_read_bytes(&self) -> u64 {
        self.read_bytes.swap(0, Ordering::Relaxed)
    }
}

impl Gate {
    fn enter(self: &Arc<Self>, call: &Arc<Call>) -> LargePair {
        let mut holder = self.holder.lock();
        while let Some(other) = holder.clone() {
            let was_cancelled = other.cancelled.load(Ordering::Relaxed);
            // A call that keeps its turn this long after being cancelled has hung, and loses the turn.
            holder = self.freed.wait_timeout_while(holder, CANCELLATION, |it| other.is(it));
            if was_cancelled && other.is(&holder) {
                break;
            }
        }
        *holder = Some(call.clone());
        LargePair(self.clone(), call.clone())
    }
}

impl Call {
    fn is(self: &Arc<Self>, holder: &Option<Arc<Self>>) -> bool {
        holder.as_ref().is_some_and(|it| Arc::ptr_eq(it, self))
    }
}

impl Drop for LargePair {
    fn drop(&mut self) {
        let Self(gate, call) = self;
        gate.holder.lock().take_if(|holder| Arc::ptr_eq(holder, call));
        gate.freed.notify_one();
    }
}

/// The name in the folder of shared files that leads to one in memory, if its own name leads to a copy.
#[doc(hidden)]
pub fn name_of_loaded(name: &str) -> String {
    format!(".logstep-{:016x}", xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
}
