//! Which files get a checksum, and the ones that this process has taken.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::{LazyLock, Mutex, PoisonError},
};

use anyhow::Result;
use logstep_api::{Aspect, FileStamp, Receipt, Use, Version, portable};

use super::Paths;

/// A file of up to this size gets a checksum when it is opened, so that a copy or a `touch` is no change.
/// Each node reads it once for that, and the program then finds it in the host's cache.
const SUMMED_IF_READ_BYTES: u64 = 64 << 20;
/// The same for one that is only looked at, as Python does at the source of a module that it has cached.
const SUMMED_IF_SEEN_BYTES: u64 = 256 << 10;
/// The same for one of many inputs, of which a program may need only a little.
const SUMMED_INPUT_BYTES: u64 = 1 << 20;
/// The same for one in a host's own folder. Each host's copy has its own date, so nothing else compares them.
const SUMMED_LOCAL_BYTES: u64 = 16 << 30;

/// So many checksums are kept for later attempts.
const KEPT_SUMS: usize = 1 << 16;

impl Paths {
    /// What is at a path now. It is the `earlier` version if that has the same stamp.
    pub(super) fn version_of(
        &self,
        path: &Path,
        is_read: bool,
        earlier: Option<&Version>,
    ) -> Result<Version> {
        let path = self.folders.working().join(path);
        let version = Version::of(&path)?;
        let Some(stamp) = version.stamp() else { return Ok(version) };
        if let Some(earlier) = earlier.filter(|it| it.stamp() == Some(stamp)) {
            return Ok(earlier.clone());
        }
        let limit = match self.folders.inputs_like(&path) {
            _ if self.is_local(&path) => u64::from(is_read) * SUMMED_LOCAL_BYTES,
            _ if !is_read => SUMMED_IF_SEEN_BYTES,
            Some(inputs) => SUMMED_INPUT_BYTES.max(SUMMED_IF_READ_BYTES / inputs),
            None => SUMMED_IF_READ_BYTES,
        };
        let summed = (stamp.bytes <= limit)
            .then(|| receipt_of(&path, stamp, || Receipt::of_file(&path).ok()))
            .flatten();
        if is_read && summed.is_none() {
            // The process meets any error too.
            _ = logstep_io::fs::File::open_input(&path);
        }
        Ok(Version::File { receipt: summed.unwrap_or(Receipt::without_sum(stamp)), is_read })
    }
}

/// The same use of a path in a host's own folder, under its [`portable`] name, if it has one.
pub fn portable_use(Use { path, version }: &Use) -> Option<Use> {
    let path = match version.aspect() {
        Aspect::Listing => portable::name_of_folder(path)?,
        _ => portable::name_of(path)?,
    };
    let &Version::File { receipt, is_read } = version else {
        return Some(Use { path, version: version.clone() }).filter(|_| !version.is_read());
    };
    let own =
        receipt_of(&path, receipt.stamp, || portable::receipt_of(&path, receipt.stamp).ok()?);
    Some(Use { path, version: Version::File { receipt: own.unwrap_or(receipt), is_read } })
}

/// Sums a file, unless this process has summed that version before. One that cannot be read is known by
/// its stamp alone, which is the stricter way.
fn receipt_of(
    path: &Path,
    stamp: FileStamp,
    sum: impl FnOnce() -> Option<Receipt>,
) -> Option<Receipt> {
    static SUMMED: LazyLock<Mutex<HashMap<PathBuf, Receipt>>> = LazyLock::new(Mutex::default);
    let summed = || SUMMED.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(&receipt) = summed().get(path).filter(|it| it.stamp == stamp) {
        return Some(receipt);
    }
    let receipt = sum()?;
    let mut summed = summed();
    if summed.len() >= KEPT_SUMS {
        summed.clear();
    }
    summed.insert(path.to_owned(), receipt);
    Some(receipt)
}
