//! What a command is given: the sample's CRAM file under its own name, beside its index, and the reference.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::symlink,
    path::{self, Path, PathBuf},
};

use anyhow::{Context as _, Result};
use flate2::{Compression, write::GzEncoder};
use logstep_api::{Context, TaskFolders, Unwritable};
use logstep_io::fs::unreadable;

use crate::cram;

/// So much is copied between two signs of progress.
const STEP_BYTES: u64 = 16 << 20;

/// They lie on shared storage, until this is dropped.
pub struct Inputs {
    pub cram: PathBuf,
    /// Their folder, and whatever that may have links to.
    pub provided: Vec<PathBuf>,
    _folders: TaskFolders,
}

impl Inputs {
    /// Those of the `sample` in a `slot`.
    pub fn lay_out(sample: &str, slot: u32, cx: &Context) -> Result<Self> {
        let (folders, names) = (TaskFolders::new(cx)?, cram::names(sample));
        let folder = folders.out()?.to_owned();
        let [cram, index] = names.each_ref().map(|it| folder.join(cram::delivered_name(it)));
        let mut provided = cx.pieces_of_saved_output(slot, &names[0])?;
        join(&provided, &cram, cx).with_context(|| Unwritable(folder.clone()))?;
        // Only a reused file has its index yet. Tools distrust one that is older than its data.
        match &cx.pieces_of_saved_output(slot, &names[1])?[..] {
            [] => write_index(&cram, &index, cx),
            pieces => copy(pieces, &index, cx),
        }
        .with_context(|| Unwritable(folder.clone()))?;
        provided.push(folder);
        Ok(Self { cram, provided, _folders: folders })
    }
}

/// The path to give for the `reference`. If that has no `.fai`, a tool may make one beside this link, in its `$TMPDIR`.
pub fn reference(reference: &Path, cx: &Context) -> Result<PathBuf> {
    let (real, index) = (path::absolute(reference)?, reference.with_added_extension("fai"));
    if index.try_exists().with_context(|| unreadable(&index))? {
        return Ok(real);
    }
    let link = cx.temp_dir()?.join(reference.file_name().unwrap_or_default());
    symlink(real, &link).with_context(|| format!("cannot create {}", link.display()))?;
    Ok(link)
}

/// A tool may look for the index beside the file's real name, which only a hard link changes.
fn join(pieces: &[PathBuf], path: &Path, cx: &Context) -> Result<()> {
    match pieces {
        [only] => Ok(fs::hard_link(only, path).or_else(|_| symlink(path::absolute(only)?, path))?),
        _ => copy(pieces, path, cx),
    }
}

fn copy(pieces: &[PathBuf], path: &Path, cx: &Context) -> Result<()> {
    let mut whole = File::create_new(path)?;
    for piece in pieces {
        let piece = File::open(piece)?;
        while io::copy(&mut (&piece).take(STEP_BYTES), &mut whole)? > 0 {
            cx.check_wanted()?;
            cx.note_progress();
        }
    }
    Ok(whole.sync_all()?)
}

/// The output's own is made under another key, and so perhaps on another node.
fn write_index(cram: &Path, index: &Path, cx: &Context) -> Result<()> {
    let mut text = GzEncoder::new(File::create_new(index)?, Compression::fast());
    logstep_cram::read_index(&File::open(cram)?, |container, offset| {
        cx.note_progress();
        Ok(container.write(offset, &mut text)?)
    })?;
    Ok(text.finish()?.flush()?)
}
