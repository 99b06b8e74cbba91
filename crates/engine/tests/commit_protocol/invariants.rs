//! The promises, as statements about what storage holds and what hosts have said.

use std::{
    path::{Path, PathBuf},
    rc::Rc,
};

use anyhow::{Result, bail, ensure};
use logstep_collective::view::Epoch;
use logstep_engine::internals::{CommitLog, checksums::LIST};
use logstep_protocol::{
    message::record::{Record, Sealed},
    saved::{entry::Entry, ledger::Ledger},
};
use logstep_store::sum::Sum;

use crate::{
    Scenario, Trouble, machine,
    members::{PART, folders, pairs_name, part_name},
    storage::{OUTPUT, STATE, Storage},
};

/// What a host tells its user, or acts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Claim {
    /// So many phases are saved, and with them so many tasks.
    Saved(u64, u64),
    /// A later epoch has begun.
    Fenced(Epoch),
    /// A folder of work lacks its marker, as this epoch's leader sees it.
    WrongMount(Epoch),
    /// The launch has failed, and the log says so.
    Halted,
    /// It would exit with status 0.
    Complete,
}

/// What a sound log says.
#[derive(Default)]
pub struct Logged {
    epoch: Epoch,
    /// What may be [claimed](Claim::Saved) after each phase.
    saved: Vec<(u64, u64)>,
    has_halted: bool,
    /// Each with whether it is the last record.
    seals: Vec<(Sealed, bool)>,
    /// The files that a new leader would rely on.
    needed: Vec<PathBuf>,
    /// What the output is to hold.
    part: Option<String>,
    /// Whether that has been in a sealed folder, whose publisher deletes its saved name.
    is_part_sealed: bool,
}

impl Logged {
    /// Reads the log, and checks all that must hold of it alone.
    pub fn read(storage: &Storage, scenario: Scenario) -> Result<Rc<Self>> {
        let read = || {
            let (log, mut logged) = (CommitLog::open(STATE.as_ref(), "checker"), Self::default());
            let (count, mut is_open, mut ledger) = (log.count()?, false, None);
            for position in 0..count {
                let record = log.read(position)?;
                ensure!(is_open || matches!(record, Record::Epoch(_)), "a record follows a halt");
                is_open = !matches!(record, Record::Halt(_));
                let before = std::mem::replace(&mut ledger, log.ledger(position + 1)?);
                logged.add(record, before.as_ref(), position + 1 == count, scenario)?;
                let counts = |it: &Ledger| (it.phases(), it.saved_tasks().len());
                logged.saved.push(ledger.as_ref().map(counts).unwrap_or_default());
            }
            ledger.inspect(|ledger| logged.note_files(ledger));
            Ok(Rc::new(logged))
        };
        machine::run_alone(&mut storage.clone(), read)
    }

    /// Checks all that must hold of the other files at every moment.
    pub fn check(&self, storage: &Storage) -> Result<()> {
        if storage.has(OUTPUT.as_ref()) {
            let Some((sealed, true)) = self.seals.last() else {
                bail!("the output is not the last record's");
            };
            let file = |name| storage.file(&Path::new(OUTPUT).join(name)).map(|it| &it[..]);
            ensure!(
                file(LIST).map(Sum::of) == Some(sealed.list)
                    && file(PART) == self.part.as_ref().map(String::as_bytes),
                "the output is not what was sealed"
            );
            return Ok(());
        }
        for (Sealed { staging, .. }, is_last) in &self.seals {
            let is_withdrawn = storage.has(&staging.with_extension("withdrawn"));
            ensure!(*is_last || is_withdrawn, "a record follows a seal that stands");
            ensure!(is_withdrawn || storage.has(staging), "a sealed folder is lost");
        }
        match self.needed.iter().find(|file| !storage.has(file)) {
            Some(file) => bail!("saved work is lost: {}", file.display()),
            None => Ok(()),
        }
    }

    /// Checks that a host tells the truth.
    pub fn check_claim(&self, claim: Claim, storage: &Storage) -> Result<()> {
        match claim {
            Claim::Saved(phases, tasks) => ensure!(
                self.saved.contains(&(phases, tasks)),
                "a phase is announced that is not in the log"
            ),
            Claim::Fenced(epoch) => ensure!(epoch < self.epoch, "the latest leader has given up"),
            // The final clean-up deletes the markers, and a leader that was replaced may wake then.
            Claim::WrongMount(epoch) => ensure!(
                epoch < self.epoch && storage.has(OUTPUT.as_ref()),
                "a sound mount is called wrong while the job goes on"
            ),
            Claim::Halted => ensure!(self.has_halted, "a halt is announced that is not in the log"),
            Claim::Complete => {
                ensure!(storage.has(OUTPUT.as_ref()), "a host has succeeded without an output");
            }
        }
        Ok(())
    }

    /// Takes the next record, with the ledger that a leader would have recovered `before` it.
    fn add(
        &mut self,
        record: Record,
        before: Option<&Ledger>,
        is_last: bool,
        scenario: Scenario,
    ) -> Result<()> {
        // A leader's clock shows its epoch.
        let date = u64::from(self.epoch.0);
        match record {
            Record::Epoch(opening) => {
                self.epoch = self.epoch.next();
                ensure!(opening.view.epoch == self.epoch, "an epoch was opened twice");
            }
            Record::Phase(phase) => {
                ensure!(phase.unix_ms == date, "a fenced leader has saved a phase");
                ensure!(
                    phase.progress.saved_phases == before.map_or(0, Ledger::phases) + 1,
                    "a leader has forgotten a phase"
                );
                match &phase.entry {
                    Entry::Mapped { tasks, .. } => ensure!(
                        before.is_none_or(|ledger| !ledger.saved_tasks().meets(tasks)),
                        "a task was saved twice"
                    ),
                    Entry::Discarded(_) => {
                        ensure!(scenario.trouble == Trouble::Damage, "sound work was given up");
                    }
                    Entry::Reduced(_) => self.is_part_sealed = false,
                    Entry::Listed(_) => {}
                }
            }
            Record::Sealed(sealed) => {
                ensure!(sealed.unix_ms == date, "a fenced leader has sealed its folder");
                ensure!(before.is_some_and(Ledger::is_finished), "an unfinished job was sealed");
                self.seals.push((sealed, is_last));
                self.is_part_sealed = true;
            }
            Record::Halt(halt) => {
                let is_due = scenario.trouble == Trouble::Failure && self.epoch == Epoch(1);
                ensure!(is_due, "epoch {} was halted: {halt:?}", self.epoch);
                self.has_halted = true;
            }
        }
        Ok(())
    }

    fn note_files(&mut self, ledger: &Ledger) {
        let mut names = Vec::new();
        for manifest in ledger.all_manifests() {
            names.push(manifest.file());
            let (epoch, write_id) = (manifest.id.epoch, manifest.id.write_id);
            match manifest.pieces {
                0 => self.part = Some(part_name(epoch, write_id)),
                _ => names.push(pairs_name(epoch, write_id)),
            }
        }
        names.extend(self.part.clone().filter(|_| !self.is_part_sealed));
        self.needed = names.iter().map(|name| folders().path_of(name)).collect();
    }
}
