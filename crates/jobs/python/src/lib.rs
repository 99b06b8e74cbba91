//! One call of the Python module's `Job.run`, as a logstep job.
//!
//! The script's functions run in Python workers on each host, forks of the script. This side
//! sees only bytes: it asks a worker to map a task or to reduce a range, and passes on what comes
//! back. The other side is in `python/logstep`. What lies between the steps is in [`script`].

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod borders;
mod note;
pub mod script;
mod watch;
mod worker;

use std::{
    io::Write,
    path::{Path, PathBuf},
    thread,
};

use logstep_api::{
    Context, Emit, Finish, Job, Pairs, Part, Place, Plan, Result, Setting, TaskId, Watching,
    WrittenPart,
};
use xxhash_rust::xxh3::xxh3_128;

use self::{
    note::Note,
    watch::Watch,
    worker::{Request, Workers},
};

/// The digest of this job's code. The Python module makes that of its own.
pub const DIGEST: &str = env!("DIGEST");

const UNDONE: &str = "undone";

/// The state folder of the step that a script worked on last, if `state` is a script's. Otherwise
/// `state` itself. With `overwrite`, that need not be the step with the highest number.
pub fn latest_step(state: &Path) -> PathBuf {
    let steps = (1..).map(|step| state.join(format!("step-{step}.state")));
    let date = |step: &PathBuf| {
        let folder = step.join("log").metadata().or_else(|_| step.metadata());
        folder.and_then(|it| it.modified()).ok()
    };
    let mut begun = Vec::new();
    for step in steps {
        match logstep_io::fs::try_is_dir(&step) {
            Ok(true) => begun.push(step),
            Ok(false) => break,
            // It may be the latest. Whoever reads it meets the error.
            Err(_) => return step,
        }
    }
    begun.into_iter().max_by_key(date).unwrap_or_else(|| state.to_owned())
}

/// Whether the unfinished script of the `step` with this state folder has kept an earlier environment,
/// or the steps that it is doing again.
pub fn has_kept_earlier(step: &Path) -> std::io::Result<bool> {
    let mut has_kept = logstep_io::fs::try_is_dir(step.with_file_name("superseded"))?;
    for entry in records_of_runs(step.parent().unwrap_or(step))?.read_dir()? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if let [run, _, "environment"] = Vec::from_iter(name.split('.'))[..] {
            has_kept |=
                !logstep_io::fs::try_exists(path.with_file_name(format!("{run}.finished")))?;
        }
    }
    Ok(has_kept)
}

/// Tells the next launch of a script that it may go back to an environment which has been replaced.
pub fn note_undo(state: &Path) -> std::io::Result<()> {
    std::fs::write(records_of_runs(state)?.join(UNDONE), "")
}

/// Whether that note is there. The next run that discards work removes it.
fn has_been_undone(state: &Path) -> std::io::Result<bool> {
    logstep_io::fs::try_exists(records_of_runs(state)?.join(UNDONE))
}

/// As `folder_in` of `_runs.py`.
fn records_of_runs(state: &Path) -> std::io::Result<PathBuf> {
    let is_old = logstep_io::fs::try_exists(state.join("runs"))?;
    Ok(state.join(if is_old { "runs" } else { "script" }))
}

/// The output of the script whose state folder this is, if that has been put in place.
pub fn published_output(state: &Path) -> Option<PathBuf> {
    state.join("published").read_link().ok()
}

/// What the Python module says about a step.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct Options {
    /// The abstract socket on which this host's workers are found
    #[arg(long)]
    workers: String,
    /// The number of tasks
    #[arg(long)]
    tasks: u64,
    /// NAME=DIGEST of something that the work depends on. Names that start with `reduce` are the reducer's
    #[arg(long)]
    setting: Vec<String>,
    /// The digest of the Python module
    #[arg(long)]
    module: String,
    #[command(flatten)]
    watch: watch::Options,
}

/// Maps and reduces with a script's functions.
pub struct Step {
    options: Options,
    workers: Workers,
    state: PathBuf,
}

