//! The shuffle over TCP: one epoch's links, and the loop that joins them to a router.

mod dialer;
mod rails;
mod sockets;
#[cfg(test)]
mod tests;

use std::{future::poll_fn, sync::Arc, time::Duration};

pub use logstep_collective::router::{Audit, Block, MAX_BLOCK_BYTES, Tally};
use logstep_collective::{
    router::{Router, Violation},
    topology::{Radix, TooSmall, Topology},
    view::{Rank, View},
};
use logstep_io::time::{Interval, interval};
use logstep_timing::{ROUND, SHORTEST_TICK};
use tokio::sync::mpsc;

use self::{dialer::Dialer, rails::Rails, sockets::Sockets};
pub use self::{rails::RailEnds, sockets::Deliveries};
use crate::{BrokenLink, Endpoint, LinkError, frame::HEADER_BYTES};

/// One node's links for the shuffles of one view, or of one team.
///
/// Dropping it resets them, and whatever is still on its way is lost. So keep it until every node
/// is known to have finished the last exchange, as the sum of the audits shows.
#[derive(Debug)]
pub struct Mesh {
    setup: Arc<Setup>,
    /// It runs on the caller's event loop.
    first: Rail,
    rails: Rails,
}

/// What all [rails] have in common.
#[derive(Clone, Debug)]
struct Setup {
    endpoint: Endpoint,
    view: View,
    me: Rank,
    topology: Arc<Topology>,
    buffer_bytes: usize,
    patience: Duration,
    /// The number of the team, if the view has only that.
    team: Option<u64>,
}

/// A link to each neighbour, and their router.
#[derive(Debug)]
struct Rail {
    router: Router,
    dialer: Dialer,
    sockets: Sockets,
    /// When to ask the kernel how the links are doing.
    checks: Interval,
}

impl Mesh {
    /// Works out the routes, and opens nothing yet. Every node must give the same `view`, `radix`
    /// and `buffer_bytes`. For `patience`, see [`Endpoint::dial`].
    pub fn new(
        endpoint: Endpoint,
        view: &View,
        me: Rank,
        radix: Radix,
        buffer_bytes: usize,
        patience: Duration,
    ) -> Result<Self, TooSmall> {
        let hosts: Vec<_> = view.hosts.iter().map(|host| host.nodes.len() as u32).collect();
        let topology = Arc::new(Topology::new(&hosts, &radix, buffer_bytes)?);
        let (view, team) = (view.clone(), None);
        Ok(Self::of(Setup { endpoint, view, me, topology, buffer_bytes, patience, team }))
    }

    /// The same routes, for the [team](crate::Channel::Team) of this number.
    #[must_use]
    pub fn for_team(self, team: u64) -> Self {
        Self::of(Setup { team: Some(team), ..Setup::clone(&self.setup) })
    }

    fn of(setup: Setup) -> Self {
        let setup = Arc::new(setup);
        Self { first: Rail::new(&setup, 0), rails: Rails::new(), setup }
    }

    /// Follows what is sent on the first rail, also during an exchange.
    pub fn deliveries(&self) -> Deliveries {
        self.first.sockets.deliveries.clone()
    }

    /// The routes.
    pub fn topology(&self) -> &Topology {
        &self.setup.topology
    }

    /// Opens the links that the first exchange would otherwise wait for. It returns once all
    /// neighbours have called it too. It is cancel safe.
    pub async fn connect(&mut self) -> Result<(), BrokenLink> {
        self.first.connect().await
    }

    /// Waits for a link to break between exchanges. It is cancel safe.
    ///
    /// The last bytes that this node sent may still be in flight. If the kernel gives up on them,
    /// only this end is told, and without this check their receiver would wait for ever.
    pub async fn watch(&mut self) -> BrokenLink {
        tokio::select! {
            biased;
            broken = self.first.watch() => broken,
            Err(broken) = self.rails.next_outcome() => broken,
        }
    }

    /// Sends the blocks from `source` until it closes, and puts those for this node into `sink`,
    /// or drops them if that has closed.
    ///
    /// Every node must call this equally often, and with the same hint, which picks the routes.
    /// It goes best if each sends to [`Topology::first_destination`] first and then up the ranks, in
    /// blocks of up to about 64 KiB. If it is cancelled, the mesh is of no more use.
    pub async fn exchange(
        &mut self,
        bytes_per_pair_hint: u64,
        source: mpsc::Receiver<Vec<Block>>,
        sink: mpsc::Sender<Vec<Block>>,
    ) -> Result<Tally, BrokenLink> {
        self.exchange_on_rails(bytes_per_pair_hint, vec![(source, sink)]).await
    }
}

impl Rail {
    fn new(setup: &Setup, number: u32) -> Self {
        Self {
            router: Router::new(Arc::clone(&setup.topology), setup.me),
            dialer: Dialer::new(setup, number),
            sockets: Sockets::default(),
            checks: interval((setup.patience / 4).clamp(SHORTEST_TICK, ROUND / 2)),
        }
    }

    async fn connect(&mut self) -> Result<(), BrokenLink> {
        loop {
            tokio::select! {
                biased;
                next = self.dialer.next() => match next? {
                    Some((peer, link)) => self.sockets.insert(peer, link),
                    None => return Ok(()),
                },
                _ = self.checks.tick() => self.sockets.check()?,
            }
        }
    }

    async fn watch(&mut self) -> BrokenLink {
        loop {
            self.checks.tick().await;
            if let Err(broken) = self.sockets.check() {
                return broken;
            }
        }
    }

    async fn exchange(
        &mut self,
        bytes_per_pair_hint: u64,
        mut source: mpsc::Receiver<Vec<Block>>,
        sink: mpsc::Sender<Vec<Block>>,
    ) -> Result<Tally, BrokenLink> {
        self.connect().await?;
        let Self { router, sockets, checks, .. } = self;
        router.begin(bytes_per_pair_hint)?;
        sockets.look_again();
        let tally = loop {
            while let Some(transmit) = router.poll_transmit() {
                sockets.send(transmit)?;
            }
            if let Some(tally) = router.poll_finished() {
                break tally;
            }
            // Prefer delivering to relaying, and relaying to sending, so that buffers stay empty.
            let (has_blocks, wants_blocks) = (router.has_blocks(), router.wants_blocks());
            tokio::select! {
                biased;
                room = sink.reserve(), if has_blocks => {
                    let blocks = router.poll_blocks();
                    if let Ok(room) = room {
                        room.send(blocks);
                    }
                }
                served = poll_fn(|cx| sockets.poll_serve(cx, router)) => served?,
                blocks = source.recv(), if wants_blocks => match blocks {
                    Some(blocks) => router.handle_blocks(blocks),
                    None => router.handle_source_end(),
                },
                _ = checks.tick() => sockets.check()?,
            }
        };
        while sockets.has_unsent() {
            poll_fn(|cx| sockets.poll_serve(cx, router)).await?;
        }
        Ok(Tally { wire_bytes: tally.wire_bytes + tally.messages * HEADER_BYTES as u64, ..tally })
    }
}

impl From<Violation> for BrokenLink {
    fn from(Violation { peer, what }: Violation) -> Self {
        Self { peer, error: LinkError::Protocol(what) }
    }
}
