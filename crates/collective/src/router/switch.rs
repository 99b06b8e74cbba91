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
    /// Frames that are ready to go.
    pub ready_frames: VecDeque<ReadyFrame>,
    /// Feeders that found no room before, and should try again.
    pub woken: VecDeque<Feeder>,
    /// Outlets whose frames must go once all has moved that can.
    urgent: Vec<usize>,
    plan: Plan,
    me: Rank,
}

impl Switch {
    pub fn new(plan: Plan, me: Rank, outlets: Vec<Outlet>) -> Self {
        let sink = Sink::new(plan.sink_bytes());
        Self {
            outlets,
            sink,
            ready_frames: VecDeque::new(),
            woken: VecDeque::new(),
            urgent: Vec::new(),
            plan,
            me,
        }
    }

    pub fn me(&self) -> Rank {
        self.me
    }

    pub fn can_route(&self, head: BlockHead, after: Stage) -> bool {
        self.exit(head, Some(after)).is_some()
    }

    /// Panics unless the block is our own and valid, or has passed [`Self::can_route`].
    pub fn route(&self, head: BlockHead, feeder: Feeder, after: Option<Stage>) -> Transit {
        let exit = self.exit(head, after).unwrap_or_else(|| panic!("no route for {head:?}"));
        Transit { head, feeder, moved: 0, exit }
    }

    /// Passes on some of the next `bytes` of a block. If none, its feeder will be woken later.
    pub fn offer(&mut self, block: &mut Transit, bytes: &[u8]) -> usize {
        let (taken, waiting) = match block.exit {
            Exit::Sink => (self.sink.offer(block, bytes), &mut self.sink.waiting),
            Exit::Outlet(at) => {
                let outlet = &mut self.outlets[at];
                let taken = outlet.offer(block, bytes, &mut self.ready_frames);
                self.urgent.extend(outlet.is_urgent.then_some(at));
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

    pub fn send_urgent(&mut self) {
        for at in self.urgent.drain(..) {
            if self.outlets[at].is_urgent {
                self.outlets[at].close_frame(&mut self.ready_frames);
            }
        }
    }

    pub fn handle_credit(&mut self, link: (Rank, Stage), bytes: usize) -> Result<(), Fault> {
        let at = self.outlet_of(link).ok_or("credit for a link that does not exist")?;
        self.outlets[at].handle_credit(bytes)?;
        wake(&mut self.outlets[at].waiting, &mut self.woken);
        Ok(())
    }

    pub fn take_blocks(&mut self) -> Vec<Block> {
        wake(&mut self.sink.waiting, &mut self.woken);
        self.sink.take_blocks()
    }

    pub fn end_stage(&mut self, stage: usize) {
        // Start with the next rank, so that not every node serves rank 0 first.
        let above = self.outlets.partition_point(|outlet| outlet.link.0 < self.me);
        let (lower, higher) = self.outlets.split_at_mut(above);
        for outlet in higher.iter_mut().chain(lower).filter(|it| it.link.1.index() == stage) {
            outlet.end(&mut self.ready_frames);
        }
    }

    fn exit(&self, head: BlockHead, after: Option<Stage>) -> Option<Exit> {
        if !head.is_valid(self.plan.node_count()) {
            return None;
        }
        if head.destination == self.me {
            return Some(Exit::Sink);
        }
        self.outlet_of(self.plan.next_hop(self.me, after, head.destination)?).map(Exit::Outlet)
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
