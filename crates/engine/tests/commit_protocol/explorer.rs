//! Visits every state of storage that the hosts can reach, and every state of each host there.
//!
//! Hosts meet only through storage. So the search keeps pairs of a storage and one host's state, and
//! never the states of all hosts together (*thread-modular* checking, after Flanagan and Qadeer). A
//! host either makes its next call, or stands still while storage changes in a way in which another
//! host has been seen to change it. That covers every interleaving, and perhaps some that cannot
//! happen: it may raise a false alarm, but misses nothing.
//!
//! A host is a function of the replies that it has had, so that history stands for its state. To
//! learn what it does after a new history, it is run again from its start with those replies. Where
//! its past no longer matters, as at a checkpoint, the first history to get there stands for all.

use std::{
    cell::RefCell,
    collections::{HashMap, HashSet},
    fmt,
    hash::Hash,
    iter,
    ops::Index,
    rc::Rc,
};

use anyhow::{Result, bail, ensure};
use logstep_collective::view::Epoch;
use rustc_hash::FxBuildHasher;

use crate::{
    CleanUp, Scenario,
    host::Setting,
    invariants::Logged,
    machine,
    storage::{Bytes, Call, Reply, Storage},
};

/// Storage with the first epoch opened.
const START: StorageId = 0;

/// The history of a host that has ended.
const ENDED: HistoryId = 0;

type CallId = u32;
type HistoryId = u32;
type ReplyId = u32;
type StorageId = u32;
type HostNumber = u8;
type Map<K, V> = HashMap<K, V, FxBuildHasher>;

/// How much was explored.
#[derive(Debug)]
pub struct Extent {
    states: usize,
    storages: usize,
    histories: usize,
}

struct Explorer {
    scenario: Scenario,
    setting: Setting,
    storages: Numbered<Storage>,
    /// What the log says in each of them.
    logged: Vec<Rc<Logged>>,
    logs: Map<Vec<Bytes>, Rc<Logged>>,
    calls: Numbered<Call>,
    replies: Numbered<Reply>,
    histories: Vec<History>,
    /// The history that follows from each reply.
    children: Map<(HistoryId, ReplyId), HistoryId>,
    /// The history that stands for all which have made this call.
    representatives: Map<CallId, HistoryId>,
    effects: Map<(StorageId, CallId), Effect>,
}

/// What has been found about one state of storage.
#[derive(Default)]
struct Visits {
    /// The hosts that can be here, each with its history.
    hosts: HashSet<(HostNumber, HistoryId), FxBuildHasher>,
    /// What it can turn into, and by whose call.
    changes: Vec<(HostNumber, StorageId)>,
}

#[derive(Clone, Copy)]
struct History {
    /// The host that first had it.
    host: HostNumber,
    /// The history before it, and the reply since.
    parent: Option<(HistoryId, ReplyId)>,
    next: CallId,
}

/// What a call does to one state of storage.
#[derive(Clone, Copy)]
struct Effect {
    storage: StorageId,
    reply: ReplyId,
    is_independent: bool,
}

/// Gives each value a small number, by which it is then compared.
struct Numbered<T> {
    values: Vec<Rc<T>>,
    numbers: Map<Rc<T>, u32>,
}

/// Gives the first broken promise, if there is one, with the calls that led to it.
pub fn explore(scenario: Scenario) -> Result<Extent, String> {
    let mut explorer = Explorer::new(scenario).map_err(|error| format!("{error:#}"))?;
    let (mut visits, mut pending) = (Vec::<Visits>::new(), Vec::new());
    for host in explorer.setting.hosts() {
        let start = explorer.grow(host, None, START).map_err(|error| format!("{error:#}"))?;
        pending.push((START, host, start));
    }
    while let Some((storage, host, history)) = pending.pop() {
        visits.resize_with(explorer.logged.len(), Visits::default);
        let Visits { hosts, changes } = &mut visits[storage as usize];
        if history == ENDED || !hosts.insert((host, history)) {
            continue;
        }
        let by_others = changes.iter().filter(|&&(writer, _)| writer != host);
        pending.extend(by_others.map(|&(_, changed)| (changed, host, history)));

        let (after, next) = explorer.step(storage, history).map_err(|violation| {
            format!("{violation:#}\n{}", explorer.describe(storage, host, history))
        })?;
        if after != storage && !changes.contains(&(host, after)) {
            changes.push((host, after));
            let others = hosts.iter().filter(|&&(other, _)| other != host);
            pending.extend(others.map(|&(other, history)| (after, other, history)));
        }
        pending.push((after, host, next));
    }
    let states = visits.iter().map(|visits| visits.hosts.len()).sum();
    Ok(Extent { states, storages: visits.len(), histories: explorer.histories.len() })
}

