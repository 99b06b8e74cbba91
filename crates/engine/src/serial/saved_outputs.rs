//! Lets a group's second stage read the files that its first has added to the output.

use std::{fs, path::PathBuf};

use anyhow::{Context as _, Result};
use logstep_api::{Context, SavedOutputs, Sum};

use super::{Serial, SharedList};

/// See [`Serial`] for its fields.
pub struct SoFar {
    appended: SharedList<(String, Vec<u8>)>,
    created: SharedList<(String, Sum, PathBuf)>,
    workshop: PathBuf,
}

impl SoFar {
    pub(super) fn of(Serial { appended, created, workshop, .. }: &Serial) -> Self {
        Self { appended: appended.clone(), created: created.clone(), workshop: workshop.clone() }
    }
}

impl SavedOutputs for SoFar {
    fn sum(&self, _: u32, name: &str) -> Result<Option<Sum>> {
        let created = self.created.lock().iter().rfind(|it| it.0 == name).map(|it| it.1);
        Ok(created
            .or_else(|| Some(Sum::of(&self.appended.lock().iter().rfind(|it| it.0 == name)?.1))))
    }

    fn pieces(&self, slot: u32, name: &str, _: &Context) -> Result<Vec<PathBuf>> {
        if let Some((.., path)) = self.created.lock().iter().rfind(|it| it.0 == name) {
            return Ok(vec![path.clone()]);
        }
        let appended = self.appended.lock();
        let Some((_, bytes)) = appended.iter().rfind(|it| it.0 == name) else {
            return Ok(Vec::new());
        };
        let path = self.workshop.join(format!("{slot}-{:016x}", Sum::of(name.as_bytes()).crc));
        let written = fs::create_dir_all(&self.workshop).and_then(|()| fs::write(&path, bytes));
        written.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(vec![path])
    }
}
