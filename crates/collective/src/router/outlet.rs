//! The sending end of one link, in one stage.

use std::{collections::VecDeque, mem};

use super::{
    Fault,
    transit::{Feeder, Transit},
    wire::{BlockHead, FrameHead},
};
use crate::{
    topology::{Stage, frame_bytes},
    view::Rank,
};

/// Packs blocks into frames. It takes only bytes that it has credit for, so a frame can always be
/// sent as soon as it is closed.
#[derive(Debug)]
pub(super) struct Outlet {
    pub link: (Rank, Stage),
    /// Feeders that found no room. They are woken when credit comes, or when `holder` finishes its
    /// block.
    pub waiting: Vec<Feeder>,
    pub ended: bool,
    window: usize,
    credit: usize,
    /// How much room to make for the first frame, which in a small exchange is the only one.
    expected_bytes: usize,
    /// Empty, or room for a head and then data.
    frame: Vec<u8>,
    /// The frame has a piece of a block, which holds links further along its route.
    pub is_urgent: bool,
    /// The feeder whose block is partly sent. No other may use the link until that block ends.
    holder: Option<Feeder>,
}

/// A frame that lacks only its head.
#[derive(Debug)]
pub(super) struct ReadyFrame {
    pub link: (Rank, Stage),
    pub frame: Vec<u8>,
    pub last: bool,
}

impl Outlet {
    pub fn new(link: (Rank, Stage), window: usize, expected_bytes: usize) -> Self {
        let (waiting, frame) = (Vec::new(), Vec::new());
        Self {
            link,
            waiting,
            ended: false,
            window,
            credit: window,
            expected_bytes,
            frame,
            is_urgent: false,
            holder: None,
        }
    }

    /// Takes what it can of the next `bytes` of a block, and says how much that was.
    pub fn offer(
        &mut self,
        block: &Transit,
        bytes: &[u8],
        out: &mut VecDeque<ReadyFrame>,
    ) -> usize {
        if self.holder.is_some_and(|holder| holder != block.feeder) {
            return 0;
        }
        let size = BlockHead::BYTES + block.head.bytes;
        let is_small = size <= self.room().max(self.window / 2);
        if bytes.len() == block.head.bytes && is_small {
            if size > self.room() {
                self.close_frame(out);
            }
            if size > self.credit {
                return 0;
            }
            self.push(&block.head.encode(), bytes);
            // The next block is probably as large and would not fit, so send the frame now.
            if size > self.room() && size <= self.window / 2 {
                self.close_frame(out);
            }
            return bytes.len();
        }

        let head = if block.moved == 0 { &block.head.encode()[..] } else { &[] };
        if head.len() >= self.room() {
            self.close_frame(out);
        }
        let taken = bytes.len().min(self.room().saturating_sub(head.len()));
        if taken > 0 {
            self.push(head, &bytes[..taken]);
            self.holder = (block.moved + taken < block.head.bytes).then_some(block.feeder);
            self.is_urgent = true;
        }
        taken
    }

    pub fn handle_credit(&mut self, bytes: usize) -> Result<(), Fault> {
        if bytes > self.window - self.credit - self.queued_bytes() {
            return Err("credit for bytes that it never got");
        }
        self.credit += bytes;
        Ok(())
    }

    /// Sends the last frame, even if it is empty.
    pub fn end(&mut self, out: &mut VecDeque<ReadyFrame>) {
        let mut frame = mem::take(&mut self.frame);
        frame.resize(frame.len().max(FrameHead::BYTES), 0);
        out.push_back(ReadyFrame { link: self.link, frame, last: true });
        self.ended = true;
    }

    pub fn queued_bytes(&self) -> usize {
        self.frame.len().saturating_sub(FrameHead::BYTES)
    }

    fn frame_bytes(&self) -> usize {
        frame_bytes(self.window)
    }

    fn room(&self) -> usize {
        self.credit.min(self.frame_bytes() - self.queued_bytes())
    }

    fn push(&mut self, head: &[u8], bytes: &[u8]) {
        let added = head.len() + bytes.len();
        let needed = self.queued_bytes() + added;
        if FrameHead::BYTES + needed > self.frame.capacity() {
            let most = self.frame_bytes();
            let size =
                if needed <= self.expected_bytes { self.expected_bytes.min(most) } else { most };
            self.frame.reserve_exact(FrameHead::BYTES + size - self.frame.len());
            self.frame.resize(self.frame.len().max(FrameHead::BYTES), 0);
        }
        self.frame.extend_from_slice(head);
        self.frame.extend_from_slice(bytes);
        self.credit -= added;
    }

    pub fn close_frame(&mut self, out: &mut VecDeque<ReadyFrame>) {
        self.is_urgent = false;
        if !self.frame.is_empty() {
            out.push_back(ReadyFrame {
                link: self.link,
                frame: mem::take(&mut self.frame),
                last: false,
            });
        }
    }
}
