//! Each group's reducers append to a file of the group's own, and the first file is of several stripes.
//! Tasks note their groups in the file `mapped`. The last stage makes a file `reducing`, and waits for
//! as long as there is a file `hold`.

use std::{fs, io::Write, path::PathBuf, process::ExitCode, thread, time::Duration};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

const GROUPS: u64 = 4;
const KEYS: u8 = 140;

#[derive(Clone, Parser)]
struct Appending {
    #[arg(long)]
    output: PathBuf,
    /// How often each key is emitted, with a kilobyte.
    #[arg(long, default_value_t = 1)]
    values: usize,
    /// How many lines of seven bytes each key of the first group appends.
    #[arg(long, default_value_t = 143_000)]
    lines: usize,
    /// Chain many bytes, and fail one call of the first group at its very end.
    #[arg(long)]
    stumble: bool,
    /// Take so many milliseconds to chain each key.
    #[arg(long, default_value_t = 0)]
    ponder: u64,
    /// In the last stage, show no sign of life for so many seconds at the first pair.
    #[arg(long, default_value_t = 0)]
    silence: u64,
    /// Do that only in the first call that gets there.
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for Appending {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan { groups: (0..GROUPS).collect(), stages: 2, ..Plan::new(GROUPS) })
    }

    fn map(&self, TaskId(group): TaskId, out: &mut dyn Emit, _: &Context) -> Result<()> {
        let mut log = fs::File::options().create(true).append(true).open("mapped")?;
        log.write_all(format!("{group}\n").as_bytes())?;
        let mut keys = (0..KEYS).flat_map(|key| std::iter::repeat_n(key, self.values));
        keys.try_for_each(|key| out.emit(&[group as u8, key], &[key; 1000]))
    }

    fn chain(&self, _: Stage, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let mut has_first_key = false;
        while let Some(values) = pairs.next_key()? {
            let (group, key) = (values.key()[0], values.key()[1]);
            let lines = [self.lines, 0, 7, 1000][usize::from(group)];
            cx.append_output(
                &format!("files/{group}"),
                format!("{group} {key:4}\n").repeat(lines).as_bytes(),
            )?;
            out.emit(&[group], &[key])?;
            thread::sleep(Duration::from_millis(self.ponder));
            if self.stumble && group == 0 {
                (0..20).try_for_each(|_| out.emit(&[group], &[key; 10_000]))?;
                has_first_key |= key == 0;
            }
        }
        if has_first_key && fs::File::create_new("stumbled").is_ok() {
            return Err(std::io::Error::other("it stumbled").into());
        }
        Ok(())
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        fs::write("reducing", "")?;
        while fs::exists("hold")? && !cx.is_cancelled() {
            thread::sleep(Duration::from_millis(20));
        }
        while let Some(pair) = pairs.next_pair()? {
            let is_first = self.silence > 0 && (pair.key[0], pair.value[0]) == (0, 0);
            if is_first && (!self.once || fs::File::create_new("silent").is_ok()) {
                thread::sleep(Duration::from_secs(self.silence));
            }
            writeln!(out, "{} {}", pair.key[0], pair.value[0])?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = Appending::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
