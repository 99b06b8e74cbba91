//! Reading an input once, in large requests, and taking its checksum on the way.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result};
use logstep_io::{
    fs::{Advice, File, unreadable},
    mounts::Nature,
    sync::Mutex,
};
use logstep_store::sum::{Sum, Summer};

use crate::{Context, FileStamp, Receipt, receipt::REQUEST_BYTES};

/// No request for expected bytes is smaller, however little memory a task has.
const LEAST_REQUEST_BYTES: u64 = 128 << 10;

/// An input that a map task has open. Clones share it.
///
/// All that is read through it is counted for the report, and gets a [`Receipt`] when it is
/// [closed](Self::close). So a later launch can tell an edit from a `chmod` or a copy.
///
/// ```
/// # use logstep_api::*;
/// fn map(task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
///     let (path, stamp) = &cx.item_of(task)?.0.files[0];
///     out.emit(b"text", &InputFile::read(path, *stamp, cx)?)
/// }
/// ```
#[derive(Clone)]
pub struct InputFile(Arc<Open>);

struct Open {
    name: PathBuf,
    path: PathBuf,
    file: File,
    /// As it was opened.
    stamp: FileStamp,
    /// As it was planned, if a new date is no reason to fail.
    before_touch: Option<FileStamp>,
    is_in_memory: bool,
    cx: Context,
    fetched: Mutex<Fetched>,
}

/// What has come from storage.
#[derive(Default)]
struct Fetched {
    /// One for each request.
    receipts: Vec<Receipt>,
    /// The bytes of the latest requests, by their offset. None overlap.
    kept: BTreeMap<u64, Vec<u8>>,
    /// Their offsets, the oldest first.
    order: VecDeque<u64>,
    kept_bytes: u64,
    /// How much may be kept, beside the last request.
    room: u64,
    /// The bytes that are asked for in large requests.
    expected: Range<u64>,
}

impl InputFile {
    /// Opens the file that the job calls `name`, in the `folder` that such names start from. It must
    /// still have the size and the date with which it was `planned`.
    ///
    /// Until it is told what to [`expect`](Self::expect), each read is one request of its own size.
    pub fn open(folder: &Path, name: &Path, planned: FileStamp, cx: &Context) -> Result<Self> {
        Self::open_as(folder, name, planned, None, cx)
    }

    /// The same, but the very file that was `listed` may have got a new date since. All inputs are then held against
    /// their receipts before the output is made. This is for a job that [takes those](crate::Job::takes_receipts),
    /// and whose plan depends on nothing in the file.
    pub fn open_even_if_touched(
        folder: &Path,
        name: &Path,
        listed: FileStamp,
        cx: &Context,
    ) -> Result<Self> {
        Self::open_as(folder, name, listed, Some(listed), cx)
    }

    fn open_as(
        folder: &Path,
        name: &Path,
        planned: FileStamp,
        before_touch: Option<FileStamp>,
        cx: &Context,
    ) -> Result<Self> {
        let path = folder.join(name);
        let open = || File::open_input(&path).and_then(|file| Ok((file.metadata()?, file)));
        let (found, file) = open().with_context(|| unreadable(&path))?;
        let (stamp, is_in_memory) = (found.into(), found.mount == Nature::Memory);
        let (name, cx, fetched) = (name.to_owned(), cx.clone(), Mutex::default());
        let open = Open { name, path, file, stamp, before_touch, is_in_memory, cx, fetched };
        open.check(planned, stamp).map(|()| Self(Arc::new(open)))
    }

    /// Opens a file, reads all of it, and closes it.
    pub fn read(path: &Path, planned: FileStamp, cx: &Context) -> Result<Vec<u8>> {
        let file = Self::open(Path::new(""), path, planned, cx)?;
        let mut bytes = vec![0; usize::try_from(planned.bytes)?];
        file.read_exact_at(&mut bytes, 0).with_context(|| unreadable(path))?;
        file.close().map(|()| bytes)
    }

