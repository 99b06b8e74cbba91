//! An upgrade discards no campaign, even under `--overwrite`. Where its work cannot be kept, it is refused.

use anyhow::{Result, bail};
use logstep_api::{Novelty, Stage};
use logstep_state::{JobSpec, plans};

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
