//! Input files that an unfinished job has planned to read, and that are gone.
//!
//! A file that no saved task has read may change, since that is how a bad one is mended. But a folder
//! that every host has lost the mount of looks just like one that was always empty. Sources are
//! checked for the same by [`changes`](crate::listing::changes).

use std::{collections::HashSet, io::ErrorKind};

use anyhow::{Context, Result};
use logstep_api::parallel;
use logstep_io::fs;
use logstep_protocol::message::record::Record;

use super::{Planned, overwrite::History};
use crate::{JobSpec, state::relocation};

/// Names each such file, if the command still names its inputs as that of the last launch did.
pub fn find(spec: &JobSpec, history: &History, planned: &Planned) -> Result<Vec<String>> {
    let options = spec.job.input_options();
    if history.finished.is_some() || options.is_empty() || !planned.plan.sources.is_empty() {
        return Ok(Vec::new());
    }
    let launches = history.commit_log.backwards(history.records).map(|record| {
        record.map(|it| if let Record::Epoch(epoch) = it { Some(epoch.launch) } else { None })
    });
    let last = launches.filter_map(Result::transpose).next().transpose()?;
    let Some(last) =
        last.filter(|last| relocation::names_inputs_alike(last, &spec.state, &options))
    else {
        return Ok(Vec::new());
    };
    let kept: HashSet<_> = planned.dependencies.inputs.iter().map(|input| &input.name).collect();
    let mut dropped =
        relocation::dependencies_of(last.id, &spec.state, &planned.dependencies)?.inputs;
    dropped.retain(|input| !kept.contains(&input.name) && input.tasks.end != u64::MAX);
    // One that is still there has been taken off a list on purpose.
    let gone = parallel::map(&dropped, |input| match fs::metadata(&input.name) {
        Ok(_) => Ok(None),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Some(format!("{} was an input, and has vanished", input.name)))
        }
        Err(error) => Err(error).with_context(|| format!("cannot read {}", input.name)),
    });
    gone.into_iter().filter_map(Result::transpose).collect()
}
