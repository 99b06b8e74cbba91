//! Noticing that this host has a state folder of its own.
//!
//! A host that starts without the mount of `--state` makes the folder anew, and nothing on its storage
//! can tell it so. But it has made a secret too, and so cannot talk to the other hosts of its roster.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::{Result, ensure};
use logstep_collective::membership::{Roster, Seat};
use logstep_io::process;

/// Who has this host's state folder, and who has another at the same path.
pub(super) struct Namesakes {
    roster: Arc<Roster>,
    /// Whether this host's folder had a log at its start, which is one more witness for it.
    had_log: bool,
    peers: BTreeSet<Seat>,
    /// They stay when they exit, or the last of two that differ would win.
    others: BTreeSet<Seat>,
}

impl Namesakes {
    pub fn new(roster: Arc<Roster>, had_log: bool) -> Self {
        Self { roster, had_log, peers: BTreeSet::new(), others: BTreeSet::new() }
    }

    pub fn handle_peer(&mut self, seat: Seat) {
        self.others.remove(&seat);
        self.peers.insert(seat);
    }

    pub fn handle_namesake(&mut self, seat: Seat) {
        self.others.extend((seat.index() < self.roster.size()).then_some(seat));
    }

    /// Fails if a view of so many `hosts` may be working in a `state` folder that is not the shared one.
    /// Whoever knows that path can claim to be a namesake, so that never stops a majority.
    pub fn check(&self, hosts: usize, state: &Path) -> Result<()> {
        let side = hosts.max(1 + self.peers.len());
        let is_ahead = side + usize::from(self.had_log) > self.others.len();
        let named =
            self.others.iter().take(3).map(|&seat| self.roster.address(seat).ip().to_string());
        ensure!(
            is_ahead || 2 * side > self.roster.size(),
            "host {} sees another folder at {} than {} of the other hosts, such as {}: check their \
             mounts, then run the same command again",
            process::machine_name(),
            state.display(),
            self.others.len(),
            Vec::from_iter(named).join(" and ")
        );
        Ok(())
    }
}
