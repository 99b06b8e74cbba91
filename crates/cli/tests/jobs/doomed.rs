//! Fails in the same way each time, as long as a file in the working folder names that way.

use std::{io::Write, path::Path, path::PathBuf, process::ExitCode};

use anyhow::ensure;
use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

/// More than a link of the control tree takes, or the pipe from a node to its host.
const HUGE_BYTES: usize = 257 << 20;

const TASKS: u8 = 40;

#[derive(Clone, Parser)]
struct Doomed {
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

fn is_asked(fault: &str) -> bool {
    Path::new(fault).exists()
}

impl Job for Doomed {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(TASKS.into()))
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, _: &Context) -> Result<()> {
        ensure!(!is_asked("map"), "a saved task is mapped again");
        out.emit(&[task as u8], &[])
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        while let Some(pair) = pairs.next_pair()? {
            writeln!(out, "{}", pair.key[0])?;
            // The last key is the last node's, which has to send its report to the leader.
            if pair.key[0] == TASKS - 1 {
                ensure!(!is_asked("huge-error"), "a record is wrong: {}", "x".repeat(HUGE_BYTES));
                if is_asked("huge-report") {
                    cx.count(&"x".repeat(HUGE_BYTES), 1);
                }
            }
        }
        Ok(())
    }

    fn merge_notes(&self, _: &[WrittenPart], _: &Context) -> Result<Vec<u8>> {
        ensure!(!is_asked("merge-notes"), "the notes do not add up");
        Ok(Vec::new())
    }

    fn finish(&self, _: &WrittenPart, _: &Context) -> Result<Finish> {
        assert!(!is_asked("finish"), "there is no end to it");
        // The leader dies once, and any later merging of the notes fails.
        if std::fs::rename("late-death", "merge-notes").is_ok() {
            std::process::abort();
        }
        Ok(Finish::default())
    }
}

fn main() -> ExitCode {
    let job = Doomed::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
