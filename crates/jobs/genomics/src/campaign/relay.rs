//! How one sample's evidence passes from the first stage to the last.
//!
//! Each window is emitted twice: under its block's key, to be genotyped with the other samples, and
//! in a chunk under the sample's key, to be written to the sample's own files. Under
//! `--reuse`, the windows of an earlier output cross the first shuffle in place of the reads.

use std::{num::Wrapping, path::Path};

use anyhow::{bail, ensure};
use logstep_align::Genome;
use logstep_api::{Context, Emit, Result, Values};

use super::twins::{Lanes, Note};
use crate::{
    align::Hashes,
    archive::{self, Archived, Chunk, Contents, Receipt, Section},
    baseline::{self, REGION_WINDOWS},
    cram::{ArchivedCram, Checksums},
    evidence::Evidence,
    fastq::source,
    grid::{Blocks, EvidenceKey, FileKey, FileKind, ReadKey, window_start},
    qc::{Profile, Tally},
    sheet::{Digest, Inventory, Lane},
    slice::Slice,
    study::Study,
    vcf::Gvcf,
};

/// Emits one sample's windows, in the genome's order.
pub struct Sender<'a> {
    study: &'a Study,
    sample: u32,
    genome_size: u64,
    blocks: Blocks,
    file_key: Vec<u8>,
    chunk: Chunk,
    profile: Profile,
    depths: baseline::Counter<'a>,
}

/// The order of a profile among the chunks, whose orders are window numbers.
const PROFILE: u64 = 1 << 32;

/// The order of the path of an earlier output whose CRAM file is to be copied.
const CRAM: u64 = PROFILE + 1;

/// The order of a piece of the inventory of a sample's files, among its tallies and among its chunks.
const INVENTORY: u64 = CRAM + 1;

/// The order of a slice's [seams](crate::fastq::Reader::seams) among its sample's tallies.
const SEAMS: u64 = INVENTORY + 1;

/// The order of a [`Note`] among its sample's tallies.
const NOTE: u64 = SEAMS + 1;

/// The order of a piece of the [`Contents`] of a sample's files, among its tallies and among its chunks.
const CONTENTS: u64 = NOTE + 1;

/// Lets the sample's reducer see whether two of its lanes have the same reads, whatever their paths.
pub fn note_reads(lane: &Lane, slice: Slice, hashes: Hashes, out: &mut dyn Emit) -> Result<()> {
    let note = Note {
        lane: lane.files[0].0.to_string_lossy().into_owned(),
        opening: (slice.index == 0).then_some(hashes.opening),
        sum: hashes.sum,
    };
    let key = ReadKey::Tally { sample: lane.sample }.encode();
    out.emit_ordered(&key, NOTE, &postcard::to_stdvec(&note)?)
}

/// Lets the sample's reducer check that the slices of each of its lanes fit together.
pub fn note_seams(sample: u32, Wrapping(seams): Wrapping<u64>, out: &mut dyn Emit) -> Result<()> {
    match seams {
        0 => Ok(()),
        _ => out.emit_ordered(&ReadKey::Tally { sample }.encode(), SEAMS, &seams.to_le_bytes()),
    }
}

/// Says that the sample's evidence is made from the files of `lane`, among others.
pub fn name_files(lane: &Lane, root: &Path, out: &mut dyn Emit) -> Result<()> {
    let versions = lane.versions(root)?;
    let tally = Tally { files: Digest::of(lane, &versions), ..Tally::default() };
    emit_tally(lane.sample, &tally, &Inventory::of(&lane.files, &versions, lane.source), out)
}

