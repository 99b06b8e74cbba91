//! What passes from a sample's map tasks to its artefact, beside the reads or in their place.
//!
//! Each task says what it has read under the sample's tally key. Under `--reuse`, one task loads the
//! evidence of an earlier output, and that crosses the first shuffle as it is.

use std::num::Wrapping;

use anyhow::ensure;
use logstep_api::{BadGroup, Context, Emit, Result, Values};

use super::{
    artefact::{self, Origin, Piece},
    reuse,
    twins::{Lanes, Mark, Note},
};
use crate::{
    align::Hashes,
    archive::{self, Archived, Chunk, Contents, Extent, Maker},
    cram::ArchivedCram,
    grid::ReadKey,
    import,
    qc::Tally,
    sheet::{Digest, Inventory, Lane, Version},
    slice::Slice,
    witnesses::{Hearing, Twins},
};

/// Reused evidence is cut into keys of about so many windows, so that many reducers share it.
const WINDOWS_A_KEY: u32 = 64;

/// The order of a piece of the inventory of a sample's files, among its tallies.
const INVENTORY: u64 = 1;

/// The order of a slice's [seams](crate::fastq::Reader::seams) among its sample's tallies.
const SEAMS: u64 = INVENTORY + 1;

/// The order of a [`Note`] among its sample's tallies.
const NOTE: u64 = SEAMS + 1;

/// The order of a piece of the [`Contents`] of a sample's files, among its tallies.
const CONTENTS: u64 = NOTE + 1;

/// The order of a reused sample's [`Origin`] among its tallies.
const ORIGIN: u64 = CONTENTS + 1;

/// That of its [`ArchivedCram`].
const CRAM: u64 = ORIGIN + 1;

/// That of the [`Maker`] of a gVCF that this job has read.
const IMPORT: u64 = CRAM + 1;

/// That of the version of `--input-reference`, if a task has taken the user's word for it.
const INPUT_REFERENCE: u64 = IMPORT + 1;

/// Those of a reused sample's [`Piece::Stretches`] and [`Piece::InPlace`].
const STRETCHES: u64 = 1 << 8;
const IN_PLACE: u64 = STRETCHES + 1;

/// That of the first possible [`Witness`](crate::witnesses::Witness). They go by their names.
const WITNESSES: u64 = 1 << 62;

/// That of the first possible [`Mark`].
const MARKS: u64 = 1 << 63;

/// Lets the sample's reducer see whether two of its lanes have the same reads, whatever their paths. A task has
/// `hashes` of its pairs, and of its single reads, if it has any.
pub fn note_reads(lane: &Lane, slice: Slice, hashes: &[Hashes], out: &mut dyn Emit) -> Result<()> {
    let (key, path) =
        (ReadKey::Tally { sample: lane.sample }.encode(), lane.files[0].0.to_string_lossy());
    for (name, witness) in hashes.iter().flat_map(|it| it.witnesses.iter()) {
        out.emit_ordered(&key, WITNESSES + (name >> 2), &postcard::to_stdvec(&(&path, witness))?)?;
    }
    if slice.count == 1 {
        let sum = hashes.iter().map(|it| it.sum).reduce(u64::wrapping_add);
        let all = hashes.iter().map(|it| it.opening).chain(sum);
        let mut marks = all.map(|hash| Mark { lane: path.to_string(), hash });
        return marks.try_for_each(|it| {
            out.emit_ordered(&key, MARKS + it.rank(), &postcard::to_stdvec(&it)?)
        });
    }
    hashes.iter().try_for_each(|&Hashes { opening, sum, .. }| {
        let note =
            Note { lane: path.to_string(), opening: (slice.index == 0).then_some(opening), sum };
        out.emit_ordered(&key, NOTE, &postcard::to_stdvec(&note)?)
    })
}

