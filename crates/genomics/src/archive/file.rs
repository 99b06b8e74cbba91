//! One sample's file.
//!
//! It is a magic line and then frames, each a 32-bit length and that many bytes: the chunks in the
//! genome's order, an empty frame, and the sample's tally. The manifest has its checksum.

use std::{
    fs::File,
    io::{BufReader, Read, Write},
    path::Path,
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, FileStamp, OutputFile};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::FOLDER;
use crate::{qc::Tally, sheet::Stamps};

/// What a file must be to count as the one that was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Its name in the folder.
    pub file: String,
    pub bytes: u64,
    /// The 128-bit XXH3 of its bytes, as `xxh128sum` prints it.
    pub xxh128: String,
    /// The files of reads that it was made from.
    pub reads: Stamps,
}

pub struct Writer {
    out: OutputFile,
    name: String,
    bytes: u64,
    checksum: Xxh3,
}

const MAGIC: &[u8] = b"logstep evidence\n";

impl Writer {
    pub fn create(sample: &str, cx: &Context) -> Result<Self> {
        let name = format!("{}.evidence", sample.replace('%', "%25").replace('/', "%2F"));
        let out = cx.create_output(&format!("{FOLDER}/{name}"))?;
        let mut writer = Self { out, name, bytes: 0, checksum: Xxh3::new() };
        writer.write(MAGIC)?;
        Ok(writer)
    }

    pub fn push(&mut self, frame: &[u8]) -> Result<()> {
        self.write(&u32::try_from(frame.len())?.to_le_bytes())?;
        self.write(frame)
    }

    pub fn finish(mut self, tally: &Tally) -> Result<Receipt> {
        self.push(&[])?;
        self.push(&tally.encode()?)?;
        self.out.finish()?;
        let xxh128 = format!("{:032x}", self.checksum.digest128());
        Ok(Receipt { file: self.name, bytes: self.bytes, xxh128, reads: tally.files })
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.bytes += bytes.len() as u64;
        self.checksum.update(bytes);
        Ok(self.out.write_all(bytes)?)
    }
}

/// Hands `take` each chunk of the file at `path`, and returns its tally.
///
/// Only at its end is it known to be sound, so nothing may be made of the chunks unless this succeeds.
pub fn read(
    path: &Path,
    stamp: FileStamp,
    receipt: &Receipt,
    cx: &Context,
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<Tally> {
    let damaged = |how: &str| {
        let remedy = "restore it, or call this sample from its reads";
        format!("{} is damaged ({how}): {remedy}", path.display())
    };
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    stamp.check(&file, path)?;
    let Receipt { bytes, xxh128, .. } = receipt;
    ensure!(stamp.bytes == *bytes, damaged(&format!("it has {} bytes, not {bytes}", stamp.bytes)));

    let (mut file, mut left) = (BufReader::with_capacity(256 << 10, file), *bytes);
    let (mut checksum, mut frame) = (Xxh3::new(), Vec::new());
    let mut fill = |buffer: &mut Vec<u8>, length: usize| {
        ensure!(
            length as u64 <= left && length <= cx.max_pair_bytes(),
            damaged("a frame is too long")
        );
        buffer.resize(length, 0);
        file.read_exact(buffer).with_context(|| format!("cannot read {}", path.display()))?;
        cx.count_read(length as u64);
        checksum.update(buffer);
        left -= length as u64;
        Ok(())
    };
    fill(&mut frame, MAGIC.len())?;
    let mut next = |frame: &mut Vec<u8>| {
        fill(frame, 4)?;
        let length = frame.first_chunk().copied().map_or(0, u32::from_le_bytes);
        fill(frame, length as usize).map(|()| length > 0)
    };
    while next(&mut frame)? {
        take(&frame)?;
    }
    next(&mut frame)?;
    ensure!(format!("{:032x}", checksum.digest128()) == *xxh128, damaged("its checksum is wrong"));
    Ok(postcard::from_bytes(&frame)?)
}
