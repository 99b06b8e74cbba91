//! What a host tells its first node, which speaks for it in reports and may be the leader.

use serde::{Deserialize, Serialize};

use crate::message::record::Halt;

/// What a host knows and its nodes do not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    /// Whether a new epoch is about to open, as when hosts wait to join. It would end any wave that
    /// the leader started now.
    pub is_epoch_due: bool,
    /// Whether storage has stopped answering it. If storage answers no host, then what it holds up
    /// is nobody's fault. And if it answers others, membership goes on without this one.
    pub is_storage_stalled: bool,
    /// Whether calls to storage have failed there lately.
    pub has_storage_errors: bool,
    /// Whether it is checking the plan, so that the output is to wait.
    pub is_checking_plan: bool,
    /// Whether a host waits to join that could see inputs which the members do not. The output waits
    /// for that too.
    pub has_unheard_applicant: bool,
    /// Whether a host with other mounts has yet to count the inputs. The output waits for that too.
    pub is_taking_census: bool,
    /// How the launch is to end, if such a host has found more than the members.
    pub objection: Option<Halt>,
    /// Whether the output has waited long enough for all such hosts.
    pub is_out_of_patience: bool,
    /// Whether it is finding out if an error of storage is its own.
    pub is_checking_mount: bool,
    /// How much of the shared files it has, until they are loaded.
    pub loaded_percent: Option<u8>,
}
