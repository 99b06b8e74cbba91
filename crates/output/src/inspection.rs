//! Comparing a folder with its list of checksums: as the last check between the seal and the
//! rename, for a rerun, and for `logstep verify`.
//!
//! Reading every byte takes time, and a file may change while the others are read. So the last
//! check ends with a quick pass over sizes and modification times (*dates*). Each file's date is set
//! in the past before it is read, so any later write changes it, however coarse the file system's
//! clock is. That also lets the nodes do the reading for a large output.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_api::parallel;
use logstep_io::{fs, process, thread, time::Instant};
use logstep_state::files;
use logstep_store::{
    run::{Error, Flaw, Folder, MAX_UNREADABLE, Reader},
    storage::{is_local, until_seen},
    sum::Sum,
};
use logstep_timing::{DATE_LAG, OVERDUE, READING_LIFE};
use serde::{Deserialize, Serialize};

use super::{
    checksums::{LIST, List},
    named,
    read_back::Bookmarks,
};

/// A file that has changed at each of this many passes counts as damaged.
const LOOKS: usize = 4;

/// Reading no more files and bytes than these is about as quick as waiting for their dates.
pub const FEW_FILES: usize = 1000;
const FEW_BYTES: u64 = 128 << 20;

/// An output of no more is read again however slow storage is.
const TRIFLING_BYTES: u64 = 16 << 20;

/// One host reads at least so fast.
const BYTES_A_SECOND: u64 = 100 << 20;

/// A large file is read by many threads, in stretches of at least this size.
const STRETCH_BYTES: u64 = 64 << 20;
const MOST_STRETCHES: u64 = 16;

/// The dates that the files of one staging folder are given.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Dates {
    /// For files that nodes have joined in the folder. It is the earliest, since tools distrust an
    /// index that is older than its data.
    pub joined: SystemTime,
    /// For files that a node has read back and linked into the folder.
    pub linked: SystemTime,
    /// For the small files that the job has made last.
    pub written: SystemTime,
}

/// What [`verify`] has found.
pub struct Verification {
    /// How many files the list names.
    pub files: usize,
    /// Their size.
    pub bytes: u64,
    /// A line for each file that is changed, missing, extra or unreadable.
    pub problems: Vec<String>,
}

/// What the nodes have found in [their share](look_over) of the last check.
#[derive(Default)]
pub struct FirstPass {
    /// The files that need no reading, each with the date that says so.
    pub sound: Vec<(String, SystemTime)>,
    /// How long they took.
    pub time: Duration,
}

/// A file's name and sum in the list.
type Listed<'l> = (&'l String, &'l Sum);

/// The date that each file of a folder had when it was last looked at.
struct SeenDates<'l> {
    folder: &'l Folder,
    dates: BTreeMap<&'l str, SystemTime>,
}

impl<'l> SeenDates<'l> {
    /// Looks at some `files`, and gives those whose date is new, each with that date.
    fn changes_among(
        &mut self,
        files: &[Listed<'l>],
    ) -> Result<Vec<(Listed<'l>, SystemTime)>, Error> {
        let mut changes = Vec::new();
        for (&file, date) in files.iter().zip(dates_of(files, self.folder)) {
            let date = date?;
            if self.dates.insert(file.0, date) != Some(date) {
                changes.push((file, date));
            }
        }
        Ok(changes)
    }

    /// Tools distrust an index, such as `a.cram.crai`, that is older than its data, as it is if an earlier epoch has
    /// dated it. A date with a fraction is none of ours, and may be that of a user's copy which the output links.
    fn renew_indexes(&self) {
        let stale = self.dates.iter().filter_map(|(&name, &date)| {
            let of_data = *self.dates.get(name.rsplit_once('.')?.0)?;
            let is_ours = date.duration_since(UNIX_EPOCH).is_ok_and(|it| it.subsec_nanos() == 0);
            (is_ours && date < of_data).then_some((name, of_data))
        });
        parallel::map(&Vec::from_iter(stale), |&(name, date)| self.folder.set_date(name, date));
    }
}

impl Dates {
    /// Whole seconds before a new folder was made, by the clock of its own file system.
    pub fn before(folder: &Path) -> io::Result<Self> {
        let made = fs::metadata(folder)?.modified.duration_since(UNIX_EPOCH).unwrap_or_default();
        let back =
            |seconds| UNIX_EPOCH + Duration::from_secs(made.as_secs().saturating_sub(seconds));
        Ok(Self { joined: back(3), linked: back(2), written: back(1) })
    }

