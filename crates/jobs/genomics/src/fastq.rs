//! Reading a lane's FASTQ files in batches, and refusing any that are not whole and in step.

mod batch;
mod dialect;
mod lane_reads;
mod names;
mod pace;
mod slices;
pub(crate) mod source;
#[cfg(test)]
mod tests;

use std::{
    num::Wrapping,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_align::Simd;
use logstep_api::{Context, Damage, FileStamp, Receipt};
pub use logstep_reads::Read;

pub use self::batch::Batch;
use self::source::Source;
pub(crate) use self::{
    lane_reads::LaneReads,
    names::{cluster_name, template_name, without_mark},
};
use crate::{sheet::ReadOrigin, slice::Slice};

/// The longest read that the callers take.
pub const LONGEST_READ: usize = 30_000;

/// Where a task's reads come from.
pub(crate) trait Reads: Send {
    /// Replaces `batch` with the next reads. It is left empty at the end.
    fn fill(&mut self, batch: &mut Batch) -> Result<()>;
}

/// Reads one file of single reads, or two of mates.
pub struct Reader {
    files: Vec<File>,
    /// See [`allow_missing_end`](Self::allow_missing_end).
    allows_missing_end: bool,
}

impl Reader {
    /// Opens the files, which must still be as they were stamped.
    pub fn open(folder: &Path, files: &[(PathBuf, FileStamp)], cx: &Context) -> Result<Self> {
        Self::open_slice(folder, files, Slice::WHOLE, cx)
    }

    /// The same for one slice of them.
    pub fn open_slice(
        folder: &Path,
        files: &[(PathBuf, FileStamp)],
        slice: Slice,
        cx: &Context,
    ) -> Result<Self> {
        files
            .iter()
            .try_for_each(|it| source::check_size(folder, it))
            .map_err(Damage::unless_io)?;
        let lender = &source::lender(files.len(), cx);
        let whole = |file| Source::whole(folder, file, lender, cx);
        let sources = match slice.count {
            1 => files.iter().map(whole).collect::<Result<_>>()?,
            _ => slices::open(folder, files, slice, lender, cx)?,
        };
        let file = |source: Source| File {
            path: source.file.path().to_owned(),
            records: source.records_before,
            source,
            unread: 0..0,
            left_over: Vec::new(),
        };
        Ok(Self { files: sources.into_iter().map(file).collect(), allows_missing_end: false })
    }

    /// Whether to take the user's word that single reads in BGZF with no end-of-file block are whole.
    /// Mates need none: each file's count of reads vouches for the other's.
    pub fn allow_missing_end(self, allows_missing_end: bool) -> Self {
        Self { allows_missing_end, ..self }
    }

    /// A hash of where the slice ends and of the text up to there, less the same for its start. Over a
    /// lane's slices these cancel out, if each has gone on from what the one before it has read. Only
    /// then does a checksum at the end of the file vouch for them all.
    pub fn seams(&self) -> Wrapping<u64> {
        self.files.iter().map(|file| file.source.seams).sum()
    }

    /// Closes the files, and gives the receipt for the slice's share of each.
    pub fn finish(self) -> Result<Vec<Receipt>> {
        self.files.iter().map(|file| file.source.finish()).collect()
    }

    /// Replaces `batch` with the next reads. It is left empty at the end.
    pub fn fill(&mut self, batch: &mut Batch) -> Result<()> {
        batch.clear();
        for file in &mut self.files {
            file.unread = batch.append(&file.left_over);
        }
        Simd::detect().run(
            #[inline(always)]
            || self.parse(batch),
        )?;
        for file in &mut self.files {
            batch.text()[file.unread.clone()].clone_into(&mut file.left_over);
        }
        self.check_meaning(batch)
    }

    #[inline(always)]
    fn parse(&mut self, batch: &mut Batch) -> Result<()> {
        while !batch.is_full() {
            let Some((first, others)) = self.files.split_first_mut() else { break };
            let more = first.next(batch)?;
            if let Some(second) = others.first_mut() {
                match (more, second.next(batch)?) {
                    (true, true) => first.check_mates(second, batch)?,
                    (true, false) => return Err(second.ends_before(first)),
                    (false, true) => return Err(first.ends_before(second)),
                    (false, false) => {}
                }
            }
            if !more {
                ensure!(
                    !first.source.lacks_end() || !others.is_empty() || self.allows_missing_end,
                    "{} may be truncated after read {}: it has no BGZF end-of-file block, and no \
                     mates to count. Copy it again. If it is whole, as bcl2fastq writes no such \
                     block, give --allow-missing-eof",
                    first.path.display(),
                    first.records
                );
                break;
            }
        }
        Ok(())
    }

    fn check_meaning(&self, batch: &Batch) -> Result<()> {
        // The last few reads of a long file are too few to judge by.
        let is_remnant = |file: &File| file.records as usize > batch.len() && batch.len() < 32;
        if self.files.iter().any(is_remnant) {
            return Ok(());
        }
        for (number, file) in self.files.iter().enumerate() {
            dialect::check(batch, number, self.files.len())
                .with_context(|| format!("cannot use {}", file.path.display()))?;
        }
        if let [first, second] = &self.files[..] {
            let (first, second) = (first.path.display(), second.path.display());
            ensure!(
                !dialect::mates_are_copies(batch),
                "{first} and {second} hold the same reads, not their mates: correct the sheet"
            );
        }
        Ok(())
    }
}

impl Reads for Reader {
    fn fill(&mut self, batch: &mut Batch) -> Result<()> {
        Reader::fill(self, batch).or_else(|error| {
            // A file that is being written is not damaged.
            self.files.iter().try_for_each(|file| file.source.file.check().map(drop))?;
            Err(Damage::unless_io(error))
        })
    }
}

/// A record of the longest read has less.
const RECORD_BYTES: usize = 96 << 10;

/// So much text is read at a time, and parsed while it is in the nearest cache.
const STEP_BYTES: usize = 8 << 10;

struct File {
    path: PathBuf,
    source: Source,
    /// What has been read but not parsed, in the text of the batch that is being filled.
    unread: Range<usize>,
    /// The same between two batches.
    left_over: Vec<u8>,
    records: u64,
}

impl File {
    /// Adds the next record to `batch`, if there is one.
    #[inline(always)]
    fn next(&mut self, batch: &mut Batch) -> Result<bool> {
        let Some(end) = batch.add_if_usual(self.unread.clone()) else {
            return self.next_of_any_kind(batch);
        };
        (self.unread.start, self.records) = (end, self.records + 1);
        Ok(true)
    }

    #[inline(always)]
    fn next_of_any_kind(&mut self, batch: &mut Batch) -> Result<bool> {
        let free = batch.text().len();
        loop {
            let Some((lines, end)) = batch.four_lines(self.unread.clone()) else {
                if self.read_on(batch, free)? {
                    continue;
                }
                return Ok(false);
            };
            self.unread.start = end;
            if !lines.iter().all(Range::is_empty) {
                batch.add(lines, ReadOrigin::default()).with_context(|| self.malformed())?;
                self.records += 1;
                return Ok(true);
            }
        }
    }

    /// Lengthens the unread text, which moves to where the batch's is `free`. Says whether it could.
    fn read_on(&mut self, batch: &mut Batch, free: usize) -> Result<bool> {
        if self.unread.len() > RECORD_BYTES {
            bail!("{}: it is longer than a read of {LONGEST_READ} bases", self.malformed());
        }
        if batch.extend(&mut self.unread, free, STEP_BYTES, |room| self.source.read(room))? > 0 {
            return Ok(true);
        }
        match &batch.text()[self.unread.clone()] {
            rest if rest.trim_ascii().is_empty() => return Ok(false),
            [.., b'\n'] => bail!("{}: the file ends in the middle of it", self.malformed()),
            _ => self.unread.end = batch.append(b"\n").end,
        }
        Ok(true)
    }

    #[inline]
    fn check_mates(&self, second: &Self, batch: &Batch) -> Result<()> {
        let names = [batch.name(batch.len() - 2), batch.name(batch.len() - 1)];
        ensure!(
            template_name(names[0], names[1]).is_some(),
            "the mates are out of step: record {} is `{}` in {}, but `{}` in {}",
            self.records,
            names[0].escape_ascii(),
            self.path.display(),
            names[1].escape_ascii(),
            second.path.display()
        );
        Ok(())
    }

    fn ends_before(&self, longer: &Self) -> anyhow::Error {
        let (path, longer) = (self.path.display(), longer.path.display());
        anyhow::anyhow!(
            "{path} ends after {} reads, but their mates in {longer} go on",
            self.records
        )
    }

    fn malformed(&self) -> String {
        if let Some(what) = dialect::other_format(&self.path) {
            return format!("{} {what}", self.path.display());
        }
        if self.source.lacks_end() {
            return format!("{} is truncated in record {}", self.path.display(), self.records + 1);
        }
        let (record, line) = (self.records + 1, self.records * 4 + 1);
        format!("{}: record {record}, at line {line}, is malformed", self.path.display())
    }
}
