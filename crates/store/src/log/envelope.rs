//! A record's file: a line that names the format, the envelope, and a checksum of both.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::LogId;

const MAGIC: &str = "logstep record ";

/// The version of the state folder's format: of the records, and of the plans, manifests and runs,
/// which are reached only through records. Each release has a number of its own, since what a job
/// saves can change its meaning with any line of that job's code. A record of the new format keeps earlier builds out of the log.
pub const FORMAT: u32 = 13;

/// The first format that was released.
const OLDEST_FORMAT: u32 = 9;

/// Why some bytes are no envelope.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Unreadable {
    Damaged,
    /// They are sound, and in this other format.
    Format(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Envelope {
    /// Exposes a record of another job.
    pub log: LogId,
    /// Exposes a file that was copied to the wrong name.
    pub position: u64,
    pub writer: String,
    /// Tells apart two files that one writer made for the same record.
    pub attempt: u64,
    pub record: Vec<u8>,
}

impl Envelope {
    pub fn encode(&self) -> Vec<u8> {
        let first_line = format!("{MAGIC}{FORMAT}\n").into_bytes();
        let mut bytes = postcard::to_extend(self, first_line).expect("plain data serializes");
        bytes.extend(xxh3_128(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        match split(bytes).ok_or(Unreadable::Damaged)? {
            (OLDEST_FORMAT..=FORMAT, body) => {
                postcard::from_bytes(body).map_err(|_| Unreadable::Damaged)
            }
            (other, _) => Err(Unreadable::Format(other)),
        }
    }
}

/// The format and the body of a sound file. Every format must keep this much of the layout.
fn split(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (checked, checksum) = bytes.split_last_chunk()?;
    if xxh3_128(checked) != u128::from_le_bytes(*checksum) {
        return None;
    }
    let mut lines = checked.strip_prefix(MAGIC.as_bytes())?.splitn(2, |&byte| byte == b'\n');
    Some((str::from_utf8(lines.next()?).ok()?.parse().ok()?, lines.next()?))
}