    /// The first whole second after all dates of a folder, given that for `linked` files.
    pub fn after(linked: SystemTime) -> SystemTime {
        linked + Duration::from_secs(2)
    }
}

/// The subfolders of one that groups have been delivered to, apart from hidden ones without a list. There
/// are none if it has a list of its own, or if none of them has.
pub fn outputs_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let is_dir = |path: &Path| fs::try_is_dir(path).with_context(|| fs::unreadable(path));
    let has_list = |folder: &Path| {
        fs::if_present(fs::symlink_metadata(folder.join(LIST))).map(|it| it.is_some())
    };
    if has_list(folder).with_context(|| fs::unreadable(folder))? || !is_dir(folder)? {
        return Ok(Vec::new());
    }
    let (mut found, mut has_any) = (Vec::new(), false);
    let paths = files::list(folder, |name| name != crate::replaced::SHELF);
    for path in paths.with_context(|| fs::unreadable(folder))? {
        let is_hidden = path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."));
        // One that cannot be read is named as it is verified.
        let may_be_output = has_list(&path).unwrap_or(!is_hidden);
        has_any |= may_be_output;
        // A link that leads nowhere may have been one too.
        let may_be_folder = || anyhow::Ok(is_dir(&path)? || !fs::try_exists(&path)?);
        if may_be_output || !is_hidden && may_be_folder()? {
            found.push(path);
        }
    }
    found.sort();
    Ok(if has_any { found } else { Vec::new() })
}

/// Reads every file of an output, or of a copy of one. Fails if it has no sound list of checksums.
pub fn verify(output: &Path) -> Result<Verification> {
    verify_since(output, None)
}

/// The same for a `copy` of an `original` output, with links to some of its files. If that is large and has just been
/// committed, those have been read back, and are read again only if their dates have moved.
pub fn verify_copy(copy: &Path, original: &Path) -> Result<Verification> {
    let listed = fs::metadata(original.join(LIST)).ok().map(|it| it.modified);
    let copied = fs::metadata(copy.join(LIST)).ok().map(|it| it.modified);
    let age = copied.zip(listed).and_then(|(copied, listed)| copied.duration_since(listed).ok());
    verify_since(copy, listed.filter(|_| age.is_some_and(|it| it < READING_LIFE)))
}

fn verify_since(output: &Path, since: Option<SystemTime>) -> Result<Verification> {
    ensure!(
        fs::try_is_dir(output).with_context(|| fs::unreadable(output))?,
        "{} is not a folder",
        output.display()
    );
    let folder = Folder::new(output, Arc::default());
    // To open a named pipe would wait for a writer. Any error here comes again when the file is opened.
    let oddity = |name: &str| {
        let path = output.join(name);
        let is_odd = fs::metadata(&path).is_ok_and(|found| !found.is_file());
        is_odd.then(|| format!("{} is not a plain file", path.display()))
    };
    if let Some(problem) = oddity(LIST) {
        bail!("cannot check an output without its list: {problem}");
    }
    let (mut list, _) = List::read(&folder).context("cannot check an output without its list")?;
    let (files, bytes) = (list.0.len(), list.bytes());
    let (_, extra) = compare_names(&list, output)?;
    let oddities =
        parallel::map_on(threads_for(files, 0), &Vec::from_iter(list.0.keys()), |name| {
            oddity(name)
        });
    let mut is_plain = oddities.iter().map(Option::is_none);
    list.0.retain(|_, _| is_plain.next() == Some(true));
    let (mut errors, mut present) = (Vec::new(), Vec::new());
    for (file, date) in list.0.iter().zip(dates(&list, &folder)) {
        match date {
            Ok(date) if !is_small(files, bytes) && since.is_some_and(|it| date < it) => {}
            Ok(_) => present.push(file),
            Err(error) => errors.push(error),
        }
    }
    errors.extend(read(&present, &folder, plainly).into_iter().map(|(_, error)| error));
    let describe = |error: &Error| match error {
        Error::Damaged { path, flaw: Flaw::Missing } => {
            format!("{} is missing", path.display())
        }
        Error::Damaged { path, flaw } => format!("{} has changed: {flaw}", path.display()),
        error => error.to_string(),
    };
    let extra = extra.iter().map(|path| format!("{} is extra", path.display()));
    let problems =
        oddities.into_iter().flatten().chain(errors.iter().map(describe)).chain(extra).collect();
    Ok(Verification { files, bytes, problems })
}

