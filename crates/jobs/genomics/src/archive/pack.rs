//! The files of evidence. Each sample gets its own, though in older outputs small samples share one.
//!
//! A file is a magic line, and then a section for each of its samples. A section is frames, each a
//! 32-bit length and that many bytes: the chunks in the genome's order, an empty frame, and the
//! sample's tally. After it come the inventory of the sample's files, and their [`Contents`]. Each can
//! be read alone, and the manifest has its place and its checksum.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, OutputFile};
use logstep_io::fs::unreadable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_128};

use super::{Contents, FOLDER, StoredContents};
use crate::{
    qc::Tally,
    sheet::{Digest, EvidenceId, Inventory},
};

/// Where a sample's section is, and what it must be to count as the one that was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// A path within the folder.
    pub file: String,
    offset: u64,
    pub bytes: u64,
    xxh128: String,
    /// The files of reads that it was made from.
    pub reads: Digest,
    inventory_bytes: u64,
    inventory_xxh64: u64,
    contents_bytes: u64,
    contents_xxh64: u64,
}

/// Writes one sample's file.
pub struct Section {
    out: BufWriter<OutputFile>,
    file: String,
    checksum: Xxh3,
}

const MAGIC: &[u8] = b"logstep evidence\n";

impl Receipt {
    /// How many files of reads it was made from. Evidence of format 1 names none.
    pub fn files(&self) -> usize {
        Inventory::files_in(self.inventory_bytes)
    }

    fn check(&self, checksum: &Xxh3, path: &Path) -> Result<()> {
        let is_sound = format!("{:032x}", checksum.digest128()) == self.xxh128;
        ensure!(is_sound, damaged(path, "a checksum is wrong"));
        Ok(())
    }

    /// The path of its file within the output.
    pub fn name(&self) -> String {
        format!("{FOLDER}/{}", self.file)
    }

    /// What a sheet names it by.
    pub fn id(&self) -> Result<EvidenceId> {
        self.xxh128.parse()
    }

    /// That of the section's windows and tally.
    pub fn checksum(&self) -> &str {
        &self.xxh128
    }
}

impl Section {
    /// Any name will do for the sample. Its hash names the file, and picks one of 256 subfolders.
    pub fn file_of(sample: &str) -> String {
        let mut file = format!("{:032x}.evidence", xxh3_128(sample.as_bytes()));
        file.insert(2, '/');
        file
    }

    pub fn create(sample: &str, cx: &Context) -> Result<Self> {
        let file = Self::file_of(sample);
        // Each append may have to wait for one to the gVCF.
        let mut out =
            BufWriter::with_capacity(256 << 10, cx.appender(&format!("{FOLDER}/{file}"))?);
        out.write_all(MAGIC)?;
        Ok(Self { out, file, checksum: Xxh3::new() })
    }

    pub fn push(&mut self, frame: &[u8]) -> Result<()> {
        for bytes in [&u32::try_from(frame.len())?.to_le_bytes(), frame] {
            self.checksum.update(bytes);
            self.out.write_all(bytes)?;
        }
        Ok(())
    }

    pub fn finish(
        mut self,
        tally: &Tally,
        files: &Inventory,
        contents: &mut StoredContents,
    ) -> Result<Receipt> {
        self.push(&[])?;
        self.push(&tally.encode()?)?;
        let Self { out, file, checksum } = self;
        let mut out = out.into_inner().map_err(|it| it.into_error())?;
        let (offset, xxh128) = (MAGIC.len() as u64, format!("{:032x}", checksum.digest128()));
        let (bytes, mut contents_bytes, mut hash) = (out.bytes_written() - offset, 0, Xxh3::new());
        out.write_all(files.bytes())?;
        contents.for_each_part(|part| {
            let part = part.bytes()?;
            contents_bytes += part.len() as u64;
            hash.update(&part);
            Ok(out.write_all(&part)?)
        })?;
        let receipt = Receipt {
            file,
            offset,
            bytes,
            xxh128,
            reads: tally.files,
            inventory_bytes: files.bytes().len() as u64,
            inventory_xxh64: xxh3_64(files.bytes()),
            contents_bytes,
            contents_xxh64: hash.digest(),
        };
        out.finish().map(|()| receipt)
    }
}

