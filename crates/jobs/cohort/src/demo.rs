//! `logstep demo`: a small campaign from start to finish, by the commands that a user would type.

use std::env;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::simulate::ownership::{in_the_way, is_taken};

/// Where and on what to run.
#[derive(clap::Args, Clone, Debug)]
pub struct Options {
    /// The folder to work in; an earlier demo there is replaced
    #[arg(long, value_name = "DIR", default_value = "logstep-demo")]
    pub output: PathBuf,

    /// Node processes to start
    #[arg(long, value_name = "N", default_value_t = 4)]
    pub nodes: u32,
}

/// Says that the calls in a folder are a demo's, and so may be overwritten. It has their list of checksums.
const MARK: &str = ".demo";

/// Runs each step as a child of this program, since nodes repeat their host's command line.
pub fn run(options: &Options) -> Result<()> {
    let folder = &options.output;
    let [reference, sheet, truth, calls, state] =
        ["ref.fa", "samples.csv", "truth.vcf.gz", "calls", "calls.state"].map(|n| folder.join(n));
    let vcf = calls.join("cohort.vcf.gz");

    let mark = folder.join(MARK);
    let is_again = is_taken(&mark)?;
    for path in [&calls, &state] {
        ensure!(is_again || !is_taken(path)?, in_the_way(path));
    }
    step("simulate --patients 8 --genome-size 300k --skew 20 --output {}", &[folder])?;
    // Without its state folder, `call` would not know its own output.
    let list = calls.join("checksums.tsv");
    if !is_taken(&state)? && is_taken(&list)? && fs::read(&list)? == fs::read(&mark)? {
        step("verify {}", &[&calls])?;
        fs::remove_dir_all(&calls).with_context(|| format!("removing {}", calls.display()))?;
    }
    let set_mark =
        |text| fs::write(&mark, text).with_context(|| format!("writing {}", mark.display()));
    if !is_again {
        set_mark(Vec::new())?;
    }
    step("index {}", &[&reference])?;
    let (nodes, overwrite) = (options.nodes, if is_again { " --overwrite" } else { "" });
    let call =
        format!("call --nodes {nodes} --reference {{}} --samples {{}} --output {{}}{overwrite}");
    step(&call, &[&reference, &sheet, &calls])?;
    set_mark(fs::read(&list)?)?;
    step("score {} --truth {}", &[&vcf, &truth])?;

    println!("\nThe calls are in {}", vcf.display());
    println!("The report is in {}", state.join("report.html").display());
    Ok(())
}

/// Shows and runs `logstep` with these words, each `{}` standing for the next of `paths`.
fn step(words: &str, paths: &[&Path]) -> Result<()> {
    let mut paths = paths.iter().map(|path| path.as_os_str());
    let word = |word| if word == "{}" { paths.next() } else { Some(OsStr::new(word)) };
    let arguments: Vec<&OsStr> = words.split(' ').filter_map(word).collect();
    println!("\n$ logstep {}", arguments.join(OsStr::new(" ")).display());
    let status = Command::new(env::current_exe()?).args(&arguments).status()?;
    ensure!(status.success(), "that step failed ({status})");
    Ok(())
}
