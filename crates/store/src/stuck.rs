//! Getting past a write that never returns.
//!
//! A call to a file system cannot be cancelled. So a write that everything waits for is made on its
//! own thread and to its own file, and both are abandoned if it takes too long. Storage may only be
//! slow, so each further try is given twice as long.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use logstep_io::{sync::mpsc, thread};
use logstep_timing::STUCK_WRITE;

/// How long one writer waits for a write.
#[derive(Debug, Default)]
pub struct Patience {
    /// How many writes have been abandoned since the last that returned.
    abandoned: AtomicU32,
}

impl Patience {
    /// Gives the result of `write`, or nothing if it has been abandoned. It may yet take effect.
    pub fn wait_for<T: Send + 'static>(
        &self,
        write: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<Option<T>> {
        let (done, result) = mpsc::channel();
        thread::spawn("write", move || done.send(write()))?;
        let limit = STUCK_WRITE.after(self.abandoned.fetch_add(1, Relaxed));
        let result = result.recv_timeout(limit).ok();
        result.inspect(|_| self.abandoned.store(0, Relaxed)).transpose()
    }
}

/// Makes a write again until one returns. Each call of `write` must use a file of its own.
pub fn write_until_it_returns<T: Send + 'static>(
    write: impl Fn() -> io::Result<T> + Send + Sync + 'static,
) -> io::Result<T> {
    let (write, patience) = (Arc::new(write), Patience::default());
    loop {
        let write = Arc::clone(&write);
        if let Some(written) = patience.wait_for(move || write())? {
            return Ok(written);
        }
    }
}
