//! Ten million tasks that do next to nothing, to show what a task costs the engine.
//!
//!     cargo run --release --example tiny_tasks -- --nodes 256 --output tally
//!
//! Each task emits its own number. The output has a line `FIRST<TAB>LAST` for each stretch of
//! consecutive numbers within a block of a thousand. So it reads `0 999`, `1000 1999` and so on
//! only if every task counted exactly once: a lost or repeated one would break its stretch in two.

use std::{io::Write, path::PathBuf, process::ExitCode};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

const BLOCK: u64 = 1000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 10_000_000)]
    tasks: u64,
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

struct TinyTasks(u64);

impl Job for TinyTasks {
    fn settings(&self) -> Vec<Setting> {
        vec![Setting::new("--tasks", self.0)]
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(self.0))
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, _: &Context) -> Result<()> {
        out.emit(&(task / BLOCK).to_be_bytes(), &task.to_le_bytes())
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, _: &Context) -> Result<()> {
        while let Some(mut block) = pairs.next_key()? {
            let mut tasks = Vec::new();
            while let Some(value) = block.next_value()? {
                tasks.push(u64::from_le_bytes(value.try_into()?));
            }
            // A key's values come in the order of their tasks.
            for stretch in tasks.chunk_by(|task, next| task + 1 == *next) {
                writeln!(out, "{}\t{}", stretch[0], stretch[stretch.len() - 1])?;
            }
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    logstep_engine::run(TinyTasks(args.tasks), &args.output, &args.cluster)
}
