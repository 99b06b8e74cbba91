//! The way out of a refusal that may be needless.

use std::{fmt, path::Path};

use anyhow::{Context as _, Result};
use logstep_io::fs;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The user's word that some difference does not matter. It is a folder that the user makes in the
/// scratch folder, so it holds on all hosts at once.
///
/// Its name says what it is for: every difference in some subject, or [just one](Self::only_for). Either
/// kind is spent when the job next publishes an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excuse(pub(crate) u64);

impl Excuse {
    /// How the name of each one's folder starts.
    pub const FOLDER_START: &str = "allow-";

    /// That for any difference in the `subject`, which is named alike in every launch.
    pub fn of(subject: &str) -> Self {
        Self(xxh3_64(subject.as_bytes()))
    }

    /// That for one `difference` in the same subject, and so for no later one.
    #[must_use]
    pub fn only_for(self, difference: &str) -> Self {
        Self(xxh3_64_with_seed(difference.as_bytes(), self.0))
    }

    /// Whether the job with this `scratch` folder has it.
    pub fn is_given(self, scratch: &Path) -> Result<bool> {
        let path = scratch.join(self.folder());
        fs::try_exists(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// The name of its folder.
    pub fn folder(self) -> String {
        format!("{}{:016x}", Self::FOLDER_START, self.0)
    }
}

/// Tells the user how to give it.
impl fmt::Display for Excuse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "run `mkdir -p scratch/{}` in the state folder", self.folder())
    }
}
