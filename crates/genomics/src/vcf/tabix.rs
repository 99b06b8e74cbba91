//! The `.tbi` index, put together from a few entries for each part and never from the records.

use std::{collections::BTreeMap, io::Write, ops::Range};

use anyhow::Result;
use logstep_align::Genome;
use serde::{Deserialize, Serialize};

use super::bgzf;

/// Where some records lie, in order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tiles(Vec<Tile>);

impl Tiles {
    /// Notes that the record at the virtual `offsets` covers `span` of `contig`.
    pub fn add(&mut self, contig: usize, span: Range<u64>, offsets: Range<u64>) {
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

    /// The whole `.tbi` file.
    pub fn index(&self, genome: &Genome) -> Result<Vec<u8>> {
        let contigs: Vec<_> = self.0.chunk_by(|a, b| a.contig == b.contig).collect();
        let names =
            contigs.iter().map(|tiles| [genome.contig(tiles[0].contig).name, b"\0"].concat());
        let names = names.collect::<Vec<_>>().concat();

        let mut index = b"TBI\x01".to_vec();
        let (vcf, columns, comment, skipped_lines) = (2, [1, 2, 0], b'#'.into(), 0);
        put32(&mut index, &[contigs.len() as u32, vcf]);
        put32(&mut index, &columns);
        put32(&mut index, &[comment, skipped_lines, names.len() as u32]);
        index.extend(names);
        for tiles in contigs {
            put_bins(&mut index, tiles);
            put_linear_index(&mut index, tiles);
        }
        let mut out = bgzf::Writer::new(Vec::new());
        out.write_all(&index)?;
        Ok([&out.finish()?, &bgzf::END_OF_FILE[..]].concat())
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

/// The format's smallest bins, and its linear index, have windows of 16 kb.
const WINDOW_BITS: u32 = 14;

/// The bin that holds a contig's extent and its count of records.
const SUMMARY_BIN: u32 = 37450;

/// A run of records that all start in one window and end in one.
#[derive(Debug, Serialize, Deserialize)]
struct Tile {
    contig: usize,
    windows: [u32; 2],
    offsets: Range<u64>,
    records: u64,
}

impl Tile {
    /// The smallest bin that holds it, of six levels with eight times as many in each.
    fn bin(&self) -> u32 {
        let [first, last] = self.windows;
        let up = (0..5).find(|up| first >> (3 * up) == last >> (3 * up)).unwrap_or(5);
        (8u32.pow(5 - up) - 1) / 7 + (first >> (3 * up))
    }
}

fn put_bins(index: &mut Vec<u8>, tiles: &[Tile]) {
    let mut bins: BTreeMap<u32, Vec<u64>> = BTreeMap::new();
    for tile in tiles {
        bins.entry(tile.bin()).or_default().extend([tile.offsets.start, tile.offsets.end]);
    }
    let (start, end) = (tiles[0].offsets.start, tiles[tiles.len() - 1].offsets.end);
    bins.insert(SUMMARY_BIN, vec![start, end, tiles.iter().map(|tile| tile.records).sum(), 0]);
    put32(index, &[bins.len() as u32]);
    for (bin, offsets) in bins {
        put32(index, &[bin, offsets.len() as u32 / 2]);
        index.extend(offsets.into_iter().flat_map(u64::to_le_bytes));
    }
}

/// For each window, the first record that reaches it or lies beyond.
fn put_linear_index(index: &mut Vec<u8>, tiles: &[Tile]) {
    let mut offsets = Vec::new();
    for tile in tiles {
        offsets.resize(offsets.len().max(tile.windows[1] as usize + 1), tile.offsets.start);
    }
    put32(index, &[offsets.len() as u32]);
    index.extend(offsets.into_iter().flat_map(u64::to_le_bytes));
}

fn put32(index: &mut Vec<u8>, numbers: &[u32]) {
    index.extend(numbers.iter().flat_map(|number| number.to_le_bytes()));
}
