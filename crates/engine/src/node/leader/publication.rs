//! The leader's steps from the seal to the end of the job. The nodes help if the output is large.

use std::time::SystemTime;

use anyhow::Result;
use logstep_protocol::{
    message::{orders::PublishOp, record::Sealed},
    saved::files::Content,
};

use crate::{
    output::{self, Fate, delegation},
    state::{commit_log::CommitLog, files::Folders},
};

/// An output whose seal is in the log.
pub struct Publication {
    /// The name of its staging folder.
    pub name: String,
    pub sealed: Sealed,
    /// The stretches that nobody has read back yet.
    pub unread: Vec<Content>,
    /// The modification time of their files.
    pub date: SystemTime,
    pub nodes: usize,
    /// About how many files of intermediate work there are to delete.
    pub work_files: u64,
    pub asked: Asked,
}

/// What the nodes were last asked to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asked {
    Nothing,
    ToRead,
    ToRemove,
}

/// What is next.
pub enum Next {
    Delegate(Vec<PublishOp>),
    Done(Fate),
}

impl Publication {
    /// Goes as far as it can without the nodes. `is_done` is whether they did what they were asked.
    pub fn advance(
        &mut self,
        is_done: bool,
        commit_log: &CommitLog,
        folders: &Folders,
    ) -> Result<Next> {
        let Self { name, sealed, unread, date, nodes, .. } = &*self;
        if self.asked == Asked::Nothing {
            let ops = delegation::readings(name, unread, *nodes);
            if !ops.is_empty() {
                self.asked = Asked::ToRead;
                return Ok(Next::Delegate(ops));
            }
        }
        if self.asked != Asked::ToRemove {
            let read_back = (self.asked == Asked::ToRead && is_done).then_some(*date);
            // The node's monitor takes traffic for progress.
            let traffic = folders.out.traffic().clone();
            let fate = output::publish(commit_log, sealed, read_back, traffic)?;
            if fate != Fate::Published {
                return Ok(Next::Done(fate));
            }
            let ops = delegation::removals(sealed, folders, self.work_files, *nodes);
            if !ops.is_empty() {
                self.asked = Asked::ToRemove;
                return Ok(Next::Delegate(ops));
            }
        }
        output::remove_work(commit_log, sealed);
        Ok(Next::Done(Fate::Published))
    }
}
