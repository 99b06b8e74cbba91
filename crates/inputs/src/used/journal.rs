//! Files that one process appends to, and that others read at any time.
//!
//! Each append is a frame: a length, a checksum of that and of the bytes, and the bytes. A frame that a
//! crash has cut short is the last of its file, and no saved work depends on it.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::parallel;
use logstep_io::fs::{self, File};
use logstep_protocol::stored::{self, Stored};
use logstep_store::{
    anchor::Anchor,
    run, spare,
    storage::{create_once, patiently, replace},
};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

const HEADER_BYTES: usize = 16;

/// A node goes on in a new file after so much, which bounds the memory of those who read.
const FILE_BYTES: u64 = 8 << 20;
const FILES_AT_ONCE: usize = 16;

/// The files of one node in a folder. It makes none until it has something to say.
pub struct Journal {
    anchor: Anchor,
    folder: PathBuf,
    extension: &'static str,
    /// The one that is being appended to, with its size.
    current: Option<(PathBuf, u64)>,
    has_unsynced_name: bool,
}

impl Journal {
    pub fn new(anchor: Anchor, folder: PathBuf, extension: &'static str) -> Self {
        Self { anchor, folder, extension, current: None, has_unsynced_name: false }
    }

    /// It is durable on return, and other hosts can read it, since the file is closed.
    pub fn append(&mut self, values: &[impl Serialize]) -> Result<()> {
        Ok(self.write(&frame(values)?).map_err(failed("write in", &self.folder))?)
    }

    /// After a failure nothing is known of the file's end, so the next write starts another.
    fn write(&mut self, frame: &[u8]) -> io::Result<()> {
        let (file, path, bytes) = match self.current.take().filter(|it| it.1 < FILE_BYTES) {
            Some((path, bytes)) => (File::options().write(true).open(&path)?, path, bytes),
            None => {
                let path =
                    self.folder.join(format!("{:016x}{}", fastrand::u64(..), self.extension));
                self.has_unsynced_name = true;
                (self.anchor.create_new(&path)?, path, 0)
            }
        };
        spare::write_at(&self.anchor, &path, frame, bytes)?;
        file.write_all_at(frame, bytes)?;
        file.sync_all()?;
        self.current = Some((path, bytes + frame.len() as u64));
        if self.has_unsynced_name {
            self.anchor.sync_dir(&self.folder)?;
            self.has_unsynced_name = false;
        }
        Ok(())
    }
}

pub fn frame(value: &(impl Serialize + ?Sized)) -> Result<Vec<u8>> {
    let bytes = stored::encode(value)?;
    let length = (bytes.len() as u32).to_le_bytes();
    let sums =
        [&crc32fast::hash(&length).to_le_bytes()[..], &xxh3_64(&bytes).to_le_bytes()].concat();
    Ok([&length[..], &sums, &bytes].concat())
}

/// Makes a whole file appear at once, and durably, unless another has come first.
pub fn create(anchor: &Anchor, path: &Path, bytes: &[u8]) -> Result<()> {
    // The head has digests of variables, from which a short secret could be guessed.
    let private = |draft: &Path| anchor.create_new(draft).inspect(|file| _ = file.set_mode(0o600));
    let create = || {
        create_once(path, bytes, private)?;
        path.parent().map_or(Ok(()), |folder| anchor.sync_dir(folder))
    };
    Ok(patiently(create).map_err(failed("write", path))?)
}

/// The same with a spare, for a file that saved work rests on. Its name must never get other bytes.
pub fn create_twice(anchor: &Anchor, path: &Path, bytes: &[u8]) -> Result<()> {
    create(anchor, path, bytes)?;
    if fs::read(path).is_ok_and(|first| first == bytes) {
        _ = spare::write(anchor, path, bytes);
    }
    Ok(())
}

/// Puts a file's spare in its place, if that has at least so many sound `bytes`. Says whether it had.
pub fn restore(path: &Path, bytes: u64) -> Result<bool> {
    let Some(whole) = spare_of(path, bytes as usize) else { return Ok(false) };
    replace(path, whole, |_| Ok(())).map_err(failed("write", path))?;
    Ok(true)
}

/// An error of the engine's own storage, which does not count against the task that meets it.
pub fn failed(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> run::Error {
    move |cause| run::Error::Io { action, path: path.to_owned(), cause }
}

/// The frames of a file or of its spare, if either is there.
pub fn read(path: &Path) -> Result<Option<Vec<Vec<u8>>>> {
    let own = fs::if_present(patiently(|| fs::read(path))).with_context(|| fs::unreadable(path))?;
    let frames = own.as_deref().map(Frames::of);
    let length = own.map_or(0, |it| it.len());
    if frames.as_ref().is_none_or(|it| it.bytes < length.max(1))
        && let Some(whole) = spare_of(path, length.max(1))
    {
        return Ok(Some(Frames::of(&whole).all));
    }
    ensure!(frames.as_ref().is_none_or(|it| !it.ends_in_damage), Damaged(path.to_owned()));
    Ok(frames.map(|it| it.all))
}

/// The whole frames of a file's spare, if they have at least so many `bytes`.
fn spare_of(path: &Path, bytes: usize) -> Option<Vec<u8>> {
    let mut spare = patiently(|| fs::read(spare::path_of(path))).ok()?;
    spare.truncate(Frames::of(&spare).bytes);
    (spare.len() >= bytes).then_some(spare)
}

/// The sound frames that a file starts with.
struct Frames {
    all: Vec<Vec<u8>>,
    /// Their size in the file.
    bytes: usize,
    /// Whether what follows them is more than a crash can leave.
    ends_in_damage: bool,
}

impl Frames {
    fn of(file: &[u8]) -> Self {
        let (mut all, mut rest, mut ends_in_damage) = (Vec::new(), file, false);
        while let Some((header, after)) = rest.split_first_chunk::<HEADER_BYTES>() {
            let [length, length_sum, ..] = *header.as_chunks::<4>().0 else { break };
            let has_length = crc32fast::hash(&length).to_le_bytes() == length_sum;
            match after.split_at_checked(u32::from_le_bytes(length) as usize) {
                None if has_length => break,
                Some((frame, next))
                    if has_length && xxh3_64(frame).to_le_bytes() == header[8..] =>
                {
                    all.push(frame.to_vec());
                    rest = next;
                }
                _ => {
                    // After a crash, a file may have its new size and zeros for its last bytes.
                    ends_in_damage = !rest.ends_with(&[0; HEADER_BYTES]);
                    break;
                }
            }
        }
        Self { all, bytes: file.len() - rest.len(), ends_in_damage }
    }
}

/// Gives `take` the values of each frame of some files, in order.
pub fn read_all<T: Stored>(
    paths: &[PathBuf],
    mut take: impl FnMut(Vec<T>) -> Result<()>,
) -> Result<()> {
    for some in paths.chunks(FILES_AT_ONCE) {
        for (path, frames) in some.iter().zip(parallel::map(some, |path| read(path))) {
            let frames = frames?.ok_or(io::Error::from(ErrorKind::NotFound));
            let frames = frames.with_context(|| format!("cannot read {}", path.display()))?;
            frames.iter().try_for_each(|frame| take(stored::decode(frame)?))?;
        }
    }
    Ok(())
}

/// What the saved work has used is then no longer known.
#[derive(Debug, thiserror::Error)]
#[error("{}, which says what the job's tasks have used, is damaged or missing", .0.display())]
pub struct Damaged(pub PathBuf);
