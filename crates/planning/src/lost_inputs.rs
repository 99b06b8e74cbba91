//! Refusing to do saved work again from less than it was made of.
//!
//! A source's files may be archived once its tasks are saved. `--overwrite` would then take whatever is left of
//! them, or older work in their place, for the whole.

use anyhow::{Result, ensure};
use logstep_inputs::listing::changes::{digest_of, lists_earlier_work, look_for_files};
use logstep_protocol::saved::{ledger::Ledger, listing::Listing};
use logstep_state::JobSpec;
use logstep_store::ranges::RangeSet;

use super::Planned;

/// Where the work lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    /// The job cannot see it there.
    State,
    /// The job weighs it by itself, and has another source then, unless the output is damaged.
    Output,
}

/// Refuses to give up the `discarded` tasks of a source that is wholly `saved`, and has lost files since.
pub fn check(
    JobSpec { job, state, output, .. }: &JobSpec,
    planned: &Planned,
    saved: &Ledger,
    discarded: &RangeSet,
    holder: Holder,
) -> Result<()> {
    let (job, saved_tasks) = (&**job, saved.saved_tasks());
    let check = |listing: &&Listing| {
        let tasks = listing.task_range().into();
        let is_at_stake = saved_tasks.covers(&tasks) && discarded.meets(&tasks);
        let source = planned.plan.sources.get(listing.source as usize);
        let Some(source) = source.filter(|it| is_at_stake && !it.is_vacant()) else {
            return Ok(());
        };
        let is_as_before = digest_of(job, source)? == listing.source_digest;
        if !is_as_before && holder == Holder::Output {
            return Ok(());
        }
        let gone = look_for_files(job, listing, state).find(|it| !matches!(it, Ok((_, false))));
        let Some((gone, _)) = gone.transpose()? else { return Ok(()) };
        let way_on = match holder {
            Holder::State => {
                "To keep that work, take the source's other files away too, and finish the job with the \
                 options that it had. To give it up, leave the source out, or name its files in another way"
                    .to_owned()
            }
            Holder::Output => format!("To do without them, move {} elsewhere", output.display()),
        };
        ensure!(
            !is_as_before && !lists_earlier_work(job, (listing.source, source))?,
            "--overwrite would do the work on {} again, but files that it has read are gone, such as {}. \
             Restore them. {way_on}",
            source.name,
            gone.display()
        );
        Ok(())
    };
    // Other jobs' files are taken off their folders on purpose.
    let listings = Vec::from_iter(saved.listings().filter(|_| saved.shape().has_named_groups()));
    logstep_api::parallel::map(&listings, check).into_iter().collect()
}
