//! Reads the lines that a task owns.

use anyhow::{Context as _, Result};
use logstep_api::{Context, TaskId};

use crate::{
    Sink,
    tasks::Tasks,
    text::{Parked, Text},
};

/// The first read past a task's end. Most lines end within it.
const FIRST_OVERREAD_BYTES: u64 = 512;

/// Gives `sink` the lines that start in the task's range, exactly as they stand in the files' text.
pub fn task(tasks: &Tasks, task: TaskId, parked: &Parked, sink: Sink, cx: &Context) -> Result<()> {
    let (file, range) = tasks.task(task).with_context(|| format!("there is no task {task}"))?;
    let later_files = (file.index + 1..).map_while(|index| tasks.file(index));
    let mut text = Text::open(tasks, file, range.start, parked, cx)?;
    while text.is_mid_line() && text.next_in_line(range.end)?.is_some() {}
    let mut line_open = false;
    while let Some(bytes) = text.next(range.end)? {
        line_open = !bytes.ends_with(b"\n");
        sink(bytes)?;
    }
    line_open = line_open && finish_line(&mut text, sink)?;
    text.close(range.end, parked)?;

    for file in later_files {
        if !line_open {
            break;
        }
        let mut text = Text::open(tasks, file, 0, parked, cx)?;
        line_open = finish_line(&mut text, sink)?;
        text.check()?;
    }
    Ok(())
}

/// Passes on bytes up to the next newline. Says whether the file ended before one came.
fn finish_line(text: &mut Text, sink: Sink) -> Result<bool> {
    let mut step = FIRST_OVERREAD_BYTES;
    while let Some(bytes) = text.next_in_line(text.offset().saturating_add(step))? {
        sink(bytes)?;
        if bytes.ends_with(b"\n") {
            return Ok(false);
        }
        step = step.saturating_mul(4);
    }
    Ok(true)
}
