//! Settling a stretch that takes longer to read than an epoch lasts, such as all of a large gzip file.

use std::path::Path;

use anyhow::Result;
use logstep_api::{FileStamp, Progress, Receipt, Sum, Trust, Verdict, parallel};
use logstep_io::fs::{self, File};
use logstep_state::files::SCRATCH;
use logstep_store::note::{self, Pace};

use super::audit::hash_of;

const REQUEST_BYTES: u64 = 4 << 20;
const STEP_BYTES: u64 = 4 * REQUEST_BYTES;

/// Most tasks read less, and millions of them are not worth a bookmark each.
const LONG_BYTES: u64 = 128 << 20;

/// If a long stretch is in doubt, reads nearly all of it, and gives a receipt for the rest that holds just if the
/// whole does. It goes on from where any node has left off, while the file has the same stamp.
pub fn shortened(
    receipt: Receipt,
    (path, trust): (&Path, &Trust),
    state: &Path,
    progress: Progress,
) -> Result<Receipt> {
    let Some(whole) = receipt.sum.filter(|sum| sum.bytes > LONG_BYTES) else { return Ok(receipt) };
    let now = FileStamp::of(path)?;
    if trust.verdict(path, receipt.stamp, now) != Verdict::InDoubt
        || !now.shows_edits()
        || fs::metadata(path)?.is_offline
    {
        return Ok(receipt);
    }
    let key = hash_of(&(path, now, receipt.range()));
    let bookmark = state.join(format!("{SCRATCH}/readings/{:03x}/{key:016x}", key >> 52));
    let work = state.join("runs");
    let (file, mut pace) = (File::open_input(path)?, Pace::start());
    let mut read: Sum = note::find(&bookmark).unwrap_or_default();
    let sum_at = |&start: &u64| {
        let mut bytes = vec![0; REQUEST_BYTES as usize];
        file.read_exact_at(&mut bytes, receipt.offset + start).map(|()| Sum::of(&bytes))
    };
    while whole.bytes - read.bytes > STEP_BYTES {
        let starts = (read.bytes..read.bytes + STEP_BYTES).step_by(REQUEST_BYTES as usize);
        for sum in parallel::map(&Vec::from_iter(starts), sum_at) {
            read = read.followed_by(sum?);
        }
        let wanted = progress(STEP_BYTES);
        if wanted.is_err() || pace.is_due() {
            note::put(&bookmark, &read, &work);
        }
        wanted?;
    }
    // Its round may yet be lost.
    if matches!(fs::try_exists(&bookmark), Ok(true)) {
        note::put(&bookmark, &read, &work);
    }
    // CRCs are linear, so that of the rest is what the start's lacks of the whole's.
    let blank = Sum { bytes: whole.bytes - read.bytes, crc: 0 };
    let rest = Sum { crc: read.followed_by(blank).crc ^ whole.crc, ..blank };
    Ok(Receipt { offset: receipt.offset + read.bytes, sum: Some(rest), ..receipt })
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use logstep_api::Settled;

    use super::*;

    #[test]
    fn epochs_too_short_for_a_stretch_read_it_between_them_and_miss_no_edit() {
        let dir = tempfile::tempdir().unwrap();
        let (path, trust) = (&dir.path().join("in"), &Trust::default());
        fs::create_dir(dir.path().join("runs")).unwrap();
        for edited_at in [None, Some(5), Some(135 << 20)] {
            fs::write(path, vec![7; 140 << 20]).unwrap();
            let copied = Receipt::of_file(path).unwrap().with_recall();
            let epoch = || {
                shortened(copied, (path, trust), dir.path(), &|_| Err(ErrorKind::Other.into())).ok()
            };
            assert!(epoch().is_none());
            if let Some(at) = edited_at {
                let file = File::options().write(true).open(path).unwrap();
                let before = FileStamp::of(path).unwrap();
                while FileStamp::of(path).unwrap() == before {
                    file.write_all_at(&[8], at).unwrap();
                }
            }
            let rest = (0..9).find_map(|_| epoch()).expect("each reads from the first byte");
            let settled = trust.settle(path, &[rest]).unwrap();
            assert_eq!(matches!(settled, Settled::Stands(_)), edited_at.is_none());
        }
    }
}
