//! One batch of sources, which several hosts list until they [agree](Ballot) on what it holds.

use std::{collections::BTreeSet, net::SocketAddr};

use logstep_store::ranges::RangeSet;

use crate::{
    ballot::{Ballot, far_apart},
    members::{MemberHost, Members},
    saved::listing::Listing,
};

/// So many attempts may fail on one host before it is asked no more. So many hosts may fail, or so many
/// attempts stall, before none is.
const TRIES: usize = 3;

/// The hosts that are considered for one batch.
const CANDIDATES: usize = 16;

pub struct Inquiry {
    pub sources: RangeSet,
    /// The place of the host that is asked first.
    first: usize,
    ballot: Ballot<SocketAddr, Found>,
    /// Whether the first vote is a listing that is committed already, and whose tasks are being dealt.
    pub is_review: bool,
    /// The host of each attempt so far.
    pub asked: Vec<SocketAddr>,
    pub failures: Vec<(SocketAddr, String)>,
    pub stalls: u8,
}

/// What an inquiry has come to.
pub struct Conclusion {
    pub listings: Vec<Listing>,
    /// The hosts that have found something else, each with the reason to exclude it.
    pub dissenters: Vec<(SocketAddr, String)>,
}

/// One host's listing of each source.
struct Found(Vec<Listing>);

impl Inquiry {
    pub fn new(sources: RangeSet, first: usize) -> Self {
        let (ballot, asked, failures) = Default::default();
        Self { sources, first, ballot, is_review: false, asked, failures, stalls: 0 }
    }

    /// For a listing that one host has made alone.
    pub fn review(lister: SocketAddr, listing: Listing) -> Self {
        let source = listing.source;
        let mut inquiry = Self::new(u64::from(source).into(), source as usize);
        inquiry.handle_listings(lister, vec![listing]);
        Self { is_review: true, ..inquiry }
    }

    pub fn handle_listings(&mut self, host: SocketAddr, listings: Vec<Listing>) {
        self.ballot.cast(host, Found(listings));
    }

    /// How many attempts should be under way. With none, it is time to [`conclude`](Self::conclude).
    pub fn wanted(&self, members: &Members) -> usize {
        let votes = self.ballot.votes().len();
        if self.failed_hosts() >= TRIES + votes || votes > 0 && usize::from(self.stalls) >= TRIES {
            return 0;
        }
        self.ballot.wanted(votes + self.candidates(members).count())
    }

    /// The host to ask next, apart from those that are `busy` with it.
    pub fn next_host<'m>(
        &self,
        members: &'m Members,
        busy: &[SocketAddr],
    ) -> Option<&'m MemberHost> {
        let free = self.candidates(members).filter(|host| !busy.contains(&host.address));
        free.min_by_key(|host| self.asked.iter().filter(|&&asked| asked == host.address).count())
    }

    /// Gives what most hosts have found, or a message for the user.
    pub fn conclude(self) -> Result<Conclusion, String> {
        let (votes, winner) = (self.ballot.votes(), self.ballot.winner());
        let support = winner.map_or(0, |(_, found)| self.ballot.support(found));
        let is_as_committed = |(_, found): &&(_, Found)| !self.is_review || *found == votes[0].1;
        match (winner.filter(is_as_committed), self.failures.last()) {
            (_, Some((_, message))) if self.failed_hosts() > support => Err(message.clone()),
            (Some((lister, found)), _) => {
                let lone_lister = (support == 1).then_some(*lister);
                let listings = found.0.iter().map(|it| Listing { lone_lister, ..it.clone() });
                let odd = votes.iter().filter(|(_, other)| other != found);
                let reason = |odd| format!("it lists {odd}, where other hosts list {found}");
                let dissenters = odd.map(|(host, odd)| (*host, reason(odd))).collect();
                Ok(Conclusion { listings: listings.collect(), dissenters })
            }
            (None, _) => {
                let views =
                    votes.iter().map(|(host, it)| format!("\n  on host {}: {it}", host.ip()));
                Err(format!(
                    "the hosts see different files for {}:{}\nCheck their mounts, and that no input \
                     is being written. Then run the same command again.",
                    self.what_differs(),
                    String::from_iter(views)
                ))
            }
        }
    }

    /// How many hosts have failed, and not voted since.
    fn failed_hosts(&self) -> usize {
        let failed = self.failures.iter().map(|(host, _)| host);
        BTreeSet::from_iter(failed.filter(|host| !self.ballot.has_voted(host))).len()
    }

    /// The first source on which two votes differ.
    fn what_differs(&self) -> String {
        let votes = self.ballot.votes();
        let pairs = votes.iter().flat_map(|(_, found)| found.0.iter().zip(&votes[0].1.0));
        let odd = pairs.filter(|(one, other)| one.totals != other.totals);
        let source = odd.map(|(listing, _)| listing.source).min().unwrap_or(0);
        format!("set number {} of the inputs", source + 1)
    }

    fn candidates<'m>(&self, members: &'m Members) -> impl Iterator<Item = &'m MemberHost> {
        let hosts = far_apart(self.first, members.hosts().len()).map(|at| &members.hosts()[at]);
        hosts.take(CANDIDATES).filter(|host| {
            let failures = self.failures.iter().filter(|(failed, _)| *failed == host.address);
            !self.ballot.has_voted(&host.address) && failures.count() < TRIES
        })
    }
}

impl PartialEq for Found {
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().map(|it| it.totals).eq(other.0.iter().map(|it| it.totals))
    }
}

impl std::fmt::Display for Found {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (mut tasks, mut bytes, mut digest) = (0u64, 0u64, 0);
        for Listing { totals, .. } in &self.0 {
            tasks = tasks.saturating_add(totals.tasks);
            bytes = bytes.saturating_add(totals.bytes);
            digest ^= totals.digest as u32;
        }
        write!(f, "input files of {bytes} bytes in {tasks} tasks ({digest:08x})")
    }
}
