//! One exchange at one node: moving blocks from its source and inlets, returning credit, and ending
//! stages.

use std::collections::VecDeque;

use super::{
    Audit, Block, Fault, Tally, Transmit,
    inlet::Inlet,
    outlet::{Outlet, ReadyFrame},
    switch::Switch,
    transit::{Feeder, Transit},
    wire::{BlockHead, FrameHead},
};
use crate::{
    topology::{Plan, Stage, Topology},
    view::Rank,
};

#[derive(Debug)]
pub(super) struct Exchange {
    number: u32,
    plan: u8,
    source: Source,
    /// In the order of their links.
    inlets: Vec<Inlet>,
    switch: Switch,
    /// Inlets that may owe their senders enough credit to justify a frame without data.
    owing: VecDeque<usize>,
    /// How many inlets of each stage have yet to drain.
    undrained: Vec<usize>,
    ended_stages: usize,
    tally: Tally,
}

/// This node's own blocks.
#[derive(Debug, Default)]
struct Source {
    blocks: VecDeque<Block>,
    /// The first block, if it has been routed and its outlet had no room.
    stuck: Option<Transit>,
    ended: bool,
}

impl Exchange {
    pub fn new(topology: &Topology, me: Rank, number: u32, bytes_per_pair: u64) -> Self {
        let plan = topology.plan_for(bytes_per_pair);
        let (sources, targets) = (plan.sources(me), plan.targets(me));
        let pair_bytes = bytes_per_pair.min(u32::MAX.into()) as usize + BlockHead::BYTES;
        let outlets = windows(plan, &targets).map(|(link, window)| {
            Outlet::new(link, window, plan.pairs_per_link(link.1) as usize * pair_bytes)
        });
        let inlets = windows(plan, &sources)
            .zip((0..).map(Feeder::Inlet))
            .map(|((link, window), feeder)| Inlet::new(link, feeder, window));
        let mut undrained = vec![0; plan.stage_count()];
        sources.iter().for_each(|(_, stage)| undrained[stage.index()] += 1);
        let peers = targets.chunk_by(|a, b| a.0 == b.0).count() as u32;
        Self {
            number,
            plan: topology.choose(bytes_per_pair),
            source: Source::default(),
            inlets: inlets.collect(),
            switch: Switch::new(plan.clone(), me, outlets.collect()),
            owing: VecDeque::new(),
            undrained,
            ended_stages: 0,
            tally: Tally { peers, ..Tally::default() },
        }
    }

    pub fn wants_blocks(&self) -> bool {
        self.source.blocks.is_empty() && !self.source.ended
    }

    pub fn handle_blocks(&mut self, blocks: Vec<Block>) {
        assert!(!self.source.ended, "blocks after the end of the source");
        self.source.blocks.extend(blocks);
        if self.source.stuck.is_none() {
            self.switch.woken.push_back(Feeder::Source);
            self.advance();
        }
    }

    pub fn handle_source_end(&mut self) {
        self.source.ended = true;
        self.advance();
    }

    pub fn expects(&self, peer: Rank) -> bool {
        let (inlets, outlets) = (&self.inlets, &self.switch.outlets);
        let inlets = &inlets[inlets.partition_point(|inlet| inlet.link.0 < peer)..];
        let outlets = &outlets[outlets.partition_point(|outlet| outlet.link.0 < peer)..];
        inlets.iter().take_while(|inlet| inlet.link.0 == peer).any(|inlet| !inlet.ended)
            || outlets
                .iter()
                .take_while(|outlet| outlet.link.0 == peer)
                .any(|outlet| !outlet.has_ended())
    }

    pub fn handle_frame(&mut self, peer: Rank, head: FrameHead, data: &[u8]) -> Result<(), Fault> {
        if head.plan != self.plan {
            return Err("a frame for other routes, so it was given another size hint");
        }
        let link = (peer, head.stage);
        if head.credit_bytes > 0 {
            self.switch.handle_credit(link, head.credit_bytes as usize)?;
        }
        if head.last || !data.is_empty() {
            let at = self.inlet_of(link).ok_or("data on a link that does not exist")?;
            self.inlets[at].handle_data(data, head.last, &mut self.switch)?;
            self.note_progress(at);
        }
        self.advance();
        Ok(())
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        // Send data frames first, since they carry credit at no extra cost.
        let ReadyFrame { link, mut frame, last } =
            self.switch.take_frame().or_else(|| self.frame_for_credit())?;
        self.advance();
        let credit_bytes = self.inlet_of(link).map_or(0, |at| self.inlets[at].grant_credit());
        let (exchange, plan, (peer, stage)) = (self.number, self.plan, link);
        let head = FrameHead { exchange, plan, stage, last, credit_bytes };
        frame[..FrameHead::BYTES].copy_from_slice(&head.encode());
        self.tally.messages += 1;
        self.tally.wire_bytes += frame.len() as u64;
        Some(Transmit { peer, frame })
    }

