//! Timing empty requests to storage, for the [throttle](logstep_protocol::coordinator).

use std::{path::PathBuf, sync::Arc, time::Duration};

use logstep_io::{sync::Mutex, thread, time::Instant};
use logstep_store::storage::knock;
use logstep_timing::CONGESTED;

/// Times a request to storage ten times a second, until it is dropped.
pub struct LatencyProbe(Arc<Mutex<Readings>>);

#[derive(Default)]
struct Readings {
    asked: Option<Instant>,
    /// The worst since they were last read.
    delay: Option<Duration>,
}

impl LatencyProbe {
    pub fn start(dir: PathBuf) -> Self {
        let readings = Arc::new(Mutex::new(Readings::default()));
        let weak = Arc::downgrade(&readings);
        // Without the thread there are no readings, and the throttle keeps its first guess.
        let _ = thread::spawn("gauge", move || {
            while let Some(readings) = weak.upgrade() {
                let asked = Instant::now();
                readings.lock().asked = Some(asked);
                let delay = knock(&dir).ok().map(|()| asked.elapsed());
                let mut readings = readings.lock();
                *readings = Readings { asked: None, delay: delay.max(readings.delay) };
                drop(readings);
                thread::sleep(CONGESTED / 2);
            }
        });
        Self(readings)
    }

    /// The latest delay, if there is news. A request that is late counts before it is answered.
    pub fn read(&self) -> Option<Duration> {
        let mut readings = self.0.lock();
        let late = readings.asked.map(|asked| asked.elapsed()).filter(|&so_far| so_far > CONGESTED);
        readings.delay.take().max(late)
    }
}
