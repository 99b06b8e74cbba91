//! An upgrade discards no campaign, even under `--overwrite`. Where its work cannot be kept, it is refused.

use anyhow::{Result, bail};
use logstep_api::{Novelty, Stage};
use logstep_state::{JobSpec, plans};

use super::{Planned, history::History};

/// Refuses samples that release 0.1.0 has finished without heeding something that today's plan does.
pub fn check_keeps_work(spec: &JobSpec, history: &History, planned: &Planned) -> Result<()> {
    let counts = |it: &&Novelty| it.outdates_output || history.finished.is_none();
    let Some(Novelty { cause, remedy, .. }) = planned.plan.novelties.iter().find(counts) else {
        return Ok(());
    };
    if let Some(ledger) = history.commit_log.ledger(history.records)?
        && !ledger.reduced(Stage::FIRST).is_empty()
        && plans::read_dependencies(&spec.state, ledger.launch())?
            .predates_slots_of(&planned.dependencies)
    {
        bail!(
            "logstep 0.1.0 has saved the samples in {}, and it ignored {cause}. To keep them, {remedy}. To \
             align them again, give another --output and --state",
            spec.state.display()
        );
    }
    Ok(())
}
