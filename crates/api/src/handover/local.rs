//! Handovers among the threads of one process, for the serial run and for tests.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use logstep_io::sync::{Condvar, Mutex, MutexGuard};

use super::{Cursor, Handover, Handovers, SequenceId};
use crate::Context;

#[derive(Clone, Default)]
pub struct LocalHandovers(Arc<(Mutex<BTreeMap<SequenceId, Sequence>>, Condvar)>);

#[derive(Default)]
struct Sequence {
    cursors: BTreeMap<u64, Cursor>,
    /// The positions of the tasks that have joined.
    joined: Vec<u64>,
}

struct LocalHandover {
    all: LocalHandovers,
    sequence: SequenceId,
    position: u64,
}

impl LocalHandovers {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<SequenceId, Sequence>> {
        self.0.0.lock()
    }

    fn update(&self, sequence: SequenceId, update: impl FnOnce(&mut Sequence)) {
        update(self.lock().entry(sequence).or_default());
        self.0.1.notify_all();
    }
}

impl Handovers for LocalHandovers {
    fn join(&self, sequence: SequenceId, position: u64) -> Box<dyn Handover> {
        self.update(sequence, |sequence| sequence.joined.push(position));
        Box::new(LocalHandover { all: self.clone(), sequence, position })
    }
}

impl Handover for LocalHandover {
    fn wait_for(&mut self, least: u64, _: &Context) -> Result<Cursor> {
        let mut all = self.all.lock();
        loop {
            let Sequence { cursors, joined } = all.entry(self.sequence).or_default();
            let latest = cursors.range(..=self.position).next_back().map(|(_, cursor)| cursor);
            let missing = latest.map_or(0, |cursor| cursor.position)..self.position;
            if missing.start >= least || !joined.iter().any(|position| missing.contains(position)) {
                return Ok(latest.cloned().unwrap_or_default());
            }
            all = self.all.0.1.wait(all);
        }
    }

    fn has_come(&mut self) -> bool {
        let has_it = |it: &Sequence| it.cursors.contains_key(&self.position);
        self.position == 0 || self.all.lock().get(&self.sequence).is_some_and(has_it)
    }

    fn publish(&mut self, cursor: &Cursor) {
        self.all.update(self.sequence, |sequence| {
            sequence.cursors.insert(cursor.position, cursor.clone());
        });
    }
}

impl Drop for LocalHandover {
    fn drop(&mut self) {
        self.all.update(self.sequence, |Sequence { joined, .. }| {
            joined.iter().position(|&at| at == self.position).map(|at| joined.swap_remove(at));
        });
    }
}
