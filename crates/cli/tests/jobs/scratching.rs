//! Takes its scratch folder's path, leaves a file `ran`, and waits for a file `go`. It then writes in that
//! folder, has a shell do so too, and leaves a file `written`.

use std::{
    fs,
    path::PathBuf,
    process::{Command, ExitCode},
    thread,
    time::Duration,
};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

#[derive(Clone, Parser)]
struct Scratching {
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for Scratching {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(1))
    }

    fn map(&self, _: TaskId, _: &mut dyn Emit, cx: &Context) -> Result<()> {
        let folder = cx.scratch_dir();
        fs::write("ran", "")?;
        while !fs::exists("go")? {
            thread::sleep(Duration::from_millis(20));
        }
        fs::create_dir_all(folder)?;
        fs::write(folder.join("own"), "genotype\n")?;
        Command::new("sh").args(["-c", "echo genotype >\"$0\"/shells"]).arg(folder).status()?;
        Ok(fs::write("written", "")?)
    }

    fn reduce(&self, _: &mut Pairs, _: &mut Part, _: &Context) -> Result<()> {
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = Scratching::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
