//! When a host checks its own health, and what follows from the result. No I/O.
//!
//! A member host checks itself only when its nodes are held up, and leaves the job if it fails
//! several checks. A host that has been left out is on *probation*: it applies to join again only
//! once it has passed. [`reading`] says what passing means.

pub mod reading;
#[cfg(test)]
mod tests;

use std::time::Duration;

use reading::{Ailment, Finding, Scope};

/// Once a member has failed a check, it goes on until it has failed this many, and resigns,
const FAILURES: u32 = 3;

/// or has passed this many. One is too few, since a lossy link is quick now and then.
const ACQUITTALS: u32 = 2;

/// An excluded host returns after passing this many in a row.
const PASSES: u32 = 3;

/// The shortest pause between two checks that find the same. It grows up to [`LAST_PAUSE`].
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LAST_PAUSE: Duration = Duration::from_secs(600);

/// A member that was sound is checked again at least this often, for as long as it is held up.
const LAST_MEMBER_PAUSE: Duration = Duration::from_secs(16);

/// How long a host stays out if no check shows what was wrong with it.
const UNEXPLAINED_WAIT: Duration = Duration::from_secs(10);

/// An exclusion this soon after a return is a relapse. Each makes the next wait four times as long.
const RELAPSE: Duration = Duration::from_secs(1800);

/// One host's checks of itself.
#[derive(Default)]
pub struct HealthCheck {
    probation: Option<Probation>,
    /// What a member should check next, if anything has given it a reason.
    concern: Option<Scope>,
    is_busy: bool,
    /// Whether the host has joined or left since the current check began, so that its result must
    /// be ignored.
    is_outdated: bool,
    next_check: Duration,
    /// The pause after a member's last sound check.
    pause: Duration,
    /// Checks failed by a member so far, or passed in a row on probation.
    streak: u32,
    /// Checks passed by a member since it failed one.
    acquittals: u32,
    relapses: u32,
    last_return: Option<Duration>,
    conclusion: Option<Conclusion>,
}

struct Probation {
    since: Duration,
    /// Whether it was excluded for a fault. If not, it only fell silent, and one check of its link
    /// is enough.
    is_excluded: bool,
    /// A task that failed here and succeeded elsewhere, until it has succeeded here too.
    trial: Option<u64>,
    /// Whether a check has shown the fault, so that a later one can show that it is gone.
    has_failed: bool,
}

/// Something for the host to do. Answer with [`HealthCheck::handle_finding`].
#[derive(Debug, PartialEq, Eq)]
pub enum Check {
    /// Measure, and compare with other hosts.
    Measure(Scope),
    /// Run a task on a node that is in no epoch.
    Trial(u64),
}

/// What some checks have shown.
#[derive(Debug, PartialEq, Eq)]
pub enum Conclusion {
    /// This member is no worse off than other hosts.
    Sound,
    /// This host should be out, and stay out for now.
    Unfit(Ailment),
    /// Its probation is over.
    Recovered,
}

impl HealthCheck {
    /// This host's nodes are held up by something that may be its own fault.
    pub fn handle_delay(&mut self, scope: Scope, now: Duration) {
        if self.probation.is_none() && now >= self.next_check {
            self.concern = self.concern.max(Some(scope));
        }
    }

    /// Something has failed on this host, which calls for a check however recent the last was.
    pub fn handle_error(&mut self, now: Duration) {
        if self.probation.is_none() {
            (self.concern, self.next_check) = (Some(Scope::Storage), now);
        }
    }

    /// This host is outside the view. `trial` is a task that is known to fail here alone.
    pub fn handle_left_out(&mut self, is_excluded: bool, trial: Option<u64>, now: Duration) {
        if let Some(probation) = &mut self.probation {
            probation.is_excluded |= is_excluded;
            return;
        }
        if is_excluded {
            let is_relapse = self.last_return.is_some_and(|then| now < then + RELAPSE);
            self.relapses = if is_relapse { self.relapses + 1 } else { 0 };
        }
        self.is_outdated = self.is_busy;
        self.probation = Some(Probation { since: now, is_excluded, trial, has_failed: false });
        (self.concern, self.streak, self.next_check, self.conclusion) = (None, 0, now, None);
    }

