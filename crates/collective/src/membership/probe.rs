//! Probes whether storage answers this host.

use std::time::Duration;

use logstep_timing::{LOOK_OFTEN, OUTAGE, ROUND};

#[derive(Debug, Default)]
pub(super) struct Probe {
    under_way: bool,
    last_start: Duration,
    /// The start of the first probe since the last that was answered.
    unanswered_since: Option<Duration>,
    /// The start of the last probe that was answered.
    last_answered: Duration,
    /// The end of the last call that failed, or of the last probe that was slow.
    last_trouble: Option<Duration>,
    /// The end of the last call that failed, other than by taking too long.
    last_error: Option<Duration>,
    last_reply: Duration,
    /// When another host last complained of a stall, and for how long in all storage has been seen
    /// to answer since.
    complaint: (Duration, Duration),
}

impl Probe {
    pub fn start_if_due(&mut self, now: Duration, period: Duration) -> bool {
        let period = if self.unanswered_since.is_some() { period.min(ROUND) } else { period };
        let due = !self.under_way && now >= self.last_start + period;
        if due {
            (self.under_way, self.last_start) = (true, now);
            self.unanswered_since.get_or_insert(now);
        }
        due
    }

    pub fn handle_reply(&mut self, answered: bool, now: Duration) {
        self.under_way = false;
        let since_last = now - std::mem::replace(&mut self.last_reply, now);
        if answered {
            self.complaint.1 += since_last.min(LOOK_OFTEN);
            (self.unanswered_since, self.last_answered) = (None, self.last_start);
        }
        if now > self.last_start + ROUND {
            self.last_trouble = Some(now);
        } else if !answered {
            self.handle_error(now);
        }
    }

    /// Takes the failure of another call to storage.
    pub fn handle_error(&mut self, now: Duration) {
        (self.last_trouble, self.last_error) = (Some(now), Some(now));
    }

    /// The same for one that is made again.
    pub fn handle_retry(&mut self, now: Duration) {
        self.last_error = Some(now);
    }

    /// Whether calls have failed lately. A file server in trouble fails those of any host at random.
    pub fn has_errors(&self, now: Duration) -> bool {
        self.last_error.is_some_and(|error| now < error + OUTAGE)
    }

    pub fn is_stalled(&self, now: Duration, limit: Duration) -> bool {
        self.unanswered_since.is_some_and(|since| now > since + limit)
    }

    /// Takes the time at which a member last said that storage had stopped answering it, and says whether
    /// that is news.
    pub fn handle_complaint(&mut self, at: Duration) -> bool {
        let is_news = self.complaint.0 != at;
        if is_news {
            self.complaint = (at, Duration::ZERO);
        }
        is_news
    }

    /// Whether this host's probes show that the stall of the last complaint is its host's own.
    /// Storage must have answered for `recovery`: otherwise that host may just be the last to recover
    /// from a stall of the whole file system. A busy server does so only with pauses in between.
    /// A host that has been paused may have slept through such a stall, up to when it `woke_at`.
    pub fn refutes_complaint(
        &self,
        now: Duration,
        recovery: Duration,
        woke_at: Option<Duration>,
    ) -> bool {
        let (at, answered_for) = self.complaint;
        let has_watched = woke_at.is_none_or(|woke| now > woke + recovery);
        // The first answer after a general stall counts for a moment, though it shows nothing.
        self.last_answered > at
            && (has_watched && self.has_been_sound(now, recovery)
                || answered_for >= recovery + ROUND && self.has_been_sound(now, Duration::ZERO))
    }

    pub fn has_been_sound(&self, now: Duration, time: Duration) -> bool {
        !self.is_stalled(now, ROUND) && self.last_trouble.is_none_or(|trouble| now > trouble + time)
    }
}
