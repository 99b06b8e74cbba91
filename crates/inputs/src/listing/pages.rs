//! The stored form of a listing: pages of items, and then a directory of the pages.
//!
//! Neighbouring items have much in common, so each page is compressed.

use std::{iter, ops::Range, path::Path};

use anyhow::{Result, ensure};
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use logstep_api::Item;
use logstep_protocol::stored::Stored;
use logstep_protocol::{saved::listing::Listing, stored};
use logstep_state::files;
use logstep_store::{
    anchor::Anchor,
    run::{Error, Extent, Folder},
    spare::Copies,
};

const ITEMS_A_PAGE: usize = 64;

/// The limit on a page's size, so that a corrupt size cannot cause a huge allocation.
const MAX_PAGE_BYTES: usize = 1 << 28;

/// An item with its tasks.
pub type Numbered = (Range<u64>, Item);

/// Consecutive items.
pub type Page = Vec<Numbered>;

/// The first task of each page, and where the page lies.
type Directory = Vec<(u64, Extent)>;

/// Writes listings one after another.
pub struct Writer {
    /// What is written, and has not been taken yet.
    bytes: Vec<u8>,
    taken: u64,
    page: Page,
    directory: Directory,
}

/// Reads one listing, a page at a time.
pub struct Pages {
    file: Copies,
    directory: Directory,
}

impl Writer {
    /// For a file that already has so many bytes.
    pub fn after(taken: u64) -> Self {
        Self { bytes: Vec::new(), taken, page: Vec::new(), directory: Vec::new() }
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
        let page = pack(&stored::encode(&std::mem::take(&mut self.page))?)?;
        let page = self.append(&page);
        self.directory.push((first, page));
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> Extent {
        let extent = Extent::of(bytes, self.end());
        self.bytes.extend_from_slice(bytes);
        extent
    }
}

impl Pages {
    /// Reads the directory of a listing that lies in `folder`.
    pub fn open(listing: &Listing, folder: &Folder) -> Result<Self> {
        let file = Copies::open(folder, &listing.batch.file()).map_err(unreadable)?;
        Ok(Self { directory: read_directory(&file, listing)?, file })
    }

    /// The only page that may hold a task.
    pub fn page_of(&self, task: u64) -> Result<Page> {
        let before = &self.directory[..self.directory.partition_point(|&(first, _)| first <= task)];
        before.last().map_or(Ok(Page::new()), |&(_, page)| read_page(&self.file, page))
    }
}

/// The items of a listing in the folder `state`.
pub fn items(listing: &Listing, state: &Path) -> impl Iterator<Item = Result<Numbered>> + use<> {
    items_as(listing, state)
}

/// The same as another type, which may have fields that only an earlier format has stored.
pub fn items_as<T: Stored>(
    listing: &Listing,
    state: &Path,
) -> impl Iterator<Item = Result<T>> + use<T> {
    let items = |Pages { file, directory }| {
        directory.into_iter().flat_map(move |(_, page)| each_of(read_page(&file, page)))
    };
    let pages = Pages::open(listing, &files::listings(&Anchor::new(state)));
    each_of(pages.map(items)).map(Result::flatten)
}

/// The items of a listing whose batch's `file` is open already.
pub fn items_in<'f>(
    file: &'f Copies,
    listing: &Listing,
) -> impl Iterator<Item = Result<Numbered>> + use<'f> {
    let pages = each_of(read_directory(file, listing)).map(|it| read_page(file, it?.1));
    pages.flat_map(each_of)
}

fn read_directory(file: &Copies, listing: &Listing) -> Result<Directory> {
    Ok(postcard::from_bytes(&file.read(listing.directory).map_err(unreadable)?)?)
}

fn read_page<T: Stored>(file: &Copies, extent: Extent) -> Result<Vec<T>> {
    stored::decode(&unpack(&file.read(extent).map_err(unreadable)?)?)
}

/// Compresses a page.
pub fn pack(plain: &[u8]) -> Result<Vec<u8>> {
    // The level that the crate calls fastest is 0, which does not compress.
    let mut compressor = Compressor::new(CompressionLvl::new(1).unwrap_or_default());
    let mut packed = vec![0; compressor.deflate_compress_bound(plain.len())];
    let size = compressor.deflate_compress(plain, &mut packed)?;
    Ok(postcard::to_stdvec(&(plain.len(), &packed[..size]))?)
}

/// The reverse.
pub fn unpack(bytes: &[u8]) -> Result<Vec<u8>> {
    let (size, packed): (usize, &[u8]) = postcard::from_bytes(bytes)?;
    ensure!(size <= MAX_PAGE_BYTES, "a page of a listing is malformed");
    let mut plain = vec![0; size];
    Decompressor::new().deflate_decompress(packed, &mut plain)?;
    Ok(plain)
}

/// Each of several things, or else the error that came in their place.
fn each_of<I: IntoIterator>(all: Result<I>) -> impl Iterator<Item = Result<I::Item>> {
    let (all, error) = all.map_or_else(|error| (None, Some(error)), |all| (Some(all), None));
    iter::chain(all.into_iter().flatten().map(Ok), error.map(Err))
}

/// Turns damage to a listing into a plain error. Unlike a damaged run, it is not something that the
/// leader can repair, but the next launch makes a new one.
fn unreadable(error: Error) -> anyhow::Error {
    match error {
        Error::Io { .. } | Error::Outage { .. } => {
            anyhow::Error::new(error).context("cannot read the list of inputs")
        }
        _ => anyhow::anyhow!(
            "cannot read the list of inputs: {error}; check this host's mount, and run the job again"
        ),
    }
}
