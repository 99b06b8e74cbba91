//! The receipts that a node has to hand in: those of the tasks that it holds, and of the shared files.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use logstep_api::{Receipt, Sum, TaskId};
use logstep_inputs::receipts::store;
use logstep_io::sync::Mutex;
use logstep_protocol::{
    message::record::Launch,
    saved::intake::{Intake, Reading},
};
use logstep_store::{anchor::Anchor, ranges::RangeSet};

/// The receipts of one attempt at a task.
pub struct TaskReceipts {
    pub task: u64,
    /// Each with its input.
    pub loose: Vec<(PathBuf, Receipt)>,
    /// Those that it has [written aside](write_aside).
    pub files: Vec<Sum>,
}

/// The receipts of unsaved tasks. It keeps about a file's worth in memory, and [spills](Self::spill) the rest.
#[derive(Default)]
pub struct ReceiptBook(Mutex<Book>);

#[derive(Default)]
struct Book {
    /// Those that have no receipts are among them.
    tasks: RangeSet,
    loose: BTreeMap<u64, Vec<(PathBuf, Receipt)>>,
    /// See [`TaskReceipts::files`].
    aside: BTreeMap<u64, Vec<Sum>>,
    pages: Vec<Page>,
}

/// The receipts of many tasks. A phase that saves any of those names them all, and counts only its own.
struct Page {
    /// Those that are still unsaved.
    tasks: RangeSet,
    /// A thread that is writing it holds a second reference.
    intake: Arc<Intake>,
}

impl ReceiptBook {
    /// Takes the receipts of those attempts whose pairs are `kept`.
    pub fn add(&self, kept: &RangeSet, receipts: Vec<TaskReceipts>) {
        let mut book = self.0.lock();
        book.tasks.add(kept);
        for TaskReceipts { task, loose, files } in
            receipts.into_iter().filter(|it| kept.contains(it.task))
        {
            book.loose.insert(task, loose);
            book.aside.remove(&task);
            book.aside.extend((!files.is_empty()).then_some((task, files)));
        }
    }

    pub fn forget(&self, saved: &RangeSet) {
        let mut book = self.0.lock();
        let saved = saved.within(&book.tasks);
        book.tasks.remove(&saved);
        book.drop_loose(&saved);
        book.aside.retain(|task, _| !saved.contains(*task));
        book.pages.iter_mut().for_each(|page| page.tasks.remove(&saved));
        book.pages.retain(|page| !page.tasks.is_empty());
    }

    /// That of some tasks, but for any that have been saved meanwhile, with their receipts.
    pub fn intake_of(&self, tasks: &RangeSet) -> Intake {
        let book = self.0.lock();
        let mut intake = book.loose_intake_of(tasks.within(&book.tasks));
        intake.files.extend(
            book.aside.iter().filter(|(task, _)| tasks.contains(**task)).flat_map(|it| it.1),
        );
        for page in book.pages.iter().filter(|page| page.tasks.meets(tasks)) {
            intake.readings.extend_from_slice(&page.intake.readings);
            intake.files.extend_from_slice(&page.intake.files);
        }
        intake
    }

    /// Moves the receipts of `held` tasks to storage, if there are enough. Another node's attempt may yet count for
    /// any other task. After a failure they stay in memory, and the next call tries again.
    pub fn spill(&self, held: impl Fn() -> RangeSet, state: &Anchor) -> Result<()> {
        loop {
            let loose = self.0.lock().loose.values().flatten().take(store::IN_A_FILE).count();
            let held = (loose == store::IN_A_FILE).then(&held);
            let Some(unwritten) = self.0.lock().page_to_write(held) else { return Ok(()) };
            let written = store::save(Intake::clone(&unwritten), 0, state)?;
            let mut book = self.0.lock();
            if let Some(page) = book.pages.iter_mut().find(|it| Arc::ptr_eq(&it.intake, &unwritten))
            {
                page.intake = Arc::new(written);
            }
        }
    }
}

/// Writes some `receipts` of a `task` that is still running. They count only if its attempt does.
pub fn write_aside(
    TaskId(task): TaskId,
    receipts: Vec<(PathBuf, Receipt)>,
    state: &Anchor,
) -> Result<Vec<Sum>> {
    let readings =
        receipts.into_iter().map(|(file, receipt)| Reading { file, receipt, tasks: task.into() });
    Ok(store::save(Intake { readings: readings.collect(), ..Intake::default() }, 0, state)?.files)
}

impl Book {
    fn loose_of(&self, tasks: &RangeSet) -> impl Iterator<Item = (&u64, &Vec<(PathBuf, Receipt)>)> {
        tasks.ranges().iter().flat_map(|it| self.loose.range(it.clone()))
    }

    fn loose_intake_of(&self, tasks: RangeSet) -> Intake {
        let mut readings = Vec::new();
        for (&task, receipts) in self.loose_of(&tasks) {
            let reading = |(file, receipt)| Reading { file, receipt, tasks: task.into() };
            readings.extend(receipts.iter().cloned().map(reading));
        }
        Intake { tasks, readings, files: Vec::new() }
    }

    fn drop_loose(&mut self, tasks: &RangeSet) {
        for tasks in tasks.ranges() {
            self.loose.extract_if(tasks.clone(), |_, _| true).for_each(drop);
        }
    }

    /// One that is in memory, and that nobody is writing. If there is none, the `held` tasks may fill a new one.
    fn page_to_write(&mut self, held: Option<RangeSet>) -> Option<Arc<Intake>> {
        let is_left =
            |it: &&Page| !it.intake.readings.is_empty() && Arc::strong_count(&it.intake) == 1;
        if let Some(page) = self.pages.iter().find(is_left) {
            return Some(page.intake.clone());
        }
        let (held, mut count) = (held?, 0);
        let fitting = self.loose_of(&held).map_while(|(&task, receipts)| {
            let is_first = count == 0;
            count += receipts.len();
            (is_first || count <= store::IN_A_FILE).then_some(task..task + 1)
        });
        let tasks: RangeSet = fitting.collect();
        if count < store::IN_A_FILE {
            return None;
        }
        let Intake { tasks, readings, .. } = self.loose_intake_of(tasks);
        let intake = Arc::new(Intake { readings, ..Intake::default() });
        self.drop_loose(&tasks);
        self.pages.push(Page { tasks, intake: intake.clone() });
        Some(intake)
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
