//! What a host leaves in the state folder for people: its log, and the report of a job that is not
//! finished. A thread does the writing, and when storage is behind, entries are dropped.

use std::{io, sync::Arc};

use logstep_collective::view::HostId;
use logstep_io::{
    fs,
    sync::mpsc,
    thread,
    time::{self, Instant},
};
use logstep_report as report;
use logstep_state::date::unix_ms;
use logstep_store::anchor::Anchor;
use logstep_timing::{GRACE, PROGRESS, ROUND};
use tokio::sync::oneshot;

use crate::logs::{Entry, Writer};

const MOST_QUEUED: usize = 1024;

/// Entries are written in batches: after a [`ROUND`], or once there are this many.
const BATCH: usize = 64;

const GAP_PER_REPORT_TIME: u32 = 100;

#[derive(Clone)]
pub(super) struct Recorder {
    requests: mpsc::SyncSender<Request>,
    host_name: Arc<str>,
}

enum Request {
    Log(Entry),
    Report { at_once: bool },
    Flush(oneshot::Sender<()>),
}

impl Recorder {
    pub fn start(state: Anchor, host: HostId, host_name: &str) -> io::Result<Self> {
        let (requests, queue) = mpsc::sync_channel(MOST_QUEUED);
        let writer = Writer::new(state.home(), host);
        thread::spawn("recorder", move || serve(&queue, &state, writer))?;
        Ok(Self { requests, host_name: host_name.into() })
    }

    pub fn log(&self, task: Option<u64>, text: String) {
        let entry = Entry { unix_ms: unix_ms(), host: self.host_name.to_string(), task, text };
        let _ = self.requests.try_send(Request::Log(entry));
    }

    /// Brings the report up to date, `at_once` or else if it is due.
    pub fn report(&self, at_once: bool) {
        let _ = self.requests.try_send(Request::Report { at_once });
    }

    /// Waits a short while for all to be written.
    pub async fn flush(&self) {
        let (done, written) = oneshot::channel();
        let _ = self.requests.try_send(Request::Flush(done));
        let _ = time::timeout(GRACE, written).await;
    }
}

fn serve(queue: &mpsc::Receiver<Request>, state: &Anchor, mut writer: Writer) {
    let (mut batch, mut batch_due) = (Vec::new(), Instant::now());
    let mut report_due = Instant::now() + PROGRESS.first;
    let mut reader = report::Reader::default();
    // A launch that is refused before its first epoch, must leave nothing behind.
    let mut is_job = false;
    loop {
        let request = match batch.is_empty() {
            true => queue.recv().map(Some),
            false => Ok(queue.recv_timeout(ROUND).ok()),
        };
        let Ok(request) = request else { return };
        is_job = is_job || fs::try_exists(state.home().join("log")).is_ok_and(|is_there| is_there);
        let mut flushed = None;
        match request {
            Some(Request::Log(entry)) => {
                batch_due = if batch.is_empty() { Instant::now() + ROUND } else { batch_due };
                batch.push(entry);
            }
            Some(Request::Report { at_once })
                if is_job && (at_once || Instant::now() >= report_due) =>
            {
                let started = Instant::now();
                report::write_so_far(state, &mut reader);
                report_due =
                    Instant::now() + PROGRESS.first.max(GAP_PER_REPORT_TIME * started.elapsed());
            }
            Some(Request::Flush(done)) => flushed = Some(done),
            Some(Request::Report { .. }) => {}
            // The wait is over, or the host has let go of the queue.
            None => batch_due = Instant::now(),
        }
        if flushed.is_some() || batch.len() >= BATCH || Instant::now() >= batch_due {
            if is_job
                && !batch.is_empty()
                && let Err(error) = writer.append(&batch)
            {
                tracing::debug!(%error, "cannot write the host's log");
            }
            batch.clear();
        }
        flushed.map(|done| done.send(()));
    }
}
