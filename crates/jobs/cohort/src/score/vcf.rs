//! A VCF reduced to what scoring needs: who has how many copies of each allele.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;

use crate::allele::Allele;
use crate::fasta::Fasta;

/// The records that pass, split into single alleles, each in its canonical spelling.
#[derive(Default)]
pub struct Callset {
    pub samples: Vec<String>,
    /// For each variant, the copies in each sample.
    pub copies: HashMap<Variant, Vec<u8>>,
}

#[derive(Eq, Hash, PartialEq)]
pub struct Variant {
    contig: String,
    allele: Allele,
}

impl Variant {
    pub fn is_indel(&self) -> bool {
        self.allele.reference.len() != self.allele.alternate.len()
    }
}

impl Callset {
    pub fn read(path: &Path, reference: Option<&Fasta>, min_qual: f64) -> Result<Self> {
        let text = open(path).with_context(|| format!("reading {}", path.display()))?;
        let mut callset = Self::default();
        let mut sequences = Sequences { reference, name: String::new(), bases: Vec::new() };
        for (number, line) in (1..).zip(text.lines()) {
            line.map_err(Into::into)
                .and_then(|line| callset.add_line(&line, &mut sequences, min_qual))
                .with_context(|| format!("{}, line {number}", path.display()))?;
        }
        ensure!(!callset.samples.is_empty(), "{} names no samples", path.display());
        Ok(callset)
    }

    fn add_line(&mut self, line: &str, sequences: &mut Sequences, min_qual: f64) -> Result<()> {
        let fields: Vec<&str> = line.split('\t').collect();
        if line.starts_with("#CHROM") && self.samples.is_empty() {
            self.samples = fields.iter().skip(9).map(|&name| name.to_owned()).collect();
        }
        if line.starts_with('#') {
            return Ok(());
        }
        let [contig, position, _, reference, alternates, qual, filter, _, _, samples @ ..] =
            &fields[..]
        else {
            bail!("expected a VCF record with genotypes");
        };
        ensure!(samples.len() == self.samples.len(), "its samples are not those of the header");
        if !matches!(*filter, "PASS" | ".") || qual.parse().is_ok_and(|qual: f64| qual < min_qual) {
            return Ok(());
        }
        let position = position.parse::<usize>().ok().and_then(|from_1| from_1.checked_sub(1));
        let position = position.context("POS is not a number from 1")?;

        for (number, alternate) in (1..).zip(alternates.split(',')) {
            let [reference, alternate] =
                [reference, alternate].map(|bases| bases.as_bytes().to_ascii_uppercase());
            if reference == alternate || !is_bases(&reference) || !is_bases(&alternate) {
                continue;
            }
            let allele = Allele { position, reference, alternate };
            let allele = allele.left_aligned(sequences.of(contig)?);
            let variant = Variant { contig: (*contig).to_owned(), allele };
            let row = self.copies.entry(variant).or_insert_with(|| vec![0; samples.len()]);
            for (copies, sample) in row.iter_mut().zip(samples) {
                *copies = copies.saturating_add(count_copies(sample, number));
            }
        }
        Ok(())
    }
}

/// The sequence of the contig now being read. With no reference it is empty, and alleles are
/// trimmed but not moved.
struct Sequences<'a> {
    reference: Option<&'a Fasta>,
    name: String,
    bases: Vec<u8>,
}

impl Sequences<'_> {
    fn of(&mut self, name: &str) -> Result<&[u8]> {
        if let Some(reference) = self.reference.filter(|_| self.name != name) {
            let contigs = reference.contigs();
            let number = contigs.iter().position(|contig| contig.name == name);
            let number = number.with_context(|| format!("the reference has no contig {name}"))?;
            self.bases = reference.read(number, 0..contigs[number].length)?;
            self.name = name.to_owned();
        }
        Ok(&self.bases)
    }
}

fn open(path: &Path) -> Result<Box<dyn BufRead>> {
    let mut file = BufReader::new(File::open(path)?);
    if file.fill_buf()?.starts_with(&[0x1f, 0x8b]) {
        return Ok(Box::new(BufReader::new(MultiGzDecoder::new(file))));
    }
    Ok(Box::new(file))
}

/// False for `.`, `*` and symbolic alleles.
fn is_bases(allele: &[u8]) -> bool {
    !allele.is_empty() && allele.iter().all(u8::is_ascii_alphabetic)
}

fn count_copies(sample: &str, allele: usize) -> u8 {
    let genotype = sample.split(':').next().unwrap_or(sample);
    genotype.split(['/', '|']).filter(|called| called.parse() == Ok(allele)).count() as u8
}
