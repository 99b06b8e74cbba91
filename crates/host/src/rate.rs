//! How fast a job is going, in words.

use std::{collections::VecDeque, time::Duration};

use logstep_io::time::Instant;
use logstep_timing::PROGRESS;

/// The rate is that since the last line of progress but one.
const WINDOW: Duration = PROGRESS.limit.saturating_mul(2);

/// Follows the number of tasks that are done.
#[derive(Default)]
pub struct Rate {
    /// How many tasks were done when.
    history: VecDeque<(Instant, u64)>,
}

impl Rate {
    /// Takes the latest count. Returns text such as ", 12 a second, about 5m left", or nothing
    /// until the rate is known.
    pub fn describe(&mut self, done: u64, total: u64) -> String {
        self.history.push_back((Instant::now(), done));
        while self.history.pop_front_if(|(then, _)| then.elapsed() > WINDOW).is_some() {}
        let Some(&(then, done_then)) = self.history.front() else { return String::new() };
        if done <= done_then || done >= total {
            return String::new();
        }
        let rate = (done - done_then) as f64 / then.elapsed().as_secs_f64();
        let seconds = ((total - done) as f64 / rate).ceil() as u64;
        let seconds = if seconds > 600 { seconds / 60 * 60 } else { seconds };
        let left = humantime::format_duration(Duration::from_secs(seconds));
        format!(", {rate:.*} a second, about {left} left", if rate < 10.0 { 2 } else { 0 })
    }
}
