//! The promises, as statements about what storage holds and what hosts have said.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use logstep_engine::internals::CommitLog;
use logstep_protocol::message::record::Record;

use crate::{
    host::{PART, TASKS, output_of},
    machine,
    storage::{Links, OUTPUT, STATE, Storage},
};

/// What storage says about the job.
#[derive(Clone, Copy)]
pub struct Facts {
    /// As a new leader would recover them.
    pub saved_tasks: u64,
    pub has_output: bool,
}

/// Checks all that must hold of storage at every moment.
pub fn check(storage: &Storage) -> Result<Facts> {
    let mut copy = storage.clone();
    let (records, ledger) =
        machine::run(Box::new(move |call| Some(copy.apply(&call, Links::Exclusive))), || {
            let log = CommitLog::open(STATE.as_ref(), "checker")?;
            let records: Result<Vec<_>> =
                (0..log.count()?).map(|position| log.read(position)).collect();
            anyhow::Ok((records?, log.ledger(log.count()?)?))
        })
        .unwrap()?;

    let has_output = storage.has(OUTPUT.as_ref());
    let (mut epoch, mut phases) = (0, 0);
    for (record, position) in records.iter().zip(1..) {
        match record {
            Record::Epoch(opening) => {
                epoch += 1;
                ensure!(u64::from(opening.view.epoch.0) == epoch, "an epoch was opened twice");
            }
            Record::Phase(phase) => {
                phases += 1;
                ensure!(phase.unix_ms == epoch, "a fenced leader has saved a phase");
            }
            Record::Sealed(sealed) => {
                ensure!(sealed.unix_ms == epoch, "a fenced leader has sealed its folder");
                ensure!(phases == TASKS, "a folder was sealed with {phases} phases saved");
                // Once there is an output, withdrawn folders are cleared away.
                let is_withdrawn = storage.has(&sealed.staging.with_extension("withdrawn"));
                let is_last = position == records.len();
                ensure!(
                    is_last || is_withdrawn || has_output,
                    "a record follows a seal that stands"
                );
                ensure!(
                    is_withdrawn || has_output || storage.has(&sealed.staging),
                    "a sealed folder is lost"
                );
            }
            Record::Halt(_) => bail!("no host halts"),
        }
    }
    let saved_tasks = ledger.map_or(0, |ledger| ledger.saved_tasks().len());
    ensure!(saved_tasks == phases, "{phases} phases have saved {saved_tasks} tasks");
    if has_output {
        ensure!(
            matches!(records.last(), Some(Record::Sealed(_))),
            "the output is not the last record's"
        );
        let part = storage.file(&Path::new(OUTPUT).join(PART));
        ensure!(
            part.is_some_and(|part| **part == output_of(epoch)),
            "the output is not what was sealed"
        );
    }
    Ok(Facts { saved_tasks, has_output })
}
