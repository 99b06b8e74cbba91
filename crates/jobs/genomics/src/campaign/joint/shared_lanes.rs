//! Finds a lane that two samples have under different paths.
//!
//! Samples are listed apart, so each sends the checksums of its files to the last stage, where equal ones meet.

use std::{cmp::Reverse, collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path};

use anyhow::{Context, Result, ensure};
use logstep_api::{Emit, FileStamp, Values};
use logstep_io::fs::unreadable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{archive::StoredContents, grid::EvidenceKey, sheet::is_absence, study::Sample};

/// A smaller file may be a placeholder without reads.
const LEAST_BYTES: u64 = 512;

/// So many samples are named.
const MOST_NAMED: usize = 10;

/// One sample's hold on a file.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Holder {
    column: u32,
    path: String,
    /// The file's inode and date, which a link shares and a copy does not.
    identity: (u64, i64),
    /// A digest of the checksums of all the sample's files.
    all_files: u64,
}

/// For the first few samples that have a file of an earlier one, those two.
#[derive(Default, Serialize, Deserialize)]
pub struct SharedLanes {
    /// Where the very file is mixed with other reads of another patient, whose genotypes are then nobody's, or has
    /// been moved to another patient.
    mixtures: BTreeMap<u32, [Holder; 2]>,
    /// The rest may be meant, as in a rehearsal with one genome under many names.
    others: BTreeMap<u32, [Holder; 2]>,
}

/// Sends the files of the sample in a `column`.
pub fn emit(
    contents: &mut StoredContents,
    column: u32,
    genome_size: u64,
    out: &mut dyn Emit,
) -> Result<()> {
    let mut crcs = Vec::new();
    for_each_file(contents, |number, (crc, ..)| {
        crcs.push((crc, Reverse(number)));
        Ok(())
    })?;
    // Of files with one checksum, the last stands for all.
    crcs.sort_unstable();
    crcs.dedup_by_key(|(crc, _)| *crc);
    let all_files = xxh3_64(&Vec::from_iter(crcs.iter().flat_map(|(crc, _)| crc.to_le_bytes())));
    for_each_file(contents, |number, (crc, path, stamp)| {
        if crcs.binary_search(&(crc, Reverse(number))).is_err() {
            return Ok(());
        }
        let holder = Holder { column, path, identity: (stamp.inode, stamp.modified_ns), all_files };
        let key = EvidenceKey::of_file(crc, genome_size).encode();
        out.emit_ordered(&key, column.into(), &postcard::to_stdvec(&holder)?)
    })
}

/// Gives `take` the number of each file that may have reads, with its checksum, its path and its stamp.
fn for_each_file(
    contents: &mut StoredContents,
    mut take: impl FnMut(usize, (u64, String, FileStamp)) -> Result<()>,
) -> Result<()> {
    let mut numbers = 0..;
    contents.for_each_part(|part| {
        let files = part.whole_files().filter(|(.., stamp)| stamp.bytes >= LEAST_BYTES);
        files.zip(&mut numbers).try_for_each(|(file, number)| take(number, file))
    })
}

impl SharedLanes {
    /// Takes the holders of one checksum. Their paths start from `folder`.
    pub fn add(&mut self, values: &mut Values, samples: &[Sample], folder: &Path) -> Result<()> {
        let person = |it: &Holder| {
            samples.get(it.column as usize).map(|it| it.person).context("a file has no sample")
        };
        let (mut earliest, mut by_identity) = (None, BTreeMap::new());
        while let Some(value) = values.next_value()? {
            let holder: Holder = postcard::from_bytes(value)?;
            let earliest = earliest.get_or_insert_with(|| holder.clone());
            let linked = by_identity.entry(holder.identity).or_insert_with(|| holder.clone());
            if person(linked)? != person(&holder)?
                && (linked.all_files != holder.all_files || was_moved([linked, &holder], folder)?)
            {
                note(&mut self.mixtures, [linked.clone(), holder]);
            } else if earliest.column != holder.column {
                note(&mut self.others, [earliest.clone(), holder]);
            }
        }
        Ok(())
    }

    pub fn merge(&mut self, other: Self) {
        other.mixtures.into_values().for_each(|pair| note(&mut self.mixtures, pair));
        other.others.into_values().for_each(|pair| note(&mut self.others, pair));
    }

    /// Refuses any mixture, and gives a warning for each of the others.
    pub fn check(&self, samples: &[Sample]) -> Result<Vec<String>> {
        let describe = |pair: &[Holder; 2], likeness| {
            let [first, second] = pair.each_ref().map(|Holder { path, column, .. }| {
                format!("{path} of sample {}", samples[*column as usize].name)
            });
            format!("{second} {likeness} {first}")
        };
        ensure!(
            self.mixtures.is_empty(),
            "two patients have reads of one file, by a link or a move: {}. Give the wrong sample only its own \
             files, named one by one or with other wildcards, or leave it out, and run again with --overwrite",
            Vec::from_iter(self.mixtures.values().map(|it| describe(it, "is the file"))).join("; ")
        );
        Ok(self.others.values().map(|it| describe(it, "has the same bytes as")).collect())
    }
}

/// Whether the file of two `holders` has one's path for its only name, and the other's leads nowhere.
fn was_moved(holders: [&Holder; 2], folder: &Path) -> Result<bool> {
    let look = |Holder { path, .. }: &Holder| match fs::symlink_metadata(folder.join(path)) {
        Err(error) if is_absence(&error) => Ok(None),
        found => found.map(Some).with_context(|| unreadable(&folder.join(path))),
    };
    Ok(match (look(holders[0])?, look(holders[1])?) {
        (Some(file), None) | (None, Some(file)) => {
            (file.ino(), file.nlink()) == (holders[0].identity.0, 1)
        }
        _ => false,
    })
}

/// The result does not depend on the order in which pairs come.
fn note(pairs: &mut BTreeMap<u32, [Holder; 2]>, pair: [Holder; 2]) {
    if pairs.get(&pair[1].column).is_none_or(|kept| pair < *kept) {
        pairs.insert(pair[1].column, pair);
    }
    if pairs.len() > MOST_NAMED {
        pairs.pop_last();
    }
}
