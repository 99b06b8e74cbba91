//! One batch of sources, which several hosts list until they [agree](Ballot) on what it holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use logstep_collective::view::{Mounts, Trial};
use logstep_store::ranges::RangeSet;

use crate::{
    ballot::Ballot,
    dispute::{Claim, Find, MOST_CLAIMS_A_HOST},
    judge::Fault,
    members::{MemberHost, Members},
    saved::listing::Listing,
};

/// So many attempts may fail on one host before it is asked no more, but for once after each stall: its
/// errors may have passed, and the others hang. So many hosts may fail, or so many attempts stall,
/// before none is asked.
const TRIES: usize = 3;

/// The hosts that are considered for one batch.
const CANDIDATES: usize = 16;

pub struct Inquiry {
    pub sources: RangeSet,
    /// The place of the host that is asked first.
    first: usize,
    ballot: Ballot<SocketAddr, Found>,
    purpose: Purpose,
    /// The host of each attempt so far.
    asked: Vec<SocketAddr>,
    /// The mounts of those hosts.
    mounts: BTreeMap<SocketAddr, Mounts>,
    /// Those that have answered, if only with a failure.
    answered: BTreeSet<SocketAddr>,
    failures: Vec<(SocketAddr, String)>,
    /// The places of the envoys that have not answered. They are asked once the vote is over.
    unheard: Vec<usize>,
    /// The envoys that have been asked, each with what it has found.
    envoys: BTreeMap<SocketAddr, Option<Found>>,
    pub stalls: u8,
    /// The longest that a voter has taken.
    pub longest_vote: Duration,
}

enum Purpose {
    /// To find a listing to commit.
    List,
    /// To vote on a committed listing that one host has made alone. That is the first vote.
    Review,
    /// To hear envoys that were not heard on this committed listing. One other host lists first, to show
    /// how long that takes and what has been added since. It is one of the `controls`, if possible: the
    /// places of hosts whose mounts were heard. A last call asks even envoys that have stalled.
    Inspect { committed: Box<Listing>, controls: Vec<usize>, is_last_call: bool },
}

/// What an inquiry has come to.
pub struct Conclusion {
    pub listings: Vec<Listing>,
    /// The hosts that have found something else, each with the reason to exclude it.
    pub dissenters: Vec<(SocketAddr, Fault)>,
}

/// One host's listing of each source.
struct Found(Vec<Listing>);

impl Inquiry {
    pub fn new(sources: RangeSet, first: usize) -> Self {
        let (ballot, asked, mounts, answered, failures, unheard, envoys) = Default::default();
        Self {
            sources,
            first,
            ballot,
            purpose: Purpose::List,
            asked,
            mounts,
            answered,
            failures,
            unheard,
            envoys,
            stalls: 0,
            longest_vote: Duration::ZERO,
        }
    }

    /// For a listing that one host has made alone.
    pub fn review(lister: SocketAddr, listing: Listing) -> Self {
        let mut inquiry = Self::of_source(listing.source, Purpose::Review);
        inquiry.ballot.cast(lister, Found(vec![listing]));
        inquiry
    }

    /// For a listing on which some host's mounts have not been heard.
    pub fn inspection(committed: Listing) -> Self {
        Self::inspecting(committed, false)
    }

    /// For one that still lacks some after that.
    pub fn last_call(committed: Listing) -> Self {
        Self::inspecting(committed, true)
    }

    fn inspecting(committed: Listing, is_last_call: bool) -> Self {
        let (source, committed) = (committed.source, Box::new(committed));
        Self::of_source(source, Purpose::Inspect { committed, controls: Vec::new(), is_last_call })
    }

    pub fn is_last_call(&self) -> bool {
        matches!(self.purpose, Purpose::Inspect { is_last_call: true, .. })
    }

    /// Gives up an inspection that has no envoy to ask. Its listing is then due a last call.
    pub fn into_missed(self) -> Option<Listing> {
        match self.purpose {
            Purpose::Inspect { committed, is_last_call: false, .. } => Some(*committed),
            _ => None,
        }
    }

    fn of_source(source: u32, purpose: Purpose) -> Self {
        Self { purpose, ..Self::new(u64::from(source).into(), source as usize) }
    }

    /// Whether it is about a listing whose tasks are being dealt already.
    pub fn is_review(&self) -> bool {
        !matches!(self.purpose, Purpose::List)
    }

