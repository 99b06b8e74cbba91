//! A sample's *outline*: all that the second stage works out from its windows, apart from its gVCF.
//!
//! It lies beside a large file of evidence. A later release that finds one which fits need not read that file until its
//! last stage. It is only a cache, so one that is missing, damaged or of another build is passed over.
//!
//! The file is frames of [`Depths`], each a 32-bit length and that many bytes. Then come the [`Summary`], its length and
//! its checksum. See `journal/old-evidence.md`.

use std::{
    fs::File,
    io::{self, BufReader, Read, Write},
    os::unix::fs::FileExt,
};

use anyhow::Result;
use logstep_api::{Context, LinkedPairs, OutputFile};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use crate::{
    Options,
    archive::{Archived, LEAST_LINKED_BYTES, Receipt, Section, Stretches},
    baseline::Level,
    copies, digests,
    evidence::Changes,
    qc::{Profile, Tally},
    spool::Spool,
    study::Study,
};

/// What some windows say of a sample's depth.
#[derive(Default, Serialize, Deserialize)]
pub struct Depths {
    /// By window.
    pub levels: Vec<(u32, Level)>,
    /// Under `--cnv`.
    pub binned: Vec<copies::Window>,
}

/// What is known once all windows have been seen.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub tally: Tally,
    pub stretches: Stretches,
    /// The encoded [`Profile`] of the windows, its changes, and its unsure bases.
    profile: Vec<u8>,
    has_bins: bool,
    frames_bytes: u64,
    frames_checksum: u64,
}

/// That of an earlier output.
pub struct Outline {
    file: File,
    pub summary: Summary,
    /// All that follows the frames.
    end: Vec<u8>,
}

pub struct Writer<'a> {
    name: String,
    /// It is begun once it is known to be wanted.
    file: Option<OutputFile>,
    unwritten: Vec<u8>,
    bytes: u64,
    checksum: Xxh3,
    profile: Vec<u8>,
    has_bins: bool,
    cx: &'a Context,
}

const BUFFER_BYTES: usize = 256 << 10;

/// The summary's length and its checksum.
const FOOTER_BYTES: u64 = 16;

impl Summary {
    pub fn profile(&self) -> Result<Profile> {
        let (mut profile, rest): (Profile, (Changes, u64)) = postcard::from_bytes(&self.profile)?;
        (profile.changes, profile.unsure_bases) = rest;
        Ok(profile)
    }
}

impl Outline {
    /// That of some evidence, if it has one that fits.
    pub fn open(
        of: &Archived,
        study: &Study,
        options: &Options,
        cx: &Context,
    ) -> Result<Option<Self>> {
        let seed = seed_of(&of.receipt, study)?;
        let open = || {
            let file = File::open(of.output.join(of.receipt.name_of_outline())).ok()?;
            let (size, mut footer) = (file.metadata().ok()?.len(), [[0; 8]; 2]);
            file.read_exact_at(footer.as_flattened_mut(), size.checked_sub(FOOTER_BYTES)?).ok()?;
            let [length, checksum] = footer.map(u64::from_le_bytes);
            let length = Some(length).filter(|&it| it <= cx.max_pair_bytes() as u64)?;
            let mut end = vec![0; (length + FOOTER_BYTES) as usize];
            file.read_exact_at(&mut end, size.checked_sub(length + FOOTER_BYTES)?).ok()?;
            cx.count_read(end.len() as u64);
            let summary = Some(&end[..length as usize])
                .filter(|it| xxh3_64_with_seed(it, seed) == checksum)?;
            let summary: Summary = postcard::from_bytes(summary).ok()?;
            (summary.frames_bytes + end.len() as u64 == size).then_some(Self { file, summary, end })
        };
        Ok(open().filter(|Self { summary, .. }| {
            !summary.stretches.0.is_empty() && (summary.has_bins || !options.cnv)
        }))
    }

