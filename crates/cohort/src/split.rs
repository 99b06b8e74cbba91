//! `logstep split`: large FASTQ files cut into tasks, since nobody can start in the middle of a gzip.
//!
//! It reads with the campaign's own reader, so a file that it takes is one that `call` takes. Each
//! lane is inflated by one thread at a time, while the others compress what that one has cut.

use std::{
    fmt, fs, iter,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use clap::value_parser;
use logstep_api::{Context, FileStamp, NodeContext};
use logstep_genomics::{
    fastq::{Batch, Read, Reader},
    sheet::{self, Lane, Sheet},
};
use rayon::prelude::*;

use crate::chunks::{self, Chunk};

/// What to cut.
#[derive(clap::Args, Clone, Debug)]
pub struct Options {
    /// A sheet of large files, as `logstep call` takes
    #[arg(long, value_name = "SHEET.csv", required_unless_present = "sample")]
    pub samples: Option<PathBuf>,

    /// In place of a sheet: the name of the one sample in FASTQ
    #[arg(long, value_name = "NAME", conflicts_with = "samples", requires = "fastq")]
    pub sample: Option<String>,

    /// That sample's file of single reads, or its two files of mates
    #[arg(num_args = 1..=2, requires = "sample")]
    pub fastq: Vec<PathBuf>,

    /// A new folder for the pieces and their sheet, samples.csv
    #[arg(long, value_name = "DIR")]
    pub output: PathBuf,

    /// The most read pairs, or single reads, in one task's files
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = value_parser!(u64).range(1..))]
    pub task_pairs: u64,
}

/// What was written.
#[derive(Debug)]
pub struct Pieces {
    /// Their sheet.
    pub sheet: PathBuf,
    /// How many rows it has.
    pub tasks: usize,
}

/// Cuts every lane, on all cores. After a failure it leaves no pieces.
pub fn run(options: &Options) -> Result<Pieces> {
    let (sheet, source) = read_input(options)?;
    let folder = &options.output;
    for path in [chunks::SHEET, chunks::READS].map(|name| folder.join(name)) {
        ensure!(!path.exists(), "{} is in the way: choose another --output", path.display());
    }
    let cut = |(number, lane)| split_lane(&sheet, number, lane, &source, options);
    let chunks: Result<Vec<_>> = sheet.lanes.par_iter().enumerate().map(cut).collect();
    // The first error is the one worth reporting.
    let chunks = chunks.inspect_err(|_| drop(fs::remove_dir_all(folder.join(chunks::READS))))?;
    chunks::write_sheet(folder, chunks.iter().flatten())?;
    Ok(Pieces { sheet: folder.join(chunks::SHEET), tasks: chunks.iter().map(Vec::len).sum() })
}

impl fmt::Display for Pieces {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let plural = if self.tasks == 1 { "" } else { "s" };
        write!(f, "{} task{plural}, listed in {}", self.tasks, self.sheet.display())
    }
}

/// The lanes, and the folder where their relative paths start.
fn read_input(options: &Options) -> Result<(Sheet, PathBuf)> {
    match (&options.samples, &options.sample) {
        (Some(path), _) => Ok((Sheet::read(path)?, sheet::folder_of(path))),
        (None, Some(name)) if !name.is_empty() => {
            let files = options.fastq.iter().map(|path| Ok((path.clone(), FileStamp::of(path)?)));
            let lanes =
                vec![Lane { name: String::new(), sample: 0, files: files.collect::<Result<_>>()? }];
            let names = vec![name.clone()];
            let sexes = vec![Default::default(); names.len()];
            Ok((Sheet { patients: names.clone(), sexes, samples: names, lanes }, PathBuf::new()))
        }
        _ => bail!("give --samples, or --sample with a name"),
    }
}

fn split_lane(
    sheet: &Sheet,
    lane_number: usize,
    lane: &Lane,
    source: &Path,
    options: &Options,
) -> Result<Vec<Chunk>> {
    let cx = Context::new(NodeContext::new([], PathBuf::new(), 1, 0));
    let reader = Reader::open(source, &lane.files, &cx)?;
    let mates = lane.files.len();
    let mut cutter = Cutter { reader, batch: Batch::default(), used: 0, mates };
    let chunk = |number: usize| Chunk {
        patient: sheet.patients[lane.sample as usize].clone(),
        sample: sheet.samples[lane.sample as usize].clone(),
        lane: format!("L{lane_number:04}-{number:06}"),
        paired: mates == 2,
    };

    let (mut count, mut unreadable) = (0, Ok(()));
    let pieces = iter::from_fn(|| {
        let texts = cutter.cut(options.task_pairs).map_err(|error| unreadable = Err(error)).ok()?;
        // An empty lane gets one empty piece, so that its sample keeps its column in the VCF.
        (count == 0 || !texts[0].is_empty()).then(|| {
            count += 1;
            (chunk(count - 1), texts)
        })
    });
    let write = |(chunk, texts): (Chunk, Vec<_>)| chunk.write(&options.output, &texts);
    pieces.fuse().par_bridge().try_for_each(write)?;
    unreadable?;
    Ok((0..count).map(chunk).collect())
}

/// Turns a reader's batches into pieces of any size.
struct Cutter<'a> {
    reader: Reader<'a>,
    batch: Batch,
    /// How many of the batch's reads are in pieces already.
    used: usize,
    mates: usize,
}

impl Cutter<'_> {
    /// The FASTQ text of each mate of the next `pairs`. It is empty at the end of the lane.
    fn cut(&mut self, pairs: u64) -> Result<Vec<Vec<u8>>> {
        let mut texts = vec![Vec::new(); self.mates];
        for _ in 0..pairs {
            if self.used == self.batch.len() {
                self.used = 0;
                self.reader.fill(&mut self.batch)?;
            }
            if self.batch.is_empty() {
                break;
            }
            for text in &mut texts {
                append(self.batch.get(self.used), text);
                self.used += 1;
            }
        }
        Ok(texts)
    }
}

fn append(read: Read, text: &mut Vec<u8>) {
    text.push(b'@');
    text.extend(read.name.to_bytes());
    text.push(b'\n');
    text.extend(read.bases.iter().map(|&base| if base.is_ascii_uppercase() { base } else { b'N' }));
    text.extend(b"\n+\n");
    text.extend(read.qualities);
    text.push(b'\n');
}