/// Fails if a file of an output is missing or of the wrong size. It reads none but the list.
pub fn check_sizes(output: &Path) -> Result<()> {
    let folder = Folder::new(output, Arc::default());
    Ok(dates(&List::read(&folder)?.0, &folder).into_iter().try_for_each(|it| it.map(drop))?)
}

/// Fails if a file has the wrong size, or has a date from `since` on and other bytes than its `list` says.
pub fn check_written_since(
    list: &List,
    folder: &Folder,
    since: Option<SystemTime>,
) -> Result<(), Error> {
    let mut files = Vec::new();
    for (file, date) in list.0.iter().zip(dates(list, folder)) {
        let date = date?;
        files.extend(since.is_some_and(|since| date >= since).then_some(file));
    }
    let bytes: u64 = files.iter().map(|(_, sum)| sum.bytes).sum();
    if bytes > 10 * BYTES_A_SECOND {
        process::print_line(&format!(
            "logstep: reading {} GB of the output, whose dates are later than its commit. If it is a sound copy, \
             --assume-unchanged {} skips that",
            bytes / 1_000_000_000,
            logstep_api::shell_word(folder.path())
        ));
    }
    for few in files.chunks(MOST_STRETCHES as usize * 4) {
        read(few, folder, plainly).into_iter().try_for_each(|(_, error)| Err(error))?;
    }
    Ok(())
}

/// The last check of a folder whose seal has this `age`, and says that files of the date `checked` have been read
/// back. If it has lain for longer than it takes to read, no earlier reading counts.
pub fn inspect_sealed(
    (list, folder): (&List, &Folder),
    (checked, age): (Option<SystemTime>, Duration),
    bookmarks: Bookmarks,
    first_pass: Option<&FirstPass>,
) -> Result<()> {
    let reading_time = Duration::from_secs(list.bytes() / BYTES_A_SECOND);
    match checked.filter(|_| age > reading_time.max(READING_LIFE)) {
        // No file bears this date. It still lets one check go on from another.
        Some(date) => {
            inspect(list, folder, &[date + Duration::from_nanos(1)], &bookmarks.doubted())
        }
        None if first_pass.is_some() => {
            compare((list, folder), (checked.as_slice(), &bookmarks), first_pass, &|| Ok(()))
        }
        None => inspect(list, folder, checked.as_slice(), &bookmarks),
    }
}

/// A node's share in the last check of a large output: those of some `files` that bear the `trusted` date, or that of
/// their last bookmark. The leader judges any other.
pub fn look_over(
    files: &[(String, Sum)],
    folder: &Folder,
    (trusted, bookmarks): (SystemTime, &Bookmarks),
    progress: impl Fn() -> Result<(), Error> + Sync,
) -> Vec<(String, SystemTime)> {
    let look = |(name, sum): &(String, Sum)| {
        let date = progress().and_then(|()| date_of((name, sum), folder)).ok()?;
        let is_sound = date == trusted || date < trusted && bookmarks.vouch_for(name, *sum, date);
        is_sound.then(|| (name.clone(), date))
    };
    parallel::map(files, look).into_iter().flatten().collect()
}

