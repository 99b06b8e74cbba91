//! From saved parts to an output folder that appears all at once.
//!
//! The leader makes a staging folder and divides the work ([`stage`]), the nodes fill it
//! ([`assembly`]), a record seals it, and after a final check one rename puts it in place
//! ([`publish()`]). The record comes before the rename so that only one staging folder at a time
//! can become the output, and so that any host can finish if the leader dies.

pub mod assembly;
pub mod delegation;
mod inspection;
pub mod named;
mod publish;
pub mod writer;

use std::{
    collections::{BTreeSet, HashMap},
    io::Write,
    path::PathBuf,
    time::SystemTime,
};

use anyhow::{Context as _, Result};
use inspection::Dates;
use logstep_api::{Context, Job, Layout, Table, WrittenPart, parallel};
use logstep_io::fs;
use logstep_protocol::{
    message::orders::AssemblyOp,
    saved::files::{Content, SavedPart},
};
use logstep_store::{
    run::{Appender, Folder},
    storage::sync_dir,
};
pub use publish::{
    Fate, check_output_is_free, finish_for_leader, is_withdrawn, locate, publish, publish_if,
    remove_work,
};
use writer::ContentWriter;

use crate::panics;

/// A staging folder with the job's own small files in it.
pub struct Staged {
    /// Those files.
    pub files: Vec<Content>,
    /// The job's tables, for the report.
    pub tables: Vec<Table>,
    /// The job's warnings about its output.
    pub warnings: Vec<String>,
    dates: Dates,
    /// The name that each linked file was written under, by its name in the folder.
    first_names: HashMap<String, String>,
    /// The staging folder, and those below it.
    folders: Vec<PathBuf>,
    /// The job's own files, and those that are joined from parts.
    unchecked: BTreeSet<String>,
}

/// What [`stage`] works on.
pub struct Staging<'a> {
    pub job: &'a dyn Job,
    pub cx: &'a Context,
    pub layout: &'a Layout,
    pub folder: Folder,
    pub nodes: usize,
}

impl Staged {
    /// Sets the modification time of the files that no node has checked, now that all are written.
    pub fn date_the_rest(&self, folder: &Folder) {
        // Ignore a file that cannot be opened. The final check will report it.
        let date = |name: &&String| folder.open(name).map(|it| it.set_date(self.dates.unchecked));
        parallel::map(&Vec::from_iter(&self.unchecked), date);
    }

    /// Makes the names of all its files durable.
    pub fn sync(&self) -> Result<()> {
        self.folders.iter().try_for_each(|folder| {
            sync_dir(folder).with_context(|| format!("cannot sync {}", folder.display()))
        })
    }

    /// The modification time that marks the files which nodes have checked, if there are any.
    pub fn checked(&self) -> Option<SystemTime> {
        (!self.first_names.is_empty()).then_some(self.dates.checked)
    }

    /// How much of these files the last check will read.
    pub fn unchecked_bytes(&self, files: &[Content]) -> u64 {
        files.iter().filter(|it| self.unchecked.contains(&it.file)).map(Content::bytes).sum()
    }
}

/// Lets the job finish its output, and gives the operations that remain. A joined file's header and
/// trailer go to the file that `pack` opens.
pub fn stage(
    staging: Staging,
    parts: Vec<SavedPart>,
    pack: impl FnOnce() -> Result<Appender>,
) -> Result<(Staged, Vec<AssemblyOp>)> {
    let Staging { job, cx, layout, folder, nodes } = staging;
    let dates = fs::create_dir(folder.path())
        .and_then(|()| Dates::before(folder.path()))
        .with_context(|| format!("cannot create {}", folder.path().display()))?;
    let header = if *layout == Layout::Parts {
        Vec::new()
    } else {
        panics::catch("header", || job.header(cx))?
    };
    let (named, parts): (Vec<_>, Vec<_>) = parts.into_iter().partition(|part| part.name.is_some());
    let mut offset = header.len() as u64;
    let describe = |SavedPart { content, note, .. }| {
        let (start, bytes) = (offset, content.bytes());
        offset += bytes;
        (content, WrittenPart { offset: start, bytes, note })
    };
    let (mut contents, written): (Vec<_>, Vec<_>) = parts.into_iter().map(describe).unzip();
    let finish = panics::catch("finish", || job.finish(&written, cx))?;

    let write = |file: &Appender, bytes: &[u8]| {
        let mut writer = ContentWriter::new(file, 1 << 20);
        writer.write_all(bytes)?;
        let content = writer.finish()?;
        file.sync()?;
        anyhow::Ok(content)
    };
    let extra = |(name, bytes): (String, Vec<u8>)| write(&folder.write_from(name, 0)?, &bytes);
    let names = named.iter().filter_map(|part| part.name.as_deref());
    let subfolders = named::subfolders(names.chain(finish.files.iter().map(|(name, _)| &**name)));
    let mut folders: Vec<_> = subfolders.into_iter().map(|it| folder.path().join(it)).collect();
    for path in &folders {
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
    }
    folders.push(folder.path().to_owned());
    let files: Vec<_> = finish.files.into_iter().map(extra).collect::<Result<_>>()?;
    let mut unchecked: Vec<_> = files.iter().map(|content| content.file.clone()).collect();
    let mut assembly = match layout {
        Layout::Parts => {
            let ops = assembly::part_files(contents, dates.checked, assembly::MOST_PART_FILES);
            unchecked.extend(ops.iter().filter_map(assembly::copied_name).map(str::to_owned));
            ops
        }
        Layout::Joined(name) => {
            unchecked.push(name.clone());
            let pack = pack()?;
            contents.insert(0, write(&pack, &header)?);
            contents.push(write(&pack, &finish.trailer)?);
            assembly::copies(name, &contents, nodes, assembly::STRIPE_BYTES)
        }
    };
    let link = |SavedPart { name, content, .. }| {
        Some(AssemblyOp::Link { part: content, name: name?, date: dates.checked })
    };
    assembly.extend(named.into_iter().filter_map(link));
    let linked = assembly.iter().filter_map(assembly::link_names);
    let names = linked.clone().map(|(name, _)| name);
    named::check_distinct(names.chain(unchecked.iter().map(String::as_str)))?;
    let first_names = linked.map(|(name, first)| (name.to_owned(), first.to_owned())).collect();
    Ok((
        Staged {
            files,
            tables: finish.tables,
            warnings: finish.warnings,
            dates,
            first_names,
            folders,
            unchecked: unchecked.into_iter().collect(),
        },
        assembly,
    ))
}
