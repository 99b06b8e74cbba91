//! One node's part of the table.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Error, Result, bail, ensure};
use logstep_api::{Aspect, Environment, Use, UseTable, Version, temporary_folders::Names};
use logstep_io::{fs, sync::Mutex};
use logstep_protocol::stored;
use logstep_state::{JobSpec, errors::is_not_found};
use logstep_store::{
    anchor::{Anchor, WrongMount},
    storage::until_seen,
    stuck::Patience,
};

use super::{
    Comparer, Entry, Listed, MOST_COMMON_ENTRIES, USES, dissent,
    examiner::is_of_bulk,
    first_listings::FirstListings,
    first_path,
    footprint::Footprint,
    is_closer_look,
    journal::{self, Journal},
    large_files, launch_folder, read_head, work_folder,
};
use crate::names::tables;

type Key = (PathBuf, Aspect);

/// Holds a node's attempts to one version of each path. It touches no storage before the first call.
pub struct Table {
    spec: JobSpec,
    /// The serial run has no state folder, and keeps its table in memory.
    launch: Option<(Anchor, u64)>,
    opened: Mutex<Option<Arc<Opened>>>,
    listings: Mutex<Option<FirstListings>>,
}

struct Opened {
    comparer: Comparer,
    environment: Option<Arc<Environment>>,
    entries: Mutex<Entries>,
    /// With the work's folder.
    storage: Option<(Anchor, PathBuf)>,
    host: Option<u64>,
    /// The launch that began the saved work.
    work: u64,
}

#[derive(Default)]
struct Entries {
    known: HashMap<Key, Entry>,
    /// The [bulk](is_of_bulk) among those that has a second entry, since a second attempt has read it.
    repeated: HashSet<Key>,
    listed: Listed,
    unsynced: Vec<Entry>,
    /// How many have left that list.
    synced: usize,
    /// A sync takes it away. If that never returns, the next starts another.
    journal: Option<Journal>,
    /// Whether those of the first mapper are known, and those of the first reducer.
    has_first: [bool; 2],
}

impl Table {
    /// That of a job that is watching.
    pub fn of(spec: &JobSpec, launch: Option<(Anchor, u64)>) -> Option<Arc<Self>> {
        spec.job.watching()?;
        // The serial run has no planner, and its tasks are yet to make names of their own.
        let listings = launch.is_none().then(|| FirstListings::default().completed(spec));
        let (opened, listings) = (Mutex::default(), Mutex::new(listings));
        Some(Arc::new(Self { spec: spec.clone(), launch, opened, listings }))
    }

    /// Whether there is anything to [sync](Self::sync).
    pub fn has_news(&self) -> bool {
        self.opened.lock().clone().is_some_and(|opened| !opened.entries.lock().unsynced.is_empty())
    }

    /// Makes all that has been noted durable. No work may be saved before that. Attempts go on meanwhile.
    pub fn sync(&self) -> Result<()> {
        self.try_sync().map_err(|error| self.blame_mount(error))
    }

    fn try_sync(&self) -> Result<()> {
        let Some((opened, (anchor, launch))) = self.opened.lock().clone().zip(self.launch.clone())
        else {
            return Ok(());
        };
        let mut entries = opened.entries.lock();
        let (new, journal) = (entries.unsynced.clone(), entries.journal.take());
        let end = entries.synced + new.len();
        drop(entries);
        let folder = launch_folder(&self.spec.state, launch);
        let mut journal = journal.unwrap_or_else(|| Journal::new(anchor, folder, USES));
        new.chunks(MOST_COMMON_ENTRIES).try_for_each(|some| journal.append(some))?;

        let mut entries = opened.entries.lock();
        let done = end.saturating_sub(entries.synced);
        entries.unsynced.drain(..done);
        entries.synced += done;
        entries.journal = Some(journal);
        Ok(())
    }

    /// If a failure comes of a wrong mount, says so instead, and has the host told.
    fn blame_mount(&self, error: Error) -> Error {
        let look = |(anchor, launch): &(Anchor, u64)| {
            anchor.find(&launch_folder(anchor.home(), *launch)).err()
        };
        let wrong = self.launch.as_ref().filter(|_| is_not_found(&error)).and_then(look);
        wrong.filter(|it| WrongMount::of(it).is_some()).map_or(error, Error::from)
    }