/// Hands `take` each chunk of a section of the file at `path`, and returns its tally.
///
/// Only at its end is it known to be sound, so nothing may be made of the chunks unless this succeeds.
pub fn read(
    path: &Path,
    receipt: &Receipt,
    cx: &Context,
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<Tally> {
    let unreadable = || format!("cannot read {}", path.display());
    let damaged = |how| damaged(path, how);
    let mut file = File::open(path).with_context(unreadable)?;
    let size = file.metadata().with_context(unreadable)?.len();
    ensure!(size.saturating_sub(receipt.offset) >= receipt.bytes, damaged("it is truncated"));
    file.seek(SeekFrom::Start(receipt.offset)).with_context(unreadable)?;

    let mut section = BufReader::with_capacity(256 << 10, file.take(receipt.bytes));
    let (mut left, mut checksum, mut frame) = (receipt.bytes, Xxh3::new(), Vec::new());
    let mut fill = |buffer: &mut Vec<u8>, length: usize| {
        let fits = length as u64 <= left && length <= cx.max_pair_bytes();
        ensure!(fits, damaged("a frame is too long"));
        buffer.resize(length, 0);
        section.read_exact(buffer).with_context(unreadable)?;
        cx.count_read(length as u64);
        checksum.update(buffer);
        left -= length as u64;
        Ok(())
    };
    let mut next = |frame: &mut Vec<u8>| {
        fill(frame, 4)?;
        let length = frame.first_chunk().copied().map_or(0, u32::from_le_bytes);
        fill(frame, length as usize).map(|()| length > 0)
    };
    while next(&mut frame)? {
        take(&frame)?;
    }
    next(&mut frame)?;
    receipt.check(&checksum, path)?;
    Ok(postcard::from_bytes(&frame)?)
}

/// Fails unless a section of the file at `path` has its checksum.
pub fn check(path: &Path, receipt: &Receipt) -> Result<()> {
    let mut checksum = Xxh3::new();
    let read = File::open(path).and_then(|mut file| {
        file.seek(SeekFrom::Start(receipt.offset))?;
        io::copy(&mut BufReader::with_capacity(256 << 10, file.take(receipt.bytes)), &mut checksum)
    });
    read.with_context(|| format!("cannot read {}", path.display()))?;
    receipt.check(&checksum, path)
}

/// The files that a section of the file at `path` was made from.
pub fn read_inventory(path: &Path, receipt: &Receipt) -> Result<Inventory> {
    let start = receipt.offset.saturating_add(receipt.bytes);
    let file = open_to(path, start, receipt.inventory_bytes)?;
    Inventory::read(receipt.inventory_bytes, |bytes| {
        file.read_exact_at(bytes, start).with_context(|| unreadable(path))?;
        ensure!(xxh3_64(bytes) == receipt.inventory_xxh64, damaged(path, "a checksum is wrong"));
        Ok(())
    })
}

/// What those files held, all in memory.
pub fn read_contents(path: &Path, receipt: &Receipt) -> Result<Contents> {
    let (file, place) = open_contents(path, receipt)?;
    let mut bytes = vec![0; (place.end - place.start) as usize];
    file.read_exact_at(&mut bytes, place.start).with_context(|| unreadable(path))?;
    Contents::from_bytes(&bytes)
}

/// The open file, and the stretch of it that has those contents. It has their checksum.
pub fn open_contents(path: &Path, receipt: &Receipt) -> Result<(File, Range<u64>)> {
    let start =
        receipt.offset.saturating_add(receipt.bytes).saturating_add(receipt.inventory_bytes);
    let (mut file, mut checksum) = (open_to(path, start, receipt.contents_bytes)?, Xxh3::new());
    file.seek(SeekFrom::Start(start))
        .and_then(|_| io::copy(&mut (&file).take(receipt.contents_bytes), &mut checksum))
        .with_context(|| unreadable(path))?;
    ensure!(checksum.digest() == receipt.contents_xxh64, damaged(path, "a checksum is wrong"));
    Ok((file, start..start + receipt.contents_bytes))
}

/// Opens a file that must have `length` bytes from `start` on.
fn open_to(path: &Path, start: u64, length: u64) -> Result<File> {
    let file = File::open(path).with_context(|| unreadable(path))?;
    let size = file.metadata().with_context(|| unreadable(path))?.len();
    ensure!(size.saturating_sub(start) >= length, damaged(path, "it is truncated"));
    Ok(file)
}

fn damaged(path: &Path, how: &str) -> String {
    let remedy = "restore it, or delete it and call its samples from their reads";
    format!("{} is damaged ({how}): {remedy}", path.display())
}
