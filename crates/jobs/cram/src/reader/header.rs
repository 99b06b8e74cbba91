//! What a SAM header says about contigs and samples.

use anyhow::{Context, Result};

/// One `@SQ` line.
pub struct Contig<'a> {
    pub name: &'a str,
    pub length: u64,
    /// In hexadecimal.
    pub md5: Option<&'a str>,
}

pub fn contigs(header: &str) -> Result<Vec<Contig<'_>>> {
    let contig = |line| {
        let length = field(line, "LN:")?.parse::<u32>().ok()?.into();
        Some(Contig { name: field(line, "SN:")?, length, md5: field(line, "M5:") })
    };
    let parse = |line| contig(line).with_context(|| format!("its header has the line `{line}`"));
    lines(header, "@SQ\t").map(parse).collect()
}

/// The different samples of the read groups.
pub fn samples(header: &str) -> Vec<String> {
    let mut samples: Vec<_> =
        lines(header, "@RG\t").filter_map(|line| field(line, "SM:")).collect();
    samples.sort_unstable();
    samples.dedup();
    samples.into_iter().map(str::to_owned).collect()
}

fn lines<'a>(header: &'a str, kind: &str) -> impl Iterator<Item = &'a str> {
    header.lines().filter(move |line| line.starts_with(kind))
}

fn field<'a>(line: &'a str, tag: &str) -> Option<&'a str> {
    line.split('\t').find_map(|field| field.strip_prefix(tag))
}
