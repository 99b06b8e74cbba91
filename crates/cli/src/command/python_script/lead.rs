//! Which of a job's scripts leads, and what it tells the others.
//!
//! Every host runs the whole script, but only the lead changes shared files. It leaves a note each
//! time that it reaches a step, the end of the `with` block, or its own end. The others pass no step
//! before its note is there. If the lead is lost, the first to claim the next term takes its place.
//!
//! Terms that go on from each other's notes form a series, which is named by its first term. A launch
//! starts a new one, since files may have changed. All of this is in the folder `lead`:
//!
//! ```text
//! terms/N             Term N. Like a note, it is written once.
//! unheard             A launch was out of reach when another took its place.
//! N/beat              Changes while the script of term N runs.
//! N/gone              That script has stopped leading.
//! SERIES/note-K       The series' note number K.
//! SERIES/company-K    Whether the others go on from that note, if it asks.
//! SERIES/failed       Why no script is to go on.
//! SERIES/doors/RANK   Where that script answers a knock, while it is in the `with` block.
//! SERIES/left         The lead has left the `with` block, and whether all was well.
//! SERIES/joined/RANK  Whoever has this rank from now on is of a later launch.
//! ```

use std::{
    fs,
    io::{self, ErrorKind},
    net::IpAddr,
    path::{Path, PathBuf},
    sync::OnceLock,
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, bail, ensure};
use logstep_engine::life::{self, Door, Life};
use logstep_io::{fs::if_present, process::machine_name, sync::Mutex};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::records::{HeldFolder, date_of, is_read_only, read, replace, write_once};

/// How often the lead shows life.
pub const BEAT: Duration = Duration::from_millis(250);

/// A lead that shows no life for so long is replaced.
pub const SILENCE: Duration = Duration::from_secs(10);

/// And so is one that is this slow to come back from a step which others have finished.
const STUCK: Duration = Duration::from_secs(30);

/// How long a new launch watches an earlier one that may still be running, before it knocks.
const LOOK_FOR_LIFE: Duration = Duration::from_secs(2);

/// So many of a launch's scripts have a door, from the first on.
const DOORS: u64 = 64;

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

/// What a script has done above its `with` block.
pub struct Past<'a> {
    /// It must not if it has left work to a first host, and that host never comes.
    pub may_lead: bool,
    /// It must not wait for another script if it has begun files, since that one would go on with them.
    pub may_wait: bool,
    pub has_waited: bool,
    /// Whether it has removed files that the job's tasks have made. A script that is running must then be
    /// kept from going on without them.
    pub has_undone_work: &'a dyn Fn() -> Result<bool>,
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
}

#[derive(Clone)]
struct Role {
    number: u64,
    term: Term,
    leads: bool,
}

impl Lead {
    /// Joins the scripts that are at work on this run of the job, or else leads it. None means that it
    /// must wait for the same command, which is paused or takes no guests.
    pub fn enter(state: &Path, place: Place, run: u64, past: &Past) -> Result<Option<Self>> {
        let role = Mutex::new(Role { number: 0, term: Term::default(), leads: false });
        let lead = Self { state: state.to_owned(), held: HeldFolder::open(state)?, place, role };
        let Some(role) = lead.find_role(run, past)? else { return Ok(None) };
        *lead.role.lock() = role;
        if lead.place.launch.is_some() {
            let joined = lead.joined(&lead.role.lock().term);
            // Without it, a later launch's script may take itself for late, and do nothing.
            let _ = fs::create_dir_all(joined);
        }
        lead.open_door();
        Ok(Some(lead))
    }

    /// Without it, this script seems dead to another launch while it is paused between steps.
    fn open_door(&self) {
        static DOOR: OnceLock<Option<Door>> = OnceLock::new();
        if let Some(file) = self.door_file() {
            _ = file.parent().map(fs::create_dir);
            _ = replace(&file, DOOR.get_or_init(|| Door::open(self.place.ip).ok()));
        }
    }

    pub fn shut_door(&self) {
        _ = self.door_file().map(fs::remove_file);
    }

    fn door_file(&self) -> Option<PathBuf> {
        let (series, rank) = (self.role.lock().term.series, self.place.rank);
        (rank < DOORS && !self.is_guest()).then(|| self.file(series, &format!("doors/{rank}")))
    }

