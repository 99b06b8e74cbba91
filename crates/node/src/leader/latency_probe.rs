//! Timing empty requests to storage, for the [throttle](logstep_protocol::coordinator).

use std::{path::PathBuf, sync::Arc, time::Duration};

use logstep_io::{sync::Mutex, thread, time::Instant};
use logstep_store::storage::knock;
use logstep_timing::{CONGESTED, STUCK_WRITE};

/// Times a request to storage ten times a second, until it is dropped.
pub struct LatencyProbe {
    dir: PathBuf,
    /// Those of its latest thread.
    readings: Arc<Mutex<Readings>>,
    /// How many threads it has left in their requests since the last answer.
    abandoned: u32,
}

#[derive(Default)]
struct Readings {
    asked: Option<Instant>,
    /// The worst since they were last read.
    delay: Option<Duration>,
}

impl LatencyProbe {
    pub fn start(dir: PathBuf) -> Self {
        let readings = Arc::new(Mutex::new(Readings::default()));
        let (weak, knocked) = (Arc::downgrade(&readings), dir.clone());
        // Without the thread there are no readings, and the throttle keeps its first guess.
        let _ = thread::spawn("gauge", move || {
            while let Some(readings) = weak.upgrade() {
                let asked = Instant::now();
                readings.lock().asked = Some(asked);
                let delay = knock(&knocked).ok().map(|()| asked.elapsed());
                let mut readings = readings.lock();
                *readings = Readings { asked: None, delay: delay.max(readings.delay) };
                drop(readings);
                thread::sleep(CONGESTED / 2);
            }
        });
        Self { dir, readings, abandoned: 0 }
    }

    /// The latest delay, if there is news. A request that is late counts before it is answered.
    /// One that may never be is made again.
    pub fn read(&mut self) -> Option<Duration> {
        let mut readings = self.readings.lock();
        let late = readings.asked.map(|asked| asked.elapsed()).filter(|&so_far| so_far > CONGESTED);
        let answered = readings.delay.take();
        drop(readings);
        if answered.is_some() {
            self.abandoned = 0;
        } else if late > Some(STUCK_WRITE.after(self.abandoned)) {
            *self = Self { abandoned: self.abandoned + 1, ..Self::start(self.dir.clone()) };
        }
        answered.max(late)
    }
}