    /// Where it lies.
    pub fn path(&self) -> &Path {
        &self.0.path
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.0.stamp.bytes
    }

    /// Says that these bytes are about to be read in order, so that they are asked for by the megabyte.
    pub fn expect(&self, bytes: Range<u64>) {
        self.0.fetched.lock().expected = bytes.start..bytes.end.min(self.bytes());
    }

    /// For a task that reads a part of the file, perhaps more than once. It keeps so many bytes in memory.
    /// The kernel is told not to read ahead, since it would fetch the start of another host's part.
    pub fn read_part_keeping(&self, bytes: u64) {
        self.0.file.advise(None, Advice::Random);
        self.0.fetched.lock().room = bytes;
    }

    /// Fetches these bytes now, so that a later read need not wait. If there is no room to keep them,
    /// that read is left to find them in the kernel's cache.
    ///
    /// The last request is made first. Otherwise a file system's client may read on past the end,
    /// whatever the kernel has been told: MooseFS then sent 13% more.
    pub fn fetch(&self, bytes: Range<u64>) -> io::Result<()> {
        let (mut fetched, end) = (self.0.fetched.lock(), bytes.end.min(self.bytes()));
        let (mut at, is_kept) = (bytes.start, end.saturating_sub(bytes.start) <= fetched.room);
        let mut requests = Vec::new();
        while at < end {
            let request = at..fetched.gap_end(at).min(end).min(at + self.0.request_bytes());
            at = match fetched.kept_from(at) {
                Some(kept) => at + kept.len() as u64,
                None => requests.push_mut(request).end,
            };
        }
        let wanted = requests.into_iter().rev().take_while(|_| !self.0.cx.is_cancelled());
        for Range { start, end } in wanted {
            match is_kept {
                true => self.0.keep(start..end, &mut fetched)?,
                false => self.0.read(&mut vec![0; (end - start) as usize], start)?,
            }
        }
        Ok(())
    }

    /// One receipt for just these bytes, whatever the requests were. Bytes that have not been read are
    /// read now, and so are those of a request that reaches past either end, unless they are kept.
    pub fn receipt_of(&self, bytes: Range<u64>) -> Result<Receipt> {
        let mut ahead = BTreeMap::new();
        for receipt in &self.0.fetched.lock().receipts {
            let is_within = bytes.start <= receipt.offset && receipt.range().end <= bytes.end;
            ahead.extend(receipt.sum.filter(|_| is_within).map(|sum| (receipt.offset, sum)));
        }
        let (mut all, end) = (Sum::default(), bytes.end.min(self.bytes()));
        while let at = bytes.start + all.bytes
            && at < end
        {
            all = all.followed_by(match ahead.range(at..).next() {
                Some((&offset, &sum)) if offset == at => sum,
                next => self.sum_of(at..next.map_or(end, |(&offset, _)| offset))?,
            });
        }
        Ok(Receipt { stamp: self.0.stamp, offset: bytes.start, sum: Some(all) })
    }

    /// Fails if the file has another size or date than it was opened with. Gives its stamp.
    pub fn check(&self) -> Result<FileStamp> {
        let now = FileStamp::from(self.0.file.metadata().with_context(|| unreadable(self.path()))?);
        self.0.check(self.0.stamp, now).map(|()| now)
    }

    /// [Checks](Self::check) the file, and gives the engine the receipts for all that has been read. A task
    /// must do this before it succeeds.
    pub fn close(&self) -> Result<()> {
        let (Open { name, stamp, cx, fetched, .. }, now) = (&*self.0, self.check()?);
        let mut receipts = Receipt::joined(fetched.lock().receipts.clone());
        // Receipts that differ in their stamps put the file in doubt.
        receipts.extend((now != *stamp).then(|| Receipt::of_stamp(now)));
        receipts
            .extend(self.0.before_touch.filter(|it| it.was_touched_to(now)).map(Receipt::of_stamp));
        receipts.extend(self.0.is_in_memory.then(|| Receipt::of_stamp(now).with_recall()));
        cx.note_receipts(name, &receipts);
        Ok(())
    }

