//! Old evidence that stays *in place*: the last stage reads it from its file, and nothing writes it again.
//!
//! The sample's artefact then has no windows. Its [outline](super::outline) answers for them in the second stage, which
//! reads the file too only if that does not fit, or for a gVCF. See `journal/old-evidence.md`.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::MetadataExt,
    panic::{self, AssertUnwindSafe},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{BadGroup, Context, Emit, LinkedPairs};

use crate::{
    Options,
    archive::{self, Archived, Chunk, Frames, Maker, Receipt, Stretches, unless_trouble},
    grid::Blocks,
    qc::Tally,
    study::{Sample, Study},
};

/// The file of the sample in a `slot`, as the second stage finds it: the old output's `copy`, or the one that is [held](hold).
pub struct Source<'a> {
    pub receipt: &'a Receipt,
    pub copy: Option<&'a Archived>,
    pub slot: u32,
    pub cx: &'a Context,
}

/// What is known of such a file once all of it has been seen.
pub struct Ending {
    pub tally: Tally,
    pub stretches: Stretches,
}

/// Extends a chunk by the file's next, and says whether there was one.
pub type Fetch<'a> = &'a mut (dyn FnMut(&mut Chunk) -> Result<bool> + Send);

/// Whether the last stage can take a sample's windows from its `archived` evidence, just as they are.
pub fn is_possible(
    (sample, maker): (&Sample, &Maker),
    archived: &Archived,
    study: &Study,
    options: &Options,
) -> bool {
    options.each.gvcf_from.is_none()
        && !study.is_of_one_sample()
        && !maker.has_format_1
        && archived.receipt.is_worth_a_link(&sample.name)
}

/// Gives the file a name in the state folder, so that saved work outlives the old output. Says whether it could.
pub fn hold(archived: &Archived, cx: &Context) -> bool {
    let (folder, path) = held_at(&archived.receipt, cx);
    [cx.scratch_dir(), &folder].into_iter().for_each(|it| _ = fs::create_dir(it));
    let linked = fs::canonicalize(archived.path()).and_then(|it| fs::hard_link(it, path));
    let is_durable = |folder| File::open(folder).and_then(|it| it.sync_all()).is_ok();
    linked.err().is_none_or(|it| it.kind() == ErrorKind::AlreadyExists)
        && [&folder, cx.scratch_dir()].into_iter().all(is_durable)
}

/// Links the file into the output, and has the last stage take the windows of the sample in a `column` from its
/// `stretches`. Says whether it could.
pub fn link(
    archived: &Archived,
    stretches: &Stretches,
    column: u32,
    study: &Study,
    cx: &Context,
) -> Result<bool> {
    let blocks = Blocks::new(study.samples.len());
    let keyed =
        stretches.0.iter().map(|&(window, it)| (blocks.place(window, column).0.encode(), it));
    let recipe = postcard::to_stdvec(&(column, study.samples.len()))?;
    let pairs = LinkedPairs { recipe, stretches: keyed.collect() };
    let is_linked = cx.link_pairs(&archived.receipt.name(), &archived.output, &pairs)?;
    if is_linked {
        // No stretch has the file's end.
        archived.check_names_its_files()?;
    }
    Ok(is_linked)
}

/// See [`Job::unpack`](logstep_api::Job::unpack).
pub fn unpack(recipe: &[u8], stretch: &[u8], out: &mut dyn Emit) -> Result<()> {
    let (column, samples) = postcard::from_bytes(recipe)?;
    Stretches::chunks(stretch)
        .try_for_each(|it| send_windows(it, Blocks::new(samples), column, out))
}

/// Emits each window of a `chunk` of the sample in a `column` to its block.
pub fn send_windows(chunk: &[u8], blocks: Blocks, column: u32, out: &mut dyn Emit) -> Result<()> {
    Chunk::windows(chunk).try_for_each(|window| {
        let (window, bytes) = window?;
        let (key, order) = blocks.place(window, column);
        out.emit_ordered(&key.encode(), order, bytes)
    })
}

/// Fails unless the file at `path` has this `receipt`.
pub fn check(path: &Path, receipt: &Receipt, cx: &Context) -> Result<()> {
    let note_progress = |_: &[u8]| {
        cx.note_progress();
        Ok(())
    };
    archive::read(path, receipt, cx, note_progress).map(drop)
}

impl Source<'_> {
    /// Has `take` fetch all chunks. They are known to be sound only at the end, so whatever goes wrong before is put
    /// down to damage, if there is any.
    pub fn read<T>(&self, take: impl FnOnce(Fetch) -> Result<T>) -> Result<(T, Ending)> {
        let path = self.only_path().map_or_else(|| self.sound_path(), Ok)?;
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| {
            let mut frames = Frames::open(&path, self.receipt, self.cx)?;
            let taken = take(&mut |chunk: &mut Chunk| {
                self.cx.note_progress();
                Ok(frames.next_chunk()?.map(|it| chunk.extend(it)).is_some())
            })?;
            let (tally, stretches) = frames.finish()?;
            Ok((taken, Ending { tally, stretches }))
        }));
        if !matches!(outcome, Ok(Ok(_))) && !self.cx.is_cancelled() {
            self.sound_path()?;
        }
        outcome.unwrap_or_else(|payload| panic::resume_unwind(payload))
    }

    fn paths(&self) -> impl Iterator<Item = PathBuf> {
        self.copy.map(Archived::path).into_iter().chain([held_at(self.receipt, self.cx).1])
    }

    /// There is none to choose from if both are names of one file.
    fn only_path(&self) -> Option<PathBuf> {
        let identity = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        let mut found = self.paths().filter_map(|path| Some((identity(&path)?, path)));
        let (first, path) = found.next()?;
        found.all(|(other, _)| other == first).then_some(path)
    }

    fn sound_path(&self) -> Result<PathBuf> {
        let mut first_flaw = None;
        for path in self.paths() {
            match unless_trouble(check(&path, self.receipt, self.cx))? {
                Ok(()) => return Ok(path),
                Err(flaw) => first_flaw = first_flaw.or(Some(flaw)),
            }
        }
        let cause = first_flaw.map(|it| format!("{it:#}")).unwrap_or_default();
        Err(BadGroup { slot: self.slot, cause }.into())
    }
}

/// The folder, and the file in it.
fn held_at(receipt: &Receipt, cx: &Context) -> (PathBuf, PathBuf) {
    let name = receipt.file.rsplit('/').next().unwrap_or_default();
    let folder = cx.scratch_dir().join(format!("evidence-{name:.2}"));
    (folder.clone(), folder.join(format!("{}-{name}", receipt.checksum())))
}
