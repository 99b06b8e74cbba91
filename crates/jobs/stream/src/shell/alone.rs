//! A command that has no input, and whose output is dropped.
//!
//! Its call is a reducer's, and the engine would end a whole wave for a stall or a timeout of that. So it is timed here.

use std::time::{Duration, Instant};

use anyhow::Result;
use logstep_api::{CpuWatch, Use};
use logstep_timing::OVERDUE;

use super::Shell;
use crate::memory::{held_beyond, held_in};

/// A tool may wait so long, as for a container or a licence, before it is taken for stalled.
const LONGEST_IDLE: Duration = Duration::from_secs(600);

/// Between two looks at its memory.
const MEMORY_PERIOD: Duration = Duration::from_millis(250);

impl Shell<'_> {
    /// Gives what it has used. It fails if it outlasts a `limit`, or is found to hold more than `most_bytes`.
    pub fn run(self, limit: Option<Duration>, most_bytes: Option<u64>) -> Result<Vec<Use>> {
        let sink = &mut |_: &[u8]| Ok(());
        let mut running = self.start(sink)?;
        running.uses = Some(Vec::new());
        let (mut cpu, mut idle) = (CpuWatch::new(running.pid), Duration::ZERO);
        let (mut weighed, mut was_over) = (Instant::now(), false);
        running.finish_with(|running| {
            if let Some(most) = most_bytes.filter(|_| weighed.elapsed() > MEMORY_PERIOD) {
                // Its processes are not all weighed at one moment, so what one passes to another may count twice.
                let in_files = held_in(&self.cx.temp_dir()?);
                let held = held_beyond(most.saturating_sub(in_files), running.processes());
                let held = held.map(|it| it + in_files);
                if let Some(held) = held.filter(|_| was_over) {
                    let (held, option) = (held.div_ceil(1 << 20), self.option);
                    let part = if in_files > 0 { ", with its files in $TMPDIR" } else { "" };
                    let how = format!(
                        "it holds {held} MiB{part}: raise its {option}-memory, or have it use less"
                    );
                    return running.fail(&how, None);
                }
                (weighed, was_over) = (Instant::now(), held.is_some());
            }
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
