//! Compares a new listing with the one that saved work was based on, an item at a time.

use std::{ops::Range, path::Path, vec};

use anyhow::Result;
use logstep_api::{Item, Job, Source, parallel};
use logstep_protocol::{
    saved::{ledger::Ledger, listing::Expected},
    shape::reserved_for,
};
use logstep_store::{
    anchor::Anchor,
    ranges::RangeSet,
    run::{Extent, Folder},
};

use super::pages::{self, Stored};
use crate::state::{files, refusal::refuse};

/// Sources that one process checks at once. Each may take some megabytes.
const THREADS: usize = 8;

/// An item with its tasks.
type Numbered = (Range<u64>, Item);

/// The items of an earlier listing that saved work depends on.
struct OldItems<'a> {
    stored: Stored<'static>,
    pages: vec::IntoIter<(u64, Extent)>,
    page: vec::IntoIter<Numbered>,
    settled: &'a RangeSet,
}

/// Lists source number `place` as [`list`](super::list) does. If it differs from what is
/// `expected`, fails with an error that names the file.
pub fn list_checked(
    job: &dyn Job,
    (place, source): (u32, &Source),
    expected: Option<&Expected>,
    state: &Path,
    mut add: impl FnMut(Range<u64>, Item) -> Result<()>,
) -> Result<()> {
    let first = reserved_for(place).start;
    let Some(expected) = expected else { return super::list(job, source, first, add) };
    let mut old = OldItems::open(expected, &files::listings(&Anchor::new(state)))?;
    let refuse = |difference: Option<String>| refuse(state, Vec::from_iter(difference));
    super::list(job, source, first, |tasks, item| {
        let new = (tasks, item);
        if old.settled.meets(&new.0.clone().into()) {
            refuse(difference(old.next()?.as_ref(), Some(&new)))?;
        }
        add(new.0, new.1)
    })?;
    refuse(difference(old.next()?.as_ref(), None))
}

/// Lists every source in this one process, for a job that is not going to run. Refuses any change
/// to the `settled` tasks, and gives the number of tasks and the size of their files.
pub fn check_all(
    job: &dyn Job,
    sources: &[Source],
    saved: Option<&Ledger>,
    state: &Path,
) -> Result<(u64, u64)> {
    let settled = saved.map(Ledger::settled_tasks).unwrap_or_default();
    let check = |&(place, source): &(u32, &Source)| {
        let expected = saved.and_then(|ledger| ledger.expected_of(place, &settled));
        let (mut tasks, mut bytes) = (0, 0);
        list_checked(job, (place, source), expected.as_ref(), state, |_, item| {
            (tasks, bytes) = (tasks + item.tasks, bytes + item.bytes());
            Ok(())
        })?;
        anyhow::Ok((tasks, bytes))
    };
    let sizes = parallel::map_on(THREADS, &(0..).zip(sources).collect::<Vec<_>>(), check);
    sizes.into_iter().try_fold((0, 0), |sum, size| size.map(|it| (sum.0 + it.0, sum.1 + it.1)))
}

impl<'a> OldItems<'a> {
    fn open(Expected { listing, tasks }: &'a Expected, folder: &Folder) -> Result<Self> {
        let stored = Stored::File(folder.open(&listing.batch.file()).map_err(pages::unreadable)?);
        let pages = stored.directory(listing.directory)?.into_iter();
        Ok(Self { stored, pages, page: Vec::new().into_iter(), settled: tasks })
    }

    fn next(&mut self) -> Result<Option<Numbered>> {
        loop {
            if let Some(item) =
                self.page.find(|(tasks, _)| self.settled.meets(&tasks.clone().into()))
            {
                return Ok(Some(item));
            }
            let Some((_, page)) = self.pages.next() else { return Ok(None) };
            self.page = self.stored.page(page)?.into_iter();
        }
    }
}

fn difference(old: Option<&Numbered>, new: Option<&Numbered>) -> Option<String> {
    let name = |(tasks, item): &Numbered| match item.files.first() {
        Some((path, _)) => path.display().to_string(),
        None => format!("task {}", tasks.start),
    };
    let (old, new) = match (old, new) {
        _ if old == new => return None,
        (Some(old), Some(new)) => (old, new),
        (Some(old), None) => return Some(format!("{} is no longer an input", name(old))),
        (None, new) => return new.map(|new| format!("{} is a new input", name(new))),
    };
    let mut files = old.1.files.iter().zip(&new.1.files);
    Some(match files.find(|(was, is)| was != is) {
        Some(((path, was), (now, is))) if path == now => {
            format!("{} was {was}, and is now {is}", path.display())
        }
        Some(((was, _), (is, _))) => {
            format!("{} is now in the place of {} among the inputs", is.display(), was.display())
        }
        None => format!("{} is read by other tasks than it was", name(new)),
    })
}
