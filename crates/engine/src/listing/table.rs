//! Finding the item of a task.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Item, Items, TaskId};
use logstep_io::{
    sync::{Condvar, Mutex},
    time::Instant,
};
use logstep_protocol::saved::listing::{BatchId, Listing};
use logstep_store::run::{Extent, Folder};
use logstep_timing::{OVERDUE, POLL};

use super::pages::{self, Page, Stored};

/// Tasks are dealt in ranges, so a node's next few are mostly on a page that it has just read.
const CACHED_PAGES: usize = 8;

/// Where the listings of a launch lie.
pub struct ItemTable {
    folder: Folder,
    /// Each listing by its first task.
    listings: Mutex<BTreeMap<u64, Location>>,
    has_grown: Condvar,
    recent: Mutex<VecDeque<Arc<Page>>>,
}

/// Where one listing lies.
#[derive(Clone)]
struct Location {
    /// The task after its last.
    end: u64,
    place: Place,
    directory: Extent,
}

#[derive(Clone)]
enum Place {
    Memory(Arc<[u8]>),
    File(BatchId),
}

impl ItemTable {
    /// An empty table. The listings that nodes make will lie in `folder`.
    pub fn new(folder: Folder) -> Self {
        let (listings, has_grown, recent) = Default::default();
        Self { folder, listings, has_grown, recent }
    }

    /// Takes the serial run's listings, which lie in `pages`, each given by its tasks and its directory.
    pub fn insert_in_memory(
        &self,
        pages: Vec<u8>,
        listings: impl IntoIterator<Item = (Range<u64>, Extent)>,
    ) {
        let place = Place::Memory(pages.into());
        for (tasks, directory) in listings {
            self.insert(tasks, place.clone(), directory);
        }
    }

    /// Takes listings that nodes have made.
    pub fn insert_stored(&self, listings: &[Listing]) {
        for listing in listings {
            self.insert(listing.task_range(), Place::File(listing.batch), listing.directory);
        }
    }

    fn insert(&self, tasks: Range<u64>, place: Place, directory: Extent) {
        self.listings.lock().insert(tasks.start, Location { end: tasks.end, place, directory });
        self.has_grown.notify_all();
    }

    /// Finds a task's listing, and waits briefly for it: a task may start just before the node has
    /// stored the listing that it belongs to.
    fn await_location(&self, task: u64, cx: &Context) -> Result<Location> {
        let mut listings = self.listings.lock();
        let began = Instant::now();
        while began.elapsed() < OVERDUE {
            match listings.range(..=task).next_back() {
                Some((_, location)) if task < location.end => return Ok(location.clone()),
                _ => cx.check_wanted()?,
            }
            listings = self.has_grown.wait_timeout(listings, POLL.having_waited(began.elapsed()));
        }
        anyhow::bail!("task {task} is in no listing")
    }

    fn read_page(&self, task: u64, cx: &Context) -> Result<Page> {
        let Location { place, directory, .. } = self.await_location(task, cx)?;
        let stored = match &place {
            Place::File(batch) => {
                Stored::File(self.folder.open(&batch.file()).map_err(pages::unreadable)?)
            }
            Place::Memory(pages) => Stored::Memory(pages),
        };
        let directory = stored.directory(directory)?;
        let before = &directory[..directory.partition_point(|&(first, _)| first <= task)];
        before.last().map_or(Ok(Page::new()), |&(_, page)| stored.page(page))
    }
}

impl Items for ItemTable {
    fn item_of(&self, TaskId(task): TaskId, cx: &Context) -> Result<(Item, u64)> {
        let find = |page: &Arc<Page>| {
            let (tasks, item) = page.get(page.partition_point(|(tasks, _)| tasks.end <= task))?;
            tasks.contains(&task).then(|| (item.clone(), task - tasks.start))
        };
        if let Some(found) = self.recent.lock().iter().find_map(find) {
            return Ok(found);
        }
        let page = Arc::new(self.read_page(task, cx)?);
        let mut recent = self.recent.lock();
        recent.truncate(CACHED_PAGES - 1);
        recent.push_front(page.clone());
        find(&page).with_context(|| format!("task {task} is not in its listing"))
    }
}
