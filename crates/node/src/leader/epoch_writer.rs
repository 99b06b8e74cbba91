//! Appending one epoch's records to the log, and telling the host when that is over.

use std::sync::Arc;

use anyhow::{Error, Result, anyhow};
use logstep_host::messages::{Ending, ToHost};
use logstep_io::process;
use logstep_protocol::message::record::{EpochRecord, Halt, Record};
use logstep_state::commit_log::CommitLog;

use crate::node_state::NodeState;

/// The leader's end of the commit log.
pub struct EpochWriter {
    pub node_state: Arc<NodeState>,
    /// The latest record of the epoch's view that it has been told of.
    pub opening: Arc<EpochRecord>,
    /// The position of its first record.
    pub first: u64,
    /// The position of the next record. If a new epoch takes it, that has fenced this one.
    next: u64,
    is_in_doubt: bool,
}

/// Why the leader can append no more.
pub enum Stop {
    /// A later epoch has opened.
    Fenced,
    /// The log holds what this epoch's cannot, so nothing may be added to it.
    Astray(Error),
    /// The launch is over, and this is to be recorded.
    Halt(Halt),
    /// The seal is the last record, and this is how publishing went.
    Sealed(Result<()>),
    /// A call to storage or to the job has failed.
    Error(Error),
}

impl EpochWriter {
    pub fn new(node_state: Arc<NodeState>, opening: Arc<EpochRecord>, next: u64) -> Self {
        Self { node_state, opening, first: next, next, is_in_doubt: false }
    }

    /// Takes a later record of its epoch's view, at this `position`. Any others since its own last are such revisions too.
    pub fn handle_revision(&mut self, opening: Arc<EpochRecord>, position: u64) {
        assert!(
            opening.view.epoch == self.opening.view.epoch,
            "a leader would pass over its fence"
        );
        (self.opening, self.next) = (opening, self.next.max(position + 1));
    }

    /// The number of records in the log.
    pub fn log_len(&self) -> u64 {
        self.next
    }

    pub fn log(&self) -> CommitLog {
        log_of(&self.node_state, &self.opening)
    }

    /// Succeeds only once the record is durable.
    pub fn append(&mut self, record: &Record) -> Result<(), Stop> {
        self.is_in_doubt = true;
        let (epoch, mut position) = (self.opening.view.epoch, self.next);
        let has_won = self.outlast(|| self.log().append_in(epoch, &mut position, record));
        self.next = position;
        if !has_won? {
            return Err(self.why_overtaken());
        }
        (self.next, self.is_in_doubt) = (self.next + 1, false);
        Ok(())
    }

    /// Whether its last append has failed.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Only a new epoch or an undo may take a leader's position. Its host would wait for an epoch for ever.
    fn why_overtaken(&self) -> Stop {
        match self.log().read(self.next) {
            Ok(Record::Epoch(_)) | Err(_) => Stop::Fenced,
            Ok(Record::Halt(undone @ Halt::Undone { .. })) => {
                Stop::Astray(anyhow!("{}", undone.cause().unwrap_or_default()))
            }
            Ok(_) => Stop::Astray(anyhow!(
                "record {} of the log in {} is not this launch's: if a record was missing there, \
                 restore it, or else start again with another --state",
                self.next,
                self.node_state.files.anchor.home().display()
            )),
        }
    }

    /// Ends the launch, even if storage will not take the record.
    pub fn halt(&self, halt: Halt) {
        // If this node's host has been killed, the error probably comes from its shared files being
        // gone. That must not fail the whole job.
        if !process::shows_its_files(self.node_state.uplink.host_pid) {
            return;
        }
        self.node_state.uplink.tell_host(
            match self.log().append_last(
                self.opening.view.epoch,
                self.next,
                &Record::Halt(halt.clone()),
            ) {
                Ok(false) => ToHost::Fenced,
                Err(_) if self.opening.view.hosts.len() > 1 => ToHost::CannotRecord(halt),
                _ => ToHost::Ended(Ending::Halted(halt)),
            },
        );
    }
}

impl<E: Into<Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

/// The log, as the leader of the epoch with this `opening` uses it.
pub fn log_of(node_state: &NodeState, opening: &EpochRecord) -> CommitLog {
    let writer = format!("{}-{}", node_state.uplink.id, opening.view.epoch);
    CommitLog::anchored(&node_state.files.anchor, &writer).expecting(opening.launch.log)
}
