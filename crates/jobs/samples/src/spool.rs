//! A list of values that is read many times, and moves to a file if it outgrows its memory.

use std::{
    fs::{self, File},
    io::{BufReader, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use logstep_api::{ScratchTraffic, Unwritable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each value is followed by a checksum of it and its number, which is checked if it comes from the file.
const CHECKSUM_BYTES: usize = 8;

/// The older values are in the file, if there is one.
pub struct Spool<'a> {
    /// Where each value starts, counting the file's bytes and then the memory's, and the last ends.
    borders: Vec<usize>,
    memory: Vec<u8>,
    memory_limit: usize,
    folder: &'a Path,
    /// It has no name, so a node that is killed leaves nothing behind.
    file: Option<File>,
    values_in_file: usize,
}

impl<'a> Spool<'a> {
    /// Its file will lie in `folder`.
    pub fn new(memory_limit: usize, folder: &'a Path) -> Self {
        let (memory, file, values_in_file) = Default::default();
        Self { borders: vec![0], memory, memory_limit, folder, file, values_in_file }
    }

    /// Adds a value, which gets the next number.
    pub fn push(&mut self, value: &[u8]) -> Result<()> {
        if self.memory.len() + value.len() > self.memory_limit {
            self.spill().with_context(|| Unwritable(self.folder.into()))?;
        }
        self.memory.extend_from_slice(value);
        self.memory.extend(checksum(self.borders.len() - 1, value));
        self.borders.push(self.borders[self.values_in_file] + self.memory.len());
        Ok(())
    }

    /// Hands `take` each value with one of these `numbers`, in order.
    pub fn for_each(
        &mut self,
        numbers: Range<usize>,
        mut take: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let first_in_memory = self.values_in_file.clamp(numbers.start, numbers.end);
        if let Some(file) = &mut self.file {
            file.seek(SeekFrom::Start(self.borders[numbers.start] as u64))?;
            let (mut reader, mut value) = (BufReader::with_capacity(64 << 10, file), Vec::new());
            for number in numbers.start..first_in_memory {
                value.resize(self.borders[number + 1] - self.borders[number], 0);
                let unreadable =
                    || format!("cannot read back a spill in {}", self.folder.display());
                reader.read_exact(&mut value).with_context(unreadable)?;
                ScratchTraffic::count_read(value.len());
                let (value, stored) = value.split_at(value.len() - CHECKSUM_BYTES);
                ensure!(stored == checksum(number, value), "{}: it is damaged", unreadable());
                take(number, value)?;
            }
        }
        let place = |number: usize| self.borders[number] - self.borders[self.values_in_file];
        (first_in_memory..numbers.end).try_for_each(|number| {
            take(number, &self.memory[place(number)..place(number + 1) - CHECKSUM_BYTES])
        })
    }

    /// Drops all values.
    pub fn clear(&mut self) {
        self.borders.truncate(1);
        self.memory.clear();
        (self.file, self.values_in_file) = Default::default();
    }

    fn spill(&mut self) -> Result<()> {
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                let _ = fs::create_dir(self.folder);
                crate::scratch::file_in(self.folder)?.into_file()
            }
        };
        let file = self.file.insert(file);
        file.seek(SeekFrom::End(0))?;
        file.write_all(&self.memory)?;
        ScratchTraffic::count_written(self.memory.len());
        self.memory.clear();
        self.values_in_file = self.borders.len() - 1;
        Ok(())
    }
}

fn checksum(number: usize, value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(value, number as u64).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_damaged_spill_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(10, folder.path());
        (0..3).for_each(|_| spool.push(b"a value of some length").unwrap());
        spool.file.as_ref().unwrap().write_all_at(b"A", 0).unwrap();
        assert!(spool.for_each(0..3, |_, _| Ok(())).unwrap_err().to_string().contains("damaged"));
    }

    #[test]
    fn values_beyond_the_limit_come_back_in_order_every_time() {
        let folder = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(100, folder.path());
        let values: Vec<_> = (0..200).map(|length| vec![length as u8; length]).collect();
        values.iter().for_each(|value| spool.push(value).unwrap());
        assert!(spool.memory.len() < 300);
        for numbers in [0..200, 0..200, 50..60, 199..200] {
            let mut expected = values[numbers.clone()].iter();
            let check = |_, value: &[u8]| {
                assert_eq!(value, expected.next().unwrap());
                Ok(())
            };
            spool.for_each(numbers, check).unwrap();
            assert!(expected.next().is_none());
        }
    }
}
