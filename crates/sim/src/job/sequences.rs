//! Tasks that start where the one before ends, in the seeds whose jobs have them.

use anyhow::Result;
use logstep_api::{Context, Cursor, SequenceId};
use logstep_io::thread;

use super::{
    attempts, sources,
    spec::{Spec, mix},
};

/// Takes a task's part in its sequence. The cursor that it is given must be one of that sequence.
pub fn pass_cursor(spec: &Spec, task: u64, cx: &Context) -> Result<()> {
    let stretch = sources::stretches(spec).map(|(_, tasks)| tasks).find(|it| it.contains(&task));
    let first = stretch.expect("every task is in a stretch").start;
    let cursor_at = |position| match position {
        0 => Ok(Cursor::default()),
        _ => Cursor::new(position, mix(first, position).to_le_bytes().into()),
    };
    let mut handover = cx.handover(SequenceId(first.into()), task - first);
    let given = handover.wait(cx)?;
    if given.position > task - first || given != cursor_at(given.position)? {
        attempts::garbled("cursor");
    }
    for position in given.position..=task - first {
        thread::sleep(spec.task_time / 8);
        handover.publish(&cursor_at(position + 1)?);
    }
    Ok(())
}
