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
use logstep_api::{FileStamp, Item, Job, NoFiles, Source};
use logstep_io::fs;
use logstep_protocol::saved::listing::{Expected, Listing, Totals};
use logstep_state::{
    errors::{is_not_found, system_errors},
    refusal::{refusal, refuse},
    relocation::Relocation,
};
use xxhash_rust::xxh3::xxh3_64;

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
    if settled.covers(&listing.task_range().into())
        && digest_of(job, source.1)? == listing.source_digest
        && are_all_gone(job, listing, state)?
        && matches!(earlier_work(job, source), Ok(Some(_)))
    {
        // The job had that to choose from, and chose the files. An error comes again below.
        return list_as_before(listing, state, add);
    }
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
    let totals = match totals {
        Err(error)
            if error.is::<NoFiles>()
                && settled.covers(&listing.task_range().into())
                && digest_of(job, source.1)? == listing.source_digest =>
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
        None if is_earlier_work && first_gone(job, listing, state)?.is_none() => Ok(()),
        None => refuse(state, vanished(listing, &files, state)?),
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

/// Each file of a `listing` that its tasks have read as an input, and whether it is gone. A listing that is lost
/// has none.
fn look_for_files(
    job: &dyn Job,
    listing: &Listing,
    state: &Path,
) -> impl Iterator<Item = Result<(PathBuf, bool)>> {
    let look = move |(name, _): &(PathBuf, _)| {
        let path = job.path_of(name);
        let found =
            fs::unless_absent(fs::metadata(&path)).with_context(|| fs::unreadable(&path))?;
        Ok((path, found.is_none()))
    };
    let items = pages::items(listing, state).take_while(|it| !it.as_ref().is_err_and(is_lost));
    items.flat_map(move |item| match item {
        Ok((_, item)) if job.checksum_of(&item).is_some() => Vec::new(),
        Ok((_, item)) => item.files.iter().map(look).collect(),
        Err(error) => vec![Err(error)],
    })
}

/// The [earlier work](Job::checksum_of) that the job lists for a source, if any.
pub fn earlier_work(job: &dyn Job, source: (u32, &Source)) -> Result<Option<Item>> {
    let mut found = None;
    super::list(job, source, |_, item| {
        if job.checksum_of(&item).is_some() {
            found = Some(item);
        }
        Ok(())
    })?;
    Ok(found)
}

/// The first of a `listing`'s inputs that is gone, if any is.
pub fn first_gone(job: &dyn Job, listing: &Listing, state: &Path) -> Result<Option<PathBuf>> {
    let gone = look_for_files(job, listing, state).find(|it| !matches!(it, Ok((_, false))));
    Ok(gone.transpose()?.map(|(path, _)| path))
}

/// Whether it has some, and all are.
pub fn are_all_gone(job: &dyn Job, listing: &Listing, state: &Path) -> Result<bool> {
    let mut has_files = false;
    for file in look_for_files(job, listing, state) {
        if let (_, false) = file? {
            return Ok(false);
        }
        has_files = true;
    }
    Ok(has_files)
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

/// Names the first few files of the `old` listing that are not among `files`.
fn vanished(old: &Listing, files: &HashSet<u64>, state: &Path) -> Result<Vec<String>> {
    let mut gone = Vec::new();
    for item in pages::items(old, state) {
        let item = match item {
            Err(error) if is_lost(&error) => break,
            item => item?.1,
        };
        let paths = item.files.iter().map(|(path, _)| path);
        let paths = paths.filter(|path| !files.contains(&hash_of(path))).take(NAMED - gone.len());
        gone.extend(paths.map(|path| format!("{} was an input, and has vanished", path.display())));
    }
    Ok(gone)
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
