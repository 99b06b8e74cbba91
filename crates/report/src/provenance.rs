//! What it takes to make the same output again: the version, the options and the inputs.

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::Context as _;
use logstep_api::{Input, Setting, parallel};
use logstep_inputs::listing::pages;
use logstep_io::process;
use logstep_protocol::saved::listing::Listing;
use logstep_state::{files, plans};
use logstep_store::anchor::Anchor;
use serde::Serialize;

use super::JobReport;

/// The files of a job's sources are named if there are at most this many.
const MOST_NAMED: u64 = 1 << 15;

/// Batches of listings that are read at once. On a network file system each mostly waits.
const THREADS: usize = 32;

#[derive(Serialize)]
pub struct Provenance<'a> {
    version: &'a str,
    /// Of the launch that finished the job.
    command: Vec<String>,
    settings: &'a [Setting],
    inputs: Vec<Source>,
    /// Why some inputs are not listed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    omissions: Vec<String>,
}

#[derive(Serialize)]
struct Source {
    name: String,
    version: String,
    bytes: u64,
}

impl<'a> Provenance<'a> {
    pub fn of(report: &'a JobReport, state: &Path) -> Self {
        let planned = plans::read_dependencies(state, report.launch).map(|it| it.inputs);
        let listed = files_of_sources(report, state).with_context(|| {
            format!("the files of the job's sources are over {MOST_NAMED}, or cannot be listed")
        });
        let both = [planned, listed];
        let omissions = both.iter().filter_map(|it| Some(format!("{:#}", it.as_ref().err()?)));
        let (omissions, inputs) = (omissions.collect(), both.into_iter().flatten().flatten());
        let inputs = inputs.filter(|it| !it.is_unused());
        let inputs =
            inputs.map(|Input { name, version, bytes, .. }| Source { name, version, bytes });
        Self {
            version: report.version,
            command: process::command_line()
                .iter()
                .skip(1)
                .map(|word| word.to_string_lossy().into_owned())
                .collect(),
            settings: &report.settings,
            inputs: inputs.collect(),
            omissions,
        }
    }
}

/// Nothing, if there are too many or a listing cannot be read.
fn files_of_sources(report: &JobReport, state: &Path) -> Option<Vec<Input>> {
    let count = AtomicU64::new(0);
    let has_room = |more: usize| count.fetch_add(more as u64, Relaxed) + more as u64 <= MOST_NAMED;
    let folder = files::listings(&Anchor::new(state));
    // Hundreds of listings may share a batch, whose file is opened once.
    let read = |batch: &&[&Listing]| {
        let file = has_room(0)
            .then(|| logstep_store::spare::Copies::open(&folder, &batch[0].batch.file()))?
            .ok()?;
        let mut inputs = Vec::new();
        for item in batch.iter().flat_map(|listing| pages::items_in(&file, listing)) {
            let (tasks, item) = item.ok().filter(|(_, item)| has_room(item.files.len()))?;
            let input = |(path, stamp): (PathBuf, _)| Input::file(&path, stamp, tasks.clone());
            inputs.extend(item.files.into_iter().map(input));
        }
        Some(inputs)
    };
    let listings = Vec::from_iter(report.listings.values());
    let batches: Vec<_> = listings.chunk_by(|a, b| a.batch == b.batch).collect();
    let inputs: Option<Vec<_>> = parallel::map_on(THREADS, &batches, read).into_iter().collect();
    Some(inputs?.concat())
}