impl Explorer {
    fn new(scenario: Scenario) -> Result<Self> {
        let mut storage = Storage::new();
        let setting = machine::run_alone(&mut storage, || Setting::prepare(scenario))?;
        let (logged, logs, children, representatives, effects) = Default::default();
        let mut explorer = Self {
            scenario,
            setting,
            storages: Numbered::new(),
            logged,
            logs,
            calls: Numbered::new(),
            replies: Numbered::new(),
            histories: vec![History { host: 0, parent: None, next: CallId::MAX }],
            children,
            representatives,
            effects,
        };
        explorer.admit(storage)?;
        Ok(explorer)
    }

    /// One call of a host, with the independent calls that follow it.
    fn step(&mut self, from: StorageId, start: HistoryId) -> Result<(StorageId, HistoryId)> {
        let (mut storage, mut at) = (from, start);
        let mut is_clearing_up = self.scenario.clean_up == CleanUp::AtOnce
            && matches!(self.next_call(start), Call::CleanUp(_));
        while at != ENDED {
            let History { host, next, .. } = self.histories[at as usize];
            // Once it has tried its rename, the first leader has too many ways to find its output gone.
            if host == 0 && self.scenario.overwrites() && self.calls[next].looks_for_receipt() {
                return Ok((storage, ENDED));
            }
            let effect = self.effect(storage, next)?;
            is_clearing_up &= !matches!(self.calls[next], Call::Checkpoint(_));
            if at != start && !effect.is_independent && !is_clearing_up {
                break;
            }
            storage = effect.storage;
            at = match self.children.get(&(at, effect.reply)) {
                Some(&child) => child,
                None => self.follow(host, (at, effect.reply), storage)?,
            };
        }
        Ok((storage, at))
    }

    /// Makes a call, and checks the promises after it.
    fn effect(&mut self, from: StorageId, id: CallId) -> Result<Effect> {
        if let Some(&known) = self.effects.get(&(from, id)) {
            return Ok(known);
        }
        let (before, call) = (&self.storages[from], &self.calls[id]);
        match *call {
            Call::Claim(claim) => self.logged[from as usize].check_claim(claim, before)?,
            Call::Spare(ref record, ref bytes) => {
                ensure!(before.file(record) == Some(bytes), "a spare is not a copy of its record");
            }
            Call::CleanUp(_) => self.logged[from as usize].check_was_published(Epoch(1), before)?,
            _ => {}
        }
        let is_independent = before.is_independent(call, self.scenario.overwrites());
        let (reply, storage) = match before.reply(call, self.scenario.links) {
            Some(reply) => (reply, from),
            None => {
                let mut after = before.clone();
                let reply = after.apply(call, self.scenario.links);
                self.logged[from as usize].check_change(before, &after)?;
                ensure!(after.records().starts_with(&before.records()), "a record has changed");
                (reply, self.admit(after)?)
            }
        };
        let effect = Effect { storage, reply: self.replies.number(reply), is_independent };
        self.effects.insert((from, id), effect);
        Ok(effect)
    }

    /// Numbers a state of storage, and checks it if it is new.
    fn admit(&mut self, storage: Storage) -> Result<StorageId> {
        let id = self.storages.number(storage);
        if id as usize == self.logged.len() {
            let storage = &self.storages[id];
            let logged = match self.logs.get(&storage.records()) {
                Some(logged) => logged.clone(),
                None => Logged::read(storage, self.scenario)?,
            };
            logged.check(storage)?;
            self.logs.insert(storage.records(), logged.clone());
            self.logged.push(logged);
        }
        Ok(id)
    }

