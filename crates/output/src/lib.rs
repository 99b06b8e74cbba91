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
pub mod replaced;
mod replacement;
#[cfg(test)]
mod tests;
mod vetting;
mod whereabouts;
pub mod writer;

use std::mem;

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use checksums::{LIST, List};
pub use inspection::{Dates, Verification, check_sizes, outputs_in, verify};
use joining::{Joins, Recipe, Workshop};
use layout::Making;
use logstep_api::{Context, Job, Layout, Table, WrittenPart, parallel};
use logstep_io::fs;
use logstep_protocol::{
    appended::STRIPE_BYTES, message::orders::AssemblyOp, saved::files::Content,
};
use logstep_state::{files::Folders, manifests::SavedOutput, panics};
pub use logstep_store::checksums;
use logstep_store::{
    run::{Appender, Folder},
    storage::{ensure_dir, sync_dir},
    sum::Sum,
};
pub use publish::{
    Fate, check_is_no_copy, publish, publish_and_clear_up, remove_work, remove_work_if_published,
    review_replaced, sync_rename, withdraw,
};
use read_back::{Bookmarks, Reading};
pub use replacement::{
    check_has_only_its_own, check_output_is_free, is_output, put_back, unjudged_output,
};
pub use whereabouts::{
    Whereabouts, check_is_whole, has_receipt, is_withdrawn, locate, what_is_lost,
};
use writer::Writer;

/// One node reads a saved file back, unless that is over so many times its share of all such files.
const MOST_SHARES: u64 = 4;

/// A staging folder with the job's own small files in it.
pub struct Staged {
    /// The job's tables, for the report.
    pub tables: Vec<Table>,
    /// The job's warnings about its output.
    pub warnings: Vec<String>,
    pub dates: Dates,
    folder: Folder,
    /// The job's own files.
    files: Vec<Content>,
    joins: Joins,
    /// The operations of the last round.
    links: Vec<AssemblyOp>,
    /// Those of its files whose reading is still to be shared among the nodes, by their names in the output.
    large: Vec<(String, Content)>,
    /// Where those lie.
    parts: Folder,
    launch: u64,
}

/// What the nodes are to do next in a staging folder.
pub enum Round {
    /// Join some files, or read them back. Their answers go to [`Staged::advance`].
    Joins(Vec<AssemblyOp>),
    /// Link all others. Their answers go to [`Staged::complete`].
    Links(Vec<AssemblyOp>),
}

/// A staging folder that is complete and durable.
pub struct Filled {
    /// The sum of its list of checksums.
    pub list: Sum,
    /// The size of the files in that list.
    pub bytes: u64,
    /// How much will be read before it is published.
    pub bytes_to_read: u64,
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
    /// The files that are linked lie in `parts`.
    fn new(shop: Workshop, dates: Dates, makings: Vec<Making>, parts: &Folder) -> Result<Self> {
        let (mut links, mut recipes) = (Vec::new(), Vec::new());
        for making in makings {
            match making {
                Making::Link(name, part) => links.push((name, part)),
                Making::Join(recipe) => recipes.push(recipe),
            }
        }
        let (folder, (tables, warnings, files)) = (shop.staging.clone(), Default::default());
        let (launch, date) = (shop.launch, dates.linked);
        let share = links.iter().map(|(_, part)| part.sum.bytes).sum::<u64>() / shop.nodes as u64;
        let joins = Joins::new(shop, recipes)?;
        let most = MOST_SHARES * share.max(STRIPE_BYTES);
        let large = links.iter().filter(|(_, part)| part.sum.bytes > most).cloned().collect();
        let links =
            links.into_iter().map(|(name, part)| AssemblyOp::Link { part, name, date }).collect();
        let parts = parts.clone();
        Ok(Self { tables, warnings, dates, folder, files, joins, links, large, parts, launch })
    }

    /// Takes the nodes' answers to the last round, if there was one, and gives the next.
    pub fn advance(&mut self, stretches: Vec<Content>) -> Result<Round> {
        if let Some(ops) = self.joins.advance(stretches)? {
            return Ok(Round::Joins(ops));
        }
        // These come last, so that the nodes go on from where their early readings have ended.
        let (folder, date, launch) = (&self.parts, self.dates.linked, self.launch);
        for (name, Content { file, sum, .. }) in &mem::take(&mut self.large) {
            self.joins.share_reading(&Reading { folder, file, name, sum: *sum, date, launch })?;
        }
        Ok(match self.joins.advance(Vec::new())? {
            Some(ops) => Round::Joins(ops),
            None => Round::Links(mem::take(&mut self.links)),
        })
    }

