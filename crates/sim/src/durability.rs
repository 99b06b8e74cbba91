//! Holding each record of the log against storage, as that was when the record was made.
//!
//! A power cut shows a missing sync only if it comes at the right moment, and a file that is deleted too soon only
//! if it is then needed. These two rules show both in every run:
//!
//! - All files of saved work are durable before a record names them.
//! - They are still there when the next record has become durable.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::Path,
};

use crate::{
    cluster::STATE,
    fake::{event::Call, storage::server},
    trace,
    verdict::violation,
};

/// The names of the state folder's files at two moments of each record, by its position.
#[derive(Default)]
pub struct Durability {
    /// Those that were durable as the record got its name, each with its bytes that were not.
    durable: BTreeMap<u64, BTreeMap<String, Vec<Range<usize>>>>,
    /// All, as that name became durable.
    present: BTreeMap<u64, BTreeSet<String>>,
    unsynced: Vec<u64>,
}

impl Durability {
    /// Takes a call that has just had its effect.
    pub fn observe(&mut self, call: Call, path: &Path) {
        let Ok(name) = path.strip_prefix(Path::new(STATE).join("log")) else { return };
        match (call, name.to_string_lossy().parse()) {
            (Call::Link, Ok(position)) => {
                let files = server(|it| it.durable_files(STATE.as_ref())).into_iter();
                self.durable
                    .insert(position, files.map(|(risks, it)| (name_of(&it), risks)).collect());
                self.unsynced.push(position);
            }
            (Call::Sync, _) if name.as_os_str().is_empty() => {
                for position in self.unsynced.drain(..) {
                    let files = server(|it| it.files(STATE.as_ref()));
                    self.present.insert(position, files.iter().map(|it| name_of(it)).collect());
                }
            }
            _ => {}
        }
    }

    /// Judges the record at a `position`, which has saved work that lies in these `bytes` of a `file`.
    pub fn check_was_durable(&self, position: u64, file: &str, bytes: Range<usize>) {
        let Some(files) = self.durable.get(&position) else { return };
        let is_apart = |risk: &Range<usize>| risk.end <= bytes.start || bytes.end <= risk.start;
        if !files.get(file).is_some_and(|risks| risks.iter().all(is_apart)) {
            violation(format!("record {position} has saved {file} before that was durable"));
        }
    }

    /// The same for a file of work that was saved before it.
    pub fn check_was_kept(&self, position: u64, file: &str) {
        let Some(files) = self.present.get(&position) else { return };
        trace::count("files held against a record", 1);
        if !files.contains(file) {
            violation(format!(
                "{file} was deleted while the log named it, before record {position}"
            ));
        }
    }
}

fn name_of(file: &Path) -> String {
    file.file_name().unwrap_or_default().to_string_lossy().into_owned()
}
