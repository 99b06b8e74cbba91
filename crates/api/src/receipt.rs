//! What has been read of a file, and whether the file still holds that.
//!
//! An answer is that of the bytes that were read. A [`Receipt`] has their checksum, and the file's
//! stamp at the time. Later, one rule says what another stamp means:
//!
//! | The file has | [`Verdict`] |
//! | --- | --- |
//! | the same stamp | The work stands. |
//! | another size | The file has changed. |
//! | any other difference, no change time, or its place in memory | It is in doubt, and is read again. Its checksum decides. |
//!
//! Nothing short of reading tells a `chmod` from an edit whose date was put back. The user can spare
//! that reading: see [`Trust`].

use std::{
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use logstep_io::{
    fs::{self, Advice, File, unreadable},
    mounts::Nature,
};
use logstep_store::sum::{Sum, Summer};
use serde::{Deserialize, Serialize};

use crate::{FileStamp, parallel, stamp::settled_metadata};

/// The size of a request for an input's bytes. File servers such as Lustre's are slow with less.
pub(crate) const REQUEST_BYTES: u64 = 4 << 20;

/// A long stretch is summed in pieces of this size, a few at a time.
const PIECE_BYTES: u64 = 16 * REQUEST_BYTES;
const PIECES_AT_ONCE: usize = 4;

/// Is told of each request as a file is read again, with its size. It fails if that is no longer wanted.
pub type Progress<'a> = &'a (dyn Fn(u64) -> io::Result<()> + Sync);

/// One stretch of a file, as it was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// That of the file at the time.
    pub stamp: FileStamp,
    /// Where the stretch starts.
    pub offset: u64,
    /// Its size and checksum. Without one the receipt is for the whole file, and a doubt counts as a change.
    pub sum: Option<Sum>,
}

/// What a file's stamp says of the work that was done with an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The work is good.
    Stands,
    /// Only reading the file can tell.
    InDoubt,
    /// The file has other content.
    Changed,
}

/// What has become of a file since its receipts were made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Settled {
    /// It holds what it did. Keeping these receipts in place of the old ones spares reading it again.
    Stands(Vec<Receipt>),
    /// It does not. The words that say how can follow its name.
    Changed(String),
    /// It is not there. Or it seems to be on tape, and nothing but its change time is new. Some mounts give no
    /// file any blocks, so any other doubt has it read.
    Gone,
}

/// What the user has vouched for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// `--trust-dates`: a file with its old size and date is unchanged.
    pub dates: bool,
    /// `--assume-unchanged`: the present version of each of these is as good as the one that was read.
    pub assumed: Vec<PathBuf>,
}

impl Receipt {
    /// Reads all of a file.
    pub fn of_file(path: &Path) -> Result<Self> {
        Self::of_start(path, FileStamp::of(path)?)
    }

    /// Reads as much of a file as it had with some `stamp`.
    pub fn of_start(path: &Path, stamp: FileStamp) -> Result<Self> {
        let sum =
            File::open_input(path).and_then(|file| sum_of(&file, 0..stamp.bytes, &|_| Ok(())));
        Ok(Self { stamp, offset: 0, sum: Some(sum.with_context(|| unreadable(path))?) })
    }

    /// That of a file of which only the stamp is known.
    pub fn without_sum(stamp: FileStamp) -> Self {
        Self { stamp, offset: 0, sum: None }
    }

    /// One for no bytes. It only says that a task has met the file with this stamp.
    pub fn of_stamp(stamp: FileStamp) -> Self {
        Self { stamp, offset: 0, sum: Some(Sum::default()) }
    }

    /// The same, but its file is read again though it may be on tape.
    #[must_use]
    pub fn with_recall(self) -> Self {
        // No file has this inode, so it is judged as a copy would be.
        Self { stamp: FileStamp { inode: u64::MAX, ..self.stamp }, ..self }
    }

    /// The bytes that it is for.
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.sum.map_or(self.stamp.bytes, |sum| sum.bytes))
    }

    /// Sorts the receipts of one file, drops those that come twice, and joins neighbours of one stamp.
    pub fn joined(mut receipts: Vec<Self>) -> Vec<Self> {
        receipts.sort_unstable();
        receipts.dedup();
        receipts.dedup_by(|next, last| match last.sum.zip(next.sum) {
            Some((head, tail)) if last.stamp == next.stamp && last.range().end == next.offset => {
                last.sum = Some(head.followed_by(tail));
                true
            }
            _ => false,
        });
        receipts
    }
}

impl Trust {
    /// The rule, for the file at `path`, whose stamp `was` one and is `now` another. It reads nothing.
    pub fn verdict(&self, path: &Path, was: FileStamp, now: FileStamp) -> Verdict {
        let is_same = was.completed_from(now) == now && now.shows_edits();
        if is_same || self.dates && was.is_like(now) || self.assumes(path) {
            Verdict::Stands
        } else if was.bytes != now.bytes {
            Verdict::Changed
        } else if now.bytes == 0 {
            Verdict::Stands
        } else {
            Verdict::InDoubt
        }
    }

