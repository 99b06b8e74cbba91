//! Reading the inputs that are in doubt once, though several hosts review the same saved work.
//!
//! Each host cuts them into the same shares, and takes a share by making its note in the state folder. The note
//! then shows that the reading gets on, and at last whether the files still hold what they did. Only that answer is
//! taken from another host. A host that is told of a change reads the share itself, since work is discarded only
//! if two have found the same. A note that is lost or cannot be written costs only time.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::SystemTime,
};

use logstep_api::{FileStamp, Progress, Receipt, Settled, parallel, print_line, size::format_size};
use logstep_io::{
    fs::{self, File},
    sync::Mutex,
    thread,
    time::{self, Instant},
};
use logstep_protocol::saved::intake::Reading;
use logstep_state::JobSpec;
use logstep_store::{note, stuck::Patience};
use logstep_timing::{HICCUP, PROGRESS, ROUND, SILENCE};
use serde::{Deserialize, Serialize};

use super::{THREADS, audit::hash_of};

/// So many keep all threads of a few hosts busy.
const SHARES: u64 = 128;

/// A reading whose file has another stamp `now`, so that its `bytes` must be read again.
#[derive(Clone, Copy)]
pub struct Doubt {
    pub now: FileStamp,
    pub bytes: u64,
}

/// Such a reading, with its place among all.
type Doubted<'a> = (usize, &'a Reading, Doubt);

/// What some of them have come to, by their places.
type Answers = Vec<(usize, Settled)>;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Note {
    /// When its writer took the share.
    began: SystemTime,
    /// How much that has read.
    bytes: u64,
    /// Whether the files hold what they did, once it has read them all.
    stands: Option<bool>,
}

/// One host's pass over the shares.
struct Pass<'a> {
    spec: &'a JobSpec,
    /// Where the notes are, unless the host is alone.
    folder: Option<PathBuf>,
    progress: Progress<'a>,
    all_bytes: u64,
    settled_bytes: AtomicU64,
    /// When the user was last told, and how often.
    told: Mutex<(Instant, u32)>,
}

/// Settles those `readings` that have `doubts`, together with any other host that keeps its notes in the same
/// `place` of the state folder. What it leaves open is for the caller to read.
pub fn settle(
    spec: &JobSpec,
    place: &str,
    (readings, doubts): (&[Reading], &[Option<Doubt>]),
    progress: Progress,
) -> Vec<Option<Settled>> {
    let doubted = readings.iter().zip(doubts).enumerate();
    let doubted = Vec::from_iter(doubted.filter_map(|(at, (it, doubt))| Some((at, it, (*doubt)?))));
    let all_bytes: u64 = doubted.iter().map(|it| it.2.bytes).sum();
    let mut bytes = 0;
    let shares = Vec::from_iter(doubted.split_inclusive(|(.., doubt)| {
        bytes = if bytes > all_bytes / SHARES { 0 } else { bytes } + doubt.bytes;
        bytes > all_bytes / SHARES
    }));

    let has_company =
        !spec.options.dry_run && logstep_launcher::host_number(&spec.options).is_some();
    let folder = Some(spec.state.join(place).join("shares"))
        .filter(|it| has_company && !shares.is_empty() && make(it, &spec.state));
    let told = Mutex::new((Instant::now(), 0));
    let pass = Pass { spec, folder, progress, all_bytes, settled_bytes: 0.into(), told };
    let first = parallel::map_on(THREADS, &shares, |share| pass.settle(share, false));
    let taken = Vec::from_iter(shares.iter().zip(&first).filter(|it| it.1.is_none()));
    let second = parallel::map_on(THREADS, &taken, |(share, _)| pass.settle(share, true));

    let mut all = vec![None; readings.len()];
    for (at, settled) in first.into_iter().chain(second).flatten().flatten() {
        all[at] = Some(settled);
    }
    all
}

/// Makes the notes' `folder`, but no `state` folder that has been removed.
fn make(folder: &Path, state: &Path) -> bool {
    matches!(fs::try_exists(state), Ok(true)) && fs::create_dir_all(folder).is_ok()
}

