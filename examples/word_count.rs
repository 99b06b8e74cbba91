//! Counts words: a job of your own, with all of logstep's cluster options.
//!
//!     cargo run --release --example word_count -- --nodes 4 --output counts README.md LICENSE

use std::{fs, io::Write, path::PathBuf, process::ExitCode};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

#[derive(Clone, Parser)]
struct WordCount {
    files: Vec<PathBuf>,
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for WordCount {
    fn settings(&self) -> Vec<Setting> {
        vec![Setting::new("job", "word count")]
    }

    fn plan(&self) -> Result<Plan> {
        let mut plan = Plan::new(self.files.len() as u64);
        for (task, file) in (0..).zip(&self.files) {
            plan.inputs.push(Input::file(file, FileStamp::of(file)?, task..task + 1));
        }
        Ok(plan)
    }

    fn map(&self, task: TaskId, out: &mut dyn Emit, _: &Context) -> Result<()> {
        let text = fs::read_to_string(&self.files[task.0 as usize])?;
        text.split_whitespace().try_for_each(|word| out.emit(word.as_bytes(), &[]))
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, _: &Context) -> Result<()> {
        while let Some(mut word) = pairs.next_key()? {
            let mut count = 0u64;
            while word.next_value()?.is_some() {
                count += 1;
            }
            out.write_all(word.key())?;
            writeln!(out, "\t{count}")?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = WordCount::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
