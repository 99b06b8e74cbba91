//! The index beside a reference: writing it, and telling whether it still fits.
//!
//! A manifest, written last, vouches for the aligner's files and says what they were made from.

mod dictionary;
mod fasta;

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use logstep_align::{AltContigs, Genome, Index, SUFFIXES, with_suffix};
use logstep_api::FileStamp;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

pub(crate) use self::dictionary::Dictionary;

/// What an index was made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    reference: FileStamp,
    /// A hash of the reference's bytes.
    pub digest: String,
    /// The size of each of [`files`].
    pub file_bytes: Vec<u64>,
    /// The number of contigs.
    pub contigs: usize,
    /// The number of bases.
    pub bases: u64,
}

/// Writes the index beside `reference`, unless the one there fits it.
pub fn build(reference: &Path) -> Result<Manifest> {
    let stamp = FileStamp::of(reference)?;
    let folder = std::path::absolute(reference)?.with_file_name("");
    let unwritable = || format!("cannot write the index in {}", folder.display());
    let scratch = tempfile::Builder::new().prefix(".logstep-index-").tempdir_in(&folder);

    let manifest = match check(reference) {
        Ok(manifest) if manifest.reference == stamp => return Ok(manifest),
        // The folder was copied. A new stamp spares every later job from reading the reference.
        Ok(manifest) => Manifest { reference: stamp, ..manifest },
        Err(_) => {
            let scratch = scratch.as_ref().map_err(|error| anyhow!("{}: {error}", unwritable()))?;
            write_files(reference, stamp, &scratch.path().join("index"))?
        }
    };
    let scratch = scratch.with_context(unwritable)?;
    write_manifest(&manifest, &scratch.path().join("manifest"), reference)
        .with_context(unwritable)?;
    Ok(manifest)
}

/// Makes sure that `reference` has a whole index that was made from it.
///
/// The reference is read only if it has its old size and a new time, as after a copy.
pub fn check(reference: &Path) -> Result<Manifest> {
    let stamp = FileStamp::of(reference)?;
    let shown = reference.display();
    let remedy = format!("run `logstep index {shown}`");
    let path = with_suffix(reference, MANIFEST);
    let text = fs::read(&path).map_err(|error| {
        anyhow!("the index of {shown} is missing ({}: {error}): {remedy}", path.display())
    })?;
    let manifest = serde_json::from_slice::<Manifest>(&text).ok();
    let manifest = manifest.filter(|manifest| manifest.format == FORMAT).with_context(|| {
        format!("the index {} is damaged, or from another version: {remedy}", path.display())
    })?;

    for (file, &expected) in files(reference).iter().zip(&manifest.file_bytes) {
        let name = file.display();
        let found = fs::metadata(file)
            .map_err(|error| anyhow!("the index file {name} is missing ({error}): {remedy}"))?;
        let found = found.len();
        ensure!(found == expected, "{name} has {found} bytes, not {expected}: {remedy}");
    }
    let unchanged = stamp.bytes == manifest.reference.bytes
        && (same_time(stamp, manifest.reference) || digest(reference)? == manifest.digest);
    ensure!(unchanged, "the index of {shown} is stale, as the reference has changed: {remedy}");
    Ok(manifest)
}

/// Warns of ALT contigs that `REF.fa.alt` does not list. Describes those that it does, in words
/// that change whenever they do.
pub fn check_alt_contigs(reference: &Path) -> Result<String> {
    let genome = Genome::open(reference)?;
    let alt = AltContigs::read(reference, &genome)?;
    let overlooked: Vec<_> = alt.overlooked(&genome).collect();
    if let Some(first) = overlooked.first() {
        eprintln!(
            "logstep: warning: {} has ALT contigs that {} does not list ({} in all, such as {}). \
             Variants are missed wherever they resemble the primary assembly. Put the .alt file \
             that comes with the reference there, or one with these contigs' names, one a line.",
            reference.display(),
            AltContigs::path(reference).display(),
            overlooked.len(),
            first.name.escape_ascii(),
        );
    }
    Ok(match alt.spans() {
        [] => "none".into(),
        spans => {
            format!("{} contigs ({:016x})", spans.len(), xxh3_64(&postcard::to_stdvec(spans)?))
        }
    })
}

/// The files that the nodes need: the index, and the list of ALT contigs if there is one.
pub fn shared_files(reference: &Path) -> Vec<PathBuf> {
    let alt = Some(AltContigs::path(reference)).filter(|path| path.exists());
    files(reference).into_iter().chain(alt).collect()
}

fn files(reference: &Path) -> Vec<PathBuf> {
    SUFFIXES
        .iter()
        .chain([&dictionary::SUFFIX])
        .map(|suffix| with_suffix(reference, suffix))
        .collect()
}

const MANIFEST: &str = ".logstep";
const FORMAT: u32 = 2;

fn write_files(reference: &Path, stamp: FileStamp, prefix: &Path) -> Result<Manifest> {
    let contigs = fasta::survey(reference)?;
    let tails: Vec<u64> = contigs.iter().map(|contig| contig.unknown_tail).collect();
    Index::build(reference, &tails, prefix)
        .with_context(|| format!("cannot index {}", reference.display()))?;
    Dictionary::of(fasta::open(reference)?)?.save(prefix)?;
    let digest = digest(reference)?;
    stamp.check(&File::open(reference)?, reference)?;

    // An old manifest must not vouch for a mix of old and new files.
    match fs::remove_file(with_suffix(reference, MANIFEST)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
        _ => {}
    }
    let mut file_bytes = Vec::new();
    for (from, to) in files(prefix).iter().zip(files(reference)) {
        let file = File::open(from)?;
        file.sync_all()
            .and_then(|()| fs::rename(from, &to))
            .with_context(|| format!("cannot write {}", to.display()))?;
        file_bytes.push(file.metadata()?.len());
    }
    let (contigs, bases) = (contigs.len(), contigs.iter().map(|contig| contig.bases).sum());
    Ok(Manifest { format: FORMAT, reference: stamp, digest, file_bytes, contigs, bases })
}

fn write_manifest(manifest: &Manifest, draft: &Path, reference: &Path) -> Result<()> {
    let mut file = File::create(draft)?;
    writeln!(file, "{}", serde_json::to_string_pretty(manifest)?)?;
    file.sync_all()?;
    Ok(fs::rename(draft, with_suffix(reference, MANIFEST))?)
}

/// `tar` and some file systems keep whole seconds only.
fn same_time(now: FileStamp, then: FileStamp) -> bool {
    let whole_seconds = then.modified_ns - then.modified_ns % 1_000_000_000;
    now.modified_ns == then.modified_ns || now.modified_ns == whole_seconds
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
