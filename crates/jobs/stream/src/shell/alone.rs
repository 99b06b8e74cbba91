//! A command that has no input, and whose output is dropped.
//!
//! Its call is a reducer's, and the engine would end a whole wave for a stall or a timeout of that. So it is timed here.

use std::time::Duration;

use anyhow::Result;
use logstep_api::{CpuWatch, Use};
use logstep_timing::OVERDUE;

use super::Shell;

/// A tool may wait so long, as for a container or a licence, before it is taken for stalled.
const LONGEST_IDLE: Duration = Duration::from_secs(600);

impl Shell<'_> {
    /// Gives what it has used. It fails if it outlasts a `limit`.
    pub fn run(self, limit: Option<Duration>) -> Result<Vec<Use>> {
        let sink = &mut |_: &[u8]| Ok(());
        let mut running = self.start(sink)?;
        running.uses = Some(Vec::new());
        let (mut cpu, mut idle) = (CpuWatch::new(running.pid), Duration::ZERO);
        running.finish_with(|running| {
            match cpu.are_at_work(|| vec![running.pid]) {
                Some(true) => idle = Duration::ZERO,
                Some(false) => idle += OVERDUE,
                None => {}
            }
            if limit.is_some() || idle < LONGEST_IDLE {
                self.cx.note_progress();
            }
            self.cx.restart_timeout();
            match limit.is_some_and(|it| running.started.elapsed() > it) && !running.is_done() {
                true => running.fail(&"it has outlasted --task-timeout", None),
                false => Ok(()),
            }
        })?;
        Ok(running.uses.take().unwrap_or_default())
    }
}
