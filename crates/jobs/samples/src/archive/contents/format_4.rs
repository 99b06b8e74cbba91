//! The files of evidence that release 0.1.0 has made, which has no receipts.
//!
//! A file's version was a hash of its name, size, date and a few excerpts. The evidence has a hash of
//! each 4 MiB of the file, with its place and that version. It also has one of the version with each
//! change time at which the file was read, so only a file with another change time is read again.

use std::{
    fs::File,
    io,
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::Path,
};

use anyhow::{Context as _, Result};
use logstep_api::{Damage, FileStamp, Receipt, Sum, Summer, excerpts};
use logstep_compressed::{Format, Reader};
use logstep_io::fs::unreadable;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::recogniser::{MOST_NAMESAKES, Recogniser, Recognition};
use crate::sheet::{LaneFile, Version};

const PIECE_BYTES: u64 = 4 << 20;

/// Unless it `is_thorough`, a file that has its old version is not read.
pub(super) fn recognise(
    evidence: &Recogniser,
    found: &LaneFile,
    is_thorough: bool,
) -> Result<Recognition> {
    let (path, stamp) = (evidence.root.join(&found.file.0), found.file.1);
    let same = |version, sum| Recognition::same(version, vec![Receipt { stamp, offset: 0, sum }]);
    let mut namesakes = evidence.inventory.versions_in_place_of(found).take(MOST_NAMESAKES);
    if evidence.trust.assumes(&path)
        && let Some(version) = namesakes.next()
    {
        return Ok(Recognition::same(version, vec![Receipt::of_file(&path)?]));
    }
    let read = || {
        let file = File::open(&path)?;
        let version = version_of(&path, stamp)?;
        if evidence.inventory.has(version) {
            return Ok(
                if is_known(xxh3_64_with_seed(&version.bytes(), stamp.changed_ns as u64), evidence)
                {
                    same(version, None)
                } else if !is_thorough || evidence.trust.dates {
                    Recognition::same(version, Vec::new())
                } else {
                    let sum = sum_if_known(&file, stamp.bytes, version, evidence)?;
                    sum.map_or(Recognition::Edited, |sum| same(version, Some(sum)))
                },
            );
        }
        // It may only have another date. Its old size is not known, so its last piece must show that.
        for version in namesakes.filter(|_| !stamp.bytes.is_multiple_of(PIECE_BYTES)) {
            if let Some(sum) = sum_if_known(&file, stamp.bytes, version, evidence)? {
                return Ok(same(version, Some(sum)));
            }
        }
        io::Result::Ok(Recognition::Other)
    };
    read().with_context(|| unreadable(&path))
}

/// Whether a file has these `excerpts`, and they are all of it, or hold a checksum of all its text that is right.
///
/// They are a CRC-32, which is blind to bytes that their own CRC-32 follows. So they never vouch for a CRAM
/// file, or for gzip that stores its text as it is.
pub fn excerpts_vouch_for(path: &Path, excerpts: u32) -> Result<bool> {
    let read = || {
        let (file, mut reader) = (File::open(path)?, Reader::open(path)?);
        let size = file.metadata()?.len();
        let are_all_of_it = size <= excerpts::ALL_BYTES;
        if excerpts::of(path, size)? != excerpts {
            return Ok(false);
        }
        if reader.format() == Format::Plain {
            return Ok(are_all_of_it && !reader.fill()?.starts_with(b"CRAM"));
        }
        if !are_all_of_it && reader.format() != Format::Gzip {
            return Ok(false);
        }
        let (mut sum, mut trailer) = (crc32fast::Hasher::new(), [0; 8]);
        while let text @ [_, ..] = reader.fill()? {
            sum.update(text);
            let bytes = text.len();
            reader.consume(bytes);
        }
        // A file of several members ends with the last one's checksum.
        file.read_exact_at(&mut trailer, size - 8)?;
        let expected = [sum.finalize(), reader.text_offset() as u32].map(u32::to_le_bytes);
        anyhow::Ok(
            reader.text_offset() > size && (are_all_of_it || trailer == expected.as_flattened()),
        )
    };
    match read().map_err(Damage::unless_io) {
        Err(error) if error.is::<Damage>() => Ok(false),
        read => read.with_context(|| unreadable(path)),
    }
}

fn version_of(path: &Path, stamp: FileStamp) -> io::Result<Version> {
    let excerpts = excerpts::of(path, stamp.bytes)?;
    let stamp = xxh3_64_with_seed(&stamp.modified_ns.to_le_bytes(), stamp.bytes);
    let content = xxh3_64_with_seed(&excerpts.to_le_bytes(), stamp);
    Ok(Version::from_hash(xxh3_64_with_seed(
        path.file_name().unwrap_or_default().as_bytes(),
        content,
    )))
}

/// The file's checksum, if each of its pieces is known to be one of that `version`.
fn sum_if_known(
    file: &File,
    size: u64,
    version: Version,
    evidence: &Recogniser,
) -> io::Result<Option<Sum>> {
    let (mut buffer, mut summer) = (vec![0; PIECE_BYTES.min(size) as usize], Summer::default());
    for number in 0..size.div_ceil(PIECE_BYTES) {
        let start = number * PIECE_BYTES;
        let (piece, mut hash) =
            (&mut buffer[..PIECE_BYTES.min(size - start) as usize], Xxh3::new());
        file.read_exact_at(piece, start)?;
        hash.update(&[version.bytes(), number.to_le_bytes()].concat());
        hash.update(piece);
        evidence.count(piece.len() as u64)?;
        if !is_known(hash.digest(), evidence) {
            return Ok(None);
        }
        summer.add(piece);
    }
    Ok(Some(summer.sum()))
}

fn is_known(hash: u64, evidence: &Recogniser) -> bool {
    evidence.records.old_hashes.binary_search(&hash.to_le_bytes()).is_ok()
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Read};

    use flate2::{Compression, read::GzEncoder};

    use super::*;

    fn gzip(text: &[u8], level: u32) -> Vec<u8> {
        let mut bytes = Vec::new();
        GzEncoder::new(text, Compression::new(level)).read_to_end(&mut bytes).unwrap();
        bytes
    }

    /// Whether the excerpts of what a file held `then` vouch for what it holds `now`.
    fn vouches(then: &[u8], now: &[u8]) -> bool {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, now).unwrap();
        excerpts_vouch_for(file.path(), crc32fast::hash(then)).unwrap()
    }

    #[test]
    fn excerpts_do_not_vouch_for_bytes_that_their_own_crc_follows() {
        let texts = [[b'A'; 500], [b'C'; 500]];
        let cram = |text: &[u8]| [b"CRAM", text, &crc32fast::hash(text).to_le_bytes()].concat();
        for [then, now] in [texts.map(|it| cram(&it)), texts.map(|it| gzip(&it, 0))] {
            assert_eq!(crc32fast::hash(&then), crc32fast::hash(&now));
            assert_ne!(Sum::of(&then), Sum::of(&now));
            assert!(!vouches(&then, &now));
        }
        for [then, now] in [texts.map(Vec::from), texts.map(|it| gzip(&it, 6))] {
            assert!(vouches(&then, &then) && !vouches(&then, &now));
        }
    }
}
