//! BED files, plain or gzipped: a contig, a start from 0 and an end on each line.
//!
//! Picard's interval lists are read too. They have a SAM header, and their starts count from 1.

use std::{
    collections::HashMap,
    io::{BufRead, Read},
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use derive_more::Display;
use logstep_align::Genome;

use super::Intervals;
use crate::text;

/// One line.
#[derive(Debug, Display)]
#[display("{contig}:{}-{}", span.start.saturating_add(1), span.end)]
pub struct Feature {
    pub contig: String,
    pub span: Range<u64>,
}

/// A file with bare CRs for line ends is one such line.
const LONGEST_LINE: u64 = 64 << 20;

pub fn read(path: &Path) -> Result<Vec<Feature>> {
    let unreadable = || format!("cannot read {}", path.display());
    let mut file = text::open(path).with_context(unreadable)?;
    let (mut features, mut bytes, mut number) = (Vec::new(), Vec::new(), 0u64);
    let mut first_position = 0;
    while file.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut bytes).with_context(unreadable)?
        > 0
    {
        ensure!(
            bytes.len() < LONGEST_LINE as usize,
            "{}: line {} has no end",
            path.display(),
            number + 1
        );
        for line in String::from_utf8_lossy(bytes.trim_ascii_end()).split('\r') {
            number += 1;
            // Files that were joined with `cat` may each start with a byte order mark.
            let line = line.trim_start_matches('\u{feff}');
            match line.split_whitespace().next() {
                None | Some("track" | "browser") => {}
                Some(word) if word.starts_with('#') => {}
                Some("@HD" | "@SQ" | "@RG" | "@PG" | "@CO") => first_position = 1,
                Some(_) => {
                    let place = || format!("{}, line {number}", path.display());
                    features.push(Feature::parse(line, first_position).with_context(place)?);
                }
            }
        }
        bytes.clear();
    }
    Ok(features)
}

/// Reads intervals of `genome`. Kits list contigs that some references lack, which gets a warning.
pub fn read_targets(
    path: &Path,
    padding: u64,
    genome: &Genome,
    warnings: &mut Vec<String>,
) -> Result<Intervals> {
    let contigs: HashMap<_, _> =
        genome.contigs().map(|contig| (contig.name, contig.span)).collect();
    let (mut spans, mut outside) = (Vec::new(), Vec::new());
    for feature in read(path)? {
        let contig = contigs.get(feature.contig.as_bytes());
        match contig.filter(|contig| feature.span.start < contig.end - contig.start) {
            Some(contig) => spans.push(feature.padded(padding).within(contig)),
            None => outside.push(feature),
        }
    }
    let (targets, shown): (Intervals, _) = (spans.into_iter().collect(), path.display());
    if let Some(example) = outside.first() {
        if targets.iter().next().is_none() {
            bail!(
                "no interval of {shown} lies in the reference: it has {example}, and the \
                 reference's first contig is {}",
                genome.contig(0).name.escape_ascii()
            );
        }
        let count = outside.len();
        warnings
            .push(format!("{shown}: {count} targets are not in the reference, such as {example}"));
    }
    ensure!(targets.iter().next().is_some(), "{shown} has no intervals");
    Ok(targets)
}

impl Feature {
    /// Its positions in the genome, if it lies on the contig that has the positions `contig`.
    pub fn within(&self, contig: &Range<u64>) -> Range<u64> {
        let place = |offset: u64| contig.start.saturating_add(offset).min(contig.end);
        place(self.span.start)..place(self.span.end)
    }

    /// One of no length marks the place of an insertion, and stands for the bases on both sides.
    fn padded(self, bases: u64) -> Self {
        let bases = bases.max(self.span.is_empty().into());
        let span = self.span.start.saturating_sub(bases)..self.span.end.saturating_add(bases);
        Self { span, ..self }
    }

    fn parse(line: &str, first_position: u64) -> Result<Self> {
        let mut fields = line.split_whitespace();
        let (Some(contig), Some(start), Some(end)) = (fields.next(), fields.next(), fields.next())
        else {
            bail!("expected a contig, a start and an end");
        };
        let number =
            |text: &str| text.parse::<u64>().with_context(|| format!("{text:.40} is no position"));
        let span = number(start)?.saturating_sub(first_position)..number(end)?;
        ensure!(span.start <= span.end, "it ends at {end}, before its start at {start}");
        Ok(Self { contig: contig.to_owned(), span })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn an_interval_list_counts_from_one_and_a_huge_wrong_file_is_not_read() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "@HD\tVN:1.6\n@SQ\tSN:X\tLN:99\nX\t5\t5\t+\texon\n").unwrap();
        assert_eq!(read(file.path()).unwrap()[0].span, 4..5);
        for (start, error) in [("", "not text"), (">X\n", "line 1"), ("X\t1\t2\n", "has no end")] {
            fs::write(&file, start.repeat(9999)).unwrap();
            file.as_file().set_len(1 << 40).unwrap();
            assert!(format!("{:#}", read(file.path()).unwrap_err()).contains(error), "{error}");
        }
    }

    #[test]
    fn a_byte_order_mark_and_any_line_ends_lose_no_line() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for end in ["\n", "\r\n", "\r"] {
            fs::write(&file, format!("\u{feff}X\t1\t2\tname{end}Y\t3\t4{end}")).unwrap();
            let features = read(file.path()).unwrap();
            let features: Vec<_> = features.iter().map(|it| (&*it.contig, it.span.start)).collect();
            assert_eq!(features, [("X", 1), ("Y", 3)], "{end:?}");
        }
    }
}
