//! Old evidence that stays *in place*: the last stage reads it from its file, and nothing else does.
//!
//! The sample's artefact then has no windows, and its [outline](super::outline) answers for them in the second stage.
//! See `journal/old-evidence.md`.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::PathBuf,
};

use anyhow::Result;
use logstep_api::{BadGroup, Context, Emit, LinkedPairs};

use super::{outline::Outline, reuse};
use crate::{
    Options,
    archive::{self, Archived, Chunk, Maker, Receipt, Stretches},
    grid::Blocks,
    study::{Sample, Study},
};

/// The outline of a sample's `archived` evidence, if the second stage needs nothing else.
pub fn outline_for(
    (sample, maker): (&Sample, &Maker),
    archived: &Archived,
    study: &Study,
    options: &Options,
    cx: &Context,
) -> Result<Option<Outline>> {
    // Under `--gvcf-from` the last stage must not read them.
    let needs_windows = options.gvcf && maker.source().is_none()
        || options.deliver.is_some()
        || options.each.gvcf_from.is_some()
        || study.is_of_one_sample();
    if needs_windows || maker.has_format_1 || !archived.receipt.is_worth_a_link(&sample.name) {
        return Ok(None);
    }
    Outline::open(archived, study, options, cx)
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

/// The path of a sound file that has this `receipt`, for when the second stage needs the windows after all. It is the
/// old output's `copy`, or else the one that is [held](hold).
pub fn sound_file(
    receipt: &Receipt,
    copy: Option<&Archived>,
    slot: u32,
    cx: &Context,
) -> Result<PathBuf> {
    let note_progress = |_: &[u8]| {
        cx.note_progress();
        Ok(())
    };
    let mut first_flaw = None;
    for path in copy.map(Archived::path).into_iter().chain([held_at(receipt, cx).1]) {
        match reuse::unless_trouble(archive::read(&path, receipt, cx, note_progress))? {
            Ok(_) => return Ok(path),
            Err(flaw) => first_flaw = first_flaw.or(Some(flaw)),
        }
    }
    let cause = first_flaw.map(|it| format!("{it:#}")).unwrap_or_default();
    Err(BadGroup { slot, cause }.into())
}

/// The folder, and the file in it.
fn held_at(receipt: &Receipt, cx: &Context) -> (PathBuf, PathBuf) {
    let name = receipt.file.rsplit('/').next().unwrap_or_default();
    let folder = cx.scratch_dir().join(format!("evidence-{name:.2}"));
    (folder.clone(), folder.join(format!("{}-{name}", receipt.checksum())))
}
