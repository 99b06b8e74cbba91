//! Reads the lines that a task owns.

use std::path::Path;

use anyhow::{Context as _, Result, bail};
use logstep_api::{Context, Summer, TaskId};

use crate::{
    Sink,
    table::Table,
    text::{Parked, Text},
};

/// The first read past a task's end. Most lines end within it.
const FIRST_OVERREAD_BYTES: u64 = 512;

/// Gives `sink` the lines that start in the task, exactly as they stand in the files' text.
pub fn task(table: &Table, task: TaskId, parked: &Parked, sink: Sink, cx: &Context) -> Result<()> {
    let (first, range) = table.task(task).with_context(|| format!("there is no task {task}"))?;
    let rest = table.batched_with(&first, task).map(|file| (0..file.text_bytes, file));
    let (mut line_open, mut last_index) = (false, first.index);
    for (range, file) in [(range, first)].into_iter().chain(rest) {
        last_index = file.index;
        let mut text = Text::open(table, file, range.start, parked, cx)?;
        // The rest of a line that an earlier task owns.
        while !line_open && text.is_mid_line() && text.next_in_line(range.end)?.is_some() {}
        line_open = checked(table, &mut text, sink, |text, sink| {
            while let Some(bytes) = text.next(range.end)? {
                line_open = !bytes.ends_with(b"\n");
                sink(bytes)?;
            }
            Ok(line_open && finish_line(text, sink)?)
        })?;
        text.close(range.end, parked)?;
    }

    let mut later_files = table.files(last_index + 1).take_while(|file| file.opens_mid_line);
    while line_open && let Some(file) = later_files.next() {
        let mut text = Text::open(table, file, 0, parked, cx)?;
        line_open = checked(table, &mut text, sink, finish_line)?;
        text.check()?;
    }
    Ok(())
}

/// Has some of a `text` passed on, and holds that against what planning has read, if it has read the file.
fn checked<T>(
    table: &Table,
    text: &mut Text,
    sink: Sink,
    pass: impl FnOnce(&mut Text, Sink) -> Result<T>,
) -> Result<T> {
    if text.file.surveyed.bytes == 0 {
        return pass(text, sink);
    }
    let (start, mut summer) = (text.offset(), Summer::default());
    let passed = pass(text, &mut |bytes| {
        summer.add(bytes);
        sink(bytes)
    })?;
    let [before, after] = [start, text.offset()].map(|at| table.seam(&text.file, at));
    let is_as_planned = match before.zip(after) {
        Some((before, after)) => before.followed_by(summer.sum()) == after,
        // The task lies within one line.
        None => start == text.offset(),
    };
    if !is_as_planned {
        text.check()?;
        bail!(misread(text.file.path));
    }
    Ok(passed)
}

/// The error for a file of which two readings differ.
pub fn misread(path: &Path) -> String {
    format!(
        "{} was edited, and so has changed while the job ran, or else a host misreads it: two readings differ, \
         though it has its old size and date. Compare its checksum on your hosts",
        path.display()
    )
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
