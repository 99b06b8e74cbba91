//! Making an attempt's folders, reading the files that it has left, and deleting them.
//!
//! The folder for its files lies in the state folder, beside an empty *token*. Whoever deletes the folder of an
//! attempt that seems lost removes the token first. The attempt removes it once it has read all its files, and
//! fails if it cannot. So one that was only paused never passes on what a sweep has left of them.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "it reads the files of real processes"
)]

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_io::{
    fs::{TempFolder, guarded_path, remove_tree, unreadable},
    process::random_bytes,
    sync::Mutex,
};

use crate::{Context, Unwritable};

/// A pair of this size still travels in memory, with a key of any length that a path can have.
pub(super) const CHUNK_BYTES: usize = 56 << 10;

/// A smaller file takes fewer requests to copy than to link.
const LINKED_BYTES: u64 = 256 << 10;

const TOKEN: &str = "token";

/// The folders of one attempt. Each is made on first use, and both are deleted when this is dropped.
pub struct TaskFolders {
    out: PathBuf,
    made: Mutex<Made>,
}

#[derive(Default)]
struct Made {
    has_out: bool,
    temp: Option<TempFolder>,
    is_discarded: bool,
}

/// A file that an attempt has left.
pub(super) struct LeftFile<'a> {
    /// From the attempt's folder.
    pub name: &'a str,
    pub bytes: u64,
    file: File,
    path: &'a Path,
    cx: &'a Context,
}

impl TaskFolders {
    /// For a job that makes several attempts of its own within one call. Any other uses [`Context::out_dir`].
    pub fn new(cx: &Context) -> Result<Self> {
        let name = format!("{:016x}", u64::from_le_bytes(random_bytes()?));
        Ok(Self { out: cx.attempts_dir().join(name), made: Mutex::default() })
    }

    /// The folder whose files are published.
    pub fn out(&self) -> Result<&Path> {
        let made = &mut *self.made.lock();
        ensure!(!made.is_discarded, "the attempt is over");
        if !made.has_out {
            let token = self.out.with_extension(TOKEN);
            let make = || {
                logstep_io::fs::write(&token, []).or_else(|_| {
                    self.out.parent().map_or(Ok(()), logstep_io::fs::create_dir_all)?;
                    logstep_io::fs::write(&token, [])
                })?;
                logstep_io::fs::create_dir_all(&self.out)
            };
            make().with_context(|| Unwritable(self.out.clone()))?;
            made.has_out = true;
        }
        Ok(&self.out)
    }

    /// The same, which may not have been made yet.
    pub fn name_of_out(&self) -> &Path {
        &self.out
    }

    /// A path that is the same for all attempts of the job, and for no other job's.
    #[doc(hidden)]
    pub fn place_of_job(&self) -> &Path {
        self.out.ancestors().nth(2).unwrap_or(&self.out)
    }

    /// The folder that is thrown away. It lies in the host's own `$TMPDIR`.
    pub fn temp(&self) -> Result<PathBuf> {
        let made = &mut *self.made.lock();
        ensure!(!made.is_discarded, "the attempt is over");
        let temp = made.temp.take().map_or_else(TempFolder::new, Ok);
        let temp = temp.context("cannot make a folder in $TMPDIR, /tmp or /dev/shm")?;
        Ok(made.temp.insert(temp).path().to_owned())
    }

    /// Adds the files to a `folder` of the output, such as `files`. The call must be one that may
    /// [create outputs](Context::create_output), and the attempt's processes must have ended.
    pub fn publish(&self, folder: &str, cx: &Context) -> Result<()> {
        self.take_files(cx, |left| {
            let name = &format!("{folder}/{}", left.name);
            if left.bytes >= LINKED_BYTES && cx.named_outputs(name)?.adopt(name, left.path, cx)? {
                return Ok(());
            }
            let mut file = cx.create_output(name)?;
            left.each_chunk(|chunk| Ok(file.write_all(chunk)?))?;
            file.finish()
        })
    }

    /// Gives `take` each file, in an order that depends on their names alone.
    pub(super) fn take_files(
        &self,
        cx: &Context,
        mut take: impl FnMut(LeftFile) -> Result<()>,
    ) -> Result<()> {
        if !self.made.lock().has_out {
            return Ok(());
        }
        let taken = self.walk(&guarded_path(&self.out), "", cx, &mut take);
        // A sweep would explain any error of the walk.
        let token = self.out.with_extension(TOKEN);
        let removed = cx.await_storage(|| logstep_io::fs::remove_file(token));
        removed.with_context(|| Unwritable(self.out.clone())).and(taken)
    }

