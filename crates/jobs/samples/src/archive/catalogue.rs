//! `--reuse`: finding a sample among the evidence of earlier outputs.

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::{Context, Result, bail};
use logstep_api::{Trust, parallel};
use serde::{Deserialize, Serialize};

use super::{
    Contents, FOLDER, Maker, Manifest, Receipt, Recogniser,
    cram_files::{self, Checksums},
    format_1,
    manifest::Entry,
    pack,
};
use crate::{
    Sample,
    sheet::{Digest, EvidenceId, Files, Inventory, Paths, Version},
};

/// A message names so many of a sample's files.
const MOST_NAMED: usize = 24;

/// The samples of some earlier outputs.
pub struct Catalogue {
    entries: Vec<(PathBuf, Entry, Maker)>,
    by_id: HashMap<EvidenceId, Vec<usize>>,
    by_paths: HashMap<u64, Vec<usize>>,
    by_name: HashMap<String, Vec<usize>>,
    /// Each output's manifest, without its samples. Those that are alike share one.
    heads: HashMap<PathBuf, Arc<Manifest>>,
}

/// A sample's evidence in an earlier output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archived {
    /// The folder that has it.
    pub output: PathBuf,
    /// Where it lies in that.
    pub receipt: Receipt,
    /// Those of its CRAM file, if that is to be copied.
    pub cram: Option<Checksums>,
}

