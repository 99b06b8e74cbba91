//! Seeded mutation fuzzing of all that is read from a peer or a file, and of what is then done with it.
//!
//! The cases are the same in every run. `LOGSTEP_FUZZ=100` runs a hundred times as many.
#![expect(clippy::unwrap_used)]

mod mutation;
mod protocol;
mod runs;

use logstep_net::frame::{self, Decoded};
use mutation::{fuzz, mutate};

#[test]
fn a_garbled_stream_yields_no_frame_that_was_not_sent() {
    let payloads: [&[u8]; 4] = [b"", b"a", &[0; 40], &[0xff; 300]];
    let stream = payloads.map(|payload| [&frame::header(payload), payload].concat()).concat();
    fuzz(100_000, |rng| {
        let garbled = mutate(&stream, rng);
        let mut rest = &garbled[..];
        while let Ok(decoded) = frame::decode(rest, 300) {
            match decoded {
                Decoded::Frame(payload) => {
                    assert!(payloads.contains(&payload));
                    rest = &rest[frame::HEADER_BYTES + payload.len()..];
                }
                Decoded::Needs(bytes) => {
                    return assert!((rest.len() + 1..=frame::HEADER_BYTES + 300).contains(&bytes));
                }
            }
        }
    });
}
