//! A view, told by how it differs from the one before.
//!
//! Each loss makes a view, which every host passes to a dozen peers. Among thousands of hosts that would be megabytes.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::Opening;
use crate::view::{Host, View, ViewId};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Change<O> {
    /// The view before.
    pub base: ViewId,
    /// The record, without any hosts.
    rest: O,
    stretches: Vec<Stretch>,
    /// Of all its hosts. A peer whose state folder has been replaced may know another view by the same number.
    digest: u64,
}

/// Consecutive hosts of the new view.
#[derive(Debug, Serialize, Deserialize)]
enum Stretch {
    /// Those at these places in the view before.
    Kept(Range<usize>),
    /// One that has joined, or has other nodes.
    New(Host),
}

impl<O: Opening> Change<O> {
    pub fn between(before: &View, opening: &O) -> Self {
        let (hosts, mut stretches, mut next) = (&opening.as_ref().hosts, Vec::new(), 0);
        for host in hosts {
            // Survivors keep their order.
            let place = (next..before.hosts.len()).find(|&it| before.hosts[it].id == host.id);
            next = place.map_or(next, |it| it + 1);
            match (place.filter(|&it| before.hosts[it] == *host), stretches.last_mut()) {
                (Some(place), Some(Stretch::Kept(last))) if last.end == place => last.end += 1,
                (Some(place), _) => stretches.push(Stretch::Kept(place..place + 1)),
                (None, _) => stretches.push(Stretch::New(host.clone())),
            }
        }
        let rest = opening.with_hosts(Vec::new());
        Self { base: before.id(), rest, stretches, digest: digest_of(hosts) }
    }

    /// Gives nothing unless this is the view that it was made from.
    pub fn apply_to(&self, before: &View) -> Option<O> {
        let mut hosts = Vec::new();
        for stretch in &self.stretches {
            match stretch {
                Stretch::Kept(places) => hosts.extend_from_slice(before.hosts.get(places.clone())?),
                Stretch::New(host) => hosts.push(host.clone()),
            }
            // A peer's word must not fill this host's memory.
            if hosts.len() > before.hosts.len() + self.stretches.len() {
                return None;
            }
        }
        (digest_of(&hosts) == self.digest).then(|| self.rest.with_hosts(hosts))
    }
}

/// A host's id is drawn afresh for each command, and it never numbers two nodes alike.
fn digest_of(hosts: &[Host]) -> u64 {
    let mut digest = Xxh3::new();
    for host in hosts {
        digest.update(&host.id.0.to_le_bytes());
        host.nodes.iter().for_each(|node| digest.update(&node.serial.to_le_bytes()));
    }
    digest.digest()
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::{
        super::{Seat, tests},
        *,
    };
    use crate::view::{Epoch, HostId, Node};

    /// Each host is given by its id, and the serial number of its one node.
    fn view_of(hosts: impl IntoIterator<Item = (u64, u32)>) -> tests::Opening {
        let model = tests::config(Seat(0)).host;
        let host =
            |(id, serial)| Host { id: HostId(id), nodes: vec![Node { serial, port: 1 }], ..model };
        tests::Opening(View::new(Epoch(1), hosts.into_iter().map(host).collect()))
    }

    #[test]
    fn a_loss_and_a_newcomer_are_a_few_stretches_which_fit_no_other_view() {
        let before = view_of((0..1000).map(|id| (id, 0)));
        let after = view_of((0..1001).filter(|&id| id != 400).map(|id| (id, 0)));
        let change = Change::between(&before.0, &after);
        assert_eq!(change.stretches.len(), 3);
        for other in [view_of((0..1000).map(|id| (id, 1))), view_of([(0, 0)])] {
            assert!(change.apply_to(&other.0).is_none());
        }
    }

    proptest! {
        #[test]
        fn any_view_is_told_exactly(before in vec((0..9u64, 0..2u32), 0..9), after in vec((0..9u64, 0..2u32), 0..9)) {
            let (before, after) = (view_of(before).0, view_of(after));
            let told = Change::between(&before, &after).apply_to(&before);
            prop_assert_eq!(told.map(|it| it.0), Some(after.0));
        }
    }
}
