//! How long a leader can be sure that no other launch has taken over.
//!
//! Outsiders take over from live hosts only after the pulse and the log have stood still for twice
//! `--suspect-after` and 3 s more. A leader renews leases for a shorter time after each write, so
//! the last has ended by then. After a longer gap, whether it slept or storage did, a pulse proves
//! nothing, and a look at the log may be stale. It has to win a record.

use std::time::Duration;

use crate::protocol::{local::Write, pulse::Pulse};

/// Times are by the [machine's clock](crate::protocol::local::uptime).
pub struct Tenure {
    term: Duration,
    end: Duration,
}

impl Tenure {
    /// One that has yet to begin.
    pub fn new(suspect_after: Duration) -> Self {
        Self { term: suspect_after + 2 * Pulse::PERIOD, end: Duration::ZERO }
    }

    /// Whether leases may be renewed.
    pub fn holds(&self, now: Duration) -> bool {
        now < self.end
    }

    /// Takes a write that has succeeded.
    pub fn handle_write(&mut self, write: Write, now: Duration) {
        let began = match write {
            Write::Pulse { .. } if !self.holds(now) => return,
            Write::Pulse { began } | Write::Record { began } => began,
        };
        self.end = self.end.max(began + self.term);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pulses_prolong_it_but_after_a_gap_only_a_record_restores_it() {
        let at = Duration::from_secs;
        let mut tenure = Tenure::new(at(10));
        tenure.handle_write(Write::Record { began: at(0) }, at(1));
        tenure.handle_write(Write::Pulse { began: at(10) }, at(11));
        assert!(tenure.holds(at(21)) && !tenure.holds(at(22)));
        tenure.handle_write(Write::Pulse { began: at(20) }, at(23));
        tenure.handle_write(Write::Pulse { began: at(24) }, at(24));
        assert!(!tenure.holds(at(24)));
        tenure.handle_write(Write::Record { began: at(24) }, at(25));
        assert!(tenure.holds(at(25)));
    }
}
