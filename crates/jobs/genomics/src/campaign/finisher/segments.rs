//! Cuts a sample's windows into segments, and writes its file of evidence on the way.
//!
//! The cuts depend on the windows alone, and not on the chunks that they came in. So the gVCF and the file
//! of evidence have the same bytes on any cluster.

use std::{collections::VecDeque, mem, ops::Range};

use anyhow::Result;

use crate::{
    archive::{Chunk, Section},
    evidence::Evidence,
    grid::{WINDOW, window_start},
};

/// A segment has about this much evidence: a sixth of a megabase at 30x.
const SEGMENT_BYTES: usize = 48 << 10;

/// Some positions, and the evidence of those of their windows that have reads.
pub struct Segment {
    pub span: Range<u64>,
    pub windows: Chunk,
}

/// Gives segments that cover the genome.
pub struct Segments<'a, F> {
    /// Gives the sample's next chunk.
    next_chunk: F,
    section: &'a mut Section,
    mitochondrion: Range<u64>,
    /// The segment that takes windows. It reaches to the genome's end until it is cut off.
    open: Segment,
    /// So many of its bytes are in the file.
    written: usize,
    cut: VecDeque<Segment>,
    has_ended: bool,
}

impl<'a, F: FnMut() -> Result<Option<Vec<u8>>>> Segments<'a, F> {
    pub fn new(
        next_chunk: F,
        section: &'a mut Section,
        genome_size: u64,
        mitochondrion: Range<u64>,
    ) -> Self {
        let (windows, written, cut, has_ended) = Default::default();
        let open = Segment { span: 0..genome_size, windows };
        Self { next_chunk, section, mitochondrion, open, written, cut, has_ended }
    }

    pub fn next_segment(&mut self) -> Result<Option<Segment>> {
        while self.cut.is_empty() && !self.has_ended {
            if let Some(chunk) = (self.next_chunk)()? {
                self.add(&chunk)?;
            } else {
                self.has_ended = true;
                self.cut_at(self.open.span.end)?;
            }
        }
        Ok(self.cut.pop_front())
    }

    fn add(&mut self, chunk: &[u8]) -> Result<()> {
        for window in Chunk::windows(chunk) {
            let (window, bytes) = window?;
            self.open.windows.push(window, bytes)?;
            let (filled, end) = (self.open.windows.bytes().len(), window_start(window + 1));
            // No block of a gVCF starts within a deletion. One on the mitochondrion may span many windows.
            if filled >= SEGMENT_BYTES
                && !self.mitochondrion.contains(&end)
                && !deletes_from_next_window(bytes)?
            {
                self.cut_at(end.min(self.open.span.end))?;
            } else if filled >= self.written + Chunk::FULL {
                self.write()?;
            }
        }
        Ok(())
    }

    fn cut_at(&mut self, position: u64) -> Result<()> {
        self.write()?;
        self.written = 0;
        let span = mem::replace(&mut self.open.span.start, position)..position;
        self.cut.push_back(Segment { span, windows: mem::take(&mut self.open.windows) });
        Ok(())
    }

    /// Adds the latest windows to the file, as one chunk.
    fn write(&mut self) -> Result<()> {
        let bytes = self.open.windows.bytes();
        match &bytes[mem::replace(&mut self.written, bytes.len())..] {
            [] => Ok(()),
            chunk => self.section.push(chunk),
        }
    }
}

/// Whether a deletion may run past the end of the window that has this evidence.
fn deletes_from_next_window(bytes: &[u8]) -> Result<bool> {
    let mut evidence = Evidence::default();
    evidence.decode_sites(bytes)?;
    Ok(evidence.sites.iter().any(|site| {
        site.alleles.iter().any(|(allele, _)| site.offset as usize + allele.deleted() >= WINDOW)
    }))
}
