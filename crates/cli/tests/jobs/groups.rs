//! Two stages, of which the first has groups. Its reducers note their groups in the file `chained`,
//! and wait for as long as there is a file `hold`.

use std::{fs, io::Write, path::PathBuf, process::ExitCode, thread, time::Duration};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

const GROUPS: u64 = 24;
const GROUP_TASKS: u64 = 12;

#[derive(Clone, Parser)]
struct Groups {
    #[arg(long)]
    output: PathBuf,
    /// Of each pair's value.
    #[arg(long, default_value_t = 8)]
    bytes: usize,
    /// Puts all tasks in one group, and lets them take no time.
    #[arg(long)]
    one_group: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for Groups {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        let groups =
            (0..if self.one_group { 1 } else { GROUPS }).map(|group| group * GROUP_TASKS).collect();
        Ok(Plan { groups, stages: 2, ..Plan::new(GROUPS * GROUP_TASKS) })
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, _: &Context) -> Result<()> {
        thread::sleep(Duration::from_millis(if self.one_group { 0 } else { 100 }));
        let value = vec![(task % GROUP_TASKS) as u8; self.bytes];
        (0..100).try_for_each(|key| out.emit(&[key, (task / GROUP_TASKS) as u8], &value))
    }

    /// Passes on the first byte of each value.
    fn chain(&self, _: Stage, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let mut log = fs::File::options().create(true).append(true).open("chained")?;
        while let Some(pair) = pairs.next_pair()? {
            if (pair.key[0], pair.value[0]) == (0, 0) {
                log.write_all(format!("{}\n", pair.key[1]).as_bytes())?;
            }
            out.emit(pair.key, &pair.value[..1])?;
        }
        while fs::exists("hold")? && !cx.is_cancelled() {
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, _: &Context) -> Result<()> {
        while let Some(pair) = pairs.next_pair()? {
            writeln!(out, "{} {} {}", pair.key[0], pair.key[1], pair.value[0])?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = Groups::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
