//! What is remembered of a launch that has stopped because its hosts saw different files.
//!
//! Each launch votes afresh. Without this, the hosts that lack a mount would agree with each other as
//! soon as the one that has it were left out. It says what was found and not with which mounts, since
//! those come and go for other reasons too.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{coverage::Coverage, saved::listing::Totals};

/// A host's claims beyond so many are not kept. A missing mount shows in any one of them.
pub const MOST_CLAIMS_A_HOST: usize = 4;

/// What a host has found, where some other has found less.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// That host.
    pub finder: SocketAddr,
    /// What it has found.
    pub found: Find,
}

/// Some inputs, and where they were looked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Find {
    /// Those of one source.
    Listing {
        /// See [`Listing::source_digest`](crate::saved::listing::Listing::source_digest).
        source_digest: u64,
        /// What they come to.
        totals: Totals,
    },
    /// Those that [`Job::find_inputs`](logstep_api::Job::find_inputs) gives.
    Count(Coverage),
}
