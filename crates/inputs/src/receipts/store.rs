//! Keeping receipts, so that neither a message nor a record grows with their number.
//!
//! A node sends a few with its answer, and writes any more to a file. The leader does the same with what
//! it has been sent: a few lie in the phase's record, and any more in a file. Each file is named after its
//! checksum, so it never changes. It outlives the job, so that a rerun can check the inputs.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::parallel;
use logstep_io::fs;
use logstep_protocol::{
    saved::intake::{Intake, Reading},
    stored,
};
use logstep_state::errors::outlast_trouble;
use logstep_store::{
    anchor::Anchor,
    ranges::RangeSet,
    run,
    storage::{ensure_dir, patiently, replace_within, until_seen},
    sum::Sum,
};

use crate::listing::pages;

/// The most that a node sends, which is several lanes' worth, and that a record holds.
pub const IN_AN_ANSWER: usize = 2 << 10;
pub const IN_A_RECORD: usize = 1 << 10;

/// The most readings in one file, which take about half a megabyte of memory.
pub const IN_A_FILE: usize = 1 << 11;

/// So many hosts seldom begin the same one of 256 folders at once.
const FEW_HOSTS: usize = 16;

/// Gives an intake whose readings take at most so many bytes. The rest are durable in files.
pub fn save(intake: Intake, most_bytes: usize, state: &Anchor) -> Result<Intake> {
    let Intake { tasks, readings, mut files } = intake;
    let mut readings = merged(readings);
    let more = readings.split_off(IN_A_FILE.min(readings.len()));
    let save_some = |some: &&[Reading]| {
        write(&stored::encode(&Intake { readings: some.to_vec(), ..Intake::default() })?, state)
    };
    for sum in parallel::map(&Vec::from_iter(more.chunks(IN_A_FILE)), save_some) {
        files.push(sum?);
    }
    let content = Intake { tasks: RangeSet::default(), readings, files };
    let bytes = stored::encode(&content)?;
    Ok(match bytes.len() <= most_bytes {
        true => Intake { tasks, ..content },
        false => Intake { tasks, readings: Vec::new(), files: vec![write(&bytes, state)?] },
    })
}

/// Makes the folders that so many `hosts` would otherwise make at once. GlusterFS may give such a one two identities,
/// and then fail every call on it. If this fails, they still try.
pub fn make_folders(state: &Anchor, hosts: usize) {
    let folder_of =
        |first: u64| path_of(Sum { crc: first << 56, bytes: 0 }, state.home()).with_file_name("");
    let folders = Vec::from_iter((0..256).map(folder_of));
    if hosts > 1
        && folders[0].parent().is_some_and(|top| fs::create_dir(top).is_ok())
        && hosts > FEW_HOSTS
    {
        parallel::map(&folders, |it| _ = fs::create_dir(it));
    }
}

fn write(content: &[u8], state: &Anchor) -> Result<Sum> {
    let bytes = pages::pack(content)?;
    let sum = Sum::of(&bytes);
    let path = path_of(sum, state.home());
    let folders = Vec::from_iter(path.ancestors().skip(1).take(3));
    let write = || {
        // Under a wrong mount there is no state folder, and none is to be made.
        folders[..2].iter().rev().try_for_each(ensure_dir)?;
        replace_within(state, &path, bytes.clone(), |_| Ok(()))?;
        state.open(&path)?;
        folders.iter().try_for_each(|folder| state.sync_dir(folder))
    };
    patiently(write).map_err(|cause| run::Error::Io {
        action: "write",
        path: path.clone(),
        cause,
    })?;
    Ok(sum)
}

/// What one file holds, unless it is damaged or gone. It may name further files.
pub fn load(file: Sum, state: &Anchor) -> Result<Option<Intake>> {
    read(file, state)?.map(|bytes| stored::decode(&pages::unpack(&bytes)?)).transpose()
}

/// Sorts readings by their file, and makes one of those that differ only in their tasks.
pub fn merged(readings: Vec<Reading>) -> Vec<Reading> {
    let mut tasks_of = BTreeMap::<_, Vec<RangeSet>>::new();
    for Reading { file, receipt, tasks } in readings {
        tasks_of.entry((file, receipt)).or_default().push(tasks);
    }
    let reading = |((file, receipt), tasks): (_, Vec<_>)| Reading {
        file,
        receipt,
        tasks: tasks.iter().collect(),
    };
    tasks_of.into_iter().map(reading).collect()
}

fn read(sum: Sum, state: &Anchor) -> Result<Option<Vec<u8>>> {
    let path = path_of(sum, state.home());
    let read = || Ok(until_seen(|| state.find(&path))?.map(fs::File::read_all).transpose()?);
    let bytes = outlast_trouble(read).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.filter(|bytes| Sum::of(bytes) == sum))
}

/// They are spread over 256 folders.
fn path_of(sum: Sum, state: &Path) -> PathBuf {
    state.join(format!("receipts/{:02x}/{:016x}", sum.crc >> 56, sum.crc))
}
