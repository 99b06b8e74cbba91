//! Frames on a byte stream: a length, its check, a tag and the payload.
//!
//! Between hosts, the payload is encrypted with AES-256-GCM, and the tag authenticates it. Each
//! direction of each link has its own key, and counts its frames for a nonce. So a frame that is
//! altered, replayed, reordered or moved to another link fails to open. The length has a short tag of its
//! own, or the receiver of a wrong one would wait for ever for bytes that nobody has sent.
//!
//! Between the nodes of one host, the bytes never leave the kernel, and the tag is a checksum.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

/// The bytes that precede each payload.
pub const HEADER_BYTES: usize = 8 + size_of::<Tag>();

type Tag = [u8; 16];

/// One direction of a link. One end seals frames with it, and the other opens them in that order.
#[derive(Debug)]
pub struct Cipher {
    key: Option<LessSafeKey>,
    frames: u64,
}

/// What a nonce is for, so that none serves twice.
#[derive(Clone, Copy)]
enum Part {
    Payload,
    Length,
}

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
    /// The length or the payload does not match its tag.
    #[error("a frame was damaged or tampered with on its way")]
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

impl Cipher {
    /// For a link between hosts. The key must serve no other link or direction.
    pub fn new(key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length");
        Self { key: Some(LessSafeKey::new(key)), frames: 0 }
    }

    /// For a link within a host.
    pub fn unencrypted() -> Self {
        Self { key: None, frames: 0 }
    }

    /// Encrypts a payload of under 4 GiB in place, and gives its header.
    pub fn seal(&mut self, payload: &mut [u8]) -> [u8; HEADER_BYTES] {
        let (mut header, length) = ([0; HEADER_BYTES], (payload.len() as u32).to_le_bytes());
        header[..4].copy_from_slice(&length);
        header[4..8].copy_from_slice(&self.check_of(length));
        header[8..].copy_from_slice(&self.tag(Part::Payload, payload));
        self.frames += 1;
        header
    }

    /// Decrypts the first frame of `stream` in place, if it is whole. Its payload may be up to
    /// `limit` bytes long.
    pub fn open<'a>(
        &mut self,
        stream: &'a mut [u8],
        limit: usize,
    ) -> Result<Decoded<'a>, FrameError> {
        let Some((&mut [a, b, c, d, e, f, g, h, ref tag @ ..], rest)) =
            stream.split_first_chunk_mut::<HEADER_BYTES>()
        else {
            return Ok(Decoded::Needs(HEADER_BYTES));
        };
        let bytes = u32::from_le_bytes([a, b, c, d]) as usize;
        if bytes > limit {
            return Err(FrameError::Oversized { bytes, limit });
        }
        if self.check_of([a, b, c, d]) != [e, f, g, h] {
            return Err(FrameError::Damaged);
        }
        let Some(payload) = rest.get_mut(..bytes) else {
            return Ok(Decoded::Needs(HEADER_BYTES + bytes));
        };
        let nonce = self.nonce(Part::Payload);
        self.frames += 1;
        let is_sound = match &self.key {
            Some(key) => key
                .open_in_place_separate_tag(nonce, Aad::empty(), (*tag).into(), payload, 0..)
                .is_ok(),
            None => checksum(payload) == *tag,
        };
        if is_sound { Ok(Decoded::Frame(payload)) } else { Err(FrameError::Damaged) }
    }

    /// The first wrong guess at it ends the link, so four bytes are enough.
    fn check_of(&self, mut length: [u8; 4]) -> [u8; 4] {
        let [a, b, c, d, ..] = self.tag(Part::Length, &mut length);
        [a, b, c, d]
    }

    /// Encrypts a part of the current frame in place, and gives its tag.
    fn tag(&self, part: Part, bytes: &mut [u8]) -> Tag {
        let Some(key) = &self.key else { return checksum(bytes) };
        let sealed = key.seal_in_place_separate_tag(self.nonce(part), Aad::empty(), bytes);
        sealed.expect("GCM takes up to 64 GiB").as_ref().try_into().expect("its tag has 16 bytes")
    }

    fn nonce(&self, part: Part) -> Nonce {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.frames.to_le_bytes());
        nonce[8] = part as u8;
        Nonce::assume_unique_for_key(nonce)
    }
}

fn checksum(payload: &[u8]) -> Tag {
    // Start from a nonzero value, or a stretch of zero bytes would pass for valid empty frames.
    let mut checksum = crc32fast::Hasher::new_with_initial(u32::from_le_bytes(*b"step"));
    checksum.update(payload);
    u128::from(checksum.finalize()).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    fn cipher(is_encrypted: bool) -> Cipher {
        if is_encrypted { Cipher::new(&[7; 32]) } else { Cipher::unencrypted() }
    }

    fn frame(cipher: &mut Cipher, payload: &[u8]) -> Vec<u8> {
        let mut payload = payload.to_vec();
        [&cipher.seal(&mut payload)[..], &payload].concat()
    }

    #[test]
    fn a_blank_stretch_is_no_frame() {
        assert_eq!(cipher(false).open(&mut [0; HEADER_BYTES], 200), Err(FrameError::Damaged));
    }

    #[test]
    fn a_frame_opens_only_once_in_its_turn_and_under_its_key() {
        let (mut sender, mut receiver) = (cipher(true), cipher(true));
        let [first, second] = [b"ACGTACGT"; 2].map(|payload| frame(&mut sender, payload));
        assert!(!first.ends_with(b"ACGTACGT") && first != second);
        assert_eq!(receiver.open(&mut first.clone(), 200), Ok(Decoded::Frame(b"ACGTACGT")));
        assert_eq!(receiver.open(&mut first.clone(), 200), Err(FrameError::Damaged));
        assert_eq!(cipher(true).open(&mut second.clone(), 200), Err(FrameError::Damaged));
        assert_eq!(Cipher::new(&[8; 32]).open(&mut first.clone(), 200), Err(FrameError::Damaged));
    }

    #[test]
    fn a_wrong_length_is_not_waited_for() {
        for (is_encrypted, bit) in
            [true, false].into_iter().flat_map(|it| (0..32).map(move |bit| (it, bit)))
        {
            let mut stream = frame(&mut cipher(is_encrypted), b"ACGT");
            stream[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(
                cipher(is_encrypted).open(&mut stream, usize::MAX),
                Err(FrameError::Damaged)
            );
        }
    }

    proptest! {
        #[test]
        fn a_frame_is_read_only_when_whole(payload in vec(any::<u8>(), 0..200), cut: Index, is_encrypted: bool) {
            let (mut stream, mut receiver) = (frame(&mut cipher(is_encrypted), &payload), cipher(is_encrypted));
            let cut = cut.index(stream.len());
            prop_assert!(matches!(receiver.open(&mut stream[..cut], 200), Ok(Decoded::Needs(n)) if n > cut));
            prop_assert_eq!(receiver.open(&mut stream, 200), Ok(Decoded::Frame(&payload)));
        }

        #[test]
        fn no_flipped_bit_passes(payload in vec(any::<u8>(), 0..200), at: Index, bit in 0..8, is_encrypted: bool) {
            let mut stream = frame(&mut cipher(is_encrypted), &payload);
            *at.get_mut(&mut stream) ^= 1u8 << bit;
            prop_assert!(!matches!(cipher(is_encrypted).open(&mut stream, 200), Ok(Decoded::Frame(_))));
        }
    }
}
