//! One call of the Python module's `Job.run`, as a logstep job.
//!
//! The script's functions run in Python workers on each host, which outlive the step. This side
//! sees only bytes: it asks a worker to map a task or to reduce a range, and passes on what comes
//! back. The other side is in `python/logstep`.

mod borders;
mod worker;

use std::{
    io::Write,
    path::{Path, PathBuf},
    thread,
};

use logstep_api::{
    Context, Emit, Finish, Job, Pairs, Part, Plan, Result, Setting, TaskId, WrittenPart,
};

use self::{
    borders::Borders,
    worker::{Request, Workers},
};

/// The digest of this job's code. The Python module makes that of its own.
pub const DIGEST: &str = env!("DIGEST");

/// The state folder of a script's latest step, if `state` is a script's. Otherwise `state` itself.
pub fn latest_step(state: &Path) -> PathBuf {
    let steps = (1..).map(|step| state.join(format!("step-{step}.state")));
    steps.take_while(|step| step.is_dir()).last().unwrap_or_else(|| state.to_owned())
}

/// What the Python module says about a step.
#[derive(clap::Args, Clone, Debug)]
pub struct Options {
    /// The abstract socket on which this host's workers are found
    #[arg(long)]
    workers: String,
    /// Where a worker finds the step's functions and data
    #[arg(long)]
    payload: String,
    /// The number of tasks
    #[arg(long)]
    tasks: u64,
    /// NAME=DIGEST of something that the map's work depends on
    #[arg(long)]
    setting: Vec<String>,
    /// The digest of the reducer
    #[arg(long)]
    reduce: String,
    /// The digest of the Python module
    #[arg(long)]
    module: String,
}

/// Maps and reduces with a script's functions.
pub struct Step {
    options: Options,
    workers: Workers,
}

impl Step {
    /// Connects to no worker before the first call.
    pub fn new(options: Options) -> Self {
        Self { workers: Workers::new(&options.workers, &options.payload), options }
    }
}

impl Job for Step {
    fn settings(&self) -> Vec<Setting> {
        let named = self.options.setting.iter().filter_map(|setting| setting.split_once('='));
        let reduce = Setting::new("reduce", &self.options.reduce).for_last_reduce();
        let builds = [
            Setting::build("python", DIGEST),
            Setting::build("Python module", &self.options.module),
        ];
        named
            .map(|(name, digest)| Setting::new(name, digest))
            .chain([reduce])
            .chain(builds)
            .collect()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(self.options.tasks))
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        self.workers.call(Request::Map { task }, cx, |_, replies| {
            replies.each(|key, values| out.emit(key, values))
        })
    }

    /// A part is a row of records, one for each key: a length, a checksum, and a pickle.
    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let mut borders = Borders::default();
        self.workers.call(Request::Reduce, cx, |requests, replies| {
            // The worker answers while it is being fed, so each direction needs a thread.
            thread::scope(|scope| {
                let feeder = scope.spawn(|| requests.feed(pairs));
                let received = replies.each(|key, record| {
                    borders.add(key, 8 + record.len() as u64);
                    out.write_all(&(record.len() as u32).to_le_bytes())?;
                    out.write_all(&crc32fast::hash(record).to_le_bytes())?;
                    Ok(out.write_all(record)?)
                });
                feeder.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).and(received)
            })
        })?;
        out.note = postcard::to_stdvec(&borders.thinned())?;
        Ok(())
    }

    fn merge_notes(&self, parts: &[WrittenPart], _: &Context) -> Result<Vec<u8>> {
        let mut borders = Borders::default();
        for part in parts {
            borders.append(postcard::from_bytes(&part.note)?);
        }
        Ok(postcard::to_stdvec(&borders.thinned())?)
    }

    fn finish(&self, whole: &WrittenPart, _: &Context) -> Result<Finish> {
        let borders: Borders = postcard::from_bytes(&whole.note)?;
        let settings = self.settings().into_iter().map(|it| (it.name, it.value.into()));
        let index = serde_json::json!({
            "settings": settings.collect::<serde_json::Map<_, _>>(),
            "task_starts": borders.task_starts(),
        });
        let files = vec![("index.json".to_owned(), serde_json::to_vec(&index)?)];
        Ok(Finish { files, ..Finish::default() })
    }
}
