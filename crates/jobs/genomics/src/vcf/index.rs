//! A VCF's index, put together from a few entries for each part and never from the records.

use std::ops::Range;

use anyhow::{Context, Result};
use logstep_align::Genome;
use noodles_core::Position;
use noodles_csi::{
    BinningIndex,
    binning_index::{
        Index, Indexer, ReferenceSequence as _,
        index::{
            ReferenceSequence, header,
            reference_sequence::{self, Metadata, bin::Chunk},
        },
    },
};
use serde::{Deserialize, Serialize};

/// Where some records lie, in order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tiles(Vec<Tile>);

/// A run of records that all start in one window of the index and end in one.
#[derive(Debug, Serialize, Deserialize)]
struct Tile {
    contig: usize,
    windows: [u32; 2],
    offsets: Range<u64>,
    records: u64,
}

/// The index's smallest bins are windows of 16 kb.
const WINDOW_BITS: u8 = 14;

/// Each level has bins eight times as long as the last. TBI has this many, and so ends at 512 Mb.
const TBI_LEVELS: u8 = 5;

impl Tiles {
    /// Notes that the record at the virtual `offsets` covers `span` of `contig`.
    pub(super) fn add(&mut self, contig: usize, span: Range<u64>, offsets: Range<u64>) {
        let windows = [span.start, span.end - 1].map(|position| (position >> WINDOW_BITS) as u32);
        self.push(Tile { contig, windows, offsets, records: 1 });
    }

    /// Adds the tiles of the part that starts at byte `offset` of the file.
    pub fn append(&mut self, part: Self, offset: u64) {
        for tile in part.0 {
            let offsets = tile.offsets.start + (offset << 16)..tile.offsets.end + (offset << 16);
            self.push(Tile { offsets, ..tile });
        }
    }

    /// The name and the bytes of the index of the file `vcf`. It is TBI, which every tool reads,
    /// unless the genome has a contig that only CSI can hold.
    pub fn index(&self, vcf: &str, genome: &Genome) -> Result<(String, Vec<u8>)> {
        let lengths = genome.contigs().map(|contig| contig.span.end - contig.span.start);
        let windows = lengths.max().unwrap_or(0) >> WINDOW_BITS;
        let levels = windows.checked_ilog(8).map_or(0, |log| log as u8 + 1);
        let name = |contig| genome.contig(contig).name;
        if levels <= TBI_LEVELS {
            let mut out = noodles_tabix::io::Writer::new(Vec::new());
            out.write_index(&self.build(TBI_LEVELS, name, Clone::clone)?)?;
            Ok((format!("{vcf}.tbi"), out.into_inner().finish()?))
        } else {
            Ok((format!("{vcf}.csi"), self.csi(levels, name)?))
        }
    }

    fn csi<'n>(&self, levels: u8, name: impl Fn(usize) -> &'n [u8]) -> Result<Vec<u8>> {
        // noodles gives a bin the offset of the first record that starts in it. Readers skip what
        // lies before that, and would miss a deletion that reaches into the bin. So none is given.
        let index = self.build(levels, name, |_| Default::default())?;
        let mut out = noodles_csi::io::Writer::new(Vec::new());
        out.write_index(&index)?;
        Ok(out.into_inner().finish()?)
    }

    /// `offsets` may amend the lowest offsets that the indexer has found for a contig's windows.
    fn build<'n, I: reference_sequence::Index + Default>(
        &self,
        levels: u8,
        name: impl Fn(usize) -> &'n [u8],
        offsets: impl Fn(&I) -> I,
    ) -> Result<Index<I>> {
        let contigs: Vec<_> = self.0.chunk_by(|a, b| a.contig == b.contig).collect();
        let mut indexer = Indexer::<I>::new(WINDOW_BITS, levels).context("a contig is too long")?;
        for (number, tiles) in contigs.iter().enumerate() {
            for tile in *tiles {
                let [start, end] = tile.windows.map(|window| (window as usize) << WINDOW_BITS);
                let [start, end] =
                    [start, end].map(|at| Position::new(at + 1).unwrap_or(Position::MAX));
                let chunk = Chunk::new(tile.offsets.start.into(), tile.offsets.end.into());
                indexer.add_record(Some((number, start, end, true)), chunk)?;
            }
        }
        // The indexer has counted tiles, where readers expect the number of records.
        let recount = |(contig, tiles): (&ReferenceSequence<I>, &&[Tile])| {
            let records = tiles.iter().map(|tile| tile.records).sum();
            let extent = |old: &Metadata| {
                Metadata::new(old.start_position(), old.end_position(), records, 0)
            };
            let metadata = contig.metadata().map(extent);
            ReferenceSequence::new(contig.bins().clone(), offsets(contig.index()), metadata)
        };
        let index = indexer.build(contigs.len());
        let names = contigs.iter().map(|tiles| name(tiles[0].contig).into()).collect();
        Ok(Index::builder()
            .set_min_shift(index.min_shift())
            .set_depth(index.depth())
            .set_header(header::Builder::vcf().set_reference_sequence_names(names).build())
            .set_reference_sequences(
                index.reference_sequences().iter().zip(&contigs).map(recount).collect(),
            )
            .build())
    }

    fn push(&mut self, tile: Tile) {
        match self.0.last_mut() {
            Some(last) if (last.contig, last.windows) == (tile.contig, tile.windows) => {
                last.offsets.end = tile.offsets.end;
                last.records += tile.records;
            }
            _ => self.0.push(tile),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Write, process::Command};

    use super::*;

    #[test]
    fn bcftools_finds_a_deletion_beyond_the_reach_of_tbi() {
        const BORDER: u64 = 1 << 30;
        let mut out = noodles_bgzf::io::Writer::new(Vec::new());
        let columns = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO";
        writeln!(out, "##fileformat=VCFv4.2\n##contig=<ID=c>\n{columns}").unwrap();
        let mut tiles = Tiles::default();
        for (start, bases) in [(5, "A"), (BORDER - 2, "ACGTA"), (BORDER + 9, "A")] {
            let before = out.virtual_position().into();
            writeln!(out, "c\t{}\t.\t{bases}\tT\t.\t.\t.", start + 1).unwrap();
            tiles.add(0, start..start + bases.len() as u64, before..out.virtual_position().into());
            out.flush().unwrap();
        }
        let folder = tempfile::tempdir().unwrap();
        let vcf = folder.path().join("long.vcf.gz");
        fs::write(&vcf, out.finish().unwrap()).unwrap();
        fs::write(vcf.with_added_extension("csi"), tiles.csi(6, |_| b"c").unwrap()).unwrap();

        let region = format!("c:{}-{}", BORDER + 2, BORDER + 99);
        let query = ["query", "-f", "%POS ", "-r", &region];
        match Command::new("bcftools").args(query).arg(vcf).output() {
            Ok(found) => assert_eq!(found.stdout, b"1073741823 1073741834 ", "{found:?}"),
            Err(error) => assert!(std::env::var_os("CI").is_none(), "bcftools: {error}"),
        }
    }
}
