//! The work that no campaign can avoid, timed outside the cluster: inflating, aligning and calling.
//!
//! It inflates the files and does nothing else. Then it does the serial run on one thread unless
//! `--threads` says otherwise, and times the job's steps in that. It prints the CPU seconds as JSON.

use std::{
    fs::File,
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError},
};

use clap::Parser;
use logstep_api::{
    Context, Emit, Finish, Item, Job, Pairs, Part, Plan, Result, Setting, Source, Stage, TaskId,
    WrittenPart, parallel,
};
use logstep_engine::{ClusterOptions, JobSpec, serial};
use logstep_genomics::{Campaign, Options};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

#[derive(Parser)]
struct Args {
    reference: PathBuf,
    sheet: PathBuf,
    output: PathBuf,
    /// The files that the sheet names
    fastq: Vec<PathBuf>,
    #[command(flatten)]
    campaign: Options,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Default, Serialize)]
struct Seconds {
    inflating: f64,
    aligning: f64,
    /// Weighing each sample's reads, and genotyping.
    calling: f64,
    /// All of the map: inflating and aligning, and also parsing and packing.
    mapping: f64,
}

/// The campaign, with a stopwatch on each step.
struct Timed {
    campaign: Campaign,
    seconds: Mutex<Seconds>,
}

fn main() -> Result<()> {
    let Args { reference, sheet, output, fastq, campaign, mut cluster } = Args::parse();
    let campaign = Campaign::new(reference, sheet, campaign);
    let job = Arc::new(Timed { campaign, seconds: Mutex::default() });
    let inflate = |path| job.time(|it| &mut it.inflating, || inflate(File::open(path)?));
    parallel::each(&fastq, inflate).into_iter().collect::<Result<()>>()?;
    (cluster.serial, cluster.threads) = (true, cluster.threads.or(Some(1)));
    let state = output.with_extension("state");
    serial::run(&JobSpec {
        job: job.clone(),
        output,
        state,
        options: cluster,
        begun: std::time::SystemTime::now(),
    })?;
    println!("{}", serde_json::to_string(&job.seconds)?);
    Ok(())
}

fn inflate(file: File) -> Result<()> {
    let size = file.metadata()?.len();
    let mut reader = logstep_compressed::Reader::new(file, size)?;
    loop {
        match reader.fill()?.len() {
            0 => return Ok(()),
            bytes => reader.consume(bytes),
        }
    }
}

impl Timed {
    fn time<T>(&self, step: fn(&mut Seconds) -> &mut f64, work: impl FnOnce() -> T) -> T {
        let (start, result) = (thread_seconds(), work());
        self.add(step, thread_seconds() - start);
        result
    }

    fn add(&self, step: fn(&mut Seconds) -> &mut f64, seconds: f64) {
        *step(&mut self.seconds.lock().unwrap_or_else(PoisonError::into_inner)) += seconds;
    }
}

impl Job for Timed {
    fn settings(&self) -> Vec<Setting> {
        self.campaign.settings()
    }

    fn plan(&self) -> Result<Plan> {
        self.campaign.plan()
    }

    fn list(&self, source: &Source, add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
        self.campaign.list(source, add)
    }

    fn map(&self, task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        self.time(|it| &mut it.mapping, || self.campaign.map(task, out, cx))?;
        let nanoseconds = cx.take_counters().get("align_cpu_ns").copied().unwrap_or(0);
        self.add(|it| &mut it.aligning, nanoseconds as f64 / 1e9);
        Ok(())
    }

    fn chain(
        &self,
        stage: Stage,
        pairs: &mut Pairs,
        out: &mut dyn Emit,
        cx: &Context,
    ) -> Result<()> {
        self.time(|it| &mut it.calling, || self.campaign.chain(stage, pairs, out, cx))
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        self.time(|it| &mut it.calling, || self.campaign.reduce(pairs, out, cx))
    }

    fn header(&self, cx: &Context) -> Result<Vec<u8>> {
        self.campaign.header(cx)
    }

    fn merge_notes(&self, parts: &[WrittenPart], cx: &Context) -> Result<Vec<u8>> {
        self.campaign.merge_notes(parts, cx)
    }

    fn finish(&self, whole: &WrittenPart, cx: &Context) -> Result<Finish> {
        self.campaign.finish(whole, cx)
    }
}

fn thread_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
