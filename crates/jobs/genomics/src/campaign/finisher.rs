//! The second stage: from one sample's artefact to its own files, and to its share of the cohort's blocks.
//!
//! It runs as soon as the sample is weighed, and again if the cohort, a sex or `--par` changes. It
//! cannot tell a sample that this launch has aligned from one that is resumed or reused.

mod segments;
mod windows;

use anyhow::Context as _;
use logstep_align::Genome;
use logstep_api::{BadGroup, Context, Emit, Pairs, Result, Values};

use self::{
    segments::{Segment, Segments},
    windows::{Decoded, Windows},
};
use super::{
    artefact::{Counts, Origin, Piece},
    in_place::{self, Ending, Source},
    joint::{SampleNote, shared_lanes},
    key,
    outline::{self, Outline},
    reuse,
};
use crate::{
    Options,
    archive::{Archived, Chunk, Maker, Receipt, Section, Sorter, Stretches, provenance::Inputs},
    cram::ArchivedCram,
    crew::Crew,
    given,
    grid::{ArtefactKey, Blocks, EvidenceKey, Kind},
    index::Dictionary,
    maker, pipeline,
    qc::Profile,
    sheet::Inventory,
    study::Study,
    vcf::gvcf::{Gvcf, Subject},
};

pub struct Finisher<'a> {
    pub genome: &'a Genome,
    pub dictionary: &'a Dictionary,
    pub study: &'a Study,
    pub options: &'a Options,
    /// The threads that may help with a large sample.
    pub crew: &'a Crew,
    pub cx: &'a Context,
}

/// The pieces of an artefact other than its windows.
struct Rest<'a> {
    counts: Counts,
    archived_cram: Option<ArchivedCram>,
    inventory: Vec<u8>,
    contents: Sorter<'a>,
    is_reused: bool,
    is_in_place: bool,
    /// Those of the original file.
    stretches: Option<Stretches>,
}

/// What is left to do for a sample whose windows have been passed on.
struct Passed<'a> {
    profile: Profile,
    file: EvidenceFile,
    /// There is none if it has kept its old one.
    outline: Option<outline::Writer<'a>>,
}

/// A sample's file of evidence.
enum EvidenceFile {
    /// It is that of an earlier output.
    Linked(Receipt),
    Written(Box<Section>),
}

