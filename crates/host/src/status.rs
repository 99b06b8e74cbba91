//! Where a job stands, as any machine can tell from its state folder.
//!
//! What is saved comes from the commit log alone. Everything else is a best guess.

mod liveness;
#[cfg(test)]
mod tests;

use std::{
    fmt, iter,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_io::fs;
use logstep_output::{self as output, Whereabouts::*};
use logstep_protocol::{
    message::record::{EpochRecord, ExcludedHost, Halt, Sealed},
    saved::progress::{GroupProgress, LongestRunning, Progress},
};
use logstep_state::{
    commit_log::CommitLog,
    groups,
    heartbeat::{Heartbeat, HeartbeatReader},
    relocation,
};
use logstep_store::{anchor::Anchor, log::Log};
use serde::Serialize;

use self::liveness::Life;
use crate::{epoch_log::EpochLog, messages::Ending, start::is_denied};

pub use crate::rate::Rate;
pub use logstep_state::groups::{Group, GroupState};

/// Where a job stands. `logstep status --json` prints these fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Status {
    /// In a word.
    pub state: State,
    /// Counts the views so far, so that it rises whenever the members change.
    pub epoch: u32,
    /// The nodes of that epoch, if it is running.
    pub live_nodes: usize,
    /// Their hosts.
    pub live_hosts: usize,
    /// The hosts that were started with that epoch's and are not in it, as a Slurm hostlist.
    pub lost_hosts: String,
    /// Those of them that are left out because something is wrong with them.
    pub excluded_hosts: Vec<ExcludedHost>,
    /// Phases in the commit log.
    pub saved_phases: u64,
    /// Tasks that will not be run again.
    pub saved_tasks: u64,
    /// Tasks that are finished, whether saved or not.
    pub done_tasks: u64,
    /// All tasks, or 0 until the job is planned.
    pub total_tasks: u64,
    /// What a running job's nodes are doing.
    pub activity: Option<String>,
    /// What has been running longest, if anything has for a second.
    pub longest_running: Option<LongestRunning>,
    /// What holds the job up.
    pub waiting_for: Option<String>,
    /// Why it failed.
    pub error: Option<String>,
    /// Where a complete job's output is.
    pub output: Option<PathBuf>,
    /// The job's named groups, if it has any.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub samples: Vec<Group>,
}

/// A job's state in a word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Some host is at work on it, or waiting to be.
    Running,
    /// It was stopped or killed. The same command goes on from what is saved.
    #[default]
    Stopped,
    /// It gave up. What is saved is kept.
    Failed,
    /// The output is in place.
    Complete,
}

/// What a job waits for that was killed between its seal and the rename.
const AWAITS_PUBLISHING: &str = "the same command, to put the output in place. The job is finished, so a change takes --overwrite";

/// What a job waits for whose disk or quota is full.
pub const ROOM: &str = "room on its storage, which is full";