    /// Finds the history that follows a reply which this one has not had before.
    fn follow(
        &mut self,
        host: HostNumber,
        edge: (HistoryId, ReplyId),
        storage: StorageId,
    ) -> Result<HistoryId> {
        let call = self.histories[edge.0 as usize].next;
        let key = match self.calls[call] {
            // Any number of hosts would delete the same files in the same order, so one is enough.
            Call::CleanUp(_) if self.replies[edge.1] != Reply::Done => return Ok(ENDED),
            Call::Checkpoint(_) | Call::CleanUp(_) | Call::Clearing(_) => call,
            Call::Forget => {
                let is_start = |&(at, _): &_| *self.next_call(at) == Call::Detach;
                let (start, _) = self.ancestry(Some(edge)).find(is_start).unwrap();
                self.calls.number(Call::Checkpoint(format!("it detached a thread at {start}")))
            }
            _ => return self.grow(host, Some(edge), storage),
        };
        let child = match self.representatives.get(&key) {
            Some(&known) => known,
            None => self.grow(host, Some(edge), storage)?,
        };
        self.representatives.insert(key, child);
        self.children.insert(edge, child);
        Ok(child)
    }

    /// Finds what a host does after a new history. Running it again is costly, so it goes on alone
    /// with a copy of `storage`, as far as the next place where histories may meet.
    fn grow(
        &mut self,
        host: HostNumber,
        parent: Option<(HistoryId, ReplyId)>,
        storage: StorageId,
    ) -> Result<HistoryId> {
        let known = |(_, reply)| self.replies[reply].clone();
        let mut past: Vec<_> = self.ancestry(parent).map(known).collect();
        let (mut storage, links) = (self.storages[storage].clone(), self.scenario.links);
        let future = Rc::new(RefCell::new(Vec::new()));
        let noted = future.clone();
        let server = move |call| {
            past.pop().or_else(|| {
                let may_meet = matches!(
                    call,
                    Call::Checkpoint(_) | Call::Forget | Call::CleanUp(_) | Call::Clearing(_)
                );
                let reply = (!may_meet).then(|| storage.apply(&call, links));
                noted.borrow_mut().push((call, reply.clone()));
                reply
            })
        };
        let ending = machine::run(Box::new(server), || self.setting.run(host.into()));
        let mut future = future.take();
        // A failure is reported once it is reached, since a promise may be broken on the way.
        if let Some(Err(error)) = &ending {
            let Some((_, reply)) = future.last_mut() else {
                bail!("host {host} failed: {error:#}")
            };
            *reply = None;
        }

        let first = if future.is_empty() { ENDED } else { self.histories.len() as HistoryId };
        let mut edge = parent;
        for (call, reply) in future {
            let (id, next) = (self.histories.len() as HistoryId, self.calls.number(call));
            self.histories.push(History { host, parent: edge, next });
            self.children.extend(edge.map(|edge| (edge, id)));
            edge = reply.map(|reply| (id, self.replies.number(reply)));
        }
        self.children.extend(edge.map(|edge| (edge, ENDED)));
        Ok(first)
    }

    fn next_call(&self, history: HistoryId) -> &Call {
        &self.calls[self.histories[history as usize].next]
    }

    /// Latest first.
    fn ancestry(
        &self,
        last: Option<(HistoryId, ReplyId)>,
    ) -> impl Iterator<Item = (HistoryId, ReplyId)> {
        iter::successors(last, |&(before, _)| self.histories[before as usize].parent)
    }

    /// A host's last calls, and storage before its next. Calls before a checkpoint may be from another
    /// path to it.
    fn describe(&self, storage: StorageId, host: HostNumber, history: HistoryId) -> String {
        let mut lines = vec![format!("host {host} is about to {}", self.next_call(history))];
        for (before, reply) in self.ancestry(self.histories[history as usize].parent).take(60) {
            let reply = format!("{:?}", self.replies[reply]);
            lines.push(format!("{} -> {reply:.60}", self.next_call(before)));
        }
        lines.reverse();
        format!("{}\nStorage holds:\n{}", lines.join("\n"), self.storages[storage])
    }
}

impl<T: Eq + Hash> Numbered<T> {
    fn new() -> Self {
        Self { values: Vec::new(), numbers: Map::default() }
    }

    fn number(&mut self, value: T) -> u32 {
        let value = Rc::new(value);
        *self.numbers.entry(value.clone()).or_insert_with(|| {
            self.values.push(value);
            self.values.len() as u32 - 1
        })
    }
}

impl<T> Index<u32> for Numbered<T> {
    type Output = T;

    fn index(&self, number: u32) -> &T {
        &self.values[number as usize]
    }
}

impl fmt::Display for Extent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { states, storages, histories } = self;
        write!(f, "{states} states, of {storages} storages and {histories} histories")
    }
}
