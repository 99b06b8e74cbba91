//! Choosing the readings that planning holds against their files.
//!
//! That goes through all receipts, which takes a campaign's planning host long enough to be lost meanwhile. So it
//! leaves a bookmark as it goes, for the host that takes its place.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::Result;
use logstep_io::{fs, time};
use logstep_protocol::saved::intake::Reading;
use logstep_store::note;
use logstep_timing::RENDEZVOUS;
use serde::{Deserialize, Serialize};

use super::trail::{Place, Trail};

/// Planning holds at most so many readings against their files, beside the urgent ones.
pub const MOST_READINGS: usize = 1 << 17;

/// The first bookmark comes after so many batches, about half a second's. Each further one comes after twice as many.
const FIRST_BOOKMARK: u32 = 64;

/// What has been chosen so far.
#[derive(Default, Serialize, Deserialize)]
pub struct Selection {
    pub readings: Vec<Reading>,
    /// The files of which every reading is among them.
    pub urgent: BTreeSet<PathBuf>,
    /// Whether any reading has been left out.
    pub is_partial: bool,
    /// Whether the first pass is under way, which only finds the urgent files.
    seeks_urgent: bool,
    place: Place,
}

/// Where the bookmark of one selection lies.
pub struct Bookmark<'a> {
    /// None is left unless this folder exists.
    pub scratch: &'a Path,
    /// Stands for the trail, and for what is urgent.
    pub key: u64,
}

impl Selection {
    /// Follows a `trail` to its end. A file is urgent if any reading of it `is_urgent`.
    pub fn of(
        trail: &mut Trail,
        is_urgent: Option<&dyn Fn(&Reading) -> bool>,
        bookmark: Option<Bookmark>,
    ) -> Result<Self> {
        let (start, seeks_urgent) = (trail.place.clone(), is_urgent.is_some());
        let fresh = || Self { seeks_urgent, place: start.clone(), ..Self::default() };
        let mut chosen = bookmark.as_ref().and_then(Bookmark::find).unwrap_or_else(fresh);
        trail.place.clone_from(&chosen.place);
        for batches in 1u32.. {
            match (trail.next_batch()?, is_urgent.filter(|_| chosen.seeks_urgent)) {
                (Some(batch), Some(is_urgent)) => chosen
                    .urgent
                    .extend(batch.readings.into_iter().filter(is_urgent).map(|it| it.file)),
                (None, Some(_)) => (chosen.seeks_urgent, trail.place) = (false, start.clone()),
                (Some(batch), None) => batch.readings.into_iter().for_each(|it| chosen.offer(it)),
                (None, None) => break,
            }
            if batches >= FIRST_BOOKMARK && batches.is_power_of_two() {
                chosen.place.clone_from(&trail.place);
                bookmark.iter().for_each(|it| it.put(&chosen));
            }
        }
        bookmark.inspect(|it| _ = fs::remove_file(it.path()));
        Ok(chosen)
    }

    fn offer(&mut self, reading: Reading) {
        match self.readings.len() < MOST_READINGS || self.urgent.contains(&reading.file) {
            true => self.readings.push(reading),
            false => self.is_partial = true,
        }
    }
}

impl Bookmark<'_> {
    /// An old one does not count, since receipts may have been lost behind it.
    fn find(&self) -> Option<Selection> {
        let (key, date, chosen): (u64, SystemTime, _) = note::find(&self.path())?;
        (key == self.key && time::age(date) < RENDEZVOUS).then_some(chosen)
    }

    fn put(&self, chosen: &Selection) {
        note::put(&self.path(), &(self.key, time::date(), chosen), self.scratch);
    }

    fn path(&self) -> PathBuf {
        self.scratch.join("review")
    }
}
