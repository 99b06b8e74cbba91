//! `--reuse`: finding a sample among the evidence of earlier outputs.

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::parallel;
use serde::{Deserialize, Serialize};

use super::{Contents, FOLDER, Maker, Manifest, Receipt, manifest::Entry, pack};
use crate::{
    cram::{self, Checksums},
    sheet::{Digest, Folders, Inventory, Paths, RowSet, Version},
    study::{Sample, Study},
};

/// The samples of some earlier outputs.
pub struct Catalogue {
    entries: Vec<(PathBuf, Entry, Maker)>,
    /// Whether some have evidence beyond the campaign's targets.
    is_wider: bool,
    by_paths: HashMap<u64, Vec<usize>>,
    by_name: HashMap<String, Vec<usize>>,
}

/// A sample's evidence in an earlier output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archived {
    pub output: PathBuf,
    pub receipt: Receipt,
    /// Those of its CRAM file, if that is to be copied.
    pub cram: Option<Checksums>,
    /// Its inventory as this sheet spells it, if that is another way and all its files were found.
    pub(super) respelt: Option<Vec<u8>>,
}

/// Evidence that may be a sample's. Whether it is depends on the sample's files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub archived: Archived,
    /// The name that it was made under.
    pub sample: String,
    pub maker: Maker,
    /// Whether it cannot do, since a CRAM file is wanted, and its output lists none with the sample's names.
    pub lacks_cram: bool,
    /// Whether it has one, though none is wanted.
    pub has_unwanted_cram: bool,
    /// The same for windows beyond the targets.
    pub has_unwanted_windows: bool,
    /// Whether it is known to have been another patient's. Only the host that has found it knows.
    #[serde(skip)]
    pub has_other_patient: bool,
    /// Why it cannot be taken, though it still says what the sample's files were.
    #[serde(skip)]
    pub unfit: Option<String>,
    pub(super) likeness: Likeness,
    /// Whether its sheet had the sample's rows letter for letter.
    pub(super) is_spelt_alike: bool,
    /// Whether its sheet put the same rows in the same libraries.
    pub(super) has_same_libraries: bool,
    /// Whether it matters which row has which file.
    pub(super) has_libraries: bool,
}

/// What a sample has in common with one of an earlier sheet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Likeness {
    /// Its rows name the same files, or it has the same name and rows in a sheet that lies elsewhere.
    Rows { has_same_lanes: bool },
    /// Only its own name, or its files' relative names. Their content must show that it is the same.
    Name,
}

