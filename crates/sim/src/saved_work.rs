//! The fourth promise: what was announced as saved stays saved.
//!
//! Damage to a file excuses the loss of the work that lay in that file, once, and of nothing else.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use logstep_protocol::saved::{
    entry::Loss,
    files::{AppendedFile, Body, InPack, SavedPart, SavedPiece},
    ledger::Ledger,
    manifest::{Directory, Manifest},
};
use logstep_protocol::stored::{self, Stored};
use logstep_store::{ranges::RangeSet, run::Extent};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    durability::Durability,
    excuses, executor,
    fake::{
        machines::{self, MachineId},
        processes,
        storage::server,
    },
    job::attempts::{self, Attempt},
    trace,
    verdict::violation,
};

/// What has been announced, and what has happened to the files since.
#[derive(Default)]
pub struct SavedWork {
    pub durability: Durability,
    /// When each phase was first announced, and the tasks that were saved with it.
    phases: BTreeMap<u64, (Duration, u64)>,
    /// Every name of each file that a fault has damaged.
    damaged: Vec<PathBuf>,
    /// The names that each file in a staging folder had when it was linked there.
    links: Vec<Vec<PathBuf>>,
    /// The latest name of each staging folder, by its inode.
    stagings: BTreeMap<usize, PathBuf>,
    /// The spills that lost bytes in a crash. They were not synced, so no saved work lay in them.
    unsynced: Vec<PathBuf>,
    /// The bytes of each manifest and pack when it was last synced, by its file name. The engine deletes them.
    synced: BTreeMap<String, Vec<u8>>,
    /// Every part so far.
    parts: Vec<PathBuf>,
    /// The sealed folders that were withdrawn, and the parts whose only names they held.
    withdrawn: Vec<PathBuf>,
    /// The files that records have given up.
    given_up: BTreeSet<String>,
    /// How many saved tasks each phase gave up, with good cause.
    losses: BTreeMap<u64, u64>,
    /// When each machine was excluded, and so tried old tasks to see whether it was mended.
    exclusions: Vec<(MachineId, Range<Duration>)>,
    /// When each machine was last left out of an epoch.
    left_out: BTreeMap<MachineId, Duration>,
}

impl SavedWork {
    /// The latest phase that was announced, and when.
    pub fn latest(&self) -> (u64, Duration) {
        self.phases.last_key_value().map_or((0, Duration::ZERO), |(&phase, it)| (phase, it.0))
    }

    pub fn note_announcement(&mut self, phase: u64, saved: u64) {
        let (_, first) = *self.phases.entry(phase).or_insert((executor::now(), saved));
        if first != saved {
            violation(format!("phase {phase} saved {first} tasks, and later {saved}"));
        }
    }

    /// Takes the names that a damaged file has now. The log may know it by one that it has lost.
    pub fn note_damage(&mut self, names: Vec<PathBuf>) {
        for name in names {
            let as_sealed = name.to_string_lossy().replace(".withdrawn/", ".staging/").into();
            let earlier = self.links.iter().filter(|names| names.contains(&as_sealed));
            self.damaged.extend(earlier.flatten().cloned().chain([name]));
        }
    }

    /// Takes all names of a file that has just been given one more.
    pub fn note_link(&mut self, names: Vec<PathBuf>) {
        if names.iter().any(|name| self.damaged.contains(name)) {
            self.damaged.extend(names.iter().cloned());
        }
        self.links.push(names);
    }

    /// Takes a name that a staging folder has just been given. If it had another, it has been taken over.
    pub fn note_staging(&mut self, staging: &Path) {
        let inode = server(|server| server.inode(staging));
        let Some(old) = inode.and_then(|it| self.stagings.insert(it, staging.into())) else {
            return;
        };
        trace::count("staging folders taken over", 1);
        for names in self.links.iter_mut().chain([&mut self.damaged]) {
            let moved = Vec::from_iter(
                names.iter().filter_map(|it| Some(staging.join(it.strip_prefix(&old).ok()?))),
            );
            names.splice(..0, moved);
        }
    }

    pub fn note_lost_writes(&mut self, spills: impl Iterator<Item = PathBuf>) {
        self.unsynced.extend(spills);
    }

    pub fn note_sync(&mut self, path: &Path, bytes: Vec<u8>) {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        self.synced.insert(name.into_owned(), bytes);
    }

    pub fn note_part(&mut self, path: &Path) {
        self.parts.push(path.to_owned());
    }

    /// Judges the withdrawal of a sealed folder, which takes the parts so far with it.
    pub fn note_withdrawal(&mut self, staging: PathBuf) {
        if !self.damaged.iter().any(|it| it.starts_with(&staging) || self.parts.contains(it)) {
            violation(format!(
                "{} was withdrawn, though nothing in it was damaged",
                staging.display()
            ));
        }
        self.withdrawn.extend(self.parts.drain(..).chain([staging]));
    }

    pub fn note_left_out(&mut self, machine: MachineId) {
        self.left_out.insert(machine, executor::now());
    }

