//! The date, for people to read. Nothing is decided by it.

use std::time::UNIX_EPOCH;

use logstep_io::time;

/// Milliseconds since 1970.
pub fn unix_ms() -> u64 {
    time::date().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}
