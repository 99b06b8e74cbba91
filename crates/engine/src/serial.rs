//! The reference run (`--serial`): the job's output, computed in the simplest way.
//!
//! One process keeps pairs in a vector and sorts it. It shares no code with the shuffle, the runs
//! or the commit log, so that agreeing with it means something. It has no memory budget: it holds
//! the pairs of a few groups at a time, and all pairs of the last stage.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it is never simulated")]

mod deliveries;
mod heap;
mod named_outputs;
mod saved_outputs;
mod sources;

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::symlink,
    path::{self, Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::{Context as _, Result};
use heap::Heap;
use logstep_api::{
    Attempt, Checksum, Context, FileStamp, Input, Job, Layout, NodeContext, Pairs, Part, Piece,
    Plan, Stage, TaskId, WrittenPart, parallel,
};
use logstep_host::allocator;
use logstep_inputs::{
    names::{Frozen, file::Reader, put_back},
    receipts, used,
};
use logstep_io::{fs::FileKind, sync::Mutex};
use logstep_launcher::resources::Resources;
use logstep_node::attempt;
use logstep_output::{
    self as output,
    access::{Destination, Links},
    checksums::LIST,
    linked::Linker,
    replaced::{self, Tag, Term},
};
use logstep_planning::{self as planning, safeguards};
use logstep_protocol::{message::orders::Parcel, shape::Shape};
use logstep_state::{
    JobSpec,
    files::{self, rename},
    ownership, panics,
    slots::Slots,
    warn,
};
use logstep_store::{ranges::RangeSet, storage::sync_dir, sum::Sum};
use named_outputs::Appended;

use logstep_protocol::saved::intake::Reading;

/// The context of an error for which a call into the job is to blame.
#[derive(Debug)]
pub struct FailedCall(String);

impl std::fmt::Display for FailedCall {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// Runs a job in this process, and commits its output.
pub fn run(spec: &JobSpec) -> Result<()> {
    let JobSpec { job, output, .. } = spec;
    let replaces = has_old_output(spec)?;
    let (frozen, looked) = Frozen::look(&**job);
    let mut plan = panics::catch("plan", || job.plan())?;
    looked?;
    if plan.sources.is_empty() {
        frozen.check_are_among(&plan.inputs)?;
    }
    frozen.warn();
    put_back::check(spec, &frozen)?;
    job.use_names(Arc::new(Reader::in_memory(frozen.bytes)?));
    if replaces {
        let shared = plan.shared.iter().map(|it| Input::of_all_tasks(&it.to_string_lossy(), ""));
        let inputs: Vec<_> = plan.inputs.iter().cloned().chain(shared).collect();
        safeguards::check_none_lies_in(output, &**job, &inputs, &plan)?;
        warn(&[format!("--overwrite replaces {}", output.display())]);
    }
    let slots = Slots::assign(&mut plan, &Slots::default())?;
    planning::check_after_finished_job(spec, &plan)?;
    planning::check_beside_unfinished_job(spec, &plan)?;
    let former_names = planning::deliveries::admit_serial(spec, &slots)?;
    let name = format!("{}{:016x}", replaced::serial_prefix_of(output), fastrand::u64(..));
    let scratch = output.with_file_name(name);
    ownership::claim(&scratch)?;
    planning::work_access::inherit_from_output(output, &scratch)
        .inspect_err(|_| _ = fs::remove_dir(&scratch))?;

    let (staging, tag) = (scratch.join("output"), Tag::random());
    let done = Serial::new(spec, &former_names, plan, &slots, &scratch).and_then(|serial| {
        used::Table::of(spec, None).into_iter().for_each(|it| serial.node.set_use_table(it));
        let (warnings, summary) = serial.write(&staging)?;
        let cx = Context::new(serial.node.clone());
        deliveries::deliver(
            spec,
            serial.parcels.lock().values(),
            &former_names,
            (&scratch, &staging),
            tag,
            &cx,
        )?;
        commit(spec, &staging, &tag.beside(output))?;
        warn(&warnings);
        if let Some(summary) = summary.filter(|_| !spec.options.quiet) {
            logstep_api::print_line(&format!("logstep: {summary}"));
        }
        Ok(())
    });
    if let Err(error) = &done
        && matches!(spec.state.try_exists(), Ok(true))
    {
        output::delivery::imprints::take_for(error, &spec.state);
    }
    for own in ["output", "shared", "created", "attempts"].map(|name| scratch.join(name)) {
        let _ = fs::remove_dir_all(own);
    }
    let _ = fs::remove_dir(&scratch);
    done.map(|()| replaced::review(&**job, output, &scratch, Term { since: None, last: tag }))
}

/// With no log to tell its own output from another's, `--overwrite` replaces that of any job of its kind.
fn has_old_output(JobSpec { job, output, options, .. }: &JobSpec) -> Result<bool> {
    let kind = |path: &Path| {
        let found =
            files::describe(path).with_context(|| format!("cannot read {}", path.display()));
        found.map(|it| it.map(|it| it.kind))
    };
    let is_an_output = kind(output)? == Some(FileKind::Folder)
        && kind(&output.join(LIST))? == Some(FileKind::File);
    match options.overwrite && is_an_output {
        true => replaced::check_is_its_kind(&**job, output)
            .and_then(|()| output::check_has_only_its_own(output))
            .map(|()| true),
        false => output::check_output_is_free(output).map(|()| false),
    }
}

/// Where the last version of the `output` lies. A run that was killed between its two renames has put it aside.
fn last_version(output: &Path) -> Result<PathBuf> {
    let changed = |path: &Path| {
        let found =
            files::describe(path).with_context(|| format!("cannot read {}", path.display()));
        found.map(|found| found.map(|it| it.identity.1))
    };
    let mut last = (changed(output)?, output.to_owned());
    for kept in if last.0.is_none() { replaced::kept_beside(output)? } else { Vec::new() } {
        last = last.max((changed(&kept)?, kept));
    }
    Ok(last.1)
}

/// Renames `staging` to the output, and any old output to `trash`.
fn commit(spec: &JobSpec, staging: &Path, trash: &Path) -> Result<()> {
    let (output, replaces) = (&spec.output, has_old_output(spec)?);
    Destination::open(&last_version(output)?)?.admit(
        staging,
        Links::MayBePublished,
        Some((&*spec.job, &staging.with_file_name("attempts"))),
    )?;
    let swap = || {
        sync_dir(staging)?;
        if replaces {
            rename(output, trash)?;
        }
        rename(staging, output)?;
        output::sync_rename(output)
    };
    let swapped = swap().with_context(|| format!("cannot create {}", output.display()));
    swapped.map_err(|error| match rename(trash, output) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
            error.context(format!("the old output is kept in {}", trash.display()))
        }
        _ => error,
    })
}

