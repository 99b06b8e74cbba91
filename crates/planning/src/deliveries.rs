//! Holding a plan against the folders that have been [delivered](logstep_api::Delivery), by this job or
//! another, so that whatever is in the way is refused before any work is done.

mod destination;
mod inventory;

use anyhow::{Result, ensure};
use logstep_api::Stage;
use logstep_protocol::saved::ledger::Ledger;
use logstep_state::{
    JobSpec,
    plans::{self, Deliveries},
    refusal::refuse,
    slots::Slots,
    warn,
};
use logstep_store::ranges::RangeSet;

pub use self::destination::make_destination;
use self::{
    destination::absolute,
    inventory::{Inventory, Saved},
};
use super::{history::saved_by, planned::Planned};

/// Refuses a plan whose groups cannot all be delivered, and otherwise notes in it which of those that the
/// `saved` work has delivered stand. Gives warnings for the user.
pub fn admit(
    spec: &JobSpec,
    Planned { dependencies, former_names, .. }: &mut Planned,
    saved: Option<&Ledger>,
    may_overwrite: bool,
) -> Result<Vec<String>> {
    let Some(delivery) = spec.job.delivery() else { return Ok(Vec::new()) };
    let shape = &dependencies.shape;
    ensure!(
        shape.stages().all(|stage| shape.has_groups(stage) || shape.is_last(stage)),
        "--deliver cannot tell whose files are whose in a job that release 0.1.0 has begun. Finish it without \
         that option, and then give it with --overwrite"
    );
    let (slots, destination) = (&dependencies.slots, absolute(delivery)?);
    let delivered = &saved.map(|it| it.delivered().clone()).unwrap_or_default();
    let earlier = saved_by(&spec.state)?.and_then(|it| it.deliveries);
    let is_as_before = earlier.as_ref().is_some_and(|it| it.destination == destination);
    let reduced = saved.map(|it| it.reduced(Stage::FIRST)).unwrap_or_default();
    let saved = Saved { reduced, delivered: delivered.clone(), is_as_before };
    let found = Inventory::take(spec, delivery, slots, &saved)?;
    *former_names = found.former_names(delivery, &spec.output)?;

    let taken_away = match is_as_before && !may_overwrite {
        true => delivered.within(&found.vacant),
        false => RangeSet::default(),
    };
    let standing = delivered.minus(&found.unfamiliar).minus(&found.vacant).plus(&taken_away);
    let own = earlier.map(|it| it.own).unwrap_or_default().plus(&found.vacant);
    let warnings = found.warnings(&destination, slots, &taken_away);
    dependencies.deliveries = Some(Deliveries { destination, own, standing });
    Ok(warnings)
}

/// The same for the reference run, which has no saved work. It prints its warnings, and gives the groups'
/// [former names](logstep_api::Delivery::former_names).
pub fn admit_serial(spec: &JobSpec, slots: &Slots) -> Result<Vec<[String; 2]>> {
    let Some(delivery) = spec.job.delivery() else { return Ok(Vec::new()) };
    let found = Inventory::take(spec, delivery, slots, &Saved::default())?;
    warn(&found.warnings(delivery.destination(), slots, &RangeSet::default()));
    found.former_names(delivery, &spec.output)
}

/// Refuses to call the job that `launch` has finished this command's, unless it has delivered what this one
/// would. Gives warnings for the user.
pub fn check_finished(spec: &JobSpec, launch: u64) -> Result<Vec<String>> {
    let Some(delivery) = spec.job.delivery() else { return Ok(Vec::new()) };
    let (planned, destination) =
        (plans::read_dependencies(&spec.state, launch)?, absolute(delivery)?);
    let is_as_before = planned.deliveries.is_some_and(|it| it.destination == destination);
    let all = planned.slots.taken();
    let saved = Saved { reduced: all.clone(), delivered: all, is_as_before };
    let found = Inventory::take(spec, delivery, &planned.slots, &saved)?;

    let mut differences = Vec::new();
    for (_, name) in
        planned.slots.names().into_iter().filter(|(slot, _)| found.unfamiliar.contains(*slot))
    {
        differences
            .push(format!("this job has not delivered {}", destination.join(name).display()));
    }
    if spec.options.overwrite || !is_as_before {
        let lacking =
            planned.slots.names().into_iter().filter(|(slot, _)| found.vacant.contains(*slot));
        differences.extend(
            lacking.map(|(_, name)| format!("{} is missing", destination.join(name).display())),
        );
    }
    refuse(&spec.state, differences)?;
    Ok(found.warnings(&destination, &planned.slots, &found.vacant))
}
