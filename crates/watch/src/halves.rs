//! Keeps an attempt from taking half a file for the whole, as `[ -e f ] || make >f` would after a kill.
//!
//! A file that an attempt has looked for and then begins has a [sign](Signs) for as long as it is open. An attempt
//! that relies on a file whose writer is lost does not count, unless it has made the file anew or gone on with it.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    fs, mem,
    num::NonZeroU64,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Error, Result};
use logstep_api::{
    Change, Context, TaskId,
    begun::{Attempt, File, Signs, Writer},
};

use crate::{folders::with_real_folder, paths::Access};

/// No stop of the tracer looks at more of the latest files.
const CHECKED_AT_A_STOP: usize = 4;
/// All are looked at so often, since closing a file is no stop.
const PERIOD: Duration = Duration::from_millis(50);
/// See [`Writer::is_slow`].
const SLOW: Duration = Duration::from_millis(300);
/// A call that opens a file is taken to be over by then, though its thread has not stopped since.
const OPENING: Duration = Duration::from_secs(1);

/// A call on a path that is compared.
pub struct Call {
    pub file: File,
    pub access: Access,
    /// Only if that is a regular file.
    pub found: Option<fs::Metadata>,
    /// Whether it opens the file, and the attempt has asked if that is there.
    pub was_sought: bool,
    /// Whether a listing may have led the attempt to it.
    pub is_listed: bool,
    /// As for `mkstemp`, whose names never come twice.
    pub is_private: bool,
    pub thread: i32,
}

/// Of one attempt.
pub struct Halves {
    signs: Arc<dyn Signs>,
    cx: Context,
    attempt: Attempt,
    begun: Vec<Begun>,
    /// All that it has created or replaced, with a sign or without.
    made: HashSet<File>,
    /// The files with others' signs.
    met: HashMap<File, Met>,
    /// Those that are known to have none.
    clear: HashSet<File>,
    checked: Instant,
    /// The first of storage. It is kept for the end, where the engine can tell it from a failure of the task.
    error: Option<Error>,
}

struct Begun {
    file: File,
    /// When it was begun, or else first seen to be open.
    at: Instant,
    /// The thread that may still be in the call that opens it.
    opener: Option<i32>,
    /// A link in `/proc` that has led to it.
    holder: Option<PathBuf>,
    /// What its sign is to say.
    writer: Writer,
}

struct Met {
    writer: Writer,
    bytes: u64,
    is_read: bool,
    is_looked_at: bool,
    /// The next file beside it that the attempt has looked for and begun. If that was a draft, it has sought a free name.
    next: Option<PathBuf>,
    /// How it has been opened for writing.
    change: Option<Change>,
}

impl Call {
    /// What is there now, which may wait for storage.
    pub fn file_at(
        path: &Path,
        access: Access,
        is_local: bool,
    ) -> Option<(File, Option<fs::Metadata>)> {
        let follows = !matches!(access, Access::Name { .. });
        let found = if follows { fs::metadata(path) } else { fs::symlink_metadata(path) }.ok();
        if found.as_ref().map_or(matches!(access, Access::Look | Access::Read), |it| !it.is_file())
        {
            return None;
        }
        let real = follows.then(|| fs::canonicalize(path).ok()).flatten();
        Some((File { real: real.unwrap_or_else(|| with_real_folder(path)), is_local }, found))
    }

    fn if_absent(&self) -> Option<Change> {
        match self.access {
            Access::Open { absent, .. } | Access::Name { absent, .. } => absent,
            _ => None,
        }
    }

    /// Whether it puts another file in the place of what is there, if anything is.
    fn begins(&self) -> bool {
        match self.access {
            Access::Open { present: None, absent, .. } => {
                absent == Some(Change::Write) && self.found.is_none()
            }
            Access::Open { present, .. } | Access::Name { present, .. } => {
                present == Some(Change::Write)
            }
            _ => false,
        }
    }
}

impl Halves {
    pub fn new(cx: &Context, task: Option<TaskId>) -> Option<Self> {
        Some(Self {
            signs: cx.signs()?,
            cx: cx.clone(),
            attempt: Attempt { id: fastrand::u64(1..), task },
            begun: Vec::new(),
            made: HashSet::new(),
            met: HashMap::new(),
            clear: HashSet::new(),
            checked: Instant::now(),
            error: None,
        })
    }

    /// Before the call goes on.
    pub fn note(&mut self, call: Call) {
        if self.error.is_none() {
            self.error = self.try_note(call).err();
        }
    }

