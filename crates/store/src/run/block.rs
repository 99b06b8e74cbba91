//! Blocks: the unit in which runs are checked, read and sent.
//!
//! A block is a row of sorted records, each coded against the one before. The first is coded
//! against an empty key and zeros, so that every block can be read alone. A record is:
//!
//! | Field | When | Content |
//! | --- | --- | --- |
//! | tag | always | Four flags, and the value's length as a *nibble* |
//! | key | [`NEW_KEY`] | Two nibbles: the bytes shared with the key before, and the others. Then those others |
//! | order | [`NEW_ORDER`] | What it adds to the order before, or to 0 after a new key |
//! | unit | [`NEW_UNIT`] | The signed difference from the unit before |
//! | sequence | [`SURPRISE`] | The signed difference of its high half, whether the pair is large, and whether its low half follows |
//! | value | always | Its bytes |
//!
//! A nibble holds a number up to 14. If it is 15, the rest of the number follows as a varint.
//!
//! The high half of a sequence number is expected to stay the same. The low half is expected to
//! count the records that tie in everything else, which is how a [`Sorter`](super::Sorter) numbers
//! them. So a sequence number usually takes no room.

use std::{hint::select_unpredictable, mem, ops::Range};

use super::{Record, keys::shared_len, large::MAX_INLINE_BYTES, record::Prefix, varint};

/// A block is closed before it grows past this, unless its first record alone does.
pub const BLOCK_BYTES: usize = 64 << 10;

/// No block is larger.
pub const MAX_BLOCK_BYTES: usize = MAX_INLINE_BYTES + 1024;

/// The most that a record takes beyond its key and its value.
pub(super) const MAX_FRAMING_BYTES: usize = 48;

/// Only keys up to this length share bytes with each other. A reader has to piece such a key
/// together, and a merge may have thousands of readers. Longer keys are read where they lie.
const SHORT_KEY_BYTES: usize = 32;

const NEW_KEY: u8 = 1 << 4;
const NEW_ORDER: u8 = 1 << 5;
const NEW_UNIT: u8 = 1 << 6;
const SURPRISE: u8 = 1 << 7;

const FULL_NIBBLE: usize = 15;

/// Codes records, which must come in order, into one block after another.
pub struct BlockPacker {
    limit: usize,
    block: Vec<u8>,
    key: Vec<u8>,
    prefix: Prefix,
    place: Place,
}

/// Decodes the records of one block. It holds the current one, as places in that block.
#[derive(Default)]
pub(super) struct BlockDecoder {
    pub place: Place,
    large: bool,
    value: Range<u32>,
    key_len: u32,
    /// Where the key starts in the block, if it is not a short one.
    key_start: u32,
    short_key: [u8; SHORT_KEY_BYTES],
}

/// What orders the records of one key, short of their values.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub order: u64,
    pub unit: u64,
    sequence: u64,
}

/// What a record does not share with the one before.
#[derive(Clone, Copy)]
pub(super) struct Changes(u8);

impl BlockPacker {
    /// For blocks of at most `limit` bytes, unless a single record is larger.
    pub fn new(limit: usize) -> Self {
        let (block, key, prefix, place) = Default::default();
        Self { limit, block, key, prefix, place }
    }

    /// Whether the block must be taken and cleared before `record` is added.
    #[inline]
    pub fn is_too_full_for(&self, record: &Record) -> bool {
        let most = record.key.len() + record.value.len() + MAX_FRAMING_BYTES;
        self.block.len() + most > self.limit && !self.block.is_empty()
    }

    /// Adds a record to the block, and says how many bytes it took.
    #[inline(always)]
    pub fn push(&mut self, record: &Record) -> usize {
        let Record { key, order, unit, sequence, large, value } = *record;
        let (start, before) = (self.block.len(), self.place);
        self.block.push(0);
        let mut tag = put_nibble(&mut self.block, value.len());
        let mut least_order = before.order;
        let prefix = Prefix::of(key);
        if prefix != mem::replace(&mut self.prefix, prefix)
            || !prefix.is_whole_key() && key != self.key
        {
            (tag, least_order) = (tag | NEW_KEY, 0);
            self.put_key(key);
        }
        if order != least_order {
            tag |= NEW_ORDER;
            varint::put_varied(&mut self.block, order.wrapping_sub(least_order));
        }
        if unit != before.unit {
            tag |= NEW_UNIT;
            varint::put(&mut self.block, zigzag(unit.wrapping_sub(before.unit) as i64));
        }
        let high_step = (sequence >> 32) as i64 - (before.sequence >> 32) as i64;
        let has_odd_low = sequence as u32 != before.expected_low(tag, high_step);
        if high_step != 0 || has_odd_low || large {
            tag |= SURPRISE;
            let flags = u64::from(large) << 1 | u64::from(has_odd_low);
            varint::put(&mut self.block, zigzag(high_step) << 2 | flags);
            if has_odd_low {
                varint::put(&mut self.block, u64::from(sequence as u32));
            }
        }
        self.block[start] = tag;
        self.block.extend_from_slice(value);
        self.place = Place { order, unit, sequence };
        self.block.len() - start
    }

    /// The block so far.
    #[inline]
    pub fn block(&self) -> &[u8] {
        &self.block
    }

    /// The key of the block's last record.
    pub(super) fn last_key(&self) -> &[u8] {
        &self.key
    }

    /// Starts the next block.
    pub fn clear(&mut self) {
        self.block.clear();
        self.key.clear();
        (self.prefix, self.place) = Default::default();
    }

