//! The columns that name a row's files: `fastq_1` and `fastq_2`, or `bam`, or `cram`, or `gvcf`.

use anyhow::{Result, bail, ensure};

use super::{
    Cell, Format,
    headings::{Column, Headings},
};

pub(super) struct FileColumns {
    /// Those of `fastq_1`, `bam`, `cram` and `gvcf` that the sheet has.
    firsts: Vec<Column>,
    second: Option<Column>,
    /// The cell that is blamed in a row that names nothing.
    blamed: Column,
}

impl FileColumns {
    pub(super) fn new(headings: &Headings) -> Result<Self> {
        let column = |heading| headings.require(heading);
        let mut firsts: Vec<_> = ["bam", "cram", "gvcf"].into_iter().flat_map(&column).collect();
        if let Some(blamed) = firsts.first().copied().or(headings.find("evidence"))
            && column("fastq_1").is_err()
            && column("fastq_2").is_err()
        {
            return Ok(Self { firsts, second: None, blamed });
        }
        firsts.insert(0, column("fastq_1")?);
        Ok(Self { blamed: firsts[0], firsts, second: Some(column("fastq_2")?) })
    }

    /// For a row that names evidence.
    pub(super) fn check_are_empty(&self, cell: impl Fn(Column) -> Cell) -> Result<()> {
        for Cell { text, place } in self.firsts.iter().chain(&self.second).map(|it| cell(*it)) {
            ensure!(text.is_empty(), "{place}: the row has `evidence` already: empty one of them");
        }
        Ok(())
    }

    /// The files of the row whose cells `cell` gives.
    pub(super) fn read(&self, cell: impl Fn(Column) -> Cell) -> Result<(Format, Vec<Cell>)> {
        let filled = |&column: &Column| Some(cell(column)).filter(|cell| !cell.text.is_empty());
        let mut files: Vec<_> = self.firsts.iter().filter_map(filled).collect();
        let Some(first) = files.first() else { bail!("{}: it is empty", cell(self.blamed).place) };
        let heading = first.place.heading.clone();
        let format = match &*heading {
            "fastq_1" => Format::Fastq,
            "gvcf" => Format::Gvcf,
            _ => Format::Bam,
        };
        let second = self.second.as_ref().and_then(filled);
        if let Some(extra) = files.get(1).or(second.as_ref().filter(|_| format != Format::Fastq)) {
            bail!("{}: the row has a file under {heading} already: empty one of them", extra.place);
        }
        files.extend(second);
        for Cell { text, place } in &files {
            let is_misplaced =
                format != Format::Bam && (text.ends_with(".bam") || text.ends_with(".cram"));
            ensure!(
                !text.contains("**"),
                "{place}: `**` does not search all folders: give a row for each depth, with `*`"
            );
            ensure!(!is_misplaced, "{place}: {text} belongs in a column `bam` or `cram`");
            let is_gvcf =
                [".vcf", ".vcf.gz", ".gvcf", ".gvcf.gz"].iter().any(|it| text.ends_with(it));
            ensure!(
                !is_gvcf || format == Format::Gvcf,
                "{place}: {text} belongs in a column `gvcf`"
            );
        }
        Ok((format, files))
    }
}
