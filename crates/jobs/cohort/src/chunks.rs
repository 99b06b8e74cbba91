//! Task-sized FASTQ files, and the sample sheet that lists them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use libdeflater::{CompressionLvl, Compressor};

/// The sheet's name within an output folder.
pub const SHEET: &str = "samples.csv";

/// The folder beside it that holds the files.
pub const READS: &str = "reads";

/// The quickest level that compresses at all.
const LEVEL: CompressionLvl = match CompressionLvl::new(1) {
    Ok(level) => level,
    Err(_) => panic!("libdeflate has a level 1"),
};

/// One task's files, which is one row of the sheet.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub patient: String,
    pub sample: String,
    /// Tells it from the sample's other chunks.
    pub lane: String,
    pub paired: bool,
}

impl Chunk {
    /// Compresses the FASTQ text of each mate into its file under `folder`.
    pub fn write(&self, folder: &Path, mates: &[Vec<u8>]) -> Result<()> {
        let parent = folder.join(self.directory());
        fs::create_dir_all(&parent).with_context(|| format!("creating {}", parent.display()))?;
        let mut compressor = Compressor::new(LEVEL);
        for (mate, text) in (1..).zip(mates) {
            let mut gzip = vec![0; compressor.gzip_compress_bound(text.len())];
            let length = compressor.gzip_compress(text, &mut gzip)?;
            let path = folder.join(self.file(mate));
            fs::write(&path, &gzip[..length])
                .with_context(|| format!("writing {}", path.display()))?;
        }
        Ok(())
    }

    /// A folder for each sample keeps every listing short. Any name maps to a safe one of its own.
    fn directory(&self) -> String {
        let escaped = self.sample.bytes().map(|byte| match byte {
            b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | b'-' | b'_' => char::from(byte).to_string(),
            _ => format!("%{byte:02X}"),
        });
        format!("{READS}/{}", escaped.collect::<String>())
    }

    fn file(&self, mate: u8) -> String {
        format!("{}/{}_R{mate}.fq.gz", self.directory(), self.lane)
    }
}

/// Writes the sheet, all at once. Call it last: a folder with a sheet is complete.
pub fn write_sheet<'a>(folder: &Path, chunks: impl IntoIterator<Item = &'a Chunk>) -> Result<()> {
    let mut rows = csv::Writer::from_writer(Vec::new());
    rows.write_record(["patient", "sample", "lane", "fastq_1", "fastq_2"])?;
    for chunk in chunks {
        let second = if chunk.paired { chunk.file(2) } else { String::new() };
        rows.write_record([&chunk.patient, &chunk.sample, &chunk.lane, &chunk.file(1), &second])?;
    }
    let (draft, sheet) = (folder.join(format!("{SHEET}.partial")), folder.join(SHEET));
    fs::write(&draft, rows.into_inner()?)
        .and_then(|()| fs::rename(&draft, &sheet))
        .with_context(|| format!("writing {}", sheet.display()))
}
