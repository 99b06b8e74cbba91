//! `--each`, and the options that speak of its commands.

use std::{collections::BTreeSet, num::NonZeroU16};

use anyhow::{Result, ensure};
use logstep_api::size::parse_size;

/// The user's own commands, which run on each sample's CRAM file.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Each {
    // Gains any tool's results for each sample, whole, once and verified. Off, because only the user knows the tool.
    // Give it for structural variants, repeats, HLA or a validated caller. See journal/each-sample.md.
    /// Run the shell command CMD on each sample's CRAM file, with {cram}, {reference}, {sample}, {sex} and {out}
    /// filled in. What it writes in the folder {out} appears in samples/SAMPLE/NAME/. It implies --cram, and may be
    /// given more than once
    #[arg(long = "each", value_name = "NAME=CMD", value_parser = parse_script)]
    commands: Vec<(String, String)>,

    /// How many of a node's threads that command needs [default: 1]
    #[arg(long, value_name = "NAME=N", value_parser = parse_cores)]
    each_cores: Vec<(String, NonZeroU16)>,

    /// How much memory that command may hold. It comes out of --memory, of which commands may have a quarter
    #[arg(long, value_name = "NAME=SIZE", value_parser = parse_memory)]
    each_memory: Vec<(String, u64)>,

    // Gains the genotypes of a caller that the user has validated. Off, because ours needs nothing installed, and
    // is far quicker. See journal/each-sample.md.
    /// Join the cohort from the gVCF that this command of --each writes for each sample
    #[arg(long, value_name = "NAME", conflicts_with = "caller")]
    pub(crate) gvcf_from: Option<String>,
}

/// One of them.
#[derive(Clone, Copy, Debug)]
pub struct Command<'a> {
    pub name: &'a str,
    pub script: &'a str,
    pub cores: usize,
    pub memory_bytes: Option<u64>,
}

impl Each {
    pub fn is_given(&self) -> bool {
        !self.commands.is_empty()
    }

    /// Whether all that they need is within `--memory`.
    pub fn is_within_memory(&self) -> bool {
        self.commands().all(|it| it.memory_bytes.is_some())
    }

    pub(crate) fn commands(&self) -> impl Iterator<Item = Command<'_>> {
        self.commands.iter().map(|(name, script)| Command {
            name,
            script,
            cores: value_for(name, &self.each_cores).map_or(1, |it| it.get().into()),
            memory_bytes: value_for(name, &self.each_memory),
        })
    }

    /// Refuses names that do not fit together.
    pub fn check(&self) -> Result<()> {
        let mut names = BTreeSet::new();
        for (name, _) in &self.commands {
            ensure!(names.insert(name), "--each has two commands named {name}: rename one");
        }
        let cores = self.each_cores.iter().map(|it| ("--each-cores", &it.0));
        let memory = self.each_memory.iter().map(|it| ("--each-memory", &it.0));
        let caller = self.gvcf_from.iter().map(|it| ("--gvcf-from", it));
        for (option, name) in cores.chain(memory).chain(caller) {
            ensure!(names.contains(name), "{option} names no command: add --each {name}=CMD");
        }
        Ok(())
    }
}

fn value_for<T: Copy>(name: &str, values: &[(String, T)]) -> Option<T> {
    values.iter().rfind(|it| it.0 == name).map(|it| it.1)
}

/// A name is that of a folder, which lies beside `evidence` once it is delivered.
fn parse_name(text: &str) -> Result<(String, &str), String> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "_-".contains(it);
    match text.split_once('=') {
        Some(("evidence", _)) => Err("that name is taken: choose another".into()),
        Some((name, value)) if (1..=100).contains(&name.len()) && name.chars().all(is_plain) => {
            Ok((name.into(), value))
        }
        _ => Err("start with a name of letters, digits, _ and -, and then =".into()),
    }
}

fn parse_script(text: &str) -> Result<(String, String), String> {
    match parse_name(text)? {
        (_, script) if script.trim().is_empty() => Err("it has no command after the =".into()),
        (name, script) => Ok((name, script.into())),
    }
}

fn parse_cores(text: &str) -> Result<(String, NonZeroU16), String> {
    let (name, count) = parse_name(text)?;
    Ok((name, count.parse().map_err(|_| "give a number of cores after the =")?))
}

fn parse_memory(text: &str) -> Result<(String, u64), String> {
    let (name, size) = parse_name(text)?;
    Ok((name, parse_size(size)?))
}
