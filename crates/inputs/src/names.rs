//! Which files are inputs: the names that a launch freezes, and how other hosts' looks compare with them.
//!
//! A *look* expands all of a job's patterns and folders, by listing folders alone. The host that plans
//! [freezes](Frozen) its look in a [`file`](mod@file), and other hosts [`compare`] theirs with that. A name that
//! one of them has found and another lacks is [`disputed`], and no later launch may do without it.
//! See journal/frozen-names.md.

pub(crate) mod barren;
pub mod disputed;
pub mod file;
pub mod put_back;
pub mod roots;
pub mod tables;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsString,
    fmt,
    io::{
        self,
        ErrorKind::{NotADirectory, NotFound},
    },
    path::{self, Path, PathBuf},
};

use anyhow::{Result, bail};
use logstep_api::{Found, Input, Job};
use logstep_io::{fs, sync::Mutex, thread};
use logstep_state::{errors::system_errors, panics, refusal::listed, warn};
use logstep_store::storage::refresh;
use logstep_timing::UNSEEN;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::{
    barren::Barren,
    file::{Reader, Writer},
};

/// So many names are all kept as examples. Beyond that, one for each folder is, since a mount hides whole
/// folders.
const NAMED: usize = 100;

/// The most that one set of examples takes, so that an answer fits a message.
const EXAMPLE_BYTES: usize = 128 << 10;

/// One host's look, ready to be stored.
pub struct Frozen {
    /// The content of its [`file`](mod@file).
    pub bytes: Vec<u8>,
    /// Equal for looks that have found the same.
    pub digest: u64,
    /// The outermost folders that were searched, and have no input below them.
    pub barren: Vec<PathBuf>,
    /// See [`roots`].
    pub roots: Vec<OsString>,
    /// That of the mounts with which it was made.
    pub signature: Option<u64>,
    /// Each pattern, with its [base](Found::base).
    bases: Vec<(String, PathBuf)>,
}

/// How one host's look compares with the frozen one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Comparison {
    /// Its own [`Frozen::digest`].
    pub digest: u64,
    /// What it finds beyond the frozen names.
    pub more: Examples,
    /// The frozen names that it does not find.
    pub less: Examples,
    /// Whether no error of storage can have hidden `more`.
    pub is_whole: bool,
}

/// Some of any number of names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Examples {
    pub names: Vec<Name>,
    /// How many there are in all.
    pub count: u64,
    /// Whether some of their folders have no example.
    pub is_cut_short: bool,
}

/// One of a pattern's files. Names need not be text, so they are no `PathBuf`s, which are stored as text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pattern: String,
    file: OsString,
    /// Where it lay for the host that has looked.
    path: OsString,
}

/// A plan lacks a file that was found just before it.
#[derive(Debug, thiserror::Error)]
#[error("{} came or went as the job was planned: run the same command again", .0.display())]
pub struct Unplanned(PathBuf);

impl Frozen {
    /// Gives what this host finds, and any error that may have hidden more.
    pub fn look(job: &dyn Job) -> (Self, Result<()>) {
        let gathered =
            Mutex::new((Writer::default(), Barren::default(), BTreeSet::new(), Vec::new()));
        let add = |found: Found| {
            let (pages, own_roots) = (file::pack(&found.files)?, roots::of(&found));
            let (writer, barren, all_roots, bases) = &mut *gathered.lock();
            writer.add(&found, pages);
            barren.add(&found);
            all_roots.extend(own_roots);
            bases.push((found.pattern, found.base));
            Ok(())
        };
        let mounts = fs::mounts();
        let looked = panics::catch("find_inputs", || job.find_inputs(&add));
        let (writer, barren, all_roots, bases) = std::mem::take(&mut *gathered.lock());
        let (bytes, digest) = writer.finish();
        let roots = roots::summarise(all_roots);
        let signature = roots::signature_since(&mounts, &roots);
        let barren = barren.finish();
        let looked = looked.and_then(|()| barren::check_none_lacks_its_mount(&barren));
        (Self { bytes, digest, barren, roots, signature, bases }, looked)
    }

    /// Refuses a plan without sources whose `inputs` lack one of the names. The job has found its files
    /// again to plan, and a mount may have gone in between.
    pub fn check_are_among(&self, inputs: &[Input]) -> Result<()> {
        let key = |path: &Path| {
            let path = path::absolute(path).unwrap_or_else(|_| path.to_owned());
            xxh3_64(PathBuf::from_iter(path.components()).to_string_lossy().as_bytes())
        };
        let planned = HashSet::<u64>::from_iter(inputs.iter().map(|it| key(it.name.as_ref())));
        let names = Reader::in_memory(self.bytes.clone())?;
        for (pattern, base) in &self.bases {
            let mut paths = names.files_of(pattern)?.into_iter().flatten().map(|it| base.join(it));
            if let Some(path) = paths.find(|path| !planned.contains(&key(path))) {
                bail!(Unplanned(path));
            }
        }
        Ok(())
    }

