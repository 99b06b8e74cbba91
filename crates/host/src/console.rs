//! What the user sees: a bar on a terminal, plain lines in a log.
//!
//! A separate thread does the writing, because stderr may be a file on storage that has stalled.

use std::{io, time::Duration};

use indicatif::{ProgressBar, ProgressStyle};
use logstep_io::{
    process,
    sync::mpsc,
    thread,
    time::{self, Instant},
};
use logstep_protocol::saved::progress::Progress;
use logstep_timing::{GRACE, PROGRESS};
use tokio::sync::oneshot;

use super::recorder::Recorder;
use crate::rate::Rate;

#[derive(Clone)]
pub(super) struct Console {
    notes: mpsc::Sender<Note>,
    quiet: bool,
    /// Gets every line, shown or not.
    recorder: Recorder,
}

enum Note {
    Line(String),
    Progress(Progress),
    Clear(Option<oneshot::Sender<()>>),
}

struct Screen {
    bar: Option<ProgressBar>,
    last_line: Instant,
    gap: Duration,
    rate: Rate,
}

impl Console {
    pub fn start(quiet: bool, recorder: Recorder) -> io::Result<Self> {
        let (notes, queue) = mpsc::channel();
        let mut screen = Screen {
            bar: None,
            last_line: Instant::now(),
            gap: PROGRESS.first,
            rate: Rate::default(),
        };
        let show = move || queue.into_iter().for_each(|note| screen.show(note));
        thread::spawn("console", show)?;
        Ok(Self { notes, quiet, recorder })
    }

    pub fn say(&self, line: String) {
        match self.quiet {
            true => self.recorder.log(None, line),
            false => self.warn(line),
        }
    }

    pub fn warn(&self, line: String) {
        self.recorder.log(None, line.clone());
        let _ = self.notes.send(Note::Line(line));
    }

    pub fn progress(&self, progress: Progress) {
        if !self.quiet {
            let _ = self.notes.send(Note::Progress(progress));
        }
    }

    /// Takes the bar away.
    pub fn clear(&self) {
        let _ = self.notes.send(Note::Clear(None));
    }

    /// Takes the bar away, and waits until all is written.
    pub async fn close(&self) {
        let (done, written) = oneshot::channel();
        let _ = self.notes.send(Note::Clear(Some(done)));
        let _ = time::timeout(GRACE, written).await;
    }
}

impl Screen {
    fn show(&mut self, note: Note) {
        match note {
            Note::Line(line) => self.print(&line),
            Note::Progress(progress) => self.advance(&progress),
            Note::Clear(done) => {
                self.bar.take().inspect(|bar| bar.finish_and_clear());
                done.map(|done| done.send(()));
            }
        }
    }

    fn print(&self, line: &str) {
        let write = || process::print_line(&format!("logstep: {line}"));
        self.bar.as_ref().map_or_else(write, |bar| bar.suspend(write));
    }

    fn advance(&mut self, progress: &Progress) {
        let Progress { done_tasks: done, total_tasks: total, activity, .. } = progress;
        let text =
            format!("{done} of {total} tasks{}; {activity}", self.rate.describe(*done, *total));
        let text = match &progress.longest_running {
            Some(longest) => format!("{text}; longest: {longest}"),
            None => text,
        };
        if process::stderr_is_terminal() {
            let bar = self.bar.get_or_insert_with(|| {
                let style = ProgressStyle::with_template("{elapsed_precise} {bar:24} {wide_msg}");
                ProgressBar::new(0).with_style(style.expect("the template is sound"))
            });
            bar.set_length(*total);
            bar.set_position(*done);
            bar.set_message(process::printable(text));
        } else if self.last_line.elapsed() >= self.gap {
            (self.last_line, self.gap) =
                (Instant::now(), self.gap.mul_f64(1.25).min(PROGRESS.limit));
            self.print(&text);
        }
    }
}
