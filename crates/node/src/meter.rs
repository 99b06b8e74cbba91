//! Measuring a node's writes and links as it does its real work, as evidence for the judge.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use logstep_collective::view::{NodeId, Rank};
use logstep_io::{net::Delivery, sync::Mutex, time::Instant};
use logstep_net::Deliveries;
use logstep_protocol::message::evidence::{Direction, Evidence, Links, Peers, Timed};
use logstep_timing::{HICCUP, ROUND, SHORTEST_TICK};

/// A smaller write takes about as long as one of this size, since its time goes in round trips.
const SMALL_WRITE_BYTES: u64 = 1 << 20;

/// A link that has carried less, or only short segments such as the router's credits, shows how
/// long a round trip takes and not how much it could carry.
const TELLING_BYTES: u64 = 8 << 10;
const TELLING_SEGMENT_BYTES: u64 = 512;

#[derive(Default)]
pub struct Meter(Mutex<State>);

#[derive(Default)]
struct State {
    /// The writes that are under way, by serial: their bytes, and when they began.
    writing: BTreeMap<u64, (u64, Instant)>,
    next_serial: u64,
    /// Those that have ended since the last measurement.
    written: Timed,
    last_measured: Option<Instant>,
    shuffle: Option<Shuffle>,
    loaded_in: Duration,
}

struct Shuffle {
    began: Instant,
    deliveries: Deliveries,
    before: BTreeMap<Rank, Delivery>,
    /// By rank.
    nodes: Arc<[NodeId]>,
}

impl Meter {
    /// Times a write of about so many bytes, which makes them durable.
    pub fn time_write<T>(&self, bytes: u64, write: impl FnOnce() -> T) -> T {
        let mut state = self.0.lock();
        let serial = state.next_serial;
        state.next_serial += 1;
        state.writing.insert(serial, (bytes.max(SMALL_WRITE_BYTES), Instant::now()));
        drop(state);
        let result = write();
        let mut state = self.0.lock();
        if let Some((amount, began)) = state.writing.remove(&serial) {
            state.written.add(Timed { amount, took: began.elapsed() });
        }
        result
    }

    /// Takes how long this host took to load the shared files.
    pub fn note_loading(&self, took: Duration) {
        self.0.lock().loaded_in = took;
    }

    /// Follows the links to these nodes until [`Self::end_shuffle`].
    pub fn start_shuffle(&self, deliveries: Deliveries, nodes: Arc<[NodeId]>) {
        let before = deliveries.read();
        self.0.lock().shuffle = Some(Shuffle { began: Instant::now(), deliveries, before, nodes });
    }

    /// Stops measuring links. Call it only when the next work begins: a node that is done early must
    /// go on reporting its rates, since the slow ones are compared with them.
    pub fn end_shuffle(&self) {
        self.0.lock().shuffle = None;
    }

    /// Forgets the writes and the shuffle of the epoch before, since they hold nobody up any more.
    pub fn handle_epoch(&self) {
        let mut state = self.0.lock();
        (state.writing, state.written, state.shuffle) = Default::default();
    }

    /// This node's part of a report.
    pub fn report(&self, me: Rank) -> Evidence {
        let mut state = self.0.lock();
        let mut evidence = Evidence { loaded_in: state.loaded_in, ..Evidence::default() };
        if state.last_measured.is_none_or(|last| last.elapsed() >= ROUND) {
            let mut writes = mem::take(&mut state.written);
            let so_far =
                state.writing.values().map(|&(amount, it)| Timed { amount, took: it.elapsed() });
            so_far.filter(|it| it.took >= ROUND).for_each(|timed| writes.add(timed));
            if writes.amount > 0 {
                evidence.writes.push((me, writes));
                state.last_measured = Some(Instant::now());
            }
        }
        if let Some(shuffle) = state.shuffle.as_ref().filter(|it| it.began.elapsed() >= ROUND) {
            shuffle.measure(me, &mut evidence);
        }
        evidence
    }
}

impl Shuffle {
    fn measure(&self, me: Rank, evidence: &mut Evidence) {
        let own_host = self.first_rank_on_host_of(me);
        for (peer, delivery) in self.deliveries.read() {
            let sent = delivery.since(self.before.get(&peer).copied().unwrap_or_default());
            let least = TELLING_BYTES.max(TELLING_SEGMENT_BYTES * u64::from(sent.segments));
            let other_host = self.first_rank_on_host_of(peer);
            if sent.bytes >= least && other_host != own_host {
                // The kernel's clock is coarse, and may not have ticked at all.
                let rate = sent.bytes as f32 / sent.busy.max(SHORTEST_TICK / 2).as_secs_f32();
                let link_to = |peer| Links {
                    peers: Peers::from_iter([peer]),
                    strained: u32::from(sent.busy > HICCUP / 2),
                    best_rate: rate,
                    total_rate: rate,
                    least_loss: sent.retransmitted as f32 / sent.segments.max(1) as f32,
                    busy: sent.busy,
                };
                evidence.add_links((own_host, Direction::Out), link_to(other_host));
                evidence.add_links((other_host, Direction::In), link_to(own_host));
            }
        }
    }

    fn first_rank_on_host_of(&self, rank: Rank) -> Rank {
        let (before, host) = (&self.nodes[..rank.index()], self.nodes[rank.index()].host);
        Rank(before.iter().rposition(|node| node.host != host).map_or(0, |last| last as u32 + 1))
    }
}
