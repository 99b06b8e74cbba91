//! A VCF's index, put together from a few entries for each part and never from the records.
//!
//! A gVCF has records on every contig, and a reference may have a million. So the entries are kept
//! packed, and the index is written a contig at a time.

use std::{collections::BTreeMap, io::Write, iter, ops::Range};

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::print_line;
use serde::{Deserialize, Serialize};

/// Where some records lie, in order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tiles {
    /// All but the last, one after another.
    packed: Vec<u8>,
    last: Option<Tile>,
}

/// A run of records that all start in one window of the index and end in one.
#[derive(Clone, Debug, Serialize, Deserialize)]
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

/// The virtual offset of all that lies beyond 2^48 bytes, where neither TBI nor CSI can point.
const OUT_OF_REACH: u64 = u64::MAX;

impl Tiles {
    /// Notes that the record at the virtual `offsets` covers `span` of `contig`.
    #[inline]
    pub(super) fn add(&mut self, contig: usize, span: Range<u64>, offsets: Range<u64>) {
        let windows = [span.start, span.end - 1].map(|position| (position >> WINDOW_BITS) as u32);
        self.push(Tile { contig, windows, offsets, records: 1 });
    }

    /// Adds the tiles of the part that starts at byte `offset` of the file.
    pub fn append(&mut self, part: Self, offset: u64) {
        for tile in part.iter() {
            let moved = |within: u64| offset.saturating_mul(1 << 16).saturating_add(within);
            let offsets = moved(tile.offsets.start)..moved(tile.offsets.end);
            self.push(Tile { offsets, ..tile });
        }
    }

    /// The name and the bytes of the index of the file `vcf`. It is TBI, which every tool reads,
    /// unless the genome has a contig that only CSI can hold.
    ///
    /// A file that is too large for either is whole all the same. It gets a note in place of an index.
    pub fn index(&self, vcf: &str, genome: &Genome) -> Result<(String, Vec<u8>)> {
        if self.is_out_of_reach() {
            let note = format!(
                "{vcf} has no index, since it is over 256 TiB, where the offsets of TBI and CSI \
                 end. Divide it by contig as it streams by, and index the pieces"
            );
            print_line(&format!("logstep: warning: {note}"));
            return Ok((format!("{vcf}.no-index.txt"), format!("{note}.\n").into()));
        }
        let lengths = genome.contigs().map(|contig| contig.span.end - contig.span.start);
        let windows = lengths.max().unwrap_or(0) >> WINDOW_BITS;
        let levels = windows.checked_ilog(8).map_or(0, |log| log as u8 + 1);
        let name = |contig| genome.contig(contig).name;
        let suffix = if levels <= TBI_LEVELS { "tbi" } else { "csi" };
        Ok((format!("{vcf}.{suffix}"), self.write(levels.max(TBI_LEVELS), name)?))
    }

    fn is_out_of_reach(&self) -> bool {
        self.last.as_ref().is_some_and(|tile| tile.offsets.end == OUT_OF_REACH)
    }

    /// Writes TBI if it has so many `levels`, and otherwise CSI.
    fn write<'n>(&self, levels: u8, name: impl Fn(usize) -> &'n [u8]) -> Result<Vec<u8>> {
        let names = || self.contigs().map(|tiles| name(tiles[0].contig));
        let contigs = names().count() as u32;
        let name_bytes = u32::try_from(names().map(|name| name.len() + 1).sum::<usize>())?;
        // It is a VCF, with its columns of contig, start and end, its comments, and no lines to skip.
        let columns = [2, 1, 2, 0, b'#'.into(), 0, name_bytes].map(u32::to_le_bytes).concat();

        let mut out = noodles_bgzf::io::Writer::new(Vec::new());
        if levels == TBI_LEVELS {
            out.write_all(&[*b"TBI\x01", contigs.to_le_bytes()].concat())?;
        } else {
            let shape = [WINDOW_BITS.into(), levels.into(), columns.len() as u32 + name_bytes];
            out.write_all(&[b"CSI\x01", shape.map(u32::to_le_bytes).as_flattened()].concat())?;
        }
        out.write_all(&columns)?;
        names().try_for_each(|name| out.write_all(&[name, b"\0"].concat()))?;
        if levels != TBI_LEVELS {
            out.write_all(&contigs.to_le_bytes())?;
        }
        self.contigs().try_for_each(|tiles| out.write_all(&index_of_contig(&tiles, levels)))?;
        // The records that have no position.
        out.write_all(&0u64.to_le_bytes())?;
        Ok(out.finish()?)
    }

    fn iter(&self) -> impl Iterator<Item = Tile> {
        let mut rest = &self.packed[..];
        let unpack = move || {
            let tile;
            (tile, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(tile)
        };
        iter::from_fn(unpack).chain(self.last.clone())
    }

    /// The tiles of each contig that has any.
    fn contigs(&self) -> impl Iterator<Item = Vec<Tile>> {
        let mut tiles = self.iter().peekable();
        iter::from_fn(move || {
            let contig = tiles.peek()?.contig;
            Some(iter::from_fn(|| tiles.next_if(|tile| tile.contig == contig)).collect())
        })
    }

    #[inline]
    fn push(&mut self, tile: Tile) {
        match &mut self.last {
            Some(last) if (last.contig, last.windows) == (tile.contig, tile.windows) => {
                last.offsets.end = tile.offsets.end;
                last.records += tile.records;
            }
            last => {
                let Some(complete) = last.replace(tile) else { return };
                let packed = postcard::to_extend(&complete, std::mem::take(&mut self.packed));
                self.packed = packed.expect("a vector has room for any tile");
            }
        }
    }
}