/// Runs `align`, and then says what the slice's share of its lane's files holds. That takes a second
/// reading, so it fails if a file has changed since before the first.
pub fn with_contents(
    lane: &Lane,
    slice: Slice,
    root: &Path,
    out: &mut dyn Emit,
    cx: &Context,
    align: impl FnOnce(&mut dyn Emit) -> Result<()>,
) -> Result<()> {
    let mut files = lane.known_files();
    for (path, known) in &mut files {
        *path = root.join(&path);
        // The slices of a larger lane must all see the version that was listed.
        if slice.count == 1 && known.stamp.bytes > 0 {
            *known = source::open(path, *known, slice, cx)?.1;
        }
    }
    align(out)?;
    for ((path, known), version) in files.iter().zip(lane.versions(root)?) {
        emit_contents(lane.sample, &Contents::of(path, *known, version, slice, cx)?, out)?;
    }
    Ok(())
}

/// Adds to what the sample's files are known to hold.
pub fn emit_contents(sample: u32, contents: &Contents, out: &mut dyn Emit) -> Result<()> {
    let key = ReadKey::Tally { sample }.encode();
    contents.pieces().try_for_each(|piece| out.emit_ordered(&key, CONTENTS, piece))
}

fn emit_tally(sample: u32, tally: &Tally, files: &Inventory, out: &mut dyn Emit) -> Result<()> {
    let key = ReadKey::Tally { sample }.encode();
    out.emit(&key, &tally.encode()?)?;
    files.pieces().try_for_each(|piece| out.emit_ordered(&key, INVENTORY, piece))
}

/// The map task of a sample that is reused.
pub fn reload(sample: u32, archived: &Archived, out: &mut dyn Emit, cx: &Context) -> Result<()> {
    let tally = archive::read(&archived.path(), &archived.receipt, cx, |chunk| {
        Chunk::windows(chunk).try_for_each(|window| {
            let (window, bytes) = window?;
            let key = ReadKey::Archived { sample, region: window / REGION_WINDOWS };
            out.emit_ordered(&key.encode(), window.into(), bytes)
        })
    })?;
    if let Some(checksums) = archived.cram {
        let cram = ArchivedCram { output: archived.output.clone(), checksums };
        out.emit(&ReadKey::ArchivedCram { sample }.encode(), &postcard::to_stdvec(&cram)?)?;
    }
    emit_tally(sample, &tally, &archived.inventory()?, out)
}

impl<'a> Sender<'a> {
    pub fn new(sample: u32, study: &'a Study, genome: &Genome) -> Self {
        let file = FileKey::new(FileKind::Evidence, sample, study.places(), genome.size());
        let (chunk, profile) = Default::default();
        let (blocks, file_key) = (Blocks::new(study.places()), EvidenceKey::File(file).encode());
        let depths = baseline::Counter::new(sample, study, genome.size());
        Self { study, sample, genome_size: genome.size(), blocks, file_key, chunk, profile, depths }
    }

    /// Takes a window's evidence, which encodes as `bytes`.
    pub fn send(
        &mut self,
        window: u32,
        evidence: &Evidence,
        bytes: &[u8],
        out: &mut dyn Emit,
    ) -> Result<()> {
        self.profile.add_window(window, evidence, self.study);
        self.depths.add(window, evidence, out)?;
        let (key, order) = self.blocks.place(window, self.sample);
        out.emit_ordered(&key.encode(), order, bytes)?;
        self.chunk.push(window, bytes)?;
        if self.chunk.is_full() { self.flush(out) } else { Ok(()) }
    }

    /// Takes the windows that [`reload`] emitted under one key.
    pub fn send_archived(&mut self, windows: &mut Values, out: &mut dyn Emit) -> Result<()> {
        let mut evidence = Evidence::default();
        while let Some(pair) = windows.next_pair()? {
            evidence.decode(pair.value)?;
            let start = window_start(pair.order as u32);
            let mut offsets = evidence.sites.iter().map(|site| site.offset).chain([0]);
            ensure!(
                offsets.all(|offset| start + u64::from(offset) < self.genome_size),
                "the evidence that --reuse has for {} reaches past the genome's end: it is damaged",
                self.study.samples[self.sample as usize].name
            );
            self.send(pair.order as u32, &evidence, pair.value, out)?;
        }
        Ok(())
    }

