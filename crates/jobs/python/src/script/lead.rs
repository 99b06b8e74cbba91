//! Which of a job's scripts leads, and what it tells the others.
//!
//! Every host runs the whole script. The lead judges the saved steps, and leaves a note each time that it
//! reaches a step, the end of the `with` block, or its own end. The others pass no step before its note is there.
//!
//! Once any script changes a shared file, or asks whether it is the first host, the lead becomes the *driver*.
//! Only the driver changes such files, so it is never replaced: if it is lost, the launch stops. Until then all
//! scripts have done the same, and the first to claim the next term takes a lost lead's place. One record, the
//! term's [`Fate`], decides between the two.
//!
//! Terms that go on from each other's notes form a series, which is named by its first term. A launch
//! starts a new one, since files may have changed. All of this is in the folder `lead`:
//!
//! ```text
//! terms/N             Term N. Like a note, it is written once.
//! unheard             A launch was out of reach when another took its place.
//! N/beat              Changes while the script of term N runs.
//! N/fate              Whether that script is the driver, or is to be replaced.
//! N/gone              That script has stopped leading.
//! SERIES/note-K       The series' note number K.
//! SERIES/company-K    Whether the others go on from that note, if it asks.
//! SERIES/failed       Why no script is to go on.
//! SERIES/lost         Its driver has been given up.
//! SERIES/doors/RANK   Where that script answers a knock, while it is in the `with` block.
//! SERIES/left         The lead has left the `with` block, and whether all was well.
//! SERIES/joined/RANK  Whoever has this rank from now on is of a later launch.
//! ```

mod entry;

use std::{
    fs, io,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, bail, ensure};
use logstep_io::sync::Mutex;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::entry::Past;
use super::records::{HeldFolder, date_of, is_read_only, read, replace, write_once};

/// How often the lead shows life.
pub const BEAT: Duration = Duration::from_millis(250);

/// A lead that shows no life for so long is lost.
pub const SILENCE: Duration = Duration::from_secs(10);

/// And so is one that is this slow to come back from a step which others have finished.
const STUCK: Duration = Duration::from_secs(30);

/// Where a script runs, among all that were started together.
#[derive(Clone, Deserialize)]
pub struct Place {
    /// The same for all of them. None for one that was started alone.
    pub launch: Option<String>,
    /// A digest of its code and its arguments, without the options of its job.
    pub command: String,
    pub rank: u64,
    pub ip: IpAddr,
    pub is_first: bool,
    /// In seconds.
    pub start_wait: f64,
}

/// The launch has to stop. The same command resumes the job.
#[derive(Debug, thiserror::Error)]
#[error("the first host's script is lost, and no other may do its work")]
pub struct DriverLost;

/// What becomes of a term's script.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Fate {
    Drives,
    IsReplaced,
}

/// Version 0.2.0 wrote only the first three fields.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Term {
    launch: Option<String>,
    run: u64,
    series: u64,
    command: String,
    /// Where the series began.
    machine: String,
    /// Its script has been the driver from the start.
    drives: bool,
}

/// What the lead has come to.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reached {
    /// With what its script has to say of that.
    Step(serde_json::Value),
    /// That of the `with` block, and then that of the script.
    End,
    NextJob,
    /// An error of the script's own, which would have ended the job on one machine too.
    Failure(String),
    /// Likewise, by `sys.exit` with this status.
    Exit(u8),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Note {
    pub reached: Reached,
    /// Whether the lead has changed shared files, at which the others' scripts may have stopped.
    pub asks: bool,
}

/// The first answer to a note that asks. It holds for all.
#[derive(Serialize, Deserialize)]
pub enum Company {
    Together,
    /// The others stand by, since they would have changed this path.
    Alone(String),
    /// The lead has waited in vain.
    Unheard,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Beat {
    pub count: u64,
    /// The note of the step that the script is in, if it is in one.
    pub busy_with: Option<u64>,
    /// Version 0.2.0 did not say.
    #[serde(default)]
    pub has_engine_ended: bool,
}

/// One script's part in one job.
pub struct Lead {
    state: PathBuf,
    held: HeldFolder,
    place: Place,
    role: Mutex<Role>,
    /// Whether the lead is known to be the driver.
    has_driver: AtomicBool,
}

#[derive(Clone)]
struct Role {
    number: u64,
    term: Term,
    leads: bool,
}

impl Lead {
    pub fn leads(&self) -> bool {
        self.role.lock().leads
    }

