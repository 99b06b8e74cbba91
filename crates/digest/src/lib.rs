//! For a job's build script: a digest of the code that decides the job's answer.
//!
//! It covers the job's crate, the crates that this depends on by path, and the locked versions of
//! all others. So a new file or dependency counts until somebody says that it does not. Left out are
//! tests, the engine, and crates that compute nothing, such as `anyhow`. The digest does not depend
//! on where the source lies, on the compiler, or on version control.
//!
//! ```no_run
//! // In build.rs. The job then has `Setting::build("word count", env!("DIGEST"))`.
//! logstep_digest::Code::of_this_crate()?.export("DIGEST", &[]);
//! # anyhow::Ok(())
//! ```

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod cargo;
mod source;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use xxhash_rust::xxh3::Xxh3;

use self::cargo::{Dependency, Workspace};

/// The engine, which gives the same answer in every version, and crates that only parse options,
/// word errors, make system calls or drive the compiler.
const NEUTRAL: &[&str] = &[
    "logstep-api",
    "logstep-engine",
    "logstep-io",
    "anyhow",
    "bindgen",
    "cc",
    "clap",
    "derive_more",
    "libc",
    "memmap2",
    "pkg-config",
    "proc-macro2",
    "quote",
    "rustix",
    "syn",
    "tempfile",
    "thiserror",
];

/// A crate with all that it depends on.
#[derive(Default)]
pub struct Code {
    /// Each source file without its tests, by a name such as `logstep-align/src/fast.rs`.
    files: BTreeMap<String, Vec<u8>>,
    /// The dependencies from a registry, by the name that the source has for them. Each has its
    /// features, and the locked versions of itself and of all below it.
    dependencies: BTreeMap<String, BTreeSet<String>>,
    /// The files and folders that all this was read from.
    origins: Vec<PathBuf>,
}

impl Code {
    /// Reads the crate whose build script this is, and has Cargo run that again after any change.
    pub fn of_this_crate() -> Result<Self> {
        let folder = env::var_os("CARGO_MANIFEST_DIR").context("this is not a build script")?;
        let code = Self::of(Path::new(&folder))?;
        for origin in &code.origins {
            println!("cargo::rerun-if-changed={}", origin.display());
        }
        Ok(code)
    }

    /// Reads the crate in `folder`.
    pub fn of(folder: &Path) -> Result<Self> {
        let workspace = Workspace::around(folder)?;
        let mut code = Self { origins: workspace.files(), ..Self::default() };
        let (mut unread, mut read) = (vec![folder.to_owned()], BTreeSet::new());
        while let Some(folder) = unread.pop() {
            let package = workspace.package(&folder)?;
            if !read.insert(package.name.clone()) {
                continue;
            }
            source::read_all(
                &folder.join("src"),
                &format!("{}/src", package.name),
                &mut code.files,
            )?;
            code.origins.extend([folder.join("src"), folder.join("Cargo.toml")]);
            for dependency in package.dependencies {
                match dependency {
                    Dependency::Path(folder) => unread.push(folder),
                    Dependency::Locked { ident, facts } => {
                        code.dependencies.entry(ident).or_default().extend(facts)
                    }
                }
            }
        }
        Ok(code)
    }

    /// Gives the crate the [digest](Self::digest) as `env!(variable)`.
    pub fn export(&self, variable: &str, without: &[&str]) {
        println!("cargo::rustc-env={variable}={}", self.digest(without));
    }

    /// The digest of all but some modules, which are named like `logstep-align/src/fast`. A
    /// dependency is left out too if only those modules mention it.
    pub fn digest(&self, without: &[&str]) -> String {
        let (left_out, kept): (Vec<_>, Vec<_>) =
            self.files().partition(|(name, _)| without.iter().any(|it| is_in_module(name, it)));
        let counts = |ident: &str| {
            let mentions = |(_, text): &(&str, &[u8])| source::mentions(text, ident);
            kept.iter().any(mentions) || !left_out.iter().any(mentions)
        };
        let dependencies = self.dependencies.iter().filter(|(ident, _)| counts(ident));
        let facts = dependencies.flat_map(|(_, facts)| facts).map(String::as_bytes);

        let mut hash = Xxh3::new();
        for part in kept.iter().flat_map(|&(name, text)| [name.as_bytes(), text]).chain(facts) {
            hash.update(&(part.len() as u64).to_le_bytes());
            hash.update(part);
        }
        format!("{:016x}", hash.digest())
    }

    /// Each source file's name and text.
    pub fn files(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.files.iter().map(|(name, text)| (name.as_str(), text.as_slice()))
    }
}

/// Whether `file` is that of `module`, or lies in its folder.
pub fn is_in_module(file: &str, module: &str) -> bool {
    file.strip_prefix(module).is_some_and(|rest| rest == ".rs" || rest.starts_with('/'))
}
