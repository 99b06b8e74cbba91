//! Holding each host's latest measurement against the median.

use std::{collections::BTreeMap, time::Duration};

use logstep_timing::{HICCUP, OVERDUE};

use crate::message::evidence::{Direction, Links, Timed};

/// Work is slow if it takes this many times as long as on the median host. Hosts of different ages
/// differ by a factor of two, and are not sick.
pub const SLOWER: f64 = 4.0;

/// A host is lossy if even its best link has to send this share of its segments again.
const LOSSY: f32 = 0.01;

/// What is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gauge {
    /// The time of a map task.
    Tasks,
    /// The time to make a byte durable.
    Writes,
    /// The rate and the losses of a shuffle's links.
    Links(Direction),
    /// Whether the shared files have come.
    Loading,
    /// Whether reports come.
    Reports,
}

/// How one measurement compares with the other hosts'.
#[derive(Clone, Debug, PartialEq)]
pub enum Mark {
    Good,
    /// It is slow, but has not taken long enough for that to matter.
    Unclear,
    Bad(Symptom),
}

/// What is bad about a measurement.
#[derive(Clone, Debug, PartialEq)]
pub struct Symptom {
    /// For people.
    pub reason: String,
    /// The seconds for each task or byte on the median host, where the gauge has such a thing.
    pub usual_pace: f64,
    /// How many times slower this host is.
    pub slowdown: f64,
}

/// The median of the hosts' paces. With an even number it is the quicker of the middle two, so that
/// one host of two can be found slow.
pub fn usual(paces: impl Iterator<Item = f64>) -> Option<f64> {
    let mut paces: Vec<_> = paces.collect();
    let middle = paces.len().checked_sub(1)? / 2;
    Some(*paces.select_nth_unstable_by(middle, f64::total_cmp).1)
}

pub fn mark_tasks(own: Timed, usual_pace: f64) -> Mark {
    mark_timed(own, usual_pace, HICCUP, || {
        let own = own.pace();
        format!(
            "its processor or its input is slow: a task takes {own:.3} s, against {usual_pace:.3} s on most hosts"
        )
    })
}

pub fn mark_writes(own: Timed, usual_pace: f64) -> Mark {
    mark_timed(own, usual_pace, OVERDUE, || {
        let (own, usual) = (1e-6 / own.pace(), 1e-6 / usual_pace);
        format!(
            "its storage is slow: it writes {own:.2} MB/s or less, against {usual:.1} on most hosts"
        )
    })
}

/// Marks the hosts' links in one direction.
///
/// A link is as slow as the slower of its two ends, so one link says nothing of either. And a host
/// that merely has much to send shares its capacity among its links. So the most that a host may
/// have moved, over several links, is held against the least that the median host can move.
pub fn mark_links<H: Copy + Ord>(hosts: &BTreeMap<H, Links>) -> Vec<(H, Mark)> {
    let pace = |rate: f32| 1.0 / f64::from(rate.max(1.0));
    let usual_loss = usual(hosts.values().map(|links| links.least_loss.into()));
    let usual_pace = usual(hosts.values().map(|links| pace(links.best_rate)));
    let Some((usual_loss, usual_pace)) = usual_loss.zip(usual_pace) else { return Vec::new() };
    let mark = |links: &Links| {
        let usual = 1e-6 / usual_pace;
        let [at_most, at_least] =
            [links.total_rate, links.best_rate].map(|it| pace(it) / usual_pace);
        let is_lossy =
            links.least_loss >= LOSSY && f64::from(links.least_loss) > SLOWER * usual_loss;
        let (reason, slowdown) = if links.strained < 2 || links.busy < 2 * HICCUP {
            return Mark::Good;
        } else if at_most > SLOWER {
            let own = links.total_rate / 1e6;
            (format!("its link is slow: {own:.2} MB/s, against {usual:.1} on most hosts"), at_most)
        } else if is_lossy && at_least > SLOWER {
            let percent = 100.0 * links.least_loss;
            (format!("its link is lossy: it loses {percent:.1}% of its packets or more"), at_least)
        } else {
            return Mark::Good;
        };
        Mark::Bad(Symptom { reason, usual_pace, slowdown })
    };
    hosts.iter().map(|(&host, links)| (host, mark(links))).collect()
}

impl Mark {
    /// A bad mark on a gauge that has no pace.
    pub fn bad(reason: String) -> Self {
        Self::Bad(Symptom { reason, usual_pace: 0.0, slowdown: 1.0 })
    }
}

fn mark_timed(own: Timed, usual_pace: f64, slack: Duration, reason: impl Fn() -> String) -> Mark {
    let excess = own.took.as_secs_f64() - SLOWER * usual_pace * own.amount as f64;
    if excess > slack.as_secs_f64() {
        Mark::Bad(Symptom { reason: reason(), usual_pace, slowdown: own.pace() / usual_pace })
    } else if excess > HICCUP.as_secs_f64() {
        Mark::Unclear
    } else {
        Mark::Good
    }
}