    fn open(&self) -> Result<Arc<Opened>> {
        let mut slot = self.opened.lock();
        if let Some(opened) = &*slot {
            return Ok(opened.clone());
        }
        let (spec, trust) = (&self.spec, self.spec.options.trust().for_later_changes());
        let own = spec.job.watching().and_then(|it| it.environment);
        let Some((anchor, launch)) = &self.launch else {
            let (comparer, environment) = (Comparer::new(spec, trust, None)?, own.map(Arc::new));
            let opened = Opened {
                comparer,
                environment,
                entries: <_>::default(),
                storage: None,
                host: None,
                work: 0,
            };
            return Ok(slot.insert(Arc::new(opened)).clone());
        };
        let head = read_head(&spec.state, *launch)?;
        let work = head.work;
        let path = head.environment_file(&spec.state);
        let load = |_| {
            let found = until_seen(|| super::load_environment(&path))?.map(Arc::new);
            let found = found.ok_or(io::Error::from(io::ErrorKind::NotFound));
            found.with_context(|| format!("cannot read {}", path.display()))
        };
        let opened = Opened {
            comparer: Comparer::new(spec, trust, Some(&head))?,
            environment: own.map(load).transpose()?,
            entries: Mutex::default(),
            work,
            host: logstep_launcher::host_number(&spec.options),
            storage: Some((anchor.clone(), work_folder(&spec.state, work))),
        };
        Ok(slot.insert(Arc::new(opened)).clone())
    }

    /// The entries of the launch's first attempt to succeed. They are these `own` if that is this one.
    fn first_entries(&self, own: &[Entry], is_of_reducer: bool) -> Result<Vec<Entry>> {
        let Some((anchor, launch)) = &self.launch else { return Ok(Vec::new()) };
        let path = first_path(&launch_folder(&self.spec.state, *launch), is_of_reducer);
        let frames = match journal::read(&path)? {
            Some(frames) => frames,
            None => {
                let bytes = journal::frame(&own[..own.len().min(MOST_COMMON_ENTRIES)])?;
                let (anchor, own_path) = (anchor.clone(), path.clone());
                let create = move || Ok(journal::create_twice(&anchor, &own_path, &bytes));
                // If this host's writes hang, that is for its next save to show, and is no fault of the task.
                let Some(created) = Patience::default().wait_for(create)? else {
                    return Ok(Vec::new());
                };
                created?;
                let found = until_seen(|| journal::read(&path))?;
                found.with_context(|| format!("{} has vanished", path.display()))?
            }
        };
        Ok(frames.iter().map(|it| stored::decode(it)).collect::<Result<Vec<Vec<_>>>>()?.concat())
    }

    /// Only notes dissent from the first mapper.
    fn compare_with_first(&self, uses: &[Use]) -> Result<()> {
        let Some((_, launch)) = &self.launch else { return Ok(()) };
        let opened = self.open()?;
        let own: HashMap<_, _> = uses.iter().map(|it| (opened.comparer.key_of(it), it)).collect();
        let path = first_path(&launch_folder(&self.spec.state, *launch), false);
        for frame in journal::read(&path)?.unwrap_or_default() {
            for first in stored::decode::<Vec<Entry>>(&frame)? {
                if let Some(used) = own.get(&opened.comparer.key_of(&first.used)) {
                    opened.difference(&first.used, used)?;
                }
            }
        }
        Ok(())
    }

    fn add(&self, uses: Vec<Use>, is_of_reducer: bool) -> Result<()> {
        let opened = self.open()?;
        let mut entries = opened.entries.lock();
        let mut new = opened.select_new(&entries, uses, is_of_reducer)?;
        if !entries.has_first[usize::from(is_of_reducer)] {
            // Such an entry would contradict the very use that it is of.
            let lasting = new.iter().filter(|it| it.used.version != Version::Updated);
            let firsts = self.first_entries(&Vec::from_iter(lasting.cloned()), is_of_reducer)?;
            opened
                .storage
                .iter()
                .for_each(|(anchor, work)| large_files::sum(anchor, work, &firsts));
            for first in firsts {
                entries.listed.add(&opened.comparer, &first.used);
                entries.known.entry(opened.comparer.key_of(&first.used)).or_insert(first);
            }
            entries.has_first[usize::from(is_of_reducer)] = true;
            let uses = new.into_iter().map(|it| it.used).collect();
            new = opened.select_new(&entries, uses, is_of_reducer)?;
            // Its attempts now speak for its mounts, also if it is gone by the time the others are asked.
            if let (Some((anchor, _)), Some(_), false) =
                (&opened.storage, opened.host, is_of_reducer)
            {
                tables::note_own_heard(anchor, opened.work);
            }
        }
        new.iter().for_each(|it| entries.listed.add(&opened.comparer, &it.used));
        // What is forgotten is on storage, where the leader will compare it.
        if entries.known.len() > 2 * MOST_COMMON_ENTRIES && self.launch.is_some() {
            (entries.known, entries.repeated, entries.has_first) = <_>::default();
        }
        for entry in &new {
            let key = opened.comparer.key_of(&entry.used);
            if entries.known.insert(key.clone(), entry.clone()).is_some() && is_of_bulk(&entry.used)
            {
                entries.repeated.insert(key);
            }
        }
        if self.launch.is_some() {
            entries.unsynced.extend(new);
        }
        Ok(())
    }
}

