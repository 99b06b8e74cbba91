//! A read's name, as tokens. Sequencers make names of capitals, and of numbers after colons.

use anyhow::{Result, ensure};

use super::DAMAGED;
use crate::bits::{Reader, Writer};

/// The kinds of token.
const COLON_AND_DIGITS: u32 = 0;
const DIGITS: u32 = 1;
const COMMON: u32 = 2;
const OTHER: u32 = 3;

/// The letters that take five bits. The last ends a name.
const COMMON_LETTERS: &[u8; 32] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZ:_.-/\0";

/// The bits that 1 to 8 digits take.
const WIDTHS: [u32; 8] = [4, 7, 10, 14, 17, 20, 24, 27];

pub fn write(mut name: &[u8], out: &mut Writer) {
    while let [first, ..] = *name {
        let colons = usize::from(first == b':');
        let digits = name[colons..].iter().take(WIDTHS.len()).take_while(|it| it.is_ascii_digit());
        let (count, number) = digits
            .fold((0, 0), |(count, sum), digit| (count + 1, 10 * sum + u32::from(digit - b'0')));
        if count > 0 {
            out.fixed(if colons > 0 { COLON_AND_DIGITS } else { DIGITS }, 2);
            out.fixed(count as u32 - 1, 3);
            out.fixed(number, WIDTHS[count - 1]);
            name = &name[colons + count..];
        } else {
            write_letter(first, out);
            name = &name[1..];
        }
    }
    write_letter(0, out);
}

/// Fills `name`, and ends it with a zero.
pub fn read(bits: &mut Reader, name: &mut Vec<u8>) -> Result<()> {
    name.clear();
    while name.last() != Some(&0) {
        match bits.fixed(2)? {
            COMMON => name.push(COMMON_LETTERS[bits.fixed(5)? as usize]),
            OTHER => name.push(bits.fixed(8)? as u8),
            kind => {
                name.extend((kind == COLON_AND_DIGITS).then_some(b':'));
                let count = bits.fixed(3)? as usize + 1;
                let number = bits.fixed(WIDTHS[count - 1])?;
                ensure!(number < 10u32.pow(count as u32), DAMAGED);
                // A copy of a fixed size is quicker, though some of it is dropped again.
                let spare = WIDTHS.len() - count;
                name.extend_from_slice(&(eight_digits(number) >> (8 * spare)).to_le_bytes());
                name.truncate(name.len() - spare);
            }
        }
    }
    Ok(())
}

/// As letters, with the first in the lowest byte. It halves all parts of the number at once, thrice.
fn eight_digits(number: u32) -> u64 {
    let fours = u64::from(number / 10_000) | u64::from(number % 10_000) << 32;
    let hundreds = (fours * 10_486) >> 20 & 0x7f_0000_007f;
    let twos = hundreds | (fours - 100 * hundreds) << 16;
    let tens = (twos * 103) >> 10 & 0x000f_000f_000f_000f;
    tens | (twos - 10 * tens) << 8 | u64::from_le_bytes([b'0'; 8])
}

fn write_letter(letter: u8, out: &mut Writer) {
    let index = match letter {
        b'A'..=b'Z' => Some(usize::from(letter - b'A')),
        _ => COMMON_LETTERS.iter().rposition(|&common| common == letter),
    };
    match index {
        Some(index) => out.fixed((index as u32) << 2 | COMMON, 7),
        None => out.fixed(u32::from(letter) << 2 | OTHER, 10),
    }
}