impl Pass<'_> {
    /// Gives nothing if another host is at the `share`, unless it is to wait for that.
    fn settle(&self, share: &[Doubted], waits: bool) -> Option<Answers> {
        let Some(folder) = &self.folder else { return Some(self.read(share, None)) };
        let key = hash_of(&Vec::from_iter(
            share.iter().map(|(_, it, doubt)| (&it.file, it.receipt, doubt.now)),
        ));
        let (mut turn, mut last_change) = (0, (None, Instant::now()));
        loop {
            let path = folder.join(format!("{key:016x}-{turn}"));
            match File::create_new(&path) {
                Ok(_) => return Some(self.read(share, Some(&path))),
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                Err(_) => return Some(self.read(share, None)),
            }
            let found = note::find::<Note>(&path);
            if found != last_change.0 {
                last_change = (found, Instant::now());
            }
            // On some mounts an edit keeps a file's stamp, so what an earlier command has read says nothing.
            let is_outdated = found.is_some_and(|it| it.began < self.spec.begun);
            match found.and_then(|it| it.stands) {
                Some(_) if is_outdated => turn += u32::from(fs::remove_file(&path).is_err()),
                Some(true) => return Some(self.accept(share)),
                Some(false) => return Some(self.read(share, None)),
                None if is_outdated || last_change.1.elapsed() > SILENCE => {
                    (turn, last_change) = (turn + 1, (None, Instant::now()));
                }
                None if waits && (self.progress)(0).is_ok() => {
                    self.count(0);
                    thread::sleep(HICCUP);
                }
                None => return None,
            }
        }
    }

    /// Reads a `share`, and keeps its note at a `path`, if it has one. It stops at an error, which the caller will meet too.
    fn read(&self, share: &[Doubted], path: Option<&Path>) -> Answers {
        let state =
            Mutex::new((Note { began: time::date(), bytes: 0, stands: None }, Instant::now()));
        let put = |note: Note| {
            let Some((path, folder)) = path.map(Path::to_owned).zip(self.folder.clone()) else {
                return;
            };
            let _ = Patience::default().wait_for(move || {
                note::put(&path, &note, &folder);
                Ok(())
            });
        };
        let progress = |bytes| {
            let (note, noted) = &mut *state.lock();
            note.bytes += bytes;
            if noted.elapsed() >= ROUND {
                put(*note);
                *noted = Instant::now();
            }
            self.count(bytes);
            (self.progress)(bytes)
        };
        let trust = self.spec.options.trust();
        let settle = |&(at, Reading { file, receipt, .. }, _): &Doubted| {
            let settled = trust.settle_with(&self.spec.job.path_of(file), &[*receipt], &progress);
            Some((at, settled.ok()?))
        };
        let answers = Vec::from_iter(share.iter().map_while(settle));
        let stands = Some(answers.iter().cloned().eq(share.iter().map(renewed)));
        put(Note { stands, ..state.lock().0 });
        answers
    }

    /// Takes another host's word that a `share` is unchanged.
    fn accept(&self, share: &[Doubted]) -> Answers {
        self.count(share.iter().map(|it| it.2.bytes).sum());
        share.iter().map(renewed).collect()
    }

    /// Counts some `bytes` as settled, and now and then tells the user.
    fn count(&self, bytes: u64) {
        let settled = self.settled_bytes.fetch_add(bytes, Relaxed) + bytes;
        let (last, times) = &mut *self.told.lock();
        if !self.spec.options.quiet && last.elapsed() >= PROGRESS.after(*times) {
            (*last, *times) = (Instant::now(), *times + 1);
            let [settled, all] = [settled, self.all_bytes].map(format_size);
            print_line(&format!(
                "logstep: reading inputs that have been touched or copied, to see if they have changed: {settled} of {all}"
            ));
        }
    }
}

/// The answer for a reading whose file has not changed.
fn renewed(&(at, reading, Doubt { now, .. }): &Doubted) -> (usize, Settled) {
    (at, Settled::Stands(vec![Receipt { stamp: now, ..reading.receipt }]))
}
