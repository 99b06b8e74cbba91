//! The leader's calls to storage for a [delivery](logstep_output::delivery).

use std::path::PathBuf;

use anyhow::{Error, Result};
use logstep_collective::view::Epoch;
use logstep_io::fs;
use logstep_output::delivery::{
    Batch, Depot,
    outbox::{self, Departures},
    twins,
};
use logstep_protocol::{
    coordinator::{Outcome, OutputOutcome},
    message::orders::Twins,
    saved::{
        files::{AppendedFile, Change, Content},
        ledger::Ledger,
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
    /// The groups of that delivery.
    groups: RangeSet,
    /// The parcels that have left a closed outbox, and that no record has.
    unrecorded: Departures,
    /// The outbox that is open.
    outbox_path: Option<PathBuf>,
}

impl Dispatch {
    /// Closes the outboxes of earlier epochs. Gives nothing unless the job delivers.
    pub fn open(
        writer: &EpochWriter,
        runtime: &JobRuntime,
        ledger: &Ledger,
    ) -> Result<Option<Self>> {
        let (launch, epoch) = (&writer.opening.launch, writer.opening.view.epoch);
        if runtime.job().delivery().is_none() {
            // An earlier launch may have delivered.
            if runtime.plan.shape.has_named_groups() {
                close_outboxes_before(epoch, &RangeSet::default(), writer, runtime)?;
            }
            return Ok(None);
        }
        let slots = plans::read_dependencies(&runtime.node_state.spec.state, launch.id)?.slots;
        let due = slots.taken().minus(ledger.delivered());
        let unrecorded = close_outboxes_before(epoch, &due, writer, runtime)?;
        let depot = runtime.depot();
        let (outbox, wanted_outbox, staging, groups, outbox_path) = Default::default();
        Ok(Some(Self {
            depot,
            slots,
            epoch,
            outbox,
            wanted_outbox,
            staging,
            groups,
            unrecorded,
            outbox_path,
        }))
    }

    /// Clears up once the `ledger` has all of the last delivery.
    pub fn handle_commit(&mut self, ledger: &Ledger) {
        self.unrecorded.retain(|&slot, _| !ledger.delivered().contains(slot.into()));
        if self.staging.is_some() && ledger.delivered().covers(&self.groups) {
            self.outbox_path
                .as_deref()
                .inspect(|it| outbox::forget_departures(it, ledger.delivered()));
            self.clear_up();
        }
    }

    /// Deletes what the last delivery has left. The job's output has no use for the second names of copies.
    fn clear_up(&mut self) {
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
    pub fn close(
        &mut self,
        ledger: &Ledger,
        writer: &EpochWriter,
        runtime: &JobRuntime,
    ) -> Result<()> {
        let due = self.slots.taken().minus(ledger.delivered());
        close_outboxes_before(self.epoch.next(), &due, writer, runtime)?;
        self.clear_up();
        // Even if it has no copies, a host that was lost as it planned may have left it.
        if let Some(delivery) = runtime.job().delivery() {
            let hidden = files::hidden_in(delivery.destination(), &runtime.node_state.spec.state);
            files::delete_all(&files::leftovers(&hidden, |it| it.ends_with(".probe")));
            let _ = fs::remove_dir(if self.depot.takes_copies {
                self.depot.folder.path()
            } else {
                &hidden
            });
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
        let Some(Dispatch { depot, slots, staging, groups: under_way, .. }) = &mut self.dispatch
        else {
            unreachable!("a delivery without a destination")
        };
        let named = |slot| Some((slot as u32, slots.0.get(slot as usize)?.group.clone()?.0));
        under_way.clone_from(groups);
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
                let due = dispatch.slots.taken().minus(self.phases.ledger().delivered());
                dispatch.unrecorded = close_outboxes_before(
                    dispatch.epoch.next(),
                    &due,
                    &self.writer,
                    &self.runtime,
                )?;
            }
            let launch = &self.writer.opening.launch;
            let name = outbox::name(launch.log, launch.id, dispatch.epoch, dispatch.wanted_outbox);
            outbox::open(dispatch.outbox_path.insert(dispatch.depot.folder.path().join(name)))?;
            dispatch.outbox = Some(dispatch.wanted_outbox);
            // This record shows that no later epoch has begun, which would have missed the outbox.
            self.commit(&[Change::Delivered(Vec::new())], Progress::default())?;
        }
        if let Some(dispatch) = &mut self.dispatch {
            batch
                .parcels
                .iter_mut()
                .for_each(|it| it.departed = dispatch.unrecorded.get(&it.slot).copied());
        }
        Ok(Outcome::Output(OutputOutcome::Packed(batch.parcels)))
    }
}

fn close_outboxes_before(
    epoch: Epoch,
    due: &RangeSet,
    writer: &EpochWriter,
    runtime: &JobRuntime,
) -> Result<Departures> {
    let (launch, mut departures) = (&writer.opening.launch, Departures::new());
    let destination = runtime.job().delivery().map(|it| it.destination());
    // `--overwrite` asks again for every folder that an earlier launch has delivered, and that is gone.
    let only_launch = runtime.node_state.spec.options.overwrite.then_some(launch.id);
    for depot in [runtime.folders.out.path()].into_iter().chain(runtime.plan.copies.as_deref()) {
        let check_log = || writer.log().check_id(1);
        let names = (launch.log, only_launch, epoch);
        departures.extend(outbox::close_before(names, (depot, destination), due, check_log)?);
    }
    Ok(departures)
}
