//! Many seeds, each in a process of its own.
//!
//! A killed simulated process leaks all that it held, and a seed must find the libraries' global
//! state as its replay will. A fresh process sees to both.

use std::{
    collections::BTreeMap,
    env,
    num::NonZero,
    ops::Range,
    process::Command,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use anyhow::{Context, Result, bail, ensure};

use crate::{
    excuses::NEEDED,
    fault::schedule::Focus,
    verdict::{COUNT, VIOLATION},
};

/// What to do beside running the seeds.
#[derive(clap::Args)]
pub struct Options {
    // Gains the proof that seeds replay, as 2,000 of 2,000 did at 90b27d2. Off, because it runs
    // everything twice. Turn it on after adding a source of time or chance. See
    // journal/simulator.md.
    /// Run each seed twice, and fail it unless both runs have the same fingerprint
    #[arg(long)]
    twice: bool,
    // Gains the time of the remaining seeds; that was not measured. Off, because a sweep should
    // count all its failures. Turn it on when one is enough, as for a planted bug. See
    // journal/simulator.md.
    /// Start no more seeds once one has failed
    #[arg(long)]
    fail_fast: bool,
    #[command(flatten)]
    focus: Focus,
}

#[derive(Default)]
struct Totals {
    counts: BTreeMap<String, u64>,
    /// How many seeds have needed each excuse.
    excuses: BTreeMap<String, u64>,
    passed: u64,
    failed: u64,
}

/// Runs seeds on all cores. Prints each that fails, and then what they reached together.
pub fn run(seeds: Range<u64>, options: &Options) -> Result<()> {
    let (next, totals) = (AtomicU64::new(seeds.start), Mutex::new(Totals::default()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|it| seeds.contains(it)) {
            let outcome = judge(seed, options);
            let mut totals = totals.lock().expect("nothing panics under the lock");
            totals.add(seed, outcome);
            if options.fail_fast && totals.failed > 0 {
                return;
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    thread::scope(|scope| (0..cores).for_each(|_| _ = scope.spawn(work)));
    let Totals { counts, excuses, passed, failed } = totals.into_inner()?;
    counts.iter().for_each(|(what, times)| println!("{times:>12}  {what}"));
    for (name, seeds) in excuses {
        println!(
            "{:>11.2}%  of the seeds were excused: {name}",
            100.0 * seeds as f64 / passed as f64
        );
    }
    println!("{passed} passed, {failed} failed");
    ensure!(failed == 0, "see what happened with `replay SEED`");
    Ok(())
}

impl Totals {
    fn add(&mut self, seed: u64, outcome: Result<String>) {
        match outcome {
            Ok(printed) => {
                self.passed += 1;
                for (what, times) in counts_in(&printed) {
                    match what.strip_prefix(NEEDED) {
                        Some(name) => *self.excuses.entry(name.into()).or_default() += times.min(1),
                        None => *self.counts.entry(what.into()).or_default() += times,
                    }
                }
            }
            Err(error) => {
                self.failed += 1;
                println!("seed {seed}: {error:#}");
            }
        }
    }
}

/// What a seed has counted, by the lines that it `printed`.
pub fn counts_in(printed: &str) -> impl Iterator<Item = (&str, u64)> {
    let counts = printed.lines().filter_map(|it| it.strip_prefix(COUNT)?.split_once(' '));
    counts.map(|(times, what)| (what, times.parse().unwrap_or(0)))
}

fn judge(seed: u64, options: &Options) -> Result<String> {
    let run = || replay(seed, options.focus.faults.iter().map(|name| format!("--faults={name}")));
    let printed = run()?;
    ensure!(!options.twice || run()? == printed, "its replay took another course");
    Ok(printed)
}

/// Runs a seed in a process of its own, and gives what it has printed if it passes.
pub fn replay(seed: u64, options: impl IntoIterator<Item = String>) -> Result<String> {
    let mut command = Command::new(env::current_exe()?);
    // The engine would set up its log, and hash a few more things than in the replay.
    command.env_remove("LOGSTEP_LOG");
    let run = command.args(["replay", "--quiet", &seed.to_string()]).args(options).output();
    let run = run.context("cannot start the simulator")?;
    let printed = String::from_utf8_lossy(&run.stdout).into_owned();
    match printed.lines().find_map(|line| line.strip_prefix(VIOLATION)) {
        Some(violation) => bail!("{violation}"),
        None if !run.status.success() => bail!("the simulator ended with {}", run.status),
        None => Ok(printed),
    }
}