/// Reads a few records, however long the log is. It takes up to three seconds to tell a job that
/// has just died from one that is out of this machine's reach.
pub fn read(state: &Path) -> Result<Status> {
    let before = LogTail::read(state)?;
    let life = liveness::find(state, &before);
    // Finding out takes time, in which the job may have begun or ended.
    let history = LogTail::read(state)?;
    let mut status = history.saved();
    let life =
        if status.epoch > before.saved().epoch { Life::Working { silence: None } } else { life };
    let anchor = Anchor::new(state);
    let locate = |sealed| output::locate(&anchor, sealed).map(|found| (sealed, found));
    let sealed = match (history.sealed.as_ref().map(locate).transpose(), &history.sealed) {
        // A colleague may be let into the state folder, and not into the output.
        (Err(error), Some(sealed))
            if is_denied(&error) && output::has_receipt(&anchor, sealed)? =>
        {
            (status.state, status.output) = (State::Complete, Some(sealed.output.clone()));
            return Ok(status);
        }
        (located, _) => located?,
    };
    match (sealed, &history.ending, life) {
        (Some((sealed, InPlace | Altered | Unclear)), _, life) => {
            // Users may delete the state folder of a job that is complete. A colleague, who may not, cannot see this.
            let old = output::unjudged_output(sealed)
                .or_else(|it| if is_denied(&it) { Ok(None) } else { Err(it) })?;
            match output::check_is_whole(&anchor, sealed).map(|()| old) {
                Ok(Some(old)) => {
                    let (state, who) = match life {
                        Life::Working { .. } => (State::Running, "the job"),
                        _ => (State::Stopped, "the same command"),
                    };
                    let task =
                        format!("{who}, to keep or delete the old output in {}", old.display());
                    (status.state, status.waiting_for) = (state, Some(task));
                }
                Ok(None) => {
                    (status.state, status.output) = (State::Complete, Some(sealed.output.clone()))
                }
                Err(error) => {
                    (status.state, status.error) = (State::Failed, Some(format!("{error:#}")))
                }
            }
        }
        (Some((sealed, Removed | Lost)), ..) => {
            status.state = State::Failed;
            let output = sealed.output.display();
            status.error = Some(format!(
                "its output {output} has been removed, or is out of this machine's sight"
            ));
        }
        (_, None | Some(Ending::Complete), Life::Working { silence }) => {
            history.describe_work(&mut status);
            status.waiting_for = silence.or(status.waiting_for);
        }
        (.., Life::Waiting { cause }) => {
            (status.state, status.waiting_for) = (State::Running, Some(cause));
        }
        (
            _,
            Some(Ending::Halted(
                Halt::Failed(cause) | Halt::BadReducer(cause) | Halt::BadTasks { cause, .. },
            )),
            _,
        ) => {
            (status.state, status.error) = (State::Failed, Some(cause.clone()));
        }
        (Some(_), ..) => status.waiting_for = Some(AWAITS_PUBLISHING.into()),
        _ => {}
    }
    status.samples = history.groups(state, status.state == State::Running).unwrap_or_default();
    Ok(status)
}

/// [`Status::lost_hosts`] alone, which needs no look at the hosts or the output.
pub(crate) fn lost_hosts(state: &Path) -> Result<String> {
    Ok(LogTail::read(state)?.saved().lost_hosts)
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, live_nodes, live_hosts, saved_tasks, total_tasks, .. } = self;
        let state = match self.state {
            State::Running => "running",
            State::Stopped => "stopped; run the same command to go on",
            State::Failed => "failed",
            State::Complete => "complete",
        };
        let saved = match self.epoch {
            0 => "nothing: the job has not been planned yet".to_owned(),
            _ if self.saved_phases == 0 => format!("{saved_tasks} of {total_tasks} tasks"),
            _ => format!("{saved_tasks} of {total_tasks} tasks, as of phase {}", self.saved_phases),
        };
        let unsaved = self.done_tasks.saturating_sub(*saved_tasks);
        let members = || format!("{live_nodes}, on {live_hosts} of the hosts, in view {epoch}");
        let rows = [
            ("state", Some(state.to_owned())),
            ("output", self.output.as_ref().map(|output| output.display().to_string())),
            ("saved", Some(saved)),
            ("unsaved", (unsaved > 0).then(|| format!("{unsaved} more done"))),
            ("nodes", (*live_nodes > 0).then(members)),
            ("lost hosts", Some(self.lost_hosts.clone())),
            ("doing", self.activity.clone()),
            ("longest", self.longest_running.as_ref().map(ToString::to_string)),
            ("waiting for", self.waiting_for.clone()),
            ("cause", self.error.clone()),
        ];
        let excluded =
            |it: &ExcludedHost| ("excluded", Some(format!("{}: {}", it.host, it.reason)));
        let samples =
            iter::once("samples").chain(iter::repeat("")).zip(groups::lines(&self.samples));
        rows.into_iter()
            .chain(self.excluded_hosts.iter().map(excluded))
            .chain(samples.map(|(name, line)| (name, Some(line))))
            .filter_map(|(name, value)| Some((name, value.filter(|value| !value.is_empty())?)))
            .try_for_each(|(name, value)| writeln!(f, "{name:<12} {value}"))
    }
}

