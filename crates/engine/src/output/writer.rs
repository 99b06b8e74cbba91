//! Writing bytes so that each can be checked later.

use std::{
    io::{self, Write},
    ops::Deref,
};

use logstep_protocol::saved::files::Content;
use logstep_store::run::{Appender, Error, Extent};

/// Extents this large start to be written back while the next is made. Smaller ones are left for
/// the kernel to gather.
const WRITEBACK_BYTES: usize = 1 << 20;

/// Buffers bytes, and appends them to a file in checksummed extents.
pub struct ContentWriter<F> {
    file: F,
    buffer: Vec<u8>,
    extent_bytes: usize,
    extents: Vec<Extent>,
}

impl<F: Deref<Target = Appender>> ContentWriter<F> {
    pub fn new(file: F, extent_bytes: usize) -> Self {
        Self { file, buffer: Vec::new(), extent_bytes, extents: Vec::new() }
    }

    /// Writes the rest. It is for the caller to sync the file.
    pub fn finish(mut self) -> Result<Content, Error> {
        self.append()?;
        Ok(Content { file: self.file.name().to_owned(), extents: self.extents })
    }

    pub fn push(&mut self, mut bytes: &[u8]) -> Result<(), Error> {
        while let Some(fitting) = bytes.split_off(..self.extent_bytes - self.buffer.len()) {
            self.buffer.extend_from_slice(fitting);
            self.append()?;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    fn append(&mut self) -> Result<(), Error> {
        if !self.buffer.is_empty() {
            let extent = Extent::of(&self.buffer, self.file.append(&self.buffer)?);
            if self.buffer.len() >= WRITEBACK_BYTES {
                self.file.start_writeback(extent);
            }
            self.extents.push(extent);
            self.buffer.clear();
        }
        Ok(())
    }
}

impl<F: Deref<Target = Appender>> Write for ContentWriter<F> {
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
