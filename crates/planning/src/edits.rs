//! Which saved tasks an edit of the inputs costs, and whether the user need be asked.
//!
//! The tasks of one item, or of one sequence, build on each other, so they are given up together. That
//! takes `--overwrite`, unless one of them has failed for good: a file that makes the job fail has to change.

use std::path::Path;

use anyhow::Result;
use logstep_api::Source;
use logstep_inputs::{
    listing::{
        self,
        pages::{self, Numbered},
    },
    receipts::{
        self, Work,
        review::{self, Reviewed},
    },
};
use logstep_protocol::{message::record::BadTasks, saved::ledger::Ledger, shape::reserved_for};
use logstep_state::JobSpec;
use logstep_store::ranges::RangeSet;

/// What the receipts of saved work have shown.
pub struct Edits {
    pub reviewed: Reviewed,
    /// The tasks whose input has been mended, and that are done again unasked.
    pub mended: RangeSet,
    /// The other tasks that have read old bytes.
    pub stale: RangeSet,
    /// How the input of those has changed, for the user.
    pub differences: Vec<String>,
}

/// Finds the edits that have left the inputs their sizes.
pub fn find(spec: &JobSpec, work: Work, bad: &BadTasks) -> Result<Edits> {
    let failed = with_their_fellows(&bad.all, work.ledger, &spec.state);
    let mut reviewed = review::of_unfinished(spec, work, &failed)?;
    let changed = with_their_fellows(&reviewed.findings.changed_tasks(), work.ledger, &spec.state);
    reviewed.findings.changed.retain(|(reading, _)| !failed.covers(&reading.tasks));
    let differences = receipts::differences(&reviewed.findings);
    Ok(Edits {
        reviewed,
        mended: changed.within(&failed),
        stale: changed.minus(&failed),
        differences,
    })
}

/// The tasks of each large item that has a `bad` task, if that has found damage or the item has another
/// size now. Damage may show only at a checksum at the file's end, and a restored file may keep its stamp.
pub fn repaired(
    spec: &JobSpec,
    sources: &[Source],
    ledger: &Ledger,
    bad: &BadTasks,
) -> Result<RangeSet> {
    let (saved, mut redone) = (ledger.saved_tasks(), RangeSet::default());
    for listing in ledger.listings() {
        let (place, tasks) = (listing.source, listing.task_range().into());
        let is_at_stake = bad.all.meets(&tasks) && saved.meets(&tasks);
        let Some(source) = sources.get(place as usize).filter(|_| is_at_stake) else { continue };
        // If the old listing is damaged, the comparison that follows decides what that means.
        let old = pages::items(listing, &spec.state).map_while(Result::ok);
        let old = Vec::from_iter(old.filter(|(tasks, _)| bad.all.meets(&tasks.clone().into())));
        let (mut new, was_read) =
            (Vec::new(), old.iter().any(|it| spec.job.checksum_of(&it.1).is_none()));
        listing::list(&*spec.job, (place, source), |tasks, item| {
            // The mended files are those of some earlier work, which takes the place of all.
            if was_read && spec.job.checksum_of(&item).is_some() {
                redone.add(&reserved_for(place).into());
            }
            new.extend(old.iter().any(|it| it.0.start == tasks.start).then_some((tasks, item)));
            Ok(())
        })?;
        for old in &old {
            let new = new.iter().find(|new| new.0.start == old.0.start);
            let is_damaged = bad.damaged.meets(&old.0.clone().into());
            redone.add(&to_redo(old, new, is_damaged, reserved_for(place).end));
        }
    }
    Ok(redone)
}

/// If a repair gives the later items of the source other numbers, their work is dropped too, up to its `end`.
fn to_redo(old: &Numbered, new: Option<&Numbered>, is_damaged: bool, end: u64) -> RangeSet {
    let is_large = old.1.sequence.is_some() || new.is_some_and(|new| new.1.sequence.is_some());
    match new {
        _ if !is_large => RangeSet::default(),
        Some(new) if new.0 == old.0 && new.1.is_like(&old.1) && !is_damaged => RangeSet::default(),
        Some(new) if new.0 == old.0 => old.0.clone().into(),
        _ => (old.0.start..end).into(),
    }
}

/// Some tasks, and all that share an item or a sequence with one of them.
fn with_their_fellows(tasks: &RangeSet, ledger: &Ledger, state: &Path) -> RangeSet {
    let mut all = ledger.shape().sequences().tasks().ranges().to_vec();
    for listing in ledger.listings().filter(|it| tasks.meets(&it.task_range().into())) {
        let items = pages::items(listing, state);
        all.extend(items.map(|item| item.map_or(listing.task_range(), |(tasks, _)| tasks)));
    }
    tasks.plus(&all.into_iter().filter(|it| tasks.meets(&it.clone().into())).collect())
}

#[cfg(test)]
mod tests {
    use logstep_api::{FileStamp, Item, Width};

    use super::*;

    fn item(bytes: u64, tasks: u64) -> Numbered {
        let files = vec![("b".into(), FileStamp { bytes, ..FileStamp::default() })];
        let sequence = (tasks > 1).then_some(Width::Narrow);
        (10..10 + tasks, Item { files, tasks, sequence, data: Vec::new() })
    }

    #[test]
    fn a_large_file_may_be_repaired_after_it_has_made_a_task_fail() {
        let redone = |old, new: Option<_>| to_redo(&old, new.as_ref(), false, 99);
        assert_eq!(redone(item(1, 10), Some(item(1, 10))), RangeSet::default());
        assert_eq!(to_redo(&item(1, 10), Some(&item(1, 10)), true, 99), (10..20).into());
        assert_eq!(redone(item(1, 10), Some(item(2, 10))), (10..20).into());
        assert_eq!(redone(item(1, 10), Some(item(2, 12))), (10..99).into());
        assert_eq!(redone(item(1, 1), Some(item(2, 12))), (10..99).into());
        assert_eq!(redone(item(1, 10), None), (10..99).into());
        assert_eq!(redone(item(1, 1), Some(item(2, 1))), RangeSet::default());
    }
}
