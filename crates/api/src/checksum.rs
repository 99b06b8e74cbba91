//! What a file must hold.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context as _, Result, ensure};
use crc32fast::Hasher;
use logstep_io::fs::{Advice, File};
use serde::{Deserialize, Serialize};

use crate::parallel;

const EXCERPT_BYTES: u64 = 4 << 10;

/// A shared file's checksum, as it was when the file was made.
///
/// It is a CRC, since that of a file follows from those of its chunks. A host has checked those on
/// arrival, so it need not look at the bytes again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    /// That of gzip.
    pub crc32: u32,
    /// What the user should do if the file has another.
    pub remedy: String,
}

impl Checksum {
    /// The CRC of a file's first, middle and last 4 KiB. It tells apart files of one size and date, and
    /// unlike their inodes it survives a copy. The end of a gzip file has the CRC of all its text.
    pub fn of_excerpts(path: &Path) -> Result<u32> {
        let read = || {
            let file = File::open(path)?;
            file.advise(None, Advice::Random);
            let size = file.metadata()?.len();
            let (mut sum, mut excerpt) = (Hasher::new(), vec![0; EXCERPT_BYTES.min(size) as usize]);
            let last = size.saturating_sub(EXCERPT_BYTES);
            for start in BTreeSet::from([0, last / 2, last]) {
                file.read_exact_at(&mut excerpt, start)?;
                sum.update(&excerpt);
            }
            anyhow::Ok(sum.finalize())
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Whether those excerpts are all of a file of so many `bytes`.
    pub fn excerpts_cover(bytes: u64) -> bool {
        bytes <= 3 * EXCERPT_BYTES
    }

    /// Reads a file on several threads, and gives its CRC.
    pub fn crc32_of(path: &Path) -> Result<u32> {
        const PIECE_BYTES: u64 = 4 << 20;
        let read = || {
            let file = File::open(path)?;
            let size = file.metadata()?.len();
            let starts: Vec<_> = (0..size).step_by(PIECE_BYTES as usize).collect();
            let pieces = parallel::map(&starts, |&start| {
                let mut piece = vec![0; PIECE_BYTES.min(size - start) as usize];
                file.read_exact_at(&mut piece, start)?;
                anyhow::Ok(Hasher::new_with_initial_len(
                    crc32fast::hash(&piece),
                    piece.len() as u64,
                ))
            });
            let mut whole = Hasher::new();
            for piece in pieces {
                whole.combine(&piece?);
            }
            anyhow::Ok(whole.finalize())
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Fails unless the CRC that was `found` for the file at `path` is this one.
    pub fn check(&self, found: u32, path: &Path) -> Result<()> {
        let Self { crc32, remedy } = self;
        ensure!(
            found == *crc32,
            "{} is damaged (its checksum is {found:08x}, not {crc32:08x}): {remedy}",
            path.display()
        );
        Ok(())
    }
}
