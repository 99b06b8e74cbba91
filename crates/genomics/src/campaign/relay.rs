//! How one sample's evidence passes from the first stage to the last.
//!
//! Each window is emitted twice: under its block's key, to be genotyped with the other samples, and
//! in a chunk under the sample's key, to be written to the sample's own files.

use logstep_align::Genome;
use logstep_api::{Context, Emit, Result, Values};

use crate::{
    archive::{self, Chunk, Receipt},
    evidence::Evidence,
    grid::{Blocks, EvidenceKey, FileKey, FileKind},
    qc::{Profile, Tally},
    study::Study,
    vcf::Gvcf,
};

/// Emits one sample's windows, in the genome's order.
pub struct Sender<'a> {
    study: &'a Study,
    sample: u32,
    blocks: Blocks,
    file_key: Vec<u8>,
    chunk: Chunk,
    profile: Profile,
}

/// The order of a profile among the chunks, whose orders are window numbers.
const PROFILE: u64 = 1 << 32;

impl<'a> Sender<'a> {
    pub fn new(sample: u32, study: &'a Study, genome: &Genome) -> Self {
        let samples = study.samples.len();
        let file = FileKey::new(FileKind::Evidence, sample, samples, genome.size());
        let (chunk, profile) = Default::default();
        let (blocks, file_key) = (Blocks::new(samples), EvidenceKey::File(file).encode());
        Self { study, sample, blocks, file_key, chunk, profile }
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
        let (key, order) = self.blocks.place(window, self.sample);
        out.emit_ordered(&key.encode(), order, bytes)?;
        self.chunk.push(window, bytes)?;
        if self.chunk.is_full() { self.flush(out) } else { Ok(()) }
    }

    /// However the sample's keys were cut into ranges, their profiles add up the same.
    pub fn finish(mut self, tally: Tally, out: &mut dyn Emit) -> Result<()> {
        self.flush(out)?;
        self.profile.tally = tally;
        out.emit_ordered(&self.file_key, PROFILE, &postcard::to_stdvec(&self.profile)?)
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<()> {
        self.chunk.drain(|first, bytes| out.emit_ordered(&self.file_key, first.into(), bytes))
    }
}

/// Writes a sample's file of evidence, and its gVCF if given one, from all that its senders emitted.
pub fn receive(
    name: &str,
    values: &mut Values,
    mut gvcf: Option<Gvcf>,
    cx: &Context,
) -> Result<(Profile, Receipt)> {
    let mut file = archive::Writer::create(name, cx)?;
    let (mut profile, mut evidence) = (Profile::default(), Evidence::default());
    while let Some(pair) = values.next_pair()? {
        if pair.order == PROFILE {
            profile.merge(postcard::from_bytes(pair.value)?);
            continue;
        }
        file.push(pair.value)?;
        let Some(gvcf) = &mut gvcf else { continue };
        for window in Chunk::windows(pair.value) {
            let (window, bytes) = window?;
            evidence.decode(bytes)?;
            gvcf.add(window, &evidence)?;
        }
    }
    gvcf.map_or(Ok(()), |gvcf| gvcf.finish(cx))?;
    let receipt = file.finish(&profile.tally)?;
    Ok((profile, receipt))
}
