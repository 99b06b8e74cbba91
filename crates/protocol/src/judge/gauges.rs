//! Holding each host's latest measurement against the median.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use logstep_collective::view::Trial;
use logstep_timing::{HICCUP, OVERDUE};

use crate::{
    members::{Members, Party},
    message::evidence::{Direction, Links, Timed},
    probation::TRIAL_BYTES,
};

/// Work is slow if it takes this many times as long as on the median host. Hosts of different ages
/// differ by a factor of two, and are not sick.
const SLOWER: f64 = 4.0;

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
    /// How many times as long this host's tasks take, if that is what is bad.
    pub task_slowdown: f64,
}

impl Gauge {
    /// How a host that was slow by this gauge can return. It passes at half the median's speed. That is
    /// well clear of the quarter at which it was found slow, so that one on the borderline does not come and go.
    pub fn trial(self, usual_pace: f64, done: &Range<u64>) -> Trial {
        let allowed = |amount: usize| {
            Duration::try_from_secs_f64(2.0 * usual_pace * amount as f64).unwrap_or(Duration::MAX)
        };
        match self {
            Self::Tasks => Trial::Tasks { tasks: done.clone(), within: Some(allowed(1)) },
            Self::Writes => {
                Trial::Write { within: Some(allowed(TRIAL_BYTES).saturating_add(HICCUP)) }
            }
            Self::Links(_) => {
                Trial::Send { within: allowed(2 * TRIAL_BYTES).saturating_add(HICCUP) }
            }
            Self::Loading | Self::Reports => Trial::Send { within: 2 * HICCUP },
        }
    }
}

/// The median of the hosts' paces. With an even number it is the quicker of the middle two, so that
/// one host of two can be found slow.
pub fn usual(paces: impl Iterator<Item = f64>) -> Option<f64> {
    let mut paces: Vec<_> = paces.collect();
    let middle = paces.len().checked_sub(1)? / 2;
    Some(*paces.select_nth_unstable_by(middle, f64::total_cmp).1)
}

pub fn mark_tasks(own: Timed, usual_pace: f64) -> Mark {
    let pace = own.pace();
    let mut mark = mark_timed(own, usual_pace, HICCUP, || {
        format!(
            "its processor or its input is slow: a task takes {pace:.3} s, against {usual_pace:.3} s on most hosts"
        )
    });
    if let Mark::Bad(symptom) = &mut mark {
        symptom.task_slowdown = pace / usual_pace;
    }
    mark
}

pub fn mark_writes(own: Timed, usual_pace: f64) -> Mark {
    mark_timed(own, usual_pace, OVERDUE, || {
        let (own, usual) = (1e-6 / own.pace(), 1e-6 / usual_pace);
        format!(
            "its storage is slow: it writes {own:.2} MB/s or less, against {usual:.1} on most hosts"
        )
    })
}

pub fn mark_pause() -> Mark {
    bad("its link keeps failing, or it keeps being paused".into(), 0.0)
}

/// Marks the parties that have got these `percents` of the shared files in the time that they `took`.
///
/// They are held against the `usual_time`, once most hosts have the files. Before that they are held against
/// each other, since a new epoch costs next to nothing then.
pub fn mark_loading(
    percents: &BTreeMap<Party, u8>,
    took: Duration,
    usual_time: Option<Duration>,
) -> Vec<(Party, Mark)> {
    // Percentages are rounded down, so give each host the benefit of one more.
    let timed = |percent: u8| Timed { amount: u64::from(percent) + 1, took };
    let usual_pace = match usual_time {
        Some(time) => Some(time.as_secs_f64() / 100.0),
        // Wait until the median host is halfway, when all that are far behind show at once.
        None => usual(percents.values().map(|&it| timed(it).pace()))
            .filter(|&pace| pace <= timed(49).pace()),
    };
    let mark = |(&party, &percent)| {
        let reason = || {
            format!(
                "its link is slow, or its processor: it lacks the shared files, of which it has \
                 {percent}%, long after most hosts had as much"
            )
        };
        Some((party, mark_timed(timed(percent), usual_pace?, OVERDUE, reason)))
    };
    percents.iter().filter_map(mark).collect()
}

/// Marks the hosts' links in one direction.
///
/// A link is as slow as the slower of its two ends, so one link says nothing of either. And a host
/// that merely has much to send shares its capacity among its links. So the most that a host may
/// have moved, over several links, is held against the least that the median host can move.
/// Nor do its links say anything if they all lead to hosts that are slow towards more peers than it has.
pub fn mark_links(hosts: &BTreeMap<Party, Links>, members: &Members) -> Vec<(Party, Mark)> {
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
        if links.strained < 2 || links.busy < 2 * HICCUP {
            Mark::Good
        } else if at_most > SLOWER {
            let own = links.total_rate / 1e6;
            bad(
                format!("its link is slow: {own:.2} MB/s, against {usual:.1} on most hosts"),
                usual_pace,
            )
        } else if is_lossy && at_least > SLOWER {
            let percent = 100.0 * links.least_loss;
            bad(
                format!("its link is lossy: it loses {percent:.1}% of its packets or more"),
                usual_pace,
            )
        } else {
            Mark::Good
        }
    };
    let is_explained = |own: &Links| {
        own.peers.iter().all(|peer| {
            let theirs = members.party_at(peer).and_then(|peer| hosts.get(&peer));
            theirs.is_some_and(|it| {
                it.peers.iter().count() > own.peers.iter().count() && mark(it) != Mark::Good
            })
        })
    };
    let judge = |links| if is_explained(links) { Mark::Good } else { mark(links) };
    hosts.iter().map(|(&host, links)| (host, judge(links))).collect()
}

fn bad(reason: String, usual_pace: f64) -> Mark {
    Mark::Bad(Symptom { reason, usual_pace, task_slowdown: 1.0 })
}

fn mark_timed(own: Timed, usual_pace: f64, slack: Duration, reason: impl Fn() -> String) -> Mark {
    let excess = own.took.as_secs_f64() - SLOWER * usual_pace * own.amount as f64;
    if excess > slack.as_secs_f64() {
        bad(reason(), usual_pace)
    } else if excess > HICCUP.as_secs_f64() {
        Mark::Unclear
    } else {
        Mark::Good
    }
}
