//! `--reuse`: finding a sample among the evidence of earlier outputs.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{FOLDER, Manifest, Receipt, manifest::Entry};
use crate::{
    cram::Checksums,
    sheet::{Paths, Stamps},
    study::{Provenance, Sample},
};

/// The samples of some earlier outputs. Where two have the same one, the first counts.
pub struct Catalogue<'a> {
    entries: Vec<(&'a Path, Entry)>,
    by_paths: HashMap<u64, usize>,
    by_name: HashMap<String, usize>,
}

/// A sample's evidence in an earlier output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archived {
    pub output: PathBuf,
    pub receipt: Receipt,
    /// Those of its CRAM file, if that is to be copied.
    pub cram: Option<Checksums>,
    likeness: Likeness,
}

/// What a sample has in common with one of an earlier sheet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Likeness {
    /// Its rows name the same files.
    Paths,
    /// Its name and its rows' text, in a sheet that lies elsewhere.
    Rows,
    Name,
}

impl<'a> Catalogue<'a> {
    /// Fails if any of `outputs` was not made as `provenance` says that this campaign's evidence is,
    /// or, with `needs_cram`, if it has CRAM files that this build would write otherwise.
    pub fn open(outputs: &'a [PathBuf], provenance: &Provenance, needs_cram: bool) -> Result<Self> {
        let mut entries = Vec::new();
        for output in outputs {
            let manifest = Manifest::read(output, provenance)
                .and_then(|manifest| if needs_cram { manifest.check_crams() } else { Ok(manifest) })
                .with_context(|| format!("--reuse {}", output.display()))?;
            entries.extend(manifest.samples.into_iter().map(|entry| (output.as_path(), entry)));
        }
        let numbered = || entries.iter().enumerate().rev();
        let by_paths =
            numbered().map(|(index, (_, entry))| (entry.paths.absolute, index)).collect();
        let by_name = numbered().map(|(index, (_, entry))| (entry.sample.clone(), index)).collect();
        Ok(Self { entries, by_paths, by_name })
    }

    /// What may be the evidence of `sample`. With `needs_cram`, its CRAM file must be there too,
    /// with the same names inside.
    pub fn find(&self, sample: &Sample, needs_cram: bool) -> Option<Archived> {
        let index = self.by_paths.get(&sample.paths.absolute).or(self.by_name.get(&sample.name))?;
        let (output, Entry { sample: name, paths, cram, receipt }) = &self.entries[*index];
        let likeness = match sample.paths {
            Paths { absolute, .. } if absolute == paths.absolute => Likeness::Paths,
            Paths { as_written, .. } if as_written == paths.as_written => Likeness::Rows,
            _ => Likeness::Name,
        };
        let cram =
            cram.as_ref().filter(|it| *name == sample.name && it.read_groups == sample.lanes);
        let cram = if needs_cram { Some(cram?.checksums) } else { None };
        Some(Archived { output: output.into(), receipt: receipt.clone(), cram, likeness })
    }
}

impl Archived {
    /// Whether it stands for the reads that the sheet names, given the files that were `found`.
    ///
    /// If they are all there they must be unchanged, wherever they lie. If they are gone, the sheet's
    /// word has to do.
    pub fn stands_for(&self, found: Stamps) -> bool {
        found == self.receipt.reads
            || match self.likeness {
                Likeness::Paths => found.lanes < self.receipt.reads.lanes,
                Likeness::Rows => found.lanes == 0,
                Likeness::Name => false,
            }
    }

    pub fn path(&self) -> PathBuf {
        self.output.join(FOLDER).join(&self.receipt.file)
    }
}
