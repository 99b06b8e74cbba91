//! What the host that plans makes of other hosts' looks.
//!
//! Nobody is outvoted over a name. A launch goes ahead only if no host finds a file that the planner does
//! not, and if some other host finds all that the planner does. Hosts that find less stay out. A planner
//! that no other host answers goes ahead alone, and is checked by those that come later.

use std::net::SocketAddr;

use logstep_protocol::message::record::Sight;

use super::{
    look::{Look, Outcome},
    peers::Peer,
};

/// Why a host does not go ahead with what it has found.
#[derive(Debug, thiserror::Error)]
pub enum Objection {
    /// Other hosts can launch the job, and this one is to stay out.
    #[error("{0}")]
    Unfit(String),
    /// No host can, or it cannot be told which is right.
    #[error("{0}")]
    Final(String),
}

/// The planner's own outcome, and the looks that say something.
pub(super) struct Views {
    pub me: SocketAddr,
    pub own: Outcome,
    pub looks: Vec<(Peer, Look)>,
}

impl Views {
    pub fn new(me: SocketAddr, own: Outcome, mut looks: Vec<(Peer, Look)>) -> Self {
        looks.retain(|(_, look)| look.outcome.is_some() || !look.names.more.is_empty());
        Self { me, own, looks }
    }

    /// Gives the hosts that are to stay out, each with the reason, if the planner may go ahead.
    pub fn weigh(&self) -> Result<Vec<(SocketAddr, String)>, Objection> {
        let Outcome::Plan(plan) = &self.own else { return Err(self.weigh_refusal()) };
        let finds_more = |look: &Look| !look.names.more.is_empty();
        let finds_less = |look: &Look| !look.names.less.is_empty();
        // It has all that the output was made of, which the others must not discard.
        let is_content =
            |look: &Look| matches!(look.outcome, Some(Outcome::Unchanged(_))) && !finds_less(look);
        // One host that cannot find some file says nothing against one that can.
        let is_unopposed = self.looks.len() <= 1 && self.all().all(is_blind);
        let is_seconded = self.witnesses(plan) > 1;
        if self.all().any(is_content) {
            Err(self.dispute())
        } else if !self.all().any(finds_more) && (is_seconded || is_unopposed) {
            let odd = self.looks.iter().filter(|(_, look)| !look.confirms(plan));
            Ok(odd
                .map(|(peer, look)| (peer.address, format!("unlike other hosts, it {look}")))
                .collect())
        } else if self.are_others_blind() {
            Err(self.blame_the_blind())
        } else {
            // Two hosts that agree can launch, if they have every name that this host or any other has.
            let can_launch = |look: &&Look| {
                !finds_less(look)
                    && self.all().filter(|other| other.agrees_with(look)).count() > 1
                    && self.all().all(|it| !finds_more(it) || it.names.digest == look.names.digest)
            };
            Err(self.all().find(can_launch).map_or_else(
                || self.dispute(),
                |look| {
                    Objection::Unfit(format!("it {}, and each of two other hosts {look}", self.own))
                },
            ))
        }
    }

    /// How many hosts would go ahead with the planner's `plan`, itself included.
    pub fn witnesses(&self, plan: &Sight) -> usize {
        1 + self.all().filter(|look| look.confirms(plan)).count()
    }

    /// A host that has another folder than the planner for the job's files.
    pub fn stranger(&self) -> Option<Peer> {
        let is_stranger = |look: &Look| matches!(look.outcome, Some(Outcome::Elsewhere(_)));
        self.looks.iter().find(|(_, look)| is_stranger(look)).map(|&(peer, _)| peer)
    }

    /// Whether all but the planner have failed for want of some file.
    pub fn are_others_blind(&self) -> bool {
        !self.looks.is_empty() && self.all().all(is_blind)
    }

    /// For a planner that refuses. Any host that can plan is given its turn, and then hears this one.
    fn weigh_refusal(&self) -> Objection {
        let (Outcome::Unchanged(why) | Outcome::Refusal(why) | Outcome::Blind(why)) = &self.own
        else {
            return self.dispute();
        };
        let can_plan =
            |look: &Look| matches!(look.outcome, Some(Outcome::Plan(_) | Outcome::Elsewhere(_)));
        match &self.own {
            // It may be content only because it cannot see the files that have changed.
            Outcome::Unchanged(_)
                if self.all().any(|it| can_plan(it) && it.names.more.is_empty()) =>
            {
                self.dispute()
            }
            _ if self.all().any(can_plan) => {
                Objection::Unfit(format!("it cannot plan the job, and another host can: {why}"))
            }
            Outcome::Refusal(_) if self.all().any(|it| it.names.differs()) => self.dispute(),
            Outcome::Blind(_) => self.blame_the_blind(),
            _ => Objection::Final(why.clone()),
        }
    }

