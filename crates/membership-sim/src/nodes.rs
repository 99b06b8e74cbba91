//! Nodes that move no data, but need and report what real ones do.
//!
//! An epoch works while all its nodes are up, have entered it, and can reach their peers and
//! storage. Its leader then saves phases.

use std::{collections::BTreeMap, time::Duration};

use logstep_collective::{
    membership::Local,
    view::{Host, NodeId},
};

use crate::{Ending, Network, Pid, World, shared_view::SharedView, storage::Record};

const TICK: Duration = Duration::from_millis(200);
const TICKS_PER_PHASE: u64 = 10;
/// Up to this many hosts, each is every other's peer.
const FULL_MESH: usize = 32;

/// One host's nodes in one epoch.
struct Shift {
    pid: Pid,
    view: SharedView,
    /// Places in the view.
    peers: Vec<usize>,
    cut_since: BTreeMap<usize, Duration>,
    is_leader: bool,
    log_len: usize,
    ticks: u64,
}

impl Shift {
    fn wait(self, world: &mut World) {
        world.after_on(self.pid, TICK, |world| self.tick(world));
    }

    fn tick(mut self, world: &mut World) {
        if !self.is_current(world, self.pid) {
            return;
        }
        if let Some(broken) = self.find_broken_link(world) {
            return world.tell(self.pid, broken);
        }
        if !self.is_leader || !self.works(world) {
            return self.wait(world);
        }
        self.ticks += 1;
        world.last_work = Some((world.now(), self.view.hosts.len()));
        if world.hosts[self.pid].stopping {
            self.commit(world, Record::End(Ending::Stopped));
        } else if world.is_work_done {
            self.commit(world, Record::End(Ending::Complete));
        } else if self.ticks.is_multiple_of(TICKS_PER_PHASE) {
            self.commit(world, Record::Phase);
        } else {
            self.wait(world);
        }
    }

    fn commit(mut self, world: &mut World, record: Record) {
        let (pid, position, appended) = (self.pid, self.log_len, record.clone());
        self.log_len += 1;
        let append = move |world: &mut World| world.server.append(position, appended);
        world.request(pid, append, move |world, has_won| match record {
            _ if !has_won => world.tell(pid, Local::Fenced),
            // A node that its host has killed meanwhile says nothing.
            _ if !self.is_current(world, pid) => {}
            Record::End(ending) => world.tell(pid, Local::Ended(ending)),
            Record::Phase | Record::Opening(_) => self.wait(world),
        });
    }

    fn find_broken_link(&mut self, world: &World) -> Option<Local<Ending>> {
        let (view, here) = (&self.view, world.hosts[self.pid].machine);
        self.peers.iter().find_map(|&index| {
            let host = &view.hosts[index];
            let (timed_out, serial) =
                if world.network.connects_nodes(here, Network::machine(host.address)) {
                    self.cut_since.remove(&index);
                    (false, lost_node(world, host)?)
                } else {
                    let since = *self.cut_since.entry(index).or_insert(world.now());
                    let is_over = world.now() >= since + world.setup.suspect_after;
                    (true, is_over.then_some(host.nodes[0].serial)?)
                };
            let peer = NodeId { host: host.id, serial };
            Some(Local::LinkBroken { view_id: view.id(), peer, timed_out })
        })
    }

    fn works(&self, world: &World) -> bool {
        let hosts = &self.view.hosts;
        let machine = |index: usize| Network::machine(hosts[index % hosts.len()].address);
        hosts.iter().enumerate().all(|(index, host)| {
            let pid = world.pids[&host.id];
            // The leader's peers are also every host's distances to its own.
            let reaches =
                |gap: &usize| world.network.connects_nodes(machine(index), machine(index + gap));
            world.hosts[pid].is_running()
                && self.is_current(world, pid)
                && lost_node(world, host).is_none()
                && world.server.answers(machine(index))
                && self.peers.iter().all(reaches)
        })
    }

    fn is_current(&self, world: &World, pid: Pid) -> bool {
        world.hosts[pid].entered == Some(self.view.epoch)
    }
}

fn lost_node(world: &World, host: &Host) -> Option<u32> {
    let alive = &world.hosts[world.pids[&host.id]].nodes;
    host.nodes.iter().find(|node| !alive.contains(node)).map(|node| node.serial)
}

impl World {
    /// Has a host's nodes work in a new epoch.
    pub(crate) fn start_work(&mut self, pid: Pid, view: SharedView) {
        let (id, size) = (self.hosts[pid].id, view.hosts.len());
        let me = view.hosts.iter().position(|host| host.id == id);
        let me = me.expect("a host enters only its own epochs");
        let offsets = (1..size).filter(|gap| size <= FULL_MESH || gap.is_power_of_two());
        let peers = offsets.map(|offset| (me + offset) % size).collect();
        let (cut_since, log_len) = (BTreeMap::new(), self.server.len_at(view.epoch));
        Shift { pid, view, peers, cut_since, is_leader: me == 0, log_len, ticks: 0 }.wait(self);
    }

    /// Lets time pass until an epoch of so many hosts works, and returns how much did.
    pub fn time_until_working(&mut self, hosts: usize, limit: Duration) -> Option<Duration> {
        self.last_work = None;
        self.run_until(limit, |world| world.last_work.is_some_and(|(_, size)| size == hosts))
    }
}
