//! The promises, as statements about what storage holds and what hosts have said.

use std::{
    path::{Path, PathBuf},
    rc::Rc,
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::Stage;
use logstep_collective::view::{Epoch, HostId};
use logstep_engine::internals::{CommitLog, checksums::LIST};
use logstep_protocol::{
    message::record::{Record, SavedPhase, Sealed},
    saved::{entry::Entry, files::WaveMeasures, ledger::Ledger, manifest::ManifestId},
};
use logstep_store::sum::Sum;

use crate::{
    Scenario, Timing, Trouble,
    host::Rival,
    machine,
    members::{COUNTER, NEWCOMER, PART, folders, pairs_name, part_name, team_pairs_name},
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
    /// It would exit with status 0, for the job as this epoch had it.
    Complete(Epoch),
}

/// What a sound log says.
#[derive(Default)]
pub struct Logged {
    epoch: Epoch,
    /// What may be [claimed](Claim::Saved) after each phase.
    saved: Vec<(u64, u64)>,
    has_halted: bool,
    seals: Vec<Seal>,
    /// The first epoch of the edited job.
    edited_from: Option<Epoch>,
    /// The files that a new leader would rely on, each by the names that it may have.
    needed: Vec<Vec<PathBuf>>,
    /// Whether the saved part has been in a sealed folder, whose publisher deletes its saved name.
    is_part_sealed: bool,
}

struct Seal {
    sealed: Sealed,
    epoch: Epoch,
    /// What its output is to hold.
    part: Option<String>,
    sequel: Sequel,
}

/// What follows a seal in the log.
#[derive(Clone, Copy, PartialEq)]
enum Sequel {
    Nothing,
    /// The same job goes on, so its folder must have been withdrawn.
    Repair,
    /// The edited job, which is to replace its output.
    Overwrite,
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
                logged.add(record, before.as_ref(), scenario)?;
                let mut manifests = ledger.iter().flat_map(Ledger::all_manifests);
                ensure!(
                    manifests.all(|it| logged.edited_from.is_none_or(|from| it.id.epoch >= from)),
                    "the edited job goes on from the old one's work"
                );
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
        let published = self.published(storage)?;
        let is_done = |seal: &Seal| seal.sequel == Sequel::Nothing;
        if published.is_some_and(is_done) {
            return Ok(());
        }
        for Seal { sealed: Sealed { staging, .. }, sequel, .. } in &self.seals {
            let is_withdrawn = storage.has(&staging.with_extension("withdrawn"));
            match sequel {
                Sequel::Nothing => {
                    ensure!(is_withdrawn || storage.has(staging), "a sealed folder is lost");
                }
                Sequel::Repair => ensure!(is_withdrawn, "a record follows a seal that stands"),
                Sequel::Overwrite => {
                    ensure!(!storage.has(staging), "an old folder may yet be published");
                    ensure!(
                        published.is_some() || self.seals.last().is_some_and(is_done),
                        "the old output is gone before the new one is sealed"
                    );
                }
            }
        }
        match self.needed.iter().find(|names| !names.iter().any(|it| storage.has(it))) {
            Some(names) => bail!("saved work is lost: {names:?}"),
            None => Ok(()),
        }
    }

    /// Checks what one call has done to the output.
    pub fn check_change(&self, before: &Storage, after: &Storage) -> Result<()> {
        let is_final = self.published(before)?.is_some_and(|it| it.sequel == Sequel::Nothing);
        ensure!(!is_final || after.has(OUTPUT.as_ref()), "the output is lost");
        Ok(())
    }

    /// Checks that the output of the job, as an `epoch` had it, or as edited since, is in place.
    pub fn check_was_published(&self, epoch: Epoch, storage: &Storage) -> Result<()> {
        let is_edited = |epoch| self.edited_from.is_some_and(|from| epoch >= from);
        let is_there =
            self.published(storage)?.is_some_and(|it| is_edited(it.epoch) >= is_edited(epoch));
        ensure!(is_there, "a host has succeeded without its output");
        Ok(())
    }

    /// The seal of the output, if there is one.
    fn published(&self, storage: &Storage) -> Result<Option<&Seal>> {
        if !storage.has(OUTPUT.as_ref()) {
            return Ok(None);
        }
        let file = |name| storage.file(&Path::new(OUTPUT).join(name)).map(|it| &it[..]);
        let mut standing = self.seals.iter().filter(|it| it.sequel != Sequel::Repair).peekable();
        ensure!(standing.peek().is_some(), "the output is not the last record's");
        let seal = standing.find(|Seal { sealed, part, .. }| {
            file(LIST).map(Sum::of) == Some(sealed.list)
                && file(PART) == part.as_ref().map(String::as_bytes)
        });
        seal.context("the output is not what was sealed").map(Some)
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
            Claim::Complete(epoch) => self.check_was_published(epoch, storage)?,
        }
        Ok(())
    }

    /// Takes the next record, with the ledger that a leader would have recovered `before` it.
    fn add(&mut self, record: Record, before: Option<&Ledger>, scenario: Scenario) -> Result<()> {
        // A leader's clock shows its epoch.
        let date = u64::from(self.epoch.0);
        let is_edited = matches!(&record, Record::Epoch(it) if it.view.hosts[0].id.0 == Rival::Overwrite as u64);
        if let Some(seal) = self.seals.last_mut().filter(|it| it.sequel == Sequel::Nothing) {
            seal.sequel = if is_edited { Sequel::Overwrite } else { Sequel::Repair };
        }
        match record {
            Record::Epoch(opening) if opening.view.is_revision => {
                ensure!(opening.view.epoch == self.epoch, "an epoch was revised after its end");
            }
            Record::Epoch(opening) => {
                self.epoch = self.epoch.next();
                ensure!(opening.view.epoch == self.epoch, "an epoch was opened twice");
                self.edited_from = self.edited_from.or(is_edited.then_some(self.epoch));
            }
            Record::Phase(phase) => {
                ensure!(phase.unix_ms == date, "a fenced leader has saved a phase");
                self.add_phase(&phase, before, scenario)?;
            }
            Record::Sealed(sealed) => {
                ensure!(sealed.unix_ms == date, "a fenced leader has sealed its folder");
                ensure!(before.is_some_and(Ledger::is_finished), "an unfinished job was sealed");
                let manifests = before.iter().flat_map(|it| it.all_manifests());
                let shared = manifests.filter(|it| it.team_writes.len() > 1).count();
                ensure!(
                    shared > 1
                        || scenario.team_size != 1
                        || scenario.trouble != Trouble::None
                        || self.epoch > Epoch(1),
                    "the first epoch has ended without two records of several teams"
                );
                let part = before.and_then(part_of);
                self.seals.push(Seal { sealed, epoch: self.epoch, part, sequel: Sequel::Nothing });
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

    fn add_phase(
        &mut self,
        phase: &SavedPhase,
        before: Option<&Ledger>,
        scenario: Scenario,
    ) -> Result<()> {
        let SavedPhase { entries, progress, usage, .. } = phase;
        ensure!(
            progress.saved_phases == before.map_or(0, Ledger::phases) + entries.len() as u64,
            "a leader has forgotten a phase"
        );
        let saved = before.map(Ledger::saved_tasks).unwrap_or_default();
        ensure!(
            usage.counters.get(COUNTER).unwrap_or(&0) + saved.len() == progress.saved_tasks,
            "a record's counters are not those of the tasks that it is the first to save"
        );
        let is_first = self.epoch == Epoch(1) && before.is_none();
        ensure!(
            entries.len() == 2 || !(is_first && scenario.timing == Timing::SlowSaves),
            "a record has left out work that was ready"
        );
        for entry in entries {
            match entry {
                Entry::Mapped { tasks, .. } => {
                    ensure!(!saved.meets(tasks), "a task was saved twice")
                }
                Entry::Discarded(_) => {
                    ensure!(scenario.trouble == Trouble::Damage, "sound work was given up");
                }
                Entry::Reduced(wave) => {
                    ensure!(
                        before.is_none_or(|it| !it.reduced(wave.stage).meets(&wave.groups)),
                        "a group was reduced twice"
                    );
                    let WaveMeasures { teams, nodes, .. } = wave.measures;
                    let pairs = wave.manifest.as_ref().map(|it| (it.pieces, it.bytes));
                    ensure!(
                        teams == 0 || pairs == Some((nodes.into(), teams.into())),
                        "a team's result lacks a member's pairs, or has them twice"
                    );
                    ensure!(
                        teams > 0
                            || wave.stage != Stage::FIRST
                            || scenario.team_size < 2
                            || self.epoch > Epoch(1),
                        "a group that needs several nodes has had no team"
                    );
                    self.is_part_sealed = false;
                }
                Entry::Parts(_) => self.is_part_sealed = false,
                Entry::Listed(_) | Entry::Delivered(_) => {}
            }
        }
        Ok(())
    }

    fn note_files(&mut self, ledger: &Ledger) {
        let mut names = Vec::new();
        for manifest in ledger.all_manifests() {
            names.push(vec![manifest.file()]);
            let of_any_host = |id: ManifestId| match manifest.team_writes.is_empty() {
                true => vec![pairs_name(id.epoch, id.write_id)],
                false => Vec::from_iter(
                    (0..=NEWCOMER.0)
                        .map(|host| team_pairs_name(id.epoch, id.write_id, HostId(host))),
                ),
            };
            let writes = manifest.writes().filter(|_| manifest.pieces > 0);
            names.extend(writes.map(of_any_host));
        }
        names.extend(part_of(ledger).filter(|_| !self.is_part_sealed).map(|it| vec![it]));
        self.needed = names
            .iter()
            .map(|names| names.iter().map(|it| folders().path_of(it)).collect())
            .collect();
    }
}

/// The name of the saved part, which is also what it holds.
fn part_of(ledger: &Ledger) -> Option<String> {
    let manifest = ledger.all_manifests().filter(|it| it.pieces == 0).last()?;
    Some(part_name(manifest.id.epoch, manifest.id.write_id))
}
