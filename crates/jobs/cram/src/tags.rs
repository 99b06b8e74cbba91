//! A record's optional fields, as BAM lays them out.

use anyhow::{Context, Result, bail};

const MALFORMED: &str = "it is corrupt";

/// One optional field.
pub struct Tag<'a> {
    /// The two letters of its name, and that of its type.
    pub key: [u8; 3],
    /// A text ends with a zero.
    pub value: &'a [u8],
}

impl<'a> Tag<'a> {
    /// Takes the one that `bytes` start with, if they have another.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Result<Option<Self>> {
        let Some((&key, mut rest)) = bytes.split_first_chunk::<3>() else { return Ok(None) };
        let size = match key[2] {
            b'Z' | b'H' => 1 + memchr::memchr(0, rest).context(MALFORMED)?,
            b'B' => {
                let &[kind, count @ ..] = rest.first_chunk::<5>().context(MALFORMED)?;
                5 + fixed_size(kind)? * u32::from_le_bytes(count) as usize
            }
            kind => fixed_size(kind)?,
        };
        let value = rest.split_off(..size).context(MALFORMED)?;
        *bytes = rest;
        Ok(Some(Self { key, value }))
    }
}

/// That of every value of a `kind`.
pub fn fixed_size(kind: u8) -> Result<usize> {
    Ok(match kind {
        b'A' | b'c' | b'C' => 1,
        b's' | b'S' => 2,
        b'i' | b'I' | b'f' => 4,
        b'd' => 8,
        _ => bail!(MALFORMED),
    })
}
