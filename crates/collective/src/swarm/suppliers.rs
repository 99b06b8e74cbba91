//! The hosts that this one pulls from, and which chunk to ask of which.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    time::Duration,
};

use logstep_timing::{BATCH_TIME, GRACE, HICCUP};

use super::{
    Action, Chunk, Request,
    chunks::{ChunkSet, Inventory},
    pace::Pace,
};
use crate::view::HostId;

/// A supplier is asked for one chunk more than it delivered in [`BATCH_TIME`], counting up to this.
const MOST_WINDOW: usize = 7;
/// The rarest chunk is sought among this many.
const SAMPLE: usize = 256;
/// With fewer, a handful of slow hosts could be all of some host's suppliers, or all the readers.
const LEAST_SUPPLIERS: usize = 10;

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
    /// Its last request to be settled was overdue.
    is_slow: bool,
    has: ChunkSet,
    count: usize,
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
            usual_wait: BATCH_TIME,
            hungry_since: now,
            random: fastrand::Rng::with_seed(me.0),
        }
    }

    /// Subscribes to the members 1, 2, 4... places on, to those just behind if those are too few, and to
    /// the spare.
    pub fn choose(&mut self, members: &[HostId], actions: &mut VecDeque<Action>) {
        let count = members.len();
        let place = members.iter().position(|&member| member == self.me);
        // A host outside the view takes the place of some member, and also pulls from that member.
        let place = place.unwrap_or((self.me.0 % count.max(1) as u64) as usize);
        let doubling = iter::successors(Some(0), |&step| Some((2 * step).max(1)));
        let mut steps: Vec<_> = doubling.take_while(|&step| step < count).collect();
        let behind = (3..count).rev().filter(|step| !step.is_power_of_two());
        steps.extend(behind.take((1 + LEAST_SUPPLIERS).saturating_sub(steps.len())));
        let wanted: Vec<_> = (steps.into_iter())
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

    pub fn includes(&self, host: HostId) -> bool {
        self.links.contains_key(&host)
    }

    pub fn is_open(&self, host: HostId) -> bool {
        self.links.get(&host).is_some_and(|supplier| supplier.open)
    }

    /// Whether any supplier has this chunk.
    pub fn offer(&self, chunk: Chunk) -> bool {
        self.copies[chunk.index()] > 0
    }

    /// Whether neither this host has a chunk, nor any supplier that delivers in time.
    pub fn is_missing(&self, chunk: Chunk, inventory: &Inventory) -> bool {
        inventory.lacks(chunk) && !self.prompt_offers().any(|has| has.contains(chunk))
    }

    /// All such chunks, in order.
    pub fn missing(&self, inventory: &Inventory) -> Vec<Chunk> {
        let at_hand: Vec<_> = self.prompt_offers().chain([inventory.held()]).collect();
        ChunkSet::full(inventory.total()).without(&at_hand, 0).collect()
    }

    /// The most chunks that a prompt supplier has.
    pub fn best_count(&self) -> usize {
        let prompt = self.links.values().filter(|supplier| !supplier.is_slow);
        prompt.map(|supplier| supplier.count).max().unwrap_or(0)
    }

    /// Whether everything that the prompt suppliers have is here or on its way.
    pub fn are_drained(&self, inventory: &Inventory) -> bool {
        let taken = [inventory.held(), &self.expected];
        self.prompt_offers().all(|has| has.without(&taken, 0).next().is_none())
    }

    fn prompt_offers(&self) -> impl Iterator<Item = &ChunkSet> {
        self.links.values().filter(|supplier| !supplier.is_slow).map(|supplier| &supplier.has)
    }

    /// Records that a supplier has a chunk, and returns whether that is news.
    pub fn note(&mut self, host: HostId, chunk: Chunk) -> bool {
        let Some(supplier) = self.links.get_mut(&host) else { return false };
        let new = supplier.has.insert(chunk);
        if new {
            supplier.count += 1;
            self.copies[chunk.index()] += 1;
        }
        new
    }

    pub fn deliver(&mut self, host: HostId, chunk: Chunk, now: Duration) {
        self.hungry_since = now;
        let Some(supplier) = self.links.get_mut(&host) else { return };
        if let Some(at) = supplier.asked.iter().position(|asked| asked.chunk == chunk) {
            let asked = supplier.asked.swap_remove(at);
            supplier.is_slow = asked.overdue;
            let wait = now.saturating_sub(asked.at);
            self.usual_wait = (self.usual_wait * 7 + wait.min(8 * self.usual_wait + HICCUP)) / 8;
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
        // A host that gets nothing tries a further supplier, in case its own are cut off.
        if now >= self.hungry_since + GRACE {
            self.hungry_since = now;
            self.spare = self.random.choice(members).copied();
            self.choose(members, actions);
        }
        self.give_up_overdue(now);
        let open = self.links.iter().filter(|(_, supplier)| supplier.open);
        let with_room = open.filter(|(_, supplier)| supplier.room(now) > 0);
        for host in with_room.map(|(&host, _)| host).collect::<Vec<_>>() {
            let chunks: Vec<_> = iter::from_fn(|| self.ask(host, inventory, now)).collect();
            if !chunks.is_empty() {
                actions.push_back(Action::Request(host, Request::Chunks(chunks)));
            }
        }
    }

    /// Picks the rarest chunk that a supplier has, if its window has room. A slow one is asked only
    /// for what no prompt one has, which also keeps its link free for that.
    fn ask(&mut self, host: HostId, inventory: &Inventory, now: Duration) -> Option<Chunk> {
        let seed = self.random.usize(..);
        let mut random = self.random.fork();
        let supplier = self.links.get(&host).filter(|supplier| supplier.room(now) > 0)?;
        let mut unwanted = vec![inventory.held(), &self.expected];
        if supplier.is_slow {
            unwanted.extend(self.prompt_offers());
        }
        let chunk = (supplier.has.without(&unwanted, seed))
            .filter(|&chunk| supplier.asked.iter().all(|asked| asked.chunk != chunk))
            .take(SAMPLE)
            .min_by_key(|chunk| (self.copies[chunk.index()], random.u16(..)))?;
        self.expected.insert(chunk);
        self.links.get_mut(&host)?.asked.push(Asked { chunk, at: now, overdue: false });
        Some(chunk)
    }

    /// A chunk whose request is overdue may be asked of another supplier. The request stays in its
    /// supplier's window, so a stuck supplier is asked no more.
    fn give_up_overdue(&mut self, now: Duration) {
        let limit = HICCUP + 4 * self.usual_wait;
        for supplier in self.links.values_mut() {
            for asked in supplier.asked.iter_mut().filter(|it| !it.overdue && now >= it.at + limit)
            {
                (asked.overdue, supplier.is_slow) = (true, true);
                self.expected.remove(asked.chunk);
            }
        }
    }
}

impl Supplier {
    fn room(&self, now: Duration) -> usize {
        (1 + self.deliveries.within(BATCH_TIME, now)).saturating_sub(self.asked.len())
    }

    fn new(open: bool, chunks: usize) -> Self {
        let has = ChunkSet::new(chunks as u32);
        Self { open, is_slow: false, has, count: 0, asked: Vec::new(), deliveries: Pace::default() }
    }
}