    /// Whether other scripts may be at work on the job.
    pub fn has_others(&self) -> bool {
        self.role.lock().term.launch.is_some()
    }

    /// Whether this script follows those of another launch, which may be for another command.
    pub fn is_guest(&self) -> bool {
        self.role.lock().term.launch != self.place.launch
    }

    /// Tells this script's term from all others.
    pub fn term(&self) -> u64 {
        self.role.lock().number
    }

    /// Whether the lead is the driver.
    pub fn has_driver(&self) -> Result<bool> {
        let Role { number, term, .. } = self.role.lock().clone();
        if term.launch.is_some() && !self.has_driver.load(Ordering::Relaxed) {
            let drives = read(&self.file(number, "fate"))? == Some(Fate::Drives);
            self.has_driver.fetch_or(drives, Ordering::Relaxed);
        }
        Ok(self.has_driver.load(Ordering::Relaxed))
    }

    /// Makes the lead the driver, and says whether that is this script. A follower first waits for a sign of
    /// life, such as the `next_note`, and takes the place of a lead that is lost.
    pub fn settle_driver(&self, next_note: u64, is_wanted: impl Fn() -> bool) -> Result<bool> {
        let mut vigil = Vigil::new();
        while is_wanted() {
            if self.heed_later_term()? {
                vigil = Vigil::new();
                continue;
            }
            let role = self.role.lock().clone();
            if role.leads {
                self.check_is_not_lost()?;
            }
            // The script may remove the state folder once it has left the job.
            if role.term.launch.is_none() || self.has_driver()? || self.is_removed() {
                return Ok(role.leads);
            }
            let shows_life = role.leads
                || vigil.has_seen_life
                || read::<Note>(&self.note(&role.term, next_note))?.is_some();
            if shows_life && self.decide_fate(&role, Fate::Drives)? == Fate::Drives {
                return Ok(role.leads);
            }
            if self.is_lost(&role, &mut vigil, |_| false)? || shows_life {
                self.take_over(&role)?;
            }
        }
        bail!("the script has ended")
    }