    pub fn has_blocks(&self) -> bool {
        // Each poll may wake a thread, which costs more than moving a block.
        self.switch.sink.has_blocks() && (self.switch.sink.is_filling_up() || self.is_drained())
    }

    pub fn poll_blocks(&mut self) -> Vec<Block> {
        let blocks = self.switch.take_blocks();
        self.advance();
        blocks
    }

    fn is_drained(&self) -> bool {
        self.ended_stages == self.undrained.len() && self.undrained.last() == Some(&0)
    }

    pub fn is_finished(&self) -> bool {
        self.is_drained() && !self.has_blocks() && self.switch.outlets.iter().all(Outlet::has_ended)
    }

    pub fn tally(&self) -> Tally {
        Tally { received: self.switch.sink.audit, ..self.tally }
    }

    pub fn buffered_bytes(&self) -> usize {
        let backlogs = self.inlets.iter().map(Inlet::backlog_bytes);
        let queues = self.switch.outlets.iter().map(Outlet::queued_bytes);
        backlogs.chain(queues).sum::<usize>() + self.switch.sink.held_bytes()
    }

    /// Moves all that can move, and ends the stages that nothing more can reach.
    fn advance(&mut self) {
        while let Some(feeder) = self.switch.woken.pop_front() {
            match feeder {
                Feeder::Source => self.tally.sent += self.source.resume(&mut self.switch),
                Feeder::Inlet(at) => {
                    self.inlets[at as usize].resume(&mut self.switch);
                    self.note_progress(at as usize);
                }
            }
        }
        while self.source.ended
            && self.source.blocks.is_empty()
            && self.ended_stages < self.undrained.len()
            && self.undrained[..self.ended_stages].iter().all(|&inlets| inlets == 0)
        {
            self.switch.end_stage(self.ended_stages);
            self.ended_stages += 1;
        }
    }

    /// Updates the counts after an inlet has moved data. A drained inlet is never woken again, so
    /// it is counted only once.
    fn note_progress(&mut self, at: usize) {
        let inlet = &self.inlets[at];
        if inlet.is_drained() {
            self.undrained[inlet.link.1.index()] -= 1;
        } else if inlet.owes_much() {
            self.owing.push_back(at);
        }
    }

    fn frame_for_credit(&mut self) -> Option<ReadyFrame> {
        let at = std::iter::from_fn(|| self.owing.pop_front())
            .find(|&at| self.inlets[at].owes_much())?;
        Some(ReadyFrame {
            link: self.inlets[at].link,
            frame: vec![0; FrameHead::BYTES],
            last: false,
        })
    }

    fn inlet_of(&self, link: (Rank, Stage)) -> Option<usize> {
        self.inlets.binary_search_by_key(&link, |inlet| inlet.link).ok()
    }
}

impl Source {
    /// Sends blocks until one is refused, and accounts for those that went.
    fn resume(&mut self, to: &mut Switch) -> Audit {
        let mut sent = Audit::default();
        while let Some(Block { peer, bytes }) = self.blocks.front() {
            let head = BlockHead { origin: to.me(), destination: *peer, bytes: bytes.len() };
            let mut block =
                self.stuck.take().unwrap_or_else(|| to.route(head, Feeder::Source, None));
            while let rest @ [_, ..] = &bytes[block.moved..] {
                if to.offer(&mut block, rest) == 0 {
                    self.stuck = Some(block);
                    return sent;
                }
            }
            sent += Audit::of(head.origin, head.destination, bytes);
            self.blocks.pop_front();
        }
        sent
    }
}

/// The window of each link. If two stages use the same peer, they share its window equally.
fn windows(plan: &Plan, links: &[(Rank, Stage)]) -> impl Iterator<Item = ((Rank, Stage), usize)> {
    let window = plan.window_bytes();
    let by_peer = links.chunk_by(|a, b| a.0 == b.0);
    by_peer.flat_map(move |stages| stages.iter().map(move |&link| (link, window / stages.len())))
}
