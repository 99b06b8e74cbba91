//! Writes a named output for each of twenty keys, slowly enough for a fault to strike meanwhile. While
//! there is a file `hold`, each reducer waits before it finishes its last file, and leaves a file `held-*`.

use std::{fs, io::Write, path::PathBuf, process::ExitCode, thread, time::Duration};

use clap::Parser;
use logstep_engine::{ClusterOptions, job::*};

#[derive(Clone, Parser)]
struct FilePerKey {
    #[arg(long)]
    output: PathBuf,
    /// With KEY for the key
    #[arg(long, default_value = "keys/KEY/tasks")]
    name: String,
    #[arg(long, default_value_t = 20)]
    keys: u8,
    /// Also write this many copies of each key, and join the parts into one file
    #[arg(long)]
    joined: Option<usize>,
    /// How long each value takes
    #[arg(long, default_value_t = 20)]
    milliseconds: u64,
    #[arg(long)]
    forget_to_finish: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Job for FilePerKey {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        let layout = self.joined.map_or(Layout::Parts, |_| Layout::Joined("joined".into()));
        Ok(Plan { layout, ..Plan::new(100) })
    }

    fn map(&self, TaskId(task): TaskId, out: &mut dyn Emit, _: &Context) -> Result<()> {
        out.emit(&[task as u8 % self.keys], format!("{task}\n").as_bytes())
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let mut open = None;
        while let Some(mut values) = pairs.next_key()? {
            let key = values.key()[0];
            writeln!(out, "{key}")?;
            out.write_all(&vec![key; self.joined.unwrap_or(0)])?;
            let mut file = cx.create_output(&self.name.replace("KEY", &key.to_string()))?;
            while let Some(value) = values.next_value()? {
                file.write_all(value)?;
                thread::sleep(Duration::from_millis(self.milliseconds));
            }
            if let Some((_, earlier)) = open.replace((key, file)) {
                earlier.finish()?;
            }
        }
        let Some((key, last)) = open else { return Ok(()) };
        while fs::exists("hold")? && !cx.is_cancelled() {
            fs::write(format!("held-{key}"), "")?;
            thread::sleep(Duration::from_millis(20));
        }
        if !self.forget_to_finish {
            last.finish()?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    let job = FilePerKey::parse();
    logstep_engine::run(job.clone(), &job.output, &job.cluster)
}