impl UseTable for Table {
    fn note_uses(&self, uses: Vec<Use>, is_of_reducer: bool) -> Result<()> {
        self.add(uses, is_of_reducer).map_err(|error| self.blame_mount(error))
    }

    fn note_first_looks(&self, uses: Vec<Use>) -> Result<()> {
        self.compare_with_first(&uses).map_err(|error| self.blame_mount(error))
    }

    fn footprint(&self, uses: Vec<Use>, is_private: &dyn Fn(&OsStr) -> bool) -> Result<Vec<u8>> {
        let patterns = self.spec.job.watching().unwrap_or_default().patterns;
        let comparer = Comparer::new(&self.spec, self.spec.options.trust(), None)?;
        Ok(postcard::to_stdvec(&Footprint::of(uses, &comparer, patterns, is_private))?)
    }

    fn retrace(&self, footprint: &[u8]) -> Result<Result<Vec<Use>, String>> {
        match postcard::from_bytes::<Footprint>(footprint) {
            Ok(it) => {
                let comparer = Comparer::new(&self.spec, self.spec.options.trust(), None)?;
                it.retrace(&comparer, &|folder| self.first_listing(folder))
            }
            Err(_) => Ok(Err("another version of logstep has noted what it used".into())),
        }
    }

    fn first_listing(&self, folder: &Path) -> Result<Option<Names>> {
        self.open().map_err(|error| self.blame_mount(error))?;
        let slot = &mut *self.listings.lock();
        if let (None, Some((_, launch))) = (&slot, &self.launch) {
            *slot = Some(FirstListings::read(&launch_folder(&self.spec.state, *launch))?);
        }
        slot.as_ref().map_or(Ok(None), |it| Ok(it.get(folder)?.cloned()))
    }

    fn environment(&self) -> Result<Option<Arc<Environment>>> {
        self.open().map(|it| it.environment.clone()).map_err(|error| self.blame_mount(error))
    }
}

impl Opened {
    /// The entries that one attempt's uses add to the known ones, unless they contradict those or each other.
    fn select_new(
        &self,
        Entries { known, repeated, listed, .. }: &Entries,
        uses: Vec<Use>,
        is_of_reducer: bool,
    ) -> Result<Vec<Entry>> {
        let mut new = HashMap::<Key, Entry>::new();
        for used in uses {
            let (key, mut entry) = (self.comparer.key_of(&used), Entry { used, is_of_reducer });
            let used = &entry.used;
            let says_more = match new.get(&key).or_else(|| known.get(&key)) {
                None => true,
                Some(earlier) => {
                    self.refuse(used, self.difference(&earlier.used, used)?)?;
                    entry.is_of_reducer &= earlier.is_of_reducer;
                    is_closer_look(used, &earlier.used)
                        || listed.is_narrowed_by(&self.comparer, used)
                        || earlier.is_of_reducer && !is_of_reducer
                        || is_of_bulk(used) && !repeated.contains(&key)
                }
            };
            if says_more && self.is_to_be_compared(used)? {
                self.refuse(used, listed.difference(&self.comparer, &entry))?;
                new.insert(key, entry);
            }
        }
        Ok(new.into_values().collect())
    }

    /// How a use contradicts an `earlier` one, if it does. This host then leaves word of that.
    fn difference(&self, earlier: &Use, used: &Use) -> Result<Option<String>> {
        let difference = self.comparer.difference(earlier, &used.version);
        if let Some(((anchor, folder), how)) = self.storage.as_ref().zip(difference.as_ref()) {
            dissent::note(anchor, folder, self.host, earlier, &used.version, how)?;
        }
        Ok(difference)
    }

    /// Fails if a use has met a `difference`.
    fn refuse(&self, used: &Use, difference: Option<String>) -> Result<()> {
        let Some(difference) = difference else { return Ok(()) };
        self.storage.iter().try_for_each(|it| self.comparer.note_met(&it.0, used))?;
        bail!(
            "{difference}. It has changed while the job ran, or it differs between hosts. If the answer \
             does not depend on it, give --host-path"
        )
    }

    /// For a use that is not yet in the table.
    fn is_to_be_compared(&self, used @ Use { path, version }: &Use) -> Result<bool> {
        let Comparer { output, working, .. } = &self.comparer;
        // A look at what is absent may have been for the output, but it costs a resume nothing.
        if *version == Version::Absent || !self.comparer.is_output(path) {
            return Ok(true);
        }
        let is_old = fs::resolve(working.join(path)).is_ok_and(|real| real.starts_with(output));
        ensure!(
            !(is_old && matches!(version, Version::File { is_read: true, .. })),
            "--overwrite would delete the input {} with the old output {}: copy it elsewhere first, or \
             choose another --output",
            used.name(),
            output.display()
        );
        Ok(false)
    }
}