    /// This host is in the view. If it was still on probation, it has taken over a job whose
    /// members are all dead, and the probation ends.
    pub fn handle_member(&mut self) {
        if self.probation.take().is_some() {
            (self.streak, self.is_outdated) = (0, self.is_busy);
        }
    }

    /// Whether it may not apply to join.
    pub fn is_on_probation(&self) -> bool {
        self.probation.is_some()
    }

    /// The next check, if one is due.
    pub fn poll_check(&mut self, now: Duration) -> Option<Check> {
        if self.is_busy || now < self.next_check {
            return None;
        }
        let check = match &self.probation {
            Some(Probation { trial: Some(task), .. }) => Check::Trial(*task),
            Some(Probation { is_excluded: true, .. }) => Check::Measure(Scope::Readmission),
            Some(_) => Check::Measure(Scope::Link),
            None => Check::Measure(self.concern?),
        };
        self.is_busy = true;
        Some(check)
    }

    /// Takes the outcome of the last check.
    pub fn handle_finding(&mut self, finding: Finding, now: Duration) {
        self.is_busy = false;
        if std::mem::take(&mut self.is_outdated) {
            return;
        }
        match self.probation.take() {
            Some(probation) => self.review_probation(probation, finding, now),
            None => self.review_member(finding, now),
        }
    }

    /// Takes the conclusion of the checks, if there is a new one.
    pub fn poll_conclusion(&mut self) -> Option<Conclusion> {
        self.conclusion.take()
    }

    fn review_member(&mut self, finding: Finding, now: Duration) {
        self.conclusion = Some(match finding {
            Finding::Ailing(_) if self.streak + 1 < FAILURES => return self.streak += 1,
            Finding::Ailing(ailment) => Conclusion::Unfit(ailment),
            // A link that is too slow to reach a witness is no proof of health.
            Finding::Unknown if self.acquittals + 1 < ACQUITTALS => return self.acquittals += 1,
            _ if self.streak > 0 && self.acquittals + 1 < ACQUITTALS => {
                return self.acquittals += 1;
            }
            Finding::Sound | Finding::Unknown => Conclusion::Sound,
        });
        let is_same_delay = now < self.next_check + 2 * self.pause;
        self.pause =
            if is_same_delay { LAST_MEMBER_PAUSE.min(2 * self.pause) } else { FIRST_PAUSE };
        (self.concern, self.streak, self.acquittals) = (None, 0, 0);
        self.next_check = now + self.pause;
    }

    fn review_probation(&mut self, mut probation: Probation, finding: Finding, now: Duration) {
        match finding {
            Finding::Ailing(ailment) => {
                // A host that only fell silent is declared unfit at its second bad reading, since
                // one may be chance.
                if probation.has_failed && !std::mem::replace(&mut probation.is_excluded, true) {
                    self.conclusion = Some(Conclusion::Unfit(ailment));
                }
                let pause = (FIRST_PAUSE + (now - probation.since) / 8).min(LAST_PAUSE);
                self.next_check = now + pause * u32::from(probation.is_excluded);
                (probation.has_failed, self.streak) = (true, 0);
            }
            Finding::Unknown => self.next_check = now + FIRST_PAUSE / 4,
            Finding::Sound if probation.trial.take().is_some() => {}
            Finding::Sound if !probation.is_excluded => {
                return self.conclusion = Some(Conclusion::Recovered);
            }
            Finding::Sound => {
                let least = if probation.has_failed { FIRST_PAUSE } else { UNEXPLAINED_WAIT };
                let earliest = probation.since + least * 4u32.pow(self.relapses.min(6));
                self.streak += 1;
                if self.streak >= PASSES && now >= earliest {
                    (self.streak, self.last_return) = (0, Some(now));
                    return self.conclusion = Some(Conclusion::Recovered);
                }
                self.next_check =
                    if self.streak >= PASSES { earliest } else { now + FIRST_PAUSE / 4 };
            }
        }
        self.probation = Some(probation);
    }
}