type SharedList<T> = Arc<Mutex<Vec<T>>>;

struct Serial<'a> {
    job: &'a dyn Job,
    linker: Arc<Linker>,
    plan: Plan,
    shape: Shape,
    tasks: RangeSet,
    node: Arc<NodeContext>,
    threads: usize,
    /// What the groups have appended to files of the output, by name.
    appended: SharedList<(String, Vec<u8>)>,
    /// The files that they have made whole, each with its name, its sum and where it lies.
    created: SharedList<(String, Sum, PathBuf)>,
    /// Whether any of those is from an attempt's own folder.
    has_tasks_files: AtomicBool,
    /// Has a subfolder for each call that makes such files.
    workshop: PathBuf,
    /// The files of each group that has a name.
    parcels: Mutex<BTreeMap<u64, Parcel>>,
    /// What the tasks have read.
    readings: Mutex<Vec<Reading>>,
}

impl<'a> Serial<'a> {
    fn new(
        JobSpec { job, output, options, .. }: &'a JobSpec,
        former_names: &[[String; 2]],
        mut plan: Plan,
        slots: &Slots,
        scratch: &Path,
    ) -> Result<Self> {
        let job = job.as_ref();
        let shared = scratch.join("shared");
        fs::create_dir_all(&shared)
            .with_context(|| format!("cannot create {}", shared.display()))?;
        for (name, file) in planning::name_shared_files(&plan)? {
            FileStamp::of(file)?;
            if let Some(checksum) = plan.checksums.get(file) {
                checksum.check(Checksum::crc32_of(file)?, file)?;
            }
            symlink(path::absolute(file)?, shared.join(name)).with_context(|| {
                format!("cannot link {} into {}", file.display(), shared.display())
            })?;
        }
        let memory = options.memory.unwrap_or(16 << 30);
        let threads =
            options.threads.unwrap_or_else(|| Resources::of_this_machine().serial_threads()).into();
        allocator::tune(memory, threads);
        let data = std::mem::take(&mut plan.data);
        let node = NodeContext::new(data, shared, threads, memory);
        let attempts = path::absolute(scratch.join("attempts"))?;
        node.set_attempts_dir(move || attempts.clone());
        node.set_trust(options.trust());
        node.set_places(slots.places());
        let parcel = |(slot, name): (u64, &str)| {
            (slot, Parcel { slot: slot as u32, name: name.to_owned(), ..Parcel::default() })
        };
        let tasks = sources::list_all(job, &mut plan, &node)?;
        Ok(Self {
            job,
            linker: Arc::new(Linker::new(output, former_names)),
            shape: Shape::of(&plan)?,
            tasks,
            plan,
            node,
            threads,
            appended: Arc::default(),
            created: Arc::default(),
            has_tasks_files: false.into(),
            workshop: scratch.join("created"),
            parcels: Mutex::new(slots.names().into_iter().map(parcel).collect()),
            readings: Mutex::default(),
        })
    }

