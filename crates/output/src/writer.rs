//! Writing bytes so that each can be checked later.

use std::{
    io::{self, Write},
    ops::Deref,
};

use logstep_store::{
    run::{Appender, Error, Extent},
    sum::Summer,
};

/// Writes this large start to be written back while the next is made. Smaller ones are left for
/// the kernel to gather.
const WRITEBACK_BYTES: usize = 1 << 20;

/// Buffers bytes, appends them to a file, and keeps their checksums in a `C`.
pub struct Writer<F, C> {
    file: F,
    buffer: Vec<u8>,
    buffer_bytes: usize,
    checksums: C,
}

/// What a [`Writer`] remembers of each write.
pub trait Checksums: Default {
    fn record(&mut self, bytes: &[u8], offset: u64);
}

/// For a pack, in which the writes of many threads alternate.
impl Checksums for Vec<Extent> {
    fn record(&mut self, bytes: &[u8], offset: u64) {
        self.push(Extent::of(bytes, offset));
    }
}

/// For a stretch of a file that has no other writer.
impl Checksums for Summer {
    fn record(&mut self, bytes: &[u8], _: u64) {
        self.add(bytes);
    }
}

impl<F: Deref<Target = Appender>, C: Checksums> Writer<F, C> {
    pub fn new(file: F, buffer_bytes: usize) -> Self {
        Self { file, buffer: Vec::new(), buffer_bytes, checksums: C::default() }
    }

    /// Writes the rest. It is for the caller to sync the file.
    pub fn finish(mut self) -> Result<C, Error> {
        self.append()?;
        Ok(self.checksums)
    }

    /// Those of what it has written so far.
    pub fn checksums(&self) -> &C {
        &self.checksums
    }

    pub fn push(&mut self, mut bytes: &[u8]) -> Result<(), Error> {
        while let Some(fitting) = bytes.split_off(..self.buffer_bytes - self.buffer.len()) {
            self.buffer.extend_from_slice(fitting);
            self.append()?;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    fn append(&mut self) -> Result<(), Error> {
        if !self.buffer.is_empty() {
            let offset = self.file.append(&self.buffer)?;
            if self.buffer.len() >= WRITEBACK_BYTES {
                self.file.start_writeback(offset..offset + self.buffer.len() as u64);
            }
            self.checksums.record(&self.buffer, offset);
            self.buffer.clear();
        }
        Ok(())
    }
}

impl<F: Deref<Target = Appender>, C: Checksums> Write for Writer<F, C> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.push(bytes).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.append().map_err(io::Error::other)
    }
}
