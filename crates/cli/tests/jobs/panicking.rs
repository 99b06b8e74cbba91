//! Panics in the call that a file in the working folder names. A file that ends in `-once` is used up.

use std::{fs, io::Write, path::PathBuf, process::ExitCode, thread};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

#[derive(Clone, Parser)]
struct Panicking {
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

fn panic_if_asked(call: &str) {
    let asked = fs::remove_file(format!("{call}-once")).is_ok() || fs::metadata(call).is_ok();
    assert!(!asked, "{call} was told to");
}

impl Job for Panicking {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        panic_if_asked("plan");
        Ok(Plan::new(20))
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, _: &Context) -> Result<()> {
        out.emit(&[task as u8], &[])?;
        if task == 7 {
            eprintln!("this is task 7");
            panic_if_asked("map");
            thread::scope(|scope| _ = scope.spawn(|| panic_if_asked("thread")));
        }
        Ok(())
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, _: &Context) -> Result<()> {
        while let Some(pair) = pairs.next_pair()? {
            writeln!(out, "{}", pair.key[0])?;
        }
        panic_if_asked("reduce");
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = Panicking::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
