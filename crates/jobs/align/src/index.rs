//! All that the aligners read, mapped from an index's files.

use std::{path::Path, sync::Arc};

use anyhow::Result;

use crate::{AltContigs, Genome, fast::SeedTable, files, minibwa::FmIndex, with_suffix};

/// An index, for any number of threads to align against.
pub struct Index {
    genome: Arc<Genome>,
    pub(crate) alt: AltContigs,
    pub(crate) fm_index: FmIndex,
    pub(crate) seeds: Option<SeedTable>,
}

impl Index {
    /// Maps the index at `prefix`. Its pages are touched only as reads need them.
    pub fn open(prefix: &Path) -> Result<Self> {
        let genome = Arc::new(Genome::open(prefix)?);
        let seeds = with_suffix(prefix, files::SEEDS);
        Ok(Self {
            alt: AltContigs::read(prefix, &genome)?,
            fm_index: FmIndex::open(prefix, genome.clone())?,
            seeds: seeds
                .try_exists()?
                .then(|| SeedTable::open(&seeds, genome.size()))
                .transpose()?,
            genome,
        })
    }

    /// The sequence that was indexed.
    pub fn genome(&self) -> &Genome {
        &self.genome
    }
}
