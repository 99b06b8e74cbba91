//! The few bytes of each input that release 0.1.0 took a checksum of, in the place of receipts.

use std::{collections::BTreeSet, io, path::Path};

use logstep_io::fs::File;

const EXCERPT_BYTES: u64 = 4 << 10;

/// They are all of a file up to this size.
pub const ALL_BYTES: u64 = 3 * EXCERPT_BYTES;

/// The CRC of the first, the middle and the last few bytes.
pub fn of(path: &Path, size: u64) -> io::Result<u32> {
    let file = File::open(path)?;
    let (mut sum, last) = (crc32fast::Hasher::new(), size.saturating_sub(EXCERPT_BYTES));
    let mut excerpt = vec![0; EXCERPT_BYTES.min(size) as usize];
    for start in BTreeSet::from([0, last / 2, last]) {
        file.read_exact_at(&mut excerpt, start)?;
        sum.update(&excerpt);
    }
    Ok(sum.finalize())
}