    /// Adds the list of checksums, given what the nodes have `linked`, and makes the names of all
    /// files durable.
    pub fn complete(&self, linked: Vec<Content>) -> Result<Filled> {
        // Ignore a file that cannot be opened. The last check will report it.
        let date =
            |it: &Content| self.folder.open(&it.file).map(|it| it.set_date(self.dates.written));
        parallel::map(&self.files, date);
        let list = named::list_of([&linked[..], &self.joins.contents, &self.files].concat())?;
        let bytes = list.bytes();
        let bytes_to_read = match inspection::is_small(list.0.len(), bytes) {
            true => bytes,
            false => {
                self.joins.unchecked_bytes + self.files.iter().map(|it| it.sum.bytes).sum::<u64>()
            }
        };
        Ok(Filled { list: write_list(&self.folder, &list)?, bytes, bytes_to_read })
    }
}

/// Lets the job finish its output, and plans the rest. A joined file's header and trailer go to the
/// file that `pack` opens.
pub fn stage(
    staging: Staging,
    SavedOutput { parts, appended }: SavedOutput,
    pack: impl FnOnce() -> Appender,
) -> Result<Staged> {
    let Staging { job, cx, layout, folders, name, nodes, launch } = staging;
    let header = match layout {
        Layout::Parts => Vec::new(),
        Layout::Joined(_) => panics::catch("header", || job.header(cx))?,
    };
    let whole = notes::merge_all(&parts, folders, job, cx)?;
    let whole = WrittenPart { offset: header.len() as u64, ..whole };
    let finish = panics::catch("finish", || job.finish(&whole, cx))?;
    let (mut bodies, mut named) = (Vec::new(), Vec::new());
    for mut part in parts {
        bodies.append(&mut part.bodies);
        named.append(&mut part.named);
    }

    let folder = folders.out.child(name);
    let names = named.iter().map(|(name, _)| &**name).chain(appended.iter().map(|it| &*it.name));
    let names = names.chain(finish.shards.iter().map(|(name, _)| &**name));
    let dates = make_folder(&folder, names.chain(finish.files.iter().map(|(name, _)| &**name)))?;
    let files =
        parallel::map(&finish.files, |(name, bytes)| write_file(&folder, name.clone(), bytes));
    let files: Vec<_> = files.into_iter().collect::<Result<_>>()?;

    let mut makings = match layout {
        Layout::Parts => layout::part_files(&bodies, layout::MOST_PART_FILES),
        Layout::Joined(name) => {
            let pack = pack();
            let write = |bytes: &[u8]| {
                let mut writer = Writer::<_, Vec<_>>::new(&pack, 1 << 20);
                writer.push(bytes)?;
                packs::append_table(&pack, &writer.finish()?)
            };
            let (header, trailer) = (&header[..], &finish.trailer[..]);
            let (header, trailer) = ((header, write(header)?), (trailer, write(trailer)?));
            pack.sync()?;
            let join = |name, bodies| {
                Making::Join(Recipe::new(name, bodies).between(header.clone(), trailer.clone()))
            };
            if finish.shards.is_empty() {
                vec![join(name.clone(), bodies)]
            } else {
                let shards = finish.shards.into_iter();
                shards.map(|(name, it)| join(name, assembly::stretches_of(&bodies, it))).collect()
            }
        }
    };
    makings.extend(named.into_iter().map(|(name, part)| Making::Link(name, part)));
    makings.extend(layout::appended_files(appended));
    let sizes = makings.iter().map(|making| match making {
        Making::Link(name, part) => (name.as_str(), part.sum.bytes),
        Making::Join(recipe) => (recipe.name.as_str(), recipe.bytes()),
    });
    let sizes: Vec<_> =
        sizes.chain(files.iter().map(|it| (it.file.as_str(), it.sum.bytes))).collect();
    named::check_distinct(sizes.iter().map(|it| it.0).chain([LIST]))?;
    let is_output_small = inspection::is_small(sizes.len(), sizes.iter().map(|it| it.1).sum());

    let bookmarks = Bookmarks::new(folders.runs.anchor().home());
    let (staging, date) = (folder, dates.joined);
    let shop =
        Workshop { staging, bookmarks, launch, date, nodes, is_output_small, is_partial: false };
    Ok(Staged {
        tables: finish.tables,
        warnings: finish.warnings,
        files,
        ..Staged::new(shop, dates, makings, &folders.out)?
    })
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
    let subfolders = named::subfolders(list.0.keys().map(String::as_str));
    let sync =
        |path: PathBuf| sync_dir(&path).with_context(|| format!("cannot sync {}", path.display()));
    let synced =
        logstep_api::parallel::map(&Vec::from_iter(subfolders), |it| sync(folder.path().join(it)));
    synced.into_iter().collect::<Result<()>>().and_then(|()| sync(folder.path().to_owned()))?;
    Ok(sum)
}

fn write_file(folder: &Folder, name: String, bytes: &[u8]) -> Result<Content> {
    let file = folder.write_from(name.clone(), 0)?;
    file.append(bytes)?;
    file.sync()?;
    Ok(Content { file: name, offset: 0, sum: Sum::of(bytes) })
}
