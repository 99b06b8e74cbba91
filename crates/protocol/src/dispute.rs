//! What is remembered of a launch that has stopped because its hosts saw different files.
//!
//! Each launch votes afresh. Without this, the hosts that lack a mount would agree with each other as
//! soon as the one that has it were left out.

use std::{collections::BTreeSet, net::SocketAddr};

use logstep_collective::view::Mounts;
use serde::{Deserialize, Serialize};

/// Each host that has found more than some with other mounts, and those mounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute(Vec<(SocketAddr, BTreeSet<Mounts>)>);

impl Dispute {
    /// The dispute among some hosts' `views`, unless their mounts explain none.
    pub fn among<T>(
        views: &[(SocketAddr, Mounts, T)],
        exceeds: impl Fn(&T, &T) -> bool,
    ) -> Option<Self> {
        let claims = views.iter().map(|(host, own, more)| {
            let short = views.iter().filter(|(_, other, less)| other != own && exceeds(more, less));
            (*host, BTreeSet::from_iter(short.map(|(_, mounts, _)| *mounts)))
        });
        let claims = Vec::from_iter(claims.filter(|(_, short)| !short.is_empty()));
        (!claims.is_empty()).then_some(Self(claims))
    }

    /// A host that has found more than all such `hosts`, and is not among them to say so again.
    pub fn left_out(&self, hosts: &[(SocketAddr, Mounts)]) -> Option<SocketAddr> {
        let mut claims = self.0.iter();
        let unheard = claims.find(|(finder, short)| {
            hosts.iter().all(|(host, mounts)| host != finder && short.contains(mounts))
        });
        unheard.map(|(finder, _)| *finder)
    }
}
