//! A repair forgets a group's sound files with its damaged ones. If its inputs are gone, those are all that is left.

use anyhow::Result;
use logstep_api::{Stage, parallel};
use logstep_inputs::listing::changes::first_gone;
use logstep_io::pulse;
use logstep_output::{discarded, replaced::Tag};
use logstep_protocol::saved::entry::Loss;
use logstep_state::warn;
use logstep_store::ranges::RangeSet;

use super::Committer;

impl Committer {
    /// [Keeps](discarded) the files of each group that a `loss` is about to undo, and that has lost an input. One that
    /// has been called done may lose them at any moment.
    pub(super) fn keep_last_copies(&self, loss: &Loss) -> Result<()> {
        let (ledger, spec) = (self.phases.ledger(), &self.runtime.node_state.spec);
        if !ledger.shape().has_named_groups() {
            return Ok(());
        }
        let groups: RangeSet = loss.units.iter().skip(1).collect();
        let groups = groups.within(&ledger.reduced(Stage::FIRST));
        let tasks = ledger.shape().units_of(Stage::FIRST, &groups);
        let done = groups.within(&ledger.groups_once_finished());
        let mut at_stake = ledger.shape().units_of(Stage::FIRST, &done);
        let tasks = tasks.minus(&at_stake);
        let listings =
            Vec::from_iter(ledger.listings().filter(|it| tasks.meets(&it.task_range().into())));
        let gone = parallel::map(&listings, |listing| {
            pulse::beat();
            first_gone(&*spec.job, listing, &spec.state)
        });
        for (listing, gone) in listings.iter().zip(gone) {
            if gone?.is_some() {
                at_stake.add(&listing.task_range().into());
            }
        }
        let opening = &self.writer.opening;
        let kept = Tag { log: opening.launch.log, epoch: opening.view.epoch }.beside(&spec.output);
        if discarded::keep_files(&*spec.job, &self.runtime.folders, ledger, &at_stake, &kept)? {
            warn(&[format!(
                "saved work is damaged, and its inputs may be gone. What is left of it is now in {}.*",
                kept.display()
            )]);
        }
        Ok(())
    }
}