    /// At the doors of a series' scripts, and of the hosts of its latest step.
    fn knock(&self, role @ Role { term, .. }: &Role) -> Result<Life> {
        let (step, mut doors) = (logstep_python::latest_step(&self.state), Vec::new());
        if step != self.state {
            doors = Door::of_last_launch(&step)?;
        }
        for entry in
            if_present(fs::read_dir(self.file(term.series, "doors")))?.into_iter().flatten()
        {
            doors.extend(read::<Door>(&entry?.path())?);
        }
        let life = life::knock(&doors)?;
        let is_elsewhere = !term.machine.is_empty() && term.machine != machine_name();
        let is_unheard = match doors.iter().all(|it| it.address.ip().is_loopback()) {
            true => is_elsewhere && !doors.is_empty() && life == Life::Shut,
            false => life == Life::Unreachable,
        };
        if is_unheard && self.place.is_first && !self.has_ended(role, &step)? {
            // It may be only paused. The same command may go on with its work, but none may discard that.
            first_written(&self.held.join("lead/unheard"), ())?;
        }
        Ok(life)
    }

    /// Whether a series' scripts have all said that they leave. Each takes its engine with it, so the
    /// hosts of the latest `step` then have nothing to wake.
    fn has_ended(&self, role: &Role, step: &Path) -> Result<bool> {
        let list = |name| if_present(fs::read_dir(self.file(role.term.series, name)));
        // Version 0.2.0 had no doors.
        let (Some(mut doors), Some(joined)) = (list("doors")?, list("joined")?) else {
            return Ok(false);
        };
        let ranks = joined.collect::<io::Result<Vec<_>>>()?;
        let has_door = |it: &fs::DirEntry| {
            it.file_name().to_string_lossy().parse().is_ok_and(|rank: u64| rank < DOORS)
        };
        // The hosts of an earlier series' step say nothing of the scripts that have no door.
        let dates = date_of(&step.join("log")).zip(date_of(&self.term_file(role.term.series)));
        let is_step_earlier = dates.is_some_and(|(step, series)| step < series);
        Ok(self.is_gone(role)?
            && doors.next().is_none()
            && (is_step_earlier || ranks.iter().all(has_door)))
    }

    fn find_role(&self, run: u64, past: &Past) -> Result<Option<Role>> {
        let launch = &self.place.launch;
        let first_seen = self.latest_term()?.map_or(0, |role| role.number);
        let (mut waited, mut last_signs, mut knocked_at) = (Waited::new(), None, None);
        loop {
            let mut patience = Duration::from_secs_f64(self.place.start_wait);
            if self.place.is_first {
                patience = Duration::ZERO;
            }
            let latest = self.latest_term()?;
            if let Some(role @ Role { number, term, .. }) = &latest {
                let has_left: Option<bool> = read(&self.file(term.series, "left"))?;
                let is_ours = launch.is_some() && (&term.launch, term.run) == (launch, run);
                let may_be_late = is_ours && !self.joined(term).try_exists()?;
                if is_ours && *number > first_seen || may_be_late && has_left == Some(true) {
                    return Ok(latest);
                }
                let is_over = has_left.is_some() || term.launch.is_none() && self.is_gone(role)?;
                let signs = self.signs_of_life(*number)?;
                let has_moved = last_signs.replace(signs.clone()).is_some_and(|last| last != signs);
                if past.has_waited && is_over && !is_ours && self.goes_on_below_block(*number)? {
                    return Ok(None);
                }
                let life = match (is_over, has_moved) {
                    (false, true) => Life::Running,
                    (false, false)
                        if waited.total >= LOOK_FOR_LIFE
                            && knocked_at.replace(*number) != Some(*number) =>
                    {
                        self.knock(role)?
                    }
                    _ => Life::Shut,
                };
                if let Some(account) = life.account() {
                    // A guest of a silent lead would soon take its place.
                    let is_welcome = may_be_late || is_ours && life == Life::Running;
                    if is_welcome || has_moved && term.launch.is_some() && term.run == run {
                        return Ok(latest);
                    }
                    if !(past.has_undone_work)()? {
                        ensure!(
                            past.may_wait
                                && (&term.command, term.run) == (&self.place.command, run),
                            "the job in {} {account}: wait for it, or stop it first",
                            self.state.display()
                        );
                        return Ok(None);
                    }
                    // A new series stops its scripts. Its step may still save more, so this one does no work.
                    let number = number + 1;
                    if !self.claim(number, &Term { run, series: number, ..Term::default() })? {
                        knocked_at = None;
                        continue;
                    }
                    bail!(
                        "the job in {} {account}, but this script has cleared some of its files above \
                         the `with` block, so both stop. Run the script again once the other has ended",
                        self.state.display()
                    );
                }
                patience = match (self.place.is_first, is_over) {
                    (true, false) => LOOK_FOR_LIFE,
                    (false, true) if may_be_late => LOOK_FOR_LIFE,
                    (false, false) => patience.max(LOOK_FOR_LIFE),
                    _ => patience,
                };
            }
            if waited.total >= patience {
                ensure!(
                    past.may_lead,
                    "the first host has not begun this job, and may not have made its inputs: run \
                     the script again. If that host is only slow, give a longer start_wait"
                );
                let number = latest.map_or(1, |role| role.number + 1);
                let (command, machine) = (self.place.command.clone(), machine_name());
                let term = Term { launch: launch.clone(), run, series: number, command, machine };
                match self.claim(number, &term) {
                    Ok(false) => waited = Waited::new(),
                    // A finished job's folder may be read-only. Then no script can do any work there.
                    Err(error) if !is_read_only(&error) => return Err(error.into()),
                    _ => return Ok(Some(Role { number, term, leads: true })),
                }
            }
            waited.sleep();
        }
    }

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

