//! Going on with the staging folder of an earlier epoch of the same launch.
//!
//! Linking half a million files may take longer than an epoch lasts. So once a folder lacks only links, its
//! leader *offers* it in a note. A later leader renames it to its own, and has only the missing links made.
//!
//! That needs no fence. All else in the folder is written by then, and a node links a file only after it has read it
//! back. One that wakes late can only make a link that is wanted, or find it made. Its leader can no longer
//! append a seal. And whoever would delete the folder renames it first, so only one of the two gets it.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use logstep_io::fs;
use logstep_state::{cleanup, files};
use logstep_store::{
    run::Folder,
    storage::{patiently, refresh, rename},
};

use super::{Account, checksums::List, inspection, make_folder, read_back::Bookmarks};

/// Lets later epochs take a `folder` over.
pub fn offer(folder: &Folder, account: &Account, notes: &Bookmarks) {
    notes.put_note(&key_of(folder), account, folder.path());
}

/// A folder's account, its list, and the files that are yet to be linked.
type Offer = (Account, List, BTreeSet<String>);

/// Gives the latest earlier folder in `out` this `name`, if it has been offered for the work that `key` stands for.
/// It deletes the launch's other folders.
pub fn take(
    out: &Folder,
    (name, launch): (&str, u64),
    key: u128,
    notes: &Bookmarks,
) -> Result<Option<Offer>> {
    refresh(out.path());
    let epoch = |name: &str| files::turn_of_staging(name.as_ref(), launch).map(|(epoch, _)| epoch);
    let is_earlier = |other: &str| epoch(other).is_some() && epoch(other) < epoch(name);
    let (own, mut earlier) = (out.child(name), files::leftovers(out.path(), is_earlier));
    earlier.sort_by_key(|it| files::turn_of_staging(it, launch));
    let latest = earlier.last().and_then(|it| it.file_name()?.to_str());
    let offer = latest.and_then(|latest| find(&out.child(latest), key, notes));
    let taken = earlier.pop_if(|_| offer.is_some());
    cleanup::remove_stagings(&earlier);
    if let Some((taken, (account, _, lacking))) = taken.zip(offer.as_ref()) {
        notes.put_note(&key_of(&own), account, &taken);
        // After a failure it may have either name, so no new folder may get this one.
        let renamed = fs::if_present(patiently(|| rename(&taken, own.path())));
        if renamed.with_context(|| format!("cannot create {}", own.path().display()))?.is_none() {
            return Ok(None);
        }
        make_folder(&own, lacking.iter().map(String::as_str))?;
    }
    Ok(offer)
}

fn find(folder: &Folder, key: u128, notes: &Bookmarks) -> Option<Offer> {
    let account = notes.find_note::<Account>(&key_of(folder)).filter(|it| it.key == key)?;
    let list = List::read_sealed(folder, account.list).ok()?;
    let (missing, extra) = inspection::compare_names(&list, folder.path()).ok()?;
    let lacking =
        missing.into_iter().map(str::to_owned).chain(account.linked_early.clone()).collect();
    extra.is_empty().then_some((account, list, lacking))
}

fn key_of(folder: &Folder) -> String {
    format!("offer of {}", folder.path().file_name().unwrap_or_default().display())
}
