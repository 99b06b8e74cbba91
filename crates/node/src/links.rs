//! Files that a reducer takes from an earlier output by a hard link, and the pairs that such a file may hold.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use logstep_api::{Context, Emit, Job, LinkedPairs};
use logstep_io::{fs, sync::mpsc::Sender};
use logstep_output::{
    linked::{Check, Linked},
    read_back::{Bookmarks, Reading},
};
use logstep_protocol::file_names::Own;
use logstep_state::{JobSpec, files::SCRATCH, panics};
use logstep_store::{
    ranges::RangeSet,
    run::{Error, OwnedFile, Piece, Run, TakePair, Unpacker},
    sum::Sum,
};

use super::{map_output::LocalRuns, runtime::JobRuntime};

/// Makes the links of one call.
pub struct Links {
    pub runtime: Arc<JobRuntime>,
    pub launch: u64,
    /// If the call feeds the last stage: its group, and where its linked runs go.
    pub runs: Option<(u64, Sender<LocalRuns>)>,
}

/// Has the job unpack linked runs.
pub struct JobUnpacker {
    job: Arc<dyn Job>,
    damage_mark: PathBuf,
}

struct Taker<'a, 'b>(&'a mut TakePair<'b>);

impl Links {
    /// Links the file `name` of an `earlier` output, and leaves a bookmark so that the assembly need not read it again.
    pub fn link(
        &self,
        (name, earlier): (&str, &Path),
        pairs: Option<&LinkedPairs>,
        cx: &Context,
    ) -> Result<Option<(Sum, Arc<OwnedFile>)>> {
        let JobRuntime { node_state, folders, linker, .. } = &*self.runtime;
        if let Some(pairs) = pairs
            && !self.may_link(pairs)?
        {
            return Ok(None);
        }
        let (folder, file) = (&folders.out, &node_state.files.new_name(Own::Linked));
        let (_, owner) = folder.create(file.clone())?;
        // A delivery publishes the file before the last stage has read it.
        let may_wait = pairs.is_some() && node_state.spec.job.delivery().is_none();
        let check = if may_wait { Check::Later } else { Check::Now };
        let Some(Linked { sum, date }) = linker.link((earlier, name), (folder, file), check, cx)
        else {
            return Ok(None);
        };
        if let Some((pairs, (group, runs))) = pairs.zip(self.runs.as_ref())
            && !pairs.stretches.is_empty()
        {
            let Some(run) = self.run_of(&folder.path_of(file), pairs, *group)? else {
                return Ok(None);
            };
            // If the attempt is over, dropping the run deletes its files.
            _ = runs.send(run);
        }
        let reading = Reading { folder, file, name, sum, date, launch: self.launch };
        Bookmarks::new(&node_state.spec.state).note_checked(&reading, cx.trust());
        Ok(Some((sum, owner)))
    }

    /// After damage, the same file would be linked again for ever, unless the job reads it.
    fn may_link(&self, pairs: &LinkedPairs) -> Result<bool> {
        let spec = &self.runtime.node_state.spec;
        Ok(self.runs.is_some() && pairs.fit_blocks() && !fs::try_exists(damage_mark(spec))?)
    }

    /// Gives the `linked` file a name among the runs too, if it can, and writes the index of its `pairs`.
    fn run_of(&self, linked: &Path, pairs: &LinkedPairs, group: u64) -> Result<Option<LocalRuns>> {
        let (files, folder) = (&self.runtime.node_state.files, &self.runtime.folders.runs);
        let (_, link) = folder.create(files.new_name(Own::Large))?;
        let path = folder.path_of(link.name());
        if fs::remove_file(&path).and_then(|()| fs::hard_link(linked, &path)).is_err() {
            return Ok(None);
        }
        let (index, owner) = folder.create(files.new_name(Own::Spill))?;
        let run = pairs.write(link.name(), group, &index)?;
        index.sync()?;
        let (run, units) = (
            Run::Stored { run, index: None, owner: Some(owner) },
            RangeSet::from(group..group + 1),
        );
        Ok(Some(LocalRuns {
            large: vec![(link, units.clone())],
            pieces: vec![Piece { run, units }],
        }))
    }
}

impl JobUnpacker {
    pub fn new(spec: &JobSpec) -> Self {
        Self { job: spec.job.clone(), damage_mark: damage_mark(spec) }
    }
}

impl Unpacker for JobUnpacker {
    fn unpack(&self, recipe: &[u8], stretch: &[u8], take: &mut TakePair) -> Result<(), Error> {
        let unpack = || self.job.unpack(recipe, stretch, &mut Taker(take));
        panics::catch("unpack", unpack).map_err(|_| Error::Malformed)
    }

    fn note_damage(&self) {
        // If this fails, the damage is found once more.
        _ = fs::write(&self.damage_mark, []);
    }
}

impl Emit for Taker<'_, '_> {
    fn emit_ordered(&mut self, key: &[u8], order: u64, value: &[u8]) -> Result<()> {
        self.0(key, order, value);
        Ok(())
    }
}

/// The file that is there once a linked run has proved damaged.
fn damage_mark(spec: &JobSpec) -> PathBuf {
    spec.state.join(SCRATCH).join("damaged-link")
}
