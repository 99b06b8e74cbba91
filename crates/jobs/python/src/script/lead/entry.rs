//! How a script that comes to a job finds its part: it joins a launch that is at work, waits for one, or leads.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Result, bail, ensure};
use logstep_engine::life::{self, Door, Life};
use logstep_io::{fs::if_present, process::machine_name, sync::Mutex};

use super::{Beat, Lead, Place, Role, Term, Waited, first_written};
use crate::script::records::{HeldFolder, date_of, is_read_only, read, replace};

/// How long a new launch watches an earlier one that may still be running, before it knocks.
const LOOK_FOR_LIFE: Duration = Duration::from_secs(2);

/// So many of a launch's scripts have a door, from the first on.
const DOORS: u64 = 64;

/// What a script has done above its `with` block.
pub struct Past<'a> {
    /// Whether a script of this launch is the driver already, of an earlier job or above the block.
    pub has_driver: bool,
    /// It must not wait for another script if it has begun files, since that one would go on with them.
    pub may_wait: bool,
    pub has_waited: bool,
    /// Names a file that it has emptied, removed or replaced, and that the scripts of a series have written.
    pub cleared_file_of: &'a dyn Fn(u64) -> Result<Option<String>>,
}

impl Lead {
    /// Joins the scripts that are at work on this run of the job, or else leads it. None means that it
    /// must wait for the same command, which is paused or takes no guests.
    pub fn enter(state: &Path, place: Place, run: u64, past: &Past) -> Result<Option<Self>> {
        let role = Mutex::new(Role { number: 0, term: Term::default(), leads: false });
        let (held, has_driver) = (HeldFolder::open(state)?, AtomicBool::new(false));
        let lead = Self { state: state.to_owned(), held, place, role, has_driver };
        let Some(role) = lead.find_role(run, past)? else { return Ok(None) };
        lead.has_driver.store(role.term.drives || past.has_driver, Ordering::Relaxed);
        *lead.role.lock() = role;
        if lead.place.launch.is_some() {
            let joined = lead.joined(&lead.role.lock().term);
            // Without it, a later launch's script may take itself for late, and do nothing.
            let _ = fs::create_dir_all(joined);
        }
        lead.open_door();
        Ok(Some(lead))
    }

    /// See [`HeldFolder::renew`].
    pub fn renew_folder(&self) -> std::io::Result<()> {
        self.held.renew(&self.state)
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
        let (step, mut doors) = (crate::latest_step(&self.state), Vec::new());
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
                    if !may_be_late && let Some(file) = (past.cleared_file_of)(term.series)? {
                        // A new series stops those scripts. Their step may still save more, so this one does no work.
                        let series = number + 1;
                        if !self.claim(series, &Term { run, series, ..Term::default() })? {
                            knocked_at = None;
                            continue;
                        }
                        bail!(
                            "the job in {} {account}, but this script has cleared its {file} above the \
                             `with` block, so both stop. Run the script again once the other has ended",
                            self.state.display()
                        );
                    }
                    // A guest of a silent lead would soon take its place.
                    let is_welcome = is_ours && life == Life::Running
                        || has_moved && term.launch.is_some() && term.run == run;
                    if may_be_late || is_welcome && !self.has_lost_driver(term)? {
                        return Ok(latest);
                    }
                    ensure!(
                        past.may_wait && (&term.command, term.run) == (&self.place.command, run),
                        "the job in {} {account}: wait for it, or stop it first",
                        self.state.display()
                    );
                    return Ok(None);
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
                    self.place.is_first || !past.has_driver,
                    "the first host has not begun this job, and may not have made its inputs: run \
                     the script again. If that host is only slow, give a longer start_wait"
                );
                let number = latest.map_or(1, |role| role.number + 1);
                let (command, machine) = (self.place.command.clone(), machine_name());
                let (launch, drives) = (launch.clone(), past.has_driver);
                let term = Term { launch, run, series: number, command, machine, drives };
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
        let heartbeat = crate::latest_step(&self.state).join("heartbeat");
        Ok((read(&self.file(term, "beat"))?, date_of(&heartbeat)))
    }

    fn goes_on_below_block(&self, term: u64) -> Result<bool> {
        let date = || date_of(&self.file(term, "beat"));
        let first = date();
        Ok(life::watch(&[], LOOK_FOR_LIFE, || Ok(date() != first))? == Life::Running)
    }

    fn joined(&self, term: &Term) -> PathBuf {
        self.file(term.series, &format!("joined/{}", self.place.rank))
    }
}
