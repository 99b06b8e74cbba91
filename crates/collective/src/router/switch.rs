//! Directs each block to its outlet or to the sink, and tracks which feeders wait for which.

use std::collections::VecDeque;

use super::{
    Block, Fault,
    outlet::{Outlet, ReadyFrame},
    sink::Sink,
    transit::{Exit, Feeder, Transit},
    wire::BlockHead,
};
use crate::{
    topology::{Plan, Stage},
    view::Rank,
};

#[derive(Debug)]
pub(super) struct Switch {
    /// In the order of their links.
    pub outlets: Vec<Outlet>,
    pub sink: Sink,
    /// Feeders that found no room before, and should try again.
    pub woken: VecDeque<Feeder>,
    /// Every outlet whose frame is ready to go, and perhaps some that no longer are.
    ready: VecDeque<usize>,
    /// For each stage and destination, one more than the outlet that relayed blocks take, or 0 if
    /// none has come yet. Working it out costs more than moving a small block.
    known_outlets: Vec<u16>,
    plan: Plan,
    me: Rank,
}

impl Switch {
    pub fn new(plan: Plan, me: Rank, outlets: Vec<Outlet>) -> Self {
        let sink = Sink::new(plan.sink_bytes());
        let known_outlets = vec![0; plan.stage_count() * plan.node_count() as usize];
        Self {
            known_outlets,
            outlets,
            sink,
            ready: VecDeque::new(),
            woken: VecDeque::new(),
            plan,
            me,
        }
    }

    pub fn me(&self) -> Rank {
        self.me
    }

    pub fn can_route(&mut self, head: BlockHead, after: Stage) -> bool {
        self.exit(head, Some(after)).is_some()
    }

    /// Panics unless the block is our own and valid, or has passed [`Self::can_route`].
    pub fn route(&mut self, head: BlockHead, feeder: Feeder, after: Option<Stage>) -> Transit {
        let exit = self.exit(head, after).unwrap_or_else(|| panic!("no route for {head:?}"));
        Transit { head, feeder, moved: 0, exit }
    }

    /// Passes on some of the next `bytes` of a block. If none, its feeder will be woken later.
    pub fn offer(&mut self, block: &mut Transit, bytes: &[u8]) -> usize {
        let (taken, waiting) = match block.exit {
            Exit::Sink => (self.sink.offer(block, bytes), &mut self.sink.waiting),
            Exit::Outlet(at) => {
                let outlet = &mut self.outlets[at];
                let was_ready = outlet.is_ready();
                let taken = outlet.offer(block, bytes);
                self.ready.extend((outlet.is_ready() && !was_ready).then_some(at));
                let lets_go = block.moved > 0 && taken == block.left();
                if lets_go {
                    wake(&mut outlet.waiting, &mut self.woken);
                }
                (taken, &mut outlet.waiting)
            }
        };
        if taken == 0 {
            waiting.push(block.feeder);
        }
        block.moved += taken;
        taken
    }

    pub fn handle_credit(&mut self, link: (Rank, Stage), bytes: usize) -> Result<(), Fault> {
        let at = self.outlet_of(link).ok_or("credit for a link that does not exist")?;
        self.outlets[at].handle_credit(bytes)?;
        self.ready.extend(self.outlets[at].is_ready().then_some(at));
        Ok(())
    }

    pub fn take_frame(&mut self) -> Option<ReadyFrame> {
        let mut ready = std::iter::from_fn(|| self.ready.pop_front());
        let (at, frame) = ready.find_map(|at| Some((at, self.outlets[at].take_frame()?)))?;
        wake(&mut self.outlets[at].waiting, &mut self.woken);
        Some(frame)
    }

    pub fn take_blocks(&mut self) -> Vec<Block> {
        wake(&mut self.sink.waiting, &mut self.woken);
        self.sink.take_blocks()
    }

    pub fn end_stage(&mut self, stage: usize) {
        // Start with the next rank, so that not every node serves rank 0 first.
        let above = self.outlets.partition_point(|outlet| outlet.link.0 < self.me);
        for at in (above..self.outlets.len()).chain(0..above) {
            if self.outlets[at].link.1.index() == stage {
                self.outlets[at].end();
                self.ready.push_back(at);
            }
        }
    }

    fn exit(&mut self, head: BlockHead, after: Option<Stage>) -> Option<Exit> {
        if !head.is_valid(self.plan.node_count()) {
            return None;
        }
        if head.destination == self.me {
            return Some(Exit::Sink);
        }
        let nodes = self.plan.node_count() as usize;
        let entry = after.map(|stage| stage.index() * nodes + head.destination.index());
        if let Some(at) = entry.and_then(|entry| self.known_outlets[entry].checked_sub(1)) {
            return Some(Exit::Outlet(at.into()));
        }
        let at = self.outlet_of(self.plan.next_hop(self.me, after, head.destination)?)?;
        if let Some(entry) = entry {
            self.known_outlets[entry] = u16::try_from(at + 1).unwrap_or(0);
        }
        Some(Exit::Outlet(at))
    }

    fn outlet_of(&self, link: (Rank, Stage)) -> Option<usize> {
        self.outlets.binary_search_by_key(&link, |outlet| outlet.link).ok()
    }
}

impl Transit {
    pub fn left(&self) -> usize {
        self.head.bytes - self.moved
    }
}

/// Wakes the waiting feeders. It rotates them for fairness, since the one that was served first
/// last time is at the front again.
fn wake(waiting: &mut Vec<Feeder>, woken: &mut VecDeque<Feeder>) {
    if !waiting.is_empty() {
        waiting.rotate_left(1);
        woken.extend(waiting.drain(..));
    }
}