    /// Fills `staging`, and returns the job's warnings and its summary.
    fn write(&self, staging: &Path) -> Result<(Vec<String>, Option<String>)> {
        let pairs = self.last_stage()?;
        let cx = Context::new(self.node.clone());
        receipts::audit::at_once(self.job, cx.trust(), std::mem::take(&mut self.readings.lock()))?;
        let (name, header) = match &self.plan.layout {
            Layout::Parts => ("part-00000", Vec::new()),
            Layout::Joined(name) => (name.as_str(), self.job.header(&cx)?),
        };
        let (file, note, outputs, list) = attempt::retry(&cx, || {
            // An earlier attempt may have left files.
            let _ = fs::remove_dir_all(staging);
            fs::create_dir(staging)
                .with_context(|| format!("cannot create {}", staging.display()))?;
            let (outputs, list) = named_outputs::below(staging, &self.linker);
            let cx = cx.with_outputs(outputs.clone());
            let mut file = cx.create_output(name)?;
            file.write_all(&header)?;
            let mut part = Part::new(&mut file);
            let has_only_files = pairs.is_empty() && self.has_tasks_files.load(Relaxed);
            let attempt = Attempt::begin(&cx);
            panics::catch("reduce", || match has_only_files {
                true => self.job.reduce_nothing(&mut part, &cx),
                false => self.job.reduce(&mut Pairs::new(&mut pairs.reader()), &mut part, &cx),
            })?;
            attempt.create_files()?;
            let note = part.note;
            Ok((file, note, outputs, list))
        })
        .context(FailedCall("the reducer failed".into()))?;

        let offset = header.len() as u64;
        let whole = WrittenPart { offset, bytes: file.bytes_written() - offset, note };
        file.finish()?;
        let path = staging.join(name);
        let read = move |stretch: std::ops::Range<u64>| -> Result<Vec<u8>> {
            let (mut joined, mut bytes) = (fs::File::open(&path)?, Vec::new());
            joined.seek(SeekFrom::Start(offset + stretch.start))?;
            joined.take(stretch.end - stretch.start).read_to_end(&mut bytes)?;
            Ok(bytes)
        };
        let finish = self.job.finish(&whole, &cx.with_parts(Arc::new(read)))?;
        if !finish.trailer.is_empty() {
            // The file had to be complete, for the job to read it.
            let mut file = fs::File::options().append(true).open(staging.join(name))?;
            file.write_all(&finish.trailer).and_then(|()| file.sync_all())?;
            let add_trailer = |sum: &mut Sum| *sum = sum.followed_by(Sum::of(&finish.trailer));
            list.lock().0.entry(name.to_owned()).and_modify(add_trailer);
        }
        outputs.check_finished()?;
        let write = |name: &str, bytes: &[u8]| {
            let mut file = cx.with_outputs(outputs.clone()).create_output(name)?;
            file.write_all(bytes)?;
            file.finish()
        };
        self.appended.lock().iter().try_for_each(|(name, bytes)| write(name, bytes))?;
        for (name, sum, path) in self.created.lock().iter() {
            // An empty file makes sure of the name and of its folders, and is then replaced.
            write(name, &[])?;
            let place = staging.join(name);
            rename(path, &place)
                .and_then(|()| sync_dir(place.parent().unwrap_or(staging)))
                .with_context(|| format!("cannot create {}", place.display()))?;
            list.lock().0.insert(name.clone(), *sum);
        }
        let mut joined = fs::File::open(staging.join(name))?;
        if !finish.shards.is_empty() {
            list.lock().0.remove(name);
            fs::remove_file(staging.join(name))?;
        }
        // These are counted apart, since one may have that file's name.
        let (outputs, shards) = named_outputs::below(staging, &self.linker);
        for (shard, pieces) in &finish.shards {
            let mut file = cx.with_outputs(outputs.clone()).create_output(shard)?;
            for piece in pieces {
                match piece {
                    Piece::Bytes(bytes) => file.write_all(bytes)?,
                    Piece::Stretch(stretch) => {
                        joined.seek(SeekFrom::Start(offset + stretch.start))?;
                        io::copy(&mut (&joined).take(stretch.end - stretch.start), &mut file)?;
                    }
                }
            }
            file.finish()?;
        }
        drop(joined);
        // These may be the shards' indexes, and tools distrust one that is older than its data.
        finish.files.iter().try_for_each(|(name, bytes)| write(name, bytes))?;
        list.lock().0.append(&mut shards.lock().0);
        let list = list.lock().encode();
        write(LIST, &list)?;
        Ok((finish.warnings, finish.summary))
    }

