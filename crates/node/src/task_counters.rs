//! What the job has counted in each unsaved task.
//!
//! One task of a batch may be accepted from this node and the next from another, so a sum for the batch would be wrong. A
//! node may have millions of short tasks, so each takes only a few bytes.

use logstep_api::Counters;
use logstep_protocol::{message::usage::GroupCounters, shape::Shape};
use logstep_store::ranges::RangeSet;

#[derive(Default)]
pub struct TaskCounters {
    /// Those of all counters so far.
    names: Vec<String>,
    batches: Vec<Batch>,
}

struct Batch {
    /// Those of its tasks that still count.
    tasks: RangeSet,
    /// Its [`Rows`], serialized.
    rows: Box<[u8]>,
}

/// For each task, its amounts, each with the place of its name.
type Rows = Vec<(u64, Vec<(usize, u64)>)>;

impl TaskCounters {
    /// Takes what was `counted` in each task of a batch, of which only some `tasks` are kept.
    pub fn add(&mut self, tasks: &RangeSet, counted: Vec<(u64, Counters)>) {
        let mut row = |counters: Counters| {
            Vec::from_iter(counters.into_iter().map(|(name, amount)| (self.place_of(name), amount)))
        };
        let rows = Rows::from_iter(counted.into_iter().map(|(task, it)| (task, row(it))));
        if !rows.is_empty() && !tasks.is_empty() {
            let rows = postcard::to_stdvec(&rows).expect("plain data serializes").into();
            self.batches.push(Batch { tasks: tasks.clone(), rows });
        }
    }

    pub fn remove(&mut self, tasks: &RangeSet) {
        self.batches.retain_mut(|batch| {
            if batch.tasks.meets(tasks) {
                batch.tasks.remove(tasks);
            }
            !batch.tasks.is_empty()
        });
    }

    /// The sums over some tasks.
    pub fn sums(&self, tasks: &RangeSet, shape: &Shape) -> GroupCounters {
        let mut sums = GroupCounters::default();
        for batch in self.batches.iter().filter(|it| it.tasks.meets(tasks)) {
            let wanted = batch.tasks.within(tasks);
            let rows: Rows = postcard::from_bytes(&batch.rows).expect("it has serialized them");
            for (task, row) in rows.into_iter().filter(|(task, _)| wanted.contains(*task)) {
                let named = row.into_iter().map(|(at, amount)| (self.names[at].clone(), amount));
                sums.count(shape.group_of(task), &named.collect());
            }
        }
        sums
    }

    fn place_of(&mut self, name: String) -> usize {
        self.names.iter().position(|it| *it == name).unwrap_or_else(|| {
            self.names.push(name);
            self.names.len() - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use logstep_api::Plan;

    use super::*;

    #[test]
    fn a_task_that_another_node_has_done_first_counts_for_nothing_here() {
        let (shape, mut counters) = (Shape::of(&Plan::new(3)).unwrap(), TaskCounters::default());
        let reads = |amount| Counters::from([("reads".to_owned(), amount)]);
        counters.add(&(0..2).into(), vec![(0, reads(1)), (1, reads(10)), (2, reads(100))]);
        counters.remove(&1.into());
        let sums = counters.sums(&(0..3).into(), &shape);
        assert_eq!(sums.total(&0.into(), &GroupCounters::default()), reads(1));
    }
}
