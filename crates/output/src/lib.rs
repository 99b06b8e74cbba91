//! From saved parts to an output folder that appears all at once.
//!
//! The leader makes a staging folder and divides the work ([`stage`]), the nodes fill it
//! (`joining`, [`assembly`]), the leader adds up their [`checksums`], a record seals it, and after a last check
//! one rename puts it in place ([`publish()`]).
//! The record comes before the rename so that only one staging folder at a time
//! can become the output, and so that any host can finish if the leader dies.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]
#![expect(missing_docs, reason = "public only to the engine's other crates")]

pub mod access;
pub mod assembly;
mod begun;
pub mod delivery;
pub mod discarded;
mod inspection;
mod joining;
pub mod layout;
pub mod linked;
pub mod named;
pub mod notes;
pub mod packs;
mod publish;
pub mod read_back;
mod register;
pub mod replaced;
mod replacement;
mod rounds;
mod splicing;
mod takeover;
#[cfg(test)]
mod tests;
mod vetting;
mod whereabouts;
pub mod writer;

use std::{collections::BTreeSet, mem, path::PathBuf, sync::Arc};

use anyhow::{Context as _, Result};
use checksums::{LIST, List};
pub use inspection::{
    Dates, FirstPass, Verification, check_sizes, look_over, outputs_in, verify, verify_copy,
};
use joining::Workshop;
use layout::Making;
use logstep_api::{Context, Job, Layout, Piece, Table, WrittenPart, parallel};
use logstep_io::fs;
use logstep_protocol::{message::orders::AssemblyOp, saved::files::Content};
use logstep_state::{files::Folders, manifests::SavedOutput, panics};
pub use logstep_store::checksums;
use logstep_store::{
    run::{Appender, Folder},
    storage::{ensure_dir, sync_dir},
    sum::Sum,
};
pub use publish::{
    Fate, check_is_no_copy, files_to_check, first_names, publish, publish_after,
    publish_and_clear_up, remove_work, remove_work_if_published, review_replaced, sync_rename,
    withdraw,
};
use read_back::Bookmarks;
pub use replacement::{
    MARKER as TRASH_MARKER, check_has_only_its_own, check_output_is_free, is_output, put_back,
    unjudged_output,
};
pub use rounds::Round;
use rounds::Rounds;
use serde::{Deserialize, Serialize};
use splicing::Sequence;
pub use whereabouts::{
    Whereabouts, check_is_as_sealed, check_is_whole, has_receipt, is_withdrawn, locate,
    what_is_lost,
};
use xxhash_rust::xxh3::xxh3_128;

/// A staging folder that is being filled.
pub struct Staged {
    pub account: Account,
    folder: Folder,
    /// They are over once the folder lacks only links.
    rounds: Option<Rounds>,
    /// The operations of the last round, if the folder has been taken over.
    links: Vec<AssemblyOp>,
    /// The job's own files, until they are in the list.
    files: Vec<Content>,
    list: List,
    notes: Bookmarks,
}

/// What the seal of a staging folder is made from.
#[derive(Serialize, Deserialize)]
pub struct Account {
    /// Stands for the saved work that the folder is filled from.
    key: u128,
    /// The job's tables, for the report.
    pub tables: Vec<Table>,
    /// The job's warnings about its output.
    pub warnings: Vec<String>,
    /// See [`Finish::summary`](logstep_api::Finish::summary).
    pub summary: Option<String>,
    pub dates: Dates,
    /// The sum of its list of checksums.
    pub list: Sum,
    /// The size of the files in that list.
    pub bytes: u64,
    /// How much of them the last check has to read.
    pub bytes_to_read: u64,
    /// The saved files that may have their names in the folder before they have been read back.
    linked_early: BTreeSet<String>,
}

/// What [`stage`] works on.
pub struct Staging<'a> {
    pub job: &'a dyn Job,
    pub cx: &'a Context,
    pub layout: &'a Layout,
    pub folders: &'a Folders,
    /// The name of the staging folder.
    pub name: &'a str,
    pub nodes: usize,
    /// The id of the launch.
    pub launch: u64,
}

