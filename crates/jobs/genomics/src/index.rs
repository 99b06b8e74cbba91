//! The index beside a reference: writing it, and telling whether it still fits.
//!
//! A manifest, written last, vouches for the aligner's files and says what they were made from.
//! It has their checksums, which the engine checks as it loads them.

mod dictionary;
mod fasta;
mod roles;
mod scratch;
mod sequence;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    panic,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, anyhow, ensure};
use logstep_align::{AltContigs, Genome, Index, IndexKind, builder, with_suffix};
use logstep_api::{Checksum, FileStamp};

use logstep_io::{
    access::Access,
    fs::{access, if_present, set_access, unreadable},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use self::roles::Titles;
pub(crate) use self::{
    dictionary::Dictionary,
    roles::{Cast, Role, Roles, Unlisted},
    sequence::{Sharing, Unindexed, is_indexed},
};

/// What an index was made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    reference: SizeAndDates,
    /// A hash of the reference's bytes.
    pub digest: String,
    /// Whether it has the fast path's seed table.
    pub fast_path: bool,
    /// Whether it lacks minibwa's tables.
    #[serde(default)]
    lean: bool,
    /// The size of each of its files.
    pub file_bytes: Vec<u64>,
    /// The CRC of each.
    file_crc32s: Vec<u32>,
    /// Lets the planner trust the contigs' names and lengths without reading their bases.
    layout_checksum: u64,
    /// The number of contigs.
    pub contigs: usize,
    /// The number of bases.
    pub bases: u64,
    /// What the contigs' titles say. Earlier releases read them otherwise, and kept that under other keys.
    #[serde(default, rename = "roles_in_titles")]
    titles: Option<Titles>,
    /// What d638dbd3 made of the titles. Some of that may be wrong, but it has overlooked nothing.
    #[serde(default, skip_serializing)]
    roles_by_title: Option<Cast>,
}

/// What [`build_with`] tells of its work.
#[derive(Clone, Copy, Debug)]
pub enum Progress<'a> {
    /// The reference has been read, and the real work is about to start.
    Sized {
        /// Those of the reference.
        bases: u64,
        /// The index that it will get.
        kind: IndexKind,
    },
    /// This share of a step is done.
    Step(&'a str, f64),
}

/// Writes an index with the fast path beside `reference`, unless the one there fits it.
pub fn build(reference: &Path) -> Result<Manifest> {
    build_with(reference, IndexKind::Fast, &mut |_| ())
}

/// Writes an index of this `kind` beside `reference`, unless a sound one is there. A reference
/// that is too large for the fast path gets a compact one.
pub fn build_with(
    reference: &Path,
    kind: IndexKind,
    progress: &mut dyn FnMut(Progress),
) -> Result<Manifest> {
    let stamp = FileStamp::of(reference)?;
    let folder = std::path::absolute(reference)?.with_file_name("");
    let unwritable = || format!("cannot write the index in {}", folder.display());
    let scratch = scratch::Scratch::make_in(&folder);

    let existing = check(reference)
        .ok()
        .filter(|it| it.kind() == builder::possible_kind(it.bases, kind) && it.is_sound(reference));
    // An edit may have kept the reference's size and its time.
    let existing = match existing {
        Some(manifest) => (digest(reference)? == manifest.digest).then_some(manifest),
        None => None,
    };
    if let Some(old) = existing {
        let new = Manifest {
            reference: stamp.into(),
            titles: Some(old.titles(reference)?),
            ..old.clone()
        };
        // This only spares later jobs from reading the reference, so the folder may be read-only.
        if new != old
            && let Ok(scratch) = scratch
        {
            let _ =
                replace_manifest(&new, &scratch.path().join("manifest"), reference, Access::like);
        }
        return Ok(new);
    }
    let scratch = scratch.with_context(unwritable)?;
    // Every host reads a slice of it. One stripe would only be slower, and `call` warns of that.
    _ = logstep_io::fs::stripe(scratch.path(), &folder);
    let manifest = write_files(reference, stamp, kind, &scratch.path().join("index"), progress)?;
    replace_manifest(&manifest, &scratch.path().join("manifest"), reference, Access::narrowed_to)
        .with_context(unwritable)?;
    Ok(manifest)
}

