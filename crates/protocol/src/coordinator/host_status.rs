//! What a host tells its first node, which speaks for it in reports and may be the leader.

use serde::{Deserialize, Serialize};

use crate::message::record::Halt;

/// What a host knows and its nodes do not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    /// Whether storage has stopped answering it. If storage answers no host, then what it holds up
    /// is nobody's fault. And if it answers others, membership goes on without this one.
    pub is_storage_stalled: bool,
    /// Whether calls to storage have failed there lately.
    pub has_storage_errors: bool,
    /// Whether the output is to wait for some host to look for inputs that the job may have missed.
    pub awaits_a_look: bool,
    /// The same for deliveries, which need not wait for a last look when all work is done.
    pub doubts_the_inputs: bool,
    /// How the launch is to end, if such a host has found some.
    pub objection: Option<Halt>,
    /// Whether it is finding out if an error of storage is its own.
    pub is_checking_mount: bool,
    /// How much of the shared files it has, until they are loaded.
    pub loaded_percent: Option<u8>,
}
