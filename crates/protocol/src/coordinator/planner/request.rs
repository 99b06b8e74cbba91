//! One batch of sources, which hosts list until two of them have found the same.
//!
//! They go by the launch's frozen names, so a host that lacks a mount fails, and another is asked. What the
//! second host guards against is an old copy of the files.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use logstep_store::ranges::RangeSet;
use logstep_timing::{OUTAGE, POLL, UNSEEN};

use crate::{
    members::{MemberHost, Members},
    saved::listing::{Listing, Unlisted},
};

/// So many attempts may fail on one host before it is asked no more, but for once after each stall: its
/// errors may have passed, and the others hang. So many hosts may fail, or differ, or so many attempts
/// stall, before none is asked.
const TRIES: usize = 3;

/// The hosts that are considered for one batch.
const CANDIDATES: usize = 16;

pub struct ListingRequest {
    pub sources: RangeSet,
    /// The listing that it is to review, if any. One host has made that alone, and its tasks are being dealt already.
    committed: Option<Listing>,
    /// The host of each attempt so far.
    pub asked: Vec<SocketAddr>,
    pub stalls: u8,
    /// The place of the host that is asked first.
    first: usize,
    /// Each host's listing of each source.
    found: Vec<(SocketAddr, Vec<Listing>)>,
    failures: Vec<(SocketAddr, Unlisted)>,
    /// When hosts first gave it up, and before when it is neither asked for again nor concluded.
    pause: Option<(Duration, Duration)>,
}

impl ListingRequest {
    pub fn new(sources: RangeSet, first: usize) -> Self {
        let (asked, found, failures) = Default::default();
        Self { sources, committed: None, asked, stalls: 0, first, found, failures, pause: None }
    }

    /// For a listing that one host has made alone.
    pub fn review(lister: SocketAddr, listing: Listing) -> Self {
        let fresh = Self::new(u64::from(listing.source).into(), listing.source as usize);
        Self { committed: Some(listing.clone()), found: vec![(lister, vec![listing])], ..fresh }
    }

    pub fn is_review(&self) -> bool {
        self.committed.is_some()
    }

    pub fn handle_answer(&mut self, host: SocketAddr, listings: Result<Vec<Listing>, Unlisted>) {
        match listings {
            Ok(_) if self.has_listed(host) => {}
            Ok(listings) => self.found.push((host, listings)),
            Err(failure) => self.failures.push((host, failure)),
        }
    }

    /// Starts afresh after a pause, for the first few seconds in which most hosts fail. Their mount may be
    /// about to come, as when thousands of hosts wait for an automounter. The same goes if listings differ only in
    /// their stamps, as when the files were touched between them. Storage that is full or down gets as long as it does
    /// for any other work. Says whether it has dropped such listings.
    pub fn outlast_failures(&mut self, members: &Members, now: Duration) -> bool {
        if self.wanted(members) > 0 || self.seconded().is_some() {
            return false;
        }
        let lister = members.hosts().iter().position(|it| Some(it.address) == self.lone_lister());
        let is_split = self.found.len() > 1 && self.have_same_sizes();
        if is_split && self.is_review() && lister.is_none() {
            // Only that host can show that it has no old copy. If it comes back, the new epoch asks it.
            self.pause.get_or_insert((now, now + OUTAGE));
        } else if is_split || self.failed_hosts() > self.found.len() {
            let since = self.pause.map_or(now, |(since, _)| since);
            let is_outage = self.failures.iter().any(|(_, it)| it.may_be_an_outage);
            if now < since + if is_outage { OUTAGE } else { UNSEEN.limit } {
                self.pause = Some((since, now + POLL.limit));
                self.first = lister.unwrap_or(self.first);
                self.failures.clear();
                self.found.retain(|_| !is_split);
                return is_split;
            }
        }
        false
    }

    pub fn is_paused(&self, now: Duration) -> bool {
        self.pause.is_some_and(|(_, until)| now < until)
    }

    /// Whether no attempt has ended or stalled yet.
    pub fn is_fresh(&self) -> bool {
        self.found.is_empty() && self.failures.is_empty() && self.stalls == 0
    }

    /// Whether one of only two hosts has listed. The other can then agree or differ, but never have its
    /// own listing committed, so its totals will do.
    pub fn awaits_the_other(&self, members: &Members) -> bool {
        members.hosts().len() == 2 && self.found.len() == 1
    }