/// Makes sure that `reference` has a whole index that was made from it.
///
/// The reference is read only if it has its old size and another stamp, as after a copy or a `chmod`.
pub fn check(reference: &Path) -> Result<Manifest> {
    let stamp = FileStamp::of(reference)?;
    let shown = reference.display();
    let remedy = remedy(reference);
    let path = with_suffix(reference, MANIFEST);
    let text =
        if_present(fs::read(&path)).with_context(|| unreadable(&path))?.with_context(|| {
            format!("the index of {shown} is missing (there is no {}): {remedy}", path.display())
        })?;
    let manifest = serde_json::from_slice::<Manifest>(&text).ok();
    let is_whole = |it: &Manifest| {
        [it.file_bytes.len(), it.file_crc32s.len()] == [files(reference, it.kind()).len(); 2]
    };
    let manifest = manifest.filter(|it| it.format == FORMAT && is_whole(it)).with_context(|| {
        let path = path.display();
        format!("the index {path} is from an older or a newer version of logstep, or is damaged: {remedy}")
    })?;

    for (file, &expected) in files(reference, manifest.kind()).iter().zip(&manifest.file_bytes) {
        let name = file.display();
        let found = if_present(fs::metadata(file))
            .with_context(|| unreadable(file))?
            .with_context(|| format!("the index file {name} is missing: {remedy}"))?;
        let found = found.len();
        ensure!(found == expected, "{name} has {found} bytes, not {expected}: {remedy}");
    }
    let genome = Genome::read(reference).map_err(|error| match error.is::<std::io::Error>() {
        true => error,
        false => anyhow!("{error:#}: {remedy}"),
    })?;
    ensure!(
        genome.layout_checksum() == manifest.layout_checksum,
        "{} is damaged: {remedy}",
        Genome::path(reference).display()
    );
    let has_its_stamp = manifest.reference == stamp.into() && stamp.shows_edits();
    let unchanged = stamp.bytes == manifest.reference.bytes
        && (has_its_stamp || digest(reference)? == manifest.digest);
    ensure!(unchanged, "the index of {shown} is stale, as the reference has changed: {remedy}");
    Ok(manifest)
}

/// The letters of a FASTA file that has no index, and its dictionary.
pub(crate) fn pack_letters(path: &Path) -> Result<(Genome, Dictionary)> {
    let stamp = FileStamp::of(path)?;
    let (genome, dictionary) = (pack(path)?.0, Dictionary::of(fasta::open(path)?)?);
    stamp.check_same(FileStamp::of(path)?, path)?;
    Ok((genome, dictionary))
}

/// The letters lie in a temporary file that has no name.
fn pack(path: &Path) -> Result<(Genome, Titles)> {
    let folder = tempfile::tempdir()?;
    let (prefix, (letters, titles)) = (folder.path().join("reference"), fasta::load(path)?);
    let packed = letters.finish(&prefix);
    packed.with_context(|| format!("cannot write in {}: set TMPDIR", folder.path().display()))?;
    Ok((Genome::open(&prefix)?, titles))
}

/// The files that the nodes will probably need. It is a guess, for the budget of memory alone.
pub fn likely_files(reference: &Path) -> Vec<PathBuf> {
    if matches!(is_indexed(reference), Ok(false)) {
        return vec![reference.to_owned()];
    }
    let manifest = fs::read(with_suffix(reference, MANIFEST)).unwrap_or_default();
    let kind = serde_json::from_slice(&manifest).map_or(IndexKind::Fast, |it: Manifest| it.kind());
    files(reference, kind)
}

/// The files that the nodes need.
pub(crate) fn files(prefix: &Path, kind: IndexKind) -> Vec<PathBuf> {
    kind.files(prefix).into_iter().chain([with_suffix(prefix, dictionary::SUFFIX)]).collect()
}

pub(crate) fn remedy(reference: &Path) -> String {
    format!("run `logstep index {}`", logstep_api::shell_word(reference))
}

impl Manifest {
    /// Those of the contigs of `reference`, which has this `genome`.
    pub(crate) fn roles(&self, reference: &Path, genome: &Genome) -> Result<Roles> {
        Roles::read(reference, genome, &self.titles(reference)?)
    }

