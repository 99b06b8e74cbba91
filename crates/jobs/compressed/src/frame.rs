//! The memory for a zstd frame's window, which its writer chooses.

use std::{any::Any, ops::RangeInclusive, sync::Arc};

use anyhow::{Context, Result};

/// Is asked for the bytes of a window: at least those that it is about to fill, and at most all. It may wait, or
/// refuse. It also gets the loan so far, which may be an earlier lender's.
pub type Lender = Arc<dyn Fn(RangeInclusive<u64>, Option<Loan>) -> Result<Loan> + Send + Sync>;

/// The decoder keeps it for as long as it needs the memory.
type Loan = Arc<dyn Any + Send + Sync>;

/// The most that a frame's header has.
pub const HEADER_BYTES: usize = 18;

/// A window takes memory only as text fills it, so a frame of no more text needs no loan.
const FREE_BYTES: u64 = 256 << 10;

/// One decoder's window.
#[derive(Default)]
pub struct Window {
    /// Without one it takes whatever a frame asks for.
    pub lender: Option<Lender>,
    /// The size of the current frame's.
    bytes: u64,
    borrowed: u64,
    loan: Option<Loan>,
}

impl Window {
    /// Takes the start of a frame. The decoder reports one that is malformed.
    pub fn begin_frame(&mut self, header: &[u8]) {
        const SINGLE_SEGMENT: u8 = 1 << 5;
        let window = match *header {
            [0x28, 0xb5, 0x2f, 0xfd, flags, size, ..] if flags & SINGLE_SEGMENT == 0 => {
                (8 + u64::from(size & 7)) << (7 + (size >> 3))
            }
            _ => u64::MAX,
        };
        let text = zstd::zstd_safe::get_frame_content_size(header).ok().flatten();
        self.bytes = window.min(text.unwrap_or(u64::MAX));
    }

    /// Borrows what it needs to go on with a frame that has given so much `text`.
    pub fn cover(&mut self, text: u64) -> Result<()> {
        let filled = self.bytes.min(text.next_multiple_of(FREE_BYTES));
        if let Some(lend) = &self.lender
            && text > FREE_BYTES
            && filled > self.borrowed
        {
            let mib = self.bytes.div_ceil(1 << 20);
            let why = || format!("its zstd window has {mib} MiB, as from --long or --ultra");
            (self.loan, self.borrowed) =
                (Some(lend(filled..=self.bytes, self.loan.clone()).with_context(why)?), filled);
        }
        Ok(())
    }
}