impl Staged {
    /// Whether it has too many files for one node to check.
    pub fn has_many_files(&self) -> bool {
        self.list.0.len() > inspection::FEW_FILES
    }

    /// Whether it lacks only links.
    pub fn is_joined(&self) -> bool {
        self.rounds.is_none()
    }

    /// Takes the nodes' answers to the last round, if there was one, and gives the next.
    pub fn advance(&mut self, stretches: Vec<Content>) -> Result<Round> {
        let Some(rounds) = &mut self.rounds else {
            return Ok(Round::Links(mem::take(&mut self.links)));
        };
        let round = rounds.advance(stretches)?;
        if let Some(rounds) = self.rounds.take_if(|_| matches!(round, Round::Links(_))) {
            self.add_list(rounds, &round)?;
            takeover::offer(&self.folder, &self.account, &self.notes);
        }
        Ok(round)
    }

    /// Makes the names of all files durable, once the nodes have linked theirs.
    pub fn complete(self) -> Result<Account> {
        sync_names(&self.folder, &self.list).map(|()| self.account)
    }

    /// Writes the list of checksums, before the `last` round.
    fn add_list(&mut self, rounds: Rounds, last: &Round) -> Result<()> {
        let (Self { account, folder, .. }, files) = (&*self, &self.files);
        parallel::map(files, |it| folder.set_date(&it.file, account.dates.written));
        let (joined, unchecked_bytes) = rounds.into_joined();
        let list = named::list_of(last.linked().chain(joined).chain(files.clone()).collect())?;
        self.account.list = write_file(folder, LIST.to_owned(), &list.encode())?.sum;
        self.account.bytes = list.bytes();
        self.account.bytes_to_read = match inspection::is_small(list.0.len(), list.bytes()) {
            true => list.bytes(),
            false => unchecked_bytes + files.iter().map(|it| it.sum.bytes).sum::<u64>(),
        };
        self.list = list;
        Ok(())
    }
}