    /// A host that was left out first says that it is excluded only once its trial has failed.
    pub fn note_exclusion(&mut self, machine: MachineId) {
        let since = self.left_out.remove(&machine).unwrap_or_else(executor::now);
        self.exclusions.push((machine, since..Duration::MAX));
    }

    /// Takes in that a machine is not excluded, whether or not it was.
    pub fn note_return(&mut self, machine: MachineId) {
        for (_, span) in self.exclusions.iter_mut().filter(|(it, _)| *it == machine) {
            span.end = span.end.min(executor::now());
        }
    }

    /// Judges a record that gave work up, between the ledgers before and after it.
    pub fn check_loss(&mut self, loss: &Loss, before: &Ledger, after: &Ledger) {
        trace::count("repairs", 1);
        self.given_up.extend(loss.files.iter().cloned());
        let is_among = |paths: &[PathBuf], file: &str| paths.iter().any(|it| it.ends_with(file));
        for file in &loss.files {
            let is_lost =
                excuses::needed("a damaged file was given up", is_among(&self.damaged, file))
                    || excuses::needed(
                        "a spill that a crash had cut was given up",
                        is_among(&self.unsynced, file),
                    )
                    || excuses::needed(
                        "a withdrawn output's parts were given up",
                        is_among(&self.withdrawn, file),
                    );
            if !is_lost {
                violation(format!("{file} was given up, though no fault had damaged it"));
            }
        }
        for (stage, lost) in before.shape().stages().zip(&loss.units) {
            let mut hit = RangeSet::default();
            for manifest in before.manifests(stage) {
                let mut files = self.files_in(manifest);
                files
                    .retain(|(file, _)| loss.files.contains(file) && is_among(&self.damaged, file));
                files.iter().for_each(|(_, units)| hit.add(&units.within(&manifest.units)));
            }
            if lost.within(&hit) != *lost {
                violation(format!(
                    "{:?} cost the units {lost:?}, and held at most {hit:?}",
                    loss.files
                ));
            }
        }
        let mut parts = before.parts().iter().flat_map(|it| self.files_in(it));
        if loss.parts && !parts.any(|(file, _)| loss.files.contains(&file)) {
            violation(format!("{:?} cost the parts, and held none", loss.files));
        }
        let saved = |ledger: &Ledger| ledger.progress(Default::default()).saved_tasks;
        let tasks = saved(before).saturating_sub(saved(after));
        excuses::needed("the saved tasks in a damaged file ran again", tasks > 0);
        self.losses.insert(after.phases(), tasks);
    }

    /// Judges a record that has saved work. A save may have been under way when a file was given up.
    pub fn check_save(&self, manifest: &Manifest) {
        if let Some((file, _)) =
            self.files_in(manifest).iter().find(|it| self.given_up.contains(&it.0))
        {
            violation(format!("{file} was saved after it had been given up"));
        }
    }

    /// Holds the record at a `position` against storage, given the ledger `before` it, and the manifests that it adds.
    pub fn check_files(&self, position: u64, before: Option<&Ledger>, added: &[&Manifest]) {
        let sound_files = |manifest: &Manifest| {
            let mut files =
                Vec::from_iter(self.files_in(manifest).into_iter().map(|(file, _)| file));
            let lost = || self.damaged.iter().chain(&self.withdrawn);
            files.retain(|file| {
                !self.given_up.contains(file) && !lost().any(|it| it.ends_with(file))
            });
            files.push(manifest.file());
            files
        };
        for manifest in added {
            // A pack of parts may still be growing. A part's table is written after its bytes.
            let tables = tables_of_parts(manifest, &self.synced).unwrap_or_default();
            // A node that has not answered yet may be writing between the others' runs.
            let runs = runs_in_packs(manifest, &self.synced).unwrap_or_default();
            for file in sound_files(manifest) {
                let extents = tables.iter().filter(|it| it.pack == file).map(|it| it.extent);
                let extents = extents.chain(runs.get(&file).into_iter().flatten().copied());
                let mut needed = Vec::from_iter(extents.map(range_of));
                needed.extend(needed.is_empty().then_some(0..usize::MAX));
                needed
                    .into_iter()
                    .for_each(|it| self.durability.check_was_durable(position, &file, it));
            }
        }
        for file in before.into_iter().flat_map(Ledger::all_manifests).flat_map(sound_files) {
            self.durability.check_was_kept(position, &file);
        }
    }

    /// Each file that a manifest named when it was synced, with the units that have pairs in it.
    fn files_in(&self, manifest: &Manifest) -> Vec<(String, RangeSet)> {
        let files = self.synced.get(&manifest.file()).and_then(|it| list_files(manifest, it));
        files.unwrap_or_else(|| {
            violation(format!("{} was saved, but not synced whole", manifest.file()))
        })
    }

