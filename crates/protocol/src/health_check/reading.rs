//! What a host measures of itself, and how that is judged.
//!
//! Readings are judged by comparison, not against fixed limits. A host is ailing only if other
//! hosts, which take the same reading straight after it, do far better. So a congested network or
//! file server is blamed on no host.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What a check covers. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// The link to other hosts.
    Link,
    /// Writing to the state folder, and reading the shared files.
    Storage,
    /// Whether other hosts see what this one writes. The limits are stricter too, so that a host on
    /// the borderline does not come and go.
    Readmission,
}

/// What is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// A megabyte is sent to another host and back.
    Link,
    /// A megabyte is written, and made durable.
    Storage,
}

/// The outcome of one probe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reading {
    /// The probe succeeded. The byte count includes the host's other traffic, so that a busy link
    /// is not taken for a slow one.
    Moved {
        /// How many.
        bytes: u64,
        /// The time until it was done, or was given up.
        took: Duration,
    },
    /// It failed, with this message.
    Failed(String),
}

/// The outcome of a check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The host is as well as the others.
    Sound,
    /// It is not.
    Ailing(Ailment),
    /// No other host answered.
    Unknown,
}

/// What is wrong with a host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ailment {
    /// For people.
    pub reason: String,
    /// Whether it is only slow.
    pub is_slow: bool,
}

impl Reading {
    /// Whether it is so good that no comparison is needed.
    pub fn is_good(&self, resource: Resource, scope: Scope) -> bool {
        let limit = Duration::from_millis(if resource == Resource::Link { 250 } else { 500 });
        let limit = if scope == Scope::Readmission { limit / 2 } else { limit };
        matches!(self, Self::Moved { took, .. } if *took <= limit)
    }

    /// Compares it with the best reading of the other hosts. The best is used since some of them
    /// may be ailing too.
    pub fn compare(&self, others: &[Self], resource: Resource, scope: Scope) -> Finding {
        let factor = if scope == Scope::Readmission { 4.0 } else { 8.0 };
        let best = others.iter().filter_map(Self::rate).max_by(f64::total_cmp);
        let what = match resource {
            Resource::Link => "its link is slow or lossy, or its processor is too slow to serve it",
            Resource::Storage => "its storage is slow",
        };
        let (reason, is_slow) = match (self, best) {
            _ if others.is_empty() => return Finding::Unknown,
            (Self::Failed(error), Some(_)) => (format!("{error}, unlike other hosts"), false),
            (Self::Moved { .. }, Some(best))
                if self.rate().is_some_and(|own| own * factor < best) =>
            {
                let [own, best] = [self.rate().unwrap_or(0.0), best].map(|rate| rate / 1e6);
                (format!("{what}: {own:.2} MB/s, where another host gets {best:.1}"), true)
            }
            _ => return Finding::Sound,
        };
        Finding::Ailing(Ailment { reason, is_slow })
    }

    /// In bytes a second.
    fn rate(&self) -> Option<f64> {
        let Self::Moved { bytes, took } = self else { return None };
        Some(*bytes as f64 / took.as_secs_f64().max(1e-6))
    }
}
