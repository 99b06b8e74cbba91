//! What each host does. Every decision and every file call is the engine's: this only calls them in
//! the order in which a host's log thread and a leader's committer do.

use std::{cell::Cell, path::Path, sync::Arc};

use anyhow::Result;
use logstep_collective::view::{Epoch, Host, HostId, View};
use logstep_engine::internals::{
    CommitLog, EpochLog, Fate, Folders, LoggedEpoch, Next,
    checksums::{LIST, List},
    cleanup, finish_for_leader, is_withdrawn, publish, staging_name,
};
use logstep_io::fs;
use logstep_protocol::{
    message::{
        orders::WriteId,
        record::{EpochRecord, Launch, Record, Sealed},
    },
    saved::ledger::{Ledger, fixtures},
    snapshot::PhaseWriter,
};
use logstep_store::{
    anchor::Anchor,
    log::Protocol,
    storage::{Folder, block_on},
    sum::Sum,
};

use crate::storage::{LOG, OUTPUT, STAGING_AREA, STATE};

/// A phase saves one task. An epoch's first has a snapshot, and its second has none.
pub const TASKS: u64 = 2;
pub const PART: &str = "part";

#[derive(Clone, Copy)]
pub struct Scenario {
    pub damages_first_seal: bool,
}

/// How a host's try has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    /// It would exit with status 0.
    Complete,
    /// Another host has got in first, or the sealed folder was withdrawn.
    GaveWay,
}

/// One try at finishing the job. `announced` is set to the tasks that it has called saved.
pub fn run(me: u64, scenario: Scenario, announced: &Cell<u64>) -> Result<End> {
    fastrand::seed(me);
    let log = CommitLog::open(STATE.as_ref(), &format!("node-{me}"))?;
    let mut epochs =
        EpochLog::new(Protocol::new(Folder::new(LOG.into()), &format!("host-{me}"), 0));
    block_on(epochs.look(None))?;
    if let Some(sealed) = epochs.sealed() {
        if !is_withdrawn(sealed)
            && finish_for_leader(STATE.as_ref(), &log, sealed)? == Fate::Published
        {
            return Ok(End::Complete);
        }
        epochs.void_seal();
    }

    let last = epochs.opened().map_or(Epoch(0), |opened| opened.opening.view.epoch);
    let view = view(last.next(), me);
    let next = block_on(epochs.consider(&view, None))?;
    if matches!(next, Next::Yield) {
        return Ok(End::GaveWay);
    }
    block_on(epochs.open(epoch_record(view.clone()), &next))?;
    match epochs.opened() {
        Some(opened) if opened.opening.view == view => lead(opened, &log, scenario, announced),
        _ => Ok(End::GaveWay),
    }
}

/// What the part of an epoch's output holds.
pub fn output_of(epoch: u64) -> Vec<u8> {
    format!("made in epoch {epoch}").into()
}

fn lead(
    opened: &LoggedEpoch,
    log: &CommitLog,
    scenario: Scenario,
    announced: &Cell<u64>,
) -> Result<End> {
    let (view, mut positions) = (&opened.opening.view, opened.position + 1..);
    // Records carry their writer's epoch in place of a date.
    let epoch = u64::from(view.epoch.0);
    let ledger = log.ledger(positions.start)?.unwrap_or_else(|| Ledger::new(0, fixtures::shape(1)));
    let folders = Folders::new(&Anchor::new(STATE.as_ref()), STAGING_AREA.as_ref(), Arc::default());
    cleanup::sweep(view, &ledger, &folders);

    let mut append = |record: &Record| log.append(positions.next().unwrap(), record);
    let mut phases = PhaseWriter::new(ledger);
    for task in phases.ledger().saved_tasks().len()..TASKS {
        let entry = fixtures::mapped(task as u32, task..task + 1);
        if !append(&phases.record(entry, Default::default(), Default::default(), epoch).0)? {
            return Ok(End::GaveWay);
        }
        announced.set(task + 1);
    }

    let staging = Path::new(STAGING_AREA).join(staging_name(view.epoch, WriteId(1)));
    let (sound, is_damaged) = (output_of(epoch), scenario.damages_first_seal && epoch == 1);
    let bytes = if is_damaged { sound.to_ascii_uppercase() } else { sound.clone() };
    let list = List([(PART.into(), Sum::of(&sound))].into()).encode();
    let fill = |()| {
        fs::write(staging.join(PART), bytes).and_then(|()| fs::write(staging.join(LIST), &list))
    };
    // A later leader's sweep may delete the folder. The engine then tries to record a failure.
    if fs::create_dir(&staging).and_then(fill).is_err() {
        return Ok(End::GaveWay);
    }
    let (bytes, checked, progress, usage, tables, warnings) = Default::default();
    let (output, list) = (OUTPUT.into(), Sum::of(&list));
    let sealed = Sealed {
        staging,
        output,
        list,
        bytes,
        checked,
        progress,
        usage,
        tables,
        warnings,
        unix_ms: epoch,
    };
    let is_published = append(&Record::Sealed(sealed.clone()))?
        && publish(STATE.as_ref(), log, &sealed, None)? == Fate::Published;
    Ok(if is_published { End::Complete } else { End::GaveWay })
}

/// The first two hosts are members from the start, and the third is of a second launch.
fn view(epoch: Epoch, leader: u64) -> View {
    let host = |id| Host {
        id: HostId(id),
        address: ([127, 0, 0, 1], 0).into(),
        build: Default::default(),
        threads: 1,
        memory_bytes: 0,
        nodes: Vec::new(),
    };
    let hosts = if leader < 2 { vec![host(leader), host(1 - leader)] } else { vec![host(leader)] };
    View { epoch, hosts, excluded: Vec::new() }
}

fn epoch_record(view: View) -> EpochRecord {
    let (settings, shared, missing, excluded) = Default::default();
    let launch = Launch { id: 0, unix_ms: 0, settings, tasks: TASKS, shared };
    EpochRecord { view, launch, missing, excluded, unix_ms: 0 }
}
