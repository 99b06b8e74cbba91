//! The safety checkers. They hold what processes were told against what storage keeps.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap, HashSet},
    pin::pin,
    rc::Rc,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_collective::view::{Epoch, HostId, NodeId};
use logstep_engine::internals::{LoggedEpoch, messages::Ending};
use logstep_protocol::message::record::{EpochRecord, Record};
use logstep_store::log::Protocol;

use crate::{
    Machine, NodeSide, Pid, World,
    storage::{Mount, Server},
};

/// What the world's processes were told, noted as it happened.
#[derive(Debug, Default)]
pub struct Witness {
    /// Every host that was ever started.
    pub pids: HashMap<HostId, Pid>,
    pub(crate) latest_on: HashMap<Machine, Pid>,
    /// The epochs that hosts have entered, by position.
    openings: BTreeMap<u64, Arc<EpochRecord>>,
    /// The records that leaders were told they had committed, and in which epochs.
    commits: BTreeMap<u64, (Epoch, Record)>,
    violation: Option<String>,
}

impl Witness {
    /// Whether a promise is known to be broken already.
    pub fn saw_violation(&self) -> bool {
        self.violation.is_some()
    }

    /// The epochs that hosts have entered, in order.
    pub fn openings(&self) -> impl DoubleEndedIterator<Item = &EpochRecord> {
        self.openings.values().map(|opening| &**opening)
    }
}

impl<N: NodeSide> World<N> {
    /// Notes that the leader of `epoch` was told that it had won a position.
    pub fn see_committed(&mut self, epoch: Epoch, position: u64, record: &Record) {
        self.expect_durable(position);
        if self.witness.commits.insert(position, (epoch, record.clone())).is_some() {
            self.violate(format!("two leaders won position {position}"));
        }
    }

    /// Checks all that must hold at every moment, whatever the faults.
    pub fn check_safety(&self) -> Result<()> {
        if let Some(violation) = &self.witness.violation {
            bail!("{violation}");
        }
        let log = self.durable_log()?;
        for (&position, opening) in &self.witness.openings {
            let kept =
                matches!(log.get(position as usize), Some(Record::Epoch(o)) if *o == **opening);
            ensure!(kept, "epoch {} was entered, but is not in the log", opening.view.epoch);
        }
        for (&position, (_, record)) in &self.witness.commits {
            ensure!(log.get(position as usize) == Some(record), "commit {position} was lost");
        }
        let is_sealed = matches!(log.last(), Some(Record::Sealed(_)));
        let completed = self.hosts.iter().any(|host| host.ending() == Some(&Ending::Complete));
        ensure!(is_sealed || !completed, "a host exited 0, but the output is not sealed");
        self.check_order(&log)
    }

    pub(crate) fn see_opened(&mut self, LoggedEpoch { opening, position }: &LoggedEpoch) {
        self.expect_durable(*position);
        let first = self.witness.openings.entry(*position).or_insert_with(|| Arc::clone(opening));
        if !Arc::ptr_eq(first, opening) && first != opening {
            self.violate(format!("two views were opened at position {position}"));
        }
    }

    fn check_order(&self, log: &[Record]) -> Result<()> {
        let mut current: Option<&EpochRecord> = None;
        let mut departed = HashSet::new();
        for (position, record) in log.iter().enumerate() {
            let previous = position.checked_sub(1).map(|position| &log[position]);
            ensure!(!matches!(previous, Some(Record::Sealed(_))), "a record follows the seal");
            let is_halted = matches!(previous, Some(Record::Halt(_)));
            if let Record::Epoch(opening) = record {
                check_succession(current, opening, is_halted, &mut departed)
                    .with_context(|| format!("epoch {}", opening.view.epoch))?;
                current = Some(opening);
            } else if let Some((epoch, _)) = self.witness.commits.get(&(position as u64)) {
                let leads = current.is_some_and(|current| current.view.epoch == *epoch);
                ensure!(leads && !is_halted, "epoch {epoch} was over when it wrote {position}");
            }
        }
        Ok(())
    }

    /// The records that a crash of the file server would leave.
    fn durable_log(&self) -> Result<Vec<Record>> {
        read_from(self.server.borrow().durable_copy(), 0)
    }

    fn expect_durable(&mut self, position: u64) {
        if !self.server.borrow().is_durable(&format!("{position:010}")) {
            self.violate(format!("record {position} was acted on before it was durable"));
        }
    }

    pub(crate) fn violate(&mut self, violation: String) {
        self.trace(format_args!("VIOLATION: {violation}"));
        self.witness.violation.get_or_insert(violation);
    }
}

fn read_from(server: Server, first: u64) -> Result<Vec<Record>> {
    let log = Protocol::new(Mount::new(Rc::new(RefCell::new(server)), 0), "checker", 0);
    let mut reading = pin!(async {
        let mut records = Vec::new();
        while let Some(bytes) = log.read(first + records.len() as u64).await? {
            records.push(logstep_protocol::stored::decode(&bytes)?);
        }
        Ok(records)
    });
    loop {
        if let Poll::Ready(log) = reading.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return log;
        }
    }
}

fn check_succession(
    before: Option<&EpochRecord>,
    EpochRecord { view, launch, .. }: &EpochRecord,
    is_halted: bool,
    departed: &mut HashSet<NodeId>,
) -> Result<()> {
    let addresses: HashSet<_> = view.hosts.iter().map(|host| host.address).collect();
    ensure!(addresses.len() == view.hosts.len(), "two hosts have one address");
    ensure!(!addresses.is_empty(), "the view is empty");
    ensure!(view.hosts.iter().all(|host| !host.nodes.is_empty()), "a host has no node");
    ensure!(view.node_ids().all(|node| !departed.contains(&node)), "a node has come back");
    ensure!(view.epoch == before.map_or(Epoch(0), |b| b.view.epoch).next(), "it is out of turn");
    let Some(before) = before else { return Ok(()) };

    let nodes: HashSet<_> = view.node_ids().collect();
    departed.extend(before.view.node_ids().filter(|node| !nodes.contains(node)));
    let ids: Vec<_> = view.hosts.iter().map(|host| host.id).collect();
    let staying: HashSet<_> = ids.iter().collect();
    let survivors = before.view.hosts.iter().map(|host| host.id).filter(|id| staying.contains(id));
    let survivors: Vec<_> = survivors.collect();
    ensure!(ids.starts_with(&survivors), "a host has jumped the order of seniority");
    ensure!(survivors.is_empty() == (*launch != before.launch), "it has the wrong launch");
    ensure!(survivors.is_empty() || !is_halted, "it carries on a launch that has halted");
    Ok(())
}
