//! A sample's CRAM file and its index in the output, with checksums for `--reuse`.

use std::{
    fs::File,
    io::{self, BufReader, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, anyhow, ensure};
use crc32fast::Hasher;
use flate2::CrcReader;
use logstep_api::{Context, Damage, OutputFile};
use logstep_cram::END_MARKER;
use serde::{Deserialize, Serialize};

/// The CRC-32 of the CRAM file and of its index.
pub type Checksums = [u32; 2];

/// A sample's files in an earlier output.
#[derive(Serialize, Deserialize)]
pub struct ArchivedCram {
    pub output: PathBuf,
    pub checksums: Checksums,
}

/// An output file that keeps a checksum of what is written to it.
pub struct SummedFile {
    file: OutputFile,
    sum: Hasher,
}

/// The names of the CRAM file and of its index, within an output.
pub fn names(sample: &str) -> [String; 2] {
    ["cram", "cram.crai"].map(|suffix| format!("samples/{sample}.{suffix}"))
}

/// Where an earlier `output` has the file of this `name`. A folder that was delivered has it at its top.
fn path_in(output: &Path, name: &str) -> PathBuf {
    let at_the_top = output.join(Path::new(name).file_name().unwrap_or_default());
    if at_the_top.exists() { at_the_top } else { output.join(name) }
}

/// Fails if a `sample`'s CRAM file in an `output` is gone or cut short, or has lost its index. Either must
/// have its checksum, unless it is over `most_read` bytes.
pub fn check_is_whole(output: &Path, sample: &str, sums: Checksums, most_read: u64) -> Result<()> {
    let [cram, index] = names(sample).map(|name| path_in(output, &name));
    let ends_well = || {
        let (file, mut end) = (File::open(&cram)?, vec![0; END_MARKER.len()]);
        let start = file.metadata()?.len().checked_sub(end.len() as u64);
        start.map_or(Ok(()), |start| file.read_exact_at(&mut end, start))?;
        io::Result::Ok(end == END_MARKER && index.metadata()?.len() > 0)
    };
    let ends_well = ends_well().with_context(|| format!("cannot read {}", cram.display()))?;
    ensure!(ends_well, "{} is cut short", cram.display());
    for (path, sum) in [cram, index].iter().zip(sums) {
        let is_sound = File::open(path).and_then(|file| {
            let mut read = CrcReader::new(BufReader::with_capacity(256 << 10, &file));
            let is_large = file.metadata()?.len() > most_read;
            Ok(is_large || io::copy(&mut read, &mut io::sink()).map(|_| read.crc().sum() == sum)?)
        });
        let is_sound = is_sound.with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(is_sound, "{} is damaged", path.display());
    }
    Ok(())
}

impl ArchivedCram {
    /// Puts the files in this job's output, unless they are damaged. The index is always copied, since
    /// tools distrust one that is older than its data.
    pub fn take(&self, sample: &str, cx: &Context) -> Result<()> {
        let ([cram, index], [cram_sum, index_sum]) = (names(sample), self.checksums);
        if !cx.link_output(&cram, &self.output)? {
            copy(&path_in(&self.output, &cram), &cram, cram_sum, cx)?;
        }
        copy(&path_in(&self.output, &index), &index, index_sum, cx)
    }
}

fn copy(path: &Path, name: &str, checksum: u32, cx: &Context) -> Result<()> {
    let mut copy = SummedFile::new(cx.create_output(name)?);
    let copied = File::open(path)
        .and_then(|file| io::copy(&mut BufReader::with_capacity(256 << 10, file), &mut copy));
    cx.count_read(copied.with_context(|| format!("cannot copy {}", path.display()))?);
    let remedy = "restore it, or delete it and call this sample from its reads";
    ensure!(
        copy.finish()? == checksum,
        Damage::unless_io(anyhow!("{} is damaged: {remedy}", path.display()))
    );
    Ok(())
}

impl SummedFile {
    pub fn new(file: OutputFile) -> Self {
        Self { file, sum: Hasher::new() }
    }

    /// Gives the checksum.
    pub fn finish(self) -> Result<u32> {
        self.file.finish().map(|()| self.sum.finalize())
    }
}

impl Write for SummedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&written| self.sum.update(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
