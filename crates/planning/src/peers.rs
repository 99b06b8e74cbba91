//! Asking other hosts to look, while this one plans.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use logstep_collective::view::Mounts;
use logstep_io::{
    sync::{Mutex, mpsc},
    time::Instant,
};
use logstep_state::files::Folders;
use logstep_timing::{OVERDUE, ROUND};

use super::{
    TABLES,
    look::{Look, Question},
};

/// Where a host's answer goes. It has none if it cannot be reached, or runs another command.
pub type Answers = mpsc::Sender<(SocketAddr, Option<Look>)>;

/// The hosts that one host may ask.
pub struct Peers<'a> {
    /// The host that asks.
    pub me: Peer,
    /// The others, in the roster's order.
    pub others: Vec<Peer>,
    /// All that the user has named, whether or not they have started.
    pub roster: Vec<SocketAddr>,
    /// Those of them that have not.
    pub unstarted: Vec<SocketAddr>,
    /// Sends a question, and returns at once.
    pub ask: &'a dyn Fn(SocketAddr, Question, Answers),
    /// How much longer another host may take than it should, if nothing can go on without its answer.
    pub patience: Duration,
    /// When this host began to plan, while it is at that. The wait for other hosts does not count.
    pub planning_since: Arc<Mutex<Option<Instant>>>,
    /// Whether another host has launched the job meanwhile, so that no answer is worth waiting for.
    pub is_overtaken: Box<dyn Fn() -> bool>,
    /// The hosts that are to stay out of the launch, each with the reason.
    pub unfit: Vec<(SocketAddr, String)>,
    /// The launch's folders, held on the mounts on which its planner has made its sentinel, if it has one.
    pub folders: Option<Folders>,
    /// Whether saved input had to be read again. One host may have that in its cache, so another is not slow for
    /// being overtaken.
    pub has_read_again: bool,
}

/// One host.
#[derive(Clone, Copy)]
pub struct Peer {
    /// Where it listens.
    pub address: SocketAddr,
    /// What it has mounted.
    pub mounts: Mounts,
    /// Whether it is left out already. It may still be the only one with some mount.
    pub is_excluded: bool,
}

/// A question that is under way.
pub(super) struct Asked {
    inbox: mpsc::Receiver<(SocketAddr, Option<Look>)>,
    awaited: Vec<Peer>,
    since: Instant,
}

impl Peers<'_> {
    /// For a host that has no other to ask.
    pub fn none(address: SocketAddr) -> Self {
        Self {
            me: Peer { address, mounts: Mounts::default(), is_excluded: false },
            others: Vec::new(),
            roster: Vec::new(),
            unstarted: Vec::new(),
            ask: &|_, _, _| {},
            patience: Duration::ZERO,
            planning_since: Arc::default(),
            is_overtaken: Box::new(|| false),
            unfit: Vec::new(),
            folders: None,
            has_read_again: false,
        }
    }

    /// Whether one of this command's hosts has an `address`.
    pub(super) fn includes(&self, address: SocketAddr) -> bool {
        self.roster.contains(&address)
            || self.others.iter().chain([&self.me]).any(|it| it.address == address)
    }

    /// Runs some of this host's own planning.
    pub(super) fn plan<T>(&self, plan: impl FnOnce() -> T) -> T {
        *self.planning_since.lock() = Some(Instant::now());
        let planned = plan();
        *self.planning_since.lock() = None;
        planned
    }

    /// Asks two hosts for each table of mounts. They are far apart, since neighbours tend to share their
    /// faults.
    pub(super) fn ask(&self, question: &Question) -> Asked {
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        let unfit = BTreeSet::from_iter(self.unfit.iter().map(|&(address, _)| address));
        for peer in self.others.iter().filter(|it| !unfit.contains(&it.address)) {
            tables.entry(peer.mounts).or_default().push(*peer);
        }
        let mut tables = Vec::from_iter(tables.into_values());
        tables.sort_by_key(|hosts| Reverse(hosts.len()));
        let (answers, inbox) = mpsc::channel();
        let mut awaited = Vec::new();
        for hosts in tables.iter_mut().take(TABLES) {
            if hosts.iter().filter(|it| !it.is_excluded).count() >= 2 {
                hosts.retain(|it| !it.is_excluded);
            }
            awaited.extend(hosts.pop());
            awaited.extend(hosts.get(hosts.len() / 2));
        }
        awaited.iter().for_each(|peer| (self.ask)(peer.address, question.clone(), answers.clone()));
        Asked { inbox, awaited, since: Instant::now() }
    }

    /// Gives the answers that come in time. That is three times as long as this host's own work on the
    /// question `took`, and a little more. Unless they `suffice` without the hosts that are still
    /// awaited, members are given far longer.
    pub(super) fn gather(
        &self,
        Asked { inbox, mut awaited, since }: Asked,
        took: Duration,
        suffice: impl Fn(&[(Peer, Look)], &[Peer]) -> bool,
    ) -> Result<Vec<(Peer, Look)>> {
        let mut looks = Vec::new();
        while !awaited.is_empty() {
            ensure!(!(self.is_overtaken)(), "another host has launched the job");
            let is_pressing =
                !suffice(&looks, &awaited) && awaited.iter().any(|it| !it.is_excluded);
            let limit = 3 * took + if is_pressing { self.patience } else { OVERDUE };
            match inbox.recv_timeout(limit.saturating_sub(since.elapsed()).min(ROUND)) {
                Ok((address, look)) => {
                    let peer = awaited.extract_if(.., |it| it.address == address).last();
                    looks.extend(peer.zip(look));
                }
                Err(mpsc::RecvTimeoutError::Timeout) if since.elapsed() < limit => {}
                Err(_) => break,
            }
        }
        looks.sort_by_key(|(peer, _)| peer.address);
        Ok(looks)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    fn peer(last: u8, mounts: u32) -> Peer {
        Peer { address: ([10, 0, 0, last], 1).into(), mounts: Mounts(mounts), is_excluded: false }
    }

    #[test]
    fn two_hosts_are_asked_for_each_table_of_mounts() {
        let others = (1..100).map(|last| peer(last, u32::from(last == 7))).collect();
        let peers = Peers { others, ..Peers::none(peer(0, 0).address) };
        let asked = peers.ask(&Question::File("".into())).awaited;
        assert_eq!(Vec::from_iter(asked.iter().map(|it| it.mounts.0)), [0, 0, 1]);
    }

    #[test]
    fn a_planner_that_has_been_overtaken_stops_waiting_for_a_silent_host() {
        let (has_waited, unanswered) = (Cell::new(false), RefCell::new(Vec::new()));
        let peers = Peers {
            others: vec![peer(2, 0)],
            ask: &|_, _, answers| unanswered.borrow_mut().push(answers),
            patience: 30 * ROUND,
            is_overtaken: Box::new(move || has_waited.replace(true)),
            ..Peers::none(peer(1, 0).address)
        };
        let asked = peers.ask(&Question::File("".into()));
        assert!(peers.gather(asked, Duration::ZERO, |_, _| false).is_err());
    }
}
