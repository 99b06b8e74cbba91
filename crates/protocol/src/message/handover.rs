//! What a task of a sequence and its broker tell each other. Each such task opens a link of its own.

use logstep_api::{Cursor, SequenceId};
use serde::{Deserialize, Serialize};

/// From a task to the broker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Opens the link. Until it closes, the task is expected to publish the next cursor.
    Join {
        /// The task's sequence.
        sequence: SequenceId,
        /// Its place there.
        position: u64,
    },
    /// Asks for a cursor. It is repeated until the answer has one.
    Ask {
        /// The earliest position that will do.
        least: u64,
    },
    /// A cursor that the task has found.
    Publish(Cursor),
}

/// From the broker to a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BrokerReply {
    /// An earlier task is at work, so the cursor is on its way.
    Expected,
    /// No earlier task is at work, though one may be about to start.
    Unknown,
    /// The latest cursor before the task's own, which is as near as it asked for.
    Near(Cursor),
    /// The task's own cursor or, if waiting for that is pointless, the latest before it.
    Start(Cursor),
}
