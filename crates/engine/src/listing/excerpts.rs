//! Telling apart files of one size and date, by [excerpts](Checksum::of_excerpts) of their content.
//!
//! A source's first listing reads a little of every file. A later one does so again only where the
//! item's [identity](Item::identity) has changed. So a `chmod` or a copy costs that reading, but no saved work.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
};

use anyhow::{Error, Result};
use logstep_api::{Checksum, Item, Job, Source, parallel};
use logstep_io::thread;
use logstep_protocol::saved::listing::Listing;
use logstep_timing::UNSEEN;

use super::pages;

/// Items that are read together, and on how many threads. On a network file system each mostly waits.
const BATCH: usize = 1024;
const THREADS: usize = 8;

/// So few items are read in any case, since some mounts make up their inodes and times.
const FEW: usize = 64;

/// The excerpts that an earlier listing has, by identity.
#[derive(Default)]
pub struct Known(HashMap<u64, Vec<u32>>);

impl Known {
    /// What cannot be read of the listing costs only time.
    pub fn from(listing: &Listing, state: &Path) -> Self {
        let items = pages::items(listing, state).map_while(Result::ok);
        let read = items.map(|(_, item)| item).filter(|item| !item.excerpts.is_empty());
        let known = HashMap::from_iter(read.filter_map(|it| Some((it.identity?, it.excerpts))));
        if known.len() > FEW { Self(known) } else { Self::default() }
    }

    /// As [`Job::list`], but each item that has an identity gets its excerpts, or else an error.
    pub fn list(
        &self,
        job: &dyn Job,
        source: &Source,
        add: &mut dyn FnMut(Item, Option<Error>) -> Result<()>,
    ) -> Result<()> {
        let mut batch = Vec::new();
        let mut pass_on = |batch: &mut Vec<Item>| {
            let mut errors = self.fill_in(job, batch)?;
            batch.drain(..).enumerate().try_for_each(|(at, item)| add(item, errors.remove(&at)))
        };
        job.list(source, &mut |item| {
            let can_wait = item.identity.is_some();
            batch.push(item);
            if can_wait && batch.len() < BATCH { Ok(()) } else { pass_on(&mut batch) }
        })?;
        pass_on(&mut batch)
    }

    /// Gives the errors that last, by their items' places. It fails if all have one, as on a bad mount.
    fn fill_in(&self, job: &dyn Job, items: &mut [Item]) -> Result<BTreeMap<usize, Error>> {
        let mut unknown = Vec::new();
        for (at, item) in items.iter_mut().enumerate().filter(|(_, item)| item.bytes() > 0) {
            match item.identity.map(|identity| self.0.get(&identity)) {
                Some(Some(excerpts)) => item.excerpts.clone_from(excerpts),
                Some(None) => unknown.push(at),
                None => {}
            }
        }
        let mut errors = read(job, items, &unknown);
        for pause in UNSEEN.pauses() {
            if errors.is_empty() {
                break;
            }
            thread::sleep(pause);
            errors = read(job, items, &Vec::from_iter(errors.into_keys()));
        }
        match errors.len() == items.len() {
            true => errors.into_values().next().map_or(Ok(BTreeMap::new()), Err),
            false => Ok(errors),
        }
    }
}

/// Reads the excerpts of the items in these `places`, and gives the errors.
fn read(job: &dyn Job, items: &mut [Item], places: &[usize]) -> BTreeMap<usize, Error> {
    let found = parallel::map_on(THREADS, places, |&at| {
        let files = items[at].files.iter();
        files.map(|(file, _)| Checksum::of_excerpts(&job.path_of(file))).collect::<Result<_>>()
    });
    let mut errors = BTreeMap::new();
    for (&at, excerpts) in places.iter().zip(found) {
        match excerpts {
            Ok(excerpts) => items[at].excerpts = excerpts,
            Err(error) => _ = errors.insert(at, error),
        }
    }
    errors
}
