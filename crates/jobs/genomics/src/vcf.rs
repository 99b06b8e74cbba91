//! Compressed and indexed VCF files, which are written in parts that can be laid end to end.

mod bgzf;
pub mod cohort;
pub mod copies;
mod fields;
pub mod gvcf;
mod index;
pub mod shards;
pub mod sites;

use std::{
    io::{self, Write},
    ops::Range,
};

use anyhow::Result;
use logstep_align::Genome;

use self::bgzf::Bgzf;
pub use self::index::Tiles;
use crate::{archive::Maker, digests, index::Dictionary, maker, study::Sample};

/// The empty BGZF block that ends a file.
pub const END_OF_FILE: [u8; 28] =
    *b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";

/// Compresses one part, and notes where its records lie.
pub struct Writer<W: Write> {
    out: Bgzf<W>,
    tiles: Tiles,
    /// The byte that the tiles count from.
    origin: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W) -> Self {
        Self { out: Bgzf::new(out, 3), tiles: Tiles::default(), origin: 0 }
    }

    /// Writes the header. It has no date and no path, so every run gives the same. A file of sites has no `samples`.
    pub fn header(
        &mut self,
        genome: &Genome,
        dictionary: &Dictionary,
        definitions: &str,
        samples: &[(&Sample, &Maker)],
    ) -> io::Result<()> {
        writeln!(self.out, "##fileformat=VCFv4.2\n{definitions}")?;
        writeln!(self.out, "##logstepEvidenceDigest={}", digests::EVIDENCE)?;
        writeln!(self.out, "##logstepJointDigest={}", digests::JOINT)?;
        let plain = digests::CallerVersion::this().to_string();
        if samples.iter().any(|(_, maker)| maker::description(maker) != plain) {
            for (Sample { name, .. }, maker) in samples {
                let version = maker::description(maker);
                writeln!(self.out, "##logstepCallerVersion={version} for {name}")?;
            }
        }
        for (contig, &md5) in genome.contigs().zip(&dictionary.checksums) {
            let (name, length) = (String::from_utf8_lossy(contig.name), contig.span.count());
            let md5 = u128::from_be_bytes(md5);
            writeln!(self.out, "##contig=<ID={name},length={length},md5={md5:032x}>")?;
        }
        write!(self.out, "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO")?;
        if !samples.is_empty() {
            write!(self.out, "\tFORMAT")?;
        }
        for (Sample { name, .. }, _) in samples {
            write!(self.out, "\t{name}")?;
        }
        writeln!(self.out)?;
        self.end_block()
    }

    /// Writes the record that covers the positions `span`. `rest` adds its fields from REF on.
    fn record(
        &mut self,
        genome: &Genome,
        span: Range<u64>,
        rest: impl FnOnce(&mut Bgzf<W>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.named_record(genome, span, b".", rest)
    }

    /// The same for one that has an `id`.
    fn named_record(
        &mut self,
        genome: &Genome,
        span: Range<u64>,
        id: &[u8],
        rest: impl FnOnce(&mut Bgzf<W>) -> io::Result<()>,
    ) -> io::Result<()> {
        let contig = genome.contig_at(span.start);
        let span = span.start - contig.span.start..span.end - contig.span.start;
        let before = self.virtual_offset();
        let mut digits = itoa::Buffer::new();
        let position = digits.format(span.start + 1).as_bytes();
        for field in [contig.name, b"\t", position, b"\t", id, b"\t"] {
            self.out.write_all(field)?;
        }
        rest(&mut self.out)?;
        self.out.write_all(b"\n")?;
        self.tiles.add(contig.number, span, before..self.virtual_offset());
        Ok(())
    }

    fn virtual_offset(&self) -> u64 {
        self.out.virtual_position() - (self.origin << 16)
    }

    /// Ends the BGZF block, and gives the tiles so far. Later ones count from here.
    fn take_tiles(&mut self) -> io::Result<Tiles> {
        self.end_block()?;
        self.origin = self.out.position();
        Ok(std::mem::take(&mut self.tiles))
    }

    /// Ends the BGZF block, so that what follows has the same bytes whether or not it starts a part.
    pub fn end_block(&mut self) -> io::Result<()> {
        self.out.flush()
    }

    /// Ends the part without an [`END_OF_FILE`], and gives its share of the index.
    pub fn finish(mut self) -> Result<(W, Tiles)> {
        let tiles = self.take_tiles()?;
        Ok((self.out.into_inner(), tiles))
    }
}
