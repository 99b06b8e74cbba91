//! Compares a new listing with the last one, an item at a time.
//!
//! What saved work has read must have its name and its size. Its [receipts](crate::receipts) tell the rest.
//! Any other file may change or appear, but not vanish:
//! that is how a folder looks when no host has its mount. But once all of a source's tasks are saved, all
//! its files may be taken away together.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Error, Result};
use logstep_api::{FileStamp, Item, Job, Listed, NoFiles, Source};
use logstep_io::fs;
use logstep_protocol::saved::listing::{Expected, Listing, Totals};
use logstep_state::{
    errors::{is_not_found, system_errors},
    refusal::{refusal, refuse},
    relocation::Relocation,
};
use logstep_store::ranges::RangeSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::pages::{self, Numbered};

/// So many files of a source are named.
const NAMED: usize = 100;

/// Lists source number `place`. If it differs from what is
/// `expected`, fails with an error that names the file.
pub fn list_checked(
    job: &dyn Job,
    source: (u32, &Source),
    expected: Option<&Expected>,
    state: &Path,
    mut add: impl FnMut(Range<u64>, Item) -> Result<()>,
) -> Result<Totals> {
    let Some(Expected { listing, tasks: settled }) = expected else {
        return super::list(job, source, add);
    };
    let is_settled = |tasks: &Range<u64>| settled.meets(&tasks.clone().into());
    let mut old = pages::items(listing, state)
        .filter(|item| item.as_ref().map_or(true, |(tasks, _)| is_settled(tasks)));
    let mut damage = None;
    let mut moves = Moves { state, all: None };
    let mut compare = |new: Option<&Numbered>| {
        if damage.is_some() || settled.is_empty() {
            return None;
        }
        match old.next().map(|old| moves.follow(job, old?, new)).transpose() {
            Ok(old) => difference(job, old.as_ref(), new),
            Err(error) => {
                damage = Some(error);
                None
            }
        }
    };
    let (mut files, mut change, mut is_earlier_work) = (HashSet::new(), None, false);
    let before = (!settled.is_empty()).then(|| pages::items(listing, state)).into_iter().flatten();
    let before = before.map_while(|item| Some(item.ok()?.1)).fuse();
    let totals = super::list_again(job, source, before, |tasks, item| {
        files.extend(item.files.iter().map(|(path, _)| hash_of(path)));
        is_earlier_work |= job.checksum_of(&item).is_some();
        let new = (tasks, item);
        if change.is_none() && is_settled(&new.0) {
            change = compare(Some(&new));
        }
        // After a change the rest is only counted.
        if change.is_some() { Ok(()) } else { add(new.0, new.1) }
    });
    if let Some(change) = change.or_else(|| totals.as_ref().ok().and_then(|_| compare(None))) {
        return Err(refusal(state, vec![change]));
    }
    let items = || Box::new(pages::items(listing, state).map(|it| Ok(it?.1))) as _;
    let has_lost_all = |error: &Error| {
        let old = Listed { source: source.1, items: Box::new(items) };
        anyhow::Ok(error.is::<NoFiles>() || is_not_found(error) && job.has_lost_just(&old)?)
    };
    let totals = match totals {
        Err(error)
            if settled.covers(&listing.task_range().into())
                && digest_of(job, source.1)? == listing.source_digest
                && has_lost_all(&error)? =>
        {
            return list_as_before(listing, state, add).with_context(|| format!("{error:#}"));
        }
        totals => totals?,
    };
    match damage {
        // An old listing that cannot be read is not needed, if the new one has the same digest.
        _ if totals == listing.totals => Ok(()),
        Some(error) if !is_lost(&error) => Err(error),
        Some(error) => Err(refusal(
            state,
            vec![format!(
                "the files of {} have changed, and it is unknown whether saved work has read \
                 those ({error:#})",
                source.1.name
            )],
        )),
        // Files may have been taken off the source on purpose.
        None if digest_of(job, source.1)? != listing.source_digest => Ok(()),
        // Earlier work takes the place of files, but not of any that are gone.
        None if is_earlier_work => {
            refuse(state, vanished(job, listing, state, |it| exists(job, it))?)
        }
        None => {
            refuse(state, vanished(job, listing, state, |it| Ok(files.contains(&hash_of(it))))?)
        }
    }?;
    Ok(totals)
}