    /// Holds each announcement against all that has happened since. `counted` has the attempts whose
    /// pairs are in the output.
    pub fn conclude(&self, tasks: u64, counted: &[usize]) {
        trace::count("phases announced", self.phases.len() as u64);
        let (attempts, mut last) = (attempts::all(), (0, 0));
        let lost_in = |phases: Range<u64>| self.losses.range(phases).map(|it| it.1).sum::<u64>();
        for (&phase, &(when, saved)) in &self.phases {
            if saved + lost_in(last.0 + 1..phase.max(last.0) + 1) < last.1 {
                violation(format!("saved tasks fell from {} to {saved} in phase {phase}", last.1));
            }
            last = (phase, saved);
            let due = tasks - saved + lost_in(phase + 1..u64::MAX);
            // A node that was left out may go on with its old tasks, but a new one is dealt afresh.
            let by_new_nodes = || attempts.iter().filter(|it| processes::started(it.pid) > when);
            let dealt = count_tasks(by_new_nodes().filter(|it| !self.is_trial(it)));
            excuses::needed(
                "an excluded host tried saved tasks",
                count_tasks(by_new_nodes()) > due,
            );
            let redone = counted.iter().filter(|&&it| attempts[it].ended > Some(when)).count();
            if dealt.max(redone as u64) > due {
                violation(format!(
                    "phase {phase} saved {saved} of {tasks} tasks at {when:.3?}, yet {dealt} were \
                     dealt to later nodes, and {redone} counted from later attempts"
                ));
            }
        }
    }

    fn is_trial(&self, attempt: &Attempt) -> bool {
        let machine = machines::of(attempt.pid);
        // A fault may kill the command at the very moment at which an attempt begins.
        let covers = |span: &Range<_>| (span.start..=span.end).contains(&attempt.began);
        self.exclusions.iter().any(|(it, span)| *it == machine && covers(span))
    }
}

/// The engine's own reader is not used, since it is part of what is checked.
fn list_files(manifest: &Manifest, bytes: &[u8]) -> Option<Vec<(String, RangeSet)>> {
    let directory: Directory = decode_at(bytes, manifest.directory)?;
    let mut files: Vec<(String, RangeSet)> = decode_at(bytes, directory.large)?;
    for page in directory.pages {
        let pieces: Vec<SavedPiece> = decode_at(bytes, page)?;
        files.extend(pieces.into_iter().map(|it| (it.run.file, it.units)));
    }
    let appended: Vec<AppendedFile> = decode_at(bytes, directory.appended)?;
    files.extend(appended.into_iter().map(|it| (it.content.file, it.group.into())));
    let parts: Vec<SavedPart> = decode_at(bytes, directory.parts)?;
    let of_parts = parts.iter().flat_map(SavedPart::files);
    files.extend(of_parts.map(|file| (file.clone(), RangeSet::default())));
    Some(files)
}

/// The tables of a manifest's packed parts, and their notes.
fn tables_of_parts(manifest: &Manifest, all: &BTreeMap<String, Vec<u8>>) -> Option<Vec<InPack>> {
    let bytes = all.get(&manifest.file())?;
    let directory: Directory = decode_at(bytes, manifest.directory)?;
    let parts: Vec<SavedPart> = decode_at(bytes, directory.parts)?;
    let table = |body| if let Body::Packed { table, .. } = body { Some(table) } else { None };
    Some(
        parts
            .into_iter()
            .flat_map(|it| it.bodies.into_iter().filter_map(table).chain(it.note))
            .collect(),
    )
}

/// The index and the blocks of each of a manifest's runs, for every pack in which it names nothing else,
/// and whose indexes are all whole.
fn runs_in_packs(
    manifest: &Manifest,
    synced: &BTreeMap<String, Vec<u8>>,
) -> Option<BTreeMap<String, Vec<Extent>>> {
    let bytes = synced.get(&manifest.file())?;
    let directory: Directory = decode_at(bytes, manifest.directory)?;
    let mut indexes = BTreeMap::<_, Vec<_>>::new();
    for page in directory.pages {
        for SavedPiece { run, .. } in decode_at::<Vec<SavedPiece>>(bytes, page)? {
            indexes.entry(run.file).or_default().push(run.index);
        }
    }
    for appended in decode_at::<Vec<AppendedFile>>(bytes, directory.appended)? {
        indexes.remove(&appended.content.file);
    }
    let with_blocks = |(pack, mut extents): (String, Vec<Extent>)| {
        for extent in extents.clone() {
            let index = synced.get(&pack)?.get(range_of(extent))?;
            // An index starts with the list of its blocks.
            let (blocks, _) = postcard::take_from_bytes::<Vec<Extent>>(index).ok()?;
            extents.extend((xxh3_64(index) == extent.checksum).then_some(blocks)?);
        }
        Some((pack, extents))
    };
    Some(indexes.into_iter().filter_map(with_blocks).collect())
}

fn range_of(extent: Extent) -> Range<usize> {
    extent.offset as usize..(extent.offset + extent.bytes) as usize
}

fn decode_at<T: Stored>(bytes: &[u8], extent: Extent) -> Option<T> {
    stored::decode(bytes.get(range_of(extent))?).ok()
}

fn count_tasks<'a>(attempts: impl Iterator<Item = &'a Attempt>) -> u64 {
    attempts.map(|attempt| attempt.task).collect::<BTreeSet<_>>().len() as u64
}
