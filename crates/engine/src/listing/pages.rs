//! The stored form of a listing: pages of items, and then a directory of the pages.
//!
//! Neighbouring items have much in common, so each page is compressed.

use std::{iter, ops::Range, path::Path};

use anyhow::{Context, Result, ensure};
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use logstep_api::Item;
use logstep_protocol::saved::listing::Listing;
use logstep_store::{
    anchor::Anchor,
    run::{Extent, Reader},
};

use crate::state::files;

const ITEMS_A_PAGE: usize = 64;

/// The limit on a page's size, so that a corrupt size cannot cause a huge allocation.
const MAX_PAGE_BYTES: usize = 1 << 28;

/// An item with its tasks.
pub type Numbered = (Range<u64>, Item);

/// Consecutive items.
pub type Page = Vec<Numbered>;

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
                Ok(bytes.context("a listing is cut short")?.to_vec())
            }
            Self::File(file) => file.read(extent).map_err(unreadable),
        }
    }
}

/// The items of a listing in the folder `state`, read a page at a time.
pub fn items(listing: &Listing, state: &Path) -> impl Iterator<Item = Result<Numbered>> + use<> {
    let open = || {
        let file = files::listings(&Anchor::new(state)).open(&listing.batch.file());
        let stored = Stored::File(file.map_err(unreadable)?);
        let directory = stored.directory(listing.directory)?;
        Ok(directory.into_iter().flat_map(move |(_, page)| each_of(stored.page(page))))
    };
    each_of(open()).map(Result::flatten)
}

/// Each of several things, or else the error that came in their place.
fn each_of<I: IntoIterator>(all: Result<I>) -> impl Iterator<Item = Result<I::Item>> {
    let (all, error) = all.map_or_else(|error| (None, Some(error)), |all| (Some(all), None));
    iter::chain(all.into_iter().flatten().map(Ok), error.map(Err))
}

/// Turns damage to a listing into a plain error. Unlike a damaged run, it is not something that the
/// leader can repair, but the next launch makes a new one.
pub fn unreadable(error: logstep_store::run::Error) -> anyhow::Error {
    match error {
        logstep_store::run::Error::Io { .. } => {
            anyhow::Error::new(error).context("cannot read the list of inputs")
        }
        _ => anyhow::anyhow!(
            "cannot read the list of inputs: {error}; check this host's mount, and run the job again"
        ),
    }
}