    /// Chooses the envoys, among the hosts that have not `stalled` as one. Says whether there is anything
    /// to find out.
    pub fn choose_envoys(&mut self, members: &Members, stalled: &BTreeSet<SocketAddr>) -> bool {
        let may_be_asked = |at: usize| !stalled.contains(&members.hosts()[at].address);
        self.unheard = members.electorate().envoys(self.first, may_be_asked);
        if self.is_last_call() {
            let mounts_at = |at: usize| members.hosts()[at].mounts;
            let chosen = Vec::from_iter(self.unheard.iter().map(|&at| mounts_at(at)));
            let has_none = |at| !chosen.contains(&mounts_at(at));
            self.unheard.extend(members.electorate().envoys(self.first, has_none));
        }
        let Purpose::Inspect { committed, controls, .. } = &mut self.purpose else { return true };
        let was_heard = |at: &mut usize| committed.mounts.contains(&members.hosts()[*at].mounts);
        controls.extend(self.unheard.extract_if(.., was_heard));
        let has_new_mounts = !self.unheard.is_empty();
        // Should a host with new mounts take a slow control's place, that one is still heard.
        self.unheard.extend(controls.first());
        has_new_mounts
    }

    /// Notes that a host is being asked, and says whether it is as an envoy.
    pub fn handle_attempt(&mut self, host: &MemberHost, members: &Members) -> bool {
        let is_envoy = self.votes_wanted(members) == 0;
        self.envoys.extend(is_envoy.then_some((host.address, None)));
        self.asked.push(host.address);
        self.mounts.insert(host.address, host.mounts);
        is_envoy
    }

    /// An envoy that fails says nothing: it may lack the whole source. An inspection asks once more.
    pub fn handle_answer(
        &mut self,
        host: SocketAddr,
        listings: Result<Vec<Listing>, String>,
        members: &Members,
    ) {
        self.answered.insert(host);
        match (self.envoys.get_mut(&host), listings) {
            (Some(found), listings) => {
                *found = listings.ok().map(Found);
                self.dismiss_envoy(host, members);
            }
            (None, Ok(listings)) => self.ballot.cast(host, Found(listings)),
            (None, Err(message)) => self.failures.push((host, message)),
        }
    }

    /// Waits for it no longer.
    pub fn dismiss_envoy(&mut self, host: SocketAddr, members: &Members) {
        self.unheard.retain(|&at| members.hosts()[at].address != host);
    }

    /// Whether no attempt has ended or stalled yet.
    pub fn is_fresh(&self) -> bool {
        self.ballot.votes().is_empty() && self.failures.is_empty() && self.stalls == 0
    }

    /// Whether one of only two hosts has voted. The other can then agree or tie, but never have its
    /// own listing committed, so its totals will do.
    pub fn awaits_the_other(&self, members: &Members) -> bool {
        members.hosts().len() == 2 && self.ballot.votes().len() == 1
    }

    /// That other host, if all its attempts have stalled. It would hold up every batch for as long.
    pub fn silent_host(&self, members: &Members) -> Option<SocketAddr> {
        let is_given_up = self.awaits_the_other(members) && usize::from(self.stalls) >= TRIES;
        self.candidates(members).next().filter(|_| is_given_up).map(|host| host.address)
    }

    /// How many attempts should be under way. With none, it is time to [`conclude`](Self::conclude).
    pub fn wanted(&self, members: &Members) -> usize {
        match self.votes_wanted(members) {
            0 => self.envoys_wanted(members).count(),
            votes => votes,
        }
    }

