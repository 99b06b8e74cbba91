//! The commit log and the heartbeat file, as hosts see them: slow, stale and failing.
//!
//! That the real log behaves so is for `logstep-sim` and the model checker to show.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_collective::{
    membership::{LogStatus, Reply},
    view::{Epoch, View},
};

use crate::{Ending, Machine, Pid, World, shared_view::SharedView};

const PLANNING: Duration = Duration::from_millis(500);

/// The file server, and its clients' caches.
#[derive(Debug, Default)]
pub(crate) struct Server {
    /// While set, every call hangs.
    pub stalled: bool,
    /// The machines whose calls hang.
    pub cut_off: BTreeSet<Machine>,
    /// The share of requests that fail. A proposal may take effect all the same.
    pub error_rate: f64,
    /// For up to how long a client remembers where the log ended.
    pub staleness: Duration,
    pub requests: u64,
    pub log: Vec<Record>,
    /// Counts the writes of the heartbeat file.
    pub heartbeat: u64,
    /// Each machine's idea of the log's length, and until when it keeps that.
    caches: BTreeMap<Machine, (usize, Duration)>,
}

#[derive(Clone, Debug)]
pub(crate) enum Record {
    Opening(SharedView),
    Phase,
    End(Ending),
}

impl Server {
    pub fn answers(&self, machine: Machine) -> bool {
        !self.stalled && !self.cut_off.contains(&machine)
    }

    /// Adds a record, unless its position is taken. Says whether it did.
    pub fn append(&mut self, position: usize, record: Record) -> bool {
        let is_free = self.log.len() == position;
        self.log.extend(is_free.then_some(record));
        is_free
    }

    /// The number of records up to the opening of an epoch, inclusive.
    pub fn len_at(&self, epoch: Epoch) -> usize {
        let opens_it = |record: &Record| record.view().is_some_and(|view| view.epoch == epoch);
        self.log.iter().rposition(opens_it).expect("hosts know only of epochs in the log") + 1
    }
}

impl Record {
    fn view(&self) -> Option<&SharedView> {
        if let Self::Opening(view) = self { Some(view) } else { None }
    }
}

impl World {
    /// The views in the log, in order.
    pub fn views(&self) -> impl DoubleEndedIterator<Item = &View> {
        self.server.log.iter().filter_map(|record| Some(&**record.view()?))
    }

    /// Makes a request to storage. Anything may happen before and after its `effect`.
    pub(crate) fn request<T: 'static>(
        &mut self,
        pid: Pid,
        effect: impl FnOnce(&mut Self) -> T + 'static,
        then: impl FnOnce(&mut Self, T) + 'static,
    ) {
        self.travel(pid, Duration::ZERO, move |world| {
            world.server.requests += 1;
            let result = effect(world);
            world.travel(pid, Duration::ZERO, |world| then(world, result));
        });
    }

    /// Draws whether a request succeeds.
    pub(crate) fn succeeds(&mut self) -> bool {
        self.rng.f64() >= self.server.error_rate
    }

    /// What a host finds in the log, unless that fails.
    pub(crate) fn look(&mut self, pid: Pid) -> Option<LogStatus<SharedView, Ending>> {
        self.succeeds().then_some(())?;
        let (known, now) = (self.known_len(pid), self.now());
        let fresh = (self.server.log.len(), now + self.up_to(self.server.staleness));
        let cache = self.server.caches.entry(self.hosts[pid].machine).or_insert(fresh);
        if cache.0 < known || cache.1 <= now {
            *cache = fresh;
        }
        let log = &self.server.log[..cache.0];
        self.hosts[pid].log_len = log.len();
        Some(LogStatus {
            opening: log.iter().rev().find_map(Record::view).cloned(),
            ending: if let Some(&Record::End(ending)) = log.last() { Some(ending) } else { None },
            heartbeat: self.server.heartbeat << 32 | log.len() as u64,
        })
    }

    /// Carries out a proposal, as `logstep_engine`'s `EpochLog` does.
    pub(crate) fn propose(&mut self, pid: Pid, view: View) {
        let len_when_judged = self.known_len(pid);
        let consider = move |world: &mut Self, seen: Option<LogStatus<SharedView, Ending>>| {
            let Some(LogStatus { opening, ending, .. }) = &seen else {
                return world.reply(pid, Reply::Looked(None));
            };
            let is_next = opening.as_ref().map_or(Epoch(0), |it| it.epoch).next() == view.epoch;
            let goes_on =
                opening.iter().flat_map(|it| &it.hosts).any(|it| it.id == view.hosts[0].id);
            let has_stood_still = world.hosts[pid].log_len == len_when_judged;
            if is_next && goes_on && ending.is_none() {
                world.open(pid, view.into(), true);
            } else if is_next && !goes_on && has_stood_still && *ending != Some(Ending::Complete) {
                let planning = world.up_to(PLANNING);
                world.after_on(pid, planning, move |world| world.open(pid, view.into(), false));
            } else {
                world.reply(pid, Reply::Looked(seen));
            }
        };
        self.request(pid, move |world| world.look(pid), consider);
    }

    /// Appends an opening. If its launch `goes_on`, the old leader's phases do not stop it.
    fn open(&mut self, pid: Pid, view: SharedView, goes_on: bool) {
        let (position, record) = (self.hosts[pid].log_len, Record::Opening(view.clone()));
        self.hosts[pid].log_len += 1;
        let conclude = move |world: &mut Self, _| {
            if goes_on && matches!(world.server.log[position], Record::Phase) {
                return world.open(pid, view, goes_on);
            }
            let seen = world.look(pid);
            world.reply(pid, Reply::Looked(seen));
        };
        self.request(pid, move |world| world.server.append(position, record), conclude);
    }

    /// Now and then a request or its reply is slow, which gives rivals time to come between.
    fn travel(&mut self, pid: Pid, pause: Duration, arrive: impl FnOnce(&mut Self) + 'static) {
        let most = Duration::from_millis(if self.rng.u8(..10) == 0 { 100 } else { 15 });
        let delay = pause + self.up_to(most);
        self.after_on(pid, delay, move |world| {
            if world.server.answers(world.hosts[pid].machine) {
                return arrive(world);
            }
            let pause = Duration::from_millis(world.rng.u64(50..1_000));
            world.travel(pid, pause, arrive);
        });
    }
}
