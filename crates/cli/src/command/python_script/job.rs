//! One `with logstep.Job(...)` of the script: how far it has come, and whether its saved steps hold.

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Change, Trust};
use logstep_engine::used::finished;
use logstep_io::sync::{Mutex, MutexGuard};
use logstep_watch::Folders;
use serde::Serialize;

use super::{
    lead::{Lead, Note, Reached},
    ledger::{Ledger, Moment},
    records::HeldFolder,
};

const PATHS_NAMED: usize = 5;

pub struct Job {
    state: PathBuf,
    output: PathBuf,
    own_folders: [PathBuf; 2],
    working: PathBuf,
    folders: Folders,
    /// None within another job's block.
    pub lead: Option<Lead>,
    progress: Mutex<Progress>,
    ledger: Mutex<Ledger>,
    /// The ledger lies in it.
    _held: HeldFolder,
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The latest step that the script has come to.
    pub step: u64,
    /// The number of the lead's latest note that the script has gone past.
    pub note: u64,
    /// It is past the `with` block.
    pub has_left: bool,
    /// It has gone on to another job, or exits.
    pub has_ended: bool,
}

/// What the script has done to a path in this launch.
#[derive(Clone, Copy)]
pub struct Changed {
    /// The most of it.
    pub how: Change,
    /// Whether anything was there before, other than an empty file.
    pub had_data: bool,
    /// The size of the file that was there before.
    pub bytes_before: Option<u64>,
}

impl Changed {
    /// Whether the script has only opened the file for writing, as `touch` does.
    pub fn has_left_alone(self, path: &Path) -> bool {
        let has_size = |bytes| path.metadata().is_ok_and(|it| it.len() == bytes);
        self.how < Change::Write && self.bytes_before.is_some_and(has_size)
    }
}

/// How the paths that a saved step has used compare. It has the first few of each kind.
#[derive(Serialize)]
pub struct Findings {
    changed: Vec<String>,
    /// By a later step, or by the script after this one.
    rewritten: Vec<String>,
    /// Whether the step's tasks have changed any path.
    has_written: bool,
}

impl Job {
    pub fn new(
        state: PathBuf,
        output: PathBuf,
        working: PathBuf,
        run: u64,
        ignored: &[PathBuf],
    ) -> Result<Self> {
        let folders = Folders::new(ignored)?.sharing(&working);
        let held = HeldFolder::open(&state)?;
        let ledger = Mutex::new(Ledger::new(held.join("changes"), run, working.clone()));
        let (progress, own_folders) = (Mutex::default(), [real(&state), real(&output)]);
        Ok(Self {
            state,
            output,
            own_folders,
            working,
            folders,
            lead: None,
            progress,
            ledger,
            _held: held,
        })
    }