/// Evidence that may be a sample's. Unless the sheet gives its id, that depends on the sample's files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Candidate {
    /// Where it is.
    pub archived: Archived,
    /// The name that it was made under.
    pub sample: String,
    /// Whose it was. Release 0.2.0 and those before it did not say.
    patient: Option<String>,
    /// The build that has made it.
    pub maker: Maker,
    /// Whether it has the id that the sheet gives.
    pub has_id: bool,
    /// Whether it is in the output that the job is to replace.
    pub is_own: bool,
    /// Whether it cannot do, since a CRAM file is wanted, and its output lists none with the sample's names.
    pub lacks_cram: bool,
    /// Why it cannot be taken, though it still says what the sample's files were.
    pub unfit: Option<String>,
    pub(super) likeness: Likeness,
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
    /// Reads the manifests of those `outputs`.
    pub fn open(outputs: &[PathBuf]) -> Result<Self> {
        let distinct = Mutex::new(HashMap::new());
        let read = |output: &PathBuf| {
            let mut manifest = Manifest::read(output)?;
            let samples = manifest.take_samples();
            let mut distinct = distinct.lock().unwrap_or_else(PoisonError::into_inner);
            let head =
                distinct.entry(manifest.made_with().clone()).or_insert_with(|| Arc::new(manifest));
            anyhow::Ok((head.clone(), samples))
        };
        let (mut entries, mut heads) = (Vec::new(), HashMap::new());
        for (output, read) in outputs.iter().zip(parallel::map(outputs, read)) {
            let (head, samples) = read.with_context(|| format!("--reuse {}", output.display()))?;
            heads.insert(output.clone(), head);
            entries.extend(samples.map(|(entry, maker)| (output.clone(), entry, maker)));
        }
        let (mut by_id, mut by_paths, mut by_name) =
            (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for (index, (_, entry, _)) in entries.iter().enumerate() {
            for paths in [entry.paths.absolute, entry.paths.as_written] {
                by_paths.entry(paths.files).or_default().push(index);
            }
            entry.ids().for_each(|id| by_id.entry(id).or_default().push(index));
            by_name.entry(entry.sample.clone()).or_default().push(index);
        }
        Ok(Self { entries, by_id, by_paths, by_name, heads })
    }

    /// All that may be the evidence of `sample`, in the order of the outputs.
    pub fn find(&self, sample: &Sample, needs_cram: bool) -> Vec<Candidate> {
        if sample.pin.is_some() {
            return self.candidates(self.with_id_of(sample), sample, needs_cram);
        }
        let [here, moved] =
            [sample.paths.absolute, sample.paths.as_written].map(|it| self.by_paths.get(&it.files));
        let found = [here, moved, self.by_name.get(&sample.name)];
        let indexes: BTreeSet<usize> = found.into_iter().flatten().flatten().copied().collect();
        self.candidates(indexes, sample, needs_cram)
    }

    /// Those of them that were made under its name.
    pub fn find_by_name(&self, sample: &Sample, needs_cram: bool) -> Vec<Candidate> {
        self.find_under(&sample.name, sample, needs_cram)
    }

    /// The same for any `name`.
    pub fn find_under(&self, name: &str, sample: &Sample, needs_cram: bool) -> Vec<Candidate> {
        self.candidates(self.by_name.get(name).into_iter().flatten().copied(), sample, needs_cram)
    }

    /// Gives a `sample` that names its evidence the paths, libraries and lanes that this has in one of `all`. So a later
    /// sheet of reads finds it as if it had been aligned here.
    pub fn describe_pinned<'a>(
        all: impl Iterator<Item = &'a Self>,
        sample: &mut Sample,
        needs_cram: bool,
    ) {
        let copies = all.flat_map(|it| it.with_id_of(sample).map(|index| &it.entries[index].1));
        let has_cram = |it: &Entry| {
            let cram = it.cram.as_ref().filter(|it| it.checksums.is_some());
            cram.is_some_and(|it| it.version == sample.cram_version)
        };
        let best = copies.min_by_key(|it| (it.sample != sample.name, needs_cram && !has_cram(it)));
        if let Some(Entry { paths, libraries, cram, .. }) = best {
            (sample.paths, sample.libraries) = (*paths, *libraries);
            if let Some(cram) = cram.as_ref().filter(|_| needs_cram) {
                sample.lanes.clone_from(&cram.read_groups);
            }
        }
    }

    /// Whether the evidence of one of its candidates is that of the `whole`, or what narrower targets or a later format
    /// have made of it.
    pub fn is_part_of(&self, part: &Candidate, whole: &Candidate) -> bool {
        let (Some(own), Some(theirs)) = (self.entry_of(part), self.entry_of(whole)) else {
            return false;
        };
        let has_same_files = || match [part, whole].map(|it| it.archived.contents()) {
            [Ok(own), Ok(theirs)] => {
                [own.includes(&theirs), theirs.includes(&own)] == [Some(true); 2]
            }
            _ => false,
        };
        let [own_head, their_head] = [part, whole].map(|it| self.head_of(it));
        own.ids().any(|id| theirs.receipt.id().is_ok_and(|it| it == id))
            || their_head.is_wider_than(own_head)
                && (&part.maker.evidence, own.libraries)
                    == (&whole.maker.evidence, theirs.libraries)
                && has_same_files()
    }

    /// What the output of one of its candidates says of all its samples.
    pub fn head_of(&self, candidate: &Candidate) -> &Manifest {
        &self.heads[&candidate.archived.output]
    }

    /// That, and the maker, of each of its samples.
    pub fn makers(&self) -> impl Iterator<Item = (&Manifest, &Maker)> {
        self.entries.iter().map(|(output, _, maker)| (&*self.heads[output], maker))
    }

    /// The digest of the absolute paths in the rows that one of its candidates was made from.
    pub fn paths_of(&self, candidate: &Candidate) -> Option<Digest> {
        self.entry_of(candidate).map(|it| it.paths.absolute)
    }

    fn entry_of(&self, Candidate { archived, sample, .. }: &Candidate) -> Option<&Entry> {
        let mut namesakes = self.by_name.get(sample)?.iter().map(|&index| &self.entries[index]);
        namesakes.find(|it| it.0 == archived.output).map(|it| &it.1)
    }

    /// Those of its samples.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.by_name.keys().map(String::as_str)
    }

    /// Whether `output` has no evidence at all.
    pub fn is_gone(output: &Path) -> Result<bool> {
        let folder = output.join(FOLDER);
        Ok(!folder.try_exists().with_context(|| format!("cannot read {}", folder.display()))?)
    }

    fn with_id_of<'a>(&'a self, sample: &Sample) -> impl Iterator<Item = usize> + use<'a> {
        sample.pin.and_then(|id| self.by_id.get(&id)).into_iter().flatten().copied()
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
                entry @ Entry { sample: name, patient, paths, libraries, cram, receipt, .. },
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
            let cram = cram
                .as_ref()
                .filter(|it| needs_cram && *name == sample.name && it.read_groups == sample.lanes)
                .filter(|it| it.version == sample.cram_version && it.checksums.is_some());
            let (output, receipt) = (output.into(), receipt.clone());
            let archived = Archived { output, receipt, cram: cram.and_then(|it| it.checksums) };
            Candidate {
                archived,
                sample: name.clone(),
                patient: patient.clone(),
                has_id: entry.ids().any(|id| Some(id) == sample.pin),
                is_own: false,
                maker: Maker { cram: cram.and(maker.cram.clone()), ..maker.clone() },
                lacks_cram: needs_cram && cram.is_none(),
                unfit: None,
                likeness,
                has_same_libraries: *libraries == sample.libraries,
                has_libraries: libraries.is_some(),
            }
        };
        indexes.into_iter().map(candidate).collect()
    }
}

