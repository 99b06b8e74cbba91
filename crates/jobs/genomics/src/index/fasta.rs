//! Reads a reference, and refuses one that a VCF and its index could not describe.

use std::{
    collections::HashSet,
    io::{BufRead, Read},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use logstep_align::builder::GenomeWriter;
use logstep_compressed::{Reader, binary_format};

use super::Titles;

/// Packs a plain or gzipped FASTA file.
pub fn load(path: &Path) -> Result<(GenomeWriter, Titles)> {
    let file = open(path).with_context(|| format!("cannot read {}", path.display()))?;
    read(file).with_context(|| format!("{} is not a usable FASTA file", path.display()))
}

/// What the titles say of a file that has been found sound.
pub fn titles(path: &Path) -> Result<Titles> {
    let read = || {
        let (mut file, mut titles, mut number) = (open(path)?, Titles::default(), 0);
        while file.skip_until(b'>')? > 0 {
            let mut title = Vec::new();
            file.by_ref().take(PIECE_BYTES).read_until(b'\n', &mut title)?;
            titles.note(number, title.trim_ascii_end());
            number += 1;
        }
        anyhow::Ok(titles)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Positions in BCF, BAM and CRAM are signed numbers of 32 bits.
const LONGEST_CONTIG: u64 = i32::MAX as u64;

/// A longer line is checked piece by piece, so a wrong file is refused before much of it is held.
const PIECE_BYTES: u64 = 1 << 20;

pub fn open(path: &Path) -> Result<impl BufRead> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    let mut file = Reader::open(path)?;
    if file.fill()?.starts_with(BYTE_ORDER_MARK) {
        file.consume(BYTE_ORDER_MARK.len());
    }
    Ok(file.into_stream())
}

fn read(mut file: impl BufRead) -> Result<(GenomeWriter, Titles)> {
    if let Some(format) = binary_format(file.fill_buf()?) {
        bail!("it is in {format} format: give plain text, gzip or zstd");
    }
    let (mut genome, mut names, mut seen) = (GenomeWriter::default(), Vec::new(), HashSet::new());
    let (mut buffer, mut number, mut titles) = (Vec::new(), 0u64, Titles::default());
    let (mut starts_line, mut follows_space) = (true, false);
    while file.by_ref().take(PIECE_BYTES).read_until(b'\n', &mut buffer)? > 0 {
        number += u64::from(starts_line);
        let line = buffer.trim_ascii_end();
        if let Some(title) = line.strip_prefix(b">").filter(|_| starts_line) {
            ensure!(buffer.len() < PIECE_BYTES as usize, "line {number}: its title has no end");
            ensure!(!title.contains(&b'\r'), "its lines end in bare CRs: convert them to LFs");
            let name = title.split(u8::is_ascii_whitespace).next().unwrap_or_default();
            let name = String::from_utf8_lossy(name).into_owned();
            ensure!(fits_vcf(&name), "line {number}: a VCF cannot name a contig `{name}`");
            ensure!(seen.insert(name.clone()), "line {number}: a second contig is named {name}");
            genome.start_contig(name.as_bytes());
            titles.note(names.len(), title);
            names.push(name);
        } else if !line.is_empty() {
            ensure!(!names.is_empty(), "it does not start with a `>` line");
            // A fold has no early exit, so it compiles to vector code.
            let letters = line.iter().fold(true, |ok, byte| ok & byte.is_ascii_alphabetic());
            ensure!(letters && !follows_space, "line {number} is not all letters");
            genome.extend(line);
        }
        starts_line = buffer.ends_with(b"\n");
        follows_space = !starts_line && line.len() < buffer.len();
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
    Ok((genome, titles))
}

fn fits_vcf(name: &str) -> bool {
    let allowed = |letter: char| letter.is_ascii_graphic() && !r#"\,"`'()[]{}<>"#.contains(letter);
    !name.is_empty() && !name.starts_with(['*', '=', '#']) && name.chars().all(allowed)
}