/// Waits until a file server shows the date of any write to a `folder` that came before some `moment`.
pub fn await_dates(folder: &Path, moment: Instant) {
    if !is_local(folder) {
        thread::sleep(DATE_LAG.saturating_sub(moment.elapsed()));
    }
}

/// Makes sure that a folder holds `list` and its files, and no others. A large output
/// is not read again where a file bears one of the `trusted` dates, or that of its last bookmark.
///
/// A file server may be slow to show the date of a write, so no date is trusted until [`DATE_LAG`] has passed.
pub fn inspect(
    list: &List,
    folder: &Folder,
    trusted: &[SystemTime],
    bookmarks: &Bookmarks,
) -> Result<()> {
    let began = Instant::now();
    if is_small(list.0.len(), list.bytes()) {
        // On a slow server, to read it is not as quick after all.
        let may_stop =
            !trusted.is_empty() && list.bytes() > TRIFLING_BYTES && !is_local(folder.path());
        let is_late = || may_stop && began.elapsed() > DATE_LAG;
        let go_on = || if is_late() { Err(Error::Cancelled) } else { Ok(()) };
        match compare((list, folder), (&[], bookmarks), None, &go_on) {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Cancelled)) => {}
            compared => return compared,
        }
    } else if !trusted.is_empty() {
        await_dates(folder.path(), began);
    }
    compare((list, folder), (trusted, bookmarks), None, &|| Ok(()))
}

/// The same, once dates can be trusted. It reads only for as long as it may `go_on`.
fn compare(
    (list, folder): (&List, &Folder),
    (trusted, bookmarks): (&[SystemTime], &Bookmarks),
    first_pass: Option<&FirstPass>,
    go_on: &(dyn Fn() -> Result<(), Error> + Sync),
) -> Result<()> {
    let (all, began) = (Vec::from_iter(&list.0), Instant::now());
    let sound = first_pass.iter().flat_map(|it| &it.sound);
    let mut seen =
        SeenDates { folder, dates: sound.map(|(name, date)| (&**name, *date)).collect() };
    let unseen = all.iter().copied().filter(|(name, _)| !seen.dates.contains_key(name.as_str()));
    let mut unread = seen.changes_among(&Vec::from_iter(unseen))?;
    unread.retain(|(_, date)| !trusted.contains(date));
    // A pass of all files would take this host at least so long.
    let pass_time = began.elapsed() + first_pass.map_or(Duration::ZERO, |it| it.time + OVERDUE);
    let mut last_pass = Instant::now();
    for _ in 1..LOOKS {
        if unread.is_empty() {
            break;
        }
        // A later date than the job's own is of a write, and another write might not change it.
        let is_set = |date: SystemTime| trusted.iter().any(|trusted| date <= *trusted);
        let vouched = parallel::map(&unread, |&((name, sum), date)| {
            is_set(date) && bookmarks.vouch_for(name, *sum, date)
        });
        let files = unread.iter().zip(vouched).filter(|(_, is_vouched_for)| !is_vouched_for);
        let files: Vec<_> = files.map(|(&(file, _), _)| file).collect();
        let errors = read_past_outage(&files, folder, |file, stretch| {
            // No other seal has this path, and a seal outlives its launch.
            let path = folder.path_of(file.name());
            match is_set(seen.dates[file.name()]) {
                true => {
                    bookmarks
                        .read_stretch(&path.to_string_lossy(), (&path, file), stretch, &|| Ok(()))
                }
                false => go_on().and_then(|()| file.stream(stretch, |_| go_on())),
            }
        });
        let mut errors = errors.context("many files of the finished output cannot be read")?;
        let was_stopped = errors.extract_if(.., |it| matches!(it.1, Error::Cancelled)).count() > 0;
        // Or the next assembly would link the same bytes unread.
        errors.iter().for_each(|(name, _)| bookmarks.remove(name, list.0[*name]));
        errors.into_iter().next().map_or(Ok(()), |(_, error)| Err(error))?;
        if was_stopped {
            return Err(Error::Cancelled.into());
        }
        // A file may change during a pass too. So one that takes longer than the reading did is not repeated.
        if last_pass.elapsed() < pass_time {
            unread = seen.changes_among(&Vec::from_iter(unread.iter().map(|&(file, _)| file)))?;
        } else {
            unread = seen.changes_among(&all)?;
            last_pass = Instant::now();
        }
    }
    if let Some(((name, _), _)) = unread.first() {
        return Err(folder.damaged(name, Flaw::Changing).into());
    }
    // A client's cache may still open a file that has been deleted, but does not list it. Nor does a
    // listing from before the file was made, but that soon expires.
    let (mut missing, mut extra) = compare_names(list, folder.path())?;
    if !missing.is_empty() {
        let whole =
            || anyhow::Ok(Some(compare_names(list, folder.path())?).filter(|it| it.0.is_empty()));
        (missing, extra) = until_seen(whole)?.unwrap_or((missing, extra));
        if let Some(((name, _), _)) = seen.changes_among(&all)?.first() {
            return Err(folder.damaged(name, Flaw::Changing).into());
        }
    }
    if let Some(path) = extra.first() {
        bail!("{} is no part of the output: remove it", path.display());
    }
    let Some(name) = missing.first() else {
        seen.renew_indexes();
        return Ok(());
    };
    // This fails if the listing was of a wrong mount.
    folder.open(name)?;
    Err(folder.damaged(name, Flaw::Missing).into())
}