/// The end of the log.
struct LogTail {
    opening: Option<EpochRecord>,
    ending: Option<Ending>,
    sealed: Option<Sealed>,
    saved: Progress,
    heartbeat: Option<Heartbeat>,
}

impl LogTail {
    fn read(state: &Path) -> Result<Self> {
        let unreadable = || format!("cannot read the state folder {}", state.display());
        fs::read_dir(state).with_context(unreadable)?;
        let heartbeat = HeartbeatReader::default().read(state).with_context(unreadable)?;
        let mut epoch_log = EpochLog::new(Log::open(state, "status"));
        epoch_log.look(heartbeat.as_ref())?;
        let state = &path::absolute(state)?.components().collect::<PathBuf>();
        let mut sealed = epoch_log.sealed().map(|sealed| relocation::seal_of(sealed, state, None));
        if let Some(own) = &sealed
            && output::is_withdrawn(&Anchor::new(state), own)?
        {
            epoch_log.void_seal();
            sealed = None;
        }
        let opened = epoch_log.opened();
        let saved = match &sealed {
            Some(sealed) => sealed.progress.clone(),
            None => CommitLog::open(state, "status").last_progress()?,
        };
        let opening = opened.map(|opened| EpochRecord::clone(&opened.opening));
        Ok(Self { opening, ending: epoch_log.log_status(None).ending, sealed, saved, heartbeat })
    }

    /// The status if nothing is running.
    fn saved(&self) -> Status {
        let Some(opening) = &self.opening else { return Status::default() };
        Status {
            epoch: opening.view.id().0,
            lost_hosts: opening.missing.clone(),
            excluded_hosts: opening.excluded.clone(),
            saved_phases: self.saved.saved_phases,
            saved_tasks: self.saved.saved_tasks,
            done_tasks: self.saved.saved_tasks,
            total_tasks: match opening.launch.tasks {
                0 => self.saved.total_tasks,
                planned => planned.max(self.saved.saved_tasks),
            },
            ..Status::default()
        }
    }

    /// There are none unless they have names. The rest of the status does not depend on them.
    fn groups(&self, state: &Path, is_running: bool) -> Option<Vec<Group>> {
        let launch = self.opening.as_ref()?.launch.id;
        let heartbeat = self.heartbeat.as_ref().filter(|it| is_running && it.launch == launch);
        let latest = heartbeat.and_then(|it| it.progress.as_ref()?.groups.as_deref());
        let saved = self.saved.groups.clone();
        let GroupProgress { begun, failed, .. } = latest.or(saved.as_deref())?.clone();
        let bad = match &self.ending {
            Some(Ending::Halted(Halt::BadTasks { tasks, .. })) => tasks.all.clone(),
            _ => Default::default(),
        };
        let progress = GroupProgress { begun, failed, ..*saved.unwrap_or_default() };
        groups::Warnings::read(state).ok()?.groups((state, launch), &progress, &bad).ok()
    }

    fn describe_work(&self, status: &mut Status) {
        let Some(EpochRecord { view, launch, .. }) = &self.opening else { return };
        status.state = State::Running;
        (status.live_nodes, status.live_hosts) = (view.node_count(), view.hosts.len());
        let Some(heartbeat) =
            self.heartbeat.as_ref().filter(|heartbeat| heartbeat.launch == launch.id)
        else {
            return;
        };
        status.waiting_for = heartbeat.waiting_for.clone();
        if let Some(progress) = &heartbeat.progress {
            status.done_tasks = status.done_tasks.max(progress.done_tasks);
            status.longest_running = progress.longest_running.clone();
            status.activity = Some(progress.activity.clone());
        }
    }
}
