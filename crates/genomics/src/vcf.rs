//! The cohort VCF: its header, and its parts, which reducers write side by side.

pub mod bgzf;
pub mod tabix;

use std::io::Write;

use anyhow::Result;
use logstep_align::Genome;

pub use self::bgzf::END_OF_FILE;
use crate::{Caller, allele::Allele, genotype::Variant};

/// Writes one part.
pub struct Writer<'a, W> {
    genome: &'a Genome,
    out: bgzf::Writer<W>,
    tiles: tabix::Tiles,
    line: Vec<u8>,
    reference: Vec<u8>,
}

/// The compressed header. It has no date and no path, so every run gives the same.
pub fn header(genome: &Genome, samples: &[&str], caller: Caller) -> Result<Vec<u8>> {
    let mut out = bgzf::Writer::new(Vec::new());
    writeln!(out, "##fileformat=VCFv4.2\n##source=logstep call --caller {caller}")?;
    for contig in genome.contigs() {
        let (name, length) = (String::from_utf8_lossy(contig.name), contig.span.count());
        writeln!(out, "##contig=<ID={name},length={length}>")?;
    }
    writeln!(out, "{FIELDS}\t{}", samples.join("\t"))?;
    Ok(out.finish()?)
}

impl<'a, W: Write> Writer<'a, W> {
    pub fn new(genome: &'a Genome, out: W) -> Self {
        let (tiles, line, reference) = Default::default();
        Self { genome, out: bgzf::Writer::new(out), tiles, line, reference }
    }

    /// Writes a variant of the window that starts at `origin`.
    pub fn write(&mut self, origin: u64, variant: &Variant) -> Result<()> {
        let position = origin + u64::from(variant.offset);
        let contig = self.genome.contig_at(position);
        let longest = variant.alternates.iter().map(Allele::deleted).max().unwrap_or(0);
        let end = position + 1 + longest as u64;
        self.genome.fetch(position..end, &mut self.reference);
        let span = position - contig.span.start..end - contig.span.start;

        self.line.clear();
        self.line.extend_from_slice(contig.name);
        write!(self.line, "\t{}\t.\t", span.start + 1)?;
        self.push_alleles(&variant.alternates);
        write!(self.line, "\t{:.0}\t.\t", variant.quality)?;
        self.push_info(variant);
        self.push_samples(variant);

        let before = self.out.virtual_offset();
        self.out.write_all(&self.line)?;
        self.tiles.add(contig.number, span, before..self.out.virtual_offset());
        Ok(())
    }

    /// Ends the part, and returns its share of the index.
    pub fn finish(self) -> Result<tabix::Tiles> {
        self.out.finish()?;
        Ok(self.tiles)
    }

    fn push_alleles(&mut self, alternates: &[Allele]) {
        self.line.extend_from_slice(&self.reference);
        for (index, allele) in alternates.iter().enumerate() {
            self.line.push(if index == 0 { b'\t' } else { b',' });
            self.line.push(if let Allele::Base(base) = allele { *base } else { self.reference[0] });
            self.line.extend_from_slice(allele.inserted());
            self.line.extend_from_slice(&self.reference[1 + allele.deleted()..]);
        }
    }

    fn push_info(&mut self, variant: &Variant) {
        let mut copies = vec![0; variant.alternates.len() + 1];
        for allele in variant.calls.iter().filter_map(|call| call.alleles).flatten() {
            copies[allele] += 1;
        }
        self.push_numbers(b"AC=", &copies[1..]);
        self.push_numbers(b";AN=", &[copies.iter().sum()]);
        self.push_numbers(b";DP=", &[variant.calls.iter().map(|call| call.depth).sum()]);
    }

    fn push_samples(&mut self, variant: &Variant) {
        self.line.extend_from_slice(b"\tGT:DP:AD:GQ");
        let depths = variant.allele_depths.chunks(variant.alternates.len() + 1);
        for (call, depths) in variant.calls.iter().zip(depths) {
            match call.alleles {
                Some([low, high]) => {
                    self.push_numbers(b"\t", &[low as u32]);
                    self.push_numbers(b"/", &[high as u32]);
                }
                None => self.line.extend_from_slice(b"\t./."),
            }
            self.push_numbers(b":", &[call.depth]);
            self.push_numbers(b":", depths);
            self.push_numbers(b":", &[call.quality]);
        }
        self.line.push(b'\n');
    }

    fn push_numbers(&mut self, prefix: &[u8], numbers: &[u32]) {
        for (index, &number) in numbers.iter().enumerate() {
            self.line.extend_from_slice(if index == 0 { prefix } else { b"," });
            self.line.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        }
    }
}

const FIELDS: &str = r#"##INFO=<ID=AC,Number=A,Type=Integer,Description="Copies of each alternate allele in the genotypes">
##INFO=<ID=AN,Number=1,Type=Integer,Description="Alleles in the called genotypes">
##INFO=<ID=DP,Number=1,Type=Integer,Description="Reads of all samples">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype, or ./. where there are no reads">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Reads, less duplicates, thinned to about 250">
##FORMAT=<ID=AD,Number=R,Type=Integer,Description="Reads that show each allele">
##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="Phred-scaled chance that the genotype is wrong">
#CHROM	POS	ID	REF	ALT	QUAL	FILTER	INFO	FORMAT"#;
