//! The receipts that a node has to hand in: those of the tasks that it holds, and of the shared files.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::Receipt;
use logstep_io::sync::Mutex;
use logstep_protocol::{
    message::record::Launch,
    saved::intake::{Intake, Reading},
};
use logstep_store::ranges::RangeSet;

/// The receipts of one task, each with its file.
pub type TaskReceipts = (u64, Vec<(PathBuf, Receipt)>);

/// The receipts of unsaved tasks.
#[derive(Default)]
pub struct ReceiptBook(Mutex<Pages>);

#[derive(Default)]
struct Pages {
    /// Those that have no receipts are among them.
    tasks: RangeSet,
    receipts: BTreeMap<u64, Vec<(PathBuf, Receipt)>>,
}

impl ReceiptBook {
    /// Takes the receipts of those attempts whose pairs are `kept`.
    pub fn add(&self, kept: &RangeSet, receipts: Vec<TaskReceipts>) {
        let mut book = self.0.lock();
        book.tasks.add(kept);
        book.receipts.extend(receipts.into_iter().filter(|(task, _)| kept.contains(*task)));
    }

    pub fn forget(&self, saved: &RangeSet) {
        let mut book = self.0.lock();
        book.tasks.remove(saved);
        for tasks in saved.ranges() {
            book.receipts.extract_if(tasks.clone(), |_, _| true).for_each(drop);
        }
    }

    /// That of some tasks, but for any that have been saved meanwhile, with their receipts.
    pub fn intake_of(&self, tasks: &RangeSet) -> Intake {
        let (book, mut readings) = (self.0.lock(), Vec::new());
        let tasks = tasks.within(&book.tasks);
        for (&task, receipts) in
            tasks.ranges().iter().flat_map(|it| book.receipts.range(it.clone()))
        {
            let reading = |(file, receipt)| Reading { file, receipt, tasks: task.into() };
            readings.extend(receipts.iter().cloned().map(reading));
        }
        Intake { tasks, readings, files: Vec::new() }
    }
}

/// A reading by all tasks of each shared file, as this host has loaded it into `folder`.
pub fn of_shared_files(launch: &Launch, folder: &Path) -> Result<Vec<Reading>> {
    let mut readings = Vec::new();
    for file in launch.files_with_receipts() {
        let receipt = Receipt { stamp: file.stamp, ..Receipt::of_file(&folder.join(&file.name))? };
        readings.push(Reading { file: file.path.clone(), receipt, tasks: (0..u64::MAX).into() });
    }
    Ok(readings)
}
