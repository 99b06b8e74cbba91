//! What a file must hold.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use crc32fast::Hasher;
use logstep_io::fs::File;
use serde::{Deserialize, Serialize};

use crate::parallel;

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
