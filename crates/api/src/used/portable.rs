//! One name for the copies of a file that each host or allocation keeps under another, as in its own `$TMPDIR`.

use std::{
    borrow::Cow,
    env,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use anyhow::{Context, Result};
use logstep_io::fs::{self, unreadable};

use crate::{FileStamp, Receipt, Summer};

/// A file of up to this size may hold the name of its own folder, as a virtual environment's scripts do.
const MOST_TEXT_BYTES: u64 = 1 << 20;

const FOLDERS: [&str; 2] = ["TMPDIR", "SLURM_TMPDIR"];
/// Users name folders after these.
const NUMBERS: [&str; 6] =
    ["SLURM_ARRAY_JOB_ID", "SLURM_JOB_ID", "FLUX_JOB_ID", "PBS_JOBID", "JOB_ID", "LSB_JOBID"];

/// Each of the [`FOLDERS`] that is set, as it is named and without links.
static PLACES: LazyLock<Vec<(&str, PathBuf)>> = LazyLock::new(|| {
    let given = FOLDERS.into_iter().filter_map(|name| Some((name, PathBuf::from(value(name)?))));
    given
        .clone()
        .chain(given.filter_map(|(name, it)| Some((name, fs::resolve(it).ok()?))))
        .collect()
});

/// The folders that this allocation has on this host.
pub fn allocations_folders() -> impl Iterator<Item = &'static Path> {
    PLACES.iter().map(|(_, folder)| folder.as_path())
}

/// That of a file in a host's own folders, such as `/${TMPDIR}/table`, if it has one.
pub fn name_of(file: &Path) -> Option<PathBuf> {
    Some(name_of_folder(file.parent()?)?.join(file.file_name()?))
}

/// The same for a folder.
pub fn name_of_folder(path: &Path) -> Option<PathBuf> {
    let within = |(name, place): &(&str, PathBuf)| {
        Some(Path::new("/").join(blank(name)).join(path.strip_prefix(place).ok()?))
    };
    // One of the folders may lie in the other.
    let innermost = PLACES.iter().filter_map(within).min_by_key(|it| it.iter().count());
    let mut portable = innermost.unwrap_or_else(|| path.to_owned());
    for (name, number) in NUMBERS.into_iter().filter_map(|it| Some((it, value(it)?))) {
        portable = replace_word(&portable.to_string_lossy(), &number, &blank(name)).into();
    }
    (portable != path).then_some(portable)
}

/// Where such a name leads for this process. Any other path stays as it is.
pub fn path_of(name: &Path) -> Cow<'_, Path> {
    let Some(text) = name.to_str().filter(|it| it.contains("${")) else { return name.into() };
    let fill = |text: String, name| {
        let otherwise = if FOLDERS.contains(&name) { "/tmp" } else { "0" };
        text.replace(&blank(name), value(name).as_deref().unwrap_or(otherwise))
    };
    let text = FOLDERS.into_iter().chain(NUMBERS).fold(text.to_owned(), fill);
    Cow::Owned(Path::new(&text).components().collect())
}

/// That of a small file with such a `name` and this `stamp`. Its checksum leaves out the path of the host's folder.
pub fn receipt_of(name: &Path, stamp: FileStamp) -> Result<Option<Receipt>> {
    let folder =
        name.ancestors().find(|it| it.file_name().is_some_and(|it| *path_of(it.as_ref()) != *it));
    let Some(folder) = folder.filter(|_| stamp.bytes <= MOST_TEXT_BYTES) else { return Ok(None) };
    let (path, own) = (path_of(name), path_of(folder));
    let [folder, own] = [folder, &own].map(|it| it.as_os_str().as_encoded_bytes());
    let bytes = fs::read(&path).with_context(|| unreadable(&path))?;
    let (mut rest, mut summer) = (&bytes[..], Summer::default());
    while let Some(at) = rest.windows(own.len()).position(|it| it[0] == own[0] && it == own) {
        summer.add(&rest[..at]);
        summer.add(folder);
        rest = &rest[at + own.len()..];
    }
    summer.add(rest);
    Ok(Some(Receipt { stamp, offset: 0, sum: Some(summer.sum()) }))
}

fn blank(name: &str) -> String {
    format!("${{{name}}}")
}

fn value(name: &str) -> Option<String> {
    env::var(name).ok().filter(|it| !it.is_empty())
}

/// Leaves a `word` alone within a longer number.
fn replace_word(text: &str, word: &str, by: &str) -> String {
    let is_digit = |it: char| it.is_ascii_digit();
    let mut places =
        text.match_indices(word).map(|(at, _)| (&text[..at], &text[at + word.len()..]));
    match places.find(|(before, after)| !before.ends_with(is_digit) && !after.starts_with(is_digit))
    {
        Some((before, after)) => [before, by, after].concat(),
        None => text.to_owned(),
    }
}
