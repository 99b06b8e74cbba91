//! Reading a saved file back before it is linked into the output.
//!
//! Hundreds of terabytes take longer to read than a large cluster goes without a failure. So the
//! reader of a file leaves a *bookmark* as it goes, and the next epoch's reader starts there. So does
//! the last check, for the files that it reads itself.
//!
//! A bookmark says: "after this file was given this date, its first bytes were read, and had this
//! sum". Any write changes the date, so the bookmark holds for as long as the file bears it. Whoever
//! goes on from a bookmark therefore leaves the date alone, and whoever sets a date starts from the
//! first byte. A bookmark that is lost, torn or late costs only time.
//!
//! A bit that flips on a disk changes no date. So a new launch reads the file again, and so does the same
//! launch after [`READING_LIFE`], as when the file was delivered days ago.
//! But launches may all be too short for the reading, so that second reading counts in
//! later ones, for a while (`PATIENCE`) that grows each time that it has proved too short.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use logstep_api::Trust;
use logstep_io::{
    fs, thread,
    time::{self, Instant},
};
use logstep_protocol::{
    budget::Budget,
    file_names::{is_linked, is_part},
};
use logstep_state::files::SCRATCH;
use logstep_store::{
    note::{self, Pace},
    run::{Error, Flaw, Folder, Reader},
    storage::refresh,
    sum::Sum,
};
use logstep_timing::{FOR_EVER, READING_LIFE};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// Is called as a large file is read, and fails if the reading is no longer wanted.
pub type Progress<'a> = &'a dyn Fn() -> Result<(), Error>;

/// The most bytes between two bookmarks. With storage at 100 GB/s, that makes 400 small writes a second.
const STEP_BYTES: u64 = 256 << 20;

/// The fewest. A file of no more is about as quick to read as a bookmark is to write, and has none
/// unless hosts keep being lost.
const LEAST_BYTES: u64 = 1 << 20;

/// What each of the threads that share a reading takes at a time.
const SHARE_BYTES: u64 = 8 << 20;

/// If a launch finds a reading too old, its own counts until it is so many times as old.
const PATIENCE: u32 = 10;

/// The bookmarks of a job, by the names that their files have in the output.
#[derive(Clone)]
pub struct Bookmarks {
    folder: PathBuf,
    step: u64,
    /// How many threads may read one file.
    threads: u64,
    /// See [`Self::with_small_files`].
    covers_small_files: bool,
    /// See [`Self::doubted`].
    vouches: bool,
    /// See [`Self::with_aliases`].
    aliases: BTreeMap<String, String>,
    /// See [`Self::for_folder`].
    staging: Option<PathBuf>,
}

/// One reading of a saved file.
pub struct Reading<'a> {
    pub folder: &'a Folder,
    pub file: &'a str,
    /// Its name in the output.
    pub name: &'a str,
    /// What it should hold.
    pub sum: Sum,
    /// The date that it is given, unless it has a bookmark.
    pub date: SystemTime,
    /// The id of the launch.
    pub launch: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bookmark {
    launch: u64,
    date: SystemTime,
    /// When its own launch stops going on from it, by the hosts' clocks. This also tells one reading from another.
    pub expiry: SystemTime,
    /// For how long after that date other launches go on from it.
    life: Duration,
    /// The first bytes of the file.
    pub read: Sum,
}

impl Bookmark {
    /// Whether it is at the end of a file that has this sum.
    pub fn has_read(&self, sum: Sum) -> bool {
        self.read == sum
    }
}

impl Bookmarks {
    /// Touches nothing.
    pub fn new(state: &Path) -> Self {
        Self {
            folder: state.join(SCRATCH).join("bookmarks"),
            step: STEP_BYTES,
            threads: 1,
            covers_small_files: false,
            vouches: true,
            aliases: BTreeMap::new(),
            staging: None,
        }
    }

    /// Those of copies that are delivered. Each has the name and the sum of its original.
    pub fn of_copies(self) -> Self {
        Self { folder: self.folder.with_file_name("bookmarks-of-copies"), ..self }
    }

    /// The same for files that have been renamed. `aliases` has the old name for each new one.
    pub fn with_aliases(self, aliases: BTreeMap<String, String>) -> Self {
        Self { aliases, ..self }
    }