    /// Passes on where [`reload`] said that the sample's CRAM file is.
    pub fn send_archived_cram(&self, paths: &mut Values, out: &mut dyn Emit) -> Result<()> {
        paths.next_value()?.map_or(Ok(()), |path| out.emit_ordered(&self.file_key, CRAM, path))
    }

    /// Adds up the sample's tallies, and passes on the inventory that comes with them.
    pub fn sum_tallies(&mut self, values: &mut Values, out: &mut dyn Emit) -> Result<Tally> {
        let (mut sum, mut seams) = (Tally::default(), Wrapping(0));
        let mut lanes = Lanes::default();
        while let Some(pair) = values.next_pair()? {
            match pair.order {
                INVENTORY | CONTENTS => out.emit_ordered(&self.file_key, pair.order, pair.value)?,
                SEAMS => seams += u64::from_le_bytes(pair.value.try_into()?),
                NOTE => lanes.add(postcard::from_bytes(pair.value)?),
                _ => sum += postcard::from_bytes(pair.value)?,
            }
        }
        ensure!(
            seams.0 == 0,
            "the slices of a file of sample {} do not fit together: it was damaged or changed while \
             some were read. Check the sample's large files, touch them, and run again with --overwrite",
            self.study.samples[self.sample as usize].name
        );
        self.profile.twins = lanes.twins();
        Ok(sum)
    }

    /// For a job that keeps duplicates. Any other drops the second copy of each read as one.
    pub fn refuse_twins(&self) -> Result<()> {
        let Some([one, other]) = &self.profile.twins else { return Ok(()) };
        bail!(
            "sample {}: {one} and {other} have the same reads, or start with them, and \
             --keep-duplicates would count them twice. Take one of them out of the sheet, and \
             run again with --overwrite",
            self.study.samples[self.sample as usize].name
        )
    }

    /// However the sample's keys were cut into ranges, their profiles add up the same.
    pub fn finish(mut self, tally: Tally, out: &mut dyn Emit) -> Result<()> {
        self.flush(out)?;
        self.depths.finish(out)?;
        self.profile.tally = tally;
        out.emit_ordered(&self.file_key, PROFILE, &postcard::to_stdvec(&self.profile)?)
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<()> {
        self.chunk.drain(|first, bytes| out.emit_ordered(&self.file_key, first.into(), bytes))
    }
}

/// Writes a sample's section of evidence, and its gVCF if given one, from all that its senders emitted.
/// If it has copied an earlier output's CRAM file, it also gives the checksums of that.
pub fn receive(
    name: &str,
    values: &mut Values,
    mut section: Section,
    mut gvcf: Option<Gvcf>,
    cx: &Context,
) -> Result<(Profile, Receipt, Option<Checksums>)> {
    let (mut profile, mut copied, mut inventory) = (Profile::default(), None, Vec::new());
    let mut contents = Vec::new();
    while let Some(pair) = values.next_pair()? {
        match pair.order {
            CONTENTS => contents.extend_from_slice(pair.value),
            PROFILE => profile.merge(postcard::from_bytes(pair.value)?),
            INVENTORY => inventory.extend_from_slice(pair.value),
            CRAM => {
                let cram: ArchivedCram = postcard::from_bytes(pair.value)?;
                cram.copy(name, cx)?;
                copied = Some(cram.checksums);
            }
            _ => {
                section.push(pair.value)?;
                let Some(gvcf) = &mut gvcf else { continue };
                for window in Chunk::windows(pair.value) {
                    let (window, bytes) = window?;
                    gvcf.add(window, bytes)?;
                }
            }
        }
    }
    gvcf.map_or(Ok(()), Gvcf::finish)?;
    let receipt = section.finish(
        &profile.tally,
        &Inventory::from_bytes(&inventory),
        &Contents::from_bytes(&contents),
    )?;
    Ok((profile, receipt, copied))
}