    /// Says which contigs of `reference` a job would take for X, Y, the mitochondrion and ALT contigs.
    pub fn describe_roles(&self, reference: &Path) -> Result<String> {
        let genome = Genome::open(reference)?;
        Ok(self.roles(reference, &genome)?.summary(reference, &genome))
    }

    /// What the titles in `reference` say. If it has not kept them, they are read.
    fn titles(&self, reference: &Path) -> Result<Titles> {
        match &self.titles {
            Some(titles) => Ok(titles.clone()),
            None if self.roles_by_title.as_ref().is_some_and(Cast::is_empty) => {
                Ok(Titles::default())
            }
            None => fasta::titles(reference),
        }
    }

    /// What each file of the index beside `reference` must hold.
    pub(crate) fn checksums(&self, reference: &Path) -> BTreeMap<PathBuf, Checksum> {
        let checksum = |&crc32| Checksum { crc32, remedy: remedy(reference) };
        files(reference, self.kind())
            .into_iter()
            .zip(self.file_crc32s.iter().map(checksum))
            .collect()
    }

    /// Tells apart two indexes of one reference, such as two builds might write.
    pub(crate) fn digest_of_files(&self) -> String {
        let crc32s: Vec<_> = self.file_crc32s.iter().flat_map(|crc| crc.to_le_bytes()).collect();
        format!("{:016x}", xxh3_64(&crc32s))
    }

    /// Reads all of the index.
    fn is_sound(&self, reference: &Path) -> bool {
        let mut checksums = self.checksums(reference).into_iter();
        checksums.all(|(file, checksum)| Checksum::crc32_of(&file).ok() == Some(checksum.crc32))
            && Index::open(reference, self.kind(), AltContigs::default())
                .is_ok_and(|index| index.is_sound_throughout())
    }

    pub(crate) fn kind(&self) -> IndexKind {
        Tables { fast_path: self.fast_path, lean: self.lean }.kind()
    }
}

/// The part of a manifest that tells its kind. While the files are being replaced, it has no more than this.
#[derive(Serialize, Deserialize)]
struct Tables {
    fast_path: bool,
    #[serde(default)]
    lean: bool,
}

impl Tables {
    fn kind(self) -> IndexKind {
        match (self.fast_path, self.lean) {
            (true, false) => IndexKind::Fast,
            (true, true) => IndexKind::Lean,
            (false, _) => IndexKind::Compact,
        }
    }
}

/// The kind of the index beside `reference`, even if it is damaged or outdated.
pub fn present_kind(reference: &Path) -> Result<Option<IndexKind>> {
    let path = with_suffix(reference, MANIFEST);
    let text = if_present(fs::read(&path)).with_context(|| unreadable(&path))?;
    if let Some(tables) = text.and_then(|text| serde_json::from_slice::<Tables>(&text).ok()) {
        return Ok(Some(tables.kind()));
    }
    let mut present = Vec::new();
    for file in files(reference, IndexKind::Fast) {
        present.extend(file.try_exists().with_context(|| unreadable(&file))?.then_some(file));
    }
    Ok([IndexKind::Compact, IndexKind::Lean]
        .into_iter()
        .find(|&it| files(reference, it) == present))
}

/// The part of the reference's stamp that all clients of a file server see alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SizeAndDates {
    bytes: u64,
    modified_ns: i64,
    /// The indexes of 0.1.0 and 0.2.0 lack it.
    #[serde(default)]
    changed_ns: i64,
}

impl From<FileStamp> for SizeAndDates {
    fn from(FileStamp { bytes, modified_ns, changed_ns, .. }: FileStamp) -> Self {
        Self { bytes, modified_ns, changed_ns }
    }
}

const MANIFEST: &str = ".logstep";
/// The version of the aligner's files. A test fails if their bytes change and this does not.
const FORMAT: u32 = 4;

