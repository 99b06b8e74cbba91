//! Counts the memory that a file asks for, before it is allocated.

use std::any::Any;

use anyhow::{Result, ensure};

/// How much memory a [`Reader`](super::Reader) may hold for a header, a BAM record or a CRAM slice.
#[derive(Clone, Copy)]
pub struct Limits<'a> {
    /// What every reader may hold at once.
    pub usual_bytes: usize,
    /// What one may hold in its turn. A file that needs more is refused.
    pub most_bytes: usize,
    /// Waits for a turn, which lasts until the result is dropped.
    pub take_turn: &'a dyn Fn() -> Box<dyn Any>,
}

/// What has been drawn. It must outlive the memory, since it holds the turn.
pub struct Allowance<'a> {
    limits: Limits<'a>,
    drawn: usize,
    turn: Option<Box<dyn Any>>,
}

impl Limits<'_> {
    /// Checks what is kept from one call of the reader to the next, when it holds no turn.
    pub(super) fn keep(&self, bytes: usize) -> Result<()> {
        check("its header", bytes, self.usual_bytes)
    }
}

impl<'a> Allowance<'a> {
    pub fn new(limits: Limits<'a>) -> Self {
        Self { limits, drawn: 0, turn: None }
    }

    pub fn draw(&mut self, bytes: usize) -> Result<()> {
        self.drawn = self.drawn.saturating_add(bytes);
        check("one piece of it", self.drawn, self.limits.most_bytes)?;
        if self.drawn > self.limits.usual_bytes {
            self.turn.get_or_insert_with(self.limits.take_turn);
        }
        Ok(())
    }

    pub fn zeros(&mut self, bytes: usize) -> Result<Vec<u8>> {
        self.draw(bytes)?;
        Ok(vec![0; bytes])
    }

    /// Gives back what `work` has drawn. It must have freed that.
    pub fn briefly<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let before = self.drawn;
        let result = work(self);
        self.drawn = before;
        result
    }
}

fn check(what: &str, bytes: usize, limit: usize) -> Result<()> {
    ensure!(
        bytes <= limit,
        "{what} takes at least {} MiB to decode, and --memory leaves {} MiB for that. Unless it is \
         corrupt, raise --memory",
        bytes.div_ceil(1 << 20),
        limit >> 20
    );
    Ok(())
}
