//! Why no node starts a task that is saved, even one that has been left out and does not know.
//!
//! A node starts tasks only under a lease, which each tick renews. A tick needs every member, so
//! whoever leaves an epoch has stopped its ticks, and knows when the last of its leases ends. The
//! next epoch maps at once, but saves nothing before then.
//!
//! A launch that takes over has no such witness. There the old leader's
//! [`Tenure`](super::Tenure) ends its leases in time.

#[cfg(test)]
mod tests;

use std::time::Duration;

use crate::protocol::orders::Grant;

/// A lease while ticks are quick, and so the time for which a new epoch saves nothing.
const USUAL: Duration = Duration::from_secs(1);

/// Three ticks at their longest pause.
const SHORTEST: Duration = Duration::from_millis(600);

/// A lease starts two ticks before it is renewed. The rest allows for slower ones.
const TICKS: u32 = 4;

/// The leader's side: it makes leases longer while ticks are slow.
#[derive(Default)]
pub struct Lessor {
    last_tick: Option<Duration>,
    extra: Duration,
}

/// A node's side.
pub struct Lessee {
    longest: Duration,
    /// When it made the claims before the last, and the last.
    claims_made: [Duration; 2],
    /// As the last orders had it.
    length: Duration,
    end: Duration,
    /// No lease that the node has had a part in renewing, anywhere, lasts beyond this.
    horizon: Duration,
    /// The same, for its earlier epochs.
    old_horizon: Duration,
}

impl Lessor {
    /// Gives the terms of this tick.
    pub fn poll_grant(&mut self, withheld: bool, now: Duration) -> Grant {
        let tick = now - self.last_tick.replace(now).unwrap_or(now);
        self.extra = self.extra.saturating_sub(tick).max((TICKS * tick).saturating_sub(USUAL));
        Grant { extra: self.extra, withheld }
    }
}

impl Lessee {
    /// For a node that the others leave out once it has been silent for `suspect_after`.
    pub fn new(suspect_after: Duration) -> Self {
        // So that silence costs no second wait.
        let longest = (suspect_after / 4 * 3).max(SHORTEST);
        Self {
            longest,
            claims_made: [Duration::ZERO; 2],
            length: USUAL.min(longest),
            end: Duration::ZERO,
            horizon: Duration::ZERO,
            old_horizon: Duration::ZERO,
        }
    }

    /// No task may start from this time on.
    pub fn end(&self) -> Duration {
        self.end
    }

    /// Whether, at its last claims, a node of an earlier epoch could still start a task.
    pub fn old_leases_run(&self) -> bool {
        self.claims_made[1] < self.old_horizon
    }

    pub fn handle_epoch(&mut self) {
        self.old_horizon = self.horizon;
    }

    pub fn handle_claims(&mut self, now: Duration) {
        self.claims_made = [self.claims_made[1], now];
        self.horizon = self.horizon.max(now.saturating_add(self.length));
    }

    /// These orders, or the reports that they answer, may have lain waiting through a pause. But
    /// every member made its report after it had the last orders, which answered the claims before
    /// the last. So the lease runs from those claims, and no longer than those orders said.
    pub fn handle_grant(&mut self, grant: Grant) {
        let length = USUAL.saturating_add(grant.extra).min(self.longest);
        if !grant.withheld {
            self.end = self.claims_made[0].saturating_add(length.min(self.length));
        }
        self.length = length;
    }
}
