//! Making a job finished again, once its `--overwrite` has been taken back.
//!
//! Hosts go by the log's last epoch and its last record. So the finished launch gets one more epoch, and its
//! seal is appended again. If a kill comes between those records, the next `undo` adds the rest.

use anyhow::{Result, ensure};
use logstep_collective::view::{Epoch, View};
use logstep_output as output;
use logstep_protocol::message::record::{EpochRecord, Halt, Record, Sealed};
use logstep_state::{
    cleanup,
    commit_log::{CommitLog, first_epoch},
    files::{self, Folders, REPORTS},
    pinned::Pinned,
    relocation,
};

/// The records that an `undo` has yet to append.
pub struct Resealing {
    /// Where the first of them goes.
    position: u64,
    /// Unless it is in the log already.
    opening: Option<EpochRecord>,
    epoch: Epoch,
    sealed: Sealed,
}

impl Resealing {
    /// There are some if the log has just been taken back to a seal that stands.
    pub fn find(commit_log: &CommitLog) -> Result<Option<Self>> {
        let (position, anchor) = (commit_log.count()?, commit_log.anchor());
        let mut earlier = commit_log.backwards(position);
        let mut next = || earlier.next().transpose();
        let (reopened, undone) = match next()? {
            Some(Record::Epoch(opening)) => (Some(opening), next()?),
            last => (None, last),
        };
        let (Some(Record::Halt(Halt::Undone { .. })), Some(Record::Sealed(sealed))) =
            (undone, next()?)
        else {
            return Ok(None);
        };
        let Some(mut opening) = first_epoch(earlier)? else { return Ok(None) };
        if output::is_withdrawn(anchor, &relocation::seal_of(&sealed, anchor.home(), None))? {
            return Ok(None);
        }
        if let Some(EpochRecord { launch, view, .. }) = reopened {
            let rest = Self { position, opening: None, epoch: view.epoch, sealed };
            return Ok((launch.id == opening.launch.id).then_some(rest));
        }
        // The epochs that were undone keep their numbers.
        let latest = first_epoch((0..position).rev().map(|at| commit_log.read(at)))?;
        let latest = latest.map_or_else(|| opening.view.clone(), |it| it.view);
        opening.view = View::after(Some(&latest), opening.view.hosts, opening.view.excluded);
        (opening.launch.discards, opening.launch.review) = Default::default();
        let epoch = opening.view.epoch;
        Ok(Some(Self { position, opening: Some(opening), epoch, sealed }))
    }

    /// Appends them, and deletes what the run that was taken back has saved and reported.
    pub fn complete(self, commit_log: &CommitLog) -> Result<()> {
        let (anchor, state) = (commit_log.anchor(), commit_log.anchor().home());
        files::delete_all(&REPORTS.map(|name| state.join(name)));
        let seal = Record::Sealed(Sealed { usage: <_>::default(), ..self.sealed.clone() });
        let records = self.opening.map(Record::Epoch).into_iter().chain([seal]);
        for (position, record) in (self.position..).zip(records) {
            ensure!(commit_log.append(position, &record)?, super::overtaken(state));
        }
        let staging = relocation::seal_of(&self.sealed, state, None).staging;
        let folders = Folders::new(anchor, staging.parent().unwrap_or(state), <_>::default());
        if let Some(pinned) = Pinned::new(&folders, commit_log) {
            cleanup::remove_all(&pinned, self.epoch);
        }
        Ok(())
    }
}
