//! Writing manifests, reading them, and finding the saved work that lay in a damaged file.

use std::ops::Range;

use anyhow::Result;
use logstep_api::parallel;
use logstep_collective::view::Epoch;
use logstep_protocol::saved::{
    entry::{Entry, Loss},
    files::{AppendedFile, Change, SavedPart, SavedPiece},
    ledger::Ledger,
    manifest::{Directory, Manifest, PAGE_PIECES},
};
use logstep_protocol::stored::{self, Stored};
use logstep_store::{
    ranges::RangeSet,
    run::{Error, Extent, Flaw, KeySet},
    spare::{self, Copies},
    storage::ensure_dir,
};

use super::files::Folders;

/// All that the output is made from, in key order.
pub struct SavedOutput {
    /// From the last stage.
    pub parts: Vec<SavedPart>,
    /// From the stage before.
    pub appended: Vec<AppendedFile>,
}

/// An open manifest.
pub struct ManifestReader {
    file: Copies,
    directory: Directory,
    pieces: u64,
}

impl ManifestReader {
    /// Reads its directory.
    pub fn open(manifest: &Manifest, folders: &Folders) -> Result<Self, Error> {
        let file = Copies::open_apart(&folders.manifests, &folders.runs, &manifest.file())?;
        let directory = decode(&file, manifest.directory)?;
        Ok(Self { file, directory, pieces: manifest.pieces })
    }

    /// The pieces at some places. Only the pages that hold them are read.
    pub fn pieces(&self, places: Range<u64>) -> Result<Vec<SavedPiece>, Error> {
        let mut pieces = Vec::new();
        for (page, first) in self.directory.pages.iter().zip((0..).step_by(PAGE_PIECES as usize)) {
            if first < places.end && places.start < first + PAGE_PIECES {
                let page: Vec<SavedPiece> = decode(&self.file, *page)?;
                let wanted = (first..).zip(page).filter(|(place, _)| places.contains(place));
                pieces.extend(wanted.map(|(_, piece)| piece));
            }
        }
        Ok(pieces)
    }

    /// The parts of the output.
    pub fn parts(&self) -> Result<Vec<SavedPart>, Error> {
        decode(&self.file, self.directory.parts)
    }

    /// The files that reducers have appended to.
    pub fn appended(&self) -> Result<Vec<AppendedFile>, Error> {
        decode(&self.file, self.directory.appended)
    }

    /// Each file that it names, perhaps more than once, with the units that have pairs in it.
    pub fn files(&self) -> Result<Vec<(String, RangeSet)>, Error> {
        let mut files: Vec<_> = decode(&self.file, self.directory.large)?;
        files.extend(self.pieces(0..self.pieces)?.into_iter().map(|it| (it.run.file, it.units)));
        files.extend(self.appended()?.into_iter().map(|it| (it.content.file, it.group.into())));
        let parts = self.parts()?;
        files
            .extend(parts.iter().flat_map(SavedPart::files).map(|it| (it.clone(), <_>::default())));
        Ok(files)
    }
}

/// Turns a change into its entry for the log. On return, its manifest and the names of all its
/// files are durable.
///
/// A later job in the same state folder uses the same names. So `check_job` is called between opening
/// the manifest and writing it.
pub fn entry_for(
    change: &Change,
    epoch: Epoch,
    ledger: &Ledger,
    folders: &Folders,
    check_job: impl FnOnce() -> Result<()>,
) -> Result<Entry> {
    let (entry, bytes) = Entry::of(change, epoch);
    if let Change::Discarded(files) = change {
        return Ok(Entry::Discarded(locate(files.clone(), ledger, folders)?));
    }
    if let Some(name) = entry.manifest().map(Manifest::file) {
        let file = folders.manifests.write_from(name.clone(), 0)?;
        check_job()?;
        file.append(&bytes)?;
        file.sync()?;
        // The inputs of a reduced group may be taken away, and its work can then not be done again.
        if matches!(change, Change::Reduced(wave) if ledger.shape().has_named_groups() && ledger.shape().has_groups(wave.stage))
        {
            let beside_packs = folders.runs.path_of(&name);
            _ = beside_packs.parent().map(ensure_dir);
            _ = spare::write_at(folders.runs.anchor(), &beside_packs, &bytes, 0);
        }
        folders.sync_names(change.files().chain([&name]))?;
    }
    Ok(entry)
}

/// What the reducers have saved for the output.
pub fn saved_output(ledger: &Ledger, folders: &Folders) -> Result<SavedOutput, Error> {
    let parts = parallel::map(ledger.parts(), |it| ManifestReader::open(it, folders)?.parts());
    let appended = appended_by(&(0..u64::MAX).into(), ledger, folders);
    let mut parts = flattened(parts)?;
    parts.sort_by(|a, b| a.first_key().cmp(&b.first_key()));
    Ok(SavedOutput { parts, appended: appended? })
}

