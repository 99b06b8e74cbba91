//! A list of values that is read many times, and moves to a file if it outgrows its memory.

use std::{
    fs::File,
    io::{BufReader, Read, Seek, Write},
    path::Path,
};

use anyhow::{Context, Result};

/// Each value is its length and then its bytes. The older ones are in the file, if there is one.
pub struct Spool<'a> {
    memory: Vec<u8>,
    memory_limit: usize,
    folder: &'a Path,
    /// It has no name, so a node that is killed leaves nothing behind.
    file: Option<File>,
    values_in_file: usize,
    values_in_memory: usize,
}

impl<'a> Spool<'a> {
    pub fn new(memory_limit: usize, folder: &'a Path) -> Self {
        let (memory, file, values_in_file, values_in_memory) = Default::default();
        Self { memory, memory_limit, folder, file, values_in_file, values_in_memory }
    }

    pub fn push(&mut self, value: &[u8]) -> Result<()> {
        if self.memory.len() + value.len() > self.memory_limit {
            self.spill().with_context(|| format!("cannot spill to {}", self.folder.display()))?;
        }
        self.memory.extend_from_slice(&(value.len() as u32).to_le_bytes());
        self.memory.extend_from_slice(value);
        self.values_in_memory += 1;
        Ok(())
    }

    /// Hands `take` every value, in order.
    pub fn for_each(&mut self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut value = Vec::new();
        let mut replay = |source: &mut dyn Read, values| {
            (0..values).try_for_each(|_| {
                let mut length = [0; 4];
                source.read_exact(&mut length)?;
                value.resize(u32::from_le_bytes(length) as usize, 0);
                source.read_exact(&mut value)?;
                take(&value)
            })
        };
        if let Some(file) = &mut self.file {
            file.rewind()?;
            replay(&mut BufReader::with_capacity(64 << 10, file), self.values_in_file)
                .with_context(|| {
                    format!("cannot read back a spill in {}", self.folder.display())
                })?;
        }
        replay(&mut &self.memory[..], self.values_in_memory)
    }

    pub fn clear(&mut self) {
        self.memory.clear();
        (self.file, self.values_in_file, self.values_in_memory) = Default::default();
    }

    fn spill(&mut self) -> Result<()> {
        let file = match self.file.take() {
            Some(file) => file,
            None => tempfile::tempfile_in(self.folder)?,
        };
        let file = self.file.insert(file);
        file.seek(std::io::SeekFrom::End(0))?;
        file.write_all(&self.memory)?;
        self.memory.clear();
        self.values_in_file += std::mem::take(&mut self.values_in_memory);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_beyond_the_limit_come_back_in_order_every_time() {
        let folder = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(100, folder.path());
        let values: Vec<_> = (0..200).map(|length| vec![length as u8; length]).collect();
        values.iter().for_each(|value| spool.push(value).unwrap());
        assert!(spool.memory.len() < 300);
        for _ in 0..2 {
            let mut expected = values.iter();
            let check = |value: &[u8]| {
                assert_eq!(value, expected.next().unwrap());
                Ok(())
            };
            spool.for_each(check).unwrap();
            assert!(expected.next().is_none());
        }
    }
}
