//! Which pending tasks may be dealt, when some belong to sequences, in which each task waits for a
//! cursor from the one before.
//!
//! A task that sat in a node's queue would hold up all tasks after it, so tasks of sequences go only
//! to threads that are free. One sequence keeps only so many threads busy (its [`Width`]), and the
//! others go on to the next.
//!
//! The leader knows the sequences only as a summary of bounded size, since a job may have millions.
//! What the summary gets wrong costs only time: a task that is dealt too early waits for its cursor.

use std::{cmp::Reverse, num::NonZeroUsize, ops::Range};

use logstep_api::Width;
use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

/// Limits on how many tasks of one narrow sequence may be under way. The lowest that leaves no thread idle is
/// used.
const WIDTHS: [u64; 6] = [8, 16, 32, 64, 128, 256];

/// A summary of some sequences.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequences {
    /// The tasks of all of them, and perhaps some tasks between.
    tasks: RangeSet,
    /// The longest, ascending. Any number of the others' tasks may be under way.
    limited: Vec<(Range<u64>, Width)>,
}

impl Sequences {
    /// Sums up ascending sequences in at most twice `most` ranges.
    pub fn summary(all: &[(Range<u64>, Width)], most: NonZeroUsize) -> Self {
        let tasks: RangeSet = all.iter().map(|(tasks, _)| tasks.clone()).collect();
        let length = |tasks: &Range<u64>| tasks.end.saturating_sub(tasks.start);
        let limited =
            all.iter().filter(|(tasks, width)| length(tasks) > limit(tasks, *width, WIDTHS[0]));
        let mut limited: Vec<_> = limited.cloned().collect();
        limited.sort_by_key(|(tasks, _)| Reverse(length(tasks)));
        limited.truncate(most.get());
        limited.sort_by_key(|(tasks, _)| tasks.start);
        Self { tasks: tasks.coarsened(most), limited }
    }

    /// Takes in the summaries of other tasks.
    pub fn extend<'a>(&mut self, others: impl Iterator<Item = &'a Self> + Clone) {
        self.tasks.add(&others.clone().map(|other| &other.tasks).collect());
        self.limited.extend(others.flat_map(|other| other.limited.iter().cloned()));
        self.limited.sort_by_key(|(tasks, _)| tasks.start);
    }

    /// Every task that may belong to a sequence.
    pub fn tasks(&self) -> &RangeSet {
        &self.tasks
    }

    /// How many tasks follow this one in its sequence. Only the longest sequences are known so well.
    pub fn successors_of(&self, task: u64) -> u64 {
        let own = self.limited.iter().find(|(tasks, _)| tasks.contains(&task));
        own.map_or(0, |(tasks, _)| tasks.end - task - 1)
    }

    /// Whether some of these `tasks` are in a sequence that is too narrow to keep so many `threads` busy.
    pub(crate) fn starve(&self, threads: u64, tasks: &Range<u64>) -> bool {
        let later = &self.limited[self.limited.partition_point(|(it, _)| it.end <= tasks.start)..];
        let mut among = later.iter().take_while(|(it, _)| it.start < tasks.end);
        threads > WIDTHS[0] && among.any(|(_, width)| *width == Width::Narrow)
    }

    /// Chooses pending tasks for `threads` free threads: the lowest, but the `urgent` ones first.
    pub(crate) fn choose(
        &self,
        pending: &RangeSet,
        urgent: &RangeSet,
        done: &RangeSet,
        threads: u64,
    ) -> RangeSet {
        let (first, second) = (pending.within(urgent), pending.minus(urgent));
        let mut chosen = RangeSet::default();
        for width in WIDTHS {
            chosen = self.lowest(&first, done, width, threads);
            chosen.add(&self.lowest(&second, done, width, threads - chosen.len()));
            if chosen.len() == threads || self.limited.is_empty() {
                break;
            }
        }
        chosen
    }

    /// The pending tasks that may wait in a node's queue. Tasks after a pending sequence may not,
    /// or groups would no longer be completed in order.
    pub(crate) fn queueable(&self, pending: &RangeSet) -> RangeSet {
        let end = pending.first_within(&self.tasks).unwrap_or(u64::MAX);
        pending.within(&(0..end).into())
    }

    /// The lowest `count` tasks `among` these, leaving out those of a limited sequence that come after
    /// its first `width` unfinished ones. It looks only at the sequences that it passes.
    fn lowest(&self, among: &RangeSet, done: &RangeSet, width: u64, mut count: u64) -> RangeSet {
        let mut chosen = Vec::new();
        for &Range { mut start, end } in among.ranges() {
            while start < end && count > 0 {
                let next =
                    self.limited.get(self.limited.partition_point(|(it, _)| it.end <= start));
                let (allowed_end, next_start) = match next {
                    Some((it, own)) if it.start <= start => {
                        (done.nth_missing(it.start, limit(it, *own, width)).min(it.end), it.end)
                    }
                    Some((it, _)) => (it.start, it.start),
                    None => (end, end),
                };
                let taken = allowed_end.min(end).saturating_sub(start).min(count);
                chosen.push(start..start + taken);
                (start, count) = (next_start, count - taken);
            }
        }
        chosen.into_iter().collect()
    }
}

