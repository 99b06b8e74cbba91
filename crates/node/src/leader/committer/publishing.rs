//! The leader's calls to storage from the seal on.
//!
//! If the output has many files, the nodes make every call that there is one of for each file: they delete its saved
//! name, and then look at its size and date. The leader reads only the files that they do not pass.

use std::{io, mem};

use anyhow::Error;
use logstep_io::time::Instant;
use logstep_output::{self as output, Account, Fate, FirstPass, Staged};
use logstep_protocol::{
    coordinator::{Outcome, OutputOutcome},
    message::record::{Record, Sealed},
    saved::progress::Progress,
};
use logstep_state::{cleanup, date::unix_ms};
use rustix::io::Errno;

use super::{Committer, Output, Stop};

/// The leader is as quick to delete this many files of work alone.
const FEW_FILES: u64 = 1024;

impl Committer {
    pub(super) fn seal(
        &mut self,
        name: &str,
        staged: Staged,
        progress: Progress,
    ) -> Result<Sealed, Stop> {
        let Account { list, bytes, bytes_to_read, dates, tables, warnings, summary, .. } =
            staged.complete()?;
        self.runtime.folders.sync_staging()?;
        // Count the last check's reads in advance, since no record follows the seal.
        self.usage.storage_read_bytes += if self.reads_all_last() { bytes } else { bytes_to_read };
        let sealed = Sealed {
            staging: self.runtime.folders.out.path().join(name),
            output: self.runtime.node_state.spec.output.clone(),
            replaces: self.writer.opening.launch.replaces,
            superseded: self.writer.opening.launch.superseded.clone(),
            list,
            bytes,
            checked: Some(dates.linked),
            progress,
            usage: mem::take(&mut self.usage),
            tables,
            summary: summary.filter(|_| !self.runtime.node_state.spec.options.quiet),
            warnings: warnings.into_iter().chain(self.warning.take()).collect(),
            unix_ms: unix_ms(),
        };
        self.writer.append(&Record::Sealed(sealed.clone()))?;
        self.leave_milestone();
        Ok(sealed)
    }

    /// Whether its last check reads every byte, whatever the nodes have read. On a lone host they are no quicker.
    fn reads_all_last(&self) -> bool {
        let view = &self.writer.opening.view;
        view.hosts.len() + view.excluded.len() == 1
            && !self.runtime.node_state.spec.options.trust().dates
    }

    /// After any trouble in this step or the next, the leader publishes alone, and so judges that.
    pub(super) fn start_unlinking(
        &mut self,
        name: String,
        sealed: Sealed,
    ) -> Result<Outcome, Stop> {
        let Ok(names) = output::first_names(&self.writer.log(), &sealed, &self.runtime.folders)
        else {
            return self.publish(name, sealed, None);
        };
        self.output = Output::Sealed(name, Box::new(sealed), Instant::now());
        Ok(Outcome::Output(OutputOutcome::Unlinking(names)))
    }

    pub(super) fn start_checking(&mut self, name: String, sealed: Sealed) -> Result<Outcome, Stop> {
        let files = output::files_to_check(&self.writer.log(), &sealed, &self.runtime.folders);
        let Some((trusted, files)) = sealed.checked.zip(files.ok()) else {
            return self.publish(name, sealed, None);
        };
        self.output = Output::Sealed(name, Box::new(sealed), Instant::now());
        Ok(Outcome::Output(OutputOutcome::Checking(trusted, files)))
    }

    pub(super) fn publish(
        &mut self,
        name: String,
        mut sealed: Sealed,
        first_pass: Option<FirstPass>,
    ) -> Result<Outcome, Stop> {
        sealed.checked.take_if(|_| self.reads_all_last());
        let (folders, view) = (&self.runtime.folders, &self.writer.opening.view);
        // The node's monitor takes traffic for progress.
        let publish = || {
            output::publish_after(
                first_pass.as_ref(),
                self.runtime.job(),
                &self.writer.log(),
                &sealed,
                folders.out.traffic().clone(),
            )
        };
        let fate = self.writer.outlast(publish);
        if let Fate::Withdrawn { problem, was_unreadable } =
            fate.map_err(|error| Stop::Sealed(Err(error)))?
        {
            // The last check has no witness, and new files are seldom bad twice running.
            let has_failed_before =
                mem::replace(&mut self.has_failed_to_read_a_seal, was_unreadable);
            if has_failed_before && was_unreadable && view.hosts.len() > 1 {
                let cause = Error::new(io::Error::from(Errno::IO));
                return Err(Stop::Sealed(Err(cause.context(problem))));
            }
            return Ok(Outcome::Output(OutputOutcome::Withdrawn(name, problem)));
        }
        let work_files: u64 = self.phases.ledger().all_manifests().map(|it| it.pieces).sum();
        if view.node_count() < 2 || work_files <= FEW_FILES {
            return Err(self.conclude(&sealed));
        }
        let work = cleanup::writers_folders(folders.runs.path(), view.epoch);
        self.output = Output::Published(Box::new(sealed));
        Ok(Outcome::Output(OutputOutcome::Delegated(work)))
    }

    /// Deletes whatever the nodes have left of the work, so that nothing depends on them.
    pub(super) fn conclude(&self, sealed: &Sealed) -> Stop {
        let job = self.runtime.job();
        let removed = self.writer.outlast(|| output::remove_work(job, &self.writer.log(), sealed));
        Stop::Sealed(
            removed.map(|()| output::review_replaced(job, self.writer.opening.launch.log, sealed)),
        )
    }
}
