//! Marks where each stretch of a job begins, for `bench/timeline`. `LOGSTEP_LOG=timeline` prints them.

use std::{fmt::Debug, io::Write};

/// Marks the start of something, which is named by the first word that it prints.
pub fn mark(what: &dyn Debug) {
    let name = || {
        // The rest may be megabytes, and is never formatted.
        let mut start = [0; 16];
        _ = write!(&mut start[..], "{what:?}");
        let word = start.split(|byte| !byte.is_ascii_alphabetic()).find(|word| !word.is_empty());
        String::from_utf8_lossy(word.unwrap_or_default()).into_owned()
    };
    tracing::debug!(target: "timeline", "{}", name());
}
