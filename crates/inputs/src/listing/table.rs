//! Finding the item of a task.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Item, Items, TaskId};
use logstep_io::{
    sync::{Condvar, Mutex},
    time::Instant,
};
use logstep_protocol::saved::listing::Listing;
use logstep_store::run::Folder;
use logstep_timing::{OVERDUE, POLL};

use super::pages::{Page, Pages};

/// Tasks are dealt in ranges, so a node's next few are mostly on a page that it has just read.
const CACHED_PAGES: usize = 8;

/// Where the listings of a launch lie.
pub struct ItemTable {
    folder: Folder,
    /// Each listing by its first task.
    listings: Mutex<BTreeMap<u64, Listing>>,
    has_grown: Condvar,
    recent: Mutex<VecDeque<Arc<Page>>>,
}

impl ItemTable {
    /// An empty table. The listings that nodes make will lie in `folder`.
    pub fn new(folder: Folder) -> Self {
        let (listings, has_grown, recent) = Default::default();
        Self { folder, listings, has_grown, recent }
    }

    /// Takes listings that nodes have made.
    pub fn insert(&self, listings: &[Listing]) {
        self.listings.lock().extend(listings.iter().map(|it| (it.task_range().start, it.clone())));
        self.has_grown.notify_all();
    }

    /// Finds a task's listing, and waits briefly for it: a task may start just before the node has
    /// stored the listing that it belongs to.
    fn await_listing(&self, task: u64, cx: &Context) -> Result<Listing> {
        let mut listings = self.listings.lock();
        let began = Instant::now();
        while began.elapsed() < OVERDUE {
            match listings.range(..=task).next_back() {
                Some((_, it)) if task < it.task_range().end => return Ok(it.clone()),
                _ => cx.check_wanted()?,
            }
            listings = self.has_grown.wait_timeout(listings, POLL.having_waited(began.elapsed()));
        }
        anyhow::bail!("task {task} is in no listing")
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
        let page =
            Arc::new(Pages::open(&self.await_listing(task, cx)?, &self.folder)?.page_of(task)?);
        let mut recent = self.recent.lock();
        recent.truncate(CACHED_PAGES - 1);
        recent.push_front(page.clone());
        find(&page).with_context(|| format!("task {task} is not in its listing"))
    }
}
