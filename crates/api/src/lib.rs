//! The [`Job`] trait, and everything else that a job sees of the engine.
//!
//! A job is cut into numbered tasks. [`Job::map`] turns a task into key-value pairs. The engine
//! sorts them by key and gives each key to one call of [`Job::reduce`], which writes a part of the
//! output. A job with more than one stage has [`Job::chain`] between the two.
//!
//! Any call may be made twice, on any node, or be cancelled half-way. Exactly one attempt counts.
//! If what each call emits depends on its input alone, so does the output. A call that panics has
//! failed, like one that returns an error.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

mod checksum;
mod computing;
mod context;
mod delivery;
mod environment;
mod errors;
#[doc(hidden)]
pub mod excerpts;
mod handover;
mod input_file;
mod listing;
mod named_output;
mod names;
mod output;
mod pairs;
pub mod parallel;
mod plan;
mod receipt;
mod scratch_traffic;
pub mod size;
mod stamp;
mod stint;
mod task_files;
mod used;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

pub use anyhow::{Error, Result};
pub use checksum::Checksum;
pub use computing::CpuWatch;
#[doc(hidden)]
pub use context::name_of_loaded;
pub use context::{Borrower, Context, Counters, LargePair, Loan, NodeContext};
pub use delivery::{Delivered, Delivery};
use derive_more::Display;
pub use environment::{Environment, VariableNames};
pub use errors::{BadGroup, Changed, Damage, FullDisk, InTheWay, Killed, NoFiles, Unwritable};
#[doc(hidden)]
pub use handover::Handovers;
pub use handover::{Cursor, Handover, SequenceId, Width};
pub use input_file::InputFile;
#[doc(hidden)]
pub use listing::Items;
pub use listing::{Item, Source};
pub use logstep_io::process::{print_line, printable, shell_word};
pub use logstep_store::{
    checksums,
    run::{Extent, LinkedPairs},
    storage::rename,
    sum::{Sum, Summer},
};
pub use named_output::{AppendSink, FileSink, NamedOutputs, OutputFile, SavedOutputs};
pub use names::{FindShrunk, Found, FrozenNames, Shrunk};
pub use output::{Finish, Layout, Part, Piece, Table, WrittenPart};
#[doc(hidden)]
pub use pairs::chained_sequence;
pub use pairs::{Emit, Pair, PairSource, Pairs, Values};
pub use plan::{Input, Novelty, Plan, Proportions, Setting};
pub use receipt::{Progress, Receipt, Settled, Trust, Verdict};
pub use scratch_traffic::ScratchTraffic;
use serde::{Deserialize, Serialize};
pub use stamp::FileStamp;
#[doc(hidden)]
pub use stint::{Overrun, Ration, Stint};
pub use task_files::{Attempt, FILES, TaskFolders};
#[doc(hidden)]
pub use task_files::{chain_past_files, reduce_past_files, remove_abandoned_folders};
pub use used::{Aspect, Change, EntryKind, Place, Question, Use, Version, Watching};
#[doc(hidden)]
pub use used::{UseTable, portable, temporary_folders};

/// See [`Job::succession`].
#[derive(Default)]
pub struct Succession {
    /// The groups of the old output.
    pub old: Vec<String>,
    /// Those of the new one.
    pub new: Vec<String>,
    /// Each of the latter whose data the old one has under another name, with that name.
    pub former_names: Vec<[String; 2]>,
}

/// The file that marks an output with evidence, which may be all that is left of its inputs.
pub const EVIDENCE_MANIFEST: &str = "evidence/manifest.json";

