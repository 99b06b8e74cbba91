//! An upgrade discards no campaign, even under `--overwrite`. Where its work cannot be kept, it is refused.

use std::path::Path;

use anyhow::{Result, bail};
use logstep_api::{Job, Listed, Novelty, Source, Stage, parallel};
use logstep_inputs::listing::changes::items_left;
use logstep_protocol::{
    saved::{ledger::Ledger, listing::Listing},
    shape::reserved_for,
};
use logstep_state::{JobSpec, makers, panics, plans};
use logstep_store::ranges::RangeSet;

use super::{Planned, history::History};

/// Refuses samples that an earlier release has finished without heeding something that today's plan does.
pub fn check_keeps_work(spec: &JobSpec, history: &History, planned: &Planned) -> Result<()> {
    let counts = |it: &&Novelty| it.outdates_output || history.finished.is_none();
    let mut novelties = planned.plan.novelties.iter().filter(counts).peekable();
    if novelties.peek().is_none() {
        return Ok(());
    }
    let ledger = history.commit_log.ledger(history.records)?;
    let Some(ledger) = ledger.filter(|it| !it.reduced(Stage::FIRST).is_empty()) else {
        return Ok(());
    };
    let (saved, new) =
        (plans::read_dependencies(&spec.state, ledger.launch())?, &planned.dependencies);
    let is_upgrade = saved.settings.iter().any(|it| it.is_maker && !new.settings.contains(it));
    let was_ignored = |it: &&Novelty| {
        saved.predates_slots_of(new)
            || is_upgrade && it.input.as_ref().is_some_and(|input| !saved.inputs.contains(input))
    };
    if let Some(Novelty { cause, remedy, .. }) = novelties.find(was_ignored) {
        bail!(
            "an earlier release of logstep has saved the samples in {}, and it ignored {cause}. To keep \
             them, {remedy}. To align them again, give another --output and --state",
            spec.state.display()
        );
    }
    Ok(())
}

/// The tasks that other builds have `saved`, and that the job [would read again](Job::would_read_again).
pub fn tasks_to_read_again(
    JobSpec { job, state, .. }: &JobSpec,
    saved: &Ledger,
    Planned { plan, dependencies: new, .. }: &Planned,
) -> Result<RangeSet> {
    if !saved.has_work() || !new.shape.has_named_groups() {
        return Ok(RangeSet::default());
    }
    let makers = makers::earlier(saved, plans::read_dependencies(state, saved.launch())?, new);
    let groups: RangeSet = makers.iter().map(|(_, groups)| groups).collect();
    let is_theirs = |it: &&Listing| groups.contains(saved.shape().group_of(it.task_range().start));
    let tasks_of = |old: &&Listing| {
        let Some(source) = plan.sources.get(old.source as usize) else { return Ok(None) };
        Ok(would_read_again(&**job, source, old, state)?.then(|| reserved_for(old.source)))
    };
    let found = parallel::map(&Vec::from_iter(saved.listings().filter(is_theirs)), tasks_of);
    found.into_iter().filter_map(Result::transpose).collect()
}

/// Asks the `job` of a `source` that had the `old` listing.
pub fn would_read_again(
    job: &dyn Job,
    source: &Source,
    old: &Listing,
    state: &Path,
) -> Result<bool> {
    let items = move || Box::new(items_left(old, state).map(|it| Ok(it?.1))) as _;
    let old = Listed { source, items: Box::new(items) };
    panics::catch("would_read_again", || job.would_read_again(&old))
}
