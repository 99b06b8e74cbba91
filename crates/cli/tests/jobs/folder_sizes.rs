//! Gives the size of each file in `in/a` and `in/b`. It does not tell the engine where it searches.

use std::{collections::BTreeSet, fs, io::Write, path::PathBuf, process::ExitCode};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

#[derive(Clone, Parser)]
struct FolderSizes {
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for FolderSizes {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        let source = |name: &str| Source { name: name.into(), ..Source::default() };
        Ok(Plan { sources: ["in/a", "in/b"].map(source).into(), ..Plan::new(0) })
    }

    fn list(&self, folder: &Source, add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
        let files = fs::read_dir(&folder.name)?.map(|entry| Ok(entry?.path()));
        files.collect::<Result<BTreeSet<_>>>()?.into_iter().try_for_each(|it| add(Item::file(it)?))
    }

    fn map(&self, task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let (_, stamp) = cx.item_of(task)?.0.files[0];
        out.emit(stamp.bytes.to_string().as_bytes(), &[])
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, _: &Context) -> Result<()> {
        while let Some(pair) = pairs.next_pair()? {
            out.write_all(&[pair.key, b"\n"].concat())?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = FolderSizes::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