    /// All pairs of the last stage, sorted.
    fn last_stage(&self) -> Result<Heap> {
        if self.shape.is_last(Stage::FIRST) {
            return Ok(Heap::sorted(self.each(&self.tasks, |task| self.map(task))?));
        }
        let groups = self.shape.groups(Stage::FIRST).len();
        // Threads take whole groups if there are enough, and otherwise the tasks of one.
        let chained = if groups >= self.threads as u64 {
            self.each(&(0..groups).into(), |group| {
                let tasks = self.tasks_of(group);
                let mapped = tasks.iter().map(|task| self.map(task));
                self.chain_alone(group, mapped.collect::<Result<_>>()?)
            })?
        } else {
            let chain = |group| {
                let mapped = self.each(&self.tasks_of(group), |task| self.map(task))?;
                self.chain_alone(group, mapped)
            };
            (0..groups).map(chain).collect::<Result<_>>()?
        };
        let is_between = |&stage: &_| !self.shape.has_groups(stage) && !self.shape.is_last(stage);
        let mut middle = self.shape.stages().filter(is_between);
        middle.try_fold(Heap::sorted(chained), |pairs, stage| {
            Ok(Heap::sorted(vec![self.chain(stage, 0, &pairs)?]))
        })
    }

    /// Takes a group's `mapped` pairs through the stages that reduce it by itself.
    fn chain_alone(&self, group: u64, mapped: Vec<Heap>) -> Result<Heap> {
        let first = self.chain(Stage::FIRST, group, &Heap::sorted(mapped))?;
        let mut later = self.shape.stages().skip(1).filter(|&stage| self.shape.has_groups(stage));
        later.try_fold(first, |pairs, stage| self.chain(stage, group, &Heap::sorted(vec![pairs])))
    }

    fn tasks_of(&self, group: u64) -> RangeSet {
        RangeSet::from(self.shape.tasks_of(group..group + 1)).within(&self.tasks)
    }

