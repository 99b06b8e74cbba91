//! The hosts that this one pulls from, and which chunk to ask of which.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    time::Duration,
};

use super::{
    Action, Chunk, Request,
    chunks::{ChunkSet, Inventory},
    pace::Pace,
};
use crate::view::HostId;

/// A supplier is asked for one chunk more than it delivered in this long.
const WINDOW_TIME: Duration = Duration::from_millis(40);
const MOST_WINDOW: usize = 7;
/// A request is overdue after this plus four times the usual wait. The chunk may then be asked of
/// another supplier.
const LEAST_OVERDUE: Duration = Duration::from_millis(100);
/// The rarest chunk is sought among this many.
const SAMPLE: usize = 256;
/// A host that has got nothing for this long tries a further supplier, in case its own are cut off.
const STARVED: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Suppliers {
    me: HostId,
    links: BTreeMap<HostId, Supplier>,
    /// The supplier that was drawn at random, when starved.
    spare: Option<HostId>,
    /// For each chunk, how many suppliers have it.
    copies: Vec<u8>,
    /// The chunks that have been asked for and are not overdue.
    expected: ChunkSet,
    usual_wait: Duration,
    hungry_since: Duration,
    random: fastrand::Rng,
}

#[derive(Debug)]
struct Supplier {
    open: bool,
    has: ChunkSet,
    asked: Vec<Asked>,
    deliveries: Pace<MOST_WINDOW>,
}

#[derive(Debug)]
struct Asked {
    chunk: Chunk,
    at: Duration,
    overdue: bool,
}

impl Suppliers {
    pub fn new(me: HostId, chunks: u32, now: Duration) -> Self {
        Self {
            me,
            links: BTreeMap::new(),
            spare: None,
            copies: vec![0; chunks as usize],
            expected: ChunkSet::new(chunks),
            usual_wait: LEAST_OVERDUE,
            hungry_since: now,
            random: fastrand::Rng::with_seed(me.0),
        }
    }

    /// Subscribes to the members 1, 2, 4... places on, and to no others but the spare.
    pub fn choose(&mut self, members: &[HostId], actions: &mut VecDeque<Action>) {
        let count = members.len();
        let place = members.iter().position(|&member| member == self.me);
        // A host outside the view takes the place of some member, and also pulls from that member.
        let place = place.unwrap_or((self.me.0 % count.max(1) as u64) as usize);
        let wanted: Vec<_> = iter::successors(Some(0), |&step| Some((2 * step).max(1)))
            .take_while(|&step| step < count)
            .map(|step| members[(place + step) % count])
            .chain(self.spare.filter(|spare| members.contains(spare)))
            .filter(|&host| host != self.me)
            .collect();
        for host in self.links.keys().copied().collect::<Vec<_>>() {
            if !wanted.contains(&host) {
                self.reset(host, false);
                self.links.remove(&host);
                actions.push_back(Action::Unsubscribe(host));
            }
        }
        for host in wanted {
            self.links.entry(host).or_insert_with(|| {
                actions.push_back(Action::Subscribe(host));
                Supplier::new(false, self.copies.len())
            });
        }
    }

    pub fn reset(&mut self, host: HostId, open: bool) {
        let Some(supplier) = self.links.get_mut(&host) else { return };
        let old = std::mem::replace(supplier, Supplier::new(open, self.copies.len()));
        old.has.without(&[], 0).for_each(|chunk| self.copies[chunk.index()] -= 1);
        old.asked.iter().for_each(|asked| self.expected.remove(asked.chunk));
    }

    pub fn is_open(&self, host: HostId) -> bool {
        self.links.get(&host).is_some_and(|supplier| supplier.open)
    }

    /// Whether any supplier has this chunk.
    pub fn offer(&self, chunk: Chunk) -> bool {
        self.copies[chunk.index()] > 0
    }

    /// Records that a supplier has a chunk, and returns whether that is news.
    pub fn note(&mut self, host: HostId, chunk: Chunk) -> bool {
        let new = self.links.get_mut(&host).is_some_and(|supplier| supplier.has.insert(chunk));
        if new {
            self.copies[chunk.index()] += 1;
        }
        new
    }

    pub fn deliver(&mut self, host: HostId, chunk: Chunk, now: Duration) {
        self.hungry_since = now;
        let Some(supplier) = self.links.get_mut(&host) else { return };
        if let Some(at) = supplier.asked.iter().position(|asked| asked.chunk == chunk) {
            let wait = now.saturating_sub(supplier.asked.swap_remove(at).at);
            self.usual_wait =
                (self.usual_wait * 7 + wait.min(8 * self.usual_wait + LEAST_OVERDUE)) / 8;
            supplier.deliveries.record(now);
        }
    }

    /// Fills every supplier's window.
    pub fn pull(
        &mut self,
        members: &[HostId],
        inventory: &Inventory,
        now: Duration,
        actions: &mut VecDeque<Action>,
    ) {
        if now >= self.hungry_since + STARVED {
            self.hungry_since = now;
            self.spare = self.random.choice(members).copied();
            self.choose(members, actions);
        }
        self.give_up_overdue(now);
        for (&host, supplier) in self.links.iter_mut().filter(|(_, supplier)| supplier.open) {
            let window = 1 + supplier.deliveries.within(WINDOW_TIME, now);
            let mut chunks = Vec::new();
            while supplier.asked.len() < window {
                let rarest = (supplier.has)
                    .without(&[inventory.held(), &self.expected], self.random.usize(..))
                    .filter(|&chunk| supplier.asked.iter().all(|asked| asked.chunk != chunk))
                    .take(SAMPLE)
                    .min_by_key(|chunk| (self.copies[chunk.index()], self.random.u16(..)));
                let Some(chunk) = rarest else { break };
                self.expected.insert(chunk);
                supplier.asked.push(Asked { chunk, at: now, overdue: false });
                chunks.push(chunk);
            }
            if !chunks.is_empty() {
                actions.push_back(Action::Request(host, Request::Chunks(chunks)));
            }
        }
    }

    /// An overdue request stays in its supplier's window, so a stuck supplier is asked no more.
    fn give_up_overdue(&mut self, now: Duration) {
        let limit = LEAST_OVERDUE + 4 * self.usual_wait;
        for asked in self.links.values_mut().flat_map(|supplier| &mut supplier.asked) {
            if !asked.overdue && now >= asked.at + limit {
                asked.overdue = true;
                self.expected.remove(asked.chunk);
            }
        }
    }
}

impl Supplier {
    fn new(open: bool, chunks: usize) -> Self {
        let has = ChunkSet::new(chunks as u32);
        Self { open, has, asked: Vec::new(), deliveries: Pace::default() }
    }
}