    /// Waits for a note. None means that this script leads, and that the note is its to leave.
    ///
    /// Unless this script `is_past_step`, only the lead can tell it that the step is over.
    pub fn await_note(
        &self,
        number: u64,
        is_past_step: bool,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Note>> {
        let (mut silent, mut stuck, mut last) = (Waited::new(), Duration::ZERO, None);
        let mut waited = Waited::new();
        while is_wanted() {
            let role = self.role.lock().clone();
            self.check_has_not_failed()?;
            if let Some(note) = read(&self.note(&role.term, number))? {
                return Ok(Some(note));
            }
            if self.heed_later_term()? {
                (silent, stuck) = (Waited::new(), Duration::ZERO);
                continue;
            }
            if role.leads {
                return Ok(None);
            }
            let beat: Option<Beat> = read(&self.file(role.number, "beat"))?;
            let is_behind = beat.as_ref().is_some_and(|it| {
                it.busy_with.is_some_and(|it| it < number) && (is_past_step || it.has_engine_ended)
            });
            ensure!(beat.is_some() || !self.is_removed(), "{} is gone", self.state.display());
            let life = (beat, date_of(&self.file(role.number, "beat")));
            if last.as_ref() != Some(&life) {
                (silent, last) = (Waited::new(), Some(life));
            }
            let is_lost = silent.total > SILENCE || stuck > STUCK || self.is_gone(&role)?;
            if is_lost && self.claim(role.number + 1, &role.term)? {
                *self.role.lock() = Role { number: role.number + 1, leads: true, ..role };
                self.beat(&Beat::default());
                continue;
            }
            let slept = waited.sleep();
            silent.total += slept;
            stuck = if is_behind { stuck + slept } else { Duration::ZERO };
        }
        bail!("the script has ended")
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

    /// Ends all scripts of the series, for a cause that each new lead would meet again.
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

    /// Lets another script take over at once. Without this, it waits for the silence.
    pub fn resign(&self) {
        let role = self.role.lock().clone();
        if role.leads {
            // One that is alone goes on with its ledger.
            self.role.lock().leads = role.term.launch.is_none();
            let _ = write_once(&self.file(role.number, "gone"), &());
        }
    }

    /// A lead that cannot write is replaced.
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

    fn latest_term(&self) -> Result<Option<Role>> {
        let entries = match fs::read_dir(self.held.join("lead/terms")) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let numbers = entries.iter().filter_map(|it| it.file_name().to_str()?.parse::<u64>().ok());
        let Some(number) = numbers.max() else { return Ok(None) };
        // A crash of storage may have left it empty.
        let lost = Term { series: number, ..Term::default() };
        let term = read(&self.term_file(number))?.unwrap_or(lost);
        Ok(Some(Role { number, term, leads: false }))
    }

    /// The others go on with a step whose lead is lost, so that step's heartbeat counts too.
    fn signs_of_life(&self, term: u64) -> Result<(Option<Beat>, Option<SystemTime>)> {
        let heartbeat = logstep_python::latest_step(&self.state).join("heartbeat");
        Ok((read(&self.file(term, "beat"))?, date_of(&heartbeat)))
    }

    fn goes_on_below_block(&self, term: u64) -> Result<bool> {
        let date = || date_of(&self.file(term, "beat"));
        let first = date();
        Ok(life::watch(&[], LOOK_FOR_LIFE, || Ok(date() != first))? == Life::Running)
    }

    fn is_gone(&self, role: &Role) -> Result<bool> {
        Ok(read::<()>(&self.file(role.number, "gone"))?.is_some())
    }

    fn joined(&self, term: &Term) -> PathBuf {
        self.file(term.series, &format!("joined/{}", self.place.rank))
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
