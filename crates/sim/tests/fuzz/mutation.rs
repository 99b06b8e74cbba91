//! Garbling sound bytes a little, which gets far deeper than noise does.

use std::panic::{AssertUnwindSafe, catch_unwind};

use fastrand::Rng;
use logstep_api::parallel;
use serde::{Serialize, de::DeserializeOwned};

/// Runs some cases, and fails with the lowest that panicked.
pub fn fuzz(cases: u64, case: impl Fn(&mut Rng) + Sync) {
    let times = std::env::var("LOGSTEP_FUZZ").map_or(1, |times| times.parse::<u64>().unwrap());
    let seeds: Vec<_> = (0..cases * times).collect();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let failed = parallel::map_on(cores, &seeds, |&seed| {
        catch_unwind(AssertUnwindSafe(|| case(&mut Rng::with_seed(seed)))).err().map(|_| seed)
    });
    let failed: Vec<_> = failed.into_iter().flatten().collect();
    assert!(failed.is_empty(), "{} cases failed, first {:?}", failed.len(), failed.iter().min());
}

pub fn mutate(sound: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    for _ in 0..rng.u8(1..4) {
        let Some(at) = rng.choice(0..bytes.len()) else { break };
        let stretch = at..bytes.len().min(at + rng.usize(1..30));
        match rng.u8(..12) {
            0 | 1 => bytes[at] ^= 1 << rng.u8(..8),
            2 | 3 => bytes[at] = rng.u8(..4),
            4 => bytes[at] = rng.u8(..),
            5 => bytes.truncate(at),
            6 => drop(bytes.drain(stretch)),
            7 => drop(bytes.splice(at..at, bytes[stretch].to_vec())),
            // Another number in the place of one, which leaves the rest readable.
            _ => {
                let edge = u64::MAX >> [0, 0, 1, 32, rng.u32(..64)][rng.usize(..5)];
                let number = postcard::to_stdvec(&edge.saturating_sub(rng.u64(..2))).unwrap();
                let last = bytes[at..].iter().position(|&byte| byte < 0x80).unwrap_or(0);
                bytes.splice(at..=at + last, number);
            }
        }
    }
    bytes
}

/// The first of some mutations that can still be decoded.
pub fn garble<T: Serialize + DeserializeOwned + Clone>(sound: &T, rng: &mut Rng) -> T {
    let bytes = postcard::to_stdvec(sound).unwrap();
    let garbled = (0..20).find_map(|_| postcard::from_bytes(&mutate(&bytes, rng)).ok());
    garbled.unwrap_or_else(|| sound.clone())
}
