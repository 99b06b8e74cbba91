//! Inputs that are awkward on purpose.

use std::io::Write;

use fastrand::Rng;

/// About `bytes` bytes of lines. `line` writes each, given its number.
pub fn lines(bytes: usize, mut line: impl FnMut(u64, &mut Rng, &mut Vec<u8>)) -> Vec<u8> {
    let mut rng = Rng::with_seed(bytes as u64);
    let mut all = Vec::with_capacity(bytes + 4096);
    for number in 0.. {
        if all.len() >= bytes {
            break;
        }
        line(number, &mut rng, &mut all);
        all.push(b'\n');
    }
    all
}

/// Lines of about 100 bytes with the given keys. No two values are alike, and they are not in byte
/// order, so a pair that is lost, repeated or out of place shows.
pub fn keyed(bytes: usize, mut key: impl FnMut(u64, &mut Rng) -> String) -> Vec<u8> {
    lines(bytes, |number, rng, line| {
        let key = key(number, rng);
        write!(line, "{key}\t{:016x}{number:070}", rng.u64(..)).unwrap();
    })
}

/// Lines whose keys follow Zipf's law.
pub fn skewed(bytes: usize) -> Vec<u8> {
    keyed(bytes, |_, rng| format!("key{}", zipf(rng)))
}

/// Skewed keys of any bytes, with empty lines, empty keys, and keys with and without a tab.
pub fn arbitrary(bytes: usize) -> Vec<u8> {
    let any_byte = |rng: &mut Rng| match rng.u8(..) {
        b'\n' => b'\t',
        byte if byte % 4 == 0 => *rng.choice(b"\0\r\xff a").unwrap(),
        byte => byte,
    };
    lines(bytes, |_, rng, line| {
        let key = &mut Rng::with_seed(zipf(rng));
        line.extend((0..key.usize(..12)).map(|_| any_byte(key)));
        if rng.u8(..10) > 0 {
            line.push(b'\t');
            // A few pairs are too large to travel with the rest.
            let longest = if rng.u16(..10_000) == 0 { 200_000 } else { 80 };
            line.extend((0..rng.usize(..longest)).map(|_| any_byte(rng)));
        }
    })
}

/// A number below 100,000, where `n` comes about `1/n` as often as 1.
pub fn zipf(rng: &mut Rng) -> u64 {
    100_000f64.powf(rng.f64()) as u64
}
