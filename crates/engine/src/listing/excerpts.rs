//! Telling apart files of one size and date, by [excerpts](Checksum::of_excerpts) of their content.
//!
//! A source's first listing reads a little of every file. A later one does so again only where the
//! item's [identity](Item::identity) has changed. So a `chmod` or a copy costs that reading, but no saved work.

use std::{collections::HashMap, path::Path};

use anyhow::Result;
use logstep_api::{Checksum, Item, Job, Source, parallel};
use logstep_protocol::saved::listing::Listing;

use super::pages;

/// Items that are read together, and on how many threads. On a network file system each mostly waits.
const BATCH: usize = 1024;
const THREADS: usize = 8;

/// So few items are read in any case, since some mounts make up their inodes and times.
const FEW: usize = 64;

/// The excerpts that an earlier listing has, by identity.
#[derive(Default)]
pub struct Known(HashMap<u64, u32>);

impl Known {
    /// What cannot be read of the listing costs only time.
    pub fn from(listing: &Listing, state: &Path) -> Self {
        let items = pages::items(listing, state).map_while(Result::ok);
        let known = HashMap::from_iter(items.filter_map(|(_, it)| it.identity.zip(it.excerpts)));
        if known.len() > FEW { Self(known) } else { Self::default() }
    }

    /// As [`Job::list`], but each item that has an identity gets its excerpts.
    pub fn list(
        &self,
        job: &dyn Job,
        source: &Source,
        add: &mut dyn FnMut(Item) -> Result<()>,
    ) -> Result<()> {
        let mut batch = Vec::new();
        let mut pass_on = |batch: &mut Vec<Item>| {
            self.fill_in(job, batch)?;
            batch.drain(..).try_for_each(&mut *add)
        };
        job.list(source, &mut |item| {
            let can_wait = item.identity.is_some();
            batch.push(item);
            if can_wait && batch.len() < BATCH { Ok(()) } else { pass_on(&mut batch) }
        })?;
        pass_on(&mut batch)
    }

    fn fill_in(&self, job: &dyn Job, items: &mut [Item]) -> Result<()> {
        let mut unknown = Vec::new();
        for item in items.iter_mut().filter(|item| item.bytes() > 0) {
            match item.identity.map(|identity| self.0.get(&identity)) {
                Some(Some(&excerpts)) => item.excerpts = Some(excerpts),
                Some(None) => unknown.push(item),
                None => {}
            }
        }
        let read = parallel::map_on(THREADS, &unknown, |item| {
            item.files.iter().try_fold(0u32, |sum, (file, _)| {
                anyhow::Ok(sum.rotate_left(1) ^ Checksum::of_excerpts(&job.path_of(file))?)
            })
        });
        for (item, excerpts) in unknown.into_iter().zip(read) {
            item.excerpts = Some(excerpts?);
        }
        Ok(())
    }
}
