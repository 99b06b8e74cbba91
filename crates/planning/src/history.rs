//! What the log says of earlier launches.

use std::path::Path;

use anyhow::{Context, Result};
use logstep_api::EVIDENCE_MANIFEST;
use logstep_io::fs;
use logstep_output::{
    self as output,
    Whereabouts::Staged,
    checksums::{LIST, List},
};
use logstep_protocol::message::record::{EpochRecord, FolderMark, OldOutput, Record, Sealed};
use logstep_state::{
    JobSpec,
    commit_log::{CommitLog, first_epoch},
    files,
    plans::{self, Dependencies},
    relocation,
};
use logstep_store::{log::LogId, run::MARKER, storage::patiently, sum::Sum};

/// A job's log, as it was at one moment.
pub struct History<'a> {
    pub commit_log: &'a CommitLog,
    /// How many records it had.
    pub records: u64,
    /// The id of the launch that has finished the job, and its seal, unless that has been withdrawn.
    pub finished: Option<(u64, Sealed)>,
    /// The output that the job has made before, if it has made one.
    pub old_output: Option<OldOutput>,
    /// See [`Launch::superseded`](logstep_protocol::message::record::Launch::superseded).
    pub superseded: Vec<u64>,
    /// The state folder that the last launch ran in.
    pub state_mark: Option<FolderMark>,
}

impl<'a> History<'a> {
    /// As of the first `records`, for a command with this `output`.
    pub fn read(commit_log: &'a CommitLog, records: u64, output: &Path) -> Result<Self> {
        let mut history = Self {
            commit_log,
            records,
            finished: None,
            old_output: None,
            superseded: Vec::new(),
            state_mark: None,
        };
        let mut sealed = None;
        for (later, record) in commit_log.backwards(records).enumerate() {
            match record? {
                Record::Sealed(last) if later == 0 => {
                    let last = relocation::seal_of(&last, commit_log.anchor().home(), Some(output));
                    sealed = (!output::is_withdrawn(commit_log.anchor(), &last)?).then_some(last);
                }
                Record::Epoch(EpochRecord { view, launch, .. }) => {
                    let (log, epoch) = (launch.log, view.epoch);
                    let own = sealed.as_ref().map(|it| OldOutput { log, epoch, list: it.list });
                    history.old_output = own.or(launch.replaces);
                    history.state_mark = launch.state_mark;
                    if sealed.is_none() {
                        history.superseded = launch.superseded;
                    }
                    history.finished = sealed.map(|it| (launch.id, it));
                    break;
                }
                _ => {}
            }
        }
        Ok(history)
    }

    /// Lets `--overwrite` replace an output of samples whose state folder has been deleted from beside it, as after a
    /// withdrawal. What that has of each sample is [kept](logstep_api::Job::losses) unless the new one has it too.
    pub fn adopt_output(&mut self, JobSpec { job, output, options, .. }: &JobSpec) -> Result<()> {
        if self.records > 0 || !options.overwrite || options.state.is_some() {
            return Ok(());
        }
        // Without that, nothing would tell what its samples were made from.
        let manifest = output.join(EVIDENCE_MANIFEST);
        if fs::unless_absent(patiently(|| fs::metadata(&manifest)))
            .with_context(|| fs::unreadable(&manifest))?
            .is_none()
        {
            return Ok(());
        }
        // A job whose state lies elsewhere may be replacing it.
        let hidden = format!(".{}.logstep-", output.file_name().unwrap_or_default().display());
        for folder in files::leftovers(&output.with_file_name("."), |it| it.starts_with(&hidden)) {
            if !matches!(fs::try_exists(folder.join(MARKER)), Ok(false)) {
                return Ok(());
            }
        }
        let path = output.join(LIST);
        let text = fs::unless_absent(patiently(|| fs::read(&path)))
            .with_context(|| fs::unreadable(&path))?;
        let is_of_samples = |it: List| it.0.contains_key(EVIDENCE_MANIFEST) && job.recognises(&it);
        if let Some(text) = text.filter(|it| List::decode(it).is_some_and(is_of_samples)) {
            let list = Sum::of(&text);
            self.old_output = Some(OldOutput { log: LogId(list.crc), epoch: <_>::default(), list });
        }
        Ok(())
    }

    /// Takes a job whose output still waits for its rename for one that is only stopped, and gives the seal
    /// that a launch must then withdraw. `--overwrite` publishes that output instead, and replaces it.
    /// A job that replaces an output needs that option in any case.
    pub fn reopen(&mut self, spec: &JobSpec) -> Result<Option<Sealed>> {
        let Some((_, sealed)) = &self.finished else { return Ok(None) };
        let is_staged = || output::locate(self.commit_log.anchor(), sealed).map(|it| it == Staged);
        if spec.options.overwrite || sealed.replaces.is_some() || !is_staged()? {
            return Ok(None);
        }
        output::check_is_no_copy(self.commit_log, sealed, &spec.output)?;
        let last = first_epoch(self.commit_log.backwards(self.records))?;
        let launch = last.map(|it| it.launch).unwrap_or_default();
        (self.old_output, self.superseded) = (launch.replaces, launch.superseded);
        Ok(self.finished.take().map(|(_, sealed)| sealed))
    }
}

/// The launch that numbers the saved work. Every host that plans the next finds the same slots by it,
/// before that launch has saved anything and after.
pub(super) fn saved_by(state: &Path) -> Result<Option<Dependencies>> {
    let log = CommitLog::open(state, "planner");
    log.ledger(log.count()?)?.map(|it| plans::read_dependencies(state, it.launch())).transpose()
}
