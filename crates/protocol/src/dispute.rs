//! What is remembered of a launch that has stopped because its hosts listed different files.
//!
//! Each launch votes afresh. Without this, the hosts that lack a mount would agree with each other as
//! soon as the one that has it were left out. It says what was found and not with which mounts, since
//! those come and go for other reasons too.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::saved::listing::Totals;

/// A host's claims beyond so many are not kept. A missing mount shows in any one of them.
pub const MOST_CLAIMS_A_HOST: usize = 4;

/// What a host has found in one source, where some other has found less.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// That host.
    pub finder: SocketAddr,
    /// See [`Listing::source_digest`](crate::saved::listing::Listing::source_digest).
    pub source_digest: u64,
    /// What it has found.
    pub found: Totals,
}
