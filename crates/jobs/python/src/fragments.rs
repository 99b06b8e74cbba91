//! Large values, as several pairs that each travel in memory.
//!
//! The engine would send a pair of over 64 KiB through shared storage. A task's values for one key stay together and
//! in order, so a heading before the fragments is enough: a zero, with which no whole value starts, and the size.

use anyhow::Result;
use logstep_api::Emit;

/// The largest pair that the engine keeps in memory.
const PAIR_BYTES: usize = 64 << 10;

/// Each fragment repeats its key, so a value with a longer one stays whole.
const KEY_BYTES: usize = 4 << 10;

const MARK: u8 = 0;

pub fn emit(key: &[u8], value: &[u8], out: &mut dyn Emit) -> Result<()> {
    if key.len() + value.len() <= PAIR_BYTES || key.len() > KEY_BYTES {
        return out.emit(key, value);
    }
    let [a, b, c, d] = u32::try_from(value.len())?.to_le_bytes();
    out.emit(key, &[MARK, a, b, c, d])?;
    value.chunks(PAIR_BYTES - key.len()).try_for_each(|fragment| out.emit(key, fragment))
}

/// The size of the value whose fragments follow, if this is their heading.
pub fn announced_by(value: &[u8]) -> Option<usize> {
    let &[MARK, a, b, c, d] = value else { return None };
    Some(u32::from_le_bytes([a, b, c, d]) as usize)
}