/// Whether the last check reads every file of an output of this size, whatever its date.
pub fn is_small(files: usize, bytes: u64) -> bool {
    files <= FEW_FILES && bytes <= FEW_BYTES
}

/// The date of each file, if it is there and has the right size. A file is opened, since that gets
/// past a client's cache of attributes.
pub fn dates(list: &List, folder: &Folder) -> Vec<Result<SystemTime, Error>> {
    dates_of(&Vec::from_iter(&list.0), folder)
}

fn dates_of(files: &[Listed], folder: &Folder) -> Vec<Result<SystemTime, Error>> {
    parallel::map_on(threads_for(files.len(), 0), files, |&file| date_of(file, folder))
}

fn date_of((name, sum): Listed, folder: &Folder) -> Result<SystemTime, Error> {
    match folder.open(name)?.size_and_date()? {
        (size, date) if size == sum.bytes => Ok(date),
        _ => Err(folder.damaged(name, Flaw::SizeIsNot(sum.bytes))),
    }
}

/// To start a thread takes longer than to read a few small files, and a job may deliver a folder of those for
/// each of 100,000 groups.
fn threads_for(files: usize, bytes: u64) -> usize {
    // A look at a file holds no buffer, and only waits for round trips.
    let most = if bytes == 0 && files > FEW_FILES { 64 } else { MOST_STRETCHES as usize };
    (files / 5 + (bytes >> 20) as usize).min(most)
}

/// Reads files of the right size, and gives an error for each that does not have its sum.
fn read<'l>(
    files: &[(&'l String, &'l Sum)],
    folder: &Folder,
    sum_of: impl Fn(&Reader, Range<u64>) -> Result<Sum, Error> + Sync,
) -> Vec<(&'l String, Error)> {
    let cut = |&(name, sum): &(&String, &Sum)| {
        let (name, size) = (name.clone(), sum.bytes);
        let step = size.div_ceil(MOST_STRETCHES).max(STRETCH_BYTES);
        let starts = (0..size.max(1)).step_by(step as usize);
        starts.map(move |start| (name.clone(), start..size.min(start + step)))
    };
    let stretches: Vec<_> = files.iter().flat_map(cut).collect();
    let threads = threads_for(files.len(), files.iter().map(|(_, sum)| sum.bytes).sum());
    let sums = parallel::map_on(threads, &stretches, |(name, range)| {
        let file = folder.open(name)?;
        file.distrust_cache();
        sum_of(&file, range.clone())
    });
    let mut sums = sums.into_iter();
    let mut check = |file @ &(name, &expected): &(&String, &Sum)| {
        let own: Vec<_> = sums.by_ref().take(cut(file).count()).collect();
        match own.into_iter().try_fold(Sum::default(), |head, next| Ok(head.followed_by(next?))) {
            Ok(found) if found == expected => None,
            Ok(_) => Some(folder.damaged(name, Flaw::WrongSum(0, expected))),
            Err(error) => Some(error),
        }
    };
    files.iter().filter_map(|file| Some((file.0, check(file)?))).collect()
}

