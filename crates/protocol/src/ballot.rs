//! How hosts settle what shared storage holds, when some may lack a mount.
//!
//! A host cannot tell an empty mount point from an empty folder. So whatever decides the answer, a
//! plan or a listing, is made by several hosts, and what most of them find counts.

/// So many hosts that find the same settle it. Two would not do: mounts go missing by the rack.
const QUORUM: usize = 3;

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
pub fn far_apart(first: usize, hosts: usize) -> impl Iterator<Item = usize> {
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
    fn every_host_is_asked_once() {
        for hosts in 0..100 {
            let mut asked = Vec::from_iter(far_apart(7, hosts));
            asked.sort_unstable();
            assert_eq!(asked, Vec::from_iter(0..hosts));
        }
    }
}