fn write_files(
    reference: &Path,
    stamp: FileStamp,
    kind: IndexKind,
    prefix: &Path,
    progress: &mut dyn FnMut(Progress),
) -> Result<Manifest> {
    let (genome, titles) = fasta::load(reference)?;
    let (contigs, bases) = (genome.lengths().len(), genome.lengths().iter().sum());
    let kind = builder::possible_kind(bases, kind);
    progress(Progress::Sized { bases, kind });
    let digest = thread::scope(|scope| {
        // Checksums take one core, so they are worked out meanwhile.
        let checksums = scope.spawn(|| {
            Dictionary::of(fasta::open(reference)?)?.save(prefix)?;
            digest(reference)
        });
        builder::build(genome, prefix, kind, &mut |step, done| {
            progress(Progress::Step(step, done))
        })
        .with_context(|| format!("cannot index {}", reference.display()))?;
        checksums.join().unwrap_or_else(|payload| panic::resume_unwind(payload))
    })?;
    stamp.check(&File::open(reference)?, reference)?;

    let layout_checksum = Genome::open(prefix)?.layout_checksum();
    let file_crc32s =
        files(prefix, kind).iter().map(|file| Checksum::crc32_of(file)).collect::<Result<_>>()?;

    check_are_own(prefix, reference)?;
    for (new, old) in files(prefix, kind).iter().zip(files(reference, kind)) {
        take_access(new, &old, Access::narrowed_to)?;
    }
    // An old manifest must not vouch for a mix of old and new files. This one says only whose they are.
    let tables = Tables { fast_path: kind != IndexKind::Compact, lean: kind == IndexKind::Lean };
    replace_manifest(&tables, &with_suffix(prefix, MANIFEST), reference, Access::like)?;
    for old in files(reference, IndexKind::Fast) {
        match fs::remove_file(old) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
    }
    let mut file_bytes = Vec::new();
    for (from, to) in files(prefix, kind).iter().zip(files(reference, kind)) {
        let file = File::open(from)?;
        file.sync_all()
            .and_then(|()| logstep_api::rename(from, &to))
            .with_context(|| format!("cannot write {}", to.display()))?;
        file_bytes.push(file.metadata()?.len());
    }
    Ok(Manifest {
        format: FORMAT,
        reference: stamp.into(),
        digest,
        fast_path: tables.fast_path,
        lean: tables.lean,
        file_bytes,
        file_crc32s,
        layout_checksum,
        contigs,
        bases,
        titles: Some(titles),
        roles_by_title: None,
    })
}

/// Gives a new file's access, from that which it has and that of the file which it replaces.
type AccessRule = fn(&Access, &Access) -> Access;

fn replace_manifest(
    manifest: &impl Serialize,
    draft: &Path,
    reference: &Path,
    rule: AccessRule,
) -> Result<()> {
    let (mut file, path) = (File::create(draft)?, with_suffix(reference, MANIFEST));
    writeln!(file, "{}", serde_json::to_string_pretty(manifest)?)?;
    take_access(draft, &path, rule)?;
    file.sync_all()?;
    Ok(logstep_api::rename(draft, &path)?)
}

fn take_access(new: &Path, old: &Path, rule: AccessRule) -> Result<()> {
    let take = || match access(new)?.zip(if_present(access(old))?.flatten()) {
        Some((present, old)) => set_access(new, &rule(&present, &old)),
        None => Ok(()),
    };
    take().with_context(|| format!("cannot keep the permissions of {}", old.display()))
}

/// Refuses to replace files that have the index's names but no manifest, unless they equal the new ones at
/// `prefix`. minibwa uses some of those names.
fn check_are_own(prefix: &Path, reference: &Path) -> Result<()> {
    let is_there = |it: &Path| it.try_exists().with_context(|| unreadable(it));
    if is_there(&with_suffix(reference, MANIFEST))? {
        return Ok(());
    }
    for (new, old) in files(prefix, IndexKind::Fast).iter().zip(&files(reference, IndexKind::Fast))
    {
        ensure!(
            !is_there(old)?
                || is_there(new)? && Checksum::crc32_of(new)? == Checksum::crc32_of(old)?,
            "{} is in the way, and no {MANIFEST} file shows it to be logstep's: move it elsewhere",
            old.display()
        );
    }
    Ok(())
}

fn digest(path: &Path) -> Result<String> {
    let unreadable = || format!("cannot read {}", path.display());
    let mut file = BufReader::with_capacity(1 << 20, File::open(path).with_context(unreadable)?);
    let mut hash = Xxh3::new();
    loop {
        let chunk = file.fill_buf().with_context(unreadable)?;
        let bytes = chunk.len();
        if bytes == 0 {
            return Ok(format!("{:032x}", hash.digest128()));
        }
        hash.update(chunk);
        file.consume(bytes);
    }
}

#[cfg(test)]
mod tests;
