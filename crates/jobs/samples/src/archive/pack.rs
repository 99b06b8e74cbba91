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

use super::{Contents, FOLDER, StoredContents, Stretches, frames::Surveyor};
use crate::{
    Tally,
    sheet::{Digest, EvidenceId, Inventory},
};

/// Where a sample's section is, and what it must be to count as the one that was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// A path within the folder.
    pub file: String,
    pub(super) offset: u64,
    /// The size of the section's windows and tally.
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
    surveyor: Surveyor,
}

pub(super) const MAGIC: &[u8] = b"logstep evidence\n";

/// A link takes more requests than a copy, and the output's last check reads a smaller file again.
pub const LEAST_LINKED_BYTES: u64 = 1 << 20;

impl Receipt {
    /// How many files of reads it was made from. Evidence of format 1 names none.
    pub fn files(&self) -> usize {
        Inventory::files_in(self.inventory_bytes)
    }

    pub(super) fn check(&self, checksum: &Xxh3, path: &Path) -> Result<()> {
        let is_sound = format!("{:032x}", checksum.digest128()) == self.xxh128;
        ensure!(is_sound, damaged(path, "a checksum is wrong"));
        Ok(())
    }

    /// The path of its file within the output.
    pub fn name(&self) -> String {
        format!("{FOLDER}/{}", self.file)
    }

    /// That of its outline, which only a large file has.
    pub fn name_of_outline(&self) -> String {
        outline_beside(&self.file)
    }

    /// Whether another output may take its file by a link, for this `sample`.
    pub fn is_worth_a_link(&self, sample: &str) -> bool {
        self.bytes >= LEAST_LINKED_BYTES && self.file == Section::file_of(sample)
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

    /// The path of its outline within the output.
    pub fn outline_of(sample: &str) -> String {
        outline_beside(&Self::file_of(sample))
    }

    /// Starts a `sample`'s file in the output.
    pub fn create(sample: &str, cx: &Context) -> Result<Self> {
        let file = Self::file_of(sample);
        // Each append may have to wait for one to the gVCF.
        let mut out =
            BufWriter::with_capacity(256 << 10, cx.appender(&format!("{FOLDER}/{file}"))?);
        out.write_all(MAGIC)?;
        Ok(Self { out, file, surveyor: Surveyor::new() })
    }

    /// Adds a chunk.
    pub fn push(&mut self, frame: &[u8]) -> Result<()> {
        self.out.write_all(&u32::try_from(frame.len())?.to_le_bytes())?;
        self.surveyor.add(frame);
        Ok(self.out.write_all(frame)?)
    }

    /// Adds what follows the chunks.
    pub fn finish(
        mut self,
        tally: &Tally,
        files: &Inventory,
        contents: &mut StoredContents,
    ) -> Result<(Receipt, Stretches)> {
        self.push(&[])?;
        self.push(&tally.encode()?)?;
        let Self { out, file, surveyor } = self;
        let (checksum, stretches) = surveyor.finish();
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
        out.finish().map(|()| (receipt, stretches))
    }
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
pub(super) fn open_to(path: &Path, start: u64, length: u64) -> Result<File> {
    let file = File::open(path).with_context(|| unreadable(path))?;
    let size = file.metadata().with_context(|| unreadable(path))?.len();
    ensure!(size.saturating_sub(start) >= length, damaged(path, "it is truncated"));
    Ok(file)
}

fn outline_beside(file: &str) -> String {
    format!("{FOLDER}/{}.outline", file.trim_end_matches(".evidence"))
}

pub(super) fn damaged(path: &Path, how: &str) -> String {
    let remedy = "restore it, or delete it and call its samples from their reads";
    format!("{} is damaged ({how}): {remedy}", path.display())
}
