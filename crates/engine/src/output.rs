//! From saved parts to an output folder that appears all at once.
//!
//! The leader makes a staging folder and divides the work ([`stage`]), the nodes fill it
//! ([`assembly`]), the leader adds up their [`checksums`], a record seals it, and after a last check
//! one rename puts it in place ([`publish()`]).
//! The record comes before the rename so that only one staging folder at a time
//! can become the output, and so that any host can finish if the leader dies.

pub mod assembly;
pub mod checksums;
pub mod delegation;
mod inspection;
pub mod named;
pub mod notes;
pub mod packs;
mod publish;
pub mod read_back;
mod replacement;
#[cfg(test)]
mod tests;
mod whereabouts;
pub mod writer;

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context as _, Result};
use checksums::{LIST, List};
pub use inspection::{Dates, Verification, check_sizes, verify};
use logstep_api::{Context, Job, Layout, Table, WrittenPart, parallel};
use logstep_io::fs;
use logstep_protocol::{
    appended::STRIPE_BYTES, message::orders::AssemblyOp, saved::files::Content,
};
use logstep_store::{
    run::{Appender, Folder},
    storage::sync_dir,
    sum::Sum,
};
pub use publish::{Fate, finish_for_leader, publish, remove_work};
pub use replacement::{
    check_has_only_its_own, check_output_is_free, empty_grave, is_output, take_over_access,
};
pub use whereabouts::{Whereabouts, check_is_whole, is_withdrawn, locate, what_is_lost};
use writer::Writer;

use crate::{
    panics,
    state::{files::Folders, manifests::SavedOutput},
};

/// A staging folder with the job's own small files in it.
pub struct Staged {
    /// The job's tables, for the report.
    pub tables: Vec<Table>,
    /// The job's warnings about its output.
    pub warnings: Vec<String>,
    pub dates: Dates,
    folder: Folder,
    subfolders: Vec<PathBuf>,
    /// The job's own files.
    files: Vec<Content>,
    /// The names of the files that are joined from parts. All others are links.
    joined: BTreeSet<String>,
}

/// A staging folder that is complete and durable.
pub struct Filled {
    /// The sum of its list of checksums.
    pub list: Sum,
    /// The size of the files in that list.
    pub bytes: u64,
    /// The stretches that were joined in it, and that nobody has read back yet.
    pub unread: Vec<Content>,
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
}

impl Staged {
    /// Adds the list of checksums, given what the nodes have `assembled`, and makes the names of all
    /// files durable.
    pub fn complete(&self, mut assembled: Vec<Content>) -> Result<Filled> {
        // Ignore a file that cannot be opened. The last check will report it.
        let own = self.files.iter().map(|it| (&it.file, self.dates.written));
        let dated: Vec<_> =
            self.joined.iter().map(|it| (it, self.dates.joined)).chain(own).collect();
        parallel::map(&dated, |(name, date)| self.folder.open(name).map(|it| it.set_date(*date)));
        let unread: Vec<_> =
            assembled.iter().filter(|it| self.joined.contains(&it.file)).cloned().collect();
        assembled.extend_from_slice(&self.files);
        let list = List::of(assembled)?;
        let bytes = list.bytes();
        let bytes_to_read = match inspection::is_small(&list) {
            true => bytes,
            false => unread.iter().chain(&self.files).map(|it| it.sum.bytes).sum(),
        };
        let list = write_file(&self.folder, LIST.to_owned(), &list.encode())?.sum;
        for folder in self.subfolders.iter().map(PathBuf::as_path).chain([self.folder.path()]) {
            sync_dir(folder).with_context(|| format!("cannot sync {}", folder.display()))?;
        }
        Ok(Filled { list, bytes, unread, bytes_to_read })
    }
}

/// Lets the job finish its output, and gives the operations that remain. A joined file's header and
/// trailer go to the file that `pack` opens.
pub fn stage(
    staging: Staging,
    SavedOutput { parts, appended }: SavedOutput,
    pack: impl FnOnce() -> Appender,
) -> Result<(Staged, Vec<AssemblyOp>)> {
    let Staging { job, cx, layout, folders, name, nodes } = staging;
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
    let dates = fs::create_dir(folder.path())
        .and_then(|()| Dates::before(folder.path()))
        .with_context(|| format!("cannot create {}", folder.path().display()))?;
    let names = named.iter().map(|(name, _)| &**name).chain(appended.iter().map(|it| &*it.name));
    let subfolders = named::subfolders(names.chain(finish.files.iter().map(|(name, _)| &**name)));
    let subfolders: Vec<_> = subfolders.into_iter().map(|it| folder.path().join(it)).collect();
    // One level at a time, so that a leader that wakes after the clean-up makes no removed folder again.
    for path in &subfolders {
        // NFS may fail a call that it has carried out.
        fs::create_dir(path)
            .or_else(|error| if fs::exists(path) { Ok(()) } else { Err(error) })
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    let files = finish.files.into_iter().map(|(name, bytes)| write_file(&folder, name, &bytes));
    let files: Vec<_> = files.collect::<Result<_>>()?;

    let mut assembly = match layout {
        Layout::Parts => assembly::part_files(&bodies, dates.linked, assembly::MOST_PART_FILES),
        Layout::Joined(name) => {
            let pack = pack();
            let write = |bytes: &[u8]| {
                let mut writer = Writer::<_, Vec<_>>::new(&pack, 1 << 20);
                writer.push(bytes)?;
                packs::append_table(&pack, &writer.finish()?)
            };
            bodies.insert(0, write(&header)?);
            bodies.push(write(&finish.trailer)?);
            pack.sync()?;
            assembly::copies(name, &bodies, nodes, STRIPE_BYTES)
        }
    };
    let link = |(name, part)| AssemblyOp::Link { part, name, date: dates.linked };
    assembly.extend(named.into_iter().map(link));
    assembly.extend(assembly::appended_files(appended, dates.linked, nodes));
    let (mut linked, mut joined) = (Vec::new(), Vec::new());
    for op in &assembly {
        match op {
            AssemblyOp::Link { name, .. } => linked.push(name.as_str()),
            AssemblyOp::Copy { name, offset: 0, .. } => joined.push(name.as_str()),
            AssemblyOp::Copy { .. } => {}
        }
    }
    let own = files.iter().map(|content| content.file.as_str()).chain([LIST]);
    named::check_distinct(linked.into_iter().chain(joined.iter().copied()).chain(own))?;
    let joined = joined.into_iter().map(str::to_owned).collect();
    let (tables, warnings) = (finish.tables, finish.warnings);
    Ok((Staged { tables, warnings, dates, folder, subfolders, files, joined }, assembly))
}

fn write_file(folder: &Folder, name: String, bytes: &[u8]) -> Result<Content> {
    let file = folder.write_from(name.clone(), 0)?;
    file.append(bytes)?;
    file.sync()?;
    Ok(Content { file: name, offset: 0, sum: Sum::of(bytes) })
}
