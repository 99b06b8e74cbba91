//! The leader's calls to storage for a [delivery](logstep_output::delivery).

use std::path::PathBuf;

use anyhow::{Error, Result};
use logstep_collective::view::Epoch;
use logstep_io::fs;
use logstep_output::delivery::{Batch, Depot, outbox, twins};
use logstep_protocol::{
    coordinator::{Outcome, OutputOutcome},
    message::orders::Twins,
    saved::{
        files::{AppendedFile, Change, Content},
        progress::Progress,
    },
};
use logstep_state::{files, manifests, plans, slots::Slots};
use logstep_store::ranges::RangeSet;

use super::{Committer, EpochWriter, Output, Stop};
use crate::runtime::JobRuntime;

/// What one epoch's leader keeps from one delivery to the next.
pub struct Dispatch {
    depot: Depot,
    slots: Slots,
    epoch: Epoch,
    /// The number of the outbox that is open, and of the one that the delivery under way needs.
    outbox: Option<u32>,
    pub wanted_outbox: u32,
    /// The staging folder of the last delivery, until it is deleted.
    staging: Option<PathBuf>,
}

impl Dispatch {
    /// Closes the outboxes of earlier epochs. Gives nothing unless the job delivers.
    pub fn open(writer: &EpochWriter, runtime: &JobRuntime) -> Result<Option<Self>> {
        let (launch, epoch) = (&writer.opening.launch, writer.opening.view.epoch);
        // An earlier launch may have delivered, though this one does not.
        if runtime.plan.shape.has_named_groups() {
            close_outboxes_before(epoch, writer, runtime)?;
        }
        if runtime.job().delivery().is_none() {
            return Ok(None);
        }
        let slots = plans::read_dependencies(&runtime.node_state.spec.state, launch.id)?.slots;
        let depot = runtime.depot();
        Ok(Some(Self { depot, slots, epoch, outbox: None, wanted_outbox: 0, staging: None }))
    }

    /// Deletes what the last delivery has left. The job's output has no use for the second names of copies.
    pub fn clear_up(&mut self) {
        let mut litter = Vec::from_iter(self.staging.take());
        if self.depot.takes_copies {
            let is_litter = |name: &str| files::epoch_of(name).is_some_and(|it| it <= self.epoch);
            litter = files::leftovers(self.depot.folder.path(), is_litter);
        }
        files::delete_all(&litter);
    }

    pub fn twins_of(&self, files: &[AppendedFile]) -> Vec<Twins> {
        if self.depot.takes_copies { Vec::new() } else { twins::among(files, &self.slots) }
    }

    /// Leaves nothing behind, once every group has been delivered.
    pub fn close(&mut self, writer: &EpochWriter, runtime: &JobRuntime) -> Result<()> {
        close_outboxes_before(Epoch(writer.opening.view.epoch.0 + 1), writer, runtime)?;
        self.clear_up();
        if self.depot.takes_copies {
            let _ = fs::remove_dir(self.depot.folder.path());
        }
        Ok(())
    }
}

impl Committer {
    /// The groups that are to have folders of their own.
    pub fn groups_to_deliver(&self) -> RangeSet {
        self.dispatch.as_ref().map(|it| it.slots.taken()).unwrap_or_default()
    }

    pub(super) fn stage_delivery(
        &mut self,
        name: &str,
        groups: &RangeSet,
    ) -> Result<Outcome, Stop> {
        let (launch, view) = (&self.writer.opening.launch, &self.writer.opening.view);
        let Some(Dispatch { depot, slots, staging, .. }) = &mut self.dispatch else {
            unreachable!("a delivery without a destination")
        };
        let named = |slot| Some((slot as u32, slots.0.get(slot as usize)?.group.clone()?.0));
        let abandoned = staging.replace(depot.folder.path().join(name));
        files::delete_all(abandoned.as_slice());
        let saved = manifests::appended_by(groups, self.phases.ledger(), &self.runtime.folders);
        let batch = saved.map_err(Error::from).and_then(|saved| {
            depot.stage(
                name,
                groups.iter().filter_map(named),
                saved,
                (launch.id, view.node_count()),
            )
        });
        match batch {
            Ok(batch) => self.advance_delivery(Box::new(batch), Vec::new()),
            Err(error) => self.report_damage(error),
        }
    }

    pub(super) fn advance_delivery(
        &mut self,
        mut batch: Box<Batch>,
        stretches: Vec<Content>,
    ) -> Result<Outcome, Stop> {
        if let Some(ops) = batch.advance(stretches)? {
            self.output = Output::Delivering(batch);
            return Ok(Outcome::Output(OutputOutcome::Joining(ops)));
        }
        if let Some(dispatch) =
            self.dispatch.as_mut().filter(|it| it.outbox != Some(it.wanted_outbox))
        {
            if dispatch.outbox.is_some() {
                close_outboxes_before(dispatch.epoch.next(), &self.writer, &self.runtime)?;
            }
            let launch = &self.writer.opening.launch;
            let name = outbox::name(launch.log, launch.id, dispatch.epoch, dispatch.wanted_outbox);
            outbox::open(&dispatch.depot.folder.path().join(name))?;
            dispatch.outbox = Some(dispatch.wanted_outbox);
            // This record shows that no later epoch has begun, which would have missed the outbox.
            self.commit(&[Change::Delivered(Vec::new())], Progress::default())?;
        }
        Ok(Outcome::Output(OutputOutcome::Packed(batch.parcels)))
    }
}

fn close_outboxes_before(epoch: Epoch, writer: &EpochWriter, runtime: &JobRuntime) -> Result<()> {
    let mut depots = [runtime.folders.out.path()].into_iter().chain(runtime.plan.copies.as_deref());
    depots.try_for_each(|depot| {
        let check_log = || writer.log().check_id(1);
        outbox::close_before((writer.opening.launch.log, epoch), depot, check_log)
    })
}
