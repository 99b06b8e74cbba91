//! Makes sure that all of a job's work is done by one version of each script.
//!
//! The plan holds a version of each script that a command names. The engine compares those between
//! launches, and each attempt compares them with the files, before and after it runs.

pub mod mentions;
mod search;
#[cfg(test)]
mod tests;
mod words;

use std::{env, fs::File, io, path::PathBuf};

use anyhow::{Context, Result, ensure};
use logstep_api::{FileStamp, Setting};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// How the names of settings start.
const SCRIPT: &str = "the script ";
const VARIABLE: &str = "the variable $";

/// The scripts of one command.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Scripts {
    scripts: Vec<Script>,
}

/// A script as it was planned.
#[derive(Debug, Serialize, Deserialize)]
struct Script {
    path: PathBuf,
    /// Saves reading it again.
    stamp: FileStamp,
    version: String,
}

impl Scripts {
    pub fn of(command: &str) -> Result<Self> {
        let plan = |path: PathBuf| {
            let mut script = Script { stamp: FileStamp::of(&path)?, path, version: String::new() };
            script.version = script.read(version_of)?;
            Ok(script)
        };
        Ok(Self { scripts: search::search(command)?.into_iter().map(plan).collect::<Result<_>>()? })
    }

    pub fn paths(&self) -> impl Iterator<Item = PathBuf> {
        self.scripts.iter().map(|script| script.path.clone())
    }

    /// A setting for each script of the command that was given to `option`.
    pub fn settings(&self, option: &str) -> impl Iterator<Item = Setting> {
        self.scripts.iter().map(move |Script { path, version, .. }| {
            Setting::new(&format!("{SCRIPT}{} of {option}", path.display()), version)
        })
    }

    /// Whether a setting is one of those, or of the [`variables`].
    pub fn have_made(setting: &Setting) -> bool {
        [SCRIPT, VARIABLE].iter().any(|start| setting.name.starts_with(start))
    }

    /// Runs a command, and fails unless its scripts were the planned ones all along.
    pub fn guard(&self, run: impl FnOnce() -> Result<()>) -> Result<()> {
        let before = self.scripts.iter().map(Script::check).collect::<Result<Vec<_>>>()?;
        let ran = run();
        // An edit explains a failure better than the command's own error does.
        for (script, before) in self.scripts.iter().zip(before) {
            let path = script.path.display();
            ensure!(script.check()? == before, "the script {path} was written while it ran");
        }
        ran
    }
}

impl Script {
    /// Fails if its content has changed. Gives its stamp, which shows an edit that was undone.
    fn check(&self) -> Result<FileStamp> {
        let (stamp, version) = self.read(|file| {
            let stamp = FileStamp::from(&file.metadata()?);
            Ok((stamp, if stamp == self.stamp { self.version.clone() } else { version_of(file)? }))
        })?;
        ensure!(
            version == self.version,
            "the script {} changed while the job ran: it was {}, and is {version}",
            self.path.display(),
            self.version
        );
        Ok(stamp)
    }

    /// Opening the file anew makes a network file system drop what it has cached.
    fn read<T>(&self, read: impl FnOnce(File) -> io::Result<T>) -> Result<T> {
        let result = File::open(&self.path).and_then(read);
        result.with_context(|| format!("cannot read the script {}", self.path.display()))
    }
}

/// A setting for each variable of the environment that a command names. They are as much part of it
/// as its text, so hosts that have other values do not work together.
pub fn variables(option: &str, command: &str) -> impl Iterator<Item = Setting> {
    mentions::variables(command).into_iter().filter_map(move |name| {
        // A value may be a secret, so it is not kept.
        let checksum = xxh3_64(env::var_os(&name)?.as_encoded_bytes());
        Some(Setting::new(
            &format!("{VARIABLE}{name} of {option} (if it may differ, write `$(printenv {name})`)"),
            format!("a value with checksum {checksum:016x}"),
        ))
    })
}

fn version_of(mut file: File) -> io::Result<String> {
    let mut hash = Xxh3::new();
    let bytes = io::copy(&mut file, &mut hash)?;
    Ok(format!("{bytes} bytes with checksum {:016x}", hash.digest()))
}