    /// That other host, if all its attempts have stalled. It would hold up every batch for as long.
    pub fn silent_host<'m>(&self, members: &'m Members) -> Option<&'m MemberHost> {
        let is_given_up = self.awaits_the_other(members) && usize::from(self.stalls) >= TRIES;
        self.candidates(members).next().filter(|_| is_given_up)
    }

    /// How many attempts should be under way. With none, it is time to [`conclude`](Self::conclude).
    pub fn wanted(&self, members: &Members) -> usize {
        let listed = self.found.len();
        let is_given_up = self.failed_hosts() >= TRIES + listed
            || listed > TRIES
            || listed > 0 && usize::from(self.stalls) >= TRIES;
        if is_given_up || self.seconded().is_some() {
            return 0;
        }
        self.candidates(members).take(if listed == 0 { 2 } else { 1 }).count()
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

    /// The host whose listing is under review, if that has stalled. It is asked once more, only to show how long a
    /// listing takes. Its answer is not used.
    pub fn pacesetter<'m>(&self, members: &'m Members) -> Option<&'m MemberHost> {
        let is_due =
            |it: &SocketAddr| self.stalls > 0 && self.has_listed(*it) && !self.asked.contains(it);
        let lister = self.lone_lister().filter(is_due)?;
        members.hosts().iter().find(|it| it.address == lister)
    }

    /// Gives the listings to commit, or a message for the user.
    pub fn conclude(&self) -> Result<Vec<Listing>, String> {
        let (lone_lister, listings) = match (self.seconded(), &self.found[..], self.failures.last())
        {
            (Some(listings), ..) => (None, listings),
            (None, found, Some((_, failure))) if self.failed_hosts() > found.len() => {
                return Err(failure.message.clone());
            }
            (None, [(lister, listings)], _) => (Some(*lister), &listings[..]),
            (None, ..) => return Err(self.describe_dispute()),
        };
        // A job may find its files without frozen names. A host that then finds more is not outvoted.
        let has_more = |(_, other): &(_, Vec<Listing>)| {
            other.iter().zip(listings).any(|(it, own)| it.totals.tasks > own.totals.tasks)
        };
        if self.found.iter().any(has_more) {
            return Err(self.describe_dispute());
        }
        let listings = match &self.committed {
            None => listings,
            // Its stamps may be old by now. The tasks' receipts settle that.
            Some(committed)
                if self.have_same_sizes()
                    && (lone_lister.is_none() || lone_lister == self.lone_lister()) =>
            {
                std::slice::from_ref(committed)
            }
            Some(_) => return Err(self.describe_dispute()),
        };
        Ok(listings.iter().map(|it| Listing { lone_lister, ..it.clone() }).collect())
    }

    /// The first listings that another host has found too. In a review, only the lone lister's count.
    fn seconded(&self) -> Option<&[Listing]> {
        let may_count = |host: &SocketAddr| self.lone_lister().is_none_or(|it| it == *host);
        let support =
            |it: &[Listing]| self.found.iter().filter(|(_, other)| are_alike(it, other)).count();
        let listings = self.found.iter().filter(|(host, _)| may_count(host));
        listings.map(|(_, it)| &it[..]).find(|it| support(it) > 1)
    }

    fn lone_lister(&self) -> Option<SocketAddr> {
        self.committed.as_ref()?.lone_lister
    }

    fn have_same_sizes(&self) -> bool {
        let sizes = |all: &[Listing]| {
            Vec::from_iter(all.iter().map(|it| (it.totals.tasks, it.totals.bytes)))
        };
        let committed = self.committed.iter().map(std::slice::from_ref);
        let found = self.found.iter().map(|(_, it)| &it[..]);
        BTreeSet::from_iter(found.chain(committed).map(sizes)).len() <= 1
    }

    fn describe_dispute(&self) -> String {
        let first = self.found.first().map_or(&[][..], |(_, it)| it);
        let pairs = self.found.iter().flat_map(|(_, found)| found.iter().zip(first));
        let odd = pairs.filter(|(one, other)| !one.totals.is_like(&other.totals));
        let source = odd.map(|(listing, _)| listing.source).min().unwrap_or(0);
        let views = self.found.iter().filter_map(|(host, found)| {
            let totals = found.iter().find(|it| it.source == source)?.totals;
            Some(format!(
                "\n  on host {}: input files of {} bytes in {} tasks ({:08x})",
                host.ip(),
                totals.bytes,
                totals.tasks,
                totals.digest as u32
            ))
        });
        format!(
            "the hosts see different files for set number {} of the inputs:{}\nCheck their mounts, and \
             that no input is being written. Then run the same command again.",
            source + 1,
            String::from_iter(views)
        )
    }

    fn has_listed(&self, host: SocketAddr) -> bool {
        self.found.iter().any(|(lister, _)| *lister == host)
    }

    /// How many hosts have failed, and not listed since.
    fn failed_hosts(&self) -> usize {
        let failed = self.failures.iter().map(|&(host, _)| host);
        BTreeSet::from_iter(failed.filter(|&host| !self.has_listed(host))).len()
    }

    fn candidates<'m>(&self, members: &'m Members) -> impl Iterator<Item = &'m MemberHost> {
        let places = far_apart(self.first, members.hosts().len());
        places.map(|at| &members.hosts()[at]).take(CANDIDATES).filter(|host| {
            let failures = self.failures.iter().filter(|(failed, _)| *failed == host.address);
            !self.has_listed(host.address) && failures.count() < TRIES + usize::from(self.stalls)
        })
    }
}

fn are_alike(ours: &[Listing], theirs: &[Listing]) -> bool {
    ours.len() == theirs.len() && ours.iter().zip(theirs).all(|(a, b)| a.totals.is_like(&b.totals))
}

/// The places below `hosts`, each once, in the order in which to ask them. It begins at `first`, and
/// goes on in long strides, since neighbours tend to share their faults.
pub(super) fn far_apart(first: usize, hosts: usize) -> impl Iterator<Item = usize> {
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
