//! Seeded mutation fuzzing of all that is read from a peer or a file, and of what is then done with it.
//!
//! The cases are the same in every run. `LOGSTEP_FUZZ=100` runs a hundred times as many.
#![expect(clippy::unwrap_used)]

mod mutation;
mod protocol;
mod runs;

use logstep_net::frame::{self, Cipher, Decoded};
use mutation::{fuzz, mutate};

#[test]
fn a_garbled_stream_yields_no_frame_that_was_not_sent() {
    let payloads: [&[u8]; 4] = [b"", b"a", &[0; 40], &[0xff; 300]];
    let mut sender = Cipher::new(&[7; 32]);
    let sealed = |mut payload: Vec<u8>| [&sender.seal(&mut payload)[..], &payload].concat();
    let stream = payloads.map(<[u8]>::to_vec).map(sealed).concat();
    fuzz(100_000, |rng| {
        let (mut garbled, mut receiver) = (mutate(&stream, rng), Cipher::new(&[7; 32]));
        let mut rest = &mut garbled[..];
        while let Ok(decoded) = receiver.open(rest, 300) {
            match decoded {
                Decoded::Frame(payload) => {
                    assert!(payloads.contains(&payload));
                    let taken = frame::HEADER_BYTES + payload.len();
                    rest = &mut rest[taken..];
                }
                Decoded::Needs(bytes) => {
                    return assert!((rest.len() + 1..=frame::HEADER_BYTES + 300).contains(&bytes));
                }
            }
        }
    });
}