/// The bins of one contig, and for TBI the first offset of each of its windows.
fn index_of_contig(tiles: &[Tile], levels: u8) -> Vec<u8> {
    let first_bin = |level: u8| (((1u64 << (3 * level)) - 1) / 7) as u32;
    let (mut bins, mut windows) = (BTreeMap::<u32, Vec<[u64; 2]>>::new(), Vec::new());
    for &Tile { windows: [first, last], ref offsets, .. } in tiles {
        let height = (0..levels).find(|up| first >> (3 * up) == last >> (3 * up)).unwrap_or(levels);
        let chunks = bins.entry(first_bin(levels - height) + (first >> (3 * height))).or_default();
        match chunks.last_mut() {
            Some([_, end]) if *end == offsets.start => *end = offsets.end,
            _ => chunks.push([offsets.start, offsets.end]),
        }
        windows.resize(windows.len().max(last as usize + 1), offsets.start);
    }
    // One more bin says where the contig's records lie, and how many they are.
    let extent = [tiles[0].offsets.start, tiles[tiles.len() - 1].offsets.end];
    let records = tiles.iter().map(|tile| tile.records).sum();
    bins.insert(first_bin(levels + 1) + 1, vec![extent, [records, 0]]);

    let mut bytes = (bins.len() as u32).to_le_bytes().to_vec();
    for (bin, chunks) in bins {
        bytes.extend(bin.to_le_bytes());
        if levels != TBI_LEVELS {
            // A reader skips what lies before this offset.
            bytes.extend(0u64.to_le_bytes());
        }
        bytes.extend((chunks.len() as u32).to_le_bytes());
        bytes.extend(chunks.as_flattened().iter().flat_map(|offset| offset.to_le_bytes()));
    }
    if levels == TBI_LEVELS {
        bytes.extend((windows.len() as u32).to_le_bytes());
        bytes.extend(windows.iter().flat_map(|offset| offset.to_le_bytes()));
    }
    bytes
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Write, process::Command};

    use super::*;

    #[test]
    fn offsets_never_wrap_however_parts_are_merged() {
        let joined = |offsets: [u64; 2]| {
            let mut tiles = Tiles::default();
            tiles.add(0, 5..6, 0..100 << 16);
            offsets.into_iter().fold(tiles, |part, offset| {
                let mut whole = Tiles::default();
                whole.append(part, offset);
                whole
            })
        };
        assert!(!joined([1 << 47, (1 << 47) - 101]).is_out_of_reach());
        for offsets in [[1 << 47, (1 << 47) - 100], [1 << 48, 0], [7, 1 << 50]] {
            assert!(joined(offsets).is_out_of_reach(), "{offsets:?}");
        }
    }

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
        fs::write(vcf.with_added_extension("csi"), tiles.write(6, |_| b"c").unwrap()).unwrap();

        let region = format!("c:{}-{}", BORDER + 2, BORDER + 99);
        let query = ["query", "-f", "%POS ", "-r", &region];
        match Command::new("bcftools").args(query).arg(vcf).output() {
            Ok(found) => assert_eq!(found.stdout, b"1073741823 1073741834 ", "{found:?}"),
            Err(error) => assert!(std::env::var_os("CI").is_none(), "bcftools: {error}"),
        }
    }
}