    /// Waits for a note. None means that this script leads, and that the note is its to leave.
    ///
    /// Unless this script `is_past_step`, only the lead can tell it that the step is over. Unless it `may_lead`,
    /// it leaves a lost lead's place to others.
    pub fn await_note(
        &self,
        number: u64,
        is_past_step: bool,
        may_lead: bool,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Note>> {
        let mut vigil = Vigil::new();
        while is_wanted() {
            let role = self.role.lock().clone();
            self.check_has_not_failed()?;
            let note = || read(&self.note(&role.term, number));
            if let Some(note) = note()? {
                return Ok(Some(note));
            }
            if self.heed_later_term()? {
                vigil = Vigil::new();
                continue;
            }
            self.check_is_not_lost()?;
            if role.leads {
                return Ok(None);
            }
            let is_behind = |it: &Beat| {
                it.busy_with.is_some_and(|it| it < number) && (is_past_step || it.has_engine_ended)
            };
            // A lead may leave its last note, and go, between two looks.
            if !self.is_lost(&role, &mut vigil, is_behind)? || note()?.is_some() {
                continue;
            }
            if may_lead && self.take_over(&role)? {
                continue;
            }
            if self.has_driver()? {
                first_written(&self.file(role.term.series, "lost"), ())?;
                bail!(DriverLost);
            }
            ensure!(vigil.silent <= 2 * SILENCE, DriverLost);
        }
        bail!("the script has ended")
    }

    /// Looks at the lead once more, a little later. It is stuck for as long as its beat `is_behind`.
    fn is_lost(
        &self,
        role: &Role,
        vigil: &mut Vigil,
        is_behind: impl Fn(&Beat) -> bool,
    ) -> Result<bool> {
        let slept = vigil.waited.sleep();
        let beat: Option<Beat> = read(&self.file(role.number, "beat"))?;
        ensure!(beat.is_some() || !self.is_removed(), "{} is gone", self.state.display());
        let is_behind = beat.as_ref().is_some_and(is_behind);
        vigil.stuck = if is_behind { vigil.stuck + slept } else { Duration::ZERO };
        let life = (beat, date_of(&self.file(role.number, "beat")));
        match vigil.last.replace(life.clone()) {
            Some(last) if last != life => {
                (vigil.silent, vigil.has_seen_life) = (Duration::ZERO, true)
            }
            _ => vigil.silent += slept,
        }
        Ok(vigil.silent > SILENCE || vigil.stuck > STUCK || self.is_gone(role)?)
    }

    /// Claims the next term, unless the lead is the driver. Says whether any script has that term now.
    fn take_over(&self, role: &Role) -> Result<bool> {
        if self.has_driver()? || self.decide_fate(role, Fate::IsReplaced)? == Fate::Drives {
            return Ok(false);
        }
        if self.claim(role.number + 1, &role.term)? {
            *self.role.lock() = Role { number: role.number + 1, leads: true, ..role.clone() };
            self.beat(&Beat::default());
        }
        Ok(true)
    }

    /// Returns the fate that counts, which is the first that any script has wished for.
    fn decide_fate(&self, role: &Role, wish: Fate) -> Result<Fate> {
        let fate = first_written(&self.file(role.number, "fate"), wish)?;
        self.has_driver.fetch_or(fate == Fate::Drives, Ordering::Relaxed);
        Ok(fate)
    }

    /// A driver that wakes from a pause stops too, since the others have left.
    fn check_is_not_lost(&self) -> Result<()> {
        let term = self.role.lock().term.clone();
        ensure!(!self.has_lost_driver(&term)?, DriverLost);
        Ok(())
    }

    fn has_lost_driver(&self, term: &Term) -> Result<bool> {
        Ok(term.launch.is_some() && read::<()>(&self.file(term.series, "lost"))?.is_some())
    }

    /// Follows the next term, if there is one. Fails if that is another command's.
    pub fn heed_later_term(&self) -> Result<bool> {
        let ours = self.role.lock().clone();
        let number = ours.number + 1;
        let Some(term) = read::<Term>(&self.term_file(number))? else { return Ok(false) };
        ensure!(
            term.series == ours.term.series
                || term.launch.is_some() && term.launch == ours.term.launch,
            "another script has taken over the job in {}, since this one showed no life",
            self.state.display()
        );
        // Those that have gone on to the job's next run have left this one's notes behind.
        let term = if term.run == ours.term.run { term } else { ours.term };
        *self.role.lock() = Role { number, term, leads: false };
        Ok(true)
    }

    /// Returns the note that counts, which is another's if this script has been replaced meanwhile.
    pub fn leave_note(&self, number: u64, note: Note) -> Result<Note> {
        let term = self.role.lock().term.clone();
        let path = self.note(&term, number);
        // Nobody follows a script that was started alone.
        if term.launch.is_none() {
            return Ok(note);
        }
        first_written(&path, note)
    }

    /// Gives this script's `answer` to a note, unless another's comes within the `patience`.
    pub fn company(&self, note: u64, answer: Company, patience: Duration) -> Result<Company> {
        let path = self.file(self.role.lock().term.series, &format!("company-{note}"));
        let mut waited = Waited::new();
        loop {
            self.check_has_not_failed()?;
            if let Some(first) = read(&path)? {
                return Ok(first);
            }
            if waited.total >= patience {
                return first_written(&path, answer);
            }
            waited.sleep();
        }
    }

    /// Ends all scripts of the series, for a cause that any launch would meet again.
    pub fn fail_all(&self, message: &str) {
        _ = write_once(&self.file(self.role.lock().term.series, "failed"), &message);
        self.mark_left(false);
    }

    pub fn check_has_not_failed(&self) -> Result<()> {
        let term = self.role.lock().term.clone();
        let failed = term.launch.map(|_| read::<String>(&self.file(term.series, "failed")));
        failed.transpose()?.flatten().map_or(Ok(()), |message| bail!(message))
    }

    /// As the lead leaves the `with` block. Without this, the next launch looks for life first.
    pub fn mark_left(&self, is_well: bool) {
        let series = self.role.lock().term.series;
        let _ = write_once(&self.file(series, "left"), &is_well);
        if self.has_others() {
            self.beat(&Beat::default());
        }
    }

    /// Tells the others at once that this lead is lost. Without this, they wait for the silence.
    pub fn resign(&self) {
        let role = self.role.lock().clone();
        if role.leads {
            // One that is alone may go on to change files.
            self.role.lock().leads = role.term.launch.is_none();
            let _ = write_once(&self.file(role.number, "gone"), &());
        }
    }

    /// A lead that cannot write is lost.
    pub fn beat(&self, beat: &Beat) {
        let role = self.role.lock().clone();
        if role.leads {
            let _ = replace(&self.file(role.number, "beat"), beat);
        }
    }

    /// As [`Self::beat`], past the `with` block. It makes no file, since the script may be removing the
    /// state folder.
    pub fn beat_in_place(&self) {
        let (role, now) = (self.role.lock().clone(), Timespec { tv_sec: 0, tv_nsec: UTIME_NOW });
        let dates = Timestamps { last_access: now, last_modification: now };
        if role.leads {
            _ = utimensat(CWD, self.file(role.number, "beat"), &dates, AtFlags::empty());
        }
    }

    /// Whether the script has removed the state folder, as it may once it has left the job.
    pub fn is_removed(&self) -> bool {
        read::<Term>(&self.term_file(self.term())).is_ok_and(|term| term.is_none())
    }

    fn claim(&self, number: u64, term: &Term) -> io::Result<bool> {
        let folder = self.held.join("lead");
        for folder in [&folder, &folder.join("terms"), &folder.join(number.to_string())] {
            fs::create_dir(folder)
                .or_else(|it| if folder.try_exists()? { Ok(()) } else { Err(it) })?;
        }
        write_once(&self.term_file(number), term)
    }

    fn is_gone(&self, role: &Role) -> Result<bool> {
        Ok(read::<()>(&self.file(role.number, "gone"))?.is_some())
    }

    fn note(&self, term: &Term, number: u64) -> PathBuf {
        self.file(term.series, &format!("note-{number}"))
    }

    fn term_file(&self, number: u64) -> PathBuf {
        self.held.join(&format!("lead/terms/{number}"))
    }

    fn file(&self, term: u64, name: &str) -> PathBuf {
        self.held.join(&format!("lead/{term}/{name}"))
    }
}

/// The record that counts, once this script has tried to leave its own.
fn first_written<T: Serialize + DeserializeOwned>(path: &Path, own: T) -> Result<T> {
    match write_once(path, &own) {
        Ok(false) => Ok(read(path)?.unwrap_or(own)),
        Err(error) if !is_read_only(&error) => Err(error.into()),
        _ => Ok(own),
    }
}

/// What a follower has seen of the lead while it has waited for that.
struct Vigil {
    waited: Waited,
    /// The beat, and its date.
    last: Option<(Option<Beat>, Option<SystemTime>)>,
    has_seen_life: bool,
    silent: Duration,
    stuck: Duration,
}

impl Vigil {
    fn new() -> Self {
        let (last, has_seen_life, silent, stuck) = Default::default();
        Self { waited: Waited::new(), last, has_seen_life, silent, stuck }
    }
}

/// Time spent in looking again and again. Thousands of hosts may do that, so each looks ever less often.
struct Waited {
    total: Duration,
    looked: Instant,
}

impl Waited {
    const LONGEST_PAUSE: Duration = Duration::from_millis(500);

    fn new() -> Self {
        Self { total: Duration::ZERO, looked: Instant::now() }
    }

    /// Returns the time that it counts. This host's own pause says nothing of another host.
    fn sleep(&mut self) -> Duration {
        thread::sleep((Duration::from_millis(5) + self.total / 4).min(Self::LONGEST_PAUSE));
        let passed = self.looked.elapsed().min(2 * Self::LONGEST_PAUSE);
        (self.total, self.looked) = (self.total + passed, Instant::now());
        passed
    }
}