/// Lets the job finish its output, and plans the rest, unless an earlier epoch has come as far as the links. A
/// joined file's header and trailer go to the file that `pack` opens.
pub fn stage(
    staging: Staging,
    SavedOutput { parts, appended }: SavedOutput,
    pack: impl FnOnce() -> Appender,
) -> Result<Staged> {
    let Staging { job, cx, layout, folders, name, nodes, launch } = staging;
    let (folder, notes) = (folders.out.child(name), Bookmarks::new(folders.runs.anchor().home()));
    let key = xxh3_128(&postcard::to_stdvec(&(&parts, &appended))?);
    if let Some((account, list, lacking)) =
        takeover::take(&folders.out, (name, launch), key, &notes)?
    {
        let (bodies, mut makings) = layout::of_saved(parts, appended);
        if matches!(layout, Layout::Parts) {
            makings.extend(layout::part_files(&bodies, layout::MOST_PART_FILES));
        }
        let link = |making| match making {
            Making::Link(name, part) if lacking.contains(&name) => {
                Some(AssemblyOp::Link { part, name, date: account.dates.linked })
            }
            _ => None,
        };
        let links = makings.into_iter().filter_map(link).collect();
        return Ok(Staged { account, folder, rounds: None, links, files: Vec::new(), list, notes });
    }

    let header = match layout {
        Layout::Parts => Vec::new(),
        Layout::Joined(_) => panics::catch("header", || job.header(cx))?,
    };
    let whole = notes::merge_all(&parts, folders, job, cx)?;
    let whole = WrittenPart { offset: header.len() as u64, ..whole };
    let (bodies, others) = layout::of_saved(parts, appended);
    let sequence = Arc::new(Sequence::new(bodies.clone()));
    let (parts, own_folders) = (sequence.clone(), folders.clone());
    let cx = cx.with_parts(Arc::new(move |it| Ok(parts.read(&it, &own_folders)?)));
    let mut finish = panics::catch("finish", || job.finish(&whole, &cx))?;

    let names = others.iter().map(|it| it.name_and_size().0);
    let names = names.chain(finish.shards.iter().map(|(name, _)| &**name));
    let dates = make_folder(&folder, names.chain(finish.files.iter().map(|(name, _)| &**name)))?;
    let files =
        parallel::map(&finish.files, |(name, bytes)| write_file(&folder, name.clone(), bytes));
    let files: Vec<_> = files.into_iter().collect::<Result<_>>()?;

    let mut makings = match layout {
        Layout::Parts => layout::part_files(&bodies, layout::MOST_PART_FILES),
        Layout::Joined(name) => {
            if finish.shards.is_empty() {
                let (all, trailer) = (Piece::Stretch(0..whole.bytes), Piece::Bytes(finish.trailer));
                finish.shards.push((name.clone(), vec![Piece::Bytes(header), all, trailer]));
            }
            let pack = pack();
            let recipes = sequence.splice(&finish.shards, &pack)?;
            pack.sync()?;
            recipes.into_iter().map(Making::Join).collect()
        }
    };
    makings.extend(others);
    let sizes = makings.iter().map(Making::name_and_size);
    let sizes: Vec<_> =
        sizes.chain(files.iter().map(|it| (it.file.as_str(), it.sum.bytes))).collect();
    named::check_distinct(sizes.iter().map(|it| it.0).chain([LIST]))?;
    let is_output_small = inspection::is_small(sizes.len(), sizes.iter().map(|it| it.1).sum());

    let (staging, bookmarks, date) = (folder.clone(), notes.clone(), dates.joined);
    let shop =
        Workshop { staging, bookmarks, launch, date, nodes, is_output_small, is_partial: false };
    let rounds = Rounds::new(shop, dates.linked, makings, &folders.out)?;
    let account = Account {
        key,
        tables: finish.tables,
        warnings: finish.warnings,
        summary: finish.summary,
        dates,
        list: Sum::default(),
        bytes: 0,
        bytes_to_read: 0,
        linked_early: rounds.linked_early(),
    };
    let (rounds, links, list) = (Some(rounds), Vec::new(), List::default());
    Ok(Staged { account, folder, rounds, links, files, list, notes })
}

/// Makes a new folder, with the subfolders for files of these `names`. Gives the dates for those files.
fn make_folder<'a>(folder: &Folder, names: impl IntoIterator<Item = &'a str>) -> Result<Dates> {
    let dates = ensure_dir(folder.path())
        .and_then(|()| Dates::before(folder.path()))
        .with_context(|| format!("cannot create {}", folder.path().display()))?;
    // One level at a time, so that a process that wakes after the clean-up makes no removed folder again.
    for path in named::subfolders(names).into_iter().map(|it| folder.path().join(it)) {
        // NFS may fail a call that it has carried out.
        fs::create_dir(&path)
            .or_else(|error| if fs::try_is_dir(&path)? { Ok(()) } else { Err(error) })
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    Ok(dates)
}

/// Adds the `list` of a folder's files, and makes all their names durable. Gives the list's own sum.
fn write_list(folder: &Folder, list: &List) -> Result<Sum> {
    let sum = write_file(folder, LIST.to_owned(), &list.encode())?.sum;
    sync_names(folder, list).map(|()| sum)
}

fn sync_names(folder: &Folder, list: &List) -> Result<()> {
    let subfolders = named::subfolders(list.0.keys().map(String::as_str));
    let sync =
        |path: PathBuf| sync_dir(&path).with_context(|| format!("cannot sync {}", path.display()));
    let synced =
        logstep_api::parallel::map(&Vec::from_iter(subfolders), |it| sync(folder.path().join(it)));
    synced.into_iter().collect::<Result<()>>().and_then(|()| sync(folder.path().to_owned()))
}

fn write_file(folder: &Folder, name: String, bytes: &[u8]) -> Result<Content> {
    let file = folder.write_from(name.clone(), 0)?;
    file.append(bytes)?;
    file.sync()?;
    Ok(Content { file: name, offset: 0, sum: Sum::of(bytes) })
}
