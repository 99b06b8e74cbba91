//! Goes key by key through long keys, some of which differ only in their last byte.

use std::{io::Write, path::PathBuf, process::ExitCode, thread, time::Duration};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

#[derive(Clone, Parser)]
struct LongKeys {
    #[arg(long)]
    key_bytes: usize,
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for LongKeys {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(60))
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let _turn = cx.hold_large_pair();
        let mut key = vec![task as u8 % 20; self.key_bytes];
        key[self.key_bytes - 1] = u8::from(task < 20);
        out.emit(&key, &[task as u8])?;
        // Enough to be worth a reducer on every thread.
        (0..100).try_for_each(|at| out.emit(&[key[0], at % 4 * 4], &[task as u8; 1000]))
    }

    /// It reads none, one or all of a key's values, and asks for the key after them.
    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, _: &Context) -> Result<()> {
        while let Some(mut values) = pairs.next_key()? {
            for _ in 0..values.key()[0] % 4 {
                write!(out, "{:?} ", values.next_value()?.map(|value| value[0]))?;
            }
            let key = values.key();
            writeln!(out, "{} {:?} {:?}", key.len(), key.first(), key.last())?;
            // So that the threads' work overlaps.
            thread::sleep(Duration::from_millis(if key.len() == 2 { 200 } else { 0 }));
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = LongKeys::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
