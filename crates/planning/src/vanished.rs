//! Input files that an unfinished job has planned to read, and that are gone.
//!
//! A file that no saved task has read may change, since that is how a bad one is mended. But a folder
//! that every host has lost the mount of looks just like one that was always empty. Sources are
//! checked for the same by [`changes`](logstep_inputs::listing::changes), once they have been listed.

use std::{collections::HashSet, io::ErrorKind};

use anyhow::{Context, Result};
use logstep_api::parallel;
use logstep_inputs::{
    listing::pages,
    names::{self, file::Reader},
};
use logstep_io::fs;
use logstep_protocol::{message::record::Launch, saved::ledger::Ledger};
use logstep_state::{JobSpec, commit_log::first_epoch, errors::system_errors, relocation};

use super::{Planned, history::History};

/// Names each such file, if the command still names its inputs as that of the last launch did.
pub fn find(spec: &JobSpec, history: &History, planned: &Planned) -> Result<Vec<String>> {
    let options = spec.job.input_options();
    if history.finished.is_some() || options.is_empty() {
        return Ok(Vec::new());
    }
    let last = first_epoch(history.commit_log.backwards(history.records))?.map(|it| it.launch);
    let Some(last) =
        last.filter(|last| relocation::names_inputs_alike(last, &spec.state, &options))
    else {
        return Ok(Vec::new());
    };
    if !planned.plan.sources.is_empty() {
        return among_the_unlisted(spec, history, &last);
    }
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

/// If the `last` launch has ended before every source had a listing, only its names say what there was.
fn among_the_unlisted(spec: &JobSpec, history: &History, last: &Launch) -> Result<Vec<String>> {
    let ledger = history.commit_log.ledger(history.records)?;
    let is_listed = |it: &Ledger| it.listings().count() >= it.shape().sources() as usize;
    if last.roots.is_empty() || ledger.as_ref().is_some_and(is_listed) {
        return Ok(Vec::new());
    }
    let lacking = Reader::open(history.commit_log.anchor(), last.id).and_then(|frozen| {
        let lost = frozen.map(|it| names::first_lost(&*spec.job, &it));
        let mut lost = lost.transpose()?.unwrap_or_default();
        // A source that has a listing is held against that, and its files may have been archived.
        let listings = ledger.iter().flat_map(Ledger::listings);
        let mut items = listings.flat_map(|it| pages::items(it, &spec.state).map_while(Result::ok));
        while !lost.is_empty()
            && let Some((_, item)) = items.next()
        {
            item.files.iter().for_each(|(name, _)| _ = lost.remove(&spec.job.path_of(name)));
        }
        Ok(lost)
    });
    match lacking {
        Ok(lacking) => Ok(lacking
            .iter()
            .map(|it| format!("{} was an input, and has vanished", it.display()))
            .collect()),
        // Names that are damaged say nothing, and must not bar the way.
        Err(error) if system_errors(&error).next().is_none() => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}