    /// Other hosts repeat the refusal, and may well see the file. So it says which do not.
    fn blame_the_blind(&self) -> Objection {
        let others = self
            .looks
            .iter()
            .filter_map(|(peer, look)| Some((peer.address, look.outcome.as_ref()?)));
        let blind = [(self.me, &self.own)].into_iter().chain(others).filter_map(|it| match it {
            (host, Outcome::Blind(why)) => Some((host.ip().to_string(), why)),
            _ => None,
        });
        let (hosts, reasons): (Vec<_>, Vec<_>) = blind.unzip();
        let why = reasons.first().map_or("", |it| it);
        Objection::Final(format!("on host {}: {why}", hosts.join(" and ")))
    }

    fn dispute(&self) -> Objection {
        let others = self.looks.iter().map(|(peer, look)| (peer.address, look));
        Objection::Final(describe_dispute(&format!("host {} {}", self.me.ip(), self.own), others))
    }

    fn all(&self) -> impl Iterator<Item = &Look> {
        self.looks.iter().map(|(_, look)| look)
    }
}

fn is_blind(look: &Look) -> bool {
    matches!(look.outcome, Some(Outcome::Blind(_))) && look.names.more.is_empty()
}

/// Tells the user what the `planner` has found, and how each of the `others` differs.
pub fn describe_dispute<'a>(
    planner: &str,
    others: impl IntoIterator<Item = (SocketAddr, &'a Look)>,
) -> String {
    let others = others.into_iter().map(|(host, look)| format!("\n  host {} {look}", host.ip()));
    format!(
        "the hosts see different files, and it cannot be told which are right:\n  {planner}{}\n\
         Check their mounts, and that no input is being written. Then run the same command again.",
        String::from_iter(others)
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use logstep_inputs::names::{Comparison, Examples};

    /// The planner finds the files `own`, and each other host those of its word. It is `!` for one that
    /// cannot find a named file. Gives how many hosts stay out, or else whether the planner gives way.
    fn weigh(own: &str, others: &str) -> Result<usize, bool> {
        let digest = |files: &str| xxhash_rust::xxh3::xxh3_64(files.as_bytes());
        let outcome = |files: &str| match files {
            "!" => Outcome::Blind(String::new()),
            _ => Outcome::Plan(Sight { digest: digest(files), summary: String::new() }),
        };
        let beyond = |files: &str, others: &str| Examples {
            count: files.chars().filter(|&it| it != '!' && !others.contains(it)).count() as u64,
            ..Examples::default()
        };
        let address = ([10, 0, 0, 1], 1).into();
        let look = |files| {
            let (more, less) = (beyond(files, own), beyond(own, files));
            let names = Comparison { digest: digest(files), more, less, is_whole: true };
            let peer = Peer { address, mounts: Default::default(), is_excluded: false };
            (peer, Look { names, outcome: Some(outcome(files)), signature: None })
        };
        let views =
            Views::new(address, outcome(own), others.split_whitespace().map(look).collect());
        views.weigh().map(|out| out.len()).map_err(|it| matches!(it, Objection::Unfit(_)))
    }

    #[test]
    fn a_launch_needs_two_hosts_that_find_every_name_unless_no_other_can_look() {
        assert_eq!(weigh("ab", ""), Ok(0));
        assert_eq!(weigh("ab", "!"), Ok(1));
        assert_eq!(weigh("ab", "ab a a a !"), Ok(4));
        assert_eq!(weigh("ab", "a"), Err(false));
        assert_eq!(weigh("ab", "a a"), Err(false));
        assert_eq!(weigh("ab", "! !"), Err(false));
    }

    #[test]
    fn no_number_of_hosts_outweighs_one_that_finds_another_name() {
        assert_eq!(weigh("a", "a a a a ab"), Err(false));
        assert_eq!(weigh("abc", "abc abc ad"), Err(false));
        assert_eq!(weigh("ac", "ab ab"), Err(false));
        assert_eq!(weigh("a", "ab ab ac"), Err(false));
    }

    #[test]
    fn a_planner_that_lacks_some_gives_way_to_hosts_that_have_all() {
        assert_eq!(weigh("a", "a a ab ab"), Err(true));
        assert_eq!(weigh("!", "! ab"), Err(true));
        assert_eq!(weigh("!", "! !"), Err(false));
    }
}
