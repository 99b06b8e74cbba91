//! From saved parts to an output folder that appears all at once.
//!
//! The leader makes a staging folder and divides the work ([`stage`]), the nodes fill it
//! ([`chores`]), a record seals it, and one rename puts it in place ([`publish`]). The record comes
//! first so that only one staging folder can ever be renamed, and anyone may finish the job.

pub mod chores;
pub mod writer;

use std::{collections::HashSet, fs, io::Write, path::Path, sync::Arc};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_store::{
    run::{Appender, Folder},
    storage::sync_dir,
};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
use writer::ContentWriter;

use crate::{
    Job,
    files::Folders,
    history::History,
    job::{Context, Layout, Table, WrittenPart},
    launch, parallel,
    protocol::{
        orders::Chore,
        record::Sealed,
        saved::{Content, SavedPart},
    },
    report,
};

/// A staging folder with the job's own small files in it.
pub struct Staged {
    /// Those files.
    pub files: Vec<Content>,
    /// What the job has to say in the report.
    pub tables: Vec<Table>,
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
    /// Dates the job's own files after the parts, which were copied in since. One of them may be an
    /// index, and readers distrust an index that is older than its data.
    pub fn touch(&self, staging: &Path) -> Result<()> {
        // This takes the time from the file server, as a write does.
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let times = Timestamps { last_access: now, last_modification: now };
        self.files.iter().map(|content| staging.join(&content.file)).try_for_each(|path| {
            utimensat(CWD, &path, &times, AtFlags::empty())
                .with_context(|| format!("cannot write {}", path.display()))
        })
    }
}

/// Lets the job finish its output, and gives the chores that remain. A joined file's header and
/// trailer go to the file that `pack` opens.
pub fn stage(
    staging: Staging,
    parts: Vec<SavedPart>,
    pack: impl FnOnce() -> Result<Appender>,
) -> Result<(Staged, Vec<Chore>)> {
    let Staging { job, cx, layout, folder, nodes } = staging;
    fs::create_dir(folder.path())
        .with_context(|| format!("cannot create {}", folder.path().display()))?;
    let header = if *layout == Layout::Parts { Vec::new() } else { job.header(cx)? };
    let mut offset = header.len() as u64;
    let describe = |SavedPart { content, note, .. }| {
        let (start, bytes) = (offset, content.bytes());
        offset += bytes;
        (content, WrittenPart { offset: start, bytes, note })
    };
    let (mut contents, written): (Vec<_>, Vec<_>) = parts.into_iter().map(describe).unzip();
    let finish = job.finish(&written, cx)?;

    let write = |file: &Appender, bytes: &[u8]| {
        let mut writer = ContentWriter::new(file, 1 << 20);
        writer.write_all(bytes)?;
        let content = writer.finish()?;
        file.sync()?;
        anyhow::Ok(content)
    };
    let extra = |(name, bytes): (String, Vec<u8>)| write(&folder.write_from(name, 0)?, &bytes);
    let files = finish.files.into_iter().map(extra).collect::<Result<_>>()?;
    let chores = match layout {
        Layout::Parts => chores::links(contents),
        Layout::Joined(name) => {
            let pack = pack()?;
            contents.insert(0, write(&pack, &header)?);
            contents.push(write(&pack, &finish.trailer)?);
            chores::copies(name, &contents, nodes)
        }
    };
    Ok((Staged { files, tables: finish.tables }, chores))
}

/// Writes the report, puts a sealed output in place, and deletes the work behind it. It may be
/// repeated, and several processes may be at it.
pub fn publish(state: &Path, history: &History, sealed: &Sealed) -> Result<()> {
    let Sealed { staging, output, .. } = sealed;
    report::write(state, history, sealed)?;
    let renamed = launch::check_output_is_free(output).and_then(|()| {
        fs::rename(staging, output).with_context(|| format!("cannot create {}", output.display()))
    });
    // Another process may have been quicker, and NFS may fail a rename that it has carried out.
    if renamed.is_err() && !is_in_place(sealed) {
        return renamed;
    }
    let parent = output.parent().unwrap_or(output);
    sync_dir(parent).with_context(|| format!("cannot sync {}", parent.display()))?;
    Folders::new(state, staging.parent().unwrap_or(staging), Arc::default()).remove();
    Ok(())
}

/// Does whatever the leader that sealed the output may not have lived to do.
pub fn finish_for_leader(state: &Path, history: &History, sealed: &Sealed) -> Result<()> {
    let Sealed { staging, output, files, .. } = sealed;
    if !is_in_place(sealed) {
        if !staging.exists() && !output.exists() {
            bail!(
                "the job in {} is finished, but its output {} has been removed: \
                 remove the state folder too, to run it again",
                state.display(),
                output.display()
            );
        }
        let names: HashSet<_> = files.iter().map(|file| file.file.as_str()).collect();
        for entry in fs::read_dir(staging).into_iter().flatten().flatten() {
            let stray = !names.contains(&*entry.file_name().to_string_lossy());
            ensure!(!stray, "{} is no part of the output: remove it", entry.path().display());
        }
        let folder = Folder::new(staging, Arc::default());
        let checked = parallel::map(files, |file| chores::verify(file, &folder));
        if let Err(damage) = checked.into_iter().collect::<Result<(), _>>()
            && !is_in_place(sealed)
        {
            launch::check_output_is_free(output)?;
            bail!(
                "{damage}; it was to be the output, so remove the state folder and run the job again"
            );
        }
    } else if !state.join("runs").exists() {
        return Ok(());
    }
    publish(state, history, sealed)
}

/// Whether the folder at the output's place is the one that was sealed.
pub fn is_in_place(sealed: &Sealed) -> bool {
    let Sealed { staging, output, files, .. } = sealed;
    // The staging folder is deleted only after its rename, so its absence is the proof. Opening it,
    // unlike a look at its name, gets past a client's cache.
    let is_there = |file: &Content| output.join(&file.file).exists();
    let renamed = || fs::read_dir(staging).is_err();
    files.first().is_some_and(is_there) && files.last().is_some_and(is_there) && renamed()
}
