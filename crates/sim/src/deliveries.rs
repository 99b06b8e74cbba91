//! The promises of delivery: a group's folder is whole and right when it appears, never changes, and is
//! durable once a command has succeeded.

use std::path::{Path, PathBuf};

use anyhow::Result;
use logstep_api::{Context, Delivered, Delivery};
use logstep_engine::internals::checksums::{LIST, List};
use logstep_io::fs;
use logstep_store::sum::Sum;

use crate::{
    fake::{event::Call, storage::server},
    job::{
        Spec,
        reference::{self, Output},
    },
    trace,
    verdict::violation,
};

pub const DESTINATION: &str = "/shared/delivered";

/// The file by which a folder says what it was made from.
const SEED: &str = "seed";

/// What each group's folder must hold. A job that does not deliver has none.
#[derive(Default)]
pub struct Expected {
    folders: Vec<(PathBuf, Output)>,
}

impl Delivery for Spec {
    fn destination(&self) -> &Path {
        DESTINATION.as_ref()
    }

    fn more_files(&self, _: u32, _: &[Vec<u8>], _: &Context) -> Result<Vec<(String, Vec<u8>)>> {
        Ok(vec![(SEED.into(), self.seed.to_string().into())])
    }

    fn check(&self, found: &[Delivered]) -> Result<Vec<Option<String>>> {
        found.iter().map(|it| difference(&self.destination().join(it.name), self)).collect()
    }

    fn compare(&self, _: u32, old: &Path, _: &Path, _: &Context) -> Result<Option<String>> {
        difference(old, self)
    }
}

impl Expected {
    pub fn of(job: &Spec, answer: &Output) -> Self {
        let folder = |group: usize| {
            let names = ["groups", "kept"].map(|folder| format!("{folder}/{}", group + 1));
            let own = answer.clone().into_iter().filter(|(name, _)| names.contains(name));
            let files = own.chain([(SEED.to_owned(), job.seed.to_string())]).collect();
            (Path::new(DESTINATION).join(format!("group {group}")), files)
        };
        let groups = if job.delivers { job.groups.len() } else { 0 };
        Self { folders: (0..groups).map(folder).collect() }
    }

    /// Judges a call that storage has carried out.
    pub fn observe(&self, call: Call, path: &Path) {
        for (folder, files) in &self.folders {
            if call == Call::Rename && path == folder {
                trace::count("groups delivered", 1);
                inspect(folder, files);
            } else if call.changes_anything() && path.starts_with(folder) {
                violation(format!("{call:?} of {}, which has been delivered", path.display()));
            }
        }
    }

    /// Moves the folders out of an edited job's way, as its user has to.
    pub fn move_away(&self) {
        for (folder, _) in &self.folders {
            trace::count("deliveries moved away", 1);
            let aside = Path::new("/shared/moved").join(folder.file_name().unwrap_or_default());
            server(|server| server.rename(folder, &aside));
        }
    }

    /// Judges the destination of a job that has succeeded.
    pub fn check_all_are_there(&self) {
        self.folders.iter().for_each(|(folder, files)| inspect(folder, files));
    }
}

fn difference(folder: &Path, job: &Spec) -> Result<Option<String>> {
    let seed = fs::read_to_string(folder.join(SEED))?;
    Ok((seed != job.seed.to_string()).then(|| format!("--seed was {seed}")))
}

fn read(folder: &Path) -> Output {
    let mut files = server(|server| server.read_all(folder));
    let list = files.remove(&folder.join(LIST));
    let name = |path: &Path| path.strip_prefix(folder).unwrap_or(path).display().to_string();
    let sums = List(files.iter().map(|(path, bytes)| (name(path), Sum::of(bytes))).collect());
    if list != Some(sums.encode()) {
        violation(format!("{} is missing, or does not match its list", folder.display()));
    }
    reference::read(folder, &files).0
}

fn inspect(folder: &Path, expected: &Output) {
    if read(folder) != *expected {
        violation(format!("wrong answer in {}", folder.display()));
    }
}