/// Saved work stands as it was read, so the new listing is the old one.
fn list_as_before(
    listing: &Listing,
    state: &Path,
    mut add: impl FnMut(Range<u64>, Item) -> Result<()>,
) -> Result<Totals> {
    for item in pages::items(listing, state) {
        let (tasks, item) = item?;
        add(tasks, item)?;
    }
    Ok(listing.totals)
}

/// The items of a `listing`. One that is lost has none.
pub fn items_left<'a>(
    listing: &'a Listing,
    state: &'a Path,
) -> impl Iterator<Item = Result<Numbered>> + 'a {
    pages::items(listing, state).take_while(|it| !it.as_ref().is_err_and(is_lost))
}

/// The first of a `listing`'s inputs that is gone, if any is.
pub fn first_gone(job: &dyn Job, listing: &Listing, state: &Path) -> Result<Option<PathBuf>> {
    for item in items_left(listing, state) {
        let (_, item) = item?;
        for (file, _) in item.files.iter().filter(|_| job.checksum_of(&item).is_none()) {
            if !exists(job, file)? {
                return Ok(Some(job.path_of(file)));
            }
        }
    }
    Ok(None)
}

/// Names the first input of a source that its `old` listing lacks, or has with another size. One that a `failed` task
/// has read may have been mended. A source that cannot be listed has none.
pub fn first_new(
    job: &dyn Job,
    source: (u32, &Source),
    old: Option<&Listing>,
    (failed, state): (&RangeSet, &Path),
) -> Result<Option<String>> {
    // A project may have been moved, so folders do not count.
    let key = |path: &Path, bytes| {
        xxh3_64_with_seed(path.file_name().unwrap_or_default().as_encoded_bytes(), bytes)
    };
    let (mut known, mut has_failed) = (HashMap::<_, u32>::new(), false);
    for item in old.into_iter().flat_map(|old| items_left(old, state)) {
        let (tasks, item) = item?;
        let is_bad = failed.meets(&tasks.into());
        has_failed |= is_bad;
        let files =
            item.files.iter().map(|(path, it)| key(path, if is_bad { u64::MAX } else { it.bytes }));
        files.chain(job.checksum_of(&item)).for_each(|key| *known.entry(key).or_default() += 1);
    }
    let mut take =
        |key| known.get_mut(&key).filter(|left| **left > 0).map(|left| *left -= 1).is_some();
    let mut new = None;
    let listed = super::list(job, source, |_, item| {
        let found = match job.checksum_of(&item) {
            Some(checksum) => (!take(checksum) && !has_failed).then(|| source.1.name.clone()),
            None => {
                let is_new = |(path, it): &&(PathBuf, FileStamp)| {
                    !take(key(path, it.bytes)) && !take(key(path, u64::MAX))
                };
                item.files
                    .iter()
                    .find(is_new)
                    .map(|(path, _)| job.path_of(path).display().to_string())
            }
        };
        new = new.take().or(found);
        Ok(())
    });
    match listed {
        Err(error) if !is_lost(&error) => Err(error),
        _ => Ok(new),
    }
}

/// The moves of a project, which are read only once some file has another path.
struct Moves<'a> {
    state: &'a Path,
    all: Option<Vec<Relocation>>,
}

impl Moves<'_> {
    /// Gives an `old` item the paths of the `new`, if those are where its files have come along to.
    fn follow(
        &mut self,
        job: &dyn Job,
        mut old: Numbered,
        new: Option<&Numbered>,
    ) -> Result<Numbered> {
        let Some((_, new)) = new else { return Ok(old) };
        let mut has_moved = false;
        for ((was, _), (is, _)) in
            old.1.files.iter_mut().zip(&new.files).filter(|(a, b)| a.0 != b.0)
        {
            let all = match &self.all {
                Some(all) => all,
                None => self.all.insert(Relocation::all(self.state)?),
            };
            if all.iter().any(|it| it.of(was).as_ref() == Some(is)) {
                (*was, has_moved) = (is.clone(), true);
            }
        }
        if has_moved && job.is_alike_after_move(&old.1, new) {
            old.1.data.clone_from(&new.data);
        }
        Ok(old)
    }
}

