//! One sample's file.
//!
//! It is a magic line and then frames, each a 32-bit length and that many bytes: the chunks in the
//! genome's order, an empty frame, and the sample's tally. The manifest has its checksum.

use std::io::Write;

use anyhow::Result;
use logstep_api::{Context, OutputFile};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::FOLDER;
use crate::qc::Tally;

/// What a file must be to count as the one that was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Its name in the folder.
    pub file: String,
    pub bytes: u64,
    /// The 128-bit XXH3 of its bytes, as `xxh128sum` prints it.
    pub xxh128: String,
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
        Ok(Receipt { file: self.name, bytes: self.bytes, xxh128 })
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.bytes += bytes.len() as u64;
        self.checksum.update(bytes);
        Ok(self.out.write_all(bytes)?)
    }
}