/// The keys of the parts that some manifests list.
pub fn keys_of_parts(manifests: &[Manifest], folders: &Folders) -> Result<KeySet, Error> {
    let parts = parallel::map(manifests, |it| ManifestReader::open(it, folders)?.parts());
    Ok(flattened(parts)?.into_iter().filter_map(|part| part.keys).collect())
}

/// What the reducers of some `groups` have appended to files, in the order of their waves.
pub fn appended_by(
    groups: &RangeSet,
    ledger: &Ledger,
    folders: &Folders,
) -> Result<Vec<AppendedFile>, Error> {
    let manifests = Vec::from_iter(ledger.appended().filter(|it| it.units.meets(groups)));
    flattened(parallel::map(&manifests, |manifest| appended_in(manifest, groups, folders)))
}

/// The same in one `manifest`.
pub fn appended_in(
    manifest: &Manifest,
    groups: &RangeSet,
    folders: &Folders,
) -> Result<Vec<AppendedFile>, Error> {
    let mut files = ManifestReader::open(manifest, folders)?.appended()?;
    files.retain(|file| manifest.units.contains(file.group) && groups.contains(file.group));
    Ok(files)
}

fn flattened<T>(lists: Vec<Result<Vec<T>, Error>>) -> Result<Vec<T>, Error> {
    Ok(lists.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
}

/// The files that a manifest names, apart from packs.
pub fn loose_files(manifest: &Manifest, folders: &Folders) -> Result<Vec<String>, Error> {
    if manifest.loose_files == 0 {
        return Ok(Vec::new());
    }
    let files = ManifestReader::open(manifest, folders)?.files()?.into_iter();
    Ok(files.map(|(file, _)| file).filter(|file| !manifest.owns(file)).collect())
}

/// If an `entry` discards files and no work, the damage to any manifest that may have named them. Nodes
/// remember their own pieces, so no wave need ever meet that.
pub fn damage_behind(entry: &Entry, ledger: &Ledger, folders: &Folders) -> Vec<Error> {
    let is_nothing = |loss: &Loss| !loss.parts && loss.units.iter().all(RangeSet::is_empty);
    if !matches!(entry, Entry::Discarded(loss) if is_nothing(loss)) {
        return Vec::new();
    }
    let manifests = Vec::from_iter(ledger.all_manifests());
    let errors = parallel::map(&manifests, |manifest| loose_files(manifest, folders).err());
    errors.into_iter().flatten().filter(|error| matches!(error, Error::Damaged { .. })).collect()
}

/// Finds the saved work in some damaged files. A pack's name tells its manifest. For any other
/// file, every manifest with loose files is read: damage is rare, and the ledger stays small.
fn locate(files: Vec<String>, ledger: &Ledger, folders: &Folders) -> Result<Loss, Error> {
    let is_loose = |file: &String| !ledger.all_manifests().any(|manifest| manifest.owns(file));
    let any_is_loose = files.iter().any(is_loose);
    // Gives nothing if the manifest names none of the files.
    let units_lost = |manifest: &Manifest| {
        let owns_one = files.iter().any(|file| manifest.owns(file));
        if files.contains(&manifest.file()) {
            return Ok(Some(manifest.units.clone()));
        }
        if !(owns_one || any_is_loose && manifest.loose_files > 0) {
            return Ok(None);
        }
        match ManifestReader::open(manifest, folders).and_then(|reader| reader.files()) {
            Ok(mut named) => {
                named.retain(|(file, _)| files.contains(file));
                let units: RangeSet = named.iter().map(|(_, units)| units).collect();
                Ok((!named.is_empty()).then(|| units.within(&manifest.units)))
            }
            // Work is given up only for a file that is known to be damaged, never because this one
            // host cannot read a manifest.
            Err(_) if !owns_one => Ok(None),
            Err(Error::Damaged { .. }) => Ok(Some(manifest.units.clone())),
            Err(error) => Err(error),
        }
    };
    let lost_in = |manifests| -> Result<Vec<RangeSet>, Error> {
        parallel::map(manifests, units_lost).into_iter().filter_map(Result::transpose).collect()
    };
    let of_stage = |stage| Ok(lost_in(ledger.manifests(stage))?.iter().collect());
    // A wave's first manifest owns its packs, though only a later one may name them.
    let has_pack_of_parts = ledger.parts().iter().any(|it| files.iter().any(|file| it.owns(file)));
    Ok(Loss {
        units: ledger.shape().stages().map(of_stage).collect::<Result<_, Error>>()?,
        parts: has_pack_of_parts || !lost_in(ledger.parts())?.is_empty(),
        files: files.clone(),
    })
}

fn decode<T: Stored>(file: &Copies, extent: Extent) -> Result<T, Error> {
    stored::decode(&file.read(extent)?).map_err(|_| file.damaged(Flaw::MalformedIndex))
}