    fn sum_of(&self, bytes: Range<u64>) -> Result<Sum> {
        let most = self.0.request_bytes().min(bytes.end - bytes.start);
        let (mut buffer, mut summer) = (vec![0; most as usize], Summer::default());
        for at in bytes.clone().step_by(most as usize) {
            let piece = &mut buffer[..most.min(bytes.end - at) as usize];
            self.read_exact_at(piece, at).with_context(|| unreadable(self.path()))?;
            summer.add(piece);
        }
        Ok(summer.sum())
    }
}

impl FileExt for InputFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut fetched = self.0.fetched.lock();
        let end = self.bytes().min(offset.saturating_add(buffer.len() as u64));
        if offset >= end {
            return Ok(0);
        }
        if fetched.kept_from(offset).is_none() {
            let request_end = match fetched.expected.contains(&offset) {
                true => fetched.expected.end.min(offset + self.0.request_bytes()).max(end),
                false => end,
            };
            let request = offset..request_end.min(fetched.gap_end(offset));
            if request.end <= end && fetched.room == 0 {
                let buffer = &mut buffer[..(request.end - offset) as usize];
                return self.0.read_summed(buffer, offset, &mut fetched).map(|()| buffer.len());
            }
            self.0.keep(request, &mut fetched)?;
        }
        io::Read::read(&mut fetched.kept_from(offset).unwrap_or_default(), buffer)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Open {
    fn check(&self, was: FileStamp, now: FileStamp) -> Result<()> {
        if self.before_touch.is_some() && was.was_touched_to(now) {
            return Ok(());
        }
        was.check_same(now, &self.path)
    }

    /// A task may have two files open, and much else to do with its memory.
    fn request_bytes(&self) -> u64 {
        (self.cx.scratch_bytes() as u64 / 8).clamp(LEAST_REQUEST_BYTES, REQUEST_BYTES)
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.cx.count_read(buffer.len() as u64);
        self.cx.count("input_bytes_read", buffer.len() as u64);
        self.file.read_exact_at(buffer, offset)
    }

    fn read_summed(&self, buffer: &mut [u8], offset: u64, fetched: &mut Fetched) -> io::Result<()> {
        self.read(buffer, offset)?;
        fetched.receipts.push(Receipt { stamp: self.stamp, offset, sum: Some(Sum::of(buffer)) });
        Ok(())
    }

    fn keep(&self, request: Range<u64>, fetched: &mut Fetched) -> io::Result<()> {
        let mut bytes = fetched.make_room();
        bytes.resize((request.end - request.start) as usize, 0);
        bytes.shrink_to_fit();
        self.read_summed(&mut bytes, request.start, fetched)?;
        fetched.kept_bytes += bytes.len() as u64;
        fetched.kept.insert(request.start, bytes);
        fetched.order.push_back(request.start);
        Ok(())
    }
}

impl Fetched {
    /// The bytes that are kept from `offset` on, as far as one request has fetched them.
    fn kept_from(&self, offset: u64) -> Option<&[u8]> {
        let (start, bytes) = self.kept.range(..=offset).next_back()?;
        bytes.get((offset - start) as usize..).filter(|rest| !rest.is_empty())
    }

    /// Where the next kept bytes start.
    fn gap_end(&self, offset: u64) -> u64 {
        self.kept.range(offset..).next().map_or(u64::MAX, |(&start, _)| start)
    }

    /// Drops the oldest bytes until the rest fit, and gives a buffer to use again.
    fn make_room(&mut self) -> Vec<u8> {
        let mut spare = Vec::new();
        while self.kept_bytes > self.room
            && let Some(oldest) = self.order.pop_front()
        {
            spare = self.kept.remove(&oldest).unwrap_or_default();
            self.kept_bytes -= spare.len() as u64;
        }
        spare
    }
}

#[cfg(test)]
mod tests;