impl Catalogue {
    /// Fails if any of the `outputs` does not fit the `study`, if there is one.
    pub fn open(outputs: &[PathBuf], study: Option<&Study>) -> Result<Self> {
        let read = |output: &PathBuf| {
            let manifest = Manifest::read(output)?;
            let has_more = study.map_or(Ok(false), |study| manifest.check_fits(study))?;
            anyhow::Ok((has_more, manifest.into_samples()))
        };
        let (mut entries, mut is_wider) = (Vec::new(), false);
        for (output, read) in outputs.iter().zip(parallel::map(outputs, read)) {
            let (has_more, samples) =
                read.with_context(|| format!("--reuse {}", output.display()))?;
            is_wider |= has_more;
            entries.extend(samples.map(|(entry, maker)| (output.clone(), entry, maker)));
        }
        let (mut by_paths, mut by_name) =
            (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for (index, (_, entry, _)) in entries.iter().enumerate() {
            for paths in [entry.paths.absolute, entry.paths.as_written] {
                by_paths.entry(paths.files).or_default().push(index);
            }
            by_name.entry(entry.sample.clone()).or_default().push(index);
        }
        Ok(Self { entries, is_wider, by_paths, by_name })
    }

    /// All that may be the evidence of `sample`, in the order of the outputs.
    pub fn find(&self, sample: &Sample, needs_cram: bool) -> Vec<Candidate> {
        let [here, moved] =
            [sample.paths.absolute, sample.paths.as_written].map(|it| self.by_paths.get(&it.files));
        let found = [here, moved, self.by_name.get(&sample.name)];
        let indexes: BTreeSet<usize> = found.into_iter().flatten().flatten().copied().collect();
        self.candidates(indexes, sample, needs_cram)
    }

    /// Those of them that were made under its name.
    pub fn find_by_name(&self, sample: &Sample, needs_cram: bool) -> Vec<Candidate> {
        self.candidates(
            self.by_name.get(&sample.name).into_iter().flatten().copied(),
            sample,
            needs_cram,
        )
    }

    /// Whether `output` has no evidence at all.
    pub fn is_gone(output: &Path) -> Result<bool> {
        let folder = output.join(FOLDER);
        Ok(!folder.try_exists().with_context(|| format!("cannot read {}", folder.display()))?)
    }

    fn candidates(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        sample: &Sample,
        needs_cram: bool,
    ) -> Vec<Candidate> {
        let Paths { absolute, as_written } = sample.paths;
        let candidate = |index: usize| {
            let (
                output,
                Entry { sample: name, patient, paths, libraries, cram, receipt, .. },
                maker,
            ) = &self.entries[index];
            // Sheets in different folders may spell different samples' files alike.
            let moved = (*name == sample.name).then_some((as_written, paths.as_written));
            let mut rows = [(absolute, paths.absolute)].into_iter().chain(moved);
            let likeness = match rows.find(|(now, then)| now.files == then.files) {
                // Format 1 has only the names of the lanes, in its CRAM file's entry.
                Some((now, then)) => {
                    Likeness::Rows { has_same_lanes: now == then || maker.has_format_1 }
                }
                None => Likeness::Name,
            };
            let has_unwanted_cram = cram.is_some() && !needs_cram;
            let cram = cram
                .as_ref()
                .filter(|it| needs_cram && *name == sample.name && it.read_groups == sample.lanes)
                .filter(|it| it.version == sample.cram_version && it.checksums.is_some());
            let (output, receipt) = (output.into(), receipt.clone());
            let archived =
                Archived { output, receipt, cram: cram.and_then(|it| it.checksums), respelt: None };
            let is_spelt_alike = as_written.files == paths.as_written.files;
            Candidate {
                archived,
                sample: name.clone(),
                maker: Maker { cram: cram.and(maker.cram.clone()), ..maker.clone() },
                lacks_cram: needs_cram && cram.is_none(),
                has_unwanted_cram,
                has_unwanted_windows: self.is_wider,
                has_other_patient: patient.as_ref().is_some_and(|it| *it != sample.patient),
                unfit: None,
                likeness,
                is_spelt_alike,
                has_same_libraries: *libraries == sample.libraries,
                has_libraries: libraries.is_some(),
            }
        };
        indexes.into_iter().map(candidate).collect()
    }
}

impl Candidate {
    #[must_use]
    pub fn unfit_for(self, reason: Option<String>) -> Self {
        Self { unfit: reason, ..self }
    }

    /// Whether it was made from the rows that the sample has now.
    pub fn has_same_rows(&self) -> bool {
        self.likeness != Likeness::Name
    }
}

impl Archived {
    pub fn path(&self) -> PathBuf {
        self.output.join(self.receipt.name())
    }

    /// Fails if its file, or any CRAM file that is wanted for the `sample`, is gone or cut short. One of
    /// up to `most_read` bytes must also have its checksum.
    pub fn check_is_whole(&self, sample: &str, most_read: u64) -> Result<()> {
        pack::read_contents(&self.path(), &self.receipt)?;
        if self.receipt.bytes <= most_read {
            pack::check(&self.path(), &self.receipt)?;
        }
        self.cram.map_or(Ok(()), |sums| cram::check_is_whole(&self.output, sample, sums, most_read))
    }

    /// Whether it was made from just the files of these `sets`, by their names, sizes and dates.
    pub fn is_of_just(&self, sets: &[RowSet], folders: &Folders) -> bool {
        let mut reads = Digest::default();
        for set in sets {
            let Ok(lanes) = set.lanes(folders) else { return false };
            for lane in &lanes {
                reads += Digest::of(lane, &Vec::from_iter(lane.files.iter().map(Version::of)));
            }
        }
        self.receipt.reads == reads
    }

    /// What its sample's files held.
    pub fn contents(&self) -> Result<Contents> {
        pack::read_contents(&self.path(), &self.receipt)
    }

    /// The files that it was made from.
    pub fn inventory(&self) -> Result<Inventory> {
        match &self.respelt {
            Some(bytes) => Ok(Inventory::from_bytes(bytes)),
            None => pack::read_inventory(&self.path(), &self.receipt),
        }
    }
}