    fn try_note(&mut self, call: Call) -> Result<()> {
        if let Some(found) = &call.found
            && !self.clear.contains(&call.file)
            && !self.met.contains_key(&call.file)
            && self.signs.may_be_of(found)?
        {
            match self.signs.writer(&call.file, self.attempt)? {
                Some(writer) if writer.file_id.is_none_or(|it| Some(it) == id_of(found)) => {
                    let (bytes, is_read, is_looked_at) = (found.len(), false, false);
                    let met =
                        Met { writer, bytes, is_read, is_looked_at, next: None, change: None };
                    self.met.insert(call.file.clone(), met);
                }
                of_another => {
                    of_another.map_or(Ok(()), |_| self.signs.remove(&call.file))?;
                    self.clear.insert(call.file.clone());
                }
            }
        }
        if call.begins() || call.found.is_none() && call.if_absent() == Some(Change::Write) {
            self.made.insert(call.file.clone());
        }
        // The sign of a file that has been removed says nothing of the next one.
        if call.found.is_none()
            && call.if_absent().is_some()
            && !(call.is_private || call.was_sought && call.begins())
            && self.signs.writer(&call.file, self.attempt)?.is_some_and(|it| it.is_lost)
        {
            self.signs.remove(&call.file)?;
        }
        if call.begins() {
            return self.begin(call);
        }
        let Some(met) = self.met.get_mut(&call.file) else { return Ok(()) };
        match call.access {
            Access::Read | Access::Name { present: Some(Change::Remove), .. } => met.is_read = true,
            Access::Open { present: Some(change), .. } => met.change = met.change.or(Some(change)),
            _ => met.is_looked_at |= !call.is_listed,
        }
        Ok(())
    }

    fn begin(&mut self, Call { file, was_sought, thread, .. }: Call) -> Result<()> {
        let needs_sign = self.met.remove(&file).is_some() || was_sought || self.has_read_a_half();
        for (_, met) in
            self.met.iter_mut().filter(|it| was_sought && it.0.real.parent() == file.real.parent())
        {
            met.next.get_or_insert_with(|| file.real.clone());
        }
        if needs_sign && !is_lock_or_log(&file.real) {
            let is_slow = self.has_read_a_half();
            let writer = Writer { id: self.attempt.id, is_lost: false, is_slow, file_id: None };
            self.signs.put(&file, self.attempt.task, writer)?;
            self.begun.retain(|it| it.file != file);
            let (at, opener) = (Instant::now(), Some(thread));
            self.begun.push(Begun { file: file.clone(), at, opener, holder: None, writer });
            self.clear.insert(file);
        }
        Ok(())
    }

    /// Then nothing that it makes can be trusted, unless it counts in the end.
    fn has_read_a_half(&self) -> bool {
        let goes_on = |it: &Met| matches!(it.change, Some(Change::Append | Change::Update));
        self.met.values().any(|it| it.writer.is_lost && it.is_read && !goes_on(it))
    }

    /// Another attempt may have begun it since.
    fn is_own(&self, file: &File) -> Result<bool> {
        Ok(self.signs.writer(file, self.attempt)?.is_some_and(|it| it.id == self.attempt.id))
    }

    fn take_down(&self, file: &File) -> Result<()> {
        if self.is_own(file)? { self.signs.remove(file) } else { Ok(()) }
    }

    /// Takes down the signs of closed files, as a thread has `stopped`, or else if that is due. `threads` gives
    /// all that are alive, unless anything has happened that may have closed a file before its time.
    pub fn settle(&mut self, stopped: Option<i32>, threads: impl Fn() -> Option<Vec<i32>>) {
        let first = match stopped {
            _ if self.begun.is_empty() || self.error.is_some() => return,
            Some(_) => self.begun.len().saturating_sub(CHECKED_AT_A_STOP),
            None if self.checked.elapsed() < PERIOD => return,
            None => 0,
        };
        let mut open = None;
        for mut it in self.begun.split_off(first) {
            it.opener.take_if(|opener| Some(*opener) == stopped || it.at.elapsed() > OPENING);
            let leads_there =
                |link: &PathBuf| written_through(link).is_some_and(|to| to == it.file.real);
            let (is_still_held, mut is_closed) =
                (it.holder.as_ref().is_some_and(leads_there), false);
            if !is_still_held && let Some(open) = open.get_or_insert_with(|| open_files(&threads)) {
                let former = mem::replace(&mut it.holder, open.get(&it.file.real).cloned());
                if former.is_none() && it.holder.is_some() {
                    (it.at, it.opener) = (Instant::now(), None);
                    it.writer.file_id = fs::metadata(&it.file.real).ok().as_ref().and_then(id_of);
                }
                is_closed = it.holder.is_none() && it.opener.is_none();
            }
            // What fails here is tried again.
            if is_closed && !self.cx.is_cancelled() && !self.has_read_a_half() {
                if self.take_down(&it.file).is_ok() {
                    continue;
                }
            } else if is_still_held && !it.writer.is_slow && it.at.elapsed() > SLOW {
                it.writer.is_slow =
                    self.update(&it.file, Writer { is_slow: true, ..it.writer }).is_ok();
            }
            self.begun.push(it);
        }
        if stopped.is_none() {
            self.checked = Instant::now();
        }
    }

