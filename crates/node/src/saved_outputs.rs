//! Lets a group's second stage read the files that its first has added to the output.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use logstep_api::{Context, SavedOutputs, Sum};
use logstep_protocol::saved::{files::Content, manifest::Manifest};
use logstep_state::manifests::appended_in;
use logstep_store::run::Error;

use super::runtime::JobRuntime;

/// Those that the manifests of one wave's pairs list.
pub struct OfWave {
    manifests: Vec<Manifest>,
    runtime: Arc<JobRuntime>,
}

impl OfWave {
    pub fn new(manifests: &[Manifest], runtime: Arc<JobRuntime>) -> Self {
        Self {
            manifests: manifests.iter().filter(|it| it.has_appended).cloned().collect(),
            runtime,
        }
    }

    /// One for each wave that has appended to the file.
    fn contents(&self, slot: u32, name: &str) -> Result<Vec<Content>> {
        let (group, mut all) = (u64::from(slot), Vec::new());
        for manifest in self.manifests.iter().filter(|it| it.units.contains(group)) {
            let files = appended_in(manifest, &group.into(), &self.runtime.folders)?;
            all.extend(files.into_iter().filter(|it| it.name == name).map(|it| it.content));
        }
        Ok(all)
    }
}

impl SavedOutputs for OfWave {
    fn sum(&self, slot: u32, name: &str) -> Result<Option<Sum>> {
        Ok(self.contents(slot, name)?.iter().map(|it| it.sum).reduce(Sum::followed_by))
    }

    fn pieces(&self, slot: u32, name: &str, cx: &Context) -> Result<Vec<PathBuf>> {
        let progress = |_: &[u8]| {
            cx.note_progress();
            if cx.is_cancelled() { Err(Error::Cancelled) } else { Ok(()) }
        };
        let check = |Content { file, sum, .. }| {
            let folder = self.runtime.folders.of(&file);
            folder.open(&file)?.verify(0, sum, progress)?;
            Ok(folder.path_of(&file))
        };
        self.contents(slot, name)?.into_iter().map(check).collect()
    }
}