/// Lets the sample's reducer check that the slices of each of its lanes fit together.
pub fn note_seams(sample: u32, Wrapping(seams): Wrapping<u64>, out: &mut dyn Emit) -> Result<()> {
    match seams {
        0 => Ok(()),
        _ => out.emit_ordered(&ReadKey::Tally { sample }.encode(), SEAMS, &seams.to_le_bytes()),
    }
}

/// Says that the sample's evidence is made from the files of `lane`, among others.
pub fn name_files(lane: &Lane, out: &mut dyn Emit) -> Result<()> {
    let versions = Vec::from_iter(lane.files.iter().map(Version::of));
    let tally = Tally { files: Digest::of(lane, &versions), ..Tally::default() };
    emit_tally(lane.sample, &tally, &Inventory::of(&lane.found(), &versions), out)
}

/// Adds to what the sample's files are known to hold.
pub fn emit_contents(sample: u32, contents: &Contents, out: &mut dyn Emit) -> Result<()> {
    let key = ReadKey::Tally { sample }.encode();
    contents.pieces()?.iter().try_for_each(|piece| out.emit_ordered(&key, CONTENTS, piece))
}

fn emit_tally(sample: u32, tally: &Tally, files: &Inventory, out: &mut dyn Emit) -> Result<()> {
    let key = ReadKey::Tally { sample }.encode();
    out.emit(&key, &tally.encode()?)?;
    files.pieces().try_for_each(|piece| out.emit_ordered(&key, INVENTORY, piece))
}

/// Passes a `chunk` of the sample's evidence on, which may be empty.
pub fn emit_windows(sample: u32, chunk: &[u8], out: &mut dyn Emit) -> Result<()> {
    if chunk.is_empty() {
        return Ok(());
    }
    let region = Chunk::first_window(chunk)? / WINDOWS_A_KEY;
    out.emit(&ReadKey::Archived { sample, region }.encode(), chunk)
}

/// Says that the sample's evidence is of a gVCF that has this `maker`.
pub fn note_import(sample: u32, maker: &Maker, out: &mut dyn Emit) -> Result<()> {
    out.emit_ordered(&ReadKey::Tally { sample }.encode(), IMPORT, &postcard::to_stdvec(maker)?)
}

/// Says that the sample's reads depend on this `version` of `--input-reference`.
pub fn note_input_reference(sample: u32, version: &str, out: &mut dyn Emit) -> Result<()> {
    out.emit_ordered(&ReadKey::Tally { sample }.encode(), INPUT_REFERENCE, version.as_bytes())
}

/// The map task of a sample that is reused, for the whole genome or an `extent` of it. It has emitted the contents of
/// its `files`. Those and their inventory may be `as_stored`.
pub fn reload(
    sample: u32,
    archived: &Archived,
    maker: &Maker,
    (files, as_stored): (&Inventory, bool),
    extent: Option<&Extent>,
    out: &mut dyn Emit,
    cx: &Context,
) -> Result<()> {
    let mut is_unchanged = !maker.has_format_1 && as_stored;
    let reach = if maker.source().is_some() { import::LONGEST_DELETION } else { 0 };
    let (tally, stretches) = archive::read(&archived.path(), &archived.receipt, cx, |chunk| {
        let recoded = maker.has_format_1.then(|| archive::format_1::recode(chunk)).transpose()?;
        let chunk = recoded.as_ref().map_or(chunk, Chunk::bytes);
        let narrowed = extent.map(|extent| extent.narrow(chunk, reach)).transpose()?;
        is_unchanged &= narrowed.as_ref().is_none_or(|it| it.bytes().len() == chunk.len());
        emit_windows(sample, narrowed.as_ref().map_or(chunk, Chunk::bytes), out)
    })?;
    if is_unchanged && archived.receipt.bytes >= archive::LEAST_LINKED_BYTES {
        out.emit_ordered(
            &ReadKey::Tally { sample }.encode(),
            STRETCHES,
            &postcard::to_stdvec(&stretches)?,
        )?;
    }
    emit_origin(sample, archived, (maker, is_unchanged), out)?;
    emit_tally(sample, &tally, files, out)
}