    /// The same for a reader that dates no file once this `staging` folder is gone. A part keeps its saved name after
    /// it has been delivered, so the path by which it is dated leads through that folder.
    pub fn for_folder(self, staging: &Path) -> Self {
        Self { staging: Some(staging.to_owned()), ..self }
    }

    /// The same, but files of any size get one. Together, small files may take longer than an epoch lasts.
    pub fn with_small_files(self) -> Self {
        Self { covers_small_files: true, ..self }
    }

    /// The same, but they [vouch](Self::vouch_for) for no file.
    pub fn doubted(self) -> Self {
        Self { vouches: false, ..self }
    }

    /// The same for so many `readings` that share a node's threads and memory.
    pub fn shared_by(self, readings: usize, budget: Budget) -> Self {
        let threads = (budget.threads / readings.max(1)).min(budget.merge >> 20);
        Self { threads: threads.max(1) as u64, ..self }
    }

    /// Fails unless the file has its sum.
    pub fn read_back(&self, reading: &Reading, progress: Progress) -> Result<(), Error> {
        let &Reading { folder, file: saved, name, sum, .. } = reading;
        let file = folder.open(saved)?;
        file.distrust_cache();
        let mark = self.resume(reading, &file);
        let put = |mark| self.put(name, sum, mark, &folder.path_of(saved));
        let read = self.read_on(&file, 0..sum.bytes, mark, put, progress)?;
        if read != sum {
            // The fault may be this host's, so the next reader must not inherit what it saw.
            self.remove(name, sum);
            return Err(folder.damaged(saved, Flaw::WrongSum(0, sum)));
        }
        match file.size()? == sum.bytes {
            true => Ok(()),
            false => Err(folder.damaged(saved, Flaw::SizeIsNot(sum.bytes))),
        }
    }

    /// Where the reading of `file` goes on. If that is at its first byte, this dates the file.
    pub fn resume(
        &self,
        &Reading { folder, name, sum, date, launch, .. }: &Reading,
        file: &Reader,
    ) -> Bookmark {
        let is_unchanged =
            |it: &Bookmark| file.size_and_date().is_ok_and(|(_, date)| date == it.date);
        let life = match self.find(name, sum).filter(is_unchanged) {
            Some(mark) if mark.launch == launch && time::date() < mark.expiry => return mark,
            Some(mark) => match date.duration_since(mark.date) {
                Ok(age) if age < mark.life => return mark,
                // Dates are whole seconds.
                age => (age.unwrap_or_default() + Duration::from_secs(1)).saturating_mul(PATIENCE),
            },
            None => Duration::ZERO,
        };
        if self.covers(sum) {
            self.remove(name, sum);
        }
        // Date it first, so that any write after the reading shows. A file that is also another output's, or
        // has been delivered, must not change. It has an old date already.
        let own = file.size_and_date().map_or(date, |(_, own)| own);
        let was_dated =
            own < date && own.duration_since(UNIX_EPOCH).is_ok_and(|it| it.subsec_nanos() == 0);
        let is_shared = || fs::metadata(folder.path_of(file.name())).is_ok_and(|it| it.links > 1);
        let fresh = Bookmark {
            launch,
            date,
            expiry: time::date() + READING_LIFE,
            life,
            read: Sum::default(),
        };
        if is_linked(file.name()) || (is_part(file.name()) || was_dated) && is_shared() {
            return Bookmark { date: own, ..fresh };
        }
        let path = folder.path_of(file.name());
        let by_way_of = |staging: &PathBuf| {
            Some(staging.join("..").join(path.strip_prefix(staging.parent()?).ok()?))
        };
        let _ = fs::set_modified(self.staging.as_ref().and_then(by_way_of).unwrap_or(path), date);
        fresh
    }

    /// Notes that others are about to read a file, for which [`Self::resume`] gave `mark`. Later epochs then
    /// leave its date alone, so that what is read now counts for them.
    pub fn start(&self, &Reading { folder, file, name, sum, .. }: &Reading, mark: Bookmark) {
        self.put(name, sum, mark, &folder.path_of(file));
    }

    /// Notes that they have read all of it, and found its sum.
    pub fn finish(&self, reading: &Reading, mark: Bookmark) {
        self.start(reading, Bookmark { read: reading.sum, ..mark });
    }

    /// Notes that a file has been checked since it bore the `reading`'s date.
    pub fn note_checked(
        &self,
        reading @ &Reading { launch, date, sum, .. }: &Reading,
        trust: &Trust,
    ) {
        let expiry = time::date() + if trust.dates { FOR_EVER } else { READING_LIFE };
        self.finish(reading, Bookmark { launch, date, expiry, life: Duration::ZERO, read: sum });
    }

