//! Checks a FASTA file before the aligner, which takes anything or aborts, sees it.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, BufRead, BufReader},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use flate2::bufread::MultiGzDecoder;

/// The outline of one contig.
pub struct Outline {
    name: String,
    pub bases: u64,
    /// How many letters other than `ACGT` it ends in.
    pub unknown_tail: u64,
}

/// Outlines every contig of a plain or gzipped FASTA file.
pub fn survey(path: &Path) -> Result<Vec<Outline>> {
    let file = open(path).with_context(|| format!("cannot read {}", path.display()))?;
    read(file).with_context(|| format!("{} is not a usable FASTA file", path.display()))
}

/// A tabix index cannot address more.
const LONGEST_CONTIG: u64 = 1 << 29;

pub fn open(path: &Path) -> io::Result<Box<dyn BufRead>> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
    Ok(match file.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(BufReader::new(MultiGzDecoder::new(file))),
        _ => Box::new(file),
    })
}

fn read(mut file: impl BufRead) -> Result<Vec<Outline>> {
    let (mut contigs, mut names) = (Vec::new(), HashSet::new());
    let (mut buffer, mut number) = (Vec::new(), 0u64);
    while file.read_until(b'\n', &mut buffer)? > 0 {
        number += 1;
        let line = buffer.strip_suffix(b"\n").unwrap_or(&buffer);
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if let Some(title) = line.strip_prefix(b">") {
            let name = title.split(u8::is_ascii_whitespace).next().unwrap_or_default();
            let name = String::from_utf8_lossy(name).into_owned();
            ensure!(fits_vcf(&name), "line {number}: a VCF cannot name a contig `{name}`");
            ensure!(names.insert(name.clone()), "line {number}: a second contig is named {name}");
            contigs.push(Outline { name, bases: 0, unknown_tail: 0 });
        } else if !line.is_empty() {
            let contig = contigs.last_mut().context("it does not start with a `>` line")?;
            ensure!(line.iter().all(u8::is_ascii_alphabetic), "line {number} is not all letters");
            let unknown = line.iter().rev().take_while(|base| !b"ACGTacgt".contains(base)).count();
            if unknown < line.len() {
                contig.unknown_tail = 0;
            }
            contig.unknown_tail += unknown as u64;
            contig.bases += line.len() as u64;
        }
        buffer.clear();
    }
    ensure!(!contigs.is_empty(), "it is empty");
    for Outline { name, bases, .. } in &contigs {
        ensure!(*bases > 0, "contig {name} is empty");
        ensure!(
            *bases <= LONGEST_CONTIG,
            "contig {name} has {bases} bases, and a tabix index allows {LONGEST_CONTIG}: split it"
        );
    }
    Ok(contigs)
}

fn fits_vcf(name: &str) -> bool {
    let allowed = |letter: char| letter.is_ascii_graphic() && !r#"\,"`'()[]{}<>"#.contains(letter);
    !name.is_empty() && !name.starts_with(['*', '=', '#']) && name.chars().all(allowed)
}