    /// Those whose mounts no voter has, if the vote has come to something.
    fn envoys_wanted<'m>(&self, members: &'m Members) -> impl Iterator<Item = &'m MemberHost> {
        let has_result = match self.purpose {
            Purpose::Inspect { .. } => !self.ballot.votes().is_empty(),
            _ => self.ballot.winner().is_some(),
        };
        // One that was asked to vote, and has not, is left to an inspection. None follows a review.
        let is_last_chance = self.is_review() && usize::from(self.stalls) < TRIES;
        self.unheard.iter().map(|&at| &members.hosts()[at]).filter(move |envoy| {
            let is_alike = |(voter, _): &(_, _)| self.mounts.get(voter) == Some(&envoy.mounts);
            let was_asked_to_vote =
                self.asked.contains(&envoy.address) && !self.envoys.contains_key(&envoy.address);
            has_result
                && (is_last_chance || !was_asked_to_vote)
                && !self.ballot.has_voted(&envoy.address)
                && !self.ballot.votes().iter().any(is_alike)
        })
    }

    fn votes_wanted(&self, members: &Members) -> usize {
        let votes = self.ballot.votes().len();
        if self.failed_hosts() >= TRIES + votes || votes > 0 && usize::from(self.stalls) >= TRIES {
            return 0;
        }
        let hosts = votes + self.candidates(members).count();
        let is_inspection = matches!(self.purpose, Purpose::Inspect { .. });
        self.ballot.wanted(if is_inspection { hosts.min(1) } else { hosts })
    }

    /// The host to ask next, apart from those that are `busy` with it.
    pub fn next_host<'m>(
        &self,
        members: &'m Members,
        busy: &[SocketAddr],
    ) -> Option<&'m MemberHost> {
        let is_free = |host: &&MemberHost| !busy.contains(&host.address);
        if self.votes_wanted(members) == 0 {
            return self.envoys_wanted(members).find(is_free);
        }
        let free = self.candidates(members).filter(is_free);
        free.min_by_key(|host| self.asked.iter().filter(|&&asked| asked == host.address).count())
    }

    /// Gives what most hosts have found, or a message for the user.
    pub fn conclude(&self) -> Result<Conclusion, String> {
        if let Purpose::Inspect { committed, .. } = &self.purpose {
            return self.conclude_inspection(committed);
        }
        let (votes, winner) = (self.ballot.votes(), self.ballot.winner());
        let support = winner.map_or(0, |(_, found)| self.ballot.support(found));
        let is_as_committed = |(_, found): &&(_, Found)| !self.is_review() || *found == votes[0].1;
        let winner = winner.filter(is_as_committed).filter(|(_, it)| !self.is_contested(it));
        // Only the first of a review's listings has been written.
        let winner = winner.map(|it| if self.is_review() { &votes[0] } else { it });
        match (winner, self.failures.last()) {
            (_, Some((_, message))) if self.failed_hosts() > support => Err(message.clone()),
            (Some((lister, found)), _) => {
                let lone_lister = (support == 1).then_some(*lister);
                let listings = found.0.iter().map(|it| {
                    let mounts = self.add_mounts(it, self.findings().map(|(host, _)| host));
                    Listing { lone_lister, mounts, ..it.clone() }
                });
                let odd = self.findings().filter(|&(_, other)| other != found);
                let dissenters = odd.map(|(host, odd)| (host, odd.fault_against(found))).collect();
                Ok(Conclusion { listings: listings.collect(), dissenters })
            }
            (None, _) => Err(self.describe_dispute("")),
        }
    }

    /// The listing stays, unless a host with new mounts finds more than it has, and more than the control.
    fn conclude_inspection(&self, committed: &Listing) -> Result<Conclusion, String> {
        let found_by = |was_heard: bool| {
            let found = self.findings().filter(move |(host, _)| {
                self.mounts.get(host).is_some_and(|it| committed.mounts.contains(it)) == was_heard
            });
            found.flat_map(|(_, it)| &it.0)
        };
        let is_more = |new: &Listing| {
            found_by(true).chain([committed]).all(|known| new.totals.exceeds(&known.totals))
        };
        if found_by(false).any(is_more) {
            let earlier = Found(vec![committed.clone()]);
            return Err(self.describe_dispute(&format!("\n  as it was listed earlier: {earlier}")));
        }
        // Those that have failed count too, or every epoch would ask them again.
        let mounts = self.add_mounts(committed, self.answered.iter().copied());
        Ok(Conclusion {
            listings: vec![Listing { mounts, ..committed.clone() }],
            dissenters: vec![],
        })
    }

    /// The mounts that have been heard on a listing, and those of these hosts.
    fn add_mounts(
        &self,
        listing: &Listing,
        hosts: impl Iterator<Item = SocketAddr>,
    ) -> Vec<Mounts> {
        let theirs = hosts.filter_map(|host| self.mounts.get(&host));
        BTreeSet::from_iter(listing.mounts.iter().chain(theirs).copied()).into_iter().collect()
    }

    /// Names each host's view, after an `earlier` one.
    fn describe_dispute(&self, earlier: &str) -> String {
        let views = self.findings().map(|(host, it)| format!("\n  on host {}: {it}", host.ip()));
        format!(
            "the hosts see different files for {}:{earlier}{}\nCheck their mounts, and that no input \
             is being written. Then run the same command again.",
            self.what_differs(),
            String::from_iter(views)
        )
    }

    /// What the voters and the envoys have found.
    fn findings(&self) -> impl Iterator<Item = (SocketAddr, &Found)> {
        let envoys = self.envoys.iter().filter_map(|(host, found)| Some((*host, found.as_ref()?)));
        self.ballot.votes().iter().map(|(host, found)| (*host, found)).chain(envoys)
    }

    /// Whether some host finds more in a source, and has other mounts than all that find the `winner`.
    fn is_contested(&self, winner: &Found) -> bool {
        let backers = self.findings().filter(|&(_, found)| found == winner);
        let theirs = Vec::from_iter(backers.map(|(host, _)| self.mounts.get(&host)));
        self.findings()
            .any(|(host, found)| !theirs.contains(&self.mounts.get(&host)) && found.exceeds(winner))
    }

    /// What hosts have found beyond those with other mounts, or beyond the listing that is inspected.
    pub fn claims(&self) -> Vec<Claim> {
        let committed = match &self.purpose {
            Purpose::Inspect { committed, .. } => Some(&**committed),
            _ => None,
        };
        let claims_of = |(finder, found): (SocketAddr, &Found)| {
            let is_unlike = |host| self.mounts.get(&host) != self.mounts.get(&finder);
            let more = found.0.iter().enumerate().filter(|&(at, ours)| {
                let others = self.findings().filter(|&(host, _)| is_unlike(host));
                let mut theirs = others.filter_map(|(_, other)| other.0.get(at)).chain(committed);
                theirs.any(|theirs| ours.totals.exceeds(&theirs.totals))
            });
            Vec::from_iter(more.take(MOST_CLAIMS_A_HOST).map(|(_, ours)| Claim {
                finder,
                found: Find::Listing { source_digest: ours.source_digest, totals: ours.totals },
            }))
        };
        self.findings().flat_map(claims_of).collect()
    }

    /// How many hosts have failed, and not voted since.
    fn failed_hosts(&self) -> usize {
        let failed = self.failures.iter().map(|(host, _)| host);
        BTreeSet::from_iter(failed.filter(|host| !self.ballot.has_voted(host))).len()
    }

    /// The first source on which two votes differ.
    fn what_differs(&self) -> String {
        let votes = self.ballot.votes();
        let pairs = self.findings().flat_map(|(_, found)| found.0.iter().zip(&votes[0].1.0));
        let odd = pairs.filter(|(one, other)| !one.totals.is_like(&other.totals));
        let source = odd.map(|(listing, _)| u64::from(listing.source)).min();
        let source = source.or(self.sources.first()).unwrap_or(0);
        format!("set number {} of the inputs", source + 1)
    }

    fn candidates<'m>(&self, members: &'m Members) -> impl Iterator<Item = &'m MemberHost> {
        let controls = match &self.purpose {
            Purpose::Inspect { controls, .. } => &controls[..],
            _ => &[],
        };
        let places = controls.iter().copied().chain(members.electorate().voters(self.first));
        places.map(|at| &members.hosts()[at]).take(CANDIDATES).filter(|host| {
            let failures = self.failures.iter().filter(|(failed, _)| *failed == host.address);
            !self.ballot.has_voted(&host.address)
                && !self.envoys.contains_key(&host.address)
                && failures.count() < TRIES + usize::from(self.stalls)
        })
    }
}

