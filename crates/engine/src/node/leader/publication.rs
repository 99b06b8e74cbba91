//! The leader's steps from the seal to the end of the job. The nodes help if the output is large.

use std::path::PathBuf;

use anyhow::Result;
use logstep_protocol::message::record::Sealed;

use crate::{
    output::{self, Fate, delegation},
    state::{commit_log::CommitLog, files::Folders},
};

/// An output whose seal is in the log.
pub struct Publication {
    /// The name of its staging folder.
    pub name: String,
    pub sealed: Sealed,
    pub nodes: usize,
    /// About how many files of intermediate work there are to delete.
    pub work_files: u64,
}

/// What is next.
pub enum Next {
    /// The output is in place. The nodes delete these folders of work, and the leader the rest.
    Delegate(Vec<PathBuf>),
    Done(Fate),
}

impl Publication {
    /// Goes as far as it can without the nodes.
    pub fn start(&self, commit_log: &CommitLog, folders: &Folders) -> Result<Next> {
        // The node's monitor takes traffic for progress.
        let fate = output::publish(commit_log, &self.sealed, folders.out.traffic().clone())?;
        if fate != Fate::Published {
            return Ok(Next::Done(fate));
        }
        let work = delegation::removals(&self.sealed, folders, self.work_files, self.nodes);
        Ok(if work.is_empty() { self.conclude(commit_log) } else { Next::Delegate(work) })
    }

    /// Deletes what is left of the work, once the output is in place.
    pub fn conclude(&self, commit_log: &CommitLog) -> Next {
        output::remove_work(commit_log, &self.sealed);
        Next::Done(Fate::Published)
    }
}
