//! Task-sized FASTQ files, and the sample sheet that lists them.

use std::fmt::Write as _;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use libdeflater::{CompressionLvl, Compressor};

/// The sheet's name within an output folder.
pub const SHEET: &str = "samples.csv";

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
    /// Counts from 0 within the sample.
    pub number: u64,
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

    /// A folder for each sample keeps every listing short.
    fn directory(&self) -> String {
        format!("reads/{}", self.sample)
    }

    fn file(&self, mate: u8) -> String {
        format!("{}/{:05}_R{mate}.fq.gz", self.directory(), self.number)
    }
}

/// Removes the sheet of an earlier run, so that it never lists files that are half rewritten.
pub fn begin(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("creating {}", folder.display()))?;
    let sheet = folder.join(SHEET);
    if sheet.exists() {
        fs::remove_file(&sheet).with_context(|| format!("removing {}", sheet.display()))?;
    }
    Ok(())
}

/// Writes the sheet. Call it last: a folder with a sheet is complete.
pub fn write_sheet<'a>(folder: &Path, chunks: impl IntoIterator<Item = &'a Chunk>) -> Result<()> {
    let mut text = String::from("patient,sample,lane,fastq_1,fastq_2\n");
    for chunk in chunks {
        let Chunk { patient, sample, number, paired } = chunk;
        let second = if *paired { chunk.file(2) } else { String::new() };
        writeln!(text, "{patient},{sample},{number},{},{second}", chunk.file(1))?;
    }
    let (draft, sheet) = (folder.join(format!("{SHEET}.partial")), folder.join(SHEET));
    fs::write(&draft, text)
        .and_then(|()| fs::rename(&draft, &sheet))
        .with_context(|| format!("writing {}", sheet.display()))
}
