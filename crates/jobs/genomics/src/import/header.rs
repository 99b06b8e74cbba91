//! A gVCF's header: whose file it is, of which reference, and from which caller.

use std::{collections::HashSet, io::BufRead};

use anyhow::{Context, Result, bail, ensure};
use logstep_compressed::binary_format;

use super::{Contigs, Lines, OTHER_REFERENCE};
use crate::index::Dictionary;

/// What a header says.
#[derive(Debug)]
pub struct Header {
    /// The name of its one sample.
    pub sample: String,
    /// The caller, with its version if it gives one. It has only letters, digits, dots, hyphens and spaces.
    pub source: String,
    /// The numbers of the contigs that the commands which made it were confined to, if they name them.
    pub(super) chosen_contigs: Option<HashSet<usize>>,
}

/// Each caller, how one of its lines starts, and what comes before its version there. Other tools may have added lines
/// of their own since, so the first that has a line is the source.
const CALLERS: [(&str, &str, &str); 10] = [
    ("DRAGEN", "##DRAGENVersion=<ID=dragen", "SW: "),
    ("DRAGEN", "##DRAGENCommandLine=<ID=dragen", "SW: "),
    ("DeepVariant", "##DeepVariant_version=", "="),
    ("DeepVariant", "##FILTER=<ID=RefCall,", "\n"),
    ("logstep", "##source=logstep call --gvcf", "\n"),
    ("GATK", "##GATKCommandLine=<ID=HaplotypeCaller", "Version="),
    ("GATK", "##GATKCommandLine.HaplotypeCaller=", "Version="),
    ("GATK", "##source=HaplotypeCaller", "\n"),
    ("freebayes", "##source=freeBayes", " v"),
    ("bcftools", "##bcftools_callVersion=", "="),
];

const REBLOCKED: [&str; 2] = ["##GATKCommandLine=<ID=ReblockGVCF", "##source=ReblockGVCF"];

/// A file that was joined from parts has the commands of the first alone.
const JOINED: [&str; 3] = [
    "##bcftools_concatCommand",
    "##GATKCommandLine=<ID=GatherVcfs",
    "##GATKCommandLine=<ID=MergeVcfs",
];

/// The options by which GATK, bcftools and freebayes take a region.
const REGION_OPTIONS: [&str; 8] =
    ["-L", "--intervals", "intervals", "-r", "--region", "--regions", "-t", "--targets"];

/// The columns before the samples'.
const FIXED_COLUMNS: usize = 9;

impl Header {
    /// Reads up to the first record. It refuses any contig that is not as the reference has it.
    pub(super) fn read(
        lines: &mut Lines<impl BufRead>,
        contigs: &Contigs,
        dictionary: &Dictionary,
    ) -> Result<Self> {
        if let Some(format) = binary_format(lines.head()?) {
            bail!("it is in {format} format: give a gVCF as plain text, gzip or zstd");
        }
        let head = lines.head()?;
        let start = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(head);
        ensure!(!head.is_empty(), "it is truncated: it has no text. Copy the file again");
        ensure!(start.starts_with(b"##"), "it is no gVCF: it does not start with ##fileformat=VCF");

        let (mut caller, mut is_reblocked, mut chosen) = (None, false, None);
        let mut is_joined = false;
        loop {
            let (number, line) = lines
                .next()?
                .context("it is truncated: its header has no end. Copy the file again")?;
            let line = String::from_utf8_lossy(line);
            if line.starts_with("#CHROM") {
                let name = caller.map_or("an unknown caller".into(), |(_, name)| name);
                let source = name + if is_reblocked { " reblocked" } else { "" };
                let chosen_contigs = chosen.filter(|_| !is_joined);
                return Ok(Self { sample: only_sample(&line)?, source, chosen_contigs });
            }
            ensure!(
                number == 1 || line.starts_with('#') || line.is_empty(),
                "line {number}: the header has no line #CHROM before it"
            );
            if let Some(fields) = line.strip_prefix("##contig=<") {
                check_contig(fields, contigs, dictionary)
                    .with_context(|| format!("line {number}"))?;
                continue;
            }
            is_reblocked |= REBLOCKED.iter().any(|it| line.starts_with(it));
            is_joined |= JOINED.iter().any(|it| line.starts_with(it));
            caller = caller.into_iter().chain(caller_in(&line)).min();
            let choices = chosen.into_iter().chain(contigs_chosen_by(&line, contigs));
            chosen = choices.reduce(|earlier, later| &earlier & &later);
        }
    }

