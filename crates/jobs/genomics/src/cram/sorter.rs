//! Sorts a region's values of one order by their bytes.
//!
//! The engine gives them in the order of the tasks, which follows the lanes' paths. A file must not.

use std::ops::Range;

use anyhow::Result;
use logstep_api::Values;

/// More than this is sorted in several lots. Ranks spread the reads of one start over 32 orders or more,
/// so it takes over 100,000 of them.
const MOST_BYTES: usize = 1 << 20;

/// Up to so many bytes of values that have been given stay in the buffer.
const KEPT_BYTES: usize = 2 << 10;

/// Reads a region's values one lot ahead.
#[derive(Default)]
pub struct Sorter {
    bytes: Vec<u8>,
    order: u64,
    /// The places of the lot's values that are yet to be given, last first.
    lot: Vec<Range<usize>>,
    /// The order and the place of the value that ended the lot.
    ahead: Option<(u64, Range<usize>)>,
}

impl Sorter {
    /// The order of the next value.
    #[inline(always)]
    pub fn peek(&mut self, values: &mut Values) -> Result<Option<u64>> {
        if self.lot.is_empty() {
            self.read_lot(values)?;
        }
        Ok(self.lot.last().map(|_| self.order))
    }

    /// The order and the bytes of the value that was [peeked](Self::peek) at.
    #[inline(always)]
    pub fn pop(&mut self) -> Option<(u64, &[u8])> {
        self.lot.pop().map(|place| (self.order, &self.bytes[place]))
    }

    fn read_lot(&mut self, values: &mut Values) -> Result<()> {
        let mut first = self.bytes.len();
        if let Some((order, place)) = self.ahead.take() {
            // Few lots have more than one value, so the bytes are moved only now and then.
            let dropped = if place.start < KEPT_BYTES { 0 } else { place.start };
            self.bytes.drain(..dropped);
            first = place.start - dropped;
            self.lot.push(first..place.end - dropped);
            self.order = order;
        }
        while let Some(pair) = values.next_pair()? {
            let place = self.bytes.len()..self.bytes.len() + pair.value.len();
            self.bytes.extend_from_slice(pair.value);
            if !self.lot.is_empty()
                && (pair.order != self.order || place.start - first > MOST_BYTES)
            {
                self.ahead = Some((pair.order, place));
                break;
            }
            self.lot.push(place);
            self.order = pair.order;
        }
        self.lot.sort_unstable_by(|a, b| self.bytes[b.clone()].cmp(&self.bytes[a.clone()]));
        Ok(())
    }
}
