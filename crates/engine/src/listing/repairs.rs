//! Lets the user repair a large file in which a task has found damage.
//!
//! Earlier tasks of that file may already be saved, which would normally forbid any change to it.
//! But a file that makes the job fail has to change, so those tasks are dropped and done again.
//!
//! So they are if the task has reported [damage](logstep_api::Damage), even if its stamp is the same. Damage may
//! show only at a checksum at the end, and a file that is restored may keep its size and its time.

use std::{collections::BTreeMap, ops::Range, path::Path};

use anyhow::Result;
use logstep_api::{Item, Job, Source};
use logstep_protocol::{message::record::BadTasks, saved::ledger::Ledger, shape::reserved_for};
use logstep_store::ranges::RangeSet;

use super::{
    Known,
    pages::{self, Numbered},
};

/// What a resumed job must not go on from.
pub struct Repairs {
    /// The tasks whose saved work is to be dropped.
    pub tasks: RangeSet,
    /// Whether a sequence may find cursors that it made from damaged input. Their ids go by the
    /// input's stamps, so they would pass the damage on.
    pub distrusts_cursors: bool,
}

/// Finds the sequences that have a `bad` task, and are damaged or have changed since they were listed.
pub fn find(
    job: &dyn Job,
    sources: &[Source],
    ledger: Option<&Ledger>,
    bad: &BadTasks,
    state: &Path,
) -> Result<Repairs> {
    let (saved, mut redone) = (ledger.map(Ledger::saved_tasks).unwrap_or_default(), Vec::new());
    let mut with_old_cursors = bad.damaged.clone();
    for listing in ledger.iter().flat_map(|ledger| ledger.listings()) {
        let (place, tasks) = (listing.source, listing.task_range().into());
        let is_at_stake =
            bad.all.meets(&tasks) && (saved.meets(&tasks) || bad.damaged.meets(&tasks));
        let Some(source) = sources.get(place as usize).filter(|_| is_at_stake) else { continue };
        // The old items with a bad task, by their first task, and the new ones in their places.
        let mut items = BTreeMap::new();
        // If the old listing is damaged, the comparison that follows decides what that means.
        for old in pages::items(listing, state).map_while(Result::ok) {
            if bad.all.meets(&old.0.clone().into()) {
                items.insert(old.0.start, (old, None));
            }
        }
        // It also decides what a file means that cannot be read.
        super::list_closely(
            job,
            (place, source),
            &Known::from(listing, state),
            |tasks, item, _| {
                items.entry(tasks.start).and_modify(|(_, new)| *new = Some((tasks, item)));
                Ok(())
            },
        )?;
        let end = reserved_for(place).end;
        for (old @ (tasks, item), new) in items.values() {
            let is_same = |(_, new): &Numbered| {
                let like = |((a, was), (b, is)): (&(_, logstep_api::FileStamp), &(_, _))| {
                    a == b && was.is_like(*is)
                };
                new.files.len() == item.files.len() && new.files.iter().zip(&item.files).all(like)
            };
            if item.sequence.is_none() || !new.as_ref().is_some_and(is_same) {
                with_old_cursors = with_old_cursors.minus(&tasks.clone().into());
            } else if bad.damaged.meets(&tasks.clone().into()) {
                redone.push(tasks.clone());
            }
            redone.extend(to_redo(old, new.as_ref(), end));
        }
    }
    let distrusts_cursors = !with_old_cursors.is_empty();
    Ok(Repairs { tasks: redone.into_iter().collect(), distrusts_cursors })
}

/// If the repair gives the later items of the source other numbers, their work is dropped too.
fn to_redo(old: &Numbered, new: Option<&Numbered>, end: u64) -> Option<Range<u64>> {
    let is_large = |(_, item): &(_, Item)| item.sequence.is_some();
    let is_same = new.is_some_and(|new| new.0 == old.0 && new.1.is_like(&old.1));
    let is_repaired = !is_same && (is_large(old) || new.is_some_and(is_large));
    let end = new.filter(|new| new.0 == old.0).map_or(end, |new| new.0.end);
    is_repaired.then_some(old.0.start..end)
}

#[cfg(test)]
mod tests {
    use logstep_api::{FileStamp, Width};

    use super::*;

    fn item(modified_ns: i64, tasks: u64) -> Numbered {
        let files = vec![("b".into(), FileStamp { bytes: 1, modified_ns, ..FileStamp::default() })];
        let sequence = (tasks > 1).then_some(Width::Narrow);
        (
            10..10 + tasks,
            Item {
                files,
                excerpts: Vec::new(),
                identity: None,
                changed_ns: Vec::new(),
                tasks,
                sequence,
                data: Vec::new(),
            },
        )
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