    /// Whether a file of this size always gets a bookmark.
    pub fn are_kept_for(&self, sum: Sum) -> bool {
        sum.bytes > self.least()
    }

    /// The sum of a stretch of the `file` at `path`, which later readers will know by the same `key`. It goes
    /// on from an earlier reading of that stretch, if the file still bears the date that it bore before that one.
    pub fn read_stretch(
        &self,
        key: &str,
        (path, file): (&Path, &Reader),
        stretch: Range<u64>,
        progress: Progress,
    ) -> Result<Sum, Error> {
        let ((bytes, date), key) = (file.size_and_date()?, format!("{key}@{stretch:?}"));
        let whole = Sum { bytes, crc: 0 };
        let fresh =
            Bookmark { launch: 0, date, expiry: date, life: Duration::ZERO, read: Sum::default() };
        let mark = self.find(&key, whole).filter(|it| it.date == date).unwrap_or(fresh);
        self.read_on(file, stretch, mark, |mark| self.put(&key, whole, mark, path), progress)
    }

    /// Reads what is left of a stretch, and gives the sum of all of it.
    fn read_on(
        &self,
        file: &Reader,
        stretch: Range<u64>,
        mut mark: Bookmark,
        put: impl Fn(Bookmark),
        progress: Progress,
    ) -> Result<Sum, Error> {
        let (began, mut pace, mut marked) = (Instant::now(), Pace::start(), mark.read.bytes);
        let (mut outcome, first) = (Ok(()), mark.read.bytes);
        while outcome.is_ok() && stretch.start + mark.read.bytes < stretch.end {
            if mark.read.bytes > marked && (pace.is_due() || mark.read.bytes - marked >= self.step)
            {
                put(mark);
                marked = mark.read.bytes;
            }
            let start = stretch.start + mark.read.bytes;
            // A second's worth at most, and a quarter of what has been read so far.
            let at_risk = (mark.read.bytes - first) / began.elapsed().as_secs().max(4);
            let next = self.read_some(file, start..stretch.end, at_risk, progress);
            outcome = next.map(|next| mark.read = mark.read.followed_by(next));
        }
        if mark.read.bytes > marked {
            put(mark);
        }
        outcome.map(|()| mark.read)
    }

    /// Reads the start of a `range`. Threads share that, as far as the bytes that a failure may cost allow.
    fn read_some(
        &self,
        file: &Reader,
        range: Range<u64>,
        at_risk: u64,
        progress: Progress,
    ) -> Result<Sum, Error> {
        let part = |start: u64, bytes| start..range.end.min(start + bytes);
        let count = self.threads.min(at_risk / SHARE_BYTES);
        if count < 2 {
            return file.stream(part(range.start, self.least()), |_| progress());
        }
        // A reading that is cancelled keeps all that it has read.
        progress()?;
        let starts = range.clone().step_by(SHARE_BYTES as usize).take(count as usize);
        let sums = thread::each(starts, |start| file.stream(part(start, SHARE_BYTES), |_| Ok(())));
        sums.into_iter().try_fold(Sum::default(), |all, next| Ok(all.followed_by(next?)))
    }

    fn covers(&self, sum: Sum) -> bool {
        self.covers_small_files || self.are_kept_for(sum)
    }

    fn least(&self) -> u64 {
        self.step.min(LEAST_BYTES)
    }

    /// Whether the file `name` was read to its end, and had this sum, since it was given this date.
    pub fn vouch_for(&self, name: &str, sum: Sum, date: SystemTime) -> bool {
        let mark = note::find::<Bookmark>(&self.path_of(name, sum));
        mark.is_some_and(|mark| self.vouches && (mark.read, mark.date) == (sum, date))
    }

