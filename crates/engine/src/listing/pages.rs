//! The stored form of a listing: pages of items, and then a directory of the pages.
//!
//! Neighbouring items have much in common, so each page is compressed.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use logstep_api::Item;
use logstep_store::run::{Extent, Reader};

const ITEMS_A_PAGE: usize = 64;

/// The limit on a page's size, so that a corrupt size cannot cause a huge allocation.
const MAX_PAGE_BYTES: usize = 1 << 28;

/// Consecutive items, each with its tasks.
pub type Page = Vec<(Range<u64>, Item)>;

/// The first task of each page, and where the page lies.
pub type Directory = Vec<(u64, Extent)>;

/// Writes listings one after another.
pub struct Writer {
    /// What is written, and has not been taken yet.
    bytes: Vec<u8>,
    taken: u64,
    page: Page,
    directory: Directory,
    compressor: Compressor,
}

/// Where a [`Writer`]'s bytes lie.
pub enum Stored<'a> {
    Memory(&'a [u8]),
    File(Reader),
}

impl Writer {
    /// For a file that already has so many bytes.
    pub fn after(taken: u64) -> Self {
        // The level that the crate calls fastest is 0, which does not compress.
        let compressor = Compressor::new(CompressionLvl::new(1).unwrap_or_default());
        Self { bytes: Vec::new(), taken, page: Vec::new(), directory: Vec::new(), compressor }
    }

    /// Adds the next item of a listing.
    pub fn add(&mut self, tasks: Range<u64>, item: Item) -> Result<()> {
        self.page.push((tasks, item));
        if self.page.len() < ITEMS_A_PAGE { Ok(()) } else { self.end_page() }
    }

    /// Ends a listing, and says where its directory lies.
    pub fn end_listing(&mut self) -> Result<Extent> {
        self.end_page()?;
        let directory = postcard::to_stdvec(&std::mem::take(&mut self.directory))?;
        Ok(self.append(&directory))
    }

    /// Takes the bytes that are ready, if there are at least so many.
    pub fn take_bytes(&mut self, at_least: usize) -> Vec<u8> {
        if self.bytes.len() < at_least {
            return Vec::new();
        }
        self.taken += self.bytes.len() as u64;
        std::mem::take(&mut self.bytes)
    }

    /// The offset of the next byte.
    pub fn end(&self) -> u64 {
        self.taken + self.bytes.len() as u64
    }

    fn end_page(&mut self) -> Result<()> {
        let Some(first) = self.page.first().map(|(tasks, _)| tasks.start) else { return Ok(()) };
        let plain = postcard::to_stdvec(&std::mem::take(&mut self.page))?;
        let mut packed = vec![0; self.compressor.deflate_compress_bound(plain.len())];
        let size = self.compressor.deflate_compress(&plain, &mut packed)?;
        let page = self.append(&postcard::to_stdvec(&(plain.len(), &packed[..size]))?);
        self.directory.push((first, page));
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> Extent {
        let extent = Extent::of(bytes, self.end());
        self.bytes.extend_from_slice(bytes);
        extent
    }
}

impl Stored<'_> {
    pub fn directory(&self, extent: Extent) -> Result<Directory> {
        Ok(postcard::from_bytes(&self.read(extent)?)?)
    }

    pub fn page(&self, extent: Extent) -> Result<Page> {
        let bytes = self.read(extent)?;
        let (size, packed): (usize, &[u8]) = postcard::from_bytes(&bytes)?;
        ensure!(size <= MAX_PAGE_BYTES, "a page of a listing is malformed");
        let mut plain = vec![0; size];
        Decompressor::new().deflate_decompress(packed, &mut plain)?;
        Ok(postcard::from_bytes(&plain)?)
    }

    fn read(&self, extent: Extent) -> Result<Vec<u8>> {
        match self {
            Self::Memory(bytes) => {
                let bytes = bytes.get(extent.offset as usize..extent.end() as usize);
                Ok(bytes.context("the plan is cut short")?.to_vec())
            }
            Self::File(file) => file.read(extent).map_err(unreadable),
        }
    }
}

/// Turns damage to a listing into a plain error. Unlike a damaged run, it is not something that the
/// leader can repair.
pub fn unreadable(error: logstep_store::run::Error) -> anyhow::Error {
    anyhow::anyhow!(
        "cannot read the list of inputs: {error}; check this host's mount, restore the file, or \
         start again with another --state"
    )
}