    pub fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock()
    }

    /// Waits for the lead's next note. None means that this script leads.
    pub fn await_next_note(&self, is_wanted: impl Fn() -> bool) -> Result<Option<Note>> {
        let (Some(lead), Progress { note, has_left, .. }) = (&self.lead, *self.progress()) else {
            return Ok(None);
        };
        let led_before = lead.leads();
        let next = lead.await_note(note + 1, is_wanted)?;
        if has_left && !led_before && lead.leads() {
            // Only the lead marks the end of the block, and slower scripts may be waiting for that.
            lead.leave_note(note, Note { reached: Reached::End, changed: BTreeSet::new() })?;
            lead.mark_left(true);
        }
        Ok(next)
    }

    /// `term` is that of this script, if it leads. A step `is_new` unless its saved result is to stay.
    pub fn begin_step(&self, term: Option<u64>, step: u64, is_new: bool) -> Result<()> {
        self.progress().step = step;
        term.filter(|_| is_new).map_or(Ok(()), |term| self.ledger.lock().begin_step(term, step))
    }

    pub fn settle_step(&self, term: u64, step: u64, changed: Vec<PathBuf>) -> Result<()> {
        self.ledger.lock().settle_step(term, step, changed)
    }

    /// Before the lead's script changes a path.
    pub fn note_change(&self, term: u64, path: &Path, change: Change) {
        let step = self.progress().step;
        if step > 0 {
            self.ledger.lock().note(term, Moment { step, is_after: true }, path, change);
        }
    }

    pub fn settle_script(&self, term: u64) {
        self.ledger.lock().settle_script(term);
    }

    /// The tasks' inputs lie in `places`. `scripts_own` are the paths that the script has changed in this launch.
    pub fn compare(
        &self,
        step: u64,
        working: &Path,
        trust: &Trust,
        places: &[PathBuf],
        scripts_own: &HashMap<PathBuf, Changed>,
    ) -> Result<Findings> {
        let folders = places.iter().fold(self.folders.clone(), |all, it| all.sharing(it));
        let (ledger, rewritten) = (self.loaded_ledger()?, Mutex::new(BTreeSet::new()));
        let is_own = |path: &Path| {
            let is_own = ledger.explains(&real(path), Moment { step, is_after: true });
            let mut rewritten = rewritten.lock();
            if is_own && rewritten.len() < PATHS_NAMED {
                rewritten.insert(path.to_owned());
            }
            is_own || !folders.shares(path) || self.is_output(path)
        };
        let state = self.state_of(step);
        let changed = finished::changed_since(&state, working, trust, &is_own)?;
        let changed = changed.unwrap_or(vec![state]);
        let put_back = ledger.put_back_after(step);
        let put_back = put_back.filter(|it| !scripts_own.contains_key(*it) && !trust.assumes(it));
        let name =
            |path: &PathBuf| path.strip_prefix(working).unwrap_or(path).display().to_string();
        let mut rewritten = rewritten.into_inner();
        let written = self.changed_by(step)?;
        let is_rewritten = |it: &&PathBuf| ledger.has_changed(it, Moment { step, is_after: true });
        rewritten.extend(written.iter().filter(is_rewritten).take(PATHS_NAMED).cloned());
        let findings = Findings {
            changed: changed.iter().chain(put_back).take(PATHS_NAMED).map(name).collect(),
            rewritten: rewritten.iter().map(name).collect(),
            has_written: !written.is_empty(),
        };
        Ok(findings)
    }

    /// The first path that a step's tasks have changed, and that the script has since removed or begun
    /// anew on its way to that step. Saved tasks will not put their part there again.
    pub fn undone(
        &self,
        step: u64,
        trust: &Trust,
        scripts_own: &HashMap<PathBuf, Changed>,
    ) -> Result<Option<PathBuf>> {
        if scripts_own.values().all(|it| it.how < Change::Write) {
            return Ok(None);
        }
        let ledger = self.loaded_ledger()?;
        let is_undone = |path: &PathBuf| {
            let changes = path.ancestors().filter_map(|it| scripts_own.get(it));
            let destroys = changes.filter(|it| it.had_data).any(|it| it.how >= Change::Write);
            // It may have gone in or after the step anyway.
            destroys && !ledger.has_removed(path, Moment::of_step(step)) && !trust.assumes(path)
        };
        let undone = self.changed_by(step)?.into_iter().find(is_undone);
        Ok(undone.map(|it| it.strip_prefix(&self.working).unwrap_or(&it).to_owned()))
    }

    /// As [`Self::undone`], for any step.
    pub fn is_any_undone(&self, scripts_own: &HashMap<PathBuf, Changed>) -> bool {
        let is_undone = |step| self.undone(step, &Trust::default(), scripts_own);
        let mut steps = (1..).take_while(|&step| self.state_of(step).exists());
        steps.any(|step| is_undone(step).is_ok_and(|path| path.is_some()))
    }

    /// Those of some paths that are not as the job has left them since a step began.
    pub fn unexplained(
        &self,
        step: u64,
        working: &Path,
        paths: &mut Vec<PathBuf>,
        leads: bool,
    ) -> Result<()> {
        let (mut ledger, since) = (self.loaded_ledger()?, Moment::of_step(step));
        paths.retain(|path| !ledger.explains(&real(&working.join(path)), since));
        if !leads {
            // Another script is adding to it.
            ledger.unload();
        }
        Ok(())
    }

    /// Its state folder and its output, without links.
    pub fn own_folders(&self) -> [PathBuf; 2] {
        self.own_folders.clone()
    }

    /// The paths that a step's tasks have changed.
    pub fn changed_by(&self, step: u64) -> Result<Vec<PathBuf>> {
        finished::changed_by_tasks(&self.state_of(step), &self.working)
    }

    /// Whether a path is the job's state folder or its output, or lies beside that while it is published.
    fn is_output(&self, path: &Path) -> bool {
        let (path, name) = (real(path), self.output.file_name().unwrap_or_default().display());
        let hidden = real(&self.output).with_file_name(format!(".{name}.logstep-"));
        [&self.state, &self.output].iter().any(|own| path.starts_with(real(own)))
            || path
                .as_os_str()
                .as_encoded_bytes()
                .starts_with(hidden.as_os_str().as_encoded_bytes())
    }

    fn state_of(&self, step: u64) -> PathBuf {
        self.state.join(format!("step-{step}.state"))
    }

    fn loaded_ledger(&self) -> Result<MutexGuard<'_, Ledger>> {
        let mut ledger = self.ledger.lock();
        ledger.load(|step| self.changed_by(step))?;
        Ok(ledger)
    }
}

/// Changes are known by their paths without links.
pub fn real(path: &Path) -> PathBuf {
    let mut missing = Vec::new();
    for folder in path.ancestors() {
        if let Ok(real) = folder.canonicalize() {
            return missing.into_iter().rev().fold(real, |real, name| real.join(name));
        }
        missing.extend(folder.file_name());
    }
    path.to_owned()
}