    /// Whether `--assume-unchanged` names this file, by whatever path.
    pub fn assumes(&self, path: &Path) -> bool {
        let real = |path: &Path| fs::resolve(path).unwrap_or_else(|_| path.to_owned());
        !self.assumed.is_empty() && {
            let path = real(path);
            self.assumed.iter().any(|assumed| real(assumed) == path)
        }
    }

    /// What is left of it for changes that come after the user has given the command.
    #[must_use]
    pub fn for_later_changes(&self) -> Self {
        Self { dates: self.dates, assumed: Vec::new() }
    }

    /// Holds the file at `path` against its `receipts`, and reads what is in doubt.
    pub fn settle(&self, path: &Path, receipts: &[Receipt]) -> Result<Settled> {
        self.settle_with(path, receipts, &|_| Ok(()))
    }

    /// The same, telling of its `progress`.
    pub fn settle_with(
        &self,
        path: &Path,
        receipts: &[Receipt],
        progress: Progress,
    ) -> Result<Settled> {
        let found = match settled_metadata(path) {
            Err(error) if error.downcast_ref().is_some_and(is_absence) => return Ok(Settled::Gone),
            found => found?,
        };
        let now = FileStamp::from(found);
        if receipts.iter().any(|it| it.stamp != now) && self.assumes(path) {
            return Ok(Settled::Stands(vec![Receipt::of_file(path)?]));
        }
        let (mut receipts, mut file) = (receipts.to_vec(), None);
        for receipt in &mut receipts {
            let was = receipt.stamp;
            let changed = |how: &str| match was.is_like(now) {
                true => Settled::Changed(how.to_owned()),
                false => Settled::Changed(format!("was {was}, and is now {now}")),
            };
            let is_cheap_to_doubt = found.mount == Nature::Memory && receipt.sum.is_some();
            let shown =
                FileStamp { changed_ns: if is_cheap_to_doubt { 0 } else { now.changed_ns }, ..now };
            match (self.verdict(path, was, shown), receipt.sum) {
                (Verdict::Stands, None) => receipt.stamp = was.completed_from(now),
                (Verdict::Stands, _) => {}
                (Verdict::InDoubt, _)
                    if found.is_offline && was.is_same_but_for_change_time(now) =>
                {
                    return Ok(Settled::Gone);
                }
                (Verdict::InDoubt, Some(sum)) => {
                    let mut read = || match &file {
                        Some(file) => sum_of(file, receipt.range(), progress),
                        None => {
                            let opened = open_past_cache(path, found.mount)?;
                            sum_of(file.insert(opened), receipt.range(), progress)
                        }
                    };
                    if read().with_context(|| unreadable(path))? != sum {
                        return Ok(changed(
                            "was edited: it has other content, though its old size and date",
                        ));
                    }
                    receipt.stamp = now;
                }
                (Verdict::InDoubt, None) | (Verdict::Changed, _) => {
                    return Ok(changed(
                        "may have been edited: it has been touched or copied, and the checksum of what \
                         was read is lost or was never taken (if it is unchanged, give --trust-dates)",
                    ));
                }
            }
        }
        Ok(Settled::Stands(receipts))
    }
}

/// A client may keep a file's old bytes after another machine's edit, if that has kept its size and date.
fn open_past_cache(path: &Path, mount: Nature) -> io::Result<File> {
    let file = File::open_input(path)?;
    if matches!(mount, Nature::Gateway | Nature::Nfs) {
        file.advise(None, Advice::DontNeed);
    }
    Ok(file)
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

fn sum_of(file: &File, bytes: Range<u64>, progress: Progress) -> io::Result<Sum> {
    let sum_of_piece = |&start: &u64| {
        let end = bytes.end.min(start + PIECE_BYTES);
        let mut buffer = vec![0; REQUEST_BYTES.min(end - start) as usize];
        let mut summer = Summer::default();
        for at in (start..end).step_by(REQUEST_BYTES as usize) {
            let request = &mut buffer[..REQUEST_BYTES.min(end - at) as usize];
            file.read_exact_at(request, at)?;
            summer.add(request);
            progress(request.len() as u64)?;
        }
        Ok(summer.sum())
    };
    match &Vec::from_iter(bytes.clone().step_by(PIECE_BYTES as usize))[..] {
        [only] => sum_of_piece(only),
        starts => parallel::map_on(PIECES_AT_ONCE, starts, sum_of_piece)
            .into_iter()
            .try_fold(Sum::default(), |all, piece| Ok(all.followed_by(piece?))),
    }
}

#[cfg(test)]
mod tests;
