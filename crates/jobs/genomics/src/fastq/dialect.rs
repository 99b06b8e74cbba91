//! FASTQ files that are well formed, but do not mean what they seem to.

use anyhow::{Result, ensure};

use super::{Batch, same_template};

/// Refuses file number `file` of the `files` whose reads alternate in `batch`, if it is interleaved
/// or has Phred+64 qualities. Every batch is checked, since files are often joined with `cat`.
pub fn check(batch: &Batch, file: usize, files: usize) -> Result<()> {
    let reads = || (file..batch.len()).step_by(files);
    ensure!(
        !is_interleaved(reads().map(|read| batch.name(read))),
        "its reads come in pairs with one name, so it is interleaved: put first and second mates \
         in two files (as `seqtk seq -1` and `-2` do), and name both in the sheet"
    );
    ensure!(
        !is_phred_64(reads().map(|read| batch.get(read).qualities)),
        "its qualities are Phred+64, as from Illumina's software before 2011: convert them to \
         Phred+33 (as `seqtk seq -Q64 -V` does)"
    );
    Ok(())
}

/// Whether a batch of pairs came from two copies of one file. Reads of one letter prove nothing,
/// as a dark flow cell gives G for both mates.
pub fn mates_are_copies(batch: &Batch) -> bool {
    let mut pairs =
        (0..batch.len() / 2).map(|pair| [0, 1].map(|mate| batch.get(2 * pair + mate).bases));
    let is_varied = |bases: &[u8]| bases.len() > 20 && bases.iter().any(|&base| base != bases[0]);
    pairs.clone().all(|[one, two]| one == two) && pairs.any(|[one, _]| is_varied(one))
}

/// Whether most names come exactly twice in a row. Some simulators give all reads one name.
fn is_interleaved<'a>(names: impl Iterator<Item = &'a [u8]>) -> bool {
    let names: Vec<_> = names.collect();
    let runs = names.chunk_by(|one, two| same_template(one, two));
    4 * runs.filter(|run| run.len() == 2).count() > names.len()
}

/// Whether no score is too low for Phred+64 or Solexa+64, and the best is too good for any
/// short-read sequencer in Phred+33. Scores that are higher still are made up, as `~` often is.
fn is_phred_64<'a>(qualities: impl Iterator<Item = &'a [u8]>) -> bool {
    const LEAST_SOLEXA: u8 = 64 - 5;
    const BEST_IN_PHRED_33: u8 = 33 + 50;
    const BEST_IN_PHRED_64: u8 = 64 + 50;
    let mut best = 0;
    for scores in qualities {
        let (least, most) = scores.iter().fold((u8::MAX, 0), |(a, b), &q| (a.min(q), b.max(q)));
        if least < LEAST_SOLEXA {
            return false;
        }
        best = best.max(most);
    }
    BEST_IN_PHRED_33 < best && best <= BEST_IN_PHRED_64
}
