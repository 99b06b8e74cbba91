//! Counts its tasks, which are too slow to be batched.

use std::{io::Write, path::PathBuf, process::ExitCode, thread, time::Duration};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

#[derive(Clone, Parser)]
struct Counting {
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for Counting {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(100))
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        thread::sleep(Duration::from_millis(100));
        cx.count("tasks", 1);
        out.emit(&[task as u8], &[])
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, _: &Context) -> Result<()> {
        while let Some(pair) = pairs.next_pair()? {
            writeln!(out, "{}", pair.key[0])?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = Counting::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
