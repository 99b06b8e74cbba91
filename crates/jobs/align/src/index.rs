//! All that the aligners read, mapped from an index's files.

use std::{path::Path, sync::Arc};

use anyhow::Result;

use crate::{AltContigs, Genome, fast::SeedTable, files, minibwa::FmIndex, with_suffix};

/// An index, for any number of threads to align against.
pub struct Index {
    genome: Arc<Genome>,
    pub(crate) alt: AltContigs,
    pub(crate) tables: Tables,
}

/// What an index has to find seeds in.
pub(crate) enum Tables {
    Both(SeedTable, FmIndex),
    FmIndex(FmIndex),
    Seeds(SeedTable),
}

impl Index {
    /// Maps the index at `prefix`. Its pages are touched only as reads need them.
    pub fn open(prefix: &Path) -> Result<Self> {
        let genome = Arc::new(Genome::open(prefix)?);
        let has = |suffix| with_suffix(prefix, suffix).try_exists();
        let seeds = || SeedTable::open(&with_suffix(prefix, files::SEEDS), genome.size());
        let fm_index = || FmIndex::open(prefix, genome.clone());
        let tables = match (has(files::SEEDS)?, has(files::FM_INDEX)?) {
            (true, true) => Tables::Both(seeds()?, fm_index()?),
            (true, false) => Tables::Seeds(seeds()?),
            (false, _) => Tables::FmIndex(fm_index()?),
        };
        Ok(Self { alt: AltContigs::read(prefix, &genome)?, tables, genome })
    }

    /// The sequence that was indexed.
    pub fn genome(&self) -> &Genome {
        &self.genome
    }
}