    /// What [`Self::put_note`] has stored.
    pub fn find_note<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        note::find(&self.path_of_note(key))
    }

    /// Stores some other note of progress on `file`, which may be lost in the same ways.
    pub fn put_note(&self, key: &str, note: &impl Serialize, file: &Path) {
        note::put(&self.path_of_note(key), note, file);
    }

    /// Has a client forget which notes it has found missing.
    pub fn refresh(&self) {
        refresh(&self.folder);
    }

    fn find(&self, name: &str, sum: Sum) -> Option<Bookmark> {
        self.covers(sum).then(|| note::find(&self.path_of(name, sum)))?
    }

    fn put(&self, name: &str, sum: Sum, mark: Bookmark, file: &Path) {
        if self.covers(sum) {
            note::put(&self.path_of(name, sum), &mark, file);
        }
    }

    fn path_of_note(&self, key: &str) -> PathBuf {
        self.folder.join(format!("{:032x}", xxh3_128(key.as_bytes())))
    }

    /// Has the file `name` read from its first byte before it is next linked.
    pub fn remove(&self, name: &str, sum: Sum) {
        let _ = fs::remove_file(self.path_of(name, sum));
    }

    fn path_of(&self, name: &str, sum: Sum) -> PathBuf {
        let name = self.aliases.get(name).map_or(name, String::as_str);
        // They lie in 16 folders, since a client deletes only one file of a folder at a time.
        let hash = xxh3_64(name.as_bytes());
        self.folder.join(format!("{:x}/{hash:016x}-{:016x}", hash >> 60, sum.crc))
    }
}

#[cfg(test)]
mod tests {
    use std::{
        cell::Cell,
        sync::{Arc, atomic::Ordering::Relaxed},
    };

    use logstep_store::run::Traffic;

    use super::*;

    const TEXT: &[u8] = b"0123456789";

    struct Bench {
        dir: tempfile::TempDir,
        bookmarks: Bookmarks,
        epoch: Cell<u64>,
    }

    impl Bench {
        fn new() -> Self {
            let dir = tempfile::tempdir().unwrap();
            fs::write(dir.path().join("part"), TEXT).unwrap();
            let bookmarks = Bookmarks { step: 2, ..Bookmarks::new(dir.path()) };
            Self { dir, bookmarks, epoch: Cell::new(0) }
        }

        /// An epoch that ends during its read of this number. Gives the outcome, and the bytes read.
        fn read(&self, launch: u64, last_read: u32) -> (Result<(), Error>, u64) {
            let (traffic, reads) = (Arc::new(Traffic::default()), Cell::new(0));
            let folder = &Folder::new(self.dir.path(), traffic.clone());
            self.epoch.update(|it| it + 1);
            let (sum, date) = (Sum::of(TEXT), UNIX_EPOCH + Duration::from_secs(self.epoch.get()));
            let reading = Reading { folder, file: "part", name: "name", sum, date, launch };
            let progress = || {
                reads.update(|it| it + 1);
                if reads.get() == last_read { Err(Error::Cancelled) } else { Ok(()) }
            };
            (self.bookmarks.read_back(&reading, &progress), traffic.read.load(Relaxed))
        }

        fn is_vouched_for(&self) -> bool {
            let date = fs::metadata(self.dir.path().join("part")).unwrap().modified;
            self.bookmarks.vouch_for("name", Sum::of(TEXT), date)
        }
    }

    #[test]
    fn epochs_too_short_for_a_file_read_it_between_them() {
        let bench = Bench::new();
        for _ in 0..2 {
            assert!(matches!(bench.read(1, 3), (Err(Error::Cancelled), 6)));
            assert!(!bench.is_vouched_for());
        }
        assert!(matches!(bench.read(1, 3), (Ok(()), 2)));
        assert!(bench.is_vouched_for());
        assert!(matches!(bench.read(1, 3), (Ok(()), 0)));
        assert!(matches!(bench.read(2, u32::MAX), (Ok(()), 10)));
    }

    #[test]
    fn a_write_behind_a_bookmark_is_found() {
        for last_read in [3, u32::MAX] {
            let bench = Bench::new();
            let _ = bench.read(1, last_read);
            fs::write(bench.dir.path().join("part"), b"x123456789").unwrap();
            assert!(!bench.is_vouched_for());
            assert!(matches!(bench.read(1, 2), (Err(Error::Cancelled), 4)));
            assert!(matches!(bench.read(1, u32::MAX), (Err(Error::Damaged { .. }), 8)));
            assert!(!bench.is_vouched_for());
            assert!(matches!(bench.read(1, u32::MAX), (Err(Error::Damaged { .. }), 10)));
        }
    }

