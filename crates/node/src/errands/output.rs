//! The errands by which an output or a delivery is made.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Context as _, Error, Result};
use logstep_api::parallel;
use logstep_inputs::receipts;
use logstep_io::{thread, time::Instant};
use logstep_output::{
    Dates,
    assembly::{self, Site},
    delivery::{Depot, outbox, parcel::Courier, twins},
    look_over,
    read_back::{self, Bookmarks},
};
use logstep_protocol::{
    message::{
        answer::Answer,
        orders::{AssemblyOp, EarlyReading, Parcel, Twins, WriteId},
        record::EpochRecord,
    },
    saved::{files::Content, intake::Reading},
};
use logstep_state::{cleanup, commit_log::CommitLog, files};
use logstep_store::{run, storage::is_local, sum::Sum};
use logstep_timing::POLL;

use super::Runner;
use crate::runtime::JobRuntime;

/// A node shows that it gets on each time that it has deleted so many.
const NAMES_AT_A_TIME: usize = 64;

impl Runner<'_> {
    /// The assembly goes on from the bookmarks, and it alone judges a file. So an error here costs only time.
    pub(super) fn read_early(&self, mut files: Vec<EarlyReading>, dealt_at: Duration) -> Answer {
        let JobRuntime { node_state, folders, .. } = &**self.runtime;
        let (folder, budget, launch) = (&folders.out, node_state.budget, self.opening.launch.id);
        let (began, has_a_server) = (Instant::now(), !is_local(folder.path()));
        let bookmarks = Bookmarks::new(&node_state.spec.state).shared_by(files.len(), budget);
        let progress = || self.cx.check_wanted().map_err(|_| run::Error::Cancelled);
        files.sort_by_key(|file| file.settled);
        parallel::map_on(budget.threads, &files, |EarlyReading { name, part, settled }| {
            let wait = settled.saturating_sub(dealt_at);
            while has_a_server && began.elapsed() < wait && !self.cx.is_cancelled() {
                thread::sleep(POLL.first);
            }
            let &Content { ref file, sum, .. } = part;
            let date =
                progress().ok().and_then(|()| Dates::before(&folder.path_of(file)).ok())?.joined;
            let reading = read_back::Reading { folder, file, name, sum, date, launch };
            bookmarks.read_back(&reading, &progress).ok()
        });
        Answer::Done
    }

    pub(super) fn audit(&self, readings: &[Reading]) -> Result<Answer> {
        let progress = |bytes| {
            self.cx.count_read(bytes);
            self.go_on().map_err(std::io::Error::other)
        };
        let spec = &self.runtime.node_state.spec;
        receipts::audit::check(spec, readings, &progress).map(Answer::Audited)
    }

    pub(super) fn share(&self, twins: &[Twins]) -> Answer {
        if let Some(delivery) = self.runtime.job().delivery() {
            let (depot, launch) = (self.runtime.depot(), self.opening.launch.id);
            let share = |it| twins::share(it, delivery, &depot, launch, &|| self.go_on());
            let threads = self.runtime.node_state.budget.threads;
            parallel::map_on(threads, &Vec::from_iter(twins), |it| {
                self.go_on().map(|()| share(it))
            });
        }
        Answer::Assembled(Vec::new())
    }

    pub(super) fn assemble(
        &self,
        write_id: WriteId,
        is_for_delivery: bool,
        ops: &[AssemblyOp],
    ) -> Result<Answer, Vec<Error>> {
        let JobRuntime { node_state, folders, .. } = &**self.runtime;
        let Depot { folder, mut bookmarks, .. } =
            if is_for_delivery { self.runtime.depot() } else { Depot::new(folders, None) };
        let only_links = ops.iter().all(|it| matches!(it, AssemblyOp::Link { .. }));
        if only_links && self.opening.gaps().is_some() {
            bookmarks = bookmarks.with_small_files();
        }
        let (staging, view) = (folder.child(&self.staging_name(write_id)), &self.opening.view);
        let own = view.rank_of(node_state.uplink.id).and_then(|rank| view.node_at(rank));
        let site = Site {
            folders,
            bookmarks: bookmarks.for_folder(staging.path()).shared_by(ops.len(), node_state.budget),
            staging,
            launch: self.opening.launch.id,
            address: own.expect("only a member gets errands").1,
        };
        let run = |op: &AssemblyOp| assembly::run(op.clone(), &site, &|| self.go_on());
        let threads = assembly::threads_for(ops.iter(), node_state.budget.threads);
        let (mut assembled, mut errors) = (Vec::new(), Vec::new());
        for done in parallel::map_on(threads, ops, run) {
            match done {
                Ok(content) => assembled.push(content),
                Err(more) => errors.extend(more.into_iter().map(Error::from)),
            }
        }
        if errors.is_empty() { Ok(Answer::Assembled(assembled)) } else { Err(errors) }
    }

    pub(super) fn deliver(
        &self,
        write_id: WriteId,
        outbox: u32,
        parcels: &[Parcel],
    ) -> Result<Answer> {
        let Self { runtime, opening: EpochRecord { launch, view, .. }, cx, .. } = *self;
        let (depot, spec) = (&runtime.depot(), &runtime.node_state.spec);
        let courier = Courier {
            delivery: runtime.job().delivery().context("this host was not given --deliver")?,
            cx,
            job: &*spec.job,
            state: &spec.state,
            depot,
            staging: depot.folder.path().join(self.staging_name(write_id)),
            outbox: depot.folder.child(&outbox::name(launch.log, launch.id, view.epoch, outbox)),
            batch: write_id.0,
            old_output: spec.options.overwrite.then_some(&*spec.output),
            former_names: &runtime.plan.former_names,
        };
        // Packing takes far longer than a rename. This way all folders appear just before the answer.
        let pack =
            |parcel: &Parcel| self.go_on().map_err(Error::from).and_then(|()| courier.pack(parcel));
        let packed = parallel::map(parcels, pack).into_iter().collect::<Result<Vec<_>>>()?;
        self.go_on()?;
        let send =
            |(parcel, packed): &(&Parcel, _)| Ok((parcel.slot, courier.send(parcel, packed)?));
        let sent = parallel::map(&Vec::from_iter(parcels.iter().zip(packed)), send);
        sent.into_iter().collect::<Result<_>>().map(Answer::Delivered)
    }

    /// What it leaves costs only space.
    pub(super) fn unlink(&self, names: &[PathBuf]) -> Answer {
        for some in names.chunks(NAMES_AT_A_TIME).take_while(|_| self.go_on().is_ok()) {
            files::delete_output_files(some);
        }
        Answer::Done
    }

    pub(super) fn check(
        &self,
        write_id: WriteId,
        trusted: SystemTime,
        files: &[(String, Sum)],
    ) -> Answer {
        let JobRuntime { node_state, folders, .. } = &**self.runtime;
        let (folder, bookmarks) = (
            folders.out.child(&self.staging_name(write_id)),
            Bookmarks::new(&node_state.spec.state),
        );
        Answer::Checked(look_over(files, &folder, (trusted, &bookmarks), || self.go_on()))
    }

    pub(super) fn remove(&self, work: &[PathBuf]) -> Answer {
        let folders = &self.runtime.folders;
        let log =
            CommitLog::anchored(folders.runs.anchor(), "node").expecting(self.opening.launch.log);
        work.iter().for_each(|folder| cleanup::remove_writers_folder(folder, folders, &log));
        Answer::Done
    }

    fn staging_name(&self, write_id: WriteId) -> String {
        files::staging_name(self.opening.view.epoch, write_id, self.opening.launch.id)
    }
}