    /// Whether its caller writes no record where there are no reads.
    pub(super) fn skips_bare_positions(&self) -> bool {
        ["bcftools", "freebayes"].iter().any(|it| self.source.starts_with(it))
    }
}

/// The place among [`CALLERS`] of the one that has written a `line`, and its name and version.
fn caller_in(line: &str) -> Option<(usize, String)> {
    const LONGEST_VERSION: usize = 24;
    let place = CALLERS.iter().position(|(_, start, _)| line.starts_with(start))?;
    let (name, _, before_version) = CALLERS[place];
    let rest = line.rsplit_once(before_version).map_or("", |it| it.1).trim_start_matches('"');
    let version = rest.chars().take_while(|it| it.is_ascii_alphanumeric() || ".-".contains(*it));
    let version = String::from_iter(version.take(LONGEST_VERSION));
    Some((place, format!("{name} {version}").trim_end().into()))
}

/// The numbers of the `contigs` in the regions of a `command`, unless it has none, or takes some from a file.
fn contigs_chosen_by(command: &str, contigs: &Contigs) -> Option<HashSet<usize>> {
    let words = command.split([' ', '=', '"', '[', ']', ';']).filter(|it| !it.is_empty());
    let options = words.clone().zip(words.skip(1)).filter(|it| REGION_OPTIONS.contains(&it.0));
    let number = |region: &str| {
        let named = |name: &str| contigs.find(name.as_bytes());
        Some(named(region).or_else(|| named(region.rsplit_once(':')?.0))?.number)
    };
    let numbers = options.flat_map(|it| it.1.split(',')).map(number);
    numbers.collect::<Option<HashSet<_>>>().filter(|it| !it.is_empty())
}

fn only_sample(columns: &str) -> Result<String> {
    let mut samples = columns.split('\t').skip(FIXED_COLUMNS);
    let first = samples.next().context(
        "it has no sample, or its columns are not separated by tabs: give one sample's gVCF",
    )?;
    match samples.count() {
        0 => Ok(first.into()),
        more => bail!(
            "it has {} samples. Give each sample its own gVCF, as its caller wrote it. `bcftools +split` will do only if the \
             file has genotypes, which those of CombineGVCFs and GenomicsDB lack",
            more + 1
        ),
    }
}

/// A contig that the reference lacks does no harm until it has a record.
fn check_contig(fields: &str, contigs: &Contigs, dictionary: &Dictionary) -> Result<()> {
    let field = |key: &str| {
        let mut all = fields.trim_end_matches('>').split(',').filter_map(|it| it.split_once('='));
        all.find(|it| it.0.trim().eq_ignore_ascii_case(key)).map(|it| it.1.trim_matches('"'))
    };
    let Some((name, contig)) = field("ID").and_then(|it| Some((it, contigs.find(it.as_bytes())?)))
    else {
        return Ok(());
    };
    let own_length = contig.span.end - contig.span.start;
    if let Some(length) = field("length").and_then(|it| it.parse::<u64>().ok()) {
        ensure!(
            length == own_length,
            "its {name} has {length} bases, and the reference's {own_length}: {OTHER_REFERENCE}"
        );
    }
    let md5 = field("md5").and_then(|it| u128::from_str_radix(it, 16).ok());
    let own_md5 = dictionary.checksums.get(contig.number).map(|&it| u128::from_be_bytes(it));
    ensure!(
        md5.is_none() || md5 == own_md5,
        "its {name} has another MD5 than the reference's: {OTHER_REFERENCE}"
    );
    Ok(())
}