impl Finisher<'_> {
    pub fn reduce(
        &self,
        pairs: &mut Pairs,
        out: &mut dyn Emit,
        index_cram: impl Fn(u32, &mut Values) -> Result<()>,
        run_commands: impl Fn(u32, &mut dyn Emit) -> Result<Option<Maker>>,
    ) -> Result<()> {
        while let Some(mut values) = pairs.next_key()? {
            let Some(ArtefactKey { slot, kind }) = ArtefactKey::decode(values.key()) else {
                continue;
            };
            let column = self.cx.place_of_slot(slot)?;
            match kind {
                Kind::Cram => index_cram(slot, &mut values)?,
                Kind::Evidence => {
                    let caller = run_commands(slot, out)?;
                    self.take_evidence((slot, column), caller, &mut values, out)?
                }
            }
        }
        Ok(())
    }

    /// Writes the sample's file of evidence and its gVCF, while each window goes on to its block. None does if the
    /// cohort has the sample's genotypes from another `caller`.
    fn take_evidence(
        &self,
        (slot, column): (u32, u32),
        caller: Option<Maker>,
        values: &mut Values,
        out: &mut dyn Emit,
    ) -> Result<()> {
        let Self { genome, study, options, cx, .. } = *self;
        let sample = &study.samples[column as usize];
        let Origin { maker, original } = match ArtefactKey::is_of_format_9(values.key()) {
            true => Origin { maker: maker::of_format_9(options), original: None },
            false => postcard::from_bytes(values.next_value()?.context("a key has no value")?)?,
        };
        // The launch has checked this, but the one before may have saved more since.
        maker::check(&maker, &format!("the saved work of sample {}", sample.name), options)?;
        if let Some(why) = key::cut_for(sample, &maker) {
            return Err(BadGroup { slot, cause: format!("sample {}: {why}", sample.name) }.into());
        }
        out.emit_ordered(
            &EvidenceKey::Header.encode(),
            column.into(),
            &postcard::to_stdvec(caller.as_ref().unwrap_or(&maker))?,
        )?;
        if let Some(sites) = options.sites.as_ref().filter(|_| column == 0) {
            given::send(sites, (study, genome), out, cx)?;
        }
        let (mut rest, mut first) = (Rest::new(cx), Chunk::default());
        // Earlier releases saved no `Piece::Reused`.
        rest.is_reused = original.is_some();
        let mut first = rest.until_chunk(values, &mut first)?.then_some(first);
        let original = original.filter(|it| rest.is_in_place || it.is_worth_a_link(&sample.name));
        let copy =
            original.as_ref().map(|it| reuse::copy_of(it, column, cx)).transpose()?.flatten();
        let linked = copy.as_ref().filter(|it| it.receipt.is_worth_a_link(&sample.name));
        let passed = match original.filter(|_| rest.is_in_place) {
            None => {
                let fetch = |chunk: &mut Chunk| match first.take() {
                    Some(first) => {
                        chunk.extend(first.bytes());
                        Ok(true)
                    }
                    None => rest.until_chunk(values, chunk),
                };
                self.pass_windows((column, &maker), linked, fetch, out)?
            }
            Some(receipt) => {
                let source = Source { receipt: &receipt, copy: copy.as_ref(), slot, cx };
                let (passed, ending) = self.pass_file((column, &maker), &source, linked, out)?;
                (rest.counts.tally, rest.stretches) = (ending.tally, Some(ending.stretches));
                passed
            }
        };
        let Passed { mut profile, file, outline } = passed;
        let Rest {
            counts,
            archived_cram,
            inventory: marks,
            contents: stored,
            is_reused,
            stretches,
            ..
        } = rest;
        if is_reused {
            self.tell(column, &SampleNote::Reused, out)?;
        }
        if maker.source().is_some() {
            self.tell(column, &SampleNote::Imported { changes: profile.changes, is_reused }, out)?;
        }
        if profile.unsure_bases > 0 {
            self.tell(column, &SampleNote::UnsureBases(profile.unsure_bases), out)?;
        }
        let inventory = Inventory::from_bytes(&marks);
        drop(marks);
        // Releases up to 0.2.0 did not take it in the first stage.
        if let Some(cram) = archived_cram {
            reuse::take_cram(&cram, counts.tally.files, (slot, &sample.name), cx)?;
        }
        profile.share_fingerprint(column, study, genome, out)?;
        (profile.tally, profile.twins) = (counts.tally, counts.twins);
        let mut contents = stored.finish()?;
        shared_lanes::emit(&mut contents, column, genome.size(), out)?;
        for inputs in Inputs::pieces(&mut contents, study.samples.len())? {
            self.tell(column, &SampleNote::Inputs(inputs), out)?;
        }
        let (receipt, stretches) = match file {
            EvidenceFile::Linked(receipt) => (receipt, stretches),
            EvidenceFile::Written(section) => {
                let (receipt, stretches) =
                    section.finish(&profile.tally, &inventory, &mut contents)?;
                (receipt, Some(stretches))
            }
        };
        if let Some(outline) = outline {
            outline.finish(&receipt, profile.tally, stretches, study)?;
        }
        let name = receipt.name();
        let note = SampleNote::Evidence(Box::new((profile, receipt, maker)));
        // The status and a delivery need it long before the last stage.
        cx.note_output(&name, &postcard::to_stdvec(&note)?)?;
        self.tell(column, &note, out)
    }

    /// Decodes the windows that `fetch` gives, for the sample in a `column`, and sends them on. Its file is a link to the
    /// `original`, if it can be.
    fn pass_windows(
        &self,
        (column, maker): (u32, &Maker),
        original: Option<&Archived>,
        fetch: impl FnMut(&mut Chunk) -> Result<bool> + Send,
        out: &mut dyn Emit,
    ) -> Result<Passed<'_>> {
        self.decode((column, maker), (self.begin_file(column, original)?, true), fetch, out)
    }

    /// The same for windows that have been left [in place](in_place). They stay there, if they can.
    fn pass_file(
        &self,
        (column, maker): (u32, &Maker),
        source: &Source,
        original: Option<&Archived>,
        out: &mut dyn Emit,
    ) -> Result<(Passed<'_>, Ending)> {
        let Self { genome, study, options, cx, .. } = *self;
        let sample = &study.samples[column as usize];
        let may_stay = |it: &&Archived| in_place::is_possible((sample, maker), it, study, options);
        let Some(original) = original.filter(may_stay) else {
            return source.read(|fetch| self.pass_windows((column, maker), original, fetch, out));
        };
        let (mut passed, ending) = match self.pass_outline((column, maker), original, out)? {
            Some(outlined) => outlined,
            None => {
                let file = EvidenceFile::Linked(original.receipt.clone());
                source.read(|fetch| self.decode((column, maker), (file, false), fetch, out))?
            }
        };
        if !in_place::link(original, &ending.stretches, column, study, cx)? {
            passed.file = self.begin_file(column, Some(original))?;
            let (blocks, mitochondrion) =
                (Blocks::new(study.samples.len()), study.karyotype.mitochondrion());
            source.read(|fetch| {
                for batch in
                    Segments::new(fetch, &mut passed.file, genome.size(), mitochondrion).batches(1)
                {
                    for Segment { windows, .. } in batch? {
                        in_place::send_windows(windows.bytes(), blocks, column, out)?;
                    }
                }
                Ok(())
            })?;
        }
        Ok((passed, ending))
    }

    /// That of the sample in a `column`: a link to the `original`, if it can be.
    fn begin_file(&self, column: u32, original: Option<&Archived>) -> Result<EvidenceFile> {
        let name = &self.study.samples[column as usize].name;
        Ok(match original {
            Some(it) if reuse::link_evidence(it, self.cx)? => {
                EvidenceFile::Linked(it.receipt.clone())
            }
            _ => EvidenceFile::Written(Section::create(name, self.cx)?.into()),
        })
    }

    fn wants_gvcf(&self, maker: &Maker) -> bool {
        // A sample that comes from a gVCF has one already, which says more than its evidence.
        self.options.gvcf && maker.source().is_none()
    }

    /// Makes all that comes of the windows that `fetch` gives. They go to the `file`, and to their blocks if they `are_sent`.
    fn decode(
        &self,
        (column, maker): (u32, &Maker),
        (mut file, are_sent): (EvidenceFile, bool),
        fetch: impl FnMut(&mut Chunk) -> Result<bool> + Send,
        out: &mut dyn Emit,
    ) -> Result<Passed<'_>> {
        let Self { genome, study, options, crew, cx, .. } = *self;
        let sample = &study.samples[column as usize];
        let (is_diploid, bands) = (options.diploid_gvcf, options.gvcf_bands);
        let subject = Subject { sample, study, genome, is_diploid, bands };
        let gvcf =
            self.wants_gvcf(maker).then(|| Gvcf::create(subject, maker, self.dictionary, cx));
        let mut gvcf = gvcf.transpose()?;
        let mitochondrion = study.karyotype.mitochondrion();
        let segments = Segments::new(fetch, &mut file, genome.size(), mitochondrion);
        let mut windows = Windows::new(self, column, gvcf.as_mut());
        let mut outline = outline::Writer::new(&sample.name, options, cx);
        let mut take = |decoded: Decoded| {
            if are_sent {
                windows.send(&decoded, out)?;
            }
            outline.add(&decoded.depths).and_then(|()| windows.take(decoded, out))
        };
        pipeline::run(
            crew,
            cx.threads(),
            segments.batches((cx.scratch_bytes() >> 20).clamp(1, 8)),
            |batch: Vec<Segment>| batch.into_iter().map(|it| it.decode(self, subject)).collect(),
            |batch: Vec<_>| batch.into_iter().try_for_each(&mut take),
        )?;
        outline.add_profile(&windows.profile)?;
        let profile = windows.finish(out)?;
        gvcf.map_or(Ok(()), |gvcf| gvcf.finish(genome, cx))?;
        Ok(Passed { profile, file, outline: Some(outline) })
    }

    /// The same from the outline of the `original`. If that will not do, it does nothing.
    fn pass_outline(
        &self,
        (column, maker): (u32, &Maker),
        original: &Archived,
        out: &mut dyn Emit,
    ) -> Result<Option<(Passed<'_>, Ending)>> {
        let Self { study, options, cx, .. } = *self;
        if self.wants_gvcf(maker) {
            return Ok(None);
        }
        let Some(outline) = Outline::open(original, study, options, cx)? else { return Ok(None) };
        let Some((mut frames, count)) = outline.load(cx)? else { return Ok(None) };
        outline.keep(original, (&mut frames, count), cx)?;
        let mut windows = Windows::new(self, column, None);
        windows.profile = outline.summary.profile()?;
        frames.for_each(0..count, |_, frame| {
            windows.take_depths(postcard::from_bytes(frame)?, out)
        })?;
        let file = EvidenceFile::Linked(original.receipt.clone());
        let ending = Ending { tally: outline.summary.tally, stretches: outline.summary.stretches };
        Ok(Some((Passed { profile: windows.finish(out)?, file, outline: None }, ending)))
    }

    fn tell(&self, column: u32, note: &SampleNote, out: &mut dyn Emit) -> Result<()> {
        let key = EvidenceKey::of_sample(column, self.study.samples.len(), self.genome.size());
        out.emit(&key.encode(), &postcard::to_stdvec(note)?)
    }
}