impl Found {
    /// Whether it has more in some source.
    fn exceeds(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(ours, theirs)| ours.totals.exceeds(&theirs.totals))
    }

    /// For a host that has found this, and has been outvoted.
    fn fault_against(&self, winner: &Self) -> Fault {
        let mut pairs = self.0.iter().zip(&winner.0);
        let trial = match pairs.find(|(ours, theirs)| !ours.totals.is_like(&theirs.totals)) {
            Some((_, &Listing { source, totals, .. })) => {
                Trial::List { source, tasks: totals.tasks, digest: totals.digest }
            }
            None => Trial::Plan,
        };
        Fault { reason: format!("it lists {self}, where other hosts list {winner}"), trial }
    }
}

impl PartialEq for Found {
    fn eq(&self, other: &Self) -> bool {
        self.0.len() == other.0.len()
            && self.0.iter().zip(&other.0).all(|(ours, theirs)| ours.totals.is_like(&theirs.totals))
    }
}

impl std::fmt::Display for Found {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (mut tasks, mut bytes, mut digest) = (0u64, 0u64, 0);
        for Listing { totals, .. } in &self.0 {
            tasks = tasks.saturating_add(totals.tasks);
            bytes = bytes.saturating_add(totals.bytes);
            digest ^= (totals.digest ^ totals.excerpts) as u32;
        }
        write!(f, "input files of {bytes} bytes in {tasks} tasks ({digest:08x})")
    }
}
