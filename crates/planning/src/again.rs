//! Whether `--overwrite` runs a finished job again, though no change may be seen in it.
//!
//! It does if the job has something [uncompared](logstep_api::Job::uncompared). But a host can find
//! the job finished by the very run that it belongs to: it was started late, or another host has just
//! published what a crash had left sealed. Such a host may not start the work again, and cannot tell
//! by itself. So it waits for a sign from a host that can, in the folder `reruns/again-LAUNCH`. It
//! also leaves its signature there, since no host comes twice to one run.

use std::io::ErrorKind;

use anyhow::{Context, Result};
use logstep_inputs::used;
use logstep_io::{fs, thread, time::Instant};
use logstep_output::{self as output, Whereabouts};
use logstep_protocol::message::record::{EpochRecord, Sealed};
use logstep_state::{JobSpec, files::RERUNS, refusal::refuse, relocation::seal_of, warn};
use logstep_store::{anchor::Anchor, storage::refresh};
use logstep_timing::POLL;

/// A host knows that it belongs to a new run.
const NEW_RUN: &str = "new-run";
/// A run has found the output sealed, and has only had to publish it.
const RESUMED: &str = "resumed";

/// For a command that finds the job sealed in the `last` epoch as it starts. Without `--overwrite`, an
/// output that is not to be published is refused.
pub fn is_wanted(spec: &JobSpec, last: &EpochRecord, sealed: &Sealed) -> Result<bool> {
    if spec.job.uncompared().is_none() {
        return Ok(false);
    }
    let sealed = &seal_of(sealed, &spec.state, Some(&spec.output));
    let changes = changes_while_staged(spec, last.launch.id, sealed)?;
    if !spec.options.overwrite {
        return refuse(&spec.state, changes).map(|()| false);
    } else if !changes.is_empty() {
        return Ok(true);
    }
    let is_unpublished = match output::locate(&Anchor::new(&spec.state), sealed)? {
        Whereabouts::Withdrawn => return Ok(false),
        found => matches!(found, Whereabouts::Staged | Whereabouts::Lost),
    };
    let Some(host) = logstep_launcher::host_number(&spec.options) else {
        return Ok(!is_unpublished);
    };
    let was_absent = logstep_launcher::was_absent(&spec.options, &spec.state, &last.missing)?;

    let folder = spec.state.join(RERUNS).join(format!("again-{:016x}", last.launch.id));
    let failed = || format!("cannot use {}", folder.display());
    fs::create_dir_all(&folder).with_context(failed)?;
    let is_first_to_leave = |name: &str| match fs::File::create_new(folder.join(name)) {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        Err(error) => Err(error).with_context(failed),
    };
    let has = |name: &str| {
        refresh(&folder);
        fs::try_exists(folder.join(name)).with_context(failed)
    };

    let is_first_visit = is_first_to_leave(&format!("host-{host}"))?;
    if is_unpublished {
        if !was_absent {
            is_first_to_leave(RESUMED)?;
        }
        return Ok(false);
    }
    let may_be_late = is_first_visit && (was_absent || has(RESUMED)?);
    if !may_be_late {
        return is_first_to_leave(NEW_RUN).map(|_| true);
    }
    let began = Instant::now();
    while !has(NEW_RUN)? {
        if began.elapsed() > spec.options.start_wait {
            return Ok(false);
        }
        thread::sleep(POLL.having_waited(began.elapsed()));
    }
    Ok(true)
}

/// Until there is an output the job is only stopped, so all that a resume compares still counts.
fn changes_while_staged(spec: &JobSpec, launch: u64, sealed: &Sealed) -> Result<Vec<String>> {
    match output::locate(&Anchor::new(&spec.state), sealed)? {
        Whereabouts::Staged => used::changes_since_finished(spec, launch),
        _ => Ok(Vec::new()),
    }
}

/// Says that the output is an earlier run's, unless it is sure to be what this one would make.
pub fn warn_of_earlier_output(spec: &JobSpec) {
    // A launcher's hosts share one log, in which thousands would repeat it.
    let is_heard = spec.options.hosts.is_some()
        || logstep_launcher::is_first(&spec.options).is_ok_and(|is_first| is_first);
    let Some(uncompared) = spec.job.uncompared().filter(|_| is_heard) else { return };
    let (why, remedy) = match spec.options.overwrite {
        true => ("this command came as the job was ending", "run the command once more"),
        false => ("the job had finished", "give --overwrite"),
    };
    warn(&[format!(
        "{} is the earlier output, since {why}. logstep has not compared {uncompared}. To run \
         the job again, {remedy}",
        spec.output.display()
    )]);
}
