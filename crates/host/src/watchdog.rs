//! Tells a node that has hung from one that is only waiting for a core.
//!
//! Silence proves nothing on a crowded machine, where the node or its host may not have been
//! scheduled. So the host asks the kernel whether a silent node *stirs*: whether it is held up, or
//! has slept and woken since the last look.

use std::time::Duration;

use logstep_io::process::Vitals;
use logstep_timing::LOOK_OFTEN;

/// A node that stirs may be silent for this many times `suspect_after`. After that it is taken to
/// be in an endless loop.
const STIRRING_FACTOR: u32 = 30;

/// The watch over one node.
pub(super) struct Watchdog {
    suspect_after: Duration,
    last_heard: Duration,
    last_stirred: Duration,
    naps: Option<u64>,
    is_last_chance: bool,
}

/// How often a node says that it is alive, and its host checks.
pub(super) fn alive_period(suspect_after: Duration) -> Duration {
    (suspect_after / 8).min(LOOK_OFTEN)
}

impl Watchdog {
    pub fn new(now: Duration, suspect_after: Duration) -> Self {
        Self {
            suspect_after,
            last_heard: now,
            last_stirred: now,
            naps: None,
            is_last_chance: false,
        }
    }

    pub fn handle_message(&mut self, now: Duration) {
        *self = Self::new(now, self.suspect_after);
    }

    /// Starts the wait again for a node that has hung, and says so, unless it has not spoken since the last time.
    pub fn give_another_chance(&mut self, now: Duration) -> bool {
        let is_given = !self.is_last_chance;
        if is_given {
            *self = Self { is_last_chance: true, ..Self::new(now, self.suspect_after) };
        }
        is_given
    }

    /// Call it every [`alive_period`]. It examines a silent node only twice in `suspect_after`,
    /// since an overloaded host may have thousands of them.
    pub fn has_hung(&mut self, now: Duration, examine: impl FnOnce() -> Option<Vitals>) -> bool {
        if now < self.last_stirred + self.suspect_after / 2 {
            return false;
        }
        // A healthy node wakes once a period. So either its count of sleeps has changed since the
        // last look, or it is held up.
        let stirs =
            |Vitals { is_held_up, naps }| self.naps.replace(naps) != Some(naps) || is_held_up;
        let patience = if examine().is_some_and(stirs) {
            self.last_stirred = now;
            STIRRING_FACTOR * self.suspect_after
        } else {
            self.suspect_after
        };
        now - self.last_heard > patience
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUSPECT_AFTER: Duration = Duration::from_secs(10);

    /// How long a silent node lives, given whether it is held up in each round, and its naps.
    fn seconds_to_live(vitals: impl Fn(u64) -> (bool, u64)) -> f64 {
        let mut watchdog = Watchdog::new(Duration::ZERO, SUSPECT_AFTER);
        let time = |round| alive_period(SUSPECT_AFTER) * round as u32;
        let last = (1..).find(|&round| {
            let (is_held_up, naps) = vitals(round);
            watchdog.has_hung(time(round), || Some(Vitals { is_held_up, naps }))
        });
        time(last.unwrap()).as_secs_f64()
    }

    #[test]
    fn a_paused_node_is_given_up_on_time() {
        assert_eq!(seconds_to_live(|_| (false, 7)), 10.5);
    }

    #[test]
    fn a_node_gets_one_more_chance_for_each_time_that_it_speaks() {
        let mut watchdog = Watchdog::new(Duration::ZERO, SUSPECT_AFTER);
        for now in [SUSPECT_AFTER, 3 * SUSPECT_AFTER] {
            assert_eq!([now; 2].map(|now| watchdog.give_another_chance(now)), [true, false]);
            watchdog.handle_message(now);
        }
    }

    #[test]
    fn a_node_that_waits_for_a_core_is_spared_for_long() {
        assert_eq!(seconds_to_live(|_| (true, 7)), 305.0);
    }

    #[test]
    fn a_starved_node_is_spared_after_its_turn_though_its_word_is_still_unread() {
        assert_eq!(seconds_to_live(|round| (round < 40, round.max(39) / 2)), 305.0);
    }
}