/// The same for the last check, which has no witnesses. A few unreadable files are read again, in case
/// an outage has ended meanwhile. Many are a failure of storage, and no damage.
fn read_past_outage<'l>(
    files: &[(&'l String, &'l Sum)],
    folder: &Folder,
    sum_of: impl Fn(&Reader, Range<u64>) -> Result<Sum, Error> + Sync,
) -> Result<Vec<(&'l String, Error)>, Error> {
    const EIO: i32 = 5;
    let (unreadable, mut errors): (Vec<_>, Vec<_>) = read(files, folder, &sum_of)
        .into_iter()
        .partition(|(_, error)| matches!(error, Error::Damaged { flaw, .. } if flaw.may_pass()));
    if let Some((name, _)) = unreadable.get(MAX_UNREADABLE) {
        let cause = io::Error::from_raw_os_error(EIO);
        return Err(Error::Outage { path: folder.path_of(name), cause });
    }
    let is_unreadable = |file: &(&String, &Sum)| unreadable.iter().any(|it| it.0 == file.0);
    errors.extend(read(
        &Vec::from_iter(files.iter().copied().filter(is_unreadable)),
        folder,
        sum_of,
    ));
    Ok(errors)
}

fn plainly(file: &Reader, stretch: Range<u64>) -> Result<Sum, Error> {
    file.stream(stretch, |_| Ok(()))
}

