//! What can be said of a sample without the rest of the cohort.

use serde::{Deserialize, Serialize};

use super::{Tally, depth::Depths, fingerprint::Fingerprint};
use crate::{evidence::Evidence, grid, study::Study};

/// Sums over some of one sample's reads and windows.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Profile {
    pub tally: Tally,
    /// The paths of two lanes that have the same reads, or start with them, if any do.
    pub twins: Option<[String; 2]>,
    pub(super) depths: Depths,
    pub(super) fingerprint: Fingerprint,
}

impl Profile {
    pub fn add_window(&mut self, window: u32, evidence: &Evidence, study: &Study) {
        let origin = grid::window_start(window);
        self.depths.add(origin, evidence, study);
        self.fingerprint.add(origin, evidence);
    }

    /// Adds the sums over other windows.
    pub fn merge(&mut self, other: Self) {
        self.depths.merge(&other.depths);
        self.fingerprint.merge(other.fingerprint);
    }
}
