//! Passes on what a process's children write to standard error, and gives it to a sink too.

use std::{
    io::{self, PipeReader, PipeWriter, Read, Write},
    sync::mpsc,
    thread,
};

use logstep_timing::HICCUP;

use crate::traits::LineSink;

/// A longer line reaches the sink in pieces.
const BUFFER_BYTES: usize = 16 << 10;

/// One pipe for all children, and the thread that reads it.
pub struct StderrRelay {
    pipe: PipeWriter,
    /// Disconnects when the thread has passed everything on.
    done: mpsc::Receiver<()>,
}

impl StderrRelay {
    pub fn start(sink: LineSink) -> io::Result<Self> {
        let ((reader, pipe), (running, done)) = (io::pipe()?, mpsc::channel());
        thread::Builder::new().name("stderr".into()).stack_size(128 << 10).spawn(move || {
            relay(reader, &sink);
            drop(running);
        })?;
        Ok(Self { pipe, done })
    }

    /// What a child is to have as its standard error.
    pub fn pipe(&self) -> io::Result<PipeWriter> {
        self.pipe.try_clone()
    }

    /// Waits for the last words of children that have ended.
    pub fn finish(self) {
        drop(self.pipe);
        // A process that survives its kill keeps the pipe open.
        _ = self.done.recv_timeout(HICCUP);
    }
}

fn relay(mut pipe: PipeReader, sink: &LineSink) {
    let (mut buffer, mut unheard) = (vec![0; BUFFER_BYTES], Vec::new());
    loop {
        let bytes = match pipe.read(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            read => &buffer[..read.unwrap_or(0)],
        };
        _ = io::stderr().write_all(bytes);
        unheard.extend(bytes);
        let end = match unheard.iter().rposition(|&byte| byte == b'\n') {
            _ if bytes.is_empty() || unheard.len() >= BUFFER_BYTES => unheard.len(),
            last => last.map_or(0, |last| last + 1),
        };
        if end > 0 {
            sink(String::from_utf8_lossy(unheard.drain(..end).as_slice()).into_owned());
        }
        if bytes.is_empty() {
            return;
        }
    }
}