/// A MapReduce job. Every process builds its own from the same command line, so building one must
/// be cheap and must not touch storage.
pub trait Job: Send + Sync + 'static {
    /// Everything apart from the input files that decides the output. The job refuses to resume if
    /// a setting that its saved work depends on has changed.
    fn settings(&self) -> Vec<Setting>;

    /// What else the output may depend on, which no setting or input shows, in words for the user.
    /// Once such a job has finished, `--overwrite` runs it again even if no change is seen. Without
    /// that option, the user is told that the output is the earlier one.
    fn uncompared(&self) -> Option<String> {
        None
    }

    /// For a job that runs a user's own code, and tells [`Context::note_uses`] what that uses.
    fn watching(&self) -> Option<Watching> {
        None
    }

    /// Whether such a job leaves a path out of its uses and its listings, as one that may differ.
    fn place_of(&self, _path: &Path) -> Place {
        Place::Shared
    }

    // Gains files that no second attempt spoils. Off, because a hung host then costs a minute or
    // more, and most Rust jobs only emit pairs. Turn it on if `map` changes anything else. See
    // journal/bugs/commands/jobs-05-stream-second-attempt-spoils-file.md.
    /// Whether a map task may change anything outside [its own folders](Context::out_dir). No second attempt
    /// is then started beside a slow one. Instead, an attempt fails if its [`CpuWatch`] finds it idle for long, or if it takes
    /// far too long.
    fn has_side_effects(&self) -> bool {
        false
    }

    /// The options that name the inputs. Hosts that were given others do not work together. They may
    /// change between launches, when it is the files that are compared.
    fn input_options(&self) -> Vec<Setting> {
        Vec::new()
    }

    /// Checks the inputs and cuts them into tasks. Runs on a few hosts, which must find the same, at
    /// the start of each launch.
    fn plan(&self) -> Result<Plan>;

    /// The same plan, for a job that can spare some reading if it has the [`Plan::data`] of the `saved` work.
    fn plan_again(&self, _saved: &dyn Fn() -> Option<Vec<u8>>) -> Result<Plan> {
        self.plan()
    }

    /// For an unfinished job whose [`plan`](Self::plan) fails. It may plan without inputs that only saved tasks
    /// have needed, by way of the [`Plan::data`] that those were saved under.
    fn plan_by_saved(&self, _plan_data: &[u8]) -> Result<Option<Plan>> {
        Ok(None)
    }

    /// For a job that has finished, and whose [`plan`](Self::plan) now fails, or may take in an output
    /// that `--overwrite` replaces. The job may check against its `output` that its tasks would read the
    /// same, and give its plan without them. If they would not, it fails with [`Changed`].
    fn plan_by_output(&self, _output: &std::path::Path) -> Result<Option<Plan>> {
        Ok(None)
    }

    /// Whether a job of this kind may have made an output with these files. `--overwrite` replaces no other.
    fn recognises(&self, folder: &checksums::List) -> bool {
        !folder.0.contains_key(EVIDENCE_MANIFEST)
    }

    /// What would be lost with an `old` output, which the `new` one has replaced, in words for the user. It is kept
    /// unless the answer is nothing. The default suits a job that can make any output again.
    fn losses(&self, _old: &Path, _new: &Path) -> Result<Option<String>> {
        Ok(None)
    }

    /// For a job with such [losses](Self::losses), when `--overwrite` discards the saved work of some named groups:
    /// the files, by name, that make an output of those groups' own. It is given the [`Plan::data`] that they
    /// were made under, and their [notes](Context::note_output), by their places in that plan. Both are empty if they are lost. If it
    /// gives none, the work is deleted.
    fn describe_discarded(
        &self,
        _plan_data: &[u8],
        _notes: &[(u32, Vec<u8>)],
    ) -> Result<Vec<(String, Vec<u8>)>> {
        Ok(Vec::new())
    }

    /// For such a job: the files and folders that an output may have of this group's data alone, in the same order for
    /// every group. What replaces them is open to nobody who is shut out of them.
    fn places_of_group(&self, _name: &str) -> Vec<String> {
        Vec::new()
    }

    /// For such a job: whose data an `old` output has, and the `new` one that replaces it. Another process may have taken
    /// either folder away.
    fn succession(&self, _old: &Path, _new: &Path) -> Result<Succession> {
        Ok(Succession::default())
    }

    /// Fails unless a resume may keep groups whose first stage was the work of a build with these
    /// [makers](Setting::maker). Only a job with [`Plan::group_names`] is asked.
    fn check_maker(&self, _makers: &[Setting]) -> Result<()> {
        Ok(())
    }

    /// A checksum of all that an item's tasks read, if the item carries one that they verify. Saved work
    /// then depends on that, and not on the names or the stamps of the item's files.
    fn checksum_of(&self, _item: &Item) -> Option<u64> {
        None
    }

    /// Fails with [`NoFiles`] if a source should have files, and has none. It is asked of many sources, so it should
    /// stop at the first file that it finds.
    fn check_inputs_are_there(&self, _source: &Source) -> Result<()> {
        Ok(())
    }

    /// Whether a source stands for just the files of its `old` items, by the names that this launch has frozen, and all
    /// of those have gone since. Its saved work then outlives them, as if they had gone before the launch.
    fn has_lost_just(&self, _old: &Listed) -> Result<bool> {
        Ok(false)
    }

    /// Whether a source's `old` items, if another build has read them, are better done again than kept. That must be cheap,
    /// and take just the files that those stood for. Only a job with [`Plan::group_names`] is asked.
    fn would_read_again(&self, _old: &Listed) -> Result<bool> {
        Ok(false)
    }

    /// For a job with named groups, whose `old` work in a `state` folder is to be done again. Fails if the `new` sources
    /// ask for all that an old one did, and find less. A file that they lack has then been lost, and not left out.
    fn check_none_is_lost(&self, _new: &[Source], _old: &[Listed], _state: &Path) -> Result<()> {
        Ok(())
    }

    /// For a job whose patterns must not lose files unnoticed while they are left out of it. `find` knows of those
    /// that its last launch has not had.
    fn check_patterns_put_back(&self, _find: FindShrunk) -> Result<()> {
        Ok(())
    }

    /// What a source's data stands for, without whatever only serves messages, such as a line number. While that
    /// stays the same, the source's files may not vanish one by one, and its saved work outlives them all.
    fn essence_of(&self, source: &Source) -> Result<Vec<u8>> {
        Ok(source.data.clone())
    }

    /// Whether it cuts an item into however many tasks [`Item::tasks`] says. Where work has been saved, an item
    /// then keeps its earlier count, so another build of the job may choose another.
    fn takes_any_task_count(&self) -> bool {
        false
    }

    /// Gives `add` each item of one of [`Plan::sources`], in an order that depends on the input alone.
    fn list(&self, source: &Source, _add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
        anyhow::bail!("the job's plan has the source {}, and the job cannot list it", source.name)
    }

    /// Gives `add` what each pattern or folder among the inputs stands for, by listing folders alone. Hosts
    /// compare these, so that no file is left out for want of a mount. A plan without sources must have
    /// them all among its [inputs](Plan::inputs).
    ///
    /// It should give all that it can before it fails, even files that planning would refuse.
    ///
    /// By default it plans the job and lists every source, which is slow for very many files.
    fn find_inputs(&self, add: &(dyn Fn(Found) -> Result<()> + Sync)) -> Result<()> {
        names::by_planning(self, add)
    }

    /// Gives a process that runs tasks what [`find_inputs`](Self::find_inputs) has found for this launch,
    /// before it lists a source. From then on, the job should go by these names and not by its folders.
    fn use_names(&self, _names: Arc<dyn FrozenNames>) {}

    /// Where the file of an [`Item`] or a [`Receipt`] lies, if the job does not name it from the working folder.
    fn path_of(&self, file: &Path) -> PathBuf {
        file.to_owned()
    }

    // Gains saved work after a chmod, a copy or a restore, and finds an edit that keeps a file's date.
    // Off, because a job that opens its own files leaves no receipts, and only their dates can tell. Turn
    // it on once `map` reads all its inputs through `InputFile`. See journal/receipts.md.
    /// Whether map tasks leave a [`Receipt`] for all that they read, as [`InputFile`] does. An [`Item`]'s
    /// file may then have a new date, since its checksum decides whether it has changed.
    fn takes_receipts(&self) -> bool {
        false
    }

    /// Whether an `old` item, whose files have moved with the project, has the same data as the `new` one but for
    /// that move. It matters only if an item's data depend on where its files lie.
    fn is_alike_after_move(&self, old: &Item, new: &Item) -> bool {
        old.data == new.data
    }

    /// For a job that release 0.1.0 has begun: whether the checksum of `excerpts` that it took of one of an
    /// [`Item`]'s files shows that all of the file is unchanged.
    #[doc(hidden)]
    fn excerpts_vouch_for(&self, _file: &Path, _excerpts: u32) -> Result<bool> {
        Ok(false)
    }

    /// The files that [`Plan::shared`] will name, so that each host's default memory budget can
    /// leave room for them before there is a plan.
    fn shared_files(&self) -> Vec<PathBuf> {
        Vec::new()
    }

    /// Estimates its sizes for `--dry-run`, if it can. It may read a little of the input.
    fn proportions(&self, _plan: &Plan) -> Result<Option<Proportions>> {
        Ok(None)
    }

    /// Whether a thread surely [chains](Self::chain) several megabytes of pairs in a second. If not, a wave whose
    /// calls outlast `--save-every` is given up for smaller ones. If so, and the job has many groups, each
    /// that fits a node is mapped and chained there, and its pairs cross no link.
    fn is_chain_quick(&self) -> bool {
        false
    }

    /// What reducing a group of the first stage costs whatever its size, in bytes of pairs that would take as
    /// long. It evens out the nodes' work where groups differ. The folder is that of the shared files.
    fn group_overhead(&self, _shared_dir: &Path) -> u64 {
        0
    }

    /// Turns one task into pairs.
    fn map(&self, task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()>;

    /// Shrinks all of one task's pairs before they travel. Called only if [`Plan::combine`] is set.
    fn combine(&self, pairs: &mut Pairs, out: &mut dyn Emit, _cx: &Context) -> Result<()> {
        pairs.copy_to(out)
    }

    /// Reduces a range of keys of `stage`, all from one group, to pairs for the next stage. Called
    /// for every stage but the last. It can also add to files of the group's own, with
    /// [`Context::append_output`].
    fn chain(
        &self,
        _stage: Stage,
        pairs: &mut Pairs,
        out: &mut dyn Emit,
        _cx: &Context,
    ) -> Result<()> {
        pairs.copy_to(out)
    }

    /// Emits the pairs in one `stretch` of a file that has been [linked](Context::link_pairs) with this `recipe`.
    fn unpack(&self, _recipe: &[u8], _stretch: &[u8], _out: &mut dyn Emit) -> Result<()> {
        anyhow::bail!("the job has linked pairs, and cannot unpack them")
    }

    /// Reduces a range of keys of the last stage to a part of the output.
    ///
    /// Where ranges are cut depends on the cluster and the clock, so what is written for one key must not depend
    /// on its neighbours. A range is empty only if the whole stage is, or by way of
    /// [`reduce_nothing`](Self::reduce_nothing). A key can also be given files of its own, with [`Context::create_output`].
    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()>;

    /// Takes the place of [`reduce`](Self::reduce) for a range that has held nothing but
    /// [tasks' files](Context::out_dir). By default it reduces no pairs, so that the part gets its note.
    fn reduce_nothing(&self, out: &mut Part, cx: &Context) -> Result<()> {
        self.reduce(&mut Pairs::new(&mut pairs::Nothing), out, cx)
    }

    /// What goes before the first part, under [`Layout::Joined`].
    fn header(&self, _cx: &Context) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    /// Merges the notes of consecutive parts into the note of a single part that has all their keys.
    /// The first part's offset is 0. Results are merged again, in any grouping.
    ///
    /// A large cluster writes hundreds of thousands of parts, and one process holds the last result.
    /// The default lays the notes end to end, which suits only notes of a few bytes.
    fn merge_notes(&self, parts: &[WrittenPart], _cx: &Context) -> Result<Vec<u8>> {
        Ok(parts.iter().flat_map(|part| &part.note).copied().collect())
    }

    /// Completes the output, given all its parts merged into one. Its offset is the header's size.
    fn finish(&self, _whole: &WrittenPart, _cx: &Context) -> Result<Finish> {
        Ok(Finish::default())
    }

    /// What is doubtful about the named group in a `slot`, if this [`note`](Context::note_output) of one of its
    /// files is the one that tells. The status and the report show that as soon as the file is saved.
    fn warnings_in(&self, _note: &[u8], _slot: u32, _cx: &Context) -> Result<Option<Vec<String>>> {
        Ok(None)
    }

    /// For a job whose named groups each get an output of their own.
    fn delivery(&self) -> Option<&dyn Delivery> {
        None
    }

    /// Says which input a task reads, for error messages.
    fn describe(&self, _task: TaskId, _cx: &Context) -> Option<String> {
        None
    }
}

/// A source of earlier work, and what it had then.
pub struct Listed<'a> {
    /// Another build of the job may have made it.
    pub source: &'a Source,
    /// Reads its items, in order.
    pub items: Box<dyn Fn() -> Box<dyn Iterator<Item = Result<Item>> + 'a> + Sync + 'a>,
}

/// Numbers a job's tasks from 0. There are gaps only where nodes list the [`Source`]s.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
pub struct TaskId(pub u64);

/// Numbers a job's shuffles from 0. [`Job::map`] feeds the first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stage(pub u8);

impl Stage {
    /// The stage that map tasks feed.
    pub const FIRST: Self = Self(0);

    /// The stage that this one feeds.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The stage that feeds this one, unless map tasks do.
    pub fn previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }
}
