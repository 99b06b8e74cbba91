//! The reference of a campaign that aligns nothing, which needs no aligner's tables and no index at all.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use logstep_align::{Genome, IndexKind, with_suffix};
use logstep_io::fs::unreadable;
use serde::{Deserialize, Serialize};

use super::{Dictionary, MANIFEST, Roles, dictionary, digest, files, pack_letters};

/// Which files of the reference every host gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sharing {
    /// All of its index.
    #[default]
    Index,
    /// Those of its index that have its letters: a tenth of it.
    Letters,
    /// The FASTA file, since it has no index. Each node packs the letters for itself.
    Fasta,
}

/// What the planner needs of a FASTA file that has no index.
pub struct Unindexed {
    pub genome: Genome,
    pub roles: Roles,
    /// As [`Manifest::digest`](super::Manifest::digest).
    pub digest: String,
}

impl Sharing {
    /// Those files of `reference`, whose index has this `kind` if there is one.
    pub fn files(self, reference: &Path, kind: IndexKind) -> Vec<PathBuf> {
        match self {
            Self::Index => files(reference, kind),
            Self::Letters => {
                vec![Genome::path(reference), with_suffix(reference, dictionary::SUFFIX)]
            }
            Self::Fasta => vec![reference.to_owned()],
        }
    }

    /// The letters in those files, of which a host has copies at `prefix`.
    pub fn open(self, prefix: &Path) -> Result<(Genome, Dictionary)> {
        match self {
            Self::Index | Self::Letters => Ok((Genome::open(prefix)?, Dictionary::load(prefix)?)),
            Self::Fasta => pack_letters(prefix),
        }
    }
}

impl Unindexed {
    pub fn read(reference: &Path) -> Result<Self> {
        let (genome, titles) = super::pack(reference)?;
        let roles = Roles::read(reference, &genome, &titles)?;
        Ok(Self { genome, roles, digest: digest(reference)? })
    }
}

/// Whether `logstep index` has been run on `reference`, however that has ended.
pub fn is_indexed(reference: &Path) -> Result<bool> {
    let path = with_suffix(reference, MANIFEST);
    path.try_exists().with_context(|| unreadable(&path))
}
