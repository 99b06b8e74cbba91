//! Every call leaves files in its own folder, in a job of two stages. Some of its keys sort after those of the files,
//! and its reducer leaves values unread.

use std::{fs, io::Write, path::PathBuf, process::ExitCode};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

#[derive(Clone, Parser)]
struct LeavingFiles {
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for LeavingFiles {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan { stages: 2, combine: true, groups: vec![0, 20], ..Plan::new(40) })
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let draft = cx.temp_dir()?.join("draft");
        fs::File::create_new(&draft)?.write_all(&vec![task as u8; task as usize * 10_000])?;
        fs::copy(draft, cx.out_dir()?.join(format!("mapped-{task}")))?;
        out.emit(&[task as u8], b"low")?;
        out.emit(&[0xff, 0xff, 0xff, task as u8], b"high")
    }

    fn chain(&self, _: Stage, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        while let Some(pair) = pairs.next_pair()? {
            fs::write(cx.out_dir()?.join(format!("chained-{:?}", pair.key)), pair.value)?;
            (0..2).try_for_each(|_| out.emit(pair.key, pair.value))?;
        }
        Ok(())
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        while let Some(values) = pairs.next_key()? {
            writeln!(out, "{:?}", values.key())?;
            fs::write(cx.out_dir()?.join(format!("reduced-{:?}", values.key())), values.key())?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = LeavingFiles::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
