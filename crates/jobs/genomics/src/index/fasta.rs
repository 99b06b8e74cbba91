//! Reads a reference, and refuses one that a VCF and its index could not describe.

use std::{collections::HashSet, io::BufRead, path::Path};

use anyhow::{Context, Result, ensure};
use logstep_align::builder::GenomeWriter;
use logstep_compressed::Reader;

/// Packs a plain or gzipped FASTA file.
pub fn load(path: &Path) -> Result<GenomeWriter> {
    let file = open(path).with_context(|| format!("cannot read {}", path.display()))?;
    read(file).with_context(|| format!("{} is not a usable FASTA file", path.display()))
}

/// Positions in BCF, BAM and CRAM are signed numbers of 32 bits.
const LONGEST_CONTIG: u64 = i32::MAX as u64;

pub fn open(path: &Path) -> Result<impl BufRead> {
    Ok(Reader::open(path)?.into_stream())
}

fn read(mut file: impl BufRead) -> Result<GenomeWriter> {
    let (mut genome, mut names, mut seen) = (GenomeWriter::default(), Vec::new(), HashSet::new());
    let (mut buffer, mut number) = (Vec::new(), 0u64);
    while file.read_until(b'\n', &mut buffer)? > 0 {
        number += 1;
        let line = buffer.strip_suffix(b"\n").unwrap_or(&buffer);
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if let Some(title) = line.strip_prefix(b">") {
            let name = title.split(u8::is_ascii_whitespace).next().unwrap_or_default();
            let name = String::from_utf8_lossy(name).into_owned();
            ensure!(fits_vcf(&name), "line {number}: a VCF cannot name a contig `{name}`");
            ensure!(seen.insert(name.clone()), "line {number}: a second contig is named {name}");
            genome.start_contig(name.as_bytes());
            names.push(name);
        } else if !line.is_empty() {
            ensure!(!names.is_empty(), "it does not start with a `>` line");
            // A fold has no early exit, so it compiles to vector code.
            let letters = line.iter().fold(true, |ok, byte| ok & byte.is_ascii_alphabetic());
            ensure!(letters, "line {number} is not all letters");
            genome.extend(line);
        }
        buffer.clear();
    }
    ensure!(!names.is_empty(), "it is empty");
    for (name, &bases) in names.iter().zip(genome.lengths()) {
        ensure!(bases > 0, "contig {name} is empty");
        ensure!(
            bases <= LONGEST_CONTIG,
            "contig {name} has {bases} bases, and BCF and CRAM allow {LONGEST_CONTIG}: split it"
        );
    }
    Ok(genome)
}

fn fits_vcf(name: &str) -> bool {
    let allowed = |letter: char| letter.is_ascii_graphic() && !r#"\,"`'()[]{}<>"#.contains(letter);
    !name.is_empty() && !name.starts_with(['*', '=', '#']) && name.chars().all(allowed)
}
