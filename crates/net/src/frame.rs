//! Frames on a byte stream: a length, a checksum and the payload.
//!
//! TCP's own checksum misses about one damaged segment in 65,536, and a campaign moves petabytes.

/// The bytes that precede each payload.
pub const HEADER_BYTES: usize = 8;

/// Why the bytes of a stream are no frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// Found from the header alone, before any memory is set aside for the payload.
    #[error("a frame of {bytes} bytes is over the limit of {limit}")]
    Oversized {
        /// The length that was claimed.
        bytes: usize,
        /// The most that the link allows.
        limit: usize,
    },
    /// The payload does not match its checksum.
    #[error("a frame was damaged on its way")]
    Damaged,
}

/// What the start of a stream holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decoded<'a> {
    /// A whole frame, which took up [`HEADER_BYTES`] more than this payload.
    Frame(&'a [u8]),
    /// Nothing more can be said until the stream is this many bytes long.
    Needs(usize),
}

/// The header for a payload of under 4 GiB.
pub fn header(payload: &[u8]) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    // From the usual start, a stretch of zeros or of ones would pass for frames.
    let mut checksum = crc32fast::Hasher::new_with_initial(u32::from_le_bytes(*b"step"));
    checksum.update(payload);
    header[4..].copy_from_slice(&checksum.finalize().to_le_bytes());
    header
}

/// Reads the first frame of `stream`, whose payload may be up to `limit` bytes long.
pub fn decode(stream: &[u8], limit: usize) -> Result<Decoded<'_>, FrameError> {
    let Some((found, rest)) = stream.split_first_chunk::<HEADER_BYTES>() else {
        return Ok(Decoded::Needs(HEADER_BYTES));
    };
    let bytes = u32::from_le_bytes([found[0], found[1], found[2], found[3]]) as usize;
    if bytes > limit {
        return Err(FrameError::Oversized { bytes, limit });
    }
    match rest.get(..bytes) {
        None => Ok(Decoded::Needs(HEADER_BYTES + bytes)),
        Some(payload) if header(payload) == *found => Ok(Decoded::Frame(payload)),
        Some(_) => Err(FrameError::Damaged),
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    #[test]
    fn a_blank_stretch_is_no_frame() {
        assert_eq!(decode(&[0; 8], 200), Err(FrameError::Damaged));
    }

    proptest! {
        #[test]
        fn a_frame_is_read_only_when_whole(payload in vec(any::<u8>(), 0..200), cut: Index) {
            let stream = [&header(&payload)[..], &payload].concat();
            prop_assert_eq!(decode(&stream, 200), Ok(Decoded::Frame(&payload)));
            let part = &stream[..cut.index(stream.len())];
            prop_assert!(matches!(decode(part, 200), Ok(Decoded::Needs(n)) if n > part.len()));
        }

        #[test]
        fn no_flipped_bit_passes(payload in vec(any::<u8>(), 0..200), at: Index, bit in 0..8) {
            let mut stream = [&header(&payload)[..], &payload].concat();
            *at.get_mut(&mut stream) ^= 1u8 << bit;
            prop_assert!(!matches!(decode(&stream, 200), Ok(Decoded::Frame(_))));
        }
    }
}