/// The same for a sample whose windows stay [in place](super::in_place). The rest of its tally does so too.
pub fn leave_in_place(
    sample: u32,
    archived: &Archived,
    maker: &Maker,
    files: &Inventory,
    out: &mut dyn Emit,
) -> Result<()> {
    out.emit_ordered(&ReadKey::Tally { sample }.encode(), IN_PLACE, &[])?;
    emit_origin(sample, archived, (maker, true), out)?;
    emit_tally(sample, &Tally { files: archived.receipt.reads, ..Tally::default() }, files, out)
}

fn emit_origin(
    sample: u32,
    archived: &Archived,
    (maker, is_unchanged): (&Maker, bool),
    out: &mut dyn Emit,
) -> Result<()> {
    let origin =
        Origin { maker: maker.clone(), original: is_unchanged.then(|| archived.receipt.clone()) };
    let key = ReadKey::Tally { sample }.encode();
    out.emit_ordered(&key, ORIGIN, &postcard::to_stdvec(&origin)?)?;
    if let Some(checksums) = archived.cram {
        let cram = ArchivedCram { output: archived.output.clone(), checksums };
        out.emit_ordered(&key, CRAM, &postcard::to_stdvec(&cram)?)?;
    }
    Ok(())
}

/// Adds up the tallies of the `sample` of this slot and name, and passes on what comes with them. Unless
/// it is reused, it has this `maker`.
pub fn sum_tallies(
    (slot, sample): (u32, &str),
    maker: Maker,
    values: &mut Values,
    artefact: &artefact::Writer,
    out: &mut dyn Emit,
    cx: &Context,
) -> Result<(Tally, Option<Twins>)> {
    let (mut tally, mut seams, mut cram) = (Tally::default(), Wrapping(0), None);
    let (mut lanes, mut origin) = (Lanes::default(), Origin { maker, original: None });
    let mut hearing = Hearing::default();
    while let Some(pair) = values.next_pair()? {
        match pair.order {
            INVENTORY => artefact.add(Piece::Inventory, pair.value, out)?,
            CONTENTS => artefact.add(Piece::Contents, pair.value, out)?,
            STRETCHES => artefact.add(Piece::Stretches, pair.value, out)?,
            IN_PLACE => artefact.add(Piece::InPlace, &[], out)?,
            CRAM => cram = Some(postcard::from_bytes(pair.value)?),
            ORIGIN => {
                origin = postcard::from_bytes(pair.value)?;
                artefact.add(Piece::Reused, &[], out)?;
            }
            IMPORT => origin.maker = postcard::from_bytes(pair.value)?,
            INPUT_REFERENCE => {
                origin.maker.premises.input_reference = Some(str::from_utf8(pair.value)?.into());
            }
            SEAMS => seams += u64::from_le_bytes(pair.value.try_into()?),
            NOTE => lanes.add_note(postcard::from_bytes(pair.value)?),
            WITNESSES..MARKS => {
                let (lane, witness) = postcard::from_bytes(pair.value)?;
                hearing.add(pair.order, lane, witness);
            }
            MARKS.. => lanes.add_mark(postcard::from_bytes(pair.value)?),
            _ => tally += postcard::from_bytes(pair.value)?,
        }
    }
    let cause = || {
        format!(
            "the slices of a file of sample {sample} do not fit together: it was damaged or changed while \
         some were read. Check the sample's large files, touch them, and run again with --overwrite"
        )
    };
    ensure!(seams.0 == 0, BadGroup { slot, cause: cause() });
    if let Some(cram) = cram {
        reuse::take_cram(&cram, tally.files, (slot, sample), cx)?;
    }
    artefact.add_origin(&origin, out)?;
    Ok((tally, hearing.twins(lanes.twins())))
}
