//! Keeping a report small when work fails everywhere.
//!
//! A wrong command fails on every thread at once, and each host repeats up to 4,096 failures to a new
//! leader. The leader needs far fewer to reach its verdicts. A task whose failure is left out is
//! simply dealt again, with one attempt uncounted.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::message::health::{Failure, Work};

/// The room for each of three choices of failures, without their text: about 30,000.
const CHOICE_BYTES: usize = 2 << 20;

/// Leaves at most 6 MiB of `failures`, apart from their text. They stay in their order.
pub fn thin_out(failures: &mut Vec<Failure>) {
    let sizes: Vec<_> = failures.iter().map(bytes_without_text).collect();
    if sizes.iter().sum::<usize>() <= 3 * CHOICE_BYTES {
        return;
    }
    let mut is_kept = vec![false; failures.len()];
    for choice in choices(failures) {
        let mut bytes = 0;
        let fits = |&at: &usize| {
            bytes += sizes[at];
            bytes <= CHOICE_BYTES
        };
        choice.into_iter().take_while(fits).for_each(|at| is_kept[at] = true);
    }
    let mut is_kept = is_kept.into_iter();
    failures.retain(|_| is_kept.next() == Some(true));
}

/// Three orders of the failures' indexes, each with those first that one decision needs most.
fn choices(failures: &[Failure]) -> [Vec<usize>; 3] {
    // Old trouble must not hide what fails now, nor the trials that the judge waits for.
    let mut newest: Vec<_> = (0..failures.len()).collect();
    newest.sort_by_cached_key(|&at| (failures[at].age, !failures[at].attempt.is_trial));

    // The judge must see which hosts fail: the newest of each, then the one before, and so on.
    let mut counts = BTreeMap::<_, u32>::new();
    let mut by_host = newest.clone();
    by_host.sort_by_cached_key(|&at| {
        *counts.entry(failures[at].node.host).and_modify(|count| *count += 1).or_default()
    });

    // Some tasks must have all their attempts counted, or none would ever be given up. Every node
    // prefers the same ones, in every epoch.
    let mut by_work = newest.clone();
    by_work.sort_by_cached_key(|&at| match &failures[at].attempt.work {
        Work::Map(tasks) => xxh3_64(&tasks.first().unwrap_or(0).to_le_bytes()),
        Work::Reduce(keys) => xxh3_64(&keys.from),
        _ => u64::MAX,
    });
    [newest, by_host, by_work]
}

fn bytes_without_text(failure: &Failure) -> usize {
    let size = postcard::serialize_with_flavor(failure, postcard::ser_flavors::Size::default());
    let text = failure.message.len() + failure.attempt.input.as_ref().map_or(0, String::len);
    size.expect("plain data serializes") - text
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, time::Duration};

    use logstep_collective::{
        tree::Place,
        view::{HostId, NodeId, Rank, ViewId},
    };

    use crate::{
        aggregator::Aggregator,
        message::{
            health::{Attempt, Cause, Failure, Origin, Work},
            report::Report,
        },
    };

    use super::*;

    const HOSTS: u32 = 8000;

    fn failure(host: u32, task: u64, age: u64) -> Failure {
        let (work, milestone) = (Work::Map(task.into()), Default::default());
        Failure {
            attempt: Attempt {
                serial: task,
                work,
                input: None,
                is_trial: false,
                is_watched: false,
                successors: 0,
                milestone,
            },
            node: NodeId { host: HostId(1 << 63 | u64::from(host)), serial: 0 },
            host_name: format!("node{host:04}.cluster.example.org"),
            view_id: ViewId(1),
            cause: Cause::Crash { alone: false },
            origin: Origin::Unknown,
            message: "it broke".into(),
            has_worked: true,
            has_recovered: false,
            was_solitary: false,
            age: Duration::from_secs(age),
        }
    }

    /// What `me` sends up the tree. Checks its size, and that of every report below.
    fn sum(me: Rank, hosts: u32, own: &impl Fn(u32) -> Vec<Failure>) -> Report {
        let children = Place::of(me, hosts).children;
        let mut aggregator = Aggregator::new(me, &children, Duration::from_secs(15));
        for (child, ranks) in children.iter().enumerate() {
            aggregator.handle_report(child, sum(Rank(ranks.start), hosts, own));
        }
        let mut report = Report::default();
        report.health.failures = own(me.0);
        let report = aggregator.combine(report, Duration::ZERO);
        assert!(postcard::to_stdvec(&report).unwrap().len() < 9 << 20);
        report
    }

    #[test]
    fn when_every_task_fails_on_every_host_the_leader_still_hears_what_it_needs() {
        // Each task has crashed on five hosts, one after another. Since then a late host has failed
        // many more, and a trial.
        let own = |host: u32| {
            let crash = |round: u32| {
                let first = u64::from((host + 1601 * round) % HOSTS) * 32;
                (first..first + 32).map(move |task| failure(host, task, 100 - u64::from(round)))
            };
            let mut failures: Vec<_> = (0..5).flat_map(crash).collect();
            if host == HOSTS - 1 {
                failures.extend((0..32).map(|task| failure(host, 1 << 30 | task, 0)));
                failures.last_mut().unwrap().attempt.is_trial = true;
            }
            failures
        };
        let (mut by_host, mut by_task) = (BTreeMap::new(), BTreeMap::new());
        let heard = sum(Rank::LEADER, HOSTS, &own).health.failures;
        for it in &heard {
            by_host.entry(it.node.host).or_insert_with(BTreeSet::new).insert(it.id());
            by_task.entry(it.attempt.work.task()).or_insert_with(BTreeSet::new).insert(it.id());
        }
        assert_eq!(by_host.values().filter(|it| it.len() >= 3).count(), HOSTS as usize);
        assert!(by_task.values().filter(|it| it.len() == 5).count() > 4000);
        assert_eq!(heard.iter().filter(|it| it.age.is_zero()).count(), 32);
    }

    #[test]
    fn one_host_loses_none_of_its_failures_but_only_their_text() {
        let long = |task| Failure { message: "x".repeat(16 << 10), ..failure(0, task, 0) };
        let heard = sum(Rank::LEADER, 1, &|_| (0..4096).map(long).collect()).health.failures;
        assert_eq!(heard.len(), 4096);
        assert_eq!(heard.iter().filter(|it| !it.message.is_empty()).count(), 128);
    }
}
