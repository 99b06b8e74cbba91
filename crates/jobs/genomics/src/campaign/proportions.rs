//! How large a campaign's pairs and output will be, judged from the first reads of a few lanes.
//!
//! The constants were fitted to real and simulated reads. See `journal/dry-run.md`.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader, Read},
    path::Path,
};

use anyhow::{Context as _, Result};
use flate2::bufread::MultiGzDecoder;
use logstep_api::{Item, NoFiles, Proportions, Source};

use super::{
    gone::Project,
    work::{Rows, Work},
};
use crate::{Options, sheet::Format};

const LANES: usize = 8;

/// So much of a lane's first file is read.
const HEAD_BYTES: u64 = 1 << 20;

/// Sums over some reads.
#[derive(Clone, Copy, Default)]
struct Reads {
    /// What they take in their file.
    file_bytes: f64,
    count: f64,
    bases: f64,
    name_bytes: f64,
    /// The entropy of their qualities, each given the one before.
    quality_bytes: f64,
}

/// The reads of a BAM or CRAM file are not looked at, but taken to be like this one.
const ALIGNED_READ: Reads =
    Reads { file_bytes: 80.0, count: 1.0, bases: 150.0, name_bytes: 37.0, quality_bytes: 25.0 };

/// Those of a gVCF in BGZF.
const OF_GVCF: Proportions =
    Proportions { mapped: 0.25, chained: 0.25, appended: 0.0, reduced: 0.4 };

/// The mean over lanes from all through the sheet, weighted by their sizes.
pub fn estimate(sources: &[Source], project: Project) -> Result<Proportions> {
    let mut lanes = Vec::new();
    for source in sources.iter().step_by(sources.len().div_ceil(LANES).max(1)) {
        let rows: Rows = postcard::from_bytes(&source.data)?;
        let (mut bytes, mut first) = (0.0, None);
        let listed = rows.list(0, project, &mut |item| {
            bytes += item.bytes() as f64;
            first.get_or_insert(item);
            Ok(())
        });
        match listed {
            // Its sample may be saved. That is for the listing to judge.
            Err(error) if error.is::<NoFiles>() => continue,
            listed => listed?,
        }
        if let Some(first) = first {
            lanes.push((bytes, of_item(first, project.folders.root(), project.options)?));
        }
    }
    let total = lanes.iter().map(|(bytes, _)| bytes).sum::<f64>().max(1.0);
    let mean = |field: fn(&Proportions) -> f64| {
        lanes.iter().map(|(bytes, lane)| bytes * field(lane)).sum::<f64>() / total
    };
    Ok(Proportions {
        mapped: mean(|it| it.mapped),
        chained: mean(|it| it.chained),
        appended: mean(|it| it.appended),
        reduced: mean(|it| it.reduced),
    })
}

fn of_item(item: Item, folder: &Path, options: &Options) -> Result<Proportions> {
    let Work::Lane(lane, _) = Work::of_item(item, 0)? else {
        // Evidence passes through as it is.
        return Ok(Proportions { mapped: 1.0, chained: 1.0, appended: 0.0, reduced: 1.0 });
    };
    let reads = match (lane.format, lane.files.first()) {
        (Format::Fastq, Some((path, _))) => {
            let path = folder.join(path);
            Reads::of_head(&path).with_context(|| format!("cannot read {}", path.display()))?
        }
        (Format::Gvcf, _) => return Ok(OF_GVCF),
        _ => ALIGNED_READ,
    };
    Ok(reads.proportions(options))
}

impl Reads {
    fn of_head(path: &Path) -> Result<Self> {
        let mut head = Vec::new();
        File::open(path)?.take(HEAD_BYTES).read_to_end(&mut head)?;
        let text: Box<dyn BufRead> = match head.starts_with(&[0x1f, 0x8b]) {
            true => Box::new(BufReader::new(MultiGzDecoder::new(&head[..]))),
            false => Box::new(&head[..]),
        };
        let mut reads = Self { file_bytes: head.len() as f64, ..Self::default() };
        let mut followers = vec![BTreeMap::<u8, f64>::new(); 256];
        // The head of a gzip file ends in an error.
        for (number, line) in text.split(b'\n').map_while(Result::ok).enumerate() {
            if number % 4 == 0 {
                let name = line.iter().skip(1).take_while(|it| !it.is_ascii_whitespace());
                reads.name_bytes += name.count() as f64;
            } else if number % 4 == 3 {
                (reads.count, reads.bases) = (reads.count + 1.0, reads.bases + line.len() as f64);
                for pair in line.windows(2) {
                    *followers[usize::from(pair[0])].entry(pair[1]).or_default() += 1.0;
                }
            }
        }
        let bits = |counts: &BTreeMap<u8, f64>| {
            let all: f64 = counts.values().sum();
            counts.values().map(|count| count * (all / count).log2()).sum::<f64>()
        };
        Ok(Self { quality_bytes: followers.iter().map(bits).sum::<f64>() / 8.0, ..reads })
    }

    fn proportions(self, options: &Options) -> Proportions {
        let Self { file_bytes, count, bases, name_bytes, quality_bytes } = self;
        // Unless the job finds the duplicates, the caller's values travel beside the file's.
        let overhead = if options.finds_duplicates() { 15.0 } else { 28.0 };
        let (mapped, cram) = match options.cram {
            true => (
                overhead * count + name_bytes / 3.0 + 1.5 * quality_bytes,
                count + 0.2 * name_bytes + quality_bytes,
            ),
            false => (0.1 * bases, 0.0),
        };
        let (evidence, vcf) = (0.011 * bases, 0.002 * bases);
        let gvcf = if options.gvcf { 0.005 * bases } else { 0.0 };
        let [mapped, chained, appended, reduced] =
            [mapped, evidence, cram, evidence + vcf + gvcf].map(|it| it / file_bytes.max(1.0));
        Proportions { mapped, chained, appended, reduced }
    }
}
