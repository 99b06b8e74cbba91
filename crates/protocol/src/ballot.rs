//! How hosts settle what shared storage holds, when some may lack a mount.
//!
//! A host cannot tell an empty mount point from an empty folder. So whatever decides the answer, a
//! plan or a listing, is made by several hosts, and what most of them find counts.
//!
//! Most may lack the same mount, though. So one host, an *envoy*, is also asked for each set of
//! [`Mounts`] that no voter has. A host with other mounts than the winners' cannot be outvoted if it
//! [finds more](crate::coverage) than they do: either they lack a mount, or it has one too many.

use std::{cmp::Reverse, collections::BTreeMap};

use logstep_collective::view::Mounts;

/// So many hosts that find the same settle it. Two would not do: mounts go missing by the rack.
const QUORUM: usize = 3;

/// Only so many sets of mounts, the commonest, have an envoy.
pub const MOST_ENVOYS: usize = 8;

/// The hosts that may be asked.
pub struct Electorate {
    /// Their places, by their mounts. The commonest come first.
    alike: Vec<Vec<usize>>,
    /// The same, unless no mounts are common. All then vote in turn, or a few would make every listing.
    voters: Vec<Vec<usize>>,
}

impl Electorate {
    /// Takes each host's mounts.
    pub fn new(hosts: impl Iterator<Item = Mounts>) -> Self {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        hosts.enumerate().for_each(|(place, mounts)| alike.entry(mounts).or_default().push(place));
        let mut alike = Vec::from_iter(alike.into_values());
        alike.sort_by_key(|places| (Reverse(places.len()), places[0]));
        let count = alike.iter().map(Vec::len).sum();
        let has_common = alike.first().is_none_or(|places| places.len() * MOST_ENVOYS >= count);
        let voters = if has_common { alike.clone() } else { vec![Vec::from_iter(0..count)] };
        Self { alike, voters }
    }

    /// Each place once, in the order in which to ask for votes. `first` varies that order.
    pub fn voters(&self, first: usize) -> impl Iterator<Item = usize> {
        self.voters.iter().flat_map(move |places| in_turn(places, first))
    }

    /// For each set of mounts, the first host that `may_be_asked`.
    pub fn envoys(&self, first: usize, may_be_asked: impl Fn(usize) -> bool) -> Vec<usize> {
        let envoy = |places: &Vec<usize>| in_turn(places, first).find(|&it| may_be_asked(it));
        self.alike.iter().take(MOST_ENVOYS).filter_map(envoy).collect()
    }
}

fn in_turn(places: &[usize], first: usize) -> impl Iterator<Item = usize> {
    far_apart(first, places.len()).map(|at| places[at])
}

/// The votes of some hosts `H`. Those with equal findings `F` agree.
#[derive(Clone, Debug)]
pub struct Ballot<H, F> {
    votes: Vec<(H, F)>,
}

impl<H, F> Default for Ballot<H, F> {
    fn default() -> Self {
        Self { votes: Vec::new() }
    }
}

impl<H: PartialEq, F: PartialEq> Ballot<H, F> {
    /// Takes a host's vote, unless it has voted already.
    pub fn cast(&mut self, host: H, finding: F) {
        if !self.has_voted(&host) {
            self.votes.push((host, finding));
        }
    }

    /// Whether a host has.
    pub fn has_voted(&self, host: &H) -> bool {
        self.votes.iter().any(|(voter, _)| voter == host)
    }

    /// All votes, in the order in which they were cast.
    pub fn votes(&self) -> &[(H, F)] {
        &self.votes
    }

    /// The fewest further votes that would settle it, if there are so many `hosts` in all.
    pub fn wanted(&self, hosts: usize) -> usize {
        let most = self.votes.iter().map(|(_, finding)| self.support(finding)).max().unwrap_or(0);
        let left = hosts.min(2 * QUORUM - 1).saturating_sub(self.votes.len());
        QUORUM.min(hosts / 2 + 1).saturating_sub(most).min(left)
    }

    /// How many hosts have found this.
    pub fn support(&self, finding: &F) -> usize {
        self.votes.iter().filter(|(_, other)| other == finding).count()
    }

    /// The first vote for the finding that has more than any other, unless there is a tie.
    pub fn winner(&self) -> Option<&(H, F)> {
        self.votes.iter().find(|(_, finding)| {
            let is_behind = |other: &F| self.support(other) < self.support(finding);
            self.votes.iter().all(|(_, other)| other == finding || is_behind(other))
        })
    }
}

/// The places below `hosts`, each once, in the order in which to ask them. It begins at `first`, and
/// goes on in long strides, since neighbours tend to share their faults.
fn far_apart(first: usize, hosts: usize) -> impl Iterator<Item = usize> {
    let has_common_factor = |n: usize| {
        let (mut a, mut b) = (n, hosts);
        while b > 0 {
            (a, b) = (b, a % b);
        }
        a > 1
    };
    let stride = (hosts * 3 / 8..hosts).find(|&n| !has_common_factor(n)).unwrap_or(1);
    (0..hosts).map(move |step| (first + step * stride) % hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks hosts with these findings for as long as votes are wanted.
    fn settle(findings: &str) -> (usize, Option<char>) {
        let (mut ballot, mut hosts) = (Ballot::default(), findings.chars().enumerate());
        while ballot.wanted(findings.len()) > 0 {
            let (host, finding) = hosts.next().unwrap();
            ballot.cast(host, finding);
        }
        (ballot.votes().len(), ballot.winner().map(|vote| vote.1))
    }

    #[test]
    fn the_few_are_outvoted_even_if_they_are_asked_first() {
        assert_eq!(settle("a"), (1, Some('a')));
        assert_eq!(settle("ab"), (2, None));
        assert_eq!(settle("aab"), (2, Some('a')));
        assert_eq!(settle("baa"), (3, Some('a')));
        assert_eq!(settle("bbaa"), (4, None));
        assert_eq!(settle("bbaaa"), (5, Some('a')));
        assert_eq!(settle("aaaaaaaaa"), (3, Some('a')));
        assert_eq!(settle("abcdefghi"), (5, None));
    }

    #[test]
    fn the_commonest_mounts_vote_first_and_all_have_an_envoy() {
        let electorate = Electorate::new([7, 5, 5, 9, 5, 7].map(Mounts).into_iter());
        assert_eq!(Vec::from_iter(electorate.voters(0)), [1, 2, 4, 0, 5, 3]);
        assert_eq!(electorate.envoys(0, |place| place != 0), [1, 5, 3]);
    }

    #[test]
    fn all_hosts_take_turns_if_each_has_its_own_mounts() {
        let electorate = Electorate::new((0..100).map(Mounts));
        assert!((0..100).all(|first| electorate.voters(first).next() == Some(first)));
    }

    #[test]
    fn every_host_is_asked_once() {
        for hosts in 0..100 {
            let mut asked = Vec::from_iter(far_apart(7, hosts));
            asked.sort_unstable();
            assert_eq!(asked, Vec::from_iter(0..hosts));
        }
    }
}
