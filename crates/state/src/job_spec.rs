//! A job, with where it goes and how it runs.

use std::{
    path::{self, Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use logstep_api::Job;
use logstep_launcher::options::ClusterOptions;

/// The job and its options, which every process of a launch derives from the command line.
#[derive(Clone)]
pub struct JobSpec {
    /// The job.
    pub job: Arc<dyn Job>,
    /// The output folder, as an absolute path.
    pub output: PathBuf,
    /// The state folder, as an absolute path.
    pub state: PathBuf,
    /// The cluster options.
    pub options: ClusterOptions,
    /// When this process was given the command. The user may have changed anything until then.
    pub begun: SystemTime,
}

impl JobSpec {
    /// Touches no storage.
    pub fn new(job: Arc<dyn Job>, output: &Path, options: &ClusterOptions) -> Result<Self> {
        let output = absolute(output)?;
        ensure!(output.file_name().is_some(), "{} cannot be an output folder", output.display());
        let state = match &options.state {
            Some(state) => absolute(state)?,
            None => output.with_added_extension("state"),
        };
        ensure!(
            !state.starts_with(&output),
            "the state folder {} lies inside the output, which must be absent or empty until the job is done",
            state.display()
        );
        Ok(Self { job, output, state, options: options.clone(), begun: logstep_io::time::date() })
    }
}

/// Without a trailing slash, so that the last name can be extended.
fn absolute(path: &Path) -> Result<PathBuf> {
    let absolute = path::absolute(path).with_context(|| format!("cannot use the path {path:?}"))?;
    ensure!(absolute.to_str().is_some(), "the path {absolute:?} is not UTF-8: choose another");
    Ok(absolute.components().collect())
}
