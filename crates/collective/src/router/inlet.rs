//! The receiving end of one link, in one stage.

use std::mem;

use super::{
    Fault,
    switch::Switch,
    transit::{Feeder, Transit},
    wire::BlockHead,
};
use crate::{
    topology::{Stage, frame_bytes},
    view::Rank,
};

/// Passes a stream's blocks to the switch, straight from their frames unless it must wait.
#[derive(Debug)]
pub(super) struct Inlet {
    pub link: (Rank, Stage),
    /// The last frame has come.
    pub ended: bool,
    feeder: Feeder,
    window: usize,
    /// What the sender may still send.
    credit: usize,
    /// What has been passed on, and not yet credited.
    owed: usize,
    /// The block whose head has been read, and whose end has not been passed on.
    block: Option<Transit>,
    /// Bytes that wait for an outlet or the sink, from `passed` on.
    backlog: Vec<u8>,
    passed: usize,
    /// How many bytes the last block that has begun to arrive still lacks.
    lacking: usize,
}

impl Inlet {
    pub fn new(link: (Rank, Stage), feeder: Feeder, window: usize) -> Self {
        Self {
            link,
            ended: false,
            feeder,
            window,
            credit: window,
            owed: 0,
            block: None,
            backlog: Vec::new(),
            passed: 0,
            lacking: 0,
        }
    }

    pub fn handle_data(&mut self, data: &[u8], last: bool, to: &mut Switch) -> Result<(), Fault> {
        if self.ended {
            return Err("data after the end of its stream");
        }
        let credit = self.credit.checked_sub(data.len()).ok_or("more than its credit")?;
        let lacking = self.check(data, to)?;
        if last && lacking > 0 {
            return Err("a stream that ends inside a block");
        }
        // Update the state only after the check. Otherwise a rejected frame would make the next be
        // checked at the wrong offsets.
        (self.credit, self.lacking, self.ended) = (credit, lacking, last);

        let rest = if self.backlog_bytes() == 0 { self.pass_on(data, to) } else { data };
        if !rest.is_empty() {
            self.backlog.drain(..mem::take(&mut self.passed));
            self.backlog.reserve_exact(rest.len());
            self.backlog.extend_from_slice(rest);
        }
        Ok(())
    }

    /// Tries the backlog again.
    pub fn resume(&mut self, to: &mut Switch) {
        let backlog = mem::take(&mut self.backlog);
        let left = self.pass_on(&backlog[self.passed..], to).len();
        (self.passed, self.backlog) =
            if left == 0 { (0, Vec::new()) } else { (backlog.len() - left, backlog) };
    }

    /// Whether it owes enough credit to send a frame for that alone. A sender is blocked only if it
    /// lacks the credit for a full frame, so it gets that as soon as it can.
    pub fn owes_much(&self) -> bool {
        let frame = frame_bytes(self.window);
        let is_worthwhile = self.credit < frame || self.owed >= self.window * 3 / 8;
        !self.ended && is_worthwhile && self.credit + self.owed >= frame
    }

    pub fn grant_credit(&mut self) -> u32 {
        self.credit += self.owed;
        mem::take(&mut self.owed) as u32
    }

    pub fn is_drained(&self) -> bool {
        self.ended && self.backlog_bytes() == 0
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog.len() - self.passed
    }

    /// Validates block headers as they arrive, so that an error is blamed on this peer and cannot
    /// surface later, while another's frame is handled. Returns the bytes that the last block
    /// lacks.
    fn check(&self, mut data: &[u8], switch: &mut Switch) -> Result<usize, Fault> {
        let mut lacking = self.lacking;
        while let Some(next) = data.get(lacking..).filter(|next| !next.is_empty()) {
            let (head, rest) = BlockHead::decode(next).ok_or("a torn head of a block")?;
            if !switch.can_route(head, self.link.1) {
                return Err("a block that does not belong on its link");
            }
            (lacking, data) = (head.bytes, rest);
        }
        Ok(lacking - data.len())
    }

    /// Returns what could not be passed on.
    fn pass_on<'a>(&mut self, stream: &'a [u8], to: &mut Switch) -> &'a [u8] {
        let mut rest = stream;
        while !rest.is_empty() {
            let Some(block) = &mut self.block else {
                let (head, after) = BlockHead::decode(rest).expect("checked on arrival");
                (self.block, rest) = (Some(to.route(head, self.feeder, Some(self.link.1))), after);
                continue;
            };
            let taken = to.offer(block, &rest[..rest.len().min(block.left())]);
            if taken == 0 {
                break;
            }
            rest = &rest[taken..];
            self.block.take_if(|block| block.left() == 0);
        }
        self.owed += stream.len() - rest.len();
        rest
    }
}