/// The limit of a sequence of these `tasks`, where a `narrow` one has this. A longer file has longer
/// slices, so the step that each takes in turn is a smaller share of them.
fn limit(tasks: &Range<u64>, width: Width, narrow: u64) -> u64 {
    match width {
        Width::Narrow => narrow,
        Width::Wide => (tasks.end.saturating_sub(tasks.start) / 8).clamp(128, 1024).max(4 * narrow),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOST: NonZeroUsize = NonZeroUsize::new(4).unwrap();

    fn set(ranges: &[(u64, u64)]) -> RangeSet {
        ranges.iter().map(|&(start, end)| start..end).collect()
    }

    fn two(width: Width) -> Sequences {
        Sequences::summary(&[(0..1000, width), (1000..2000, width)], MOST)
    }

    #[test]
    fn threads_are_spread_over_narrow_sequences_before_one_gets_many() {
        let (pending, done) = (set(&[(8, 2002)]), set(&[(1, 3)]));
        let choose = |threads| two(Width::Narrow).choose(&pending, &set(&[]), &done, threads);
        assert_eq!(choose(12), set(&[(8, 10), (1000, 1008), (2000, 2002)]));
        assert_eq!(choose(13), set(&[(8, 18), (1000, 1003)]));
        assert_eq!(choose(9999), set(&[(8, 258), (1000, 1256), (2000, 2002)]));
    }

    #[test]
    fn a_wide_sequence_gets_128_threads_before_the_next_gets_any_and_urgent_tasks_go_first() {
        let choose = |urgent| two(Width::Wide).choose(&set(&[(8, 2002)]), &urgent, &set(&[]), 130);
        assert_eq!(choose(set(&[])), set(&[(8, 128), (1000, 1010)]));
        assert_eq!(choose(set(&[(1000, 2000)])), set(&[(8, 10), (1000, 1128)]));
        let long = Sequences::summary(&[(0..9000, Width::Wide), (9000..9999, Width::Wide)], MOST);
        let chosen = long.choose(&set(&[(0, 9999)]), &set(&[]), &set(&[]), 1030);
        assert_eq!(chosen, set(&[(0, 1024), (9000, 9006)]));
    }

    #[test]
    fn no_task_of_a_sequence_is_queued() {
        let sequences = Sequences::summary(&[(5..10, Width::Narrow), (10..15, Width::Wide)], MOST);
        assert_eq!(sequences.queueable(&set(&[(0, 20)])), set(&[(0, 5)]));
        assert_eq!(sequences.queueable(&set(&[(15, 20)])), set(&[(15, 20)]));
    }

    #[test]
    fn a_summary_of_many_is_small_covers_them_all_and_keeps_the_longest() {
        let mut all: Vec<_> = (0..10_000).map(|n| (20 * n..20 * n + 13, Width::Narrow)).collect();
        all.push((300_000..400_000, Width::Narrow));
        let summary = Sequences::summary(&all, MOST);
        assert!(postcard::to_stdvec(&summary).unwrap().len() < 50);
        assert!(summary.tasks.covers(&all.into_iter().map(|(tasks, _)| tasks).collect()));
        assert!(summary.limited.contains(&(300_000..400_000, Width::Narrow)));
    }
}
