//! Checksums of the large files that the first attempt has read.
//!
//! For every node to sum those would cost too much, so their entries have only stamps. One node sums each beside
//! the work, and a resume can then tell a `chmod` or a copy from an edit.

use std::path::{Path, PathBuf};

use anyhow::Result;
use logstep_api::{FileStamp, Receipt, Use, Version};
use logstep_io::{
    fs::{self, File},
    thread,
};
use logstep_protocol::stored;
use logstep_store::anchor::Anchor;

use super::{Comparer, Entry, hash_of, journal};

/// So much is summed in all, which a resume may have to read again as it plans.
const MOST_BYTES: u64 = 16 << 30;

/// Starts on the first attempt's `entries`, unless another node has. Their sums go into the work's `folder`.
pub fn sum(anchor: &Anchor, folder: &Path, entries: &[Entry]) {
    let mut files =
        Vec::from_iter(entries.iter().filter_map(|it| Some((bare_stamp(&it.used)?, it.clone()))));
    files.sort_unstable_by_key(|(stamp, _)| *stamp);
    let (anchor, folder, is_any) = (anchor.clone(), folder.to_owned(), !files.is_empty());
    let sum_all = move || {
        let stamps = Vec::from_iter(files.iter().map(|(stamp, _)| *stamp));
        File::create_new(folder.join(format!("{:016x}.claim", hash_of(&stamps))))?;
        let mut bytes = 0;
        for (stamp, mut entry) in files {
            let (path, record) = (&entry.used.path, record_of(&folder, &entry.used));
            bytes += stamp.bytes;
            // A resume has the files of all saved tasks among these, and none is to be recalled from tape.
            if bytes <= MOST_BYTES && !fs::metadata(path)?.is_offline {
                let receipt = Receipt::of_start(path, stamp)?;
                if FileStamp::of(path)? == stamp {
                    entry.used.version = Version::File { receipt, is_read: true };
                    journal::create(&anchor, &record, &journal::frame(&entry)?)?;
                }
            }
        }
        anyhow::Ok(())
    };
    // Without a sum, such a resume takes `--trust-dates`.
    let _ = is_any.then(|| thread::spawn("sums", sum_all));
}

/// The same use, with the checksum that the work's `folder` has for it, if any.
pub fn with_sum(folder: &Path, used: Use) -> Result<Use> {
    let frames = match bare_stamp(&used).map(|_| journal::read(&record_of(folder, &used))) {
        Some(Err(error)) if error.is::<journal::Damaged>() => None,
        read => read.transpose()?.flatten(),
    };
    Ok(match frames.iter().flatten().next() {
        Some(frame) => Use { version: stored::decode::<Entry>(frame)?.used.version, ..used },
        None => used,
    })
}

/// Why a resume cannot tell if a file is the one that was `used`, if it has neither a checksum nor a change time.
pub fn doubt(comparer: &Comparer, used: &Use) -> Option<String> {
    bare_stamp(used).filter(|it| {
        !(it.shows_edits() || comparer.trust.dates || comparer.may_differ(&used.path))
    })?;
    Some(format!(
        "{} may have been edited: its mount keeps no change times, and it is too large for a checksum \
         (if it is unchanged, give --trust-dates)",
        used.name()
    ))
}

fn bare_stamp(used: &Use) -> Option<FileStamp> {
    match used.version {
        Version::File { receipt: Receipt { stamp, sum: None, .. }, is_read: true } => Some(stamp),
        _ => None,
    }
}

fn record_of(folder: &Path, used: &Use) -> PathBuf {
    folder.join(format!("{:016x}.sum", hash_of(&(&used.path, bare_stamp(used)))))
}