    fn map(&self, task: u64) -> Result<Heap> {
        let cx = Context::new(self.node.clone());
        let map_and_combine = |cx: &Context| {
            let mut mapped = Heap::for_task(task);
            let result = panics::catch("map", || self.job.map(TaskId(task), &mut mapped, cx));
            let receipts = cx.take_receipts().into_iter();
            result?;
            let reading = |(file, receipt)| Reading { file, receipt, tasks: task.into() };
            self.readings.lock().extend(receipts.map(reading));
            if !self.plan.combine || mapped.is_empty() {
                return Ok(mapped);
            }
            let (mapped, mut combined) = (Heap::sorted(vec![mapped]), Heap::for_task(task));
            let cx = &cx.combining(TaskId(task));
            panics::catch("combine", || {
                self.job.combine(&mut Pairs::new(&mut mapped.reader()), &mut combined, cx)
            })?;
            Ok(combined)
        };
        attempt::retry(&cx, || self.with_folders(&cx, || map_and_combine(&cx)))
            .with_context(|| FailedCall(attempt::task_failed(self.job, TaskId(task), &cx)))
    }

    /// Makes one attempt at some `work`, and keeps the files that it leaves in its folder.
    fn with_folders<T>(&self, cx: &Context, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let folder = self.workshop.join(format!("{:016x}", fastrand::u64(..)));
        let (outputs, created) = named_outputs::below(&folder, &self.linker);
        let keeping = cx.with_outputs(outputs);
        let attempt = Attempt::begin(&keeping);
        let done = work()?;
        attempt.create_files()?;
        for (name, sum) in std::mem::take(&mut created.lock().0) {
            self.has_tasks_files.store(true, Relaxed);
            self.created.lock().push((name.clone(), sum, folder.join(name)));
        }
        Ok(done)
    }

    fn chain(&self, stage: Stage, group: u64, pairs: &Heap) -> Result<Heap> {
        let saved = Arc::new(saved_outputs::SoFar::of(self));
        let cx = Context::new(self.node.clone()).with_saved_outputs(saved);
        attempt::retry(&cx, || {
            let (mut chained, files) = (Heap::for_group(group), Arc::<Appended>::default());
            let folder = self.workshop.join(format!("{:016x}", fastrand::u64(..)));
            let (outputs, created) = named_outputs::below(&folder, &self.linker);
            let cx = match self.shape.may_append(stage) {
                true => cx.with_append_sink(files.clone()).with_outputs(outputs.clone()),
                false => cx.clone(),
            };
            if !pairs.is_empty() {
                let mut reader = pairs.reader();
                let chain =
                    || self.job.chain(stage, &mut Pairs::new(&mut reader), &mut chained, &cx);
                self.with_folders(&cx, || {
                    panics::catch("chain", chain).and_then(|()| outputs.check_finished())
                })?;
            }
            let ((appended, notes), created) =
                (files.take(), std::mem::take(&mut created.lock().0));
            if let Some(parcel) =
                self.parcels.lock().get_mut(&group).filter(|_| self.job.delivery().is_some())
            {
                parcel
                    .files
                    .extend(appended.iter().map(|(name, bytes)| (name.clone(), Sum::of(bytes))));
                parcel.files.extend(created.clone());
                parcel.notes.extend(notes.into_values());
            }
            let located = |(name, sum): (String, _)| (name.clone(), sum, folder.join(name));
            self.created.lock().extend(created.into_iter().map(located));
            self.appended.lock().extend(appended);
            Ok(chained)
        })
        .with_context(|| FailedCall(format!("the reducer of group {group} failed")))
    }

    /// Does `work` for each number, on all threads, until one fails.
    fn each(
        &self,
        numbers: &RangeSet,
        work: impl Fn(u64) -> Result<Heap> + Sync,
    ) -> Result<Vec<Heap>> {
        let (numbers, failure) = (Mutex::new(numbers.iter()), Mutex::new(None));
        let next = || numbers.lock().next().filter(|_| failure.lock().is_none());
        let worker = || {
            let mut all = Heap::default();
            while let Some(number) = next() {
                match work(number) {
                    Ok(pairs) => all.append(pairs),
                    Err(error) => {
                        failure.lock().get_or_insert(error);
                    }
                }
            }
            all
        };
        let heaps = parallel::each(0..self.threads, |_| worker());
        failure.into_inner().map_or(Ok(heaps), Err)
    }
}