impl Step {
    /// With this `state` folder. Connects to no worker before the first call.
    pub fn new(options: Options, state: PathBuf) -> Self {
        let workers = Workers::new(&options.workers, Watch::new(options.watch.clone(), &state));
        Self { options, workers, state }
    }
}

impl Job for Step {
    fn settings(&self) -> Vec<Setting> {
        let named = self.options.setting.iter().filter_map(|setting| setting.rsplit_once('='));
        let setting = |(name, digest): (&str, &str)| {
            let setting = Setting::new(name, digest);
            if name.starts_with("reduce") { setting.for_last_reduce() } else { setting }
        };
        let builds = [
            Setting::maker("python", DIGEST),
            Setting::maker("Python module", &self.options.module),
        ];
        named.map(setting).chain(builds).collect()
    }

    fn has_side_effects(&self) -> bool {
        true
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(self.options.tasks))
    }

    fn input_options(&self) -> Vec<Setting> {
        vec![Setting::new("unwatched", self.options.watch.user.unwatched.to_string())]
    }

    /// The script freezes the environment for all its steps. It also compares the files of those that
    /// are finished, as it comes to each.
    fn watching(&self) -> Option<Watching> {
        let is_watched = !self.options.watch.user.unwatched;
        Some(Watching { is_watched, ..Watching::default() })
    }

    fn place_of(&self, path: &Path) -> Place {
        self.workers.watch.folders().map_or(Place::Shared, |folders| folders.place_of(path))
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        self.workers.call(Request::Map { task }, cx, |_, replies| {
            replies.each(|key, values| out.emit(key, values)).map(drop)
        })
    }

    /// A part is a row of records, one for each key: a length, a checksum, and a pickle.
    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let mut note = Note::default();
        let first = pairs.next_pair()?.map(|it| (it.key.to_vec(), it.value.to_vec()));
        let Some((key, value)) = first else {
            out.note = note.encode()?;
            return Ok(());
        };
        self.workers.call(Request::Reduce { first_key: &key }, cx, |requests, replies| {
            // The worker answers while it is being fed, so each direction needs a thread.
            thread::scope(|scope| {
                let feeder = scope.spawn(|| requests.feed((&key, &value), pairs));
                let received = replies.each(|key, record| {
                    cx.note_progress();
                    cx.stint().inspect(|stint| stint.note_reading());
                    let checksum = crc32fast::hash(record);
                    note.borders.add(key, 8 + record.len() as u64, checksum);
                    note.content = note.content.wrapping_add(xxh3_128(record));
                    out.write_all(&(record.len() as u32).to_le_bytes())?;
                    out.write_all(&checksum.to_le_bytes())?;
                    Ok(out.write_all(record)?)
                });
                let fed = feeder.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                fed.and(received).map(|pairs| note.pairs = Some(pairs))
            })
        })?;
        out.note = note.encode()?;
        Ok(())
    }

    fn merge_notes(&self, parts: &[WrittenPart], _: &Context) -> Result<Vec<u8>> {
        let mut whole = Note::default();
        for part in parts {
            whole.append(Note::decode(&part.note)?);
        }
        whole.encode()
    }

    fn finish(&self, whole: &WrittenPart, _: &Context) -> Result<Finish> {
        script::FirstVersions::check_step(&self.state)?;
        let Note { borders, content, pairs } = Note::decode(&whole.note)?;
        let settings = self.settings().into_iter().map(|it| (it.name, it.value.into()));
        let places = borders.of_tasks();
        let index = serde_json::json!({
            "settings": settings.collect::<serde_json::Map<_, _>>(),
            "content": format!("{content:032x}"),
            "pairs": pairs,
            "task_starts": Vec::from_iter(places[..places.len() - 1].iter().map(|it| it.offset)),
            "task_sums": Vec::from_iter(places.windows(2).map(|it| it[1].sum.wrapping_sub(it[0].sum))),
        });
        let files = vec![("index.json".to_owned(), serde_json::to_vec(&index)?)];
        Ok(Finish { files, ..Finish::default() })
    }
}