/// The names that are missing below `root`, and the paths that are extra: files, or empty folders.
pub(super) fn compare_names<'l>(
    list: &'l List,
    root: &Path,
) -> Result<(BTreeSet<&'l str>, BTreeSet<PathBuf>)> {
    let mut missing: BTreeSet<_> = list.0.keys().map(String::as_str).chain([LIST]).collect();
    let subfolders = named::subfolders(missing.iter().copied());
    let (mut strays, mut unknown) = (BTreeSet::new(), vec![PathBuf::new()]);
    // What lies in a folder, or nothing if it is none.
    let names_in = |name: &PathBuf| {
        let path = root.join(name);
        // A link to a folder is followed only where the list has a folder, so no loop is.
        let is_folder = match subfolders.contains(&**name) {
            true => fs::metadata(&path)?.is_dir(),
            false => path == root || fs::symlink_metadata(&path).is_ok_and(|it| it.is_dir()),
        };
        let list = || fs::read_dir(&path)?.map(|entry| Ok(name.join(entry?.file_name()))).collect();
        is_folder.then(list).transpose()
    };
    while !unknown.is_empty() {
        let level = mem::take(&mut unknown);
        let listings: Vec<io::Result<Option<Vec<_>>>> =
            parallel::map_on(threads_for(level.len(), 0), &level, names_in);
        for (name, listing) in level.iter().zip(listings) {
            let (path, is_expected) = (root.join(name), subfolders.contains(&**name));
            match listing.with_context(|| format!("cannot read {}", path.display()))? {
                Some(names) if !names.is_empty() || is_expected || path == root => {
                    unknown.extend(names)
                }
                _ => drop(strays.insert(path)),
            }
        }
        unknown.retain(|name| !name.to_str().is_some_and(|name| missing.remove(name)));
    }
    Ok((missing, strays))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use logstep_store::run::Traffic;

    use super::*;
    use crate::read_back::Reading;

    #[test]
    fn in_a_large_output_a_checked_file_is_read_again_only_if_it_has_been_written_to() {
        let (dir, traffic) = (tempfile::tempdir().unwrap(), Arc::new(Traffic::default()));
        let (folder, path) = (Folder::new(dir.path(), traffic.clone()), dir.path().join("0"));
        let (date, mut list) = (Dates::before(dir.path()).unwrap().linked, List::default());
        for name in (0..=FEW_FILES).map(|number| number.to_string()) {
            fs::write(dir.path().join(&name), "sound").unwrap();
            folder.set_date(&name, date);
            list.0.insert(name, Sum::of(b"sound"));
        }
        fs::write(dir.path().join(LIST), list.encode()).unwrap();
        let bookmarks = Bookmarks::new(dir.path());
        let is_sound = || inspect(&list, &folder, &[date], &bookmarks).is_ok();
        let inspect = || (is_sound(), traffic.read.load(Relaxed));

        assert_eq!(inspect(), (true, 0));
        fs::write(&path, "sound").unwrap();
        assert_eq!(inspect(), (true, 5));
        fs::write(&path, "s0und").unwrap();
        assert_eq!(inspect(), (false, 10));
    }

    /// A folder whose file `0` has two megabytes and was joined there, among so many others.
    fn with_a_joined_file(others: usize) -> (tempfile::TempDir, Folder, List, Dates) {
        let dir = tempfile::tempdir().unwrap();
        let (folder, dates) =
            (Folder::new(dir.path(), Arc::default()), Dates::before(dir.path()).unwrap());
        let mut list = List::default();
        for number in 0..=others {
            let (bytes, date) =
                if number == 0 { (2 << 20, dates.joined) } else { (0, dates.linked) };
            let (name, text) = (number.to_string(), vec![7; bytes]);
            fs::write(dir.path().join(&name), &text).unwrap();
            folder.set_date(&name, date);
            list.0.insert(name, Sum::of(&text));
        }
        fs::write(dir.path().join(LIST), list.encode()).unwrap();
        (dir, folder, list, dates)
    }

    #[test]
    fn the_last_check_of_a_large_output_goes_on_from_an_earlier_one_unless_the_file_has_changed() {
        let (_dir, folder, list, dates) = with_a_joined_file(FEW_FILES);
        let state = tempfile::tempdir().unwrap();
        let bookmarks = Bookmarks::new(state.path());
        let is_sound = || inspect(&list, &folder, &[dates.linked], &bookmarks).is_ok();
        let inspect = || (is_sound(), folder.traffic().read.load(Relaxed) >> 20);
        assert_eq!([inspect(), inspect()], [(true, 2); 2]);
        folder.write_from("0".into(), 5).unwrap().append(b"damage").unwrap();
        assert_eq!(inspect(), (false, 4));
    }

    #[test]
    fn a_small_output_is_read_whatever_its_bookmarks_say_and_a_false_one_is_removed() {
        let (_dir, folder, list, dates) = with_a_joined_file(0);
        let state = tempfile::tempdir().unwrap();
        let (bookmarks, sum, date) = (Bookmarks::new(state.path()), list.0["0"], dates.linked);
        let reading = Reading { folder: &folder, file: "0", name: "0", sum, date, launch: 1 };
        bookmarks.read_back(&reading, &|| Ok(())).unwrap();
        folder.write_from("0".into(), 5).unwrap().append(b"damage").unwrap();
        folder.set_date("0", date);
        assert!(inspect(&list, &folder, &[date], &bookmarks).is_err());
        assert!(bookmarks.read_back(&reading, &|| Ok(())).is_err());
    }

    #[test]
    fn nodes_pass_only_files_that_need_no_reading_and_the_last_check_judges_the_rest() {
        let (dir, folder, list, dates) = with_a_joined_file(FEW_FILES);
        let state = tempfile::tempdir().unwrap();
        let bookmarks = Bookmarks::new(state.path());
        let files = Vec::from_iter(list.0.clone());
        let check = || {
            let sound = look_over(&files, &folder, (dates.linked, &bookmarks), || Ok(()));
            let (count, pass) = (sound.len(), FirstPass { sound, time: Duration::ZERO });
            let seal = (Some(dates.linked), Duration::ZERO);
            (count, inspect_sealed((&list, &folder), seal, bookmarks.clone(), Some(&pass)).is_ok())
        };
        assert_eq!(check(), (FEW_FILES, true));
        fs::write(dir.path().join("7"), "").unwrap();
        assert_eq!(check(), (FEW_FILES - 1, true));
        fs::write(dir.path().join("8"), "damage").unwrap();
        folder.set_date("8", dates.linked);
        assert_eq!(check(), (FEW_FILES - 2, false));
    }

    #[test]
    fn an_index_that_an_earlier_epoch_has_dated_is_left_no_older_than_its_data() {
        let (dir, folder, mut list, dates) = with_a_joined_file(0);
        let index = dir.path().join("0.crai");
        fs::write(&index, "index").unwrap();
        folder.set_date("0.crai", dates.joined - Duration::from_secs(60));
        list.0.insert("0.crai".into(), Sum::of(b"index"));
        fs::write(dir.path().join(LIST), list.encode()).unwrap();
        inspect(&list, &folder, &[], &Bookmarks::new(dir.path())).unwrap();
        assert_eq!(fs::metadata(index).unwrap().modified, dates.joined);
    }

    /// Whether the last check of a large output, sealed so long ago, finds a bit that has flipped since it was read.
    fn finds_a_flip(age: Duration) -> bool {
        let (_dir, folder, list, dates) = with_a_joined_file(FEW_FILES);
        let state = tempfile::tempdir().unwrap();
        let (bookmarks, sum, date) = (Bookmarks::new(state.path()), list.0["0"], dates.linked);
        let reading = Reading { folder: &folder, file: "0", name: "0", sum, date, launch: 1 };
        bookmarks.read_back(&reading, &|| Ok(())).unwrap();
        folder.write_from("0".into(), 5).unwrap().append(&[6]).unwrap();
        folder.set_date("0", date);
        inspect_sealed((&list, &folder), (Some(date), age), bookmarks, None).is_err()
    }

    #[test]
    fn a_large_output_that_was_sealed_long_ago_is_read_again() {
        assert!(finds_a_flip(2 * READING_LIFE));
    }

    /// A limit.
    #[test]
    #[should_panic(expected = "damage that moved no date has passed")]
    fn in_a_large_output_a_bit_that_flips_after_its_reading_is_found() {
        assert!(finds_a_flip(Duration::ZERO), "damage that moved no date has passed");
    }

    #[test]
    fn many_unreadable_files_are_no_damage_to_the_last_check() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, sum) = (Folder::new(dir.path(), Arc::default()), Sum::of(b"text"));
        let names = Vec::from_iter((0..=MAX_UNREADABLE).map(|number| number.to_string()));
        names.iter().for_each(|name| fs::write(dir.path().join(name), b"text").unwrap());
        let files = Vec::from_iter(names.iter().map(|name| (name, &sum)));
        let flaw = Flaw::Unreadable { offset: 0, bytes: 1 };
        let refuse = |file: &Reader, _| Err(folder.damaged(file.name(), flaw));
        assert!(matches!(read_past_outage(&files, &folder, refuse), Err(Error::Outage { .. })));
        assert_eq!(read_past_outage(&files[1..], &folder, refuse).unwrap().len(), MAX_UNREADABLE);
    }

    #[test]
    fn a_file_of_several_stretches_is_checked_to_its_last_byte() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, name) = (Folder::new(dir.path(), Arc::default()), "large".to_owned());
        let sum = Sum::of(&vec![0; STRETCH_BYTES as usize]).followed_by(Sum::of(b"end"));
        for (end, errors) in [(b"end", 0), (b"enD", 1)] {
            folder.write_from(name.clone(), STRETCH_BYTES).unwrap().append(end).unwrap();
            assert_eq!(read(&[(&name, &sum)], &folder, plainly).len(), errors);
        }
    }
}
