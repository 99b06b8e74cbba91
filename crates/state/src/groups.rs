//! Where each named group stands, and what the job finds doubtful about it. Users know them as samples.

use std::{collections::BTreeMap, fmt, path::Path};

use anyhow::Result;
use logstep_api::{Context, Job, Stage, Table};
use logstep_io::fs;
use logstep_protocol::{
    message::record::{Record, SavedPhase},
    saved::{
        entry::{Entry, GroupWarnings},
        files::AppendedFile,
        progress::GroupProgress,
    },
};
use logstep_store::{anchor::Anchor, ranges::RangeSet, storage::replace_within};
use serde::{Deserialize, Serialize};

use crate::{commit_log::CommitLog, panics, plans};

/// The file in the state folder that spares `status` the reading of a long log.
pub const CACHE: &str = "warnings";

/// That file is written anew once the log has grown by so many records.
const RECORDS_A_CACHE: u64 = 32;

/// One named group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Group {
    /// Its name.
    #[serde(rename = "sample")]
    pub name: String,
    /// How far it has come.
    pub state: GroupState,
    /// What is doubtful about it, whatever the other groups turn out to be.
    pub warnings: Vec<String>,
}

/// How far a group has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum GroupState {
    /// One of its tasks has failed for good, or it cannot be delivered.
    Failed,
    /// It has had its own folder.
    Delivered,
    /// Its files are complete, and saved.
    Done,
    /// Some of its tasks have been started.
    Begun,
    /// None has.
    Waiting,
}

/// The warnings that the first records of a log add up to.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Warnings {
    records: u64,
    by_slot: BTreeMap<u64, Vec<String>>,
    /// How many records the cache is known to cover.
    #[serde(skip)]
    cached: u64,
}

impl Warnings {
    /// Those of the whole log.
    pub fn read(state: &Path) -> Result<Self> {
        let cached =
            fs::read(state.join(CACHE)).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let (mut warnings, log): (Self, _) =
            (cached.unwrap_or_default(), CommitLog::open(state, "status"));
        log.replay(warnings.records..log.count()?, |record| warnings.take(&record))?;
        Ok(warnings)
    }

    /// Takes the next record.
    pub fn take(&mut self, record: &Record) {
        self.records += 1;
        let Record::Phase(SavedPhase { entries, .. }) = record else { return };
        for entry in entries {
            let Entry::Reduced(wave) = entry else { continue };
            self.by_slot.retain(|&slot, _| !wave.warnings.judged.contains(slot));
            for (slot, warning) in &wave.warnings.all {
                self.by_slot.entry(*slot).or_default().push(warning.clone());
            }
        }
    }

    /// Brings the cache up to date, if that is worth while. A failure costs `status` only time.
    pub fn cache(&mut self, state: &Anchor) {
        if self.records >= self.cached + RECORDS_A_CACHE
            && let Ok(bytes) = serde_json::to_vec(self)
            && replace_within(state, &state.home().join(CACHE), bytes, |_| Ok(())).is_ok()
        {
            self.cached = self.records;
        }
    }

    /// The groups of a `launch` in its plan's order, if they have made this `progress`, and these tasks are `bad`.
    pub fn groups(
        &self,
        (state, launch): (&Path, u64),
        progress: &GroupProgress,
        bad: &RangeSet,
    ) -> Result<Vec<Group>> {
        let planned = plans::read_dependencies(state, launch)?;
        let failed = progress.failed.plus(&planned.shape.groups_fed_by(Stage::FIRST, bad));
        let states = [
            (GroupState::Failed, &failed),
            (GroupState::Delivered, &progress.delivered),
            (GroupState::Done, &progress.finished),
            (GroupState::Begun, &progress.begun),
        ];
        let group = |(slot, name): (u64, &str)| Group {
            name: name.to_owned(),
            state: states
                .iter()
                .find(|it| it.1.contains(slot))
                .map_or(GroupState::Waiting, |it| it.0),
            warnings: self.by_slot.get(&slot).cloned().unwrap_or_default(),
        };
        Ok(planned.slots.names().into_iter().map(group).collect())
    }
}

/// What a job makes of the notes of a wave's `files`.
pub fn warnings_in(files: &[AppendedFile], job: &dyn Job, cx: &Context) -> Result<GroupWarnings> {
    let mut warnings = GroupWarnings::default();
    for AppendedFile { group, note, .. } in files.iter().filter(|it| !it.note.is_empty()) {
        if let Some(own) =
            panics::catch("warnings_in", || job.warnings_in(note, *group as u32, cx))?
        {
            warnings.judged.add(&(*group).into());
            warnings.all.extend(own.into_iter().map(|warning| (*group, warning)));
        }
    }
    Ok(warnings)
}

/// For the report.
pub fn table(groups: &[Group]) -> Table {
    let column = |heading: &str, cell: fn(&Group) -> String| {
        (heading.to_owned(), groups.iter().map(cell).collect())
    };
    Table {
        title: "Samples".into(),
        subject: "Sample".into(),
        rows: groups.iter().map(|it| (it.name.clone(), Vec::new())).collect(),
        remarks: vec![
            column("State", |it| it.state.to_string()),
            column("Warnings", |it| it.warnings.join("; ")),
        ],
        ..Table::default()
    }
}

/// For `status`: how many are in each state, and then a line for each. Of many, only those get one that
/// need looking at.
pub fn lines(groups: &[Group]) -> Vec<String> {
    const MOST_LINES: usize = 40;
    let mut counts = BTreeMap::<_, usize>::new();
    groups.iter().for_each(|it| *counts.entry(it.state).or_default() += 1);
    let counts = Vec::from_iter(counts.iter().map(|(state, count)| format!("{count} {state}")));

    let is_shown = |it: &&Group| {
        groups.len() <= MOST_LINES || it.state == GroupState::Failed || !it.warnings.is_empty()
    };
    let mut shown = Vec::from_iter(groups.iter().filter(is_shown));
    shown.sort_by_key(|it| it.state != GroupState::Failed);
    let line = |it: &&Group| {
        [vec![format!("{}: {}", it.name, it.state)], it.warnings.clone()].concat().join("; ")
    };
    let hint = (groups.len() > MOST_LINES).then(|| "--json has them all".to_owned());
    [counts.join(", ")]
        .into_iter()
        .chain(shown.iter().take(MOST_LINES).map(line))
        .chain(hint)
        .collect()
}

impl fmt::Display for GroupState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
