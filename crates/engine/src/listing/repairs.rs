//! Lets the user repair a large file in which a task has found damage.
//!
//! Earlier tasks of that file may already be saved, which would normally forbid any change to it.
//! But a file that makes the job fail has to change, so those tasks are dropped and done again.

use std::{collections::BTreeMap, ops::Range, path::Path};

use anyhow::Result;
use logstep_api::{Item, Job, Source};
use logstep_protocol::{saved::ledger::Ledger, shape::reserved_for};
use logstep_store::ranges::RangeSet;

use super::pages::{self, Numbered};

/// The tasks whose saved work is to be dropped, since they belong to a sequence that has a `bad`
/// task and has changed since it was listed.
pub fn find(
    job: &dyn Job,
    sources: &[Source],
    ledger: &Ledger,
    bad: &RangeSet,
    state: &Path,
) -> Result<RangeSet> {
    let (saved, mut redone) = (ledger.saved_tasks(), Vec::new());
    for listing in ledger.listings() {
        let (place, tasks) = (listing.source, listing.task_range().into());
        let is_at_stake = bad.meets(&tasks) && saved.meets(&tasks);
        let Some(source) = sources.get(place as usize).filter(|_| is_at_stake) else { continue };
        // The old items with a bad task, by their first task, and the new ones in their places.
        let mut items = BTreeMap::new();
        // If the old listing is damaged, the comparison that follows decides what that means.
        for old in pages::items(listing, state).map_while(Result::ok) {
            if bad.meets(&old.0.clone().into()) {
                items.insert(old.0.start, (old, None));
            }
        }
        super::list(job, (place, source), |tasks, item| {
            items.entry(tasks.start).and_modify(|(_, new)| *new = Some((tasks, item)));
            Ok(())
        })?;
        let end = reserved_for(place).end;
        redone.extend(items.values().filter_map(|(old, new)| to_redo(old, new.as_ref(), end)));
    }
    Ok(redone.into_iter().collect())
}

/// If the repair gives the later items of the source other numbers, their work is dropped too.
fn to_redo(old: &Numbered, new: Option<&Numbered>, end: u64) -> Option<Range<u64>> {
    let is_large = |(_, item): &(_, Item)| item.sequence.is_some();
    let is_repaired = new != Some(old) && (is_large(old) || new.is_some_and(is_large));
    let end = new.filter(|new| new.0 == old.0).map_or(end, |new| new.0.end);
    is_repaired.then_some(old.0.start..end)
}

#[cfg(test)]
mod tests {
    use logstep_api::{FileStamp, Width};

    use super::*;

    fn item(modified_ns: i64, tasks: u64) -> Numbered {
        let files = vec![("b".into(), FileStamp { bytes: 1, modified_ns })];
        let sequence = (tasks > 1).then_some(Width::Narrow);
        (10..10 + tasks, Item { files, tasks, sequence, data: Vec::new() })
    }

    #[test]
    fn a_large_file_may_be_repaired_after_it_has_made_a_task_fail() {
        assert_eq!(to_redo(&item(1, 10), Some(&item(1, 10)), 99), None);
        assert_eq!(to_redo(&item(1, 10), Some(&item(2, 10)), 99), Some(10..20));
        assert_eq!(to_redo(&item(1, 10), Some(&item(2, 12)), 99), Some(10..99));
        assert_eq!(to_redo(&item(1, 1), Some(&item(2, 12)), 99), Some(10..99));
        assert_eq!(to_redo(&item(1, 10), None, 99), Some(10..99));
        assert_eq!(to_redo(&item(1, 1), Some(&item(2, 1)), 99), None);
    }
}