impl Candidate {
    /// As its manifest spells it.
    pub fn id(&self) -> &str {
        self.archived.receipt.checksum()
    }

    /// Whether it is known to have been another's than this `patient`'s.
    pub fn has_other_patient(&self, patient: &str) -> bool {
        self.patient.as_ref().is_some_and(|it| it != patient)
    }

    /// Fails unless one of some `copies` was made under the names of this `sample`, or `was` gives the name that it had instead.
    pub fn check_one_is_meant_for(
        copies: &[Self],
        Sample { name, patient, .. }: &Sample,
        was: &str,
    ) -> Result<()> {
        let is_meant = |it: &Self| {
            it.sample == was
                || it.sample == *name
                    && !(it.has_other_patient(patient) && it.has_other_patient(was))
        };
        match copies.first().filter(|_| !copies.iter().any(is_meant)) {
            None => Ok(()),
            Some(first @ Self { archived, sample, patient: owner, .. }) => bail!(
                "the evidence {} in {} was made for sample {sample}{}, not for sample {name} of patient {patient}. Check \
                 that it is this person's, and that the sheet's columns have stayed together. If only a name has been \
                 corrected, give {} in a column `was`",
                archived.receipt.checksum(),
                archived.output.display(),
                owner.as_ref().map(|it| format!(" of patient {it}")).unwrap_or_default(),
                first.former_name(name)
            ),
        }
    }

    /// What `was` must say in the row of a `sample` that has other names.
    pub fn former_name(&self, sample: &str) -> &str {
        self.patient.as_deref().filter(|_| self.sample == sample).unwrap_or(&self.sample)
    }

    /// Whether it was made from the rows that the sample has now.
    pub fn has_same_rows(&self) -> bool {
        self.likeness != Likeness::Name
    }
}

impl Archived {
    /// That of its file.
    pub fn path(&self) -> PathBuf {
        self.output.join(self.receipt.name())
    }

    /// Fails if its file, or any CRAM file that is wanted for the `sample`, is gone or cut short. One of
    /// up to `most_read` bytes must also have its checksum.
    pub fn check_is_whole(&self, sample: &str, most_read: u64) -> Result<()> {
        pack::open_contents(&self.path(), &self.receipt)?;
        if self.receipt.bytes <= most_read {
            pack::check(&self.path(), &self.receipt)?;
        }
        self.cram.map_or(Ok(()), |sums| {
            cram_files::check_is_whole(&self.output, sample, sums, most_read)
        })
    }

    /// Fails unless its file still says which files it was made from.
    pub fn check_names_its_files(&self) -> Result<()> {
        self.inventory().and(pack::open_contents(&self.path(), &self.receipt)).map(drop)
    }

    /// Whether its file is plainly not there.
    pub fn is_gone(&self) -> bool {
        matches!(self.path().try_exists(), Ok(false))
    }

    /// Whether it was made from just these `files`, by their names, sizes and dates.
    pub fn is_of_just(&self, files: &Files) -> bool {
        let mut reads = Digest::default();
        for lane in files.lanes() {
            reads += Digest::of(&lane, &Vec::from_iter(lane.files.iter().map(Version::of)));
        }
        self.receipt.reads == reads || format_1::is_made_from(self.receipt.reads, files)
    }

    /// The paths of the first so many files that it was made from. Evidence of release 0.1.0 may know of none.
    pub fn paths_of_files(&self, most: usize) -> Result<Vec<String>> {
        Recogniser::new(self, Path::new(""), &Trust::default(), None)?.paths(most)
    }

    /// How many they are, in words.
    pub fn count_files(&self) -> String {
        match self.receipt.files() {
            0 => "files that it does not name".into(),
            1 => "one file".into(),
            files => format!("{files} files"),
        }
    }

    /// Their paths, in words.
    pub fn describe_files(&self) -> String {
        let paths = self.paths_of_files(MOST_NAMED).unwrap_or_default();
        match (self.receipt.files(), paths.len()) {
            (_, 0) => self.count_files(),
            (files, named) if files > named => {
                format!("{} and {} more files", paths.join(", "), files - named)
            }
            _ => paths.join(", "),
        }
    }

    /// What its sample's files held.
    pub fn contents(&self) -> Result<Contents> {
        pack::read_contents(&self.path(), &self.receipt)
    }

    /// The files that it was made from.
    pub fn inventory(&self) -> Result<Inventory> {
        pack::read_inventory(&self.path(), &self.receipt)
    }
}