    /// Tells the user of the barren folders.
    pub fn warn(&self) {
        let folders = Vec::from_iter(self.barren.iter().map(|it| it.display().to_string()));
        if !folders.is_empty() {
            warn(&[format!(
                "there is no input in {}. If a file system belongs there, its files are left out: \
                 mount it, and run the job again",
                listed(folders).join(", ")
            )]);
        }
    }
}

/// Looks, and compares that with the names that have this `digest`. They are read only if they differ.
/// A pattern that was not frozen is passed over: it comes of another command, and not of a mount.
pub fn compare(job: &dyn Job, digest: u64, frozen: Option<&Reader>) -> (Comparison, Result<()>) {
    let comparison = Mutex::new(Comparison::default());
    let add = |found: Found| {
        let own = digest_of(&found);
        let differing =
            frozen.filter(|it| it.digest_of(&found.pattern).is_some_and(|it| it != own));
        let theirs = differing.map(|it| it.files_of(&found.pattern)).transpose()?.flatten();
        let mut comparison = comparison.lock();
        comparison.digest = comparison.digest.wrapping_add(own);
        if let Some(theirs) = theirs {
            comparison.more.add(&found, &found.files, &theirs);
            comparison.less.add(&found, &theirs, &found.files);
        }
        Ok(())
    };
    let looked = panics::catch("find_inputs", || job.find_inputs(&add));
    let mut comparison = std::mem::take(&mut *comparison.lock());
    if looked.as_ref().is_err_and(|error| system_errors(error).next().is_some()) {
        // It has not got to see them, which does not show that they are absent.
        comparison.less = Examples::default();
    } else {
        comparison.is_whole = frozen.is_some() || comparison.digest == digest;
    }
    (comparison, looked)
}

/// For each pattern that has lost some of its `frozen` names, the path of the first.
pub fn first_lost(job: &dyn Job, frozen: &Reader) -> Result<BTreeSet<PathBuf>> {
    let lost = Mutex::new(BTreeSet::new());
    let add = |found: Found| {
        if frozen.digest_of(&found.pattern).is_some_and(|it| it != digest_of(&found)) {
            let left = HashSet::<_>::from_iter(&found.files);
            let mut all = frozen.files_of(&found.pattern)?.into_iter().flatten();
            lost.lock().extend(all.find(|it| !left.contains(it)).map(|it| found.path_of(&it)));
        }
        Ok(())
    };
    panics::catch("find_inputs", || job.find_inputs(&add))?;
    Ok(std::mem::take(&mut *lost.lock()))
}

/// Those `names` that this host does not find. If they `may_be_new`, it waits a little for them to show.
pub fn absent(mut names: Vec<Name>, may_be_new: bool) -> io::Result<Vec<Name>> {
    let mut pauses = UNSEEN.pauses().filter(|_| may_be_new);
    loop {
        let folders = names.iter().filter_map(|it| Path::new(&it.path).parent());
        BTreeSet::from_iter(folders).into_iter().for_each(refresh);
        let mut absent = Vec::new();
        for name in names {
            match fs::symlink_metadata(&name.path) {
                Ok(_) => {}
                Err(error) if matches!(error.kind(), NotFound | NotADirectory) => absent.push(name),
                Err(error) => return Err(error),
            }
        }
        let Some(pause) = pauses.next().filter(|_| !absent.is_empty()) else { return Ok(absent) };
        thread::sleep(pause);
        names = absent;
    }
}

/// A look's digest is the sum of these, so that its patterns may come in any order.
fn digest_of(found: &Found) -> u64 {
    let names = found.files.iter().map(|it| it.as_os_str().as_encoded_bytes());
    names.fold(xxh3_64(found.pattern.as_bytes()), |digest, name| xxh3_64_with_seed(name, digest))
}

impl Comparison {
    /// Whether some name is known to be on one side alone.
    pub fn differs(&self) -> bool {
        !self.more.is_empty() || !self.less.is_empty()
    }
}

impl Examples {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.names.iter().map(|it| it.path.as_ref())
    }

    /// Adds those `files` of a pattern that are not among the `others`.
    fn add(&mut self, found: &Found, files: &[PathBuf], others: &[PathBuf]) {
        let others = HashSet::<&PathBuf>::from_iter(others);
        let size = |it: &Name| it.pattern.len() + it.file.len() + it.path.len();
        let (mut bytes, mut folders) = (self.names.iter().map(size).sum::<usize>(), HashSet::new());
        for file in files.iter().filter(|file| !others.contains(file)) {
            self.count += 1;
            if self.is_cut_short || !folders.insert(file.parent()) && self.names.len() >= NAMED {
                continue;
            }
            let (pattern, path) = (found.pattern.clone(), found.path_of(file).into());
            let name = Name { pattern, file: file.into(), path };
            bytes += size(&name);
            self.is_cut_short = bytes > EXAMPLE_BYTES;
            self.names.extend((!self.is_cut_short).then_some(name));
        }
    }
}

impl fmt::Display for Examples {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 3;
        let shown = Vec::from_iter(self.paths().take(SHOWN).map(|it| it.to_string_lossy()));
        f.write_str(&shown.join(", "))?;
        match self.count.saturating_sub(shown.len() as u64) {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}
