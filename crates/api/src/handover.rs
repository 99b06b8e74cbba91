//! Tasks that start where the one before ends, such as the slices of a gzip file.

mod local;

use anyhow::{Result, ensure};
pub(crate) use local::LocalHandovers;
use serde::{Deserialize, Serialize};

use crate::Context;

/// Names a sequence. It should be a hash of all that its cursors depend on, the input's version
/// included, because cursors are kept from launch to launch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SequenceId(pub u128);

/// How many threads a sequence can keep busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Width {
    /// About ten, because a task has to skim all its input before the next can start. Threads are
    /// spread over several such sequences, so several groups are open at a time.
    Narrow,
    /// Up to a thousand, because a task does nearly all its work before or after the moment for which
    /// the next one waits. So few groups are open at a time.
    Wide,
}

/// Where one task of a sequence starts. That place must depend on the input alone. The default is
/// the cursor of the first task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The task's place in its sequence, from 0.
    pub position: u64,
    /// The job's own description of the start.
    pub state: Vec<u8>,
}

/// One task's part in a sequence. Later tasks wait for it to publish the next cursor for as long as
/// it exists, so create it before any slow preparation.
///
/// The number of tasks is planned, but where each starts is found while the job runs. A task
/// gets a [`Cursor`] from the task before it, quickly skims its own input to find
/// where that ends, publishes the next cursor, and only then does its real work. So the skimming is
/// serial, the rest is parallel, and each byte is read by the node that works on it.
///
/// ```
/// # use logstep_api::{Context, Cursor, Result, SequenceId};
/// # fn skim(from: &Cursor) -> Result<Vec<u8>> { Ok(vec![]) }
/// # fn map(sequence: SequenceId, position: u64, cx: &Context) -> Result<()> {
/// let mut handover = cx.handover(sequence, position);
/// let mut cursor = handover.wait(cx)?;
/// while cursor.position <= position {
///     cursor = Cursor::new(cursor.position + 1, skim(&cursor)?)?;
///     handover.publish(&cursor);
/// }
/// # Ok(()) }
/// ```
pub trait Handover: Send {
    /// Waits for this task's cursor. If no task is going to publish that soon, returns the latest
    /// earlier cursor, and the caller must skim forward from there. Fails only if the call is
    /// cancelled.
    fn wait(&mut self, cx: &Context) -> Result<Cursor> {
        self.wait_for(u64::MAX, cx)
    }

    /// Like [`wait`](Self::wait), but returns the latest earlier cursor as soon as its position is
    /// `least` or more. With that a task can prepare for its turn. If it gets one before `least`, it
    /// must skim forward from there.
    fn wait_for(&mut self, least: u64, cx: &Context) -> Result<Cursor>;

    /// Whether this task's own cursor has come, so that a wait would end at once. It never blocks. A
    /// task that prepares for its turn can ask often, and stop preparing when the turn is there.
    fn has_come(&mut self) -> bool;

    /// Passes a cursor on, and has it kept for a later attempt or launch. Losing it costs only time.
    fn publish(&mut self, cursor: &Cursor);
}

/// How a node takes part in sequences.
#[doc(hidden)]
pub trait Handovers: Send + Sync {
    fn join(&self, sequence: SequenceId, position: u64) -> Box<dyn Handover>;
}

impl Cursor {
    /// The most that a state may hold.
    pub const MAX_STATE_BYTES: usize = 63 << 10;

    /// Fails if the state is too large.
    pub fn new(position: u64, state: Vec<u8>) -> Result<Self> {
        let (bytes, limit) = (state.len(), Self::MAX_STATE_BYTES);
        ensure!(bytes <= limit, "a cursor of {bytes} bytes is too large: the limit is {limit}");
        Ok(Self { position, state })
    }
}
