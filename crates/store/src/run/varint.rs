//! Numbers in seven-bit groups, low group first.

#[inline]
pub fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Reads a number and moves past it. Gives nothing if the bytes end first or run on too long.
#[inline]
pub fn get(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// As [`put`], for numbers whose length is too hard to guess for a branch. Most have up to three groups.
#[inline]
pub fn put_varied(out: &mut Vec<u8>, number: u64) {
    if number >= 1 << 21 {
        return put(out, number);
    }
    let groups = (number & 0x7f | number << 1 & 0x7f00 | number << 2 & 0x7f_0000) as u32;
    let more = (groups | 1).ilog2() / 8;
    let end = out.len() + 1 + more as usize;
    out.extend_from_slice(&(groups | 0x8080 >> (16 - 8 * more)).to_le_bytes());
    out.truncate(end);
}

/// As [`get`], for such numbers.
#[inline]
pub fn get_varied(bytes: &mut &[u8]) -> Option<u64> {
    let word = bytes.first_chunk().map_or(u32::MAX, |&four| u32::from_le_bytes(four));
    let ends = !word & 0x80_8080;
    if ends == 0 {
        return get(bytes);
    }
    *bytes = bytes.get(ends.trailing_zeros() as usize / 8 + 1..)?;
    let groups = word & (ends ^ (ends - 1));
    Some((groups & 0x7f | groups >> 1 & 0x3f80 | groups >> 2 & 0x1f_c000).into())
}
