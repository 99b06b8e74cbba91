//! BED files, plain or gzipped: a contig, a start from 0 and an end on each line.

use std::{collections::HashMap, fs, io::Read, ops::Range, path::Path};

use anyhow::{Context, Result, bail, ensure};
use logstep_align::Genome;
use logstep_compressed::{Format, Reader};

use super::Intervals;

/// One line.
#[derive(Debug)]
pub struct Feature {
    pub contig: String,
    pub span: Range<u64>,
}

pub fn read(path: &Path) -> Result<Vec<Feature>> {
    let text = read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    let is_feature = |line: &str| {
        let first = line.split_whitespace().next();
        first.is_some_and(|word| !word.starts_with('#') && !matches!(word, "track" | "browser"))
    };
    let lines = (1..).zip(text.lines()).filter(|(_, line)| is_feature(line));
    let place = |number: u64| format!("{}, line {number}", path.display());
    lines.map(|(number, line)| Feature::parse(line).with_context(|| place(number))).collect()
}

/// Reads intervals of `genome`. Kits list contigs that some references lack, which gets a warning.
pub fn read_targets(path: &Path, genome: &Genome, warnings: &mut Vec<String>) -> Result<Intervals> {
    let contigs: HashMap<_, _> =
        genome.contigs().map(|contig| (contig.name, contig.span)).collect();
    let (mut spans, mut outside) = (Vec::new(), Vec::new());
    for feature in read(path)? {
        let contig = contigs.get(feature.contig.as_bytes());
        match contig.filter(|contig| feature.span.start < contig.end - contig.start) {
            Some(contig) => spans.push(feature.within(contig)),
            None => outside.push(feature),
        }
    }
    let (targets, shown): (Intervals, _) = (spans.into_iter().collect(), path.display());
    if let Some(Feature { contig, span }) = outside.first() {
        let example = format!("{contig}:{}-{}", span.start + 1, span.end);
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

    fn parse(line: &str) -> Result<Self> {
        let mut fields = line.split_whitespace();
        let (Some(contig), Some(start), Some(end)) = (fields.next(), fields.next(), fields.next())
        else {
            bail!("expected a contig, a start and an end");
        };
        let number = |text: &str| text.parse().with_context(|| format!("{text} is no position"));
        let span: Range<u64> = number(start)?..number(end)?;
        ensure!(span.start <= span.end, "it ends at {end}, before its start at {start}");
        Ok(Self { contig: contig.to_owned(), span })
    }
}

fn read_text(path: &Path) -> Result<String> {
    let mut bytes = fs::read(path)?;
    if Format::of(&bytes) != Format::Plain {
        bytes.clear();
        Reader::open(path)?.into_stream().read_to_end(&mut bytes)?;
    }
    // Spreadsheets start a file with a byte order mark, and may end its lines with a bare CR.
    let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "");
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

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
