//! What must hold of the views at every moment, whatever the faults.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use logstep_collective::view::{Epoch, NodeId, View};

use crate::{Ending, World, storage::Record};

impl World {
    /// Checks every view so far, and every host's exit.
    pub fn check_safety(&self) -> Result<()> {
        let is_sealed = matches!(self.server.log.last(), Some(Record::End(Ending::Complete)));
        let completed = self.hosts.iter().any(|host| host.ending() == Some(Ending::Complete));
        ensure!(is_sealed || !completed, "a host exited 0, but the output is not sealed");
        let (mut before, mut departed) = (&View::new(Epoch(0), Vec::new()), HashSet::new());
        for view in self.views() {
            check_succession(before, view, &mut departed)
                .with_context(|| format!("epoch {}", view.epoch))?;
            before = view;
        }
        Ok(())
    }
}

fn check_succession(before: &View, view: &View, departed: &mut HashSet<NodeId>) -> Result<()> {
    let addresses: HashSet<_> = view.hosts.iter().map(|host| host.address).collect();
    ensure!(addresses.len() == view.hosts.len(), "two hosts have one address");
    ensure!(!addresses.is_empty(), "the view is empty");
    ensure!(view.hosts.iter().all(|host| !host.nodes.is_empty()), "a host has no node");
    ensure!(view.node_ids().all(|node| !departed.contains(&node)), "a node has come back");
    ensure!(view.epoch == before.epoch.next(), "it is out of turn");
    let nodes: HashSet<_> = view.node_ids().collect();
    departed.extend(before.node_ids().filter(|node| !nodes.contains(node)));

    let ids: Vec<_> = view.hosts.iter().map(|host| host.id).collect();
    let staying: HashSet<_> = ids.iter().collect();
    let survivors = before.hosts.iter().map(|host| host.id).filter(|id| staying.contains(id));
    let survivors: Vec<_> = survivors.collect();
    ensure!(ids.starts_with(&survivors), "a host has jumped the order of seniority");
    Ok(())
}