    #[test]
    fn a_file_of_a_few_megabytes_is_read_only_once_in_a_launch() {
        let (dir, traffic) = (tempfile::tempdir().unwrap(), Arc::new(Traffic::default()));
        let (folder, text) = (&Folder::new(dir.path(), traffic.clone()), vec![7; 5 << 20]);
        fs::write(dir.path().join("part"), &text).unwrap();
        for epoch in 1..4 {
            let (sum, date) = (Sum::of(&text), UNIX_EPOCH + Duration::from_secs(epoch));
            let reading = Reading { folder, file: "part", name: "name", sum, date, launch: 1 };
            Bookmarks::new(dir.path()).read_back(&reading, &|| Ok(())).unwrap();
        }
        assert_eq!(traffic.read.load(Relaxed), 5 << 20);
    }

    #[test]
    fn a_small_file_gets_a_bookmark_only_on_request_and_the_last_check_heeds_it() {
        let mut bench = Bench::new();
        let last_check = Bookmarks::new(bench.dir.path());
        let two_epochs = |bench: &Bench| [(); 2].map(|()| bench.read(1, u32::MAX).1);
        bench.bookmarks = last_check.clone();
        assert_eq!(two_epochs(&bench), [10, 10]);
        bench.bookmarks = last_check.clone().with_small_files();
        assert_eq!(two_epochs(&bench), [10, 0]);
        assert!(last_check.vouch_for("name", Sum::of(TEXT), UNIX_EPOCH + Duration::from_secs(3)));
        last_check.remove("name", Sum::of(TEXT));
        assert_eq!(two_epochs(&bench), [10, 0]);
        fs::write(bench.dir.path().join("part"), b"x123456789").unwrap();
        assert!(matches!(bench.read(1, u32::MAX).0, Err(Error::Damaged { .. })));
    }

    #[test]
    fn threads_that_share_a_large_file_read_each_byte_once_and_find_damage() {
        let (dir, traffic) = (tempfile::tempdir().unwrap(), Arc::new(Traffic::default()));
        let (folder, mut text) = (&Folder::new(dir.path(), traffic.clone()), vec![0; 93_000_000]);
        fastrand::Rng::with_seed(1).fill(&mut text);
        let (sum, bookmarks) =
            (Sum::of(&text), Bookmarks { threads: 4, ..Bookmarks::new(dir.path()) });
        let reading =
            Reading { folder, file: "part", name: "name", sum, date: UNIX_EPOCH, launch: 1 };
        fs::write(dir.path().join("part"), &text).unwrap();
        bookmarks.read_back(&reading, &|| Ok(())).unwrap();
        assert_eq!(traffic.read.load(Relaxed), sum.bytes);
        text[92_999_999] ^= 1;
        fs::write(dir.path().join("part"), &text).unwrap();
        assert!(matches!(bookmarks.read_back(&reading, &|| Ok(())), Err(Error::Damaged { .. })));
    }

    #[test]
    fn a_launch_reads_again_what_was_read_only_once_or_long_ago() {
        let bench = Bench::new();
        let read = |launch| bench.read(launch, u32::MAX).1;
        assert_eq!([read(1), read(2), read(3)], [10, 10, 0]);
        bench.epoch.update(|seconds| seconds + 100);
        assert_eq!([read(4), read(5)], [10, 0]);
    }

    #[test]
    fn so_does_the_launch_that_has_read_it() {
        let (bench, sum) = (Bench::new(), Sum::of(TEXT));
        let read = || bench.read(1, u32::MAX).1;
        assert_eq!([read(), read()], [10, 0]);
        let mark = bench.bookmarks.find("name", sum).unwrap();
        let old = Bookmark { expiry: mark.expiry - READING_LIFE, ..mark };
        bench.bookmarks.put("name", sum, old, bench.dir.path());
        assert_eq!([read(), read()], [10, 0]);
    }

    #[test]
    fn launches_too_short_for_a_file_read_it_between_them() {
        let bench = Bench::new();
        let is_read = (1..10).any(|launch| bench.read(launch, 3).0.is_ok());
        assert!(is_read, "each launch reads from the first byte");
    }

    #[test]
    fn a_damaged_bookmark_is_ignored() {
        let bench = Bench::new();
        let _ = bench.read(1, 3);
        let path = bench.bookmarks.path_of("name", Sum::of(TEXT));
        let mut bytes = fs::read(&path).unwrap();
        bytes[6] ^= 1;
        fs::write(path, bytes).unwrap();
        assert!(matches!(bench.read(1, u32::MAX), (Ok(()), 10)));
    }
}