    /// The names of the files in a `folder` start with `prefix`.
    fn walk(
        &self,
        folder: &Path,
        prefix: &str,
        cx: &Context,
        take: &mut dyn FnMut(LeftFile) -> Result<()>,
    ) -> Result<()> {
        let list = || -> io::Result<Vec<_>> {
            fs::read_dir(folder)?
                .map(|it| it.and_then(|it| Ok((it.file_type()?, it.path()))))
                .collect()
        };
        let mut entries = match cx.await_storage(list) {
            // The task has removed its whole folder.
            Err(error) if error.kind() == ErrorKind::NotFound && prefix.is_empty() => Vec::new(),
            listed => listed.with_context(|| unreadable(&self.out.join(prefix)))?,
        };
        entries.sort_by(|(_, one), (_, other)| one.cmp(other));
        for (kind, path) in entries {
            let own_name = path.file_name().unwrap_or_default();
            let Some(name) = own_name.to_str().filter(|it| !it.contains('\n')) else {
                bail!(
                    "{own_name:?} cannot name a file of the output: use UTF-8, without line breaks"
                );
            };
            let name = &format!("{prefix}{name}");
            if kind.is_dir() {
                self.walk(&path, &format!("{name}/"), cx, take)?;
                continue;
            }
            ensure!(
                kind.is_file() || kind.is_symlink() && self.leads_to_own_file(&path),
                "{name} cannot go into the output, since it is neither a file nor a link to one that \
                 the task has made: put a copy there, or keep it in $TMPDIR"
            );
            let open = || File::open(&path).and_then(|file| Ok((file.metadata()?.len(), file)));
            let path = &self.out.join(name);
            let (bytes, file) = cx.await_storage(open).with_context(|| unreadable(path))?;
            take(LeftFile { name, bytes, file, path, cx })?;
        }
        Ok(())
    }

    /// Nobody has seen which version of any other file a link stands for.
    fn leads_to_own_file(&self, link: &Path) -> bool {
        let temp = self.made.lock().temp.as_ref().map(|it| it.path().to_owned());
        let mut own = fs::canonicalize(&self.out).into_iter().chain(temp);
        fs::canonicalize(link)
            .is_ok_and(|real| own.any(|it| real.starts_with(it)) && real.is_file())
    }

    /// Deletes them, though others may still hold this.
    pub(super) fn discard(&self) {
        let made = std::mem::replace(
            &mut *self.made.lock(),
            Made { is_discarded: true, ..Made::default() },
        );
        if made.has_out {
            remove(&guarded_path(&self.out));
        }
    }
}

impl Drop for TaskFolders {
    fn drop(&mut self) {
        self.discard();
    }
}

impl LeftFile<'_> {
    /// Gives `take` all its bytes, [`CHUNK_BYTES`] at a time.
    pub fn each_chunk(mut self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let (mut chunk, mut bytes) = (Vec::with_capacity(CHUNK_BYTES), 0);
        loop {
            self.cx.check_wanted()?;
            chunk.clear();
            let read = || (&mut self.file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk);
            bytes += self.cx.await_storage(read).with_context(|| unreadable(self.path))? as u64;
            if chunk.is_empty() || bytes > self.bytes {
                break;
            }
            take(&chunk)?;
            self.cx.note_progress();
            self.cx.restart_timeout();
        }
        ensure!(bytes == self.bytes, "{} was still being written as its task ended", self.name);
        Ok(())
    }
}

/// Deletes the attempts' folders that a node has had in `folder`. It may yet be at work.
#[doc(hidden)]
pub fn remove_abandoned_folders(folder: &Path) {
    let entries = logstep_io::fs::read_dir_unless_link(folder).into_iter().flatten().flatten();
    entries.for_each(|entry| remove(&entry.path().with_extension("")));
    _ = logstep_io::fs::remove_dir(folder);
}

fn remove(out: &Path) {
    if logstep_io::fs::if_present(fs::remove_file(out.with_extension(TOKEN))).is_ok() {
        remove_tree(out);
    }
}
