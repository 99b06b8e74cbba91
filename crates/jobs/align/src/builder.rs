//! Building an index, on all cores.
//!
//! A [`GenomeWriter`] packs the reference. Then [`build`] derives the other files from that one.
//! Their bytes depend on the reference alone, not on the number of threads.

mod bwt;
mod difference_cover;
mod genome_writer;
mod partition;
mod seed_table;
mod suffixes;
#[cfg(test)]
mod tests;
mod text;

use std::{fs, path::Path, sync::Arc};

use anyhow::{Result, ensure};

pub use self::genome_writer::GenomeWriter;
use self::{difference_cover::SampleRanks, text::Text};
use crate::{Genome, IndexKind, files, minibwa::FmIndex, with_suffix};

/// Writes the index of `genome` at `prefix`. It tells `progress` which step it is at, and
/// what share of that step is done.
pub fn build(
    genome: GenomeWriter,
    prefix: &Path,
    kind: IndexKind,
    progress: &mut dyn FnMut(&str, f64),
) -> Result<()> {
    genome.finish(prefix)?;
    let genome = Arc::new(Genome::open(prefix)?);
    ensure!(genome.size() <= MOST_BASES, "it has more than {MOST_BASES} bases");
    let kind = possible_kind(genome.size(), kind);
    if kind != IndexKind::Lean {
        write_fm_index(&genome, prefix, kind, progress)?;
    }
    if kind != IndexKind::Compact {
        let path = with_suffix(prefix, files::SEEDS);
        seed_table::write(&genome, &path, &mut |done| progress("listing seeds", done))?;
    }
    Ok(())
}

fn write_fm_index(
    genome: &Arc<Genome>,
    prefix: &Path,
    kind: IndexKind,
    progress: &mut dyn FnMut(&str, f64),
) -> Result<()> {
    let text = Text::both_strands(genome);
    let ranks =
        SampleRanks::new(&text, &mut |done| progress("sorting a sample of suffixes", done))?;
    let path = with_suffix(prefix, files::FM_INDEX);
    bwt::write(&text, &ranks, sampling_bits(kind), &path, &mut |done| {
        progress("sorting all suffixes", done)
    })?;
    drop((text, ranks));
    Ok(fs::write(with_suffix(prefix, files::KMERS), FmIndex::kmer_table(prefix, genome.clone())?)?)
}

/// The `wanted` kind of index, unless the genome is too large for the fast path's 32-bit positions.
pub fn possible_kind(bases: u64, wanted: IndexKind) -> IndexKind {
    if u32::try_from(bases).is_ok() { wanted } else { IndexKind::Compact }
}

/// About the most memory that [`build`] takes for a genome of this size.
pub fn memory_bytes(bases: u64) -> u64 {
    // The genome twice over, the sample's ranks and its ties, and one pass's positions, which
    // can be twice their mean.
    (64 << 20) + 2 * bases + 8 * (2 * bases).min(partition::ITEMS_A_PASS)
}

/// About the size of the index of such a genome.
pub fn index_bytes(bases: u64, kind: IndexKind) -> u64 {
    let seeds = if kind == IndexKind::Compact { 0 } else { bases * 13 / 10 };
    let fm_index =
        if kind == IndexKind::Lean { 0 } else { bases + ((16 * bases) >> sampling_bits(kind)) };
    bases / 4 + fm_index + seeds
}

/// The sample of suffixes is numbered in 32 bits.
const MOST_BASES: u64 = 1 << 34;

/// Behind the fast path minibwa sees few reads, so it may take longer to locate their seeds.
fn sampling_bits(kind: IndexKind) -> u32 {
    if kind == IndexKind::Compact { 4 } else { 6 }
}
