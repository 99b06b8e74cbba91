//! Visits every state that three hosts can reach.
//!
//! A host is a function of the replies that it has had, so that history stands for its state. The
//! histories form a tree. To grow it, the host is run again from its start, and stopped at its next call.

use std::{
    cell::{Cell, RefCell},
    collections::{HashMap, HashSet},
    rc::Rc,
};

use crate::{
    host::{self, End, Scenario},
    invariants::{self, Facts},
    machine,
    storage::{Call, Links, Reply, Storage},
};

const HOSTS: usize = 3;

/// An index into [`Explorer::storages`].
type StorageId = u32;
/// An index into [`Explorer::histories`].
type HistoryId = u32;
type State = (StorageId, [HistoryId; HOSTS]);

struct Explorer {
    scenario: Scenario,
    links: Links,
    storages: Vec<(Storage, Facts)>,
    storage_ids: HashMap<Storage, StorageId>,
    histories: Vec<History>,
    /// The history that follows from each reply.
    children: HashMap<(HistoryId, Reply), HistoryId>,
    steps: HashMap<(StorageId, HistoryId), (StorageId, HistoryId)>,
}

struct History {
    host: u64,
    /// The history before it, and the reply since.
    parent: Option<(HistoryId, Reply)>,
    announced: u64,
    next: Next,
}

enum Next {
    Call(Call),
    End(End),
}

/// Gives the number of states, or the first broken promise with the calls that led to it.
pub fn explore(scenario: Scenario, links: Links) -> Result<usize, String> {
    let (storages, storage_ids, histories, children, steps) = Default::default();
    let mut explorer =
        Explorer { scenario, links, storages, storage_ids, histories, children, steps };
    let mut start = (explorer.intern(Storage::new())?, [0; HOSTS]);
    for host in 0..HOSTS {
        start.1[host] = explorer.grow(host as u64, None)?;
    }
    let (mut seen, mut pending) = (HashSet::from([start]), vec![start]);
    while let Some(state) = pending.pop() {
        let blame =
            |explorer: &Explorer, violation| format!("{violation}\n{}", explorer.describe(state));
        explorer.check(state).map_err(|violation| blame(&explorer, violation))?;
        for host in 0..HOSTS {
            let mut next = state;
            (next.0, next.1[host]) = explorer
                .step(state.0, state.1[host])
                .map_err(|violation| blame(&explorer, violation))?;
            if seen.insert(next) {
                pending.push(next);
            }
        }
    }
    Ok(seen.len())
}

impl Explorer {
    /// What hosts have told their users must be true.
    fn check(&self, (storage, histories): State) -> Result<(), String> {
        let facts = self.storages[storage as usize].1;
        for history in histories.map(|id| &self.histories[id as usize]) {
            if history.announced > facts.saved_tasks {
                return Err("a phase that was announced as saved is lost".into());
            }
            if matches!(history.next, Next::End(End::Complete)) && !facts.has_output {
                return Err("a host has succeeded without an output".into());
            }
        }
        Ok(())
    }

    /// One call of a host, with the independent calls that follow it.
    fn step(
        &mut self,
        from: StorageId,
        start: HistoryId,
    ) -> Result<(StorageId, HistoryId), String> {
        if let Some(&known) = self.steps.get(&(from, start)) {
            return Ok(known);
        }
        let (mut storage, mut at) = (self.storages[from as usize].0.clone(), start);
        while let Next::Call(call) = &self.histories[at as usize].next
            && (at == start || storage.is_independent(call))
        {
            let edge = (at, storage.apply(call, self.links));
            at = match self.children.get(&edge) {
                Some(&child) => child,
                None => self.grow(self.histories[at as usize].host, Some(edge))?,
            };
        }
        let step = (self.intern(storage)?, at);
        self.steps.insert((from, start), step);
        Ok(step)
    }

    /// Finds what a host does after a new history.
    fn grow(&mut self, host: u64, parent: Option<(HistoryId, Reply)>) -> Result<HistoryId, String> {
        let mut replies: Vec<_> =
            self.ancestry(parent.as_ref()).map(|(_, reply)| reply.clone()).collect();
        let (unanswered, announced) = (Rc::new(RefCell::new(None)), Cell::new(0));
        let noted = unanswered.clone();
        let server = move |call| replies.pop().or_else(|| noted.replace(Some(call)).and(None));
        let next = match machine::run(Box::new(server), || {
            host::run(host, self.scenario, &announced)
        }) {
            Some(end) => Next::End(end.map_err(|error| format!("host {host} failed: {error:#}"))?),
            None => Next::Call(unanswered.take().unwrap()),
        };
        let id = self.histories.len() as HistoryId;
        self.children.extend(parent.clone().map(|edge| (edge, id)));
        self.histories.push(History { host, parent, announced: announced.get(), next });
        Ok(id)
    }

    fn intern(&mut self, storage: Storage) -> Result<StorageId, String> {
        if let Some(&id) = self.storage_ids.get(&storage) {
            return Ok(id);
        }
        let facts = invariants::check(&storage).map_err(|violation| format!("{violation:#}"))?;
        let id = self.storages.len() as StorageId;
        self.storage_ids.insert(storage.clone(), id);
        self.storages.push((storage, facts));
        Ok(id)
    }

    /// Latest first.
    fn ancestry<'a>(
        &'a self,
        last: Option<&'a (HistoryId, Reply)>,
    ) -> impl Iterator<Item = &'a (HistoryId, Reply)> {
        std::iter::successors(last, |(before, _)| self.histories[*before as usize].parent.as_ref())
    }

    /// Each host's last calls.
    fn describe(&self, (_, histories): State) -> String {
        let mut lines = Vec::new();
        for history in histories.map(|id| &self.histories[id as usize]) {
            for (before, reply) in self.ancestry(history.parent.as_ref()).take(30) {
                if let Next::Call(call) = &self.histories[*before as usize].next {
                    lines.push(format!(
                        "host {}: {:.90} -> {:.60}",
                        history.host,
                        format!("{call:?}"),
                        format!("{reply:?}")
                    ));
                }
            }
        }
        lines.reverse();
        lines.join("\n")
    }
}
