//! How often hosts have been lost lately, by which a leader sizes waves and saves.
//!
//! Each view's record carries it on from the one before. So it outlives the loss of the leader, and of all
//! hosts at once. The times are by the clocks of several hosts, but a wrong one costs only time.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use logstep_collective::view::View;
use serde::{Deserialize, Serialize};

/// So many losses are remembered.
const KEPT: usize = 4;

/// What has been lost before the present view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// The last few views that lacked some host of the view before, the oldest first.
    recent: Vec<LostHosts>,
    /// How long ago the last epoch began that had lost all nodes, with whatever they had not saved.
    pub since_crash: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LostHosts {
    /// How long before the present view that one began.
    age: Duration,
    hosts: BTreeSet<SocketAddr>,
    /// Whether the leader's was not among them.
    #[serde(default)]
    has_spared_leader: bool,
}

/// The intervals between recent losses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gaps {
    /// How many there are.
    pub count: u32,
    /// How long before the present view the first began.
    pub since: Duration,
    /// A team is lost only with its own host or the leader's, and so outlasts about this many of them.
    pub a_team: u32,
}

impl Losses {
    /// Those of a `view` that follows the one `before`, which has `lasted` so long.
    pub fn carried_on(&self, before: &View, lasted: Duration, view: &View) -> Self {
        let members: BTreeSet<_> = view.hosts.iter().map(|host| host.id).collect();
        let excluded: BTreeSet<_> = view.excluded.iter().map(|it| it.address).collect();
        let gone = before.hosts.iter().filter(|host| !members.contains(&host.id));

        let mut recent = self.recent.clone();
        recent.iter_mut().for_each(|loss| loss.age = loss.age.saturating_add(lasted));
        let has_spared_leader = before.hosts.first().is_some_and(|it| members.contains(&it.id));
        recent.push(LostHosts {
            age: Duration::ZERO,
            hosts: gone.map(|it| it.address).collect(),
            has_spared_leader,
        });
        // The loss of a host that is excluded now will not recur.
        recent.retain(|loss| !loss.hosts.is_subset(&excluded));
        recent.drain(..recent.len().saturating_sub(KEPT));

        let nodes: BTreeSet<_> = view.node_ids().collect();
        let since_crash = match before.node_ids().any(|node| nodes.contains(&node)) {
            true => self.since_crash.map(|since| since.saturating_add(lasted)),
            false => Some(Duration::ZERO),
        };
        Self { recent, since_crash }
    }

    /// Those of a view with so many `hosts`. There are none until there have been two losses.
    pub fn gaps(&self, hosts: usize) -> Option<Gaps> {
        let (first, later) = self.recent.split_first().filter(|(_, later)| !later.is_empty())?;
        // One lost leader may be chance. More are taken for the rule.
        let leaders = self.recent.iter().filter(|it| !it.has_spared_leader).count();
        let a_team =
            later.len().checked_div(leaders.saturating_sub(1)).unwrap_or(usize::MAX).min(hosts / 2);
        Some(Gaps { count: later.len() as u32, since: first.age, a_team: a_team.max(1) as u32 })
    }
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::{Epoch, Exclusion, Host, HostId, Node};

    use super::*;

    /// A view of one machine, whose command has been started so often.
    fn view(start: u64) -> View {
        let (build, mounts, umask, threads, memory_bytes) = Default::default();
        let nodes = vec![Node { serial: 0, port: 1 }];
        let (id, address) = (HostId(start), ([10, 0, 0, 1], 1).into());
        let host = Host { id, address, build, mounts, umask, threads, memory_bytes, nodes };
        View::new(Epoch(1), vec![host])
    }

    #[test]
    fn the_last_losses_count_though_no_host_has_outlived_them_until_their_host_is_excluded() {
        let (mut losses, minute) = (Losses::default(), Duration::from_secs(60));
        let gaps = [(0, 1), (1, 1), (1, 2), (2, 3), (3, 4), (4, 5)].map(|(before, after)| {
            losses = losses.carried_on(&view(before), minute, &view(after));
            losses.gaps(1).map_or((0, 0), |gaps| (gaps.count, gaps.since.as_secs()))
        });
        assert_eq!(gaps, [(0, 0), (0, 0), (1, 120), (2, 180), (3, 240), (3, 180)]);
        assert_eq!(losses.carried_on(&view(5), minute, &view(5)).since_crash, Some(minute));

        let mut next = view(5);
        next.excluded.push(Exclusion::for_setup(&next.hosts.remove(0), String::new()));
        assert_eq!(losses.carried_on(&view(5), minute, &next).gaps(1), None);
    }

    #[test]
    fn a_team_outlasts_many_losses_unless_they_are_the_leaders() {
        let of = |hosts: Vec<u64>| {
            View::new(Epoch(1), hosts.into_iter().flat_map(|it| view(it).hosts).collect())
        };
        let a_team = |views: [Vec<u64>; 4]| {
            let views = views.map(of);
            let add =
                |losses: Losses, it: &[View]| losses.carried_on(&it[0], Duration::ZERO, &it[1]);
            views.windows(2).fold(Losses::default(), add).gaps(100).unwrap().a_team
        };
        assert_eq!(a_team([vec![0, 1], vec![0, 2], vec![0, 3], vec![3, 4]]), 50);
        assert_eq!(a_team([vec![0, 1], vec![1, 2], vec![2, 3], vec![3, 4]]), 1);
    }
}
