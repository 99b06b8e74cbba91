//! What a launch must never destroy: the job's own inputs.

use std::{
    collections::HashSet,
    io::{
        self,
        ErrorKind::{InvalidFilename, NotADirectory},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::{Input, Item, Job, NoFiles, Plan, Source, parallel};
use logstep_inputs::listing;
use logstep_io::fs;
use logstep_output as output;
use logstep_protocol::message::record::OldOutput;
use logstep_state::{JobSpec, files};
use logstep_store::storage::patiently;

use super::Planned;

/// Sources that are listed at once. Each may take some megabytes.
const THREADS: usize = 8;

/// Refuses a job that reads a file of the output that it is to replace.
pub fn check_inputs_outlive(
    spec: &JobSpec,
    old_output: Option<OldOutput>,
    Planned { plan, dependencies, .. }: &Planned,
) -> Result<()> {
    if !old_output.map_or(Ok(false), |old| output::is_output(&spec.output, old.list))? {
        return Ok(());
    }
    check_none_lies_in(&spec.output, &*spec.job, &dependencies.inputs, plan)
}

/// Refuses any of the `inputs`, `scripts` and files in `sources` that lies in `output`, by whatever links
/// and mounts.
pub fn check_none_lies_in(
    output: &Path,
    job: &dyn Job,
    inputs: &[Input],
    Plan { scripts, sources, .. }: &Plan,
) -> Result<()> {
    let doomed = patiently(|| Doomed::of(output))
        .with_context(|| format!("cannot read {}", output.display()))?;
    let check = |file: &Path| {
        let look = || doomed.holds(file);
        let is_doomed = match patiently(look) {
            // Not every input is a file.
            Err(error) if matches!(error.kind(), InvalidFilename | NotADirectory) => false,
            found => found.with_context(|| format!("cannot read {}", file.display()))?,
        };
        ensure!(
            !is_doomed,
            "--overwrite would delete the input {} with the old output {}: copy it elsewhere first, \
             or choose another --output",
            file.display(),
            output.display()
        );
        Ok(())
    };
    parallel::map(inputs, |it| check(it.name.as_ref())).into_iter().collect::<Result<()>>()?;
    scripts.iter().try_for_each(|script| check(script))?;
    check_found(job, sources, check)?;
    let check_item =
        |_, item: Item| item.files.iter().try_for_each(|it| check(&job.path_of(&it.0)));
    let check_source = |&source: &(u32, &Source)| match listing::list(job, source, check_item) {
        // Its work may be saved.
        Err(error) if error.chain().any(|it| it.is::<NoFiles>()) => Ok(()),
        listed => listed.map(drop),
    };
    parallel::map_on(THREADS, &Vec::from_iter((0..).zip(sources)), check_source)
        .into_iter()
        .collect()
}

/// Makes a `check` of each file that the `sources` stand for. A listing lacks those that earlier work replaces.
fn check_found(
    job: &dyn Job,
    sources: &[Source],
    check: impl Fn(&Path) -> Result<()> + Sync,
) -> Result<()> {
    if sources.is_empty() {
        return Ok(());
    }
    job.find_inputs(&|found| found.files.iter().try_for_each(|it| check(&found.path_of(it))))
}

/// The folders of an old output.
struct Doomed {
    path: PathBuf,
    /// Another mount of a folder has another path, and may have another device.
    identities: HashSet<(u64, i64)>,
}

impl Doomed {
    fn of(output: &Path) -> io::Result<Self> {
        let path = fs::resolve(output)?;
        let (mut identities, mut unseen) = (HashSet::new(), vec![path.clone()]);
        while let Some(entry) = unseen.pop() {
            if let Some(folder) = files::describe(&entry)?.filter(|it| it.is_dir()) {
                // A file system without inodes gives every folder the number 0.
                identities.extend(Some(folder.identity).filter(|&(inode, _)| inode != 0));
                unseen.extend(files::list(&entry, |_| true)?);
            }
        }
        Ok(Self { path, identities })
    }

    /// It goes by the file's folder, since a hard link elsewhere outlives the output.
    fn holds(&self, file: &Path) -> io::Result<bool> {
        let real = fs::resolve(file)?;
        let is_within = real.starts_with(&self.path)
            || files::describe(real.parent().unwrap_or(&real))?
                .is_some_and(|folder| self.identities.contains(&folder.identity));
        Ok(is_within && fs::try_exists(file)?)
    }
}
