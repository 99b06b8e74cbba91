//! All that the aligners read, mapped from an index's files.

use std::{ops::Range, path::Path, sync::Arc};

use anyhow::Result;

use crate::{
    AltContigs, Genome, IndexKind,
    fast::{Arrays, Ordinary, SeedFile, table::SeedTable},
    files,
    minibwa::FmIndex,
    with_suffix,
};

/// An index, for any number of threads to align against.
pub struct Index {
    genome: Arc<Genome>,
    masked: Genome,
    pub(crate) alt: AltContigs,
    pub(crate) ordinary: Ordinary,
    pub(crate) arrays: Arrays,
    pub(crate) tables: Tables,
}

/// What an index has to find seeds in.
pub(crate) enum Tables {
    Both(SeedFile, FmIndex),
    FmIndex(FmIndex),
    Seeds(SeedFile),
}

impl Index {
    /// Maps the index of this `kind` at `prefix`. It reads the FM-index's blocks once, to check them.
    pub fn open(prefix: &Path, kind: IndexKind, alt: AltContigs) -> Result<Self> {
        let genome = Arc::new(Genome::open(prefix)?);
        let seeds =
            || SeedFile::open(&with_suffix(prefix, files::SEEDS), genome.size(), &alt.masked);
        let fm_index = || FmIndex::open(prefix, genome.clone());
        let tables = match kind {
            IndexKind::Fast => Tables::Both(seeds()?, fm_index()?),
            IndexKind::Lean => Tables::Seeds(seeds()?),
            IndexKind::Compact => Tables::FmIndex(fm_index()?),
        };
        let masked = genome.with_masked(&alt.masked);
        let ordinary = Ordinary::new(masked.with_masked(alt.spans()).known_stretches());
        let arrays = Arrays::new(genome.size());
        Ok(Self { masked, ordinary, arrays, alt, tables, genome })
    }

    /// Whether an aligner has found it damaged, in which case no alignment is to be trusted.
    pub fn has_proved_damaged(&self) -> bool {
        self.fm_index().is_some_and(|it| it.transform().has_met_circle())
    }

    /// Whether no aligner [ever will](Self::has_proved_damaged). It reads the FM-index at random, once for
    /// each base of both strands.
    pub fn is_sound_throughout(&self) -> bool {
        self.fm_index().is_none_or(|it| it.transform().is_free_of_circles())
    }

    /// The parts of `span` that lie in long arrays of satellite, in order and apart. No read that touches one
    /// has a mapping quality. An index without the fast path knows of none.
    pub fn arrays_within(&self, span: Range<u64>) -> Vec<Range<u64>> {
        self.seed_table().map_or_else(Vec::new, |table| self.arrays.within(span, &table))
    }

    pub(crate) fn seed_table(&self) -> Option<SeedTable<'_>> {
        match &self.tables {
            Tables::Both(seeds, _) | Tables::Seeds(seeds) => Some(seeds.table()),
            Tables::FmIndex(_) => None,
        }
    }

    fn fm_index(&self) -> Option<&FmIndex> {
        match &self.tables {
            Tables::Both(_, fm_index) | Tables::FmIndex(fm_index) => Some(fm_index),
            Tables::Seeds(_) => None,
        }
    }

    /// The sequence that reads are aligned to. What is [masked](AltContigs::mask) is `N` in it.
    pub fn genome(&self) -> &Genome {
        &self.masked
    }

    /// The sequence that was indexed, to which a CRAM file refers. Under a hit, the two are alike.
    pub fn unmasked_genome(&self) -> &Genome {
        &self.genome
    }
}
