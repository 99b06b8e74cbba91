//! FASTQ files that are well formed, but do not mean what they seem to.

use std::path::Path;

use anyhow::{Result, ensure};
use logstep_compressed::{Reader, binary_format};

use super::{Batch, template_name};

/// Refuses file number `file` of the `files` whose reads alternate in `batch`, if it is interleaved
/// or has Phred+64 qualities. Every batch is checked, since files are often joined with `cat`.
pub fn check(batch: &Batch, file: usize, files: usize) -> Result<()> {
    let reads = || (file..batch.len()).step_by(files);
    ensure!(
        !is_interleaved(reads().take(64).map(|read| batch.name(read))),
        "its reads are named in pairs, so it is interleaved: put first and second mates in two \
         files (as `seqtk seq -1` and `-2` do), and name both in the sheet. If they are no mates, \
         number them afresh"
    );
    ensure!(
        !is_phred_64(reads().map(|read| batch.get(read).qualities)),
        "its qualities are Phred+64, as from Illumina's software before 2011: convert them to \
         Phred+33 (as `seqtk seq -Q64 -V` does). If they are only very high, give the reads as a BAM \
         file (as `samtools import` makes)"
    );
    Ok(())
}

/// What a file is instead, and what to do about it, if it is plainly not FASTQ.
pub fn other_format(path: &Path) -> Option<String> {
    let mut reader = Reader::open(path).ok()?;
    let head = reader.fill().ok()?;
    Some(match (binary_format(head), head) {
        (Some("BAM" | "CRAM"), _) => "is BAM or CRAM: put it in a column `bam` or `cram`".into(),
        (Some(format), _) => {
            format!("holds {format} data: unpack it, to plain FASTQ or to gzip, BGZF or zstd")
        }
        (_, [b'>', ..]) => "is FASTA, which has no qualities: give FASTQ".into(),
        (_, [b'@', b'H', b'D', b'\t', ..] | [b'@', b'S', b'Q', b'\t', ..]) => {
            "is SAM: convert it to BAM, and put that in a column `bam`".into()
        }
        _ => return None,
    })
}

/// Whether a batch of pairs came from two copies of one file. Reads of one letter prove nothing,
/// as a dark flow cell gives G for both mates.
pub fn mates_are_copies(batch: &Batch) -> bool {
    let mut pairs =
        (0..batch.len() / 2).map(|pair| [0, 1].map(|mate| batch.get(2 * pair + mate).bases));
    let is_varied = |bases: &[u8]| bases.len() > 20 && bases.iter().any(|&base| base != bases[0]);
    pairs.clone().all(|[one, two]| one == two) && pairs.any(|[one, _]| is_varied(one))
}

/// Whether most names come exactly twice in a row, but for the marks of first and second mates. Some
/// simulators give all reads one name.
fn is_interleaved<'a>(names: impl Iterator<Item = &'a [u8]>) -> bool {
    let names: Vec<_> = names.collect();
    let count_pairs = |are_mates: &dyn Fn(&[u8], &[u8]) -> bool| {
        names.chunk_by(|one, two| are_mates(one, two)).filter(|run| run.len() == 2).count()
    };
    // The first two single reads may be numbered as `SRR7.1` and `SRR7.2`, or `read_1` and `read_2`.
    let is_proof = |name: &[u8]| names.len() > 3 || name.iter().any(|it| b".:".contains(it));
    let usual = count_pairs(&|one, two| {
        one == two || template_name(one, two).is_some_and(|it| is_proof(&it))
    });
    // Any other marks must alternate nearly throughout. So do the digits of numbers that go up by five.
    let is_mark = |mark: &&[u8]| !mark.iter().any(|letter| (b'5'..=b'9').contains(letter));
    let alternate = |marks: [&[u8]; 2]| {
        let pairs = count_pairs(&|one, two| difference(one, two) == marks);
        pairs >= 4 && 5 * pairs > 2 * names.len()
    };
    let marks = names.windows(2).take(2).map(|pair| difference(pair[0], pair[1]));
    4 * usual > names.len() || marks.filter(|it| it.iter().all(is_mark)).any(alternate)
}

/// What is left of two names without the start and the end that they share.
fn difference<'a>(one: &'a [u8], two: &'a [u8]) -> [&'a [u8]; 2] {
    let start = one.iter().zip(two).take_while(|(a, b)| a == b).count();
    let [one, two] = [&one[start..], &two[start..]];
    let end = one.iter().rev().zip(two.iter().rev()).take_while(|(a, b)| a == b).count();
    [&one[..one.len() - end], &two[..two.len() - end]]
}

/// Whether the scores fit Phred+64 or Solexa+64 better than Phred+33.
///
/// The best short reads of today reach 60, and higher scores are made up, as `~` often is. A run in
/// Phred+64 that stays below that letter is so poor that it has scores of 2 or less too.
fn is_phred_64<'a>(qualities: impl Iterator<Item = &'a [u8]>) -> bool {
    let (mut least, mut best) = (u8::MAX, 0);
    for scores in qualities {
        (least, best) = scores.iter().fold((least, best), |(a, b), &q| (a.min(q), b.max(q)));
        if least < b';' {
            return false;
        }
    }
    match least {
        // Only Solexa's go below 0, and they end at 40.
        ..b'@' => best == b'h',
        b'@'..=b'B' => (b'T'..=b'r').contains(&best),
        _ => (b'^'..=b'r').contains(&best),
    }
}