/// Names the files that this host finds in a source, and that are not in its `old` listing as they are
/// now. No missing mount makes that happen. `tick` is called as it gets on.
pub fn new_or_edited(
    job: &dyn Job,
    source: &Source,
    (old, state): (&Listing, &Path),
    tick: &(dyn Fn() + Sync),
) -> Result<Vec<String>> {
    if digest_of(job, source)? != old.source_digest {
        return Ok(Vec::new());
    }
    let mut stamps = HashMap::new();
    for item in pages::items(old, state) {
        stamps.extend(item?.1.files.iter().map(|(path, stamp)| (hash_of(path), *stamp)));
    }
    let (mut changed, mut has_an_old_file) = (Vec::new(), false);
    super::list(job, (old.source, source), |_, item| {
        tick();
        for (path, is) in item.files {
            let (was, path) = (stamps.get(&hash_of(&path)), path.display());
            has_an_old_file |= was.is_some();
            changed.extend(match was {
                _ if changed.len() >= NAMED => None,
                None => Some(format!("{path} is a new input")),
                Some(was) => {
                    has_changed(job, *was, is).then(|| format!("{path} was {was}, and is now {is}"))
                }
            });
        }
        Ok(())
    })?;
    // A job may list other files in the place of those that it cannot find.
    Ok(if has_an_old_file { changed } else { Vec::new() })
}

/// See [`Listing::source_digest`].
pub fn digest_of(job: &dyn Job, source: &Source) -> Result<u64> {
    Ok(xxh3_64(&postcard::to_stdvec(&(&source.name, job.essence_of(source)?))?))
}

/// Names the first few inputs of the `old` listing for which `is_left` does not hold. Earlier work is no input.
fn vanished(
    job: &dyn Job,
    old: &Listing,
    state: &Path,
    is_left: impl Fn(&Path) -> Result<bool>,
) -> Result<Vec<String>> {
    let mut gone = Vec::new();
    for item in items_left(old, state) {
        let (_, item) = item?;
        for (path, _) in item.files.iter().filter(|_| job.checksum_of(&item).is_none()) {
            if gone.len() < NAMED && !is_left(path)? {
                gone.push(format!("{} was an input, and has vanished", path.display()));
            }
        }
    }
    Ok(gone)
}

fn exists(job: &dyn Job, file: &Path) -> Result<bool> {
    let path = job.path_of(file);
    Ok(fs::unless_absent(fs::metadata(&path)).with_context(|| fs::unreadable(&path))?.is_some())
}

/// Whether an error shows that a listing is damaged or gone, and not that storage has failed.
fn is_lost(error: &Error) -> bool {
    is_not_found(error) || system_errors(error).next().is_none()
}

fn hash_of(path: &Path) -> u64 {
    xxh3_64(path.as_os_str().as_encoded_bytes())
}

/// Whether a listing can tell that a file has changed. If tasks leave receipts, those settle any doubt.
fn has_changed(job: &dyn Job, was: FileStamp, is: FileStamp) -> bool {
    if job.takes_receipts() { was.bytes != is.bytes } else { !was.is_like(is) }
}

const OTHER_TASKS: &str = "is read by other tasks than it was";

/// Whether a `difference` is only in what tasks do with the same files.
pub fn is_of_tasks_alone(difference: &str) -> bool {
    difference.ends_with(OTHER_TASKS)
}

fn difference(job: &dyn Job, old: Option<&Numbered>, new: Option<&Numbered>) -> Option<String> {
    let name = |(tasks, item): &Numbered| match item.files.first() {
        Some((path, _)) => path.display().to_string(),
        None => format!("task {}", tasks.start),
    };
    let content = |(tasks, item): &Numbered| Some((tasks.clone(), job.checksum_of(item)?));
    let (old, new) = match (old, new) {
        (Some(old), Some(new)) if content(old).is_some() && content(old) == content(new) => {
            return None;
        }
        (Some(old), Some(new)) => (old, new),
        (Some(old), None) => return Some(format!("{} is no longer an input", name(old))),
        (None, new) => return new.map(|new| format!("{} is a new input", name(new))),
    };
    let mut files = old.1.files.iter().zip(&new.1.files);
    Some(match files.find(|(was, is)| was.0 != is.0 || has_changed(job, was.1, is.1)) {
        Some(((path, was), (now, is))) if path == now => {
            format!("{} was {was}, and is now {is}", path.display())
        }
        Some(((was, _), (is, _))) => {
            format!("{} is now in the place of {} among the inputs", is.display(), was.display())
        }
        None if old.0 == new.0 && old.1.is_like(&new.1) => return None,
        None => format!("{} {OTHER_TASKS}", name(new)),
    })
}