    #[inline]
    fn put_key(&mut self, key: &[u8]) {
        let are_short = key.len().max(self.key.len()) <= SHORT_KEY_BYTES;
        let shared = if are_short { shared_len(&self.key, key) } else { 0 };
        let start = self.block.len();
        self.block.push(0);
        let high = put_nibble(&mut self.block, shared);
        self.block[start] = high << 4 | put_nibble(&mut self.block, key.len() - shared);
        self.block.extend_from_slice(&key[shared..]);
        key.clone_into(&mut self.key);
    }
}

impl BlockDecoder {
    /// Where the next record starts.
    #[inline]
    pub fn end(&self) -> usize {
        self.value.end as usize
    }

    /// Moves to the block's next record. Gives nothing if that is malformed or missing.
    #[inline]
    pub fn advance(&mut self, block: &[u8]) -> Option<Changes> {
        let mut rest = block.get(self.end()..)?;
        let (tag, before) = (*rest.split_off_first()?, self.place);
        let value_len = get_nibble(tag & 15, &mut rest)?;
        if tag & NEW_KEY != 0 {
            let (shared, fresh) = get_key(&mut rest)?;
            let key_len = shared.checked_add(fresh.len())?;
            (self.key_len, self.place.order) = (key_len as u32, 0);
            match self.short_key.get_mut(shared..key_len) {
                Some(end) => end.copy_from_slice(fresh),
                None => self.key_start = (block.len() - rest.len()).checked_sub(key_len)? as u32,
            }
        }
        if tag & NEW_ORDER != 0 {
            self.place.order = self.place.order.wrapping_add(varint::get_varied(&mut rest)?);
        }
        if tag & NEW_UNIT != 0 {
            self.place.unit = before.unit.wrapping_add_signed(unzigzag(varint::get(&mut rest)?));
        }
        let surprise = if tag & SURPRISE != 0 { varint::get(&mut rest)? } else { 0 };
        let high_step = unzigzag(surprise >> 2);
        let low = match surprise & 1 {
            0 => before.expected_low(tag, high_step),
            _ => varint::get(&mut rest)? as u32,
        };
        let high = (before.sequence >> 32).wrapping_add_signed(high_step);
        (self.place.sequence, self.large) = (high << 32 | u64::from(low), surprise & 2 != 0);
        let start = block.len() - rest.len();
        self.value = start as u32..u32::try_from(start + rest.get(..value_len)?.len()).ok()?;
        Some(Changes(tag))
    }

    /// The current record's key. `block` must be the one that it has advanced in.
    #[inline]
    pub fn key<'a>(&'a self, block: &'a [u8]) -> &'a [u8] {
        let long = || block.get(self.key_start as usize..)?.get(..self.key_len as usize);
        self.short_key.get(..self.key_len as usize).or_else(long).unwrap_or_default()
    }

    /// The current record.
    #[inline]
    pub fn record<'a>(&'a self, block: &'a [u8]) -> Record<'a> {
        let Place { order, unit, sequence } = self.place;
        let value = &block[self.value.start as usize..self.end()];
        Record { key: self.key(block), order, unit, sequence, large: self.large, value }
    }
}

impl Changes {
    #[inline]
    pub fn has_key(self) -> bool {
        self.0 & NEW_KEY != 0
    }

    #[inline]
    pub fn has_unit(self) -> bool {
        self.0 & NEW_UNIT != 0
    }
}

impl Place {
    /// The low half of the next record's sequence number, unless that record says otherwise.
    #[inline]
    fn expected_low(self, tag: u8, high_step: i64) -> u32 {
        let is_tie = tag & (NEW_KEY | NEW_ORDER | NEW_UNIT) == 0 && high_step == 0;
        if is_tie { (self.sequence as u32).wrapping_add(1) } else { 0 }
    }
}

impl Default for Place {
    /// Just before the least record.
    fn default() -> Self {
        Self { order: 0, unit: 0, sequence: u32::MAX.into() }
    }
}

/// The key of a block's first record, or the empty key if the block is malformed.
pub(super) fn first_key(mut block: &[u8]) -> &[u8] {
    let mut read = || {
        let tag = *block.split_off_first().filter(|&tag| tag & NEW_KEY != 0)?;
        get_nibble(tag & 15, &mut block)?;
        get_key(&mut block).map(|(_, key)| key)
    };
    read().unwrap_or_default()
}

/// Reads how many bytes a key shares with the one before, and its other bytes.
#[inline]
fn get_key<'a>(bytes: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let nibbles = *bytes.split_off_first()?;
    let (shared, fresh) = (get_nibble(nibbles >> 4, bytes)?, get_nibble(nibbles & 15, bytes)?);
    Some((shared, bytes.split_off(..fresh)?))
}

/// Gives a number's nibble, and appends what that cannot hold.
#[inline]
fn put_nibble(out: &mut Vec<u8>, number: usize) -> u8 {
    // Lengths on both sides of a full nibble are common, so this does without a branch.
    varint::put(out, number.saturating_sub(FULL_NIBBLE) as u64);
    out.truncate(out.len() - usize::from(number < FULL_NIBBLE));
    number.min(FULL_NIBBLE) as u8
}

#[inline]
fn get_nibble(nibble: u8, bytes: &mut &[u8]) -> Option<usize> {
    let is_full = usize::from(nibble) == FULL_NIBBLE;
    let rest = select_unpredictable(is_full, bytes.first().map_or(0x80, |&byte| byte), 0);
    if rest >= 0x80 {
        return usize::try_from(varint::get(bytes)?).ok()?.checked_add(FULL_NIBBLE);
    }
    *bytes = bytes.get(is_full.into()..)?;
    Some(usize::from(nibble + rest))
}

/// Maps numbers near zero, of either sign, to small ones.
#[inline]
fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

#[inline]
fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}
