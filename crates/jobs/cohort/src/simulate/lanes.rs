//! The FASTQ files, and the sample sheet that lists them.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use libdeflater::{CompressionLvl, Compressor};

use super::population;

/// The sheet's name within an output folder.
pub const SHEET: &str = "samples.csv";

/// The folder beside it, which has a folder for each patient.
const READS: &str = "reads";

/// One row of the sheet.
pub struct Lane {
    pub patient: u32,
    pub number: u64,
    /// Which of the patient's pairs it has.
    pub pairs: Range<u64>,
}

impl Lane {
    /// Compresses the FASTQ text of each mate into its file under `folder`.
    pub fn write(&self, folder: &Path, mates: [Vec<u8>; 2]) -> Result<()> {
        let mut compressor = Compressor::new(CompressionLvl::new(1).unwrap_or_default());
        for (path, text) in self.files().map(|file| folder.join(file)).into_iter().zip(mates) {
            let mut gzip = vec![0; compressor.gzip_compress_bound(text.len())];
            let length = compressor.gzip_compress(&text, &mut gzip)?;
            fs::create_dir_all(path.with_file_name(""))
                .and_then(|()| fs::write(&path, &gzip[..length]))
                .with_context(|| format!("writing {}", path.display()))?;
        }
        Ok(())
    }

    fn files(&self) -> [String; 2] {
        let name = population::name(self.patient);
        [1, 2].map(|mate| format!("{READS}/{name}/{:05}_R{mate}.fq.gz", self.number))
    }
}

/// Writes the sheet, all at once. Call it last: a folder with a sheet is complete.
pub fn write_sheet(folder: &Path, lanes: &[Lane]) -> Result<()> {
    let mut text = "patient,sample,lane,fastq_1,fastq_2\n".to_owned();
    for lane in lanes {
        let name = population::name(lane.patient);
        text += &format!("{name},{name},{:05},{}\n", lane.number, lane.files().join(","));
    }
    let (draft, sheet) = (folder.join(format!("{SHEET}.partial")), folder.join(SHEET));
    fs::write(&draft, text)
        .and_then(|()| logstep_store::storage::rename(&draft, &sheet))
        .with_context(|| format!("writing {}", sheet.display()))
}