    /// Its frames and their number, unless they are damaged.
    pub fn load<'a>(&self, cx: &'a Context) -> Result<Option<(Spool<'a>, usize)>> {
        let (mut left, mut checksum) = (self.summary.frames_bytes, Xxh3::new());
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, (&self.file).take(left));
        let mut read = |frame: &mut Vec<u8>| {
            let mut length = [0; 4];
            reader.read_exact(&mut length)?;
            let bytes = u32::from_le_bytes(length) as usize;
            frame.resize(bytes.min(cx.max_pair_bytes()), 0);
            reader.read_exact(frame)?;
            [&length, &frame[..]].into_iter().for_each(|it| checksum.update(it));
            io::Result::Ok(4 + frame.len() as u64)
        };
        let (mut frames, mut count) = (Spool::new(cx.scratch_bytes() / 2, cx.scratch_dir()), 0);
        let mut frame = Vec::new();
        while left > 0 {
            let Ok(bytes) = read(&mut frame) else { return Ok(None) };
            cx.count_read(bytes);
            cx.note_progress();
            frames.push(&frame)?;
            (left, count) = (left - bytes, count + 1);
        }
        Ok((checksum.digest() == self.summary.frames_checksum).then_some((frames, count)))
    }

    /// Puts it in the output as it is. It is that `of` some evidence, and has so many `frames`.
    pub fn keep(
        &self,
        of: &Archived,
        (frames, count): (&mut Spool, usize),
        cx: &Context,
    ) -> Result<()> {
        let name = of.receipt.name_of_outline();
        // It holds no pairs, and all its bytes have just been checked.
        let link = || cx.link_pairs(&name, &of.output, &LinkedPairs::default());
        if self.summary.frames_bytes + self.end.len() as u64 > LEAST_LINKED_BYTES && link()? {
            return Ok(());
        }
        let mut copy = io::BufWriter::with_capacity(BUFFER_BYTES, cx.appender(&name)?);
        frames.for_each(0..count, |_, frame| {
            copy.write_all(&(frame.len() as u32).to_le_bytes())?;
            Ok(copy.write_all(frame)?)
        })?;
        copy.write_all(&self.end)?;
        copy.into_inner().map_err(|it| it.into_error())?.finish()
    }
}

impl<'a> Writer<'a> {
    pub fn new(sample: &str, options: &Options, cx: &'a Context) -> Self {
        let (file, unwritten, bytes, checksum, profile) = Default::default();
        let (name, has_bins) = (Section::outline_of(sample), options.cnv);
        Self { name, file, unwritten, bytes, checksum, profile, has_bins, cx }
    }

    pub fn add(&mut self, depths: &Depths) -> Result<()> {
        let frame = postcard::to_stdvec(depths)?;
        for bytes in [&u32::try_from(frame.len())?.to_le_bytes(), &frame[..]] {
            self.checksum.update(bytes);
            self.unwritten.extend_from_slice(bytes);
            self.bytes += bytes.len() as u64;
        }
        if self.unwritten.len() >= BUFFER_BYTES { self.flush() } else { Ok(()) }
    }

    /// Takes that of all windows.
    pub fn add_profile(&mut self, profile: &Profile) -> Result<()> {
        self.profile = postcard::to_stdvec(&(profile, profile.changes, profile.unsure_bases))?;
        Ok(())
    }

    /// The evidence has this `receipt`. Work that an earlier release has saved lacks its `stretches`.
    pub fn finish(
        mut self,
        receipt: &Receipt,
        tally: Tally,
        stretches: Option<Stretches>,
        study: &Study,
    ) -> Result<()> {
        if self.file.is_none() && receipt.bytes < LEAST_LINKED_BYTES {
            return Ok(());
        }
        let summary = postcard::to_stdvec(&Summary {
            tally,
            stretches: stretches.unwrap_or_default(),
            profile: std::mem::take(&mut self.profile),
            has_bins: self.has_bins,
            frames_bytes: self.bytes,
            frames_checksum: self.checksum.digest(),
        })?;
        let footer = [summary.len() as u64, xxh3_64_with_seed(&summary, seed_of(receipt, study)?)];
        self.unwritten.extend(summary);
        self.unwritten.extend(footer.map(u64::to_le_bytes).as_flattened());
        self.flush()?;
        self.file.map_or(Ok(()), OutputFile::finish)
    }

    fn flush(&mut self) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.cx.appender(&self.name)?),
        };
        file.write_all(&self.unwritten)?;
        self.unwritten.clear();
        Ok(())
    }
}

/// A hash of all that the outline of some evidence depends on. It seeds the checksum, so one that does not fit is never decoded.
fn seed_of(receipt: &Receipt, study: &Study) -> Result<u64> {
    let all = (digests::JOINT, receipt.checksum(), &study.karyotype, &study.targets);
    Ok(xxh3_64(&postcard::to_stdvec(&all)?))
}