    fn update(&self, file: &File, writer: Writer) -> Result<()> {
        if self.is_own(file)? { self.signs.put(file, self.attempt.task, writer) } else { Ok(()) }
    }

    /// For an attempt that has ended well. Fails unless it counts.
    pub fn finish(&mut self) -> Result<()> {
        self.error.take().map_or(Ok(()), Err)?;
        let (mut refusal, mut has_used_a_half) = (None, false);
        for (file, met) in &self.met {
            let now = self.signs.writer(file, self.attempt)?.filter(|it| it.id == met.writer.id);
            let writer = now.unwrap_or(met.writer);
            if !writer.is_lost {
                continue;
            }
            let left = logstep_io::fs::if_present(fs::metadata(&file.real))?.map(|it| it.len());
            let has_gone_on = match met.change {
                None => false,
                Some(Change::Append) if !met.is_read => true,
                Some(change) => change == Change::Update || left != Some(met.bytes),
            };
            let is_taken_as_made = met.is_looked_at
                && now.is_some()
                && left.is_some()
                && writer.is_slow
                && !self.signs.may_be_log(file)
                && met.next.as_ref().is_none_or(|it| !matches!(fs::exists(it), Ok(false)));
            if !has_gone_on && (met.is_read || is_taken_as_made) {
                refusal.get_or_insert_with(|| self.signs.refusal(file));
                has_used_a_half |= met.is_read;
            }
            if now.is_some() && (has_gone_on || left.is_none()) {
                self.signs.remove(file)?;
            }
        }
        if has_used_a_half {
            self.condemn_own_files()?;
        }
        refusal.map_or(Ok(()), Err)?;
        self.begun.iter().try_for_each(|it| self.take_down(&it.file))?;
        self.begun.clear();
        Ok(())
    }

    /// Otherwise the next attempt would find its work done.
    fn condemn_own_files(&mut self) -> Result<()> {
        for file in self.made.iter().filter(|it| !is_lock_or_log(&it.real)) {
            match logstep_io::fs::if_present(fs::metadata(&file.real))?
                .filter(fs::Metadata::is_file)
            {
                Some(left) => {
                    let writer = Writer {
                        id: self.attempt.id,
                        is_lost: true,
                        is_slow: true,
                        file_id: id_of(&left),
                    };
                    self.signs.put(file, self.attempt.task, writer)?;
                }
                None if self.begun.iter().any(|it| it.file == *file) => self.take_down(file)?,
                None => {}
            }
        }
        self.begun.clear();
        Ok(())
    }

    /// For an attempt that does not count. If this is not reached, the signs say as much once its node is gone.
    pub fn abandon(&mut self) {
        for it in mem::take(&mut self.begun) {
            _ = self.update(&it.file, Writer { is_lost: true, ..it.writer });
        }
    }
}

/// Those are never finished, and no call shows what a file is for.
fn is_lock_or_log(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    name.split(|it: char| !it.is_alphabetic()).any(|it| ["lock", "lockfile", "lck"].contains(&it))
        || ["log", "err", "stderr"].iter().any(|it| name.rsplit('.').next() == Some(it))
}

/// An inode's number alone may be used again at once.
fn id_of(file: &fs::Metadata) -> Option<NonZeroU64> {
    let birth = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    NonZeroU64::new(file.ino().rotate_left(32) ^ birth.unwrap_or_default().as_nanos() as u64)
}

/// Where a link in `/proc` leads, if its descriptor is for writing.
fn written_through(link: &Path) -> Option<PathBuf> {
    let may_write = fs::symlink_metadata(link).ok()?.mode() & 0o200 != 0;
    fs::read_link(link).ok().filter(|_| may_write)
}

/// What some threads have open for writing, each with a link that leads there. There is no telling while any is about to end.
fn open_files(threads: &impl Fn() -> Option<Vec<i32>>) -> Option<HashMap<PathBuf, PathBuf>> {
    let mut open = HashMap::new();
    // A descriptor may move during one pass.
    for _ in 0..2 {
        let mut done = HashSet::new();
        for thread in threads()? {
            if done.contains(OsStr::new(&thread.to_string())) {
                continue;
            }
            // The threads of a process have the same files.
            done.extend(
                fs::read_dir(format!("/proc/{thread}/task"))
                    .ok()?
                    .flatten()
                    .map(|it| it.file_name()),
            );
            let links =
                fs::read_dir(format!("/proc/{thread}/fd")).ok()?.flatten().map(|it| it.path());
            open.extend(links.filter_map(|link| Some((written_through(&link)?, link))));
            // It loses its program before its files.
            fs::read_link(format!("/proc/{thread}/exe")).ok()?;
        }
    }
    threads().map(|_| open)
}
