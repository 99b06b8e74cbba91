//! `checksums.tsv`, the list of an output's other files.
//!
//! ```text
//! #crc64nvme        bytes  file
//! 9d2f0c1e77a3b548  81730  cohort.vcf.gz
//! #end              <the CRC of the lines above>
//! ```

use std::{collections::BTreeMap, fmt::Write as _};

use crate::{
    run::{Error, Flaw, Folder},
    sum::Sum,
};

/// The list's name in the output.
pub const LIST: &str = "checksums.tsv";

const HEADING: &str = "#crc64nvme\tbytes\tfile\n";

/// A larger file is not a list, and is not read into memory.
const MOST_BYTES: u64 = 1 << 30;

/// The sum of each file, by its path within the output.
#[derive(Debug, Default, PartialEq)]
pub struct List(pub BTreeMap<String, Sum>);

impl List {
    /// Reads the list in `folder`. Gives it with its own sum.
    pub fn read(folder: &Folder) -> Result<(Self, Sum), Error> {
        let file = folder.open(LIST)?;
        file.distrust_cache();
        let damaged = || folder.damaged(LIST, Flaw::NotAsWritten);
        let size = Some(file.size()?).filter(|&size| size <= MOST_BYTES).ok_or_else(damaged)?;
        let mut bytes = vec![0; size as usize];
        file.fill(&mut bytes, 0)?;
        Ok((Self::decode(&bytes).ok_or_else(damaged)?, Sum::of(&bytes)))
    }

    /// Reads a list that must have this sum.
    pub fn read_sealed(folder: &Folder, sum: Sum) -> Result<Self, Error> {
        let (list, found) = Self::read(folder)?;
        (found == sum).then_some(list).ok_or_else(|| folder.damaged(LIST, Flaw::WrongSum(0, sum)))
    }

    /// The size of all files.
    pub fn bytes(&self) -> u64 {
        self.0.values().fold(0, |total, sum| total.saturating_add(sum.bytes))
    }

    /// The bytes of the list's file.
    pub fn encode(&self) -> Vec<u8> {
        let mut text = HEADING.to_owned();
        for (name, Sum { bytes, crc }) in &self.0 {
            let _ = writeln!(text, "{crc:016x}\t{bytes}\t{name}");
        }
        let _ = writeln!(text, "#end\t{:016x}", Sum::of(text.as_bytes()).crc);
        text.into_bytes()
    }

    /// The list that has these bytes, unless they are damaged.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let lines = str::from_utf8(bytes).ok()?.split_terminator('\n');
        let row = |line: &str| {
            let (crc, rest) = line.split_once('\t')?;
            let (bytes, name) = rest.split_once('\t')?;
            let sum = Sum { bytes: bytes.parse().ok()?, crc: u64::from_str_radix(crc, 16).ok()? };
            let is_inside = name.split('/').all(|step| !matches!(step, "" | ".."));
            is_inside.then(|| (name.to_owned(), sum))
        };
        let rows = lines.filter(|line| !line.starts_with('#')).map(row);
        Some(Self(rows.collect::<Option<_>>()?)).filter(|list| list.encode() == bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_or_cut_shows() {
        let list = List([("#a\tb".into(), Sum::of(b"")), ("c/d".into(), Sum::of(b"d"))].into());
        let bytes = list.encode();
        assert_eq!(List::decode(&bytes), Some(list));
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!((List::decode(&flipped), List::decode(&bytes[..bit / 8])), (None, None));
        }
    }
}
