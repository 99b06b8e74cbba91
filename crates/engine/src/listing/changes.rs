//! Compares a new listing with the one that saved work was based on, an item at a time.

use std::{ops::Range, path::Path};

use anyhow::Result;
use logstep_api::{Item, Job, Source};
use logstep_protocol::saved::listing::{Expected, Totals};

use super::pages::{self, Numbered};
use crate::state::refusal::refuse;

/// Lists source number `place` as [`list`](super::list) does. If it differs from what is
/// `expected`, fails with an error that names the file.
pub fn list_checked(
    job: &dyn Job,
    source: (u32, &Source),
    expected: Option<&Expected>,
    state: &Path,
    mut add: impl FnMut(Range<u64>, Item) -> Result<()>,
) -> Result<Totals> {
    let Some(Expected { listing, tasks: settled }) = expected else {
        return super::list(job, source, add);
    };
    let is_settled = |tasks: &Range<u64>| settled.meets(&tasks.clone().into());
    let mut old = pages::items(listing, state)
        .filter(|item| item.as_ref().map_or(true, |(tasks, _)| is_settled(tasks)));
    let mut damage = None;
    let mut compare = |new: Option<&Numbered>| {
        if damage.is_some() {
            return Ok(());
        }
        match old.next().transpose() {
            Ok(old) => refuse(state, Vec::from_iter(difference(old.as_ref(), new))),
            Err(error) => {
                damage = Some(error);
                Ok(())
            }
        }
    };
    let totals = super::list(job, source, |tasks, item| {
        let new = (tasks, item);
        if is_settled(&new.0) {
            compare(Some(&new))?;
        }
        add(new.0, new.1)
    })?;
    compare(None)?;
    // An old listing that cannot be read is not needed, if the new one has the same digest.
    match damage.filter(|_| totals != listing.totals) {
        Some(error) => Err(error.context(format!(
            "the files of {} have changed, and it is unknown whether saved work has read those: \
             undo the change, or start again with another --state",
            source.1.name
        ))),
        None => Ok(totals),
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
