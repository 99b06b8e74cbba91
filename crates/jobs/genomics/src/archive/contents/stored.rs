//! Going through the receipts of a sample's files in order, and decoding only a few at a time.

use anyhow::{Context, Result};

use super::{Contents, MARK};

/// So many files' records are decoded at once.
const FILES_A_PART: usize = 128;

/// Any number of [`Contents`]' [bytes](Contents::bytes), or [pieces](Contents::pieces), one after another.
pub struct StoredContents<'a> {
    /// Each with its path, by which they are sorted.
    records: Vec<(&'a str, &'a [u8])>,
    old_hashes: Vec<[u8; 8]>,
}

impl<'a> StoredContents<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self> {
        let (mut words, mut old_hashes, mut records) =
            (bytes.as_chunks().0, Vec::new(), Vec::new());
        while let Some(&word) = words.split_off_first() {
            if word != MARK {
                old_hashes.push(word);
                continue;
            }
            let size = words.split_off_first().map(|&size| u64::from_le_bytes(size) as usize);
            let record = size.and_then(|size| words.split_off(..size));
            let record = record.context("a receipt is cut short")?.as_flattened();
            // The path is a record's first field.
            records.push((postcard::from_bytes(record)?, record));
        }
        old_hashes.sort_unstable();
        records.sort_unstable();
        Ok(Self { records, old_hashes })
    }

    /// All of them as one.
    pub fn whole(self) -> Result<Contents> {
        Contents::joined(&self.records, self.old_hashes)
    }

    /// The same in parts, in order. All records of a file are in one part.
    pub fn parts(&self) -> impl Iterator<Item = Result<Contents>> {
        let mut files = 0;
        let parts = self.records.chunk_by(move |a, b| {
            files += usize::from(a.0 != b.0);
            a.0 == b.0 || files % FILES_A_PART != 0
        });
        let first = Contents::joined(&[], self.old_hashes.clone());
        [first].into_iter().chain(parts.map(|records| Contents::joined(records, Vec::new())))
    }
}

#[cfg(test)]
mod tests {
    use logstep_api::{FileStamp, Receipt, Sum};

    use super::*;

    #[test]
    fn the_parts_have_the_bytes_of_the_whole() {
        let stamp = FileStamp { bytes: 3, ..FileStamp::default() };
        let piece = |number: u64| {
            let receipt = Receipt {
                offset: number % 3,
                sum: Some(Sum::of(b"A")),
                ..Receipt::without_sum(stamp)
            };
            Contents::of(&((number / 3).to_string().into(), stamp), receipt).bytes().unwrap()
        };
        let mut pieces = Vec::from_iter((0..1500).map(piece).chain([b"old hash".to_vec()]));
        fastrand::Rng::with_seed(1).shuffle(&mut pieces);
        let bytes = pieces.concat();
        let stored = StoredContents::new(&bytes).unwrap();
        let parts = Vec::from_iter(stored.parts().flat_map(|it| it.unwrap().bytes().unwrap()));
        let whole = stored.whole().unwrap();
        assert!(parts == whole.bytes().unwrap() && whole.whole_files().count() == 500);
    }
}