impl EvidenceFile {
    fn push(&mut self, windows: &[u8]) -> Result<()> {
        match self {
            Self::Linked(_) => Ok(()),
            Self::Written(section) => section.push(windows),
        }
    }
}

impl<'a> Rest<'a> {
    fn new(cx: &'a Context) -> Self {
        let (counts, archived_cram, inventory, is_reused, is_in_place, stretches) =
            Default::default();
        Self {
            counts,
            archived_cram,
            inventory,
            contents: Sorter::new(cx.scratch_dir()),
            is_reused,
            is_in_place,
            stretches,
        }
    }

    /// Takes the `values` up to the next chunk of windows, and adds that to `chunk`. Says whether there was one.
    fn until_chunk(&mut self, values: &mut Values, chunk: &mut Chunk) -> Result<bool> {
        while let Some(pair) = values.next_pair()? {
            match Piece::of_order(pair.order)? {
                Piece::Windows => {
                    chunk.extend(pair.value);
                    return Ok(true);
                }
                Piece::Counts => {
                    let Counts { tally, twins } = postcard::from_bytes(pair.value)?;
                    self.counts.tally += tally;
                    self.counts.twins = self.counts.twins.take().or(twins);
                }
                Piece::ArchivedCram => self.archived_cram = Some(postcard::from_bytes(pair.value)?),
                Piece::Inventory => self.inventory.extend_from_slice(pair.value),
                Piece::InPlace => self.is_in_place = true,
                Piece::Stretches => self.stretches = Some(postcard::from_bytes(pair.value)?),
                Piece::Reused => self.is_reused = true,
                Piece::Contents => self.contents.add(pair.value)?,
            }
        }
        Ok(false)
    }
}
