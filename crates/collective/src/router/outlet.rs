//! The sending end of one link, in one stage.

use std::mem;

use super::{
    Fault,
    transit::{Feeder, Transit},
    wire::{BlockHead, FrameHead},
};
use crate::{
    topology::{Stage, frame_bytes},
    view::Rank,
};

/// Packs blocks into a frame. That needs no credit, so one frame can be filled while the one before
/// it has all of the window.
#[derive(Debug)]
pub(super) struct Outlet {
    pub link: (Rank, Stage),
    /// Feeders that found no room. They are woken when the frame goes, or when `holder` finishes
    /// its block.
    pub waiting: Vec<Feeder>,
    state: State,
    window: usize,
    credit: usize,
    /// How much room to make for the first frame, which in a small exchange is the only one.
    expected_bytes: usize,
    /// Empty, or room for a head and then data.
    frame: Vec<u8>,
    /// The feeder whose block is partly sent. No other may use the link until that block ends.
    holder: Option<Feeder>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The frame waits for more blocks.
    Filling,
    /// It goes as soon as there is credit for it.
    Due,
    /// So does the last, even if it is empty.
    Ending,
    Ended,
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
        Self {
            link,
            waiting: Vec::new(),
            state: State::Filling,
            window,
            credit: window,
            expected_bytes,
            frame: Vec::new(),
            holder: None,
        }
    }

    /// Takes what it can of the next `bytes` of a block, and says how much that was.
    pub fn offer(&mut self, block: &Transit, bytes: &[u8]) -> usize {
        if self.holder.is_some_and(|holder| holder != block.feeder) {
            return 0;
        }
        let size = BlockHead::BYTES + block.head.bytes;
        if bytes.len() == block.head.bytes && size <= frame_bytes(self.window) {
            let fits = size <= self.room();
            if fits {
                self.push(&block.head.encode(), bytes);
            }
            // The next block is probably as large, so send the frame now if that would not fit.
            if size > self.room() {
                self.state = State::Due;
            }
            return if fits { bytes.len() } else { 0 };
        }

        // This block holds links further along its route, so no piece of it waits for more.
        self.state = State::Due;
        let head = if block.moved == 0 { &block.head.encode()[..] } else { &[] };
        let taken = bytes.len().min(self.room().saturating_sub(head.len()));
        if taken > 0 {
            self.push(head, &bytes[..taken]);
            self.holder = (block.moved + taken < block.head.bytes).then_some(block.feeder);
        }
        taken
    }

    pub fn handle_credit(&mut self, bytes: usize) -> Result<(), Fault> {
        if bytes > self.window - self.credit {
            return Err("credit for bytes that it never got");
        }
        self.credit += bytes;
        Ok(())
    }

    /// Makes the present frame the last.
    pub fn end(&mut self) {
        self.state = State::Ending;
    }

    pub fn has_ended(&self) -> bool {
        self.state == State::Ended
    }

    /// Whether its frame should go, and has the credit.
    pub fn is_ready(&self) -> bool {
        matches!(self.state, State::Due | State::Ending) && self.queued_bytes() <= self.credit
    }

    pub fn take_frame(&mut self) -> Option<ReadyFrame> {
        if !self.is_ready() {
            return None;
        }
        let last = self.state == State::Ending;
        self.state = if last { State::Ended } else { State::Filling };
        self.credit -= self.queued_bytes();
        let mut frame = mem::take(&mut self.frame);
        frame.resize(frame.len().max(FrameHead::BYTES), 0);
        Some(ReadyFrame { link: self.link, frame, last })
    }

    pub fn queued_bytes(&self) -> usize {
        self.frame.len().saturating_sub(FrameHead::BYTES)
    }

    fn room(&self) -> usize {
        frame_bytes(self.window) - self.queued_bytes()
    }

    fn push(&mut self, head: &[u8], bytes: &[u8]) {
        let needed = self.queued_bytes() + head.len() + bytes.len();
        if FrameHead::BYTES + needed > self.frame.capacity() {
            let most = frame_bytes(self.window);
            let size =
                if needed <= self.expected_bytes { self.expected_bytes.min(most) } else { most };
            self.frame.reserve_exact(FrameHead::BYTES + size - self.frame.len());
            self.frame.resize(self.frame.len().max(FrameHead::BYTES), 0);
        }
        self.frame.extend_from_slice(head);
        self.frame.extend_from_slice(bytes);
    }
}
