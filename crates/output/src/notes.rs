//! Merging the notes of all parts into one, without ever holding many.
//!
//! Each node merges its own threads' notes and writes the result in its host's pack. The leader
//! reads those from there, so no note passes through a report or a manifest.

use anyhow::Result;
use logstep_api::{Context, Job, WrittenPart, parallel};
use logstep_protocol::saved::files::SavedPart;
use logstep_state::{files::Folders, panics};

use super::packs::PackReader;

/// The leader merges this many runs of neighbouring notes side by side.
const RUNS: usize = 8;

/// Each run has so many reads under way, since a large cluster leaves thousands of small notes.
const READERS: usize = 8;

/// Notes are merged once they add up to this much, and to as much as the result so far.
const BATCH_BYTES: usize = 1 << 20;

/// Takes the notes of consecutive parts.
struct Merger<'a> {
    job: &'a dyn Job,
    cx: &'a Context,
    parts: Vec<WrittenPart>,
    /// The size of all notes but the first, which is the result so far.
    waiting: usize,
}

impl<'a> Merger<'a> {
    fn new(job: &'a dyn Job, cx: &'a Context) -> Self {
        Self { job, cx, parts: Vec::new(), waiting: 0 }
    }

    /// Takes the size and the note of the next part.
    fn push(&mut self, bytes: u64, note: Vec<u8>) -> Result<()> {
        let offset = self.parts.last().map_or(0, |last| last.offset + last.bytes);
        self.waiting +=
            if self.parts.is_empty() { 0 } else { size_of::<WrittenPart>() + note.len() };
        self.parts.push(WrittenPart { offset, bytes, note });
        if self.waiting >= BATCH_BYTES.max(self.parts[0].note.len()) {
            self.merge()?;
        }
        Ok(())
    }

    /// All of them as one part, at offset 0.
    fn finish(mut self) -> Result<WrittenPart> {
        if self.parts.len() > 1 {
            self.merge()?;
        }
        Ok(self.parts.pop().unwrap_or_default())
    }

    fn merge(&mut self) -> Result<()> {
        let note = panics::catch("merge_notes", || self.job.merge_notes(&self.parts, self.cx))?;
        let bytes = self.parts.iter().map(|part| part.bytes).sum();
        (self.parts, self.waiting) = (vec![WrittenPart { offset: 0, bytes, note }], 0);
        Ok(())
    }
}

/// The whole output as one part, at offset 0.
pub fn merge_all(
    parts: &[SavedPart],
    folders: &Folders,
    job: &dyn Job,
    cx: &Context,
) -> Result<WrittenPart> {
    let read = |parts: &&[SavedPart]| {
        let mut packs = PackReader::new(folders);
        let notes = parts.iter().map(|part| part.note.as_ref());
        Vec::from_iter(notes.map(|it| it.map(|note| packs.read(&note.pack, note.extent))))
    };
    merge_in_runs(parts, RUNS, job, cx, |run, merger| {
        let mut bytes = 0;
        let batches = run.chunk_by(|_, next| {
            bytes += next.note.as_ref().map_or(0, |note| note.extent.bytes);
            let is_full = bytes >= BATCH_BYTES as u64;
            bytes = if is_full { 0 } else { bytes };
            !is_full
        });
        for batch in batches {
            let shares = Vec::from_iter(batch.chunks(batch.len().div_ceil(READERS).max(READERS)));
            let notes = parallel::map_on(READERS, &shares, read).into_iter().flatten();
            for (part, note) in batch.iter().zip(notes) {
                merger.push(part.bytes(), note.transpose()?.unwrap_or_default())?;
            }
        }
        Ok(())
    })
}

/// The note of a node's consecutive calls, given the size and the note of each.
pub fn merge_own(calls: &[(u64, Vec<u8>)], job: &dyn Job, cx: &Context) -> Result<Vec<u8>> {
    let bytes: usize = calls.iter().map(|(_, note)| note.len()).sum();
    let runs = (bytes / BATCH_BYTES).clamp(1, cx.threads());
    let whole = merge_in_runs(calls, runs, job, cx, |run, merger| {
        run.iter().try_for_each(|(bytes, note)| merger.push(*bytes, note.clone()))
    });
    Ok(whole?.note)
}

/// Cuts `parts` into at most so many `runs`, each of which a thread of its own gives to a merger.
fn merge_in_runs<T: Sync>(
    parts: &[T],
    runs: usize,
    job: &dyn Job,
    cx: &Context,
    give: impl Fn(&[T], &mut Merger) -> Result<()> + Sync,
) -> Result<WrittenPart> {
    let merge = |run: &&[T]| {
        let mut merger = Merger::new(job, cx);
        give(run, &mut merger).and_then(|()| merger.finish())
    };
    let runs: Vec<_> = parts.chunks(parts.len().div_ceil(runs).max(RUNS)).collect();
    let mut merger = Merger::new(job, cx);
    for run in parallel::map_on(runs.len(), &runs, merge) {
        let WrittenPart { bytes, note, .. } = run?;
        merger.push(bytes, note)?;
    }
    merger.finish()
}
