//! What one host finds where the command leaves it to storage to say which files are inputs.
//!
//! Unlike a plan or a listing, a count needs no state folder, reads no input and refuses none. So even
//! a host that cannot take part can show that it has a mount which the others lack.

use std::{
    collections::{BTreeMap, HashSet},
    fmt,
    io::{self, ErrorKind},
    mem,
    path::{self, Path, PathBuf},
};

use anyhow::{Result, bail};
use logstep_api::{Input, Job};
use logstep_io::{sync::Mutex, thread};
use logstep_protocol::{coverage::Coverage, saved::ledger::Ledger};
use logstep_timing::UNSEEN;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    JobSpec,
    errors::{outlast_trouble, system_errors},
    listing::pages,
    panics,
};

/// So many folders, the shallowest, are compared one by one. Mounts tend to lie near the root.
const FOLDERS: usize = 4096;

/// The files that [`Job::find_inputs`] has given on one host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    /// What they come to.
    pub inputs: Coverage,
    /// How many files lie below a folder, and their size, by its depth and a hash of its path.
    folders: BTreeMap<(usize, u64), (u64, u64)>,
    /// What has kept the host from seeing whether there are more.
    pub error: Option<String>,
}

impl Count {
    /// This host's.
    pub fn take(job: &dyn Job) -> Self {
        let (count, looked) = fold(job, Self::add);
        Self { error: looked.err().map(|error| format!("{error:#}")), ..count }
    }

    /// Whether it has more than the `other`, in all or below some folder. So a mount shows though its
    /// host lacks a larger one.
    pub fn exceeds(&self, other: &Self) -> bool {
        let last_kept = other.folders.keys().last().filter(|_| other.folders.len() >= FOLDERS);
        let mut known =
            self.folders.iter().filter(|(it, _)| last_kept.is_none_or(|last| *it <= last));
        self.inputs.exceeds(&other.inputs)
            || known.any(|(folder, &(files, bytes))| {
                other.folders.get(folder).is_none_or(|theirs| files > theirs.0 || bytes > theirs.1)
            })
    }

    fn add(&mut self, file: &Path, bytes: u64) {
        add_to(&mut self.inputs, file, bytes);
        let depths = (0..file.ancestors().count() - 1).rev();
        for (depth, folder) in depths.zip(file.ancestors().skip(1)) {
            let key = (depth, xxh3_64(folder.as_os_str().as_encoded_bytes()));
            let sums = self.folders.entry(key).or_default();
            *sums = (sums.0 + 1, sums.1.saturating_add(bytes));
            // A folder that is dropped never stays again, so the sums of the others are whole.
            if self.folders.len() > FOLDERS {
                self.folders.pop_last();
            }
        }
    }
}

/// Gives what this host finds, and any error of storage that may hide more.
pub fn take(job: &dyn Job) -> (Coverage, Result<()>) {
    fold(job, add_to)
}

fn add_to(inputs: &mut Coverage, file: &Path, bytes: u64) {
    let mut one = Coverage { count: 1, bytes, ..Coverage::default() };
    one.folders.add(file);
    inputs.add(&one);
}

/// Refuses any file that this host finds, and that a finished job has not read by that name and size. The
/// job has read the `inputs` of its plan, and those in its `saved` listings.
pub fn check_all_were_read(
    JobSpec { job, state, .. }: &JobSpec,
    inputs: &[Input],
    saved: &Ledger,
) -> Result<()> {
    let key = |name: &str, bytes| xxh3_64_with_seed(name.as_bytes(), bytes);
    let mut read = HashSet::<u64>::from_iter(inputs.iter().map(|it| key(&it.name, it.bytes)));
    // The size of the listings that cannot be read, if any. Unknown files may be theirs.
    let mut nameless_bytes = None;
    for listing in saved.listings() {
        for item in pages::items(listing, state) {
            let Ok((_, item)) = item else {
                *nameless_bytes.get_or_insert(0) += listing.totals.bytes;
                break;
            };
            for (file, stamp) in &item.files {
                read.insert(key(&absolute(&job.path_of(file)).to_string_lossy(), stamp.bytes));
            }
        }
    }
    let unread = outlast_trouble(|| {
        let ((example, bytes), looked) =
            fold(&**job, |(example, sum): &mut (Option<PathBuf>, u64), file, bytes| {
                if !read.contains(&key(&file.to_string_lossy(), bytes)) {
                    example.get_or_insert_with(|| file.to_owned());
                    *sum += bytes;
                }
            });
        match example.filter(|_| nameless_bytes.is_none_or(|nameless| bytes > nameless)) {
            None => looked.map(|()| None),
            unread => Ok(unread),
        }
    })?;
    let Some(file) = unread else { return Ok(()) };
    bail!("there are inputs that the job has not read as they are now, such as {}", file.display())
}

fn absolute(file: &Path) -> PathBuf {
    path::absolute(file).unwrap_or_else(|_| file.to_owned())
}

/// Has `add` take in each file that this host finds, with its size. It starts afresh for a few seconds
/// while something is absent, since its mount may be about to come.
fn fold<T: Default + Send>(
    job: &dyn Job,
    add: impl Fn(&mut T, &Path, u64) + Sync,
) -> (T, Result<()>) {
    let mut pauses = UNSEEN.pauses();
    loop {
        let inputs = Mutex::new(T::default());
        let found = |file: &Path, bytes| {
            let file = absolute(file);
            add(&mut inputs.lock(), &file, bytes);
        };
        let looked = panics::catch("find_inputs", || job.find_inputs(&found));
        let inputs = mem::take(&mut *inputs.lock());
        let cause = looked.as_ref().err().and_then(|error| system_errors(error).last());
        match cause.map(io::Error::kind) {
            Some(ErrorKind::NotFound | ErrorKind::NotADirectory) => match pauses.next() {
                Some(pause) => thread::sleep(pause),
                None => return (inputs, Ok(())),
            },
            Some(_) => return (inputs, looked),
            // Looking again does not mend what the job itself refuses.
            None => return (inputs, Ok(())),
        }
    }
}

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} inputs of {} bytes", self.inputs.count, self.inputs.bytes)?;
        self.error.iter().try_for_each(|error| write!(f, ", and then {error}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(files: impl Iterator<Item = (u32, u32)>) -> Count {
        let mut count = Count::default();
        files.for_each(|(run, sample)| count.add(Path::new(&format!("/{run}/{sample}/1.fq")), 9));
        count
    }

    #[test]
    fn a_part_never_exceeds_the_whole_and_a_small_run_shows_beside_a_large_one() {
        for samples in [10, 10_000] {
            let all = || (0..3).flat_map(move |run| (0..samples).map(move |sample| (run, sample)));
            let whole = count(all());
            assert!(
                [1, 2, 7].iter().all(|&step| !count(all().rev().step_by(step)).exceeds(&whole))
            );
            let small = count(all().filter(|&(run, sample)| run == 0 || (run, sample) == (1, 0)));
            assert!(small.exceeds(&count(all().filter(|&(run, _)| run != 1))));
        }
    }
}
